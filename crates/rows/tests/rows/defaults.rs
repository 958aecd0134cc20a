//! Rows that lack a column with a long default.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::Arc;

use futures::TryStreamExt;
use lg_rows::ScanOptions;
use lg_types::{KeyRange, NodeId};
use lg_value::{Column, Type, Value};

use crate::cluster::*;

thread_local!(static LARGEST_BLOCK: Cell<usize> = const { Cell::new(0) });

/// A simulated cluster does all its work on its test's thread.
struct Measuring;

#[global_allocator]
static ALLOCATOR: Measuring = Measuring;

// SAFETY: every call is passed on unchanged.
unsafe impl GlobalAlloc for Measuring {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_BLOCK.set(LARGEST_BLOCK.get().max(layout.size()));
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(block, layout) }
    }
}

/// Spelled out at once, the defaults of one file or of the recent rows would take 24 MB or more.
async fn check_blocks(what: &str, work: impl Future<Output = ()>) {
    LARGEST_BLOCK.set(0);
    work.await;
    assert!((1 << 20..10 << 20).contains(&LARGEST_BLOCK.get()), "{what} took {} bytes", LARGEST_BLOCK.get());
}

async fn check_scans(cluster: &Cluster, table: &Table, most_rows: usize) {
    for ordered in [true, false] {
        let options = ScanOptions { ordered, ..cluster.options() };
        let parts = cluster.plan(&KeyRange::default(), cluster.now()).unwrap();
        for part in parts.clone() {
            let mut batches = cluster.nodes[&NodeId(1)].1.scan(part, Arc::new(options.clone()));
            while let Some(batch) = batches.try_next().await.unwrap() {
                assert!(
                    batch.num_rows() <= most_rows,
                    "{} defaults were spelled out at once",
                    batch.num_rows()
                );
            }
        }
        let mut rows = cluster.run(parts, &options).await.unwrap();
        if !ordered {
            rows.sort_by_key(|row| lg_value::key::encode(&row[..1]));
        }
        assert!(rows.iter().eq(table.values()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_default_is_spelled_out_for_few_rows_at_a_time() {
    let (mut cluster, mut table) = (Cluster::start(1, Default::default()).await, Table::new());
    cluster.load(0..6000, &mut table).await;
    cluster.load((0..6000).step_by(3), &mut table).await;
    for id in 1000..3500 {
        cluster.put(id, cluster.now(), None);
        table.remove(&key(id));
    }
    for id in 5000..8000 {
        let values = vec![Value::Int(id), Value::Int(0), Value::Null];
        cluster.put(id, cluster.now(), Some(&values));
        table.insert(key(id), values);
    }
    let missing = Value::Text("x".repeat(16_000));
    table.values_mut().for_each(|row| row.push(missing.clone()));
    Arc::make_mut(&mut cluster.layout).columns.push(Column { ty: Type::Text, missing });
    cluster.with(&key(0), |rows| rows.set_layout(cluster.layout.clone()));
    check_scans(&cluster, &table, 275).await;

    check_blocks("a flush", cluster.load(0..0, &mut table)).await;
    check_blocks("a compaction", cluster.settle(15)).await;
    // The column is now stored, and a file bounds it.
    check_scans(&cluster, &table, table.len()).await;
}
