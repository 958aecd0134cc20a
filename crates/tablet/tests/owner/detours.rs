//! A gateway that is cut off from an owner whom everyone else reaches.

use lg_tablet::protocol::{GiveBack, LeaseHolder, ListLeases, Revoke, Unlock};
use lg_txn::{LeaseName, Locking, Table, Terms};
use lg_types::cluster::NodeState;
use lg_types::{Mode, NodeId, SqlState};
use tokio::time::{Instant, sleep};

use crate::cluster::*;

/// The transport looks for detours only among nodes whose addresses it has.
async fn start() -> Cluster {
    let c = Cluster::start().await;
    (1..=8).for_each(|node| c.net.set_address(NodeId(node), "known"));
    c
}

#[tokio::test(start_paused = true)]
async fn a_gateway_goes_round_a_cut_link_and_keeps_its_lease() {
    let c = start().await;
    let (gateway, owner, mut session) = (c.gateway.host.node, c.owner(), c.gateway.session("test"));
    let terms = Terms { mode: Mode::Exclusive, ttl: 5 * SECOND, wait: SECOND, attach: true, name: None };
    let token = session.acquire(Table::new(TABLE, 1), vec![at(9)], &terms).await.unwrap()[0];

    c.network.partition(&[gateway], &[owner]);
    c.load(1..2, 0).await;
    for value in 1..30 {
        let started = Instant::now();
        session.renew(LeaseName::Token(token)).await.unwrap();
        c.load(1..2, value).await;
        assert_eq!(c.get(TABLE, 1).await, Some(value));
        assert!(started.elapsed() < SECOND / 5, "only the first request waits for the link");
        sleep(SECOND).await;
    }
    assert_eq!(c.owner(), owner);

    // Once the link is back, no other is needed.
    c.network.heal();
    sleep(SECOND).await;
    let others: Vec<_> = (1..=8).map(NodeId).filter(|node| *node != owner).collect();
    c.network.partition(&[gateway], &others);
    assert!(!waits(SECOND / 5, c.load(2..3, 0)).await);
}

#[tokio::test(start_paused = true)]
async fn it_finds_the_one_node_that_reaches_both() {
    let c = start().await;
    let bridge = c.tablet(TABLE, 0).group[3];
    let others: Vec<_> = (1..=8).map(NodeId).filter(|node| *node != bridge).collect();
    c.network.partition(&[c.gateway.host.node], &others);
    c.load(1..2, 7).await;
    assert_eq!(c.get(TABLE, 1).await, Some(7));
}

#[tokio::test(start_paused = true)]
async fn it_goes_straight_again_when_every_other_way_is_down() {
    let c = start().await;
    c.network.partition(&[c.gateway.host.node], &[c.owner()]);
    c.load(1..2, 7).await;
    c.tablet(TABLE, 0).group[1..].iter().for_each(|&node| c.control.set_state(node, NodeState::Down));
    let (row, ()) = tokio::join!(c.get(TABLE, 1), async {
        sleep(SECOND).await;
        c.network.heal();
    });
    assert_eq!(row, Some(7));
}

#[tokio::test(start_paused = true)]
async fn one_slow_owner_does_not_cost_a_holder_its_leases_at_the_others() {
    let c = start().await;
    let (slow, mut session) = (c.tablet(OTHER, 0).owner.node, c.gateway.session("test"));
    assert_ne!(slow, c.owner());
    let terms = Terms { mode: Mode::Exclusive, ttl: 3 * SECOND, wait: SECOND, attach: true, name: None };
    for table in [TABLE, OTHER] {
        session.acquire(Table::new(table, 1), vec![at(9)], &terms).await.unwrap();
    }

    let others: Vec<_> = (1..=8).map(NodeId).filter(|node| *node != slow).collect();
    c.network.partition(&[slow], &[others, vec![c.gateway.host.node]].concat());
    let (renewed, ()) = tokio::join!(session.renew_all(), async {
        sleep(8 * SECOND).await;
        c.kill(slow);
    });
    assert_eq!(renewed.unwrap(), 2);

    // Nothing renews for it once it has its answer.
    sleep(4 * SECOND).await;
    assert_eq!(state(session.renew_all().await), SqlState::LEASE_LOST);
}

