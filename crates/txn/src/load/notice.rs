//! Keeps the tablets that a load reaches expecting it, so that stores keep its segments (journal/bulk-load.md).
//!
//! A tablet adopts a load only if it has expected it since before any of its segments there was written. So a tablet
//! that is told too late, or not at all, fails the commit and loses no row.

use std::sync::Arc;

use futures::future::try_join_all;
use lg_mux::Lane;
use lg_rows::Load;
use lg_tablet::protocol::{Expect, LOAD_TERM, StopExpecting};
use lg_types::cluster::ClusterMap;
use lg_types::{Key, KeyRange, Result, Span, TableId, Timestamp};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::holder::Holder;
use crate::{Gateway, Session, Table};

const RENEWALS_A_TERM: u32 = 12;

pub(crate) struct Notice {
    pub load: Arc<Load>,
    /// Nothing was written before, and the tablet of its anchor had answered.
    pub given_at: Timestamp,
    /// When its transaction was granted the [anchor](super::Rivalry::anchor).
    pub anchored_at: Option<Timestamp>,
    reach: Arc<Mutex<Reach>>,
    _ends_when_dropped: oneshot::Sender<()>,
    /// See [`Session::await_loads`].
    _marker: Option<Holder>,
}

#[derive(Default)]
struct Reach {
    /// From the lowest key that it may write to the highest.
    keys: Option<KeyRange>,
    /// Each range covers those before it, and comes with a time by which all its tablets expected the load.
    told: Vec<(KeyRange, Timestamp)>,
}

impl Reach {
    /// Its keys, widened to whole tablets, so that rising keys need a message only at the end of one. It forgets having
    /// told any others, which have been split off, and will hear no more.
    fn fit(&mut self, map: &ClusterMap, table: TableId) -> Option<KeyRange> {
        let keys = self.keys.as_ref()?;
        let ends = [&keys.start].into_iter().chain(&keys.end).filter_map(|key| map.tablet_at(table, key));
        let whole = ends.fold(keys.clone(), |all, tablet| all.hull(&tablet.range));
        for (range, _) in &mut self.told {
            *range = range.intersect(&whole).expect("both have its first keys");
        }
        Some(whole)
    }
}

impl Notice {
    pub async fn give(
        gateway: &Arc<Gateway>,
        load: Arc<Load>,
        marker: Session,
        (anchor, anchored_at): (Option<&Key>, Option<Timestamp>),
    ) -> Result<Notice> {
        let ((_ends_when_dropped, ended), reach) = (oneshot::channel(), Arc::<Mutex<Reach>>::default());
        gateway.runtime.spawn(renew(gateway.clone(), load.clone(), reach.clone(), ended));
        let (given_at, _marker) = (Timestamp::MIN, marker.txn.holder);
        let notice = Notice { load, given_at, anchored_at, reach, _ends_when_dropped, _marker };
        if let Some(anchor) = anchor {
            notice.extend_to(gateway, &Span::Key(anchor.clone()).to_range()).await?;
        }
        Ok(Notice { given_at: gateway.host.clock.now(), ..notice })
    }

    /// Call before any of these keys is written, and one at a time.
    pub async fn extend_to(&self, gateway: &Gateway, keys: &KeyRange) -> Result<()> {
        let (whole, told) = {
            let mut reach = self.reach.lock();
            reach.keys = Some(reach.keys.as_ref().map_or_else(|| keys.clone(), |own| own.hull(keys)));
            if reach.told.last().is_some_and(|(told, _)| told.covers(keys)) {
                return Ok(());
            }
            let whole = reach.fit(&gateway.control.map(), self.load.table).expect("it has keys");
            (whole, reach.told.last().map(|(told, _)| told.clone()))
        };
        let untold = crate::leases::without(whole.clone(), &Vec::from_iter(told.map(Span::Range)));
        let (table, expect) = (Table::system(self.load.table), |_: &_| Expect(self.load.id));
        let tell = async |span: &Span| gateway.ask_each(table, &span.to_range(), expect).await;
        try_join_all(Vec::from_iter(untold.iter().map(&tell))).await?;
        self.reach.lock().told.push((whole, gateway.host.clock.now()));
        Ok(())
    }

    /// No segment with keys in `range` was written before this.
    pub fn given_in(&self, range: &KeyRange) -> Timestamp {
        let told = &self.reach.lock().told;
        told.get(told.partition_point(|(own, _)| !own.overlaps(range))).map_or(Timestamp::MIN, |(_, at)| *at)
    }
}

async fn renew(
    gateway: Arc<Gateway>,
    load: Arc<Load>,
    reach: Arc<Mutex<Reach>>,
    mut ended: oneshot::Receiver<()>,
) {
    while timeout(LOAD_TERM / RENEWALS_A_TERM, &mut ended).await.is_err() {
        let whole = reach.lock().fit(&gateway.control.map(), load.table);
        whole.inspect(|whole| gateway.tell(load.table, whole, Lane::Lease, &Expect(load.id)));
    }
    let Reach { keys, mut told } = std::mem::take(&mut *reach.lock());
    let told = told.pop().map(|(range, _)| range);
    if let Some(all) = told.into_iter().chain(keys).reduce(|all, own| all.hull(&own)) {
        // Should this fail, the term runs out, and stores find the segments in their next sweep.
        let _ = gateway.ask_each(Table::system(load.table), &all, |_| StopExpecting(load.id)).await;
    }
    load.release();
}
