//! Divides a plan between the session and the engine.
//!
//! Only the session can lease, write or make a call that acts, and it can do little else: filter, compute and stop
//! at a limit. So a *chain* of those operators is the session's from its top down to the last that needs it. A chain
//! beneath any other operator is cut off as a stage, and the engine reads its rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_catalog::Table;
use lg_query::plan::{Action, Column, Held, Ids, Op, Plan, Rooted, Source, expr};
use lg_query::{Bound, Effect, Yields, misplaced_call, push_conditions};
use lg_syntax::ast::IfTaken;
use lg_types::{Error, HashMap, Result};
use lg_value::{Expr, Kind};

use super::{Early, StageResult};
use crate::call;

fn acts(expr: &Expr) -> bool {
    call::effect(expr) != Effect::None
}

fn is_sessions(op: &Op) -> bool {
    matches!(op, Op::Lock(_) | Op::Write(_)) || op.exprs().into_iter().any(acts)
}

/// Whether any operator of `plan` leases, writes or acts.
fn needs_session(plan: &Plan) -> bool {
    plan.ops().into_iter().any(is_sessions)
}

/// Apart from what users' functions may do.
pub fn changes_anything(bound: &Bound) -> bool {
    let changes =
        |op: &Op| matches!(op, Op::Lock(_) | Op::Write(_)) || op.exprs().into_iter().any(call::acts_itself);
    bound.shared.iter().chain([&bound.root]).flat_map(|rooted| rooted.plan.ops()).any(changes)
}

pub(super) fn is_link(op: &Op) -> bool {
    matches!(op, Op::Filter(_) | Op::Compute(_) | Op::Limit { .. } | Op::Lock(_) | Op::Write(_))
}

/// Whether the session must run the top operator.
pub(super) fn heads_chain(plan: &Plan) -> bool {
    match &plan.op {
        op @ Op::Values { .. } => is_sessions(op),
        // A function's rows are used before it is called for the next row, if there is one.
        op if op.unnests().is_some() => {
            let input = &plan.inputs[0];
            heads_chain(input) && !input.has_one_row() && input.any_expr(expr::calls_volatile_routine)
        }
        op => is_link(op) && (is_sessions(op) || heads_chain(&plan.inputs[0])),
    }
}

pub(super) struct Division {
    /// Those of `shared` that the session must run, in order.
    pub staged: Vec<(usize, StageResult)>,
    /// These two are as in [`Program`](super::Program).
    pub writes_ahead: usize,
    pub turns: Vec<usize>,
    /// As in [`Stage`](super::Stage), for each of `staged`.
    pub timing: Vec<(Option<Early>, Option<Vec<usize>>)>,
    /// As [`Layer::cuts`](super::lay::Layer::cuts).
    pub cuts: HashMap<usize, Plan>,
}

