//! The operators, as data.

use std::sync::Arc;

use lg_types::KeyRange;
use lg_value::{Expr, Kind, Value};
use serde::{Deserialize, Serialize};

use super::{Access, Action, Column, Locked, Plan, Write};
use crate::held::HeldRows;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Op {
    Scan(Scan),
    Held(Held),
    Values {
        columns: Vec<Column>,
        rows: Vec<Vec<Expr>>,
    },
    /// A `generate_series` of integers whose bounds are known, so workers can share it out.
    Series {
        column: Column,
        start: i64,
        step: i64,
        count: u64,
    },
    Filter(Vec<Expr>),
    /// Adds columns.
    Compute(Vec<(Column, Expr)>),
    /// Repeats each row for the items of set-returning functions, which advance in step.
    Expand {
        calls: Vec<(Column, SetCall)>,
        ordinal: Option<Column>,
    },
    Join(Join),
    /// Runs `inner` as a query of its own for each row, whose columns it may read.
    Apply {
        kind: JoinKind,
        inner: Box<Plan>,
    },
    Aggregate(Aggregate),
    Window(Window),
    Sort {
        keys: Vec<SortKey>,
        /// Only this many of the first rows will be read.
        keep: Option<usize>,
    },
    /// A NULL `count` sets no limit.
    Limit {
        offset: Expr,
        count: Expr,
    },
    /// `sources` has, for each input, the expression of each column.
    Union {
        columns: Vec<Column>,
        sources: Vec<Vec<Expr>>,
    },
    Recursive(Recursive),
    /// Moves rows between nodes. The operators from one exchange down to the next are a fragment.
    Exchange(Route),
    Reuse(Reuse),
    Leaders(Leaders),
    /// Leases the rows of some scans beneath it, and tests again those that have changed since they were read.
    #[serde(skip)]
    Lock(Vec<Locked>),
    #[serde(skip)]
    Write(Box<Write>),
}

impl Op {
    /// Before this version, workers know neither [`Reuse`] nor [`Leaders`].
    pub const REUSE_SINCE: lg_types::release::Version = 6;

    /// The column of an item and its array, if it expands only that.
    pub fn unnests(&self) -> Option<(&Column, &Expr)> {
        match self {
            Op::Expand { calls, .. } if let [(item, SetCall::Unnest(array))] = &calls[..] => {
                Some((item, array))
            }
            _ => None,
        }
    }

    /// It is a limit, and not a mere offset.
    pub fn stops_early(&self) -> bool {
        matches!(self, Op::Limit { count, .. } if count.kind != Kind::Const(Value::Null))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan {
    /// Among the statement's tables.
    pub table: usize,
    /// With their positions in the table.
    pub columns: Vec<(Column, usize)>,
    pub filter: Vec<Expr>,
    /// The table's, which only the session reads.
    #[serde(skip)]
    pub indexes: Vec<std::sync::Arc<super::BoundIndex>>,
    /// How the session looks its rows up. Without one, workers read `ranges` of the table.
    #[serde(skip)]
    pub lookup: Option<Access>,
    /// The order that the lookup gives, if other ways to the same rows may be better.
    #[serde(skip)]
    pub contested: Option<Vec<SortKey>>,
    /// Sorted and disjoint. They hold every key that can pass the filter.
    pub ranges: Vec<KeyRange>,
    /// Among the scans whose parts this run has located.
    pub slot: usize,
    /// The joins above whose build keys a row must be among, each with the row's side of those keys.
    pub sieves: Vec<(usize, Vec<Expr>)>,
}

/// Rows that the gateway holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held {
    pub source: Source,
    /// With their positions in `batches`.
    pub columns: Vec<(Column, usize)>,
    #[serde(skip)]
    pub(crate) batches: Option<Arc<HeldRows>>,
}

/// Rows that a plan reads in several places, and computes once. They stay where they were computed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reuse {
    pub number: usize,
    /// With their positions in `sources`.
    pub columns: Vec<(Column, usize)>,
    /// What is kept of its input's rows. Only one of the uses with this number has these, and an input.
    pub sources: Vec<Expr>,
}

