//! Turns a condition into the keys, prefixes and ranges of a table or index that it can hold for.

use std::cmp::Reverse;

use lg_types::{Key, KeyRange, Result, Span};
use lg_value::{Comparison, Env, Expr, Kind, Value, key};
use smallvec::SmallVec;

use super::{Lookup, Stored};

/// Equalities on some leading columns, then limits on the next.
#[derive(Clone, Default)]
pub struct Path {
    equal: Vec<Expr>,
    /// This one of `equal` is an array of alternatives.
    listed: Option<usize>,
    /// Each with whether it is inclusive.
    low: Option<(Expr, bool)>,
    high: Option<(Expr, bool)>,
    /// Every column of a unique key is given.
    whole: bool,
}

/// How few rows a path is likely to reach, fewest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    Rows,
    Prefix,
    ClosedRange,
    OpenRange,
    Everything,
}

impl Reach {
    pub fn name(self) -> &'static str {
        ["by key", "by prefix", "by range", "from or up to a key", "in key order"][self as usize]
    }
}

/// `ORDER BY` some columns, all in one direction.
#[derive(Default)]
pub struct Order {
    pub columns: Vec<usize>,
    pub descending: bool,
}

/// `column op value`, or `column = ANY (value)`.
struct Condition<'a> {
    op: Comparison,
    value: &'a Expr,
    listed: bool,
}

fn condition_on(column: usize, expr: &Expr) -> Option<Condition<'_>> {
    let [left, right] = &expr.args[..] else { return None };
    let fits = |own: &Expr, value: &Expr| own.kind == Kind::Column(column) && value.is_stable();
    match expr.kind {
        Kind::Compare(op) if fits(left, right) => Some(Condition { op, value: right, listed: false }),
        Kind::Compare(op) if fits(right, left) => {
            Some(Condition { op: op.flip(), value: left, listed: false })
        }
        Kind::Quantified { op: op @ Comparison::Eq, any: true } if fits(left, right) => {
            Some(Condition { op, value: right, listed: true })
        }
        _ => None,
    }
}

fn alternatives(expr: &Expr) -> Vec<&Expr> {
    if expr.kind == Kind::Or { expr.args.iter().flat_map(alternatives).collect() } else { vec![expr] }
}

impl Path {
    /// Also says whether the path stands for all of `conjuncts`.
    fn along(columns: &[usize], unique: bool, mut conjuncts: Vec<&Expr>) -> (Path, bool) {
        let mut take = |column, wanted: &dyn Fn(&Condition) -> bool| {
            let usable = |(at, expr)| Some((at, condition_on(column, expr).filter(wanted)?));
            let (at, found) = conjuncts.iter().copied().enumerate().find_map(usable)?;
            conjuncts.swap_remove(at);
            Some((found.value.clone(), matches!(found.op, Comparison::Ge | Comparison::Le)))
        };
        let mut path = Path::default();
        for &column in columns {
            if let Some((value, _)) = take(column, &|own| own.op == Comparison::Eq && !own.listed) {
                path.equal.push(value);
            } else if let Some((values, _)) = take(column, &|own| own.listed && path.listed.is_none()) {
                path.listed = Some(path.equal.len());
                path.equal.push(values);
            } else {
                path.low = take(column, &|own| matches!(own.op, Comparison::Gt | Comparison::Ge));
                path.high = take(column, &|own| matches!(own.op, Comparison::Lt | Comparison::Le));
                break;
            }
        }
        path.whole = unique && path.equal.len() == columns.len();
        (path, conjuncts.is_empty())
    }

    /// One path, or one for each side of an `OR` if that reaches less.
    fn all_along(columns: &[usize], unique: bool, conjuncts: &[&Expr]) -> (Vec<Path>, bool) {
        let (single, exact) = Path::along(columns, unique, conjuncts.to_vec());
        if let Some(at) = conjuncts.iter().position(|expr| expr.kind == Kind::Or) {
            let side = |side: &Expr| {
                Path::along(
                    columns,
                    unique,
                    [&side.conjuncts(), &conjuncts[..at], &conjuncts[at + 1..]].concat(),
                )
            };
            let (paths, exact): (Vec<_>, Vec<_>) = alternatives(conjuncts[at]).into_iter().map(side).unzip();
            if paths.iter().all(|path| path.reach() < single.reach()) {
                return (paths, !exact.contains(&false));
            }
        }
        (vec![single], exact)
    }

    fn reach(&self) -> Reach {
        match (&self.low, &self.high) {
            _ if self.whole => Reach::Rows,
            _ if !self.equal.is_empty() => Reach::Prefix,
            (Some(_), Some(_)) => Reach::ClosedRange,
            (None, None) => Reach::Everything,
            _ => Reach::OpenRange,
        }
    }

    /// How many leading columns have one value.
    fn fixed(&self) -> usize {
        self.listed.unwrap_or(self.equal.len())
    }

