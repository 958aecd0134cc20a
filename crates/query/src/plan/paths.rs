//! From any conditions to the stretches of a key that hold all rows which pass them (journal/key-ranges.md).
//!
//! The conditions are multiplied out into alternatives, or *paths*, each a list of tests for each part of the key. That
//! is done once for a plan. Each execution computes the tests' values, intersects them, and strings the parts together.

use std::sync::Arc;

use lg_types::{HashSet, Key, KeyRange, Result, Span};
use lg_value::key::{self, Order};
use lg_value::{Comparison, Env, Expr, Kind, Type, Value};
use smallvec::SmallVec;

use super::test::{Form, Test};
use super::values::{Interval, ValueSet};
use super::{Ids, Reach, SortKey, expr};

/// Lists and `OR`s are multiplied until they make so many keys or tests, or else so many times their own size.
const MAX_PRODUCT: usize = 1024;
const MAX_GROWTH: usize = 8;
/// What a list of unknown length counts as when its test is repeated.
const LONG_LIST: usize = 64;

/// The keys of a table or of one of its indexes.
#[derive(Clone, Copy)]
pub(super) struct Keys<'a> {
    pub parts: &'a [SortKey],
    /// From this part on they are those of the row's key, which an index's entry holds as one value.
    pub ties: usize,
    /// All columns of the scanned row.
    pub own: &'a Ids,
    pub is_unique: bool,
    /// Lists are multiplied however many keys that may make.
    pub multiplies: bool,
}

/// Between them they reach every row that passes the conditions.
#[derive(Clone, Debug)]
pub(super) struct Paths {
    pub all: Vec<Path>,
    /// The places of the conditions that such a row may yet fail.
    pub unserved: Vec<usize>,
}

/// Equalities or lists on some leading parts, then any tests of the next. Those of later parts only trim its ends.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Path {
    pub parts: Vec<Part>,
    /// How many leading parts have their values named.
    pub named: usize,
    /// That is all parts of a unique key.
    pub is_whole: bool,
    /// The next part would make too many spans, so each reaches from its least value to its greatest.
    pub is_coarse: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Part {
    pub tests: Vec<Arc<Test>>,
    order: Order,
    /// Its place in the row's key, if it is among an entry's [`Keys::ties`].
    tie: Option<usize>,
}

/// A test, with the places of its part and of the condition that it came from.
#[derive(Clone)]
struct Term {
    test: Arc<Test>,
    part: usize,
    condition: usize,
}

/// A row must pass all terms of any one.
type Alternatives = Vec<Vec<Term>>;

fn weight<'a>(terms: impl Iterator<Item = &'a Term>) -> usize {
    terms.map(|term| term.test.count().map_or(LONG_LIST, |count| count.max(1))).sum()
}

