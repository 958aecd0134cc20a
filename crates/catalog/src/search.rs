//! What a name means to one session, and how that session must spell a name.

use std::sync::Arc;

use lg_types::{Error, Result, error};
use lg_value::{Type, quote_identifier as quoted};

use crate::{Catalog, DATABASE_OID, FullName, Oid, Privilege, Relation, SCHEMA, SCHEMA_OID, Schema, Space};

/// No catalog holds these, and nothing can be made in them.
pub const SYSTEM_SCHEMAS: [&str; 3] = ["pg_catalog", "information_schema", "leasegrid"];

/// What a session calls its own temporary schema.
pub const TEMPORARY_SCHEMA: &str = "pg_temp";

/// In a path, the schema that has the role's name.
const OF_USER: &str = "$user";

/// Where a session looks for names. The default is the cluster's own view: it lists the objects of all databases, and
/// searches `public` in the first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Search {
    pub role: Option<Arc<str>>,
    pub database: Option<Oid>,
    /// `None` is `"$user", public`.
    pub path: Option<Arc<[String]>>,
    /// The session's temporary schema, which may not exist yet. It is searched first, unless `path` names it.
    pub temporary: Option<Oid>,
    /// Those of the routine that the statement is in.
    pub variables: Option<Arc<crate::Variables>>,
}

impl Search {
    pub fn database(&self) -> Oid {
        self.database.unwrap_or(DATABASE_OID)
    }

    /// Whether a new object with this qualifier is temporary.
    pub fn makes_temporary(&self, qualifier: &[String]) -> bool {
        qualifier.last().map(String::as_str).or(self.path().next()) == Some(TEMPORARY_SCHEMA)
    }

    pub fn path(&self) -> impl Iterator<Item = &str> {
        let given = self.path.iter().flat_map(|path| path.iter().map(String::as_str));
        given.chain([OF_USER, SCHEMA].into_iter().filter(|_| self.path.is_none()))
    }
}

pub fn no_such_schema(name: &str) -> Error {
    error!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist")
}

/// They are no types, but `CREATE TABLE` takes them before any.
const SERIALS: [&str; 6] = ["smallserial", "serial", "bigserial", "serial2", "serial4", "serial8"];

fn is_built_in_type(name: &str) -> bool {
    lg_value::missing::is_type(name) || SERIALS.contains(&name)
}

impl Catalog {
    /// A copy that finds and spells names as this session does.
    pub fn searched_by(&self, search: Search) -> Catalog {
        Catalog { search, ..self.clone() }
    }

    /// What one item of the path stands for, if that exists and may be used.
    pub fn schema_in_path(&self, search: &Search, item: &str) -> Option<&Arc<Schema>> {
        if item == TEMPORARY_SCHEMA {
            return self.schema_numbered(search.temporary?);
        }
        let role = search.role.as_deref();
        let schema = self
            .schema(search.database(), if item == OF_USER { role? } else { item })
            .filter(|own| own.session.is_none())?;
        role.is_none_or(|role| self.allows_in_schema(role, &schema.access, Privilege::Usage))
            .then_some(schema)
    }

