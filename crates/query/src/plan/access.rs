//! How a scan reaches its rows: the keys, prefixes and ranges of a table or index that its conditions allow.

use std::cmp::Reverse;

use lg_catalog::{Index, Table};
use lg_types::{Key, KeyRange, Result, Span};
use lg_value::{Comparison, Env, Expr, Kind, Value, key};
use smallvec::SmallVec;

use super::{Ids, Scan, expr};

/// A query plans each range on its own, and each further `IN` list multiplies the keys of the first.
const MAX_RANGES: usize = 32;

/// Its values are expressions that read nothing of the scanned row, so one choice serves every execution.
#[derive(Clone, Debug)]
pub struct Access {
    /// The position of the index that `paths` run through, unless they run through the table itself.
    pub index: Option<usize>,
    /// Between them they reach every row that passes the conditions.
    paths: Vec<Path>,
    /// They reach no other row.
    pub exact: bool,
    pub reverse: bool,
}

/// Equalities on some leading columns, then limits on the next.
#[derive(Clone, Debug, Default)]
struct Path {
    equal: Vec<Test>,
    limits: Vec<Test>,
    /// Every column of a unique key is given.
    whole: bool,
}

/// `column op value`, or `column = ANY (value)`.
#[derive(Clone, Debug)]
struct Test {
    op: Comparison,
    value: Expr,
    listed: bool,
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

/// What the operators above a scan ask of it.
#[derive(Clone, Default)]
pub struct Demand {
    /// Positions of the columns that the rows must be sorted by, all in one direction.
    pub order: Vec<usize>,
    pub descending: bool,
    /// They stop after some number of rows.
    pub limited: bool,
}

/// The keys of a table or of one of its indexes.
#[derive(Clone, Copy)]
struct Keys<'a> {
    scan: &'a Scan,
    /// All of the scan's columns.
    own: &'a Ids,
    columns: &'a [usize],
    unique: bool,
}

impl Test {
    /// How many values it allows, if that is known.
    fn count(&self) -> Option<usize> {
        match &self.value.kind {
            _ if !self.listed => Some(1),
            Kind::List => Some(self.value.args.len()),
            _ => Some(expr::as_constant(&self.value)?.as_array()?.len()),
        }
    }
}

fn alternatives(expr: &Expr) -> Vec<&Expr> {
    if expr.kind == Kind::Or { expr.args.iter().flat_map(alternatives).collect() } else { vec![expr] }
}

impl Keys<'_> {
    fn test_of(&self, position: usize, condition: &Expr) -> Option<Test> {
        let (column, _) = self.scan.columns.iter().find(|(_, own)| *own == position)?;
        let [left, right] = &condition.args[..] else { return None };
        let fits = |tested: &Expr, value: &Expr| {
            expr::as_column(tested) == Some(column.id)
                && !expr::reads(value, self.own)
                && !expr::is_volatile(value)
        };
        let (op, value, listed) = match condition.kind {
            Kind::Compare(op) if fits(left, right) => (op, right, false),
            Kind::Compare(op) if fits(right, left) => (op.flip(), left, false),
            Kind::Quantified { op: op @ Comparison::Eq, any: true } if fits(left, right) => (op, right, true),
            _ => return None,
        };
        (op != Comparison::Ne).then(|| Test { op, value: value.clone(), listed })
    }

    /// Also says whether the path stands for all of `conditions`.
    fn path(&self, mut conditions: Vec<&Expr>) -> (Path, bool) {
        let mut take = |column, wanted: &dyn Fn(&Test) -> bool| {
            let usable = |(at, condition)| Some((at, self.test_of(column, condition).filter(wanted)?));
            let (at, found) = conditions.iter().copied().enumerate().find_map(usable)?;
            conditions.swap_remove(at);
            Some(found)
        };
        let mut path = Path::default();
        for &column in self.columns {
            let single = take(column, &|test| test.op == Comparison::Eq && !test.listed);
            let Some(equal) = single.or_else(|| take(column, &|test| test.listed && path.has_room_for(test)))
            else {
                path.limits.extend(std::iter::from_fn(|| take(column, &|test| !test.listed)));
                break;
            };
            path.equal.push(equal);
        }
        path.whole = self.unique && path.equal.len() == self.columns.len();
        (path, conditions.is_empty())
    }

    /// One path, or one for each side of an `OR` if that reaches less.
    fn access(&self, index: Option<usize>) -> Access {
        let conditions: Vec<_> = self.scan.filter.iter().flat_map(Expr::conjuncts).collect();
        let (single, exact) = self.path(conditions.clone());
        if let Some(at) = conditions.iter().position(|condition| condition.kind == Kind::Or) {
            let side = |side: &Expr| {
                self.path([&side.conjuncts(), &conditions[..at], &conditions[at + 1..]].concat())
            };
            let (paths, exact): (Vec<_>, Vec<_>) = alternatives(conditions[at]).into_iter().map(side).unzip();
            if paths.iter().all(|path| path.reach() < single.reach()) {
                return Access { index, paths, exact: !exact.contains(&false), reverse: false };
            }
        }
        Access { index, paths: vec![single], exact, reverse: false }
    }
}

