//! A volatile function in `FROM` is called only if the conditions that do not read its result leave a row for it.
//!
//! A query's joins, subqueries and conditions stand on top of its first item, as *links* that each lack their first input.

use lg_value::{Comparison, Expr, Kind, Type};

use super::Binder;
use crate::bind::Yields;
use crate::plan::expr::{self, calls_volatile_routine};
use crate::plan::{Held, Ids, Join, JoinKind, Op, Plan, Rooted, Source};
use crate::push_conditions;

/// Leaves the first item, and returns the links from the lowest up. Each condition is one.
fn take_links(plan: &mut Plan) -> Vec<Plan> {
    let mut links = Vec::new();
    while let Op::Filter(_)
    | Op::Apply { .. }
    | Op::Join(Join { kind: JoinKind::Inner | JoinKind::Left, .. }) = plan.op
    {
        let input = plan.take_input(0);
        match std::mem::replace(plan, input) {
            Plan { op: Op::Filter(tests), .. } => {
                links.extend(tests.into_iter().rev().map(|test| Plan::unit().filter(vec![test])))
            }
            link => links.push(link),
        }
    }
    links.reverse();
    links
}

fn put_link(mut plan: Plan, mut link: Plan) -> Plan {
    let is_first = plan.is_unit();
    match (&mut plan.op, &mut link.op) {
        (Op::Filter(earlier), Op::Filter(tests)) => earlier.append(tests),
        (_, Op::Join(Join { kind: JoinKind::Inner, on, .. })) if is_first => {
            return link.inputs.remove(1).filter(std::mem::take(on));
        }
        _ => {
            link.inputs[0] = plan;
            return link;
        }
    }
    plan
}

fn may_drop_rows(link: &Plan) -> bool {
    match &link.op {
        Op::Apply { kind, inner } => *kind == JoinKind::Inner && !inner.has_one_row(),
        Op::Join(join) => join.kind == JoinKind::Inner,
        _ => true,
    }
}

fn calls_for_each_row(link: &Plan) -> bool {
    link.op.nested().is_some_and(|inner| !inner.stands_alone() && inner.any_expr(calls_volatile_routine))
}

fn is_join(link: &Plan) -> bool {
    matches!(link.op, Op::Join(_))
}

