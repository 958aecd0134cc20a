//! Tries a shortcut: at one snapshot, and for no more rows than a scan would cost.

use lg_query::shortcut::Shortcut;
use lg_txn::{Isolation, Snapshot};
use lg_types::{Error, KeyRange, Result, SqlState, shrunk};
use lg_value::Value;

use super::eval::Evaluation;
use super::foresight::Foresight;
use super::walk::ReadAhead;
use super::{Execution, Values};
use crate::driver::Executor;
use crate::session::Session;

/// The engine starts in about the time that the session takes over this many rows.
const ROWS_OF_A_START: usize = 1024;
/// The same, for a scan of one tablet. An index's entry and its row count as one each.
const ROWS_OF_A_TABLET: usize = 8192;
/// They are all in memory at once.
const MAX_ROWS: usize = 1 << 17;
/// Before it asks every owner for a snapshot.
const GUESSES: usize = 2;

pub(super) struct Trial<'a> {
    pub session: &'a mut Session,
    pub execution: &'a Execution,
    /// For READ COMMITTED. The other levels have the transaction's, or lease what they read.
    pub snapshot: Option<Snapshot>,
    /// The rows that it has read or made, and how many it may.
    pub spent: usize,
    pub allowed: usize,
    /// The attempt's count.
    pub rows_read: &'a mut usize,
    /// The last round of each recursion that is under way.
    pub working: Vec<(usize, Vec<Values>)>,
    pub read_ahead: Option<ReadAhead>,
    /// Of a walk that may never come. Only [`Trial::foresee`] takes it, having checked whose it is.
    pub foresight: Option<Foresight>,
}

pub(super) enum Stop {
    /// It needs a larger allowance.
    Spent,
    /// No allowance would help.
    Hopeless,
    Failed(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Stop {
        Stop::Failed(error)
    }
}

pub(super) type Tried<T> = std::result::Result<T, Stop>;

impl Trial<'_> {
    pub fn env<'a>(&'a self, row: &'a [Value]) -> Evaluation<'a> {
        Evaluation::new(self.session, self.execution.arguments.over(row))
    }

    pub async fn spend(&mut self, rows: usize) -> Tried<()> {
        self.spent += rows;
        if self.spent > self.allowed {
            return Err(Stop::Spent);
        }
        self.session.venue.heavy_if_rows(self.spent / 2).await;
        Ok(lg_memory::check()?)
    }

    /// One more than it may still spend, which is enough to tell that there are too many.
    pub fn too_many(&self) -> usize {
        self.allowed.saturating_sub(self.spent) + 1
    }

    async fn rows_of(mut self, shortcut: &Shortcut) -> Tried<Vec<Values>> {
        let mut first = vec![Value::Null; shortcut.width];
        for (column, call) in &shortcut.told {
            first[*column] = self.value(call, &[]).map_err(|_| Stop::Hopeless)?;
        }
        let rows = self.run(&shortcut.steps, vec![(0, first)]).await?;
        Ok(rows.into_iter().map(|(_, row)| self.values(&shortcut.result, &row)).collect::<Result<_>>()?)
    }
}

impl Executor<'_> {
    /// `None` if the engine had better run it.
    pub(super) async fn try_shortcut(
        &mut self,
        shortcut: &Shortcut,
        execution: &Execution,
    ) -> Result<Option<Vec<Values>>> {
        let map = self.session.node.control.map();
        let tablets =
            shortcut.storage.iter().filter_map(|id| Some(map.tables.get(id)?.len())).max().unwrap_or(1);
        // Tablets are scanned side by side, and many were split for their load, and are small.
        let scan = ROWS_OF_A_TABLET * tablets.div_ceil(4);
        let allowed = if shortcut.only_saves_the_start { ROWS_OF_A_START } else { scan.min(MAX_ROWS) };
        self.try_within(shortcut, shrunk(allowed, 40), execution).await
    }

    /// `None` if the lookup that it rivals had better run.
    pub(super) async fn try_rival(
        &mut self,
        rival: &Shortcut,
        execution: &Execution,
    ) -> Result<Option<Vec<Values>>> {
        self.try_within(rival, shrunk(ROWS_OF_A_START, 10), execution).await
    }

    async fn try_within(
        &mut self,
        shortcut: &Shortcut,
        allowed: usize,
        execution: &Execution,
    ) -> Result<Option<Vec<Values>>> {
        self.session.venue.heavy_if(shortcut.may_be_slow).await;
        let given = execution.seen.as_ref().map(|seen| seen.snapshot.clone());
        let chooses = given.is_none() && self.session.transaction.isolation() == Isolation::ReadCommitted;
        for attempt in 0..=GUESSES {
            let snapshot = match attempt {
                _ if !chooses => given.clone(),
                GUESSES => {
                    let whole = |id: &_| (lg_txn::Table::system(*id), KeyRange::default());
                    Some(
                        Box::pin(
                            self.session.txn.snapshot(&Vec::from_iter(shortcut.storage.iter().map(whole))),
                        )
                        .await?,
                    )
                }
                _ => Some(self.session.node.gateway.guess_snapshot()),
            };
            let at = snapshot.as_ref().map_or(execution.began, Snapshot::at);
            let trial = Trial {
                session: self.session,
                execution,
                snapshot,
                spent: 0,
                allowed,
                rows_read: &mut self.attempt.rows_read,
                working: Vec::new(),
                read_ahead: None,
                foresight: None,
            };
            match trial.rows_of(shortcut).await {
                Ok(rows) => {
                    self.note_snapshot(at);
                    return Ok(Some(rows));
                }
                Err(Stop::Failed(error)) if error.state == SqlState::SNAPSHOT_TOO_OLD && chooses => {}
                // Its order may have met a row that the engine's would not, or an index that nobody has pinned.
                Err(Stop::Failed(error))
                    if error.state != SqlState::SNAPSHOT_TOO_OLD && !lg_value::may_be_about_value(&error) =>
                {
                    return Err(error);
                }
                Err(_) => break,
            }
        }
        Ok(None)
    }
}
