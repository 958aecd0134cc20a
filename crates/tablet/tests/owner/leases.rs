//! One healthy owner: who may write, and when.

use futures::future::join_all;
use lg_tablet::protocol::*;
use lg_txn::{Locking, Table};
use lg_types::{Mode, RequestId, SqlState, Timestamp};
use lg_value::{Change, Layout, Value};
use tokio::time::{Instant, sleep};

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn a_paused_transaction_is_fenced_even_if_it_locks_again() {
    let c = Cluster::start().await;
    let (slow, next) = (c.txn(), c.txn());
    let (stale, _) = c.lock(TABLE, slow, 1).await.unwrap();
    sleep(SECOND).await;
    let (hold, _) = c.lock(TABLE, next, 1).await.unwrap();
    assert!(hold.token > stale.token);
    c.ask(TABLE, 1, c.commit(next, &hold, 1, 34)).await.unwrap();
    c.lock(TABLE, slow, 1).await.unwrap();
    assert_eq!(state(c.ask(TABLE, 1, c.commit(slow, &stale, 1, 33)).await), SqlState::SERIALIZATION_FAILURE);
    assert_eq!(c.get(TABLE, 1).await, Some(34));
}

/// The token check alone would let 33's write land after 34 has read.
#[tokio::test(start_paused = true)]
async fn a_write_in_flight_settles_before_the_next_holder_reads() {
    let c = Cluster::start().await;
    let hold = c.acquire(1).await.unwrap();
    c.stall_disks(true);
    let (written, revoked, next, ()) = tokio::join!(
        c.write_under(&hold, 1, 33),
        c.ask(TABLE, 1, Revoke { tokens: vec![hold.token] }),
        c.lock(TABLE, c.txn(), 1),
        async {
            sleep(SECOND / 4).await;
            assert_eq!(c.get(TABLE, 1).await, None, "no one sees a write before it is saved");
            c.stall_disks(false);
        }
    );
    assert_eq!((written.is_ok(), revoked.is_ok(), next.unwrap().1), (true, true, Some(33)));
    assert_eq!(state(c.write_under(&hold, 1, 0).await), SqlState::LEASE_LOST);
}

#[tokio::test(start_paused = true)]
async fn an_explicit_lease_lasts_while_renewed_and_is_lost_even_if_no_one_wants_it() {
    let c = Cluster::start().await;
    let hold = c.acquire(1).await.unwrap();
    for value in 0..3 {
        assert_eq!(state(c.acquire(1).await), SqlState::LOCK_NOT_AVAILABLE);
        assert!(c.renew(1, hold.token).await);
        c.write_under(&hold, 1, value).await.unwrap();
    }
    sleep(3 * SECOND).await;
    assert_eq!(state(c.write_under(&hold, 1, 9).await), SqlState::LEASE_LOST);
    assert!(!c.renew(1, hold.token).await);
    assert_eq!(c.get(TABLE, 1).await, Some(2));
}

