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

/// What a field is in its table's whole row.
#[derive(Clone)]
pub enum InRow {
    AsNamed,
    /// It has its name in a table or view, in spite of aliases.
    Declared(String),
    /// The one value of a function stands for itself, and not for a row.
    Alone,
}

impl Field {
    fn name_in_row(&self) -> &String {
        if let InRow::Declared(name) = &self.in_row { name } else { &self.name }
    }
}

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
            let own = expr::ids(
                fields.iter().filter(|own| own.table.as_ref() == Some(&table)).map(|own| &own.expr),
            );
            for (_, determined) in &mut self.level().keys {
                if !own.is_empty() && own.is_subset(&determined.iter().map(|column| column.id).collect()) {
                    determined.push(column.clone());
                }
            }
            fields.push(Field::new(Some(table), WITNESS.into(), column.expr(), Reach::Named));
            computed.push((column, Expr::constant(true, Type::Bool)));
        }
        computed
    }

    /// It is never a bare list, since `ROW(..)` has other rules for NULL in comparisons.
    pub(super) fn whole_row_of(&mut self, table: &str) -> Result<Expr> {
        let is_stored = self.is_in_definition() && self.over_one_row != Some(super::IN_TRIGGER);
        refuse([(is_stored, "a whole row in a definition")])?;
        let mut fields = self.table_fields(table)?;
        let witness = fields.iter().find(|field| field.name == WITNESS).map(|field| field.expr.clone());
        fields.retain(|field| field.reach != Reach::Named);
        if let [only @ Field { in_row: InRow::Alone, .. }] = fields[..] {
            return Ok(self.as_seen_here(only));
        }
        let ty = Type::Record(Fields::named(
            fields.iter().map(|field| (field.name_in_row().clone(), field.expr.ty.clone())),
        ));
        let row =
            Expr::new(Kind::List, ty.clone(), fields.iter().map(|field| self.as_seen_here(field)).collect());
        let is_known = |(_, known): &(Type, Vec<Field>)| {
            known.iter().map(|own| (&own.name, &own.expr)).eq(fields.iter().map(|own| (&own.name, &own.expr)))
        };
        if !self.whole_rows.iter().any(is_known) {
            let fields = fields.into_iter().cloned().collect();
            self.whole_rows.push((ty, fields));
        }
        Ok(expr::only_if(witness.unwrap_or(Expr::constant(true, Type::Bool)), row))
    }

    /// An alias finds its field too. That is how a view follows a column that has been renamed.
    pub(super) fn field_of_row(&mut self, record: Expr, name: &str) -> Result<Expr> {
        let read = expr::ids([&record]);
        let alike = self.whole_rows.iter().filter(|(ty, _)| *ty == record.ty).flat_map(|(_, fields)| fields);
        let mut meant =
            Vec::from_iter(alike.filter(|own| own.name == name || own.name_in_row() == name).cloned());
        meant.sort_by_key(|own| (!expr::reads(&own.expr, &read), own.name != name));
        meant.iter().for_each(|own| self.note_use(&own.expr));
        record.field(meant.first().map_or(name, |own| own.name_in_row()))
    }
}
