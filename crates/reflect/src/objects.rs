//! The catalog's definitions, regrouped as PostgreSQL lists them: relations, indexes and constraints.

use std::sync::LazyLock;

use lg_catalog::{
    Catalog, Collation, Column, Definition, Entry, ForeignKey, FullName, Identity, IndexKind, Oid, Sequence,
    Table, View,
};
use lg_value::{Type, Value};

pub use crate::index::{Index, indexes, indexes_of};
use crate::index::{include_clause, nulls_clause};
use crate::{INFORMATION_SCHEMA, PG_CATALOG};

pub const PG_CATALOG_OID: Oid = 11;
/// No catalog lists the cluster's views, and `pg_dump` would take their schema for a user's.
pub const LISTED_SYSTEM_SCHEMAS: [(Oid, &str); 2] =
    [(PG_CATALOG_OID, PG_CATALOG), (13000, INFORMATION_SCHEMA)];

/// Every schema that the session can name.
pub fn namespaces(catalog: &Catalog) -> impl Iterator<Item = (Oid, &str)> {
    LISTED_SYSTEM_SCHEMAS
        .into_iter()
        .chain([(13001, "leasegrid")])
        .chain(catalog.schemas().map(|own| (own.oid, &*own.name)))
}

/// Catalog tables that other catalog tables or `pg_dump` refer to, with PostgreSQL's numbers.
pub const PG_CLASS_OID: Oid = 1259;
pub const PG_AUTHID_OID: Oid = 1260;
pub const PG_DATABASE_OID: Oid = 1262;
pub const PG_ATTRDEF_OID: Oid = 2604;
pub const PG_CONSTRAINT_OID: Oid = 2606;
pub const PG_NAMESPACE_OID: Oid = 2615;
pub const PG_REWRITE_OID: Oid = 2618;
pub const PG_TYPE_OID: Oid = 1247;
pub const PG_PROC_OID: Oid = 1255;
pub const PG_EXTENSION_OID: Oid = 3079;
pub const PG_PUBLICATION_OID: Oid = 6104;
pub const PG_TRIGGER_OID: Oid = 2620;
const KNOWN_TABLES: [(Oid, &str); 13] = [
    (PG_PUBLICATION_OID, "pg_publication"),
    (PG_TRIGGER_OID, "pg_trigger"),
    (PG_CLASS_OID, "pg_class"),
    (PG_TYPE_OID, "pg_type"),
    (PG_EXTENSION_OID, "pg_extension"),
    (PG_PROC_OID, "pg_proc"),
    (PG_DATABASE_OID, "pg_database"),
    (2601, "pg_am"),
    (3456, "pg_collation"),
    (PG_ATTRDEF_OID, "pg_attrdef"),
    (PG_CONSTRAINT_OID, "pg_constraint"),
    (PG_NAMESPACE_OID, "pg_namespace"),
    (PG_REWRITE_OID, "pg_rewrite"),
];

/// A view's rule and a column's default have no numbers of their own, so they take some far above all others.
const FIRST_RULE: Oid = 0x4000_0000;
const FIRST_DEFAULT: Oid = 0x6000_0000;

fn numbered_tables() -> impl Iterator<Item = (Oid, &'static crate::Table)> {
    (12000..).zip(crate::pg_catalog::TABLES).chain((12500..).zip(crate::absent::TABLES))
}

/// The number and name of each table in `pg_catalog`.
pub fn system_relations() -> impl Iterator<Item = (Oid, &'static str)> {
    let numbered = numbered_tables().map(|(oid, table)| (oid, table.name));
    numbered.map(|own| KNOWN_TABLES.into_iter().find(|known| known.1 == own.1).unwrap_or(own))
}

/// The same for `information_schema`, whose tables `pg_class` does not list.
pub fn standard_relations() -> impl Iterator<Item = (Oid, &'static str)> {
    (13100..).zip(crate::standard::TABLES.iter().map(|table| table.name))
}

