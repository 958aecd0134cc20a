//! The whole catalog as SQL statements that build it again, for backups.

use std::collections::BTreeSet;

use lg_catalog::{
    Access, Catalog, Column, Identity, PUBLIC, Role, SCHEMA, Sequence, Table, View, name_list, type_sql,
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
    /// Types, tables, views and sequences, as `DROP` names them, each after those that it needs.
    pub relations: Vec<(String, String)>,
    /// Creates the relations.
    pub before_rows: Vec<String>,
    /// Privileges, comments, foreign keys, and settings under which rows could not be loaded.
    pub after_rows: Vec<String>,
    /// Each table's name, and its columns' names and types. Generated columns are left out.
    pub tables: Vec<TableColumns>,
    /// Each sequence's name, and an expression for its name once `before_rows` has run.
    pub sequences: Vec<(String, String)>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct TableColumns {
    pub name: String,
    pub columns: Vec<(String, Type)>,
}

impl Script {
    pub(crate) fn of(catalog: &Catalog) -> Script {
        let mut script = Script::default();
        catalog.roles().for_each(|role| script.role(role));
        script.types_and_extensions(catalog);
        let columns = catalog.tables().flat_map(|table| &table.columns);
        let identities: BTreeSet<_> = columns.filter_map(Column::identity_sequence).collect();
        for sequence in catalog.sequences() {
            script.sequence(catalog, sequence, identities.contains(&sequence.oid));
        }
        catalog.tables().for_each(|table| script.table(catalog, table));
        let plain = indexes(catalog).filter(|index| index.kind != lg_catalog::IndexKind::Constraint);
        script.before_rows.extend(plain.map(|index| index.definition(catalog)));
        let mut done = BTreeSet::new();
        catalog.views().for_each(|view| script.view(catalog, view, &mut done));
        script.before_rows.extend(catalog.views().filter_map(|view| view_again(catalog, view)));
        script.before_rows.extend(catalog.tables().filter_map(|table| expressions(catalog, table)));
        script.domain_expressions(catalog);
        script.after_rows.extend(catalog.entries().flat_map(|entry| comments::statements(catalog, entry)));
        script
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
        self.after_rows.extend(
            (role.create && !role.superuser).then(|| format!("GRANT CREATE ON SCHEMA {SCHEMA} TO {name}")),
        );
    }

    fn relation(&mut self, kind: &str, name: &str, create: String, access: &Access) {
        self.relations.push((kind.into(), name.into()));
        let name = quoted(name);
        self.before_rows.push(format!("CREATE {kind} {name} {create}"));
        self.access(kind, &name, access);
    }

    fn access(&mut self, kind: &str, name: &str, access: &Access) {
        let (owner, word) = (quoted(&access.owner), |privilege| format!("{privilege:?}").to_uppercase());
        self.after_rows.push(format!("ALTER {kind} {name} OWNER TO {owner}"));
        self.after_rows
            .extend(access.waived().map(|own| format!("REVOKE {} ON {name} FROM {owner}", word(own))));
        for (grantee, privileges) in access.grants() {
            let grantee = if grantee == PUBLIC { "PUBLIC".into() } else { quoted(grantee) };
            let grant = |&privilege| format!("GRANT {} ON {name} TO {grantee}", word(privilege));
            self.after_rows.extend(privileges.iter().map(grant));
        }
    }

    fn sequence(&mut self, catalog: &Catalog, sequence: &Sequence, is_identity: bool) {
        let owner = sequence.owned_by.and_then(|(oid, position)| {
            let table = catalog.entry(oid)?.table()?;
            Some((quoted(&table.name), &table.columns[position]))
        });
        let name = quoted(&sequence.name);
        self.sequences.push((name.clone(), quote_literal(&name)));
        if is_identity {
            // Its table creates it.
            self.relations.push(("SEQUENCE".into(), sequence.name.clone()));
            return self.access("SEQUENCE", &name, &sequence.access);
        }
        self.relation("SEQUENCE", &sequence.name, options(sequence), &sequence.access);
        self.after_rows.extend(owner.map(|(table, column)| {
            format!("ALTER SEQUENCE {name} OWNED BY {table}.{}", quoted(&column.name))
        }));
    }

    fn table(&mut self, catalog: &Catalog, table: &Table) {
        let columns = table.visible().map(|(position, column)| {
            let identity = column.identity.and_then(|identity| {
                let sequence = sequence_of(catalog, table, position)?;
                let when = if identity == Identity::Always { "ALWAYS" } else { "BY DEFAULT" };
                let name = quoted(&sequence.name);
                Some(format!(" GENERATED {when} AS IDENTITY (SEQUENCE NAME {name} {})", options(sequence)))
            });
            let not_null = if column.not_null { " NOT NULL" } else { "" };
            let generated = column.generated.as_ref().map(|own| own.sql_in(catalog, Some(table)));
            let generated = generated.map(|value| format!(" GENERATED ALWAYS AS ({value}) STORED"));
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
        self.relation("TABLE", &table.name, format!("({})", parts.join(", ")), &table.access);
        self.after_rows.extend(
            table
                .options()
                .map(|(name, value)| format!("ALTER TABLE {} SET ({name} = '{value}')", quoted(&table.name))),
        );
        self.after_rows.extend(crate::objects::foreign_keys(catalog, table).map(|own| {
            format!(
                "ALTER TABLE {} ADD CONSTRAINT {} {}",
                quoted(&table.name),
                quoted(own.name),
                own.definition()
            )
        }));
        let given = table.visible().filter(|(_, column)| column.generated.is_none());
        let columns = given.map(|(_, column)| (column.name.clone(), column.ty.clone())).collect();
        self.tables.push(TableColumns { name: table.name.clone(), columns });
    }

    /// Once, and after the views that it reads.
    fn view(&mut self, catalog: &Catalog, view: &View, done: &mut BTreeSet<lg_catalog::Oid>) {
        if done.insert(view.oid) {
            let inner = view.reads(catalog).into_iter().filter_map(|name| catalog.view(name));
            inner.for_each(|inner| self.view(catalog, inner, done));
            self.relation("VIEW", &view.name, view_body(catalog, view), &view.access);
        }
    }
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
        type_sql(ty)
    }
}

fn view_body(catalog: &Catalog, view: &View) -> String {
    let names = name_list(view.columns.iter().map(|(name, _)| name));
    let list = if names.is_empty() { names } else { format!("({names}) ") };
    format!("{list}AS {}", view.query.sql(catalog))
}

/// A `regclass` constant may name a view that comes later, so its view is made again once all exist.
fn view_again(catalog: &Catalog, view: &View) -> Option<String> {
    let has_constant = view.query.parts.iter().any(|part| matches!(part, lg_catalog::Part::Name(_)));
    has_constant
        .then(|| format!("CREATE OR REPLACE VIEW {} {}", quoted(&view.name), view_body(catalog, view)))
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
        format!("ADD CONSTRAINT {} CHECK ({})", quoted(&check.name), check.sql(catalog, table))
    };
    let changes: Vec<_> = defaults.chain(table.checks.iter().map(check)).collect();
    (!changes.is_empty()).then(|| format!("ALTER TABLE {} {}", quoted(&table.name), changes.join(", ")))
}

fn options(sequence: &Sequence) -> String {
    let Sequence { ty, increment, min, max, start, cache, .. } = sequence;
    format!("AS {ty} INCREMENT BY {increment} MINVALUE {min} MAXVALUE {max} START WITH {start} CACHE {cache}")
}