    /// `qualifier` is the schema's name, perhaps after its database's. Only a superuser may name another database.
    fn schema_for(&self, search: &Search, qualifier: &[impl AsRef<str>]) -> Result<&Arc<Schema>> {
        let (database, name) = match qualifier {
            [name] => (search.database(), name.as_ref()),
            [database, name] => {
                let sees_all = search.role.as_deref().is_none_or(|role| self.is_superuser(role));
                let found = self
                    .database(database.as_ref())
                    .ok()
                    .filter(|own| sees_all || own.oid == search.database());
                (found.ok_or_else(|| Error::unsupported("a name in another database"))?.oid, name.as_ref())
            }
            _ => return Err(error!(SYNTAX_ERROR, "improper qualified name (too many dotted names)")),
        };
        if SYSTEM_SCHEMAS.contains(&name) {
            return Err(error!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied: schema \"{name}\" can only be queried"
            ));
        }
        let found = if name == TEMPORARY_SCHEMA {
            self.schema_in_path(search, name)
        } else {
            self.schema(database, name)
        };
        match found.ok_or_else(|| no_such_schema(name))? {
            other
                if other.session.is_some()
                    && search.role.is_some()
                    && search.temporary != Some(other.oid) =>
            {
                Err(Error::unsupported("naming another session's temporary schema"))
            }
            schema => Ok(schema),
        }
    }

    pub fn schema_named(&self, name: &str) -> Result<&Arc<Schema>> {
        self.schema_for(&self.search, &[name])
    }

    /// The schemas in which a name with this qualifier is looked for, in order.
    pub fn schemas_for(
        &self,
        search: &Search,
        qualifier: &[impl AsRef<str>],
    ) -> Result<impl Iterator<Item = Oid>> {
        let given = (!qualifier.is_empty()).then(|| self.schema_for(search, qualifier)).transpose()?;
        let first = search
            .temporary
            .filter(|_| search.path().all(|item| item != TEMPORARY_SCHEMA))
            .map(|_| TEMPORARY_SCHEMA);
        let path = first
            .into_iter()
            .chain(search.path())
            .filter(move |_| given.is_none())
            .filter_map(|item| self.schema_in_path(search, item));
        Ok(given.into_iter().chain(path).map(|schema| schema.oid))
    }

    pub fn find(
        &self,
        search: &Search,
        space: Space,
        qualifier: &[impl AsRef<str>],
        name: &str,
    ) -> Result<Option<Relation<'_>>> {
        // Every lease call comes here.
        if self.has_only_public && search.path.is_none() && qualifier.is_empty() {
            return Ok(self.names.find(space, SCHEMA_OID, name));
        }
        Ok(self.schemas_for(search, qualifier)?.find_map(|schema| self.names.find(space, schema, name)))
    }

    /// A name that nothing has gets a schema that does not exist.
    pub fn resolve(&self, space: Space, qualifier: &[impl AsRef<str>], name: &str) -> Result<FullName> {
        let found = self.find(&self.search, space, qualifier, name)?;
        Ok(found.map_or_else(|| FullName::new(0, name), Relation::full_name))
    }

    /// The name of an object that is about to be made.
    pub fn place(&self, qualifier: &[String], name: &str) -> Result<FullName> {
        let none = || error!(INVALID_SCHEMA_NAME, "no schema has been selected to create in");
        let is_meant = |schema: &Oid| !qualifier.is_empty() || Some(*schema) != self.search.temporary;
        Ok(FullName::new(self.schemas_for(&self.search, qualifier)?.find(is_meant).ok_or_else(none)?, name))
    }

    /// Whether it is found without its schema.
    pub fn is_visible(&self, space: Space, name: &FullName) -> bool {
        self.resolve(space, &[""; 0], name).is_ok_and(|found| found == *name)
    }

    /// Whether it lies in the session's database.
    pub fn lists(&self, schema: Oid) -> bool {
        self.search
            .database
            .is_none_or(|own| self.schema_numbered(schema).is_some_and(|schema| schema.database == own))
    }

    pub fn schema_name(&self, schema: Oid) -> &str {
        self.entry(schema).map_or("", |own| own.name())
    }

    /// The name of the schema that has a table so called, unless there are several.
    pub fn only_schema_with(&self, table: &str) -> Option<String> {
        let mut all =
            self.schemas().filter(|own| self.names.find(Space::Relations, own.oid, table).is_some());
        all.next().filter(|_| all.next().is_none()).map(|own| own.name.clone())
    }

    /// That of the session's.
    pub fn database_name(&self) -> &str {
        self.schema_name(self.search.database())
    }

    /// The schema's name, after its database's if that is not the session's.
    pub fn qualifier(&self, schema: Oid) -> Vec<String> {
        let database =
            self.schema_numbered(schema).map(|own| own.database).filter(|own| *own != self.search.database());
        database.into_iter().chain([schema]).map(|oid| self.schema_name(oid).into()).collect()
    }

    pub fn qualified_sql(&self, name: &FullName) -> String {
        String::from_iter(self.qualifier(name.schema).iter().map(|part| quoted(part) + ".")) + &quoted(name)
    }

    /// With its schema, unless the name alone finds it. What is built in is searched first.
    pub fn name_sql(&self, space: Space, name: &FullName) -> String {
        let may_be_built_in =
            if space == Space::Types { is_built_in_type(name) } else { name.starts_with("pg_") };
        if !may_be_built_in && self.is_visible(space, name) { quoted(name) } else { self.qualified_sql(name) }
    }

    /// That of a user's type, or of a relation's rows. Any type of its name would be found before a relation.
    pub fn type_name_sql(&self, entry: &crate::Entry) -> String {
        let (space, name) = (entry.place().0, entry.full_name());
        let has_type =
            || self.find(&self.search, Space::Types, &[""; 0], &name).is_ok_and(|own| own.is_some());
        match space == Space::Relations && (is_built_in_type(&name) || has_type()) {
            true => self.qualified_sql(&name),
            false => self.name_sql(space, &name),
        }
    }

    pub fn relation_sql(&self, name: &FullName) -> String {
        self.name_sql(Space::Relations, name)
    }

    /// As [`crate::type_sql`], also for an enum that needs its schema.
    pub fn type_sql(&self, ty: &Type) -> String {
        match ty.enumeration().and_then(|own| self.type_numbered(own.oid)) {
            Some(own) => own.sql(self) + if ty.element().is_some() { "[]" } else { "" },
            None => crate::type_sql(ty),
        }
    }

    /// Tells a relation from all others in the cluster. It is SQL if it has a dot, and otherwise a name in the first
    /// database's `public`.
    pub fn label(&self, name: &FullName) -> String {
        let is_public = self.schema(DATABASE_OID, SCHEMA).is_some_and(|public| public.oid == name.schema);
        if is_public && !name.contains('.') {
            name.to_string()
        } else {
            self.searched_by(Search::default()).qualified_sql(name)
        }
    }

    /// Whether the entry has a name that some path would otherwise find in another schema.
    pub fn may_hide_another(&self, entry: &crate::Entry) -> bool {
        !self.has_only_public && self.names.has_namesake(entry)
    }
}
