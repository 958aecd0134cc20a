//! The stored columns that a statement names, for a role that has been granted only some.

use std::collections::BTreeSet;

use lg_catalog::{Oid, Privilege};
use parking_lot::Mutex;

use super::{Binder, Field};

/// A view, whose owner must be allowed what it names. `None` is the statement itself.
pub type Within = Option<Oid>;

/// A table or view, and the position of one of its columns.
pub(super) type Stored = (Oid, usize);

#[derive(Default)]
pub struct NamedColumns(Mutex<BTreeSet<(Within, Privilege, Stored)>>);

impl NamedColumns {
    /// Their positions.
    pub fn of(&self, within: Within, privilege: Privilege, relation: Oid) -> Vec<usize> {
        let [first, last] = [0, usize::MAX].map(|position| (within, privilege, (relation, position)));
        self.0.lock().range(first..=last).map(|(.., (_, position))| *position).collect()
    }
}

impl Binder<'_> {
    pub(super) fn require(&self, privilege: Privilege, column: Stored) {
        self.named.0.lock().insert((self.within, privilege, column));
    }

    /// Every field that the text names or takes in, as `*` does, must come here.
    pub(super) fn require_to_read(&self, field: &Field) {
        if let Some(column) = field.stored.filter(|_| !self.is_in_definition()) {
            self.require(Privilege::Select, column);
        }
    }
}
