//! Moves the calls that were not inlined to where the session can make them: into computed columns of their own.

use lg_value::{Expr, Kind, Value};

use super::{Binder, late};
use crate::bind::Yields;
use crate::plan::expr::{self, STABLE_ROUTINE, calls_routine, calls_volatile_routine};
use crate::plan::{Column, Id, JoinKind, Op, Plan, Rooted, Source};

/// What takes a plan's rows.
#[derive(Clone, Copy, PartialEq)]
enum Reader {
    /// One at a time, and only as many as it needs.
    Session,
    Engine,
    /// The engine runs it for each row of another.
    Subquery,
}

/// Whether `inner` only computes, tests and unnests, so that it may as well stand on the rows that it is joined to.
fn only_follows_row(inner: &Plan, kind: &JoinKind) -> bool {
    let is_inner = *kind == JoinKind::Inner;
    let follows = |node: &Plan| match &node.op {
        Op::Compute(_) => true,
        Op::Filter(tests) => {
            is_inner || tests.iter().all(|own| expr::as_constant(own) == Some(&Value::Bool(true)))
        }
        op if op.unnests().is_some() => is_inner && node.inputs[0].any_expr(calls_volatile_routine),
        _ => node.is_unit(),
    };
    (is_inner || *kind == JoinKind::Left) && inner.nodes().into_iter().all(follows)
}

