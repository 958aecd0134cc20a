//! A copy of a program that only reads. Running it first tells which locking subqueries a row will reach.

use std::sync::Arc;

use lg_query::plan::{Action, Column, Id, Ids, JoinKind, Names, Op, Plan, Rooted, Write, expr};
use lg_query::{Effect, Yields};
use lg_types::{HashMap, Result};
use lg_value::Expr;

use super::lay::Layer;
use super::{Body, Pipeline, StageResult};
use crate::call;

/// One for each of the program's bodies, without its locks, writes and draws. `None` if it needs those.
pub struct DryRun(pub Vec<Option<Arc<Pipeline>>>);

/// A [`DryRun`] that has yet to be laid out.
pub(super) struct DryPlans(Vec<Option<Rooted>>);

impl DryPlans {
    /// `None` if no stage stands in a branch, or a dry run could not be relied on. The engine runs `shared`.
    pub fn of(
        stages: &[(Rooted, StageResult)],
        root: &Rooted,
        shared: &[Rooted],
        firsts: &[(usize, Yields)],
        names: &mut Names,
    ) -> Option<DryPlans> {
        if stages.is_empty() {
            return None;
        }
        let all = || stages.iter().map(|(rooted, _)| rooted).chain([root]).chain(shared).map(|own| &own.plan);
        let reads_in_branch = |op: &Op| matches!(op, Op::Apply { kind: JoinKind::Try(_), inner } if !inner.shared_reads().is_empty());
        let has_branch = firsts.iter().any(|(_, yields)| *yields == Yields::Failure)
            || all().flat_map(Plan::ops).any(reads_in_branch);
        // If the real run meets other rows it must start again, which it cannot after such a call.
        let acts = || all().any(|plan| plan.any_expr(|own| !call::may_be_repeated(own)));
        if !has_branch || acts() || shared.iter().any(|rooted| rooted.plan.any_expr(varies)) {
            return None;
        }
        let mut plans = Vec::from_iter(stages.iter().map(|(rooted, _)| dry(rooted, true, names)));
        plans.push(Some(dry(root, false, names)?));
        Some(DryPlans(plans))
    }

    pub fn lay(self, layer: &Layer) -> Result<DryRun> {
        let lay = |rooted| match layer.body(rooted, true)? {
            Body::Select(pipeline) => Ok(pipeline),
            _ => Err(lg_types::Error::internal("a dry run writes")),
        };
        self.0.into_iter().map(|own| own.map(lay).transpose()).collect::<Result<_>>().map(DryRun)
    }
}

/// The real run would get another value.
fn varies(expr: &Expr) -> bool {
    expr.is_volatile() || call::effect(expr) != Effect::None
}

/// Its result is followed by what it would write. A result that `is_read` must be the real one.
fn dry(rooted: &Rooted, is_read: bool, names: &mut Names) -> Option<Rooted> {
    let (unknown, reaching, updated, written) = Default::default();
    let mut drier = Drier { names, unknown, reaching, updated, written };
    let plan = drier.dry(rooted.plan.clone())?;
    let latest = |column: &Column| drier.updated.get(&column.id).unwrap_or(column).clone();
    let columns = Vec::from_iter(rooted.columns.iter().map(latest));
    let is_unknown = is_read && columns.iter().any(|column| drier.unknown.contains(&column.id));
    (!is_unknown).then(|| Rooted { plan, columns: [columns, drier.written].concat() })
}

struct Drier<'a> {
    names: &'a mut Names,
    /// The columns whose values only the real run can tell.
    unknown: Ids,
    /// The columns whose computation may reach a subquery in a branch.
    reaching: Ids,
    /// The new values of the columns that an `UPDATE` sets.
    updated: HashMap<Id, Column>,
    written: Vec<Column>,
}

