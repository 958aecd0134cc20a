//! A range is live at all its tablets or at none, and an acquire that meets trouble leaves no part behind.

use std::time::Duration;

use lg_tablet::protocol::{LeaseHolder, ListLeases, Revoke, Unlock, Wait};
use lg_txn::{LeaseName, Locking, Reading, Session, Table, Terms};
use lg_types::cluster::Wish;
use lg_types::{Mode, NodeId, Result, SqlState, Token};
use lg_value::Change;
use tokio::time::sleep;

use crate::cluster::*;

pub const SYSTEM: Table = Table { id: TABLE, version: None };

pub fn terms() -> Terms {
    Terms { mode: Mode::Exclusive, ttl: 60 * SECOND, wait: Duration::ZERO, attach: true, name: None }
}

/// Rows 0 to 99, cut at 50.
pub async fn two_tablets() -> Cluster {
    let c = Cluster::start().await;
    c.load(0..100, 0).await;
    c.control.wish(c.owner(), Wish::Cut(c.tablet(TABLE, 0).id, vec![key(50)]));
    sleep(SECOND).await;
    assert_eq!(c.tablets().len(), 2);
    c
}

/// The holder of a range that has ended at the second tablet only.
pub async fn holder_of_half(c: &Cluster, terms: &Terms) -> (Session, Token) {
    let mut holder = c.gateway.session("test");
    let tokens = holder.acquire(SYSTEM, vec![between(10, 90)], terms).await.unwrap();
    c.ask(TABLE, 60, Revoke { tokens: tokens.clone() }).await.unwrap();
    (holder, tokens[0])
}

pub async fn leases_at(c: &Cluster, id: i64) -> usize {
    sleep(SECOND / 10).await;
    let all = c.ask(TABLE, id, ListLeases { limit: 10 }).await.unwrap();
    all.iter().filter(|lease| matches!(lease.holder, LeaseHolder::Explicit { .. })).count()
}

#[tokio::test(start_paused = true)]
async fn half_a_range_serves_no_read_or_write() {
    let c = two_tablets().await;
    let (locking, add) = (Locking::new(Mode::Exclusive, Wait::Forever), Change::add(1, 1));
    for way in 0..6 {
        let (mut holder, _) = holder_of_half(&c, &terms()).await;
        assert!(holder.get(SYSTEM, key(5)).await.unwrap().is_some());
        let answer = match way {
            0 => holder.get(SYSTEM, key(20)).await.map(drop),
            1 => holder.get_all(SYSTEM, vec![key(20), key(30)], None).await.map(drop),
            2 => holder.scan(SYSTEM, vec![between(20, 30)], Reading::default()).await.map(drop),
            3 => holder.snapshot(&[(SYSTEM, between(20, 30).to_range())]).await.map(drop),
            4 => holder.lock_key(SYSTEM, &key(20), locking).await.map(drop),
            _ => holder.apply(SYSTEM, key(20), &add, Wait::Forever, std::future::pending()).await.map(drop),
        };
        assert_eq!(state(answer), SqlState::LEASE_LOST, "way {way}");
        assert_eq!(leases_at(&c, 20).await, 0, "way {way} has not ended the rest");
    }
}

#[tokio::test(start_paused = true)]
async fn the_release_of_half_a_range_says_that_it_had_ended() {
    let c = two_tablets().await;
    let (mut holder, token) = holder_of_half(&c, &Terms { attach: false, ..terms() }).await;
    assert!(!holder.release(LeaseName::Keyed(TABLE, key(20), token)).await.unwrap());
    assert_eq!(leases_at(&c, 20).await, 0);
}

