//! `INSERT`, `UPDATE`, `DELETE` and `MERGE`.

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

#[derive(Clone, Debug, PartialEq)]
pub struct Merge {
    pub with: Option<With>,
    pub table: Target,
    pub source: FromItem,
    pub on: Expr,
    pub clauses: Vec<MergeClause>,
    /// Empty without `RETURNING`.
    pub returning: Vec<Output>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct MergeClause {
    pub when: Match,
    pub condition: Option<Expr>,
    /// `None` is `DO NOTHING`.
    pub action: Option<MergeAction>,
}

/// Which sides of a `MERGE` have a row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Match {
    Both,
    OnlySource,
    OnlyTarget,
}

#[derive(Clone, Debug, PartialEq)]
pub enum MergeAction {
    /// With no values, it is `DEFAULT VALUES`.
    Insert {
        columns: Vec<String>,
        overriding_identity: bool,
        values: Vec<Expr>,
    },
    Update(Vec<Assignment>),
    Delete,
}
