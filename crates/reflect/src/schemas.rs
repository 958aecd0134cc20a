//! Databases and schemas, as the catalogs list them and as a backup makes them again.

use lg_catalog::{
    ADMIN, Access, Catalog, DATABASE_OID, Database, DefaultPrivileges, PUBLIC, Presets, SCHEMA, Schema,
    Subject,
};
use lg_value::{Value, quote_identifier as quoted, quote_literal};

use crate::objects::{LISTED_SYSTEM_SCHEMAS, role_oid};
use crate::script::grants;
use crate::standard::{ANY, is_shown};
use crate::{Rows, Script, acl, row};

pub fn namespaces(catalog: &Catalog) -> Rows {
    let built_in = LISTED_SYSTEM_SCHEMAS.map(|(oid, name)| row![oid, name, role_oid(catalog, ADMIN)]);
    let describe = |own: &Schema| {
        row![
            own.oid,
            &*own.name,
            role_oid(catalog, &own.access.owner),
            acl::list(&own.access, acl::OF_SCHEMA)
        ]
    };
    built_in.into_iter().chain(catalog.schemas().map(|own| describe(own))).collect()
}

pub fn schemata(catalog: &Catalog, role: &str) -> Rows {
    let built_in = LISTED_SYSTEM_SCHEMAS.map(|(_, name)| (name, ADMIN));
    let shown = catalog.schemas().filter(|own| is_shown(catalog, role, &own.access, ANY));
    let all = built_in.into_iter().chain(shown.map(|own| (&*own.name, &*own.access.owner)));
    all.map(|(name, owner)| row![catalog.database_name(), name, owner]).collect()
}

pub fn databases(catalog: &Catalog) -> Rows {
    let describe = |own: &Database| {
        // The provider is libc, since clients of version 16 know no builtin one.
        [
            row![&*own.name, role_oid(catalog, &own.access.owner), own.oid, acl::of_database(&own.access)],
            row![6, "c", false, true, -1, 1663, "C", own.letters.locale()],
        ]
        .concat()
    };
    catalog.databases().map(|own| describe(own)).collect()
}

/// Each as `name=value`.
pub fn preset_list(presets: &Presets) -> Option<Vec<Value>> {
    (!presets.is_empty())
        .then(|| presets.iter().map(|(name, value)| format!("{name}={value}").into()).collect())
}

/// The rows of `pg_db_role_setting`.
pub fn presets(catalog: &Catalog) -> Rows {
    let of_databases =
        catalog.databases().filter_map(|own| Some(row![own.oid, 0, preset_list(&own.settings)?]));
    of_databases
        .chain(catalog.roles().filter_map(|own| Some(row![0, own.oid, preset_list(&own.settings)?])))
        .collect()
}

/// `object` is a role or a database, with that word.
pub fn preset_statements(object: &str, presets: &Presets) -> impl Iterator<Item = String> {
    preset_clauses(presets, "=").map(move |clause| format!("ALTER {object} {clause}"))
}

/// `SET name`, the `word`, and the value.
pub fn preset_clauses(presets: &Presets, word: &str) -> impl Iterator<Item = String> {
    presets.iter().map(move |(name, value)| {
        let items = lg_syntax::name_list(value).filter(|items| name == "search_path" && !items.is_empty());
        let items = Vec::from_iter(
            items.unwrap_or_else(|| vec![value.clone()]).iter().map(|item| quote_literal(item)),
        );
        format!("SET {} {word} {}", quoted(name), items.join(", "))
    })
}

/// What leads from the privileges that `object` is made with to those that it has `now`.
fn access_changes(object: &str, first: &Access, now: &Access) -> Vec<String> {
    let mut statements = Vec::from_iter(
        (first.owner != now.owner).then(|| format!("ALTER {object} OWNER TO {}", quoted(&now.owner))),
    );
    let [before, after] =
        [first, now].map(|access| access.grants().find(|own| own.0 == PUBLIC).map(|own| own.1));
    let mut added = now.clone();
    if before == after {
        added.set(PUBLIC, &Vec::from_iter(before.into_iter().flatten().copied()), false);
    } else {
        statements.push(format!("REVOKE ALL ON {object} FROM PUBLIC"));
    }
    statements.extend(grants(object, &added));
    statements
}

