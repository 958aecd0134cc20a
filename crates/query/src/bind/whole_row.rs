//! A table's name as a value: `row_to_json(orders)`, `count(o.*)`.
//!
//! Where an outer join finds no row, that value is NULL, and not a row of NULLs. So such a table gets a *witness*: a
//! hidden column that is true in each of its own rows.

use lg_syntax::ast::{self, Visitor, Walk};
use lg_types::{HashSet, Result};
use lg_value::{Expr, Fields, Kind, Type};

use super::{Binder, Field, Reach, refuse};
use crate::plan::{Column, expr};

/// No column can have this name.
pub const WITNESS: &str = "";

struct HasOuterJoin(bool);

impl Visitor for HasOuterJoin {
    fn item(&mut self, item: &ast::FromItem) {
        self.0 |= matches!(&item.source, ast::Source::Join(join) if join.kind != ast::JoinKind::Inner);
    }
}

/// The names that may stand for whole rows, and those that surely do.
#[derive(Default)]
pub struct RowNames {
    bare: HashSet<String>,
    starred: HashSet<String>,
}

impl Visitor for RowNames {
    fn expr(&mut self, expr: &ast::Expr) {
        let ast::Expr::Column(name) = expr else { return };
        self.bare.extend(name.bare().map(String::from));
        self.starred.extend(name.qualifier.last().filter(|_| name.name == "*").cloned());
    }
}

impl Binder<'_> {
    /// `FROM` is bound before the expressions that would ask for a witness.
    pub(super) fn foresee_whole_rows(&mut self, statement: &dyn Walk) {
        let mut found = HasOuterJoin(false);
        statement.walk(&mut found);
        if found.0 {
            statement.walk(&mut self.row_names);
        }
    }

    /// Adds them to the `fields` of a side that a join may pad, and returns what its plan must compute.
    pub(super) fn witnesses(&mut self, fields: &mut Vec<Field>) -> Vec<(Column, Expr)> {
        let (mut tables, mut computed) =
            (Vec::from_iter(fields.iter().filter_map(|field| field.table.as_ref())), Vec::new());
        tables.dedup();
        tables.retain(|&table| {
            let is_named = self.row_names.starred.contains(table)
                || self.row_names.bare.contains(table) && fields.iter().all(|field| field.name != *table);
            is_named
                && !fields.iter().any(|field| field.name == WITNESS && field.table.as_ref() == Some(table))
        });
        for table in Vec::from_iter(tables.into_iter().cloned()) {
            let column = self.names.column("found", Type::Bool);
            fields.push(Field {
                table: Some(table),
                name: WITNESS.into(),
                expr: column.expr(),
                reach: Reach::Named,
            });
            computed.push((column, Expr::constant(true, Type::Bool)));
        }
        computed
    }

    /// It is never a bare list, since `ROW(..)` has other rules for NULL in comparisons.
    pub(super) fn whole_row_of(&self, table: &str) -> Result<Expr> {
        refuse([(self.is_in_definition(), "a whole row in a definition")])?;
        let mut fields = self.table_fields(table)?;
        let witness = fields.iter().find(|field| field.name == WITNESS).map(|field| field.expr.clone());
        fields.retain(|field| field.reach != Reach::Named);
        let ty = Type::Record(Fields::named(
            fields.iter().map(|field| (field.name.clone(), field.expr.ty.clone())),
        ));
        let row = Expr::new(Kind::List, ty, fields.iter().map(|field| self.as_seen_here(field)).collect());
        Ok(expr::only_if(witness.unwrap_or(Expr::constant(true, Type::Bool)), row))
    }
}
