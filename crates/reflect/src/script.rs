//! The whole catalog as SQL statements that build it again, for backups.

use std::collections::{BTreeMap, BTreeSet};

use lg_catalog::{
    Access, Catalog, Column, DATABASE_OID, Definition, Entry, FullName, Identity, Oid, PUBLIC, Privilege,
    Role, SCHEMA, Sequence, Table, View, name_list, type_sql,
};
use lg_value::{Type, quote_identifier as quoted, quote_literal};
use serde::{Deserialize, Serialize};

use crate::comments;
use crate::objects::{indexes, keys, sequence_of, type_with_modifier};

/// What `leasegrid_definitions()` returns, as JSON. It holds password verifiers.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Script {
    /// Each role's name, and the statement that creates it.
    pub roles: Vec<(String, String)>,
    /// The types and relations of the first database's `public`, and all other schemas and databases. Each has its kind,
    /// and comes after those that it needs.
    pub relations: Vec<(String, String)>,
    /// Creates the relations.
    pub before_rows: Vec<String>,
    /// Privileges, comments, foreign keys, triggers, and settings under which rows could not be loaded.
    pub after_rows: Vec<String>,
    /// Each table's name, and its columns' names and types.
    pub tables: Vec<TableColumns>,
    /// Each sequence's name, and an expression for its name once `before_rows` has run.
    pub sequences: Vec<(String, String)>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct TableColumns {
    /// See [`Catalog::label`].
    pub name: String,
    /// `name` is SQL, with a schema.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_qualified: bool,
    pub columns: Vec<(String, Type)>,
    /// A backup of version 5 adds these to `columns`. Earlier ones leave them to be computed again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub generated: Vec<(String, Type)>,
}

impl TableColumns {
    /// Names the table for a superuser who is connected to the first database.
    pub fn sql(&self) -> String {
        if self.is_qualified { self.name.clone() } else { format!("{SCHEMA}.{}", quoted(&self.name)) }
    }
}

impl Script {
    /// Makes a superuser's session read names as the script spells them, and list the objects of all databases.
    /// It also sheds the limits that `ALTER DATABASE` has set for applications.
    pub const SETTINGS: &str = "SET leasegrid.database = '*'; SET search_path = public; \
        SET statement_timeout = 0; SET lock_timeout = 0; SET idle_session_timeout = 0; SET transaction_timeout = 0; \
        SET default_transaction_isolation = 'read committed'; SET default_transaction_read_only = off";

    pub(crate) fn of(catalog: &Catalog) -> Script {
        let (mut script, catalog) = (Script::default(), &catalog.lasting());
        catalog.roles().for_each(|role| script.role(role));
        catalog.databases().for_each(|database| script.database(catalog, database));
        script.types(catalog);
        let columns = catalog.tables().flat_map(|table| &table.columns);
        let identities: BTreeSet<_> = columns.filter_map(Column::identity_sequence).collect();
        for sequence in catalog.sequences() {
            script.sequence(catalog, sequence, identities.contains(&sequence.oid));
        }
        let (views, mut done) = (|| crate::objects::rules(catalog), BTreeSet::new());
        let circular = circular_views(catalog);
        for view in circular.iter().filter_map(|&oid| catalog.entry(oid)) {
            done.insert(view.oid());
            view.view()
                .into_iter()
                .for_each(|own| script.view(catalog, view, &stub(catalog, own), &own.access));
        }
        let tables = catalog.tables().filter(|table| table.materialized.is_none());
        tables.for_each(|table| script.with_needs(catalog, table.oid, &mut done));
        catalog.routines().for_each(|routine| script.with_needs(catalog, routine.oid, &mut done));
        views().for_each(|(_, view, _)| script.with_needs(catalog, view.oid(), &mut done));
        let plain = indexes(catalog).filter(|index| index.kind != lg_catalog::IndexKind::Constraint);
        script.before_rows.extend(plain.map(|index| index.definition(catalog)));
        let again =
            views().filter(|(_, view, _)| circular.contains(&view.oid()) || may_name_later_view(view));
        script.before_rows.extend(again.map(|(_, view, query)| view_again(catalog, view, query)));
        script.before_rows.extend(catalog.tables().filter_map(|table| expressions(catalog, table)));
        script.domain_expressions(catalog);
        script.foreign_keys(catalog);
        for own in catalog.entries().filter_map(Entry::publication) {
            let statements = crate::publications::statements(catalog, own);
            script.after_rows.extend(crate::schemas::in_database(catalog, own.database, statements));
        }
        script.after_rows.extend(crate::triggers::statements(catalog));
        script.after_rows.extend(catalog.entries().flat_map(|entry| comments::statements(catalog, entry)));
        script
    }