pub(crate) fn default_privileges(place: &str, defaults: &DefaultPrivileges) -> impl Iterator<Item = String> {
    defaults.iter().flat_map(move |((owner, class), access)| {
        let all = grants(&format!("{class:?}").to_uppercase(), access).into_iter();
        all.map(move |grant| format!("ALTER DEFAULT PRIVILEGES FOR ROLE {}{place} {grant}", quoted(owner)))
    })
}

/// Statements that can only name what is in their own database. They stay together, and in order.
pub fn in_database(catalog: &Catalog, database: lg_catalog::Oid, statements: Vec<String>) -> Vec<String> {
    if database == DATABASE_OID || statements.is_empty() {
        return statements;
    }
    vec![Script::within(catalog.schema_name(database), &statements.join("; "))]
}

impl Script {
    /// Has a restore's session run `statements` in this database.
    pub fn within(database: &str, statements: &str) -> String {
        let [enter, leave] =
            [database, "*"].map(|name| format!("SET leasegrid.database = {}", quote_literal(name)));
        format!("{enter}; {statements}; {leave}")
    }

    /// Gives an empty database its letters. A script leaves it out for the locale `C`, which was once the only one.
    pub fn letters(database: &str, letters: lg_catalog::Letters) -> String {
        format!("ALTER DATABASE {} LC_CTYPE '{}'", quoted(database), letters.locale())
    }

    pub(crate) fn database(&mut self, catalog: &Catalog, database: &Database) {
        let object = format!("DATABASE {}", quoted(&database.name));
        let first = Database::new(0, String::new(), ADMIN);
        if database.oid != DATABASE_OID {
            self.relations.push(("DATABASE".into(), database.name.clone()));
            self.before_rows.push(format!("CREATE {object} OWNER {ADMIN}"));
        }
        if database.letters != first.letters {
            self.before_rows.push(Script::letters(&database.name, database.letters));
        }
        self.after_rows.extend(access_changes(&object, &first.access, &database.access));
        self.after_rows.extend(preset_statements(&object, &database.settings));
        let (mut before, mut after) =
            (Vec::new(), Vec::from_iter(default_privileges("", &database.defaults)));
        if catalog.schema(database.oid, SCHEMA).is_none() {
            before.push(format!("DROP SCHEMA IF EXISTS {SCHEMA}"));
        }
        for schema in catalog.contents(database.oid).filter_map(|entry| entry.schema()) {
            let object = format!("SCHEMA {}", quoted(&schema.name));
            let mut made = Schema::public(0, &first);
            if schema.name != SCHEMA {
                made = Schema { access: Access::owned_by(ADMIN), ..Schema::default() };
                before.push(format!("CREATE {object} AUTHORIZATION {ADMIN}"));
                self.relations
                    .extend((database.oid == DATABASE_OID).then(|| ("SCHEMA".into(), schema.name.clone())));
            }
            after.extend(access_changes(&object, &made.access, &schema.access));
            after.extend(default_privileges(&format!(" IN {object}"), &schema.defaults));
            let comment =
                schema.comments.get(&Subject::Whole).map_or("NULL".into(), |text| quote_literal(text));
            after.extend(
                (schema.comments != made.comments).then(|| format!("COMMENT ON {object} IS {comment}")),
            );
            for extension in catalog.contents(schema.oid).filter_map(|entry| entry.extension()) {
                before.push(format!("CREATE EXTENSION IF NOT EXISTS {} {object}", quoted(&extension.name)));
            }
        }
        self.before_rows.extend(in_database(catalog, database.oid, before));
        self.after_rows.extend(in_database(catalog, database.oid, after));
    }
}
