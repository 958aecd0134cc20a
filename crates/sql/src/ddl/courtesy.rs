//! Leases a whole table without keeping its writers in line behind a long transaction.

use std::sync::Arc;
use std::time::Duration;

use lg_syntax::ast::Define;
use lg_txn::Wait;
use lg_types::{Error, Result, SqlState, TableId, error};
use tokio::time::{Instant, timeout};

use super::Editor;
use super::build::snapshot_of;
use crate::activity::AwaitedTable;

/// How long it waits before it lets the writers behind it pass.
const TURN: Duration = Duration::from_millis(500);
/// The same with `CONCURRENTLY`, beside which PostgreSQL's writers never wait.
const SHORT_TURN: Duration = Duration::from_millis(125);
/// A table may never be free for that long, so after this many turns it waits twice as long, and so on.
const TURNS_TO_DOUBLE: u32 = 3;
/// An owner that takes longer is being replaced, which says nothing of the next request.
const LONGEST_TRIAL: Duration = Duration::from_secs(3);

pub(super) struct Courtesy {
    turns: u32,
    deadline: Option<Instant>,
    /// Keeps its wait in the views of locks.
    awaited: Option<Arc<AwaitedTable>>,
}

impl Editor<'_> {
    pub(super) fn courtesy(&self) -> Courtesy {
        Courtesy {
            turns: 0,
            awaited: None,
            deadline: self.session.settings.lock_timeout.map(|limit| Instant::now() + limit),
        }
    }

    /// Leases the catalog and the table, or else gives both up for a while and returns false.
    pub(super) async fn lease_courteously(&mut self, id: TableId, courtesy: &mut Courtesy) -> Result<bool> {
        self.lease_catalog().await?;
        let left = |deadline: Instant| Wait::For(deadline.saturating_duration_since(Instant::now()));
        let turn = if self.is_first {
            let first = if self.is_concurrent { SHORT_TURN } else { TURN };
            first * (1 << (courtesy.turns / TURNS_TO_DOUBLE).min(10)) + self.time_to_lease(id).await
        } else {
            Duration::MAX
        };
        let since = self.session.node.host.clock.now();
        let awaited = courtesy.awaited.take().unwrap_or_else(|| Arc::new(AwaitedTable { id, since }));
        *self.session.activity.awaited.lock() = Arc::downgrade(&awaited);
        let (table, began) = (lg_txn::Table::system(id), self.session.node.host.clock.now());
        let leasing = self.session.txn.lock_definition(table, courtesy.deadline.map_or(Wait::Forever, left));
        match timeout(turn, leasing).await {
            Ok(Err(taken)) if taken.state == SqlState::LOCK_NOT_AVAILABLE => return Err(timed_out()),
            Ok(leased) => return leased.map(|()| true),
            Err(_) => (courtesy.turns, courtesy.awaited) = (courtesy.turns + 1, Some(awaited)),
        }
        self.give_way().await;
        // Another try would be in vain, and would hold writers up, while any of the same transactions is open.
        let limit = courtesy.deadline.map_or(Duration::MAX, |deadline| deadline - Instant::now());
        match timeout(limit, self.session.node.gateway.outlast_rivals(id, began.plus(turn))).await {
            Ok(outlasted) => outlasted.map(|()| false),
            Err(_) => Err(timed_out()),
        }
    }

    /// About how long the table's lease takes when nobody is in the way. That is a few rounds like a snapshot's.
    async fn time_to_lease(&self, id: TableId) -> Duration {
        let (node, began) = (&self.session.node, Instant::now());
        let _ = timeout(LONGEST_TRIAL, snapshot_of(&mut node.gateway.session(""), id)).await;
        4 * (began.elapsed() + node.net.round_trip())
    }

    /// Ends its leases, which it can only if its transaction has nothing else to lose.
    pub(super) async fn give_way(&mut self) {
        if self.is_first {
            let mark = self.session.mark(false);
            self.session.restart_transaction(&mark).await;
            self.session
                .transaction
                .draft
                .take()
                .into_iter()
                .for_each(|draft| draft.abandon(&self.session.node));
            self.session.begin_work();
        }
    }

    /// For `DROP INDEX CONCURRENTLY`. Its mistakes are left for it to find under its leases.
    pub(super) async fn lease_to_drop(&mut self, statement: &Define) -> Result<()> {
        let Define::Drop { names, cascade, .. } = statement else { return Ok(()) };
        crate::syntax::refuse([(names.len() > 1 || *cascade, "DROP INDEX CONCURRENTLY of several objects")])?;
        let table = names[0]
            .relation(&self.catalog)
            .ok()
            .and_then(|name| self.catalog.table_with_index(&name).cloned());
        if let Some(table) = table.filter(|table| self.check_owner(&table.name).is_ok()) {
            self.session.txn.refuse_any_attached(table.id).await?;
            let mut courtesy = self.courtesy();
            while !self.lease_courteously(table.id, &mut courtesy).await? {}
        }
        Ok(())
    }
}

pub(super) fn timed_out() -> Error {
    error!(LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout")
}
