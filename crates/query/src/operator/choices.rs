//! A subquery or a recursion's step, which runs again and again, must make each arbitrary choice only once, such as which rows a `LIMIT`
//! takes. Otherwise `IN` would test each batch against other rows.

use crate::optimize::push;
use crate::plan::{Column, Ids, Op, Plan, Rooted, expr};
use crate::statement::Statement;

/// Has the parts that choose, and that read nothing of the outer row, run once for the statement.
pub(super) fn hold(query: &mut Rooted, statement: &Statement) {
    let mut read = expr::ids(query.plan.ops().into_iter().flat_map(Op::exprs));
    read.extend(query.columns.iter().map(|column| column.id));
    hold_within(&mut query.plan, &read, statement);
}

fn hold_within(plan: &mut Plan, read: &Ids, statement: &Statement) {
    if !plan.depends_on_order() {
        return;
    }
    let chooses_alone =
        |node: &Plan| node.depends_on_order() && node.stands_alone() && !node.any_expr(expr::is_volatile);
    let tests_choice = |node: &Plan| match (&node.op, &node.inputs[..]) {
        (Op::Filter(tests), [input]) => input.depends_on_order() && !expr::ids(tests).is_subset(&input.ids()),
        _ => false,
    };
    // If every condition on the outer row moves beneath the choice, each row has a choice of its own.
    let is_repeated = push(plan.clone(), Vec::new())
        .nodes()
        .into_iter()
        .any(|node| chooses_alone(node) || tests_choice(node));
    plan.each_node(&mut |node| {
        if is_repeated && chooses_alone(node) {
            let columns: Vec<Column> =
                node.columns().into_iter().filter(|own| read.contains(&own.id)).collect();
            let source = statement.run_once(Rooted { plan: node.clone(), columns: columns.clone() });
            *node = Plan::held(source, &columns);
        } else if let Some(nested) = node.op.nested_mut() {
            hold_within(nested, read, statement);
        }
    });
}
