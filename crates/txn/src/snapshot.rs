//! Snapshots: a timestamp at or above the clocks of the owners that will be read, kept readable.

mod telling;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use lg_tablet::protocol::Keep;
use lg_types::cluster::{ClusterMap, Command};
use lg_types::{Error, KeyRange, Result, TableId, Timestamp, error};
use tokio::time::timeout;

pub(crate) use self::telling::Snapshots;
use crate::{Gateway, Session, Table};

/// How long this node may be paused or cut off, once owners keep its snapshot.
const KEEP_TERM: Duration = Duration::from_secs(15);
/// Time for a reader to give this node up, and go on through another.
const PORTABLE_TERM: Duration = Duration::from_secs(60);
/// Some owner that is slow may have none of a statement's keys. After this, and a few round trips, it asks its own tablets,
/// unless those are many.
const ALL_OWNERS_WITHIN: Duration = Duration::from_millis(100);

type Ranges = Vec<(TableId, KeyRange)>;

/// Includes everything acknowledged before it was taken. Owners keep it readable while a clone lives.
#[derive(Clone)]
pub struct Snapshot(Arc<Taken>);

#[derive(Clone)]
struct Taken {
    at: Timestamp,
    scope: Scope,
    is_guess: bool,
    /// It was meant for every table, but this map may have lacked some.
    asked: Option<Arc<ClusterMap>>,
}

/// The keys that a snapshot is for. `None` is all tables.
#[derive(Clone)]
struct Scope(Option<Arc<Ranges>>);

impl Scope {
    fn ranges(&self, map: &ClusterMap) -> Ranges {
        let all = || map.tables.keys().map(|&table| (table, KeyRange::default())).collect();
        self.0.as_deref().cloned().unwrap_or_else(all)
    }
}

impl Snapshot {
    pub(crate) fn is_guess(&self) -> bool {
        self.0.is_guess
    }

    /// A guess will not do for keys whose `newest` write is later, since that may have been acknowledged first.
    pub(crate) fn check_shows(&self, newest: Timestamp) -> Result<()> {
        if self.is_guess() && newest > self.at() {
            return Err(error!(SNAPSHOT_TOO_OLD, "a row is newer than the snapshot that was guessed"));
        }
        Ok(())
    }

    /// Its time, for the files of a scan. They do not tell whether they have hidden a newer row, as a guess needs.
    pub(crate) fn at_for_scan(&self) -> Result<Timestamp> {
        if self.is_guess() { Err(needs_real_snapshot()) } else { Ok(self.at()) }
    }

