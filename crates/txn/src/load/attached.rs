//! A load's keys under its connection's explicit leases, which may come before or after its rows.

use lg_types::{Mode, Result, Span, TableId};

use super::Staged;
use crate::footprint::normalize;
use crate::lock::write_under_shared_lease;
use crate::{Session, Table};

impl Session {
    /// Fails unless it may write in each of the sorted `spans`, none of which is only partly under a lease.
    pub(super) async fn write_under_leases(&mut self, table: Table, spans: &[Span]) -> Result<()> {
        self.check_fences(table.id, spans).await?;
        let mut leases = Vec::from_iter(spans.iter().flat_map(|span| self.leases.in_use_on(table.id, span)));
        leases.dedup_by_key(|lease| lease.token);
        if leases.iter().any(|lease| lease.mode != Mode::Exclusive) {
            return Err(write_under_shared_lease());
        }
        let holds = Vec::from_iter(leases.into_iter().map(|lease| lease.hold()));
        self.acted_under(table, &holds);
        Ok(())
    }

    /// The same at the commit, for the leases that it has by then.
    pub(super) async fn load_under_leases(&mut self, staged: &Staged) -> Result<()> {
        let all = Span::Range(staged.loaded.range());
        let leased = self.leases.in_use_on(staged.table.id, &all).map(|lease| lease.span.clone());
        let reached = normalize(staged.reached_by(normalize(leased.collect())).await?);
        if reached.is_empty() { Ok(()) } else { self.write_under_leases(staged.table, &reached).await }
    }

    /// Those keys count as held, though only its commit leases them. Under an explicit lease it takes none.
    pub(crate) async fn has_loaded_any(&self, table: TableId, spans: &[Span]) -> Result<bool> {
        let is_leased = |span: &Span| self.leases.in_use_on(table, span).any(|lease| lease.span.covers(span));
        for staged in self.staged(table) {
            let unleased = spans.iter().filter(|span| !is_leased(span)).cloned().collect();
            if !staged.reached_by(normalize(unleased)).await?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
