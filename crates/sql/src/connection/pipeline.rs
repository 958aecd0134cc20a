//! Finds the writes that a client has sent ahead, for the driver to run as one [`Batch`].
//!
//! They are any plain inserts, or else runs of one statement that names a row by its key.
//!
//! No answer is written until all have their leases. If any fails, all are undone and run again one by one,
//! so that the error comes from its own statement.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use lg_types::Result;
use lg_value::Type;
use lg_wire::{Formats, Step};

use super::{Connection, results};
use crate::driver::{Batch, drive};
use crate::heavy::LIGHT_BYTES;
use crate::program::Program;
use crate::run::Output;
use crate::session::{Session, State};
use crate::statement::{Bound, Kind, Purpose, Statement};
use crate::usage::Totals;

/// Fewer take less time than a move to another thread and back.
const LIGHT_WRITES: usize = 32;

/// One statement whose messages are still in the reader.
pub(super) struct Ahead {
    pub bound: Bound<'static>,
    formats: Formats,
    parses: bool,
    describes: bool,
    length: usize,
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
        let bound = writes.iter_mut().map(|write| &mut write.bound).collect();
        let outputs = drive(self, &mut Batch { writes: bound, is_whole }).await;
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
        self.steps_ahead(most, |_, statement, program| {
            let own_kind = (!program.inserts_values()).then_some(Arc::as_ptr(statement));
            (own_kind.is_none() || program.writes_one_key().is_some())
                && *kind.get_or_insert(own_kind) == own_kind
        })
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
            Some(Ahead { bound, formats, parses: parse.is_some(), describes: describe, length })
        };
        self.socket.reader.steps().take(most).map_while(bind).collect()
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
