//! A subquery or a recursion's step, which runs again and again, must make each arbitrary choice only once, such as which rows a `LIMIT`
//! takes. Otherwise `IN` would test each batch against other rows.
//!
//! Where a key can break the [`ties`], every run chooses alike. Any other choice is held in memory.

mod ties;

use std::sync::Arc;

use lg_catalog::Table;
use lg_value::Kind;

use crate::optimize::push;
use crate::plan::{Column, Ids, JoinKind, Op, Plan, Rooted, expr};
use crate::statement::Statement;

/// Has the parts that choose, and that read nothing of the outer row, give one answer for the statement.
pub(super) fn hold(query: &mut Rooted, statement: &Statement) {
    let tables = &statement.part.common.tables;
    break_ties(&mut query.plan, tables);
    let exprs = Vec::from_iter(query.plan.ops().into_iter().flat_map(Op::exprs));
    let (mut read, mut lone) = (expr::ids(exprs.iter().copied()), Ids::default());
    read.extend(query.columns.iter().map(|column| column.id));
    for whole in exprs {
        whole.any(&mut |part| {
            if part.kind == Kind::External(expr::ONLY_ROW) {
                lone.extend(part.args.iter().filter_map(expr::as_column));
            }
            false
        });
    }
    Holder { statement, read, lone }.hold_within(&mut query.plan);
}

fn chooses_alone(node: &Plan) -> bool {
    node.depends_on_order() && node.stands_alone() && !node.any_expr(expr::is_volatile)
}

fn break_ties(plan: &mut Plan, tables: &[Arc<Table>]) {
    plan.each_node(&mut |node| {
        ties::break_by_key(node, tables);
        node.op.nested_mut().into_iter().for_each(|nested| break_ties(nested, tables));
    });
}

struct Holder<'a> {
    statement: &'a Statement,
    read: Ids,
    /// The values of scalar subqueries, which fail if there is a choice.
    lone: Ids,
}

impl Holder<'_> {
    fn hold_within(&self, plan: &mut Plan) {
        if !plan.depends_on_order() {
            return;
        }
        let tests_choice = |node: &Plan| match (&node.op, &node.inputs[..]) {
            (Op::Filter(tests), [input]) => {
                input.depends_on_order() && !expr::ids(tests).is_subset(&input.ids())
            }
            _ => false,
        };
        // If every condition on the outer row moves beneath the choice, each row has a choice of its own.
        let is_repeated = push(plan.clone(), Vec::new())
            .nodes()
            .into_iter()
            .any(|node| chooses_alone(node) || tests_choice(node));
        // First, since a choice that is held there is none of the operator that runs it.
        plan.each_node(&mut |node| {
            let nested = match &mut node.op {
                // Its guard and the operator above that must stay.
                Op::Apply { kind: JoinKind::Try(_), inner } => inner.op.nested_mut(),
                op => op.nested_mut(),
            };
            nested.into_iter().for_each(|own| self.hold_within(own));
        });
        plan.each_node(&mut |node| {
            if is_repeated && chooses_alone(node) && (node.has_one_row() || self.is_just_a_choice(node)) {
                let columns: Vec<Column> =
                    node.columns().into_iter().filter(|own| self.read.contains(&own.id)).collect();
                let source = self.statement.run_once(Rooted { plan: node.clone(), columns: columns.clone() });
                *node = Plan::held(source, &columns);
            }
        });
    }

    /// It has no more rows than a choice in it. What is joined to one may be far larger, and read by key.
    fn is_just_a_choice(&self, node: &Plan) -> bool {
        match node.op {
            Op::Limit { .. } => true,
            _ if self.chooses(node) => true,
            Op::Filter(_) | Op::Compute(_) | Op::Sort { .. } | Op::Aggregate(_) | Op::Window(_) => {
                self.is_just_a_choice(&node.inputs[0])
            }
            _ => false,
        }
    }

    fn chooses(&self, node: &Plan) -> bool {
        let Some(mut nested) = node.op.nested() else {
            return ties::matter(node, &self.lone, &self.statement.part.common.tables);
        };
        // It asks only whether there is a row.
        if let (Op::Apply { kind: JoinKind::Mark(_), .. }, Op::Limit { .. }) = (&node.op, &nested.op) {
            nested = &nested.inputs[0];
        }
        nested.nodes().into_iter().any(|own| self.chooses(own))
    }
}
