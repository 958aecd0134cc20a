//! Statements that name one row by its key. They work on the row as it is stored, with no batch or cursor.

use lg_query::plan::RowLock;
use lg_types::{Error, Key, Mode, Result, Token, error, seldom};
use lg_value::{Change, Encoded, Outcome, Row, Type, Value, Write};

use super::insert::stable_values;
use super::{Arguments, Count, OnlyRow, Output, Values, write};
use crate::driver::Executor;
use crate::heavy::LIGHT_BYTES;
use crate::program::{Body, Point, Program, Stored};

const MAX_RETURNED_BYTES: usize = 256 << 20;

impl Output {
    /// A write's one row is encoded whole, and only after the commit. So one that few nodes have room for is refused before it.
    pub fn check_can_be_sent(&self) -> Result<()> {
        if self.rows.iter().flatten().map(Value::bytes).sum::<usize>() > MAX_RETURNED_BYTES {
            let limit = MAX_RETURNED_BYTES >> 20;
            return Err(error!(LIMIT_EXCEEDED, "a one-row write may return at most {limit} MiB"));
        }
        Ok(())
    }
}

impl Arguments {
    fn over_stored<'a>(&'a self, stored: &'a Stored, row: &'a Row) -> Encoded<'a> {
        Encoded {
            layout: &stored.layout,
            row,
            excluded: None,
            params: &self.params,
            context: &self.context,
            allowance: None,
        }
    }

    /// A few bytes on the wire can stand for a very long number.
    pub fn are_heavy(&self) -> bool {
        let weight = |param: &Value| match param {
            Value::Array(_) => param.weight(&Type::Unknown.array()),
            _ => param.weight(&Type::Unknown),
        };
        self.params.iter().any(|param| weight(param) > 4 * LIGHT_BYTES)
    }
}

fn selected(row: Option<Values>) -> Output {
    Output::rows("SELECT", Count::Returned, Vec::from_iter(row))
}

fn only(row: OnlyRow) -> Output {
    Output { only: Some(row), ..selected(None) }
}

/// `returned` is `None` if no row was written.
pub(super) fn written(command: &'static str, returns: bool, returned: Option<Values>) -> Output {
    let count = Count::Affected(returned.is_some().into());
    Output::rows(command, count, Vec::from_iter(returned.filter(|_| returns)))
}

