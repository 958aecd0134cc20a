//! Lays a chain of operators out as a pipeline, in which a column's number becomes its position in the row.

use std::sync::Arc;

use lg_catalog::Table;
use lg_query::plan::{Column, Held, Id, Ids, Join, JoinKind, Op, Plan, Rooted, Scan, expr};
use lg_query::shortcut::Shortcut;
use lg_query::{Common, Effect, Part};
use lg_types::{Error, HashMap, Result, TableId};
use lg_value::{Expr, Kind, Type, Unread};

use super::divide::heads_chain;
use super::lookup::is_local;
use super::{Body, Lookup, Pipeline, Source, Step, Stored, Unnest};
use crate::call;

/// Stands for a stored column that the statement cannot name.
const UNNAMED: Id = Id::MAX;

pub(super) struct Layer<'a> {
    pub common: Arc<Common>,
    /// How many the statement has, with those that its stages add.
    pub params: usize,
    pub unreadable_indexes: &'a [TableId],
    /// The stages that were cut out from between a scan and what leases its rows, by their places among the shared queries.
    pub cuts: HashMap<usize, Plan>,
}

/// A pipeline, and the columns of its rows.
pub(super) struct Laid {
    pub pipeline: Pipeline,
    pub row: Vec<Column>,
}

/// A row of `table`, of which `named` has some columns with their positions.
pub(super) fn whole_row(table: &Table, named: &[(Column, usize)]) -> Vec<Column> {
    let mut row: Vec<_> =
        table.columns.iter().map(|column| Column::new(UNNAMED, column.ty.clone())).collect();
    named.iter().for_each(|(column, position)| row[*position].id = column.id);
    row
}

/// `columns` without repeats, and then the others that `exprs` read.
pub(super) fn with_read<'a>(columns: &[Column], exprs: impl IntoIterator<Item = &'a Expr>) -> Vec<Column> {
    let mut known = Ids::default();
    let mut all: Vec<_> = columns.iter().filter(|column| known.insert(column.id)).cloned().collect();
    for expr in exprs {
        expr.any(&mut |part| {
            all.extend(
                expr::as_column(part)
                    .filter(|&id| known.insert(id))
                    .map(|id| Column::new(id, part.ty.clone())),
            );
            false
        });
    }
    all
}

/// Whether `exprs` are the columns of a row of this width, in order, with constants and parameters among them.
fn only_adds_constants(exprs: &[Expr], width: usize) -> bool {
    exprs.iter().filter(|expr| !expr.is_stable()).map(expr::as_column).eq((0..width).map(Some))
}

/// Whether a second run gives each row the same values, by which a head knows it again. So the clock may only choose
/// among a table's rows, and nothing may be computed from that choice.
fn repeats_values(plan: &Plan) -> bool {
    let keeps_values = |op: &Op| match op {
        Op::Scan(_) | Op::Filter(_) | Op::Sort { .. } | Op::Join(Join { kind: JoinKind::Inner, .. }) => true,
        Op::Compute(computed) => !computed.iter().any(|(_, value)| value.is_volatile()),
        _ => false,
    };
    !plan.any_expr(Expr::is_volatile) || plan.ops().into_iter().all(keeps_values)
}

impl Laid {
    pub fn then(mut self, step: Step) -> Laid {
        self.pipeline.steps.push(step);
        self
    }

    /// Makes its rows `row`, with NULL for all but the `known` columns.
    pub fn widen(self, row: Vec<Column>, known: &[Column]) -> Result<Laid> {
        let value = |column: &Column| {
            if known.iter().any(|own| own.id == column.id) {
                column.expr()
            } else {
                expr::null(column.ty.clone())
            }
        };
        let values = Vec::from_iter(row.iter().map(value));
        self.project(row, &values)
    }

    /// Makes its rows `row`, whose values are `exprs`.
    pub fn project(mut self, row: Vec<Column>, exprs: &[Expr]) -> Result<Laid> {
        let exprs = expr::all_positioned(exprs, &std::mem::replace(&mut self.row, row))?;
        let is_unit = self.pipeline.is_unit();
        let last = match (&mut self.pipeline.source, self.pipeline.steps.last_mut()) {
            (_, Some(Step::Project(last))) => Some(last),
            (Source::Values(rows), None) if rows.len() == 1 => rows.first_mut(),
            _ => None,
        };
        match last {
            Some(last) if is_unit || only_adds_constants(&exprs, last.len()) => {
                let mut earlier = std::mem::take(last).into_iter();
                *last = exprs
                    .into_iter()
                    .map(|expr| expr::as_column(&expr).and_then(|_| earlier.next()).unwrap_or(expr))
                    .collect();
            }
            _ => self.pipeline.steps.push(Step::Project(exprs)),
        }
        Ok(self)
    }
}

