//! Computes once the groups and windows that a plan has several times, as it has those of a `WITH` query.
//!
//! This comes after conditions have moved down. So uses that read different rows stay apart, each with its own filters,
//! and those that read the same rows become one, with the columns of all.

use std::hash::BuildHasher;

use lg_types::HashMap;
use lg_value::{Expr, Kind};
use serde::Serialize;

use super::prune;
use crate::plan::{Column, Held, Id, Names, Op, Plan, Reuse, Rooted, Source, expr};
use crate::site::encode;

/// For the columns of one plan, those of another that have the same values.
type Twins = HashMap<Id, Column>;

/// Each of the `given` queries takes the place of the shared one with its number.
pub fn reuse(root: &mut Rooted, given: Vec<(usize, Rooted)>, names: &mut Names) {
    let mut finder = Finder { counts: HashMap::default(), found: Vec::new(), names };
    for (index, rooted) in given {
        let number = finder.found.len();
        root.plan.each_node(&mut |node| {
            if let Op::Held(Held { source, columns, .. }) = &node.op
                && *source == Source::Shared(index)
            {
                node.op = Op::Reuse(Reuse { number, columns: columns.clone(), sources: Vec::new() });
            }
        });
        finder.found.push(Found { outline: None, rooted, is_alone: false });
    }
    let plans = [&root.plan].into_iter().chain(finder.found.iter().map(|found| &found.rooted.plan));
    let candidates = Vec::from_iter(plans.flat_map(Plan::nodes).filter(|node| is_costly(node)));
    if candidates.len() < 2 && finder.found.is_empty() {
        return;
    }
    for node in candidates {
        *finder.counts.entry(outline(node)).or_default() += 1;
    }
    prune(&mut root.plan, &root.columns);
    finder.search(&mut root.plan);
    let mut searched = Vec::new();
    // The largest first, since it may contain copies of the others.
    while let Some(number) = (0..finder.found.len())
        .filter(|number| !searched.contains(number))
        .max_by_key(|&number| finder.found[number].rooted.plan.nodes().len())
    {
        searched.push(number);
        finder.found[number].outline = None;
        let Rooted { mut plan, columns } = finder.found[number].rooted.take();
        prune(&mut plan, &columns);
        finder.search_beneath(&mut plan);
        finder.found[number].rooted.plan = plan;
    }
    let mut found = Vec::from_iter(finder.found.into_iter().map(Some));
    // Joins are ordered from left to right, so the first use has its estimate before the others need it.
    root.plan.each_node(&mut |node| {
        if let Op::Reuse(own) = &mut node.op
            && let Some(Found { rooted, is_alone, .. }) = found[own.number].take()
        {
            if is_alone {
                *node = rooted.plan;
            } else {
                own.sources = rooted.columns.iter().map(Column::expr).collect();
                node.inputs = vec![rooted.plan];
            }
        }
    });
    prune(&mut root.plan, &root.columns);
}

struct Finder<'a> {
    /// How many candidates have each [`outline`].
    counts: HashMap<u64, usize>,
    found: Vec<Found>,
    names: &'a mut Names,
}

struct Found {
    /// While it may still gain uses.
    outline: Option<u64>,
    rooted: Rooted,
    is_alone: bool,
}

