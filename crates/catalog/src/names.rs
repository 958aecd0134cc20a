//! From a name to its object. `search.rs` finds the schema of a name that has none.

use std::fmt;
use std::sync::Arc;

use imbl::OrdMap;
use lg_types::{Error, Result, error};
use serde::{Deserialize, Serialize};

use crate::{
    Catalog, DATABASE, DATABASE_ALIAS, Database, Entry, Extension, MAX_NAME_BYTES, Oid, Role, Routine,
    SCHEMA_OID, Schema, Sequence, Table, UserType, View,
};

/// `orders_id_seq`, `orders_id_seq1` and so on, for the `parts` `orders` and `id`. Migrations count on how PostgreSQL
/// shortens these: it cuts whichever is longer, the first part or the rest.
pub fn default_names(parts: &[&str], suffix: &str) -> impl Iterator<Item = String> {
    let (first, rest) = (parts[0], parts[1..].join("_"));
    (0..).map(move |number: u32| {
        let suffix = if number == 0 { format!("_{suffix}") } else { format!("_{suffix}{number}") };
        let joint = if rest.is_empty() { "" } else { "_" };
        let room = MAX_NAME_BYTES - suffix.len() - joint.len();
        let for_rest = rest.len().min((room / 2).max(room.saturating_sub(first.len())));
        let (first, rest) = (
            &first[..first.floor_char_boundary(room - for_rest)],
            &rest[..rest.floor_char_boundary(for_rest)],
        );
        format!("{first}{joint}{rest}{suffix}")
    })
}

/// A name with its schema. As text, it is the name alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FullName {
    pub schema: Oid,
    pub local: String,
}

impl FullName {
    pub fn new(schema: Oid, local: impl Into<String>) -> FullName {
        FullName { schema, local: local.into() }
    }

    /// In the schema that a new cluster has.
    pub fn public(local: impl Into<String>) -> FullName {
        FullName::new(SCHEMA_OID, local)
    }

    /// Another name in the same schema.
    pub fn sibling(&self, local: &str) -> FullName {
        FullName::new(self.schema, local)
    }
}

impl std::ops::Deref for FullName {
    type Target = str;

    fn deref(&self) -> &str {
        &self.local
    }
}

impl fmt::Display for FullName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self)
    }
}

/// The kinds of object that share their names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Space {
    Relations,
    Types,
    /// A name may have several, which take different types.
    Routines,
    Extensions,
    Schemas,
    Databases,
    Roles,
    Publications,
}

/// By space, and by the schema or database within which they must differ. An index's name leads to its table.
#[derive(Clone, Debug, Default)]
pub(crate) struct Names(OrdMap<(Space, Oid), Set>);

type Set = OrdMap<String, (Oid, Entry)>;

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

    pub fn full_name(self) -> FullName {
        FullName::new(self.entry.place().1, self.name)
    }
}

impl Entry {
    /// The space of its name, and the schema or database that it lies in, or else 0.
    pub fn place(&self) -> (Space, Oid) {
        match self {
            Entry::Table(own) => (Space::Relations, own.name.schema),
            Entry::View(own) => (Space::Relations, own.name.schema),
            Entry::Sequence(own) => (Space::Relations, own.name.schema),
            Entry::UserType(own) => (Space::Types, own.name.schema),
            Entry::Routine(own) => (Space::Routines, own.name.schema),
            Entry::Extension(own) => (Space::Extensions, own.name.schema),
            Entry::Schema(own) => (Space::Schemas, own.database),
            Entry::Database(_) => (Space::Databases, 0),
            Entry::Role(_) => (Space::Roles, 0),
            Entry::Publication(own) => (Space::Publications, own.database),
        }
    }

    pub fn full_name(&self) -> FullName {
        FullName::new(self.place().1, self.name())
    }

    /// With their numbers: its indexes' and its own.
    pub fn names(&self) -> impl Iterator<Item = (Oid, &str)> {
        let indexes = self.table().into_iter().flat_map(|table| table.index_names());
        indexes.chain([(self.oid(), self.name())])
    }
}

