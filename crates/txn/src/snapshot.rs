//! Snapshots: a timestamp at or above the clocks of the owners that will be read, kept readable.

use std::sync::{Arc, Weak};

use futures::future::try_join_all;
use lg_mux::Lane;
use lg_tablet::protocol::{Now, Pin, SNAPSHOT_TERM};
use lg_types::{KeyRange, Result, SqlState, TableId, Timestamp, error};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Gateway, Table};

/// Includes everything acknowledged before it was taken. Owners keep it readable while a clone lives.
#[derive(Clone)]
pub struct Snapshot(Arc<Taken>);

struct Taken {
    at: Timestamp,
    ranges: Vec<(TableId, KeyRange)>,
    is_guess: bool,
    /// It was meant for every table, but the map may have lacked some.
    is_partial: bool,
}

impl Snapshot {
    pub(crate) fn is_guess(&self) -> bool {
        self.0.is_guess
    }

    /// Fails if it may lack writes to `table` that were acknowledged before it was taken.
    pub(crate) fn check_covers(&self, table: TableId) -> Result<()> {
        if self.0.is_partial && !self.0.ranges.iter().any(|(asked, _)| *asked == table) {
            return Err(error!(
                SERIALIZATION_FAILURE,
                "this node did not know the table when the snapshot was taken"
            ));
        }
        Ok(())
    }

    pub fn at(&self) -> Timestamp {
        self.0.at
    }
}

/// The snapshots in use, each with the time of its last pin.
#[derive(Default)]
pub(crate) struct Snapshots(Mutex<Vec<(Weak<Taken>, Instant)>>);

impl Snapshots {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}

impl Gateway {
    /// A snapshot for a few quick scans, which costs no round trip. A scan that meets a later write cannot tell
    /// whether that was acknowledged first, and fails with `SNAPSHOT_TOO_OLD`.
    pub fn guess_snapshot(&self) -> Snapshot {
        Snapshot(Arc::new(Taken {
            at: self.host.clock.now(),
            ranges: Vec::new(),
            is_guess: true,
            is_partial: false,
        }))
    }

    pub(crate) async fn snapshot_of(&self, ranges: Vec<(TableId, KeyRange)>) -> Result<Snapshot> {
        self.take_snapshot(ranges, false).await
    }

    async fn take_snapshot(&self, ranges: Vec<(TableId, KeyRange)>, is_partial: bool) -> Result<Snapshot> {
        let clocks = ranges.iter().map(|(table, range)| async {
            match self.ask_each(Table::system(*table), range, |_| Now).await {
                // Dropped meanwhile. Whoever reads it will hear so.
                Err(error) if error.state == SqlState::STALE_PLAN => Ok(Vec::new()),
                clocks => clocks,
            }
        });
        for clock in try_join_all(clocks).await?.into_iter().flatten() {
            self.host.clock.observe(clock);
        }
        let taken = Arc::new(Taken { at: self.host.clock.now(), ranges, is_guess: false, is_partial });
        self.snapshots.0.lock().push((Arc::downgrade(&taken), Instant::now()));
        self.busy.notify_one();
        Ok(Snapshot(taken))
    }

    pub(crate) async fn snapshot_of_everything(&self) -> Result<Snapshot> {
        // A table that this node has not heard of yet would be left unasked.
        let is_partial = self.control.refresh().await.is_err();
        let tables = self.control.map().tables.keys().map(|&table| (table, KeyRange::default())).collect();
        let snapshot = self.take_snapshot(tables, is_partial).await?;
        // At once, since a tablet that moves takes along only the snapshots that it has heard of.
        self.pin(&snapshot.0);
        Ok(snapshot)
    }

    fn pin(&self, taken: &Taken) {
        let map = self.control.map();
        for tablet in taken.ranges.iter().flat_map(|(table, range)| map.tablets_in(*table, range)) {
            self.tell(tablet.table, &tablet.range, Lane::Lease, &Pin { at: taken.at });
        }
    }

    pub(crate) fn pin_snapshots(&self) {
        let (now, mut due) = (Instant::now(), Vec::new());
        self.snapshots.0.lock().retain_mut(|(taken, pinned)| {
            if now - *pinned >= SNAPSHOT_TERM / 5 {
                *pinned = now;
                due.extend(taken.upgrade());
            }
            taken.strong_count() > 0
        });
        due.iter().for_each(|taken| self.pin(taken));
    }
}