    /// Its name in `sequences`, from its [`Catalog::label`].
    pub fn sequence_name(label: &str) -> String {
        if label.contains('.') { label.into() } else { quoted(label) }
    }

    /// Statements that remove what `before_rows` has made.
    pub fn drops(&self) -> Vec<String> {
        let drop = |(kind, name): &(String, String)| match (kind.as_str(), quoted(name)) {
            ("DATABASE", name) => format!("DROP DATABASE IF EXISTS {name} WITH (FORCE)"),
            ("SCHEMA", name) => format!("DROP SCHEMA IF EXISTS {name} CASCADE"),
            ("ROUTINE", _) => format!("DROP ROUTINE IF EXISTS {name} CASCADE"),
            (kind, name) => format!("DROP {kind} IF EXISTS {SCHEMA}.{name} CASCADE"),
        };
        self.relations.iter().rev().map(drop).collect()
    }

    /// Any other goes with its schema.
    pub(crate) fn list(&mut self, catalog: &Catalog, kind: &str, name: &FullName) {
        if catalog.schema(DATABASE_OID, SCHEMA).is_some_and(|public| public.oid == name.schema) {
            self.relations.push((kind.into(), name.to_string()));
        }
    }

    fn role(&mut self, role: &Role) {
        let (name, not) = (quoted(&role.name), |so| if so { "" } else { "NO" });
        let password = role.verifier.as_deref().map_or("NULL".into(), quote_literal);
        let create = format!(
            "CREATE ROLE {name} {}SUPERUSER {}LOGIN PASSWORD {password}",
            not(role.superuser),
            not(role.login)
        );
        self.roles.push((role.name.clone(), create));
        self.after_rows
            .extend(role.member_of.iter().map(|group| format!("GRANT {} TO {name}", quoted(group))));
        self.after_rows.extend(role.replicates.then(|| format!("ALTER ROLE {name} REPLICATION")));
        self.after_rows.extend(role.creates_databases.then(|| format!("ALTER ROLE {name} CREATEDB")));
        self.after_rows
            .extend(role.connection_limit.map(|limit| format!("ALTER ROLE {name} CONNECTION LIMIT {limit}")));
        self.after_rows.extend(crate::schemas::preset_statements(&format!("ROLE {name}"), &role.settings));
    }

    fn relation(&mut self, catalog: &Catalog, kind: &str, name: &FullName, create: String, access: &Access) {
        self.list(catalog, kind, name);
        let of_columns = column_grants(catalog, name, access);
        let name = catalog.relation_sql(name);
        self.before_rows.push(format!("CREATE {kind} {name} {create}"));
        self.access(kind, &name, access);
        self.after_rows.extend(of_columns);
    }

    fn access(&mut self, kind: &str, name: &str, access: &Access) {
        self.after_rows.push(format!("ALTER {kind} {name} OWNER TO {}", quoted(&access.owner)));
        self.after_rows.extend(grants(name, access));
    }

