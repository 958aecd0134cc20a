//! Bulk loads into tablets that have rows, leases, readers and a history.

use std::pin::pin;
use std::sync::Arc;

use lg_rows::{Load, LoadKind, RowNumber, Sorter};
use lg_tablet::protocol::{Acquire, Expect, Hold, Keep, LockGaps, Prepare, StopExpecting, Wait, Writes};
use lg_txn::{Isolation, Loading, Locking, Reading, Rivalry, Session, Table, Terms};
use lg_types::cluster::Command;
use lg_types::{KeyRange, Mode, Result, Span, SqlState, TableId, error};
use tokio::time::{Instant, sleep};

use crate::cluster::*;
use crate::spreading::cut;

pub fn new_load(c: &Cluster) -> Arc<Load> {
    load_that(c, false)
}

fn load_that(c: &Cluster, replaces: bool) -> Arc<Load> {
    let duplicate = Arc::new(|_: &_| error!(UNIQUE_VIOLATION, "taken"));
    let kind = LoadKind { table: TABLE, name: String::new(), replaces, layout: layout(1).into(), duplicate };
    Load::new(&c.storage(lg_types::NodeId(c.owner().0 % 8 + 1)), kind)
}

/// A transaction that has loaded these rows, each with the value 7.
pub async fn stage_in(c: &Cluster, load: Arc<Load>, ids: impl Iterator<Item = i64>) -> Result<Session> {
    let mut session = c.gateway.session("test");
    let mut loading = session.begin_load(load, Table::new(TABLE, 1), None).await?;
    session.load(&mut loading, ids.map(|id| (key(id), Some(row(id, 7)), RowNumber::NONE)).collect()).await?;
    session.finish_load(loading).await.map(|()| session)
}

async fn stage(c: &Cluster, ids: impl Iterator<Item = i64>) -> Session {
    stage_in(c, new_load(c), ids).await.unwrap()
}

pub async fn bulk_load(c: &Cluster, ids: impl Iterator<Item = i64>) -> Result<()> {
    stage_in(c, new_load(c), ids).await?.commit().await
}

/// It commits a load. No gateway will tell the tablet so, which must find out by itself.
pub async fn prepare_for(c: &Cluster, ids: impl Iterator<Item = i64>) -> Prepare {
    let (mut sorter, txn) = (Sorter::new(new_load(c)), c.txn());
    c.ask(TABLE, 0, Expect(sorter.load.id)).await.unwrap();
    sorter.add(ids.map(|id| (key(id), Some(row(id, 7)), RowNumber::NONE)).collect()).await.unwrap();
    let loaded = sorter.finish().await.unwrap().unwrap();
    let gaps = LockGaps { txn, range: loaded.range(), takes: true, for_load: Some(false), found: None };
    c.ask(TABLE, 0, gaps).await.unwrap();
    let writes = Writes { loads: vec![(loaded, c.now())], ..Writes::default() };
    Prepare { once: c.once(), txn, writes, participants: vec![(TABLE, KeyRange::default())] }
}

pub async fn delete(c: &Cluster, id: i64) {
    let mut session = c.gateway.session("test");
    session.lock(Table::system(TABLE), vec![at(id)], Locking::without_rows(Mode::Exclusive)).await.unwrap();
    session.write(TABLE, key(id), None).unwrap();
    session.commit().await.unwrap();
}

async fn keys(session: &mut Session, reverse: bool) -> Vec<lg_types::Key> {
    let (all, reading) = (vec![Span::Range(KeyRange::default())], Reading { reverse, ..Reading::default() });
    let rows = session.scan(Table::new(TABLE, 1), all, reading).await.unwrap().all().await.unwrap();
    rows.into_iter().map(|(key, _)| key).collect()
}

