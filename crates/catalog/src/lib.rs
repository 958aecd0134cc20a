//! What the cluster contains: databases, schemas, tables, indexes, views, sequences, types, routines, extensions and roles.
//!
//! These are plain definitions, which `lg_catalog_store` keeps as rows of `TableId::CATALOG`. An object is its number.
//! Its name only leads to that, through `names.rs`. A session's copy also knows where that session searches.
//!
//! A copy of a [`Catalog`] shares all that it has not changed. So copying one, changing it and comparing the two cost
//! what the change does, however many tables there are.

mod comment;
mod definition;
mod entry;
mod extension;
mod feed;
mod foreign_key;
mod index;
mod names;
mod publication;
mod role;
mod routine;
mod schema;
mod search;
mod table;
#[cfg(test)]
mod tests;
mod trigger;
mod user_type;

use std::collections::BTreeSet;

use imbl::ordmap::DiffItem;
use imbl::{OrdMap, OrdSet};
use lg_types::TableId;

pub use comment::{Comments, Subject};
pub use definition::{Definition, Part, Read, name_list, type_sql};
pub use entry::{Entry, Sequence, View};
pub use extension::{Available, Extension};
pub use feed::{Feed, Shape, has_one_spelling};
pub use foreign_key::{ForeignKey, KeyAction, KeyRules, Timing};
pub use index::{Index, IndexKey, IndexKind, Indexed, PatternClass};
pub use lg_value::{Collation, Letters};
pub use names::{FullName, Relation, Space, default_names, no_such_relation};
pub use publication::{Joined, Operation, Publication};
pub use role::{ADMIN, Access, Grants, PUBLIC, Privilege, READ_ALL, Role};
pub use routine::{
    Constants, Declared, Language, Parallel, Parameter, ParameterMode, Precedence, Routine, Traits,
    Variables, Volatility, check_routines_are_active,
};
pub use schema::{Class, Database, DefaultPrivileges, Presets, Schema};
pub use search::{SYSTEM_SCHEMAS, Search, TEMPORARY_SCHEMA, no_such_schema};
pub use table::{Check, Column, Identity, Materialized, OnCommit, PrimaryKey, Table};
pub use trigger::{Event, Switch, Trigger, TriggerRule};
pub use user_type::{Domain, UserType, Values};

/// The first database, which cannot be dropped.
pub const DATABASE: &str = "leasegrid";
/// Tools connect to this one to make their own, so it is another name for the first.
pub const DATABASE_ALIAS: &str = "postgres";
pub const DATABASE_OID: Oid = 5;
pub const SCHEMA: &str = "public";
pub const SCHEMA_OID: Oid = 2200;

/// The hidden key of a table that has no primary key.
pub const ROW_ID: &str = "leasegrid_rowid";

/// PostgreSQL's name for an object's number. Each table, index, constraint, view, sequence and role has one.
pub type Oid = u32;

/// The first number that PostgreSQL leaves to users' objects.
pub const FIRST_OID: Oid = 16384;

/// Temporary objects draw theirs from these. All others count up from [`FIRST_OID`].
pub const TEMPORARY_OIDS: std::ops::Range<Oid> = 0x1000_0000..0x2000_0000;

pub const MAX_NAME_BYTES: usize = 63;

#[derive(Clone, Debug, Default)]
pub struct Catalog {
    /// Rises with every committed change.
    pub version: u64,
    /// Decides what names mean, and how definitions read back.
    pub search: Search,
    entries: OrdMap<Oid, Entry>,
    // The rest is worked out from `entries`.
    names: names::Names,
    /// The table of each index and constraint.
    parts: OrdMap<Oid, Oid>,
    /// The table that each storage belongs to.
    storage: OrdMap<TableId, Oid>,
    /// An object, and an entry that needs it.
    needs: OrdSet<(Oid, Oid)>,
    bytes: usize,
    /// There is one database with one schema, which is `public` and open to all.
    has_only_public: bool,
}

/// What one entry was, and what it is.
#[derive(Clone, Copy)]
pub struct Change<'a> {
    pub oid: Oid,
    pub old: Option<&'a Entry>,
    pub new: Option<&'a Entry>,
}

impl Catalog {
    /// That of a new cluster.
    pub fn initial() -> Catalog {
        let (mut catalog, database) =
            (Catalog::unstored(), Database::new(DATABASE_OID, DATABASE.into(), ADMIN));
        catalog.put(Schema::public(SCHEMA_OID, &database));
        catalog.put(database);
        catalog
    }

