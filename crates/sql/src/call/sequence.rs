//! `nextval`, `currval`, `lastval` and `setval`.

use std::collections::VecDeque;
use std::sync::Arc;

use lg_catalog::{
    Catalog, Entry, FIRST_OID, FullName, Oid, Privilege, Relation, Search, Sequence, no_such_relation,
};
use lg_syntax::ast::RelationKind;
use lg_types::{Clock, Error, Result, SqlState, Timestamp, error};
use lg_value::Value;
use smallvec::SmallVec;

use super::counter::{self, Position};
use crate::session::Session;
use crate::syntax::relation_in_text;

/// A session's dealings with sequences.
#[derive(Default)]
pub struct Sequences {
    /// In order of use.
    reserved: Vec<Reserved>,
    /// The name in the last call of `nextval`, and what it meant.
    last_called: (String, Oid),
    taken: Taken,
    /// Each reservation of the present request, as it began.
    drawn: Vec<Reserved>,
    /// Those of a try that failed. Nobody has seen their values, so the next try gives them out again.
    spare: VecDeque<Reserved>,
    /// What [`Sequences::recall_draws`] was last given.
    recalled: Vec<Value>,
    /// What the rest of the statement then reads in place of `taken`.
    seen: Option<Taken>,
    /// None of the present request's reservations is older.
    pub drawn_since: Option<Timestamp>,
}

pub struct SequenceMark {
    taken: Taken,
    drawn: usize,
}

/// What a statement has taken ahead for its rows, while another runs inside it.
#[derive(Default)]
pub struct Surplus(Vec<Reserved>);

/// What `currval` and `lastval` answer.
#[derive(Clone, Default)]
struct Taken {
    current: SmallVec<[(Oid, i64); 2]>,
    last: Option<Oid>,
}

/// The values of one sequence that are the session's to give out.
#[derive(Clone)]
struct Reserved {
    sequence: Arc<Sequence>,
    next: i64,
    left: i64,
    /// The present statement has made sure that no restart is under way.
    is_confirmed: bool,
}

impl Taken {
    fn set(&mut self, sequence: Oid, value: i64) {
        self.current.retain(|(other, _)| *other != sequence);
        self.current.push((sequence, value));
    }

    fn draw(&mut self, sequence: Oid, value: i64) {
        self.set(sequence, value);
        self.last = Some(sequence);
    }
}

impl Sequences {
    pub fn clear(&mut self) {
        *self = Sequences::default();
    }

    /// What was taken ahead for one statement's rows must not come out later, out of order.
    pub fn forget_surplus(&mut self) {
        self.seen = None;
        self.reserved.retain(|reserved| reserved.sequence.cache > 1);
        self.reserved.iter_mut().for_each(|reserved| reserved.is_confirmed = false);
    }

    /// The inner statement draws later, and a name may mean another sequence to it.
    pub fn set_surplus_aside(&mut self) -> Surplus {
        self.last_called.0.clear();
        Surplus(self.reserved.extract_if(.., |reserved| reserved.sequence.cache == 1).collect())
    }

    /// In place of the inner statement's own. Where that has drawn or set a value, these would come out of order.
    pub fn put_back(&mut self, Surplus(mut outer): Surplus) {
        self.set_surplus_aside();
        let current = &self.taken.current;
        outer.retain(|Reserved { sequence, next, .. }| {
            current.contains(&(sequence.oid, next.saturating_sub(sequence.increment)))
        });
        self.reserved.append(&mut outer);
    }

    /// A sequence whose creation was undone leaves its OID to the next.
    pub fn forget_missing(&mut self, catalog: &Catalog) {
        self.taken.current.retain(|(oid, _)| {
            *oid <= FIRST_OID.wrapping_add(catalog.version as Oid) || catalog.entry(*oid).is_some()
        });
    }

    /// No statement of the request can be tried again.
    pub fn end_request(&mut self) {
        (self.drawn, self.spare, self.drawn_since) = Default::default();
    }

    /// The next try gives out no value that an earlier one took, as a sequence may have been set since.
    pub fn draw_afresh(&mut self) {
        (self.spare, self.drawn_since) = Default::default();
        self.forget_surplus();
    }