#[tokio::test(start_paused = true)]
async fn rows_in_more_runs_than_one_merge_takes_come_out_in_order_and_only_once() {
    let rows = lg_rows::Config { segment_bytes: 2 << 10, ..Default::default() };
    let c = Cluster::with_all(Default::default(), Default::default(), rows).await;
    c.load(5000..5010, 1).await;
    let shuffled = || (0..30_000).map(|nth| nth * 7919 % 30_000).filter(|id| !(5000..5010).contains(id));
    for again in [3, 5005] {
        assert_eq!(
            state(bulk_load(&c, shuffled().take(3000).chain([3, again])).await),
            SqlState::UNIQUE_VIOLATION
        );
    }
    let (mut own, mut other) = (stage(&c, shuffled()).await, c.gateway.session("test"));
    assert!(keys(&mut own, false).await.into_iter().eq((0..30_000).map(key)));
    assert!(keys(&mut own, true).await.into_iter().eq((0..30_000).rev().map(key)));
    assert_eq!(keys(&mut other, false).await.len(), 10);
    own.commit().await.unwrap();
    assert!(keys(&mut other, false).await.into_iter().eq((0..30_000).map(key)));
}

#[tokio::test(start_paused = true)]
async fn loaded_segments_outlast_sweeps_and_takeovers() {
    let c = Cluster::start().await;
    let (mut session, first) = (stage(&c, 0..1000).await, c.owner());
    c.kill(first);
    c.boot(first).await;
    sleep(200 * SECOND).await;
    assert_eq!(c.get(TABLE, 5).await, None);
    session.commit().await.unwrap();
    assert_eq!(c.get(TABLE, 5).await, Some(7));
    c.kill(c.owner());
    sleep(100 * SECOND).await;
    assert_eq!(c.get(TABLE, 999).await, Some(7));
}