    fn sequence(&mut self, catalog: &Catalog, sequence: &Sequence, is_identity: bool) {
        let owner = sequence.owned_by.and_then(|(oid, position)| {
            let table = catalog.entry(oid)?.table()?;
            Some((catalog.relation_sql(&table.name), &table.columns[position]))
        });
        let name = catalog.relation_sql(&sequence.name);
        self.sequences.push((Script::sequence_name(&catalog.label(&sequence.name)), quote_literal(&name)));
        if is_identity {
            // Its table creates it.
            self.list(catalog, "SEQUENCE", &sequence.name);
            return self.access("SEQUENCE", &name, &sequence.access);
        }
        self.relation(catalog, "SEQUENCE", &sequence.name, options(sequence), &sequence.access);
        self.after_rows.extend(owner.map(|(table, column)| {
            format!("ALTER SEQUENCE {name} OWNED BY {table}.{}", quoted(&column.name))
        }));
    }

    fn table(&mut self, catalog: &Catalog, table: &Table) {
        let columns = table.visible().map(|(position, column)| {
            let identity = identity(catalog, table, position, true);
            let not_null = if column.not_null { " NOT NULL" } else { "" };
            let generated = generated(catalog, table, column);
            let name = column.not_null_name.as_ref().map(|name| format!(" CONSTRAINT {}", quoted(name)));
            format!(
                "{} {}{}{not_null}",
                quoted(&column.name),
                column_type(catalog, column),
                [collate(column), identity, generated, name].into_iter().flatten().collect::<String>()
            )
        });
        let own = keys(table);
        let parts: Vec<_> = columns
            .chain(own.map(|own| format!("CONSTRAINT {} {}", quoted(own.name), own.definition())))
            .collect();
        self.relation(catalog, "TABLE", &table.name, format!("({})", parts.join(", ")), &table.access);
        self.after_rows.extend(table.options().map(|(name, value)| {
            format!("ALTER TABLE {} SET ({name} = '{value}')", catalog.relation_sql(&table.name))
        }));
        self.rows_of(catalog, table);
    }

    /// In the order in which they were made, since `DISABLE TRIGGER` spares those that come after it.
    fn foreign_keys(&mut self, catalog: &Catalog) {
        let mut statements = BTreeMap::new();
        let alter = |table: &Table, change: &str| {
            format!("ALTER TABLE {} {change}", catalog.relation_sql(&table.name))
        };
        for own in catalog.tables().flat_map(|table| crate::objects::foreign_keys(catalog, table)) {
            let add = format!("ADD CONSTRAINT {} {}", quoted(own.name), own.definition());
            statements.insert(own.oid, vec![alter(own.table, &add)]);
        }
        for table in catalog.tables() {
            if let Some(&last) = table.disabled_keys.iter().rfind(|oid| statements.contains_key(oid)) {
                statements.entry(last).or_default().push(alter(table, "DISABLE TRIGGER ALL"));
            }
        }
        self.after_rows.extend(statements.into_values().flatten());
    }

    fn rows_of(&mut self, catalog: &Catalog, table: &Table) {
        let [columns, generated] = [false, true].map(|is_generated| {
            let own = table.visible().filter(|(_, column)| column.generated.is_some() == is_generated);
            own.map(|(_, column)| (column.name.clone(), column.ty.clone())).collect()
        });
        let name = catalog.label(&table.name);
        self.tables.push(TableColumns { is_qualified: name.contains('.'), name, columns, generated });
    }

    /// Makes a table, a view or a routine once, and after those of them that it needs.
    fn with_needs(&mut self, catalog: &Catalog, oid: Oid, done: &mut BTreeSet<Oid>) {
        let Some(entry) = catalog.entry(oid).filter(|_| done.insert(oid)) else { return };
        made_before(entry).into_iter().for_each(|inner| self.with_needs(catalog, inner, done));
        match entry {
            Entry::View(own) => self.view(catalog, entry, &own.query, &own.access),
            Entry::Table(own) if let Some(query) = entry.query() => {
                self.view(catalog, entry, query, &own.access)
            }
            Entry::Table(table) => self.table(catalog, table),
            Entry::Routine(routine) => self.routine(catalog, routine),
            // These are made earlier, or need nothing that is made here.
            Entry::Sequence(_)
            | Entry::Role(_)
            | Entry::UserType(_)
            | Entry::Extension(_)
            | Entry::Schema(_)
            | Entry::Database(_)
            | Entry::Publication(_) => {}
        }
    }

