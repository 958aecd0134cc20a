//! Splits under load, and whole transactions while tablets split, move and lose their owners.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use lg_tablet::Config;
use lg_tablet::protocol::{Unlock, Wait};
use lg_txn::{Locking, Reading, Table, Terms};
use lg_types::cluster::Wish;
use lg_types::{KeyRange, Mode, NodeId, Result, Span, SqlState};
use lg_value::Change;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::*;

const SYSTEM: Table = Table { id: TABLE, version: None };

/// Sixteen clients add one to rows of `pick`'s choosing. Returns how often.
async fn hammer(c: &Cluster, time: Duration, pick: impl Fn(&mut fastrand::Rng) -> i64) -> i64 {
    let until = Instant::now() + time;
    let client = async |seed| {
        let (mut rng, mut session, mut count) =
            (fastrand::Rng::with_seed(seed), c.gateway.session("test"), 0);
        while Instant::now() < until {
            let (key, add) = (key(pick(&mut rng)), Change::add(1, 1));
            session.apply(SYSTEM, key, &add, Wait::Forever, std::future::pending()).await.unwrap();
            count += 1;
        }
        count
    };
    join_all((0..16).map(client)).await.into_iter().sum()
}

async fn total(c: &Cluster) -> Result<i64> {
    let all = vec![Span::Range(KeyRange::default())];
    let rows = c.gateway.session("test").scan(SYSTEM, all, Reading::default()).await?.all().await?;
    Ok(rows.iter().map(|(_, row)| value_of(row)).sum())
}

#[tokio::test(start_paused = true)]
async fn a_hot_range_splits_but_a_hot_key_does_not() {
    let c = Cluster::with(Config { split_rate: 500.0, ..Config::default() }).await;
    c.load(0..10_000, 0).await;
    let mut added = hammer(&c, 3 * SECOND, |_| 5000).await;
    assert_eq!(c.tablets().len(), 1);
    added += hammer(&c, 3 * SECOND, |rng| rng.i64(9900..10_000)).await;
    let starts: Vec<_> = c.tablets().iter().map(|tablet| tablet.range.start.clone()).collect();
    assert!(starts.len() >= 3 && starts[1] > key(9900), "{starts:?}");
    assert_eq!(total(&c).await.unwrap(), added);
}

#[tokio::test(start_paused = true)]
async fn only_a_tablet_that_swamps_its_node_splits_without_flushing_a_long_log() {
    for (split_rate, flushes) in [(200.0, false), (1000.0, true)] {
        let c = Cluster::with(Config { split_rate, ..Config::default() }).await;
        c.load(0..20_000, 1).await;
        let split = async {
            while c.tablets().len() == 1 {
                sleep(SECOND / 1000).await;
            }
            c.segment_bytes_written()
        };
        let (added, written) =
            tokio::join!(hammer(&c, 2 * SECOND, |rng| rng.i64(0..20_000)), timeout(2 * SECOND, split));
        assert_eq!(written.unwrap() > 0, flushes, "{split_rate}");
        c.kill(c.owner());
        assert_eq!(total(&c).await.unwrap(), 20_000 + added);
    }
}

#[tokio::test(start_paused = true)]
async fn a_seldom_used_tablet_of_a_busy_node_grants_without_waiting_for_a_disk() {
    let c = Cluster::with(Config { split_rate: 500.0, ..Config::default() }).await;
    c.load(0..10, 0).await;
    c.control.request_move(c.tablet(OTHER, 0).id, c.owner());
    tokio::join!(hammer(&c, 5 * SECOND, |_| 5), async {
        sleep(SECOND).await;
        c.lock(OTHER, c.txn(), 1).await.unwrap();
        sleep(3 * SECOND).await;
        c.stall_disks(true);
        assert!(!waits(SECOND / 10, c.lock(OTHER, c.txn(), 2)).await);
        c.stall_disks(false);
    });
}

async fn transfer(c: &Cluster, from: i64, to: i64) -> Result<()> {
    let mut session = c.gateway.session("test");
    let locking = Locking::new(Mode::Exclusive, Wait::Forever);
    let rows = session.lock(SYSTEM, vec![at(from), at(to)], locking).await?.rows;
    session.write(TABLE, key(from), Some(row(from, value_of(&rows[0].1) - 1)))?;
    session.write(TABLE, key(to), Some(row(to, value_of(&rows[1].1) + 1)))?;
    session.commit().await
}

async fn try_transfer(c: &Cluster, rng: &mut fastrand::Rng, moved: &Cell<i64>) {
    match transfer(c, rng.i64(0..100), rng.i64(100..200)).await {
        Ok(()) => moved.set(moved.get() + 1),
        Err(error) => assert_eq!(error.state, SqlState::SERIALIZATION_FAILURE, "{error}"),
    }
}

