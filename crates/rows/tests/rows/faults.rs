//! Stores that die, stall, fill up, lose their disks or leave.

use lg_rows::{Config, Read, Rows};
use lg_shard::Disk;
use lg_shard::disk::Image;
use lg_types::cluster::{NodePlan, NodeState};
use lg_types::{Key, KeyRange, NodeId, SqlState};
use tokio::time::Instant;

use crate::cluster::{Cluster, SECOND, Table, key};

async fn loaded(seed: u64) -> (Cluster, Table) {
    let (cluster, mut table) = (Cluster::start(seed, Config::tiny()).await, Table::new());
    cluster.load((0..800).step_by(2), &mut table).await;
    cluster.load((0..800).step_by(200), &mut table).await;
    cluster.settle(4).await;
    assert_eq!(cluster.trouble(), None);
    (cluster, table)
}

/// With nothing in its memtables or the row cache.
fn reopen(cluster: &Cluster) {
    let manifest = cluster.with(&Key::default(), |rows| rows.manifest());
    let reopened = cluster.open(Default::default(), manifest);
    cluster.with(&Key::default(), |rows| *rows = reopened);
}

async fn wipe(cluster: &mut Cluster, node: NodeId) {
    cluster.kill(node);
    cluster.disks[&node].restore(Image::default());
    cluster.boot(node).await;
}

