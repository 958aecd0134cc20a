//! Databases, and the schemas in them (journal/schemas.md).

use std::collections::BTreeMap;

use lg_value::Letters;
use serde::{Deserialize, Serialize};

use crate::{Access, Catalog, Comments, Entry, Oid, PUBLIC, Privilege, SCHEMA, Subject, is_default};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Database {
    pub oid: Oid,
    pub name: String,
    pub access: Access,
    #[serde(default, skip_serializing_if = "is_default")]
    pub defaults: DefaultPrivileges,
    #[serde(default, skip_serializing_if = "is_default")]
    pub settings: Presets,
    #[serde(default, skip_serializing_if = "is_default")]
    pub letters: Letters,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comments: Comments,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schema {
    pub oid: Oid,
    pub database: Oid,
    pub name: String,
    pub access: Access,
    /// For a temporary schema: its session's pid, and when that began.
    #[serde(default, skip_serializing_if = "is_default")]
    pub session: Option<(u32, i64)>,
    /// They add to those of its database.
    #[serde(default, skip_serializing_if = "is_default")]
    pub defaults: DefaultPrivileges,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comments: Comments,
}

/// The settings that a session starts with, by name.
pub type Presets = BTreeMap<String, String>;

/// What a role's new objects are given.
pub type DefaultPrivileges = BTreeMap<(String, Class), Access>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    /// Views too.
    Tables,
    Sequences,
    Schemas,
}

impl Database {
    pub fn new(oid: Oid, name: String, owner: &str) -> Database {
        let mut access = Access::owned_by(owner);
        access.set(PUBLIC, &[Privilege::Connect, Privilege::Temporary], true);
        Database { oid, name, access, ..Database::default() }
    }
}

impl Schema {
    /// The one that a new database has.
    pub fn public(oid: Oid, database: &Database) -> Schema {
        let mut access = Access::owned_by(&database.access.owner);
        access.set(PUBLIC, &[Privilege::Usage], true);
        // As in PostgreSQL. `pg_dump` would otherwise remove it wherever its dump is restored.
        let comments = [(Subject::Whole, "standard public schema".into())].into();
        Schema { oid, database: database.oid, name: SCHEMA.into(), access, comments, ..Schema::default() }
    }
}

impl Entry {
    pub fn defaults(&self) -> Option<&DefaultPrivileges> {
        self.schema().map(|own| &own.defaults).or(self.database().map(|own| &own.defaults))
    }
}

impl Catalog {
    pub fn is_temporary_schema(&self, schema: Oid) -> bool {
        self.schema_numbered(schema).is_some_and(|own| own.session.is_some())
    }

    /// Whether it is such a schema, or lies in one.
    pub fn is_temporary(&self, entry: &Entry) -> bool {
        self.is_temporary_schema(entry.schema().map_or(entry.place().1, |own| own.oid))
    }

    /// The part of [`Catalog::bytes`] that is temporary, by the role that its sessions logged in as.
    pub fn temporary_bytes(&self) -> BTreeMap<&str, usize> {
        let mut all = BTreeMap::new();
        for entry in self.all(crate::Space::Schemas) {
            if let Some(schema) = entry.schema().filter(|own| own.session.is_some()) {
                let bytes: usize = self.contents(schema.oid).chain([entry]).map(Entry::bytes).sum();
                *all.entry(&*schema.access.owner).or_default() += bytes;
            }
        }
        all
    }

    /// The cluster's own view, without what is temporary.
    pub fn lasting(&self) -> Catalog {
        let mut lasting = self.searched_by(Default::default());
        self.entries().filter(|entry| self.is_temporary(entry)).for_each(|entry| lasting.remove(entry.oid()));
        lasting
    }

    /// Those of the session's database.
    pub fn letters(&self) -> Letters {
        self.letters_in(self.search.database())
    }

    /// Those of the table's database, in which a restore's session need not be. A domain's one-column table is in none.
    pub fn letters_of(&self, table: &crate::Table) -> Option<Letters> {
        self.schema_numbered(table.name.schema).map(|own| self.letters_in(own.database))
    }

    pub fn letters_in(&self, database: Oid) -> Letters {
        self.entry(database).and_then(Entry::database).map_or(Letters::Ascii, |own| own.letters)
    }

    /// The database with these letters. Its indexes and checks would be wrong under others, so it may have none.
    pub fn with_letters(&self, database: &Database, letters: Letters) -> lg_types::Result<Database> {
        letters.check_active()?;
        let mut contents = self.contents(database.oid).flat_map(|schema| self.contents(schema.oid()));
        match contents.find(|entry| entry.extension().is_none()) {
            Some(entry) if letters != database.letters => Err(lg_types::error!(
                OBJECT_IN_USE,
                "database \"{}\" has LC_CTYPE '{}', and can change to '{}' only while it is empty: it has the {} \"{}\"",
                database.name,
                database.letters.locale(),
                letters.locale(),
                entry.kind(),
                entry.name()
            )),
            _ => Ok(Database { letters, ..database.clone() }),
        }
    }

    /// Who may use a new object of `owner`'s. It lies `within` a schema, or else a database.
    pub fn first_access(&self, owner: &str, class: Class, within: Oid) -> Access {
        // A restore spans all databases, and gives each object exactly the privileges that it had.
        if self.search.database.is_none() {
            return Access::owned_by(owner);
        }
        let default = |oid| self.entry(oid)?.defaults()?.get(&(owner.into(), class));
        let database = self.schema_numbered(within).map_or(within, |schema| schema.database);
        let mut access = default(database).cloned().unwrap_or_else(|| Access::owned_by(owner));
        for (grantee, held) in default(within).into_iter().flat_map(Access::grants) {
            access.set(grantee, &Vec::from_iter(held.iter().copied()), true);
        }
        access
    }
}
