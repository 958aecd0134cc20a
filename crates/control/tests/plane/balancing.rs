//! Owners even out by themselves, and then stay put.

use std::collections::BTreeMap;

use lg_control::{AdminError, LocalCluster};
use lg_types::cluster::{
    ClusterMap, Command, Control, Health, Heir, LogRef, NodeState, TabletInfo, TabletReport,
};
use lg_types::{Epoch, Host, Key, NodeId, TableId, TabletId};
use tokio::time::sleep;

use crate::cluster::{Cluster, ms};

fn most_owned(map: &ClusterMap) -> usize {
    let mut owned = BTreeMap::<_, usize>::new();
    map.tablets().for_each(|tablet| *owned.entry(tablet.owner.node).or_default() += 1);
    owned.into_values().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn busy_halves_spread_at_once_and_noise_moves_nothing() {
    let cluster = Cluster::start(8).await;
    sleep(ms(5000)).await;
    let mut last = cluster.map().tablets().next().unwrap().clone();
    for at in 1..24 {
        cluster.split(&last, &[at]).await;
        last = cluster.map().tables[&TableId::CATALOG].values().next_back().unwrap().clone();
    }
    let mut rng = fastrand::Rng::with_seed(1);
    let mut report = || {
        let busy =
            |_| TabletReport { requests_per_second: 2000.0 + 600.0 * rng.f32(), ..TabletReport::default() };
        let map = cluster.map();
        *cluster.reports.lock() = map.tablets().map(|tablet| tablet.id).zip((0..).map(busy)).collect();
    };
    report();
    assert!(cluster.until("balance", |map| most_owned(map) == 3).await < ms(2000));
    cluster.settle().await;
    let version = cluster.map().version;
    for _ in 0..120 {
        report();
        sleep(ms(500)).await;
    }
    assert_eq!(cluster.map().version, version);
}

#[tokio::test(start_paused = true)]
async fn new_nodes_take_their_share_of_tablets_and_groups() {
    let mut cluster = Cluster::start(6).await;
    cluster.create_tables(2..=120).await;
    for node in 7..=12 {
        cluster.boot(node).await;
    }
    cluster.until("balance", |map| most_owned(map) <= 11 && map.tablets().all(|t| t.group.len() == 8)).await;
    sleep(ms(5000)).await;
    let map = cluster.map();
    assert_eq!(
        map.tablets().map(|tablet| &tablet.group).collect::<std::collections::BTreeSet<_>>().len(),
        12
    );
}

#[tokio::test(start_paused = true)]
async fn a_new_table_starts_where_balancing_leaves_it() {
    let cluster = Cluster::start(8).await;
    cluster.create_tables(2..=8).await;
    let large = cluster.map().tables[&TableId(3)].values().next().unwrap().id;
    cluster.reports.lock().entry(large).or_default().bytes = 30 << 20;
    sleep(ms(5000)).await;
    for table in 9..=40 {
        cluster.create_tables(table..=table).await;
        sleep(ms(1000)).await;
        let map = cluster.map();
        assert_eq!(map.tables[&TableId(table)].values().next().unwrap().epoch, Epoch(1), "table {table}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_ends_when_nothing_names_the_node() {
    let cluster = Cluster::start(7).await;
    cluster.create_tables(2..=20).await;
    let (leader, plane) = (NodeId(cluster.leader().await), cluster.plane(7));
    let holder = cluster.map().tablets().next().unwrap().id;
    cluster.reports.lock().entry(holder).or_default().stores = Some(vec![leader]);
    plane.drain(leader, true).await.unwrap();
    assert!(matches!(plane.drain(NodeId(7), true).await, Err(AdminError::Refused(_))));
    cluster
        .until("moves", |map| {
            !map.voters.contains(&leader) && map.tablets().all(|t| !t.group.contains(&leader))
        })
        .await;
    assert!(!plane.health().await.unwrap().notes.contains(&Health::drained(leader)));

    cluster.reports.lock().clear();
    sleep(ms(500)).await;
    let health = plane.health().await.unwrap();
    assert!(health.notes.contains(&Health::drained(leader)) && health.problems.is_empty(), "{health:?}");
}

#[tokio::test(start_paused = true)]
async fn a_stopping_leader_hands_over_its_tablets_and_its_role() {
    let cluster = Cluster::start(8).await;
    cluster.create_tables(2..=40).await;
    let leader = cluster.leader().await;
    tokio::time::timeout(ms(600), cluster.plane(leader).hand_over()).await.unwrap();
    assert!(cluster.map().tablets().all(|tablet| tablet.owner.node.0 != leader));
    assert_ne!(cluster.leader().await, leader);
}

#[tokio::test(start_paused = true)]
async fn draining_nodes_fill_groups_when_others_die() {
    let mut cluster = Cluster::start(8).await;
    cluster.create_tables(2..=20).await;
    for node in [7, 8] {
        cluster.plane(1).drain(NodeId(node), true).await.unwrap();
    }
    sleep(ms(5000)).await;
    cluster.kill(5);
    cluster.kill(6);
    let on_live_stores = |map: &ClusterMap| {
        let mut members = map.tablets().flat_map(|tablet| &tablet.log).flat_map(|log| &log.members);
        members.all(|member| ![5, 6].contains(&member.node.0))
    };
    cluster.until("fresh groups", on_live_stores).await;
    let votes = |map: &ClusterMap| map.voters.iter().all(|node| map.state(*node).is_live());
    cluster.until("five live voters", votes).await;
    let voters = cluster.map().voters.clone();
    sleep(ms(30_000)).await;
    assert_eq!((voters.len(), &voters), (5, &cluster.map().voters));
}

/// One heir would have to recover every log through its one link.
#[tokio::test(start_paused = true)]
async fn a_failed_owners_tablets_do_not_all_go_to_the_emptiest_node() {
    let cluster = LocalCluster::default();
    (1..=8).for_each(|node| drop(cluster.join(&Host::simulated(NodeId(node), ms(0), node.into()))));
    (100..124).for_each(|id| cluster.command(Command::CreateTable { table: TableId(id), seen: u64::MAX }));
    let owned_by = |node| -> Vec<_> {
        cluster.map().tablets().filter(|tablet| tablet.owner.node == NodeId(node)).cloned().collect()
    };
    for tablet in owned_by(2) {
        let (table, epoch) = (tablet.table, tablet.epoch);
        cluster.command(Command::Reassign { table, tablet: tablet.id, epoch, to: Some(NodeId(1)) });
    }
    assert!(owned_by(1).len() >= 6 && owned_by(2).is_empty());
    cluster.set_state(NodeId(1), NodeState::Down);
    assert_eq!((owned_by(2).len(), most_owned(&cluster.map())), (1, 4));
}

/// So many nodes, and a table of one tablet.
fn local_table(nodes: u16) -> (LocalCluster, TableId) {
    let (cluster, table) = (LocalCluster::default(), TableId(100));
    (1..=nodes).for_each(|node| drop(cluster.join(&Host::simulated(NodeId(node), ms(0), node.into()))));
    cluster.command(Command::CreateTable { table, seen: u64::MAX });
    (cluster, table)
}

/// Opens a tablet if need be, and cuts it at these keys.
fn cut(cluster: &LocalCluster, info: &TabletInfo, cuts: &[u16], rng: &mut fastrand::Rng) {
    let (table, log) = (info.table, LogRef::new(info.epoch, &info.group, &cluster.map()));
    cluster.command(Command::Open { table, tablet: info.id, log: log.clone() });
    let new = (0..=cuts.len()).map(|_| Heir { id: TabletId(rng.u64(..)), log: log.clone() }).collect();
    let cuts = cuts.iter().map(|at| at.to_be_bytes()[..].into()).collect();
    cluster.command(Command::Recut { table, old: vec![(info.id, info.epoch)], cuts, new });
}

/// A load has made one tablet 4,096 times too large. Nothing balances here, and a move takes as long as a split.
#[tokio::test(start_paused = true)]
async fn a_large_load_spreads_as_fast_as_it_splits() {
    let ((cluster, table), mut rng) = (local_table(48), fastrand::Rng::with_seed(1));
    let number = |key: &Key| key.first_chunk().map_or(0, |bytes| u16::from_be_bytes(*bytes));
    let (mut rounds, mut most) = (0, 0);
    while cluster.map().tables[&table].len() < 4096 {
        for info in cluster.map().tables[&table].values() {
            let (start, end) = (number(&info.range.start), info.range.end.as_ref().map_or(4096, number));
            if info.move_to.is_some() {
                let (tablet, epoch, to) = (info.id, info.epoch, info.move_to);
                cluster.command(Command::Reassign { table, tablet, epoch, to });
            } else if end - start > 1 {
                cut(&cluster, info, &[start.midpoint(end)], &mut rng);
            }
        }
        (rounds, most) = (rounds + 1, most.max(most_owned(&cluster.map())));
    }
    assert!(rounds <= 20 && most < 4 * 4096 / 48, "{most} on one node, {rounds} rounds");
}

#[tokio::test(start_paused = true)]
async fn thousands_of_a_failed_owners_tablets_go_to_all_nodes() {
    let (cluster, table) = local_table(48);
    let whole = cluster.map().tables[&table].values().next().unwrap().clone();
    cut(&cluster, &whole, &Vec::from_iter(1..4700), &mut fastrand::Rng::with_seed(1));
    assert_eq!(most_owned(&cluster.map()), 4700);
    cluster.set_state(whole.owner.node, NodeState::Down);
    assert!((100..120).contains(&most_owned(&cluster.map())), "{}", most_owned(&cluster.map()));
}

#[tokio::test(start_paused = true)]
async fn a_node_with_thousands_of_small_tablets_sheds_them() {
    let cluster = Cluster::start(8).await;
    sleep(ms(5000)).await;
    let whole = cluster.map().tablets().next().unwrap().clone();
    let cuts: Vec<Key> = (1..1500u16).map(|at| at.to_be_bytes()[..].into()).collect();
    let heir = |id| Heir { id: TabletId(id), log: whole.log.clone().unwrap() };
    let (old, new) = (vec![(whole.id, whole.epoch)], (1..=1500).map(heir).collect());
    cluster.plane(1).propose(Command::Recut { table: whole.table, old, cuts, new }).await.unwrap();
    assert_eq!(cluster.plane(1).map().tablets().count(), 1500);
    cluster.until("moves", |map| (2..1400).contains(&most_owned(map))).await;
    // Beside loads, an owner on 200 machines made 20 a second while its moves were slow.
    let before = most_owned(&cluster.map());
    sleep(ms(3000)).await;
    assert!(before - most_owned(&cluster.map()) > 300);
}

#[tokio::test(start_paused = true)]
async fn tablets_that_cannot_open_keep_no_other_from_a_new_group() {
    let mut cluster = Cluster::start(8).await;
    cluster.create_tables(100..420).await;
    sleep(ms(30_000)).await;
    cluster.owners_are_stuck.store(true, std::sync::atomic::Ordering::Relaxed);
    // Each owner keeps a few open, and has dozens that never open.
    for info in cluster.map().tablets().filter(|info| info.table.0 >= 120) {
        let (table, tablet, epoch, owner) = (info.table, info.id, info.epoch, info.owner.node);
        cluster.reports.lock().insert(tablet, TabletReport { stalled: true, ..TabletReport::default() });
        let reopen = Command::Reassign { table, tablet, epoch, to: Some(owner) };
        // It may have been evicted meanwhile.
        let _ = cluster.plane(owner.0).propose(reopen).await;
    }
    cluster.kill(8);
    cluster.boot(8).await;
    sleep(ms(5000)).await;
    let map = cluster.map();
    let open: Vec<_> = map.tablets().filter(|tablet| tablet.is_open()).collect();
    assert!(open.len() >= 8 && open.iter().all(|tablet| tablet.move_to.is_some()), "{open:#?}");
}
