//! What the leader's work costs with the tablets of 40 TB on 200 nodes, and with five times as many.

use std::sync::Arc;
use std::time::Instant;

use lg_types::cluster::{ClusterMap, Command, Heir, LogRef, NodeInfo, NodeState, TabletReport};
use lg_types::{BootId, Key, NodeId, TableId, TabletId};

use super::balance::{Accounts, Balancer};
use crate::delta::encode;
use crate::planner::Planner;

const NODES: u16 = 200;
const TABLE: TableId = TableId(2);

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (started, result) = (Instant::now(), work());
    println!("  {what}: {:.1?}", started.elapsed());
    result
}

fn key(index: u64) -> Key {
    index.to_be_bytes()[..].into()
}

fn cluster(tablets: u64) -> Planner {
    let mut planner = Planner::new(ClusterMap::default(), 1);
    for id in 1..=NODES {
        let (machine, (peer_addr, sql_addr, http_addr)) = (format!("machine-{id}"), Default::default());
        let (id, boot, state) = (NodeId(id), BootId(fastrand::u64(..)), NodeState::Up);
        planner.join(NodeInfo {
            id,
            boot,
            state,
            machine,
            peer_addr,
            sql_addr,
            http_addr,
            plan: lg_types::cluster::NodePlan::Stay,
        });
    }
    planner.command(Command::CreateTable { table: TABLE, seen: u64::MAX });
    for index in 1..=tablets {
        let last = |planner: &Planner| planner.map().tablet_at(TABLE, &key(index)).unwrap().clone();
        let (old, to) = (last(&planner), Some(NodeId((index % u64::from(NODES)) as u16 + 1)));
        planner.command(Command::Reassign { table: TABLE, tablet: old.id, epoch: old.epoch, to });
        let (table, info) = (TABLE, last(&planner));
        let (tablet, epoch) = (info.id, info.epoch);
        let log = LogRef::new(epoch, &info.group, planner.map());
        let new = [(); 2].map(|()| Heir { id: TabletId(fastrand::u64(..)), log: log.clone() });
        planner.command(Command::Open { table, tablet, log });
        planner.command(Command::Recut {
            table,
            old: vec![(tablet, epoch)],
            cuts: vec![key(index)],
            new: new.into(),
        });
        planner.finish();
    }
    planner
}

#[test]
#[ignore = "a benchmark"]
fn costs() {
    for tablets in [25_000, 125_000] {
        let map = cluster(tablets).map().clone();
        println!("{} tablets, {} MB encoded", map.tablets().count(), encode(&map).len() / 1_000_000);
        let bytes = timed("encode the map", || encode(&map));
        timed("decode it", || postcard::from_bytes::<ClusterMap>(&bytes).unwrap());
        timed("route 1,000 keys", || {
            (0..1000).filter_map(|_| map.tablet_at(TABLE, &key(fastrand::u64(..tablets)))).count()
        });
        let mut planner = timed("start a term", || Planner::new(map.clone(), 1));
        let delta = timed("plan one node's takeovers", || {
            planner.set_state(NodeId(7), NodeState::Down);
            planner.finish()
        });
        assert!(timed("apply them on a node", || delta.apply(&mut map.clone())));
        let mut accounts = Accounts::new();
        for tablet in map.tablets() {
            Arc::make_mut(accounts.entry(tablet.owner.node).or_default())
                .insert(tablet.id, TabletReport::default());
        }
        timed("a round of balancing", || {
            Balancer::default().plan(&map, &accounts, tokio::time::Instant::now())
        });
    }
}
