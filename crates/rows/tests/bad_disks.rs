//! Stores that find two copies of a shard, or cannot read their files for a while.

#[allow(dead_code)]
#[path = "rows/cluster.rs"]
mod cluster;

use std::time::Duration;

use bytes::Bytes;
use lg_mux::Lane;
use lg_rows::{Config, ScrubNow};
use lg_shard::{Disk, MemoryDisk};
use lg_types::{NodeId, Unchecked};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, SECOND, Table};

const STORE: NodeId = NodeId(2);

/// One segment, which nothing rewrites, and three nodes but node 1 that have a shard of it.
async fn loaded() -> (Cluster, Table, Vec<NodeId>) {
    let config = Config { segment_bytes: 1 << 20, tidy_after: 1000 * SECOND, ..Config::tiny() };
    let (cluster, mut table) = (Cluster::start(9, config).await, Table::new());
    cluster.load(0..1600, &mut table).await;
    cluster.settle(2).await;
    assert_eq!(cluster.trouble(), None);
    let mut holders = Vec::new();
    for node in (STORE.0..=8).map(NodeId) {
        holders.extend((cluster.disk_bytes(node).await > 0).then_some(node));
    }
    (cluster, table, holders[..3].to_vec())
}

async fn files(disk: &MemoryDisk) -> Vec<String> {
    disk.list("segments").await.unwrap().iter().map(|file| format!("segments/{}", file.name)).collect()
}

/// Puts a damaged copy beside the disk's only shard, and returns that shard's name.
async fn add_damaged_copy(disk: &MemoryDisk, copy: &str) -> String {
    let [sound] = files(disk).await.try_into().unwrap();
    let mut bytes = disk.reread(&sound).await.unwrap().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    let name = format!("{}-{copy}.parquet", sound.rsplit_once('-').unwrap().0);
    disk.replace(&name, Bytes::from(bytes)).await.unwrap();
    sound
}

