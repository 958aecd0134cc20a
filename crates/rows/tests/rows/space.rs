//! What ends up on the disks, and how often it is rewritten.

use lg_rows::{Config, Rows};
use lg_types::cluster::{Command, NodeState};
use lg_types::{KeyRange, NodeId, SqlState};

use crate::cluster::{Cluster, SECOND, TABLE, Table, key, parts};

async fn start() -> Cluster {
    Cluster::start(1, Config { segment_bytes: 1 << 20, ..Config::tiny() }).await
}

async fn disk_bytes(cluster: &Cluster) -> u64 {
    futures::future::join_all(cluster.disks.keys().map(|&node| cluster.disk_bytes(node))).await.iter().sum()
}

#[tokio::test(start_paused = true)]
async fn disk_use_settles_at_one_and_a_half_times_the_live_rows() {
    let (cluster, mut table) = (start().await, Table::new());
    cluster.load(0..40_000, &mut table).await;
    let at = cluster.with(&key(0), |rows| rows.split_key().unwrap()).next();
    let halves = cluster.with(&key(0), |rows| parts(rows, &KeyRange::default(), &at));
    *cluster.tablets.lock() = halves;
    for round in 0..10 {
        cluster.load((round..40_000).step_by(7), &mut table).await;
        cluster.settle(1).await;
    }
    for id in (0..40_000).step_by(4) {
        cluster.put(id, cluster.now(), None);
        table.remove(&key(id));
    }
    cluster.load(0..0, &mut table).await;
    cluster.settle(10).await;

    // 100 bytes of text that does not compress, a key, and two small numbers.
    let encoded = table.len() as f64 * (100 + key(0).len() + 3) as f64;
    let ratio = disk_bytes(&cluster).await as f64 / encoded;
    assert!((1.45..1.65).contains(&ratio), "{ratio}");
    cluster.check(&table).await.unwrap();

    cluster.control.command(Command::DropTable { table: TABLE });
    drop(std::mem::take(&mut *cluster.tablets.lock()));
    cluster.settle(2).await;
    assert_eq!(disk_bytes(&cluster).await, 0);
}

