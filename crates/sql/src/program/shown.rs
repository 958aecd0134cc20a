//! Finds the tables whose values a statement that acquires leases may return or save.
//!
//! It follows each result back to the scans that it came from. A primary key is the same before and after a grant, and
//! what only picks the keys and terms of an acquire is not shown, so neither counts. A locked scan does, since no lock keeps
//! the rows that it did not find.

use std::sync::Arc;

use lg_query::Bound;
use lg_query::plan::{self, Action, Column, Id, JoinKind, Op, Plan, expr};
use lg_types::{HashMap, HashSet, Result, TableId};
use lg_value::{Expr, Kind, Layout, Row};

use super::write::exprs_of;
use super::{Body, Pipeline, Source};
use crate::call::Call;

type Tables = HashSet<TableId>;

/// One of those tables.
pub struct Shown {
    pub table: TableId,
    name: lg_catalog::FullName,
    layout: Layout,
    /// The positions of all that the statement reads of it, for whatever purpose.
    columns: Vec<usize>,
}

impl Shown {
    /// A lease call finds its table in the present catalog, so it may have leased other rows than the plan has read.
    pub fn check_same_in(&self, catalog: &lg_catalog::Catalog) -> Result<()> {
        match catalog.table(&self.name).ok() {
            Some(now) if (now.id, now.version) == (self.table, self.layout.version) => Ok(()),
            _ => Err(lg_types::error!(
                STALE_PLAN,
                "table \"{}\" has changed since the statement read it",
                self.name
            )),
        }
    }

    /// Whether the statement would have done the same with either version of a row.
    pub fn looks_alike(&self, old: &Row, new: &Row) -> Result<bool> {
        let read = |row| {
            let values = self.layout.decode(row)?;
            Ok::<_, lg_types::Error>(Row::encode(&Vec::from_iter(
                self.columns.iter().map(|&at| values[at].clone()),
            )))
        };
        Ok(read(old)? == read(new)?)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Input {
    Column(Id),
    Param(usize),
}

/// What a value is made from.
#[derive(Default)]
struct Origin {
    inputs: Vec<Input>,
    /// It is a column of this table, and no part of its key.
    stored: Option<TableId>,
    /// It tells which rows these have, as a count, `EXISTS` or an outer join's NULL does.
    rows_of: Tables,
}

/// What happens in a plan, and in the queries that it reads.
#[derive(Clone, Default)]
struct Beneath {
    acquires: bool,
    scanned: Tables,
}

impl Beneath {
    fn add(&mut self, other: &Beneath) {
        self.acquires |= other.acquires;
        self.scanned.extend(&other.scanned);
    }
}

struct Lineage<'a> {
    bound: &'a Bound,
    shared: Vec<Beneath>,
    origins: HashMap<Input, Origin>,
    /// What the acquires take as keys.
    keys: Vec<Input>,
    /// What is returned, saved, or tested after a grant.
    used: Vec<Input>,
}

/// A takeover counts as one: until then the lease's earlier user could write.
fn is_acquire(expr: &Expr) -> bool {
    let acquires = |call: Call| {
        call.is_acquire() || matches!(call, Call::TryAcquire | Call::TryAcquireRange | Call::Use)
    };
    matches!(expr.kind, Kind::External(id) if Call::numbered(id).is_ok_and(acquires))
}

fn has_acquire(expr: &Expr) -> bool {
    expr.any(&mut is_acquire)
}

/// Those that their values are made from, which for a token are none.
fn inputs<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Vec<Input> {
    let own = |expr: &'a Expr| match expr.kind {
        Kind::Column(id) => vec![Input::Column(id)],
        Kind::Param(number) => vec![Input::Param(number)],
        _ if is_acquire(expr) => Vec::new(),
        _ => inputs(&expr.args),
    };
    exprs.into_iter().flat_map(own).collect()
}

fn conflict_exprs(op: &Op) -> Vec<&Expr> {
    let Op::Write(write) = op else { return Vec::new() };
    let Action::Insert { on_conflict: Some(on_conflict), .. } = &write.action else { return Vec::new() };
    on_conflict.update.iter().flat_map(exprs_of).collect()
}