impl Keys<'_> {
    pub fn paths(&self, conditions: &[&Expr]) -> Paths {
        let mut unserved = Vec::new();
        let of =
            |(place, condition): (usize, &&Expr)| self.alternatives(condition, true, place, &mut unserved);
        let factors: Vec<_> = conditions.iter().enumerate().map(of).collect();
        let mut plain = Paths { all: Vec::new(), unserved: unserved.clone() };
        plain.unserved.extend((0..factors.len()).filter(|&place| factors[place].len() > 1));
        self.add_path(factors.iter().filter(|own| own.len() == 1).flatten().flatten().collect(), &mut plain);
        if plain.all[0].is_whole || factors.iter().all(|own| own.len() == 1) {
            return plain;
        }
        let alternatives = multiplied(factors, &mut unserved);
        let mut paths = Paths { all: Vec::new(), unserved };
        alternatives.iter().for_each(|terms| self.add_path(terms.iter().collect(), &mut paths));
        paths.all.dedup();
        paths.unserved.sort_unstable();
        paths.unserved.dedup();
        if paths.all.contains(&plain.all[0]) { plain } else { paths }
    }

    /// What a row must pass for `condition` to have this `truth`.
    fn alternatives(
        &self,
        condition: &Expr,
        truth: bool,
        place: usize,
        unserved: &mut Vec<usize>,
    ) -> Alternatives {
        let term = |(part, key): (usize, &SortKey)| {
            Some(Term {
                test: Test::of(condition, truth, &key.expr, self.own)?.into(),
                part,
                condition: place,
            })
        };
        if let Some(term) = self.parts.iter().enumerate().find_map(term) {
            return vec![vec![term]];
        }
        let mut inner = |condition, truth| self.alternatives(condition, truth, place, unserved);
        match (&condition.kind, &condition.args[..]) {
            _ if truth && let Some(test) = expr::without_passing_failures(condition) => {
                return inner(test, true);
            }
            (Kind::Not, [negated]) => return inner(negated, !truth),
            (Kind::Compare(Comparison::Eq), [tested, Expr { kind: Kind::Const(Value::Bool(given)), .. }]) => {
                return inner(tested, *given == truth);
            }
            (Kind::Distinct, [tested, Expr { kind: Kind::Const(Value::Bool(given)), .. }]) if !truth => {
                return inner(tested, *given);
            }
            (Kind::And | Kind::Or, sides) => {
                let sides: Vec<_> = sides.iter().map(|side| inner(side, truth)).collect();
                if (condition.kind == Kind::And) == truth {
                    return multiplied(sides, unserved);
                } else if sides.iter().flatten().all(|terms| !terms.is_empty()) {
                    return sides.into_iter().flatten().collect();
                }
            }
            _ => {}
        }
        unserved.push(place);
        vec![Vec::new()]
    }

    fn add_path(&self, mut terms: Vec<&Term>, Paths { all, unserved }: &mut Paths) {
        terms.sort_by_key(|term| {
            (term.part, !term.test.lists(), term.test.form == Form::Same, !term.test.fixes())
        });
        let (mut path, mut counts) = (Path::default(), SmallVec::<[usize; 4]>::new());
        let mut used = SmallVec::<[&[&Term]; 4]>::new();
        for (place, own) in terms.chunk_by(|a, b| a.part == b.part).enumerate() {
            if own[0].part == place && path.named == place {
                counts.push(pieces(own));
                path.is_coarse = !self.multiplies && !is_modest(&counts);
                path.named += usize::from(own[0].test.lists() && !path.is_coarse);
            }
            let is_served = own[0].part < counts.len() && !path.is_coarse;
            unserved.extend(
                own.iter().filter(|term| !is_served || !term.test.is_exact()).map(|term| term.condition),
            );
            used.extend((own[0].part == place).then_some(own));
        }
        path.is_whole = self.is_unique
            && path.named == self.parts.len()
            && used.iter().all(|own| own[0].test.rejects_null());
        for (own, key) in used.into_iter().zip(self.parts) {
            // A statement leases the whole keys that it names, whatever else it asks of them.
            let (kept, left) = own.split_at(if path.is_whole { 1 } else { own.len() });
            unserved.extend(left.iter().map(|term| term.condition));
            path.parts.push(Part {
                tests: kept.iter().map(|term| term.test.clone()).collect(),
                order: key.order(),
                tie: path.parts.len().checked_sub(self.ties),
            });
        }
        all.push(path);
    }
}

/// Into how many intervals at most the tests of one part cut it.
fn pieces(terms: &[&Term]) -> usize {
    let count = |term: &&Term| term.test.count().unwrap_or(usize::MAX);
    if terms[0].test.lists() {
        count(&terms[0])
    } else {
        terms.iter().map(count).fold(1, usize::saturating_add)
    }
}

/// Whether the product of `counts` is small, or not much more than the largest.
fn is_modest(counts: &[usize]) -> bool {
    let mut sorted = SmallVec::<[usize; 4]>::from_slice(counts);
    sorted.sort_unstable();
    let product = |counts: &[usize]| counts.iter().copied().fold(1, usize::saturating_mul);
    product(&sorted) <= MAX_PRODUCT || product(&sorted[..sorted.len() - 1]) <= MAX_GROWTH
}

/// The alternatives for passing all `factors`, apart from those that would make too many.
fn multiplied(mut factors: Vec<Alternatives>, unserved: &mut Vec<usize>) -> Alternatives {
    // Factors may be products themselves. Counting their copies would let each level of nesting multiply the bound.
    let mut seen = HashSet::default();
    let written = factors.iter().flatten().flatten().filter(|term| seen.insert(Arc::as_ptr(&term.test)));
    let most = MAX_PRODUCT.max(MAX_GROWTH * weight(written));
    factors.sort_by_key(Vec::len);
    let (mut all, mut total) = (vec![Vec::new()], 0);
    for factor in factors {
        let next_total = total * factor.len() + weight(factor.iter().flatten()) * all.len();
        match &factor[..] {
            _ if next_total > most => {
                unserved.extend(factor.iter().flatten().map(|term| term.condition).take(1));
                continue;
            }
            [only] => all.iter_mut().for_each(|terms| terms.extend_from_slice(only)),
            _ => {
                all = all.iter().flat_map(|own| factor.iter().map(|more| [&own[..], more].concat())).collect()
            }
        }
        total = next_total;
    }
    all
}

