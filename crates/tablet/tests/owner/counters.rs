//! Counters that run ahead of their rows.

use lg_tablet::protocol::*;
use lg_txn::Table;
use lg_types::NodeId;
use lg_types::cluster::NodeState;
use lg_value::Row;
use lg_value::Value::Int;
use tokio::time::sleep;

use crate::cluster::*;

/// With a third column, which is NULL while the counter runs.
async fn with_counter() -> Cluster {
    let (c, mut wider) = (Cluster::start().await, layout(2));
    wider.columns.push(wider.columns[0].clone());
    c.define(TABLE, wider).await;
    c.load(1..2, 0).await;
    c
}

fn counting(c: &Cluster, step: i64) -> Count {
    Count { txn: c.txn(), key: key(1), column: 1, stopped_by: 2, step, unit: 1 }
}

async fn count(c: &Cluster, step: i64) -> Option<i64> {
    c.gateway.count(Table::system(TABLE), counting(c, step)).await.unwrap()
}

async fn count_to(c: &Cluster, from: i64, to: i64) {
    let mut numbers = futures::future::join_all((from..to).map(|_| count(c, 1))).await;
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq((from + 1..=to).map(Some)));
}

#[tokio::test(start_paused = true)]
async fn a_busy_counter_needs_no_disk_and_an_idle_one_saves_its_true_number() {
    let c = with_counter().await;
    count_to(&c, 0, 100).await;
    assert!(c.get(TABLE, 1).await > Some(100));
    c.stall_disks(true);
    assert_eq!((count(&c, 0).await, count(&c, 1).await), (Some(100), Some(101)));
    c.stall_disks(false);
    sleep(SECOND).await;
    assert_eq!(c.get(TABLE, 1).await, Some(101));
    c.kill(c.owner());
    assert_eq!(count(&c, 1).await, Some(102));
}

#[tokio::test(start_paused = true)]
async fn a_successor_repeats_no_number_and_a_deposed_owner_gives_none() {
    let c = with_counter().await;
    count_to(&c, 0, 100).await;
    let old = c.tablet(TABLE, 1);
    c.control.cut_off(old.owner.node, true);
    c.control.set_state(old.owner.node, NodeState::Down);
    assert!(count(&c, 1).await > Some(100));
    assert!(c.send(&old, counting(&c, 1)).await.is_none());
}

#[tokio::test(start_paused = true)]
async fn any_other_write_of_its_row_counts_from_then_on() {
    let c = with_counter().await;
    count_to(&c, 0, 100).await;
    // The same number again, which only its version tells from the counter's own write.
    let ahead = c.get(TABLE, 1).await.unwrap();
    c.load(1..2, ahead).await;
    count_to(&c, ahead, ahead + 100).await;
    c.load(1..2, 5).await;
    sleep(SECOND).await;
    assert_eq!(count(&c, 1).await, Some(6));

    let txn = c.txn();
    let mut stop = c.commit(txn, &c.lock(TABLE, txn, 1).await.unwrap().0, 1, 0);
    stop.writes.rows[0].1 = Some(Row::encode(&[Int(1), Int(6), Int(0)]));
    c.ask(TABLE, 1, stop).await.unwrap();
    assert_eq!((count(&c, 1).await, count(&c, 0).await), (None, Some(6)));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_reaches_two_owners_counts_once() {
    let c = with_counter().await;
    let once = c.once();
    assert_eq!(c.ask(TABLE, 1, CountOnce(once, counting(&c, 2))).await.unwrap(), Some(2));
    c.kill(c.owner());
    assert_eq!(c.ask(TABLE, 1, CountOnce(once, counting(&c, 2))).await.unwrap(), Some(2));
    assert_eq!(count(&c, 1).await, Some(3));
}

#[tokio::test(start_paused = true)]
async fn a_busy_counter_skips_nothing_when_it_moves() {
    let c = with_counter().await;
    c.finalize();
    let mut from = 0;
    for turn in 0..60 {
        let to = NodeId(c.owner().0 % 8 + 1);
        count_to(&c, from, from + turn).await;
        from += turn;
        c.control.request_move(c.tablet(TABLE, 1).id, to);
        while c.owner() != to {
            count_to(&c, from, from + 3).await;
            from += 3;
            sleep(SECOND / 1000).await;
        }
    }
    count_to(&c, from, from + 1).await;
}
