//! Control removes a node on one report from each tablet. So a store that takes no shards never returns to a report.

use lg_tablet::Config;
use lg_tablet::protocol::{Keep, Unpin};
use lg_txn::{Locking, Table};
use lg_types::cluster::{Command, NodePlan, NodeState};
use lg_types::{Mode, NodeId, SqlState};
use tokio::time::sleep;

use crate::cluster::*;
use crate::loads::{new_load, stage_in};

async fn reported_stores(c: &Cluster, id: i64) -> Option<Vec<NodeId>> {
    sleep(2 * SECOND).await;
    c.control.reports()[&c.tablet(TABLE, id).id].stores.clone()
}

#[tokio::test(start_paused = true)]
async fn a_load_is_adopted_only_once_it_has_left_the_stores_that_take_no_shards() {
    let departures: [fn(&Cluster, NodeId); 4] = [
        |c, node| c.control.set_plan(node, NodePlan::Leave),
        Cluster::kill,
        |c, node| c.control.set_state(node, NodeState::Lost),
        |c, node| c.control.set_state(node, NodeState::Removed),
    ];
    let idle = |c: &Cluster, stores: &mut dyn Iterator<Item = NodeId>| {
        let busy = [c.owner(), NodeId(c.owner().0 % 8 + 1), c.tablet(OTHER, 1).owner.node];
        stores.filter(|store| !busy.contains(store)).min().unwrap()
    };
    for depart in departures {
        // The store leaves after the gateway's last look.
        let c = Cluster::start().await;
        let prepare = crate::loads::prepare_for(&c, 0..1000).await;
        depart(&c, idle(&c, &mut prepare.writes.loads[0].0.stores()));
        assert_eq!(state(c.ask(TABLE, 0, prepare).await), SqlState::SERIALIZATION_FAILURE);
        assert_eq!(reported_stores(&c, 0).await, Some(Vec::new()));
    }
    for (depart, may_try_again) in departures.into_iter().flat_map(|depart| [(depart, false), (depart, true)])
    {
        let c = Cluster::start().await;
        let load = new_load(&c);
        let mut session = stage_in(&c, load.clone(), 0..1000).await.unwrap();
        if !may_try_again {
            session
                .lock(Table::system(OTHER), vec![at(1)], Locking::without_rows(Mode::Shared))
                .await
                .unwrap();
        }
        session.lease_loads().await.unwrap();
        let store = idle(&c, &mut load.storage.writing_to().into_iter());
        depart(&c, store);
        session.commit().await.unwrap();
        let stores = reported_stores(&c, 0).await.unwrap();
        assert!(stores.len() == 6 && !stores.contains(&store), "{store} among {stores:?}");
        [store, stores[0], stores[5]].into_iter().for_each(|node| c.kill(node));
        c.boot(store).await;
        c.control.set_plan(store, NodePlan::Stay);
        assert_eq!(c.get(TABLE, 999).await, Some(7));
    }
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
        // It keeps its shards, and gets none of the tablet's new ones.
        c.control.set_state(store, NodeState::Slow);
        c.load(0..1000, 3).await;
        sleep(20 * SECOND).await;
        assert!(reported_stores(&c, 0).await.unwrap().contains(&store));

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
