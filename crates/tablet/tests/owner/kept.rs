//! A kept snapshot outlives memtables and owners.

use std::cell::RefCell;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::join_all;
use lg_rows::ScanOptions;
use lg_tablet::Config;
use lg_tablet::protocol::*;
use lg_types::cluster::NodePlan;
use lg_types::{KeyRange, NodeId, SqlState, Timestamp};
use tokio::time::sleep;

use crate::cluster::*;

async fn cramped(config: Config) -> Cluster {
    let rows = lg_rows::Config { memtable_bytes: 200 << 10, ..lg_rows::Config::tiny() };
    Cluster::with_all(Config { split_rate: 1e9, ..config }, Default::default(), rows).await
}

async fn keep(c: &Cluster, at: Timestamp) {
    for id in (0..400).step_by(10) {
        c.ask(TABLE, id, Keep { at, term: 30 * SECOND }).await.unwrap();
    }
}

async fn value_at(c: &Cluster, id: i64, at: Timestamp) -> Option<i64> {
    let page = c.ask(TABLE, id, read(id, Some(at))).await.unwrap();
    page.rows.first().map(|(_, row)| value_of(row))
}

#[tokio::test(start_paused = true)]
async fn kept_snapshots_stay_exact_through_flushes_splits_moves_and_deaths() {
    for flush_bytes in [8 << 10, 8 << 20] {
        let c = cramped(Config { flush_bytes, split_bytes: 64 << 10, ..Config::default() }).await;
        let mut kept = Vec::new();
        for round in 1..=36 {
            c.load(0..10 * round, round).await;
            if round % 7 == 1 {
                kept.push((c.now(), round));
            }
            for (at, _) in &kept {
                keep(&c, *at).await;
            }
            c.load(0..10 * round, -round).await;
            match (round % 3, c.owner()) {
                (0, _) => c.control.request_move(c.tablet(TABLE, 0).id, NodeId(round as u16 % 8 + 1)),
                (_, owner) => {
                    c.kill(owner);
                    assert_eq!(c.get(TABLE, 0).await, Some(-round));
                    c.boot(owner).await;
                }
            }
            sleep(2 * SECOND).await;
            for &(at, then) in &kept {
                for (id, expected) in [(0, Some(then)), (10 * then - 1, Some(then)), (10 * then, None)] {
                    assert_eq!(value_at(&c, id, at).await, expected, "row {id} in round {round}");
                }
            }
        }
        c.ask(TABLE, 0, Unpin { times: vec![kept[0].0] }).await.unwrap();
        sleep(3 * SNAPSHOT_TERM).await;
        c.kill(c.owner());
        assert_eq!(state(c.ask(TABLE, 0, read(0, Some(kept[0].0))).await), SqlState::SNAPSHOT_TOO_OLD);
    }
}

#[tokio::test(start_paused = true)]
async fn a_planned_scan_keeps_its_rows_while_later_writes_outgrow_memory() {
    let c = cramped(Config::default()).await;
    c.load(0..20, 0).await;
    let at = c.now();
    let parts = c.ask(TABLE, 0, PlanScan { ranges: vec![KeyRange::default()], at }).await.unwrap();
    for round in 1..=300 {
        keep(&c, at).await;
        assert!(!waits(SECOND / 2, c.load(0..21, round)).await);
        sleep(SECOND / 10).await;
    }
    assert_eq!(value_at(&c, 1, at).await, Some(0));
    let (columns, bounds, overlay) = Default::default();
    let options = Arc::new(ScanOptions { layout: layout(1), columns, bounds, overlay, ordered: false });
    let mut rows = 0;
    for part in parts {
        let batches: Vec<_> = c.storage(c.owner()).scan(part, options.clone()).try_collect().await.unwrap();
        rows += batches.iter().map(|batch| batch.num_rows()).sum::<usize>();
    }
    assert_eq!(rows, 20);
}

async fn hand_over(c: &Cluster) {
    let (before, to) = (c.tablet(TABLE, 0), NodeId(c.owner().0 % 8 + 1));
    c.control.request_move(before.id, to);
    while c.tablet(TABLE, 0).epoch == before.epoch || !c.tablet(TABLE, 0).is_open() {
        sleep(SECOND / 100).await;
    }
}

async fn delete(c: &Cluster, id: i64) {
    let txn = c.txn();
    let (hold, _) = c.lock(TABLE, txn, id).await.unwrap();
    let mut commit = c.commit(txn, &hold, id, 0);
    commit.writes.rows[0].1 = None;
    c.ask(TABLE, id, commit).await.unwrap();
}

