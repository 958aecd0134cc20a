//! A table lock, through changes of owner and late requests.

use lg_tablet::Config;
use lg_tablet::protocol::{AwaitTurn, Lock, Unlock, Wait};
use lg_txn::{Session, Table};
use lg_types::{KeyRange, Mode, NodeId, Span, SqlState, Timestamp};
use tokio::time::{sleep, timeout};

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

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_its_wait_leaves_it_granted() {
    let c = Cluster::start().await;
    let whole =
        Lock { spans: vec![Span::Range(KeyRange::default())], began: Some(Timestamp(1)), ..lock(c.txn(), 1) };
    let turn = AwaitTurn { lock: whole.clone(), keeps_place: true };
    let can_pass = async || {
        let txn = c.txn();
        let passing = Lock { wait: Wait::Skip, max_spans: 1, passes_table_locks: true, ..lock(txn, 1) };
        let grant = c.ask(TABLE, 1, passing).await.unwrap();
        c.ask(TABLE, 1, Unlock { txn, keep_leases: false }).await.unwrap();
        grant.skipped.is_empty()
    };
    c.ask(TABLE, 1, turn.clone()).await.unwrap();
    assert!(can_pass().await);
    c.ask(TABLE, 1, whole).await.unwrap();
    c.ask(TABLE, 1, turn).await.unwrap();
    assert!(!can_pass().await);
}

#[tokio::test(start_paused = true)]
async fn one_that_a_merge_overtakes_is_whole_or_lost() {
    for millis in 0.. {
        let c = Cluster::with(Config::default()).await;
        cut(&c, &[50]).await;
        sleep(SECOND).await;
        c.network.set_delay(SECOND / 1000, SECOND / 1000);
        let mut session = c.gateway.session("test");
        {
            let mut locking =
                std::pin::pin!(session.lock_whole(Table::system(TABLE), Mode::Exclusive, Wait::Forever));
            if timeout(millis * SECOND / 1000, &mut locking).await.is_ok() {
                return;
            }
            (1..=8).for_each(|node| c.network.block(c.gateway.host.node, NodeId(node)));
            let merge = async {
                merge_all(&c, 2 * SECOND).await;
                c.network.heal();
            };
            tokio::join!(locking, merge).0.unwrap();
        }
        session.set_layout(TABLE, layout(2));
        if let Err(error) = session.commit().await {
            assert_eq!(error.state, SqlState::SERIALIZATION_FAILURE, "after {millis} ms: {error}");
        }
    }
}