    /// Fails if it may lack writes to `table` that were acknowledged before it was taken.
    pub(crate) fn check_covers(&self, table: TableId) -> Result<()> {
        if self.0.asked.as_ref().is_some_and(|map| !map.tables.contains_key(&table)) {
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

/// How long to wait for a round that would spare so many `tablets` a request to their stores each. Giving up sooner would
/// load a cluster most just when it is slow.
pub(crate) fn time_to_spare(map: &ClusterMap, tablets: usize) -> Duration {
    const FOR_EACH_OF_A_NODE: Duration = Duration::from_millis(25);
    FOR_EACH_OF_A_NODE * (tablets / map.nodes.len().max(1)) as u32
}

pub fn needs_real_snapshot() -> Error {
    error!(SNAPSHOT_TOO_OLD, "a snapshot that was guessed will not do")
}

impl Gateway {
    /// A snapshot for a few quick scans, which costs no round trip. A scan that meets a later write cannot tell
    /// whether that was acknowledged first, and fails with `SNAPSHOT_TOO_OLD`.
    pub fn guess_snapshot(&self) -> Snapshot {
        Snapshot(Arc::new(Taken {
            at: self.host.clock.now(),
            scope: Scope(None),
            is_guess: true,
            asked: None,
        }))
    }

    pub(crate) async fn snapshot_of(self: &Arc<Self>, ranges: Ranges) -> Result<Snapshot> {
        self.pass_clocks_in(&ranges).await?;
        Ok(self.take_snapshot(Scope(Some(ranges.into())), None))
    }

    /// Trades times with each tablet of `ranges`, or with each owner if that takes fewer messages.
    async fn pass_clocks_in(self: &Arc<Self>, ranges: &Ranges) -> Result<()> {
        let map = self.control.map();
        let is_wide = ranges
            .iter()
            .flat_map(|(table, range)| map.tablets_in(*table, range))
            .nth(map.nodes.len())
            .is_some();
        if !(is_wide && self.hear_owners(&map, ranges).await) {
            self.time_in(ranges).await?;
        }
        Ok(())
    }

    /// Returns whether all have answered, soon enough to spare the tablets of `ranges` the question.
    async fn hear_owners(self: &Arc<Self>, map: &ClusterMap, ranges: &Ranges) -> bool {
        let (mut round, patience) =
            (pin!(self.pass_all_clocks()), ALL_OWNERS_WITHIN + 4 * self.net.round_trip());
        let mut outcome = timeout(patience, &mut round).await;
        // A count takes as long as the tablets are many, so the usual round does without.
        if outcome.is_err() {
            let tablets = ranges.iter().map(|(table, range)| map.tablets_in(*table, range).count()).sum();
            outcome = timeout(time_to_spare(map, tablets).saturating_sub(patience), round).await;
        }
        matches!(outcome, Ok(Ok(None)))
    }

    /// A snapshot of one table that outlasts changes of owner from the start.
    pub async fn kept_snapshot(self: &Arc<Self>, table: TableId) -> Result<Snapshot> {
        let snapshot = self.snapshot_of(vec![(table, KeyRange::default())]).await?;
        self.save_snapshot(Table::system(table), Keep { at: snapshot.at(), term: KEEP_TERM }).await?;
        Ok(snapshot)
    }

    pub async fn snapshot_of_everything(self: &Arc<Self>) -> Result<Snapshot> {
        let asked = self.pass_all_clocks().await?;
        let (has_leader, snapshot) = (asked.is_none(), self.take_snapshot(Scope(None), asked));
        if has_leader {
            self.tell_successors(snapshot.at()).await;
        }
        Ok(snapshot)
    }

    /// Keeps later commits above the snapshot of that time, if it has yet to be read. A tablet whose clock lags would
    /// otherwise hear of it only then.
    pub async fn seal_snapshot(self: &Arc<Self>, at: Timestamp) -> Result<()> {
        let Some(scope) = self.snapshots.scope_at(at) else { return Ok(()) };
        let ranges = scope.ranges(&self.control.map());
        join(self.pass_clocks_in(&ranges), self.tell_successors(at)).await.0
    }

    /// Has whoever takes a tablet over from a dead owner pass `at`. The leader orders that after a request which it has
    /// got, so a slow one need not be awaited.
    async fn tell_successors(&self, at: Timestamp) {
        if at > self.control.map().scan_ceiling {
            let patience = ALL_OWNERS_WITHIN + 4 * self.net.round_trip();
            let _ = timeout(patience, self.control.propose(Command::CoverScan(at))).await;
        }
    }

    fn take_snapshot(&self, scope: Scope, asked: Option<Arc<ClusterMap>>) -> Snapshot {
        self.register(false, || Taken { at: self.host.clock.now(), scope, is_guess: false, asked })
    }
}

impl Session {
    /// Has REPEATABLE READ's snapshot kept from now on, so that a transaction on another node could take it over.
    /// Given the time of such an `earlier` one, it does that. Its caller must know which `tables` it can trust then:
    /// one that was made since seems empty.
    pub async fn portable_snapshot(
        &mut self,
        earlier: Option<Timestamp>,
        tables: &[TableId],
    ) -> Result<Timestamp> {
        let own = self.transaction_snapshot().await?;
        tables.iter().try_for_each(|&table| own.check_covers(table))?;
        let at = earlier.unwrap_or(own.at());
        if at > own.at() {
            return Err(error!(SERIALIZATION_FAILURE, "that snapshot is later than the transaction's own"));
        }
        let Taken { scope, asked, .. } = Taken::clone(&own.0);
        self.gateway.tell_all(&scope, &Keep { at, term: PORTABLE_TERM });
        self.txn.snapshot = Some(self.gateway.register(true, || Taken { at, scope, is_guess: false, asked }));
        Ok(at)
    }
}
