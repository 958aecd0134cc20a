//! A transaction's leases keep out every rival mode for as long as it lasts, whatever becomes of their tablet.
//!
//! This speaks the owners' protocol, since no gateway leaves a transaction prepared for long.

use std::time::Duration;

use lg_tablet::protocol::{
    Decide, Hold, Lock, Once, Op, OpenPrepares, Prepare, Unlock, Vouch, Wait, Window, Writes,
};
use lg_txn::Table;
use lg_types::Mode::{Exclusive, KeyChange, KeyShare, Shared, Total};
use lg_types::cluster::{Command, Control, Wish};
use lg_types::{Mode, RequestId, Result, Span, TableId, TxnId};

use super::Client;
use super::receipts::create_table;
use crate::table;
use crate::trace::alarm;

const MODES: [Mode; 5] = [Shared, Exclusive, KeyShare, KeyChange, Total];

/// A row of the table that only these transactions use.
type Place = (TableId, i64);

impl Client {
    pub(super) async fn hold_modes(&mut self) -> Result<()> {
        let known = self.workload.shared.lock().locked;
        let id = match known {
            Some(id) => id,
            None => {
                let new = create_table(&self.services, Vec::new()).await?;
                *self.workload.shared.lock().locked.get_or_insert(new)
            }
        };
        let (place, txn) = ((id, self.rng.i64(0..self.workload.shape.registers)), self.new_txn());
        let held = self.hold_and_try_rivals(place, txn).await;
        self.ask(place, Decide { id: RequestId(txn.0), txn, commit: None }).await.and(held)
    }

    async fn hold_and_try_rivals(&mut self, place: Place, txn: TxnId) -> Result<()> {
        let (modes, mut holds) = ([0; 2].map(|_| MODES[self.rng.usize(..MODES.len())]), Vec::new());
        for mode in modes {
            holds.push(self.take(place, txn, mode).await?);
        }
        let prepares = self.rng.u8(..4) > 0;
        if prepares {
            let writes = modes.iter().any(|mode| mode.covers(Exclusive)) && self.rng.u8(..4) > 0;
            let rows = Vec::from_iter(writes.then(|| (table::key(place.1), None)));
            // The main table never votes, so this cannot commit.
            let participants =
                [place.0, self.workload.table.id].map(|id| (id, holds[0].span.to_range())).into();
            let once = Once { id: RequestId(txn.0), settled_below: RequestId::default() };
            let writes = Writes { holds: holds.clone(), rows, ..Writes::default() };
            self.ask(place, Prepare { once, txn, writes, participants }).await?;
        }
        self.unsettle(place).await;
        self.rest(Duration::from_millis(200)).await;
        let mut granted = Vec::new();
        // One that the other covers is not held in its own right.
        let held = modes
            .map(|own| modes.into_iter().find(|other| *other != own && other.covers(own)).unwrap_or(own));
        for mode in MODES.into_iter().filter(|rival| held.iter().any(|own| own.conflicts_with(*rival))) {
            let rival = self.new_txn();
            granted.extend(self.take(place, rival, mode).await.map(|_| mode));
            self.ask(place, Unlock { txn: rival, keep_leases: false }).await?;
        }
        let has_lasted = match prepares {
            true => self.ask(place, OpenPrepares).await?.contains(&RequestId(txn.0)),
            false => self.ask(place, Vouch { txn, holds }).await.is_ok(),
        };
        if has_lasted && !granted.is_empty() {
            alarm("exclusion", format!("{granted:?} were granted beside {modes:?} (prepared: {prepares})"));
        }
        Ok(())
    }

    /// Faults seldom strike just this tablet at just this time.
    async fn unsettle(&mut self, (table, row): Place) {
        let (plane, key) = (&self.services.plane, table::key(row));
        let Some(info) = plane.map().tablet_at(table, &key).cloned() else { return };
        match self.rng.u8(..8) {
            0 => plane.wish(info.owner.node, Wish::Cut(info.id, vec![key])),
            1 => drop(
                plane
                    .propose(Command::Reassign { table, tablet: info.id, epoch: info.epoch, to: None })
                    .await,
            ),
            _ => {}
        }
    }

    async fn take(&self, place: Place, txn: TxnId, mode: Mode) -> Result<Hold> {
        let span = Span::Key(table::key(place.1));
        let (wait, window) = (Wait::For(Duration::from_millis(5)), Window { max_rows: 0, reverse: false });
        let lock = Lock {
            txn,
            spans: vec![span.clone()],
            mode,
            wait,
            max_spans: 1,
            began: None,
            passes_table_locks: false,
            window,
        };
        Ok(Hold { span, token: self.ask(place, lock).await?.token, user: None })
    }

    async fn ask<O: Op + Clone + Sync>(&self, (id, row): Place, op: O) -> Result<O::Output> {
        let keys = Span::Key(table::key(row)).to_range();
        Ok(self.services.gateway.ask_each(Table::system(id), &keys, |_| op.clone()).await?.remove(0))
    }

    fn new_txn(&self) -> TxnId {
        TxnId(self.services.gateway.host.clock.now())
    }
}