impl Finder<'_> {
    fn search(&mut self, plan: &mut Plan) {
        let outline = is_costly(plan).then(|| outline(plan));
        let Some(outline) = outline.filter(|own| self.counts.get(own) > Some(&1) && is_pure(plan)) else {
            return self.search_beneath(plan);
        };
        let (wanted, mut known) = (plan.output.clone(), None);
        for (number, found) in self.found.iter_mut().enumerate().filter(|own| own.1.outline == Some(outline))
        {
            let mut merged = found.rooted.plan.clone();
            if let Some(twins) = merge(&mut merged, plan, self.names) {
                (found.rooted.plan, found.is_alone, known) = (merged, false, Some((number, twins)));
                break;
            }
        }
        let (number, twins) = known.unwrap_or_else(|| {
            let rooted = Rooted { plan: std::mem::replace(plan, Plan::unit()), columns: Vec::new() };
            self.found.push(Found { outline: Some(outline), rooted, is_alone: true });
            (self.found.len() - 1, wanted.iter().map(|column| (column.id, column.clone())).collect())
        });
        let kept = &mut self.found[number].rooted.columns;
        let place = |column: Column| {
            let twin = &twins[&column.id];
            let position = kept.iter().position(|own| own == twin).unwrap_or_else(|| {
                kept.push(twin.clone());
                kept.len() - 1
            });
            (column, position)
        };
        let columns = wanted.into_iter().map(place).collect();
        *plan = Plan::new(Op::Reuse(Reuse { number, columns, sources: Vec::new() }), Vec::new());
    }

    /// What is reused is computed at once and whole, so a limit must not have spared any of it.
    fn search_beneath(&mut self, plan: &mut Plan) {
        fn reads_all(plan: &Plan) -> bool {
            match plan.op {
                Op::Compute(_) | Op::Filter(_) => reads_all(&plan.inputs[0]),
                _ => matches!(plan.op, Op::Sort { .. } | Op::Aggregate(_)),
            }
        }
        if !plan.op.stops_early() || reads_all(&plan.inputs[0]) {
            plan.inputs.iter_mut().for_each(|input| self.search(input));
        }
    }
}

/// It holds its rows anyway, so keeping its result costs no more than that did.
fn is_costly(plan: &Plan) -> bool {
    matches!(plan.op, Op::Aggregate(_) | Op::Window(_))
}

/// It reads a table, and a second run would do just the same.
pub fn is_pure(plan: &Plan) -> bool {
    let ops = plan.ops();
    let is_plain = |op: &&Op| op.nested().is_none() && !matches!(op, Op::Lock(_) | Op::Write(_));
    ops.iter().all(is_plain)
        && ops.iter().any(|op| matches!(op, Op::Scan(_)))
        && !plan.any_expr(expr::is_volatile)
}

/// Plans that can be merged have the same.
fn outline(plan: &Plan) -> u64 {
    let (mut tables, mut constants) = (Vec::new(), Vec::new());
    for node in plan.nodes() {
        if let Op::Scan(scan) = &node.op {
            tables.push(scan.table);
            for test in &scan.filter {
                test.any(&mut |part| {
                    constants.extend(expr::as_constant(part).map(encode));
                    false
                });
            }
        }
    }
    tables.sort_unstable();
    constants.sort_unstable();
    let keys = if let Op::Aggregate(aggregate) = &plan.op { Some(aggregate.keys.len()) } else { None };
    foldhash::fast::FixedState::default().hash_one((keys, tables, constants))
}

