//! Disks even out, rebuilds draw on many nodes, and neither happens without need.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use lg_rows::{Config, Rows};
use lg_shard::Disk;
use lg_types::cluster::{NodePlan, NodeState, PlacementEdit};
use lg_types::{KeyRange, NodeId, Timestamp};
use tokio::time::{Instant, timeout};

use crate::cluster::{Cluster, SECOND, TABLE, Table, key};

const DISK: u64 = 1 << 40;

async fn add(cluster: &mut Cluster, ids: RangeInclusive<u16>, disk_bytes: u64) {
    for id in ids {
        cluster.add(NodeId(id), disk_bytes).await;
    }
}

/// Its segments are never rewritten.
async fn loaded(nodes: u16) -> (Cluster, Table) {
    let config = Config { tidy_after: 10_000 * SECOND, disk_bytes: DISK, ..Config::tiny() };
    let (mut cluster, mut table) = (Cluster::start(1, config).await, Table::new());
    add(&mut cluster, 9..=nodes, DISK).await;
    cluster.load(0..200 * i64::from(nodes), &mut table).await;
    cluster.settle(20).await;
    (cluster, table)
}

fn moved(cluster: &Cluster) -> u64 {
    cluster.nodes.values().map(|(host, _)| host.meters.segment_bytes_moved.get()).sum()
}

fn rebuilt(cluster: &Cluster) -> impl Iterator<Item = u64> {
    cluster.nodes.values().map(|(host, _)| host.meters.segment_bytes_repaired.get())
}

async fn held(cluster: &Cluster, ids: RangeInclusive<u16>) -> u64 {
    futures::future::join_all(ids.map(|id| cluster.disk_bytes(NodeId(id)))).await.into_iter().sum()
}

async fn assert_even_and_at_rest(cluster: &Cluster, table: &Table) {
    cluster.settle(30).await;
    let mut shares = BTreeMap::new();
    for node in cluster.nodes.keys() {
        shares.insert(
            node.0,
            cluster.disk_bytes(*node).await * DISK / cluster.control.map().placement.disks[node],
        );
    }
    assert!(shares.values().max().unwrap() * 10 <= shares.values().min().unwrap() * 11, "{shares:?}");
    let before = moved(cluster);
    cluster.settle(60).await;
    assert_eq!(moved(cluster), before);
    cluster.check(table).await.unwrap();
}

fn zone_crowding(cluster: &Cluster) -> usize {
    cluster.tablets.lock()[0].1.zone_crowding(&cluster.control.map())
}