#[tokio::test(start_paused = true)]
async fn a_load_that_was_not_expected_all_along_cannot_commit() {
    let c = Cluster::start().await;
    let load = new_load(&c);
    let mut session = stage_in(&c, load.clone(), 0..1000).await.unwrap();
    c.ask(TABLE, 0, StopExpecting(load.id)).await.unwrap();
    c.ask(TABLE, 0, Expect(load.id)).await.unwrap();
    assert_eq!(state(session.commit().await), SqlState::SERIALIZATION_FAILURE);
    assert_eq!(c.get(TABLE, 5).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_key_that_is_taken_before_the_commit_fails_it_wherever_that_row_is_by_then() {
    for (is_loaded, wait, kills) in
        [(false, 0, false), (false, 60, false), (false, 0, true), (true, 0, false)]
    {
        let c = Cluster::start().await;
        let mut session = stage(&c, 0..1000).await;
        if is_loaded {
            bulk_load(&c, 999..2000).await.unwrap()
        } else {
            c.load(500..501, 1).await
        }
        sleep(wait * SECOND).await;
        if kills {
            c.kill(c.owner());
        }
        assert_eq!(state(session.commit().await), SqlState::UNIQUE_VIOLATION);
        assert_eq!(c.get(TABLE, 5).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn an_earlier_deletion_hides_no_loaded_row_and_a_later_one_does() {
    let c = Cluster::start().await;
    c.load(5..6, 1).await;
    delete(&c, 5).await;
    bulk_load(&c, 0..10).await.unwrap();
    delete(&c, 6).await;
    for wait in [0, 60, 0] {
        assert_eq!((c.get(TABLE, 5).await, c.get(TABLE, 6).await), (Some(7), None));
        assert_eq!(keys(&mut c.gateway.session("test"), false).await.len(), 9);
        let owner = c.owner();
        c.kill(owner);
        c.boot(owner).await;
        sleep(wait * SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_waits_for_a_lease_on_one_of_its_keys_and_for_no_other() {
    let c = Cluster::start().await;
    let acquire = Acquire { ttl: 20 * SECOND, ..c.acquiring(at(5)) };
    let (user, token) = (Some(acquire.once.id), c.ask(TABLE, 5, acquire).await.unwrap()[0]);
    assert!(!waits(2 * SECOND, async { bulk_load(&c, (0..10).step_by(2)).await.unwrap() }).await);
    let mut odd = pin!(bulk_load(&c, (1..10).step_by(2)));
    assert!(waits(5 * SECOND, odd.as_mut()).await);
    assert!(!waits(SECOND, c.load(4..5, 1)).await, "meanwhile it holds nothing");
    c.write_under(&Hold { span: at(5), token, user }, 5, 1).await.unwrap();
    assert_eq!(state(odd.await), SqlState::UNIQUE_VIOLATION);
    assert_eq!((c.get(TABLE, 3).await, c.get(TABLE, 5).await), (None, Some(1)));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_from_before_a_load_can_neither_see_nor_lock_nor_hide_the_loaded_rows() {
    let c = Cluster::start().await;
    let (table, locking) = (Table::new(TABLE, 1), Locking::new(Mode::Exclusive, Wait::Forever));
    bulk_load(&c, (0..1000).step_by(2)).await.unwrap();
    let mut early = c.gateway.session("test");
    early.set_isolation(Isolation::RepeatableRead);
    assert!(early.get(Table::new(OTHER, 1), key(1)).await.unwrap().is_none());
    bulk_load(&c, (1..1000).step_by(2)).await.unwrap();
    assert!(early.get(table, key(5)).await.unwrap().is_none());
    assert_eq!(c.get(TABLE, 5).await, Some(7));
    for span in [at(5), between(10, 20)] {
        assert_eq!(state(early.lock(table, vec![span], locking).await), SqlState::SERIALIZATION_FAILURE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_kept_snapshot_outlasts_an_owner_that_dies_just_after_a_load() {
    for milliseconds in (0..16).step_by(2) {
        let c = Cluster::start().await;
        c.load(0..1, 1).await;
        let at = c.now();
        c.ask(TABLE, 0, Keep { at, term: 60 * SECOND }).await.unwrap();
        bulk_load(&c, 1..10).await.unwrap();
        sleep(milliseconds * SECOND / 1000).await;
        c.kill(c.owner());
        for (id, rows) in [(0, 1), (1, 0)] {
            assert_eq!(c.ask(TABLE, id, read(id, Some(at))).await.unwrap().rows.len(), rows);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_between_two_loads_sees_the_first_however_late_that_is_decided() {
    let c = Cluster::start().await;
    let (first, rival) = (prepare_for(&c, 0..10).await, prepare_for(&c, 20..30).await);
    c.ask(TABLE, 0, first).await.unwrap();
    assert_eq!(state(c.ask(TABLE, 0, rival).await), SqlState::SERIALIZATION_FAILURE);
    let between = c.now();
    stage_in(&c, load_that(&c, true), 10..20).await.unwrap().commit().await.unwrap();
    for (id, rows) in [(5, 1), (15, 0)] {
        assert_eq!(c.ask(TABLE, id, read(id, Some(between))).await.unwrap().rows.len(), rows);
        assert_eq!(c.get(TABLE, id).await, Some(7));
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_load_brings_back_no_row_after_a_compaction() {
    let c = Cluster::start().await;
    let prepare = prepare_for(&c, 0..4).await;
    c.ask(TABLE, 0, prepare.clone()).await.unwrap();
    assert_eq!(c.get(TABLE, 2).await, Some(7));
    delete(&c, 2).await;
    sleep(60 * SECOND).await;
    let _ = c.ask(TABLE, 0, prepare).await;
    assert_eq!((c.get(TABLE, 1).await, c.get(TABLE, 2).await), (Some(7), None));
}

#[tokio::test(start_paused = true)]
async fn a_short_scan_passes_the_rows_that_its_own_load_deletes_by_the_page() {
    let c = Cluster::start().await;
    bulk_load(&c, 0..6004).await.unwrap();
    let (table, mut session) = (Table::new(TABLE, 1), c.gateway.session("test"));
    let mut loading = session.begin_load(load_that(&c, true), table, None).await.unwrap();
    let deletions = (0..3000).chain(3004..6004).map(|id| (key(id), None, RowNumber::NONE));
    session.load(&mut loading, deletions.collect()).await.unwrap();
    session.finish_load(loading).await.unwrap();
    for (reverse, ids) in [(false, [3000, 3001, 3002]), (true, [3003, 3002, 3001])] {
        let (began, reading) = (Instant::now(), Reading { reverse, limit: Some(3), ..Reading::default() });
        let mut scans = session.scans(table, vec![vec![between(0, 7000)]], reading).await.unwrap();
        for id in ids {
            assert_eq!(scans[0].next(1).await.unwrap(), Some(vec![(key(id), row(id, 7))]));
        }
        assert!(began.elapsed() < SECOND / 2, "{:?} on the simulated clock", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_notices_that_another_has_taken_a_lease_that_it_lost() {
    let c = Cluster::start().await;
    let mut session = stage(&c, 0..10).await;
    session.lock(Table::new(TABLE, 1), vec![at(5)], Locking::without_rows(Mode::Exclusive)).await.unwrap();
    c.kill(c.owner());
    let mut rival = c.gateway.session("test");
    rival.lock(Table::new(TABLE, 1), vec![at(5)], Locking::without_rows(Mode::Exclusive)).await.unwrap();
    let outcome = tokio::time::timeout(10 * SECOND, session.commit()).await;
    assert_eq!(state(outcome.unwrap()), SqlState::SERIALIZATION_FAILURE);
}

#[tokio::test(start_paused = true)]
async fn a_load_commits_under_a_lease_that_its_connection_took_afterwards() {
    for span in [at(5), between(3, 7)] {
        let c = Cluster::start().await;
        let (table, mut session) = (Table::new(TABLE, 1), c.gateway.session("test"));
        let mut loading = session.begin_load(new_load(&c), table, None).await.unwrap();
        let rows = (0..10).map(|id| (key(id), Some(row(id, 7)), RowNumber::NONE));
        session.load(&mut loading, rows.collect()).await.unwrap();
        let terms = Terms { mode: Mode::Exclusive, ttl: 60 * SECOND, wait: SECOND, attach: true, name: None };
        session.acquire(table, vec![span], &terms).await.unwrap();
        session.finish_load(loading).await.unwrap();
        // From here on the transaction holds its keys.
        let late = session.acquire(table, vec![at(9)], &terms).await;
        assert_eq!(state(late.map(drop)), SqlState::NOT_IN_PREREQUISITE_STATE);
        assert!(!waits(5 * SECOND, async { session.commit().await.unwrap() }).await);
        assert_eq!(c.get(TABLE, 5).await, Some(7));
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_whose_segments_are_gone_fails_at_once() {
    let c = Cluster::start().await;
    let mut sorter = Sorter::new(new_load(&c));
    sorter.add((0..5000).map(|id| (key(id), Some(row(id, 7)), RowNumber::NONE)).collect()).await.unwrap();
    let loaded = sorter.finish().await.unwrap().unwrap();
    sorter.load.release();
    sleep(200 * SECOND).await;
    let outcome = tokio::time::timeout(SECOND, sorter.load.make_whole(&loaded)).await;
    assert_eq!(state(outcome.unwrap()), SqlState::SERIALIZATION_FAILURE);

    let unreadable = || async { Err::<(), _>(error!(SYSTEM_ERROR, "rows cannot be read")) };
    let outcome = tokio::time::timeout(SECOND, sorter.load.persist_on(&loaded, unreadable)).await;
    assert_eq!(state(outcome.unwrap()), SqlState::SERIALIZATION_FAILURE);

    // Also if its stores are silent at first.
    let nodes = || (1..=8).map(lg_types::NodeId);
    nodes().for_each(|node| c.network.pause(node));
    let mut mending = pin!(sorter.load.make_whole(&loaded));
    assert!(waits(5 * SECOND, &mut mending).await);
    nodes().for_each(|node| c.network.resume(node));
    let outcome = tokio::time::timeout(10 * SECOND, mending).await;
    assert_eq!(state(outcome.unwrap()), SqlState::SERIALIZATION_FAILURE);
}

#[tokio::test(start_paused = true)]
async fn a_load_that_lost_its_anchor_fails_only_if_a_table_lock_came_between() {
    for is_locked in [false, true] {
        let c = Cluster::start().await;
        c.control.command(Command::CreateTable { table: TableId::CATALOG, seen: u64::MAX });
        let (table, mut session) = (Table::new(TABLE, 1), c.gateway.session("test"));
        let rivalry = Rivalry { gate: key(0), anchor: key(0) };
        let mut loading = session.begin_load(new_load(&c), table, Some(rivalry)).await.unwrap();
        session.load(&mut loading, vec![(key(0), Some(row(0, 7)), RowNumber::NONE)]).await.unwrap();
        session.finish_load(loading).await.unwrap();
        c.ask(TABLE, 0, prepare_for(&c, 20..30).await).await.unwrap();
        c.kill(c.owner());
        assert_eq!(c.get(TABLE, 20).await, Some(7));
        if is_locked {
            let mut migration = c.gateway.session("test");
            migration.lock_whole(table, Mode::Exclusive, Wait::Forever).await.unwrap();
            migration.note_table_lock(TABLE);
            migration.commit().await.unwrap();
        }
        let failure = session.commit().await.err().map(|error| error.state);
        assert_eq!(failure, is_locked.then_some(SqlState::SERIALIZATION_FAILURE));
    }
}

async fn add(session: &mut Session, loading: &mut Loading, ids: std::ops::Range<i64>) {
    session.load(loading, ids.map(|id| (key(id), Some(row(id, 7)), RowNumber::NONE)).collect()).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_load_outlasts_sweeps_in_tablets_that_it_reaches_late_or_that_were_split_off_meanwhile() {
    let rows = lg_rows::Config { segment_bytes: 4 << 10, ..Default::default() };
    let c = Cluster::with_all(Default::default(), Default::default(), rows).await;
    let mut session = c.gateway.session("test");
    let mut loading = session.begin_load(new_load(&c), Table::new(TABLE, 1), None).await.unwrap();
    add(&mut session, &mut loading, 2000..3000).await;
    cut(&c, &[1000, 2500, 4000, 5000]).await;
    assert_eq!(c.tablets().len(), 5);
    for ids in [0..2000, 3000..4500, 4500..6000] {
        sleep(100 * SECOND).await;
        add(&mut session, &mut loading, ids).await;
    }
    session.finish_load(loading).await.unwrap();
    sleep(200 * SECOND).await;
    session.commit().await.unwrap();
    sleep(100 * SECOND).await;
    assert!(keys(&mut c.gateway.session("test"), false).await.into_iter().eq((0..6000).map(key)));
}

#[tokio::test(start_paused = true)]
async fn a_tablet_must_have_expected_a_load_since_that_first_reached_it() {
    for (forgetful, failure) in [(0, Some(SqlState::SERIALIZATION_FAILURE)), (1000, None)] {
        let c = Cluster::start().await;
        cut(&c, &[1000]).await;
        let (load, mut session) = (new_load(&c), c.gateway.session("test"));
        let mut loading = session.begin_load(load.clone(), Table::new(TABLE, 1), None).await.unwrap();
        add(&mut session, &mut loading, 0..10).await;
        // A reminder brings the gateway's clock, which the next two requests lack.
        sleep(10 * SECOND).await;
        c.ask(TABLE, forgetful, StopExpecting(load.id)).await.unwrap();
        c.ask(TABLE, forgetful, Expect(load.id)).await.unwrap();
        add(&mut session, &mut loading, 1000..1010).await;
        session.finish_load(loading).await.unwrap();
        assert_eq!(session.commit().await.err().map(|error| error.state), failure);
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_no_tablet_was_told_of_cannot_commit() {
    let c = Cluster::start().await;
    let (load, mut session) = (new_load(&c), c.gateway.session("test"));
    let mut loading = session.begin_load(load.clone(), Table::new(TABLE, 1), None).await.unwrap();
    loading.sorter.add(vec![(key(5), Some(row(5, 7)), RowNumber::NONE)]).await.unwrap();
    session.finish_load(loading).await.unwrap();
    c.ask(TABLE, 5, Expect(load.id)).await.unwrap();
    assert_eq!(state(session.commit().await), SqlState::SERIALIZATION_FAILURE);
}
