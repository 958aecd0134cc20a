//! Decides which version of a row `FOR KEY SHARE` shows (journal/key-shares.md).
//!
//! As in PostgreSQL it is the snapshot's, unless a later writer has changed a key or had it `FOR UPDATE`: then it is the
//! latest. Whether the statement waited for that writer does not matter.

use lg_txn::Isolation;
use lg_types::{HashSet, Key, Result, TableId, Timestamp};

use super::lock::row_has_changed;
use crate::driver::Executor;
use crate::program::Pipeline;

impl Executor<'_> {
    /// Whether its lock must know the very time at which its source has read.
    pub(super) fn shares_keys_at_snapshot(&self, pipeline: &Pipeline) -> bool {
        self.session.transaction.isolation() == Isolation::ReadCommitted
            && pipeline.lock().is_some_and(|lock| lock.targets.iter().any(|own| !own.lock.mode.keeps_row()))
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
        if answers.values().any(|news| news.has_key_write.is_none()) {
            return Err(row_has_changed());
        }
        Ok(answers
            .into_iter()
            .filter(|(_, news)| news.has_key_write == Some(true))
            .map(|(key, _)| key)
            .collect())
    }
}