/// If `other` has the same rows as `plan`, adds its columns to it.
fn merge(plan: &mut Plan, other: &Plan, names: &mut Names) -> Option<Twins> {
    let computes = |op: &Op| matches!(op, Op::Compute(columns) if !columns.is_empty());
    // One that nobody read has been pruned.
    match [&plan.op, &other.op].map(computes) {
        [true, false] => return merge(&mut plan.inputs[0], other, names),
        [false, true] => *plan = std::mem::replace(plan, Plan::unit()).then(Op::Compute(Vec::new())),
        _ => {}
    }
    (plan.inputs.len() == other.inputs.len()).then_some(())?;
    let inputs = plan.inputs.iter_mut().zip(&other.inputs).map(|(own, other)| merge(own, other, names));
    let inputs: Vec<Twins> = inputs.collect::<Option<_>>()?;
    let mut op = other.op.clone();
    let mut twins = Twins::from_iter(inputs.iter().flatten().map(|(id, twin)| (*id, twin.clone())));
    let rename = |value: &mut Expr, twins: &Twins| {
        value.rewrite(&mut |part| {
            if let Kind::Column(id) = &mut part.kind {
                *id = twins.get(id).map_or(Id::MAX, |twin| twin.id);
            }
        })
    };
    match (&mut plan.op, &mut op) {
        (Op::Scan(own), Op::Scan(scan)) => add(&mut own.columns, &scan.columns, &mut twins, names),
        (_, Op::Union { sources, .. }) => (sources.iter_mut().zip(&inputs))
            .for_each(|(source, twins)| source.iter_mut().for_each(|value| rename(value, twins))),
        _ => {}
    }
    if !matches!(op, Op::Union { .. }) {
        op.exprs_mut().into_iter().for_each(|value| rename(value, &twins));
    }
    match (&mut plan.op, &op) {
        (Op::Scan(own), Op::Scan(scan)) => {
            same((own.table, &own.filter, &own.ranges), (scan.table, &scan.filter, &scan.ranges))?
        }
        (Op::Held(own), Op::Held(held)) => {
            (own.source == held.source && own.batches.is_none() && held.batches.is_none()).then_some(())?;
            add(&mut own.columns, &held.columns, &mut twins, names)
        }
        (Op::Reuse(own), Op::Reuse(reuse)) => {
            same(own.number, reuse.number)?;
            add(&mut own.columns, &reuse.columns, &mut twins, names)
        }
        (Op::Compute(own), Op::Compute(columns)) => add(own, columns, &mut twins, names),
        (Op::Aggregate(own), Op::Aggregate(aggregate)) => {
            let keys = |keys: &[(Column, Expr)]| Vec::from_iter(keys.iter().map(|(_, key)| key.clone()));
            same(keys(&own.keys), keys(&aggregate.keys))?;
            twins = aggregate.keys.iter().zip(&own.keys).map(|(a, b)| (a.0.id, b.0.clone())).collect();
            let known = own.calls.len();
            add(&mut own.calls, &aggregate.calls, &mut twins, names);
            // A total has no groups to spill by, so its lists and its `DISTINCT` calls have been parted on purpose.
            let needs_rows = own.keys.is_empty() && own.calls.iter().any(|(_, call)| call.merge().is_none());
            (!needs_rows || own.calls.len() == known).then_some(())?
        }
        (Op::Window(own), Op::Window(window)) => {
            same((&own.partition, &own.order), (&window.partition, &window.order))?;
            add(&mut own.calls, &window.calls, &mut twins, names)
        }
        (Op::Union { columns: own_columns, sources: own_sources }, Op::Union { columns, sources }) => {
            let by_column = |columns: &[Column], sources: &[Vec<Expr>]| {
                let values = |nth: usize| Vec::from_iter(sources.iter().map(|source| source[nth].clone()));
                Vec::from_iter(columns.iter().cloned().zip((0..columns.len()).map(values)))
            };
            let mut all = by_column(own_columns, own_sources);
            twins.clear();
            add(&mut all, &by_column(columns, sources), &mut twins, names);
            for (column, values) in all.split_off(own_columns.len()) {
                own_columns.push(column);
                own_sources.iter_mut().zip(values).for_each(|(source, value)| source.push(value));
            }
        }
        (own, _) => {
            for (column, twin) in op.defined_mut().into_iter().zip(own.defined()) {
                twins.insert(column.id, twin.clone());
                column.id = twin.id;
            }
            same(&*own, &op)?
        }
    }
    let shown = other.ids();
    twins.retain(|id, _| shown.contains(id));
    Some(twins)
}

/// Unlike `==`, it tells `1.0` from `1.00`.
fn same<T: Serialize>(a: T, b: T) -> Option<()> {
    (encode(&a) == encode(&b)).then_some(())
}

/// Finds each of `others` among `own` by its definition, or else adds it.
fn add<T: Serialize + Clone>(
    own: &mut Vec<(Column, T)>,
    others: &[(Column, T)],
    twins: &mut Twins,
    names: &mut Names,
) {
    let mut known =
        HashMap::from_iter(own.iter().map(|(column, how)| (encode(&(&column.ty, how)), column.clone())));
    for (column, how) in others {
        let twin = known.entry(encode(&(&column.ty, how))).or_insert_with(|| {
            let name = names.name(column.id).to_owned();
            let twin = names.column(&name, column.ty.clone());
            own.push((twin.clone(), how.clone()));
            twin
        });
        twins.insert(column.id, twin.clone());
    }
}
