//! Logs under faults, on an in-memory network and disks and a paused clock.

mod harness;
#[path = "harness/memory.rs"]
mod memory;

use std::time::Duration;

use bytes::Bytes;
use harness::fence;
use lg_log::{Delay, Floor, Health, Superseded};
use lg_shard::Disk;
use lg_shard::disk::Image;
use lg_types::cluster::{NodeState, TabletInfo};
use lg_types::{Epoch, NodeId, TableId, TabletId, Token};
use memory::{CONFIG, Cluster, SECOND, noise};
use tokio::time::{Instant, sleep, timeout};

/// Too long to be sent whole.
fn large() -> Bytes {
    noise(2, 17_000)
}

#[tokio::test(start_paused = true)]
async fn spares_stand_in_for_a_paused_store_and_a_stalled_disk_within_milliseconds() {
    let cluster = Cluster::start(1, 8).await;
    let mut owned = cluster.open(1).await;
    cluster.network.pause(NodeId(2));
    cluster.disk(3).set_stalled(true);
    let start = Instant::now();
    owned.save("second".into(), &[]).await.unwrap();
    owned.confirm().await.unwrap();
    assert!(start.elapsed() < Duration::from_millis(40), "{:?}", start.elapsed());
    cluster.network.crash(NodeId(1));
    assert_eq!(cluster.recover(4).await, ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn every_pair_of_stores_may_lose_its_disks() {
    for (a, b) in (1..=8).flat_map(|a| (a + 1..=8).map(move |b| (a, b))) {
        let mut cluster = Cluster::start(u64::from(a * 8 + b), 8).await;
        let payload = noise(1, 300_000);
        cluster.open(1).await.save(payload.clone(), &[]).await.unwrap();
        for id in 1..=8 {
            cluster.restart(id, [a, b].contains(&id).then(Image::default)).await;
        }
        assert_eq!(cluster.recover(a).await, ["first".into(), payload]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_sealed_owner_can_neither_save_nor_confirm_through_the_stores_it_still_reaches() {
    let mut cluster = Cluster::start(2, 8).await;
    let mut old = cluster.open(1).await;
    let before_the_seal = cluster.disk(3).image();
    let [near, far] =
        [&[1, 2][..], &[3, 4, 5, 6, 7, 8]].map(|ids| ids.iter().copied().map(NodeId).collect::<Vec<_>>());
    cluster.network.partition(&near, &far);
    assert_eq!(cluster.recover(4).await, ["first"]);

    // Node 3 forgets that it sealed, and joins the old owner's side.
    cluster.restart(3, Some(before_the_seal)).await;
    cluster.network.heal();
    cluster.network.partition(&near, &far[1..]);
    assert!(timeout(10 * SECOND, old.confirm()).await.is_err());
    assert!(timeout(10 * SECOND, old.save("stale".into(), &[])).await.is_err());
    cluster.network.heal();
    assert!(old.confirm().await.unwrap_err().contains("sealed"));
}

/// No store is sent a seal here, as if each were one of the two that a takeover may miss.
#[tokio::test(start_paused = true)]
async fn a_store_that_has_seen_a_later_epoch_treats_the_earlier_as_sealed() {
    for later_comes_first in [false, true] {
        let cluster = Cluster::start(3, 8).await;
        // The stores' maps still show the earlier epoch.
        let info = cluster.map.assign(1, cluster.node(1));
        let mut old = None;
        if !later_comes_first {
            old.insert(cluster.node(1).create(&info)).save("first".into(), &[]).await.unwrap();
        }
        let mut new = cluster.node(2).create(&TabletInfo { epoch: Epoch(2), ..info.clone() });
        new.save("new".into(), &[fence(b"k", 34)]).await.unwrap();

        let mut old = old.unwrap_or_else(|| cluster.node(1).create(&info));
        let refusal = old.save("stale".into(), &[fence(b"k", 33)]).await.unwrap_err();
        assert!(refusal.contains("sealed"), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn recovery_names_whom_it_awaits_and_never_guesses_past_two_losses() {
    let mut cluster = Cluster::start(3, 8).await;
    cluster.open(1).await.save("second".into(), &[]).await.unwrap();
    (1..=3).for_each(|id| cluster.network.crash(NodeId(id)));
    assert_eq!(cluster.delay(8).await, Delay::Awaiting([1, 2, 3].map(NodeId).into()));

    let kept = cluster.disk(3).image();
    for id in 1..=3 {
        cluster.restart(id, Some(Image::default())).await;
    }
    assert_eq!(cluster.delay(8).await, Delay::Lost([1, 2, 3].map(NodeId).into()));
    cluster.restart(3, Some(kept)).await;
    assert_eq!(cluster.recover(8).await, ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn a_log_survives_three_lost_stores_in_its_owner_unless_it_was_too_long_to_keep() {
    for (length, is_trimmed) in [(600_000, false), (34 << 20, true), (34 << 20, false)] {
        let mut cluster = Cluster::start(16, 6).await;
        let mut owned = cluster.open(1).await;
        let long = owned.log.append(noise(1, length), &[]);
        owned.log.press();
        owned.until(|progress| progress.saved >= long).await.unwrap();
        let mut expected = vec!["first".into(), noise(1, length)];
        if is_trimmed {
            owned.log.trim(long);
            expected.clear();
        }
        expected.push(large());
        let last = owned.log.append(large(), &[]);
        owned.log.press();
        owned.until(|progress| progress.saved >= last).await.unwrap();
        for id in 2..=4 {
            cluster.restart(id, Some(Image::default())).await;
        }
        let lost = Delay::Lost([2, 3, 4].map(NodeId).into());
        assert_eq!(
            cluster.delay(5).await,
            lost,
            "an owner that may still write cannot say where its log ends"
        );
        drop(owned);
        if length < 1 << 20 || is_trimmed {
            assert_eq!(timeout(5 * SECOND, cluster.recover(5)).await.unwrap(), expected);
        } else {
            assert_eq!(cluster.delay(5).await, lost);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_journal_counts_as_a_loss_but_a_torn_one_does_not() {
    let mut cluster = Cluster::start(4, 6).await;
    let mut owned = cluster.open(1).await;
    owned.save("second".into(), &[]).await.unwrap();
    (1..=6).for_each(|id| cluster.disk(id).set_stalled(true));
    owned.log.append(noise(1, 20_000), &[]);
    sleep(SECOND).await;
    for id in 1..=6 {
        // Spoils the second frame, which holds the first record.
        if id <= 3 {
            cluster.disk(id).write("journal/000000", 4096 + 50, "!".into()).await.unwrap();
            cluster.disk(id).set_stalled(false);
            cluster.disk(id).sync("journal/000000").await.unwrap();
        }
        cluster.restart(id, None).await;
    }
    assert_eq!(cluster.delay(1).await, Delay::Lost([1, 2, 3].map(NodeId).into()));
}

#[tokio::test(start_paused = true)]
async fn a_failed_sync_stops_the_store_and_a_full_disk_is_named() {
    let cluster = Cluster::start(5, 7).await;
    let mut owned = cluster.open(1).await;
    cluster.disk(2).set_failing(true);
    owned.save("second".into(), &[]).await.unwrap();
    assert!(cluster.node(2).store.stopped().await.contains("sync failed"));

    cluster.disk(3).set_full(true);
    let lsn = owned.log.append(noise(1, 2 << 20), &[]);
    let why = owned.stuck().await;
    assert!(
        why.contains("node 2: its disk failed a write") && why.contains("node 3: its disk is full"),
        "{why}"
    );
    assert_eq!(cluster.node(3).store.trouble().unwrap(), "its disk is full");
    cluster.disk(3).set_full(false);
    owned.until(|progress| progress.saved == lsn && progress.health == Health::Sound).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_log_ends_if_full_disks_have_used_up_its_spares_and_another_store_restarts() {
    let mut cluster = Cluster::start(17, 8).await;
    let mut owned = cluster.open(1).await;
    (2..=3).for_each(|id| cluster.disk(id).set_full(true));
    owned.save(noise(1, 2 << 20), &[]).await.unwrap();
    cluster.restart(8, None).await;
    assert!(timeout(2 * SECOND, owned.save("third".into(), &[])).await.unwrap().is_err());
    timeout(2 * SECOND, cluster.open(1)).await.unwrap();

    // As if it had begun while node 8 was down.
    let mut info = cluster.map.assign(1, cluster.node(1));
    info.group.pop();
    let mut short = cluster.node(1).create(&info);
    assert!(timeout(2 * SECOND, short.save("first".into(), &[])).await.unwrap().is_err());
}

#[tokio::test(start_paused = true)]
async fn a_log_on_three_full_disks_ends_once_one_is_drained_and_another_node_can_take_its_seat() {
    let mut cluster = Cluster::start(18, 8).await;
    let mut owned = cluster.open(1).await;
    (6..=8).for_each(|id| cluster.disk(id).set_full(true));
    let lsn = owned.log.append(noise(1, 2 << 20), &[]);
    let _ninth = cluster.boot(9, Image::default()).await;
    assert!(timeout(5 * SECOND, owned.until(|progress| progress.saved == lsn)).await.is_err());
    cluster.map.set_state(8, NodeState::Draining);
    assert!(timeout(SECOND, owned.until(|progress| progress.saved == lsn)).await.unwrap().is_err());
}

#[tokio::test(start_paused = true)]
async fn a_run_that_could_write_nothing_is_not_mistaken_for_a_third_loss() {
    let mut cluster = Cluster::start(11, 8).await;
    cluster.full = Some(8);
    for _each_spare_file in 0..3 {
        cluster.restart(8, None).await;
        sleep(SECOND).await;
    }
    let owned = cluster.open(1).await;
    // Five shards arrive, and two of those are then wiped.
    (6..=8).for_each(|id| cluster.network.crash(NodeId(id)));
    owned.log.append(large(), &[]);
    sleep(SECOND).await;
    for id in 1..=8 {
        cluster.restart(id, (id <= 2).then(Image::default)).await;
    }
    assert_eq!(timeout(SECOND, cluster.recover(3)).await.unwrap(), ["first"]);
}

#[tokio::test(start_paused = true)]
async fn a_store_answers_for_a_log_however_often_it_has_restarted_since() {
    let mut cluster = Cluster::start(12, 8).await;
    let mut owned = cluster.open(1).await;
    owned.save("second".into(), &[]).await.unwrap();
    (4..=8).for_each(|id| cluster.network.crash(NodeId(id)));
    owned.log.append(large(), &[]);
    sleep(SECOND).await;
    for _ in 0..300 {
        for id in 4..=8 {
            cluster.restart(id, None).await;
        }
        sleep(SECOND / 10).await;
    }
    assert_eq!(timeout(SECOND, cluster.recover(1)).await.unwrap(), ["first", "second"]);
    // The last 256, and the one that the log names.
    assert_eq!(cluster.node(4).store.boots().len(), 257);
}

#[tokio::test(start_paused = true)]
async fn three_old_disks_are_noticed_after_a_single_write() {
    for payload in [large(), "small".into()] {
        let mut cluster = Cluster::start(13, 8).await;
        let mut owned = cluster.open(1).await;
        sleep(SECOND).await;
        let images = [1, 2, 3].map(|id| cluster.disk(id).image());
        owned.save(payload.clone(), &[]).await.unwrap();
        (1..=8).for_each(|id| cluster.network.crash(NodeId(id)));
        (1..=8).for_each(|id| cluster.disk(id).crash());
        for id in 1..=8 {
            cluster.restart(id, images.get(usize::from(id) - 1).cloned()).await;
        }
        match payload == large() {
            true => assert!(matches!(cluster.delay(8).await, Delay::Lost(_))),
            false => assert_eq!(cluster.recover(8).await, ["first", "small"]),
        }
    }
}

/// The stores that know of the write answer last.
#[tokio::test(start_paused = true)]
async fn no_five_old_disks_hide_a_write_while_all_nodes_are_up() {
    let sets = (0..256u32).filter(|old| (4..=5).contains(&old.count_ones()));
    for (old, payload) in sets.flat_map(|old| [(old, large()), (old, "small".into())]) {
        let is_old = |id: u16| old >> (id - 1) & 1 == 1;
        let mut cluster = Cluster::start(old.into(), 8).await;
        let mut owned = cluster.open(1).await;
        sleep(SECOND).await;
        let images: Vec<_> = (1..=8).map(|id| cluster.disk(id).image()).collect();
        owned.save(payload.clone(), &[]).await.unwrap();
        (1..=8).for_each(|id| cluster.network.crash(NodeId(id)));
        (1..=8).for_each(|id| cluster.disk(id).crash());
        for (id, image) in (1..=8).zip(images) {
            cluster.restart(id, is_old(id).then_some(image)).await;
        }
        let slow = || (1..=8).filter(|&id| !is_old(id)).take(2).map(NodeId);
        slow().for_each(|node| cluster.network.pause(node));
        let resume = async {
            sleep(SECOND / 10).await;
            slow().for_each(|node| cluster.network.resume(node));
        };
        let successor = (1..=8).find(|&id| is_old(id)).unwrap();
        if let (Ok(recovered), ()) = tokio::join!(timeout(SECOND, cluster.recover(successor)), resume) {
            assert_eq!(recovered, ["first".into(), payload], "old disks {old:08b}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_that_a_power_cut_caught_halfway_waits_for_no_node_that_is_away() {
    for (payload, expected) in [(large(), &["first"][..]), ("whole".into(), &["first", "whole"])] {
        let mut cluster = Cluster::start(15, 8).await;
        let owned = cluster.open(1).await;
        (4..=8).for_each(|id| cluster.network.crash(NodeId(id)));
        owned.log.append(payload, &[fence(b"k", 1)]);
        sleep(SECOND).await;
        for id in [1, 2, 3, 4, 7, 8] {
            cluster.restart(id, None).await;
        }
        (5..=6).for_each(|id| cluster.map.set_state(id, NodeState::Down));
        assert_eq!(timeout(SECOND, cluster.recover(8)).await.unwrap(), expected);
    }
}

/// The spare missed the higher token, and is the only store to take the write that the others refuse.
#[tokio::test(start_paused = true)]
async fn a_stale_write_that_only_a_spare_took_is_not_recovered() {
    for (seed, is_power_cut) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut cluster = Cluster::start(seed, 8).await;
        let mut owned = cluster.open(1).await;
        owned.save("second".into(), &[fence(b"k", 34)]).await.unwrap();
        cluster.network.crash(NodeId(5));
        owned.save("third".into(), &[]).await.unwrap();
        assert!(owned.save("stale".into(), &[fence(b"k", 33)]).await.is_err());
        sleep(SECOND).await;
        for id in (1..=8).filter(|_| is_power_cut) {
            cluster.restart(id, None).await;
        }
        assert_eq!(cluster.recover(8).await, ["first", "second", "third"]);
    }
}

/// The six that answer hold three shards, as they would if the record had never been saved.
#[tokio::test(start_paused = true)]
async fn a_record_that_looks_unsaved_may_be_on_the_nodes_that_are_away() {
    for payload in [large(), "small".into()] {
        let mut cluster = Cluster::start(14, 8).await;
        let mut owned = cluster.open(1).await;
        sleep(SECOND).await;
        let old = cluster.disk(4).image();
        // The spares, so that it is known where the shards go.
        (7..=8).for_each(|id| cluster.network.crash(NodeId(id)));
        owned.save(payload.clone(), &[]).await.unwrap();
        (1..=6).for_each(|id| cluster.network.crash(NodeId(id)));
        for id in [1, 2, 3, 4, 7, 8] {
            cluster.restart(id, (id == 4).then(|| old.clone())).await;
        }
        (5..=6).for_each(|id| cluster.map.set_state(id, NodeState::Down));
        if payload == large() {
            assert_eq!(cluster.delay(8).await, Delay::Awaiting([5, 6].map(NodeId).into()));
            cluster.restart(5, None).await;
        }
        assert_eq!(cluster.recover(8).await, ["first".into(), payload]);
    }
}

#[tokio::test(start_paused = true)]
async fn logs_past_the_memory_limit_are_refused() {
    let cluster = Cluster::start(6, 6).await;
    let mut owned = cluster.open(1).await;
    owned.log.append(noise(1, 5 * CONFIG.max_held_bytes), &[]);
    while !owned.stuck().await.contains("filled their memory") {
        sleep(SECOND).await;
    }
    assert!(cluster.node(2).store.held_bytes() < CONFIG.max_held_bytes + (1 << 20));
}

#[tokio::test(start_paused = true)]
async fn the_map_wears_a_log_and_then_ends_it() {
    let mut cluster = Cluster::start(7, 8).await;
    let mut owned = cluster.open(1).await;
    cluster.restart(2, None).await;
    cluster.map.set_state(3, NodeState::Removed);
    owned.save("second".into(), &[]).await.unwrap();
    assert_eq!(owned.progress.borrow().health, Health::Worn("node 2, which holds its log, restarted".into()));
    cluster.restart(4, None).await;
    assert_eq!(owned.save("third".into(), &[]).await, Err("its log needs 6 stores, and has 5".into()));
}

#[tokio::test(start_paused = true)]
async fn disk_and_memory_stay_bounded_while_an_idle_log_and_its_fences_survive_many_laps() {
    let mut cluster = Cluster::start(8, 6).await;
    let (mut idle, mut busy) =
        (cluster.open(1).await, cluster.map.take_over(2, cluster.node(2), "busy").await.0);
    idle.save("kept".into(), &[fence(b"k", 34)]).await.unwrap();
    for token in 1..2000_u64 {
        let lsn = busy.save(noise(token, 4000), &[fence(&token.to_be_bytes(), token)]).await.unwrap();
        if token % 50 == 0 {
            busy.log
                .append_with_floor("checkpoint".into(), Floor { below: Token(token), except: Vec::new() });
            busy.log.trim(lsn);
        }
    }
    let files = cluster.disk(3).list("journal").await.unwrap().len();
    assert!(files <= 12 && cluster.node(3).store.held_bytes() < 64 << 10, "{files} files");

    for id in 1..=6 {
        cluster.restart(id, None).await;
    }
    let (mut idle, recovered) = cluster.map.take_over(1, cluster.node(1), "again").await;
    assert_eq!(recovered, ["first", "kept"]);
    assert!(idle.save("stale".into(), &[fence(b"k", 33)]).await.unwrap_err().contains("token 33"));
    let (mut busy, recovered) = cluster.map.take_over(2, cluster.node(1), "again").await;
    assert_eq!((recovered.len(), recovered.last()), (50, Some(&noise(1999, 4000))));
    assert!(busy.save("stale".into(), &[fence(b"new", 1949)]).await.unwrap_err().contains("token 1949"));
}

#[tokio::test(start_paused = true)]
async fn a_dropped_log_stays_sealed() {
    let cluster = Cluster::start(9, 8).await;
    let mut old = cluster.open(1).await;
    old.save(noise(1, 1 << 20), &[]).await.unwrap();
    let stale_info = cluster.map.tablet(1).unwrap();
    let half = cluster.node(1).logs.create(&stale_info, TabletId(9), |_| ());
    half.append(noise(2, 1 << 20), &[]);
    sleep(SECOND).await;
    assert!(cluster.held_bytes() > 6 * (512 << 10));
    half.discard();
    sleep(SECOND).await;
    assert!(cluster.held_bytes() < 6 * (300 << 10));

    let _new = cluster.open(2).await;
    sleep(SECOND).await;
    assert!(cluster.held_bytes() < 6 * 1000);
    assert!(old.save("stale".into(), &[]).await.unwrap_err().contains("sealed"));
    assert_eq!(cluster.node(3).logs.recover(&stale_info, |_| ()).await.err(), Some(Superseded));
    cluster.map.edit(|map| drop(map.tables.remove(&TableId(1))));
    sleep(SECOND).await;
    assert_eq!(cluster.held_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_large_payload_does_not_hold_up_another_log() {
    let cluster = Cluster::start(10, 8).await;
    let (large, mut small) =
        (cluster.open(1).await, cluster.map.take_over(2, cluster.node(1), "small").await.0);
    large.log.append(noise(1, 20 << 20), &[]);
    small.save("second".into(), &[]).await.unwrap();
    assert!(large.log.unsaved_bytes() > 18 << 20);
    cluster.network.crash(NodeId(1));
    assert_eq!(cluster.recover(2).await, ["first"]);
}

#[tokio::test(start_paused = true)]
async fn small_payloads_share_a_record_until_it_leaves() {
    let cluster = Cluster::start(11, 8).await;
    let mut owned = cluster.open(1).await;
    let log = owned.log.clone();
    let join = |payload: &[u8]| log.join(&mut payload.to_vec(), 1, &[]);
    let shared = join(b"#a");
    assert_eq!(join(b"#b"), shared);
    let alone = log.append("alone".into(), &[]);
    let sent = join(b"#c");
    assert!(shared < alone && alone < sent);

    (1..=8).for_each(|id| cluster.disk(id).set_stalled(true));
    sleep(Duration::from_millis(2)).await;
    assert!(join(b"#d") > sent);
    let large = noise(1, 20_000);
    join(&large);
    let last = join(b"#e");
    (1..=8).for_each(|id| cluster.disk(id).set_stalled(false));
    owned.until(|progress| progress.saved == last).await.unwrap();
    assert_eq!(log.unsaved_bytes(), 0);
    let expected = [&b"first"[..], b"#ab", b"alone", b"#c", b"#d", &large, b"#e"];
    assert_eq!(cluster.recover(2).await, expected);
}

#[tokio::test(start_paused = true)]
async fn stores_check_the_fences_of_a_payload_that_joined_another() {
    let cluster = Cluster::start(12, 8).await;
    let mut owned = cluster.open(1).await;
    owned.save("second".into(), &[fence(b"k", 34)]).await.unwrap();
    owned.log.join(&mut b"#a".to_vec(), 1, &[fence(b"other", 35)]);
    let lsn = owned.log.join(&mut b"#b".to_vec(), 1, &[fence(b"k", 33)]);
    assert!(owned.until(|progress| progress.saved >= lsn).await.unwrap_err().contains("token 33"));
}

#[tokio::test(start_paused = true)]
async fn no_request_waits_a_round_trip_for_the_one_before() {
    const ONE_WAY: Duration = Duration::from_millis(50);
    const ONE_ROUND: Duration = Duration::from_millis(110);
    let cluster = Cluster::start(13, 8).await;
    cluster.network.set_delay(ONE_WAY, ONE_WAY);
    let mut owned = cluster.open(1).await;
    // Until this is the usual time, stores count as late, and that alarm would send the second request too.
    for _ in 0..100 {
        owned.save("usual".into(), &[]).await.unwrap();
        owned.confirm().await.unwrap();
    }
    sleep(SECOND).await;
    // So would a prompt answer from the owner's own store.
    cluster.disk(1).set_sync_time(Duration::from_millis(60));
    let log = owned.log.clone();
    let ask = || (log.append("next".into(), &[]), log.confirm());
    let start = Instant::now();
    ask();
    for _ in 0..10 {
        tokio::task::yield_now().await;
    }
    let (lsn, ticket) = ask();
    owned.until(|progress| progress.confirmed >= ticket).await.unwrap();
    assert!(start.elapsed() < ONE_ROUND, "confirmed after {:?}", start.elapsed());
    owned.until(|progress| progress.saved >= lsn).await.unwrap();
    assert!(start.elapsed() < ONE_ROUND, "saved after {:?}", start.elapsed());

    // The first large message on a connection waits for the transport's budget to open.
    owned.save(large(), &[]).await.unwrap();
    // One round for a large record's shards, and one to say that they are all there. A small one behind it waits.
    let (start, lsn) = (Instant::now(), [large(), "next".into()].map(|payload| log.append(payload, &[])));
    owned.until(|progress| progress.saved >= lsn[0]).await.unwrap();
    assert!(start.elapsed() >= 4 * ONE_WAY, "saved after {:?}", start.elapsed());
    owned.until(|progress| progress.saved >= lsn[1]).await.unwrap();
    assert!(start.elapsed() < 2 * ONE_ROUND, "saved after {:?}", start.elapsed());
}

/// Stores stall and connections break at random, so positions change hands again and again. Then the
/// power is cut mid-write, and two disks come back old, damaged or empty.
#[tokio::test(start_paused = true)]
async fn what_was_saved_amid_churn_survives_a_power_cut_and_two_bad_disks() {
    // From seed 150 on, half of the records are coded.
    for seed in 0..200 {
        let (mut cluster, mut rng) = (Cluster::start(seed, 8).await, fastrand::Rng::with_seed(!seed));
        let (owned, mut appended) = (cluster.open(1).await, Vec::new());
        let bad = rng.choose_multiple(1..=8, 2);
        let mut images = bad.iter().map(|_| Image::default()).collect::<Vec<_>>();
        for step in 0..rng.u64(1..200) {
            let payload = noise(step, rng.usize(if seed < 150 { 0..3000 } else { 15_000..18_000 }));
            appended.push((owned.log.append(payload.clone(), &[]), payload));
            let node = rng.u16(1..=8);
            match rng.u8(..20) {
                0 => cluster.network.break_connection(NodeId(1), NodeId(node)),
                1 => images[0] = cluster.disk(bad[0]).image(),
                2..=4 => cluster.disk(node).set_stalled(true),
                _ => cluster.disk(node).set_stalled(false),
            }
            sleep(Duration::from_millis(rng.u64(..4))).await;
        }
        let saved = appended.iter().filter(|(lsn, _)| *lsn <= owned.progress.borrow().saved).count();
        (1..=8).for_each(|id| cluster.disk(id).set_stalled(true));
        cluster.network.crash(NodeId(1));
        if rng.bool() {
            cluster.disk(bad[1]).corrupt("journal");
            images[1] = cluster.disk(bad[1]).image();
        }
        for id in 1..=8 {
            cluster
                .restart(id, bad.iter().position(|&bad| bad == id).map(|index| images[index].clone()))
                .await;
        }
        let recovered = cluster.recover(2).await.split_off(1);
        assert!(recovered.len() >= saved, "seed {seed}");
        assert!(recovered.iter().zip(&appended).all(|(got, (_, sent))| got == sent), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_stores_that_are_left_of_a_lost_log_have_clocks_above_its_tokens() {
    let mut cluster = Cluster::start(19, 6).await;
    let token = cluster.node(4).host.clock.now().plus(lg_types::YEAR);
    cluster.open(1).await.save("a grant".into(), &[fence(b"k", token.0)]).await.unwrap();
    for id in 1..=3 {
        cluster.restart(id, Some(Image::default())).await;
    }
    assert!(matches!(cluster.delay(1).await, Delay::Lost(_)));
    assert!(cluster.node(4).host.clock.now() > token);
}
