//! A range is live at all its tablets or at none, and an acquire that meets trouble leaves no part behind.

use std::time::Duration;

use lg_tablet::protocol::{LeaseHolder, ListLeases, Revoke, Wait};
use lg_txn::{LeaseName, Locking, Reading, Session, Table, Terms};
use lg_types::cluster::Wish;
use lg_types::{Mode, NodeId, SqlState, Token};
use lg_value::Change;
use tokio::time::sleep;

use crate::cluster::*;

const SYSTEM: Table = Table { id: TABLE, version: None };

fn terms() -> Terms {
    Terms { mode: Mode::Exclusive, ttl: 60 * SECOND, wait: Duration::ZERO, attach: true, name: None }
}

/// Rows 0 to 99, cut at 50.
async fn two_tablets() -> Cluster {
    let c = Cluster::start().await;
    c.load(0..100, 0).await;
    c.control.wish(c.owner(), Wish::Cut(c.tablet(TABLE, 0).id, vec![key(50)]));
    sleep(SECOND).await;
    assert_eq!(c.tablets().len(), 2);
    c
}

/// The holder of a range that has ended at the second tablet only.
async fn holder_of_half(c: &Cluster, terms: &Terms) -> (Session, Token) {
    let mut holder = c.gateway.session("test");
    let tokens = holder.acquire(SYSTEM, vec![between(10, 90)], terms).await.unwrap();
    c.ask(TABLE, 60, Revoke { tokens: tokens.clone() }).await.unwrap();
    (holder, tokens[0])
}

async fn leases_at(c: &Cluster, id: i64) -> usize {
    sleep(SECOND / 10).await;
    let all = c.ask(TABLE, id, ListLeases { limit: 10 }).await.unwrap();
    all.iter().filter(|lease| matches!(lease.holder, LeaseHolder::Explicit { .. })).count()
}

#[tokio::test(start_paused = true)]
async fn half_a_range_serves_no_read_or_write() {
    let c = two_tablets().await;
    let (mut holder, _) = holder_of_half(&c, &terms()).await;
    let locking = Locking::new(Mode::Exclusive, Wait::Forever);
    let add = Change::add(1, 1);
    let answers = [
        holder.get(SYSTEM, key(20)).await.map(drop),
        holder.get_all(SYSTEM, vec![key(20), key(30)], None).await.map(drop),
        holder.scan(SYSTEM, vec![between(20, 30)], Reading::default()).await.map(drop),
        holder.snapshot(&[(SYSTEM, between(20, 30).to_range())]).await.map(drop),
        holder.lock_key(SYSTEM, &key(20), locking).await.map(drop),
        holder.apply(SYSTEM, key(20), &add, Wait::Forever, std::future::pending()).await.map(drop),
    ];
    assert_eq!(answers.map(|answer| answer.map_err(|error| error.state)), [Err(SqlState::LEASE_LOST); 6]);
    assert!(holder.get(SYSTEM, key(5)).await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn the_release_of_half_a_range_says_that_it_had_ended() {
    let c = two_tablets().await;
    let (mut holder, token) = holder_of_half(&c, &Terms { attach: false, ..terms() }).await;
    assert!(!holder.release(LeaseName::Keyed(TABLE, key(20), token)).await.unwrap());
    assert_eq!(leases_at(&c, 20).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_renewal_does_not_keep_half_a_range_alive() {
    let c = two_tablets().await;
    let (mut holder, _) = holder_of_half(&c, &terms()).await;
    assert_eq!(state(holder.renew_all().await), SqlState::LEASE_LOST);
    assert_eq!(leases_at(&c, 20).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_retry_by_name_replaces_half_a_range() {
    let (c, terms) = (two_tablets().await, Terms { name: Some("job".into()), ..terms() });
    let (mut holder, token) = holder_of_half(&c, &terms).await;
    assert!(holder.acquire(SYSTEM, vec![between(10, 90)], &terms).await.unwrap()[0] > token);
    assert_eq!(holder.renew_all().await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_range_is_given_back_whenever_the_cancel_comes() {
    let c = two_tablets().await;
    for millis in 0..40 {
        // Owners that have been idle must save a ceiling first, and requests overtake each other meanwhile.
        sleep(10 * SECOND).await;
        let (mut holder, terms) = (c.gateway.session("test"), terms());
        let acquire = holder.acquire(SYSTEM, vec![between(10, 90)], &terms);
        if !waits(millis * SECOND / 1000, acquire).await {
            assert_eq!(holder.release_all().await.unwrap(), 1);
        }
        assert_eq!((leases_at(&c, 20).await, leases_at(&c, 60).await), (0, 0), "after {millis} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_that_is_revoked_between_its_grants_ends_whole() {
    let (c, terms) = (two_tablets().await, terms());
    c.control.request_move(c.tablet(TABLE, 60).id, NodeId(c.owner().0 % 8 + 1));
    let mut revoked = 0;
    for millis in 0..40 {
        sleep(10 * SECOND).await;
        let (mut holder, mut operator) = (c.gateway.session("test"), c.gateway.session("test"));
        // The first owner, which has been idle, must save a ceiling before it grants.
        let (tokens, found) = tokio::join!(holder.acquire(SYSTEM, vec![between(10, 90)], &terms), async {
            sleep(millis * SECOND / 1000).await;
            let first = c.tablet(TABLE, 20).owner.node;
            c.network.block(c.gateway.host.node, first);
            let heal = async {
                sleep(SECOND / 10).await;
                c.network.heal();
            };
            let revoke = async {
                sleep(SECOND / 20).await;
                operator.revoke(TABLE, at(60)).await.unwrap()
            };
            tokio::join!(revoke, heal).0
        });
        tokens.unwrap();
        assert_eq!(leases_at(&c, 20).await, usize::from(!found), "after {millis} ms");
        assert_eq!(holder.release_all().await.unwrap(), u64::from(!found));
        revoked += usize::from(found);
    }
    assert!(revoked > 0);
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_is_sent_again_starts_the_term_again() {
    let c = Cluster::start().await;
    let (mut holder, terms) = (c.gateway.session("test"), Terms { ttl: 3 * SECOND, ..terms() });
    let (own, all) = ([c.gateway.host.node], Vec::from_iter((1..=8).map(NodeId)));
    let (tokens, ()) = tokio::join!(holder.acquire(SYSTEM, vec![at(1)], &terms), async {
        // The request has arrived, and its answer is lost.
        sleep(SECOND * 3 / 1000).await;
        c.network.partition(&own, &all);
        sleep(2 * SECOND).await;
        all.iter().for_each(|&node| c.network.break_connection(own[0], node));
        c.network.heal();
    });
    tokens.unwrap();
    sleep(SECOND * 29 / 10).await;
    assert_eq!(holder.renew_all().await.unwrap(), 1);
}