/// Passes the first `rows` of each partition, with their peers, and perhaps others too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Leaders {
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    pub rows: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Source {
    System {
        schema: String,
        name: String,
    },
    /// A `WITH` query that must be run only once, by its place among the statement's.
    Shared(usize),
    /// The rows from the last round of the [`Recursive`] with this `table`.
    Working(usize),
    /// The outer values for which a subquery is answered at once.
    Cases,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SetCall {
    /// From a start to a stop by a step.
    Series([Expr; 3]),
    Unnest(Expr),
}

/// The right input is built into a table, and the left probes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    pub kind: JoinKind,
    /// Conditions besides `keys`.
    pub on: Vec<Expr>,
    /// Pairs of left and right that must be equal. Each pair has one Arrow type.
    pub keys: Vec<[Expr; 2]>,
    /// Every node has the whole right input, and its workers share one table.
    pub broadcast: bool,
    /// The number under which scans wait for a summary of the right keys.
    pub sieve: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
    /// The left rows that have a match.
    Semi,
    /// The left rows that have none.
    Anti,
    RightSemi,
    RightAnti,
    /// Every left row, and whether it has a match.
    Mark(Column),
    /// An inner join that may leave out all but each left row's first `rows` partners, by the right column `rank`.
    Best {
        rank: Column,
        rows: usize,
    },
    /// Only for an `Apply`. Its plan is a unit, perhaps a filter, which is its *guard*, and an `Apply` that gives one row.
    /// Every left row, with that row or else with NULLs. The column has its error, as [`lg_value::catch`] gives it.
    Try(Column),
}

impl JoinKind {
    /// Whether the left's and the right's columns are in the result.
    pub fn shows(&self) -> [bool; 2] {
        use JoinKind::*;
        [!matches!(self, RightSemi | RightAnti), !matches!(self, Semi | Anti | Mark(_))]
    }

    /// Whether left and right rows that have no match are in the result.
    pub fn keeps(&self) -> [bool; 2] {
        use JoinKind::*;
        [matches!(self, Left | Full | Anti | Mark(_) | Try(_)), matches!(self, Right | Full | RightAnti)]
    }

    /// Whether some right rows are only known to be in the result once every left row has been seen.
    pub fn tracks_right(&self) -> bool {
        self.keeps()[1] || *self == JoinKind::RightSemi
    }