    fn view(&mut self, catalog: &Catalog, view: &Entry, query: &Definition, access: &Access) {
        let mut body = view_body(catalog, view, query);
        match view.table() {
            Some(table) if table.materialized.as_ref().is_some_and(|own| own.is_populated) => {
                self.rows_of(catalog, table)
            }
            Some(_) => body += " WITH NO DATA",
            None => {}
        }
        self.relation(catalog, &view.kind().to_uppercase(), &view.full_name(), body, access);
    }
}

/// Gives an object that only its owner may use these privileges.
pub(crate) fn grants(object: &str, access: &Access) -> Vec<String> {
    let owner = quoted(&access.owner);
    let mut all =
        Vec::from_iter(access.waived().map(|own| format!("REVOKE {} ON {object} FROM {owner}", word(own))));
    all.extend(granting(access.grants(), "", object));
    all
}

/// These come after [`grants`], whose revoking would take them too.
pub(crate) fn column_grants(catalog: &Catalog, relation: &FullName, access: &Access) -> Vec<String> {
    let of_column = |(position, name): (usize, &str)| {
        let grants = access.column_grants().get(&position)?.iter().map(|(grantee, held)| (&**grantee, held));
        Some(granting(grants, &format!(" ({})", quoted(name)), &catalog.relation_sql(relation)))
    };
    catalog
        .columns(catalog.oid(relation).unwrap_or_default())
        .into_iter()
        .filter_map(of_column)
        .flatten()
        .collect()
}

fn granting<'a>(
    grants: impl Iterator<Item = (&'a str, &'a BTreeSet<Privilege>)>,
    columns: &str,
    object: &str,
) -> Vec<String> {
    let statements = grants.flat_map(|(grantee, privileges)| {
        let grantee = if grantee == PUBLIC { "PUBLIC".into() } else { quoted(grantee) };
        privileges.iter().map(move |&own| format!("GRANT {}{columns} ON {object} TO {grantee}", word(own)))
    });
    statements.collect()
}

fn word(privilege: Privilege) -> String {
    format!("{privilege:?}").to_uppercase()
}

pub(crate) fn generated(catalog: &Catalog, table: &Table, column: &Column) -> Option<String> {
    Some(format!(" GENERATED ALWAYS AS ({}) STORED", column.generated.as_ref()?.sql_in(catalog, Some(table))))
}

pub(crate) fn identity(catalog: &Catalog, table: &Table, position: usize, with_name: bool) -> Option<String> {
    let when = if table.columns[position].identity? == Identity::Always { "ALWAYS" } else { "BY DEFAULT" };
    let sequence = sequence_of(catalog, table, position)?;
    let name = if with_name {
        format!("SEQUENCE NAME {} ", catalog.relation_sql(&sequence.name))
    } else {
        String::new()
    };
    Some(format!(" GENERATED {when} AS IDENTITY ({name}{})", options(sequence)))
}

pub(crate) fn collate(column: &Column) -> Option<String> {
    column.collation.map(|own| format!(" COLLATE \"{}\"", own.name()))
}

/// A `bpchar` of 0.1.0 or 0.2.0 drops trailing spaces, and has a name that only a restore knows.
pub(crate) fn column_type(catalog: &Catalog, column @ Column { ty, .. }: &Column) -> String {
    if let Some((domain, _)) = catalog.domains(column.domain).next() {
        domain.sql(catalog)
    } else if column.time_precision.is_some() {
        type_with_modifier(ty, column.type_modifier())
    } else if ty.holds(&Type::Char(None)) {
        type_sql(ty).replace("bpchar", lg_bind::AS_BEFORE)
    } else {
        catalog.type_sql(ty)
    }
}

