//! Gives the definitions of catalog formats 1 to 3 the text that means the same today.
//!
//! Format 1 kept plain text, which is resolved here. Format 2 had some other rules: see `as_before`.

use lg_catalog::{Catalog, Definition, Entry, Table, View};
use lg_syntax::{modern_expression, modern_query, query_of_version_3};
use lg_types::Result;

use super::as_before::{wrap_table, wrap_view};
use super::view::select_nulls;
use super::{Origin, Resolver};

/// As [`lg_catalog_store::Upgrade`]. It comes out alike on every node.
pub fn upgrade(format: i64, old: Catalog) -> Result<Catalog> {
    // Only the names and columns of other relations are needed, so it can go in any order.
    let (mut outlines, mut new) = (old.clone(), old.clone());
    for view in old.views() {
        outlines
            .put(View { query: Definition::text(select_nulls(&old, &view.columns)), ..View::clone(view) });
    }
    let resolver = Resolver {
        catalog: &outlines,
        copied: "",
        origin: if format < 3 { Origin::Older } else { Origin::Stored },
    };
    for entry in old.entries() {
        match (format, entry) {
            (1, Entry::Table(table)) => new.put(resolver.table_of_format_1(table)?),
            (1, Entry::View(view)) => {
                let text = modern_query(&view.query.sql(&old));
                new.put(resolver.view_again(view, &query_of_version_3(&text).unwrap_or(text))?);
            }
            (_, Entry::View(view)) if let Some(text) = query_of_version_3(&view.query.sql(&old)) => {
                new.put(resolver.view_again(view, &text)?)
            }
            (2, Entry::Table(table)) => new.put(wrap_table(table, &outlines)),
            (2, Entry::View(view)) => new.put(wrap_view(view, &outlines)),
            _ => {}
        }
    }
    Ok(new)
}

impl Resolver<'_> {
    fn view_again(self, old: &View, text: &str) -> Result<View> {
        let (query, columns) = self.view(text, &old.columns)?;
        Ok(View { query, columns, ..old.clone() })
    }

    fn table_of_format_1(self, old: &Table) -> Result<Table> {
        let (mut table, written) =
            (old.clone(), |text: &Definition| modern_expression(&text.sql(self.catalog)));
        for column in &mut table.columns {
            column.default =
                column.default.as_ref().map(|text| self.default(&written(text), column)).transpose()?;
        }
        for check in &mut table.checks {
            check.condition = self.check(&written(&check.condition), old)?.0;
        }
        Ok(table)
    }
}

#[cfg(test)]
mod tests {
    use lg_catalog::{Check, Column, FullName};
    use lg_value::Type;

    use super::*;

    /// A table `t` whose columns have these names, types and defaults, and views with these columns.
    fn upgraded(columns: &[(&str, Type, Option<&str>)], check: &str, views: &[(&str, &[&str])]) -> Catalog {
        let column = |(name, ty, default): &(&str, Type, Option<&str>)| Column {
            default: default.map(Definition::text),
            ..Column::new((*name).into(), ty.clone())
        };
        let check = Check {
            oid: 2,
            name: "c".into(),
            condition: Definition::text(check),
            columns: vec![0],
            is_not_valid: false,
        };
        let (columns, mut old) = (columns.iter().map(column).collect(), Catalog::initial());
        old.put(Table { columns, key: vec![0], checks: vec![check], ..Table::new(1, FullName::public("t")) });
        for (oid, (query, names)) in (3..).zip(views) {
            let columns = names.iter().map(|name| ((*name).into(), Type::Int4)).collect();
            old.put(View {
                oid,
                name: FullName::public(format!("v{oid}")),
                query: Definition::text(*query),
                columns,
                ..View::default()
            });
        }
        upgrade(1, old).unwrap()
    }

    fn defaults(catalog: &Catalog) -> Vec<String> {
        let columns = catalog.table(&FullName::public("t")).unwrap().columns.iter();
        columns.filter_map(|column| Some(column.default.as_ref()?.sql(catalog))).collect()
    }

    fn check(catalog: &Catalog) -> String {
        catalog.table(&FullName::public("t")).unwrap().checks[0]
            .sql(catalog, catalog.table(&FullName::public("t")).unwrap())
    }