    /// The same join with its inputs exchanged.
    pub fn swapped(&self) -> Option<JoinKind> {
        use JoinKind::*;
        Some(match self {
            Inner | Full => self.clone(),
            Left => Right,
            Right => Left,
            Semi => RightSemi,
            Anti => RightAnti,
            RightSemi => Semi,
            RightAnti => Anti,
            Mark(_) | Best { .. } | Try(_) => return None,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Aggregate {
    pub keys: Vec<(Column, Expr)>,
    pub calls: Vec<(Column, Call)>,
    /// It may give several rows for a group, since another aggregate merges them.
    pub partial: bool,
}

/// One use of an aggregate function.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub reduce: Reduce,
    pub args: Vec<Expr>,
    pub distinct: bool,
    pub filter: Option<Expr>,
    pub order: Vec<SortKey>,
}

/// The aggregates from which the binder composes the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reduce {
    Count,
    /// A sum of counts, which is 0 and not NULL over no rows.
    Total,
    Sum,
    Min,
    Max,
    /// The first value that is not NULL.
    Any,
    Array,
    /// Text, with a separator. A third argument is the value that the text spells, which `DISTINCT` then compares.
    Concat,
    /// Of sorted values, at a fraction.
    Percentile {
        interpolate: bool,
    },
    /// What a variance needs: see [`lg_value::moments`].
    Moments,
}

impl Call {
    /// Its result lists the rows in the order in which they come.
    pub fn follows_rows(&self) -> bool {
        matches!(self.reduce, Reduce::Array | Reduce::Concat) && self.order.is_empty()
    }

    pub fn new(reduce: Reduce, args: Vec<Expr>) -> Call {
        Call { reduce, args, distinct: false, filter: None, order: Vec::new() }
    }

    /// What combines this call's results over parts of a group, if anything can.
    pub fn merge(&self) -> Option<Reduce> {
        match self.reduce {
            _ if self.distinct || !self.order.is_empty() => None,
            Reduce::Count => Some(Reduce::Total),
            Reduce::Array | Reduce::Concat | Reduce::Percentile { .. } => None,
            own => Some(own),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SortKey {
    pub expr: Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

impl SortKey {
    pub fn ascending(expr: Expr) -> SortKey {
        SortKey { expr, descending: false, nulls_first: false }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Window {
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    pub calls: Vec<(Column, WindowCall)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WindowCall {
    pub function: WindowFunction,
    pub args: Vec<Expr>,
    pub filter: Option<Expr>,
    /// The first and the last row of the frame.
    pub frame: [Edge; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile,
    /// A value, how many rows ahead, and a default.
    Lead,
    Last,
    Nth,
    Reduce(Reduce),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Edge {
    Unbounded,
    Rows(Offset),
    /// In groups of peers.
    Groups(Offset),
    /// The rows whose sort key is `shift`. That reads the row's key as column 0, and the amount as 1.
    Range {
        offset: Offset,
        shift: Expr,
    },
}

/// A distance from the current row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offset {
    pub amount: Expr,
    pub behind: bool,
}

/// `WITH RECURSIVE`. Its input is the first round, and `step` makes each round from the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recursive {
    pub table: usize,
    pub columns: Vec<Column>,
    /// The columns of the input, and those of `step`.
    pub sources: [Vec<Expr>; 2],
    pub step: Box<Plan>,
    pub distinct: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Route {
    /// To the gateway.
    Gather,
    /// To the gateway, which merges the workers' sorted rows.
    Sorted,
    /// To every node that has workers.
    Broadcast,
    /// To the worker that the keys select. With a `grain`, the key is one integer, and those that differ only in
    /// that many low bits stay together.
    Hash { keys: Vec<Expr>, steering: Steering, grain: u32 },
}

/// Where rows go, besides by their hash. The lists are the hashes of join keys that are too common for one worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Steering {
    None,
    /// The probing side keeps them where they are.
    Stay(Vec<u64>),
    /// The building side sends them to every worker.
    Copy(Vec<u64>),
    /// Since version 6: each to a worker of the node that stores its first key.
    Home(std::sync::Arc<super::Homes>),
}

/// Defines the shared and the mutable view of an operator's parts from one description.
macro_rules! parts {
    ($exprs:ident, $defined:ident, $nested:ident, $iter:ident $(, $mut:tt)?) => {
        impl Op {
            pub fn $exprs(&$($mut)? self) -> Vec<&$($mut)? Expr> {
                let mut all = Vec::new();
                match self {
                    Op::Held(_) | Op::Series { .. } | Op::Apply { .. } => {}
                    Op::Exchange(Route::Gather | Route::Sorted | Route::Broadcast) => {}
                    Op::Scan(Scan { filter: exprs, .. })
                    | Op::Filter(exprs)
                    | Op::Reuse(Reuse { sources: exprs, .. })
                    | Op::Exchange(Route::Hash { keys: exprs, .. }) => all.extend(exprs),
                    Op::Values { rows, .. } | Op::Union { sources: rows, .. } => all.extend(rows.$iter().flatten()),
                    Op::Recursive(Recursive { sources, .. }) => all.extend(sources.$iter().flatten()),
                    Op::Compute(columns) => all.extend(columns.$iter().map(|(_, expr)| expr)),
                    Op::Expand { calls, .. } => calls.$iter().for_each(|(_, call)| match call {
                        SetCall::Series(args) => all.extend(args),
                        SetCall::Unnest(array) => all.push(array),
                    }),
                    Op::Join(Join { on, keys, .. }) => all.extend(keys.$iter().flatten().chain(on)),
                    Op::Aggregate(Aggregate { keys, calls, .. }) => {
                        all.extend(keys.$iter().map(|(_, expr)| expr));
                        for (_, Call { args, filter, order, .. }) in calls {
                            all.extend(args.$iter().chain(filter));
                            all.extend(order.$iter().map(|SortKey { expr, .. }| expr));
                        }
                    }
                    Op::Window(Window { partition, order, calls }) => {
                        all.extend(partition.$iter().chain(order.$iter().map(|SortKey { expr, .. }| expr)));
                        for (_, WindowCall { args, filter, frame, .. }) in calls {
                            all.extend(args.$iter().chain(filter));
                            all.extend(frame.$iter().filter_map(|edge| match edge {
                                Edge::Unbounded => None,
                                Edge::Rows(offset) | Edge::Groups(offset) | Edge::Range { offset, .. } => {
                                    Some(&$($mut)? offset.amount)
                                }
                            }));
                        }
                    }
                    Op::Leaders(Leaders { partition, order, .. }) => {
                        all.extend(partition.$iter().chain(order.$iter().map(|SortKey { expr, .. }| expr)))
                    }
                    Op::Sort { keys, .. } => all.extend(keys.$iter().map(|SortKey { expr, .. }| expr)),
                    Op::Limit { offset, count } => all.extend([offset, count]),
                    Op::Lock(locked) => all.extend(locked.$iter().map(|Locked { scan, .. }| scan)),
                    Op::Write(write) => match &$($mut)? write.action {
                        Action::Insert { rows, .. } => all.extend(rows.$iter().flatten()),
                        Action::Update(set) => all.extend(set.$iter().map(|(_, expr)| expr)),
                        Action::Delete => {}
                        Action::Merge { choice, steps, .. } => {
                            let sets = steps.$iter().flat_map(|step| step.set.$iter().flatten());
                            all.extend(sets.map(|(_, expr)| expr).chain([choice]))
                        }
                    },
                }
                all
            }

            /// The columns that it computes or reads itself.
            pub fn $defined(&$($mut)? self) -> Vec<&$($mut)? Column> {
                fn firsts<T>(pairs: &$($mut)? [(Column, T)]) -> impl Iterator<Item = &$($mut)? Column> {
                    pairs.$iter().map(|(column, _)| column)
                }
                match self {
                    Op::Scan(Scan { columns, .. })
                    | Op::Held(Held { columns, .. })
                    | Op::Reuse(Reuse { columns, .. }) => firsts(columns).collect(),
                    Op::Values { columns, .. }
                    | Op::Union { columns, .. }
                    | Op::Recursive(Recursive { columns, .. }) => columns.$iter().collect(),
                    Op::Series { column, .. }
                    | Op::Join(Join { kind: JoinKind::Mark(column), .. })
                    | Op::Apply { kind: JoinKind::Mark(column) | JoinKind::Try(column), .. } => vec![column],
                    Op::Compute(columns) => firsts(columns).collect(),
                    Op::Expand { calls, ordinal } => firsts(calls).chain(ordinal).collect(),
                    Op::Aggregate(Aggregate { keys, calls, .. }) => firsts(keys).chain(firsts(calls)).collect(),
                    Op::Window(Window { calls, .. }) => firsts(calls).collect(),
                    Op::Write(write) => match &$($mut)? write.action {
                        Action::Insert { columns, .. } => firsts(columns).collect(),
                        Action::Update(_) | Action::Delete | Action::Merge { .. } => Vec::new(),
                    },
                    _ => Vec::new(),
                }
            }

            /// The plan that it runs as queries of their own.
            pub fn $nested(&$($mut)? self) -> Option<&$($mut)? Plan> {
                match self {
                    Op::Apply { inner: plan, .. } | Op::Recursive(Recursive { step: plan, .. }) => Some(plan),
                    _ => None,
                }
            }
        }
    };
}

parts!(exprs, defined, nested, iter);
parts!(exprs_mut, defined_mut, nested_mut, iter_mut, mut);
