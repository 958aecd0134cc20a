//! What an expression needs done to its rows beforehand: a subquery joined, or a volatile part computed.
//!
//! Formulas and rewrites copy expressions and plans freely. So whatever may give another answer each time
//! is first computed once, and only its columns are copied.

mod missed;
mod settings;

use lg_value::Expr;

use super::{Binder, Clause};
use crate::Effect;
use crate::plan::{Column, Ids, JoinKind, Op, Plan, Rooted, Source, expr};

impl Binder<'_> {
    /// The steps that the current clause adds to.
    pub(super) fn steps(&mut self) -> &mut Vec<Op> {
        let level = self.level();
        if level.clause == Clause::AggregateArgument { &mut level.early_steps } else { &mut level.steps }
    }

    /// Puts on `plan` the steps that have been asked for since the last call.
    pub(super) fn attach_subqueries(&mut self, plan: Plan) -> Plan {
        self.level().steps.drain(..).fold(plan, Plan::then)
    }

    /// The columns of outer queries, and those that this level has made without reading its own rows.
    pub(super) fn foreign_ids(&self) -> Ids {
        let Some(level) = self.levels.last() else { return Ids::default() };
        let mut foreign = self.outer_columns();
        for (column, call) in &level.aggregates {
            let inputs = call.args.iter().chain(&call.filter).chain(call.order.iter().map(|key| &key.expr));
            if expr::ids(inputs).is_empty() {
                foreign.insert(column.id);
            }
        }
        for step in level.early_steps.iter().chain(&level.steps) {
            // A guard is no part of what was written.
            let written = match step {
                Op::Apply { kind: JoinKind::Try(_), inner } => &inner.op,
                step => step,
            };
            if reads(std::slice::from_ref(written)).is_subset(&foreign) {
                foreign.extend(adds(std::slice::from_ref(step)));
            }
        }
        foreign
    }

    /// Computing it again for the same row may give another answer, or have another effect.
    pub(super) fn varies(&self, expr: &Expr) -> bool {
        expr.is_volatile() || self.system.effect_of(expr) != Effect::None
    }

    /// It deepens the plan as a subquery does, and counts as one. The caller checks the count.
    pub(super) fn computed(&mut self, name: &str, expr: Expr) -> Expr {
        let column = self.names.column(name, expr.ty.clone()).collated(expr.collation);
        self.relation_count += 1;
        self.steps().push(Op::Compute(vec![(column.clone(), expr)]));
        column.expr()
    }

    /// An expression that has one value for each row, however often it is read.
    pub(super) fn once(&mut self, expr: Expr) -> Expr {
        if !self.varies(&expr) {
            return expr;
        }
        let guarded =
            self.guard(|_| true).into_iter().fold(expr, |value, reached| expr::only_if(reached, value));
        self.computed("volatile", guarded)
    }

    /// A subquery that reads nothing from around it runs once, however many rows ask for its `columns`.
    pub(super) fn run_once(&mut self, plan: Plan, columns: &[Column]) -> Plan {
        if !plan.any_expr(expr::varies) || !plan.stands_alone() {
            return plan;
        }
        let source = Source::Shared(self.share(Rooted { plan, columns: columns.to_vec() }));
        Plan::held(source, columns)
    }
}

/// The columns that these steps need from the rows beneath them.
pub fn reads(steps: &[Op]) -> Ids {
    let mut read = expr::ids(steps.iter().flat_map(Op::exprs));
    read.extend(steps.iter().filter_map(Op::nested).flat_map(Plan::outer_ids));
    &read - &adds(steps)
}

pub fn each_expr(steps: &mut [Op], visit: &mut dyn FnMut(&mut Expr)) {
    for step in steps {
        step.exprs_mut().into_iter().for_each(&mut *visit);
        step.nested_mut().into_iter().for_each(|plan| plan.each_expr(visit));
    }
}

pub fn adds(steps: &[Op]) -> Ids {
    let mut added: Ids = steps.iter().flat_map(Op::defined).map(|column| column.id).collect();
    added.extend(steps.iter().filter_map(Op::nested).flat_map(Plan::ids));
    added
}

/// Takes out the steps that need the columns `later`, or need a step that does.
pub fn take_dependent(steps: &mut Vec<Op>, mut later: Ids) -> Vec<Op> {
    let depends = |step: &mut Op| {
        let step = std::slice::from_ref(step);
        let depends = !later.is_empty() && !reads(step).is_disjoint(&later);
        if depends {
            later.extend(adds(step));
        }
        depends
    };
    steps.extract_if(.., depends).collect()
}
