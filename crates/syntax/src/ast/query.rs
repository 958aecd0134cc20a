//! Queries.

use super::{Call, Expr, Name, SortBy, Span, Window};

/// Clauses after a query in parentheses are that query's: `(SELECT ..) ORDER BY a` is one node.
#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    pub with: Option<With>,
    pub body: Body,
    pub order: Vec<SortBy>,
    /// Also `FETCH FIRST`. `LIMIT ALL` is `LIMIT NULL`.
    pub limit: Option<Expr>,
    pub offset: Option<Expr>,
    pub locks: Vec<Lock>,
}

impl From<Body> for Query {
    fn from(body: Body) -> Query {
        Query { with: None, body, order: Vec::new(), limit: None, offset: None, locks: Vec::new() }
    }
}

impl From<Select> for Query {
    fn from(select: Select) -> Query {
        Body::Select(Box::new(select)).into()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct With {
    pub recursive: bool,
    pub queries: Vec<NamedQuery>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct NamedQuery {
    pub alias: Alias,
    /// `MATERIALIZED` or `NOT MATERIALIZED`, if it says.
    pub materialized: Option<bool>,
    pub query: Query,
}

/// `name (columns)`.
#[derive(Clone, Debug, PartialEq)]
pub struct Alias {
    pub name: String,
    pub columns: Vec<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Body {
    /// Also `TABLE name`.
    Select(Box<Select>),
    Values(Vec<Vec<Expr>>),
    /// Only as the whole of a `WITH` query.
    Write(Box<super::Data>),
    SetOperation {
        operator: SetOperator,
        all: bool,
        left: Box<Query>,
        right: Box<Query>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SetOperator {
    Union,
    Intersect,
    Except,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Select {
    /// The expressions of `DISTINCT ON`. Plain `DISTINCT` has none.
    pub distinct: Option<Vec<Expr>>,
    pub outputs: Vec<Output>,
    pub from: Vec<FromItem>,
    pub filter: Option<Expr>,
    pub group_by: Vec<Grouping>,
    pub having: Option<Expr>,
    pub windows: Vec<(String, Window)>,
}

/// An item of a select list or of `RETURNING`.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    Expr {
        expr: Expr,
        alias: Option<String>,
    },
    /// `*` or `table.*`. The span covers all of it.
    Star {
        table: Option<Name>,
        span: Span,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum Grouping {
    /// `a`, `(a, b)` or `()`. `ROW(a, b)` is one expression.
    Keys(Vec<Expr>),
    Rollup(Vec<Vec<Expr>>),
    Cube(Vec<Vec<Expr>>),
    Sets(Vec<Grouping>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct FromItem {
    pub source: Source,
    pub alias: Option<Alias>,
    /// From its first token through its alias. In `TABLE name`, the name.
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Source {
    /// A table, a view or a `WITH` query.
    Relation(Name),
    Subquery {
        query: Box<Query>,
        lateral: bool,
    },
    /// It is lateral whether it says so or not.
    Function {
        call: Box<Call>,
        ordinality: bool,
        /// From `AS (name type, ..)`.
        columns: Vec<(String, super::TypeName)>,
    },
    Join(Box<Join>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Join {
    pub left: FromItem,
    pub kind: JoinKind,
    pub right: FromItem,
    pub condition: JoinCondition,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
}

#[derive(Clone, Debug, PartialEq)]
pub enum JoinCondition {
    Cross,
    On(Expr),
    Using(Vec<String>),
    /// The span covers the keyword.
    Natural(Span),
}

/// `FOR UPDATE` and its kin.
#[derive(Clone, Debug, PartialEq)]
pub struct Lock {
    pub strength: LockStrength,
    /// Empty for all tables.
    pub of: Vec<String>,
    pub if_taken: IfTaken,
}

/// From the weakest up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockStrength {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

/// Of two clauses for one table, the later variant wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum IfTaken {
    Wait,
    /// `SKIP LOCKED`.
    Skip,
    /// `NOWAIT`.
    Fail,
}