impl Executor<'_> {
    pub async fn run_point(&mut self, point: &Point, arguments: &Arguments) -> Result<Output> {
        let (lookup, lock) = match point {
            Point::Compute(output) => {
                let row = self.evaluate_all(output, arguments.over(&[]), 1).await?;
                return Ok(selected(Some(row)));
            }
            Point::Lease(call, args) => {
                let answer = self.call_on_lease(*call, args, arguments.over(&[])).await?;
                return Ok(if arguments.is_sent_at_once {
                    only(OnlyRow::Value(answer))
                } else {
                    selected(Some(vec![answer]))
                });
            }
            Point::Read { lookup, lock, .. } => (lookup, *lock),
            Point::Change { lookup, .. } => (lookup, Some(RowLock::TO_WRITE)),
        };
        let Some(key) = lookup.access.key(&arguments.over(&[]))? else {
            return self.use_row(point, None, arguments);
        };
        let row = match lock {
            None if self.session.transaction.level.is_read_committed()
                && let Some(row) = self.session.granted.take(lookup.stored.storage(), &key) =>
            {
                self.session.txn.note_read(lookup.stored.storage(), &key);
                row
            }
            None => {
                let is_all = self.attempt.alone && self.attempt.meanings.is_none();
                self.session.txn.get_key(lookup.stored.storage(), &key, lookup.unread, is_all).await?
            }
            Some(lock) => {
                self.session.txn.lock_key(lookup.stored.storage(), &key, self.locking(lock)).await?
            }
        };
        if row.is_some() && lock.is_some_and(|lock| lock.mode == Mode::Total) {
            self.session.txn.note_for_update(lookup.stored.table.id, &key);
        }
        if self.attempt.meanings.is_some() {
            seldom(|| self.confirm_meanings()).await?;
        }
        let found = row.map(|row| (key, row));
        self.session.venue.heavy_if(found.as_ref().is_some_and(|(_, row)| row.0.len() > LIGHT_BYTES)).await;
        self.use_row(point, found, arguments)
    }

    fn use_row(&mut self, point: &Point, found: Option<(Key, Row)>, arguments: &Arguments) -> Result<Output> {
        match (point, found) {
            (Point::Read { lookup, output, places, .. }, Some((_, row))) => {
                let stored = arguments.over_stored(&lookup.stored, &row);
                Ok(match stored.passes(&lookup.filter)? {
                    true if arguments.is_sent_at_once && places.is_some() && row.0.len() <= LIGHT_BYTES => {
                        only(OnlyRow::Stored(row))
                    }
                    passes => selected(passes.then(|| stored.values(output)).transpose()?),
                })
            }
            (&Point::Change { ref lookup, ref plan, command, returns }, Some((key, row))) => {
                let outcome = plan.run_on(&arguments.over_stored(&lookup.stored, &row))?;
                Ok(written(command, returns, self.keep(&lookup.stored, key, outcome)?))
            }
            (&Point::Change { command, returns, .. }, None) => Ok(written(command, returns, None)),
            _ => Ok(selected(None)),
        }
    }

    /// Adds a change of a leased row to the transaction. Returns what [`written`] takes.
    fn keep(
        &mut self,
        stored: &Stored,
        key: Key,
        Outcome { write, returned }: Outcome,
    ) -> Result<Option<Values>> {
        let row = match write {
            Write::Nothing => return Ok(None),
            Write::Put(row) => Some(row),
            Write::Delete => None,
        };
        // The layout is at hand, and the table's definition is not.
        if stored.layout.require_lease || self.session.txn.leases.has_missed() {
            self.check_write(&stored.table, &key)?;
        }
        if row.is_none() {
            self.note_deletion(&stored.table, &key)?;
        }
        self.buffer(stored.storage(), key, row)?;
        Ok(Some(returned))
    }

    /// Whether it is a write that releases its own row's lease and no other, which [`Executor::run_at_owner`] can run too.
    pub fn releases_at_owner(&self, program: &Program, arguments: &Arguments) -> Result<bool> {
        let Some(releasing) = &program.releasing else { return Ok(false) };
        let (Point::Change { lookup, .. }, inputs) = (&releasing.point, arguments.over(&[])) else {
            return Ok(false);
        };
        let token = match releasing.token.as_ref().map(|token| token.eval(&inputs)) {
            None => None,
            Some(Ok(Value::Int(token))) => Some(Token(token as u64)),
            Some(_) => return Ok(false),
        };
        Ok(lookup
            .access
            .key(&inputs)?
            .is_some_and(|key| self.session.txn.would_release_only(lookup.stored.table.id, &key, token)))
    }

    /// Runs a one-row write as a transaction of its own, in one request. `interrupt` ends its wait.
    pub async fn run_at_owner(
        &mut self,
        program: &Program,
        arguments: &Arguments,
        interrupt: impl Future<Output = Error>,
    ) -> Result<Output> {
        let mut interrupt = std::pin::pin!(interrupt);
        let releasing = program.releasing.as_ref().map(|own| &own.point);
        let using = program.using.as_ref().map(|own| &own.write);
        let (stored, plan, command, returns, key, proposed) =
            match (releasing.or(using).or(program.point.as_ref()), &program.body) {
                (Some(&Point::Change { ref lookup, ref plan, command, returns }), _) => {
                    let Some(key) = lookup.access.key(&arguments.over(&[]))? else {
                        return Ok(written(command, returns, None));
                    };
                    (&lookup.stored, plan, command, returns, key, None)
                }
                (_, Body::Insert(insert)) if let Some(plan) = &insert.writing.at_owner => {
                    let mut values = stable_values(&insert.rows[0], arguments)?;
                    let complete = async {
                        self.hear_before_row_ids(&insert.writing.stored).await?;
                        self.complete(&mut values, &insert.rows[0], arguments.over(&[]), 1).await
                    };
                    tokio::select! {
                        biased;
                        done = complete => done?,
                        cause = &mut interrupt => return Err(cause),
                    };
                    let (key, row) = (insert.writing.stored.layout.key_of(&values), Row::encode(&values));
                    write::check_size(&key, &row)?;
                    (
                        &insert.writing.stored,
                        plan,
                        "INSERT 0",
                        insert.writing.returning.is_some(),
                        key,
                        Some(row),
                    )
                }
                _ => return Err(Error::internal("this statement cannot run at an owner")),
            };
        // The row to insert is whole, so the owner needs the parameters only for what it computes.
        let needs_params = proposed.is_none()
            || returns
            || matches!(plan.action, lg_value::Action::Insert(lg_value::Conflict::Update(_)));
        let params = if needs_params { arguments.params.clone() } else { Vec::new() };
        let change = Change { plan: plan.clone(), params, context: arguments.context, proposed };
        let needless_wait = program.closed().is_some_and(|own| own.only_inserts_or_skips()).then(|| {
            Box::pin(self.session.node.gateway.clone().await_only_locked(stored.storage(), key.clone()))
        });
        let interrupt = async {
            let Some(needless_wait) = needless_wait else { return interrupt.await };
            tokio::select! {
                biased;
                cause = interrupt => cause,
                () = needless_wait => error!(TOO_COSTLY, "an owner cannot skip a row that is locked"),
            }
        };
        let applied = self.apply(stored, key, &change, interrupt).await?;
        Ok(written(command, returns, applied.affected.then_some(applied.returned)))
    }

    pub(super) async fn apply(
        &mut self,
        stored: &Stored,
        key: Key,
        change: &Change,
        interrupt: impl Future<Output = Error>,
    ) -> Result<lg_txn::Applied> {
        self.session.txn.rely_since(self.session.sequences.drawn_since);
        let applied =
            self.session.txn.apply(stored.storage(), key, change, self.session.patience(), interrupt).await;
        self.session.txn.rely_since(None);
        applied.map_err(|error| change.plan.name_broken(error))
    }
}
