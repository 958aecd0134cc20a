//! Finds the claims on a span.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use lg_types::{Key, Mode, Span};
use smallvec::SmallVec;

use crate::tree::{Place, Slot, Tree};

/// Claims by mode, so that a reader never looks at other readers.
#[derive(Default)]
pub struct Trees([Tree; Mode::DefinitionChange as usize + 1]);

impl Trees {
    pub fn of(&mut self, mode: Mode) -> &mut Tree {
        &mut self.0[mode as usize]
    }

    pub fn only(&self, mode: Mode) -> &Tree {
        &self.0[mode as usize]
    }

    /// Those that have a claim in a mode which conflicts with `mode`.
    pub fn against(&self, mode: Mode) -> impl Iterator<Item = &Tree> {
        mode.rivals().iter().map(|&rival| &self.0[rival as usize]).filter(|tree| !tree.is_empty())
    }

    /// See [`Tree::latest`]. Only claims that conflict with `mode` count.
    pub fn latest(
        &self,
        span: &Span,
        mode: Mode,
        before: Place,
        counts: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        self.against(mode).filter_map(|tree| tree.latest(span, before, &counts)).max().map(|(_, claim)| claim)
    }

    /// The claims ahead of `before` that conflict with one on `span`.
    pub fn conflicting<'a>(
        &'a self,
        span: &'a Span,
        mode: Mode,
        before: Place,
    ) -> impl Iterator<Item = usize> {
        self.against(mode).flat_map(move |tree| tree.overlapping(span, before)).map(|(_, claim)| claim)
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Tree::is_empty)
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
        self.rows_in(span, mode).chain(self.others.conflicting(span, mode, Place::BACK))
    }

    /// One of [`Held::conflicting`] that `counts`, and is likely to outlast the others.
    pub fn lasting(&self, span: &Span, mode: Mode, counts: impl Fn(usize) -> bool) -> Option<usize> {
        let other = self.others.latest(span, mode, Place::BACK, &counts);
        other.or_else(|| self.rows_in(span, mode).rfind(|&claim| counts(claim)))
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.others.is_empty()
    }

    fn rows_in(&self, span: &Span, mode: Mode) -> impl DoubleEndedIterator<Item = usize> {
        let (row, rows) = match span {
            _ if !mode.keeps_row() => (None, None),
            Span::Key(key) => (self.rows.get(key), None),
            Span::Range(range) => (None, (!range.is_empty()).then(|| self.rows.range(range))),
        };
        row.into_iter().chain(rows.into_iter().flatten().map(|(_, claims)| claims)).flatten().copied()
    }
}
