//! Long lines, long waits and deadlocks.

mod endings;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use lg_tablet::Config;
use lg_tablet::protocol::{LeaseRef, Once, Release, Wait};
use lg_txn::{Locking, Session, Table, Terms};
use lg_types::Mode::{self, Exclusive, Shared};
use lg_types::cluster::Wish;
use lg_types::{NodeId, RequestId, Result, Span, SqlState, TableId};
use lg_value::Change;
use tokio::time::{Instant, sleep};

use crate::cluster::*;

const MILLI: Duration = Duration::from_millis(1);

async fn take(session: &mut Session, table: TableId, span: Span, mode: Mode) -> Result<()> {
    session.lock(Table::system(table), vec![span], Locking::without_rows(mode)).await.map(drop)
}

async fn holding(c: &Cluster, table: TableId, span: Span, mode: Mode) -> Session {
    let mut session = c.gateway.session("test");
    take(&mut session, table, span, mode).await.unwrap();
    session
}

/// Asks for one more lease after `delay`, and ends.
async fn then(mut session: Session, delay: Duration, table: TableId, span: Span, mode: Mode) -> Result<()> {
    sleep(delay).await;
    take(&mut session, table, span, mode).await
}

async fn add_one(c: &Cluster, id: i64, wait: Wait) -> Result<()> {
    let (mut session, add) = (c.gateway.session("test"), Change::add(1, 1));
    session.apply(Table::system(TABLE), key(id), &add, wait, std::future::pending()).await.map(drop)
}

fn terms(wait: Duration) -> Terms {
    Terms { mode: Exclusive, ttl: 3600 * SECOND, wait, attach: false, name: None }
}

fn move_on(c: &Cluster) {
    c.control.request_move(c.tablet(TABLE, 0).id, NodeId(c.owner().0 % 8 + 1));
}

