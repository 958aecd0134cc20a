//! `INSERT`, `UPDATE` and `DELETE`.

use lg_types::{Result, error};

use super::{Parser, unsupported};
use crate::ast::{Arbiter, Assignment, Data, Expr, Insert, Modify, OnConflict, Output, Target, With};

impl Parser<'_> {
    pub(super) fn data(&mut self) -> Result<Box<Data>> {
        self.with().and_then(|with| self.data_after(with))
    }

    pub(super) fn data_after(&mut self, with: Option<With>) -> Result<Box<Data>> {
        Ok(Box::new(match self.eat_any(&["insert", "update", "delete", "merge"]) {
            Some("merge") => Data::Merge(self.merge(with)?),
            Some("insert") => Data::Insert(self.insert(with)?),
            Some(verb) => Data::Modify(self.modify(with, verb == "update")?),
            None => Data::Query(self.query_after(with)?),
        }))
    }

    fn insert(&mut self, with: Option<With>) -> Result<Insert> {
        self.expect("into")?;
        let table = Target { name: self.qualified_name()?, alias: self.after("as", Self::name)? };
        let (columns, overriding_identity, has_values) = self.inserted_columns()?;
        let source = has_values.then(|| self.query()).transpose()?;
        let on_conflict = self.after("on", Self::on_conflict)?;
        Ok(Insert {
            with,
            table,
            columns,
            overriding_identity,
            source,
            on_conflict,
            returning: self.returning()?,
        })
    }

    /// With whether it overrides an identity, and whether values follow.
    pub(super) fn inserted_columns(&mut self) -> Result<(Vec<String>, bool, bool)> {
        let columns =
            if self.ahead(0).opens_query { Vec::new() } else { self.optional_list(Self::assigned)? };
        self.refuse_any("", &["overriding user value"])?;
        let overriding_identity = self.eat("overriding system value");
        let defaults = columns.is_empty() && !overriding_identity && self.eat("default values");
        Ok((columns, overriding_identity, !defaults))
    }

    pub(super) fn target(&mut self) -> Result<Target> {
        let name = self.relation()?;
        let aliased = self.eat("as") || self.sees_name() && !self.sees("set");
        Ok(Target { name, alias: if aliased { Some(self.name()?) } else { None } })
    }

    fn on_conflict(&mut self) -> Result<OnConflict> {
        self.expect("conflict")?;
        let arbiter = if self.sees("(") {
            let columns = self.bracketed_list(|parser| {
                let (column, None) = (parser.indexed_expr()?, parser.operator_class()?) else {
                    return unsupported("ON CONFLICT with an operator class");
                };
                match parser.direction() {
                    (false, None) => Ok(column),
                    _ => Err(error!(INVALID_COLUMN_REFERENCE, "an order is not allowed in ON CONFLICT")),
                }
            })?;
            Some(Arbiter::Inferred(columns, self.after("where", Self::expr)?))
        } else {
            self.after("on constraint", Self::name)?.map(Arbiter::Constraint)
        };
        if self.expect_any(&["do nothing", "do update"])? == "do nothing" {
            return Ok(OnConflict { arbiter, set: None, filter: None });
        }
        Ok(OnConflict { arbiter, set: Some(self.assignments()?), filter: self.after("where", Self::expr)? })
    }

    fn modify(&mut self, with: Option<With>, update: bool) -> Result<Modify> {
        if !update {
            self.expect("from")?;
        }
        let table = self.target()?;
        let set = if update { Some(self.assignments()?) } else { None };
        let from = self.list_after(if update { "from" } else { "using" }, Self::table_reference)?;
        self.refuse_any("", &["where current of"])?;
        let filter = self.after("where", Self::expr)?;
        Ok(Modify { with, table, set, from, filter, returning: self.returning()? })
    }

    pub(super) fn assignments(&mut self) -> Result<Vec<Assignment>> {
        self.expect("set")?;
        Ok(self.list(Self::assignment)?.into_iter().flatten().collect())
    }

    fn assignment(&mut self) -> Result<Vec<Assignment>> {
        if !self.sees("(") {
            let column = self.assigned()?;
            self.expect("=")?;
            return Ok(vec![Assignment { column, value: self.expr()? }]);
        }
        let columns = self.bracketed_list(Self::assigned)?;
        self.expect("=")?;
        let first = self.at;
        match self.expr()? {
            Expr::Row(values) if values.len() == columns.len() => Ok(columns
                .into_iter()
                .zip(values)
                .map(|(column, value)| Assignment { column, value })
                .collect()),
            Expr::Row(_) => {
                Err(self
                    .locate(error!(SYNTAX_ERROR, "number of columns does not match number of values"), first))
            }
            _ => unsupported("setting several columns from anything but a list of values"),
        }
    }

    fn assigned(&mut self) -> Result<String> {
        let column = self.name()?;
        self.refuse("[", "assigning to an item of an array or of jsonb")?;
        if self.sees(".") {
            return unsupported("a table's or a field's name with the column that is assigned");
        }
        Ok(column)
    }

    pub(super) fn returning(&mut self) -> Result<Vec<Output>> {
        self.refuse_any("", &["returning with ("])?;
        self.after("returning", Self::outputs).map(Option::unwrap_or_default)
    }
}
