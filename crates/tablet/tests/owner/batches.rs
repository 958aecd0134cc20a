//! A large batch of explicit leases is granted in parts, and is still all or none.

use std::time::Duration;

use lg_tablet::Config;
use lg_tablet::protocol::{Acquire, Hold, KeepAlive, LeaseHolder, LeaseInfo, ListLeases, Unlock};
use lg_txn::Terms;
use lg_types::{HashMap, Mode, Span, SqlState, Token};
use tokio::time::sleep;

use crate::cluster::*;
use crate::inheritance::{Change, undergo};
use crate::ranges::{SYSTEM, terms, two_tablets};

fn keys(count: i64) -> Vec<Span> {
    (0..count).map(at).collect()
}

async fn leases(c: &Cluster) -> Vec<LeaseInfo> {
    let mut all = Vec::new();
    for tablet in c.tablets() {
        all.extend(c.send(&tablet, ListLeases { limit: 1 << 20 }).await.unwrap().unwrap());
    }
    all
}

#[tokio::test(start_paused = true)]
async fn no_request_grants_more_than_a_part_and_each_part_is_usable() {
    let c = two_tablets().await;
    let mut holder = c.gateway.session("test");
    holder.acquire(SYSTEM, keys(5000), &terms()).await.unwrap();
    let mut by_request = HashMap::<_, usize>::default();
    for lease in leases(&c).await {
        let LeaseHolder::Explicit { user, .. } = lease.holder else { panic!("{lease:?} is left over") };
        *by_request.entry(user).or_default() += 1;
    }
    assert!(by_request.values().all(|count| *count <= 1024), "{by_request:?}");
    for id in [0, 1023, 1024, 4999] {
        holder.get(SYSTEM, key(id)).await.unwrap();
    }
    holder.commit().await.unwrap();
    assert_eq!(holder.release_all().await, Ok(5000));
    assert!(leases(&c).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_splits_its_tablet_is_whole_and_so_is_its_revocation() {
    let c = Cluster::start().await;
    let mut holder = c.gateway.session("test");
    holder.acquire(SYSTEM, keys(100_000), &Terms { ttl: 3 * SECOND, ..terms() }).await.unwrap();
    assert_eq!(holder.renew_all().await, Ok(100_000));
    assert_eq!(c.gateway.session("test").revoke(TABLE, between(0, 100_000)).await, Ok(true));
    sleep(SECOND).await;
    assert!(c.tablets().len() > 1 && leases(&c).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn the_first_parts_outlast_the_granting_of_the_rest() {
    let c = Cluster::start().await;
    c.network.set_delay(Duration::from_millis(20), Duration::from_millis(20));
    let mut holder = c.gateway.session("test");
    holder.acquire(SYSTEM, keys(5000), &Terms { ttl: SECOND, wait: 60 * SECOND, ..terms() }).await.unwrap();
    assert_eq!(holder.renew_all().await, Ok(5000));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_loses_its_keys_between_parts_leaves_nothing() {
    let (c, mut failures) = (Cluster::start().await, 0);
    for lag in (0..120).step_by(3).map(Duration::from_millis) {
        let (mut holder, terms) = (c.gateway.session("test"), terms());
        let (granted, ()) = tokio::join!(holder.acquire(SYSTEM, keys(3000), &terms), async {
            sleep(lag).await;
            let txn =
                |lease: LeaseInfo| if let LeaseHolder::Txn(txn) = lease.holder { Some(txn) } else { None };
            if let Some(txn) = leases(&c).await.into_iter().find_map(txn) {
                c.ask(TABLE, 0, Unlock { txn, keep_leases: false }).await.unwrap();
            }
        });
        if granted.is_ok() {
            assert_eq!(holder.release_all().await, Ok(3000));
        } else {
            assert_eq!(state(granted), SqlState::SERIALIZATION_FAILURE);
            failures += 1;
        }
        sleep(SECOND / 10).await;
        assert!(leases(&c).await.is_empty(), "after {lag:?}");
    }
    assert!(failures > 0);
}

#[tokio::test(start_paused = true)]
async fn overlapping_tries_of_a_named_batch_get_the_same_leases() {
    let c = two_tablets().await;
    for mode in [Mode::Exclusive, Mode::Shared] {
        for lag in (0..60).step_by(6).map(Duration::from_millis) {
            let (mut first, mut retry) = (c.gateway.session("test"), c.gateway.session("test"));
            let terms = Terms { mode, wait: SECOND, name: Some("job".into()), ..terms() };
            let (one, two) = tokio::join!(first.acquire(SYSTEM, keys(3000), &terms), async {
                sleep(lag).await;
                retry.acquire(SYSTEM, keys(3000), &terms).await
            });
            assert!(one.unwrap() == two.unwrap(), "{mode:?} after {lag:?}");
            retry.get(SYSTEM, key(2999)).await.unwrap();
            assert_eq!(first.release_all().await, Ok(3000));
        }
    }
}

/// Holds rows -1 and -2, and returns the parts that make explicit leases of them.
async fn two_parts(c: &Cluster) -> [Acquire; 2] {
    let txn = c.txn();
    for id in [-1, -2] {
        c.lock(TABLE, txn, id).await.unwrap();
    }
    [-1, -2].map(|id| Acquire { txn, spans: vec![(at(id), Some(Token(c.now().0)))], ..c.acquiring(at(id)) })
}

#[tokio::test(start_paused = true)]
async fn checkpoints_between_parts_leave_the_later_tokens_good() {
    let c = Cluster::with(Config { flush_bytes: 2 << 10, ..Config::default() }).await;
    let ([first, second], epoch) = (two_parts(&c).await, c.tablet(TABLE, 0).epoch);
    c.ask(TABLE, -1, first).await.unwrap();
    for round in 0..5 {
        c.load(1..200, round).await;
        sleep(SECOND).await;
        c.ask(TABLE, 0, KeepAlive { txns: vec![second.txn] }).await.unwrap();
    }
    let user = Some(second.once.id);
    let hold = Hold { span: at(-2), token: c.ask(TABLE, -2, second).await.unwrap()[0], user };
    c.load(1..200, 9).await;
    sleep(SECOND).await;
    c.write_under(&hold, -2, 1).await.unwrap();
    assert_eq!(c.tablet(TABLE, 0).epoch, epoch, "a store refused a token");
}

#[tokio::test(start_paused = true)]
async fn a_part_that_is_sent_again_leaves_the_rest_held() {
    let c = Cluster::start().await;
    let [first, second] = two_parts(&c).await;
    let granted = c.ask(TABLE, -1, first.clone()).await.unwrap();
    assert_eq!(c.ask(TABLE, -1, first).await, Ok(granted));
    c.ask(TABLE, -2, second).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_move_or_a_split_between_parts_leaves_the_later_tokens_good() {
    for change in [Change::Move, Change::Split] {
        let c = Cluster::with(Config { flush_bytes: 2 << 10, ..Config::default() }).await;
        c.finalize();
        let parts = two_parts(&c).await;
        c.ask(TABLE, -1, Acquire { once: c.once(), spans: Vec::new(), ..parts[0].clone() }).await.unwrap();
        sleep(2 * SECOND).await;
        undergo(&c, change).await;
        for round in 0..20 {
            c.ask(TABLE, 0, KeepAlive { txns: vec![parts[0].txn] }).await.unwrap();
            c.load(1..50, round).await;
            sleep(SECOND).await;
        }
        for part in parts {
            c.ask(TABLE, -1, part).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_batch_has_its_whole_term_left_at_its_reply() {
    let (c, ttl) = (Cluster::start().await, SECOND * 4 / 5);
    c.finalize();
    c.gateway.session("test").acquire(SYSTEM, keys(20_000), &Terms { ttl, ..terms() }).await.unwrap();
    let left = leases(&c).await.iter().map(|lease| lease.expires_in.unwrap()).min().unwrap();
    assert!(left + SECOND / 50 > ttl, "{left:?}");
}