pub(super) fn shown_tables(bound: &Bound) -> Vec<Arc<Shown>> {
    let ops = || bound.shared.iter().chain([&bound.root]).flat_map(|rooted| rooted.plan.ops());
    if !ops().any(|op| op.exprs().into_iter().chain(conflict_exprs(op)).any(has_acquire)) {
        return Vec::new();
    }
    let mut lineage = Lineage {
        bound,
        shared: Vec::new(),
        origins: HashMap::default(),
        keys: Vec::new(),
        used: bound.root.columns.iter().map(|column| Input::Column(column.id)).collect(),
    };
    // Each reads only those before it.
    for rooted in bound.shared.iter().chain([&bound.root]) {
        let beneath = lineage.walk(&rooted.plan);
        lineage.shared.push(beneath);
    }
    for (place, &(index, _)) in bound.firsts.iter().enumerate() {
        let (param, beneath) = (Input::Param(bound.params.len() + place), lineage.shared[index].clone());
        let columns = bound.shared[index].columns.iter().map(|column| Input::Column(column.id));
        lineage.origins.entry(param).or_default().inputs.extend(columns);
        lineage.tells_rows(param, &beneath);
    }
    let mut read = expr::ids(ops().flat_map(Op::exprs));
    read.extend(
        bound.shared.iter().chain([&bound.root]).flat_map(|own| &own.columns).map(|column| column.id),
    );
    let mut shown = HashMap::default();
    let tables = lineage.shown();
    for op in ops() {
        if let Op::Scan(scan) = op
            && let table = &bound.tables[scan.table]
            && tables.contains(&table.id)
        {
            let new = || Shown {
                table: table.id,
                name: table.name.clone(),
                layout: table.layout(),
                columns: Vec::new(),
            };
            let columns = scan.columns.iter().filter(|(column, _)| read.contains(&column.id));
            shown.entry(table.id).or_insert_with(new).columns.extend(columns.map(|(_, position)| position));
        }
    }
    shown.into_values().map(Arc::new).collect()
}

/// For each of a program's bodies, those of `shown` that it or an earlier one has read, while an acquire is to come.
pub(super) fn read_before_grants(shown: &[Arc<Shown>], bodies: &[&Body]) -> Vec<Vec<Arc<Shown>>> {
    if shown.is_empty() {
        return Vec::new();
    }
    let last = bodies.iter().rposition(|body| body.exprs().into_iter().any(has_acquire));
    let mut read = Tables::default();
    let so_far = |body: &&Body| {
        read.extend(scanned_by(body.source()));
        shown.iter().filter(|shown| read.contains(&shown.table)).cloned().collect()
    };
    bodies[..last.map_or(0, |last| last + 1)].iter().map(so_far).collect()
}

/// The tables of which each result shows just one row, with the places of that row's key in the result.
pub type ReturnedKeys = Vec<(TableId, Vec<usize>)>;

pub(super) fn returned_keys(bound: &Bound) -> ReturnedKeys {
    let ops = Vec::from_iter(bound.shared.iter().chain([&bound.root]).flat_map(|rooted| rooted.plan.ops()));
    if ops.iter().any(|op| matches!(op, Op::Window(_) | Op::Aggregate(_))) {
        return Vec::new();
    }
    let scans = || ops.iter().filter_map(|op| if let Op::Scan(scan) = op { Some(scan) } else { None });
    let keys = scans().filter_map(|scan| {
        let table = &bound.tables[scan.table];
        let place = |part: &usize| {
            let (column, _) = scan.columns.iter().find(|(_, position)| position == part)?;
            bound.root.columns.iter().position(|own| own.id == column.id)
        };
        let places: Vec<_> = table.key.iter().map(place).collect::<Option<_>>()?;
        let is_read_once = scans().filter(|other| bound.tables[other.table].id == table.id).count() == 1;
        is_read_once.then_some((table.id, places))
    });
    keys.collect()
}

fn scanned_by(pipeline: &Pipeline) -> Vec<TableId> {
    match &pipeline.source {
        Source::Lookup(lookup) => vec![lookup.stored.table.id],
        Source::Query(part) => {
            let ops = part.common.with_shared(&part.root.plan).into_iter().flat_map(Plan::ops);
            let table = |op: &Op| if let Op::Scan(scan) = op { Some(scan.table) } else { None };
            ops.filter_map(table).map(|table| part.common.tables[table].id).collect()
        }
        _ => Vec::new(),
    }
}