fn joined(prefix: &[u8], rest: &[u8]) -> Key {
    let mut bytes = SmallVec::<[u8; 64]>::from_slice(prefix);
    bytes.extend_from_slice(rest);
    bytes[..].into()
}

/// Where the keys begin and end whose parts lie in `first` and then in each of `later`, if there can be any.
fn ends(first: &Interval, later: &[ValueSet]) -> Option<[Key; 2]> {
    let [next, rest @ ..] = later else { return Some([first.start.clone(), first.end.clone()]) };
    let [start, end] = ends(&next.hull()?, rest)?;
    Some([
        if first.has_first { joined(&first.start, &start) } else { first.start.clone() },
        first.last.as_ref().map_or_else(|| first.end.clone(), |last| joined(last, &end)),
    ])
}

impl Part {
    pub fn values(&self, env: &dyn Env) -> Result<ValueSet> {
        let first = self.tests[0].values(self.order, env)?;
        let all = self.tests[1..]
            .iter()
            .try_fold(first, |all, test| test.values(self.order, env).map(|own| all.intersect(&own)))?;
        Ok(match self.tie {
            Some(place) => all.respelt(|bytes| key::within_bytes(bytes, place == 0)),
            None => all,
        })
    }
}

impl Path {
    pub fn tests(&self) -> impl Iterator<Item = &Test> {
        self.parts.iter().flat_map(|part| &part.tests).map(Arc::as_ref)
    }

    /// For each of the `named` parts, the test that names its values.
    pub fn naming_tests(&self) -> impl Iterator<Item = &Test> {
        self.parts[..self.named].iter().map(|part| &*part.tests[0])
    }

    fn limits(&self) -> &[Arc<Test>] {
        self.parts.get(self.named).map_or(&[], |part| &part.tests)
    }

    pub fn reach(&self) -> Reach {
        let has_limit = |upper| self.limits().iter().any(|limit| limit.bounds(upper));
        match (has_limit(false), has_limit(true)) {
            _ if self.is_whole => Reach::Rows,
            _ if self.named > 0 => Reach::Prefix,
            (true, true) => Reach::ClosedRange,
            (false, false) => Reach::Everything,
            _ => Reach::OpenRange,
        }
    }

    /// A guess from its form alone.
    pub fn likely_rows(&self) -> f64 {
        let is_vague = |test: &Test| test.form == Form::Same || test.value.ty == Type::Bool;
        let keys: f64 = self.naming_tests().map(|test| test.count().unwrap_or(5) as f64).product();
        keys * match self.reach() {
            Reach::Rows => 1.0,
            Reach::Prefix => {
                let first = if self.naming_tests().all(is_vague) { 400.0 } else { 20.0 };
                first / (self.named + self.limits().len()) as f64
            }
            Reach::ClosedRange => 50.0,
            Reach::OpenRange => 500.0,
            Reach::Everything => 10_000.0,
        }
    }

    /// A whole key ends with `suffix`. Says whether `spans` had room for them, as it may have `most`.
    pub fn add_spans(
        &self,
        env: &dyn Env,
        suffix: &[u8],
        most: usize,
        spans: &mut Vec<Span>,
    ) -> Result<bool> {
        let sets = self.parts.iter().map(|part| part.values(env)).collect::<Result<SmallVec<[_; 2]>>>()?;
        let (named, rest) = sets.split_at(self.named);
        let hull = rest.first().filter(|_| self.is_coarse).map(ValueSet::hull);
        let intervals = hull.as_ref().map(Option::as_slice).or(rest.first().map(|set| &set.0[..]));
        let counts = named.iter().map(|set| set.0.len()).chain(intervals.map(<[_]>::len));
        match counts.fold(1, usize::saturating_mul) {
            0 => return Ok(true),
            count if count > most - spans.len() => return Ok(false),
            _ => lg_memory::check()?,
        }
        let mut prefixes = SmallVec::from_buf([Key::default()]);
        for set in named {
            let longer = |prefix: Key| set.0.iter().map(move |value| joined(&prefix, &value.start));
            prefixes = prefixes.into_iter().flat_map(longer).collect();
        }
        for prefix in prefixes {
            match intervals {
                _ if self.is_whole => spans.push(Span::Key(joined(&prefix, suffix))),
                None => spans.push(Span::Range(KeyRange::with_prefix(prefix))),
                Some(intervals) => spans.extend(intervals.iter().filter_map(|interval| {
                    let [start, end] = ends(interval, &rest[1..])?.map(|own| joined(&prefix, &own));
                    Some(Span::Range(KeyRange { start, end: Some(end) }))
                })),
            }
        }
        Ok(true)
    }
}
