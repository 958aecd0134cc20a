//! Decides whether an attempt that failed is made again, and undoes what it did.

use lg_types::{Error, Result, SqlState, Timestamp};

use super::{Attempt, Executor};
use crate::session::{Mark, Session};
use crate::settings::Isolation;
use crate::watch::Watch;

/// Each follows a conflict or the loss of an owner, so this many mean that something is wrong.
const MAX_TRIES: usize = 10;

/// What one attempt covers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unit {
    Statement,
    /// A change to the catalog, which may leave some of its work behind.
    Change,
    /// Some rows of a `COPY`. Its transaction has done other work for it.
    Rows,
    /// Writes that a client has sent ahead. Their next attempt is one by one.
    Batch,
    /// All statements of one message, each of which has had its own attempts.
    Script,
}

/// Why another attempt may fare better.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Restart {
    /// The row's owner would not run it.
    Declined,
    /// A row may have changed its key, so that only a new search can find it, or now needs a stage that was left out.
    RowChanged,
    /// `LOCK TABLE` has overtaken what it read, or drew from sequences.
    TableLocked,
    StalePlan,
    OldSnapshot,
    LostLease,
    /// A lease that was put off was not free, or its key was not.
    Contended,
    Deadlock,
    /// It may be the fault of one statement, which a batch must find.
    Refused,
}

/// How far back the next attempt starts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Undo {
    /// It keeps its leases, so fewer can disturb it each time.
    Attempt,
    Transaction,
}

impl Restart {
    fn of(error: &Error, level: Isolation) -> Option<Restart> {
        Some(match error.state {
            SqlState::TOO_COSTLY => Restart::Declined,
            SqlState::ROW_CHANGED => Restart::RowChanged,
            SqlState::TABLE_LOCKED => Restart::TableLocked,
            SqlState::STALE_PLAN => Restart::StalePlan,
            SqlState::CONTENDED => Restart::Contended,
            SqlState::DEADLOCK => Restart::Deadlock,
            SqlState::SNAPSHOT_TOO_OLD if level.is_read_committed() => Restart::OldSnapshot,
            // At the higher levels the same error may be a real conflict, which the client must hear of.
            SqlState::SERIALIZATION_FAILURE if level.is_read_committed() => Restart::LostLease,
            SqlState::SERIALIZATION_FAILURE => Restart::Refused,
            // These have cost a wait, or left the outcome unknown.
            SqlState::LOCK_NOT_AVAILABLE => return None,
            state if ["0A", "21", "22", "23", "25", "42", "54", "55"].contains(&state.class()) => {
                Restart::Refused
            }
            _ => return None,
        })
    }

    /// Whether a path has asked for it, having leases that the next attempt will want too.
    pub(super) fn is_from_path(self) -> bool {
        matches!(self, Restart::Declined | Restart::RowChanged | Restart::TableLocked)
    }
}

/// What outlasts the attempts at one unit.
pub(super) struct Retries {
    unit: Unit,
    count: usize,
    /// Its transaction has nothing else to lose.
    is_whole: bool,
    /// It can give up the leases that were granted after this time.
    leases_since: Option<Timestamp>,
    mark: Mark,
}

impl Retries {
    pub fn begin(session: &mut Session, unit: Unit) -> Retries {
        session.start_transaction();
        let is_whole = unit != Unit::Rows && session.transaction.is_blank();
        let gives_up = unit == Unit::Batch && session.txn.may_give_up();
        if gives_up || unit == Unit::Batch && is_whole {
            // It does not wait in its client's order, so a deadlock may be of its own making.
            session.txn.lose_deadlocks(true);
        }
        let leases_since = gives_up.then(|| session.node.host.clock.now());
        Retries {
            unit,
            count: 0,
            is_whole,
            leases_since,
            mark: session.mark(unit == Unit::Batch && !is_whole),
        }
    }

