//! Disks that take no more, which the journals find out first.

use std::future::pending;
use std::ops::Range;

use lg_shard::Disk;
use lg_txn::{Locking, Table, Wait};
use lg_types::{Mode, SqlState};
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

#[tokio::test(start_paused = true)]
async fn only_deletions_use_the_reserve_and_they_free_their_segments() {
    let c = Cluster::start().await;
    let stored = async || {
        let mut bytes = 0;
        for disk in c.disks.values() {
            bytes += disk.list("segments").await.unwrap().iter().map(|file| file.len).sum::<u64>();
        }
        bytes
    };
    let write = async |ids: Range<i64>, value: Option<i64>| {
        let (mut session, spans) = (c.gateway.session("test"), vec![between(ids.start, ids.end)]);
        session.lock(Table::system(TABLE), spans, Locking::without_rows(Mode::Exclusive)).await?;
        ids.into_iter()
            .try_for_each(|id| session.write(TABLE, key(id), value.map(|value| row(id, value))))?;
        session.commit().await
    };
    c.load(0..5000, 7).await;
    sleep(60 * SECOND).await;
    let before = stored().await;
    c.disks.values().for_each(|disk| disk.set_nearly_full(true));
    write(5000..5001, Some(8)).await.unwrap();
    sleep(60 * SECOND).await;
    assert_eq!(stored().await, before);

    write(1..5000, None).await.unwrap();
    sleep(60 * SECOND).await;
    assert!(stored().await < before / 2, "from {before} to {}", stored().await);
    assert_eq!(state(write(1..2, Some(9)).await), SqlState::DISK_FULL);

    c.disks.values().for_each(|disk| disk.set_nearly_full(false));
    sleep(2 * SECOND).await;
    write(1..2, Some(9)).await.unwrap();
    c.kill(c.owner());
    for (id, value) in [(0, Some(7)), (1, Some(9)), (2, None), (5000, Some(8))] {
        assert_eq!(c.get(TABLE, id).await, value);
    }
}