/// Lets what the gateway has sent into a cut link arrive. A detour may have replaced that connection, so each test
/// also sends the late copy itself.
async fn deliver_strays(c: &Cluster) {
    c.network.heal();
    sleep(SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_revocation_spares_the_next_lease() {
    let (c, table) = (start().await, Table::new(TABLE, 1));
    let (mut first, mut next) = (c.gateway.session("test"), c.gateway.session("test"));
    let terms = Terms { mode: Mode::Exclusive, ttl: 60 * SECOND, wait: SECOND, attach: true, name: None };
    // Whichever of the revocation's messages the cut catches.
    for cut_after in 0..12 {
        let tokens = first.acquire(table, vec![at(9)], &terms).await.unwrap();
        let (revoked, ()) = tokio::join!(first.revoke(TABLE, at(9)), async {
            sleep(cut_after * SECOND / 1000).await;
            c.network.partition(&[c.gateway.host.node], &[c.owner()]);
        });
        assert!(revoked.unwrap(), "a retry must still say that there was a lease");
        next.acquire(table, vec![at(9)], &terms).await.unwrap();
        deliver_strays(&c).await;
        c.ask(TABLE, 9, Revoke { tokens }).await.unwrap();
        assert_eq!(next.release_all().await.unwrap(), 1, "cut after {cut_after} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_what_a_try_gave_back_spares_its_later_leases() {
    let (c, table) = (start().await, Table::new(TABLE, 1));
    let (mut rival, mut trier) = (c.gateway.session("test"), c.gateway.session("test"));
    let locking = Locking::without_rows(Mode::Exclusive);
    // Whichever of the try's messages the cut catches.
    for cut_after in 0..16 {
        rival.lock(table, vec![at(1)], locking).await.unwrap();
        let (tried, ()) =
            tokio::join!(trier.lease_at_once(vec![(table, vec![key(1), key(2)])], locking.wait), async {
                sleep(cut_after * SECOND / 1000).await;
                c.network.partition(&[c.gateway.host.node], &[c.owner()]);
            });
        tried.unwrap();
        let granted_before = c.gateway.host.clock.now();
        let if_free = Locking { wait: lg_txn::Wait::Skip, ..locking };
        assert_eq!(rival.lock(table, vec![at(2)], if_free).await.unwrap().skipped, [], "it was given back");
        rival.rollback().await;
        trier.lock(table, vec![at(1), at(2)], locking).await.unwrap();
        deliver_strays(&c).await;
        let leases = c.ask(TABLE, 1, ListLeases { limit: 9 }).await.unwrap();
        let LeaseHolder::Txn(txn) = leases[0].holder else { panic!("{leases:?}") };
        c.ask(TABLE, 1, GiveBack { txn, granted_before }).await.unwrap();
        assert_eq!(trier.commit().await.map_err(|error| error.state), Ok(()), "cut after {cut_after} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_cancellation_does_not_fail_the_transactions_next_wait() {
    let (c, table) = (start().await, Table::new(TABLE, 1));
    let (mut holder, mut waiter) = (c.gateway.session("test"), c.gateway.session("test"));
    let locking = Locking::without_rows(Mode::Exclusive);
    holder.lock(table, vec![at(1)], locking).await.unwrap();
    let mut cancelled = Box::pin(waiter.lock(table, vec![at(1)], locking));
    assert!(waits(SECOND / 10, &mut cancelled).await);
    c.network.partition(&[c.gateway.host.node], &[c.owner()]);
    drop(cancelled);

    let (granted, ()) = tokio::join!(waiter.lock(table, vec![at(1)], locking), async {
        sleep(5 * SECOND / 2).await;
        deliver_strays(&c).await;
        let leases = c.ask(TABLE, 1, ListLeases { limit: 9 }).await.unwrap();
        let waiting = leases.into_iter().find(|lease| lease.token.is_none()).unwrap();
        let LeaseHolder::Txn(txn) = waiting.holder else { panic!("{waiting:?}") };
        c.ask(TABLE, 1, Unlock { txn, keep_leases: true }).await.unwrap();
        holder.rollback().await;
    });
    granted.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_renewal_does_not_wait_for_a_connection_that_has_lost_a_packet() {
    let c = start().await;
    let (gateway, owner, mut session) = (c.gateway.host.node, c.owner(), c.gateway.session("test"));
    let terms = Terms { mode: Mode::Exclusive, ttl: 5 * SECOND, wait: SECOND, attach: true, name: None };
    session.acquire(Table::new(TABLE, 1), vec![at(9)], &terms).await.unwrap();
    for (from, to) in [(gateway, owner), (owner, gateway)] {
        c.network.block(from, to);
        let started = Instant::now();
        assert_eq!(session.renew_all().await.unwrap(), 1);
        assert!(started.elapsed() < SECOND / 10);
        c.network.heal();
    }
}
