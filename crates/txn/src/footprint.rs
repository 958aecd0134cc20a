//! What one transaction holds and has written in one table.

use std::collections::BTreeMap;

use lg_tablet::protocol::{Hold, Writes};
pub(crate) use lg_types::normalize;
use lg_types::{HashMap, Key, KeyRange, Mode, Span, Timestamp, Token};
use lg_value::{Layout, Row};
use parking_lot::Mutex;

use crate::claim::Owed;
use crate::few::FewMap;
use crate::key_writes::Intent;
use crate::load::Staged;
use crate::route::reaching;
use crate::{Table, Unsaved};

#[derive(Default)]
pub(crate) struct Footprint {
    /// The layout version that a lease was granted under. While that is held, the table can only gain columns.
    pub version: Option<u32>,
    pub keys: FewMap<Key, HeldKey>,
    /// By mode and first key. None covers another of its mode.
    pub ranges: BTreeMap<(Mode, Key), (KeyRange, Token)>,
    /// The saved rows that the last grant of a short range brought, in key order.
    pub range_rows: Vec<(Key, Option<Row>)>,
    /// The explicit leases that the transaction has acted under.
    pub explicit: FewMap<Token, Hold>,
    /// The layout version that its writes under those were planned for. They do not keep that from changing.
    pub planned: Option<u32>,
    /// It has read under those at SERIALIZABLE, which binds it to that version as a write does.
    pub has_read_serially: bool,
    /// It has asked for a [`Mode::DefinitionShare`].
    pub shares_definition: bool,
    pub writes: Unsaved,
    /// They lie beneath `writes`.
    pub loads: Vec<Staged>,
    pub layout: Option<Box<Layout>>,
    /// See [`crate::Session::escalate`].
    pub escalates: bool,
    /// Some of `keys` may have a [`HeldKey::intent`].
    pub has_intents: bool,
    pub rekeys: bool,
    /// See [`crate::Session::note_insert`].
    pub inserts: bool,
    pub refills: Vec<Key>,
    /// It may have refilled other keys than those.
    pub refills_any: bool,
    /// It has [leased all of it](crate::Session::lock_whole). Its ranges leave out its explicit leases.
    pub is_whole: bool,
    /// The layout version that every tablet has shown under that lease.
    pub confirmed: Option<u32>,
    /// That was for `LOCK TABLE`.
    pub locks_table: bool,
    /// A key was not free when it [tried for it](crate::Session::may_try_for).
    pub was_contended: bool,
    /// It was leased whole for a new layout. The leases may stay if a savepoint takes that back.
    pub was_redefined: bool,
    /// The oldest lease in each tablet that has vouched. Later grants there have higher tokens, so it stays the oldest.
    pub oldest: Mutex<HashMap<KeyRange, Hold>>,
    /// Whoever writes keys of its leases, should it lose any, does so after this time.
    pub whole_at: Option<Timestamp>,
    /// The latest saved write of the keys that it has leased, as far as it has read them.
    pub newest: Timestamp,
    pub owed: Option<Box<Owed>>,
    /// What each grant has replaced. Kept only once there is a savepoint.
    pub replaced: Option<Vec<(Token, Replaced)>>,
    /// Its lock is `ACCESS EXCLUSIVE`.
    pub bars_readers: bool,
    /// No other transaction's lock on the whole table ended after this, as far as its leases tell.
    pub unlocked: Timestamp,
    /// The same, without the locks that a new owner has only assumed.
    pub seen_unlocked: Timestamp,
}

pub(crate) enum Replaced {
    Key(Key, Option<Mode>),
    Range((Mode, Key), Option<(KeyRange, Token)>),
    Without(TableLockStep),
}

/// Each sets a flag of a [`Footprint`], which a savepoint can take back.
#[derive(Clone, Copy)]
pub(crate) enum TableLockStep {
    Whole,
    Named,
    Bar,
}

pub(crate) struct HeldKey {
    pub mode: Mode,
    /// Its first grant, so that a commit also finds out if it was lost before an upgrade.
    pub since: Token,
    /// The saved row or its absence, if the grant brought it and the transaction may rely on it. Under
    /// [`Mode::KeyShare`], only the keys of a row are sure to last.
    pub saved: Option<Option<Row>>,
    /// If it has been granted in a mode that keeps key shares out.
    pub intent: Option<Intent>,
    /// Its later grants, each with the mode that it had before.
    upgrades: Vec<(Token, Mode)>,
}

