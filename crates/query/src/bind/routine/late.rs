//! Subqueries that run when their value is first asked for, as in PostgreSQL, and not before the query around them.

use lg_types::HashSet;
use lg_value::{Expr, Kind};

use super::{Binder, Clause};
use crate::Effect;
use crate::plan::{Op, Plan, Reach, Scan, expr};

impl Binder<'_> {
    /// Also by way of the shared queries that it reads.
    pub(in crate::bind) fn reaches_volatile_routine(&self, plan: &Plan) -> bool {
        !self.routines.called.is_empty()
            && (plan.any_expr(expr::calls_volatile_routine)
                || plan.shared_reads().iter().any(|index| self.routines.volatile_queries.contains(index)))
    }

    /// Whether it leases, or makes a built-in call that acts. Clients count on those whether or not a row needs them.
    pub(super) fn must_run(&self, plan: &Plan) -> bool {
        let acts = |part: &Expr| {
            matches!(part.kind, Kind::External(id)
                if ![expr::ROUTINE, expr::STABLE_ROUTINE].contains(&id) && self.system.effect(id) != Effect::None)
        };
        let (mut plans, mut seen) = (vec![plan], HashSet::default());
        while let Some(plan) = plans.pop() {
            if self.leases(plan) || plan.any_expr(|own| own.any(&mut |part| acts(part))) {
                return true;
            }
            let unseen = plan.shared_reads().into_iter().filter(|&index| seen.insert(index));
            plans.extend(unseen.map(|index| &self.shared[index].plan));
        }
        false
    }

    /// Whether it matters when `plan` runs: it may act, or use a setting that an earlier call has changed.
    pub(in crate::bind) fn runs_late(&self, plan: &Plan) -> bool {
        let routines = &self.routines;
        let may_miss_setting = |own: &Expr| match expr::calls_routine(own) {
            true => routines.follows_volatile || routines.follows_set_config,
            false => routines.follows_volatile && self.follows_settings(own),
        };
        !routines.called.is_empty()
            && (!routines.avoids_calls || self.is_in_list() || plan.any_expr(expr::calls_routine))
            && (self.reaches_volatile_routine(plan)
                || routines.defers_stable && plan.any_expr(expr::calls_routine)
                || self.is_in_list() && plan.any_expr(may_miss_setting))
            && plan.stands_alone()
            && !self.must_run(plan)
    }

    /// Whether it is binding what an outermost query returns or writes.
    pub(in crate::bind) fn is_in_list(&self) -> bool {
        let lists = [Clause::Select, Clause::Scalar("VALUES"), Clause::Scalar("UPDATE")];
        matches!(&self.levels[..], [only] if lists.contains(&only.clause))
    }

    /// Whether `plan` is a filter whose plain conditions name whole keys, so that no subquery is needed to find its rows.
    pub(super) fn names_its_rows(&self, plan: &Plan) -> bool {
        let (Op::Filter(tests), [Plan { op: Op::Scan(scan), .. }]) = (&plan.op, &plan.inputs[..]) else {
            return false;
        };
        let filter = tests.iter().filter(|own| !expr::calls_routine(own)).cloned().collect();
        let ways = Scan { filter, ..scan.clone() }.candidates(&self.tables[scan.table], &[], &[]);
        ways.iter().any(|way| way.access.reach() == Reach::Rows)
    }
}

/// For a place that the engine computes. A subquery in a branch stays late, so its statement is bound again.
pub(super) fn run_first(value: &mut Expr) {
    let sure = match value.kind {
        Kind::Case | Kind::Switch | Kind::Coalesce | Kind::Or => 1,
        _ => usize::MAX,
    };
    match expr::as_late(value) {
        Some(parameter) => *value = parameter.clone(),
        None => value.args.iter_mut().take(sure).for_each(run_first),
    }
}
