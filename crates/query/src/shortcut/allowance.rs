//! Bounds the work of planning shortcuts. They are optional, so the planner may always give up.

use crate::plan::{Op, Plan, expr};

/// In parts of expressions: some tens of megabytes, and of milliseconds.
const MAX_COPIED: usize = 400_000;
/// Enough for a plain lookup, however long its list of keys.
const MIN_STEPS: usize = 256;

/// How many more steps the planner may make or copy.
#[derive(Clone, Default)]
pub struct Allowance(usize);

impl Allowance {
    /// Any step may be as large as the largest in `plan`.
    pub fn of(plan: &Plan) -> Allowance {
        let size = |op: &Op| match op {
            Op::Compute(columns) => columns.iter().map(|(_, value)| expr::size(value)).max().unwrap_or(0),
            _ => op.defined().len() + op.exprs().into_iter().map(expr::size).sum::<usize>(),
        };
        let largest = plan.ops().into_iter().map(size).max().unwrap_or(0);
        Allowance((MAX_COPIED / (4 + largest)).max(MIN_STEPS))
    }

    /// `None` if too little is left, or the statement must end. Then nothing is left at all.
    pub fn spend(&mut self, steps: usize) -> Option<()> {
        let left = self.0.checked_sub(steps).filter(|_| lg_memory::check().is_ok());
        self.0 = left.unwrap_or(0);
        left.map(drop)
    }

    pub fn is_spent(&self) -> bool {
        self.0 == 0
    }
}

/// The steps that a copy of `plan` counts as.
pub fn weight(plan: &Plan) -> usize {
    plan.ops().into_iter().map(|op| if let Op::Compute(columns) = op { columns.len() } else { 1 }).sum()
}
