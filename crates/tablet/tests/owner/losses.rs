//! Logs and segments that more than two nodes have lost.

use lg_shard::Disk;
use lg_tablet::protocol::{Decide, Hold, Lock, Prepare, Vote, Writes};
use lg_txn::{Locking, Table};
use lg_types::cluster::{Loss, LossKind, NodeState, Wish};
use lg_types::{KeyRange, Mode, NodeId, Span, SqlState, Timestamp};
use tokio::time::sleep;

use crate::changes::DAY;
use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn a_lost_log_is_given_up_only_as_agreed_and_tokens_still_rise() {
    let c = Cluster::start().await;
    let hold = c.acquire(1).await.unwrap();
    c.write_under(&hold, 1, 10).await.unwrap();
    // The five fastest clocks go, so the successor's own is minutes behind the token.
    let gone: Vec<_> = (1..=5).map(NodeId).collect();
    gone.iter().for_each(|node| c.kill(*node));
    let wish = async |loss: &Loss| {
        c.control.wish(c.owner(), Wish::Forfeit(loss.clone(), c.now()));
        sleep(3 * SECOND).await;
        c.tablet(TABLE, 1).is_open()
    };
    let loss = async || {
        sleep(3 * SECOND).await;
        c.control.reports()[&c.tablet(TABLE, 1).id].loss.clone().unwrap()
    };
    for &node in &gone[..4] {
        c.disks[&node].restore(Default::default());
        c.boot(node).await;
    }
    let awaiting = loss().await;
    assert_eq!(awaiting.awaited(&c.control.map()), [NodeId(5)]);
    assert!(!wish(&awaiting).await, "a node that is only away may have the log");

    c.control.set_state(NodeId(5), NodeState::Removed);
    let lost = loss().await;
    assert_eq!(
        (lost.kind, &lost.ranges[..], lost.nodes.len()),
        (LossKind::Log, &[KeyRange::default()][..], 5)
    );
    assert!(!wish(&Loss { ranges: Vec::new(), ..lost.clone() }).await, "the operator saw something else");
    assert!(wish(&lost).await);

    assert_eq!(loss().await.kind, LossKind::Forfeited);
    let planned = Table { id: TABLE, version: Some(1) };
    assert_eq!(state(c.gateway.session("test").get(planned, key(1)).await), SqlState::SYSTEM_ERROR);
    c.define(TABLE, layout(1)).await;
    assert_eq!(c.gateway.session("test").get(planned, key(1)).await.unwrap(), None);
    assert!(c.write_under(&hold, 1, 11).await.is_err());
    assert!(c.acquire(1).await.unwrap().token > hold.token);
}

#[tokio::test(start_paused = true)]
async fn a_prepare_is_named_only_with_the_loss_of_a_tablet_that_it_waits_for() {
    let c = Cluster::start().await;
    let (txn, once) = (c.txn(), c.once());
    let writes = c.commit(txn, &c.lock(OTHER, txn, 1).await.unwrap().0, 1, 5).writes;
    let written = [(key(1), Some(row(1, 5)))];
    let hub = KeyRange { start: key(3), end: Some(key(3)) };
    let participants = vec![(OTHER, KeyRange::default()), (TABLE, hub)];
    c.ask(OTHER, 1, Prepare { once, txn, writes, participants }).await.unwrap();

    let tablets = c.take_tablets(c.owner());
    let lost = Loss::of_log(&c.tablet(TABLE, 3), Vec::new());
    assert_eq!(tablets.rolled_back_with(std::slice::from_ref(&lost)).await, [(OTHER, at(1).to_range())]);
    let (sender, mut pages) = tokio::sync::mpsc::channel(8);
    tablets.read_rolled_back(std::slice::from_ref(&lost), |_| true, sender).await.unwrap();
    let Some((OTHER, lg_tablet::RolledBack::Rows(rows))) = pages.recv().await else { panic!("no rows") };
    assert_eq!(rows, written);
    assert!(pages.recv().await.is_none());
    let elsewhere = Loss { ranges: vec![between(4, 9).to_range()], ..lost };
    assert_eq!(tablets.rolled_back_with(&[elsewhere]).await, []);
}

fn reported_loss(c: &Cluster) -> Option<Loss> {
    c.control.reports()[&c.tablet(TABLE, 0).id].loss.clone()
}

/// Its log is whole, so it still grants leases.
async fn with_lost_segments() -> (Cluster, Loss) {
    let c = Cluster::start().await;
    c.load(0..100, 1).await;
    sleep(20 * SECOND).await;
    for disk in c.disks.values() {
        for file in disk.list("segments").await.unwrap() {
            disk.remove(&format!("segments/{}", file.name)).await.unwrap();
        }
    }
    for &node in c.disks.keys() {
        c.kill(node);
        c.boot(node).await;
        sleep(5 * SECOND).await;
    }
    let loss = reported_loss(&c).unwrap();
    assert_eq!(loss.kind, LossKind::Segments);
    (c, loss)
}

#[tokio::test(start_paused = true)]
async fn a_new_layout_cannot_commit_over_rows_that_were_given_up_under_its_lease() {
    let (c, loss) = with_lost_segments().await;
    let (mut load, whole) = (c.gateway.session("test"), vec![Span::Range(KeyRange::default())]);
    load.lock(Table::system(TABLE), whole, Locking::without_rows(Mode::Exclusive)).await.unwrap();
    load.set_layout(TABLE, layout(2));
    c.control.wish(c.owner(), Wish::Forfeit(loss, c.now()));
    sleep(3 * SECOND).await;
    assert_eq!(reported_loss(&c).map(|loss| loss.kind), Some(LossKind::Forfeited));

    assert_eq!(state(load.commit().await), SqlState::SERIALIZATION_FAILURE);
    sleep(3 * SECOND).await;
    assert_eq!(reported_loss(&c).map(|loss| loss.kind), Some(LossKind::Forfeited));
}