/// Overloads lie side by side, since no name has a NUL.
fn key_of(entry: &Entry, name: &str) -> String {
    entry.routine().map_or_else(|| name.into(), |own| format!("{name}\0{:08x}", own.oid))
}

impl Names {
    pub fn add(&mut self, entry: &Entry) {
        let names = self.0.entry(entry.place()).or_default();
        names.extend(entry.names().map(|(oid, name)| (key_of(entry, name), (oid, entry.clone()))));
    }

    pub fn remove(&mut self, entry: &Entry) {
        let names = self.0.entry(entry.place()).or_default();
        for name in entry.names().map(|(_, name)| key_of(entry, name)) {
            // When two swap their names, the one that is put first takes this before it is given up.
            if names.get(&name).is_some_and(|(_, holder)| holder.oid() == entry.oid()) {
                names.remove(&name);
            }
        }
        if names.is_empty() {
            self.0.remove(&entry.place());
        }
    }

    pub fn find(&self, space: Space, within: Oid, name: &str) -> Option<Relation<'_>> {
        let (name, (oid, entry)) = self.0.get(&(space, within))?.get_key_value(name)?;
        Some(Relation { oid: *oid, name, entry })
    }

    fn sets(&self, space: Space) -> impl Iterator<Item = (Oid, &Set)> {
        self.0.range((space, 0)..=(space, Oid::MAX)).map(|((_, within), set)| (*within, set))
    }

    pub fn has_namesake(&self, entry: &Entry) -> bool {
        let (space, own) = entry.place();
        self.sets(space)
            .any(|(within, set)| within != own && entry.names().any(|(_, name)| set.contains_key(name)))
    }
}