    /// The same, after a plan from the catalog `planned` was stale. Whoever changed its table held all of it, as `LOCK TABLE`
    /// would. So only values of a sequence that is newer than the plan were surely drawn afterwards.
    pub fn draw_after(&mut self, planned: &Catalog, clock: &Clock) {
        self.spare.retain(|spare| planned.sequence(&spare.sequence.name) != Some(&spare.sequence));
        self.drawn_since = (!self.spare.is_empty()).then(|| clock.now());
        self.forget_surplus();
    }

    /// Each sequence with its current value, as pairs in one array, and then the one that `lastval` reads.
    pub(super) fn note_draws(&self) -> Value {
        let pairs = self.taken.current.iter().flat_map(|&(oid, value)| [oid.into(), Value::Int(value)]);
        Value::Array(pairs.chain(self.taken.last.map(Value::from)).collect())
    }

    /// Given such a note and its row's place, makes current again what was drawn between the row before and that one.
    pub(super) fn recall_draws(&mut self, args: &[Value]) -> Value {
        let [Value::Array(noted), place] = args else { return Value::Null };
        let before = std::mem::replace(&mut self.recalled, noted.clone());
        let (pairs, last) = noted.as_chunks();
        for pair @ [oid, value] in pairs {
            if let (Some(oid), Some(value)) = (oid.as_int(), value.as_int())
                && (*place == Value::Int(1) || !before.as_chunks().0.contains(pair))
            {
                let note = if last == [Value::Int(oid)] { Taken::draw } else { Taken::set };
                note(self.seen.get_or_insert_with(|| self.taken.clone()), oid as Oid, value);
            }
        }
        Value::Null
    }

    pub fn mark(&self) -> SequenceMark {
        SequenceMark { taken: self.taken.clone(), drawn: self.drawn.len() }
    }

    pub fn return_to(&mut self, mark: &SequenceMark) {
        (self.taken, self.seen) = (mark.taken.clone(), None);
        for again in self.drawn.split_off(mark.drawn).into_iter().rev() {
            self.forget(&again.sequence);
            self.spare.push_front(again);
        }
    }

    fn begin(&mut self, reserved: Reserved) -> Option<i64> {
        self.drawn.push(reserved.clone());
        self.reserved.push(reserved);
        self.take()
    }

    fn forget(&mut self, sequence: &Sequence) -> Option<Reserved> {
        self.reserved.extract_if(.., |reserved| reserved.sequence.oid == sequence.oid).next()
    }

    /// The next of the values that were reserved last.
    fn take(&mut self) -> Option<i64> {
        let Reserved { sequence, next, left, .. } = self.reserved.last_mut()?;
        let value = Some(*next).filter(|next| *left > 0 && (sequence.min..=sequence.max).contains(next))?;
        (*next, *left) = (value.saturating_add(sequence.increment), *left - 1);
        let oid = sequence.oid;
        self.all_taken().for_each(|taken| taken.draw(oid, value));
        Some(value)
    }

    fn all_taken(&mut self) -> impl Iterator<Item = &mut Taken> {
        self.seen.iter_mut().chain([&mut self.taken])
    }

    fn as_seen(&self) -> &Taken {
        self.seen.as_ref().unwrap_or(&self.taken)
    }

    /// The next value, if this statement has already taken it from the sequence.
    pub(super) fn next_reserved(&mut self, args: &[Value]) -> Option<Value> {
        let last = &self.reserved.last()?.sequence;
        (last.cache == 1 && (args[0].as_str()?, last.oid) == (&*self.last_called.0, self.last_called.1))
            .then(|| self.take())?
            .map(Value::Int)
    }
}

fn exhausted(sequence: &Sequence) -> Error {
    error!(SEQUENCE_EXHAUSTED, "nextval: reached the end of sequence \"{}\"", sequence.name)
}

/// How a call names its sequence.
#[derive(Clone, Copy)]
pub(super) struct Name<'a> {
    pub text: &'a str,
    /// Where it is looked up, if not in the session's present catalog and path.
    pub as_in: Option<&'a Catalog>,
}

