//! What a lease call says while its tablet can save nothing is still true once it can.

use lg_txn::{LeaseName, Terms};
use lg_types::{NodeId, SqlState};
use tokio::time::sleep;

use crate::cluster::*;
use crate::ranges::{SYSTEM, leases_at, terms};

fn for_a_day() -> Terms {
    Terms { ttl: 86_400 * SECOND, ..terms() }
}

#[tokio::test(start_paused = true)]
async fn lease_calls_that_may_yet_be_saved_say_so() {
    let c = Cluster::start().await;
    let [mut holder, mut user] = [(); 2].map(|()| c.gateway.session("test"));
    let tokens = holder.acquire(SYSTEM, vec![at(1), at(2)], &for_a_day()).await.unwrap();
    c.stall_disks(true);
    let (released, used) =
        tokio::join!(holder.release(LeaseName::Token(tokens[0])), user.use_lease(TABLE, key(2), tokens[1]));
    assert_eq!([state(released), state(used)], [SqlState::OUTCOME_UNKNOWN; 2]);
}

#[tokio::test(start_paused = true)]
async fn an_acquire_that_fails_in_a_long_outage_is_given_back() {
    for spans in [vec![at(1)], vec![between(1, 5)]] {
        let c = Cluster::start().await;
        let mut holder = c.gateway.session("test");
        // A tablet that is in use grants without first saving a ceiling.
        holder.acquire(SYSTEM, vec![at(9)], &for_a_day()).await.unwrap();
        c.stall_disks(true);
        holder.acquire(SYSTEM, spans, &for_a_day()).await.unwrap_err();
        sleep(600 * SECOND).await;
        c.stall_disks(false);
        sleep(30 * SECOND).await;
        assert_eq!(leases_at(&c, 1).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_fails_while_cut_off_gives_its_lease_back_later() {
    let c = Cluster::start().await;
    let mut holder = c.gateway.session("test");
    holder.leases.note_acquire(TABLE, &[at(1)]);
    holder.acquire(SYSTEM, vec![at(1)], &for_a_day()).await.unwrap();
    let (own, all) = (c.gateway.host.node, Vec::from_iter((1..=8).map(NodeId)));
    c.network.partition(&[own], &all);
    all.iter().for_each(|&node| c.network.break_connection(own, node));
    sleep(SECOND).await;
    holder.statement_failed().await;
    sleep(600 * SECOND).await;
    c.network.heal();
    sleep(30 * SECOND).await;
    assert_eq!(leases_at(&c, 1).await, 0);
}
