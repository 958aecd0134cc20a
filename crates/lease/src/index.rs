//! Finds the claims on a span.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use lg_types::{Key, Mode, Span};
use smallvec::SmallVec;

use crate::tree::{Place, Slot, Tree};

/// Claims by mode, so that a reader never looks at other readers.
#[derive(Default)]
pub struct Trees {
    pub shared: Tree,
    pub exclusive: Tree,
}

impl Trees {
    pub fn of(&mut self, mode: Mode) -> &mut Tree {
        match mode {
            Mode::Shared => &mut self.shared,
            Mode::Exclusive => &mut self.exclusive,
        }
    }

    /// See [`Tree::latest`]. Only claims that conflict with `mode` count.
    pub fn latest(
        &self,
        span: &Span,
        mode: Mode,
        before: Place,
        counts: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        if self.is_empty() {
            return None;
        }
        let shared = if mode == Mode::Exclusive { self.shared.latest(span, before, &counts) } else { None };
        shared.max(self.exclusive.latest(span, before, &counts)).map(|(_, claim)| claim)
    }

    /// The claims ahead of `before` that conflict with one on `span`.
    pub fn conflicting<'a>(
        &'a self,
        span: &'a Span,
        mode: Mode,
        before: Place,
    ) -> impl Iterator<Item = usize> {
        let shared = self.shared.overlapping(span, if mode == Mode::Shared { Place::FRONT } else { before });
        self.exclusive.overlapping(span, before).chain(shared).map(|(_, claim)| claim)
    }

    pub fn is_empty(&self) -> bool {
        self.shared.is_empty() && self.exclusive.is_empty()
    }
}

/// The claims that are held.
#[derive(Default)]
pub struct Held {
    /// The exclusive ones on single rows, which are nearly all. An explicit lease shares its row with its users.
    rows: BTreeMap<Key, SmallVec<[usize; 2]>>,
    others: Trees,
}

impl Held {
    pub fn insert(&mut self, span: &Span, mode: Mode, slot: Slot) {
        match (span, mode) {
            (Span::Key(key), Mode::Exclusive) => self.rows.entry(key.clone()).or_default().push(slot.1),
            _ => self.others.of(mode).insert(span, slot),
        }
    }

    pub fn remove(&mut self, span: &Span, mode: Mode, slot: Slot) {
        let (Span::Key(key), Mode::Exclusive) = (span, mode) else {
            return self.others.of(mode).remove(span, slot);
        };
        if let Entry::Occupied(mut row) = self.rows.entry(key.clone()) {
            row.get_mut().retain(|claim| *claim != slot.1);
            if row.get().is_empty() {
                row.remove();
            }
        }
    }

    /// The claims that conflict with one on `span`.
    pub fn conflicting<'a>(&'a self, span: &'a Span, mode: Mode) -> impl Iterator<Item = usize> {
        self.rows_in(span).chain(self.others.conflicting(span, mode, Place::BACK))
    }

    /// One of [`Held::conflicting`] that `counts`, and is likely to outlast the others.
    pub fn lasting(&self, span: &Span, mode: Mode, counts: impl Fn(usize) -> bool) -> Option<usize> {
        let other = self.others.latest(span, mode, Place::BACK, &counts);
        other.or_else(|| self.rows_in(span).rfind(|&claim| counts(claim)))
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.others.is_empty()
    }

    fn rows_in(&self, span: &Span) -> impl DoubleEndedIterator<Item = usize> {
        let (row, rows) = match span {
            Span::Key(key) => (self.rows.get(key), None),
            Span::Range(range) => (None, (!range.is_empty()).then(|| self.rows.range(range))),
        };
        row.into_iter().chain(rows.into_iter().flatten().map(|(_, claims)| claims)).flatten().copied()
    }
}