impl HeldKey {
    /// Returns whether there were any.
    fn undo_upgrades_since(&mut self, first: Token) -> bool {
        let kept = self.upgrades.partition_point(|(token, _)| *token < first);
        self.upgrades.drain(kept..).next().map(|(_, before)| self.mode = before).is_some()
    }
}

fn modes() -> impl Iterator<Item = Mode> {
    Mode::AGAINST_ALL.rivals().iter().copied()
}

impl Footprint {
    pub fn holds(&self, span: &Span, mode: Mode) -> bool {
        let in_range = |held: Mode| held.covers(mode) && self.has_range_over(span, held);
        matches!(span, Span::Key(key) if self.keys.get(key).is_some_and(|held| held.mode.covers(mode)))
            || !self.ranges.is_empty() && modes().any(in_range)
    }

    fn has_range_over(&self, span: &Span, mode: Mode) -> bool {
        let last = self.ranges.range(..=(mode, span.start().clone())).next_back();
        last.is_some_and(|((own, _), (range, _))| *own == mode && Span::Range(range.clone()).covers(span))
    }

    /// Its ranges of one mode that reach among these keys. As none covers another, they end in the order they start.
    fn ranges_in(&self, keys: &KeyRange, mode: Mode) -> impl Iterator<Item = &(KeyRange, Token)> {
        let first = (mode, keys.start.clone());
        let before = self.ranges.range(..&first).rev().map_while(move |((own, _), held)| {
            (*own == mode && held.0.ends_after(&keys.start)).then_some(held)
        });
        let inside = self.ranges.range(first..);
        before.chain(
            inside.map_while(move |((own, start), held)| {
                (*own == mode && keys.ends_after(start)).then_some(held)
            }),
        )
    }

    pub fn granted(&mut self, table: Table, span: Span, mode: Mode, token: Token) {
        self.version = table.version.filter(|&version| version != Layout::UNSAVED).or(self.version);
        self.rely_on(token);
        match span {
            Span::Key(key) => {
                if let Some(replaced) = &mut self.replaced {
                    replaced
                        .push((token, Replaced::Key(key.clone(), self.keys.get(&key).map(|held| held.mode))));
                }
                let held = self.keys.or_insert_with(key, || HeldKey {
                    mode,
                    since: token,
                    saved: None,
                    intent: None,
                    upgrades: Vec::new(),
                });
                let before = held.mode;
                if mode.conflicts_with(Mode::KeyShare) {
                    held.intent.get_or_insert(Intent::Idle);
                    self.has_intents = true;
                }
                if !held.mode.keeps_row() {
                    (held.mode, held.saved) = (mode, None);
                } else if mode.covers(held.mode) {
                    held.mode = mode;
                }
                held.upgrades.extend((held.mode != before).then_some((token, before)));
            }
            // The older token stands for both.
            Span::Range(_) if self.has_range_over(&span, mode) => {}
            Span::Range(range) => {
                // It stands for those inside it, so a commit must find out if any of them was lost.
                let (place, mut since) = ((mode, range.start.clone()), token);
                while let Some((inner, (keys, earlier))) = self.ranges.range(&place..).next()
                    && inner.0 == mode
                    && range.covers(keys)
                {
                    since = since.min(*earlier);
                    self.set_range(inner.clone(), None, token);
                }
                if !self.ranges.contains_key(&place) {
                    self.set_range(place, Some((range, since)), token);
                }
            }
        }
    }

    fn set_range(&mut self, place: (Mode, Key), held: Option<(KeyRange, Token)>, grant: Token) {
        let before = match held {
            Some(held) => self.ranges.insert(place.clone(), held),
            None => self.ranges.remove(&place),
        };
        if let Some(replaced) = &mut self.replaced {
            replaced.push((grant, Replaced::Range(place, before)));
        }
    }

    fn flag(&mut self, step: TableLockStep) -> &mut bool {
        match step {
            TableLockStep::Whole => &mut self.is_whole,
            TableLockStep::Named => &mut self.locks_table,
            TableLockStep::Bar => &mut self.bars_readers,
        }
    }

    pub fn note(&mut self, step: TableLockStep, now: Timestamp) {
        if !std::mem::replace(self.flag(step), true) {
            self.replaced
                .iter_mut()
                .for_each(|replaced| replaced.push((Token(now.0), Replaced::Without(step))));
        }
    }

