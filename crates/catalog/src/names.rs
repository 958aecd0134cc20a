//! From a name to its object. Every look-up of a relation ends in [`Catalog::relation`].

use std::sync::Arc;

use imbl::OrdMap;
use lg_types::{Error, Result, error};

use crate::{Catalog, Entry, Extension, Oid, Role, SCHEMA_OID, Sequence, Table, UserType, View};

/// The scopes of the names of what is no relation.
const ROLES: Oid = 0;
const TYPES: Oid = 1;
const EXTENSIONS: Oid = 2;

/// By the schema or other scope within which they must differ. An index's name leads to its table.
#[derive(Clone, Debug, Default)]
pub(crate) struct Names(OrdMap<Oid, OrdMap<String, (Oid, Entry)>>);

/// A table, view, sequence or index. They share one set of names.
#[derive(Clone, Copy)]
pub struct Relation<'a> {
    pub oid: Oid,
    pub name: &'a str,
    /// For an index, its table.
    pub entry: &'a Entry,
}

impl<'a> Relation<'a> {
    pub fn is_index(self) -> bool {
        self.oid != self.entry.oid()
    }

    /// Its entry, unless it is an index.
    pub fn own_entry(self) -> Option<&'a Entry> {
        (!self.is_index()).then_some(self.entry)
    }
}

fn scope(entry: &Entry) -> Oid {
    match entry {
        Entry::Table(_) | Entry::View(_) | Entry::Sequence(_) => SCHEMA_OID,
        Entry::Role(_) => ROLES,
        Entry::UserType(_) => TYPES,
        Entry::Extension(_) => EXTENSIONS,
    }
}

fn names_of(entry: &Entry) -> impl Iterator<Item = (Oid, &str)> {
    let indexes = entry.table().into_iter().flat_map(|table| table.index_names());
    indexes.chain([(entry.oid(), entry.name())])
}

impl Names {
    pub fn add(&mut self, entry: &Entry) {
        let names = self.0.entry(scope(entry)).or_default();
        names.extend(names_of(entry).map(|(oid, name)| (name.to_owned(), (oid, entry.clone()))));
    }

    pub fn remove(&mut self, entry: &Entry) {
        let names = self.0.entry(scope(entry)).or_default();
        for (_, name) in names_of(entry) {
            // When two swap their names, the one that is put first takes this before it is given up.
            if names.get(name).is_some_and(|(_, holder)| holder.oid() == entry.oid()) {
                names.remove(name);
            }
        }
    }

    fn find(&self, scope: Oid, name: &str) -> Option<Relation<'_>> {
        let (name, (oid, entry)) = self.0.get(&scope)?.get_key_value(name)?;
        Some(Relation { oid: *oid, name, entry })
    }

    fn entries(&self, scope: Oid) -> impl Iterator<Item = &Entry> {
        let named = self.0.get(&scope).into_iter().flat_map(OrdMap::values);
        named.filter(|(oid, entry)| *oid == entry.oid()).map(|(_, entry)| entry)
    }
}

/// Each list is in the order of the names.
impl Catalog {
    pub fn relation(&self, name: &str) -> Option<Relation<'_>> {
        self.names.find(SCHEMA_OID, name)
    }

    pub fn relation_numbered(&self, oid: Oid) -> Option<Relation<'_>> {
        let entry = self.entry_with(oid).filter(|entry| scope(entry) == SCHEMA_OID)?;
        names_of(entry).find(|own| own.0 == oid).map(|(oid, name)| Relation { oid, name, entry })
    }

    pub fn has_relation(&self, name: &str) -> bool {
        self.relation(name).is_some()
    }

    pub fn oid(&self, name: &str) -> Option<Oid> {
        Some(self.relation(name)?.oid)
    }

    pub fn name_of(&self, oid: Oid) -> Option<&str> {
        Some(self.relation_numbered(oid)?.name)
    }

    /// The table, view or sequence.
    pub fn named(&self, name: &str) -> Option<&Entry> {
        self.relation(name)?.own_entry()
    }

    pub fn table(&self, name: &str) -> Result<&Arc<Table>> {
        self.named(name).and_then(Entry::table).ok_or_else(|| no_such_relation(name))
    }

    /// The table that has this index, or this primary key.
    pub fn table_with_index(&self, name: &str) -> Option<&Arc<Table>> {
        self.relation(name).filter(|found| found.is_index())?.entry.table()
    }

    pub fn view(&self, name: &str) -> Option<&Arc<View>> {
        self.named(name)?.view()
    }

    pub fn sequence(&self, name: &str) -> Option<&Arc<Sequence>> {
        self.named(name)?.sequence()
    }

    pub fn role(&self, name: &str) -> Option<&Arc<Role>> {
        self.names.find(ROLES, name)?.entry.role()
    }

    pub fn user_type(&self, name: &str) -> Option<&Arc<UserType>> {
        self.names.find(TYPES, name)?.entry.user_type()
    }

    pub fn extension(&self, name: &str) -> Option<&Arc<Extension>> {
        self.names.find(EXTENSIONS, name)?.entry.extension()
    }

    pub fn user_types(&self) -> impl Iterator<Item = &Arc<UserType>> {
        self.names.entries(TYPES).filter_map(Entry::user_type)
    }

    pub fn extensions(&self) -> impl Iterator<Item = &Arc<Extension>> {
        self.names.entries(EXTENSIONS).filter_map(Entry::extension)
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.names.entries(SCHEMA_OID).filter_map(Entry::table)
    }

    pub fn views(&self) -> impl Iterator<Item = &Arc<View>> {
        self.names.entries(SCHEMA_OID).filter_map(Entry::view)
    }

    pub fn sequences(&self) -> impl Iterator<Item = &Arc<Sequence>> {
        self.names.entries(SCHEMA_OID).filter_map(Entry::sequence)
    }

    pub fn roles(&self) -> impl Iterator<Item = &Arc<Role>> {
        self.names.entries(ROLES).filter_map(Entry::role)
    }
}

pub fn no_such_relation(name: &str) -> Error {
    error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist")
}
