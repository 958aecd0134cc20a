//! A transaction's leases keep out the same requests after every kind of change of owner.

use lg_tablet::protocol::*;
use lg_types::Mode::*;
use lg_types::cluster::Wish;
use lg_types::{KeyRange, Mode, NodeId, TxnId};
use tokio::time::sleep;

use crate::cluster::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Takeover,
    Move,
    Split,
}

const MODES: [Mode; 5] = [Shared, Exclusive, KeyShare, KeyChange, Total];
const CHANGES: [Change; 3] = [Change::Takeover, Change::Move, Change::Split];

pub async fn undergo(c: &Cluster, change: Change) {
    let before = c.tablet(TABLE, 1);
    match change {
        Change::Takeover => c.kill(c.owner()),
        Change::Move => {
            let is_free = |node: &NodeId| *node != c.owner() && c.control.map().state(*node).is_live();
            c.control.request_move(before.id, (1..=8).map(NodeId).find(is_free).unwrap())
        }
        Change::Split => c.control.wish(c.owner(), Wish::Cut(before.id, vec![key(50)])),
    }
    while c.tablet(TABLE, 1).id == before.id && c.tablet(TABLE, 1).log == before.log {
        sleep(SECOND / 100).await;
    }
}

/// The modes in which another transaction is granted row 1.
async fn granted(c: &Cluster) -> Vec<Mode> {
    let mut granted = Vec::new();
    for mode in MODES {
        let (txn, wait, window) = (c.txn(), Wait::For(SECOND / 20), Window { max_rows: 0, reverse: false });
        granted.extend(c.ask(TABLE, 1, Lock { mode, wait, window, ..lock(txn, 1) }).await.map(|_| mode));
        c.ask(TABLE, 1, Unlock { txn, keep_leases: false }).await.unwrap();
    }
    granted
}

async fn hold(c: &Cluster, modes: &[Mode]) -> TxnId {
    let txn = c.txn();
    c.ask(TABLE, 2, lock(txn, 2)).await.unwrap();
    for &mode in modes {
        c.ask(TABLE, 1, Lock { mode, ..lock(txn, 1) }).await.unwrap();
    }
    txn
}

async fn prepare(c: &Cluster, modes: &[Mode], writes: bool) {
    let txn = hold(c, modes).await;
    let rows = (2 - i64::from(writes)..=2).map(|id| (key(id), Some(row(id, 5)))).collect();
    let (writes, participants) = (Writes { rows, ..Writes::default() }, vec![(TABLE, KeyRange::default())]);
    c.ask(TABLE, 1, Prepare { once: c.once(), txn, writes, participants }).await.unwrap();
}

/// Each mode, and each two in either order.
fn every_pair() -> impl Iterator<Item = [Mode; 2]> {
    MODES.into_iter().flat_map(|first| MODES.map(|second| [first, second]))
}

/// Each change alone, and followed by each other.
async fn check_through(changes: &[Change], modes: [Mode; 2], begin: impl AsyncFn(&Cluster)) {
    for first in changes {
        for second in changes.iter().filter(|second| *second != first) {
            let c = Cluster::start().await;
            c.finalize();
            begin(&c).await;
            let free = granted(&c).await;
            assert!(!free.contains(&Total));
            for &change in [first, second] {
                undergo(&c, change).await;
                assert_eq!(
                    granted(&c).await,
                    free,
                    "{modes:?} after {change:?}, of {first:?} and {second:?}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_prepare_keeps_each_mode_of_its_leases() {
    for modes in every_pair() {
        check_through(&CHANGES, modes, async |c| prepare(c, &modes, false).await).await;
        if modes.iter().any(|mode| mode.covers(Exclusive)) {
            check_through(&CHANGES, modes, async |c| prepare(c, &modes, true).await).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_transaction_keeps_each_mode_through_moves_and_splits() {
    for modes in every_pair() {
        check_through(&CHANGES[1..], modes, async |c| _ = hold(c, &modes).await).await;
    }
}

async fn waits_instead_of_skipping(c: &Cluster) -> bool {
    waits(
        SECOND,
        c.ask(TABLE, 1, Lock { wait: Wait::Skip, began: Some(lg_types::Timestamp::MIN), ..lock(c.txn(), 1) }),
    )
    .await
}

#[tokio::test(start_paused = true)]
async fn a_row_between_the_keys_of_a_prepared_load_is_not_skipped() {
    for change in CHANGES {
        let c = Cluster::start().await;
        c.ask(TABLE, 0, crate::loads::prepare_for(&c, [0, 2].into_iter()).await).await.unwrap();
        undergo(&c, change).await;
        assert!(waits_instead_of_skipping(&c).await, "{change:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_in_the_gaps_of_a_load_that_has_yet_to_prepare_is_not_skipped() {
    for change in [Change::Move, Change::Split] {
        let c = Cluster::start().await;
        c.finalize();
        let gaps = LockGaps {
            txn: c.txn(),
            range: KeyRange::default(),
            takes: true,
            for_load: Some(false),
            found: None,
        };
        c.ask(TABLE, 0, gaps).await.unwrap();
        undergo(&c, change).await;
        assert!(waits_instead_of_skipping(&c).await, "{change:?}");
    }
}
