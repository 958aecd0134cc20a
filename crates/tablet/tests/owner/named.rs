//! Tries of one acquire with a name get the same live leases, however they overlap.

use std::time::Duration;

use lg_tablet::protocol::{LeaseHolder, ListLeases, Unlock};
use lg_txn::{LeaseName, Terms};
use lg_types::{Mode, SqlState};
use tokio::time::sleep;

use crate::cluster::*;
use crate::ranges::{SYSTEM, holder_of_half, terms, two_tablets};

fn named() -> Terms {
    Terms { name: Some("job".into()), ..terms() }
}

#[tokio::test(start_paused = true)]
async fn overlapping_tries_get_the_same_live_leases() {
    let c = two_tablets().await;
    for spans in [vec![between(10, 90)], vec![at(10), at(20), at(80)]] {
        for mode in [Mode::Exclusive, Mode::Shared] {
            for wait in [Duration::ZERO, SECOND] {
                for lag in (0..40).map(Duration::from_millis) {
                    let (mut first, mut retry) = (c.gateway.session("test"), c.gateway.session("test"));
                    let (terms, case) = (Terms { mode, wait, ..named() }, (&spans, mode, wait, lag));
                    let (one, two) = tokio::join!(first.acquire(SYSTEM, spans.clone(), &terms), async {
                        sleep(lag).await;
                        retry.acquire(SYSTEM, spans.clone(), &terms).await
                    });
                    assert!(one.is_ok() && one == two, "{one:?} and {two:?} for {case:?}");
                    assert!(retry.get(SYSTEM, key(10)).await.is_ok(), "{case:?}");
                    assert_eq!(first.release_all().await, Ok(spans.len() as u64), "{case:?}");
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_retry_in_line_gets_what_the_first_try_is_granted() {
    let c = two_tablets().await;
    for spans in [vec![between(10, 90)], vec![at(10), at(80)]] {
        for (mode, taken) in
            [Mode::Exclusive, Mode::Shared].into_iter().flat_map(|mode| [(mode, 10), (mode, 80)])
        {
            let [mut rival, mut first, mut retry] = [(); 3].map(|()| c.gateway.session("test"));
            rival.acquire(SYSTEM, vec![at(taken)], &terms()).await.unwrap();
            let terms = Terms { mode, wait: 5 * SECOND, ..named() };
            let (one, two, _) = tokio::join!(
                first.acquire(SYSTEM, spans.clone(), &terms),
                retry.acquire(SYSTEM, spans.clone(), &terms),
                async {
                    sleep(SECOND).await;
                    rival.release_all().await.unwrap()
                }
            );
            assert_eq!(one.unwrap(), two.unwrap());
            assert_eq!(first.release_all().await, Ok(spans.len() as u64));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_retry_replaces_half_a_shared_range() {
    let (c, terms) = (two_tablets().await, Terms { mode: Mode::Shared, ..named() });
    let (mut holder, token) = holder_of_half(&c, &terms).await;
    assert!(holder.acquire(SYSTEM, vec![between(10, 90)], &terms).await.unwrap()[0] > token);
    assert_eq!(holder.renew_all().await, Ok(1));
}

/// A retry may have been handed it already.
#[tokio::test(start_paused = true)]
async fn a_batch_that_fails_keeps_what_it_was_granted() {
    let c = two_tablets().await;
    let [mut rival, mut first] = [(); 2].map(|()| c.gateway.session("test"));
    rival.acquire(SYSTEM, vec![at(80)], &terms()).await.unwrap();
    let terms = Terms { wait: 5 * SECOND, ..named() };
    let (answer, _) = tokio::join!(first.acquire(SYSTEM, vec![at(10), at(80)], &terms), async {
        sleep(SECOND).await;
        let listed = c.ask(TABLE, 10, ListLeases { limit: 10 }).await.unwrap();
        let LeaseHolder::Txn(txn) = listed[0].holder else { panic!("it is still waiting") };
        c.ask(TABLE, 10, Unlock { txn, keep_leases: false }).await.unwrap();
        rival.release_all().await.unwrap()
    });
    assert_eq!(state(answer), SqlState::SERIALIZATION_FAILURE);
    let kept = c.ask(TABLE, 80, ListLeases { limit: 10 }).await.unwrap();
    let kept = kept.first().and_then(|lease| lease.token).expect("it was given back");
    assert_eq!(first.acquire(SYSTEM, vec![at(10), at(80)], &terms).await.unwrap()[1], kept);
    first.renew(LeaseName::Token(kept)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_name_takes_nothing_from_the_terms_of_a_large_batch() {
    let mut left = Vec::new();
    for terms in [terms(), named()] {
        let (c, terms) = (Cluster::start().await, Terms { ttl: SECOND, ..terms });
        c.finalize();
        c.gateway.session("test").acquire(SYSTEM, (0..20_000).map(at).collect(), &terms).await.unwrap();
        let listed = c.ask(TABLE, 0, ListLeases { limit: 100_000 }).await.unwrap();
        left.push(listed.iter().map(|lease| lease.expires_in.unwrap()).min().unwrap());
    }
    assert!(left[1] + SECOND / 50 > left[0], "{left:?}");
}
