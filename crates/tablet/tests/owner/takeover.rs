//! Changes of owner, by force and by agreement.

use std::future::pending;
use std::time::Duration;

use lg_tablet::Config;
use lg_tablet::protocol::*;
use lg_txn::{Claims, Gateway, LeaseName, Rivals, Table, Terms};
use lg_types::cluster::NodeState;
use lg_types::{Host, Mode, NodeId, RequestId, Span, SqlState, TxnId};
use lg_value::Change;
use tokio::time::sleep;

use tokio::time::timeout;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn a_successor_keeps_rows_and_explicit_leases_but_not_transaction_leases() {
    let c = Cluster::start().await;
    let (explicit, txn) = (c.acquire(1).await.unwrap(), c.txn());
    c.write_under(&explicit, 1, 10).await.unwrap();
    let (fleeting, _) = c.lock(TABLE, txn, 2).await.unwrap();
    sleep(2 * SECOND).await;
    c.kill(c.owner());

    assert_eq!(state(c.acquire(1).await), SqlState::LOCK_NOT_AVAILABLE, "it got a full term");
    assert_eq!(c.get(TABLE, 1).await, Some(10));
    c.write_under(&explicit, 1, 11).await.unwrap();
    assert!(c.lock(TABLE, c.txn(), 2).await.unwrap().0.token > fleeting.token);
    assert_eq!(state(c.ask(TABLE, 2, c.commit(txn, &fleeting, 2, 1)).await), SqlState::SERIALIZATION_FAILURE);
}

