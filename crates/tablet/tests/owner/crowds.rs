//! Transactions over many tablets, tablets with many leases, and small writes beside large ones.

use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use lg_tablet::Config;
use lg_tablet::protocol::*;
use lg_txn::{Isolation, Locking, Reading, Table};
use lg_types::cluster::Wish;
use lg_types::{KeyRange, Mode, Span, SqlState, Timestamp};
use lg_value::{Row, Value};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::*;

/// Rows 0 to `count` - 1 each get a tablet.
async fn spread(count: i64) -> Cluster {
    let c = Cluster::start().await;
    c.control.wish(c.owner(), Wish::Cut(c.tablet(TABLE, 0).id, (1..count).map(key).collect()));
    sleep(SECOND).await;
    assert_eq!(c.tablets().len(), count as usize);
    c
}

/// Locks those rows, and returns the prepares that would set them to 5. The first is the hub's.
async fn begin(c: &Cluster, count: i64) -> Vec<Prepare> {
    let (txn, once) = (c.txn(), c.once());
    let roster = Roster::new((0..count).map(|id| (TABLE, at(id).to_range())).collect());
    let prepare = async |id| {
        let writes = c.commit(txn, &c.lock(TABLE, txn, id).await.unwrap().0, id, 5).writes;
        Prepare { once, txn, writes, participants: roster.for_tablet(&c.tablet(TABLE, id)) }
    };
    join_all((0..count).map(prepare)).await
}

async fn vote(c: &Cluster, prepares: &[Prepare], ids: impl Iterator<Item = i64>) -> Timestamp {
    let votes = join_all(ids.map(|id| c.ask(TABLE, id, prepares[id as usize].clone()))).await;
    votes.into_iter().map(Result::unwrap).map(|(Vote::Prepared(at) | Vote::Committed(at))| at).max().unwrap()
}

async fn values(c: &Cluster, count: i64) -> Vec<Option<i64>> {
    join_all((0..count).map(|id| c.get(TABLE, id))).await
}

#[tokio::test(start_paused = true)]
async fn what_a_commit_logs_grows_only_as_its_tablets_do() {
    let mut each = Vec::new();
    for count in [25, 200] {
        let c = spread(count).await;
        let before = c.held_log_bytes();
        c.load(0..count, 1).await;
        each.push((c.held_log_bytes() - before) / count as usize);
    }
    assert!(each[1] < 2 * each[0], "bytes for each tablet: {each:?}");
}

