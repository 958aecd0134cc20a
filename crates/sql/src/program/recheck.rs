//! Lays out a lock, with what it must do again for a row that has changed since it was read.
//!
//! As in PostgreSQL, the row keeps the partners that it was joined to, and subqueries keep their snapshot. So the
//! recheck is those conditions, values and subqueries between the locked scans and the lock that can now differ.

use std::sync::Arc;

use lg_catalog::Table;
use lg_query::plan::{Column, Ids, JoinKind, Locked, Op, Plan, Scan, expr};
use lg_types::{Error, Result};
use lg_value::{Comparison, Expr, Kind};

use super::lay::{Laid, Layer, whole_row, with_read};
use super::{Ask, Lock, Recheck, Source, Step, Stored, Target};

/// A [`Recheck`] whose columns have no positions yet.
enum Again {
    Test(Expr),
    Set(Vec<(Column, Expr)>),
    /// Of its rows, only the one with the same `keys` as before counts.
    Ask {
        kind: JoinKind,
        inner: Box<Plan>,
        keys: Vec<Column>,
        outputs: Vec<Column>,
    },
    Keep(Vec<Column>),
}

struct Finder<'a> {
    locked: &'a [Locked],
    tables: &'a [Arc<Table>],
    /// The columns whose values may differ the second time.
    changing: Ids,
    found: Vec<Again>,
}

impl Finder<'_> {
    fn is_locked_in(&self, plan: &Plan) -> bool {
        self.locked.iter().any(|locked| plan.scan_of(&locked.scan).is_some())
    }

    fn may_differ(&self, expr: &Expr) -> bool {
        expr::reads(expr, &self.changing) || expr::is_volatile(expr)
    }

    fn test(&mut self, conditions: &[Expr]) {
        let tests: Vec<_> =
            conditions.iter().filter(|own| self.may_differ(own)).cloned().map(Again::Test).collect();
        self.found.extend(tests);
    }

    fn set(&mut self, columns: Vec<(Column, Expr)>) {
        self.changing.extend(columns.iter().map(|(column, _)| column.id));
        self.found.push(Again::Set(columns));
    }

    /// An outer join's row loses its partner from `padded` if their conditions no longer hold.
    fn pad_unless(&mut self, conditions: &[Expr], padded: &Plan) {
        let unless_parted = |column: Column| {
            let args = vec![expr::all(conditions.to_vec()), column.expr(), expr::null(column.ty.clone())];
            (column.clone(), Expr::new(Kind::Case, column.ty, args))
        };
        self.set(padded.columns().into_iter().map(unless_parted).collect());
    }

    fn subquery(&mut self, kind: &JoinKind, inner: &Plan) {
        let (keys, outputs) = match kind {
            JoinKind::Mark(mark) => (Vec::new(), vec![mark.clone()]),
            JoinKind::Try(_) => {
                return self.subquery(&JoinKind::Inner, &Plan::unit().apply(kind.clone(), inner.clone()));
            }
            _ if inner.has_one_row() => (Vec::new(), inner.columns()),
            _ if let Some(keys) = self.row_keys(inner) => (keys, inner.columns()),
            // A lateral row that stands for no stored rows cannot be found again, so it stays as it is.
            _ => return self.found.push(Again::Keep(outer_columns(inner))),
        };
        self.changing.extend(outputs.iter().map(|column| column.id));
        self.found.push(Again::Ask { kind: kind.clone(), inner: Box::new(inner.clone()), keys, outputs });
    }

    /// The keys of the tables that `plan` joins, if each of its rows stands for one row of each.
    fn row_keys(&self, plan: &Plan) -> Option<Vec<Column>> {
        let mut keys = Vec::new();
        for node in plan.nodes() {
            match &node.op {
                Op::Scan(scan) => {
                    let own = scan.columns.iter().filter(|(_, at)| self.tables[scan.table].key.contains(at));
                    keys.extend(own.map(|(column, _)| column.clone()));
                }
                Op::Filter(_) | Op::Compute(_) => {}
                Op::Join(join) if join.kind == JoinKind::Inner => {}
                _ if node.is_unit() => {}
                _ => return None,
            }
        }
        Some(keys)
    }

    fn visit(&mut self, plan: &Plan) -> Result<()> {
        if !self.is_locked_in(plan) {
            return Ok(());
        }
        plan.inputs.iter().try_for_each(|input| self.visit(input))?;
        match &plan.op {
            Op::Scan(scan) => {
                self.changing.extend(scan.columns.iter().map(|(column, _)| column.id));
                self.test(&scan.filter);
            }
            Op::Sort { .. } => {}
            Op::Filter(conditions) => self.test(conditions),
            Op::Compute(columns) => {
                let differing = columns.iter().filter(|(_, own)| self.may_differ(own)).cloned();
                // A stable function's answer stands while its arguments do. A volatile one is asked again.
                let is_stable = |own: &Expr| expr::calls_routine(own) && !expr::calls_volatile_routine(own);
                let (kept, anew): (Vec<_>, _) = differing.partition(|(_, own)| is_stable(own));
                if !kept.is_empty() {
                    self.found.push(Again::Keep(with_read(&[], kept.iter().map(|(_, own)| own))));
                }
                self.set(anew)
            }
            // A function's rows cannot be found again.
            op if let Some((_, array)) =
                op.unnests().filter(|_| plan.any_expr(expr::calls_volatile_routine)) =>
            {
                self.found.push(Again::Keep(with_read(&[], [array])))
            }
            Op::Join(join) if join.kind == JoinKind::Inner => self.test(&join.on),
            Op::Join(join) => {
                let keeps = join.kind.keeps();
                for (padded, _) in plan.inputs.iter().rev().zip(keeps).filter(|(_, kept)| *kept) {
                    if self.is_locked_in(padded) {
                        return Err(Error::unsupported(
                            "FOR UPDATE or FOR SHARE of the nullable side of an outer join",
                        ));
                    }
                    self.pad_unless(&join.on, padded);
                }
            }
            Op::Apply { inner, .. } if inner.outer_ids().is_disjoint(&self.changing) => {}
            Op::Apply { kind, inner } => self.subquery(kind, inner),
            _ => {
                return Err(Error::unsupported(
                    "FOR UPDATE or FOR SHARE with grouping, aggregates, window functions or set-returning functions",
                ));
            }
        }
        Ok(())
    }
}