    pub fn has_grant_since(&self, first: Token) -> bool {
        self.replaced.as_ref().and_then(|all| all.last()).is_some_and(|(token, _)| *token >= first)
    }

    /// Goes back to the leases that it had at a savepoint.
    pub fn undo_grants_since(&mut self, first: Token) {
        while let Some((_, step)) =
            self.replaced.as_mut().and_then(|all| all.pop_if(|(token, _)| *token >= first))
        {
            match step {
                Replaced::Key(key, Some(mode)) => {
                    if let Some(held) = self.keys.get_mut(&key) {
                        held.undo_upgrades_since(first);
                        held.mode = mode;
                    }
                }
                Replaced::Key(key, None) => _ = self.keys.remove(&key),
                Replaced::Range(place, Some(held)) => _ = self.ranges.insert(place, held),
                Replaced::Range(place, None) => _ = self.ranges.remove(&place),
                Replaced::Without(step) => *self.flag(step) = false,
            }
        }
        self.range_rows.clear();
        self.oldest.get_mut().retain(|_, oldest| oldest.token < first);
        if self.keys.is_empty() && self.ranges.is_empty() {
            self.version = None;
        }
    }

    /// Goes back to the lease that it had on just that key before the token `first`, if any. `false` if that is no change.
    pub fn forget_key_since(&mut self, key: &Key, first: Token) -> bool {
        let is_new = self.keys.get(key).is_some_and(|held| held.since >= first);
        if is_new {
            self.keys.remove(key);
            self.oldest.get_mut().retain(|_, oldest| oldest.token < first);
        }
        is_new || self.keys.get_mut(key).is_some_and(|held| held.undo_upgrades_since(first))
    }

    /// The row as this transaction sees it, if no owner need be asked.
    pub fn known(&self, key: &Key) -> Option<&Option<Row>> {
        let by_itself = || self.keys.get(key).filter(|held| held.mode.keeps_row())?.saved.as_ref();
        let in_range =
            || Some(&self.range_rows[self.range_rows.binary_search_by(|(own, _)| own.cmp(key)).ok()?].1);
        self.writes.get(key).or_else(|| by_itself().or_else(in_range).filter(|_| self.loads.is_empty()))
    }

    /// Call as it acts under an explicit lease, and so before it writes there.
    pub fn note_plan(&mut self, table: Table) {
        if self.layout.is_none() && self.relied_on_plan().is_none() {
            self.planned = table.version.or(self.planned);
        }
    }

    /// The version that it has planned for under explicit leases, if its commit depends on that.
    pub fn relied_on_plan(&self) -> Option<u32> {
        self.planned.filter(|_| self.has_writes() || self.has_read_serially)
    }

    /// The layout version that it cannot leave, since it has leases under that, or relies on its plan.
    pub fn bound_version(&self) -> Option<u32> {
        self.version.or(self.relied_on_plan())
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty() || !self.loads.is_empty() || self.layout.is_some()
    }

    /// Sorted spans that cover every lease, held or owed, and do not overlap.
    pub fn extent(&self) -> Vec<Span> {
        let owed = self.owed.iter().flat_map(|owed| owed.keys.keys());
        let keys = self.keys.keys().chain(owed).cloned().map(Span::Key);
        let ranges = self.ranges.values().map(|(range, _)| Span::Range(range.clone()));
        normalize(keys.chain(ranges).chain(self.explicit.values().map(|hold| hold.span.clone())).collect())
    }

    /// The first of these keys that it has leased, or that lies in `explicit`, which is sorted.
    pub fn first_leased_in(&self, keys: &KeyRange, explicit: &[Span]) -> Option<Key> {
        let key = self.keys.range(keys).next().map(|(key, _)| key);
        let ranges =
            modes().filter_map(|mode| self.ranges_in(keys, mode).next()).map(|(range, _)| &range.start);
        let first = ranges.chain(key).chain(reaching(explicit, keys).first().map(Span::start)).min()?;
        Some(first.max(&keys.start).clone())
    }

    fn own_holds(&self, keys: &KeyRange) -> impl Iterator<Item = Hold> {
        let own = |span, token| Hold { span, token, user: None };
        let ranges =
            (modes().filter(|_| !self.ranges.is_empty()).flat_map(|mode| self.ranges_in(keys, mode)))
                .filter_map(move |(range, token)| Some(own(Span::Range(range.intersect(keys)?), *token)));
        self.keys.range(keys).map(move |(key, held)| own(Span::Key(key.clone()), held.since)).chain(ranges)
    }

