//! Tables and views of catalog format 1, which kept their definitions as plain text.
//!
//! They are resolved whenever such a catalog is read, alike on every node, until its next change saves them.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::{Access, Catalog, Definition, Identity, Index, Oid, PrimaryKey};
use lg_syntax::{modern_expression, modern_query};
use lg_types::{Result, TableId};
use lg_value::{Type, Value};
use serde::Deserialize;

use super::{Origin, Resolver};
use crate::program::Columns;

#[derive(Default)]
pub struct Format1 {
    pub tables: BTreeMap<String, Arc<Table>>,
    pub views: BTreeMap<String, Arc<View>>,
}

#[derive(Deserialize)]
pub struct Table {
    oid: Oid,
    name: String,
    id: TableId,
    version: u32,
    columns: Vec<Column>,
    key: Vec<usize>,
    primary_key: Option<PrimaryKey>,
    indexes: Vec<Index>,
    checks: Vec<Check>,
    require_lease: bool,
    access: Access,
}

#[derive(Deserialize)]
struct Column {
    name: String,
    ty: Type,
    not_null: bool,
    default: Option<String>,
    identity: Option<Identity>,
    missing: Value,
    hidden: bool,
}

#[derive(Deserialize)]
struct Check {
    oid: Oid,
    name: String,
    condition: String,
    columns: Vec<usize>,
}

#[derive(Deserialize)]
pub struct View {
    oid: Oid,
    name: String,
    query: String,
    columns: Columns,
    _reads: Vec<String>,
    access: Access,
}

impl Format1 {
    /// Adds these to `catalog`, which has its sequences.
    pub fn upgrade(&self, catalog: &mut Catalog) -> Result<()> {
        // Resolving needs only the names and columns of others, so it can go in any order.
        catalog.tables.extend(self.tables.iter().map(|(name, old)| (name.clone(), Arc::new(old.outline()))));
        catalog.views.extend(self.views.iter().map(|(name, old)| (name.clone(), Arc::new(old.outline()))));
        let outlines = catalog.clone();
        let resolver = Resolver { catalog: &outlines, origin: Origin::Older };
        for (old, table) in self.tables.values().zip(catalog.tables.values_mut().map(Arc::make_mut)) {
            for (old, column) in old.columns.iter().zip(&mut table.columns) {
                column.default = old
                    .default
                    .as_ref()
                    .map(|text| resolver.default(&modern_expression(text), column))
                    .transpose()?;
            }
            for Check { oid, name, condition, columns } in &old.checks {
                let (name, columns, condition) =
                    (name.clone(), columns.clone(), resolver.check(&modern_expression(condition), table)?.0);
                table.checks.push(lg_catalog::Check { oid: *oid, name, condition, columns });
            }
        }
        for (old, view) in self.views.values().zip(catalog.views.values_mut().map(Arc::make_mut)) {
            (view.query, view.columns) = resolver.view(&modern_query(&old.query), &old.columns)?;
        }
        Ok(())
    }
}

impl Table {
    /// Without its defaults and checks.
    fn outline(&self) -> lg_catalog::Table {
        let column = |old: &Column| lg_catalog::Column {
            name: old.name.clone(),
            ty: old.ty.clone(),
            not_null: old.not_null,
            default: None,
            identity: old.identity,
            missing: old.missing.clone(),
            hidden: old.hidden,
        };
        lg_catalog::Table {
            oid: self.oid,
            name: self.name.clone(),
            id: self.id,
            version: self.version,
            columns: self.columns.iter().map(column).collect(),
            key: self.key.clone(),
            primary_key: self.primary_key.clone(),
            indexes: self.indexes.clone(),
            checks: Vec::new(),
            require_lease: self.require_lease,
            labels: Default::default(),
            access: self.access.clone(),
        }
    }
}

