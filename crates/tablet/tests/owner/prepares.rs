//! A transaction over two tablets, whose gateway goes quiet at the worst moments.

use lg_tablet::Config;
use lg_tablet::protocol::*;
use lg_types::cluster::Command;
use lg_types::{KeyRange, NodeId, RequestId, SqlState, TableId, Timestamp, TxnId};
use tokio::time::sleep;

use crate::cluster::*;
use crate::inheritance::{Change, undergo};

/// Locks row 1 of both tables, and returns the prepares that would set it to 5.
async fn begin(c: &Cluster) -> [Prepare; 2] {
    begin_as(c, c.txn()).await
}

async fn begin_as(c: &Cluster, txn: TxnId) -> [Prepare; 2] {
    let once = c.once();
    let prepare = async |table| {
        let writes = c.commit(txn, &c.lock(table, txn, 1).await.unwrap().0, 1, 5).writes;
        let participants = vec![(TABLE, KeyRange::default()), (OTHER, KeyRange::default())];
        Prepare { once, txn, writes, participants }
    };
    [prepare(TABLE).await, prepare(OTHER).await]
}

async fn vote(c: &Cluster, table: TableId, prepare: &Prepare) -> Timestamp {
    let (Vote::Prepared(at) | Vote::Committed(at)) = c.ask(table, 1, prepare.clone()).await.unwrap();
    at
}

async fn both(c: &Cluster) -> (Option<i64>, Option<i64>) {
    tokio::join!(c.get(TABLE, 1), c.get(OTHER, 1))
}