#[tokio::test(start_paused = true)]
async fn transfers_keep_their_total_through_splits_moves_and_failovers() {
    let config =
        Config { split_bytes: 16 << 10, flush_bytes: 16 << 10, split_rate: 50.0, ..Config::default() };
    let c = Cluster::with(config).await;
    c.load(0..200, 0).await;
    let (done, moved, audits) = (Cell::new(false), Cell::new(0), Cell::new(0));
    let client = async |seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        while !done.get() {
            try_transfer(&c, &mut rng, &moved).await;
        }
    };
    let auditor = async {
        while !done.get() {
            match total(&c).await {
                Ok(total) => assert_eq!((total, audits.set(audits.get() + 1)), (0, ())),
                Err(error) => assert_eq!(error.state, SqlState::SNAPSHOT_TOO_OLD, "{error}"),
            }
        }
    };
    let faults = async {
        let mut rng = fastrand::Rng::with_seed(0);
        for _ in 0..8 {
            sleep(SECOND / 2).await;
            c.control.request_move(c.tablet(TABLE, rng.i64(0..200)).id, NodeId(rng.u16(1..=8)));
            sleep(Duration::from_millis(rng.u64(0..40))).await;
            let victim = c.tablet(TABLE, rng.i64(0..200)).owner.node;
            c.kill(victim);
            sleep(SECOND / 2).await;
            c.boot(victim).await;
        }
        done.set(true);
    };
    tokio::join!(join_all((0..8).map(client)), auditor, faults);
    assert!(c.tablets().len() > 2 && moved.get() > 500 && audits.get() > 50, "{moved:?} {audits:?}");

    // So every transfer that was reported saved was, and no other.
    let received = join_all((100..200).map(|id| c.get(TABLE, id))).await;
    assert_eq!(received.into_iter().flatten().sum::<i64>(), moved.get());
}

#[tokio::test(start_paused = true)]
async fn a_range_is_not_granted_once_part_of_it_has_run_out() {
    let c = Cluster::start().await;
    c.load(0..1000, 0).await;
    // Few enough that the acquire gets through them before the fault.
    cut(&c, &[250, 500, 750]).await;
    sleep(5 * SECOND).await;
    let (slow, prompt) = (NodeId(1), NodeId(2));
    c.control.request_move(c.tablet(TABLE, 0).id, slow);
    c.control.request_move(c.tablet(TABLE, 999).id, prompt);
    sleep(SECOND).await;
    assert_eq!((c.tablet(TABLE, 0).owner.node, c.tablet(TABLE, 999).owner.node), (slow, prompt));

    // The acquire has locked its first tablet and waits at its last when the first one's owner falls silent.
    let (mut blocker, mut session) = (c.gateway.session("test"), c.gateway.session("test"));
    blocker.lock(SYSTEM, vec![at(999)], Locking::without_rows(Mode::Exclusive)).await.unwrap();
    let terms = Terms { mode: Mode::Exclusive, ttl: SECOND / 2, wait: 5 * SECOND, attach: true, name: None };
    let (acquired, ()) = tokio::join!(session.acquire(SYSTEM, vec![between(0, 1000)], &terms), async {
        sleep(SECOND / 4).await;
        c.network.block(c.gateway.host.node, slow);
        blocker.rollback().await;
        sleep(SECOND).await;
        c.network.heal();
    });
    assert!(acquired.as_ref().is_err_and(|error| error.message.contains("ran out")), "{acquired:?}");
    session.acquire(SYSTEM, vec![between(0, 1000)], &Terms { wait: Duration::ZERO, ..terms }).await.unwrap();
}

/// Cuts the tablet that has the first of `ids` before each of them.
pub async fn cut(c: &Cluster, ids: &[i64]) {
    let tablet = c.tablet(TABLE, ids[0]);
    c.control.wish(tablet.owner.node, Wish::Cut(tablet.id, ids.iter().copied().map(key).collect()));
    sleep(SECOND / 10).await;
}

