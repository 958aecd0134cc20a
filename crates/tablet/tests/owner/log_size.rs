//! What keeps logs short, also when flushes fail or stores are full.

use lg_tablet::Config;
use lg_tablet::protocol::Acquire;
use lg_txn::{Locking, Table};
use lg_types::{Mode, Span};
use lg_value::Value;
use tokio::time::{sleep, timeout};

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn flushes_that_fail_do_not_lengthen_the_log() {
    let c = Cluster::start().await;
    c.load(0..10, 0).await;
    let spans = (100..1100).map(|id| (at(id), None)).collect();
    c.ask(TABLE, 100, Acquire { spans, ttl: 3600 * SECOND, ..c.acquiring(at(100)) }).await.unwrap();
    c.disks.values().for_each(|disk| disk.set_nearly_full(true));
    sleep(20 * SECOND).await;
    assert!(c.control.reports()[&c.tablet(TABLE, 0).id].trouble.is_some());
    let before = c.held_log_bytes();
    sleep(20 * SECOND).await;
    assert!(c.held_log_bytes() < before + 1000, "from {before} to {}", c.held_log_bytes());

    c.disks.values().for_each(|disk| disk.set_nearly_full(false));
    sleep(2 * SECOND).await;
    c.load(10..20, 1).await;
    c.kill(c.owner());
    assert_eq!((c.get(TABLE, 9).await, c.get(TABLE, 19).await), (Some(0), Some(1)));
}

#[tokio::test(start_paused = true)]
async fn a_list_of_segments_that_is_longer_than_the_threshold_ends_its_flushes() {
    let c = Cluster::with(Config { flush_bytes: 1000, ..Config::default() }).await;
    let (mut session, long) = (c.gateway.session("test"), Value::Text("x".repeat(3000)));
    let key = lg_value::key::encode([&Value::Int(1), &long]);
    let spans = vec![Span::Key(key.clone())];
    session.lock(Table::system(TABLE), spans, Locking::without_rows(Mode::Exclusive)).await.unwrap();
    session.write(TABLE, key, Some(row(1, 1))).unwrap();
    session.commit().await.unwrap();
    sleep(5 * SECOND).await;
    // A tablet that logs anything now is stuck.
    c.stall_disks(true);
    sleep(3 * SECOND).await;
    assert_eq!(c.control.reports()[&c.tablet(TABLE, 1).id].trouble, None);
}

#[tokio::test(start_paused = true)]
async fn stores_that_are_full_of_logs_are_emptied_once_flushes_work() {
    for kills_owner in [false, true] {
        let stores = lg_shard::Config { max_held_bytes: 64 << 10, ..Default::default() };
        let c = Cluster::with_stores(Config::default(), stores).await;
        let mut saved = 0;
        while timeout(2 * SECOND, c.load(saved..saved + 500, 7)).await.is_ok() {
            saved += 500;
            assert!(saved < 100_000, "the stores never filled");
        }
        c.disks.values().for_each(|disk| disk.set_nearly_full(true));
        if kills_owner {
            c.kill(c.owner());
        }
        sleep(30 * SECOND).await;
        assert!(c.held_log_bytes() < 4 * stores.max_held_bytes);

        c.disks.values().for_each(|disk| disk.set_nearly_full(false));
        sleep(15 * SECOND).await;
        timeout(5 * SECOND, c.load(-1..0, 8)).await.expect("writes go on");
        assert_eq!((c.get(TABLE, -1).await, c.get(TABLE, saved - 1).await), (Some(8), Some(7)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_quiet_tablet_keeps_a_few_rows_in_its_log_for_a_while() {
    let c = Cluster::of_many_segments().await;
    let stored = || c.disks.keys().map(|&node| c.storage(node).stored_bytes()).sum::<u64>();
    // Moves of shards have lengthened the log, which this first flush trims.
    c.load(10..11, 1).await;
    sleep(700 * SECOND).await;
    let before = stored();
    for id in 0..10 {
        c.load(id..id + 1, 1).await;
        sleep(20 * SECOND).await;
    }
    let owner = c.owner();
    assert_eq!(stored(), before);
    c.kill(owner);
    assert_eq!(c.get(TABLE, 9).await, Some(1));
    c.boot(owner).await;
    sleep(620 * SECOND).await;
    assert!(stored() > before);
}
