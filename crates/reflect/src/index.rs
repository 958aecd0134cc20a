//! Indexes as PostgreSQL lists and prints them.

use std::borrow::Cow;

use lg_catalog::{Catalog, IndexKey, IndexKind, Oid, Table};
use lg_value::{Value, quote_identifier};

use crate::objects::{Attribute, column_list};
use crate::opclass::{class_of, pattern_class};
use crate::pg_catalog::collation;
use crate::row;

/// A secondary index, or the order of the table itself, which stands for its primary key's index.
#[derive(Clone, Copy)]
pub struct Index<'a> {
    pub oid: Oid,
    pub name: &'a str,
    pub table: &'a Table,
    pub kind: IndexKind,
    pub secondary: Option<&'a lg_catalog::Index>,
}

pub fn indexes(catalog: &Catalog) -> impl Iterator<Item = Index<'_>> {
    catalog.tables().flat_map(|table| indexes_of(table))
}

pub fn indexes_of(table: &Table) -> impl Iterator<Item = Index<'_>> {
    let index = move |oid, name, kind, secondary| Index { oid, name, table, kind, secondary };
    let primary =
        table.primary_key.iter().map(move |key| index(key.oid, &key.name, IndexKind::Constraint, None));
    primary.chain(table.indexes.iter().map(move |own| index(own.oid, &own.name, own.kind, Some(own))))
}

pub fn include_clause(table: &Table, index: &lg_catalog::Index) -> String {
    match &index.included[..] {
        [] => String::new(),
        included => format!(" INCLUDE ({})", column_list(table, included)),
    }
}

pub fn nulls_clause(index: &lg_catalog::Index) -> &'static str {
    if index.nulls_clash { " NULLS NOT DISTINCT" } else { "" }
}

impl<'a> Index<'a> {
    pub fn shape(&self) -> Cow<'a, lg_catalog::Index> {
        let Index { oid, name, table, kind, secondary } = *self;
        let primary =
            || Cow::Owned(lg_catalog::Index::new(oid, name.into(), table.id, table.key.clone(), kind));
        secondary.map_or_else(primary, Cow::Borrowed)
    }

    /// Without those that it computes.
    pub fn key_columns(&self) -> Vec<usize> {
        self.shape().keys.iter().filter_map(IndexKey::column).collect()
    }

    /// For each key and included column, its position in the table, unless it is computed.
    fn positions(&self) -> Vec<Option<usize>> {
        let shape = self.shape();
        shape.keys.iter().map(IndexKey::column).chain(shape.included.iter().copied().map(Some)).collect()
    }

    pub fn attributes(&self) -> Vec<Attribute<'a>> {
        let attribute = |(place, position): (usize, Option<usize>)| {
            let (name, ty, collation) = match position.map(|at| &self.table.columns[at]) {
                Some(column) => (&*column.name, &column.ty, column.collation),
                None => {
                    let key = &self.secondary?.keys[place];
                    (key.name(self.table), key.ty(self.table), None)
                }
            };
            Some(Attribute { number: place as i64 + 1, name, ty, stored: None, collation })
        };
        self.positions().into_iter().enumerate().filter_map(attribute).collect()
    }

    /// The key or included column in this place, as SQL.
    pub fn column_sql(&self, catalog: &Catalog, place: usize) -> String {
        match self.shape().keys.get(place).map(|key| key.sql(catalog, self.table)) {
            Some(sql) if sql.starts_with('(') => format!("({sql})"),
            Some(sql) => sql,
            None => self.attributes().get(place).map_or(String::new(), |own| quote_identifier(own.name)),
        }
    }

    fn predicate(&self, catalog: &Catalog) -> Option<String> {
        Some(self.secondary?.predicate.as_ref()?.sql_in(catalog, Some(self.table)))
    }

    /// Clients parse this, and expect `btree` of an ordered index.
    pub fn definition(&self, catalog: &Catalog) -> String {
        self.definition_as(catalog, &quote_identifier(self.name), &catalog.qualified_sql(&self.table.name))
    }

    /// Both names are SQL.
    pub fn definition_as(&self, catalog: &Catalog, name: &str, table: &str) -> String {
        let shape = self.shape();
        let unique = if shape.is_unique() { "UNIQUE " } else { "" };
        let keys = shape.keys.iter().enumerate().map(|(place, key)| {
            let class = key.class.map_or(String::new(), |class| format!(" {}", class.name()));
            let order = ["", " DESC NULLS LAST", " NULLS FIRST", " DESC"][options(key)];
            self.column_sql(catalog, place) + &class + order
        });
        format!(
            "CREATE {unique}INDEX {name} ON {table} USING btree ({}){}{}{}",
            Vec::from_iter(keys).join(", "),
            include_clause(self.table, &shape),
            nulls_clause(&shape),
            self.predicate(catalog).map_or(String::new(), |predicate| format!(" WHERE {predicate}"))
        )
    }

    /// Its row in `pg_index`.
    pub fn describe(&self, catalog: &Catalog) -> Vec<Value> {
        let (shape, attributes) = (self.shape(), self.attributes());
        let each = |number: &dyn Fn(&IndexKey, &Attribute) -> Oid| {
            Vec::from_iter(shape.keys.iter().zip(&attributes).map(|(key, own)| Value::from(number(key, own))))
        };
        let number =
            |position: Option<usize>| Value::Int(position.map_or(0, |at| self.table.column_number(at)));
        let computed =
            shape.keys.iter().filter(|key| key.column().is_none()).map(|key| key.sql(catalog, self.table));
        row![
            self.oid,
            self.table.oid,
            attributes.len() as i64,
            shape.keys.len() as i64,
            shape.is_unique(),
            self.secondary.is_none(),
            Vec::from_iter(self.positions().into_iter().map(number)),
            each(&|key, _| options(key) as Oid),
            each(&|key, own| key.class.map_or(class_of(own.ty), |class| pattern_class(class).0)),
            each(&|_, own| collation(own.ty, own.collation)),
            shape.nulls_clash,
            computed.reduce(|all, next| all + ", " + &next),
            self.predicate(catalog)
        ]
    }
}

/// As the bits of `indoption`.
fn options(key: &IndexKey) -> usize {
    usize::from(key.order.descending) | usize::from(key.order.nulls_first) << 1
}