/// Takes 64 snapshots that all differ, and returns each with the values of rows 0 to 7.
async fn take_many(c: &Cluster, ask: impl AsyncFn(Timestamp)) -> Vec<(Timestamp, Vec<Option<i64>>)> {
    let mut taken = Vec::new();
    for round in 0..64 {
        c.load(round % 7..round % 7 + 2, round).await;
        delete(c, round * 3 % 8).await;
        let (at, mut values) = (c.now(), Vec::new());
        ask(at).await;
        for id in 0..8 {
            values.push(c.get(TABLE, id).await);
        }
        taken.push((at, values));
    }
    taken
}

async fn check_all(c: &Cluster, taken: &[(Timestamp, Vec<Option<i64>>)]) {
    for (nth, (at, values)) in taken.iter().enumerate() {
        for (id, expected) in (0..).zip(values) {
            assert_eq!(value_at(c, id, *at).await, *expected, "row {id} of snapshot {nth}");
        }
    }
}

async fn flushing_early() -> Cluster {
    Cluster::with(Config { split_rate: 1e9, flush_bytes: 256 << 10, ..Config::default() }).await
}

#[tokio::test(start_paused = true)]
async fn every_kept_snapshot_is_frozen_before_a_flush_passes_it() {
    let c = flushing_early().await;
    // The first time, the tablet has no segments.
    for _ in 0..2 {
        let keep = async |at| c.ask(TABLE, 0, Keep { at, term: 30 * SECOND }).await.unwrap();
        let (taken, owner) = (take_many(&c, keep).await, c.owner());
        c.load(0..20_000, -1).await;
        // A flush ends by trimming the log.
        let longest = c.held_log_bytes();
        while c.held_log_bytes() > longest * 3 / 4 {
            sleep(SECOND / 1000).await;
        }
        c.kill(owner);
        check_all(&c, &taken).await;
        c.boot(owner).await;
        c.ask(TABLE, 0, Unpin { times: taken.iter().map(|(at, _)| *at).collect() }).await.unwrap();
        // A successor must not revive them, or the next would find no room.
        hand_over(&c).await;
    }
}

#[tokio::test(start_paused = true)]
async fn young_snapshots_that_have_scanned_follow_moves() {
    let c = flushing_early().await;
    let live = RefCell::new(Vec::new());
    let gateway = async {
        loop {
            sleep(SECOND).await;
            let times = live.borrow().clone();
            join_all(times.into_iter().map(|at| c.ask(TABLE, 0, Pin { at }))).await;
        }
    };
    let scan = async |at| {
        live.borrow_mut().push(at);
        c.ask(TABLE, 0, Pin { at }).await.unwrap();
        c.ask(TABLE, 0, PlanScan { ranges: vec![KeyRange::default()], at }).await.unwrap();
    };
    let readers = async {
        let taken = take_many(&c, scan).await;
        c.load(0..20_000, -1).await;
        hand_over(&c).await;
        hand_over(&c).await;
        check_all(&c, &taken).await;
    };
    tokio::select! {
        biased;
        () = readers => {}
        () = gateway => {}
    }
}

#[tokio::test(start_paused = true)]
async fn moves_do_not_renew_a_snapshot_whose_gateway_is_silent() {
    let c = flushing_early().await;
    c.load(0..10, 1).await;
    let at = c.now();
    c.ask(TABLE, 0, Keep { at, term: 15 * SECOND }).await.unwrap();
    c.load(0..10, 2).await;
    for round in 0..10 {
        hand_over(&c).await;
        if round < 5 {
            assert_eq!(value_at(&c, 0, at).await, Some(1));
        }
        sleep(3 * SECOND).await;
    }
    assert_eq!(state(c.ask(TABLE, 0, read(0, Some(at))).await), SqlState::SNAPSHOT_TOO_OLD);
}