    /// The key of a unique index's entry has `suffix` after its columns.
    fn add_spans(&self, env: &dyn Env, suffix: Option<&Value>, spans: &mut Vec<Span>) -> Result<()> {
        let mut prefix = self.equal.iter().map(|value| value.eval(env)).collect::<Result<Vec<_>>>()?;
        let limit = |limit: &Option<(Expr, bool)>| {
            limit
                .as_ref()
                .map(|(value, inclusive)| value.eval(env).map(|value| (value, *inclusive)))
                .transpose()
        };
        let (low, high) = (limit(&self.low)?, limit(&self.high)?);
        let mut add = |prefix: &[Value]| {
            if prefix.iter().chain(low.iter().chain(&high).map(|(value, _)| value)).any(Value::is_null) {
                return;
            }
            let with = |last: Option<&Value>| key::encode(prefix.iter().chain(last));
            // No encoding is all 0xff, so a prefix always has an end.
            let edge = |value, after: bool| -> Key {
                if after {
                    KeyRange::with_prefix(with(Some(value))).end.unwrap_or_default()
                } else {
                    with(Some(value))
                }
            };
            spans.push(match (&low, &high) {
                _ if self.whole => Span::Key(with(suffix)),
                (None, None) => Span::Range(KeyRange::with_prefix(with(None))),
                _ => Span::Range(KeyRange {
                    start: low
                        .as_ref()
                        .map_or_else(|| with(None), |(value, inclusive)| edge(value, !inclusive)),
                    // NULL sorts last, and passes no comparison.
                    end: Some(high.as_ref().map_or_else(
                        || edge(&Value::Null, false),
                        |(value, inclusive)| edge(value, *inclusive),
                    )),
                }),
            });
        };
        let Some(listed) = self.listed else {
            add(&prefix);
            return Ok(());
        };
        if let Value::Array(items) = std::mem::replace(&mut prefix[listed], Value::Null) {
            for item in items {
                prefix[listed] = item;
                add(&prefix);
            }
        }
        Ok(())
    }
}

impl Lookup {
    /// The best way to the rows that pass `filter`, in `order`. `None` if a parallel scan would do better.
    /// With `limited`, the statement stops after some number of rows.
    pub fn choose(stored: &Stored, filter: Option<&Expr>, order: &Order, limited: bool) -> Option<Lookup> {
        let (table, conjuncts) = (&stored.table, filter.map_or_else(Vec::new, Expr::conjuncts));
        let indexes = table.indexes.iter().enumerate();
        let indexes = indexes.map(|(position, index)| (Some(position), &index.columns, index.is_unique()));
        let candidates =
            [(None, &table.key, true)].into_iter().chain(indexes).filter_map(|(index, columns, unique)| {
                let (paths, exact) = Path::all_along(columns, unique, &conjuncts);
                let reach = paths.iter().map(Path::reach).max()?;
                let fixed = &columns[..if let [path] = &paths[..] { path.fixed() } else { 0 }];
                let ties = if index.is_some() && !unique { &table.key[..] } else { &[] };
                let given = columns.iter().chain(ties).filter(|column| !fixed.contains(column));
                let mut wanted = order.columns.iter().filter(|column| !fixed.contains(column));
                // A key that has run out leaves no ties, unless it is an index that may hold many NULLs.
                let settles = index.is_none() || !unique || reach == Reach::Rows;
                let ordered = given.zip(wanted.by_ref()).all(|(given, wanted)| given == wanted)
                    && (settles || wanted.next().is_none());
                let stops_early = limited && (exact || !order.columns.is_empty());
                let worthwhile = reach <= Reach::ClosedRange || stops_early || exact && index.is_none();
                let rank =
                    (reach, Reverse(paths[0].equal.len() * usize::from(reach == Reach::Prefix)), index);
                (ordered && worthwhile).then_some((rank, paths, exact))
            });
        let ((.., index), paths, exact) = candidates.min_by_key(|(rank, ..)| *rank)?;
        let (condition, filter) = (filter.cloned(), filter.filter(|_| !exact).cloned());
        Some(Lookup { stored: stored.clone(), index, paths, filter, condition, reverse: order.descending })
    }

    pub fn reach(&self) -> Reach {
        self.paths.iter().map(Path::reach).max().unwrap_or(Reach::Rows)
    }

    /// It names one key of the table itself.
    pub fn is_one_row(&self) -> bool {
        self.index.is_none() && matches!(&self.paths[..], [Path { whole: true, listed: None, .. }])
    }

    /// The key of a lookup that [`is_one_row`](Lookup::is_one_row), unless a part of it is NULL.
    pub fn key(&self, env: &dyn Env) -> Result<Option<Key>> {
        let mut parts = SmallVec::<[Value; 2]>::new();
        for part in &self.paths[0].equal {
            parts.push(part.eval(env)?);
        }
        Ok((!parts.iter().any(Value::is_null)).then(|| key::encode(&parts)))
    }

    pub fn spans(&self, env: &dyn Env) -> Result<Vec<Span>> {
        let (mut spans, suffix) = (Vec::with_capacity(1), self.index.map(|_| &Value::Null));
        self.paths.iter().try_for_each(|path| path.add_spans(env, suffix, &mut spans))?;
        Ok(spans)
    }
}