impl Path {
    fn has_room_for(&self, list: &Test) -> bool {
        let mut counts = self.equal.iter().chain([list]).map(Test::count);
        self.fixed() == self.equal.len()
            || counts
                .try_fold(1, |keys: usize, count| keys.checked_mul(count?))
                .is_some_and(|keys| keys <= MAX_RANGES)
    }

    fn has_limit(&self, ops: [Comparison; 2]) -> bool {
        self.limits.iter().any(|limit| ops.contains(&limit.op))
    }

    fn reach(&self) -> Reach {
        use Comparison::*;
        match (self.has_limit([Gt, Ge]), self.has_limit([Lt, Le])) {
            _ if self.whole => Reach::Rows,
            _ if !self.equal.is_empty() => Reach::Prefix,
            (true, true) => Reach::ClosedRange,
            (false, false) => Reach::Everything,
            _ => Reach::OpenRange,
        }
    }

    /// How many leading columns have one value.
    fn fixed(&self) -> usize {
        self.equal.iter().take_while(|test| !test.listed).count()
    }

    /// The key of a unique index's entry has `suffix` after its columns.
    fn add_spans(&self, env: &dyn Env, suffix: Option<&Value>, spans: &mut Vec<Span>) -> Result<()> {
        let values =
            |tests: &[Test]| tests.iter().map(|test| test.value.eval(env)).collect::<Result<Vec<_>>>();
        let (equal, limits) = (values(&self.equal)?, values(&self.limits)?);
        let mut prefixes = vec![Vec::new()];
        for (test, value) in self.equal.iter().zip(&equal) {
            let choices =
                if test.listed { value.as_array().unwrap_or_default() } else { std::slice::from_ref(value) };
            let longer = |prefix: Vec<_>| {
                choices
                    .iter()
                    .filter(|choice| !choice.is_null())
                    .map(move |choice| [&prefix[..], &[choice]].concat())
            };
            prefixes = prefixes.into_iter().flat_map(longer).collect();
        }
        spans.extend(prefixes.iter().filter_map(|prefix| {
            let with = |last| key::encode(prefix.iter().copied().chain(last));
            if self.whole {
                return Some(Span::Key(with(suffix)));
            }
            let mut range = KeyRange::with_prefix(with(None));
            for (limit, value) in self.limits.iter().zip(&limits) {
                range = range.intersect(&passing(prefix, limit.op, value)?)?;
            }
            Some(Span::Range(range))
        }));
        Ok(())
    }
}

/// Of the keys that start with `prefix`, this range has just those whose next column passes a test other than `<>`.
pub fn passing(prefix: &[&Value], op: Comparison, value: &Value) -> Option<KeyRange> {
    let with = |last| key::encode(prefix.iter().copied().chain([last]));
    let equal = KeyRange::with_prefix(with(value));
    // NULL sorts last, and passes no comparison.
    let upwards = |start| KeyRange { start, end: Some(with(&Value::Null)) };
    Some(match op {
        _ if value.is_null() => return None,
        Comparison::Eq => equal,
        Comparison::Ne => KeyRange::default(),
        Comparison::Lt => KeyRange { end: Some(equal.start), ..KeyRange::default() },
        Comparison::Le => KeyRange { end: equal.end, ..KeyRange::default() },
        Comparison::Gt => upwards(equal.end?),
        Comparison::Ge => upwards(equal.start),
    })
}