impl View {
    /// With a query that only has the right columns.
    fn outline(&self) -> lg_catalog::View {
        lg_catalog::View {
            version: 0,
            oid: self.oid,
            name: self.name.clone(),
            query: Definition::text(super::view::select_nulls(&self.columns)),
            columns: self.columns.clone(),
            access: self.access.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A table `t` whose columns have these names, types and defaults, and views with these columns.
    fn upgraded(columns: &[(&str, Type, Option<&str>)], check: &str, views: &[(&str, &[&str])]) -> Catalog {
        let column = |(name, ty, default): &(&str, Type, Option<&str>)| Column {
            name: (*name).into(),
            ty: ty.clone(),
            not_null: false,
            default: default.map(Into::into),
            identity: None,
            missing: Value::Null,
            hidden: false,
        };
        let table = Table {
            oid: 1,
            name: "t".into(),
            id: TableId(2),
            version: 1,
            columns: columns.iter().map(column).collect(),
            key: vec![0],
            primary_key: None,
            indexes: Vec::new(),
            checks: vec![Check { oid: 2, name: "c".into(), condition: check.into(), columns: vec![0] }],
            require_lease: false,
            access: Access::default(),
        };
        let mut old = Format1 { tables: [("t".into(), Arc::new(table))].into(), ..Format1::default() };
        for (oid, (query, names)) in (3..).zip(views) {
            let (name, query) = (format!("v{oid}"), (*query).into());
            let columns = names.iter().map(|name| ((*name).into(), Type::Int4)).collect();
            let view = View {
                oid,
                name: name.clone(),
                query,
                columns,
                _reads: Vec::new(),
                access: Access::default(),
            };
            old.views.insert(name, Arc::new(view));
        }
        let mut catalog = Catalog::default();
        old.upgrade(&mut catalog).unwrap();
        catalog
    }

    fn defaults(catalog: &Catalog) -> Vec<String> {
        let columns = catalog.tables["t"].columns.iter();
        columns.filter_map(|column| Some(column.default.as_ref()?.sql(catalog))).collect()
    }

    fn check(catalog: &Catalog) -> String {
        catalog.tables["t"].checks[0].sql(catalog, &catalog.tables["t"])
    }

    #[test]
    fn times_go_on_following_the_clock_and_the_zone() {
        let columns =
            [("at", Type::TimestampTz, Some("'now'")), ("day", Type::Date, Some("DATE 'today' + 1"))];
        let catalog = upgraded(&columns, "at > '01/02/2027' AND at < '01/02/2028 00:00Z'", &[]);
        assert_eq!(defaults(&catalog), ["'now'::text::timestamp with time zone", "'today'::text::date + 1"]);
        assert_eq!(
            check(&catalog),
            "at > '2027-01-02 00:00:00'::text::timestamp with time zone \
 AND at < '2028-01-02 00:00:00+00'::timestamp with time zone"
        );
    }

    #[test]
    fn reserved_words_that_were_names_gain_quotes() {
        let columns = [("order", Type::Int4, None), ("due", Type::Interval, Some("INTERVAL '2' DAYS"))];
        let catalog = upgraded(&columns, "order > 0", &[("SELECT order FROM t", &["order"])]);
        assert_eq!(check(&catalog), r#""order" > 0"#);
        assert_eq!(defaults(&catalog), ["INTERVAL '2' DAY"]);
        assert_eq!(catalog.views["v3"].query.sql(&catalog), r#"SELECT "order" FROM t"#);
    }

    #[test]
    fn a_view_does_not_show_the_columns_that_its_table_gained() {
        let columns = [("id", Type::Int4, None), ("salary", Type::Int4, None)];
        let catalog =
            upgraded(&columns, "true", &[("SELECT * FROM v4", &["id"]), ("SELECT * FROM t", &["id"])]);
        let [outer, inner] = ["v3", "v4"].map(|name| catalog.views[name].query.sql(&catalog));
        assert_eq!(outer, "SELECT id FROM v4");
        assert_eq!(inner, "SELECT id FROM (SELECT id, salary FROM t) query(id, unused_0)");
    }

    #[test]
    fn what_cannot_be_resolved_keeps_its_text_and_its_columns_and_fails_when_used() {
        let views: [(_, &[_]); 2] = [("SELECT TOP 1 id FROM t", &["id"]), ("SELECT id FROM v3", &["id"])];
        let catalog = upgraded(&[("id", Type::Int4, Some("gone()"))], "id IS SOUND", &views);
        let [broken, reader] = ["v3", "v4"].map(|name| catalog.views[name].query.sql(&catalog));
        assert_eq!(reader, "SELECT id FROM v3");
        for (sql, text) in
            [(&broken, "TOP 1"), (&check(&catalog), "IS SOUND"), (&defaults(&catalog)[0], "gone()")]
        {
            assert!(sql.contains("leasegrid_unusable(") && sql.contains(text), "{sql}");
        }
        // A backup holds these, so a client must be able to make them.
        let (client, table) = (
            Resolver { catalog: &catalog, origin: Origin::Statement(Default::default()) },
            &catalog.tables["t"],
        );
        assert_eq!(client.view(&broken, &Vec::new()).unwrap().1, catalog.views["v3"].columns);
        client.check(&check(&catalog), table).unwrap();
        client.default(&defaults(&catalog)[0], &table.columns[0]).unwrap();
    }
}
