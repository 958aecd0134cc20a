//! Once a transaction has ended, in whatever way, nobody finds its rows held, and its client knows its fate.

use std::time::Duration;

use lg_tablet::protocol::*;
use lg_txn::{Locking, Session, Table};
use lg_types::Mode::{Exclusive, Shared};
use lg_types::{KeyRange, Result, Span, SqlState, TableId};
use lg_value::{Value, key};
use tokio::time::{Instant, sleep};

use crate::cluster::*;

const AT_ONCE: Wait = Wait::For(Duration::ZERO);

async fn take(session: &mut Session, table: TableId, ids: &[i64]) -> Result<()> {
    let spans = ids.iter().copied().map(at).collect();
    session.lock(Table::system(table), spans, Locking::new(Exclusive, AT_ONCE)).await.map(drop)
}

async fn holding(c: &Cluster, table: TableId, id: i64) -> Session {
    let mut session = c.gateway.session("test");
    take(&mut session, table, &[id]).await.unwrap();
    session
}

/// Its request is on its way before any task that has yet to run.
async fn is_free(c: &Cluster, id: i64) -> bool {
    let txn = c.txn();
    let granted = c.ask(TABLE, id, Lock { wait: AT_ONCE, ..lock(txn, id) }).await.is_ok();
    c.ask(TABLE, id, Unlock { txn, keep_leases: false }).await.unwrap();
    granted
}

#[tokio::test(start_paused = true)]
async fn a_rollback_and_a_lone_statement_return_with_their_rows_free() {
    let c = Cluster::start().await;
    holding(&c, TABLE, 1).await.rollback().await;
    assert!(is_free(&c, 1).await);
    holding(&c, TABLE, 1).await.commit_statement().await.unwrap();
    assert!(is_free(&c, 1).await);
}

