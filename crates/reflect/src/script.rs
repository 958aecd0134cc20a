//! The whole catalog as SQL statements that build it again, for backups.

use lg_catalog::{Access, Catalog, Identity, PUBLIC, Role, SCHEMA, Sequence, Table, View};
use lg_value::{quote_identifier as quoted, quote_literal};
use serde::{Deserialize, Serialize};

use crate::objects::{constraints, indexes, sequence_of};

/// What `leasegrid_definitions()` returns, as JSON. It holds password verifiers.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Script {
    /// Each role's name, and the statement that creates it.
    pub roles: Vec<(String, String)>,
    /// Tables, views and sequences, as `DROP` names them, each after those that it needs.
    pub relations: Vec<(String, String)>,
    /// Creates the relations.
    pub before_rows: Vec<String>,
    /// Privileges, and settings under which rows could not be loaded.
    pub after_rows: Vec<String>,
    /// Each table's name, and its columns' names and types.
    pub tables: Vec<TableColumns>,
    /// Each sequence's name, and an expression for its name once `before_rows` has run.
    pub sequences: Vec<(String, String)>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct TableColumns {
    pub name: String,
    pub columns: Vec<(String, lg_value::Type)>,
}

impl Script {
    pub(crate) fn of(catalog: &Catalog) -> Script {
        let mut script = Script::default();
        catalog.roles.values().for_each(|role| script.role(role));
        catalog.sequences.values().for_each(|sequence| script.sequence(catalog, sequence));
        catalog.tables.values().for_each(|table| script.table(catalog, table));
        let plain = indexes(catalog).filter(|index| index.kind != lg_catalog::IndexKind::Constraint);
        script.before_rows.extend(plain.map(|index| index.definition()));
        catalog.views.values().for_each(|view| script.view(catalog, view));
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
        self.after_rows.push(format!("ALTER {kind} {name} OWNER TO {}", quoted(&access.owner)));
        for (grantee, privileges) in &access.grants {
            let grantee = if grantee == PUBLIC { "PUBLIC".into() } else { quoted(grantee) };
            let grant = |privilege| {
                format!("GRANT {} ON {name} TO {grantee}", format!("{privilege:?}").to_uppercase())
            };
            self.after_rows.extend(privileges.iter().map(grant));
        }
    }

    fn sequence(&mut self, catalog: &Catalog, sequence: &Sequence) {
        let owner = sequence.owned_by.and_then(|(oid, position)| {
            catalog
                .tables
                .values()
                .find(|table| table.oid == oid)
                .map(|table| (quoted(&table.name), &table.columns[position]))
        });
        let name = quoted(&sequence.name);
        if let Some((table, column)) = owner.as_ref().filter(|(_, column)| column.identity.is_some()) {
            let found =
                format!("pg_get_serial_sequence({}, {})", quote_literal(table), quote_literal(&column.name));
            return self.sequences.push((name, found));
        }
        self.relation(
            "SEQUENCE",
            &sequence.name,
            format!("AS {} {}", sequence.ty, options(sequence)),
            &sequence.access,
        );
        self.after_rows.extend(owner.map(|(table, column)| {
            format!("ALTER SEQUENCE {name} OWNED BY {table}.{}", quoted(&column.name))
        }));
        self.sequences.push((name.clone(), quote_literal(&name)));
    }

    fn table(&mut self, catalog: &Catalog, table: &Table) {
        let columns = table.visible().map(|(position, column)| {
            let value = match (column.identity, sequence_of(catalog, table, position), &column.default) {
                (Some(identity), Some(sequence), _) => {
                    let when = if identity == Identity::Always { "ALWAYS" } else { "BY DEFAULT" };
                    format!(" GENERATED {when} AS IDENTITY ({})", options(sequence))
                }
                (.., default) => {
                    default.as_ref().map_or(String::new(), |default| format!(" DEFAULT {default}"))
                }
            };
            let ty =
                if column.ty == lg_value::Type::Char(None) { "bpchar".into() } else { column.ty.to_string() };
            format!("{} {ty}{value}{}", quoted(&column.name), if column.not_null { " NOT NULL" } else { "" })
        });
        let own = constraints(catalog).filter(|constraint| constraint.table.oid == table.oid);
        let parts: Vec<_> = columns
            .chain(own.map(|own| format!("CONSTRAINT {} {}", quoted(own.name), own.definition())))
            .collect();
        self.relation("TABLE", &table.name, format!("({})", parts.join(", ")), &table.access);
        self.after_rows.extend(
            table
                .require_lease
                .then(|| format!("ALTER TABLE {} SET (require_lease = true)", quoted(&table.name))),
        );
        let columns = table.visible().map(|(_, column)| (column.name.clone(), column.ty.clone())).collect();
        self.tables.push(TableColumns { name: table.name.clone(), columns });
    }

    /// Once, and after the views that it reads.
    fn view(&mut self, catalog: &Catalog, view: &View) {
        if self.relations.iter().all(|(_, name)| *name != view.name) {
            view.reads
                .iter()
                .filter_map(|name| catalog.views.get(name))
                .for_each(|inner| self.view(catalog, inner));
            let columns: Vec<_> = view.columns.iter().map(|(name, _)| quoted(name)).collect();
            self.relation(
                "VIEW",
                &view.name,
                format!("({}) AS {}", columns.join(", "), view.query),
                &view.access,
            );
        }
    }
}

fn options(sequence: &Sequence) -> String {
    let Sequence { increment, min, max, start, cache, .. } = sequence;
    format!("INCREMENT BY {increment} MINVALUE {min} MAXVALUE {max} START WITH {start} CACHE {cache}")
}