/// The columns of the enclosing row that `inner` reads.
fn outer_columns(inner: &Plan) -> Vec<Column> {
    let (outer, mut read) = (inner.outer_ids(), with_read(&[], inner.ops().into_iter().flat_map(Op::exprs)));
    read.retain(|column| outer.contains(&column.id));
    read
}

/// Drops what bears on no test and no `wanted` column. Returns the columns that the rest reads.
fn trim(steps: &mut Vec<Again>, wanted: &[Column]) -> Vec<Column> {
    let mut read = Vec::new();
    for mut step in std::mem::take(steps).into_iter().rev() {
        let is_needed =
            |column: &Column| wanted.iter().chain(&read).any(|other: &Column| other.id == column.id);
        read = match &mut step {
            Again::Test(condition) => with_read(&read, [&*condition]),
            Again::Set(columns) => {
                columns.retain(|(column, _)| is_needed(column));
                with_read(&read, columns.iter().map(|(_, expr)| expr))
            }
            Again::Ask { kind, inner, keys, outputs } => {
                outputs.retain(is_needed);
                if outputs.is_empty() && (*kind != JoinKind::Inner || inner.has_one_row()) {
                    continue;
                }
                with_read(&[read, outer_columns(inner), keys.clone()].concat(), [])
            }
            Again::Keep(inputs) => with_read(&[read, inputs.clone()].concat(), []),
        };
        steps.push(step);
    }
    steps.reverse();
    read
}

