//! Keeps foreign keys (journal/foreign-keys.md).
//!
//! A write only notes the keys that it concerns, as *duties*. They are done in batches once the statement has buffered all
//! its rows. A child's writer shares its parent's key until it commits (`parents`). A parent's writer shuts such sharers
//! out, and so then finds all the children that there will be (`children`).
//!
//! The outcome must be as if each key were dealt with by itself, in the order of the writes. So each has a [`Turn`].

mod actions;
mod children;
mod deferred;
mod descendants;
mod latest;
mod link;
mod parents;

use lg_catalog::{KeyAction, Oid, Table};
use lg_txn::Locking;
use lg_types::{HashMap, HashSet, Key, Mode, Result, SqlState};
use lg_value::{Row, Value, key};

pub use deferred::Deferred;
pub use link::Link;

use super::write::is_identical;
use super::{Edit, Values};
use crate::driver::Executor;
use crate::program::Stored;

/// What one attempt still has to do for its writes.
#[derive(Default)]
pub struct Duties {
    queue: Vec<Duty>,
    /// The parent rows that it has deleted, or given other keys.
    changed: Vec<(lg_txn::Table, Vec<Key>)>,
    /// The same statement runs again next, and can look for the parents of both.
    pub may_wait: bool,
    /// The [`Turn::cause`] of the statement's own edits.
    pub turn: usize,
    /// How many edits it has noted.
    rows: usize,
    /// The latest, while the edits are those of actions.
    wave: Option<Wave>,
}

/// Edits that actions make together. A row that meets several actions has its first in wave 0, its second in wave 1, and so on.
struct Wave {
    number: usize,
    /// For each edit, the [`Turn::cause`] of its duties.
    causes: Vec<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    /// The place in line of what made the edit.
    cause: usize,
    row: usize,
}

#[derive(Clone)]
struct Duty {
    foreign_key: Oid,
    /// The one that was written.
    table: Oid,
    event: Event,
    keys: Keys,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Event {
    ChildWritten,
    ParentDeleted,
    ParentUpdated,
}

/// Values of a foreign key's columns, by their encoding.
type Keys = HashMap<Key, Noted>;

#[derive(Clone)]
struct Noted {
    turn: Turn,
    /// Its [`Wave::number`], or 0.
    wave: usize,
    values: Values,
    /// What an updated parent has instead, or the primary key of the first child.
    new: Values,
}

fn pick(row: &[Value], columns: &[usize]) -> Values {
    columns.iter().map(|&at| row[at].clone()).collect()
}

fn key_in(row: &[Value], columns: &[usize]) -> Key {
    key::encode(columns.iter().map(|&at| &row[at]))
}

impl Duty {
    fn first_turn(&self) -> Option<Turn> {
        self.keys.values().map(|noted| noted.turn).min()
    }

    /// Takes out the keys whose turn is before `end`.
    fn take_before(&mut self, end: Option<Turn>) -> Duty {
        let keys = match end {
            Some(end) => self.keys.extract_if(|_, noted| noted.turn < end).collect(),
            None => std::mem::take(&mut self.keys),
        };
        Duty { keys, ..*self }
    }
}

/// Gives each key a `cause` of its own. For one row, its children come before its parents, and older foreign keys first.
fn line_up(duties: &mut [Duty]) {
    let mut all = Vec::new();
    for Duty { foreign_key, event, keys, .. } in duties {
        all.extend(
            keys.values_mut().map(|noted| (&mut noted.turn, *event == Event::ChildWritten, *foreign_key)),
        );
    }
    all.sort_unstable();
    all.into_iter().enumerate().for_each(|(cause, (turn, ..))| turn.cause = cause);
}

impl Duties {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.changed.is_empty()
    }

    /// Whether the edits that are being written have been noted already, wave by wave.
    pub(super) fn are_noted(&self) -> bool {
        self.wave.is_some()
    }

    /// Whether an action has taken the parent of `child` away, though its turn comes later. That parent's own duty then sees
    /// to the child.
    fn takes_parent_later(&self, link: &Link, child: &Noted) -> bool {
        let Ok(parent) = link.as_parent(&child.values).map(|values| key::encode(&values)) else {
            return false;
        };
        let of_parents = self
            .queue
            .iter()
            .filter(|own| own.foreign_key == link.key.oid && own.event != Event::ChildWritten);
        of_parents.filter_map(|own| own.keys.get(&parent)).any(|gone| gone.turn.cause > child.turn.cause)
    }