#[tokio::test(start_paused = true)]
async fn new_nodes_get_their_share_whatever_the_size_of_their_disks() {
    let (mut cluster, table) = loaded(16).await;
    assert_even_and_at_rest(&cluster, &table).await;
    let before = moved(&cluster);
    add(&mut cluster, 17..=18, 2 * DISK).await;
    add(&mut cluster, 19..=20, DISK / 2).await;
    assert_even_and_at_rest(&cluster, &table).await;
    assert!(moved(&cluster) - before < 3 * held(&cluster, 17..=20).await);
    assert_eq!(rebuilt(&cluster).sum::<u64>(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_wiped_node_is_rebuilt_by_many_and_then_refilled() {
    let (mut cluster, table) = loaded(24).await;
    let lost = held(&cluster, 7..=7).await;
    cluster.kill(NodeId(7));
    add(&mut cluster, 7..=7, DISK).await;
    assert_even_and_at_rest(&cluster, &table).await;
    assert!((lost / 2..=lost).contains(&rebuilt(&cluster).sum()));
    assert!(rebuilt(&cluster).filter(|bytes| *bytes > 0).count() >= 12);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_goes_round_a_store_that_is_behind_with_another() {
    let config = Config { tidy_after: 10_000 * SECOND, rebuild_after: Duration::ZERO, ..Config::tiny() };
    let mut cluster = Cluster::start(1, config).await;
    cluster.split_last(2000);
    cluster.load(0..4000, &mut Table::new()).await;
    cluster.control.place(PlacementEdit::Pause(true));
    cluster.settle(20).await;
    cluster.config.segments.repair_rate = 1;
    add(&mut cluster, 9..=9, DISK).await;
    cluster.kill(NodeId(7));
    let rebuild = async |id| {
        while let Some(job) = cluster.with(&key(id), |rows| rows.maintain(&cluster.control.map())) {
            cluster.finish(&key(id), job).await.unwrap();
        }
        cluster.with(&key(id), |rows| rows.trouble(&cluster.control.map()))
    };
    assert!(timeout(10 * SECOND, rebuild(0)).await.is_err());
    assert_eq!(timeout(10 * SECOND, rebuild(2000)).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn a_pause_stops_balancing_but_no_drain() {
    let (mut cluster, table) = loaded(10).await;
    cluster.control.place(PlacementEdit::Pause(true));
    let before = moved(&cluster);
    add(&mut cluster, 11..=12, DISK).await;
    cluster.settle(30).await;
    assert_eq!(moved(&cluster), before);
    let leaving = held(&cluster, 5..=5).await;
    cluster.control.set_plan(NodeId(5), NodePlan::Leave);
    cluster.settle(30).await;
    assert_eq!((held(&cluster, 5..=5).await, rebuilt(&cluster).sum()), (0, 0u64));
    assert!(moved(&cluster) - before <= leaving);
    cluster.control.set_plan(NodeId(5), NodePlan::Stay);
    cluster.control.place(PlacementEdit::Pause(false));
    assert_even_and_at_rest(&cluster, &table).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_disk_that_is_full_holds_up_no_other() {
    let (mut cluster, table) = loaded(10).await;
    add(&mut cluster, 11..=12, DISK).await;
    cluster.disks[&NodeId(12)].set_full(true);
    cluster.settle(30).await;
    assert!(11 * held(&cluster, 11..=11).await > held(&cluster, 1..=10).await);
    cluster.disks[&NodeId(12)].set_full(false);
    cluster.settle(30).await;
    assert_even_and_at_rest(&cluster, &table).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_in_maintenance_is_rebuilt_only_where_a_segment_has_no_shard_to_spare() {
    let (mut cluster, table) = loaded(10).await;
    let outlook = |cluster: &Cluster| cluster.trouble().unwrap().split_once("; ").unwrap().1.to_owned();
    let mark =
        |cluster: &Cluster, id, until| cluster.control.place(PlacementEdit::Maintenance(NodeId(id), until));
    [2, 3].into_iter().for_each(|id| mark(&cluster, id, Some(Timestamp::MAX)));
    cluster.kill(NodeId(2));
    cluster.settle(100).await;
    assert_eq!(rebuilt(&cluster).sum::<u64>(), 0);
    cluster.kill(NodeId(3));
    assert_eq!(outlook(&cluster), "no more losses can be borne");
    cluster.settle(10).await;
    assert_eq!(outlook(&cluster), "one more loss can be borne");
    [2, 3].into_iter().for_each(|id| mark(&cluster, id, None));
    cluster.settle(2).await;
    assert_eq!(cluster.trouble(), None);
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn segments_lie_two_to_a_zone_and_a_zone_that_is_down_is_long_awaited() {
    let (mut cluster, mut table) = loaded(12).await;
    (1..=12).for_each(|id| cluster.control.set_zone(NodeId(id), &(id % 3).to_string()));
    assert!(zone_crowding(&cluster) > 2);
    assert_even_and_at_rest(&cluster, &table).await;
    assert_eq!(zone_crowding(&cluster), 2);

    let zone = [3, 6, 9, 12].map(NodeId);
    zone.into_iter().for_each(|node| cluster.kill(node));
    cluster.load(5000..5500, &mut table).await;
    cluster.settle(40).await;
    assert_eq!(zone_crowding(&cluster), 3);
    cluster.check(&table).await.unwrap();
    for node in zone {
        cluster.boot(node).await;
        cluster.settle(3).await;
    }
    assert_even_and_at_rest(&cluster, &table).await;
    assert_eq!((zone_crowding(&cluster), rebuilt(&cluster).sum()), (2, 0u64));

    cluster.kill(zone[0]);
    cluster.settle(6).await;
    assert_eq!((zone_crowding(&cluster), cluster.trouble()), (2, None));
    zone[1..].iter().for_each(|node| cluster.kill(*node));
    cluster.settle(65).await;
    assert_eq!((zone_crowding(&cluster), cluster.trouble()), (3, None));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_dies_while_the_rest_of_its_zone_is_in_maintenance_is_soon_rebuilt() {
    let (mut cluster, table) = loaded(8).await;
    (1..=8).for_each(|id| cluster.control.set_zone(NodeId(id), &(id % 3).to_string()));
    cluster.settle(60).await;
    cluster.control.place(PlacementEdit::Maintenance(NodeId(3), Some(Timestamp::MAX)));
    [3, 6].into_iter().for_each(|id| cluster.kill(NodeId(id)));
    cluster.settle(10).await;
    assert!(rebuilt(&cluster).sum::<u64>() > 0);
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_slow_node_takes_the_shards_that_would_crowd_another_zone() {
    let (cluster, mut table) = (Cluster::start(1, Config::tiny()).await, Table::new());
    (1..=8).for_each(|id| cluster.control.set_zone(NodeId(id), &(id % 3).to_string()));
    [3, 4].into_iter().for_each(|id| cluster.control.set_state(NodeId(id), NodeState::Slow));
    cluster.load(0..1000, &mut table).await;
    cluster.settle(20).await;
    assert_eq!((zone_crowding(&cluster), held(&cluster, 4..=4).await), (2, 0));
}

/// Does upkeep while `fault` strikes, and returns how long it took until every segment was whole.
async fn time_to_mend(cluster: &Cluster, fault: impl AsyncFnOnce()) -> Duration {
    let began = Instant::now();
    tokio::join!(cluster.settle(1), fault());
    while cluster.trouble().is_some() {
        cluster.settle(1).await;
    }
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_goes_round_a_spare_whose_disk_hangs() {
    let (mut cluster, table) = loaded(10).await;
    cluster.kill(NodeId(2));
    let took = time_to_mend(&cluster, async || cluster.disks[&NodeId(3)].set_stalled(true)).await;
    assert!(took < 20 * SECOND, "{took:?}");
    [4, 5].into_iter().for_each(|id| cluster.kill(NodeId(id)));
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn sends_to_a_disk_that_hangs_hold_up_no_others() {
    for hung in (2..=8).map(NodeId) {
        let (cluster, _) = loaded(8).await;
        let manifest = cluster.with(&key(0), |rows| rows.manifest());
        cluster.control.set_plan(NodeId(1), NodePlan::Drain);
        cluster.disks[&hung].set_stalled(true);
        // Together, the owners take all the turns of the store that is drained.
        let audit_and_move = cluster.nodes.values().map(async |(_, storage)| {
            let mut rows = Rows::open(storage.clone(), TABLE, KeyRange::default(), manifest.clone());
            for _ in 0..2 {
                let edit = rows.maintain(&cluster.control.map()).unwrap().run().await.unwrap();
                rows.install(edit);
            }
        });
        // Less than the minute after which a send gives up by itself.
        assert!(timeout(50 * SECOND, futures::future::join_all(audit_and_move)).await.is_ok(), "node {hung}");
    }
}

#[tokio::test(start_paused = true)]
async fn two_lost_shards_are_rebuilt_as_far_as_there_is_room() {
    let (mut cluster, table) = loaded(8).await;
    cluster.disks.values().for_each(|disk| disk.set_nearly_full(true));
    [2, 3].into_iter().for_each(|id| cluster.kill(NodeId(id)));
    add(&mut cluster, 9..=9, DISK).await;
    cluster.settle(30).await;
    assert!(cluster.trouble().unwrap().ends_with("one more loss can be borne"));
    cluster.kill(NodeId(4));
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn segments_that_find_no_room_hold_up_no_others() {
    let (mut cluster, mut table) = loaded(8).await;
    cluster.load(2000..12_000, &mut table).await;
    cluster.settle(20).await;
    cluster.disks.iter().for_each(|(&node, disk)| disk.set_nearly_full(node != NodeId(3)));
    cluster.kill(NodeId(2));
    cluster.settle(100).await;
    let segments = async |node| {
        let files = cluster.disks[&NodeId(node)].list("segments").await.unwrap();
        BTreeSet::from_iter(files.iter().map(|file| file.name.split('-').nth(1).unwrap().to_owned()))
    };
    assert!(segments(2).await.is_subset(&segments(3).await));
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_waits_for_a_very_slow_disk_that_is_the_only_spare() {
    let (mut cluster, table) = loaded(8).await;
    cluster.disks[&NodeId(4)].set_least_sync_time(8 * SECOND);
    [2, 3].into_iter().for_each(|id| cluster.kill(NodeId(id)));
    cluster.settle(10).await;
    assert_eq!(cluster.trouble(), None);
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_node_that_freezes_while_it_is_drained_holds_up_no_rebuild() {
    let (cluster, table) = loaded(10).await;
    cluster.disks.values().for_each(|disk| disk.set_least_sync_time(SECOND / 100));
    cluster.control.set_plan(NodeId(5), NodePlan::Drain);
    let freeze = async || {
        tokio::time::sleep(SECOND / 2).await;
        cluster.network.pause(NodeId(5));
        cluster.control.set_state(NodeId(5), NodeState::Down);
    };
    let took = time_to_mend(&cluster, freeze).await;
    assert!(took < 10 * SECOND, "{took:?}");
    cluster.check(&table).await.unwrap();
}