#[tokio::test(start_paused = true)]
async fn a_ring_is_broken_at_once_however_many_wait_in_its_lines() {
    let c = Cluster::start().await;
    c.network.set_delay(Duration::ZERO, Duration::ZERO);
    let table = |n: i64| [TABLE, OTHER][n as usize % 2];
    for size in [2, 3, 7] {
        let mut ring = Vec::new();
        for n in 0..size {
            ring.push(holding(&c, table(n), at(n), Exclusive).await);
        }
        let closed = Instant::now() + SECOND;
        let members = (0..).zip(ring).map(async |(n, session)| {
            // The oldest closes the ring, long after the others began to wait.
            let (delay, next) = (if n == 0 { SECOND } else { SECOND / 10 }, (n + 1) % size);
            then(session, delay, table(next), at(next), Exclusive).await.err().map(|error| {
                assert!(closed.elapsed() <= 20 * MILLI, "{:?}", closed.elapsed());
                (n, error.state)
            })
        });
        let (members, victim) = (join_all(members), size - 1);
        // These are in the way of the victim alone, since others would give the ring new members.
        let crowd = (100..1100).map(async |own| {
            let session = holding(&c, OTHER, at(own), Exclusive).await;
            then(session, Duration::ZERO, TABLE, between(-5, 1), Exclusive).await.unwrap();
        });
        let (ends, _) = tokio::join!(members, join_all(crowd));
        assert_eq!(Vec::from_iter(ends.into_iter().flatten()), [(victim, SqlState::DEADLOCK)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cycle_through_the_order_of_a_line_fails_nobody() {
    let c = Cluster::start().await;
    let (reader, other) =
        (holding(&c, TABLE, at(1), Shared).await, holding(&c, OTHER, at(1), Exclusive).await);
    let started = Instant::now();
    tokio::try_join!(
        then(c.gateway.session("test"), Duration::ZERO, TABLE, at(1), Exclusive),
        then(other, 50 * MILLI, TABLE, at(1), Shared),
        then(reader, 100 * MILLI, OTHER, at(1), Exclusive),
    )
    .unwrap();
    assert!(started.elapsed() < SECOND / 2);
}

#[tokio::test(start_paused = true)]
async fn of_a_crowd_that_upgrades_one_row_the_first_succeeds() {
    let c = Cluster::start().await;
    let readers = join_all((0..500).map(|_| holding(&c, TABLE, at(1), Shared))).await;
    let ends =
        join_all(readers.into_iter().map(|it| then(it, Duration::ZERO, TABLE, at(1), Exclusive))).await;
    assert!(ends[0].is_ok() && ends.into_iter().skip(1).all(|end| state(end) == SqlState::DEADLOCK));
}

#[tokio::test(start_paused = true)]
async fn a_request_for_keys_of_several_tablets_queues_only_once() {
    let c = Cluster::start().await;
    c.load(0..10, 0).await;
    c.control.wish(c.owner(), Wish::Cut(c.tablet(TABLE, 0).id, vec![key(5)]));
    sleep(SECOND).await;
    assert_eq!(c.tablets().len(), 2);
    let mut holders = Vec::new();
    for id in [1, 3, 7] {
        holders.push(holding(&c, TABLE, at(id), Exclusive).await);
    }
    let served = RefCell::new(Vec::new());
    let client = async |(number, spans): (u32, Vec<Span>)| {
        sleep(20 * number * MILLI).await;
        let mut session = c.gateway.session("test");
        session.lock(Table::system(TABLE), spans, Locking::without_rows(Exclusive)).await.unwrap();
        served.borrow_mut().push(number);
    };
    let release = async {
        for holder in holders {
            sleep(SECOND / 4).await;
            drop(holder);
        }
    };
    let wishes = [vec![at(1), between(3, 9)], vec![at(3)], vec![at(7)]];
    tokio::join!(join_all((0..).zip(wishes).map(client)), release);
    assert_eq!(served.take()[0], 0);
}

/// How many times a second `clients` lease 200 of 5,000 keys, in a table that starts with so many tablets.
async fn range_rate(clients: u64, tablets: i64) -> u32 {
    let c = Cluster::with(Config { split_rate: 500.0, ..Config::default() }).await;
    c.load(0..5000, 0).await;
    let cuts = (1..tablets).map(|nth| key(nth * 5000 / tablets)).collect();
    c.control.wish(c.owner(), Wish::Cut(c.tablet(TABLE, 0).id, cuts));
    sleep(3 * SECOND).await;
    let (count, from) = (Cell::new(0), Instant::now() + 2 * SECOND);
    let client = async |seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        loop {
            let start = rng.i64(0..4800);
            holding(&c, TABLE, between(start, start + 200), Exclusive).await.commit().await.unwrap();
            count.set(count.get() + u32::from(Instant::now() > from));
        }
    };
    assert!(waits(4 * SECOND, join_all((0..clients).map(client))).await);
    assert_eq!(c.tablets().len() as i64, tablets);
    count.get() / 2
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_ranges_across_tablets_keeps_its_rate() {
    let (few, many) = (range_rate(32, 60).await, range_rate(1000, 60).await);
    assert!(few > 100 && 10 * many >= 8 * few, "{few} and {many} a second");
    assert!(range_rate(100, 1).await > 2 * few, "ranges are faster whole, so their load cuts no tablet");
}

/// Forty clients each take three leases at a time, while a tablet keeps moving. Returns how often one deadlocked.
async fn deadlocks(seed: u64, in_order: bool) -> usize {
    let (c, count, done) = (Cluster::start().await, Cell::new(0), Cell::new(false));
    c.load(0..40, 0).await;
    c.control.wish(c.owner(), Wish::Cut(c.tablet(TABLE, 0).id, [2, 3, 12, 14, 23].map(key).into()));
    let client = async |number| {
        let mut rng = fastrand::Rng::with_seed(100 * seed + number);
        for _ in 0..10 {
            let (mut session, mut blocks) = (c.gateway.session("test"), rng.choose_multiple(0..8, 3));
            if in_order {
                blocks.sort_unstable()
            } else {
                rng.shuffle(&mut blocks)
            }
            for block in blocks {
                let start = 10 * block + rng.i64(0..4);
                let span = if rng.bool() { at(start) } else { between(start, start + rng.i64(1..4)) };
                let wait = if rng.u8(..4) == 0 { Wait::For(rng.u32(..30) * MILLI) } else { Wait::Forever };
                let locking = Locking::new(if rng.bool() { Shared } else { Exclusive }, wait);
                let table = Table::system(if block < 4 { TABLE } else { OTHER });
                match session.lock(table, vec![span], locking).await.err().map(|error| error.state) {
                    Some(SqlState::DEADLOCK) => {
                        count.set(count.get() + 1);
                        break;
                    }
                    end => assert!(end.is_none_or(|state| state == SqlState::LOCK_NOT_AVAILABLE), "{end:?}"),
                }
                sleep(rng.u32(..8) * MILLI).await;
            }
        }
    };
    let clients = async {
        assert!(!waits(60 * SECOND, join_all((0..40).map(client))).await, "seed {seed} is stuck");
        done.set(true);
    };
    let moves = async {
        while !done.get() {
            sleep(300 * MILLI).await;
            move_on(&c);
        }
    };
    tokio::join!(clients, moves);
    count.get()
}

#[tokio::test(start_paused = true)]
async fn every_deadlock_is_broken_and_those_who_keep_an_order_meet_none() {
    for seed in 0..4 {
        assert_eq!(deadlocks(seed, true).await, 0, "seed {seed}");
        assert!(deadlocks(seed, false).await > 10, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_wait_outlasts_moves_and_broken_links_and_keeps_no_other_outcome_alive() {
    let c = Cluster::start().await;
    c.load(0..2, 0).await;
    let holder = holding(&c, TABLE, at(0), Exclusive).await;
    let meanwhile = async {
        sleep(SECOND).await;
        let settled = Once { id: RequestId(c.now()), settled_below: RequestId::default() };
        for round in 0..6 {
            join_all((0..40).map(|_| add_one(&c, 1, Wait::Forever))).await;
            sleep(21 * SECOND).await;
            if round < 3 { move_on(&c) } else { c.network.break_connection(c.gateway.host.node, c.owner()) }
        }
        let (txn, (hold, _)) = (c.txn(), c.lock(TABLE, c.txn(), 5).await.unwrap());
        let late = lg_tablet::protocol::Commit { once: settled, ..c.commit(txn, &hold, 5, 1) };
        assert_eq!(state(c.ask(TABLE, 5, late).await), SqlState::OUTCOME_UNKNOWN);
        drop(holder);
    };
    tokio::join!(add_one(&c, 0, Wait::Forever), meanwhile).0.unwrap();
    assert_eq!((c.get(TABLE, 0).await, c.get(TABLE, 1).await), (Some(1), Some(240)));
}

/// Each way to wait for rows 0 and 1, for three seconds. Returns how they ended, once all have.
async fn wait_three_seconds(c: &Cluster) -> [SqlState; 5] {
    let (table, limit, session) = (Table::system(TABLE), 3 * SECOND, || c.gateway.session("test"));
    let lock =
        async |spans| state(session().lock(table, spans, Locking::new(Exclusive, Wait::For(limit))).await);
    let acquire = async |spans| state(session().acquire(table, spans, &terms(limit)).await);
    let started = Instant::now();
    let ends = tokio::join!(
        lock(vec![at(0)]),
        lock(vec![between(0, 2)]),
        acquire(vec![at(0)]),
        acquire(vec![at(0), at(1)]),
        async { state(add_one(c, 0, Wait::For(limit)).await) },
    );
    assert!((limit..limit + 3 * SECOND / 2).contains(&started.elapsed()), "{:?}", started.elapsed());
    ends.into()
}

#[tokio::test(start_paused = true)]
async fn a_time_limit_is_kept_through_moves_and_with_three_nodes_down() {
    let c = Cluster::start().await;
    c.gateway.session("test").acquire(Table::system(TABLE), vec![at(0)], &terms(SECOND)).await.unwrap();
    let moves = async {
        for _ in 0..2 {
            sleep(SECOND).await;
            move_on(&c);
        }
    };
    let mut expected = [SqlState::LOCK_NOT_AVAILABLE; 5];
    assert_eq!(tokio::join!(wait_three_seconds(&c), moves).0, expected);
    let owner = c.owner().0;
    (0..3).for_each(|n| c.kill(NodeId((owner + n - 1) % 8 + 1)));
    // Only a statement that saves in the same request cannot know what became of it.
    expected[4] = SqlState::OUTCOME_UNKNOWN;
    assert_eq!(wait_three_seconds(&c).await, expected);
}

#[tokio::test(start_paused = true)]
async fn waiters_keep_their_order_through_a_failover() {
    let c = Cluster::start().await;
    c.load(1..2, 0).await;
    let mut holder = c.gateway.session("test");
    let token = holder.acquire(Table::system(TABLE), vec![at(1)], &terms(SECOND)).await.unwrap()[0];
    let served = RefCell::new(Vec::new());
    let waiters = (0..21).map(async |n| {
        sleep(n * 10 * MILLI).await;
        let mut session = c.gateway.session("test");
        match n % 3 {
            0 => add_one(&c, 1, Wait::Forever).await.unwrap(),
            1 => take(&mut session, TABLE, at(1), Exclusive).await.unwrap(),
            _ => {
                let brief = Terms { ttl: SECOND, ..terms(60 * SECOND) };
                session.acquire(Table::system(TABLE), vec![at(1)], &brief).await.unwrap();
            }
        }
        served.borrow_mut().push(n);
        sleep(100 * MILLI).await;
    });
    let fail_over = async {
        sleep(SECOND).await;
        c.kill(c.owner());
        sleep(5 * SECOND).await;
        let leases = vec![LeaseRef { key: key(1), token }];
        c.ask(TABLE, 1, Release { once: c.once(), leases, role: "test".into(), due_since: None })
            .await
            .unwrap();
    };
    tokio::join!(join_all(waiters), fail_over);
    assert_eq!(served.into_inner(), Vec::from_iter(0..21));
}
