//! Passes the clock of every owner in the cluster, with one message to each.
//!
//! A commit's time is one that some tablet issued, and whoever has opened a tablet is past all that it has issued
//! (journal/rounds-of-orders.md).

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use lg_tablet::protocol::NodeNow;
use lg_types::cluster::{ClusterMap, TabletInfo};
use lg_types::{HashSet, KeyRange, NodeId, Result, Rounds, SqlState, TabletId};
use parking_lot::Mutex;

use crate::route::Route;
use crate::{Gateway, Table};

#[derive(Default)]
pub(crate) struct Owners {
    rounds: Rounds<Result<Option<Arc<ClusterMap>>>>,
    roster: Mutex<Roster>,
}

/// The tablets of one map, by owner. It follows maps by their differences, so that no snapshot walks all tablets.
#[derive(Default)]
struct Roster {
    map: Arc<ClusterMap>,
    /// By node and boot. Those that are not open are under `None`.
    tablets: BTreeMap<Option<(NodeId, u64)>, Tablets>,
}

type Tablets = BTreeMap<TabletId, Arc<TabletInfo>>;

/// What was and what is, for each entry that differs.
fn changes<'a, K: Ord, V: PartialEq>(
    old: &'a OrdMap<K, V>,
    new: &'a OrdMap<K, V>,
) -> impl Iterator<Item = (Option<&'a V>, Option<&'a V>)> {
    old.diff(new).map(|change| match change {
        DiffItem::Add(_, new) => (None, Some(new)),
        DiffItem::Update { old: (_, old), new: (_, new) } => (Some(old), Some(new)),
        DiffItem::Remove(_, old) => (Some(old), None),
    })
}

impl Roster {
    fn follow(&mut self, map: Arc<ClusterMap>) {
        let (old, none) = (std::mem::replace(&mut self.map, map), OrdMap::new());
        let owner = |own: &TabletInfo| own.is_open().then_some((own.owner.node, own.owner.boot.0));
        let tables = changes(&old.tables, &self.map.tables);
        for (old, new) in tables.flat_map(|(old, new)| changes(old.unwrap_or(&none), new.unwrap_or(&none))) {
            if let Some(old) = old {
                self.tablets.entry(owner(old)).or_default().remove(&old.id);
            }
            if let Some(new) = new {
                self.tablets.entry(owner(new)).or_default().insert(new.id, new.clone());
            }
        }
        self.tablets.retain(|_, tablets| !tablets.is_empty());
    }

    /// One tablet of each owner, and those that are not open.
    fn to_ask(&self) -> (Vec<Arc<TabletInfo>>, Vec<Arc<TabletInfo>>) {
        let open = self.tablets.iter().filter(|(owner, _)| owner.is_some());
        let closed = self.tablets.get(&None).into_iter().flat_map(BTreeMap::values);
        (open.filter_map(|(_, own)| own.values().next()).cloned().collect(), closed.cloned().collect())
    }
}

impl Gateway {
    /// Lifts this node's clock past every write that was acknowledged before the call. If control cannot be reached,
    /// that holds only for the tables of the map that it returns.
    pub(crate) async fn pass_all_clocks(self: &Arc<Self>) -> Result<Option<Arc<ClusterMap>>> {
        self.owners.rounds.join(self.clone().ask_all_clocks()).await
    }

    async fn ask_all_clocks(self: Arc<Self>) -> Result<Option<Arc<ClusterMap>>> {
        // A table that this node has not heard of yet would be left unasked.
        if self.control.refresh().await.is_err() {
            let map = self.control.map();
            self.time_in(&Vec::from_iter(map.tables.keys().map(|&table| (table, KeyRange::default()))))
                .await?;
            return Ok(Some(map));
        }
        let (map, (open, mut unheard)) = {
            let mut roster = self.owners.roster.lock();
            roster.follow(self.control.map());
            (roster.map.clone(), roster.to_ask())
        };
        let hear = async |tablet: &Arc<TabletInfo>| {
            let route = Route::reading(Table::system(tablet.table));
            match self.ask(route, &tablet.range.start, |_| NodeNow).await {
                Err(dropped) if dropped.state == SqlState::STALE_PLAN => Ok(None),
                // A successor may have answered.
                answer => answer.map(|(answered, ())| Some(answered.owner)),
            }
        };
        let asks = Vec::from_iter(open.iter().map(hear));
        let heard = HashSet::from_iter(try_join_all(asks).await?.into_iter().flatten());
        if open.iter().any(|own| !heard.contains(&own.owner)) {
            unheard.extend(map.tablets().filter(|own| own.is_open() && !heard.contains(&own.owner)).cloned());
        }
        self.time_in(&Vec::from_iter(unheard.iter().map(|own| (own.table, own.range.clone())))).await?;
        Ok(None)
    }
}