#[tokio::test(start_paused = true)]
async fn with_all_votes_saved_it_commits_at_the_highest_even_if_both_owners_die() {
    let c = Cluster::start().await;
    let [first, second] = begin(&c).await;
    let at = vote(&c, TABLE, &first).await.max(vote(&c, OTHER, &second).await);
    assert!(waits(SECOND, c.get(TABLE, 1)).await, "the client may have been told that it committed");
    c.kill(c.tablet(TABLE, 1).owner.node);
    c.kill(c.tablet(OTHER, 1).owner.node);
    assert_eq!(both(&c).await, (Some(5), Some(5)));
    for table in [TABLE, OTHER] {
        assert!(c.ask(table, 1, read(1, Some(Timestamp(at.0 - 1)))).await.unwrap().rows.is_empty());
        assert_eq!(c.ask(table, 1, read(1, Some(at))).await.unwrap().rows.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn moves_do_not_prolong_the_wait_for_a_silent_gateway() {
    let c = Cluster::start().await;
    c.finalize();
    let [first, _] = begin(&c).await;
    vote(&c, TABLE, &first).await;
    for _ in 0..4 {
        sleep(SECOND).await;
        undergo(&c, Change::Move).await;
    }
    assert_eq!(c.ask(TABLE, 1, OpenPrepares).await.unwrap(), []);
}

/// The reader's own clock is far behind.
#[tokio::test(start_paused = true)]
async fn a_snapshot_of_everything_passes_a_commit_that_only_its_owner_knew_of() {
    for dies in [false, true] {
        let c = Cluster::start().await;
        let (host, node) = (lg_types::Host::simulated(NodeId(97), SECOND, 0), NodeId(97));
        let control = c.control.join(&host);
        c.control.set_state(node, lg_types::cluster::NodeState::Removed);
        let mut reader = lg_txn::Gateway::start(host, c.network.start(node), control).session("test");
        let [first, second] = begin(&c).await;
        let at = vote(&c, OTHER, &second).await.max(vote(&c, TABLE, &first).await);
        if dies {
            c.kill(c.tablet(TABLE, 1).owner.node);
        }
        assert!(reader.transaction_snapshot().await.unwrap().at() > at, "dies: {dies}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_passes_over_a_row_that_is_being_finished_unless_that_may_have_been_aborted() {
    let c = Cluster::start().await;
    c.load(1..3, 0).await;
    let [first, _] = begin(&c).await;
    vote(&c, TABLE, &first).await;
    let claim = async || {
        let candidates = Vec::from_iter([1, 2].map(|id| (key(id), vec![lg_value::Value::Int(0)])));
        let (txn, mode) = (c.txn(), lg_types::Mode::Exclusive);
        let claim =
            LockFirst { txn, mode, count: 1, columns: vec![1], candidates, passes_table_locks: false };
        c.ask(TABLE, 1, claim).await.unwrap().0
    };
    assert_eq!(tokio::time::timeout(SECOND / 10, claim()).await, Ok(vec![false, true]));
    sleep(SECOND).await;
    let (taken, _) = tokio::join!(claim(), async {
        sleep(SECOND / 10).await;
        c.ask(TABLE, 1, Decide { id: first.once.id, txn: first.txn, commit: None }).await
    });
    assert_eq!(taken, [true]);
}

/// Asks for row 1 in one of the three ways that do not queue.
async fn is_granted_unqueued(c: &Cluster, txn: TxnId, way: usize) -> bool {
    let at_once = Wait::For(Default::default());
    match way {
        0 => c
            .ask(TABLE, 1, Lock { wait: at_once, ..lock(txn, 1) })
            .await
            .map(|got| assert_eq!(got.page.rows.len(), 1))
            .is_ok(),
        1 => c.ask(TABLE, 1, Lock { wait: Wait::Skip, ..lock(txn, 1) }).await.unwrap().skipped.is_empty(),
        _ => c.ask(TABLE, 1, Acquire { wait: at_once, ..c.acquiring(at(1)) }).await.is_ok(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_does_not_queue_waits_a_little_for_a_decision() {
    let c = Cluster::start().await;
    for way in 0..3 {
        let [first, second] = begin(&c).await;
        let commit = Some(vote(&c, TABLE, &first).await.max(vote(&c, OTHER, &second).await));
        let (txn, decide) = (c.txn(), Decide { id: first.once.id, txn: first.txn, commit });
        let is_granted = async || is_granted_unqueued(&c, txn, way).await;
        let (is_granted_early, _) = tokio::join!(is_granted(), async {
            sleep(SECOND * 2 / 5).await;
            c.ask(TABLE, 1, KeepAlive { txns: vec![first.txn] }).await
        });
        assert!(!is_granted_early, "it gives up while the gateway is still at work");
        // The client has been told by now, and the decision is on its way.
        let (is_granted, _) = tokio::join!(is_granted(), async {
            sleep(SECOND / 10).await;
            tokio::join!(c.ask(TABLE, 1, decide.clone()), c.ask(OTHER, 1, decide.clone()))
        });
        assert!(is_granted, "way {way}");
        c.ask(TABLE, 1, Unlock { txn, keep_leases: false }).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_does_not_queue_outwaits_a_large_commit_only_between_its_rows() {
    for way in 0..3 {
        let c = Cluster::start().await;
        c.load(1..2, 0).await;
        let (mut writer, table) = (c.gateway.session("test"), lg_txn::Table::system(TABLE));
        let ids = (0..40_000).step_by(2);
        let locking = lg_txn::Locking::without_rows(lg_types::Mode::Exclusive);
        writer.lock(table, ids.clone().map(at).collect(), locking).await.unwrap();
        ids.for_each(|id| writer.write(TABLE, key(id), Some(row(id, 1))).unwrap());
        // An idle owner would have to save a ceiling before it could take the commit.
        c.lock(TABLE, c.txn(), -1).await.unwrap();
        c.stall_disks(true);
        let (saved, is_granted, ()) = tokio::join!(
            writer.commit(),
            async {
                sleep(SECOND / 10).await;
                is_granted_unqueued(&c, c.txn(), way).await
            },
            async {
                sleep(SECOND / 10).await;
                let written = c.ask(TABLE, 2, Lock { wait: Wait::Skip, ..lock(c.txn(), 2) }).await;
                assert_eq!(written.unwrap().skipped, [0]);
                sleep(SECOND / 10).await;
                c.stall_disks(false);
            }
        );
        saved.unwrap();
        assert!(is_granted, "way {way}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_does_not_queue_outwaits_a_silent_gateway() {
    for way in 0..3 {
        let c = Cluster::start().await;
        let [first, second] = begin(&c).await;
        tokio::join!(vote(&c, TABLE, &first), vote(&c, OTHER, &second));
        let is_granted = tokio::time::timeout(3 * SECOND, is_granted_unqueued(&c, c.txn(), way)).await;
        assert_eq!(is_granted, Ok(true), "way {way}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_does_not_queue_outwaits_a_late_decision() {
    let c = Cluster::start().await;
    let gateway = NodeId(97);
    let net = c.network.start(gateway);
    net.serve::<lg_tablet::IsDecided>(|_, _, responder| responder.reply(&true));
    for way in 0..3 {
        let txn = TxnId(Timestamp(c.now().0 & !u64::from(NodeId::MAX.0) | u64::from(gateway.0)));
        let [first, second] = begin_as(&c, txn).await;
        let commit = Some(vote(&c, TABLE, &first).await.max(vote(&c, OTHER, &second).await));
        let (rival, decide) = (c.txn(), Decide { id: first.once.id, txn, commit });
        let (is_granted, _) = tokio::join!(is_granted_unqueued(&c, rival, way), async {
            for _ in 0..3 {
                sleep(SECOND * 2 / 5).await;
                c.ask(TABLE, 1, KeepAlive { txns: vec![txn] }).await.unwrap();
            }
            tokio::join!(c.ask(TABLE, 1, decide.clone()), c.ask(OTHER, 1, decide.clone()))
        });
        assert!(is_granted, "way {way}");
        c.ask(TABLE, 1, Unlock { txn: rival, keep_leases: false }).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_takeover_waits_for_the_earlier_users_prepare() {
    use lg_tablet::protocol::{LeaseRef, Use};
    let c = Cluster::start().await;
    for (id, mode) in [(5, lg_types::Mode::Exclusive), (6, lg_types::Mode::Shared)] {
        let acquire = Acquire { mode, ..c.acquiring(at(id)) };
        let user = Some(acquire.once.id);
        let token = c.ask(TABLE, id, acquire).await.unwrap()[0];
        let [mut first, second] = begin(&c).await;
        first.writes.holds.push(lg_tablet::protocol::Hold { span: at(id), token, user });
        let voted = vote(&c, TABLE, &first).await;
        let take = Use { once: c.once(), lease: LeaseRef { key: key(id), token }, role: "test".into() };
        assert!(waits(SECOND / 2, c.ask(TABLE, id, take.clone())).await, "{mode:?}");
        let commit = Some(voted.max(vote(&c, OTHER, &second).await));
        for table in [TABLE, OTHER] {
            c.ask(table, 1, Decide { id: first.once.id, txn: first.txn, commit }).await.unwrap();
        }
        c.ask(TABLE, id, take).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_end_of_waits_spares_the_commit() {
    let c = Cluster::start().await;
    let (hold, txn) = (c.acquire(5).await.unwrap(), c.txn());
    // The commit waits for this prepare, which is under the same lease.
    let [mut first, _] = begin(&c).await;
    first.writes.holds.push(hold.clone());
    vote(&c, TABLE, &first).await;
    let (saved, ()) = tokio::join!(c.ask(TABLE, 5, c.commit(txn, &hold, 5, 7)), async {
        sleep(SECOND / 10).await;
        c.ask(TABLE, 5, Unlock { txn, keep_leases: true }).await.unwrap();
        c.ask(TABLE, 1, Decide { id: first.once.id, txn: first.txn, commit: None }).await.unwrap();
    });
    saved.unwrap();
}

#[tokio::test(start_paused = true)]
async fn with_a_vote_missing_it_aborts_and_the_late_prepare_is_refused() {
    let c = Cluster::start().await;
    let [first, late] = begin(&c).await;
    vote(&c, TABLE, &first).await;
    assert_eq!(both(&c).await, (None, None));
    assert_eq!(state(c.ask(OTHER, 1, late).await), SqlState::SERIALIZATION_FAILURE);
    assert_eq!(both(&c).await, (None, None));
}

/// A deposed owner may hear "aborted" of a commit that the others have forgotten, and reads snapshots unconfirmed.
#[tokio::test(start_paused = true)]
async fn a_snapshot_shows_an_abort_only_once_that_is_saved() {
    let c = Cluster::start().await;
    let [first, _] = begin(&c).await;
    let snapshot = Some(vote(&c, TABLE, &first).await);
    c.stall_disks(true);
    let abort = Decide { id: first.once.id, txn: first.txn, commit: None };
    assert!(waits(SECOND / 10, c.ask(TABLE, 1, abort)).await);
    assert!(waits(SECOND / 10, c.ask(TABLE, 1, read(1, snapshot))).await);
    assert!(!waits(SECOND / 10, c.ask(TABLE, 2, read(2, snapshot))).await, "it is still under the ceiling");
    c.stall_disks(false);
    assert!(c.ask(TABLE, 1, read(1, snapshot)).await.unwrap().rows.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_slow_transaction_is_left_alone_while_its_gateway_renews() {
    let c = Cluster::start().await;
    let [first, slow] = begin(&c).await;
    vote(&c, TABLE, &first).await;
    for _ in 0..10 {
        sleep(SECOND).await;
        for table in [TABLE, OTHER] {
            c.ask(table, 1, KeepAlive { txns: vec![first.txn] }).await.unwrap();
        }
    }
    vote(&c, OTHER, &slow).await;
    assert_eq!(both(&c).await, (Some(5), Some(5)));
}

/// The gateway tells one participant, moves on, and never tells the other, which is out of reach.
#[tokio::test(start_paused = true)]
async fn a_commit_is_remembered_until_every_participant_has_heard() {
    let c = Cluster::start().await;
    let [first, second] = begin(&c).await;
    let time = vote(&c, TABLE, &first).await.max(vote(&c, OTHER, &second).await);
    c.network.partition(&[c.owner()], &[c.tablet(OTHER, 1).owner.node]);
    let id = first.once.id;
    c.ask(TABLE, 1, Decide { id, txn: first.txn, commit: Some(time) }).await.unwrap();
    let once = Once { settled_below: RequestId(c.now()), ..c.once() };
    c.ask(TABLE, 9, Acquire { once, ..c.acquiring(at(9)) }).await.unwrap();
    assert!(waits(20 * SECOND, c.ask(TABLE, 1, Retire)).await);
    c.network.heal();
    assert_eq!(both(&c).await, (Some(5), Some(5)));

    c.ask(TABLE, 1, Retire).await.unwrap();
    assert_eq!(state(c.ask(TABLE, 1, first).await), SqlState::OUTCOME_UNKNOWN);
}

#[tokio::test(start_paused = true)]
async fn a_participant_whose_table_was_dropped_has_refused() {
    let c = Cluster::start().await;
    let [first, _] = begin(&c).await;
    vote(&c, TABLE, &first).await;
    c.ask(OTHER, 1, Retire).await.unwrap();

    // A vote now could be acknowledged, and then be lost with the table. So none is given, by a successor either.
    c.kill(c.tablet(OTHER, 1).owner.node);
    let txn = c.txn();
    let Commit { once, writes, .. } = c.commit(txn, &c.lock(OTHER, txn, 2).await.unwrap().0, 2, 5);
    let late = Prepare { once, txn, writes, participants: first.participants };
    assert_eq!(state(c.ask(OTHER, 2, late).await), SqlState::SERIALIZATION_FAILURE);
    c.control.command(Command::DropTable { table: OTHER });
    assert_eq!(c.get(TABLE, 1).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_split_carries_open_prepares_and_both_kinds_of_lease() {
    let c = Cluster::with(Config { split_bytes: 64 << 10, flush_bytes: 8 << 10, ..Config::default() }).await;
    let [first, second] = begin(&c).await;
    vote(&c, TABLE, &first).await;
    let range = c.acquiring(between(2000, 3000));
    let (user, token) = (Some(range.once.id), c.ask(TABLE, 2000, range).await.unwrap()[0]);
    let txn = c.txn();
    let (hold, _) = c.lock(TABLE, txn, 5000).await.unwrap();
    c.load(100..1100, 0).await;
    sleep(SECOND).await;
    assert_ne!(c.tablet(TABLE, 1).id, c.tablet(TABLE, 2500).id);

    vote(&c, OTHER, &second).await;
    c.ask(TABLE, 5000, c.commit(txn, &hold, 5000, 1)).await.unwrap();
    c.write_under(&Hold { span: at(2500), token, user }, 2500, 1).await.unwrap();
    c.kill(c.owner());
    assert_eq!(both(&c).await, (Some(5), Some(5)));
}

#[tokio::test(start_paused = true)]
async fn a_read_of_a_range_shows_no_write_without_those_of_earlier_times() {
    let c = Cluster::start().await;
    let prepare = async |id| {
        let txn = c.txn();
        let Commit { once, writes, .. } = c.commit(txn, &c.lock(TABLE, txn, id).await.unwrap().0, id, 5);
        let participants = vec![(TABLE, KeyRange::default()), (OTHER, KeyRange::default())];
        let time = vote(&c, TABLE, &Prepare { once, txn, writes, participants }).await;
        Decide { id: once.id, txn, commit: Some(time) }
    };
    let first = prepare(1).await;
    // These arrive while the read waits for the first.
    let writes = async {
        sleep(SECOND / 50).await;
        let second = prepare(2).await;
        c.load(3..4, 5).await;
        c.ask(TABLE, 1, first).await.unwrap();
        sleep(SECOND / 50).await;
        c.ask(TABLE, 2, second).await.unwrap();
    };
    let (page, ()) =
        tokio::join!(c.ask(TABLE, 1, Read { spans: vec![between(0, 9)], ..read(1, None) }), writes);
    assert_eq!(Vec::from_iter(page.unwrap().rows.into_iter().map(|(key, _)| key)), [1, 2, 3].map(key));
}