/// Gathers all tablets on one node and asks it to merge them, as the leader would for this long.
pub async fn merge_all(c: &Cluster, time: Duration) {
    let until = Instant::now() + time;
    while c.tablets().len() > 1 && Instant::now() < until {
        let (tablets, owner) = (c.tablets(), c.tablet(TABLE, 0).owner.node);
        let away = tablets.iter().filter(|tablet| tablet.owner.node != owner);
        away.for_each(|tablet| c.control.request_move(tablet.id, owner));
        c.control.wish(owner, Wish::Join(tablets.iter().map(|tablet| tablet.id).collect()));
        sleep(SECOND / 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_merge_brings_back_no_row_from_before_the_split() {
    let c = Cluster::with(Config { flush_bytes: 8 << 10, ..Config::default() }).await;
    c.load(0..1000, 0).await;
    let mut added = hammer(&c, SECOND / 10, |rng| rng.i64(0..1000)).await;
    cut(&c, &[300, 600]).await;
    assert_eq!(c.tablets().len(), 3);
    c.control.request_move(c.tablet(TABLE, 300).id, NodeId(5));
    added += hammer(&c, SECOND / 2, |rng| rng.i64(300..600)).await;
    merge_all(&c, 30 * SECOND).await;
    assert_eq!((c.tablets().len(), total(&c).await.unwrap()), (1, added));
    c.kill(c.tablet(TABLE, 0).owner.node);
    assert_eq!(total(&c).await.unwrap(), added);
}

#[tokio::test(start_paused = true)]
async fn tablets_that_have_lost_rows_merge_only_once_they_have_a_true_layout() {
    let c = Cluster::with(Config::default()).await;
    c.load(0..100, 0).await;
    cut(&c, &[50]).await;
    c.define(TABLE, layout(lg_value::Layout::FORFEITED)).await;
    merge_all(&c, 5 * SECOND).await;
    assert_eq!(c.tablets().len(), 2);
    c.define(TABLE, layout(1)).await;
    merge_all(&c, 5 * SECOND).await;
    assert_eq!(c.tablets().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_merge_waits_for_transactions_and_ranges_and_keeps_other_leases() {
    let c = Cluster::with(Config::default()).await;
    c.load(0..100, 0).await;
    cut(&c, &[50]).await;
    let (mut holder, mut other) = (c.gateway.session("test"), c.gateway.session("test"));
    let terms =
        Terms { mode: Mode::Exclusive, ttl: 60 * SECOND, wait: Duration::ZERO, attach: true, name: None };
    holder.acquire(SYSTEM, vec![at(10), at(90)], &terms).await.unwrap();

    other.lock(SYSTEM, vec![at(20)], Locking::without_rows(Mode::Exclusive)).await.unwrap();
    merge_all(&c, 2 * SECOND).await;
    // Until the wish has lapsed.
    sleep(3 * SECOND).await;
    other.rollback().await;
    assert_eq!(c.tablets().len(), 2);
    other.acquire(SYSTEM, vec![between(40, 60)], &terms).await.unwrap();
    merge_all(&c, 2 * SECOND).await;
    assert_eq!((c.tablets().len(), other.release_all().await.unwrap()), (2, 1));
    merge_all(&c, 2 * SECOND).await;
    assert_eq!(c.tablets().len(), 1);

    let taken = other.acquire(SYSTEM, vec![at(90)], &terms).await.unwrap_err();
    assert_eq!((taken.state, holder.renew_all().await.unwrap()), (SqlState::LOCK_NOT_AVAILABLE, 2));
}

/// A session with explicit leases on rows 10 and 90, in two tablets of one owner.
async fn holder_in_two_tablets(c: &Cluster) -> lg_txn::Session {
    c.load(0..100, 0).await;
    cut(c, &[50]).await;
    let mut holder = c.gateway.session("test");
    let terms =
        Terms { mode: Mode::Exclusive, ttl: 60 * SECOND, wait: Duration::ZERO, attach: true, name: None };
    holder.acquire(SYSTEM, vec![at(10), at(90)], &terms).await.unwrap();
    sleep(SECOND).await;
    holder
}

/// Holds up `requests` on their way, until the tablets that they were made for have merged.
async fn overtaken_by_a_merge<T>(c: &Cluster, requests: impl Future<Output = T>) -> T {
    (1..=8).for_each(|node| c.network.block(c.gateway.host.node, NodeId(node)));
    let (answer, ()) = tokio::join!(requests, async {
        merge_all(c, 2 * SECOND).await;
        assert_eq!(c.tablets().len(), 1);
        c.network.heal();
    });
    answer
}

#[tokio::test(start_paused = true)]
async fn a_release_that_was_sent_to_two_tablets_ends_both_leases_after_they_merge() {
    let c = Cluster::with(Config::default()).await;
    let mut holder = holder_in_two_tablets(&c).await;
    assert_eq!(overtaken_by_a_merge(&c, holder.release_all()).await.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_was_sent_to_two_tablets_saves_both_rows_after_they_merge() {
    let c = Cluster::with(Config::default()).await;
    let mut holder = holder_in_two_tablets(&c).await;
    holder.lock(SYSTEM, vec![at(10), at(90)], Locking::new(Mode::Exclusive, Wait::Forever)).await.unwrap();
    [10, 90].into_iter().for_each(|id| holder.write(TABLE, key(id), Some(row(id, 1))).unwrap());
    overtaken_by_a_merge(&c, holder.commit()).await.unwrap();
    assert_eq!(total(&c).await.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_named_acquire_finds_its_leases_although_their_tablets_merge_halfway() {
    let c = Cluster::with(Config::default()).await;
    c.load(0..100, 0).await;
    cut(&c, &[50]).await;
    let (wait, name) = (Duration::ZERO, Some("batch".into()));
    let terms = Terms { mode: Mode::Exclusive, ttl: 60 * SECOND, wait, attach: false, name };
    let mut session = c.gateway.session("test");
    let tokens = session.acquire(SYSTEM, vec![at(10), at(90)], &terms).await.unwrap();
    sleep(SECOND).await;
    let again = overtaken_by_a_merge(&c, session.acquire(SYSTEM, vec![at(10), at(90)], &terms)).await;
    assert_eq!(again.unwrap(), tokens);
}

#[tokio::test(start_paused = true)]
async fn revoking_one_key_of_a_range_frees_it_in_every_tablet() {
    let c = Cluster::with(Config::default()).await;
    cut(&c, &[50]).await;
    let (mut holder, mut other) = (c.gateway.session("test"), c.gateway.session("test"));
    let terms =
        Terms { mode: Mode::Exclusive, ttl: 60 * SECOND, wait: Duration::ZERO, attach: true, name: None };
    holder.acquire(SYSTEM, vec![between(40, 60)], &terms).await.unwrap();
    assert!(other.revoke(TABLE, at(45)).await.unwrap() && c.tablets().len() == 2);
    other.acquire(SYSTEM, vec![at(55)], &terms).await.unwrap();
}

/// A commit checks only that its transaction has been known to the tablet since before each grant.
#[tokio::test(start_paused = true)]
async fn a_lease_lost_in_one_tablet_is_not_vouched_for_by_its_neighbour_after_a_merge() {
    for is_queued in [false, true] {
        let c = Cluster::with(Config::default()).await;
        c.load(0..100, 0).await;
        cut(&c, &[50]).await;
        let (txn, writer) = (c.txn(), c.txn());
        let (written, _) = c.lock(TABLE, writer, 10).await.unwrap();
        // In the first tablet it holds a key, or its turn comes only once that has stopped for the merge.
        let known_at_first = c.lock(TABLE, txn, if is_queued { 10 } else { 11 });
        let (_, stale) = tokio::join!(known_at_first, async {
            sleep(SECOND / 50).await;
            let (stale, _) = c.lock(TABLE, txn, 90).await.unwrap();
            c.ask(TABLE, 90, Unlock { txn, keep_leases: false }).await.unwrap();
            c.load(90..91, 1).await;
            c.stall_disks(true);
            let (saved, (), ()) = tokio::join!(
                c.ask(TABLE, 10, c.commit(writer, &written, 10, 1)),
                merge_all(&c, SECOND),
                async {
                    sleep(SECOND / 4).await;
                    c.stall_disks(false);
                }
            );
            saved.unwrap();
            stale
        });
        c.lock(TABLE, txn, 90).await.unwrap();
        let lost_update = c.ask(TABLE, 90, c.commit(txn, &stale, 90, 7)).await;
        assert_eq!((state(lost_update), c.get(TABLE, 90).await), (SqlState::SERIALIZATION_FAILURE, Some(1)));
        assert!(!is_queued || c.tablets().len() == 1);
    }
}

#[tokio::test(start_paused = true)]
async fn transfers_keep_their_total_through_merges_and_failovers() {
    let c = Cluster::with(Config { flush_bytes: 16 << 10, ..Config::default() }).await;
    c.load(0..200, 0).await;
    let (done, moved, merges) = (Cell::new(false), Cell::new(0), Cell::new(0));
    let client = async |seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        while !done.get() {
            try_transfer(&c, &mut rng, &moved).await;
            match total(&c).await {
                Ok(total) => assert_eq!(total, 0),
                Err(error) => assert_eq!(error.state, SqlState::SNAPSHOT_TOO_OLD, "{error}"),
            }
            sleep(Duration::from_millis(rng.u64(0..100))).await;
        }
    };
    let changes = async {
        let mut rng = fastrand::Rng::with_seed(0);
        for round in 0..30 {
            cut(&c, &[rng.i64(1..100), rng.i64(100..200)]).await;
            let failure = async {
                sleep(Duration::from_millis(rng.u64(0..20))).await;
                let victim = c.tablet(TABLE, 0).owner.node;
                if round % 2 == 1 {
                    c.kill(victim);
                    sleep(SECOND / 2).await;
                    c.boot(victim).await;
                }
            };
            let before = c.tablets().len();
            tokio::join!(merge_all(&c, 30 * SECOND), failure);
            merges.set(merges.get() + usize::from(c.tablets().len() < before));
        }
        done.set(true);
    };
    tokio::join!(join_all((0..4).map(client)), changes);
    assert!(merges.get() == 30 && moved.get() > 500, "{merges:?} {moved:?}");
    let received = join_all((100..200).map(|id| c.get(TABLE, id))).await;
    assert_eq!(received.into_iter().flatten().sum::<i64>(), moved.get());
}
