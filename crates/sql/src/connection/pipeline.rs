//! Runs the writes that a client has sent ahead as one: they share their rounds to sequences and to owners.
//!
//! They are any plain inserts, or else runs of one statement that names a row by its key.
//!
//! No answer is written until all have their leases. If any fails, all are undone and run again one by one,
//! so that the error comes from its own statement.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use lg_types::{HashMap, Result};
use lg_value::Type;
use lg_wire::{Formats, Step};

use super::{Connection, executor, results, watch};
use crate::driver::{Later, Unit, Work};
use crate::heavy::LIGHT_BYTES;
use crate::program::Program;
use crate::run::{Arguments, MAX_OWED, Output};
use crate::session::{Session, State};
use crate::statement::{Bound, Kind, Purpose, Statement};
use crate::usage::Totals;
use crate::watch::{Deadline, Watch};

/// Fewer take less time than a move to another thread and back.
const LIGHT_WRITES: usize = 32;

/// One statement whose messages are still in the reader.
pub(super) struct Ahead {
    pub bound: Bound<'static>,
    formats: Formats,
    parses: bool,
    describes: bool,
    length: usize,
    /// How many more runs of its statement follow.
    repeats: usize,
}

struct Batch<'a> {
    writes: &'a mut [Ahead],
    /// They are a whole transaction.
    is_whole: bool,
}

impl Work for Batch<'_> {
    /// `None` if they are to run one by one.
    type Done = Option<Vec<Output>>;

    fn unit(&self) -> Unit {
        Unit::Batch
    }

    async fn attempt(&mut self, connection: &mut Connection) -> Result<Self::Done> {
        match connection.attempt.follows {
            None => connection.run_together(self.writes, self.is_whole).await.map(Some),
            Some(_) => Ok(None),
        }
    }
}

fn arguments_of(write: &Ahead) -> &Arguments {
    &write.bound.arguments
}

impl Connection {
    /// `None` if the next messages are still to be handled.
    pub(super) async fn run_ahead(&mut self) -> Option<Result<()>> {
        if self.session.settings.skips_fast_paths {
            return None;
        }
        self.session.venue.heavy_if(self.socket.reader.unread_bytes() > LIGHT_BYTES).await;
        if let Err(error) = self.look_ahead().await {
            return Some(Err(error));
        } else if self.writes_ahead(2).len() < 2 {
            return None;
        }
        let is_long = self.socket.reader.steps().nth(LIGHT_WRITES).is_some();
        self.session.venue.heavy_if(is_long).await;
        // Whoever reads next finds out if the client has gone.
        let _ = poll_fn(|context| Poll::Ready(self.socket.poll_closed(context))).await;
        let mut writes = self.writes_ahead(usize::MAX);
        self.start_statement(writes.first()?.bound.statement.shown.clone());
        self.session.node.store.mark_in_use();
        self.session.granted = Default::default();
        let length = writes.iter().map(|write| write.length).sum();
        let is_whole = self.session.transaction.is_idle() && self.socket.reader.sync_is_after(length);
        let outputs = self.drive(&mut Batch { writes: &mut writes, is_whole }).await;
        self.session.txn.lose_deadlocks(false);
        match outputs {
            Ok(Some(outputs)) => Some(self.answer_each(writes, outputs).await),
            Ok(None) => {
                self.one_by_one = writes.len();
                None
            }
            Err(error) => {
                self.acknowledge(&writes[0]);
                Some(Err(error))
            }
        }
    }

    fn writes_ahead(&mut self, most: usize) -> Vec<Ahead> {
        // `Some(None)` among plain inserts.
        let mut kind = None;
        let mut writes = self.steps_ahead(most, |_, statement, program| {
            let own_kind = (!program.inserts_values()).then_some(Arc::as_ptr(statement));
            (own_kind.is_none() || program.writes_one_key().is_some())
                && *kind.get_or_insert(own_kind) == own_kind
        });
        let mut counts = HashMap::<*const Statement, usize>::default();
        for write in writes.iter_mut().rev() {
            let count = counts.entry(Arc::as_ptr(&write.bound.statement)).or_default();
            (write.repeats, *count) = (*count, *count + 1);
        }
        writes
    }

