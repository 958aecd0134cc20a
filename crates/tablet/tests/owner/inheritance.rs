//! A transaction's leases keep out the same requests after every kind of change of owner.

use lg_tablet::protocol::*;
use lg_types::Mode::*;
use lg_types::cluster::Wish;
use lg_types::{KeyRange, Mode, NodeId};
use tokio::time::sleep;

use crate::cluster::*;

#[derive(Clone, Copy, Debug)]
pub enum Change {
    Takeover,
    Move,
    Split,
}

const CHANGES: [Change; 3] = [Change::Takeover, Change::Move, Change::Split];

pub async fn undergo(c: &Cluster, change: Change) {
    let before = c.tablet(TABLE, 1);
    match change {
        Change::Takeover => c.kill(c.owner()),
        Change::Move => c.control.request_move(before.id, NodeId(c.owner().0 % 8 + 1)),
        Change::Split => c.control.wish(c.owner(), Wish::Cut(before.id, vec![key(50)])),
    }
    while c.tablet(TABLE, 1).id == before.id && c.tablet(TABLE, 1).log == before.log {
        sleep(SECOND / 100).await;
    }
}

/// The modes in which another transaction is granted row 1.
async fn granted(c: &Cluster) -> Vec<Mode> {
    let mut granted = Vec::new();
    for mode in [Shared, Exclusive, KeyShare, KeyChange, Total] {
        let (txn, wait, window) = (c.txn(), Wait::For(SECOND / 20), Window { max_rows: 0, reverse: false });
        granted.extend(c.ask(TABLE, 1, Lock { mode, wait, window, ..lock(txn, 1) }).await.map(|_| mode));
        c.ask(TABLE, 1, Unlock { txn, keep_leases: false }).await.unwrap();
    }
    granted
}

async fn prepare(c: &Cluster, modes: &[Mode], writes: bool) {
    let txn = c.txn();
    c.ask(TABLE, 2, lock(txn, 2)).await.unwrap();
    for &mode in modes {
        c.ask(TABLE, 1, Lock { mode, ..lock(txn, 1) }).await.unwrap();
    }
    let rows = (2 - i64::from(writes)..=2).map(|id| (key(id), Some(row(id, 5)))).collect();
    let (writes, participants) = (Writes { rows, ..Writes::default() }, vec![(TABLE, KeyRange::default())]);
    c.ask(TABLE, 1, Prepare { once: c.once(), txn, writes, participants }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_prepare_keeps_each_mode_of_its_leases() {
    let writing =
        [&[Exclusive][..], &[Total], &[Exclusive, KeyChange], &[KeyShare, Exclusive], &[Shared, Exclusive]];
    let reading = [&[Shared][..], &[KeyShare], &[Exclusive], &[Total]];
    for (modes, writes) in
        writing.map(|modes| (modes, true)).into_iter().chain(reading.map(|modes| (modes, false)))
    {
        for change in CHANGES {
            let c = Cluster::start().await;
            c.finalize();
            prepare(&c, modes, writes).await;
            let before = granted(&c).await;
            undergo(&c, change).await;
            assert_eq!(granted(&c).await, before, "{change:?} of {modes:?}, writes: {writes}");
        }
    }
}

/// That is how 0.4.0 logs a change of a key.
#[tokio::test(start_paused = true)]
async fn until_finalize_any_prepared_row_may_be_losing_its_key() {
    let c = Cluster::start().await;
    prepare(&c, &[Exclusive], true).await;
    undergo(&c, Change::Takeover).await;
    assert_eq!(granted(&c).await, []);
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