#[tokio::test(start_paused = true)]
async fn rows_that_arrive_in_key_order_are_written_once() {
    let (cluster, mut table) = (start().await, Table::new());
    for start in (0..40_000).step_by(5000) {
        cluster.load(start..start + 5000, &mut table).await;
        // The horizon stays, so nothing is deleted.
        while let Some(job) = cluster.with(&key(0), |rows| rows.maintain(&cluster.control.map())) {
            cluster.finish(&key(0), job).await.unwrap();
        }
    }
    assert_eq!(disk_bytes(&cluster).await, cluster.with(&key(0), |rows| rows.manifest().stored_bytes()));
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn quiet_spells_do_not_rewrite_a_tablet_for_a_few_updates() {
    let (cluster, mut table, mut rng) = (start().await, Table::new(), fastrand::Rng::with_seed(1));
    let written = || cluster.nodes[&NodeId(1)].0.meters.segment_bytes_written.get();
    cluster.load(0..40_000, &mut table).await;
    // Without parity.
    let (loaded, row_bytes) = (written(), written() / 60_000);
    for round in 1..=20 {
        cluster.load((0..400).map(|_| rng.i64(0..40_000)), &mut table).await;
        cluster.settle(4).await;
        let times = (written() - loaded) as f64 / (round * 400 * row_bytes) as f64;
        assert!(times < 7.0, "{times} bytes for each byte updated, after {round}% of the rows");
    }
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_few_changes_are_merged_once_scans_have_paid_for_it_or_if_they_are_deletions() {
    let (cluster, mut table) = (start().await, Table::new());
    let stored = || cluster.with(&key(0), |rows| rows.manifest().stored_bytes());
    cluster.load(0..8000, &mut table).await;
    let tidy = stored();
    cluster.load((0..8000).step_by(16), &mut table).await;
    for scans in [1, 8] {
        (0..scans).for_each(|_| drop(cluster.plan(&KeyRange::default(), cluster.now())));
        cluster.settle(5).await;
        assert_eq!(stored() < tidy * 102 / 100, scans == 8);
    }
    (0..8000).step_by(16).for_each(|id| cluster.put(id, cluster.now(), None));
    cluster.load(0..0, &mut table).await;
    cluster.settle(5).await;
    assert!(stored() < tidy * 96 / 100);
}

#[tokio::test(start_paused = true)]
async fn tablets_that_never_fall_quiet_stop_sharing_a_segment() {
    let (cluster, mut table) = (start().await, Table::new());
    let stored = || cluster.with(&key(0), |rows| rows.manifest().stored_bytes());
    cluster.load(0..4000, &mut table).await;
    cluster.put(7, cluster.now(), None);
    table.remove(&key(7));
    cluster.load((0..4000).step_by(100), &mut table).await;
    cluster.split_last(1500);
    let shared = stored();
    for _ in 0..15 {
        cluster.load([1, 3000].into_iter(), &mut table).await;
        cluster.settle(1).await;
    }
    assert!(stored() < shared / 2);
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn several_loaders_in_one_tablet_do_not_rewrite_each_others_rows() {
    let (cluster, mut table) = (start().await, Table::new());
    for start in (0..40_000).step_by(2000) {
        let ids = (0..3).flat_map(|loader| (start..start + 2000).map(move |id| loader * 40_000 + id));
        cluster.load(ids, &mut table).await;
        while let Some(job) = cluster.with(&key(0), |rows| rows.maintain(&cluster.control.map())) {
            cluster.finish(&key(0), job).await.unwrap();
        }
    }
    let kept = cluster.with(&key(0), |rows| rows.manifest().stored_bytes());
    let times_written = disk_bytes(&cluster).await as f64 / kept as f64;
    assert!(times_written < 1.5, "{times_written}");
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_jobs_segments_stay_while_it_lives_and_go_when_it_is_dropped() {
    let cluster = start().await;
    cluster.put(1, cluster.now(), Some(&[lg_value::Value::Int(1)]));
    let edit = cluster.with(&key(1), Rows::flush).unwrap().run().await.unwrap();
    let written = disk_bytes(&cluster).await;
    tokio::time::sleep(10 * SECOND).await;
    assert!(written > 0 && disk_bytes(&cluster).await == written);
    drop(edit);
    tokio::time::sleep(10 * SECOND).await;
    assert_eq!(disk_bytes(&cluster).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_needs_too_much_memory_fails() {
    let (cluster, mut table) =
        (Cluster::start(1, Config { memtable_bytes: 1000, ..Config::tiny() }).await, Table::new());
    cluster.load(0..50, &mut table).await;
    let pinned = cluster.now();
    cluster.load(0..50, &mut table).await;
    assert!(cluster.get(&key(1), Some(pinned)).await.is_ok());
    cluster.with(&key(1), |rows| rows.set_horizon(pinned));
    assert_eq!(cluster.get(&key(1), Some(pinned)).await.unwrap_err().state, SqlState::SNAPSHOT_TOO_OLD);
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_finds_no_room_lets_compaction_make_some() {
    compacts_beside(|cluster, stores| {
        cluster.disks.values().for_each(|disk| disk.set_nearly_full(true));
        cluster.kill(stores[5]);
        cluster.control.set_state(stores[5], NodeState::Lost);
    })
    .await;
}

/// Each shard goes back to the draining node, as a last resort.
#[tokio::test(start_paused = true)]
async fn a_drain_that_finds_no_room_lets_compaction_go_on() {
    compacts_beside(|cluster, stores| {
        cluster.disks.iter().for_each(|(node, disk)| disk.set_nearly_full(!stores.contains(node)));
        cluster.control.set_state(stores[5], NodeState::Draining);
    })
    .await;
}

/// `trouble` gets the stores of a tablet whose rows are nearly all deleted.
async fn compacts_beside(trouble: impl FnOnce(&mut Cluster, &[NodeId])) {
    let (mut cluster, mut table) = (start().await, Table::new());
    cluster.load(0..4000, &mut table).await;
    cluster.settle(10).await;
    let before = cluster.with(&key(0), |rows| rows.manifest().stored_bytes());
    for id in 10..4000 {
        cluster.put(id, cluster.now(), None);
        table.remove(&key(id));
    }
    let stores = cluster.with(&key(0), |rows| rows.stores());
    cluster.load(0..0, &mut table).await;
    trouble(&mut cluster, &stores);
    for _ in 0..30 {
        if let Some(job) = cluster.with(&key(0), |rows| rows.maintain(&cluster.control.map())) {
            let _ = cluster.finish(&key(0), job).await;
        }
        cluster.with(&key(0), |rows| rows.set_horizon(cluster.now()));
        tokio::time::sleep(SECOND).await;
    }
    assert!(cluster.with(&key(0), |rows| rows.manifest().stored_bytes()) < before / 10);
    assert_eq!(cluster.trouble(), None);
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn splitting_and_merging_again_keeps_no_more_manifests() {
    let (cluster, mut table) = (start().await, Table::new());
    for start in (0..15_000).step_by(5000) {
        cluster.load(start..start + 5000, &mut table).await;
    }
    // A merge numbers the manifests that it keeps from 1.
    let kept = Vec::from_iter((0..8).map(|_| {
        let halves = cluster.with(&key(0), |rows| parts(rows, &KeyRange::default(), &key(15_000)));
        let mut halves = Vec::from_iter(halves.into_iter().map(|(_, rows)| rows));
        assert!(halves.iter_mut().all(Rows::prepare_to_join));
        *cluster.tablets.lock() = vec![(KeyRange::default(), Rows::join(halves))];
        cluster.with(&key(0), |rows| rows.manifest().revision)
    }));
    assert!(kept[0] > 1 && kept == [kept[0]; 8], "{kept:?}");
    cluster.check(&table).await.unwrap();
}
