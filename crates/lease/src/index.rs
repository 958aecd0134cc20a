//! Finds the claims on a span.
//!
//! Each claimed row has a queue. Ranges cut the key space into stretches, each with the queue of the
//! ranges that cover it. With no range claimed, a row's lookup is one search of one small tree.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound;

use lg_types::{Key, KeyRange, Span};
use smallvec::SmallVec;

/// Orders a queue: held claims first, then the waiters in the order they will be served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(pub i64);

impl Place {
    pub const HELD_EXCLUSIVE: Place = Place(i64::MIN);
    pub const HELD_SHARED: Place = Place(i64::MIN + 1);

    pub fn is_held(self) -> bool {
        self <= Place::HELD_SHARED
    }
}

/// A claim's place, and its number in the table.
pub type Slot = (Place, usize);

#[derive(Clone, Default, PartialEq)]
pub struct Queue(SmallVec<[Slot; 1]>);

impl Queue {
    pub fn before(&self, place: Place) -> &[Slot] {
        &self.0[..self.0.partition_point(|slot| slot.0 < place)]
    }

    pub fn held_exclusive(&self) -> &[Slot] {
        self.before(Place::HELD_SHARED)
    }

    pub fn held(&self) -> &[Slot] {
        &self.0[..self.0.partition_point(|slot| slot.0.is_held())]
    }

    pub fn waiting(&self) -> &[Slot] {
        &self.0[self.held().len()..]
    }

    fn insert(&mut self, slot: Slot) {
        self.0.insert(self.0.partition_point(|other| *other < slot), slot);
    }

    fn remove(&mut self, slot: Slot) {
        self.0.remove(self.0.binary_search(&slot).expect("a claim is in each queue that it covers"));
    }
}

#[derive(Default)]
pub struct Index {
    rows: BTreeMap<Key, Queue>,
    /// Each stretch runs from its key to the next one's. Neighbours differ.
    stretches: BTreeMap<Key, Queue>,
}

impl Index {
    pub fn insert(&mut self, span: &Span, slot: Slot) {
        match span {
            Span::Key(key) => self.rows.entry(key.clone()).or_default().insert(slot),
            Span::Range(range) => self.change_stretches(range, |queue| queue.insert(slot)),
        }
    }

    pub fn remove(&mut self, span: &Span, slot: Slot) {
        match span {
            Span::Key(key) => {
                if let Entry::Occupied(mut row) = self.rows.entry(key.clone()) {
                    row.get_mut().remove(slot);
                    if row.get().0.is_empty() {
                        row.remove();
                    }
                }
            }
            Span::Range(range) => self.change_stretches(range, |queue| queue.remove(slot)),
        }
    }

    /// Every queue with a key in `span`. A range's claim may be in several.
    pub fn queues<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = &'a Queue> {
        let (row, rows) = match span {
            Span::Key(key) => (self.rows.get(key), None),
            Span::Range(range) => (None, (!range.is_empty()).then(|| self.rows.range(range))),
        };
        self.range_queues(span).chain(row).chain(rows.into_iter().flatten().map(|(_, queue)| queue))
    }

    /// The queues of ranges alone.
    pub fn range_queues<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = &'a Queue> {
        let (first, later) = match span {
            Span::Key(key) => (self.stretch_at(key), None),
            Span::Range(range) if range.is_empty() => (None, None),
            Span::Range(range) => {
                let end = range.end.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
                let later = self.stretches.range((Bound::Excluded(&range.start), end));
                (self.stretch_at(&range.start), Some(later))
            }
        };
        first.into_iter().chain(later.into_iter().flatten().map(|(_, queue)| queue))
    }

    pub fn row(&self, key: &Key) -> Option<&Queue> {
        self.rows.get(key)
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.stretches.is_empty()
    }

    fn stretch_at(&self, key: &Key) -> Option<&Queue> {
        self.stretches.range(..=key).next_back().map(|(_, queue)| queue)
    }

    fn change_stretches(&mut self, range: &KeyRange, change: impl Fn(&mut Queue)) {
        if range.is_empty() {
            return;
        }
        let edges = || std::iter::once(&range.start).chain(&range.end);
        for edge in edges() {
            let queue = self.stretch_at(edge).cloned().unwrap_or_default();
            self.stretches.insert(edge.clone(), queue);
        }
        self.stretches.range_mut(range).for_each(|(_, queue)| change(queue));
        for edge in edges() {
            let before = self.stretches.range(..edge).next_back().map(|(_, queue)| queue);
            if self.stretches[edge] == *before.unwrap_or(&Queue::default()) {
                self.stretches.remove(edge);
            }
        }
    }
}