/// The tables of `pg_catalog`, which `pg_class` and `pg_attribute` list beside the users'.
pub fn system_tables(owner: &str) -> impl Iterator<Item = Relation<'_>> {
    static COLUMNS: LazyLock<Vec<Vec<(String, Type)>>> =
        LazyLock::new(|| numbered_tables().map(|(_, table)| table.columns()).collect());
    let described = system_relations().zip(&*COLUMNS);
    described.map(move |((oid, name), columns)| Relation {
        oid,
        schema: PG_CATALOG_OID,
        name,
        owner,
        kind: Kind::System(columns),
    })
}

pub struct Relation<'a> {
    pub oid: Oid,
    pub schema: Oid,
    pub name: &'a str,
    pub owner: &'a str,
    pub kind: Kind<'a>,
}

pub enum Kind<'a> {
    Table(&'a Table),
    Index(Index<'a>),
    View(&'a View),
    Sequence,
    System(&'a [(String, Type)]),
    Composite(&'a [(String, Type)]),
}

pub struct Constraint<'a> {
    pub oid: Oid,
    pub name: &'a str,
    pub table: &'a Table,
    pub columns: Vec<usize>,
    /// `PRIMARY KEY`, `UNIQUE`, `FOREIGN KEY` or `CHECK`.
    pub kind: &'static str,
    pub condition: Option<String>,
    pub foreign: Option<Reference<'a>>,
    pub unique: Option<&'a lg_catalog::Index>,
}

#[derive(Clone, Copy)]
pub struct Reference<'a> {
    pub key: &'a ForeignKey,
    pub parent: &'a Table,
    catalog: &'a Catalog,
}

/// A relation's column.
pub struct Attribute<'a> {
    pub number: i64,
    pub name: &'a str,
    pub ty: &'a Type,
    /// Only in a table.
    pub stored: Option<&'a Column>,
    /// Where it is known.
    pub collation: Option<Collation>,
}

pub struct ColumnDefault<'a> {
    pub oid: Oid,
    pub table: &'a Table,
    pub position: usize,
    pub value: &'a Definition,
}

/// Its default, or what it is generated from. An identity column has neither.
fn expression(column: &Column) -> Option<&Definition> {
    column.default.as_ref().filter(|_| column.identity.is_none()).or(column.generated.as_ref())
}

pub fn defaults(catalog: &Catalog) -> impl Iterator<Item = ColumnDefault<'_>> {
    let columns = catalog.tables().flat_map(|table| table.visible().map(move |own| (table, own)));
    (FIRST_DEFAULT..).zip(columns).filter_map(|(oid, (table, (position, column)))| {
        let value = expression(column)?;
        Some(ColumnDefault { oid, table, position, value })
    })
}

/// Each view of either kind, after the number of its rule, and with its query.
pub fn rules(catalog: &Catalog) -> impl Iterator<Item = (Oid, &Entry, &Definition)> {
    let all = catalog.schemas().flat_map(|schema| catalog.contents(schema.oid));
    all.filter_map(|view| Some((FIRST_RULE.wrapping_add(view.oid()), view, view.query()?)))
}

/// A table's primary key and unique constraints.
pub fn keys(table: &Table) -> impl Iterator<Item = Constraint<'_>> {
    indexes_of(table).filter(|index| index.kind == IndexKind::Constraint).map(|index| {
        let Index { oid, name, table, secondary, .. } = index;
        Constraint {
            oid,
            name,
            table,
            columns: index.key_columns(),
            unique: secondary,
            kind: if secondary.is_none() { "PRIMARY KEY" } else { "UNIQUE" },
            condition: None,
            foreign: None,
        }
    })
}

pub fn constraints(catalog: &Catalog) -> impl Iterator<Item = Constraint<'_>> {
    catalog.tables().flat_map(|table| constraints_of(catalog, table))
}

