//! Disks that take no more, which the journals find out first.

use std::future::pending;

use lg_txn::{Table, Wait};
use lg_types::SqlState;
use lg_value::Change;
use tokio::time::{sleep, timeout};

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn writes_are_refused_while_disks_are_full_and_none_is_lost() {
    let c = Cluster::start().await;
    c.load(1..3, 0).await;
    let add = async |id| {
        let mut session = c.gateway.session("test");
        session.apply(Table::new(TABLE, 1), key(id), &Change::add(1, 1), Wait::Forever, pending()).await
    };
    c.disks.values().take(3).for_each(|disk| disk.set_full(true));
    let mut acknowledged = 0;
    // The write that finds no room is in the log already, so it can only wait.
    while let Ok(written) = timeout(2 * SECOND, add(1)).await {
        written.unwrap();
        acknowledged += 1;
        assert!(acknowledged < 10_000, "the journals never filled");
    }
    for _ in 0..10 {
        assert_eq!(state(timeout(SECOND / 5, add(2)).await.unwrap()), SqlState::DISK_FULL);
        assert_eq!(c.get(TABLE, 1).await, Some(acknowledged));
        sleep(SECOND).await;
    }
    let report = &c.control.reports()[&c.tablet(TABLE, 1).id];
    assert!(report.trouble.as_ref().is_some_and(|why| why.contains("disk is full")) && !report.stalled);

    c.disks.values().for_each(|disk| disk.set_full(false));
    sleep(2 * SECOND).await;
    add(2).await.unwrap();
    assert_eq!((c.get(TABLE, 1).await, c.get(TABLE, 2).await), (Some(acknowledged + 1), Some(1)));
}
