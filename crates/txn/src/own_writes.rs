//! Tells a connection's own writes under a lease from those of its later users, for cursors that outlive both.

use std::time::Duration;

use futures::future::join_all;
use lg_tablet::protocol::{Hold, Read};
use lg_types::Timestamp;
use tokio::time::timeout;

use crate::explicit::NO_ROWS;
use crate::footprint::clip;
use crate::route::{Leg, Route};
use crate::{Lease, Session, Table};

/// A commit's answer waits for this, and without it a cursor at worst fails needlessly.
const PATIENCE: Duration = Duration::from_secs(2);

impl Session {
    /// A time after the connection's writes since [`crate::Leases::watch_writes`], and those of their leases that have had
    /// no other user since. Any later user writes after that time.
    pub async fn confirm_own_writes(&mut self) -> (Timestamp, Vec<Lease>) {
        let (written, at) =
            (self.leases.written_under.take().unwrap_or_default(), self.gateway.host.clock.now());
        let gateway = &self.gateway;
        let confirm = |lease: Lease| async move {
            let read = |leg: &Leg<Hold>| {
                let under = leg.items.iter().filter_map(|hold| clip(hold, &leg.covers)).collect();
                Read { spans: Vec::new(), at: Some(at), window: NO_ROWS, under }
            };
            let (route, holds) = (Route::reading(Table::system(lease.table)), [lease.hold()]);
            matches!(timeout(PATIENCE, gateway.each(route, &holds, read)).await, Ok(Ok(_))).then_some(lease)
        };
        (at, join_all(Vec::from_iter(written.into_iter().map(confirm))).await.into_iter().flatten().collect())
    }
}
