//! Renewals at an owner whose messages to its stores are late.

use std::time::Duration;

use lg_tablet::protocol::{LeaseRef, Renew, RenewSoon, Revoke};
use lg_txn::LeaseName;
use lg_types::cluster::Command;
use lg_types::{NodeId, Result, SqlState, Token};
use tokio::time::{sleep, timeout};

use crate::cluster::*;

const LATE: Duration = Duration::from_millis(40);

/// With a lease on row 90.
async fn with_slow_owner(is_finalized: bool) -> (Cluster, Token) {
    let c = Cluster::start().await;
    if is_finalized {
        c.finalize();
    }
    sleep(2 * SECOND).await;
    (1..=8).for_each(|store| c.network.set_distance(c.owner(), NodeId(store), LATE));
    for _ in 0..50 {
        c.get(TABLE, 1).await;
    }
    let token = c.acquire(90).await.unwrap().token;
    (c, token)
}

async fn renew(c: &Cluster, token: Token) -> Result<()> {
    c.gateway.session("test").renew(LeaseName::Keyed(TABLE, key(90), token)).await
}

#[tokio::test(start_paused = true)]
async fn after_finalize_the_gateway_confirms_and_the_term_starts_again() {
    begin_at_version_5();
    for is_finalized in [false, true] {
        let (c, token) = with_slow_owner(is_finalized).await;
        for _ in 0..50 {
            c.get(TABLE, 1).await;
        }
        assert_eq!(matches!(timeout(LATE, renew(&c, token)).await, Ok(Ok(()))), is_finalized);
        sleep(2 * SECOND).await;
        assert!(c.renew(90, token).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lease_that_has_ended_is_reported_so() {
    let (c, token) = with_slow_owner(true).await;
    c.ask(TABLE, 90, Revoke { tokens: vec![token] }).await.unwrap();
    assert_eq!(state(renew(&c, token).await), SqlState::LEASE_LOST);
}

#[tokio::test(start_paused = true)]
async fn the_word_of_an_owner_that_was_replaced_unawares_renews_nothing() {
    let (c, token) = with_slow_owner(true).await;
    let old = c.tablet(TABLE, 0);
    // The gateway has its map from the second.
    [old.owner.node, NodeId(98)].into_iter().for_each(|node| c.control.cut_off(node, true));
    let to = Some(NodeId(old.owner.node.0 % 8 + 1));
    c.control.command(Command::Reassign { table: TABLE, tablet: old.id, epoch: old.epoch, to });
    c.ask(TABLE, 90, Revoke { tokens: vec![token] }).await.unwrap();
    c.acquire(90).await.unwrap();

    let leases = vec![LeaseRef { key: key(90), token }];
    let soon = RenewSoon { renew: Renew { leases, role: "test".into() }, bearable: Some(LATE / 4) };
    let word = c.send(&old, soon).await.unwrap().unwrap();
    assert_eq!((word.live.len(), word.is_confirmed), (1, false));
    assert!(!matches!(timeout(5 * SECOND, renew(&c, token)).await, Ok(Ok(()))));
}