#[tokio::test(start_paused = true)]
async fn only_the_latest_user_and_the_right_role_may_act_under_a_lease() {
    let c = Cluster::start().await;
    let first = c.acquire(1).await.unwrap();
    let take = |role: &str| Use {
        once: c.once(),
        lease: LeaseRef { key: key(1), token: first.token },
        role: role.into(),
    };
    assert_eq!(state(c.ask(TABLE, 1, take("thief")).await), SqlState::INSUFFICIENT_PRIVILEGE);
    let take = take("test");
    let second = Hold { user: Some(take.once.id), ..first.clone() };
    c.ask(TABLE, 1, take).await.unwrap();
    c.kill(c.owner());
    assert_eq!(state(c.write_under(&first, 1, 1).await), SqlState::LEASE_LOST);
    c.write_under(&second, 1, 2).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_late_release_spares_a_lease_that_has_a_new_user() {
    let c = Cluster::start().await;
    for (id, is_taken_up) in [(1, false), (2, true)] {
        let token = c.acquire(id).await.unwrap().token;
        let (lease, due_since) = (LeaseRef { key: key(id), token }, Some(c.now()));
        if is_taken_up {
            c.ask(TABLE, id, Use { once: c.once(), lease: lease.clone(), role: "test".into() })
                .await
                .unwrap();
        }
        let late = lg_tablet::protocol::Release {
            once: c.once(),
            leases: vec![lease],
            role: "test".into(),
            due_since,
        };
        c.ask(TABLE, id, late).await.unwrap();
        assert_eq!(c.renew(id, token).await, is_taken_up);
    }
}

#[tokio::test(start_paused = true)]
async fn a_use_that_arrives_late_leaves_the_lease_to_its_later_user() {
    let c = Cluster::start().await;
    let first = c.acquire(1).await.unwrap();
    let lease = LeaseRef { key: key(1), token: first.token };
    let take = |once| Use { once, lease: lease.clone(), role: "test".into() };
    let late = c.once();
    let retry = lg_tablet::protocol::Once { id: c.once().id, ..late };
    c.ask(TABLE, 1, take(retry)).await.unwrap();
    assert_eq!(state(c.ask(TABLE, 1, take(late)).await), SqlState::CONTENDED);
    c.write_under(&Hold { user: Some(retry.id), ..first }, 1, 2).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn tries_under_one_name_share_a_lease_even_from_the_queue() {
    let c = Cluster::start().await;
    let blocker = c.txn();
    c.lock(TABLE, blocker, 1).await.unwrap();
    let named = || c.ask(TABLE, 1, Acquire { name: Some("job-7".into()), ..c.acquiring(at(1)) });
    let unlock = async {
        sleep(SECOND).await;
        c.ask(TABLE, 1, Unlock { txn: blocker, keep_leases: false }).await
    };
    let (first, second, _) = tokio::join!(named(), named(), unlock);
    assert_eq!(first.as_ref().unwrap(), &second.unwrap());
    assert_eq!(first.unwrap(), named().await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_fails_leaves_nothing_held() {
    let c = Cluster::start().await;
    c.acquire(2).await.unwrap();
    let batch = Acquire { spans: vec![(at(1), None), (at(2), None)], ..c.acquiring(at(1)) };
    assert_eq!(state(c.ask(TABLE, 1, batch).await), SqlState::LOCK_NOT_AVAILABLE);
    let listed = c.ask(TABLE, 1, ListLeases { limit: 10 }).await.unwrap();
    assert_eq!(listed.iter().map(|lease| &lease.span).collect::<Vec<_>>(), [&at(2)]);
}

#[tokio::test(start_paused = true)]
async fn shared_and_missing_leases_do_not_write() {
    let c = Cluster::start().await;
    let shared = Acquire { mode: Mode::Shared, ..c.acquiring(at(1)) };
    let user = Some(shared.once.id);
    let hold = Hold { span: at(1), token: c.ask(TABLE, 1, shared).await.unwrap()[0], user };
    assert_eq!(state(c.write_under(&hold, 1, 1).await), SqlState::NOT_IN_PREREQUISITE_STATE);

    c.define(TABLE, Layout { require_lease: true, ..layout(2) }).await;
    let txn = c.txn();
    let (hold, _) = c.lock(TABLE, txn, 2).await.unwrap();
    assert_eq!(state(c.ask(TABLE, 2, c.commit(txn, &hold, 2, 1)).await), SqlState::NOT_IN_PREREQUISITE_STATE);
    c.write_under(&c.acquire(2).await.unwrap(), 2, 1).await.unwrap();
    assert_eq!(
        state(c.gateway.session("test").get(Table::new(TABLE, 1), key(2)).await),
        SqlState::STALE_PLAN
    );
}

fn add(c: &Cluster, amount: i64) -> Apply {
    Apply {
        once: c.once(),
        key: key(1),
        under: None,
        wait: Wait::Forever,
        change: Change::add(1, amount),
        relies_since: None,
    }
}

#[tokio::test(start_paused = true)]
async fn statements_on_a_hot_key_share_their_fsyncs_and_fail_alone() {
    let c = Cluster::start().await;
    c.load(1..2, 0).await;
    let started = Instant::now();
    let amounts = (0..2000).map(|n| if n == 700 { i64::MAX } else { 1 });
    let mut answers = join_all(amounts.map(|amount| c.ask(TABLE, 1, add(&c, amount)))).await;
    assert!(started.elapsed() < SECOND / 10, "one round trip each would take seconds");
    assert_eq!(state(answers.remove(700)), SqlState::NUMERIC_OUT_OF_RANGE);
    assert!((1..).zip(answers).all(|(n, answer)| answer.unwrap().returned == [Value::Int(n)]));
    c.kill(c.owner());
    assert_eq!(c.get(TABLE, 1).await, Some(1999));
}

#[tokio::test(start_paused = true)]
async fn a_request_applies_once_however_often_and_wherever_it_is_sent() {
    let c = Cluster::start().await;
    c.load(1..2, 0).await;
    let request = add(&c, 5);
    let send = || async { c.ask(TABLE, 1, request.clone()).await.map(|applied| applied.returned) };
    assert_eq!(tokio::join!(send(), send()), (Ok(vec![Value::Int(5)]), Ok(vec![Value::Int(5)])));
    c.kill(c.owner());
    assert_eq!(send().await, Ok(vec![Value::Int(5)]));

    let mut later = add(&c, 1);
    later.once.settled_below = RequestId(Timestamp(request.once.id.0.0 + 1));
    c.ask(TABLE, 1, later).await.unwrap();
    assert_eq!(state(send().await), SqlState::OUTCOME_UNKNOWN);
    assert_eq!(c.get(TABLE, 1).await, Some(6));
}

#[tokio::test(start_paused = true)]
async fn a_silent_gateways_outcomes_are_forgotten_but_never_applied_again() {
    let c = Cluster::start().await;
    c.load(1..2, 0).await;
    let request = add(&c, 5);
    c.ask(TABLE, 1, request.clone()).await.unwrap();
    sleep(610 * SECOND).await;
    assert_eq!(state(c.ask(TABLE, 1, request).await), SqlState::OUTCOME_UNKNOWN);
    assert_eq!(c.get(TABLE, 1).await, Some(5));
}

#[tokio::test(start_paused = true)]
async fn a_waiter_whose_gateway_fell_silent_is_not_granted() {
    let c = Cluster::start().await;
    c.ask(TABLE, 1, Acquire { ttl: 5 * SECOND, ..c.acquiring(at(1)) }).await.unwrap();
    assert_eq!(state(c.lock(TABLE, c.txn(), 1).await), SqlState::SERIALIZATION_FAILURE);
}

#[tokio::test(start_paused = true)]
async fn time_in_which_the_owner_cannot_serve_is_not_charged_to_leases() {
    let c = Cluster::start().await;
    let hold = c.acquire(1).await.unwrap();
    c.stall_disks(true);
    assert!(waits(10 * SECOND, c.acquire(2)).await, "a grant is saved before it is answered");
    c.stall_disks(false);
    sleep(SECOND).await;
    assert!(c.renew(1, hold.token).await);

    // The whole process stops for eight seconds.
    tokio::time::advance(8 * SECOND).await;
    sleep(SECOND).await;
    assert!(c.renew(1, hold.token).await);
}

/// It is checked and applied in slices, and fenced by ranges that must leave others' leases alone.
#[tokio::test(start_paused = true)]
async fn a_large_commit_appears_at_once_and_fences_no_one_between_its_keys() {
    let c = Cluster::start().await;
    let (explicit, txn, epoch) = (c.acquire(1001).await.unwrap(), c.txn(), c.tablet(TABLE, 0).epoch);
    let (held, _) = c.lock(TABLE, txn, 2001).await.unwrap();
    let (mut session, even) = (c.gateway.session("test"), (0..40_000).step_by(2));
    let locking = Locking::without_rows(Mode::Exclusive);
    session.lock(Table::system(TABLE), even.clone().map(at).collect(), locking).await.unwrap();
    even.for_each(|id| session.write(TABLE, key(id), Some(row(id, 1))).unwrap());
    let watch = async {
        let ends = Read { spans: vec![at(0), at(39_998)], ..read(0, None) };
        loop {
            match c.ask(TABLE, 0, ends.clone()).await.unwrap().rows.len() {
                0 => {}
                count => return count,
            }
        }
    };
    assert_eq!(tokio::join!(session.commit(), watch), (Ok(()), 2));
    c.write_under(&explicit, 1001, 1).await.unwrap();
    c.ask(TABLE, 0, c.commit(txn, &held, 2001, 1)).await.unwrap();
    c.load(3..4, 1).await;
    assert_eq!(c.tablet(TABLE, 0).epoch, epoch, "a store refused a token");
}
