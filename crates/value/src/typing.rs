//! Builds typed expressions by PostgreSQL's rules: it picks overloads, inserts casts, and gives each quoted
//! literal and parameter the type that its use calls for.
#![allow(unused_variables)]

use lg_types::Result;

use crate::{Coercion, Comparison, Expr, Type};

/// The types of one statement's parameters, as declared or inferred so far. It builds that statement's
/// expressions, since using a parameter is what types it.
#[derive(Clone, Debug, Default)]
pub struct Typer {
    /// [`Type::Unknown`] until known.
    pub params: Vec<Type>,
}

impl Typer {
    /// `$1` is 0.
    pub fn param(&mut self, index: usize) -> Result<Expr> {
        todo!()
    }

    /// The parameters' types once the statement is bound. One that no use has typed is text.
    pub fn finish(self) -> Vec<Type> {
        todo!()
    }

    /// Converts to `to`, with its length or scale, or fails if `how` does not allow that.
    pub fn coerce(&mut self, expr: Expr, to: &Type, how: Coercion) -> Result<Expr> {
        todo!()
    }

    /// Converts for storing in a column.
    pub fn assign(&mut self, expr: Expr, column: &str, to: &Type) -> Result<Expr> {
        todo!()
    }

    /// Requires a boolean, for `clause` (`WHERE`, `AND`).
    pub fn condition(&mut self, expr: Expr, clause: &str) -> Result<Expr> {
        todo!()
    }

    /// Makes text of what is still untyped, as a select list does.
    pub fn settle(&mut self, expr: Expr) -> Result<Expr> {
        todo!()
    }

    /// Converts all to their [`common_type`].
    pub fn unify(&mut self, exprs: Vec<Expr>, construct: &str) -> Result<(Vec<Expr>, Type)> {
        todo!()
    }

    /// A function (`lower`) or an operator (`+`, `=`, `||`, `~~`; prefix `-` has one argument).
    pub fn call(&mut self, name: &str, args: Vec<Expr>) -> Result<Expr> {
        todo!()
    }

    pub fn compare(&mut self, op: Comparison, left: Expr, right: Expr) -> Result<Expr> {
        todo!()
    }
}

/// The type that the branches of `construct` (`UNION`, `VALUES`, `CASE`) share.
pub fn common_type<'a>(types: impl IntoIterator<Item = &'a Type>, construct: &str) -> Result<Type> {
    todo!()
}
