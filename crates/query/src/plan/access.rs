//! How a scan reaches its rows: the keys, prefixes and ranges of a table or index that its conditions allow.

use lg_catalog::Table;
use lg_types::{Key, KeyRange, Result, Span};
use lg_value::{Env, Expr, Kind, Type, Value, key};
use smallvec::SmallVec;

use super::test::{Form, Test};
use super::{Ids, Scan};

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

/// The keys of a table or of one of its indexes.
#[derive(Clone, Copy)]
struct Keys<'a> {
    scan: &'a Scan,
    /// All of the scan's columns.
    own: &'a Ids,
    columns: &'a [usize],
    unique: bool,
}

pub(super) fn alternatives(expr: &Expr) -> Vec<&Expr> {
    if expr.kind == Kind::Or { expr.args.iter().flat_map(alternatives).collect() } else { vec![expr] }
}

impl Keys<'_> {
    /// Also says whether the path stands for all of `conditions`.
    fn path(&self, mut conditions: Vec<&Expr>) -> (Path, bool) {
        let mut take = |column, wanted: &dyn Fn(&Test) -> bool| {
            let usable =
                |(at, condition)| Some((at, self.scan.test_of(column, condition, self.own).filter(wanted)?));
            let (at, found) = conditions.iter().copied().enumerate().find_map(usable)?;
            conditions.swap_remove(at);
            Some(found)
        };
        let mut path = Path::default();
        for &column in self.columns {
            let fitting_list = |test: &Test| test.form == Form::Listed && path.has_room_for(test);
            let Some(equal) = take(column, &Test::fixes).or_else(|| take(column, &fitting_list)) else {
                path.limits.extend(std::iter::from_fn(|| take(column, &|test| test.form != Form::Listed)));
                break;
            };
            path.equal.push(equal);
        }
        path.whole = self.unique
            && path.equal.len() == self.columns.len()
            && path.equal.iter().all(|test| test.form != Form::Null);
        let exact = conditions.is_empty() && path.limits.iter().all(Test::is_exact);
        (path, exact)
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

    /// A guess from its form alone.
    fn likely_rows(&self) -> f64 {
        let is_vague = |test: &Test| test.form == Form::Null || test.value.ty == Type::Bool;
        let keys: f64 = self.equal.iter().map(|test| test.count().unwrap_or(5) as f64).product();
        keys * match self.reach() {
            Reach::Rows => 1.0,
            Reach::Prefix => {
                let first = if self.equal.iter().all(is_vague) { 400.0 } else { 20.0 };
                first / (self.equal.len() + self.limits.len()) as f64
            }
            Reach::ClosedRange => 50.0,
            Reach::OpenRange => 500.0,
            Reach::Everything => 10_000.0,
        }
    }

    fn reach(&self) -> Reach {
        let has_limit = |upper| self.limits.iter().any(|limit| limit.bounds(upper));
        match (has_limit(false), has_limit(true)) {
            _ if self.whole => Reach::Rows,
            _ if !self.equal.is_empty() => Reach::Prefix,
            (true, true) => Reach::ClosedRange,
            (false, false) => Reach::Everything,
            _ => Reach::OpenRange,
        }
    }

    /// How many leading columns have one value.
    fn fixed(&self) -> usize {
        self.equal.iter().take_while(|test| test.fixes()).count()
    }

    /// The key of a unique index's entry has `suffix` after its columns.
    fn add_spans(&self, env: &dyn Env, suffix: Option<&Value>, spans: &mut Vec<Span>) -> Result<()> {
        let values =
            |tests: &[Test]| tests.iter().map(|test| test.value.eval(env)).collect::<Result<Vec<_>>>();
        let (equal, limits) = (values(&self.equal)?, values(&self.limits)?);
        let mut prefixes = vec![Vec::new()];
        for (test, value) in self.equal.iter().zip(&equal) {
            let choices =
                if test.fixes() { std::slice::from_ref(value) } else { value.as_array().unwrap_or_default() };
            let longer = |prefix: Vec<_>| {
                choices
                    .iter()
                    .filter(|choice| !choice.is_null() || test.form == Form::Null)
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
                range = range.intersect(&limit.range(prefix, value, env.context())?)?;
            }
            Some(Span::Range(range))
        }));
        Ok(())
    }
}

impl Scan {
    pub(super) fn ids(&self) -> Ids {
        self.columns.iter().map(|(column, _)| column.id).collect()
    }

    /// The way along the table's own key, which is the only one that workers can take.
    pub fn by_key(&self, table: &Table) -> Access {
        self.through(table, None)
    }

    /// The way along the index at this position, or else along the table's key.
    pub(super) fn through(&self, table: &Table, index: Option<usize>) -> Access {
        let (columns, unique) = match index.map(|position| &table.indexes[position]) {
            Some(index) => (&index.columns, index.is_unique()),
            None => (&table.key, true),
        };
        Keys { scan: self, own: &self.ids(), columns, unique }.access(index)
    }
}

impl Access {
    /// The values that it compares keys with.
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.paths.iter().flat_map(|path| path.equal.iter().chain(&path.limits)).map(|test| &test.value)
    }

    pub fn reach(&self) -> Reach {
        self.paths.iter().map(Path::reach).max().unwrap_or(Reach::Rows)
    }

    pub fn likely_rows(&self) -> f64 {
        self.paths.iter().map(Path::likely_rows).sum()
    }

    /// It names one key of the table itself.
    pub fn is_one_row(&self) -> bool {
        self.index.is_none() && self.is_one_key()
    }

    /// It names one key of the table or of a unique index.
    pub fn is_one_key(&self) -> bool {
        matches!(&self.paths[..], [path] if path.whole && path.fixed() == path.equal.len())
    }

    /// How many leading columns have one value within each of its spans.
    pub(super) fn fixed_in_span(&self) -> usize {
        if let [path] = &self.paths[..] { path.equal.len() } else { 0 }
    }

    /// Its tests, each with its column among `columns`, unless it has several paths.
    pub(super) fn tests(&self, columns: &[usize]) -> Option<Vec<(usize, &Test)>> {
        let [Path { equal, limits, .. }] = &self.paths[..] else { return None };
        let limits = limits.iter().map(|limit| (columns[equal.len()], limit));
        Some(columns.iter().copied().zip(equal).chain(limits).collect())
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
