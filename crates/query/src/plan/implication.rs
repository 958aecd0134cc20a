//! Whether all rows that pass some conditions pass another, such as a partial index's predicate.

use std::cell::Cell;

use lg_types::{KeyRange, Result};
use lg_value::{Context, Env, Expr, Inputs, Kind, Type, Value};

use super::paths::{Keys, Path, Paths};
use super::test::{Test, is_same};
use super::values::{Interval, ValueSet};
use super::{Ids, SortKey, expr};

/// A proof may look at so many parts of expressions, and so many times more at each of its own.
const MIN_WORK: usize = 4096;
const MAX_PASSES: usize = 32;

/// A step of a proof that depends on parameters: the values that `asked` leaves must be among the `allowed` ones.
#[derive(Clone, Debug)]
pub(super) struct Proviso {
    asked: Vec<Path>,
    allowed: Vec<KeyRange>,
}

impl Proviso {
    pub fn holds(&self, env: &dyn Env) -> Result<bool> {
        Ok(self.allows(&values(&self.asked, env)?))
    }

    fn allows(&self, ranges: &[KeyRange]) -> bool {
        let nearest = |range: &KeyRange| self.allowed.partition_point(|own| !own.ends_after(&range.start));
        ranges.iter().all(|range| self.allowed.get(nearest(range)).is_some_and(|own| own.covers(range)))
    }
}

fn ranges(set: ValueSet) -> impl Iterator<Item = KeyRange> {
    set.0.into_iter().map(|Interval { start, end, .. }| KeyRange { start, end: Some(end) })
}

fn values(paths: &[Path], env: &dyn Env) -> Result<Vec<KeyRange>> {
    let mut all = Vec::new();
    for path in paths {
        all.extend(ranges(path.parts.first().map_or(Ok(ValueSet::all()), |part| part.values(env))?));
    }
    Ok(KeyRange::union(all))
}

/// Gives `work` what it needs to compute these tests' values, if they are the same in every execution.
fn with_constants<'a, T>(
    mut tests: impl Iterator<Item = &'a Test>,
    work: impl FnOnce(&dyn Env) -> Result<T>,
) -> Option<T> {
    let varies =
        |part: &Expr| matches!(part.kind, Kind::Param(_) | Kind::Column(_)) || part.is_unread_literal();
    tests
        .all(|test| {
            test.value.is_immutable() && !test.value.may_abbreviate_zone() && !test.value.any(&mut { varies })
        })
        .then_some(())?;
    work(&Inputs { row: &[], params: &[], context: &Context::default() }).ok()
}

/// Conditions that are all true of a row, whose columns are `own`.
#[derive(Clone, Copy)]
pub(super) struct Facts<'a> {
    pub conditions: &'a [&'a Expr],
    pub own: &'a Ids,
}

impl Facts<'_> {
    /// What they ask of `subject` alone.
    fn about(&self, subject: &Expr) -> Paths {
        let parts = &[SortKey::ascending(subject.clone())];
        Keys { parts, ties: 1, own: self.own, is_unique: false, multiplies: false }.paths(self.conditions)
    }

    /// The test that leaves `subject` one value.
    pub fn fixing(&self, subject: &Expr) -> Option<Test> {
        let [only] = &self.about(subject).all[..] else { return None };
        only.naming_tests().find(|test| test.fixes()).cloned()
    }

    /// That value, if it is a constant.
    pub fn constant(&self, subject: &Expr) -> Option<Value> {
        let test = self.fixing(subject)?;
        with_constants([&test].into_iter(), |env| test.value.eval(env))
    }

    pub fn reject_null(&self, subject: &Expr) -> bool {
        self.about(subject).all.iter().all(|path| path.tests().any(Test::rejects_null))
    }

    /// What is left to check for `goal` to follow from them. `None` if no proof is found.
    pub fn prove(&self, goal: &Expr) -> Option<Vec<Proviso>> {
        self.prove_within(&Cell::new(MIN_WORK + MAX_PASSES * self.size_with(goal)), goal)
    }

    fn size_with(&self, goal: &Expr) -> usize {
        self.conditions.iter().copied().chain([goal]).map(expr::size).sum()
    }

    /// Splitting the `OR`s of both sides in every order would never end, so all steps share what is `left`.
    fn prove_within(&self, left: &Cell<usize>, goal: &Expr) -> Option<Vec<Proviso>> {
        if expr::as_constant(goal) == Some(&Value::Bool(true))
            || self.conditions.iter().any(|own| is_same(own, goal))
        {
            return Some(Vec::new());
        }
        let all = |proofs: Option<Vec<Vec<Proviso>>>| Some(proofs?.concat());
        let sides = match goal.kind {
            Kind::And => return all(goal.args.iter().map(|part| self.prove_within(left, part)).collect()),
            Kind::Or => &goal.args[..],
            _ => &[],
        };
        (left.get() > 0 && lg_memory::check().is_ok()).then_some(())?;
        left.set(left.get().saturating_sub(self.size_with(goal)));
        let in_each_case = |either: &&Expr| {
            let in_case =
                |case: &Expr| Facts { conditions: &case.conjuncts(), ..*self }.prove_within(left, goal);
            all(either.args.iter().map(in_case).collect())
        };
        let by_cases = self.conditions.iter().filter(|own| own.kind == Kind::Or).filter_map(in_each_case);
        let by_side = sides.iter().filter_map(|side| self.prove_within(left, side));
        self.prove_by_values(goal)
            .into_iter()
            .chain(by_side)
            .min_by_key(Vec::len)
            .or_else(|| { by_cases }.next())
    }

    /// For a `goal` that only compares one thing with constants.
    fn prove_by_values(&self, goal: &Expr) -> Option<Vec<Proviso>> {
        let mut subject = goal;
        while let Kind::And
        | Kind::Or
        | Kind::Not
        | Kind::IsNull
        | Kind::Distinct
        | Kind::Compare(_)
        | Kind::Quantified { .. } = subject.kind
        {
            subject = subject.args.iter().find(|arg| expr::reads(arg, self.own))?;
        }
        let wanted = Facts { conditions: &[goal], ..*self }.about(subject);
        (wanted.unserved.is_empty() && !matches!(subject.ty, Type::Record(_))).then_some(())?;
        let allowed =
            with_constants(wanted.all.iter().flat_map(Path::tests), |env| values(&wanted.all, env))?;
        let proviso = Proviso { asked: self.about(subject).all, allowed };
        if self.reject_null(subject)
            && proviso.allows(&Vec::from_iter(ranges(ValueSet::not_null(Default::default()))))
        {
            return Some(Vec::new());
        }
        match with_constants(proviso.asked.iter().flat_map(Path::tests), |env| proviso.holds(env)) {
            Some(holds) => holds.then(Vec::new),
            None => Some(vec![proviso]),
        }
    }
}