impl Binder<'_> {
    /// `reads` has each read of a shared query.
    pub(super) fn spare_calls(&mut self, plan: &mut Plan, reads: &[usize]) {
        if !self.reaches_volatile_routine(plan) {
            return;
        }
        let mut links = take_links(plan);
        if let Op::Union { .. } = plan.op {
            plan.inputs.iter_mut().for_each(|side| self.take_in_shared(side, reads));
        }
        for node in links.iter_mut().chain([&mut *plan]) {
            let alone = node.op.nested_mut().filter(|inner| inner.stands_alone());
            node.inputs.iter_mut().chain(alone).for_each(|inner| self.spare_calls(inner, reads));
        }
        for at in (0..links.len()).rev() {
            if calls_for_each_row(&links[at]) {
                let (later, call) = (links.split_off(at + 1), links.remove(at));
                links.extend(self.test_before(call, later));
            }
        }
        links
            .insert(0, Plan::unit().join(JoinKind::Inner, std::mem::replace(plan, Plan::unit()), Vec::new()));
        for at in 0..links.len() {
            if is_join(&links[at])
                && self.reaches_volatile_routine(&links[at].inputs[1])
                && !self.must_run(&links[at].inputs[1])
                && let Some(is_reached) = self.reaches_item(&links, at)
            {
                self.call_only_if(&is_reached, &mut links[at].inputs[1], reads);
            }
        }
        *plan = links.into_iter().fold(Plan::unit(), put_link);
    }

    /// The place of the shared query that `plan` reads, if that calls a volatile function and has no other reader.
    fn only_read_by(&self, plan: &Plan, reads: &[usize]) -> Option<usize> {
        let Op::Held(Held { source: Source::Shared(index), .. }) = plan.op else { return None };
        let is_own = reads.iter().filter(|own| **own == index).count() == 1;
        (is_own && self.reaches_volatile_routine(plan) && !self.must_run(plan)).then_some(index)
    }

    /// Such a query becomes part of a union's `side`, and so runs only in the turn of that.
    fn take_in_shared(&mut self, side: &mut Plan, reads: &[usize]) {
        match (self.only_read_by(side, reads), &side.op) {
            (Some(index), Op::Held(Held { columns, .. })) if self.writes.is_empty() => {
                let inner = self.shared[index].take();
                let renamed = columns.iter().map(|(own, at)| (own.clone(), inner.columns[*at].expr()));
                *side = inner.plan.compute(renamed.collect());
            }
            (_, Op::Compute(_) | Op::Filter(_)) => self.take_in_shared(&mut side.inputs[0], reads),
            _ => {}
        }
    }

    /// Puts the `later` links that can do without the results of `call` before it. A join would change how often it is made,
    /// so that stays, and a row only has to have a partner.
    fn test_before(&mut self, call: Plan, later: Vec<Plan>) -> Vec<Plan> {
        let tests =
            later.iter().rposition(|link| matches!(link.op, Op::Filter(_))).map_or(0, |last| last + 1);
        let (results, mut after, mut before) = (call.ids(), vec![call], Vec::new());
        let mut unknown = results.clone();
        for (at, link) in later.into_iter().enumerate() {
            let read = link.outer_ids();
            let draws_anew = read.is_empty() && link.op.exprs().into_iter().any(expr::varies);
            // A subquery of the select list may fail for a row that is dropped.
            let is_safe = at < tests || !after.iter().any(may_drop_rows);
            if read.is_disjoint(&unknown)
                && is_safe
                && !(draws_anew || is_join(&link) || calls_for_each_row(&link))
            {
                before.push(link);
            } else {
                unknown.extend(link.ids());
                after.push(link);
            }
        }
        if let Some(partners) = self.copy_without(&after[1..], results) {
            let mark = self.names.column("exists", Type::Bool);
            before.push(Plan::unit().apply(JoinKind::Mark(mark.clone()), partners));
            before.push(Plan::unit().filter(vec![mark.expr()]));
        }
        before.into_iter().chain(after).collect()
    }

    /// A condition for the whole statement: that a row comes to the item `at`. One that leads to the others' rows by its
    /// results comes before those. So does any other, unless they are outer to it or have one row at most, as in PostgreSQL.
    fn reaches_item(&mut self, links: &[Plan], at: usize) -> Option<Expr> {
        let results = links[at].ids();
        let chooses = |link: &Plan| {
            let is_test = may_drop_rows(link) || matches!(link.op, Op::Apply { kind: JoinKind::Mark(_), .. });
            let is_key =
                |part: &Expr| matches!(part.kind, Kind::Compare(Comparison::Eq) | Kind::Quantified { .. });
            is_test && link.any_expr(|own| own.any(&mut |part| is_key(part) && expr::reads(part, &results)))
        };
        let earlier = if links[at + 1..].iter().any(chooses) { 0 } else { at };
        let (mut others, mut unknown) = (Vec::new(), Ids::default());
        for (place, link) in links.iter().enumerate() {
            if !is_join(link)
                || place < earlier && (!may_drop_rows(&links[at]) || self.is_single(link, links))
            {
                others.push(link.clone());
            } else {
                unknown.extend(link.ids());
            }
        }
        let rows = self.copy_without(&others, unknown).filter(Plan::stands_alone)?;
        let found = self.names.column("exists", Type::Int8);
        let plan = rows.then(Op::Limit { offset: expr::int(0), count: expr::int(1) });
        let plan = plan.compute(vec![(found.clone(), expr::int(1))]);
        let shared = self.share(Rooted { plan, columns: vec![found] });
        Some(expr::not(expr::is_null(self.parameter(shared, Yields::Value, Type::Int8))))
    }

    /// Whether the conditions among `links` leave the item that `join` adds one row at most.
    fn is_single(&self, join: &Plan, links: &[Plan]) -> bool {
        let (item, own) = (&join.inputs[1], join.inputs[1].ids());
        let tests = links.iter().filter(|link| may_drop_rows(link)).flat_map(|link| link.op.exprs());
        let tests = tests.flat_map(Expr::conjuncts).filter(|test| expr::ids([*test]).is_subset(&own));
        self.has_one_row_at_most(&push_conditions(item.clone(), tests.cloned().collect()))
    }

    fn has_one_row_at_most(&self, plan: &Plan) -> bool {
        match &plan.op {
            Op::Scan(scan) => {
                scan.candidates(&self.tables[scan.table], &[], &[]).iter().any(|way| way.access.is_one_key())
            }
            Op::Held(Held { source: Source::Shared(index), .. }) => {
                self.has_one_row_at_most(&push_conditions(self.shared[*index].plan.clone(), Vec::new()))
            }
            Op::Limit { count, .. } if *count == expr::int(1) => true,
            Op::Filter(_) | Op::Compute(_) | Op::Sort { .. } | Op::Lock(_) | Op::Write(_) => {
                self.has_one_row_at_most(&plan.inputs[0])
            }
            _ => plan.has_one_row(),
        }
    }

    /// Those of `links` that can run twice, and without the `unknown` columns. `None` if they would drop no row.
    fn copy_without(&mut self, links: &[Plan], mut unknown: Ids) -> Option<Plan> {
        let mut copies = Vec::new();
        for link in links {
            let varies = link.any_expr(|own| self.varies(own));
            if varies
                || self.leases(link)
                || self.reaches_volatile_routine(link)
                || !link.outer_ids().is_disjoint(&unknown)
            {
                unknown.extend(link.ids());
            } else {
                copies.push(link.clone());
            }
        }
        copies.truncate(copies.iter().rposition(may_drop_rows)? + 1);
        let plan = copies.into_iter().fold(Plan::unit(), put_link);
        Some(Rooted { plan, columns: Vec::new() }.renumbered(&mut self.names).plan)
    }

    fn call_only_if(&mut self, condition: &Expr, plan: &mut Plan, reads: &[usize]) {
        plan.inputs.iter_mut().for_each(|input| self.call_only_if(condition, input, reads));
        let calls = plan.op.exprs().into_iter().any(calls_volatile_routine) || calls_for_each_row(plan);
        match plan.op {
            _ if let Some(index) = self.only_read_by(plan, reads) => {
                let mut rooted = self.shared[index].take();
                self.call_only_if(condition, &mut rooted.plan, reads);
                self.shared[index] = rooted;
            }
            _ if !calls => {}
            Op::Values { .. } => {
                let args = vec![condition.clone(), expr::null(Type::Int8), expr::int(0)];
                let limit =
                    Op::Limit { offset: expr::int(0), count: Expr::new(Kind::Case, Type::Int8, args) };
                *plan = std::mem::replace(plan, Plan::unit()).then(limit);
            }
            _ => plan.inputs[0] = plan.take_input(0).filter(vec![condition.clone()]),
        }
    }
}
