//! What owners hold for clients counts against the budget. That is the whole process's, so this is one test.

#[allow(dead_code)]
#[path = "owner/cluster.rs"]
mod cluster;

use cluster::*;
use lg_tablet::protocol::*;
use lg_txn::{Claims, Rivals, Table};
use lg_types::cluster::Wish;
use lg_types::{NodeId, SqlState};
use lg_value::{Row, Value};
use tokio::time::sleep;

const BUDGET: usize = 16 << 20;

#[tokio::test(start_paused = true)]
async fn leases_and_arriving_commits_stay_within_the_budget() {
    let c = Cluster::start().await;
    lg_memory::set_budget(BUDGET);
    explicit_leases(&c).await;
    transaction_leases(&c).await;
    arriving_commits(&c).await;
    two_prepares_at_a_merged_tablet(&c).await;
}

/// How many steps succeed before one is refused.
async fn until_refused<T: std::fmt::Debug>(step: impl AsyncFn(i64) -> lg_types::Result<T>) -> i64 {
    for number in 0..500 {
        if let Err(error) = step(number).await {
            assert_eq!(error.state, SqlState::OUT_OF_MEMORY, "{error}");
            assert!((BUDGET / 2..BUDGET).contains(&lg_memory::usage().held));
            return number;
        }
    }
    panic!("nothing was refused");
}

async fn explicit_leases(c: &Cluster) {
    let batch = async |first: i64, count: i64| {
        let spans = (first..first + count).map(|id| (at(id), None)).collect();
        c.ask(TABLE, first, Acquire { spans, ttl: 60 * SECOND, ..c.acquiring(at(first)) }).await
    };
    let kept = batch(-1, 1).await.unwrap()[0];
    until_refused(async |number| batch(1000 * number, 1000).await).await;
    assert!(until_refused(async |number| batch(1_000_000 + 16 * number, 16).await).await > 0);
    assert!(c.renew(-1, kept).await);
    c.load(-3..-1, 1).await;
    sleep(70 * SECOND).await;
    assert!(lg_memory::usage().held < BUDGET / 100);
}

async fn transaction_leases(c: &Cluster) {
    let txn = c.txn();
    let batch = async |number: i64| {
        let spans = (0..1000).map(|id| at(1000 * number + id)).collect();
        c.ask(TABLE, 0, Lock { spans, max_spans: u32::MAX, ..lock(txn, 0) }).await
    };
    until_refused(batch).await;
    c.load(-3..-1, 2).await;
    c.ask(TABLE, 0, Unlock { txn, keep_leases: false }).await.unwrap();
    sleep(SECOND).await;
}

async fn arriving_commits(c: &Cluster) {
    let write = async |id, bytes| {
        let mut session = c.gateway.session("test");
        let locking = lg_txn::Locking::without_rows(lg_types::Mode::Exclusive);
        session.lock(lg_txn::Table::system(TABLE), vec![at(id)], locking).await?;
        let row = Row::encode(&[Value::Int(id), Value::Text("x".repeat(bytes))]);
        session.write(TABLE, key(id), Some(row))?;
        session.commit().await
    };
    assert_eq!(state(write(1, BUDGET / 2).await), SqlState::OUT_OF_MEMORY);
    assert_eq!(c.get(TABLE, 1).await, None);
    let has_arrived = async {
        while lg_memory::usage().held < BUDGET / 2 {
            sleep(SECOND / 1000).await;
        }
        // A read waits for a write that has been admitted, and then sees it.
        c.get(TABLE, 1).await.is_some()
    };
    let (written, has_arrived) = tokio::join!(write(1, BUDGET / 5), has_arrived);
    written.unwrap();
    assert!(!has_arrived, "it was charged only once it was whole");
}

/// Each has the whole share, and there is room for one. That one commits it, so the other's refusal is no failure.
async fn two_prepares_at_a_merged_tablet(c: &Cluster) {
    let parts = || {
        let mut ids = [10, 90].map(|id| c.tablet(OTHER, id).id).to_vec();
        ids.dedup();
        ids
    };
    let owner = c.tablet(OTHER, 0).owner.node;
    c.control.wish(owner, Wish::Cut(parts()[0], vec![key(50)]));
    sleep(SECOND).await;
    assert_eq!(parts().len(), 2);
    let (mut session, keys) = (c.gateway.session("test"), vec![(key(10), true), (key(90), true)]);
    let claims = Claims { table: Table::new(OTHER, 1), rivals: Rivals::BehindRows, keys };
    session.claim(vec![claims], Wait::Forever, |_| true).await.unwrap();
    for id in [10, 90] {
        let row = Row::encode(&[Value::Int(id), Value::Int(1), Value::Text("x".repeat(BUDGET / 11))]);
        session.write(OTHER, key(id), Some(row)).unwrap();
    }
    // The gateway's map lags, so both old tablets say that they did nothing.
    c.control.cut_off(NodeId(98), true);
    c.control.wish(owner, Wish::Join(parts()));
    sleep(SECOND).await;
    let (committed, ()) = tokio::join!(session.commit(), async {
        sleep(SECOND * 3 / 2).await;
        // An unused tablet would first have to save a ceiling, and the gateway's end would cancel the prepare meanwhile.
        c.lock(OTHER, c.txn(), 0).await.unwrap();
        c.control.cut_off(NodeId(98), false);
    });
    assert_eq!((parts().len(), state(committed)), (1, SqlState::OUTCOME_UNKNOWN));
    assert_eq!(c.get(OTHER, 90).await, Some(1));
}