    #[test]
    fn only_a_view_of_format_2_keeps_the_older_rules() {
        let (query, mut old) = ("SELECT coalesce(pg_typeof(1), 'none') AS a", Catalog::initial());
        let columns = vec![("a".into(), Type::Text)];
        old.put(View {
            oid: 1,
            name: FullName::public("v"),
            query: Definition::text(query),
            columns,
            ..View::default()
        });
        let read = |format| {
            upgrade(format, old.clone()).unwrap().view(&FullName::public("v")).unwrap().query.sql(&old)
        };
        assert_eq!(read(2), format!("SELECT * FROM ({query}) leasegrid_as_before"));
        assert_eq!(read(3), query);
    }

    /// The query of the second of two views, `a` and `b`.
    fn upgraded_reader(format: i64, inner: (&str, Type), outer: &str) -> String {
        let (mut old, id) = (Catalog::initial(), ("id".to_owned(), Type::Int4));
        for (oid, name, query, columns) in
            [(1, "a", inner.0, vec![id.clone(), ("zone".into(), inner.1)]), (2, "b", outer, vec![id])]
        {
            let (name, query) = (FullName::public(name), Definition::text(query));
            old.put(View { oid, name, query, columns, ..View::default() });
        }
        let new = upgrade(format, old).unwrap();
        new.view(&FullName::public("b")).unwrap().query.sql(&new)
    }

    #[test]
    fn a_view_may_read_one_that_has_a_column_of_rows() {
        let rows = Type::OldRecord([Type::Int4, Type::Int4].into()).array();
        let inner = ("SELECT 1 AS id, array_agg((1, 2)) AS zone", rows);
        assert_eq!(upgraded_reader(1, inner, "SELECT id FROM a"), "SELECT id FROM a");
    }

    #[test]
    fn a_view_does_not_see_the_columns_that_a_system_table_gained() {
        for format in 1..=3 {
            let outer = "SELECT id FROM leasegrid.nodes JOIN a USING (id) WHERE zone = 'east'";
            let sql = upgraded_reader(format, ("SELECT 1 AS id, 'east' AS zone", Type::Text), outer);
            assert!(sql.contains("tablets FROM leasegrid.nodes)") && !sql.contains("unusable"), "{sql}");
        }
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
        assert_eq!(
            catalog.view(&FullName::public("v3")).unwrap().query.sql(&catalog),
            r#"SELECT "order" FROM t"#
        );
    }

    #[test]
    fn a_view_does_not_show_the_columns_that_its_table_gained() {
        let columns = [("id", Type::Int4, None), ("salary", Type::Int4, None)];
        let catalog =
            upgraded(&columns, "true", &[("SELECT * FROM v4", &["id"]), ("SELECT * FROM t", &["id"])]);
        let [outer, inner] =
            ["v3", "v4"].map(|name| catalog.view(&FullName::public(name)).unwrap().query.sql(&catalog));
        assert_eq!(outer, "SELECT id FROM v4");
        assert_eq!(inner, "SELECT id FROM (SELECT id, salary FROM t) query(id, unused_0)");
    }

    #[test]
    fn what_cannot_be_resolved_keeps_its_text_and_its_columns_and_fails_when_used() {
        let views: [(_, &[_]); 2] = [("SELECT TOP 1 id FROM t", &["id"]), ("SELECT id FROM v3", &["id"])];
        let catalog = upgraded(&[("id", Type::Int4, Some("gone()"))], "id IS SOUND", &views);
        let [broken, reader] =
            ["v3", "v4"].map(|name| catalog.view(&FullName::public(name)).unwrap().query.sql(&catalog));
        assert_eq!(reader, "SELECT id FROM v3");
        for (sql, text) in
            [(&broken, "TOP 1"), (&check(&catalog), "IS SOUND"), (&defaults(&catalog)[0], "gone()")]
        {
            assert!(sql.contains("leasegrid_unusable(") && sql.contains(text), "{sql}");
        }
        // A backup holds these, so a client must be able to make them.
        let (client, table) = (
            Resolver { catalog: &catalog, copied: "", origin: Origin::Statement(Default::default()) },
            catalog.table(&FullName::public("t")).unwrap(),
        );
        assert_eq!(
            client.view(&broken, &Vec::new()).unwrap().1,
            catalog.view(&FullName::public("v3")).unwrap().columns
        );
        client.check(&check(&catalog), table).unwrap();
        client.default(&defaults(&catalog)[0], &table.columns[0]).unwrap();
    }
}