/// Each list has what is in the session's database, by schema and then by name.
impl Catalog {
    pub fn relation(&self, name: &FullName) -> Option<Relation<'_>> {
        self.names.find(Space::Relations, name.schema, name)
    }

    pub fn relation_numbered(&self, oid: Oid) -> Option<Relation<'_>> {
        let entry = self.entry_with(oid).filter(|entry| entry.place().0 == Space::Relations)?;
        entry.names().find(|own| own.0 == oid).map(|(oid, name)| Relation { oid, name, entry })
    }

    /// Whether the number is that of something in another database, which only a superuser may look at.
    pub fn hides(&self, oid: Oid) -> bool {
        let of_array = || self.entry(oid.checked_sub(1)?).filter(|own| own.user_type().is_some());
        let database = self.entry_with(oid).or_else(of_array).and_then(|entry| match entry.place() {
            (Space::Roles | Space::Databases, _) => None,
            (Space::Schemas | Space::Publications, database) => Some(database),
            (_, schema) => Some(self.schema_numbered(schema)?.database),
        });
        database.is_some_and(|own| own != self.search.database())
            && self.search.role.as_deref().is_some_and(|role| !self.is_superuser(role))
    }

    pub fn has_relation(&self, name: &FullName) -> bool {
        self.relation(name).is_some()
    }

    pub fn oid(&self, name: &FullName) -> Option<Oid> {
        Some(self.relation(name)?.oid)
    }

    pub fn name_of(&self, oid: Oid) -> Option<FullName> {
        self.relation_numbered(oid).map(Relation::full_name)
    }

    /// The table, view or sequence.
    pub fn named(&self, name: &FullName) -> Option<&Entry> {
        self.relation(name)?.own_entry()
    }

    pub fn table(&self, name: &FullName) -> Result<&Arc<Table>> {
        self.named(name).and_then(Entry::table).ok_or_else(|| no_such_relation(name))
    }

    /// The table that has this index, or this primary key.
    pub fn table_with_index(&self, name: &FullName) -> Option<&Arc<Table>> {
        self.relation(name).filter(|found| found.is_index())?.entry.table()
    }

    pub fn view(&self, name: &FullName) -> Option<&Arc<View>> {
        self.named(name)?.view()
    }

    pub fn sequence(&self, name: &FullName) -> Option<&Arc<Sequence>> {
        self.named(name)?.sequence()
    }

    pub fn role(&self, name: &str) -> Option<&Arc<Role>> {
        self.names.find(Space::Roles, 0, name)?.entry.role()
    }

    pub fn user_type(&self, name: &FullName) -> Option<&Arc<UserType>> {
        self.names.find(Space::Types, name.schema, name)?.entry.user_type()
    }

    pub fn overloads(&self, schema: Oid, name: &str) -> impl Iterator<Item = &Arc<Routine>> + use<'_> {
        let found = self.names.0.get(&(Space::Routines, schema));
        let found = found.map(|set| set.range(format!("{name}\0")..format!("{name}\u{1}")));
        found.into_iter().flatten().filter_map(|(_, (_, entry))| entry.routine())
    }

    pub fn routines(&self) -> impl Iterator<Item = &Arc<Routine>> {
        self.listed(Space::Routines).filter_map(Entry::routine)
    }

    /// In whichever schema of the session's database.
    pub fn extension(&self, name: &str) -> Option<&Arc<Extension>> {
        let mut schemas = self.contents(self.search.database());
        schemas.find_map(|schema| self.names.find(Space::Extensions, schema.oid(), name)?.entry.extension())
    }

    pub fn schema(&self, database: Oid, name: &str) -> Option<&Arc<Schema>> {
        self.names.find(Space::Schemas, database, name)?.entry.schema()
    }

    pub fn schema_numbered(&self, oid: Oid) -> Option<&Arc<Schema>> {
        self.entry(oid)?.schema()
    }

    pub fn database(&self, name: &str) -> Result<&Arc<Database>> {
        let found =
            self.names.find(Space::Databases, 0, if name == DATABASE_ALIAS { DATABASE } else { name });
        found
            .and_then(|own| own.entry.database())
            .ok_or_else(|| error!(INVALID_DATABASE_NAME, "database \"{name}\" does not exist"))
    }

    /// What lies in a schema, or the schemas of a database.
    pub fn contents(&self, within: Oid) -> impl Iterator<Item = &Entry> {
        let spaces = [Space::Relations, Space::Types, Space::Routines, Space::Extensions, Space::Schemas];
        spaces.into_iter().filter_map(move |space| self.names.0.get(&(space, within))).flat_map(entries)
    }

    pub(crate) fn all(&self, space: Space) -> impl Iterator<Item = &Entry> {
        self.names.sets(space).flat_map(|(_, set)| entries(set))
    }

    fn listed(&self, space: Space) -> impl Iterator<Item = &Entry> {
        self.names.sets(space).filter(|(schema, _)| self.lists(*schema)).flat_map(|(_, set)| entries(set))
    }

    pub fn user_types(&self) -> impl Iterator<Item = &Arc<UserType>> {
        self.listed(Space::Types).filter_map(Entry::user_type)
    }

    pub fn extensions(&self) -> impl Iterator<Item = &Arc<Extension>> {
        self.listed(Space::Extensions).filter_map(Entry::extension)
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.listed(Space::Relations).filter_map(Entry::table)
    }

    pub fn views(&self) -> impl Iterator<Item = &Arc<View>> {
        self.listed(Space::Relations).filter_map(Entry::view)
    }

    pub fn sequences(&self) -> impl Iterator<Item = &Arc<Sequence>> {
        self.listed(Space::Relations).filter_map(Entry::sequence)
    }

    pub fn schemas(&self) -> impl Iterator<Item = &Arc<Schema>> {
        self.all(Space::Schemas).filter_map(Entry::schema).filter(|own| self.lists(own.oid))
    }

    pub fn databases(&self) -> impl Iterator<Item = &Arc<Database>> {
        self.all(Space::Databases).filter_map(Entry::database)
    }

    pub fn roles(&self) -> impl Iterator<Item = &Arc<Role>> {
        self.all(Space::Roles).filter_map(Entry::role)
    }
}

fn entries(set: &Set) -> impl Iterator<Item = &Entry> {
    set.values().filter(|(oid, entry)| *oid == entry.oid()).map(|(_, entry)| entry)
}

pub fn no_such_relation(name: &str) -> Error {
    error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist")
}