    fn undo_for(&self, cause: Restart, session: &Session, attempt: &Attempt) -> Option<Undo> {
        let Attempt { alone, wrote, acted, .. } = *attempt;
        let has_way_back =
            !attempt.has_defined && attempt.scope.as_ref().is_some_and(|own| own.has_way_back(session));
        // A second takeover would take the lease back from a later user.
        let whole = (self.is_whole && !session.txn.leases.has_taken_over()).then_some(Undo::Transaction);
        let (own, nesting) =
            ((!wrote || has_way_back).then_some(Undo::Attempt), &session.transaction.nesting);
        match (self.unit, cause) {
            _ if acted => None,
            // Only a statement further out can take another snapshot. And the tries of nested ones must not multiply.
            (_, Restart::OldSnapshot) if nesting.has_callers_snapshot() => None,
            _ if attempt.is_spent && nesting.depth > 0 => None,
            (Unit::Batch, Restart::Deadlock) if self.leases_since.is_none() => whole,
            (Unit::Batch, _) => whole.or(Some(Undo::Attempt)),
            (Unit::Script, Restart::LostLease | Restart::RowChanged) => whole,
            (Unit::Script, _) | (_, Restart::Refused) => None,
            (_, Restart::Deadlock) => whole.filter(|_| alone),
            _ if cause.is_from_path() => own.or(whole),
            (Unit::Change, _) | (_, Restart::LostLease | Restart::Contended) => whole,
            // The next attempt would have the same catalog.
            (_, Restart::StalePlan) if !session.transaction.follows_catalog() => whole,
            _ => whole.or(own),
        }
    }

    /// Readies the session for the next attempt, or returns the error for the client.
    pub async fn restart(
        &mut self,
        mut error: Error,
        Executor { session, attempt }: Executor<'_>,
        watch: &mut Watch<'_>,
    ) -> Result<()> {
        if !matches!(self.unit, Unit::Batch | Unit::Script) {
            error = watch.over(async { Ok(session.txn.cause_of(error).await) }).await?;
        }
        let Some(cause) = Restart::of(&error, self.mark.level) else { return Err(error) };
        let Some(undo) = self.undo_for(cause, session, attempt) else { return Err(error) };
        self.count += usize::from(undo == Undo::Transaction || attempt.wrote || !cause.is_from_path());
        if self.count == MAX_TRIES {
            attempt.is_spent = true;
            return Err(error);
        }
        match undo {
            Undo::Attempt => {
                attempt.scope.take().into_iter().for_each(|scope| scope.go_back(session));
                session.undo_attempt(&self.mark)
            }
            Undo::Transaction => session.restart_transaction(&self.mark).await,
        }
        let Attempt { alone, is_first, catalog, meanings, reached, wrote, skips_since, .. } =
            std::mem::take(attempt);
        if let Some(time) = self.leases_since {
            watch.over(session.txn.give_up_since(time)).await?;
        }
        match (cause, &catalog) {
            (Restart::LostLease, _) if undo == Undo::Transaction => session.txn.note_second_try(),
            (Restart::TableLocked, _) => {
                session.sequences.draw_afresh();
                if is_first && self.unit == Unit::Statement {
                    session.txn.forget_snapshot();
                }
            }
            (Restart::StalePlan, planned) => {
                planned
                    .iter()
                    .for_each(|planned| session.sequences.draw_after(planned, &session.node.host.clock));
                watch.over(session.node.store.refresh()).await?;
                // Waiting behind one change after another is no sign of trouble. But nothing makes a view's change wait.
                let has_waited = !(wrote && meanings.is_some_and(|own| own.has_views()));
                self.count -=
                    usize::from(has_waited && planned.as_ref().is_some_and(|own| !session.plans_from(own)));
            }
            _ => {}
        }
        *attempt = Attempt {
            alone,
            is_first,
            catalog,
            reached,
            skips_since,
            follows: Some(cause),
            ..Attempt::default()
        };
        Ok(())
    }
}