#[tokio::test(start_paused = true)]
async fn any_two_disks_may_be_wiped_again_and_again() {
    let (mut cluster, table) = loaded(1).await;
    for pair in (2..8).flat_map(|a| (a + 1..=8).map(move |b| [a, b])) {
        for node in pair {
            wipe(&mut cluster, NodeId(node)).await;
        }
        assert!(cluster.trouble().is_some());
        cluster.check(&table).await.unwrap();
        cluster.settle(3).await;
        assert_eq!(cluster.trouble(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn an_audit_does_not_vouch_for_a_segment_that_was_added_while_it_ran() {
    let (mut cluster, mut table) = (Cluster::start(1, Config::tiny()).await, Table::new());
    [7, 8].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    cluster.load(0..10, &mut table).await;
    cluster.settle(2).await;
    let old_disk = cluster.disks[&NodeId(2)].image();
    let start = Key::default();
    cluster.put(1, cluster.now(), None);
    let flushed = cluster.with(&start, Rows::flush).unwrap().run().await.unwrap();

    cluster.kill(NodeId(2));
    cluster.disks[&NodeId(2)].restore(old_disk);
    cluster.boot(NodeId(2)).await;
    let audit = cluster.with(&start, |rows| rows.maintain(&cluster.control.map())).unwrap();
    let audited = audit.run().await.unwrap();
    cluster.with(&start, |rows| [flushed, audited].map(|edit| rows.install(edit)));
    assert_eq!(cluster.trouble().unwrap(), "its shards on nodes 2 have yet to be checked");
    cluster.settle(3).await;
    assert_eq!(cluster.trouble(), None);
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_many_tablets_share_is_rebuilt_once() {
    for stores_return in [true, false] {
        // One segment, which no tablet rewrites.
        let config = Config { segment_bytes: 1 << 20, tidy_after: 1000 * SECOND, ..Config::tiny() };
        let (mut cluster, mut table) = (Cluster::start(9, config).await, Table::new());
        cluster.network.set_delay(SECOND / 1000, SECOND / 500);
        cluster.load(0..1600, &mut table).await;
        (1..16).for_each(|nth| cluster.split_last(100 * nth));
        cluster.settle(2).await;
        let mut holders = Vec::new();
        for node in (2..=8).map(NodeId) {
            holders.extend((cluster.disk_bytes(node).await > 0).then_some(node));
        }
        for &node in &holders[..2] {
            if stores_return { wipe(&mut cluster, node).await } else { cluster.kill(node) }
        }

        for _ in 0..4 {
            let upkeep = |range: KeyRange| {
                let cluster = &cluster;
                async move {
                    let job = cluster.with(&range.start, |rows| rows.maintain(&cluster.control.map()))?;
                    cluster.finish(&range.start, job).await.ok()
                }
            };
            futures::future::join_all(cluster.ranges().into_iter().map(upkeep)).await;
            tokio::time::sleep(SECOND).await;
        }
        assert_eq!(cluster.trouble(), None);
        let rebuilds: u64 = cluster.nodes.values().map(|(host, _)| host.meters.reads_rebuilt.get()).sum();
        assert_eq!(rebuilds, 2);

        // The new shards outlive a sweep, and can stand in for two others.
        cluster.settle(8).await;
        holders[2..4].iter().for_each(|&node| cluster.kill(node));
        cluster.check(&table).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn shards_of_absent_stores_move_to_spares_most_endangered_first() {
    // No runs overlap, so no compaction does the work of the repairs.
    let (mut cluster, mut table) = (Cluster::start(2, Config::tiny()).await, Table::new());
    cluster.load((0..800).step_by(2), &mut table).await;
    cluster.settle(4).await;
    cluster.kill(NodeId(2));
    cluster.kill(NodeId(3));
    assert!(cluster.trouble().unwrap().contains("no more losses"));
    cluster.load(1000..1100, &mut table).await;
    cluster.settle(2).await;
    assert!(cluster.trouble().unwrap().contains("one more loss"));
    cluster.settle(4).await;
    assert_eq!(cluster.trouble(), None);
    cluster.kill(NodeId(4));
    cluster.kill(NodeId(5));
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn with_three_stores_gone_reads_fail_until_they_return() {
    let (mut cluster, table) = loaded(3).await;
    [2, 3, 4].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    assert_eq!(cluster.check(&table).await.unwrap_err().state, SqlState::SYSTEM_ERROR);
    cluster.settle(10).await;
    assert!(cluster.trouble().unwrap().contains("cannot be read"));
    for node in [2, 3, 4] {
        cluster.boot(NodeId(node)).await;
    }
    cluster.check(&table).await.unwrap();
    cluster.settle(3).await;
    assert_eq!(cluster.trouble(), None);
}

#[tokio::test(start_paused = true)]
async fn two_paused_stores_cost_a_lookup_milliseconds() {
    let (cluster, table) = loaded(4).await;
    reopen(&cluster);
    cluster.network.pause(NodeId(2));
    cluster.network.pause(NodeId(3));
    for (key, values) in table.iter().step_by(7) {
        let started = Instant::now();
        assert_eq!(cluster.get(key, None).await.unwrap().row.unwrap().decode().unwrap(), *values);
        assert!(started.elapsed() < SECOND / 20);
    }
}

#[tokio::test(start_paused = true)]
async fn flipped_bits_are_never_read_and_are_repaired() {
    let (cluster, table) = loaded(5).await;
    for round in 0..12 {
        for node in [1 + round % 8, 1 + (round + 3) % 8] {
            (0..20).for_each(|_| _ = cluster.disks[&NodeId(node)].corrupt("segments/").unwrap());
        }
        // In the other rounds, only a scrub can find them.
        if round % 2 == 0 {
            cluster.check(&table).await.unwrap();
        }
        cluster.settle(20).await;
        assert_eq!(cluster.trouble(), None);
    }
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_flush_needs_six_synced_stores_and_uses_spares() {
    let (mut cluster, mut table) = loaded(6).await;
    cluster.disks[&NodeId(2)].set_stalled(true);
    cluster.disks[&NodeId(3)].set_full(true);
    cluster.load(1000..1100, &mut table).await;

    cluster.disks[&NodeId(4)].set_stalled(true);
    cluster.put(1, cluster.now(), None);
    let job = cluster.with(&key(1), Rows::flush).unwrap();
    assert_eq!(cluster.finish(&key(1), job).await.unwrap_err().state, SqlState::DISK_FULL);

    // A power cut, and two disks lost for good.
    for node in (2..=8).map(NodeId) {
        cluster.kill(node);
        cluster.disks[&node].crash();
        cluster.disks[&node].set_stalled(false);
    }
    for node in (2..=6).map(NodeId) {
        cluster.boot(node).await;
    }
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_flush_finds_the_few_disks_that_have_room() {
    let (mut cluster, mut table) = loaded(6).await;
    for node in (9..=40).map(NodeId) {
        cluster.disks.insert(node, lg_shard::MemoryDisk::new(node.0.into()));
        cluster.boot(node).await;
    }
    (1..=34).for_each(|node| cluster.disks[&NodeId(node)].set_full(true));
    cluster.load(1000..1100, &mut table).await;
    cluster.check(&table).await.unwrap();
}

/// On a real disk each would keep one of the threads that the node needs to open its tablets.
#[tokio::test(start_paused = true)]
async fn only_a_few_shards_wait_on_a_disk_that_hangs() {
    let (mut cluster, mut table) = (Cluster::start(6, Config::tiny()).await, Table::new());
    let hung = cluster.disks[&NodeId(2)].clone();
    hung.set_stalled(true);
    for id in 0..150 {
        cluster.load(id..id + 1, &mut table).await;
    }
    assert_eq!(hung.list("segments").await.unwrap().len(), 16);
    hung.set_stalled(false);
    [7, 8].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    cluster.load(200..300, &mut table).await;
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_a_dead_store_outlasts_reopenings_and_restarts_of_every_node() {
    for restarts in [false, true] {
        let (mut cluster, table) = loaded(7).await;
        let written = cluster.now();
        cluster.kill(NodeId(8));
        // The wait is four seconds, and nothing here lasts longer than two.
        for nodes in [[1, 2].as_slice(), &[1, 3, 4], &[1, 5, 6, 7]] {
            assert!(cluster.trouble().is_some());
            for &node in nodes.iter().filter(|_| restarts) {
                cluster.kill(NodeId(node));
                cluster.boot(NodeId(node)).await;
            }
            cluster.nodes[&NodeId(1)].0.clock.observe(written);
            reopen(&cluster);
            cluster.settle(2).await;
        }
        assert_eq!(cluster.trouble(), None, "with restarts: {restarts}");
        cluster.check(&table).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_was_back_in_between_is_waited_for_afresh() {
    let (cluster, _) = loaded(7).await;
    for _ in 0..3 {
        cluster.control.set_state(NodeId(8), NodeState::Down);
        cluster.settle(3).await;
        assert!(cluster.with(&key(0), |rows| rows.is_stored_on(NodeId(8))));
        cluster.control.set_state(NodeId(8), NodeState::Up);
        cluster.settle(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_draining_store_is_emptied() {
    let (cluster, table) = loaded(7).await;
    cluster.control.set_state(NodeId(5), NodeState::Draining);
    assert_eq!(cluster.trouble(), None);
    cluster.settle(5).await;
    assert!(!cluster.with(&key(0), |rows| rows.stores()).contains(&NodeId(5)));
    assert_eq!(cluster.disk_bytes(NodeId(5)).await, 0);
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn drained_stores_take_the_shards_of_dead_ones() {
    let (mut cluster, table) = loaded(7).await;
    [7, 8].into_iter().for_each(|node| cluster.control.set_state(NodeId(node), NodeState::Draining));
    cluster.settle(5).await;
    [2, 3].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    cluster.settle(10).await;
    assert_eq!(cluster.trouble(), None);
    [4, 5].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    reopen(&cluster);
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_being_removed_takes_shards_only_to_make_six() {
    let (mut cluster, mut table) = (Cluster::start(7, Config::tiny()).await, Table::new());
    cluster.control.set_plan(NodeId(8), NodePlan::Leave);
    cluster.kill(NodeId(7));
    cluster.load(0..100, &mut table).await;
    assert_eq!(cluster.disk_bytes(NodeId(8)).await, 0);
    cluster.kill(NodeId(6));
    cluster.load(100..200, &mut table).await;
    cluster.boot(NodeId(6)).await;
    cluster.settle(10).await;
    assert_eq!((cluster.trouble(), cluster.disk_bytes(NodeId(8)).await), (None, 0));
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn absent_keys_soon_need_no_fetch() {
    let (cluster, _) = loaded(8).await;
    reopen(&cluster);
    for id in (1..800).step_by(4) {
        assert_eq!(cluster.get(&key(id), None).await.unwrap().row, None);
    }
    let is_cold = |&id: &i64| {
        matches!(cluster.with(&key(id), |rows| rows.get(&key(id), None, None)), Ok(Read::Cold(_)))
    };
    assert!((3..1200).step_by(4).filter(is_cold).count() < 10);
}

#[tokio::test(start_paused = true)]
async fn giving_up_a_segment_brings_no_older_version_back_and_keeps_newer_ones() {
    let config = Config { segment_bytes: 1 << 20, ..Config::tiny() };
    let (mut cluster, mut table) = (Cluster::start(4, config).await, Table::new());
    let files = async |cluster: &Cluster| {
        let mut all = Vec::new();
        for (node, disk) in &cluster.disks {
            all.extend(disk.list("segments").await.unwrap().into_iter().map(|file| (*node, file.name)));
        }
        all
    };
    cluster.load(0..1000, &mut table).await;
    let oldest = files(&cluster).await;
    cluster.load(400..500, &mut table).await;
    let mut middle = files(&cluster).await;
    middle.retain(|file| !oldest.contains(file));
    middle.sort_by_key(|(_, name)| name.clone());
    cluster.load(401..403, &mut table).await;
    let written = cluster.now();
    // The first data shard of the middle run, and both of its parity shards.
    for (node, name) in [&middle[0], &middle[4], &middle[5]] {
        cluster.disks[node].remove(&format!("segments/{name}")).await.unwrap();
        cluster.kill(*node);
        cluster.boot(*node).await;
    }
    // The tablets' own node may be one of those, and restarts its clock.
    cluster.nodes[&NodeId(1)].0.clock.observe(written);
    reopen(&cluster);
    let (start, map) = (Key::default(), cluster.control.map());
    let audit = cluster.with(&start, |rows| rows.maintain(&map)).unwrap();
    cluster.finish(&start, audit).await.unwrap();

    let loss = cluster.with(&start, |rows| rows.loss(Default::default(), &map)).unwrap();
    let [lost] = &loss.ranges[..] else { panic!("{loss:?}") };
    assert!(lost.start == key(400) && lost.contains(&key(403)) && !lost.contains(&key(500)), "{lost:?}");
    cluster.finish(&start, cluster.with(&start, |rows| rows.forfeit(&map)).unwrap()).await.unwrap();
    reopen(&cluster);
    table.retain(|at, _| !lost.contains(at) || [key(401), key(402)].contains(at));
    cluster.check(&table).await.unwrap();
    cluster.settle(3).await;
    assert_eq!(cluster.trouble(), None);
}

#[tokio::test(start_paused = true)]
async fn the_stores_of_a_flush_are_known_until_a_manifest_names_them() {
    let cluster = Cluster::start(5, Config::tiny()).await;
    let storage = cluster.nodes[&NodeId(1)].1.clone();
    cluster.put(1, cluster.now(), Some(&[lg_value::Value::Int(1)]));
    let job = cluster.with(&key(1), Rows::flush).unwrap();
    let edit = job.run().await.unwrap();
    let written = Vec::from_iter(storage.writing_to());
    assert_eq!((written.len(), cluster.with(&key(1), |rows| rows.stores())), (6, Vec::new()));
    cluster.with(&key(1), |rows| rows.install(edit));
    assert_eq!((storage.writing_to().len(), cluster.with(&key(1), |rows| rows.stores())), (0, written));
}

#[tokio::test(start_paused = true)]
async fn a_small_segment_survives_three_losses_if_one_of_them_held_no_rows() {
    let (mut cluster, mut table) = (Cluster::start(6, Config::tiny()).await, Table::new());
    cluster.load(0..1, &mut table).await;
    let written = cluster.now();
    for node in (1..=8).map(NodeId) {
        let files = cluster.disks[&node].list("segments").await.unwrap();
        if files.iter().any(|file| "034".contains(&file.name[34..35])) {
            wipe(&mut cluster, node).await;
        }
    }
    cluster.nodes[&NodeId(1)].0.clock.observe(written);
    reopen(&cluster);
    cluster.settle(4).await;
    assert_eq!(cluster.trouble(), None);
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_lookup_waits_its_turn_while_its_stores_answer_others() {
    let (cluster, _) = loaded(4).await;
    reopen(&cluster);
    let cluster = &cluster;
    let lookups = (0..200).map(|number: u32| async move {
        tokio::time::sleep(number * SECOND / 20).await;
        // The line grows until an answer takes six seconds.
        let delay = (number * SECOND / 50).min(3 * SECOND);
        cluster.network.set_delay(delay, delay);
        cluster.get(&key(i64::from(number * 37 % 400 * 2)), None).await.unwrap();
    });
    futures::future::join_all(lookups).await;
}
