//! How a scan reaches its rows: the keys, prefixes and ranges of a table or index that its conditions allow.

use std::sync::Arc;

use lg_types::{Error, Key, KeyRange, Result, Span};
use lg_value::{Env, Expr, Value, key};
use smallvec::SmallVec;

use super::BoundIndex;
use super::implication::Proviso;
use super::paths::Path;
use super::test::Test;

/// A query plans each range on its own.
const MAX_RANGES: usize = 32;

/// Its values are expressions that read nothing of the scanned row, so one choice serves every execution.
#[derive(Clone, Debug)]
pub struct Access {
    /// The index that `paths` run through, unless they run through the table itself.
    pub index: Option<Arc<BoundIndex>>,
    /// Between them they reach every row that passes the conditions.
    pub(super) paths: Vec<Path>,
    /// A partial index has those rows only if these hold.
    pub(super) provisos: Vec<Proviso>,
    /// Its index's entries go by the usual meaning of an abbreviation.
    pub(super) abbreviates_zone: bool,
    /// Its lists may make more keys than it is worth reading.
    pub multiplies: bool,
    /// They reach no other row.
    pub exact: bool,
    /// The index's entries have all columns that the scan reads.
    pub covers: bool,
    pub reverse: bool,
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

impl Access {
    /// The values that it compares keys with.
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.paths.iter().flat_map(Path::tests).map(|test| &test.value)
    }

    pub fn reach(&self) -> Reach {
        self.paths.iter().map(Path::reach).max().unwrap_or(Reach::Rows)
    }

    fn predicate(&self) -> Option<&Expr> {
        self.index.as_ref()?.predicate.as_ref()
    }

    /// Whether it may spare most of the table. An index can by leaving out one value, which most rows may have.
    pub fn narrows(&self) -> bool {
        self.reach() < Reach::Everything
            || self.predicate().is_some()
            || self.index.is_some() && self.paths.iter().all(|path| !path.parts.is_empty())
    }

    /// Whether `other` can never reach fewer rows.
    pub fn narrows_as_much_as(&self, other: &Access) -> bool {
        let has_tests_of =
            |own: &Path, other: &Path| other.tests().all(|test| own.tests().any(|own| own == test));
        let has_tests = match &other.paths[..] {
            [only] => self.paths.iter().all(|own| own.named >= only.named && has_tests_of(own, only)),
            others => {
                others.len() == self.paths.len()
                    && self
                        .paths
                        .iter()
                        .zip(others)
                        .all(|(own, other)| own.named >= other.named && has_tests_of(own, other))
            }
        };
        let has_predicate = other.predicate().is_none() || other.predicate() == self.predicate();
        self.exact || !other.narrows() || has_tests && has_predicate
    }

    pub fn likely_rows(&self) -> f64 {
        let rows: f64 = self.paths.iter().map(Path::likely_rows).sum();
        match self.reach() {
            Reach::Rows => rows,
            _ if self.predicate().is_some() => (rows / 2.0).min(200.0),
            Reach::Everything if self.narrows() => 2000.0,
            _ => rows,
        }
    }

    /// It serves every execution, so it needs no other way to fall back on.
    pub fn is_sure(&self) -> bool {
        self.provisos.is_empty() && !self.multiplies && !self.abbreviates_zone
    }

    /// Whether its index has all rows that this execution asks for.
    pub fn applies(&self, env: &dyn Env) -> Result<bool> {
        let reads_alike = !self.abbreviates_zone || env.context().zone.has_usual_abbreviations();
        self.provisos.iter().try_fold(reads_alike, |all, proviso| Ok(all && proviso.holds(env)?))
    }

    /// It names one key of the table itself.
    pub fn is_one_row(&self) -> bool {
        self.index.is_none() && self.is_one_key()
    }

    /// It names one key of the table or of a unique index.
    pub fn is_one_key(&self) -> bool {
        matches!(&self.paths[..], [path] if path.is_whole && path.naming_tests().all(Test::fixes))
    }

    /// How many leading parts of the key have one value within each of its spans.
    pub fn fixed_in_span(&self) -> usize {
        self.paths.iter().map(|path| path.named).min().unwrap_or(0)
    }

    /// How many leading parts of the key it tests.
    pub fn depth(&self) -> usize {
        self.paths.iter().map(|path| path.parts.len()).min().unwrap_or(0)
    }

    /// The key of an access that [`is_one_row`](Access::is_one_row), unless a part of it is NULL.
    pub fn key(&self, env: &dyn Env) -> Result<Option<Key>> {
        let mut parts = SmallVec::<[Value; 2]>::new();
        for part in self.paths[0].naming_tests() {
            parts.push(part.value.eval(env)?);
        }
        Ok((!parts.iter().any(Value::is_null)).then(|| key::encode(&parts)))
    }

    /// Sorted and disjoint.
    pub fn spans(&self, env: &dyn Env) -> Result<Vec<Span>> {
        self.spans_up_to(usize::MAX, env)?
            .ok_or_else(|| Error::internal("a lookup has too many keys to count"))
    }

    /// `None` if they are more than `most`.
    pub fn spans_up_to(&self, most: usize, env: &dyn Env) -> Result<Option<Vec<Span>>> {
        let (mut spans, suffix) =
            (Vec::with_capacity(1), key::encode(self.index.as_ref().map(|_| &Value::Null)));
        for path in &self.paths {
            if !path.add_spans(env, &suffix, most, &mut spans)? {
                return Ok(None);
            }
        }
        Ok(Some(if self.paths.len() > 1 { lg_types::normalize(spans) } else { spans }))
    }

    /// A few sorted and disjoint ranges that hold all of its spans. A value that cannot be computed narrows
    /// nothing, and is left to fail if a row meets it.
    pub fn ranges(&self, env: &dyn Env) -> Vec<KeyRange> {
        let Some(Ok(spans)) = self.narrows().then(|| self.spans(env)) else {
            return vec![KeyRange::default()];
        };
        let mut ranges: Vec<_> = spans.iter().map(Span::to_range).collect();
        if ranges.len() > MAX_RANGES {
            // Keys that differ in an earlier byte are likely to have more rows between them.
            let shared = |[a, b]: &[KeyRange; 2]| {
                a.start.iter().zip(b.start.iter()).take_while(|(a, b)| a == b).count()
            };
            let gaps: Vec<_> = ranges.array_windows().map(shared).collect();
            let narrow = *gaps.clone().select_nth_unstable(MAX_RANGES - 1).1;
            let mut gaps = gaps.into_iter();
            ranges.dedup_by(|next, kept| {
                let joins = gaps.next() >= Some(narrow);
                if joins {
                    kept.end = next.end.take();
                }
                joins
            });
        }
        ranges
    }
}