impl Name<'_> {
    fn relation<'c>(self, catalog: &'c Catalog, search: &Search) -> Result<Relation<'c>> {
        if let Some(numbered) = self.text.parse().ok().and_then(|oid| catalog.relation_numbered(oid)) {
            // Only one that a name could reach too: none of another database, nor another session's temporary one.
            let schema = catalog.schema_name(numbered.full_name().schema);
            let named =
                catalog.find(search, lg_catalog::Space::Relations, &[schema], numbered.name).ok().flatten();
            return named.filter(|own| own.oid == numbered.oid).ok_or_else(|| no_such_relation(self.text));
        }
        let Some(earlier) = self.as_in else { return relation_in_text(catalog, search, self.text) };
        match relation_in_text(earlier, &earlier.search, self.text) {
            Ok(then) => catalog.relation_numbered(then.oid).ok_or_else(|| no_such_relation(self.text)),
            // This node's copy may have been behind.
            Err(_) => relation_in_text(catalog, &earlier.search, self.text),
        }
    }
}

const TO_DRAW: [Privilege; 2] = [Privilege::Usage, Privilege::Update];

fn check_any_of(catalog: &Catalog, role: &str, sequence: &Sequence, privileges: &[Privilege]) -> Result<()> {
    let may = |relation: &FullName, privilege| catalog.check_privilege(role, relation, privilege).is_ok();
    // Whoever may insert into a table may take values for its serial columns.
    let inserts = |(oid, _)| catalog.name_of(oid).is_some_and(|table| may(&table, Privilege::Insert));
    let allowed_otherwise = privileges[1..].iter().any(|&privilege| may(&sequence.name, privilege))
        || privileges[0] == Privilege::Usage && sequence.owned_by.is_some_and(inserts);
    // A definition draws from it without the right to its schema, which only a written name needs.
    let draws = |user: &Entry| match (user.table(), user.view()) {
        (Some(table), _) => may(&table.name, Privilege::Insert) || may(&table.name, Privilege::Update),
        (_, Some(view)) => may(&view.name, Privilege::Select),
        _ => user.user_type().is_some(),
    };
    let by_definition = || {
        privileges == TO_DRAW
            && privileges.iter().any(|&own| catalog.check_relation(role, &sequence.name, own).is_ok())
            && catalog.dependents(sequence.oid).any(draws)
    };
    if allowed_otherwise {
        return Ok(());
    }
    catalog
        .check_privilege(role, &sequence.name, privileges[0])
        .or_else(|denied| by_definition().then_some(()).ok_or(denied))
}

async fn find(session: &mut Session, name: Name<'_>, privileges: &[Privilege]) -> Result<Arc<Sequence>> {
    session.confirm_catalog().await?;
    let (search, role) = (session.search(), session.role.clone());
    session
        .in_catalog(|catalog: &Arc<Catalog>| {
            let found = name.relation(catalog, &search)?;
            let sequence =
                found.entry.sequence().ok_or_else(|| RelationKind::Sequence.mismatch(found.name))?;
            check_any_of(catalog, &role, sequence, privileges).map(|()| sequence.clone())
        })
        .await
}

