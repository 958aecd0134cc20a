//! Renewals while a tablet moves, splits or merges. Stalled disks keep each change from ending.

use std::time::Duration;

use lg_tablet::protocol::{LeaseRef, Renew, Revoke};
use lg_txn::{LeaseName, Session};
use lg_types::cluster::{Command, Wish};
use lg_types::{NodeId, Token};
use tokio::time::{sleep, timeout};

use crate::cluster::*;

const SOON: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
enum Change {
    Move,
    Split,
    Merge,
}

fn other_node(c: &Cluster) -> NodeId {
    NodeId(c.owner().0 % 8 + 1)
}

/// Leases on rows 90 and 91 with a second left of their three, in a tablet that has stopped for `change`.
async fn stopped_for(change: Change) -> (Cluster, Token, Token) {
    let c = Cluster::start().await;
    if let Change::Merge = change {
        c.control.wish(c.owner(), Wish::Cut(c.tablet(TABLE, 0).id, vec![key(50)]));
        sleep(SECOND).await;
        assert_eq!(c.tablets().len(), 2);
    }
    let (renewed, left) = (c.acquire(90).await.unwrap().token, c.acquire(91).await.unwrap().token);
    sleep(2 * SECOND).await;
    c.stall_disks(true);
    let ids = Vec::from_iter(c.tablets().iter().map(|tablet| tablet.id));
    match change {
        Change::Move => c.control.request_move(ids[0], other_node(&c)),
        Change::Split => c.control.wish(c.owner(), Wish::Cut(ids[0], vec![key(50)])),
        Change::Merge => c.control.wish(c.owner(), Wish::Join(ids)),
    }
    sleep(SOON).await;
    assert!(waits(SOON, c.ask(TABLE, 90, read(90, None))).await, "{change:?} has not begun");
    (c, renewed, left)
}

async fn renew_soon(session: &mut Session, token: Token) {
    let renewal = session.renew(LeaseName::Keyed(TABLE, key(90), token));
    timeout(SOON, renewal).await.expect("the renewal waited").unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_lease_that_is_renewed_during_a_change_gets_its_term_and_no_other_does() {
    for change in [Change::Move, Change::Split, Change::Merge] {
        let (c, renewed, left) = stopped_for(change).await;
        renew_soon(&mut c.gateway.session("test"), renewed).await;
        c.stall_disks(false);
        sleep(2 * SECOND).await;
        assert_eq!((c.renew(90, renewed).await, c.renew(91, left).await), (true, false), "{change:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_owner_renews_while_the_next_opens_and_its_death_shortens_no_term() {
    let (c, renewed, _) = stopped_for(Change::Move).await;
    let (old, new) = (c.owner(), other_node(&c));
    c.control.cut_off(new, true);
    c.stall_disks(false);
    sleep(2 * SOON).await;
    assert_eq!((c.owner(), c.tablet(TABLE, 0).is_open()), (new, false));
    renew_soon(&mut c.gateway.session("test"), renewed).await;
    c.kill(old);
    c.control.cut_off(new, false);
    sleep(SECOND * 29 / 10).await;
    assert!(c.renew(90, renewed).await);
}

#[tokio::test(start_paused = true)]
async fn a_stopped_owner_that_was_replaced_unawares_renews_nothing() {
    let (c, token, _) = stopped_for(Change::Move).await;
    let old = c.tablet(TABLE, 0);
    c.control.cut_off(old.owner.node, true);
    c.stall_disks(false);
    let to = Some(other_node(&c));
    c.control.command(Command::Reassign { table: TABLE, tablet: old.id, epoch: old.epoch, to });
    c.ask(TABLE, 90, Revoke { tokens: vec![token] }).await.unwrap();
    c.acquire(90).await.unwrap();

    let renew = Renew { leases: vec![LeaseRef { key: key(90), token }], role: "test".into() };
    assert!(!matches!(timeout(5 * SECOND, c.send(&old, renew)).await, Ok(Some(_))));
}