pub fn constraints_of<'a>(catalog: &'a Catalog, table: &'a Table) -> impl Iterator<Item = Constraint<'a>> {
    let checks = table.checks.iter().map(move |check| {
        let (name, columns, condition) =
            (&*check.name, check.columns.clone(), Some(check.sql(catalog, table)));
        Constraint {
            oid: check.oid,
            name,
            table,
            columns,
            kind: "CHECK",
            condition,
            foreign: None,
            unique: None,
        }
    });
    keys(table).chain(checks).chain(foreign_keys(catalog, table))
}

pub fn foreign_keys<'a>(catalog: &'a Catalog, table: &'a Table) -> impl Iterator<Item = Constraint<'a>> {
    table.foreign_keys.iter().filter_map(move |key @ ForeignKey { oid, name, columns, .. }| {
        let foreign = Some(Reference { key, parent: key.parent_in(catalog)?, catalog });
        Some(Constraint {
            oid: *oid,
            name,
            table,
            columns: columns.clone(),
            kind: "FOREIGN KEY",
            condition: None,
            foreign,
            unique: None,
        })
    })
}

pub fn relations(catalog: &Catalog) -> impl Iterator<Item = Relation<'_>> {
    fn relation<'a>(oid: Oid, name: &'a FullName, owner: &'a str, kind: Kind<'a>) -> Relation<'a> {
        Relation { oid, schema: name.schema, name, owner, kind }
    }
    let tables = catalog.tables().map(move |t| relation(t.oid, &t.name, &t.access.owner, Kind::Table(t)));
    let views = catalog.views().map(move |v| relation(v.oid, &v.name, &v.access.owner, Kind::View(v)));
    let sequences =
        catalog.sequences().map(move |s| relation(s.oid, &s.name, &s.access.owner, Kind::Sequence));
    let indexes = indexes(catalog).map(move |i| Relation {
        name: i.name,
        ..relation(i.oid, &i.table.name, &i.table.access.owner, Kind::Index(i))
    });
    tables.chain(views).chain(sequences).chain(indexes)
}

/// The sequence behind a serial or identity column.
pub fn sequence_of<'a>(catalog: &'a Catalog, table: &Table, position: usize) -> Option<&'a Sequence> {
    let found = match table.columns[position].identity_sequence() {
        Some(sequence) => catalog.entry(sequence).and_then(Entry::sequence),
        None => {
            let owned = catalog.dependents(table.oid).filter_map(Entry::sequence);
            owned.filter(|own| own.owned_by == Some((table.oid, position))).min_by_key(|own| &own.name)
        }
    };
    found.map(|sequence| &**sequence)
}

/// As `format_type` spells it: `character varying(20)`, `timestamp(6) with time zone`.
pub fn type_with_modifier(ty: &Type, modifier: i32) -> String {
    let spelt = ty.with_modifier(modifier).to_string();
    match ty.element().unwrap_or(ty) {
        Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval if modifier >= 0 => {
            let (first, rest) = spelt.split_at(spelt.find([' ', '[']).unwrap_or(spelt.len()));
            format!("{first}({}){rest}", modifier & 0xffff)
        }
        _ => spelt,
    }
}

pub fn is_of_other_session(catalog: &Catalog, schema: Oid) -> bool {
    catalog.is_temporary_schema(schema) && catalog.search.temporary != Some(schema)
}

pub fn role_oid(catalog: &Catalog, name: &str) -> Oid {
    catalog.role(name).map_or(if name == lg_catalog::READ_ALL { read_all().oid } else { 0 }, |role| role.oid)
}

/// `pg_roles` lists it only while it has members, since programs take the other rows for roles that they can drop.
pub fn read_all() -> lg_catalog::Role {
    lg_catalog::Role { oid: 6181, name: lg_catalog::READ_ALL.into(), ..Default::default() }
}

pub fn numbers(table: &Table, positions: &[usize]) -> Vec<Value> {
    positions.iter().map(|&position| Value::Int(table.column_number(position))).collect()
}

pub fn column_list(table: &Table, positions: &[usize]) -> String {
    lg_catalog::name_list(positions.iter().map(|&position| &table.columns[position].name))
}

