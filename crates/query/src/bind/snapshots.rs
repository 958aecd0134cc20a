//! A volatile function reads at a snapshot of its own. The statement's will do, unless that changes or awaits anything.

use lg_types::{Result, SqlState};

use super::{Binder, Bound, Namespace};
use crate::Effect;
use crate::plan::Op;
use crate::plan::expr::{STABLE_ROUTINE, calls_routine};

/// Those of a statement's volatile functions.
#[derive(Clone, Copy, PartialEq)]
pub enum Snapshots {
    Own,
    MayBeShared,
    /// One has been inlined, though it calls a stable function.
    Shared,
}

impl Bound {
    fn ops(&self) -> impl Iterator<Item = &Op> {
        self.shared.iter().chain([&self.root]).flat_map(|own| own.plan.ops())
    }

    /// Whether it has a call where only the engine computes.
    fn misplaces_call(&self) -> bool {
        let misplaces = |op: &Op| match op {
            Op::Compute(_) | Op::Values { .. } | Op::Write(_) => false,
            op if let Some(inner) = op.nested() => inner.any_expr(calls_routine),
            op => op.exprs().into_iter().any(calls_routine),
        };
        !self.routines.is_empty() && self.ops().any(misplaces)
    }
}

impl Namespace<'_> {
    /// Lets them share the statement's, and binds that again if it turns out to act. If that leaves a call where none can be
    /// made, it does with as few as it can, and the session refuses whatever could tell.
    pub(super) fn bind_by(self, work: impl Fn(Binder) -> Result<Bound>) -> Result<Bound> {
        let bind = |snapshots, avoids_calls, defers_stable| {
            let mut binder = Binder { snapshots, ..Binder::new(self) };
            (binder.routines.avoids_calls, binder.routines.defers_stable) = (avoids_calls, defers_stable);
            work(binder)
        };
        let is_refused = |bound: &Result<Bound>| match bound {
            Ok(bound) => bound.misplaces_call(),
            Err(error) => error.state == SqlState::FEATURE_NOT_SUPPORTED,
        };
        let best = |snapshots| match bind(snapshots, false, false) {
            first if self.catalog.has_routines() && is_refused(&first) => bind(snapshots, true, false),
            first => first,
        };
        let shared = best(Snapshots::MayBeShared);
        let effect_of = |id| if id == STABLE_ROUTINE { Effect::None } else { self.system.effect(id) };
        let acts = |op: &Op| {
            matches!(op, Op::Lock(_) | Op::Write(_))
                || op.exprs().into_iter().any(|own| Effect::of(own, &effect_of) != Effect::None)
        };
        let needs_own = |bound: &Result<Bound>| {
            bound.as_ref().is_ok_and(|own| own.shares_snapshot && own.ops().any(acts))
        };
        if needs_own(&shared) {
            let own = best(Snapshots::Own);
            if !is_refused(&own) {
                return own;
            }
        }
        // A stable call in a branch's subquery can still be made when that is first needed.
        if self.catalog.has_routines() && is_refused(&shared) {
            let deferred = bind(Snapshots::Own, false, true);
            if deferred.is_ok() && !is_refused(&deferred) {
                return deferred;
            }
        }
        shared
    }
}
