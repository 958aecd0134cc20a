//! Changes a table's definition beside its explicit leases (journal/migrations-beside-leases.md).
//!
//! Such a change waits for transactions, and for no explicit lease. So a transaction that writes under one asks for a
//! share of the definition, which the change waits for. A share only spares it a failure, and may be lost unnoticed:
//! its commit names the layout that it planned with.

use std::pin::pin;
use std::time::Duration;

use futures::future::try_join_all;
use lg_tablet::protocol::{LeaseHolder, Lock, Outline, OutlineLeases, Wait};
use lg_types::{Error, KeyRange, Mode, Result, Span, TableId, Timestamp, TxnId, error};
use tokio::time::sleep;

use crate::deadline::Deadline;
use crate::leases::Asker;
use crate::route::{Leg, Route};
use crate::{Gateway, Session, Table};

/// Between looks at whom a change waits for.
const PAUSE: Duration = Duration::from_millis(500);

impl Gateway {
    fn passes_explicit_leases(&self) -> bool {
        self.host.active_version() >= Mode::DEFINITIONS_SINCE
    }

    /// Waits for whatever has kept a change out of `table` since before `time`. It stands in no line, and so holds up nobody.
    pub async fn outlast_rivals(&self, table: TableId, time: Timestamp) -> Result<()> {
        self.outlast_rivals_pausing(table, time, PAUSE).await
    }

    /// The same, with this `pause` before each look.
    pub async fn outlast_rivals_pausing(
        &self,
        table: TableId,
        time: Timestamp,
        pause: Duration,
    ) -> Result<()> {
        let mut busy = vec![KeyRange::default()];
        while !busy.is_empty() {
            sleep(pause).await;
            let look = OutlineLeases { lists_explicit: !self.passes_explicit_leases() };
            let asks = busy.iter().map(|keys| self.ask_all(Table::system(table), keys, look.clone()));
            let outlines = try_join_all(Vec::from_iter(asks)).await?.into_iter().flatten();
            let is_old = |holder: &LeaseHolder| holder.id() < time;
            let has_rival = |own: &Outline| own.held.iter().any(|lease| is_old(&lease.holder));
            busy = outlines.filter(has_rival).map(|own| own.range).collect();
        }
        Ok(())
    }

    /// Ends if `txn`, which has a definition in hand, waits for an explicit lease whose holder waits for it.
    pub(crate) async fn await_deadlock_with_holder(&self, txn: TxnId, asker: Asker) -> Error {
        loop {
            sleep(PAUSE).await;
            if self.holds_up_itself(txn, &asker, true).await {
                return error!(DEADLOCK, "deadlock detected")
                    .with_detail("This transaction has changed a table, and waits for a lease whose holder waits for that.");
            }
        }
    }
}

impl Session {
    /// Leases all of `table` for a change that alters no stored value. Before an upgrade's end that waits for every lease.
    pub async fn lock_definition(&mut self, table: Table, wait: Wait) -> Result<()> {
        if !self.gateway.passes_explicit_leases() {
            return self.lock_whole(table, Mode::Exclusive, wait).await;
        }
        self.lock_whole(table, Mode::DefinitionChange, wait).await?;
        self.txn.holder(&self.gateway).with(|holding| holding.redefines = true);
        Ok(())
    }

    /// Call before writing `spans`, which are sorted and lie under explicit leases.
    pub(crate) async fn share_definition(&mut self, table: Table, spans: &[Span], wait: Wait) -> Result<()> {
        let is_written = |span: &Span| matches!(span, Span::Key(key) if self.has_written(table.id, key));
        if spans.iter().all(is_written) || table.version.is_none() || !self.gateway.passes_explicit_leases() {
            return Ok(());
        }
        let passes_table_locks = self.may_be_awaited_in(table.id);
        self.txn.footprint(table.id).shares_definition = true;
        let deadline = Deadline::start(if wait == Wait::Forever { self.patience } else { wait });
        let (asker, holder) = (self.asker(), self.txn.holder(&self.gateway));
        let share = |leg: &Leg<Span>| {
            holder.visit(&leg.tablet);
            let (first, last) = (&leg.items[0], &leg.items[leg.items.len() - 1]);
            let around = Span::Range(KeyRange { start: first.start().clone(), end: last.to_range().end });
            let spans = Vec::from_iter(around.clip(&leg.covers));
            Lock { passes_table_locks, ..holder.lock(spans, Mode::DefinitionShare, deadline.left()) }
        };
        let route = Route { max_items: usize::MAX, ..Route::reading(table) };
        holder.wait(asker, deadline, pin!(self.gateway.each(route, spans, share))).await?.map(drop)
    }
}