impl Layer<'_> {
    /// A write that `returns` nothing has no columns to give.
    pub fn body(&self, Rooted { mut plan, columns }: Rooted, returns: bool) -> Result<Body> {
        self.choose_lookup(&mut plan);
        let mut outputs: Vec<_> = columns.iter().map(Column::expr).collect();
        if let (Op::Compute(computed), [Plan { op: Op::Write(_), .. }]) = (&plan.op, &plan.inputs[..]) {
            outputs.iter_mut().for_each(|output| expr::inline(output, computed));
            plan = plan.take_input(0);
        }
        if let Op::Write(write) = plan.op {
            return self.write(*write, plan.inputs.remove(0), returns.then_some(outputs));
        }
        let laid = self.lay(plan, &columns)?;
        let laid = if laid.row == columns { laid } else { laid.project(columns, &outputs)? };
        Ok(Body::Select(Arc::new(laid.pipeline)))
    }

    /// The rows have at least the `wanted` columns.
    pub fn lay(&self, mut plan: Plan, wanted: &[Column]) -> Result<Laid> {
        let of = |source, row| Laid { pipeline: Pipeline { source, steps: Vec::new() }, row };
        if !heads_chain(&plan) && !is_local(&plan) {
            let mut part = self.part(plan, wanted);
            part.plan_bypasses(self.unreadable_indexes);
            return Ok(of(Source::Query(Arc::new(part)), wanted.to_vec()));
        }
        Ok(match (plan.op, plan.inputs.pop()) {
            (Op::Values { columns, rows }, _) => of(Source::Values(rows), columns),
            (Op::Scan(scan), _) if let Some(access) = scan.lookup.clone() => {
                let stored = Stored::new(&self.common.tables[scan.table]);
                let row = whole_row(&stored.table, &scan.columns);
                let filter = (!access.exact)
                    .then(|| expr::positioned(&expr::all(scan.filter.clone()), &row))
                    .transpose()?;
                let read = with_read(wanted, &scan.filter);
                let read = (0..row.len()).filter(|&at| read.iter().any(|own| own.id == row[at].id));
                let indexed = access.index.iter().flat_map(|index| &index.columns_read);
                let unread =
                    Unread::all_but(read.chain(indexed.chain(&stored.table.key).copied()), row.len());
                let rival = self.rival(scan, &row).map(Arc::new);
                of(Source::Lookup(Lookup { stored, access, filter, rival, unread }), row)
            }
            (Op::Filter(conditions), Some(input)) => {
                let laid = self.lay(input, &with_read(wanted, &conditions))?;
                let condition = expr::positioned(&expr::all(conditions), &laid.row)?;
                laid.then(Step::Filter(condition))
            }
            (Op::Limit { offset, count }, Some(input)) => {
                let mut laid = self.lay(input, wanted)?;
                self.plan_head(&mut laid.pipeline);
                laid.then(Step::Limit { offset, count })
            }
            (Op::Compute(computed), Some(input)) => self.compute(&computed, input, wanted)?,
            (ref op, Some(input)) if let Some((_, array)) = op.unnests() => {
                let (added, mut row) = (op.defined(), wanted.to_vec());
                row.retain(|column| !added.contains(&column));
                let laid = self.lay(input, &with_read(&row, [array]))?;
                let kept = row.iter().map(|own| expr::position(own.id, &laid.row)).collect::<Result<_>>()?;
                let (array, is_numbered) = (expr::positioned(array, &laid.row)?, added.len() > 1);
                row.extend(added.into_iter().cloned());
                Laid { row, ..laid.then(Step::Unnest(Unnest { array, kept, is_numbered })) }
            }
            (Op::Lock(locked), Some(input)) => self.lock(&locked, input, wanted)?,
            _ => return Err(Error::internal("the session was given an operator of the engine's")),
        })
    }

    /// As it was before the [`Layer::cuts`].
    pub fn uncut(&self, plan: &Plan) -> Plan {
        let mut whole = plan.clone();
        whole.each_node(&mut |node| {
            if let Op::Held(Held { source: lg_query::plan::Source::Shared(index), .. }) = &node.op
                && let Some(cut) = self.cuts.get(index)
            {
                *node = cut.clone();
            }
        });
        whole
    }

    pub fn part(&self, plan: Plan, columns: &[Column]) -> Part {
        Part::new(Rooted { plan, columns: columns.to_vec() }, self.common.clone())
    }

    /// A limit above a lock or a filter cannot say how many of the source's rows are needed, so each run must.
    fn plan_head(&self, pipeline: &mut Pipeline) {
        if pipeline.steps.iter().any(Step::drops_rows)
            && let Source::Query(part) = &mut pipeline.source
            && let Some(part) = Arc::get_mut(part)
            && repeats_values(&part.root.plan)
        {
            let count = Expr::new(Kind::Param(self.params), Type::Int8, Vec::new());
            let plan = part.root.plan.clone().then(Op::Limit { offset: expr::int(0), count });
            let first = Rooted { plan, columns: part.root.columns.clone() };
            let head = Shortcut::of(&first, &self.common.tables, self.unreadable_indexes);
            part.head = head.filter(Shortcut::stops_early).map(|head| (self.params, head));
        }
    }

    /// Gives what the scan's lookup does, as whole rows.
    fn rival(&self, mut scan: Scan, row: &[Column]) -> Option<Shortcut> {
        let keys = scan.contested.take()?;
        let plan = Plan::new(Op::Scan(scan), Vec::new()).then(Op::Sort { keys, keep: None });
        Shortcut::of(&Rooted { plan, columns: row.to_vec() }, &self.common.tables, self.unreadable_indexes)
    }

    /// Calls that act are made whether or not their values are wanted, once each, and in the order written.
    fn compute(&self, computed: &[(Column, Expr)], input: Plan, wanted: &[Column]) -> Result<Laid> {
        let acting = computed.iter().filter(|(_, expr)| call::effect(expr) != Effect::None);
        let acting: Vec<_> = acting.map(|(column, _)| column.clone()).collect();
        let mut row = with_read(&[wanted, &acting].concat(), []);
        if !acting.is_empty() {
            row.sort_by_key(|column| column.id);
        }
        let mut exprs: Vec<_> = row.iter().map(Column::expr).collect();
        exprs.iter_mut().for_each(|expr| expr::inline(expr, computed));
        self.lay(input, &with_read(&[], &exprs))?.project(row, &exprs)
    }
}