/// Adds what it cuts off to `shared`. The `writes` are those in its `WITH`.
pub(super) fn divide(
    root: &mut Rooted,
    shared: &mut Vec<Rooted>,
    firsts: &[(usize, Yields)],
    writes: &[usize],
    own_params: usize,
    tables: &[Arc<Table>],
) -> Result<Division> {
    let mut reads: Vec<_> =
        shared.iter().chain([&*root]).flat_map(|rooted| rooted.plan.shared_reads()).collect();
    let written = shared.len();
    shared.push(root.take());
    let ahead = run_ahead(shared, writes);
    // So none becomes part of a chain, which could stop it early or start it late.
    reads.retain(|read| !ahead.contains(read));
    // Each reads only those before it.
    for index in 0..=written {
        let mut plan = shared[index].take().plan;
        // The engine does this itself, and better, once it knows the parameters.
        if needs_session(&plan) || reads_one_table(&plan) {
            plan = push_conditions(plan, Vec::new());
        }
        continue_chain(&mut plan, shared, &reads);
        shared[index].plan = plan;
    }
    let mut cuts = HashMap::default();
    for index in 0..=written {
        let mut rooted = shared[index].take();
        if needs_session(&rooted.plan) {
            let mut read = expr::ids(rooted.plan.ops().into_iter().flat_map(Op::exprs));
            read.extend(rooted.columns.iter().map(|column| column.id));
            Cutter { shared, read, tables, leased: Ids::default(), cuts: &mut cuts }
                .follow(&mut rooted.plan)?;
        }
        shared[index] = rooted;
    }
    shared.iter().try_for_each(|rooted| check_skipping(&rooted.plan, shared, false))?;
    *root = shared[written].take();
    let mut order =
        Order { shared, firsts, own_params, takes_late: true, seen: Vec::new(), stages: Vec::new() };
    ahead.iter().for_each(|&index| order.add(index, StageResult::Shared(index)));
    let writes_ahead = order.stages.len();
    order.add_needs_of(&root.plan);
    let calls_on_lease = |expr: &Expr| call::effect(expr) == Effect::Leases;
    if (0..shared.len()).any(|at| !order.seen.contains(&at) && shared[at].plan.any_expr(calls_on_lease)) {
        return Err(Error::unsupported("a lease function in a WITH query that nothing reads").with_detail(
            "Such a query never runs. Name it in FROM, or make the call in a statement of its own.",
        ));
    }
    let turns = if writes.is_empty() { Vec::new() } else { order.turns(&root.plan, writes) };
    let timing = order.timing(&root.plan, &ahead);
    Ok(Division { staged: order.stages, writes_ahead, turns, timing, cuts })
}

/// The writes, and each query that leases or acts, and that a later write would overtake if it waited for its reader.
fn run_ahead(shared: &[Rooted], writes: &[usize]) -> BTreeSet<usize> {
    let mut ahead = BTreeSet::from_iter(writes.iter().copied());
    for (reader, rooted) in shared.iter().enumerate() {
        let Some(write) = writes.iter().rfind(|&&write| write < reader) else { continue };
        let earlier = rooted.plan.shared_reads().into_iter().filter(|read| read < write);
        ahead.extend(earlier.filter(|&read| needs_session(&shared[read].plan)));
    }
    ahead
}

fn reads_one_table(plan: &Plan) -> bool {
    match &plan.op {
        Op::Scan(_) => true,
        op => (is_link(op) || matches!(op, Op::Sort { .. })) && reads_one_table(&plan.inputs[0]),
    }
}

/// A `WITH` query that is read once, at the foot of a chain, becomes part of it, and so stops when the chain does.
fn continue_chain(plan: &mut Plan, shared: &mut [Rooted], reads: &[usize]) {
    match &plan.op {
        Op::Held(Held { source: Source::Shared(index), columns, .. })
            if reads.iter().filter(|&read| read == index).count() == 1
                && heads_chain(&shared[*index].plan) =>
        {
            let inner = shared[*index].take();
            let renamed =
                columns.iter().map(|(column, position)| (column.clone(), inner.columns[*position].expr()));
            *plan = inner.plan.compute(renamed.collect());
        }
        op if is_link(op) => continue_chain(&mut plan.inputs[0], shared, reads),
        _ => {}
    }
}

/// A stage runs to its end. So with `SKIP LOCKED` and no limit of its own it would claim every free row, and leave
/// none to other workers, where a limit above it was meant to stop it.
fn check_skipping(plan: &Plan, shared: &[Rooted], limited: bool) -> Result<()> {
    fn skips_to_the_end(plan: &Plan) -> bool {
        match &plan.op {
            Op::Lock(locked) => locked.iter().any(|own| own.lock.if_taken == IfTaken::Skip),
            op => is_link(op) && !op.stops_early() && skips_to_the_end(&plan.inputs[0]),
        }
    }
    let limited = match &plan.op {
        Op::Held(Held { source: Source::Shared(index), .. })
            if limited && skips_to_the_end(&shared[*index].plan) =>
        {
            return Err(Error::unsupported(
                "a LIMIT outside a join or subquery over rows locked with SKIP LOCKED",
            )
            .with_detail("Put the LIMIT in the query that has SKIP LOCKED."));
        }
        Op::Sort { .. } | Op::Aggregate(_) | Op::Window(_) => false,
        op => limited || op.stops_early(),
    };
    plan.inputs.iter().try_for_each(|input| check_skipping(input, shared, limited))
}

