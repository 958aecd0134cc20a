//! Statements that name one row by its key. They work on the row as it is stored, with no batch or cursor.

use lg_syntax::ast::IfTaken;
use lg_txn::Locking;
use lg_types::{Error, Key, Mode, Result, Span};
use lg_value::{Change, Encoded, Expr, Outcome, Row, SharedPlan, Write};

use super::{Arguments, Count, Output, Values, write};
use crate::heavy::LIGHT_BYTES;
use crate::plan::{Body, Lookup, Plan, RowLock, Select, Source, Stored, Writing};
use crate::session::Session;

/// What a point statement does.
#[derive(Clone, Copy)]
pub enum Point<'a> {
    /// Computes one row from no table, as a lease call does.
    Compute(&'a [Expr]),
    Read(&'a Lookup, Option<RowLock>, &'a [Expr]),
    Change(&'a Lookup, &'a Writing, &'a SharedPlan, &'static str),
}

impl Plan {
    pub fn point(&self) -> Option<Point<'_>> {
        match &self.body {
            _ if !self.subplans.is_empty() => None,
            Body::Select(select) => match &**select {
                Select { source, lock, output: Some(output), offset: None, limit: None } => match source {
                    Source::Unit => Some(Point::Compute(output)),
                    Source::Lookup(lookup) if lookup.is_one_row() && !self.makes_calls => {
                        Some(Point::Read(lookup, *lock, output))
                    }
                    _ => None,
                },
                _ => None,
            },
            Body::Modify(modify) if let Source::Lookup(lookup) = &modify.source => {
                let plan = modify.writing.at_owner.as_ref()?;
                Some(Point::Change(lookup, &modify.writing, plan, modify.command()))
            }
            Body::Modify(_) | Body::Insert(_) => None,
        }
    }

    /// Whether [`Session::apply`] can run it.
    pub fn runs_at_owner(&self) -> bool {
        self.subplans.is_empty()
            && match &self.body {
                Body::Select(_) => false,
                Body::Insert(insert) => insert.writing.at_owner.is_some(),
                Body::Modify(modify) => modify.writing.at_owner.is_some(),
            }
    }
}

impl Arguments {
    fn over_stored<'a>(&'a self, stored: &'a Stored, row: &'a Row) -> Encoded<'a> {
        Encoded { layout: &stored.layout, row, excluded: None, params: &self.params, context: &self.context }
    }
}

impl Writing {
    /// `returned` is `None` if no row was written.
    fn output(&self, command: &'static str, returned: Option<Values>) -> Output {
        let count = Count::Affected(returned.is_some().into());
        Output::rows(command, count, Vec::from_iter(returned.filter(|_| self.returning.is_some())))
    }
}

impl Session {
    pub(super) async fn run_point(&mut self, point: Point<'_>, arguments: &Arguments) -> Result<Output> {
        let (lookup, lock) = match point {
            Point::Compute(output) => {
                let row = self.evaluate_all(output, arguments.over(&[]), 1).await?;
                return Ok(Output::rows("SELECT", Count::Returned, vec![row]));
            }
            Point::Read(lookup, lock, _) => (lookup, lock),
            Point::Change(lookup, ..) => {
                (lookup, Some(RowLock { mode: Mode::Exclusive, if_taken: IfTaken::Wait }))
            }
        };
        let found = match (lookup.key(&arguments.over(&[]))?, lock) {
            (None, _) => None,
            (Some(key), None) => {
                self.txn.get(lookup.stored.storage(), key.clone()).await?.map(|row| (key, row))
            }
            (Some(key), Some(lock)) => {
                let locking = Locking::new(lock.mode, self.patience_for(lock));
                self.lease(lookup.stored.storage(), vec![Span::Key(key)], locking).await?.pop()
            }
        };
        self.venue.heavy_if(found.as_ref().is_some_and(|(_, row)| row.0.len() > LIGHT_BYTES)).await;
        self.use_row(point, found, arguments)
    }

    fn use_row(&mut self, point: Point, found: Option<(Key, Row)>, arguments: &Arguments) -> Result<Output> {
        match (point, found) {
            (Point::Read(lookup, _, output), Some((_, row))) => {
                let row = arguments.over_stored(&lookup.stored, &row);
                let values = row.passes(&lookup.filter)?.then(|| row.values(output)).transpose()?;
                Ok(Output::rows("SELECT", Count::Returned, Vec::from_iter(values)))
            }
            (Point::Change(_, writing, plan, command), Some((key, row))) => {
                let Outcome { write, returned } =
                    plan.run_on(&arguments.over_stored(&writing.stored, &row))?;
                let row = match write {
                    Write::Nothing => return Ok(writing.output(command, None)),
                    Write::Put(row) => Some(row),
                    Write::Delete => None,
                };
                self.buffer(writing.stored.storage(), key, row)?;
                Ok(writing.output(command, Some(returned)))
            }
            (Point::Change(_, writing, _, command), None) => Ok(writing.output(command, None)),
            _ => Ok(Output::rows("SELECT", Count::Returned, Vec::new())),
        }
    }

    /// Runs a one-row write as a transaction of its own, in one request. `interrupt` ends its wait.
    pub async fn apply(
        &mut self,
        plan: &Plan,
        arguments: &Arguments,
        interrupt: impl Future<Output = Error>,
    ) -> Result<Output> {
        let mut interrupt = std::pin::pin!(interrupt);
        let (writing, command, key, proposed) = match (&plan.body, plan.point()) {
            (_, Some(Point::Change(lookup, writing, _, command))) => {
                let Some(key) = lookup.key(&arguments.over(&[]))? else {
                    return Ok(writing.output(command, None));
                };
                (writing, command, key, None)
            }
            (Body::Insert(insert), _) => {
                let values = tokio::select! {
                    biased;
                    values = self.evaluate_all(&insert.rows[0], arguments.over(&[]), 1) => values?,
                    cause = &mut interrupt => return Err(cause),
                };
                let (key, row) = (insert.writing.stored.layout.key_of(&values), Row::encode(&values));
                write::check_size(&key, &row)?;
                (&insert.writing, "INSERT 0", key, Some(row))
            }
            _ => return Err(Error::internal("this statement cannot run at an owner")),
        };
        let plan =
            writing.at_owner.clone().ok_or_else(|| Error::internal("a write has no plan for its owner"))?;
        // The row to insert is whole, so the owner needs the parameters only for what it computes.
        let needs_params = proposed.is_none()
            || writing.returning.is_some()
            || matches!(plan.action, lg_value::Action::Insert(lg_value::Conflict::Update(_)));
        let params = if needs_params { arguments.params.clone() } else { Vec::new() };
        let change = Change { plan, params, context: arguments.context, proposed };
        let _waiting = self.activity.leasing();
        let applied =
            self.txn.apply(writing.stored.storage(), key, &change, self.patience(), interrupt).await?;
        Ok(writing.output(command, applied.affected.then_some(applied.returned)))
    }
}
