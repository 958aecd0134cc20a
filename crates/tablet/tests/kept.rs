//! A kept snapshot outlives memtables and owners.

#[allow(dead_code)]
#[path = "owner/cluster.rs"]
mod cluster;

use std::sync::Arc;

use cluster::*;
use futures::TryStreamExt;
use lg_rows::ScanOptions;
use lg_tablet::Config;
use lg_tablet::protocol::*;
use lg_types::{KeyRange, NodeId, SqlState, Timestamp};
use tokio::time::sleep;

async fn cramped(config: Config) -> Cluster {
    let rows = lg_rows::Config { memtable_bytes: 200 << 10, ..lg_rows::Config::tiny() };
    Cluster::with_all(Config { split_rate: 1e9, ..config }, Default::default(), rows).await
}

async fn keep(c: &Cluster, at: Timestamp) {
    for id in (0..400).step_by(10) {
        c.ask(TABLE, id, Keep { at, term: Some(30 * SECOND) }).await.unwrap();
    }
}

async fn value_at(c: &Cluster, id: i64, at: Timestamp) -> Option<i64> {
    let page = c.ask(TABLE, id, read(id, Some(at))).await.unwrap();
    page.rows.first().map(|(_, row)| value_of(row))
}

#[tokio::test(start_paused = true)]
async fn kept_snapshots_stay_exact_through_flushes_splits_moves_and_deaths() {
    for flush_bytes in [8 << 10, 8 << 20] {
        let c = cramped(Config { flush_bytes, split_bytes: 64 << 10, ..Config::default() }).await;
        let mut kept = Vec::new();
        for round in 1..=36 {
            c.load(0..10 * round, round).await;
            if round % 7 == 1 {
                kept.push((c.now(), round));
            }
            for (at, _) in &kept {
                keep(&c, *at).await;
            }
            c.load(0..10 * round, -round).await;
            match (round % 3, c.owner()) {
                (0, _) => c.control.request_move(c.tablet(TABLE, 0).id, NodeId(round as u16 % 8 + 1)),
                (_, owner) => {
                    c.kill(owner);
                    assert_eq!(c.get(TABLE, 0).await, Some(-round));
                    c.boot(owner).await;
                }
            }
            sleep(2 * SECOND).await;
            for &(at, then) in &kept {
                for (id, expected) in [(0, Some(then)), (10 * then - 1, Some(then)), (10 * then, None)] {
                    assert_eq!(value_at(&c, id, at).await, expected, "row {id} in round {round}");
                }
            }
        }
        c.ask(TABLE, 0, Keep { at: kept[0].0, term: None }).await.unwrap();
        sleep(3 * SNAPSHOT_TERM).await;
        c.kill(c.owner());
        assert_eq!(state(c.ask(TABLE, 0, read(0, Some(kept[0].0))).await), SqlState::SNAPSHOT_TOO_OLD);
    }
}

#[tokio::test(start_paused = true)]
async fn a_planned_scan_keeps_its_rows_while_later_writes_outgrow_memory() {
    let c = cramped(Config::default()).await;
    c.load(0..20, 0).await;
    let at = c.now();
    let parts = c.ask(TABLE, 0, PlanScan { ranges: vec![KeyRange::default()], at }).await.unwrap();
    for round in 1..=300 {
        keep(&c, at).await;
        assert!(!waits(SECOND / 2, c.load(0..21, round)).await);
        sleep(SECOND / 10).await;
    }
    assert_eq!(value_at(&c, 1, at).await, Some(0));
    let (columns, bounds, overlay) = Default::default();
    let options = Arc::new(ScanOptions { layout: layout(1), columns, bounds, overlay, ordered: false });
    let mut rows = 0;
    for part in parts {
        let batches: Vec<_> = c.storage(c.owner()).scan(part, options.clone()).try_collect().await.unwrap();
        rows += batches.iter().map(|batch| batch.num_rows()).sum::<usize>();
    }
    assert_eq!(rows, 20);
}