struct Cutter<'a> {
    shared: &'a mut Vec<Rooted>,
    /// The columns that anything reads.
    read: Ids,
    tables: &'a [Arc<Table>],
    /// The keys of the scans whose rows are leased further up.
    leased: Ids,
    cuts: &'a mut HashMap<usize, Plan>,
}

impl Cutter<'_> {
    /// `plan` is run once, and the session takes its rows.
    fn follow(&mut self, plan: &mut Plan) -> Result<()> {
        if !heads_chain(plan) {
            return self.cut_within(plan, false);
        }
        self.keep_leased_keys(plan);
        let in_place = match &plan.op {
            op @ (Op::Filter(_) | Op::Limit { .. }) => !op.exprs().into_iter().any(acts),
            _ => true,
        };
        if in_place {
            plan.inputs.iter_mut().try_for_each(|input| self.follow(input))
        } else {
            Err(misplaced_call())
        }
    }

    /// Those must come through any stage between a scan and the operator that leases its rows.
    fn keep_leased_keys(&mut self, plan: &Plan) {
        let columns = match &plan.op {
            Op::Lock(locked) => Vec::from_iter(locked.iter().map(|own| own.scan.clone())),
            Op::Write(write) if let Action::Merge { target, .. } = &write.action => vec![target[0].0.expr()],
            _ => return,
        };
        for scan in columns.iter().filter_map(|column| plan.scan_of(column)) {
            let key = scan.columns.iter().filter(|(_, at)| self.tables[scan.table].key.contains(at));
            self.leased.extend(key.map(|(column, _)| column.id));
        }
        self.read.extend(&self.leased);
    }

    /// The engine takes the rows of `plan`. If that is `nested`, it may do so many times, or never.
    fn cut_within(&mut self, plan: &mut Plan, nested: bool) -> Result<()> {
        if plan.op.exprs().into_iter().any(acts) && (nested || !heads_chain(plan)) {
            return Err(misplaced_call());
        } else if heads_chain(plan) && plan.stands_alone() && !(nested && plan.any_expr(acts)) {
            let columns: Vec<Column> =
                plan.columns().into_iter().filter(|own| self.read.contains(&own.id)).collect();
            let is_leased = columns.iter().any(|own| self.leased.contains(&own.id));
            self.follow(plan)?;
            self.cuts.extend(is_leased.then(|| (self.shared.len(), plan.clone())));
            let held = Plan::held(Source::Shared(self.shared.len()), &columns);
            self.shared.push(Rooted { plan: std::mem::replace(plan, held), columns });
            return Ok(());
        } else if is_sessions(&plan.op) {
            return Err(Error::unsupported(
                "FOR UPDATE or FOR SHARE in a subquery that refers to the query around it",
            ));
        }
        plan.inputs.iter_mut().try_for_each(|input| self.cut_within(input, nested))?;
        plan.op.nested_mut().map_or(Ok(()), |inner| self.cut_within(inner, true))
    }
}

fn is_stable_call(plan: &Plan) -> bool {
    matches!(&plan.op, Op::Compute(only) if plan.inputs[0].is_unit()
        && matches!(&only[..], [(_, value)] if expr::calls_stable_routine(value) && call::only_reads(value)))
}

/// Puts each stage after those that it reads. One that nothing reads never runs.
struct Order<'a> {
    shared: &'a [Rooted],
    firsts: &'a [(usize, Yields)],
    own_params: usize,
    /// Whether it counts a subquery that runs only when it is asked.
    takes_late: bool,
    seen: Vec<usize>,
    stages: Vec<(usize, StageResult)>,
}

