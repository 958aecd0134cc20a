//! A volatile function reads at a snapshot of its own. The statement's will do, unless that changes or awaits anything.

use lg_types::Result;

use super::{Binder, Bound, Namespace};
use crate::Effect;
use crate::plan::Op;
use crate::plan::expr::STABLE_ROUTINE;

/// Those of a statement's volatile functions.
#[derive(Clone, Copy, PartialEq)]
pub enum Snapshots {
    Own,
    MayBeShared,
    /// One has been inlined, though it calls a stable function.
    Shared,
}

impl Namespace<'_> {
    /// Lets them share the statement's, and binds that again if it turns out to act.
    pub(super) fn bind_by(self, work: impl Fn(Binder) -> Result<Bound>) -> Result<Bound> {
        let bound = work(Binder { snapshots: Snapshots::MayBeShared, ..Binder::new(self) })?;
        let effect_of = |id| if id == STABLE_ROUTINE { Effect::None } else { self.system.effect(id) };
        let acts = |op: &Op| {
            matches!(op, Op::Lock(_) | Op::Write(_))
                || op.exprs().into_iter().any(|own| Effect::of(own, &effect_of) != Effect::None)
        };
        let ops = || bound.shared.iter().chain([&bound.root]).flat_map(|own| own.plan.ops());
        if bound.shares_snapshot && ops().any(acts) { work(Binder::new(self)) } else { Ok(bound) }
    }
}
