//! Decides whether the scan at the foot of a chain is a lookup, which the session runs without the engine.

use lg_query::plan::{Candidate, Op, Plan, Reach, Scan, SortKey};

use super::divide::{heads_chain, is_link};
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
            (Op::Expand { .. }, [input]) if heads_chain(input) => {
                self.look_up(input, Asked { limited: false, ..asked })
            }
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

    /// A lookup runs to its end, however long that takes. So it must read only rows that are wanted, unless a
    /// limit on leases needs its laziness. Anything else is tried as a shortcut, with the engine to fall back on.
    fn give_lookup(&self, scan: &mut Scan, asked: Asked) -> bool {
        let all = scan.candidates(&self.common.tables[scan.table], asked.order, self.unreadable_indexes);
        let is_sorted = |own: &&Candidate| own.sorted == asked.order.len() && !own.apart;
        let wastes_nothing = |Candidate { access, .. }: &&Candidate| {
            // A whole table is better read by the engine: at its stores, in parallel, and on a lower venue.
            let any_order_to_the_end = !asked.leased && !asked.limited && asked.order.is_empty();
            let is_export = any_order_to_the_end && access.reach() == Reach::Everything;
            access.index.is_none() && (access.exact || access.reach() == Reach::Rows) && !is_export
        };
        let claims = |Candidate { access, directed, .. }: &&Candidate| {
            let is_guided = access.exact || *directed || access.reach() <= Reach::ClosedRange;
            asked.leased && asked.limited && is_guided && access.reach() != Reach::Rows
        };
        let sorted = || all.iter().filter(is_sorted).filter(|own| own.access.is_sure());
        let sure =
            sorted().find(wastes_nothing).or_else(|| sorted().filter(claims).find(|own| own.access.exact));
        // Only a shortcut can take an index that lists the rows for some parameters and not for others.
        let has_better = all.iter().filter(is_sorted).any(|own| !own.access.is_sure());
        let chosen = sure.or_else(|| sorted().find(claims).filter(|_| !has_better));
        let is_contested = sure.is_none() && chosen.is_some() && all.len() > 1;
        scan.contested = is_contested.then(|| asked.order.to_vec());
        scan.lookup = chosen.map(|own| own.access.clone());
        scan.lookup.is_some()
    }
}
