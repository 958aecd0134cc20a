//! A ceiling in the map stands in for those of a wide scan's tablets.

use futures::FutureExt;
use lg_tablet::protocol::*;
use lg_txn::Table;
use lg_types::cluster::Command;
use lg_types::{KeyRange, Timestamp};
use tokio::time::sleep;

use crate::cluster::*;
use crate::inheritance::{Change, undergo};
use crate::spreading::cut;

fn survey(at: Timestamp, is_covered: bool) -> Survey {
    Survey { range: KeyRange::default(), at, bounds: Vec::new(), most_files: 0, is_covered }
}

/// With a snapshot that is far ahead of every clock, and that the map covers.
async fn covered() -> (Cluster, Timestamp) {
    let c = Cluster::start().await;
    c.finalize();
    c.control.activate(lg_types::release::NEWEST);
    c.load(0..10, 0).await;
    sleep(30 * SECOND).await;
    let at = c.now().plus(3600 * SECOND);
    c.control.command(Command::CoverScan(at));
    (c, at)
}

#[tokio::test(start_paused = true)]
async fn a_covered_survey_saves_nothing() {
    let (c, at) = covered().await;
    c.stall_disks(true);
    assert!(!waits(SECOND / 10, c.ask(TABLE, 0, survey(at, true))).await);
    assert!(waits(SECOND / 10, c.ask(TABLE, 0, survey(at, false))).await);
}

#[tokio::test(start_paused = true)]
async fn no_successor_writes_beneath_a_covered_survey() {
    for change in [Change::Takeover, Change::Move, Change::Split] {
        let (c, at) = covered().await;
        let tablet = c.tablet(TABLE, 0);
        assert_eq!(c.send(&tablet, survey(at, true)).await.unwrap().unwrap().size.rows, 10);
        undergo(&c, change).await;
        let granted = c.ask(TABLE, 1, lock(lg_types::TxnId(Timestamp(1)), 1)).await.unwrap();
        assert!(Timestamp(granted.token.0) > at, "{change:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_of_many_tablets_waits_longer_for_a_slow_owner_before_it_asks_them() {
    let (c, _) = covered().await;
    cut(&c, &Vec::from_iter(1..200)).await;
    sleep(5 * SECOND).await;
    let requests_beside = async |pause| {
        let (before, mut session) = (c.gateway.host.meters.owner_requests.get(), c.gateway.session("test"));
        let (owner, all) = (c.owner(), [(Table::system(TABLE), KeyRange::default())]);
        c.network.pause(owner);
        let resume = sleep(pause).map(|()| c.network.resume(owner));
        tokio::join!(resume, session.snapshot(&all)).1.unwrap();
        c.gateway.host.meters.owner_requests.get() - before
    };
    let usual = requests_beside(SECOND / 100).await;
    assert_eq!(requests_beside(SECOND / 4).await, usual);
    // It then asks its tablets, with one message for each owner.
    assert_eq!(requests_beside(SECOND).await, usual + 1);
}