#[tokio::test(start_paused = true)]
async fn with_all_votes_saved_the_hub_commits_at_the_highest_even_if_its_owner_dies() {
    let c = spread(20).await;
    let prepares = begin(&c, 20).await;
    vote(&c, &prepares, 0..19).await;
    let at = vote(&c, &prepares, 19..20).await;
    c.kill(c.owner());
    assert_eq!(values(&c, 20).await, [Some(5); 20]);
    for id in 0..20 {
        assert!(c.ask(TABLE, id, read(id, Some(Timestamp(at.0 - 1)))).await.unwrap().rows.is_empty());
        assert_eq!(c.ask(TABLE, id, read(id, Some(at))).await.unwrap().rows.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn with_any_vote_missing_all_abort_whatever_the_hub_voted() {
    for missing in [0, 7] {
        let c = spread(20).await;
        let prepares = begin(&c, 20).await;
        vote(&c, &prepares, (0..20).filter(|id| *id != missing)).await;
        // The others ask while the hub still waits for its gateway.
        for _ in 0..5 {
            sleep(SECOND).await;
            c.ask(TABLE, 0, KeepAlive { txns: vec![prepares[0].txn] }).await.unwrap();
        }
        assert_eq!(values(&c, 20).await, [None; 20]);
        let late = c.ask(TABLE, missing, prepares[missing as usize].clone()).await;
        assert_eq!(state(late), SqlState::SERIALIZATION_FAILURE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_hub_remembers_its_commit_until_all_have_heard_and_they_until_it_has() {
    for untold in [0, 7] {
        let c = spread(20).await;
        let prepares = begin(&c, 20).await;
        let (txn, commit) = (prepares[0].txn, Some(vote(&c, &prepares, 0..20).await));
        let decide = Decide { id: prepares[0].once.id, txn, commit };
        for id in (0..20).filter(|id| *id != untold) {
            c.ask(TABLE, id, decide.clone()).await.unwrap();
            // The gateway moves on.
            let once = Once { settled_below: c.once().id, ..c.once() };
            c.ask(TABLE, id, Release { once, leases: Vec::new(), role: String::new(), due_since: None })
                .await
                .unwrap();
        }
        for _ in 0..10 {
            c.ask(TABLE, untold, KeepAlive { txns: vec![txn] }).await.unwrap();
            sleep(SECOND).await;
        }
        assert_eq!(values(&c, 20).await, [Some(5); 20]);
        join_all((0..20).map(async |id| c.ask(TABLE, id, Retire).await.unwrap())).await;
    }
}

async fn acquire_all(c: &Cluster, mode: Mode, spans: impl Iterator<Item = Span>) -> Vec<lg_types::Token> {
    let spans = spans.map(|span| (span, None)).collect();
    c.ask(TABLE, 0, Acquire { spans, mode, ttl: 60 * SECOND, ..c.acquiring(at(0)) }).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_tablet_with_many_leases_splits_and_they_all_keep_their_terms() {
    let c = Cluster::start().await;
    let tokens = acquire_all(&c, Mode::Exclusive, (0..100_000).map(at)).await;
    sleep(2 * SECOND).await;
    let leases = async |tablet| c.send(tablet, FindLeases { span: Span::Range(KeyRange::default()) }).await;
    let tablets = c.tablets();
    let counts =
        join_all(tablets.iter().map(async |tablet| leases(tablet).await.unwrap().unwrap().len())).await;
    assert!(counts.iter().all(|count| *count <= 50_000), "{counts:?}");
    assert_eq!(counts.iter().sum::<usize>(), 100_000);
    sleep(50 * SECOND).await;
    assert!(c.renew(99_999, tokens[99_999]).await);
    sleep(10 * SECOND).await;
    assert!(!c.renew(0, tokens[0]).await && c.renew(99_999, tokens[99_999]).await);
}

#[tokio::test(start_paused = true)]
async fn shared_ranges_that_each_part_would_keep_split_nothing_and_all_run_out() {
    let c = Cluster::start().await;
    acquire_all(&c, Mode::Shared, (0..60_000).map(|id| between(id, 100_000))).await;
    sleep(59 * SECOND).await;
    assert_eq!(c.tablets().len(), 1);
    c.acquire(99_999).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_small_commit_overtakes_a_large_one_to_the_same_owner() {
    let c = Cluster::start().await;
    let [large, small] = [c.txn(), c.txn()];
    let mut large = c.commit(large, &c.lock(TABLE, large, 1).await.unwrap().0, 1, 5);
    large.writes.rows[0].1 = Some(Row::encode(&[Value::Int(1), Value::Text("x".repeat(15 << 20))]));
    let small = c.commit(small, &c.lock(TABLE, small, 2).await.unwrap().0, 2, 5);
    let small = async {
        let sent = Instant::now();
        c.ask(TABLE, 2, small).await.unwrap();
        sent.elapsed()
    };
    let (large, took) = tokio::join!(biased; c.ask(TABLE, 1, large), small);
    large.unwrap();
    assert!(took < SECOND / 50, "it took {took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_successor_finds_writes_whole_that_were_logged_in_slices() {
    let config = Config { flush_bytes: 1 << 30, node_log_bytes: 1 << 30, ..Config::default() };
    let c = Cluster::with(config).await;
    let write = async |tables: &[_], ids: std::ops::Range<i64>| {
        let mut session = c.gateway.session("test");
        for &table in tables {
            let (spans, locking) = (ids.clone().map(at).collect(), Locking::without_rows(Mode::Exclusive));
            session.lock(Table::system(table), spans, locking).await.unwrap();
            ids.clone().for_each(|id| session.write(table, key(id), Some(row(id, id))).unwrap());
        }
        session.commit().await.unwrap();
    };
    let small = async {
        for id in 120_000..120_050 {
            write(&[TABLE], id..id + 1).await;
        }
    };
    tokio::join!(write(&[TABLE], 0..100_000), write(&[TABLE, OTHER], 100_000..120_000), small);
    c.kill(c.owner());
    let (all, mut session) = (vec![Span::Range(KeyRange::default())], c.gateway.session("test"));
    let mut scan = session.scan(Table::system(TABLE), all, Reading::default()).await.unwrap();
    assert!(scan.all().await.unwrap().into_iter().eq((0..120_050).map(|id| (key(id), row(id, id)))));
}

#[tokio::test(start_paused = true)]
async fn stores_do_not_pause_between_the_hand_overs_of_a_hot_key() {
    let c = Cluster::start().await;
    c.load(0..1, 0).await;
    // So that nothing takes time but the stores' pauses, which the paused clock rounds up to a millisecond.
    c.network.set_delay(Duration::ZERO, Duration::ZERO);
    let add = async |times| {
        for _ in 0..times {
            let txn = c.txn();
            let (hold, value) = c.lock(TABLE, txn, 0).await.unwrap();
            c.ask(TABLE, 0, c.commit(txn, &hold, 0, value.unwrap() + 1)).await.unwrap();
        }
    };
    let millis_with = async |clients| {
        let began = Instant::now();
        join_all((0..clients).map(|_| add(200 / clients))).await;
        began.elapsed().as_millis()
    };
    let (pair, line) = (millis_with(2).await, millis_with(8).await);
    assert!(pair > 150 && line < 20, "{pair} and {line}");
    assert_eq!(c.get(TABLE, 0).await, Some(400));
}

#[tokio::test(start_paused = true)]
async fn a_decision_shows_at_once_and_is_saved_with_the_next_write_or_soon_after() {
    let c = spread(3).await;
    let prepares = begin(&c, 3).await;
    let (txn, commit) = (prepares[0].txn, Some(vote(&c, &prepares, 0..3).await));
    let decide = Decide { id: prepares[0].once.id, txn, commit };
    c.network.set_delay(Duration::ZERO, Duration::ZERO);
    let (moment, other) = (Duration::from_millis(5), c.txn());
    let mut told = pin!(c.ask(TABLE, 0, decide.clone()));
    assert!(waits(moment, &mut told).await);
    let (hold, value) = c.lock(TABLE, other, 0).await.unwrap();
    assert_eq!(value, Some(5));
    c.ask(TABLE, 0, c.commit(other, &hold, 0, 6)).await.unwrap();
    assert!(!waits(Duration::ZERO, told).await);
    assert!(!waits(4 * moment, c.ask(TABLE, 1, decide)).await);
}

#[tokio::test(start_paused = true)]
async fn a_decision_that_dies_with_its_owner_is_found_again() {
    let c = spread(3).await;
    c.finalize();
    let prepares = begin(&c, 3).await;
    let (txn, commit) = (prepares[0].txn, Some(vote(&c, &prepares, 0..3).await));
    let decide = Decide { id: prepares[0].once.id, txn, commit };
    assert!(
        waits(Duration::from_millis(5), join_all((0..3).map(|id| c.ask(TABLE, id, decide.clone())))).await
    );
    c.kill(c.owner());
    assert_eq!(values(&c, 3).await, [Some(5); 3]);
}

#[tokio::test(start_paused = true)]
async fn waiters_whose_snapshots_lack_a_commit_all_fail_without_being_granted_its_row() {
    let c = Cluster::start().await;
    c.load(0..1, 0).await;
    let writer = c.txn();
    let (hold, _) = c.lock(TABLE, writer, 0).await.unwrap();
    // By the owner's clock, which these requests do not move.
    let snapshot = Timestamp(hold.token.0);
    let stale = || c.ask(TABLE, 0, LockUnchanged { lock: lock(c.txn(), 0), snapshot });
    let mut line = pin!(join_all((0..100).map(|_| stale())));
    assert!(waits(SECOND / 10, &mut line).await);
    c.ask(TABLE, 0, c.commit(writer, &hold, 0, 1)).await.unwrap();
    assert!(line.await.into_iter().all(|waiter| state(waiter) == SqlState::SERIALIZATION_FAILURE));
    let at_once = Lock { wait: Wait::For(Duration::ZERO), ..lock(c.txn(), 0) };
    c.ask(TABLE, 0, at_once).await.unwrap();
    // As without its snapshot, one waits for the next holder first.
    assert!(waits(SECOND / 10, stale()).await);
}

#[tokio::test(start_paused = true)]
async fn a_waiter_at_a_snapshot_gets_a_row_whose_holder_wrote_nothing() {
    let c = Cluster::start().await;
    c.load(0..1, 0).await;
    let txn = c.txn();
    c.lock(TABLE, txn, 0).await.unwrap();
    let mut waiter = pin!(c.ask(TABLE, 0, LockUnchanged { lock: lock(c.txn(), 0), snapshot: c.now() }));
    assert!(waits(SECOND / 10, &mut waiter).await);
    c.ask(TABLE, 0, Unlock { txn, keep_leases: false }).await.unwrap();
    assert_eq!(waiter.await.unwrap().page.rows.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn transactions_at_repeatable_read_do_not_take_a_changed_row_in_turn() {
    let c = Cluster::start().await;
    c.finalize();
    c.load(0..1, 0).await;
    let writer = c.txn();
    let (hold, _) = c.lock(TABLE, writer, 0).await.unwrap();
    let mut sessions = [(); 3].map(|()| c.gateway.session("test"));
    let mut line = pin!(join_all(sessions.iter_mut().map(|session| {
        session.set_isolation(Isolation::RepeatableRead);
        session.lock(Table::new(TABLE, 1), vec![at(0)], Locking::new(Mode::Exclusive, Wait::Forever))
    })));
    assert!(waits(SECOND / 10, &mut line).await);
    c.ask(TABLE, 0, c.commit(writer, &hold, 0, 1)).await.unwrap();
    // None of them rolls back.
    let failed = timeout(SECOND, line).await.unwrap();
    assert!(failed.into_iter().all(|waiter| state(waiter) == SqlState::SERIALIZATION_FAILURE));
}
