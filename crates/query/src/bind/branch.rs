//! Subqueries that a row may not reach: those in a branch of `CASE`, `COALESCE`, `AND` or `OR`, or behind a `FILTER`.
//!
//! A subquery runs before the expression around it. So here its error is a value, which is raised where its result is
//! read. That alone makes the answer right. The guard only spares work, and may let more rows through than reach it.

use lg_types::Result;
use lg_value::{Expr, Kind, Type};

use super::{Binder, steps};
use crate::plan::{Ids, JoinKind, Op, Plan, expr};

/// Each branch has the conditions of all before it, so copying all would take quadratic room.
const MAX_GUARDS: usize = 32;
const MAX_GUARD_SIZE: usize = 200;

impl Binder<'_> {
    /// What `ask` makes of a subquery. Its steps must give one row for each that they take.
    pub(super) fn failing_if_reached(&mut self, ask: impl FnOnce(&mut Self) -> Result<Expr>) -> Result<Expr> {
        if self.level().guards.is_empty() {
            return ask(self);
        }
        let first = self.steps().len();
        let result = ask(self)?;
        let (mut asked, mut failures) = (self.steps().split_off(first), Vec::new());
        // What reads no row runs once, and if it fails the rest need not fail for each row.
        asked.sort_by_cached_key(|step| !steps::reads(std::slice::from_ref(step)).is_empty());
        for step in asked {
            let guard = self.guard(|_| true).into_iter().chain(failures.iter().cloned().map(expr::is_null));
            let inner = Box::new(Plan::unit().filter(guard.collect()).then(step));
            let failure = self.names.column("failure", Type::Text);
            failures.push(failure.expr());
            self.steps().push(Op::Apply { kind: JoinKind::Try(failure), inner });
        }
        self.unless_failed(Expr::new(Kind::Coalesce, Type::Text, failures), result)
    }

    /// Raises `failure`, as [`lg_value::catch`] gave it, unless that is NULL.
    pub(super) fn unless_failed(&mut self, failure: Expr, result: Expr) -> Result<Expr> {
        let (raised, ty) = (self.typer.call("rethrow", vec![failure])?, result.ty.clone());
        Ok(Expr::new(Kind::Case, ty.clone(), vec![raised, expr::null(ty), result]))
    }

    /// True at least for the rows that reach what is being bound. It is made of conditions that are `usable`.
    pub(super) fn guard(&mut self, usable: impl Fn(&Expr) -> bool) -> Option<Expr> {
        let level = self.level();
        // Sets are expanded after the steps.
        let items = steps::adds(level.expand.as_slice());
        let is_usable = |own: &Expr| usable(own) && !expr::is_volatile(own) && !expr::reads(own, &items);
        let (mut guards, mut room) = (Vec::new(), MAX_GUARD_SIZE);
        for own in level.guards.iter().rev().take(MAX_GUARDS).filter_map(|own| own.copy().ok()) {
            if let Some(left) = room.checked_sub(expr::size(&own)).filter(|_| is_usable(&own)) {
                room = left;
                guards.insert(0, own);
            }
        }
        // Where a condition fails, the expression fails too, or has stopped before.
        (!guards.is_empty()).then(|| expr::test(Kind::Attempt, vec![expr::all(guards)]))
    }
}

/// An outer join's subqueries go to one side or the other, so a guard must not make one read both.
pub fn keep_to_one_side(asked: &mut [Op], mut sides: [Ids; 2]) {
    for step in asked {
        let reads = |step: &Op, side: &Ids| !steps::reads(std::slice::from_ref(step)).is_disjoint(side);
        if sides.iter().all(|side| reads(step, side))
            && let Op::Apply { kind: JoinKind::Try(_), inner } = step
        {
            inner.inputs[0] = Plan::unit();
        }
        let side = usize::from(reads(step, &sides[1]));
        sides[side].extend(steps::adds(std::slice::from_ref(step)));
    }
}

/// The optimiser takes conjuncts apart, and may make one a join's key. That is computed even for rows that an earlier
/// one rejects, so the subqueries that were `asked` for it must answer for those too.
pub fn unguard_if_split(condition: &Expr, asked: &mut [Op]) {
    let is_split = match condition.kind {
        Kind::Not => matches!(condition.args[0].kind, Kind::Or | Kind::Not),
        ref kind => *kind == Kind::And,
    };
    for step in asked.iter_mut().filter(|_| is_split) {
        if let Op::Apply { kind: JoinKind::Try(_), inner } = step
            && let Op::Filter(guard) = &inner.inputs[0].op
        {
            let after_failures = guard.iter().filter(|part| part.kind != Kind::Attempt);
            inner.inputs[0] = Plan::unit().filter(after_failures.cloned().collect());
        }
    }
}