impl Drier<'_> {
    /// `None` if something unknown decides which rows there are, or which branch they take.
    fn dry(&mut self, mut plan: Plan) -> Option<Plan> {
        let scanned = match (&plan.op, plan.inputs.first()) {
            (Op::Write(_), Some(Plan { op: Op::Lock(locked), .. })) => {
                plan.scan_of(&locked[0].scan)?.columns.clone()
            }
            _ => Vec::new(),
        };
        plan.inputs = plan.inputs.into_iter().map(|input| self.dry(input)).collect::<Option<_>>()?;
        let read_updated =
            &mut |own: &mut Expr| expr::substitute(own, |id| self.updated.get(&id).map(Column::expr));
        plan.op.exprs_mut().into_iter().for_each(&mut *read_updated);
        plan.op.nested_mut().into_iter().for_each(|nested| nested.each_expr(read_updated));
        match plan.op {
            Op::Lock(_) => plan.inputs.pop(),
            Op::Write(write) => self.write(*write, plan.inputs.pop()?, &scanned),
            Op::Compute(computed) => self.compute(plan.inputs.pop()?, computed),
            ref op => {
                let nested = op.nested().into_iter().flat_map(Plan::ops);
                let is_unknown = nested.chain([op]).flat_map(Op::exprs).any(|own| self.is_unknown(own));
                (!is_unknown).then_some(plan)
            }
        }
    }

    /// Computes the values that it would write.
    fn write(&mut self, write: Write, input: Plan, scanned: &[(Column, usize)]) -> Option<Plan> {
        let mut written = |value: &Expr| {
            self.written.push(self.names.column("written", value.ty.clone()));
            self.written[self.written.len() - 1].clone()
        };
        match write.action {
            // Their values are not among those of its action.
            _ if !write.generated.is_empty() => None,
            Action::Delete => Some(input),
            Action::Merge { .. } => None,
            Action::Update(set) => {
                let computed = Vec::from_iter(set.iter().map(|(_, value)| (written(value), value.clone())));
                for ((position, _), (new, _)) in set.iter().zip(&computed) {
                    let old = scanned.iter().find(|(_, own)| own == position);
                    self.updated.extend(old.map(|(old, _)| (old.id, new.clone())));
                }
                self.compute(input, computed)
            }
            Action::Insert { mut rows, on_conflict, columns } => {
                let new = Vec::from_iter(rows[0].iter().map(written));
                for row in &mut rows {
                    new.iter().zip(row).try_for_each(|(column, value)| self.define(column, value))?;
                }
                let is_unknown = |at: usize| on_conflict.is_some() || self.unknown.contains(&new[at].id);
                let unknown =
                    Vec::from_iter(columns.iter().filter(|(_, at)| is_unknown(*at)).map(|(own, _)| own.id));
                self.unknown.extend(unknown);
                let returned = columns.into_iter().map(|(column, at)| (column, new[at].expr())).collect();
                let proposed = match &rows[..] {
                    [row] => input.compute(new.into_iter().zip(row.clone()).collect()),
                    _ => {
                        input.apply(JoinKind::Inner, Plan::new(Op::Values { columns: new, rows }, Vec::new()))
                    }
                };
                Some(proposed.compute(returned))
            }
        }
    }

    fn compute(&mut self, input: Plan, mut computed: Vec<(Column, Expr)>) -> Option<Plan> {
        computed.iter_mut().try_for_each(|(column, value)| self.define(column, value))?;
        Some(input.compute(computed))
    }

    /// An unknown value becomes NULL.
    fn define(&mut self, column: &Column, value: &mut Expr) -> Option<()> {
        let reaches = value.any(&mut expr::is_raising) || expr::reads(value, &self.reaching);
        match (self.is_unknown(value), reaches) {
            (true, true) => return None,
            (true, false) => {
                self.unknown.insert(column.id);
                *value = expr::null(value.ty.clone());
            }
            (false, _) => self.reaching.extend(reaches.then_some(column.id)),
        }
        Some(())
    }

    fn is_unknown(&self, value: &Expr) -> bool {
        varies(value) || expr::reads(value, &self.unknown)
    }
}
