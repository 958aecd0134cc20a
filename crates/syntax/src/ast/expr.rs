//! Expressions and type names.

use super::{Name, Query, Span};

/// `NOT IN`, `NOT BETWEEN`, `IS NOT DISTINCT FROM` and `IS NOT TRUE` are a [`Expr::Not`] around the plain form.
#[derive(Clone, Debug, PartialEq)]
pub enum Expr {
    Column(Name),
    Literal(Literal, Span),
    /// `$1` is 1.
    Param(usize),
    /// The keyword `DEFAULT`.
    Default,
    /// Also `type 'text'`.
    Cast(Box<Expr>, Box<TypeName>),
    /// `!=` is `<>`. `LIKE`, `ILIKE` and `SIMILAR TO` are `~~`, `~~*` and `~`, with a `!` in front for `NOT`.
    /// Their pattern is inside a call of `like_escape`, if it has an `ESCAPE`, or of `similar_to_escape`.
    Operator {
        left: Option<Box<Expr>>,
        symbol: String,
        right: Box<Expr>,
    },
    /// A whole chain, as generated SQL makes long ones.
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Not(Box<Expr>),
    /// For a row, `IS NOT NULL` is not the opposite of `IS NULL`.
    IsNull {
        operand: Box<Expr>,
        negated: bool,
    },
    /// `IS TRUE`, `IS FALSE`, or `IS UNKNOWN` for `None`.
    Is(Box<Expr>, Option<bool>),
    /// `IS DISTINCT FROM`.
    Distinct(Box<Expr>, Box<Expr>),
    In(Box<Expr>, Vec<Expr>),
    Between {
        operand: Box<Expr>,
        low: Box<Expr>,
        high: Box<Expr>,
    },
    /// `left symbol ANY (right)`, or `ALL`. `IN (query)` is `= ANY (query)`.
    Quantified {
        left: Box<Expr>,
        symbol: String,
        all: bool,
        right: Candidates,
    },
    Case {
        operand: Option<Box<Expr>>,
        /// Each `WHEN` and its `THEN`.
        branches: Vec<(Expr, Expr)>,
        otherwise: Option<Box<Expr>>,
    },
    /// `ROW(a, b)` or `(a, b)`.
    Row(Vec<Expr>),
    /// `ARRAY[a, b]`.
    Array(Vec<Expr>),
    Call(Box<Call>),
    Subquery(Yield, Box<Query>),
    /// `a[1][2:3]`. Brackets in a row are one node, so `(a[1:2])[1]` is two.
    Subscripts(Box<Expr>, Vec<Subscript>),
    /// `(a).field`.
    Field(Box<Expr>, String),
    Collate(Box<Expr>, Name),
}

impl Expr {
    pub fn literal(literal: Literal) -> Expr {
        Expr::Literal(literal, Span::default())
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Literal {
    Null,
    Bool(bool),
    /// In decimal, without underscores. A minus sign before it is part of it: -2147483648 is an integer.
    Number(String),
    /// With its escapes undone.
    String(String),
}

/// What `ANY` or `ALL` ranges over.
#[derive(Clone, Debug, PartialEq)]
pub enum Candidates {
    Array(Box<Expr>),
    Query(Box<Query>),
}

/// What a subquery in an expression stands for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Yield {
    /// `(query)`.
    Value,
    Exists,
    /// `ARRAY(query)`.
    Array,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Subscript {
    Index(Expr),
    Slice(Option<Expr>, Option<Expr>),
}

/// Special syntax is a call too, of the function that also heads its column, with arguments in this order:
/// `extract('field', from)`, `position(text, sought)`, `substring(text, from, for)`,
/// `overlay(text, placing, from, for)`, `btrim(text, characters)`, `ltrim`, `rtrim`, `timezone(zone, time)`,
/// `coalesce`, `nullif`, `greatest`, `least`, `grouping`, and keywords such as `current_date` and `user`.
#[derive(Clone, Debug, PartialEq)]
pub struct Call {
    pub name: Name,
    pub args: Vec<Argument>,
    /// `f(*)`, which has no `args`.
    pub star: bool,
    pub distinct: bool,
    pub order: Vec<SortBy>,
    /// `order` was written in `WITHIN GROUP`.
    pub within_group: bool,
    pub filter: Option<Expr>,
    pub over: Option<Over>,
    /// It is what `CALL` calls.
    pub is_of_procedure: bool,
}

impl Call {
    pub fn new(name: Name, args: impl IntoIterator<Item = Expr>) -> Call {
        Call {
            name,
            args: args.into_iter().map(|value| Argument { name: None, value }).collect(),
            star: false,
            distinct: false,
            order: Vec::new(),
            within_group: false,
            filter: None,
            over: None,
            is_of_procedure: false,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Argument {
    /// From `name => value`.
    pub name: Option<String>,
    pub value: Expr,
}

#[derive(Clone, Debug, PartialEq)]
pub struct SortBy {
    pub expr: Expr,
    pub descending: bool,
    /// `None` if it does not say.
    pub nulls_first: Option<bool>,
}

#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "its call is boxed")]
pub enum Over {
    /// `OVER name`.
    Named(String),
    Window(Window),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Window {
    /// The named window that this one adds to.
    pub base: Option<String>,
    pub partition: Vec<Expr>,
    pub order: Vec<SortBy>,
    pub frame: Option<Frame>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    pub units: FrameUnits,
    pub start: FrameBound,
    /// The current row if there is no `BETWEEN`.
    pub end: FrameBound,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FrameUnits {
    Rows,
    Range,
    Groups,
}

/// An offset of `None` is `UNBOUNDED`.
#[derive(Clone, Debug, PartialEq)]
pub enum FrameBound {
    Preceding(Option<Expr>),
    CurrentRow,
    Following(Option<Expr>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct TypeName {
    /// SQL's own spellings become the catalog's names: `integer` is `int4`, `float(10)` is `float4`, and
    /// `timestamp with time zone` is `timestamptz`. `char` is `bpchar`, with the modifier 1 unless it has
    /// another or stands before a literal.
    pub name: Name,
    /// A length, a precision, or a precision and a scale.
    pub modifiers: Vec<i32>,
    /// An interval's first and last field: `DAY TO SECOND`. One field is both.
    pub fields: Option<[IntervalField; 2]>,
    /// It has any number of `[]`, or `ARRAY`.
    pub array: bool,
}

impl TypeName {
    pub fn new(name: impl Into<String>) -> TypeName {
        TypeName { name: Name::new(name), modifiers: Vec::new(), fields: None, array: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum IntervalField {
    Year,
    Month,
    Day,
    Hour,
    Minute,
    Second,
}
