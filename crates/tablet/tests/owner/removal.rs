//! Control removes a node on one report from each tablet. So a store that takes no shards never returns to a report.

use lg_rows::Loaded;
use lg_tablet::Config;
use lg_tablet::protocol::{Adopt, Keep, Unpin};
use lg_txn::Table;
use lg_types::cluster::{Command, NodePlan, NodeState, Wish};
use lg_types::{NodeId, Result, SqlState};
use lg_value::Layout;
use tokio::time::sleep;

use crate::cluster::*;

async fn reported_stores(c: &Cluster, id: i64) -> Option<Vec<NodeId>> {
    sleep(2 * SECOND).await;
    c.control.reports()[&c.tablet(TABLE, id).id].stores.clone()
}

async fn adopt(c: &Cluster, loaded: Loaded) -> Result<Vec<()>> {
    c.gateway.ask_each(Table::system(TABLE), &loaded.range, |_| Adopt(loaded.clone())).await
}

/// Returns it with one of its stores other than the owner, which writes it.
async fn write_load(c: &Cluster) -> (Loaded, NodeId) {
    c.define(TABLE, layout(Layout::FILLING)).await;
    let (storage, rows) = (c.storage(c.owner()), (0..1000).map(|id| (key(id), row(id, 7))).collect());
    let loaded = storage.clone().load(TABLE, layout(1), rows).await.unwrap();
    (loaded, storage.writing_to().into_iter().find(|store| *store != c.owner()).unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_load_is_adopted_only_once_it_has_left_the_stores_that_take_no_shards() {
    let departures: [fn(&Cluster, NodeId); 4] = [
        |c, node| c.control.set_plan(node, NodePlan::Leave),
        Cluster::kill,
        |c, node| c.control.set_state(node, NodeState::Lost),
        |c, node| c.control.set_state(node, NodeState::Removed),
    ];
    for depart in departures {
        let c = Cluster::start().await;
        let (loaded, store) = write_load(&c).await;
        depart(&c, store);
        assert_eq!(state(adopt(&c, loaded.clone()).await), SqlState::SERIALIZATION_FAILURE);
        assert_eq!(reported_stores(&c, 0).await, Some(Vec::new()));

        c.storage(c.owner()).offer(loaded, |loaded| adopt(&c, loaded)).await.unwrap();
        let stores = reported_stores(&c, 0).await.unwrap();
        assert!(stores.len() == 6 && !stores.contains(&store), "{store} among {stores:?}");
        [store, stores[0], stores[5]].into_iter().for_each(|node| c.kill(node));
        c.boot(store).await;
        c.control.set_plan(store, NodePlan::Stay);
        assert_eq!(c.get(TABLE, 999).await, Some(7));
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_load_that_arrives_again_late_brings_no_deleted_row_back() {
    let c = Cluster::start().await;
    let (loaded, store) = write_load(&c).await;
    c.control.wish(c.owner(), Wish::Cut(c.tablet(TABLE, 0).id, vec![key(500)]));
    sleep(2 * SECOND).await;
    c.control.set_plan(store, NodePlan::Leave);
    sleep(10 * SECOND).await;
    let asked = c.tablet(TABLE, 5);
    c.storage(c.owner()).offer(loaded.clone(), |loaded| adopt(&c, loaded)).await.unwrap();
    let txn = c.txn();
    let (hold, _) = c.lock(TABLE, txn, 5).await.unwrap();
    let mut delete = c.commit(txn, &hold, 5, 0);
    delete.writes.rows[0].1 = None;
    c.ask(TABLE, 5, delete).await.unwrap();
    // Long enough for a flush and a compaction.
    sleep(40 * SECOND).await;

    c.control.set_plan(store, NodePlan::Stay);
    c.send(&asked, Adopt(loaded)).await.unwrap().unwrap();
    assert_eq!((c.tablets().len(), c.get(TABLE, 5).await, c.get(TABLE, 999).await), (2, None, Some(7)));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_keeps_its_stores_until_its_end_is_saved() {
    for is_ended_by_its_reader in [false, true] {
        let c = Cluster::with(Config { split_rate: 1e9, flush_bytes: 4 << 10, ..Config::default() }).await;
        // So the snapshot's segment lies on each of the other six.
        let spares = [NodeId(7), NodeId(8)];
        spares.into_iter().for_each(|node| c.control.set_state(node, NodeState::Down));
        c.load(0..10, 1).await;
        let at = c.now();
        c.ask(TABLE, 0, Keep { at, term: 30 * SECOND }).await.unwrap();
        c.load(0..1000, 2).await;
        sleep(2 * SECOND).await;
        let (owner, store) = (c.owner(), NodeId(c.owner().0 % 6 + 1));
        spares.into_iter().for_each(|node| c.control.set_state(node, NodeState::Up));
        c.control.set_plan(store, NodePlan::Leave);
        sleep(20 * SECOND).await;
        let report = c.control.reports().remove(&c.tablet(TABLE, 0).id).unwrap();
        assert!(report.stores_of_snapshots.contains(&store), "{report:?}");

        // The gateway too, or it would serve as a detour.
        let others = c.disks.keys().chain([&c.gateway.host.node]).filter(|node| **node != owner);
        others.for_each(|node| c.network.block(owner, *node));
        if is_ended_by_its_reader {
            waits(SECOND, c.ask(TABLE, 0, Unpin { times: vec![at] })).await;
        }
        sleep(10 * SECOND).await;
        assert!(reported_stores(&c, 0).await.unwrap().contains(&store));
        c.kill(owner);
        c.network.heal();
        assert!(reported_stores(&c, 0).await.unwrap().contains(&store), "the successor has the snapshot");
        sleep(40 * SECOND).await;
        assert!(!reported_stores(&c, 0).await.unwrap().contains(&store));
    }
}

#[tokio::test(start_paused = true)]
async fn a_tablet_reports_no_stores_until_the_map_names_its_log() {
    let c = Cluster::start().await;
    let (tablet, owner) = (c.tablet(TABLE, 0), c.owner());
    c.control.command(Command::Reassign {
        table: TABLE,
        tablet: tablet.id,
        epoch: tablet.epoch,
        to: Some(owner),
    });
    c.control.cut_off(owner, true);
    assert_eq!(reported_stores(&c, 0).await, None);
    c.control.cut_off(owner, false);
    assert_eq!(reported_stores(&c, 0).await, Some(Vec::new()));
}
