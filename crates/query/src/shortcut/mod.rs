//! Plans a query as a series of lookups, which the session can run without the engine.
//!
//! Nothing here knows how many rows a lookup will find. Where several ways could be best the plan keeps them all,
//! and the session tries them in turn with a growing allowance of rows. When that passes what a scan would cost, it
//! gives up and starts the engine. `journal/lookups-by-trial.md` has the reasons.
//!
//! `block` takes joins and conditions apart, `order` puts them in sequence, and `relation` plans each thing joined.
//! `skip` adds the ways that leap from one value of a key's first columns to the next.

mod allowance;
mod block;
mod bypass;
mod display;
mod order;
mod relation;
mod skip;
mod window;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use lg_catalog::Table;
use lg_types::{HashMap, TableId};
use lg_value::{Expr, Kind, Layout, Type};

use self::allowance::{Allowance, weight};
pub use self::bypass::{Bypass, Bypasses, Pieces};
use self::order::{Demand, Planner};
use crate::optimize::{fence, prune, push, sink_subqueries};
use crate::plan::{Access, Column, Id, JoinKind, Names, Op, Plan, Reach, Rooted, SetCall, Source, expr};

/// A larger plan takes longer to put in order than to run in the engine.
const MAX_OPERATORS: usize = 100;

/// Its rows have a place for every column, by that column's number, which is NULL until a step fills it.
pub struct Shortcut {
    /// What the session can tell, each as a column of the row that `steps` begin with.
    pub told: Vec<(Id, Expr)>,
    pub steps: Vec<Step>,
    pub width: usize,
    pub result: Vec<Expr>,
    /// The tables and indexes that it may read.
    pub storage: Vec<TableId>,
    /// It reads one stretch of one table, as the engine would.
    pub only_saves_the_start: bool,
    pub may_be_slow: bool,
}

/// Each puts any number of rows in the place of each row that it is given.
#[derive(Clone)]
pub enum Step {
    Filter(Expr),
    Compute(Id, Expr),
    Values {
        columns: Vec<Column>,
        rows: Vec<Vec<Expr>>,
    },
    /// With the columns' positions in the source's rows.
    Held {
        source: Source,
        columns: Vec<(Column, usize)>,
    },
    Expand {
        calls: Vec<(Column, SetCall)>,
        ordinal: Option<Column>,
    },
    Walk(Box<Walk>),
    /// Joins the row to those that `steps` make of it.
    Join {
        kind: JoinKind,
        steps: Vec<Step>,
    },
    /// Aggregates, sorts or limits the rows that `steps` make of it.
    Over {
        op: Op,
        steps: Vec<Step>,
    },
    Union(Vec<Vec<Step>>),
    /// Runs `first`, and then `next` over the last round's rows until there are none.
    Recursive {
        table: usize,
        columns: Vec<Column>,
        distinct: bool,
        first: Vec<Step>,
        next: Vec<Step>,
    },
    /// Runs `source`, which gives its first rows in some order, and `then`, which may drop some. It asks for more in
    /// the column `length`, until enough are left for `limit`.
    Refill {
        length: Id,
        limit: [Expr; 2],
        source: Vec<Step>,
        then: Vec<Step>,
    },
    /// All `ways` give the same rows. `best` finished first the last time.
    Choice {
        ways: Vec<Vec<Step>>,
        best: Arc<AtomicUsize>,
    },
}

/// A lookup, whose keys may depend on the row.
#[derive(Clone)]
pub struct Walk {
    pub table: Arc<Table>,
    pub layout: Arc<Layout>,
    pub access: Access,
    /// With their positions in the table.
    pub columns: Vec<(Column, usize)>,
    /// What it does with each page of rows.
    pub then: Vec<Step>,
    pub enough: Option<Enough>,
    /// It gives one row for each value of so many leading parts of the key, and skips the others.
    pub distinct: Option<usize>,
    /// For a walk over a whole table, which pays only if that is tiny: whether it was found not to be.
    pub too_large: Option<Arc<AtomicBool>>,
}

/// A walk may stop once it has given the rows that a limit reads, and those that tie with the last of them.
#[derive(Clone)]
pub struct Enough {
    pub offset: Expr,
    pub count: Expr,
    /// What its rows come sorted by, if that is not all of the order that the limit is on.
    pub ties: Vec<Expr>,
    /// Each span must give that many.
    pub apart: bool,
    /// The limit is on groups, so it counts values of `ties` and not rows.
    pub grouped: bool,
}

impl Step {
    fn inner(&self) -> Vec<&[Step]> {
        match self {
            Step::Walk(walk) => vec![&walk.then],
            Step::Join { steps, .. } | Step::Over { steps, .. } => vec![steps],
            Step::Recursive { first, next, .. } | Step::Refill { source: first, then: next, .. } => {
                vec![first, next]
            }
            Step::Union(ways) | Step::Choice { ways, .. } => ways.iter().map(Vec::as_slice).collect(),
            _ => Vec::new(),
        }
    }
}

fn walks(steps: &[Step]) -> Vec<&Walk> {
    let own = steps.iter().filter_map(|step| if let Step::Walk(walk) = step { Some(&**walk) } else { None });
    own.chain(steps.iter().flat_map(Step::inner).flat_map(walks)).collect()
}

