//! An owner can tell which of its flushed rows were written since a snapshot.

use lg_tablet::protocol::*;
use tokio::time::sleep;

use crate::cluster::*;
use crate::inheritance::{Change, undergo};
use crate::loads::{bulk_load, delete};

#[tokio::test(start_paused = true)]
async fn only_rows_that_were_written_look_newer_after_flushes_and_changes_of_owner() {
    let c = Cluster::start().await;
    c.finalize();
    c.load(0..100, 1).await;
    let snapshot = c.now();
    // The same value, a deletion, and a row that comes and goes.
    c.load(3..4, 1).await;
    delete(&c, 60).await;
    c.load(200..5000, 1).await;
    delete(&c, 200).await;
    bulk_load(&c, 6000..7000).await.unwrap();
    sleep(60 * SECOND).await;
    let written =
        [at(3), at(60), at(200), at(4999), at(6500), between(0, 4), between(55, 65), between(150, 201)];
    let others =
        [at(2), at(4), at(59), at(61), at(150), at(5500), at(7000), between(4, 50), between(61, 200)];
    for change in [None, Some(Change::Move), Some(Change::Split), Some(Change::Takeover)] {
        if let Some(change) = change {
            undergo(&c, change).await;
        }
        // The second time they are cached.
        for span in [&written[..], &others, &written, &others].concat() {
            let id = if *span.start() < key(50) { 0 } else { 50 };
            let page = c.ask(TABLE, id, Read { spans: vec![span.clone()], ..read(0, None) }).await.unwrap();
            assert_eq!(page.newest > snapshot, written.contains(&span), "{span:?} after {change:?}");
        }
    }
}