    /// What every catalog has without storing it.
    pub fn unstored() -> Catalog {
        let mut catalog = Catalog::default();
        catalog.put(Role::admin());
        catalog
    }

    pub fn entry(&self, oid: Oid) -> Option<&Entry> {
        self.entries.get(&oid)
    }

    /// In the order in which they were made.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    /// The entry that has this number, or an index or constraint that has.
    pub fn entry_with(&self, oid: Oid) -> Option<&Entry> {
        self.entry(*self.parts.get(&oid).unwrap_or(&oid))
    }

    /// The table whose rows are in `storage`, or one of whose indexes is.
    pub fn table_in(&self, storage: TableId) -> Option<&std::sync::Arc<Table>> {
        self.entry(*self.storage.get(&storage)?)?.table()
    }

    /// Of tables and indexes together.
    pub fn storage_count(&self) -> usize {
        self.storage.len()
    }

    /// The entries that read, name or belong to this object.
    pub fn dependents(&self, oid: Oid) -> impl Iterator<Item = &Entry> {
        self.needs.range((oid, 0)..=(oid, Oid::MAX)).filter_map(|(_, dependent)| self.entry(*dependent))
    }

    /// About how much memory the relations' definitions take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes the place of the entry with its number, whatever that was called. Its names must be free, or about to be.
    pub fn put(&mut self, entry: impl Into<Entry>) {
        let entry = entry.into();
        let oid = entry.oid();
        self.remove(oid);
        self.names.add(&entry);
        self.parts.extend(entry.parts().map(|part| (part, oid)));
        self.storage.extend(entry.storage().map(|id| (id, oid)));
        self.needs.extend(entry.needs().into_iter().map(|needed| (needed, oid)));
        self.bytes += entry.bytes();
        let space = entry.place().0;
        self.entries.insert(oid, entry);
        self.note_change(space);
    }

    pub fn remove(&mut self, oid: Oid) {
        let Some(entry) = self.entries.remove(&oid) else { return };
        self.names.remove(&entry);
        entry.parts().for_each(|part| _ = self.parts.remove(&part));
        entry.storage().for_each(|id| _ = self.storage.remove(&id));
        entry.needs().into_iter().for_each(|needed| _ = self.needs.remove(&(needed, oid)));
        self.bytes -= entry.bytes();
        self.note_change(entry.place().0);
    }

    fn note_change(&mut self, space: Space) {
        if matches!(space, Space::Schemas | Space::Databases) {
            let is_open = self
                .schema(DATABASE_OID, SCHEMA)
                .is_some_and(|own| self.allows(PUBLIC, &own.access, Privilege::Usage));
            let all = || self.all(Space::Databases).chain(self.all(Space::Schemas)).map(Entry::oid);
            self.has_only_public = is_open && all().eq([DATABASE_OID, SCHEMA_OID]);
        }
    }

    /// What has been put or removed on the way to `new`, even if it was put as it had been.
    pub fn edits<'a>(&'a self, new: &'a Catalog) -> impl Iterator<Item = Change<'a>> {
        self.entries.diff(&new.entries).map(|item| match item {
            DiffItem::Add(&oid, new) => Change { oid, old: None, new: Some(new) },
            DiffItem::Update { old: (&oid, old), new: (_, new) } => {
                Change { oid, old: Some(old), new: Some(new) }
            }
            DiffItem::Remove(&oid, old) => Change { oid, old: Some(old), new: None },
        })
    }

    /// Those of the [`Catalog::edits`] that made a difference.
    pub fn changes<'a>(&'a self, new: &'a Catalog) -> impl Iterator<Item = Change<'a>> {
        self.edits(new).filter(|edit| !edit.old.zip(edit.new).is_some_and(|(old, new)| old.is_like(new)))
    }

    /// The entries that depend on something which has been changed or dropped since `earlier`.
    pub fn affected_since(&self, earlier: &Catalog) -> Vec<&Entry> {
        let changed = earlier.edits(self).filter_map(|edit| edit.old);
        let objects = changed.flat_map(|old| old.parts().chain([old.oid()]));
        let affected = BTreeSet::from_iter(objects.flat_map(|oid| self.dependents(oid)).map(Entry::oid));
        affected.into_iter().filter_map(|oid| self.entry(oid)).collect()
    }
}

/// A field that has its default is not stored, so that a new field needs no new format.
fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