impl Binder<'_> {
    pub(in crate::bind) fn place_routines(&mut self, root: &mut Plan) {
        let plans = self.shared.iter().map(|rooted| &rooted.plan).chain([&*root]);
        let reads = Vec::from_iter(plans.flat_map(Plan::shared_reads));
        self.each_plan(root, |binder, plan| binder.spare_calls(plan, &reads));
        self.each_plan(root, |binder, plan| binder.place(plan, Reader::Session));
    }

    fn each_plan(&mut self, root: &mut Plan, change: impl Fn(&mut Self, &mut Plan)) {
        for index in 0..self.shared.len() {
            let mut rooted = self.shared[index].take();
            change(self, &mut rooted.plan);
            self.shared[index] = rooted;
        }
        change(self, root);
    }

    fn place(&mut self, plan: &mut Plan, reader: Reader) {
        let of_inputs = match plan.op {
            _ if reader == Reader::Subquery => reader,
            Op::Write(_) | Op::Lock(_) | Op::Limit { .. } => Reader::Session,
            Op::Filter(_) | Op::Compute(_) | Op::Union { .. } => reader,
            _ => Reader::Engine,
        };
        plan.inputs.iter_mut().for_each(|input| self.place(input, of_inputs));
        let is_list = matches!(plan.op, Op::Compute(_) | Op::Values { .. } | Op::Write(_));
        let is_taken_singly = reader == Reader::Session || of_inputs == Reader::Session;
        if plan.op.exprs().into_iter().any(calls_routine)
            && !(is_taken_singly && (is_list || self.names_its_rows(plan)))
        {
            plan.op.exprs_mut().into_iter().for_each(late::run_first);
        }
        if !is_list || reader == Reader::Subquery {
            plan.op.exprs_mut().into_iter().for_each(|value| self.call_once(value));
        }
        let (calls, mut below) = (plan.op.exprs().into_iter().any(calls_routine), Vec::new());
        match &mut plan.op {
            Op::Apply { kind, inner }
                if !matches!(kind, JoinKind::Try(_)) && inner.any_expr(calls_routine) =>
            {
                if inner.stands_alone() {
                    self.place(inner, Reader::Session);
                    let columns = inner.columns();
                    let rooted =
                        Rooted { plan: std::mem::replace(inner, Plan::unit()), columns: columns.clone() };
                    **inner = Plan::held(Source::Shared(self.share(rooted)), &columns);
                } else {
                    self.place(inner, Reader::Subquery);
                    if inner.any_expr(calls_routine) && only_follows_row(inner, kind) {
                        let ops =
                            Vec::from_iter(inner.nodes().into_iter().rev().skip(1).map(|own| own.op.clone()));
                        *plan = ops.into_iter().fold(plan.take_input(0), Plan::then);
                    } else {
                        self.move_first_values(inner, &mut plan.inputs[0]);
                    }
                }
            }
            Op::Filter(conditions) if calls => {
                let conditions = std::mem::take(conditions);
                *plan = self.filtered(plan.take_input(0), &conditions);
            }
            Op::Join(join) if calls && join.kind == JoinKind::Inner => {
                let conditions = Vec::from_iter(join.on.extract_if(.., |own| calls_routine(own)));
                *plan = self.filtered(std::mem::replace(plan, Plan::unit()), &conditions);
            }
            Op::Aggregate(aggregate) if calls => {
                let mut filters = Vec::new();
                for (_, call) in &mut aggregate.calls {
                    let Some(filter) = &mut call.filter else { continue };
                    self.move_call(filter, &mut filters);
                    for arg in call.args.iter_mut().filter(|arg| calls_routine(arg)) {
                        *arg = expr::only_if(filter.clone(), arg.clone());
                    }
                }
                plan.op.exprs_mut().into_iter().for_each(|value| self.move_call(value, &mut below));
                plan.inputs[0] = plan.take_input(0).compute(filters);
            }
            op @ (Op::Window(_) | Op::Sort { .. } | Op::Expand { .. }) if calls => {
                op.exprs_mut().into_iter().for_each(|value| self.move_call(value, &mut below))
            }
            _ => {}
        }
        if !below.is_empty() {
            plan.inputs[0] = plan.take_input(0).compute(below);
        }
        match plan.op {
            Op::Sort { .. } if reader == Reader::Session => self.lift_from_sort(plan),
            Op::Union { .. } if reader == Reader::Session => self.lift_from_union(plan),
            _ => {}
        }
    }

    /// A stable function whose arguments read no row runs first. Its value is a parameter, and so can be a key.
    fn call_once(&mut self, value: &mut Expr) {
        let sure = match value.kind {
            Kind::Case | Kind::Switch | Kind::Coalesce | Kind::Or => 1,
            _ => usize::MAX,
        };
        if expr::as_late(value).is_some() {
            return;
        }
        value.args.iter_mut().take(sure).for_each(|arg| self.call_once(arg));
        if value.kind == Kind::External(STABLE_ROUTINE) && value.args.iter().all(Expr::is_stable) {
            let column = self.names.column("function", value.ty.clone());
            let plan = Plan::unit().compute(vec![(column.clone(), value.clone())]);
            let shared = self.share(Rooted { plan, columns: vec![column] });
            *value = self.parameter(shared, Yields::Value, value.ty.clone());
        }
    }

    fn move_call(&mut self, value: &mut Expr, to: &mut Vec<(Column, Expr)>) {
        if calls_routine(value) {
            let column = self.names.column("function", value.ty.clone()).collated(value.collation);
            to.push((column.clone(), std::mem::replace(value, column.expr())));
        }
    }

    /// The conditions that call nothing come first, as they do in PostgreSQL.
    fn filtered(&mut self, plan: Plan, conditions: &[Expr]) -> Plan {
        let all = conditions.iter().flat_map(Expr::conjuncts).cloned();
        let (calling, plain): (Vec<_>, Vec<_>) = all.partition(calls_routine);
        calling.into_iter().fold(plan.filter(plain), |plan, mut condition| {
            let mut computed = Vec::new();
            self.move_call(&mut condition, &mut computed);
            plan.compute(computed).filter(vec![condition])
        })
    }

    /// Moves to `outer` what a subquery computes before all else, and so once for each outer row. If that is all of
    /// `plan`, it returns where each of its columns has gone.
    fn move_first_values(&mut self, plan: &mut Plan, outer: &mut Plan) -> Option<Vec<(Id, Id)>> {
        if plan.is_unit() {
            return Some(Vec::new());
        }
        let (Op::Compute(_) | Op::Expand { .. } | Op::Filter(_)) = plan.op else { return None };
        let mut moved = self.move_first_values(&mut plan.inputs[0], outer)?;
        let Op::Compute(columns) = &mut plan.op else { return None };
        let mut computed = Vec::new();
        for (own, value) in columns {
            value.rewrite(&mut |part| {
                if let Some((_, now)) = moved.iter().find(|(id, _)| part.kind == Kind::Column(*id)) {
                    part.kind = Kind::Column(*now);
                }
            });
            let column = self.names.column("function", value.ty.clone()).collated(value.collation);
            moved.push((own.id, column.id));
            computed.push((column.clone(), std::mem::replace(value, column.expr())));
        }
        *outer = std::mem::replace(outer, Plan::unit()).compute(computed);
        Some(moved)
    }
}
