//! The one list of what is undone: for another attempt, at `ROLLBACK TO`, or when a transaction starts again.

use std::sync::Arc;

use lg_catalog::{Catalog, Oid, Role};

use super::{Block, Transaction};
use crate::call::SequenceMark;
use crate::run::Deferred;
use crate::session::configure::SavedSettings;
use crate::session::overtaken::FirstReads;
use crate::session::{Meanings, Session};
use crate::settings::Isolation;

/// A session as it was at one moment, as far as it can go back there.
pub struct Mark {
    /// Keeping old rows has a price, so a statement that has written starts again only with its transaction.
    writes: Option<lg_txn::Savepoint>,
    deferred: Deferred,
    pending: crate::notify::Pending,
    settings: SavedSettings,
    pub read_only: bool,
    // Only another attempt takes the rest back, since its client must see no trace of the first.
    rows_written: usize,
    sequences: SequenceMark,
    notices: usize,
    now: i64,
    pub level: Isolation,
}

/// A mark, and what only the statements that follow it can change.
pub struct Savepoint {
    pub name: String,
    pub time: lg_types::Timestamp,
    pub mark: Mark,
    /// The draft's base, and what the draft was then.
    draft: Option<(Arc<Catalog>, Arc<Catalog>)>,
    views_to_close: Vec<Oid>,
    /// How many the draft had.
    steps: usize,
    new_password: Option<Arc<Role>>,
    pub portals: u64,
    meanings: Meanings,
    first_reads: FirstReads,
}

/// How far back [`Session::undo`] goes.
#[derive(Clone, Copy)]
enum Undo<'a> {
    Attempt,
    Savepoint(&'a Savepoint),
    Transaction,
}

impl Session {
    pub fn mark(&mut self, with_writes: bool) -> Mark {
        let Transaction { rows_written, now, level, read_only, .. } = self.transaction;
        Mark {
            writes: with_writes.then(|| self.txn.savepoint()),
            deferred: self.transaction.deferred.clone(),
            pending: self.transaction.pending.clone(),
            settings: self.save_settings(),
            read_only,
            rows_written,
            sequences: self.sequences.mark(),
            notices: self.notices.len(),
            now,
            level,
        }
    }

    pub fn new_savepoint(&mut self, name: &str) -> Savepoint {
        let (time, mark, transaction) = (self.node.host.clock.now(), self.mark(true), &self.transaction);
        Savepoint {
            name: name.into(),
            time,
            mark,
            draft: transaction.draft.as_ref().map(|draft| (draft.base.clone(), draft.current.clone())),
            views_to_close: transaction.draft.iter().flat_map(|draft| draft.views_to_close.clone()).collect(),
            steps: transaction.draft.as_ref().map_or(0, |draft| draft.steps.len()),
            new_password: transaction.new_password.clone(),
            portals: self.portals.opened(),
            meanings: transaction.meanings.clone(),
            first_reads: transaction.first_reads.clone(),
        }
    }

    /// Readies another attempt, which keeps the leases. A commit that failed has ended the transaction, which this revives.
    pub fn undo_attempt(&mut self, mark: &Mark) {
        self.undo(mark, Undo::Attempt);
    }

    pub(super) fn undo_since(&mut self, savepoint: &Savepoint) {
        self.undo(&savepoint.mark, Undo::Savepoint(savepoint));
    }

    /// Undoes all that the transaction has read and written, snapshot and all. It must have been blank at `mark`, and its client
    /// must not have seen its id.
    pub async fn restart_transaction(&mut self, mark: &Mark) {
        self.discard_work().await;
        self.undo(mark, Undo::Transaction);
    }

    fn undo(&mut self, mark: &Mark, undo: Undo) {
        // Every field is named, so that a new one does not compile until it has its place here.
        let Transaction {
            block,
            started,
            now,
            level,
            read_only,
            has_run,
            id,
            rows_written,
            deferred,
            pending,
            draft,
            new_password,
            pinned,
            has_catalog_of_snapshot,
            meanings,
            first_reads,
            settings: changed_settings,
            // These say what the client has sent or been given, which stays so.
            has_query: _,
            holds_tables: _,
            is_pipelined: _,
            savepoints: _,
            exported: _,
            piece: _,
            // A statement sets these before it relies on them.
            only_reads: _,
            fills: _,
            survey: _,
            // A frame puts the one back, and the other only says when to leave the thread.
            nesting: _,
            routine_steps: _,
            // These only keep more changes.
            first_feed_storage: _,
            publishes_first_rows: _,
            alarm: _,
            kept: _,
        } = &mut self.transaction;
        mark.writes.iter().for_each(|&savepoint| self.txn.rollback_to(savepoint));
        deferred.clone_from(&mark.deferred);
        pending.clone_from(&mark.pending);
        *read_only = mark.read_only;
        let Undo::Savepoint(savepoint) = undo else {
            (*started, *now, *level, *rows_written) = (true, mark.now, mark.level, mark.rows_written);
            self.sequences.return_to(&mark.sequences);
            self.notices.truncate(mark.notices);
            if let Undo::Transaction = undo {
                (*has_run, *id, *pinned, *has_catalog_of_snapshot, *meanings, *first_reads) =
                    Default::default();
            }
            self.restore_settings(&mark.settings);
            // A commit that failed has ended it.
            if self.transaction.alarm.is_none() {
                self.set_alarm();
            }
            return;
        };
        *block = Block::Open;
        new_password.clone_from(&savepoint.new_password);
        if let Some(draft) = draft {
            let (base, current) =
                savepoint.draft.clone().unwrap_or_else(|| (draft.base.clone(), draft.base.clone()));
            draft.restore(base, current);
            draft.views_to_close.clone_from(&savepoint.views_to_close);
            draft.steps.truncate(savepoint.steps);
            self.sequences.forget_missing(&draft.current);
        }
        self.portals.close_since(savepoint.portals);
        // These stand for locks that PostgreSQL ends here. But a portal that stays may have first run since.
        if *level != Isolation::Serializable && !self.portals.has_recent() {
            meanings.clone_from(&savepoint.meanings);
            first_reads.clone_from(&savepoint.first_reads);
        }
        if let Some((_, lasting)) = changed_settings {
            let SavedSettings { present, changed } = &mark.settings;
            *lasting = changed.as_ref().map_or(present, |(_, then)| then).clone();
            self.replace_settings(present.clone().back_from(&self.settings));
        }
    }
}
