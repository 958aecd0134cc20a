//! Turns the `DISTINCT` of aggregate calls into a grouping, which can be shared out and can spill.

use lg_value::{Comparison, Expr, Type};

use super::{merging, passed_on};
use crate::plan::{Aggregate, Call, Column, Names, Op, SetCall, expr};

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
        for entry @ (column, call) in &aggregate.calls {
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
        let copying = match values.len() {
            0 => return None,
            1 => None,
            _ if Op::Aggregate(aggregate.clone()).exprs().into_iter().any(expr::is_volatile) => return None,
            count => {
                let copy = names.column("copy", Type::Int8);
                let is_copy = |nth| expr::compare(Comparison::Eq, copy.expr(), expr::int(nth));
                for (nth, (_, arg)) in (1..).zip(&mut values) {
                    *arg = expr::only_if(is_copy(nth), arg.clone());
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

/// It is NULL where the filter fails, and calls that can be merged pass over NULL.
fn distinct_argument(call: &Call) -> Option<Expr> {
    let [arg] = &call.args[..] else { return None };
    Call { distinct: false, ..call.clone() }.merge().filter(|_| call.distinct)?;
    Some(call.filter.clone().map_or_else(|| arg.clone(), |filter| expr::only_if(filter, arg.clone())))
}
