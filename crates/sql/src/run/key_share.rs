//! Decides which version of a row `FOR KEY SHARE` shows (journal/key-shares.md).
//!
//! As in PostgreSQL it is the snapshot's, unless a later writer has kept key shares out: then it is the latest. Whether
//! the statement waited for that writer does not matter.

use lg_txn::{Isolation, Locking, Wait};
use lg_types::{HashSet, Key, Mode, Result, Span, TableId, Timestamp};
use lg_value::Row;

use super::Arguments;
use super::lock::row_has_changed;
use crate::driver::Executor;
use crate::program::{Lookup, Pipeline};

/// Each takes a round.
const MAX_RUNS: usize = 16;

impl Executor<'_> {
    /// Whether its lock must know the very time at which its source has read.
    pub(super) fn shares_keys_at_snapshot(&self, pipeline: &Pipeline) -> bool {
        self.session.transaction.isolation() == Isolation::ReadCommitted
            && pipeline.lock().is_some_and(|lock| lock.targets.iter().any(|own| !own.lock.mode.keeps_row()))
    }

    /// Keeps key shares out of only the marked `keys`, since a write under such a lease shows to them. Returns the rows
    /// in key order, or `None` if that would take too many rounds.
    pub(super) async fn lease_some_totally(
        &mut self,
        table: lg_txn::Table,
        mut keys: Vec<(Key, bool)>,
        locking: Locking,
    ) -> Result<Option<Vec<(Key, Row)>>> {
        keys.sort_unstable();
        let (runs, mut rows) = (Vec::from_iter(keys.chunk_by(|a, b| a.1 == b.1)), Vec::new());
        if runs.len() > MAX_RUNS {
            return Ok(None);
        }
        for run in runs {
            let mode = if run[0].1 { Mode::Total } else { Mode::Exclusive };
            let spans = run.iter().map(|(key, _)| Span::Key(key.clone())).collect();
            rows.extend(self.lease(table, spans, Locking { mode, ..locking }).await?);
        }
        Ok(Some(rows))
    }

    /// [`Executor::lease_some_totally`] for the `keys` of a lookup. It spares the rows that its filter rejects, if it holds
    /// them already. To take another in the weaker mode first could deadlock with a sharer.
    pub(super) async fn lease_by_filter(
        &mut self,
        lookup: &Lookup,
        keys: &[Span],
        locking: Locking,
        arguments: &Arguments,
    ) -> Result<Option<Vec<(Key, Row)>>> {
        let (table, txn) = (lookup.stored.storage(), &self.session.txn);
        let is_held = |key: &&Span| {
            txn.holds(table.id, key, Mode::Exclusive) || txn.leases.at(table.id, key.start()).is_some()
        };
        let held = Vec::from_iter(keys.iter().filter(is_held).cloned());
        if held.is_empty() || locking.wait == Wait::Skip || locking.descending {
            return Ok(None);
        }
        let held = self.lease(table, held, Locking { mode: Mode::Exclusive, ..locking }).await?;
        let spared = self.rejected(lookup, &held, arguments);
        let marked =
            Vec::from_iter(keys.iter().map(|key| (key.start().clone(), !spared.contains(key.start()))));
        self.lease_some_totally(table, marked, locking).await
    }

    fn rejected(&self, lookup: &Lookup, rows: &[(Key, Row)], arguments: &Arguments) -> HashSet<Key> {
        let passes = |row| self.passes(lookup.filter.as_ref(), &lookup.stored.layout.decode(row)?, arguments);
        rows.iter().filter(|(_, row)| matches!(passes(row), Ok(false))).map(|(key, _)| key.clone()).collect()
    }

    /// Those of `changed` whose latest rows it must show. All are leased, and differ from the `snapshot`'s.
    pub(super) async fn keys_to_follow(
        &self,
        table: TableId,
        changed: Vec<Key>,
        snapshot: Timestamp,
    ) -> Result<HashSet<Key>> {
        let answers = self.session.txn.key_writes(table, changed, snapshot).await?;
        // Either guess could be wrong, so a statement starts again, and a cursor fails.
        if answers.values().any(Option::is_none) {
            return Err(row_has_changed());
        }
        Ok(answers.into_iter().filter(|(_, answer)| *answer != Some(false)).map(|(key, _)| key).collect())
    }
}