impl Order<'_> {
    /// PostgreSQL runs what `root` reads, then `root`, and then the other `writes` from the last to the first.
    fn turns(&self, root: &Plan, writes: &[usize]) -> Vec<usize> {
        let mut theirs = Order { seen: Vec::new(), stages: Vec::new(), ..*self };
        theirs.add_needs_of(root);
        let of_root = theirs.stages.len();
        writes.iter().rev().for_each(|&index| theirs.add(index, StageResult::Shared(index)));
        let mut by_index = vec![0; self.shared.len()];
        for (place, (index, _)) in theirs.stages.iter().enumerate() {
            by_index[*index] = place + usize::from(place >= of_root);
        }
        self.stages.iter().map(|(index, _)| by_index[*index]).chain([of_root]).collect()
    }

    /// For [`Division::timing`].
    fn timing(&self, root: &Plan, ahead: &BTreeSet<usize>) -> Vec<(Option<Early>, Option<Vec<usize>>)> {
        let plan_of = |index: usize| &self.shared[index].plan;
        let surely = || Order { takes_late: false, seen: Vec::new(), stages: Vec::new(), ..*self };
        let mut first = surely();
        for &(index, result) in &self.stages {
            if ahead.contains(&index) || plan_of(index).any_expr(|own| call::effect(own) == Effect::Leases) {
                first.add(index, result);
            }
        }
        first.add_needs_of(root);
        let is_late = |index: &usize| !first.seen.contains(index);
        let place_of = |index: usize| self.stages.iter().position(|own| own.0 == index);
        let unread = self
            .stages
            .iter()
            .filter(|own| ahead.contains(&own.0) || matches!(own.1, StageResult::Param { .. }));
        let early = Early::of(root, &Vec::from_iter(unread.map(|own| plan_of(own.0))), self.shared);
        let timing = |&(index, result): &(usize, StageResult)| {
            let late = is_late(&index).then(|| {
                let mut needs = surely();
                needs.add(index, result);
                needs.stages.iter().map(|own| own.0).filter(is_late).filter_map(place_of).collect()
            });
            let calls = !ahead.contains(&index) && plan_of(index).any_expr(expr::calls_volatile_routine);
            (early.get(&index).copied().filter(|_| calls), late)
        };
        self.stages.iter().map(timing).collect()
    }

    fn find_params(&self, expr: &Expr, needs: &mut Vec<(usize, StageResult)>) {
        if let Kind::Param(number) = expr.kind
            && let Some(at) = number.checked_sub(self.own_params)
            && let Some(&(index, yields @ (Yields::Value | Yields::Array))) = self.firsts.get(at)
        {
            let catches = self.firsts.get(at + 1) == Some(&(index, Yields::Failure));
            needs.push((index, StageResult::Param { number, yields, catches }));
        } else if self.takes_late || expr::as_late(expr).is_none() {
            expr.args.iter().for_each(|arg| self.find_params(arg, needs));
        }
    }

    fn add_needs_of(&mut self, plan: &Plan) {
        let mut needs: Vec<_> =
            plan.shared_reads().into_iter().map(|index| (index, StageResult::Shared(index))).collect();
        plan.ops().into_iter().flat_map(Op::exprs).for_each(|expr| self.find_params(expr, &mut needs));
        // A stable call that runs once may use a setting that a function in `FROM` changes. One in `FROM` keeps its place.
        let has_volatile =
            needs.iter().any(|own| self.shared[own.0].plan.any_expr(expr::calls_volatile_routine));
        let follows = |plan: &Plan, result: &StageResult| {
            has_volatile && matches!(result, StageResult::Param { .. }) && is_stable_call(plan)
        };
        needs.sort_by_key(|(index, result)| (follows(&self.shared[*index].plan, result), *index));
        needs.into_iter().for_each(|(index, result)| self.add(index, result));
    }

    fn add(&mut self, index: usize, result: StageResult) {
        if !self.seen.contains(&index) {
            self.seen.push(index);
            let plan = &self.shared[index].plan;
            self.add_needs_of(plan);
            if heads_chain(plan) || matches!(result, StageResult::Param { .. }) {
                self.stages.push((index, result));
            }
        }
    }
}
