//! What `COMMENT` keeps. An entry holds the comments on itself and on its parts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{IndexKind, Oid, Table};

pub type Comments = BTreeMap<Subject, String>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Whole,
    /// By its position.
    Column(usize),
    Index(Oid),
    /// A key has its index's number.
    Constraint(Oid),
    Trigger(Oid),
}

impl Table {
    /// With their numbers: its keys and its checks.
    pub fn constraint_names(&self) -> impl Iterator<Item = (Oid, &str)> {
        let key = self.primary_key.iter().map(|key| (key.oid, &*key.name));
        let unique = self.indexes.iter().filter(|index| index.kind == IndexKind::Constraint);
        let checks = self.checks.iter().map(|check| (check.oid, &*check.name));
        let foreign = self.foreign_keys.iter().map(|key| (key.oid, &*key.name));
        key.chain(unique.map(|index| (index.oid, &*index.name))).chain(checks).chain(foreign)
    }

    /// Without the comments on the parts that it has lost.
    pub fn with_live_comments(mut self) -> Table {
        let mut comments = std::mem::take(&mut self.comments);
        comments.retain(|subject, _| match *subject {
            Subject::Whole => true,
            Subject::Column(position) => !self.columns[position].hidden,
            Subject::Index(oid) => self.index_names().any(|own| own.0 == oid),
            Subject::Constraint(oid) => self.constraint_names().any(|own| own.0 == oid),
            Subject::Trigger(oid) => self.triggers.iter().any(|own| own.oid == oid),
        });
        Table { comments, ..self }
    }
}