impl<'a> Relation<'a> {
    pub fn attributes(&self) -> Vec<Attribute<'a>> {
        let computed = |columns: &'a [(String, Type)]| {
            let attribute = |(number, (name, ty)): (i64, &'a (String, Type))| Attribute {
                number,
                name,
                ty,
                stored: None,
                collation: None,
            };
            (1..).zip(columns).map(attribute).collect()
        };
        let of_table = |table: &'a Table, position: usize, number| {
            let own = &table.columns[position];
            Attribute { number, name: &own.name, ty: &own.ty, stored: Some(own), collation: own.collation }
        };
        match self.kind {
            Kind::Table(table) => {
                let known = (1..).zip(table.columns.iter().enumerate().filter(|(_, own)| !own.is_row_id()));
                let visible = known.filter(|(_, (_, own))| !own.hidden);
                visible.map(|(number, (position, _))| of_table(table, position, number)).collect()
            }
            Kind::View(view) => {
                let mut all: Vec<Attribute> = computed(&view.columns);
                all.iter_mut()
                    .zip(0..)
                    .for_each(|(own, at)| own.collation = view.collations.get(&at).copied());
                all
            }
            Kind::System(columns) | Kind::Composite(columns) => computed(columns),
            Kind::Index(index) => index.attributes(),
            Kind::Sequence => Vec::new(),
        }
    }
}

impl<'a> Attribute<'a> {
    pub fn not_null(&self) -> bool {
        self.stored.is_some_and(|column| column.not_null)
    }

    /// The type's number, and its modifier.
    pub fn declared_type(&self) -> (Oid, i32) {
        self.stored.map_or((self.ty.oid(), self.ty.modifier()), crate::user_types::declared_type)
    }

    pub fn identity(&self) -> Option<Identity> {
        self.stored?.identity
    }

    pub fn is_generated(&self) -> bool {
        self.stored.is_some_and(|column| column.generated.is_some())
    }

    pub fn expression(&self) -> Option<&'a Definition> {
        expression(self.stored?)
    }
}

impl Reference<'_> {
    /// From `REFERENCES` on.
    fn definition(self) -> String {
        let Reference { key: ForeignKey { parent_columns, rules, .. }, parent, catalog } = self;
        let action = |event, action: lg_catalog::KeyAction| {
            (action != Default::default()).then(|| format!(" ON {event} {}", action.words().to_uppercase()))
        };
        let clauses = [
            rules.is_full.then(|| " MATCH FULL".into()),
            action("UPDATE", rules.on_update),
            action("DELETE", rules.on_delete),
        ];
        let (name, columns) = (catalog.relation_sql(&parent.name), column_list(parent, parent_columns));
        format!(" REFERENCES {name}({columns}){}", String::from_iter(clauses.into_iter().flatten()))
    }
}

impl Constraint<'_> {
    pub fn is_unproven_check(&self) -> bool {
        self.table.checks.iter().any(|own| own.oid == self.oid && own.is_not_valid)
    }

    /// Other kinds than foreign keys have the default.
    pub fn rules(&self) -> lg_catalog::KeyRules {
        self.foreign.map(|own| own.key.rules).unwrap_or_default()
    }

    pub fn definition(&self) -> String {
        let set_columns = self.foreign.map(|own| &own.key.set_columns).filter(|own| !own.is_empty());
        let clauses = [
            self.unique.map(|index| include_clause(self.table, index)),
            self.foreign.map(Reference::definition),
            set_columns.map(|own| format!(" ({})", column_list(self.table, own))),
            self.rules().timing.is_deferrable().then(|| " DEFERRABLE".into()),
            self.rules().timing.is_deferred().then(|| " INITIALLY DEFERRED".into()),
            (self.rules().is_not_valid || self.is_unproven_check()).then(|| " NOT VALID".into()),
        ];
        format!(
            "{}{} ({}){}",
            self.kind,
            self.unique.map_or("", nulls_clause),
            self.condition.clone().unwrap_or_else(|| column_list(self.table, &self.columns)),
            String::from_iter(clauses.into_iter().flatten())
        )
    }
}