pub(super) async fn next_value(session: &mut Session, name: Name<'_>, rows_left: usize) -> Result<i64> {
    session.check_writable("nextval()")?;
    loop {
        let sequence = find(session, name, &TO_DRAW).await?;
        name.text.clone_into(&mut session.sequences.last_called.0);
        session.sequences.last_called.1 = sequence.oid;
        if let Some(kept) = session.sequences.forget(&sequence).filter(|kept| kept.sequence == sequence) {
            let is_confirmed =
                kept.is_confirmed || kept.left == 0 || counter::confirm_counter(session, &sequence).await?;
            session.sequences.reserved.push(Reserved { is_confirmed, ..kept });
            if !is_confirmed {
                continue;
            }
            if let Some(value) = session.sequences.take() {
                return Ok(value);
            }
            session.sequences.reserved.pop();
        }
        if let Some(spare) = session.sequences.spare.pop_front_if(|spare| spare.sequence == sequence) {
            return session.sequences.begin(spare).ok_or_else(|| exhausted(&sequence));
        }
        let left = sequence.cache.max(rows_left as i64);
        let (left, step) =
            left.checked_mul(sequence.increment).map_or((1, sequence.increment), |step| (left, step));
        session.sequences.drawn_since.get_or_insert_with(|| session.node.host.clock.now());
        let taken = match counter::advance_counter(session, &sequence, step).await {
            Err(error) if error.state == SqlState::NUMERIC_OUT_OF_RANGE => {
                let value = Box::pin(counter::take_at_edge(session, &sequence)).await?;
                value
                    .map(|value| value.ok_or_else(|| exhausted(&sequence)))
                    .transpose()?
                    .map(|value| (value, 1))
            }
            end => end?.map(|end| (end - step, left)),
        };
        if let Some((next, left)) = taken {
            let reserved = Reserved { sequence: sequence.clone(), next, left, is_confirmed: true };
            return session.sequences.begin(reserved).ok_or_else(|| exhausted(&sequence));
        }
    }
}

/// `None` also if it has been dropped.
async fn last_used(session: &mut Session) -> Result<Option<Oid>> {
    session.confirm_catalog().await?;
    let (catalog, last) = (session.catalog(), session.sequences.as_seen().last);
    let Some(sequence) = last.and_then(|oid| catalog.entry(oid)?.sequence()) else { return Ok(None) };
    let privileges = [Privilege::Usage, Privilege::Select];
    // No name was written, so it needs no right to the schema.
    if privileges.iter().any(|&own| catalog.check_relation(&session.role, &sequence.name, own).is_ok()) {
        return Ok(last);
    }
    check_any_of(&catalog, &session.role, sequence, &privileges).map(|()| last)
}

/// Of the named sequence, or else of the last one used.
pub(super) async fn current_value(session: &mut Session, name: Option<Name<'_>>) -> Result<i64> {
    let oid = match name {
        Some(name) => Some(find(session, name, &[Privilege::Usage, Privilege::Select]).await?.oid),
        None => last_used(session).await?,
    };
    let own = session.sequences.as_seen().current.iter().find(|(sequence, _)| Some(*sequence) == oid);
    own.map(|(_, value)| *value).ok_or_else(|| {
        error!(NOT_IN_PREREQUISITE_STATE, "the sequence's current value is not yet defined in this session")
    })
}

/// The last value that any session has taken, or NULL.
pub(super) async fn last_value_given(session: &mut Session, name: Name<'_>) -> Result<Value> {
    let sequence = find(session, name, &[Privilege::Usage, Privilege::Select]).await?;
    let Position { value, is_given } = counter::read_position(session, &sequence).await?;
    Ok(is_given.then_some(value).into())
}

/// What it would give next, or NULL if it has run out. After a restart, the last value does not tell.
pub(super) async fn value_to_come(session: &mut Session, name: Name<'_>) -> Result<Value> {
    let sequence = find(session, name, &[Privilege::Usage, Privilege::Select]).await?;
    let next = counter::read_position(session, &sequence).await?.next(&sequence);
    Ok(next.filter(|next| (sequence.min..=sequence.max).contains(next)).into())
}

pub(super) async fn set_value(session: &mut Session, name: Name<'_>, value: i64, called: bool) -> Result<()> {
    session.check_writable("setval()")?;
    loop {
        let sequence = find(session, name, &[Privilege::Update]).await?;
        let (min, max) = (sequence.min, sequence.max);
        if !(min..=max).contains(&value) {
            return Err(error!(
                NUMERIC_OUT_OF_RANGE,
                "setval: value {value} is out of bounds for sequence \"{}\" ({min}..{max})", name.text
            ));
        }
        if counter::set_counter(session, &sequence, Position { value, is_given: called }).await?.is_some() {
            session.sequences.forget(&sequence);
            session.sequences.spare.clear();
            if called {
                session.sequences.all_taken().for_each(|taken| taken.set(sequence.oid, value));
            }
            return Ok(());
        }
    }
}