fn view_body(catalog: &Catalog, view: &Entry, query: &Definition) -> String {
    let names = name_list(catalog.columns(view.oid()).iter().map(|(_, name)| name));
    let list = if names.is_empty() { names } else { format!("({names}) ") };
    format!("{list}AS {}", query.sql(catalog))
}

/// What must exist before it is made.
fn made_before(entry: &Entry) -> Vec<Oid> {
    match (entry, entry.query()) {
        // A materialized view cannot be made again, so all that it names must come first.
        (Entry::Table(_), Some(query)) => query.relations().chain(query.types_and_functions()).collect(),
        (_, Some(query)) => {
            query.reads().map(|read| read.relation).chain(query.types_and_functions()).collect()
        }
        (Entry::Table(table), None) => table
            .columns
            .iter()
            .flat_map(|own| &own.generated)
            .flat_map(Definition::types_and_functions)
            .collect(),
        _ => entry.routine().into_iter().flat_map(|own| own.needs()).collect(),
    }
}

/// Those that need themselves, by way of a routine that takes or returns their rows.
fn circular_views(catalog: &Catalog) -> BTreeSet<Oid> {
    let needs_itself = |&view: &Oid| {
        let (mut open, mut seen) = (vec![view], BTreeSet::new());
        while let Some(next) = open.pop() {
            open.extend(
                catalog.entry(next).into_iter().flat_map(made_before).filter(|&oid| seen.insert(oid)),
            );
        }
        seen.contains(&view)
    };
    let named = BTreeSet::from_iter(catalog.routines().flat_map(|own| own.needs()));
    named
        .into_iter()
        .filter(|&oid| catalog.entry(oid).and_then(Entry::view).is_some())
        .filter(needs_itself)
        .collect()
}

/// A query with the view's columns, which stands in until all that the real one needs exists.
fn stub(catalog: &Catalog, view: &View) -> Definition {
    let column = |(at, (name, ty)): (usize, &(String, Type))| {
        let collation = view.collations.get(&at).map(|own| format!(" COLLATE \"{}\"", own.name()));
        format!("NULL::{}{} AS {}", catalog.type_sql(ty), collation.unwrap_or_default(), quoted(name))
    };
    Definition::text(format!(
        "SELECT {}",
        Vec::from_iter(view.columns.iter().enumerate().map(column)).join(", ")
    ))
}

/// By a `regclass` constant.
fn may_name_later_view(view: &Entry) -> bool {
    view.view()
        .is_some_and(|own| own.query.parts.iter().any(|part| matches!(part, lg_catalog::Part::Name(_))))
}

fn view_again(catalog: &Catalog, view: &Entry, query: &Definition) -> String {
    let name = catalog.relation_sql(&view.full_name());
    format!("CREATE OR REPLACE VIEW {name} {}", view_body(catalog, view, query))
}

/// A table's defaults and checks come last, since they may name any relation.
fn expressions(catalog: &Catalog, table: &Table) -> Option<String> {
    let defaults = table.columns.iter().filter(|column| column.identity.is_none()).filter_map(|column| {
        Some(format!(
            "ALTER COLUMN {} SET DEFAULT {}",
            quoted(&column.name),
            column.default.as_ref()?.sql(catalog)
        ))
    });
    let check = |check: &lg_catalog::Check| {
        let later = if check.is_not_valid { " NOT VALID" } else { "" };
        format!("ADD CONSTRAINT {} CHECK ({}){later}", quoted(&check.name), check.sql(catalog, table))
    };
    let changes: Vec<_> = defaults.chain(table.checks.iter().map(check)).collect();
    (!changes.is_empty())
        .then(|| format!("ALTER TABLE {} {}", catalog.relation_sql(&table.name), changes.join(", ")))
}

fn options(sequence: &Sequence) -> String {
    let Sequence { ty, increment, min, max, start, cache, .. } = sequence;
    format!("AS {ty} INCREMENT BY {increment} MINVALUE {min} MAXVALUE {max} START WITH {start} CACHE {cache}")
}