fn count(steps: &[Step]) -> usize {
    steps.len() + steps.iter().flat_map(Step::inner).map(count).sum::<usize>()
}

/// A way that is tried and dropped would skew such a call's values. The clock only moves on.
fn draws(expr: &Expr) -> bool {
    expr.any(&mut |part| matches!(part.kind, Kind::Call(own) if own.is_volatile() && own.name() != "clock_timestamp"))
}

impl Shortcut {
    /// `None` unless some lookup could spare a scan. It reads through none of the `unreadable` indexes.
    pub fn of(rooted: &Rooted, tables: &[Arc<Table>], unreadable: &[TableId]) -> Option<Shortcut> {
        Shortcut::within(&mut Allowance::of(&rooted.plan), rooted, tables, unreadable)
    }

    fn within(
        allowance: &mut Allowance,
        rooted: &Rooted,
        tables: &[Arc<Table>],
        unreadable: &[TableId],
    ) -> Option<Shortcut> {
        allowance.spend(weight(&rooted.plan))?;
        let ops = rooted.plan.ops();
        let scans = ops.iter().any(|op| matches!(op, Op::Scan(_)));
        if !scans || ops.len() > MAX_OPERATORS || rooted.plan.any_expr(draws) {
            return None;
        }
        // Any error about a value leaves the query to the engine.
        let mut rooted = rooted.clone();
        fence::remove_throughout(&mut rooted.plan);
        let (Rooted { mut plan, columns }, mut names) = numbered_from_zero(rooted);
        let told = take_session_calls(&mut plan, &mut names);
        let is_empty = |op: &Op| matches!(op, Op::Scan(scan) if scan.filter.contains(&Expr::constant(false, Type::Bool)));
        let has_empty_scan = plan.ops().into_iter().any(is_empty);
        let mut planner = Planner::new(tables, unreadable, names, allowance);
        let may_be_slow = Expr::are_slow(plan.ops().into_iter().flat_map(Op::exprs));
        let steps = planner.plan(plan, &told.iter().map(|(id, _)| *id).collect(), &Demand::default())?.steps;
        let walks = walks(&steps);
        walks.iter().find(|walk| walk.too_large.is_none() || has_empty_scan)?;
        let index = |walk: &Walk| walk.access.index.as_ref().map(|index| index.id);
        let mut storage: Vec<_> =
            walks.iter().flat_map(|walk| index(walk).into_iter().chain([walk.table.id])).collect();
        storage.sort();
        storage.dedup();
        let only_saves_the_start = matches!(walks[..], [Walk { access, enough: None, .. }]
            if access.index.is_none() && access.reach() != Reach::Rows && !access.multiplies);
        let (width, result) = (planner.names.count(), columns.iter().map(Column::expr).collect());
        Some(Shortcut { told, steps, width, result, storage, only_saves_the_start, may_be_slow })
    }

    /// Whether a limit may spare it some reading.
    pub fn stops_early(&self) -> bool {
        walks(&self.steps).iter().any(|walk| walk.enough.is_some())
    }
}

/// A call such as `current_setting('app.tenant')` has one value for the statement, and so may be a key.
fn take_session_calls(plan: &mut Plan, names: &mut Names) -> Vec<(Id, Expr)> {
    let mut told = Vec::new();
    plan.each_expr(&mut |expr| {
        expr.rewrite(&mut |part| {
            if matches!(part.kind, Kind::External(id) if id != expr::ONLY_ROW)
                && part.args.iter().all(Expr::is_stable)
            {
                let column = names.column("", part.ty.clone());
                told.push((column.id, std::mem::replace(part, column.expr())));
            }
        })
    });
    told
}

/// Without the columns that nobody reads, so that rows are narrow.
fn numbered_from_zero(Rooted { mut plan, mut columns }: Rooted) -> (Rooted, Names) {
    fn prune_all(plan: &mut Plan, wanted: &[Column]) {
        prune(plan, wanted);
        plan.each_node(&mut |node| match &mut node.op {
            Op::Apply { inner, .. } => prune_all(inner, &node.output),
            Op::Recursive(own) => {
                let read = expr::ids(&own.sources[1]);
                let wanted: Vec<_> =
                    own.step.columns().into_iter().filter(|own| read.contains(&own.id)).collect();
                prune_all(&mut own.step, &wanted)
            }
            _ => {}
        });
    }
    sink_subqueries(&mut plan);
    let (mut plan, mut names, mut fresh) = (push(plan, Vec::new()), Names::default(), HashMap::default());
    prune_all(&mut plan, &columns);
    let mut number = |id: &mut Id, ty: &Type| {
        *id = *fresh.entry(*id).or_insert_with(|| names.column("", ty.clone()).id);
    };
    plan.each_op(&mut |op| op.defined_mut().into_iter().for_each(|own| number(&mut own.id, &own.ty)));
    columns.iter_mut().for_each(|own| number(&mut own.id, &own.ty));
    plan.each_expr(&mut |expr| {
        expr.rewrite(&mut |part| {
            if let Kind::Column(id) = &mut part.kind {
                number(id, &part.ty);
            }
        })
    });
    (Rooted { plan, columns }, names)
}