impl Layer<'_> {
    /// Its rows start with the whole row of each locked table.
    pub(super) fn lock(&self, locked: &[Locked], input: Plan, wanted: &[Column]) -> Result<Laid> {
        let mut finder =
            Finder { locked, tables: &self.common.tables, changing: Ids::default(), found: Vec::new() };
        let uncut = self.uncut(&input);
        finder.visit(&uncut)?;
        let read = trim(&mut finder.found, wanted);
        let (mut row, mut needed, mut targets) = (Vec::new(), Vec::new(), Vec::new());
        for Locked { scan, lock } in locked {
            let Scan { table, columns, .. } =
                uncut.scan_of(scan).ok_or_else(|| Error::internal("a lock has lost its scan"))?;
            let stored = Stored::new(&self.common.tables[*table]);
            let whole = whole_row(&stored.table, columns);
            let shown = if lock.mode.keeps_row() { &[] } else { wanted };
            let is_watched = |at: &usize| read.iter().chain(shown).any(|own| own.id == whole[*at].id);
            let watched = Vec::from_iter((0..whole.len()).filter(is_watched));
            needed.extend(stored.table.key.iter().chain(&watched).map(|&at| whole[at].clone()));
            targets.push(Target { stored, lock: *lock, start: row.len(), watched, new_keys: Vec::new() });
            row.extend(whole);
        }
        let mut others = with_read(&[wanted, &read].concat(), []);
        others.retain(|column| row.iter().all(|own| own.id != column.id));
        row.extend(others.iter().cloned());
        let needed = with_read(&[needed, others].concat(), []);
        let has_partners =
            self.common.tables.len() > 1 || uncut.ops().into_iter().any(|op| matches!(op, Op::Join(_)));
        let mut laid = self.lay(input, &needed)?;
        if !(matches!(laid.pipeline.source, Source::Lookup(_)) && laid.row == row) {
            laid = laid.widen(row, &needed)?;
        }
        let is_volatile = finder.found.iter().any(|again| match again {
            Again::Test(condition) => expr::is_volatile(condition),
            Again::Set(columns) => columns.iter().any(|(_, value)| expr::is_volatile(value)),
            Again::Ask { inner, .. } => inner.any_expr(expr::is_volatile),
            Again::Keep(_) => false,
        });
        let recheck =
            finder.found.into_iter().map(|again| self.recheck(again, &laid.row)).collect::<Result<_>>()?;
        Ok(laid.then(Step::Lock(Lock { targets, recheck, is_volatile, has_partners })))
    }

    fn recheck(&self, again: Again, row: &[Column]) -> Result<Recheck> {
        let positions =
            |columns: &[Column]| columns.iter().map(|own| expr::position(own.id, row)).collect::<Result<_>>();
        Ok(match again {
            Again::Test(condition) => Recheck::Test(expr::positioned(&condition, row)?),
            Again::Set(columns) => {
                let place = |(column, value): &(Column, Expr)| {
                    Ok((expr::position(column.id, row)?, expr::positioned(value, row)?))
                };
                Recheck::Set(columns.iter().map(place).collect::<Result<_>>()?)
            }
            Again::Keep(inputs) => Recheck::Keep(positions(&inputs)?),
            Again::Ask { kind, mut inner, keys, outputs } => {
                let outer = outer_columns(&inner);
                let param =
                    |number, column: &Column| Expr::new(Kind::Param(number), column.ty.clone(), Vec::new());
                let given =
                    |id| expr::position(id, &outer).ok().map(|at| param(self.params + at, &outer[at]));
                inner.each_expr(&mut |expr| expr::substitute(expr, given));
                let same = |(key, number): (&Column, _)| {
                    expr::compare(Comparison::Eq, key.expr(), param(number, key))
                };
                let inner = inner.filter(keys.iter().zip(self.params + outer.len()..).map(same).collect());
                let query = Arc::new(self.part(inner, if kind.shows()[1] { &outputs } else { &[] }));
                let (inputs, outputs) = (positions(&[outer, keys].concat())?, positions(&outputs)?);
                Recheck::Ask(Ask { kind, query, inputs, outputs })
            }
        })
    }
}