    /// For the edit at `position` among those that are being noted.
    fn add(
        &mut self,
        foreign_key: Oid,
        table: &Table,
        event: Event,
        position: usize,
        [values, new]: [Values; 2],
    ) {
        if table.disabled_keys.contains(&foreign_key) {
            return;
        }
        let (wave, cause) =
            self.wave.as_ref().map_or((0, self.turn), |wave| (wave.number, wave.causes[position]));
        let (key, turn) = (key::encode(&values), Turn { cause, row: self.rows + position });
        // One check serves all children of a parent, but a key that goes twice has two actions.
        let has_room = |own: &Duty| {
            (own.foreign_key, own.event) == (foreign_key, event)
                && (event == Event::ChildWritten || !own.keys.contains_key(&key))
        };
        let duty = match self.queue.iter().position(has_room) {
            Some(place) => &mut self.queue[place],
            None => self.queue.push_mut(Duty { foreign_key, table: table.oid, event, keys: Keys::default() }),
        };
        duty.keys.entry(key).or_insert(Noted { turn, wave, values, new });
    }

    /// Call for all edits, and after [`Executor::note_parents`].
    pub(super) fn note_children(&mut self, table: &Table, edits: &[Edit]) {
        for foreign in &table.foreign_keys {
            let needs_parent = |values: &Values| match foreign.rules.is_full {
                true => !values.iter().all(Value::is_null),
                false => !values.iter().any(Value::is_null),
            };
            for (position, edit) in
                edits.iter().enumerate().filter(|(_, edit)| edit.changes(&foreign.columns))
            {
                if let Some(row) = &edit.new
                    && let Some(values) = Some(pick(row, &foreign.columns)).filter(needs_parent)
                {
                    self.add(
                        foreign.oid,
                        table,
                        Event::ChildWritten,
                        position,
                        [values, pick(row, &table.key)],
                    );
                }
            }
        }
        self.rows += edits.len();
    }
}

impl Edit {
    /// An insert and a delete change all.
    fn changes(&self, columns: &[usize]) -> bool {
        let both = self.old.as_ref().zip(self.new.as_ref());
        both.is_none_or(|((_, old), new)| key_in(old, columns) != key_in(new, columns))
    }

    /// Whether a row loses these values, if only for equal ones, as in a change from 1.0 to 1.00.
    pub(super) fn replaces(&self, columns: &[usize]) -> bool {
        let (Some((_, old)), Some(new)) = (&self.old, &self.new) else { return self.old.is_some() };
        !columns.iter().all(|&at| is_identical(&old[at], &new[at]))
            && Row::encode(&pick(old, columns)) != Row::encode(&pick(new, columns))
    }
}