impl Lineage<'_> {
    fn origin(&mut self, column: &Column) -> &mut Origin {
        self.origins.entry(Input::Column(column.id)).or_default()
    }

    /// The rows of a plan that acquires are those of its leases, which is no news of a table.
    fn tells_rows(&mut self, value: Input, beneath: &Beneath) {
        if !beneath.acquires {
            self.origins.entry(value).or_default().rows_of.extend(&beneath.scanned);
        }
    }

    fn walk(&mut self, plan: &Plan) -> Beneath {
        let op = &plan.op;
        let sides = Vec::from_iter(plan.inputs.iter().chain(op.nested()).map(|side| (side, self.walk(side))));
        let mut beneath = Beneath::default();
        sides.iter().for_each(|(_, side)| beneath.add(side));
        if matches!(op, Op::Write(_)) || beneath.acquires && !matches!(op, Op::Compute(_) | Op::Union { .. })
        {
            self.used.extend(inputs(op.exprs()));
        }
        // Their columns are positions in the written row.
        self.used.extend(inputs(conflict_exprs(op)).into_iter().filter(|own| matches!(own, Input::Param(_))));
        self.define(op, &mut beneath);
        if let Op::Join(plan::Join { kind, .. }) | Op::Apply { kind, .. } = op {
            for ((side, found), may_be_missing) in sides.iter().rev().zip(kind.keeps()) {
                let columns =
                    if let JoinKind::Mark(mark) = kind { vec![mark.clone()] } else { side.columns() };
                for column in columns.iter().filter(|_| may_be_missing) {
                    self.tells_rows(Input::Column(column.id), found);
                }
            }
            if let JoinKind::Mark(mark) = kind {
                self.origin(mark).inputs.extend(inputs(op.exprs()));
            }
        }
        for expr in op.exprs() {
            expr.any(&mut |part| {
                if is_acquire(part) {
                    beneath.acquires = true;
                    self.keys.extend(inputs(part.args.get(1)));
                } else if let Kind::Param(number) = part.kind
                    && let Some(place) = number.checked_sub(self.bound.params.len())
                    && let Some(first) = self.bound.firsts.get(place).and_then(|own| self.shared.get(own.0))
                {
                    beneath.scanned.extend(&first.scanned);
                }
                false
            });
        }
        beneath
    }

    /// Notes the origins of the columns that `op` adds, and what it reads by itself.
    fn define(&mut self, op: &Op, beneath: &mut Beneath) {
        let bound = self.bound;
        match op {
            Op::Scan(scan) => {
                let table = &bound.tables[scan.table];
                beneath.scanned.insert(table.id);
                for (column, _) in scan.columns.iter().filter(|(_, position)| !table.key.contains(position)) {
                    self.origin(column).stored = Some(table.id);
                }
            }
            Op::Held(plan::Held { source: plan::Source::Shared(index), columns, .. }) => {
                self.shared.get(*index).into_iter().for_each(|shared| beneath.add(shared));
                for (column, position) in columns {
                    self.origin(column)
                        .inputs
                        .push(Input::Column(bound.shared[*index].columns[*position].id));
                }
            }
            Op::Compute(computed) => {
                computed.iter().for_each(|(column, expr)| self.origin(column).inputs.extend(inputs([expr])))
            }
            Op::Union { columns, sources: rows } | Op::Values { columns, rows } => {
                for (column, expr) in rows.iter().flat_map(|row| columns.iter().zip(row)) {
                    self.origin(column).inputs.extend(inputs([expr]));
                }
            }
            Op::Aggregate(plan::Aggregate { keys, calls, .. }) => {
                keys.iter().for_each(|(column, expr)| self.origin(column).inputs.extend(inputs([expr])));
                for (column, call) in calls {
                    self.origin(column).inputs.extend(inputs(call.args.iter().chain(&call.filter)));
                    self.tells_rows(Input::Column(column.id), beneath);
                }
            }
            Op::Write(_) => {}
            _ => {
                for column in op.defined() {
                    self.origin(column).inputs.extend(inputs(op.exprs()));
                    if matches!(op, Op::Window(_) | Op::Recursive(_)) {
                        self.tells_rows(Input::Column(column.id), beneath);
                    }
                }
            }
        }
    }

    fn shown(&self) -> Tables {
        let (mut shown, mut visited) = (Tables::default(), HashSet::default());
        let mut pending = Vec::from_iter(self.used.iter().map(|&value| (value, false)));
        while let Some((value, is_key)) = pending.pop() {
            // However a key was picked, it is the one that was leased.
            let is_key = is_key || self.keys.contains(&value);
            if let Some(origin) = self.origins.get(&value)
                && visited.insert((value, is_key))
            {
                shown.extend(origin.stored.iter().chain(origin.rows_of.iter().filter(|_| !is_key)));
                pending.extend(origin.inputs.iter().map(|&input| (input, is_key)));
            }
        }
        shown
    }
}