#[tokio::test(start_paused = true)]
async fn what_a_failed_statement_took_counts_as_held_and_is_freed_by_any_commit() {
    let c = Cluster::start().await;
    c.control.command(lg_types::cluster::Command::CreateTable { table: TableId(9), seen: u64::MAX });
    c.define(TableId(9), layout(1)).await;
    let _rival = holding(&c, TABLE, 2).await;
    for written in [&[][..], &[OTHER], &[OTHER, TableId(9)]] {
        let mut session = c.gateway.session("test");
        assert_eq!(state(take(&mut session, TABLE, &[1, 2]).await), SqlState::LOCK_NOT_AVAILABLE);
        assert!(!is_free(&c, 1).await && session.holds_leases());
        for &table in written {
            take(&mut session, table, &[1]).await.unwrap();
            session.write(table, key(1), Some(row(1, 1))).unwrap();
        }
        session.commit().await.unwrap();
        assert!(is_free(&c, 1).await, "{written:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_request_that_was_given_up_does_not_outlast_its_transaction() {
    let c = Cluster::start().await;
    let long = |id| Span::Key(key::encode([&Value::Int(id), &Value::Text("x".repeat(4000))]));
    for (commits, tables) in [(false, &[TABLE][..]), (true, &[TABLE]), (true, &[TABLE, OTHER])] {
        let mut session = c.gateway.session("test");
        for &table in tables {
            take(&mut session, table, &[1]).await.unwrap();
            session.write(table, key(1), Some(row(1, 1))).unwrap();
        }
        let (spans, locking) = ((10..1000).map(long).collect(), Locking::without_rows(Exclusive));
        assert!(waits(Duration::from_millis(1), session.lock(Table::system(TABLE), spans, locking)).await);
        if commits {
            session.commit().await.unwrap()
        } else {
            session.rollback().await
        }
        sleep(SECOND).await;
        let leases = c.ask(TABLE, 1, ListLeases { limit: u32::MAX }).await.unwrap();
        assert_eq!(leases.len(), 0, "{commits} {tables:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_acquire_returns_with_its_keys_free() {
    let c = Cluster::start().await;
    let (_rival, mut session) = (holding(&c, TABLE, 2).await, c.gateway.session("test"));
    let terms =
        lg_txn::Terms { mode: Exclusive, ttl: 9 * SECOND, wait: Duration::ZERO, attach: false, name: None };
    let acquired = session.acquire(Table::system(TABLE), vec![at(1), at(2)], &terms).await;
    assert_eq!(state(acquired), SqlState::LOCK_NOT_AVAILABLE);
    assert!(is_free(&c, 1).await);
}

#[tokio::test(start_paused = true)]
async fn a_silent_owner_holds_up_a_rollback_only_briefly() {
    let c = Cluster::start().await;
    let mut session = holding(&c, TABLE, 1).await;
    c.network.pause(c.owner());
    let began = Instant::now();
    session.rollback().await;
    assert!(began.elapsed() <= SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_not_yet_in_line_ends_with_its_transaction() {
    let c = Cluster::start().await;
    // Once it has heard how late it is, an idle tablet must save a ceiling before it grants anything.
    sleep(5 * SECOND).await;
    c.gateway.ask_each(Table::system(TABLE), &KeyRange::default(), |_| OpenPrepares).await.unwrap();
    c.stall_disks(true);
    let txn = c.txn();
    let end = async {
        sleep(SECOND / 10).await;
        c.ask(TABLE, 1, Unlock { txn, keep_leases: false }).await.unwrap();
        c.stall_disks(false);
    };
    assert_eq!(state(tokio::join!(c.lock(TABLE, txn, 1), end).0), SqlState::QUERY_CANCELED);
    assert!(is_free(&c, 1).await);
}

#[tokio::test(start_paused = true)]
async fn the_rows_of_a_large_transaction_are_free_before_all_its_claims_are_gone() {
    let c = Cluster::start().await;
    c.network.set_delay(Duration::ZERO, Duration::ZERO);
    let mut session = c.gateway.session("test");
    take(&mut session, TABLE, &Vec::from_iter(0..100_000)).await.unwrap();
    session.commit().await.unwrap();
    assert!(is_free(&c, 0).await);
}

#[tokio::test(start_paused = true)]
async fn a_worker_does_not_skip_a_row_that_a_committed_transaction_shared() {
    let c = Cluster::start().await;
    c.load(1..2, 0).await;
    let (txn, once) = (c.txn(), c.once());
    let token = c.ask(TABLE, 1, Lock { mode: Shared, ..lock(txn, 1) }).await.unwrap().token;
    let writes = Writes { holds: vec![Hold { span: at(1), token, user: None }], ..Writes::default() };
    let prepare = Prepare { once, txn, writes, participants: vec![(TABLE, KeyRange::default())] };
    let (Vote::Prepared(time) | Vote::Committed(time)) = c.ask(TABLE, 1, prepare).await.unwrap();
    let candidates = vec![(key(1), Vec::new())];
    let first = LockFirst {
        txn: c.txn(),
        mode: Exclusive,
        count: 1,
        columns: Vec::new(),
        candidates,
        passes_table_locks: false,
    };
    let decide = async {
        sleep(SECOND / 10).await;
        c.ask(TABLE, 1, Decide { id: once.id, txn, commit: Some(time) }).await.unwrap();
    };
    let tablet = c.tablet(TABLE, 1);
    assert_eq!(tokio::join!(c.send(&tablet, first), decide).0.unwrap().unwrap().0, [true]);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_never_ran_is_not_in_doubt_when_its_table_goes() {
    let c = Cluster::start().await;
    let _ahead = holding(&c, TABLE, 1).await;
    let (mut session, add) = (c.gateway.session("test"), lg_value::Change::add(1, 1));
    let write = session.apply(Table::system(TABLE), key(1), &add, Wait::Forever, std::future::pending());
    let drop_table = async {
        sleep(SECOND).await;
        c.gateway.drop_table(TABLE).await.unwrap();
    };
    assert_eq!(state(tokio::join!(write, drop_table).0), SqlState::STALE_PLAN);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_was_being_saved_is_in_doubt_when_its_table_goes() {
    let c = Cluster::start().await;
    let mut session = holding(&c, TABLE, 1).await;
    session.write(TABLE, key(1), Some(row(1, 1))).unwrap();
    c.stall_disks(true);
    let drop_table = async {
        sleep(SECOND / 10).await;
        c.control.command(lg_types::cluster::Command::DropTable { table: TABLE });
    };
    assert_eq!(state(tokio::join!(session.commit(), drop_table).0), SqlState::OUTCOME_UNKNOWN);
}

#[tokio::test(start_paused = true)]
async fn a_late_give_up_leaves_a_row_that_was_claimed_again() {
    let c = Cluster::start().await;
    c.load(1..3, 0).await;
    for (id, claims_again) in [(1, false), (2, true)] {
        let txn = c.txn();
        let first = c.ask(TABLE, id, lock(txn, id)).await.unwrap().token;
        let late = GiveUp { txn, granted: first..lg_types::Token(first.0 + 1), keys: None };
        if claims_again {
            let (columns, candidates) = (Vec::new(), vec![(key(id), Vec::new())]);
            let claim =
                LockFirst { txn, mode: Exclusive, count: 1, columns, candidates, passes_table_locks: false };
            assert_eq!(c.ask(TABLE, id, claim).await.unwrap().0, [true]);
        }
        c.ask(TABLE, id, late).await.unwrap();
        let rival = c.ask(TABLE, id, Lock { wait: AT_ONCE, ..lock(c.txn(), id) }).await;
        assert_eq!(rival.is_err(), claims_again);
    }
}