#[tokio::test(start_paused = true)]
async fn a_verdict_ends_that_nodes_transactions_but_no_explicit_lease() {
    for is_moving in [false, true] {
        let c = Cluster::start().await;
        let [doomed, heir] = [1, 2].map(|step| NodeId((c.owner().0 + step - 1) % 8 + 1));
        let clock = Host::simulated(doomed, Duration::ZERO, 0);
        clock.clock.observe(c.now());
        let [holder, waiter, user] = [(); 3].map(|()| TxnId(clock.clock.now()));
        let (lost, _) = c.lock(TABLE, holder, 1).await.unwrap();
        assert!(waits(SECOND / 100, c.lock(TABLE, waiter, 1)).await);
        let once = Once { id: RequestId(user.0), ..c.once() };
        let explicit = c.ask(TABLE, 2, Acquire { txn: user, once, ..c.acquiring(at(2)) }).await.unwrap()[0];
        let bystander = c.txn();
        let (kept, _) = c.lock(TABLE, bystander, 3).await.unwrap();
        if is_moving {
            c.control.request_move(c.tablet(TABLE, 1).id, heir);
            sleep(SECOND / 200).await;
        }
        c.kill(doomed);

        timeout(SECOND / 5, c.lock(TABLE, c.txn(), 1)).await.unwrap().unwrap();
        let late = c.ask(TABLE, 1, c.commit(holder, &lost, 1, 1)).await;
        assert_eq!(state(late), SqlState::SERIALIZATION_FAILURE);
        c.ask(TABLE, 3, c.commit(bystander, &kept, 3, 1)).await.unwrap();
        sleep(2 * SECOND).await;
        assert!(c.renew(2, explicit).await);
    }
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_was_deposed_unawares_answers_nothing() {
    let c = Cluster::start().await;
    let (hold, old) = (c.acquire(1).await.unwrap(), c.tablet(TABLE, 1));
    c.control.cut_off(old.owner.node, true);
    c.control.set_state(old.owner.node, NodeState::Down);
    c.write_under(&hold, 1, 10).await.unwrap();

    let renew = Renew { leases: vec![LeaseRef { key: key(1), token: hold.token }], role: "test".into() };
    let (read, lock, renew, commit) = tokio::join!(
        c.send(&old, read(1, None)),
        c.send(&old, lock(c.txn(), 2)),
        c.send(&old, renew),
        c.send(&old, c.commit(c.txn(), &hold, 1, 99)),
    );
    assert!(read.is_none() && lock.is_none() && renew.is_none() && commit.is_none());
    c.kill(c.owner());
    assert_eq!(c.get(TABLE, 1).await, Some(10));
}

#[tokio::test(start_paused = true)]
async fn an_unconfirmed_owner_reads_only_snapshots_that_no_successor_can_change() {
    let c = Cluster::start().await;
    let (hold, old) = (c.acquire(1).await.unwrap(), c.tablet(TABLE, 1));
    let before = c.write_under(&hold, 1, 10).await.unwrap();
    c.control.cut_off(old.owner.node, true);
    // Its stores stop answering, as they do once they are sealed.
    let stores = old.group.iter().copied().filter(|&node| node != old.owner.node);
    stores.for_each(|node| c.kill(node));

    let (fixed, fresh, leased) = tokio::join!(
        timeout(SECOND, c.send(&old, read(1, Some(before)))),
        timeout(SECOND, c.send(&old, FreshRead(read(1, Some(before))))),
        timeout(SECOND, c.send(&old, Read { under: vec![hold.clone()], ..read(1, Some(before)) })),
    );
    assert_eq!(fixed.unwrap().unwrap().unwrap().rows.len(), 1);
    let above_ceiling = timeout(SECOND, c.send(&old, read(1, Some(before.plus(60 * SECOND))))).await;
    assert!(fresh.is_err() && leased.is_err() && above_ceiling.is_err());
}

#[tokio::test(start_paused = true)]
async fn no_successor_commits_beneath_a_snapshot_that_was_read() {
    let c = Cluster::start().await;
    let snapshot = c.now().plus(3600 * SECOND);
    let (tablet, reading) = (c.tablet(TABLE, 1), read(1, Some(snapshot)));
    assert!(c.send(&tablet, reading).await.unwrap().unwrap().rows.is_empty());
    c.kill(c.owner());
    assert!(c.write_under(&c.acquire(1).await.unwrap(), 1, 1).await.unwrap() > snapshot);
}

#[tokio::test(start_paused = true)]
async fn an_old_snapshot_is_exact_or_refused_after_any_number_of_takeovers() {
    let c = Cluster::start().await;
    c.load(1..2, 1).await;
    let snapshot = c.now();
    c.load(1..2, 2).await;
    c.kill(c.owner());
    assert_eq!(value_of(&c.ask(TABLE, 1, read(1, Some(snapshot))).await.unwrap().rows[0].1), 1);
    c.kill(c.owner());
    assert_eq!(state(c.ask(TABLE, 1, read(1, Some(snapshot))).await), SqlState::SNAPSHOT_TOO_OLD);
}

#[tokio::test(start_paused = true)]
async fn a_move_carries_transaction_leases_once_and_only_once() {
    let c = Cluster::start().await;
    let (carried, dropped) = (c.txn(), c.txn());
    let (hold, _) = c.lock(TABLE, carried, 1).await.unwrap();
    let (lost, _) = c.lock(TABLE, dropped, 2).await.unwrap();
    let to = NodeId(c.owner().0 % 8 + 1);
    c.control.request_move(c.tablet(TABLE, 1).id, to);
    let commit = async {
        sleep(SECOND / 2).await;
        assert_eq!(c.owner(), to);
        c.ask(TABLE, 1, c.commit(carried, &hold, 1, 5)).await.unwrap();
    };
    assert_eq!(tokio::join!(c.lock(TABLE, c.txn(), 1), commit).0.unwrap().1, Some(5));
    c.kill(to);
    assert_eq!(state(c.ask(TABLE, 2, c.commit(dropped, &lost, 2, 1)).await), SqlState::SERIALIZATION_FAILURE);
}

#[tokio::test(start_paused = true)]
async fn a_tablet_keeps_serving_if_asked_to_move_while_control_is_down() {
    let c = Cluster::start().await;
    let owner = c.owner();
    c.control.request_move(c.tablet(TABLE, 1).id, NodeId(owner.0 % 8 + 1));
    c.control.cut_off(owner, true);
    sleep(2 * SECOND).await;
    c.load(1..2, 1).await;
    assert_eq!(c.owner(), owner);
}

#[tokio::test(start_paused = true)]
async fn an_old_lease_still_writes_after_checkpoints_have_raised_the_floor() {
    let c = Cluster::with(Config { flush_bytes: 2 << 10, ..Config::default() }).await;
    let (hold, txn, epoch) = (c.acquire(0).await.unwrap(), c.txn(), c.tablet(TABLE, 0).epoch);
    let (old, _) = c.lock(TABLE, txn, -1).await.unwrap();
    for round in 0..10 {
        c.load(1..200, round).await;
        sleep(SECOND).await;
        assert!(c.renew(0, hold.token).await);
        c.ask(TABLE, 0, KeepAlive { txns: vec![txn] }).await.unwrap();
    }
    c.write_under(&hold, 0, 1).await.unwrap();
    c.ask(TABLE, 0, c.commit(txn, &old, -1, 1)).await.unwrap();
    assert_eq!(c.tablet(TABLE, 0).epoch, epoch, "a store refused a token");
}

#[tokio::test(start_paused = true)]
async fn everything_survives_restarts_of_all_nodes_between_flushes() {
    let c = Cluster::with(Config { flush_bytes: 8 << 10, ..Config::default() }).await;
    let mut token = Default::default();
    for round in 0..5 {
        for batch in 0..10 {
            c.load(batch * 100..batch * 100 + 100 - 10 * round, round).await;
        }
        let hold = c.acquire(5000 + round).await.unwrap();
        assert!(hold.token > std::mem::replace(&mut token, hold.token));
        c.disks.keys().for_each(|node| c.kill(*node));
        for node in c.disks.keys() {
            c.boot(*node).await;
        }
        for id in (5..1000).step_by(10) {
            assert_eq!(c.get(TABLE, id).await, Some(round.min(9 - id % 100 / 10)), "row {id}");
        }
        assert!(c.renew(5000 + round, token).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pinned_snapshot_follows_its_tablet_through_moves_splits_and_compactions() {
    let c = Cluster::with(Config { flush_bytes: 8 << 10, split_bytes: 128 << 10, ..Config::default() }).await;
    c.load(0..500, 1).await;
    sleep(SECOND).await;
    c.load(0..5, 2).await;
    let snapshot = c.now();
    for round in 1..=80 {
        for tablet in c.tablets() {
            c.send(&tablet, Pin { at: snapshot }).await;
        }
        c.load(0..500 + 20 * round, -round).await;
        c.control.request_move(c.tablet(TABLE, 0).id, NodeId(round as u16 % 8 + 1));
        sleep(SECOND).await;
    }
    assert!(c.tablets().len() > 1 && c.tablet(TABLE, 0).epoch.0 > 50);
    for (id, expected) in [(0, Some(2)), (5, Some(1)), (499, Some(1)), (500, None)] {
        let page = c.ask(TABLE, id, read(id, Some(snapshot))).await.unwrap();
        assert_eq!(page.rows.first().map(|(_, row)| value_of(row)), expected);
    }
    sleep(2 * SNAPSHOT_TERM).await;
    assert_eq!(state(c.ask(TABLE, 0, read(0, Some(snapshot))).await), SqlState::SNAPSHOT_TOO_OLD);
}

/// Its log began while a node was away, so two more losses leave it five stores in a cluster of six.
#[tokio::test(start_paused = true)]
async fn a_log_that_can_no_longer_save_is_left_without_a_handover() {
    let c = Cluster::start().await;
    let (tablet, owner) = (c.tablet(TABLE, 1).id, c.owner());
    let [away, first, second] = [1, 2, 3].map(|step| NodeId((owner.0 + step - 1) % 8 + 1));
    c.kill(away);
    c.control.request_move(tablet, owner);
    sleep(SECOND / 2).await;
    c.load(1..2, 1).await;
    c.boot(away).await;
    c.kill(first);
    c.kill(second);
    c.control.request_move(tablet, owner);
    c.write_under(&c.acquire(2).await.unwrap(), 2, 2).await.unwrap();
    assert_eq!(c.get(TABLE, 1).await, Some(1));
}

#[tokio::test(start_paused = true)]
async fn moves_neither_renew_an_explicit_lease_nor_cut_it_short() {
    let c = Cluster::start().await;
    let hold = c.acquire(1).await.unwrap();
    for _ in 0..2 {
        c.control.request_move(c.tablet(TABLE, 1).id, NodeId(c.owner().0 % 8 + 1));
        sleep(SECOND * 29 / 20).await;
    }
    c.write_under(&hold, 1, 1).await.unwrap();
    sleep(SECOND / 2).await;
    assert!(!c.renew(1, hold.token).await);
}

#[tokio::test(start_paused = true)]
async fn moves_do_not_renew_a_silent_gateways_transaction() {
    let c = Cluster::start().await;
    c.lock(TABLE, c.txn(), 1).await.unwrap();
    for _ in 0..2 {
        c.control.request_move(c.tablet(TABLE, 1).id, NodeId(c.owner().0 % 8 + 1));
        sleep(SECOND * 29 / 20).await;
    }
    timeout(SECOND, c.lock(TABLE, c.txn(), 1)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_writer_hears_of_all_that_may_trust_its_row_and_bars_them_through_a_move() {
    let c = Cluster::start().await;
    let may_trust = async |node| c.ask(TABLE, 1, Watch { key: key(1), node }).await.unwrap().may_trust;
    let (early, late) = (NodeId(3), NodeId(4));
    sleep(10 * SECOND).await;
    let txn = c.txn();
    let bar = BarWatchers { txn, key: key(1) };
    assert_eq!(state(c.ask(TABLE, 1, bar.clone()).await), SqlState::SERIALIZATION_FAILURE);
    let (hold, _) = c.lock(TABLE, txn, 1).await.unwrap();
    assert!(may_trust(early).await, "a lease alone bars nobody");
    c.ask(TABLE, 1, bar.clone()).await.unwrap();
    assert!(!may_trust(late).await);
    let watchers = c.ask(TABLE, 1, bar.clone()).await.unwrap();
    assert!(watchers.age(early) < SECOND && watchers.age(late) > 9 * SECOND, "{watchers:?}");
    let next = NodeId(c.owner().0 % 8 + 1);
    c.control.request_move(c.tablet(TABLE, 1).id, next);
    sleep(SECOND).await;
    assert_eq!(c.owner(), next);
    assert!(!may_trust(late).await);
    assert!(c.ask(TABLE, 1, bar).await.unwrap().age(early) < 2 * SECOND);
    c.ask(TABLE, 1, c.commit(txn, &hold, 1, 5)).await.unwrap();
    assert!(may_trust(late).await);
}

#[tokio::test(start_paused = true)]
async fn a_new_run_asks_a_tablet_before_it_draws_an_id_for_it() {
    let c = Cluster::start().await;
    c.load(1..2, 0).await;
    let (node, leap) = (NodeId(97), c.now().plus(60 * SECOND));
    let view = c.control.join(&Host::simulated(NodeId(96), Duration::ZERO, 0));
    c.control.set_state(NodeId(96), NodeState::Removed);
    for _run in 0..2 {
        // Without a pace, both runs count on from the same time.
        let host = Host::simulated(node, Duration::ZERO, 0);
        host.clock.observe(leap);
        let gateway = Gateway::start(host, c.network.start(node), view.clone());
        let _unfinished = gateway.clone().hear_every_tablet();
        let (mut session, add) = (gateway.session("test"), Change::add(1, 1));
        session.apply(Table::system(TABLE), key(1), &add, Wait::Forever, pending()).await.unwrap();
        c.network.crash(node);
    }
    assert_eq!(c.get(TABLE, 1).await, Some(2));
}

#[tokio::test(start_paused = true)]
async fn a_new_run_asks_a_tablet_before_it_releases_there() {
    let c = Cluster::start().await;
    c.load(1..3, 0).await;
    let view = c.control.join(&Host::simulated(NodeId(96), Duration::ZERO, 0));
    c.control.set_state(NodeId(96), NodeState::Removed);
    let (node, leap) = (NodeId(97), c.now().plus(60 * SECOND));
    let start = |node, clock| {
        let host = Host::simulated(node, Duration::ZERO, 0);
        host.clock.observe(clock);
        let gateway = Gateway::start(host, c.network.start(node), view.clone());
        let _unfinished = gateway.clone().hear_every_tablet();
        gateway.session("test")
    };
    let terms = Terms { mode: Mode::Exclusive, ttl: 60 * SECOND, wait: SECOND, attach: false, name: None };
    let keys = vec![Span::Key(key(1)), Span::Key(key(2))];
    let tokens = start(NodeId(98), c.now()).acquire(Table::system(TABLE), keys, &terms).await.unwrap();
    start(node, leap).use_lease(TABLE, key(1), tokens[0]).await.unwrap();
    c.network.crash(node);
    let mut session = start(node, leap);
    session.use_lease(TABLE, key(2), tokens[1]).await.unwrap();
    assert!(session.leases.at(TABLE, &key(2)).is_some());
    c.network.crash(node);
    assert!(start(node, leap).release(LeaseName::Keyed(TABLE, key(2), tokens[1])).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_of_an_index_fails_no_insert_under_an_explicit_lease() {
    let c = Cluster::start().await;
    let mut session = c.gateway.session("test");
    let terms = Terms { mode: Mode::Exclusive, ttl: 60 * SECOND, wait: SECOND, attach: true, name: None };
    session.acquire(Table::new(TABLE, 1), vec![at(1)], &terms).await.unwrap();
    session.rely_since(Some(c.now()));
    let claims = [(TABLE, Rivals::ForRows), (OTHER, Rivals::BehindRows)].map(|(id, rivals)| Claims {
        table: Table::new(id, 1),
        rivals,
        keys: vec![(key(1), id == TABLE)],
    });
    session.claim(claims.into(), Wait::Forever, |claims| claims.table.id == OTHER).await.unwrap();
    c.kill(c.tablet(OTHER, 1).owner.node);
    session.take_owed(Wait::Forever).await.unwrap();
    assert!(session.holds_any_in(OTHER));
}