#[tokio::test(start_paused = true)]
async fn just_one_of_two_releases_says_that_a_range_was_live() {
    let c = two_tablets().await;
    let (mut a, mut b) = (c.gateway.session("test"), c.gateway.session("test"));
    let token =
        a.acquire(SYSTEM, vec![between(10, 90)], &Terms { attach: false, ..terms() }).await.unwrap()[0];
    let by = |id| LeaseName::Keyed(TABLE, key(id), token);
    let (first, second) = tokio::join!(a.release(by(20)), b.release(by(60)));
    assert_ne!(first.unwrap(), second.unwrap());
    assert_eq!((leases_at(&c, 20).await, leases_at(&c, 60).await), (0, 0));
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

/// Acquires rows 10 to 89 in three tablets. The one with row 40 gets its grant late, together with what follows it,
/// which overtakes the grant because an idle owner must save a ceiling first.
async fn acquire_with_a_late_part(
    c: &Cluster,
    before: impl Future<Output = ()>,
    meanwhile: impl Future<Output = ()>,
) -> Result<Vec<Token>> {
    c.control.wish(c.owner(), Wish::Cut(c.tablet(TABLE, 0).id, vec![key(30)]));
    sleep(SECOND).await;
    let late = NodeId(c.owner().0 % 8 + 1);
    c.control.request_move(c.tablet(TABLE, 40).id, late);
    sleep(SECOND).await;
    let (mut holder, mut rival) = (c.gateway.session("test"), c.gateway.session("test"));
    let terms = Terms { wait: 60 * SECOND, ..terms() };
    rival.acquire(SYSTEM, vec![at(80)], &terms).await.unwrap();
    let trouble = async {
        sleep(10 * SECOND).await;
        before.await;
        c.network.block(c.gateway.host.node, late);
        rival.release_all().await.unwrap();
        sleep(SECOND / 20).await;
        let heal = async {
            sleep(SECOND / 20).await;
            c.network.heal();
        };
        tokio::join!(meanwhile, heal);
    };
    tokio::join!(holder.acquire(SYSTEM, vec![between(10, 90)], &terms), trouble).0
}

#[tokio::test(start_paused = true)]
async fn a_range_that_is_revoked_between_its_grants_ends_whole() {
    let c = two_tablets().await;
    let revoke = async { assert!(c.gateway.session("test").revoke(TABLE, at(80)).await.unwrap()) };
    acquire_with_a_late_part(&c, async {}, revoke).await.unwrap();
    assert_eq!(leases_at(&c, 40).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_range_that_fails_at_one_tablet_is_not_granted_late_at_another() {
    let c = two_tablets().await;
    let lose_the_first_part = async {
        let listed = c.ask(TABLE, 20, ListLeases { limit: 10 }).await.unwrap();
        let LeaseHolder::Txn(txn) = listed[0].holder else { panic!("it is still waiting") };
        c.ask(TABLE, 20, Unlock { txn, keep_leases: false }).await.unwrap();
    };
    let answer = acquire_with_a_late_part(&c, lose_the_first_part, async {}).await;
    assert_eq!((state(answer), leases_at(&c, 40).await), (SqlState::SERIALIZATION_FAILURE, 0));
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

#[tokio::test(start_paused = true)]
async fn a_range_keeps_its_place_in_line_when_a_split_cuts_it() {
    for wanted in [20, 60] {
        let (c, terms) = (Cluster::start().await, Terms { wait: 30 * SECOND, ..terms() });
        c.load(0..100, 0).await;
        let mut holder = c.gateway.session("test");
        holder.acquire(SYSTEM, vec![at(wanted)], &terms).await.unwrap();
        let token_after = async |delay, span| {
            sleep(delay).await;
            let mut waiter = c.gateway.session("test");
            let tokens = waiter.acquire(SYSTEM, vec![span], &terms).await.unwrap();
            waiter.release_all().await.unwrap();
            tokens[0]
        };
        let split = async {
            sleep(2 * SECOND).await;
            c.control.wish(c.owner(), Wish::Cut(c.tablet(TABLE, 0).id, vec![key(50)]));
            sleep(SECOND).await;
            assert_eq!(c.tablets().len(), 2);
            holder.release_all().await.unwrap();
        };
        let (first, second, ()) = tokio::join!(
            token_after(Duration::ZERO, between(10, 90)),
            token_after(SECOND, at(wanted)),
            split
        );
        assert!(first < second, "a later request for row {wanted} has passed it");
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_that_is_cut_before_its_grant_is_heard_is_held_whole_or_given_back() {
    for is_cancelled in [false, true] {
        let (c, terms) = (Cluster::start().await, Terms { wait: 30 * SECOND, ..terms() });
        c.load(0..100, 0).await;
        let mut holder = c.gateway.session("test");
        c.network.block(c.owner(), c.gateway.host.node);
        let mut acquire = Box::pin(holder.acquire(SYSTEM, vec![between(10, 90)], &terms));
        assert!(waits(SECOND / 20, &mut acquire).await);
        c.control.wish(c.owner(), Wish::Cut(c.tablet(TABLE, 0).id, vec![key(50)]));
        sleep(SECOND).await;
        c.kill(c.owner());
        c.network.heal();
        sleep(3 * SECOND).await;
        assert_eq!((c.tablets().len(), leases_at(&c, 20).await, leases_at(&c, 60).await), (2, 1, 1));
        if is_cancelled {
            drop(acquire);
            sleep(SECOND).await;
        } else {
            acquire.await.unwrap();
            assert_eq!(holder.release_all().await.unwrap(), 1);
        }
        assert_eq!((leases_at(&c, 20).await, leases_at(&c, 60).await), (0, 0));
    }
}