impl Scan {
    fn ids(&self) -> Ids {
        self.columns.iter().map(|(column, _)| column.id).collect()
    }

    /// The way along the table's own key, which is the only one that workers can take.
    pub fn by_key(&self, table: &Table) -> Access {
        Keys { scan: self, own: &self.ids(), columns: &table.key, unique: true }.access(None)
    }

    /// The best way to look its rows up, unless a parallel scan would do better.
    pub fn best_lookup(
        &self,
        table: &Table,
        demand: &Demand,
        usable: impl Fn(&Index) -> bool,
    ) -> Option<Access> {
        let own = &self.ids();
        let indexes = table.indexes.iter().enumerate().filter(|(_, index)| usable(index));
        let indexes = indexes.map(|(position, index)| (Some(position), &index.columns, index.is_unique()));
        let candidates =
            [(None, &table.key, true)].into_iter().chain(indexes).filter_map(|(index, columns, unique)| {
                let access = Keys { scan: self, own, columns, unique }.access(index);
                let (reach, exact) = (access.reach(), access.exact);
                let fixed = &columns[..if let [path] = &access.paths[..] { path.fixed() } else { 0 }];
                let ties = if unique { &[] } else { &table.key[..] };
                let given = columns.iter().chain(ties).filter(|column| !fixed.contains(column));
                let mut wanted = demand.order.iter().filter(|column| !fixed.contains(column));
                // A key that has run out leaves no ties, unless it is an index that may hold many NULLs.
                let settles = index.is_none() || !unique || reach == Reach::Rows;
                let ordered = given.zip(wanted.by_ref()).all(|(given, wanted)| given == wanted)
                    && (settles || wanted.next().is_none());
                let stops_early = demand.limited && (exact || !demand.order.is_empty());
                let worthwhile = reach <= Reach::ClosedRange || stops_early || exact && index.is_none();
                (ordered && worthwhile).then_some(Access { reverse: demand.descending, ..access })
            });
        candidates.min_by_key(|access| {
            let prefix = if access.reach() == Reach::Prefix { access.paths[0].equal.len() } else { 0 };
            (access.reach(), Reverse(prefix), access.index)
        })
    }
}

impl Access {
    pub fn reach(&self) -> Reach {
        self.paths.iter().map(Path::reach).max().unwrap_or(Reach::Rows)
    }

    /// It names one key of the table itself.
    pub fn is_one_row(&self) -> bool {
        self.index.is_none()
            && matches!(&self.paths[..], [path] if path.whole && path.fixed() == path.equal.len())
    }

    /// The key of an access that [`is_one_row`](Access::is_one_row), unless a part of it is NULL.
    pub fn key(&self, env: &dyn Env) -> Result<Option<Key>> {
        let mut parts = SmallVec::<[Value; 2]>::new();
        for part in &self.paths[0].equal {
            parts.push(part.value.eval(env)?);
        }
        Ok((!parts.iter().any(Value::is_null)).then(|| key::encode(&parts)))
    }

    /// They come in any order, and may overlap.
    pub fn spans(&self, env: &dyn Env) -> Result<Vec<Span>> {
        let (mut spans, suffix) = (Vec::with_capacity(1), self.index.map(|_| &Value::Null));
        self.paths.iter().try_for_each(|path| path.add_spans(env, suffix, &mut spans))?;
        Ok(spans)
    }

    /// A few sorted and disjoint ranges that hold all of its spans. A value that cannot be computed narrows
    /// nothing, and is left to fail if a row meets it.
    pub fn ranges(&self, env: &dyn Env) -> Vec<KeyRange> {
        let Ok(spans) = self.spans(env) else { return vec![KeyRange::default()] };
        let mut ranges: Vec<_> = spans.iter().map(Span::to_range).collect();
        let too_many = ranges.len() > MAX_RANGES;
        ranges.sort_by(|a, b| a.start.cmp(&b.start));
        ranges.dedup_by(|next, kept| {
            let joins = too_many || kept.overlaps(next);
            if joins && !kept.covers(next) {
                kept.end = next.end.take();
            }
            joins
        });
        ranges
    }
}
