//! Whoever comes to own a tablet knows when its last table lock ended.

use lg_tablet::Config;
use lg_tablet::protocol::Lock;
use lg_tablet::protocol::Wait;
use lg_txn::{Session, Table};
use lg_types::{Mode, Timestamp};
use tokio::time::sleep;

use crate::cluster::*;
use crate::inheritance::{Change, undergo};
use crate::spreading::{cut, merge_all};

async fn lock_table(c: &Cluster) -> Session {
    let mut session = c.gateway.session("test");
    session.lock_whole(Table::new(TABLE, 1), Mode::Exclusive, Wait::Forever).await.unwrap();
    session.note_table_lock(TABLE);
    session
}

async fn last_seen(c: &Cluster) -> Option<Timestamp> {
    let grant = c.ask(TABLE, 1, Lock { spans: Vec::new(), ..lock(c.txn(), 1) }).await.unwrap();
    grant.has_seen_table_lock.then_some(grant.table_unlocked)
}

#[tokio::test(start_paused = true)]
async fn its_end_outlasts_a_merge_a_trimmed_log_and_takeovers() {
    let c = Cluster::with(Config { flush_bytes: 8 << 10, ..Config::default() }).await;
    c.finalize();
    cut(&c, &[50]).await;
    assert_eq!((c.tablets().len(), last_seen(&c).await), (2, None));
    lock_table(&c).await.commit().await.unwrap();
    merge_all(&c, 30 * SECOND).await;
    let ended = last_seen(&c).await;
    assert!(c.tablets().len() == 1 && ended.is_some());
    c.load(0..2000, 0).await;
    sleep(5 * SECOND).await;
    for _ in 0..2 {
        undergo(&c, Change::Takeover).await;
        assert_eq!(last_seen(&c).await, ended);
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_was_announced_ends_with_its_owner() {
    let c = Cluster::start().await;
    c.finalize();
    let mut holder = lock_table(&c).await;
    holder.announce_table_locks(&[]).await.unwrap();
    let held = c.gateway.host.clock.now();
    undergo(&c, Change::Takeover).await;
    assert!(last_seen(&c).await > Some(held));
}
