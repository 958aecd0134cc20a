//! A stage runs to its end before what reads it has begun. This finds where a volatile function in it could tell.

use lg_query::plan::{Held, JoinKind, Op, Plan, Rooted, Source};
use lg_types::HashMap;

/// How PostgreSQL, which takes one row at a time, might run it otherwise.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Early {
    /// It might not begin it.
    pub may_be_unreached: bool,
    /// It might stop after any row.
    pub may_be_cut_short: bool,
    /// It would be done with each row before it made the next.
    pub is_streamed: bool,
}

impl Early {
    const STREAMED: Early = Early { may_be_unreached: false, may_be_cut_short: false, is_streamed: true };

    fn or(self, other: Early) -> Early {
        Early {
            may_be_unreached: self.may_be_unreached || other.may_be_unreached,
            may_be_cut_short: self.may_be_cut_short || other.may_be_cut_short,
            is_streamed: self.is_streamed || other.is_streamed,
        }
    }

    /// For what is read whole, or not at all.
    fn at_once(self) -> Early {
        Early { may_be_unreached: self.may_be_unreached, ..Early::default() }
    }

    /// For each of the `shared` queries that the `bodies` read.
    pub(super) fn of<'a>(bodies: impl Iterator<Item = &'a Plan>, shared: &[Rooted]) -> HashMap<usize, Early> {
        let mut found = HashMap::default();
        bodies.for_each(|plan| Early::STREAMED.visit(plan, shared, &mut found));
        found
    }

    fn visit(self, plan: &Plan, shared: &[Rooted], found: &mut HashMap<usize, Early>) {
        if let Op::Held(Held { source: Source::Shared(index), .. }) = plan.op {
            let all = found.get(&index).map_or(self, |known| known.or(self));
            if found.insert(index, all) != Some(all) {
                all.visit(&shared[index].plan, shared, found);
            }
        }
        for (place, input) in plan.inputs.iter().enumerate() {
            let own = match &plan.op {
                Op::Sort { .. } | Op::Aggregate(_) | Op::Window(_) => self.at_once(),
                Op::Join(_) if place > 0 => self.at_once(),
                Op::Union { .. } if place > 0 => {
                    Early { may_be_unreached: self.may_be_unreached || self.may_be_cut_short, ..self }
                }
                op => Early { may_be_cut_short: self.may_be_cut_short || op.stops_early(), ..self },
            };
            own.visit(input, shared, found);
        }
        if let Some(inner) = plan.op.nested() {
            let is_branch = matches!(plan.op, Op::Apply { kind: JoinKind::Try(_), .. });
            Early { may_be_unreached: is_branch, ..Early::default() }
                .or(self.at_once())
                .visit(inner, shared, found);
        }
    }
}