#[tokio::test(start_paused = true)]
async fn deaths_do_not_renew_a_snapshot_whose_gateway_is_silent() {
    let c = flushing_early().await;
    c.load(0..10, 1).await;
    let at = c.now();
    c.ask(TABLE, 0, Keep { at, term: 20 * SECOND }).await.unwrap();
    c.load(0..10, 2).await;
    for round in 0..10 {
        let owner = c.owner();
        c.kill(owner);
        assert_eq!(c.get(TABLE, 0).await, Some(2));
        c.boot(owner).await;
        if round < 3 {
            assert_eq!(value_at(&c, 0, at).await, Some(1));
        }
        sleep(6 * SECOND).await;
    }
    assert_eq!(state(c.ask(TABLE, 0, read(0, Some(at))).await), SqlState::SNAPSHOT_TOO_OLD);
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_for_the_gateways_next_tick() {
    begin_at_version_5();
    for is_pinned_at_once in [true, false] {
        let c = Cluster::with(Config { split_rate: 1e9, flush_bytes: 4 << 10, ..Config::default() }).await;
        c.load(0..10, 1).await;
        c.ask(TABLE, 0, Now).await.unwrap();
        let (ended, live) = (Vec::from_iter((0..100).map(|_| c.now())), c.now());
        if is_pinned_at_once {
            join_all(ended.iter().chain([&live]).map(|&at| c.ask(TABLE, 0, Pin { at }))).await;
        }
        let tick = async {
            sleep(SECOND / 4).await;
            c.ask(TABLE, 0, Unpin { times: ended }).await.unwrap();
            c.ask(TABLE, 0, Pin { at: live }).await.unwrap();
        };
        tokio::join!(tick, async {
            c.load(0..1000, 2).await;
            hand_over(&c).await;
        });
        assert_eq!(value_at(&c, 0, live).await, Some(1), "pinned at once: {is_pinned_at_once}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_segments_of_a_snapshot_leave_their_stores_and_a_successor_finds_them() {
    for is_drained in [false, true] {
        let c = Cluster::with(Config { split_rate: 1e9, flush_bytes: 4 << 10, ..Config::default() }).await;
        c.load(0..1000, 1).await;
        sleep(SECOND).await;
        c.load(0..10, 2).await;
        let at = c.now();
        c.ask(TABLE, 0, Keep { at, term: 600 * SECOND }).await.unwrap();
        c.load(0..1000, 3).await;
        let report = || c.control.reports().remove(&c.tablet(TABLE, 0).id).unwrap();
        let other_store = || report().stores.unwrap().into_iter().find(|store| *store != c.owner()).unwrap();
        for nth in 0..2 {
            sleep(20 * SECOND).await;
            let store = other_store();
            if is_drained {
                c.control.set_plan(store, NodePlan::Drain)
            } else {
                c.kill(store)
            }
            sleep(38 * SECOND).await;
            if is_drained && nth == 0 {
                c.finalize();
            }
            sleep(2 * SECOND).await;
            assert!(
                !report().stores.unwrap().contains(&store) && report().trouble.is_none(),
                "{:?}",
                report()
            );
            c.kill(store);
        }
        let (stores, owner) = (report().stores, c.owner());
        c.kill(owner);
        c.boot(owner).await;
        assert_eq!((value_at(&c, 0, at).await, value_at(&c, 999, at).await), (Some(2), Some(1)));
        sleep(3 * SECOND).await;
        assert_eq!(report().stores, stores);
    }
}

#[tokio::test(start_paused = true)]
async fn old_snapshots_add_little_to_a_checkpoint_and_outlive_a_log_of_both_forms() {
    begin_at_version_5();
    let c = Cluster::of_many_segments().await;
    let alone = c.held_log_bytes();
    let keep = async |at| c.ask(TABLE, 0, Keep { at, term: 600 * SECOND }).await.unwrap();
    let taken = take_many(&c, keep).await;
    let flush = async || {
        delete(&c, 100).await;
        sleep(15 * SECOND).await;
    };
    flush().await;
    flush().await;
    let whole = c.held_log_bytes();
    assert!(whole > 10 * alone, "{whole} bytes in the form of version 5, and {alone} without snapshots");

    // These edits follow a checkpoint that has whole manifests.
    c.finalize();
    let store = *c.tablet(TABLE, 0).group.iter().find(|node| **node != c.owner()).unwrap();
    c.kill(store);
    sleep(30 * SECOND).await;
    let owner = c.owner();
    c.kill(owner);
    check_all(&c, &taken).await;
    c.boot(owner).await;
    c.boot(store).await;
    c.finalize();

    sleep(30 * SECOND).await;
    flush().await;
    hand_over(&c).await;
    flush().await;
    let edited = c.held_log_bytes();
    assert!(edited < 2 * alone, "{edited} bytes, and {alone} without snapshots");
    c.kill(c.owner());
    check_all(&c, &taken).await;
}