#[tokio::test(start_paused = true)]
async fn of_two_copies_a_start_keeps_the_sound_one() {
    let (mut cluster, _, holders) = loaded().await;
    for copy in ["00000000", "ffffffff"] {
        cluster.kill(holders[0]);
        let sound = add_damaged_copy(&cluster.disks[&holders[0]], copy).await;
        cluster.boot(holders[0]).await;
        assert_eq!(files(&cluster.disks[&holders[0]]).await, [sound]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_start_that_can_check_neither_copy_deletes_neither() {
    let (mut cluster, _, holders) = loaded().await;
    let disk = cluster.disks[&holders[0]].clone();
    cluster.kill(holders[0]);
    add_damaged_copy(&disk, "ffffffff").await;
    disk.set_unreadable(true);
    cluster.boot(holders[0]).await;
    assert_eq!(files(&disk).await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn shards_that_can_be_read_again_count_again() {
    let (cluster, table, holders) = loaded().await;
    holders.iter().for_each(|node| cluster.disks[node].set_unreadable(true));
    cluster.settle(8).await;
    assert!(cluster.trouble().unwrap().contains("cannot be read"));
    holders.iter().for_each(|node| cluster.disks[node].set_unreadable(false));
    cluster.settle(3).await;
    assert_eq!(cluster.trouble(), None);
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_large_store_rests_no_longer_between_scrubs_than_a_small_one() {
    let (cluster, mut table) = (Cluster::start(9, Config::tiny()).await, Table::new());
    cluster.load(0..8000, &mut table).await;
    cluster.settle(20).await;
    let (disk, meters) = (&cluster.disks[&STORE], &cluster.nodes[&STORE].0.meters);
    let pass = SECOND / 40 * files(disk).await.len() as u32;
    assert!(pass > SECOND, "it takes {pass:?}");
    for found in 1..=3 {
        disk.corrupt("segments/").unwrap();
        cluster.settle(4 + 2 * pass.as_secs_f64().ceil() as u32).await;
        assert_eq!(meters.shards_damaged.get(), found);
    }
}

#[tokio::test(start_paused = true)]
async fn a_scrub_finds_rot_under_the_cache() {
    let (cluster, _, holders) = loaded().await;
    let disk = &cluster.disks[&holders[0]];
    let [name] = files(disk).await.try_into().unwrap();
    let sound = disk.reread(&name).await.unwrap();
    disk.corrupt(&name).unwrap();
    disk.put_in_cache(&name, 0, sound);
    cluster.settle(5).await;
    assert_eq!((cluster.nodes[&holders[0]].0.meters.shards_damaged.get(), cluster.trouble()), (1, None));
}

#[tokio::test(start_paused = true)]
async fn a_restart_does_not_forget_damage() {
    let (mut cluster, _, holders) = loaded().await;
    holders.iter().for_each(|node| _ = cluster.disks[node].corrupt("segments/").unwrap());
    cluster.settle(8).await;
    assert!(cluster.trouble().unwrap().contains("cannot be read"));
    for &node in &holders {
        cluster.kill(node);
        cluster.boot(node).await;
    }
    for _ in 0..5 {
        assert!(cluster.trouble().is_some());
        cluster.settle(1).await;
    }
    // A store that had forgotten would have found it anew.
    assert!(holders.iter().all(|node| cluster.nodes[node].0.meters.shards_damaged.get() == 0));
}

#[tokio::test(start_paused = true)]
async fn a_scrub_gets_round_in_spite_of_restarts() {
    let (mut cluster, mut table) = (Cluster::start(9, Config::tiny()).await, Table::new());
    cluster.load(0..8000, &mut table).await;
    cluster.settle(20).await;
    let disk = cluster.disks[&STORE].clone();
    let names = files(&disk).await;
    cluster.kill(STORE);
    names.iter().for_each(|name| _ = disk.corrupt(name).unwrap());
    // Each run has time for about eight files, once it has begun.
    let mut found = 0;
    for run in 0..names.len() / 3 {
        cluster.boot(STORE).await;
        tokio::time::sleep(if run == 0 { SECOND * 7 / 10 } else { SECOND / 5 }).await;
        found += cluster.nodes[&STORE].0.meters.shards_damaged.get();
        cluster.kill(STORE);
    }
    assert!(found as usize >= names.len() - 8, "{found} of {}", names.len());
}

/// With the files of a store that needs over `pass` for them at the usual speed.
async fn with_period(period: Duration, pass: Duration) -> (Cluster, Vec<String>) {
    let mut config = Config { segment_bytes: 1 << 10, ..Config::tiny() };
    config.segments.scrub_period = period;
    let cluster = Cluster::start(9, config).await;
    cluster.load(0..16_000, &mut Table::new()).await;
    cluster.settle(20).await;
    let names = files(&cluster.disks[&STORE]).await;
    assert!(SECOND / 40 * names.len() as u32 > pass, "there are {} files", names.len());
    (cluster, names)
}

fn oldest(cluster: &Cluster) -> Unchecked {
    cluster.nodes[&STORE].0.meters.oldest_unchecked(STORE).unwrap()
}

fn found(cluster: &Cluster) -> usize {
    cluster.nodes[&STORE].0.meters.shards_damaged.get() as usize
}

const PERIOD: Duration = Duration::from_secs(6);

#[tokio::test(start_paused = true)]
async fn a_store_too_large_for_the_usual_speed_keeps_its_period() {
    let (cluster, names) = with_period(PERIOD, 2 * PERIOD).await;
    for (before, name) in names.iter().step_by(names.len() / 10).enumerate() {
        cluster.disks[&STORE].corrupt(name).unwrap();
        let rotted = Instant::now();
        while found(&cluster) == before {
            assert!(rotted.elapsed() < PERIOD && !oldest(&cluster).is_overdue());
            sleep(SECOND / 10).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn restarts_neither_put_a_scrub_off_nor_hide_that_it_is_late() {
    let (mut cluster, names) = with_period(PERIOD, 2 * PERIOD).await;
    cluster.kill(STORE);
    names.iter().for_each(|name| _ = cluster.disks[&STORE].corrupt(name).unwrap());
    // Each run is shorter than the rest after a start.
    let (rotted, mut damaged) = (Instant::now(), 0);
    while damaged < names.len() {
        assert!(rotted.elapsed() < PERIOD, "{damaged} of {} are found", names.len());
        cluster.boot(STORE).await;
        sleep(SECOND / 20).await;
        damaged += found(&cluster);
        cluster.kill(STORE);
    }
    sleep(10 * PERIOD).await;
    cluster.boot(STORE).await;
    assert!(oldest(&cluster).is_overdue() && oldest(&cluster).seconds >= 10 * PERIOD.as_secs());
    sleep(SECOND).await;
    assert!(!oldest(&cluster).is_overdue());
}

#[tokio::test(start_paused = true)]
async fn a_scrub_on_request_also_reads_what_the_running_pass_has_passed() {
    let (cluster, names) = with_period(10_000 * PERIOD, PERIOD).await;
    while oldest(&cluster).file != names[names.len() / 2] {
        sleep(SECOND / 100).await;
    }
    cluster.disks[&STORE].corrupt(&names[0]).unwrap();
    let (net, asked) = (cluster.network.start(NodeId(99)), Instant::now());
    let mut progress = net.call(STORE, Lane::Commit, &ScrubNow(7)).await.unwrap();
    assert!(!progress.is_done && progress.bytes_left > 0);
    while !progress.is_done {
        progress = net.call(STORE, Lane::Commit, &ScrubNow(7)).await.unwrap();
        assert!(asked.elapsed() < SECOND);
        sleep(SECOND / 100).await;
    }
    assert_eq!((progress.damaged, progress.bytes_left), (1, 0));
}
