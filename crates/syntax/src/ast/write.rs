//! `INSERT`, `UPDATE` and `DELETE`.

use super::{Expr, FromItem, Name, Output, Query, With};

/// The table that a statement writes.
#[derive(Clone, Debug, PartialEq)]
pub struct Target {
    pub name: Name,
    pub alias: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Insert {
    pub with: Option<With>,
    pub table: Target,
    /// Empty if it lists none.
    pub columns: Vec<String>,
    /// `OVERRIDING SYSTEM VALUE`.
    pub overriding_identity: bool,
    /// `None` is `DEFAULT VALUES`.
    pub source: Option<Query>,
    pub on_conflict: Option<OnConflict>,
    /// Empty without `RETURNING`.
    pub returning: Vec<Output>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct OnConflict {
    pub arbiter: Option<Arbiter>,
    /// `None` is `DO NOTHING`.
    pub set: Option<Vec<Assignment>>,
    /// The `WHERE` of `DO UPDATE`.
    pub filter: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Arbiter {
    /// Any unique index on these, if its predicate follows from this one.
    Inferred(Vec<Expr>, Option<Expr>),
    Constraint(String),
}

/// `UPDATE` or `DELETE`.
#[derive(Clone, Debug, PartialEq)]
pub struct Modify {
    pub with: Option<With>,
    pub table: Target,
    /// `None` deletes.
    pub set: Option<Vec<Assignment>>,
    /// `FROM` or `USING`.
    pub from: Vec<FromItem>,
    pub filter: Option<Expr>,
    /// Empty without `RETURNING`.
    pub returning: Vec<Output>,
}

/// `(a, b) = (1, 2)` is two of these.
#[derive(Clone, Debug, PartialEq)]
pub struct Assignment {
    pub column: String,
    pub value: Expr,
}
