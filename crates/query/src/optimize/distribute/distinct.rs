//! Turns the `DISTINCT` of aggregate calls into a grouping, which can be shared out and can spill.

use lg_value::{Comparison, Expr, Type};

use super::{merging, passed_on};
use crate::plan::{Aggregate, Call, Column, JoinKind, Names, Op, Plan, Reduce, SetCall, expr};

/// What runs before an aggregate, so that it needs no `DISTINCT`.
pub struct Deduplication {
    /// With several arguments, each gets a copy of every row, in which the others are NULL.
    pub copying: Option<Op>,
    /// Groups by those arguments too.
    pub first: Aggregate,
}

impl Deduplication {
    /// Changes `aggregate` to read the result.
    pub fn of(aggregate: &mut Aggregate, names: &mut Names) -> Option<Deduplication> {
        let mut values: Vec<(Column, Expr)> = Vec::new();
        let (mut first, mut second) = (Vec::new(), Vec::new());
        let mut lists = Vec::new();
        for entry @ (column, call) in &aggregate.calls {
            if call.distinct && distinct_argument(call).is_none() {
                lists.push(second.len());
                second.push(entry.clone());
                continue;
            }
            let Some(arg) = distinct_argument(call) else {
                second.push(merging(entry)?);
                first.push(entry.clone());
                continue;
            };
            let at = values.iter().position(|(_, known)| *known == arg).unwrap_or_else(|| {
                values.push((names.column("distinct", arg.ty.clone()), arg));
                values.len() - 1
            });
            second.push((column.clone(), Call::new(call.reduce, vec![values[at].0.expr()])));
        }
        values.first()?;
        let mut copies = Vec::from_iter(0..values.len());
        // A call that lists its values keeps its DISTINCT, and has a copy for all that it reads. Its filter tells which.
        for (copy, &place) in (values.len()..).zip(&lists) {
            let call = &mut second[place].1;
            let filter = call.filter.take();
            let mut pass_on = |input: &mut Expr| {
                let column = names.column("listed", input.ty.clone());
                let value = std::mem::replace(input, column.expr());
                values.push((
                    column,
                    filter.clone().into_iter().fold(value, |value, filter| expr::only_if(filter, value)),
                ));
                copies.push(copy);
            };
            let inputs = call.args.iter_mut().chain(call.order.iter_mut().map(|key| &mut key.expr));
            inputs.filter(|input| expr::as_constant(input).is_none()).for_each(&mut pass_on);
            pass_on(call.filter.insert(Expr::constant(true, Type::Bool)));
        }
        let copying = match copies.last()? + 1 {
            1 => None,
            _ if Op::Aggregate(aggregate.clone()).exprs().into_iter().any(expr::is_volatile) => return None,
            count => {
                let copy = names.column("copy", Type::Int8);
                let is_copy = |nth| expr::compare(Comparison::Eq, copy.expr(), expr::int(nth));
                for (copy, (_, arg)) in copies.iter().zip(&mut values) {
                    *arg = expr::only_if(is_copy(*copy as i64 + 1), arg.clone());
                }
                for (_, call) in &mut first {
                    call.filter =
                        Some(expr::all([is_copy(1)].into_iter().chain(call.filter.take()).collect()));
                }
                let series = SetCall::Series([1, count as i64, 1].map(expr::int));
                Some(Op::Expand { calls: vec![(copy, series)], ordinal: None })
            }
        };
        let mut keys = std::mem::take(&mut aggregate.keys);
        (aggregate.keys, aggregate.calls) = (passed_on(&keys), second);
        keys.extend(values);
        Some(Deduplication { copying, first: Aggregate { keys, calls: first, partial: false } })
    }
}

/// A list without `DISTINCT` needs its repeats and their order, so it cannot pass through a [`Deduplication`]. In a
/// total, which has no groups to spill by, such lists get a run of the input to themselves.
pub fn part_from_lists(plan: &mut Plan, names: &mut Names) {
    let Op::Aggregate(Aggregate { keys, calls, .. }) = &mut plan.op else { return };
    let is_plain_list = |(_, call): &(Column, Call)| !call.distinct && call.merge().is_none();
    let input = &mut plan.inputs[0];
    if keys.is_empty()
        && calls.iter().any(is_plain_list)
        && calls.iter().any(|(_, call)| distinct_argument(call).is_some())
        && !input.any_expr(Expr::is_volatile)
        && !input.depends_on_order()
    {
        let move_down = |(column, call): &mut (Column, Call)| {
            let part = names.column("total", column.ty.clone());
            (part.clone(), std::mem::replace(call, Call::new(Reduce::Any, vec![part.expr()])))
        };
        let (lists, others) = calls.iter_mut().map(move_down).partition(is_plain_list);
        let [lists, others] = [lists, others].map(|calls| input.clone().aggregate(Vec::new(), calls));
        *input = lists.join(JoinKind::Inner, others, Vec::new());
    }
}

/// It is NULL where the filter fails, and calls that can be merged pass over NULL.
fn distinct_argument(call: &Call) -> Option<Expr> {
    let [arg] = &call.args[..] else { return None };
    Call { distinct: false, ..call.clone() }.merge().filter(|_| call.distinct)?;
    Some(call.filter.clone().map_or_else(|| arg.clone(), |filter| expr::only_if(filter, arg.clone())))
}
