//! Definitions of 0.1.0 and 0.2.0, which had some other rules: docs/formats/catalog.md lists them.
//!
//! One that depends on any is wrapped in [`AS_BEFORE`], under which the binder keeps those rules. Since that is
//! part of its text, backups have it too.

use lg_bind::AS_BEFORE;
use lg_catalog::{Catalog, Definition, Table, View};
use lg_syntax::ast;
use lg_value::Type;
use lg_value::typing::Typer;

use super::{Origin, Resolver, text};
use crate::system::Vocabulary;

/// What goes before a text, and what after.
type Wrapping = [String; 2];

fn wrapped([open, close]: &Wrapping, sql: &str) -> String {
    format!("{open}{sql}{close}")
}

/// For a default, or a check of `table`, if it needs one.
fn around_scalar(catalog: &Catalog, sql: &str, table: Option<&Table>) -> Option<Wrapping> {
    if_needed([format!("{AS_BEFORE}("), ")".into()], catalog, sql, table)
}

/// A bare literal is read only once it has its column's type.
fn around_default(catalog: &Catalog, sql: &str, ty: &Type) -> Option<Wrapping> {
    let typed = || if_needed([format!("{AS_BEFORE}(("), format!(")::{ty})")], catalog, sql, None);
    around_scalar(catalog, sql, None)
        .or_else(|| (*ty.element().unwrap_or(ty) == Type::Interval).then(typed)?)
}

fn if_needed(wrapping: Wrapping, catalog: &Catalog, sql: &str, table: Option<&Table>) -> Option<Wrapping> {
    let mut typer = Typer::default();
    let tree = lg_syntax::expression(&wrapped(&wrapping, sql)).ok()?;
    Vocabulary::beside(catalog).scalar(&mut typer, table, &tree, "definitions").ok()?;
    typer.has_narrowed.then_some(wrapping)
}

fn around_query(catalog: &Catalog, sql: &str) -> Option<Wrapping> {
    let wrapping = ["SELECT * FROM (".into(), format!(") {AS_BEFORE}")];
    let tree = lg_syntax::query(&wrapped(&wrapping, sql)).ok()?;
    lg_query::take_notes(&tree, catalog, &Vocabulary).ok()?.1.has_narrowed.then_some(wrapping)
}

fn wrap(definition: &mut Definition, wrapping: Option<Wrapping>) {
    if let Some([open, close]) = wrapping {
        definition.parts.insert(0, text(open));
        definition.parts.push(text(close));
    }
}

/// 0.2.0 stored a default's `N'x'` as `N 'x'`, which names a type that does not exist.
fn with_whole_literals(default: &str) -> Option<String> {
    let mut gaps = Vec::new();
    ast::each_expr(&lg_syntax::expression(default).ok()?, |expr| {
        if let ast::Expr::Cast(operand, ty) = expr
            && let ast::Expr::Literal(_, literal) = **operand
            && ty.name.builtin() == Some("n")
            && ty.name.span.end < literal.start
        {
            gaps.push(ty.name.span.end..literal.start);
        }
    });
    let kept = default.char_indices().filter(|(at, _)| !gaps.iter().any(|gap| gap.contains(at)));
    (!gaps.is_empty()).then(|| kept.map(|(_, character)| character).collect())
}

/// For a table of format 2.
pub(super) fn wrap_table(old: &Table, catalog: &Catalog) -> Table {
    let mut table = old.clone();
    for column in &mut table.columns {
        if let Some(default) = &mut column.default {
            if let Some(whole) = with_whole_literals(&default.sql(catalog)) {
                *default = Definition::text(whole);
            }
            wrap(default, around_default(catalog, &default.sql(catalog), &column.ty));
        }
    }
    for check in &mut table.checks {
        let wrapping = around_scalar(catalog, &check.sql(catalog, old), Some(old));
        wrap(&mut check.condition, wrapping);
    }
    table
}

/// For a view of format 2.
pub(super) fn wrap_view(old: &View, catalog: &Catalog) -> View {
    let mut view = old.clone();
    wrap(&mut view.query, around_query(catalog, &old.query.sql(catalog)));
    view
}

impl Resolver<'_> {
    pub(super) fn default_as_meant(self, sql: &str, ty: &Type) -> String {
        let whole = matches!(self.origin, Origin::Older).then(|| with_whole_literals(sql)).flatten();
        let sql = whole.as_deref().unwrap_or(sql);
        self.as_meant(sql, || around_default(self.catalog, sql, ty))
    }

    pub(super) fn check_as_meant(self, sql: &str, table: &Table) -> String {
        self.as_meant(sql, || around_scalar(self.catalog, sql, Some(table)))
    }

    pub(super) fn query_as_meant(self, sql: &str) -> String {
        self.as_meant(sql, || around_query(self.catalog, sql))
    }

    fn as_meant(self, sql: &str, wrapping: impl FnOnce() -> Option<Wrapping>) -> String {
        let wrapping = matches!(self.origin, Origin::Older).then(wrapping).flatten();
        wrapping.map_or(sql.into(), |wrapping| wrapped(&wrapping, sql))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_would_change_is_wrapped() {
        let wraps = |sql: &&str| around_scalar(&Catalog::default(), sql, None).is_some();
        let same = [
            "'N'::bpchar",
            "'N' = ANY (ARRAY['Y'::bpchar, NULL::bpchar])",
            "'now'::text::timestamptz",
            "interval '1 day'",
        ];
        assert_eq!(same.into_iter().find(wraps), None);
        let changed = [
            "octet_length('N '::bpchar)",
            "now() AT TIME ZONE upper('cst')",
            "upper('today cst')::timestamptz",
            "interval '1 day 1 day'",
            "lower('1 DAY')::interval",
        ];
        assert_eq!(changed.into_iter().find(|sql| !wraps(sql)), None);
        let wraps_default = |sql| around_default(&Catalog::default(), sql, &Type::Interval).is_some();
        assert_eq!(["'1 day'", "NULL", "'1 day 1 day'"].map(wraps_default), [false, false, true]);
        for query in [
            "SELECT (SELECT max(a)) FROM generate_series(1, 2) a",
            "SELECT CASE WHEN a > 0 THEN 1 ELSE 1 / 0 END FROM generate_series(1, 2) a",
            "WITH RECURSIVE r (s) AS (SELECT 'a'::varchar(2) UNION SELECT s::varchar(5) FROM r) TABLE r",
        ] {
            assert!(around_query(&Catalog::default(), query).is_some(), "{query}");
        }
    }
}