    /// Up to the first step that `fits` does not accept, or that is unusual in any way.
    pub(super) fn steps_ahead(
        &mut self,
        most: usize,
        mut fits: impl FnMut(&Session, &Arc<Statement>, &Program) -> bool,
    ) -> Vec<Ahead> {
        let session = &mut self.session;
        let mut unnamed = session.statements.get("").cloned();
        let bind = |Step { parse, bind, describe, length }: Step| {
            if let Some((text, oids)) = &parse {
                if session.has_domains("") || !session.domains_among(oids).is_empty() {
                    return None;
                }
                let declared = oids.iter().map(|&oid| super::declared_type(oid, session).ok());
                let cached = session.cached(text, &declared.collect::<Option<Vec<Type>>>()?);
                unnamed = Some(cached.filter(|own| own.inferred_domains().is_empty())?);
            }
            let statement = match bind.statement {
                "" => unnamed.clone()?,
                name => session.statements.get(name).filter(|_| parse.is_none())?.clone(),
            };
            let Kind::Planned(planning) = &statement.kind else { return None };
            let is_usual = matches!(planning.purpose, Purpose::Send) && session.may_run(planning);
            if !is_usual || !fits(session, &statement, &planning.program) {
                return None;
            }
            statement.columns.iter().try_for_each(|own| bind.result_formats.check_count(own.len())).ok()?;
            let (bound, formats) = (session.bind(statement, &bind).ok()?, bind.result_formats);
            Some(Ahead { bound, formats, parses: parse.is_some(), describes: describe, length, repeats: 0 })
        };
        self.socket.reader.steps().take(most).map_while(bind).collect()
    }

    /// If they are a whole transaction, this may commit it.
    async fn run_together(&mut self, writes: &mut [Ahead], is_whole: bool) -> Result<Vec<Output>> {
        let (mut leased, was_blank) = (1, self.session.transaction.is_blank());
        let (mut outputs, limit) =
            (Vec::with_capacity(writes.len()), self.session.settings.statement_timeout);
        let began = self.session.node.host.clock.now();
        for next in 1..=writes.len() {
            let (write, rest) = writes[next - 1..].split_first_mut().expect("within the list");
            let mut duties = std::mem::take(&mut self.attempt.duties);
            duties.may_wait = !rest.is_empty() && write.repeats == rest.len();
            executor!(self).begin_attempt(false);
            self.attempt.duties = duties;
            (self.attempt.later, self.attempt.repeats) = (Later::All, write.repeats);
            outputs.push(executor!(self).attempt_plan(&mut write.bound, &mut watch!(self)).await?);
            if next == leased
                && let Kind::Planned(planning) = &write.bound.statement.kind
            {
                let runs = rest.iter().map(arguments_of);
                leased += watch!(self)
                    .over(executor!(self).lease_ahead(&planning.program, runs, was_blank))
                    .await?;
            }
            self.deadline = Deadline::after(limit);
            self.session.venue.work().set_timeout(limit);
            watch!(self).check()?;
        }
        if is_whole && self.session.transaction.rows_written <= MAX_OWED {
            if !self.session.transaction.deferred.is_empty() {
                watch!(self).over(Box::pin(executor!(self).check_deferred(true))).await?;
            }
            executor!(self).commit_before_rows().await?;
            self.deadline.commit();
        } else {
            let patience = self.session.patience();
            watch!(self).over(self.session.txn.take_owed(patience)).await?;
            if let Kind::Planned(planning) = &writes[0].bound.statement.kind {
                let (mut executor, runs) = (executor!(self), writes.iter().map(arguments_of));
                watch!(self)
                    .over(Box::pin(executor.give_up_skipped_ahead(&planning.program, runs, began)))
                    .await?;
            }
        }
        Ok(outputs)
    }

    pub(super) fn acknowledge(&mut self, write: &Ahead) {
        if write.parses {
            self.session.statements.insert("", write.bound.statement.clone());
            self.writer.parse_complete();
        }
        self.writer.bind_complete();
        if write.describes {
            results::describe(&mut self.writer, write.bound.statement.columns.as_deref(), &write.formats);
        }
        self.socket.reader.skip(write.length);
    }

    async fn answer_each(&mut self, writes: Vec<Ahead>, outputs: Vec<Output>) -> Result<()> {
        let share = self.timing.stop() / writes.len() as u64;
        for (write, mut output) in writes.into_iter().zip(outputs) {
            self.acknowledge(&write);
            let columns = write.bound.statement.columns.clone();
            self.finish(&mut output, columns.as_deref(), &write.formats, None, false).await?;
            self.count(&write.bound.statement, Totals::of_call(share, self.timing.rows));
            if self.session.transaction.started {
                self.session.portals.open("", State::Running(output), columns, write.formats, false)?;
            }
        }
        Ok(())
    }
}
