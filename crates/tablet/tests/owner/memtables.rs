//! What an owner does when its memtables pass their limit.

use lg_tablet::Config;
use lg_tablet::protocol::*;
use lg_types::SqlState;
use tokio::time::{Instant, sleep};

use crate::cluster::*;

async fn limited_to(memtable_bytes: u64, config: Config) -> Cluster {
    let rows = lg_rows::Config { memtable_bytes, ..Default::default() };
    Cluster::with_all(Config { split_rate: 1e9, ..config }, Default::default(), rows).await
}

#[tokio::test(start_paused = true)]
async fn large_writes_wait_so_that_new_snapshots_keep_their_rows() {
    let c = limited_to(2 << 20, Config { flush_bytes: 16 << 10, ..Config::default() }).await;
    sleep(2 * SNAPSHOT_TERM).await;
    let mut snapshots = Vec::new();
    for round in 0..30 {
        let began = Instant::now();
        c.load(0..3000, round).await;
        assert!(began.elapsed() < 2 * SNAPSHOT_TERM);
        snapshots.push((Instant::now(), c.now(), round));
        sleep(SECOND / 10).await;
        for (_, at, value) in snapshots.iter().filter(|(taken, ..)| taken.elapsed() < 4 * SECOND) {
            let page = c.ask(TABLE, 1, read(1, Some(*at))).await.unwrap();
            assert_eq!(value_of(&page.rows[0].1), *value);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn small_writes_are_flushed_early_and_never_wait() {
    let c = limited_to(200 << 10, Config::default()).await;
    c.load(0..20, 0).await;
    let pinned = c.now();
    for round in 1..=300 {
        c.ask(TABLE, 1, Pin { at: pinned }).await.unwrap();
        assert!(!waits(SECOND / 2, c.load(0..20, round)).await);
        sleep(SECOND / 10).await;
    }
    // The log is too short for a flush, and without one every version would still be there.
    assert_eq!(state(c.ask(TABLE, 1, read(1, Some(pinned))).await), SqlState::SNAPSHOT_TOO_OLD);
    assert_eq!(c.get(TABLE, 1).await, Some(300));
}
