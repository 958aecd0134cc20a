//! Foreign keys. Each belongs to its *child* table, whose rows refer to those of its *parent*.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Entry, Index, Oid, Table};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForeignKey {
    pub oid: Oid,
    pub name: String,
    pub columns: Vec<usize>,
    pub parent: Oid,
    /// The parent's primary key or unique index. It has `parent_columns`, perhaps in another order.
    pub parent_key: Oid,
    pub parent_columns: Vec<usize>,
    /// The only columns that `ON DELETE SET NULL` or `SET DEFAULT` sets, if it lists any.
    pub set_columns: Vec<usize>,
    pub rules: KeyRules,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyRules {
    /// `MATCH FULL`: a row has NULL in all of its columns, or in none.
    pub is_full: bool,
    pub on_update: KeyAction,
    pub on_delete: KeyAction,
    pub timing: Timing,
    /// Rows that are older than it may break it.
    pub is_not_valid: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyAction {
    #[default]
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Timing {
    #[default]
    NotDeferrable,
    InitiallyImmediate,
    InitiallyDeferred,
}

impl KeyAction {
    pub const ALL: [KeyAction; 5] = {
        use KeyAction::*;
        [NoAction, Restrict, Cascade, SetNull, SetDefault]
    };

    pub fn words(self) -> &'static str {
        ["no action", "restrict", "cascade", "set null", "set default"][self as usize]
    }

    /// As in `pg_constraint`.
    pub fn letter(self) -> &'static str {
        ["a", "r", "c", "n", "d"][self as usize]
    }
}

impl Timing {
    pub fn new(is_deferrable: bool, is_deferred: bool) -> Timing {
        match (is_deferrable, is_deferred) {
            (_, true) => Timing::InitiallyDeferred,
            (true, false) => Timing::InitiallyImmediate,
            (false, false) => Timing::NotDeferrable,
        }
    }

    pub fn is_deferrable(self) -> bool {
        self != Timing::NotDeferrable
    }

    pub fn is_deferred(self) -> bool {
        self == Timing::InitiallyDeferred
    }
}

impl ForeignKey {
    /// `None` once that table, or its key, has been dropped.
    pub fn parent_in<'a>(&self, catalog: &'a Catalog) -> Option<&'a Arc<Table>> {
        catalog.entry_with(self.parent_key)?.table()
    }
}

impl Table {
    /// The columns of all keys that a foreign key could refer to. A key share keeps them from changing.
    pub fn referable_columns(&self) -> Vec<usize> {
        let unique = self.indexes.iter().filter(|index| index.is_unique());
        self.key.iter().copied().chain(unique.filter_map(Index::plain_columns).flatten()).collect()
    }
}

impl Catalog {
    /// With its child table.
    pub fn foreign_key(&self, oid: Oid) -> Option<(&Arc<Table>, &ForeignKey)> {
        let child = self.entry_with(oid)?.table()?;
        Some((child, child.foreign_keys.iter().find(|key| key.oid == oid)?))
    }

    /// The foreign keys whose parent this table is, each with its child.
    pub fn references_to(&self, parent: Oid) -> impl Iterator<Item = (&Arc<Table>, &ForeignKey)> {
        let children = self.dependents(parent).filter_map(Entry::table);
        let keys = children.flat_map(|child| child.foreign_keys.iter().map(move |key| (child, key)));
        keys.filter(move |(_, key)| key.parent == parent)
    }

    pub fn is_referenced(&self, table: &Table) -> bool {
        self.references_to(table.oid).next().is_some()
    }
}