impl Executor<'_> {
    /// Call for edits that replace a primary key, or free an entry of an index.
    pub(super) fn note_parents(&mut self, stored: &Stored, edits: &[Edit]) {
        let (catalog, table, duties) = (self.session.catalog(), &stored.table, &mut self.attempt.duties);
        let foreign_keys = Vec::from_iter(catalog.references_to(table.oid).map(|(_, key)| key));
        if foreign_keys.is_empty() {
            return;
        }
        let (mut changed, referable) = (Vec::new(), table.referable_columns());
        for (position, edit) in edits.iter().enumerate() {
            let Some((key, old)) = &edit.old else { continue };
            for foreign in foreign_keys.iter().filter(|foreign| edit.replaces(&foreign.parent_columns)) {
                let old = pick(old, &foreign.parent_columns);
                let (event, new) = match &edit.new {
                    Some(new) => (Event::ParentUpdated, pick(new, &foreign.parent_columns)),
                    None => (Event::ParentDeleted, Vec::new()),
                };
                if !old.iter().any(Value::is_null) {
                    duties.add(foreign.oid, table, event, position, [old, new]);
                }
            }
            changed.extend(edit.replaces(&referable).then(|| key.clone()));
        }
        duties.changed.push((stored.storage(), changed));
    }

    /// The end of a statement that has duties. Those of the rows that its actions write make up the next level.
    pub async fn keep_foreign_keys(&mut self) -> Result<()> {
        if self.attempt.duties.may_wait && self.only_needs_other_tables() {
            return Ok(());
        }
        let (mut has_acted, mut depth) = (false, 0);
        while !self.attempt.duties.is_empty() {
            let Duties { queue, changed, .. } = std::mem::take(&mut self.attempt.duties);
            for (table, keys) in changed {
                self.shut_out_sharers(table, keys).await?;
            }
            depth += 1;
            self.discharge_level(queue, depth, &mut has_acted).await?;
        }
        self.attempt.duties = Duties::default();
        Ok(())
    }

    /// The actions on one table are taken together, in the turn of the first.
    async fn discharge_level(
        &mut self,
        mut duties: Vec<Duty>,
        depth: usize,
        has_acted: &mut bool,
    ) -> Result<()> {
        self.session.venue.heavy_if_rows(duties.iter().map(|duty| duty.keys.len()).sum()).await;
        line_up(&mut duties);
        duties.sort_by_cached_key(Duty::first_turn);
        // Each with its child table.
        let (catalog, mut actions, mut checks) = (self.session.catalog(), Vec::new(), Vec::new());
        for duty in duties {
            let Some(link) = Link::of(&catalog, duty.foreign_key) else { continue };
            let deferred = &mut self.session.transaction.deferred;
            match link.action_on(duty.event) {
                KeyAction::NoAction if deferred.covers(&link.key) => deferred.push(duty),
                KeyAction::NoAction | KeyAction::Restrict => checks.push((link.child.oid, duty)),
                _ => actions.push((link.child.oid, duty)),
            }
        }
        loop {
            let end = actions.first().and_then(|(_, duty)| duty.first_turn());
            let mut due = Vec::from_iter(checks.iter_mut().map(|(_, duty)| duty.take_before(end)));
            due.sort_by_cached_key(Duty::first_turn);
            for duty in &mut due {
                if duty.event == Event::ChildWritten
                    && *has_acted
                    && let Some(link) = Link::of(&catalog, duty.foreign_key)
                {
                    duty.keys.retain(|_, child| !self.attempt.duties.takes_parent_later(&link, child));
                }
                self.make_check(duty, *has_acted).await?;
            }
            let Some(&(child, _)) = actions.first() else { return Ok(()) };
            let joins = |(own, duty): &mut (Oid, Duty)| *own == child && duty.event != Event::ChildWritten;
            let group = actions.extract_if(.., joins).chain(checks.extract_if(.., joins));
            let group = Vec::from_iter(group.map(|(_, duty)| duty));
            if let [duty] = &group[..] {
                *has_acted |= Box::pin(self.delete_ahead(duty, depth)).await?;
            }
            // An orphan that the statement has written must not vanish by a later action.
            let written = checks.iter().filter(|(own, _)| *own == child && depth == 1).map(|(_, duty)| duty);
            let group = Vec::from_iter(group.iter().chain(written));
            *has_acted |= Box::pin(self.follow_parents(&group)).await?;
        }
    }

    /// Whether it has only parents to find, in tables that it does not write. Then it does not matter when it looks.
    fn only_needs_other_tables(&self) -> bool {
        let (Duties { queue, changed, .. }, catalog) = (&self.attempt.duties, self.session.catalog());
        let is_plain = |duty: &Duty| {
            duty.event == Event::ChildWritten
                && catalog.foreign_key(duty.foreign_key).is_some_and(|(_, key)| key.parent != duty.table)
        };
        changed.iter().all(|(_, keys)| keys.is_empty()) && queue.iter().all(is_plain)
    }

    async fn shut_out_sharers(&mut self, table: lg_txn::Table, keys: Vec<Key>) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        // What follows may wait, and reads the indexes.
        self.take_owed_leases().await?;
        self.session.txn.note_entries(table.id);
        let locking = Locking { wait: self.session.patience(), ..Locking::without_rows(Mode::KeyChange) };
        self.lease_keys(table, keys.iter(), locking).await?;
        keys.iter().for_each(|key| self.session.txn.note_key_write(table.id, key));
        Ok(())
    }

    async fn take_owed_leases(&mut self) -> Result<()> {
        self.attempt.later = Default::default();
        self.session.txn.take_owed(self.session.patience()).await
    }

    /// For a duty that writes nothing. If it `may_be_outdated`, the rows that it was noted for may have been written since.
    async fn make_check(&mut self, duty: &Duty, may_be_outdated: bool) -> Result<()> {
        match duty.event {
            _ if duty.keys.is_empty() => Ok(()),
            Event::ChildWritten => self.require_parents(duty, may_be_outdated).await,
            _ => Box::pin(self.require_no_children(duty, &HashSet::default())).await,
        }
    }

    /// Whether `error` only says that a table has changed since `catalog`, which has now been replaced. Ask only after work
    /// that neither writes nor takes owed leases. Then just that work need start again, and not the statement.
    async fn outlasts_change(
        &self,
        error: &lg_types::Error,
        catalog: &std::sync::Arc<lg_catalog::Catalog>,
    ) -> Result<bool> {
        if error.state != SqlState::STALE_PLAN {
            return Ok(false);
        }
        self.session.node.store.refresh().await?;
        Ok(!self.session.plans_from(catalog))
    }
}
