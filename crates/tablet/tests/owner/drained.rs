//! The first rows of a range that begins with many empty tablets, as a drained queue does.

use lg_tablet::protocol::Wait;
use lg_txn::{Locking, Reading, Session};
use lg_types::cluster::Wish;
use lg_types::{Key, KeyRange, Mode};
use tokio::time::{Instant, sleep};

use crate::cluster::*;
use crate::ranges::SYSTEM;

const TABLETS: i64 = 200;

/// Each tablet has ten keys. Only 995 and 1005 have rows.
async fn mostly_empty() -> Cluster {
    let c = Cluster::start().await;
    for id in [995, 1005] {
        c.load(id..id + 1, 0).await;
    }
    let cuts = (1..TABLETS).map(|nth| key(10 * nth)).collect();
    c.control.wish(c.owner(), Wish::Cut(c.tablet(TABLE, 0).id, cuts));
    sleep(5 * SECOND).await;
    assert_eq!(c.tablets().len(), TABLETS as usize);
    c
}

async fn first(session: &mut Session, limit: usize, reverse: bool) -> Vec<Key> {
    let reading = Reading { reverse, limit: Some(limit), ..Reading::default() };
    let all = vec![lg_types::Span::Range(KeyRange::default())];
    let rows = session.scan(SYSTEM, all, reading).await.unwrap().all().await.unwrap();
    rows.into_iter().map(|(key, _)| key).collect()
}

#[tokio::test(start_paused = true)]
async fn empty_tablets_are_not_asked_in_turn() {
    let (c, one_way) = (mostly_empty().await, SECOND / 200);
    c.network.set_delay(one_way, one_way);
    for (reverse, id) in [(false, 995), (true, 1005)] {
        let began = Instant::now();
        assert_eq!(first(&mut c.gateway.session("test"), 1, reverse).await, [key(id)]);
        // Each of 100 would take a round trip to its owner, and at least one from there to its stores.
        assert!(began.elapsed() < 100 * 2 * one_way, "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_finds_its_own_writes_among_empty_tablets() {
    let c = mostly_empty().await;
    let mut session = c.gateway.session("test");
    for (id, is_kept) in [(300, true), (419, true), (995, false), (1700, true)] {
        session.lock_key(SYSTEM, &key(id), Locking::new(Mode::Exclusive, Wait::Forever)).await.unwrap();
        session.write(TABLE, key(id), is_kept.then(|| row(id, 0))).unwrap();
    }
    for limit in 1..=5 {
        let all = [300, 419, 1005, 1700].map(key);
        assert_eq!(first(&mut session, limit, false).await, Vec::from_iter(all.iter().take(limit).cloned()));
        assert_eq!(first(&mut session, limit, true).await, Vec::from_iter(all.into_iter().rev().take(limit)));
    }
}
