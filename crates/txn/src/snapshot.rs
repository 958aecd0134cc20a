//! Snapshots: a timestamp at or above the clocks of the owners that will be read, kept readable.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::try_join_all;
use lg_mux::Lane;
use lg_tablet::protocol::{Keep, MAX_SPANS, NodeNow, Op, Pin, SNAPSHOT_TERM, Unpin};
use lg_types::cluster::{ClusterMap, TabletInfo};
use lg_types::{HashMap, HashSet, KeyRange, Result, SqlState, TableId, Timestamp, error};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::route::Route;
use crate::{Gateway, Session, Table};

/// At this age a snapshot is kept, before owners that are short of memory would give it up. Keeping can cost each
/// tablet a flush, and a younger snapshot's reader loses little by starting again.
const KEEP_AFTER: Duration = Duration::from_secs(3);
/// How long this node may then be paused or cut off.
const KEEP_TERM: Duration = Duration::from_secs(15);
/// Time for a reader to give this node up, and go on through another.
const PORTABLE_TERM: Duration = Duration::from_secs(60);
/// The same, once its session has ended, as when this node is stopped.
const PARTING_TERM: Duration = Duration::from_secs(20);

type Ranges = Vec<(TableId, KeyRange)>;

/// Includes everything acknowledged before it was taken. Owners keep it readable while a clone lives.
#[derive(Clone)]
pub struct Snapshot(Arc<Taken>);

struct Taken {
    at: Timestamp,
    ranges: Arc<Ranges>,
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

#[derive(Default)]
pub(crate) struct Snapshots(Mutex<Vec<InUse>>);

struct InUse {
    taken: Weak<Taken>,
    at: Timestamp,
    ranges: Arc<Ranges>,
    since: Instant,
    /// When owners last heard of it. Those that have must hear of its end.
    told: Option<Instant>,
    is_portable: bool,
}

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
            ranges: Arc::default(),
            is_guess: true,
            is_partial: false,
        }))
    }

    pub(crate) async fn snapshot_of(&self, ranges: Vec<(TableId, KeyRange)>) -> Result<Snapshot> {
        let at = self.time_in(&ranges).await?;
        Ok(self.register(Taken { at, ranges: ranges.into(), is_guess: false, is_partial: false }, false))
    }

    /// A snapshot of one table that outlasts changes of owner from the start.
    pub async fn kept_snapshot(&self, table: TableId) -> Result<Snapshot> {
        let snapshot = self.snapshot_of(vec![(table, KeyRange::default())]).await?;
        self.save_snapshot(Table::system(table), Keep { at: snapshot.at(), term: KEEP_TERM }).await?;
        Ok(snapshot)
    }

    fn register(&self, taken: Taken, is_portable: bool) -> Snapshot {
        let (at, ranges, snapshot) = (taken.at, taken.ranges.clone(), Snapshot(Arc::new(taken)));
        let (taken, since) = (Arc::downgrade(&snapshot.0), Instant::now());
        self.snapshots.0.lock().push(InUse { taken, at, ranges, since, told: None, is_portable });
        self.busy.notify_one();
        snapshot
    }

    pub(crate) async fn snapshot_of_everything(&self) -> Result<Snapshot> {
        // A table that this node has not heard of yet would be left unasked.
        let is_partial = self.control.refresh().await.is_err();
        let map = self.control.map();
        let ranges = Vec::from_iter(map.tables.keys().map(|&table| (table, KeyRange::default())));
        let unheard = if is_partial { ranges.clone() } else { self.hear_owners(&map).await? };
        let at = self.time_in(&unheard).await?;
        Ok(self.register(Taken { at, ranges: ranges.into(), is_guess: false, is_partial }, false))
    }

    /// Passes the clock of each owner in `map`, which is fresh. Returns the tablets that must still be asked themselves.
    ///
    /// A commit's time is one that some tablet issued, and whoever has opened a tablet is past all that it has issued
    /// (journal/rounds-of-orders.md).
    async fn hear_owners(&self, map: &ClusterMap) -> Result<Ranges> {
        let tablets = || map.tables.values().flat_map(|tablets| tablets.values());
        let owners =
            BTreeMap::from_iter(tablets().filter(|own| own.is_open()).map(|own| (own.owner.node, own)));
        let hear = async |tablet: &Arc<TabletInfo>| {
            let route = Route::reading(Table::system(tablet.table));
            match self.ask(route, &tablet.range.start, |_| NodeNow).await {
                Err(dropped) if dropped.state == SqlState::STALE_PLAN => Ok(None),
                // A successor may have answered.
                answer => answer.map(|(answered, ())| Some(answered.owner)),
            }
        };
        let asks = Vec::from_iter(owners.into_values().map(hear));
        let heard = HashSet::from_iter(try_join_all(asks).await?.into_iter().flatten());
        let unheard = tablets().filter(|own| !own.is_open() || !heard.contains(&own.owner));
        Ok(unheard.map(|own| (own.table, own.range.clone())).collect())
    }

    fn tell_all<O: Op + Clone>(&self, ranges: &Ranges, op: &O) {
        ranges.iter().for_each(|(table, range)| self.tell(*table, range, Lane::Lease, op));
    }

    pub(crate) fn pin_snapshots(self: &Arc<Self>) {
        let (now, mut due, mut ended, mut portable) = (Instant::now(), Vec::new(), Vec::new(), Vec::new());
        self.snapshots.0.lock().retain_mut(|own| {
            let is_live = own.taken.strong_count() > 0;
            portable.extend(own.is_portable.then_some(own.at));
            if is_live && own.told.is_none_or(|told| now - told >= SNAPSHOT_TERM / 5) {
                own.told = Some(now);
                let term = (now - own.since >= KEEP_AFTER).then_some(KEEP_TERM);
                due.push((
                    own.at,
                    own.ranges.clone(),
                    if own.is_portable { Some(PORTABLE_TERM) } else { term },
                ));
            } else if !is_live && own.is_portable {
                due.push((own.at, own.ranges.clone(), Some(PARTING_TERM)));
            } else if !is_live && own.told.is_some() {
                ended.push((own.at, own.ranges.clone()));
            }
            is_live
        });
        for (at, ranges, term) in due {
            match term {
                Some(term) => self.tell_all(&ranges, &Keep { at, term }),
                None => self.tell_all(&ranges, &Pin { at }),
            }
        }
        // One that was made portable lives on under the same time.
        ended.retain(|(at, _)| !portable.contains(at));
        self.unpin(&ended);
    }

    /// Asks until it is heard, since a tablet that is moving would pass the snapshots on.
    fn unpin(self: &Arc<Self>, ended: &[(Timestamp, Arc<Ranges>)]) {
        let mut by_range = HashMap::<_, Vec<_>>::default();
        for (at, ranges) in ended {
            ranges.iter().for_each(|range| by_range.entry(range).or_default().push(*at));
        }
        for ((table, range), times) in by_range {
            for times in times.chunks(MAX_SPANS) {
                let (gateway, table, range) = (self.clone(), Table::system(*table), range.clone());
                let unpin = Unpin { times: times.to_vec() };
                tokio::spawn(async move { gateway.ask_each(table, &range, |_| unpin.clone()).await });
            }
        }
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
        self.gateway.tell_all(&own.0.ranges, &Keep { at, term: PORTABLE_TERM });
        self.txn.snapshot =
            Some(self.gateway.register(Taken { at, ranges: own.0.ranges.clone(), ..*own.0 }, true));
        Ok(at)
    }
}
