//! Decides whether the scan at the foot of a chain is a lookup, which the session runs without the engine.

use lg_query::plan::{Demand, Op, Plan, Reach, Scan, SortKey, expr};

use super::divide::is_link;
use super::lay::Layer;

/// What the operators above a scan have asked for so far.
#[derive(Clone, Copy, Default)]
struct Asked<'a> {
    order: &'a [SortKey],
    limited: bool,
    leased: bool,
}

/// Whether the session can run all of `plan`.
pub(super) fn is_local(plan: &Plan) -> bool {
    match &plan.op {
        Op::Scan(scan) => scan.lookup.is_some(),
        Op::Values { .. } => true,
        op => is_link(op) && is_local(&plan.inputs[0]),
    }
}

impl Layer<'_> {
    /// If the scan becomes a lookup, that takes over the conditions and the order above it.
    pub(super) fn choose_lookup(&self, plan: &mut Plan) {
        self.look_up(plan, Asked::default());
    }

    fn look_up(&self, plan: &mut Plan, asked: Asked) -> bool {
        let Plan { op, inputs, .. } = plan;
        let absorbed = matches!(op, Op::Sort { .. })
            || matches!((&*op, inputs.first().map(|input| &input.op)), (Op::Filter(_), Some(Op::Scan(_))));
        let found = match (op, &mut inputs[..]) {
            (Op::Scan(scan), _) => self.give_lookup(scan, asked),
            (Op::Filter(conditions), [Plan { op: Op::Scan(scan), .. }]) => {
                let own = scan.filter.len();
                scan.filter.extend(conditions.iter().cloned());
                self.give_lookup(scan, asked) || {
                    scan.filter.truncate(own);
                    false
                }
            }
            (Op::Filter(_), [input]) => self.look_up(input, Asked { limited: false, ..asked }),
            (Op::Compute(_) | Op::Write(_), [input]) => self.look_up(input, asked),
            (Op::Lock(_), [input]) => self.look_up(input, Asked { leased: true, ..asked }),
            _ if !asked.order.is_empty() => false,
            (Op::Sort { keys, .. }, [input]) => self.look_up(input, Asked { order: keys, ..asked }),
            (limit @ Op::Limit { .. }, [input]) => {
                self.look_up(input, Asked { limited: asked.limited || limit.stops_early(), ..asked })
            }
            _ => false,
        };
        if found && absorbed {
            *plan = plan.take_input(0);
        }
        found
    }

    fn give_lookup(&self, scan: &mut Scan, asked: Asked) -> bool {
        let table = &self.common.tables[scan.table];
        let descending = asked.order.first().is_some_and(|key| key.descending);
        let position = |key: &SortKey| {
            let &(_, position) =
                scan.columns.iter().find(|(column, _)| Some(column.id) == expr::as_column(&key.expr))?;
            let moves_nulls = key.nulls_first != descending && !table.columns[position].not_null;
            (key.descending == descending && !moves_nulls).then_some(position)
        };
        let Some(order) = asked.order.iter().map(position).collect() else { return false };
        let demand = Demand { order, descending, limited: asked.limited };
        // A whole table is better read by the engine: at its stores, in parallel, and on a lower venue.
        let any_order_to_the_end = !asked.leased && !asked.limited && asked.order.is_empty();
        let access = scan.best_lookup(table, &demand, |index| !self.unreadable_indexes.contains(&index.id));
        scan.lookup = access.filter(|access| !(any_order_to_the_end && access.reach() == Reach::Everything));
        scan.lookup.is_some()
    }
}
