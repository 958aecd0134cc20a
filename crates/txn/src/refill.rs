//! A REPEATABLE READ transaction may fill a key that was freed after its snapshot. It then has two rows under one key, of
//! which a read could show only one. So it may go on inserting and commit, but reads that reach that key fail with `40001`.

use lg_types::{Key, KeyRange, Result, Span, TableId, normalize};

use crate::load::Staged;
use crate::read::concurrent_update;
use crate::{Reading, Session, Table};

impl Session {
    /// Call with the vacant `keys` that it has claimed, before it writes them.
    pub async fn note_refills(&mut self, table: Table, keys: Vec<Key>) -> Result<()> {
        let Some(snapshot) = self.txn.snapshot.clone() else { return Ok(()) };
        let may_be_freed = self.has_leased_newer(table.id, snapshot.at()) || self.owes_leases();
        if may_be_freed && !keys.is_empty() && snapshot.check_covers(table.id).is_ok() {
            let spans = normalize(keys.into_iter().map(Span::Key).collect());
            let reading = Reading { snapshot: Some(snapshot), ..Reading::default() };
            for (key, _) in self.start_scan(table, spans, reading)?.all().await? {
                self.note_refilled(table.id, Span::Key(key).to_range());
            }
        }
        Ok(())
    }

    /// As [`Session::note_refills`], for a load that has been checked.
    pub(crate) async fn note_loaded_refills(&mut self, table: Table, staged: &Staged) -> Result<()> {
        let Some(snapshot) = self.txn.snapshot.clone().filter(|_| !staged.loaded.replaces) else {
            return Ok(());
        };
        if !staged.is_apart_from(&self.gateway, &snapshot).await.unwrap_or(false) {
            // See `tables_past_snapshot`.
            self.txn.footprint(table.id).newest = self.gateway.host.clock.now();
            // The transaction may have freed those keys itself.
            if staged.may_be_written_since(&self.gateway, snapshot.at()).await? {
                self.note_refilled(table.id, staged.loaded.range());
            }
        }
        Ok(())
    }

    fn note_refilled(&mut self, table: TableId, range: KeyRange) {
        let around = self.txn.refilled.or_insert_with(table, || range.clone());
        around.start = range.start.min(around.start.clone());
        around.end = range.end.zip(around.end.take()).map(|(new, old)| new.max(old));
    }

    /// Fails if the transaction's own writes may hide what its snapshot has in `spans`.
    pub(crate) fn check_snapshot_shows(&self, table: TableId, spans: &[Span]) -> Result<()> {
        match self.txn.refilled.get(&table) {
            Some(range) if spans.iter().any(|span| span.clip(range).is_some()) => Err(concurrent_update()),
            _ => self.check_not_newer_copy(table),
        }
    }
}