#[tokio::test(start_paused = true)]
async fn rows_that_were_given_up_are_not_missed_in_silence_under_an_unsaved_layout() {
    let (c, loss) = with_lost_segments().await;
    let (mut load, whole) = (c.gateway.session("test"), vec![Span::Range(KeyRange::default())]);
    load.lock(Table::system(TABLE), whole, Locking::without_rows(Mode::Exclusive)).await.unwrap();
    load.set_layout(TABLE, layout(2));
    c.control.wish(c.owner(), Wish::Forfeit(loss, c.now()));
    sleep(3 * SECOND).await;
    assert_eq!(state(load.get(Table::new(TABLE, 2), key(1)).await), SqlState::SYSTEM_ERROR);
}

/// `accept-loss` would take a stale plan for a half-made change, and tell the operator to drop the table.
#[tokio::test(start_paused = true)]
async fn an_undecided_write_does_not_make_a_loss_look_like_a_new_definition() {
    let c = Cluster::start().await;
    let (txn, once) = (c.txn(), c.once());
    let writes = c.commit(txn, &c.lock(TABLE, txn, 1).await.unwrap().0, 1, 5).writes;
    let participants = vec![(TABLE, KeyRange::default()), (OTHER, KeyRange::default())];
    c.ask(TABLE, 1, Prepare { once, txn, writes, participants }).await.unwrap();
    let closed = Loss { kind: LossKind::Forfeited, ..Loss::of_log(&c.tablet(TABLE, 1), Vec::new()) };
    c.control.wish(c.owner(), Wish::Forfeit(closed, Timestamp::MIN));
    sleep(SECOND / 2).await;
    let confirmed = c.gateway.session("test").confirm_layout(Table::new(TABLE, 1)).await;
    assert_eq!(state(confirmed), SqlState::SYSTEM_ERROR);
}

#[tokio::test(start_paused = true)]
async fn a_prepared_layout_does_not_hide_that_rows_were_given_up() {
    let (c, loss) = with_lost_segments().await;
    let (txn, once, span) = (c.txn(), c.once(), Span::Range(KeyRange::default()));
    let mut whole = Lock { spans: vec![span.clone()], ..lock(txn, 0) };
    whole.window.max_rows = 0;
    let holds = vec![Hold { span, token: c.ask(TABLE, 0, whole).await.unwrap().token, user: None }];
    let new_layout = Writes { holds, layout: Some(layout(2)), ..Writes::default() };
    let row = c.commit(txn, &c.lock(OTHER, txn, 1).await.unwrap().0, 1, 5).writes;
    let participants = vec![(TABLE, KeyRange::default()), (OTHER, KeyRange::default())];
    for (table, writes) in [(TABLE, new_layout), (OTHER, row)] {
        c.ask(table, 1, Prepare { once, txn, writes, participants: participants.clone() }).await.unwrap();
    }
    // A wish lapses, so `accept-loss` repeats it.
    for _ in 0..30 {
        c.control.wish(c.owner(), Wish::Forfeit(loss.clone(), c.now()));
        sleep(SECOND).await;
    }
    assert_eq!(c.get(OTHER, 1).await, Some(5), "it has committed");
    assert_eq!(reported_loss(&c).map(|loss| loss.kind), Some(LossKind::Forfeited));
}

#[tokio::test(start_paused = true)]
async fn a_feed_fails_once_rows_were_given_up() {
    let (c, loss) = with_lost_segments().await;
    let start = c.start_feed(DAY).await;
    // Nobody can tell whether this key had a row, and the flush must go on all the same.
    c.load(5..6, 2).await;
    sleep(20 * SECOND).await;
    assert_eq!(c.feed(&start).await, Ok(vec![2]));
    c.control.wish(c.owner(), Wish::Forfeit(loss, c.now()));
    sleep(3 * SECOND).await;
    assert_eq!(c.feed(&start).await, Err(lg_rows::Cutoff::Loss.detail().into()));
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_one_tablet_has_applied_outlasts_its_hub() {
    let c = Cluster::start().await;
    c.finalize();
    let (txn, once, mut at) = (c.txn(), c.once(), Timestamp::MIN);
    let hub = c.gateway.create_table().await.unwrap();
    let mut prepares = Vec::new();
    for table in [TABLE, OTHER] {
        let writes = c.commit(txn, &c.lock(table, txn, 1).await.unwrap().0, 1, 5).writes;
        let participants =
            vec![(table, KeyRange::default()), (hub, KeyRange { start: key(3), end: Some(key(3)) })];
        prepares.push((table, Prepare { once, txn, writes, participants }));
    }
    for (table, prepare) in prepares {
        let (Vote::Prepared(own) | Vote::Committed(own)) = c.ask(table, 1, prepare).await.unwrap();
        at = at.max(own);
    }
    c.ask(TABLE, 1, Decide { id: once.id, txn, commit: Some(at) }).await.unwrap();

    let tablets = c.take_tablets(c.owner());
    assert_eq!(tablets.rolled_back_with(&[Loss::of_log(&c.tablet(hub, 3), Vec::new())]).await, []);
    assert_eq!(c.get(OTHER, 1).await, Some(5));
}
