//! A stage runs to its end before what reads it has begun. This finds where a volatile function in it could tell.

use lg_query::plan::{Action, Held, Join, JoinKind, Op, Plan, Rooted, Source};
use lg_types::HashMap;
use lg_value::Expr;

/// How PostgreSQL, which takes one row at a time, might run it otherwise.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Early {
    /// It might not begin it.
    pub may_be_unreached: bool,
    /// It might stop after any row, or not begin.
    pub may_be_cut_short: bool,
    /// Neither happens unless the query comes to its [own limit](own_limit).
    pub only_at_limit: bool,
    /// Neither happens if a row comes to a branch that reads it.
    pub only_in_branch: bool,
    /// It would be done with each row before it made the next.
    pub is_streamed: bool,
    /// Its one reader is a write's query, which gives the same rows if it runs once for each of this stage's.
    pub can_feed: bool,
}

/// The count of a `LIMIT` whose every row the statement returns or inserts, with the plan beneath that.
pub(super) fn own_limit(plan: &Plan) -> Option<(&Expr, &Plan)> {
    match &plan.op {
        Op::Limit { count, .. } => Some((count, &plan.inputs[0])),
        Op::Compute(_) => own_limit(&plan.inputs[0]),
        Op::Write(write)
            if write.triggers.is_none()
                && matches!(write.action, Action::Insert { on_conflict: None, .. }) =>
        {
            own_limit(&plan.inputs[0])
        }
        _ => None,
    }
}

/// Whether what `op` makes of a row of its first input depends on no other.
fn goes_by_rows(op: &Op) -> bool {
    matches!(
        op,
        Op::Filter(_)
            | Op::Compute(_)
            | Op::Expand { .. }
            | Op::Apply { .. }
            | Op::Lock(_)
            | Op::Join(Join { kind: JoinKind::Inner | JoinKind::Left, .. })
    )
}

impl Early {
    /// With another reader. The one that goes furthest decides which rows are made.
    fn beside(self, other: Early) -> Early {
        Early {
            may_be_unreached: self.may_be_unreached && other.may_be_unreached,
            may_be_cut_short: self.may_be_cut_short && other.may_be_cut_short,
            is_streamed: self.is_streamed || other.is_streamed,
            ..self
        }
    }

    /// For what is read whole, or not at all.
    fn at_once(may_be_unreached: bool) -> Early {
        Early { may_be_unreached, may_be_cut_short: may_be_unreached, ..Early::default() }
    }

    /// For each of the `shared` queries that `root` and the `others` read.
    pub(super) fn of(root: &Plan, others: &[&Plan], shared: &[Rooted]) -> HashMap<usize, Early> {
        let find = |root, skips_branches| {
            let (mut found, streamed) = (HashMap::default(), Early { is_streamed: true, ..Early::default() });
            others
                .iter()
                .chain([&root])
                .for_each(|plan| streamed.visit(plan, (shared, skips_branches), &mut found));
            found
        };
        let mut found = find(root, true);
        for (index, unlimited) in own_limit(root).into_iter().flat_map(|(_, rows)| find(rows, true)) {
            found.entry(index).and_modify(|own| own.only_at_limit = !unlimited.may_be_cut_short);
        }
        for (index, reached) in find(root, false) {
            found.entry(index).and_modify(|own| own.only_in_branch = !reached.may_be_cut_short);
        }
        let plans = shared.iter().map(|own| &own.plan).chain([root]);
        let reads = Vec::from_iter(plans.flat_map(Plan::shared_reads));
        for (index, own) in &mut found {
            own.can_feed &= reads.iter().filter(|read| *read == index).count() == 1;
        }
        found
    }

    fn visit(
        self,
        plan: &Plan,
        how @ (shared, skips_branches): (&[Rooted], bool),
        found: &mut HashMap<usize, Early>,
    ) {
        if let Op::Held(Held { source: Source::Shared(index), .. }) = plan.op {
            let all = found.get(&index).map_or(self, |known| known.beside(self));
            if found.insert(index, all) != Some(all) {
                Early { can_feed: false, ..all }.visit(&shared[index].plan, how, found);
            }
        }
        let can_feed = matches!(plan.op, Op::Write(_)) || self.can_feed && goes_by_rows(&plan.op);
        for (place, input) in plan.inputs.iter().enumerate() {
            let own = match &plan.op {
                Op::Sort { .. } | Op::Aggregate(_) | Op::Window(_) => Early::at_once(self.may_be_unreached),
                // PostgreSQL may hash either side of a full join.
                Op::Join(join) if place > 0 || join.kind == JoinKind::Full => {
                    Early::at_once(self.may_be_unreached)
                }
                Op::Union { .. } if place > 0 => {
                    Early { may_be_unreached: self.may_be_cut_short, can_feed, ..self }
                }
                op => Early { may_be_cut_short: self.may_be_cut_short || op.stops_early(), can_feed, ..self },
            };
            own.visit(input, how, found);
        }
        if let Some(inner) = plan.op.nested() {
            let is_branch = matches!(plan.op, Op::Apply { kind: JoinKind::Try(_), .. });
            Early::at_once(self.may_be_unreached || is_branch && skips_branches).visit(inner, how, found);
        }
    }
}
