//! Leases the rows of many runs of a one-row write at once, so that those runs need no round of their own.

use std::time::Duration;

use lg_query::plan::RowLock;
use lg_txn::{Isolation, Locking, Wait};
use lg_types::{Key, Result, SqlState, Timestamp, error};

use super::Arguments;
use super::insert::stable_values;
use crate::driver::Executor;
use crate::program::{Body, Program, Stored};

impl Program {
    /// The table, if this is a write that begins by leasing a row whose key is in its parameters.
    pub fn writes_one_key(&self) -> Option<&Stored> {
        match &self.body {
            _ if !self.closed()?.may_owe_leases() || !self.stages.is_empty() => None,
            Body::Select(_) => None,
            Body::Modify(modify) => modify
                .source
                .locked_lookup()
                .filter(|(own, _)| own.access.is_one_row())
                .map(|(own, _)| &own.stored),
            Body::Insert(insert) => {
                let ([row], stored) = (&insert.rows[..], &insert.writing.stored) else { return None };
                let is_by_key = insert.on_conflict.as_ref()?.arbiters.first() == Some(&None);
                let is_given = stored.table.key.iter().all(|&column| row[column].is_stable());
                (is_by_key && is_given && insert.source.is_unit()).then_some(stored)
            }
        }
    }

    fn key_to_write(&self, arguments: &Arguments) -> Result<Option<Key>> {
        match (&self.body, self.body.source().locked_lookup()) {
            (Body::Insert(insert), _) => {
                let (row, layout) =
                    (stable_values(&insert.rows[0], arguments)?, &insert.writing.stored.layout);
                Ok(layout.key.iter().all(|&column| !row[column].is_null()).then(|| layout.key_of(&row)))
            }
            (_, lookup) => lookup.map_or(Ok(None), |(own, _)| own.access.key(&arguments.over(&[]))),
        }
    }
}

impl Executor<'_> {
    /// Leases the rows of the first few `runs`, and says of how many. Call only after one run, which has checked the
    /// session's rights and the plan.
    ///
    /// Owners grant in key order, and a wait in any other order than the client's could deadlock. So it takes only
    /// keys that rise. If its transaction `may_restart`, it takes all instead, and fails with `CONTENDED` unless they are free.
    pub async fn lease_ahead<'a>(
        &mut self,
        program: &Program,
        runs: impl ExactSizeIterator<Item = &'a Arguments>,
        may_restart: bool,
    ) -> Result<usize> {
        let (is_read_committed, count) =
            (self.session.transaction.isolation() == Isolation::ReadCommitted, runs.len());
        let Some(stored) = program.writes_one_key().filter(|_| is_read_committed) else { return Ok(count) };
        let (mut keys, mut rises) = (Vec::new(), true);
        for arguments in runs {
            let key = program.key_to_write(arguments)?;
            if keys.last().is_some_and(|last| *last > key) {
                if !may_restart {
                    break;
                }
                rises = false;
            }
            keys.push(key);
        }
        if program.closed().is_some_and(|own| own.only_inserts_or_skips()) {
            let all = keys.iter().flatten().cloned().collect();
            let locked = Box::pin(self.session.txn.rows_only_locked(stored.storage(), all)).await?;
            keys.iter_mut().for_each(|key| _ = key.take_if(|key| locked.contains(key)));
        }
        let patient = self.locking(RowLock::TO_WRITE);
        let locking = if rises { patient } else { Locking { wait: Wait::For(Duration::ZERO), ..patient } };
        match self.lease_keys(stored.storage(), keys.iter().flatten(), locking).await {
            Err(taken) if !rises && taken.state == SqlState::LOCK_NOT_AVAILABLE => {
                Err(error!(CONTENDED, "a row of the batch is taken"))
            }
            leased => leased.map(|_| keys.len()),
        }
    }

    /// Ends the leases that were taken ahead, since `began`, for rows that `DO NOTHING` has then skipped.
    pub async fn give_up_skipped_ahead<'a>(
        &mut self,
        program: &Program,
        runs: impl Iterator<Item = &'a Arguments>,
        began: Timestamp,
    ) -> Result<()> {
        if let Some(stored) = program.writes_one_key()
            && program.closed().is_some_and(|own| own.only_inserts_or_skips())
            && self.may_give_up_in(stored)
        {
            let keys = runs.filter_map(|run| program.key_to_write(run).transpose()).collect::<Result<_>>()?;
            self.session.txn.give_up_unwritten(stored.table.id, keys, began).await?;
        }
        Ok(())
    }
}