    /// An owner loses a transaction's own leases all together, so the oldest of those stands for the rest.
    pub fn oldest_in(&self, tablet: &KeyRange) -> Option<Hold> {
        self.own_holds(tablet).min_by_key(|hold| hold.token)
    }

    pub fn explicit_in(&self, keys: &KeyRange) -> impl Iterator<Item = Hold> {
        self.explicit.values().filter_map(|hold| clip(hold, keys))
    }

    /// A row may have come to a new key. That is `freed`, if it had a buffered delete.
    pub fn note_fill(&mut self, freed: Option<&Key>) {
        const MAX_REFILLS: usize = 1024;
        // Only its segments could tell which rows a load has deleted.
        self.refills_any |= self.loads.iter().any(|load| load.deletes_any)
            || freed.is_some() && self.refills.len() == MAX_REFILLS;
        self.refills.extend(freed.filter(|_| !self.refills_any).cloned());
    }

    /// What the tablet with these keys must check and save.
    pub fn share(&self, tablet: &KeyRange, is_under_term: bool) -> Writes {
        let rows: Vec<_> = self.writes.range(tablet).map(|(key, row)| (key.clone(), row.clone())).collect();
        let owed = self.owed.iter().flat_map(|owed| owed.keys.range(tablet));
        let position = |key: &Key| rows.binary_search_by(|(own, _)| own.cmp(key)).ok();
        Writes {
            holds: self.oldest_in(tablet).into_iter().chain(self.explicit_in(tablet)).collect(),
            takes: owed.filter_map(|(key, &vacant)| Some((position(key)? as u32, vacant))).collect(),
            rows,
            loads: self
                .loads
                .iter()
                .filter_map(|own| Some((own.loaded.within(tablet)?, own.notice.given_in(tablet))))
                .collect(),
            layout: self.layout.as_deref().cloned(),
            rekeys: self.rekeys || self.refills_any,
            refills: match self.refills_any {
                true => vec![Key::default()],
                false => self.refills.iter().filter(|key| tablet.contains(key)).cloned().collect(),
            },
            locks_table: self.locks_table,
            is_under_term,
            relies_since: self.owed.as_ref().and_then(|owed| owed.relies_since),
        }
    }
}

pub(crate) fn clip(hold: &Hold, range: &KeyRange) -> Option<Hold> {
    Some(Hold { span: hold.span.clip(range)?, token: hold.token, user: hold.user })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tablet_is_shown_only_the_oldest_of_the_leases_that_reach_into_it() {
        let key = |byte: u8| Key::from(&[byte][..]);
        let range = |start, end| KeyRange { start: key(start), end: Some(key(end)) };
        let (mut own, table) = (Footprint::default(), Table::system(lg_types::TableId(1)));
        own.granted(table, Span::Range(range(0, 30)), Mode::Shared, Token(2));
        own.granted(table, Span::Range(range(5, 9)), Mode::Shared, Token(7));
        own.granted(table, Span::Range(range(25, 45)), Mode::Exclusive, Token(3));
        own.granted(table, Span::Range(range(40, 55)), Mode::Exclusive, Token(1));
        (0..100).for_each(|byte| {
            own.granted(table, Span::Key(key(byte)), Mode::Exclusive, Token(200 - u64::from(byte)))
        });
        for (start, oldest) in [(0, 2), (10, 2), (20, 2), (30, 3), (40, 1), (50, 1), (60, 131)] {
            let holds = own.share(&range(start, start + 10), false).holds;
            assert_eq!(Vec::from_iter(holds.iter().map(|hold| hold.token)), [Token(oldest)], "from {start}");
        }
    }

    #[test]
    fn overlapping_spans_become_one() {
        let key = |byte: u8| Key::from(&[byte][..]);
        let one = |byte| Span::Key(key(byte));
        let range = |start, end| Span::Range(KeyRange { start: key(start), end: Some(key(end)) });
        let spans = vec![one(9), range(3, 7), one(1), range(1, 4), one(7), one(9), range(8, 8), one(5)];
        assert_eq!(normalize(spans), [range(1, 7), one(7), one(9)]);
    }
}
