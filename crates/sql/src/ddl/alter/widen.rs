//! `ADD COLUMN` on a large table, for which no writer waits (journal/columns-without-a-lock.md).
//!
//! It outlasts the open transactions, offers the new layout to all tablets, and commits in the catalog. Transactions
//! that began meanwhile end with the old columns. Only then do the tablets refuse old plans, and the statement returns.

use std::time::Duration;

use lg_catalog::{FullName, Table};
use lg_syntax::ast::TableChange as Change;
use lg_types::{Result, error};
use tokio::time::timeout;

use crate::ddl::Editor;
use crate::ddl::courtesy::timed_out;
use crate::run::Loads;
use crate::server::Node;

/// How long it waits for the transactions that were open before it. It then queues for the table, as other changes do.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(50);
/// How long those that began meanwhile can go on with the old columns.
const GRACE: Duration = Duration::from_secs(10);

impl Editor<'_> {
    /// Returns false, having changed nothing that shows, if `changes` need the table's lease.
    pub(super) async fn widen(&mut self, name: &FullName, changes: &[Change]) -> Result<bool> {
        let table = self.catalog.table(name).ok().filter(|table| self.may_widen(table)).cloned();
        let Some((table, wider)) =
            table.and_then(|own| self.with_columns(&own, changes).map(|wider| (own, wider)))
        else {
            return Ok(false);
        };
        self.session.follow_catalog(&self.session.catalog())?;
        self.session.txn.leases.check_not_missed(table.id, None)?;
        self.session.txn.refuse_any_attached(table.id).await?;
        let (node, limit) = (self.session.node.clone(), self.session.settings.lock_timeout);
        let limit = limit.filter(|limit| *limit <= PATIENCE);
        let outlasting = node.gateway.outlast_rivals_pausing(table.id, node.host.clock.now(), PAUSE);
        match timeout(PAUSE + limit.unwrap_or(PATIENCE), outlasting).await {
            Ok(outlasted) => outlasted?,
            Err(_) if limit.is_some() => return Err(timed_out()),
            Err(_) => return Ok(false),
        }
        let txn = &mut self.session.txn;
        txn.offer_layout(lg_txn::Table::new(table.id, table.version), wider.layout()).await?;
        // A load that began meanwhile may well outlast the grace.
        if txn.may_have_loads(Loads::gate(&table.name)).await {
            return Ok(false);
        }
        txn.wait_for_table_locks(lg_txn::Table::system(table.id)).await?;
        self.session.widened = Some(lg_txn::Table::new(wider.id, wider.version));
        self.catalog.put(wider);
        Ok(true)
    }

    /// A later statement of its transaction might write the new columns. And a feed needs one moment for its new shape.
    fn may_widen(&self, table: &Table) -> bool {
        let session = &self.session;
        self.attempt.alone
            && session.transaction.nesting.depth == 0
            && session.transaction.holds_catalog()
            && !self.is_private
            && !session.settings.restoring
            && table.feed.is_none()
            && session.node.gateway.may_offer_layout(table.id)
    }

    /// The next version of `table`, if all that `changes` do is add columns which no row could violate or must be given.
    /// Mistakes are left for the statement to find under the table's lease.
    fn with_columns(&mut self, table: &Table, changes: &[Change]) -> Option<Table> {
        let mut wider = Table { version: table.version + 1, ..table.clone() };
        for change in changes {
            let Change::AddColumn { column, constraints, .. } = change else { return None };
            if !constraints.is_empty()
                || column.not_null_name.is_some()
                || self.is_written_to_rows(&wider, column).ok()?
            {
                return None;
            }
            self.define_column(&mut wider, column).ok()?;
            let missing = self.implied_value(&wider, wider.columns.len() - 1).ok()??;
            let added = wider.columns.last_mut()?;
            if added.domain.is_some() || added.not_null && missing.is_null() {
                return None;
            }
            added.missing = missing;
        }
        Some(wider)
    }
}

impl Node {
    /// Follows the commit, once the nodes have heard of it.
    pub(crate) async fn settle_columns(&self, table: lg_txn::Table) -> Result<()> {
        let _ = timeout(GRACE, self.gateway.outlast_rivals(table.id, self.host.clock.now())).await;
        self.gateway.settle_layout(table).await.map_err(|cause| {
            error!(OUTCOME_UNKNOWN, "the change has committed, but not all tablets know: {}", cause.message)
        })
    }
}
