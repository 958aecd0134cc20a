//! Rows that lack a column with a long default.

use std::sync::Arc;

use futures::TryStreamExt;
use lg_rows::ScanOptions;
use lg_types::{KeyRange, NodeId};
use lg_value::{Column, Type, Value};

use crate::cluster::*;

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
    let missing = Value::Text("x".repeat(4000));
    table.values_mut().for_each(|row| row.push(missing.clone()));
    Arc::make_mut(&mut cluster.layout).columns.push(Column { ty: Type::Text, missing });
    cluster.with(&key(0), |rows| rows.set_layout(cluster.layout.clone()));
    check_scans(&cluster, &table, 1100).await;

    cluster.load(0..0, &mut table).await;
    cluster.settle(15).await;
    // The column is now stored, and a file bounds it.
    check_scans(&cluster, &table, table.len()).await;
}
