//! Files stay in their owner's cache for as long as it needs them, and scans keep the keys that they have fetched.

use std::ops::Range;

use futures::future::join_all;
use lg_mux::Lane;
use lg_rows::{Config, Read, ScanOptions};
use lg_shard::Disk;
use lg_types::KeyRange;
use lg_types::release::NEWEST;

use crate::cluster::*;

fn count_cold(cluster: &Cluster, ids: Range<i64>) -> usize {
    let is_cold = |key: &_| matches!(cluster.with(key, |rows| rows.get(key, None, None)), Ok(Read::Cold(_)));
    ids.map(key).filter(is_cold).count()
}

fn few_rows_cached() -> Config {
    Config { row_cache_bytes: Config::tiny().row_cache_bytes, ..Config::default() }
}

/// Its one segment is cached, and hardly any of its 4,000 rows.
async fn warm_cluster() -> Cluster {
    let cluster = Cluster::start(1, few_rows_cached()).await;
    cluster.load(0..4000, &mut Table::new()).await;
    cluster.with(&key(0), |rows| rows.set_horizon(cluster.now()));
    assert!(count_cold(&cluster, 0..4000) > 3000);
    for id in 0..4000 {
        cluster.get(&key(id), None).await.unwrap();
    }
    tokio::time::sleep(SECOND).await;
    assert_eq!(count_cold(&cluster, 0..4000), 0);
    cluster
}

#[tokio::test(start_paused = true)]
async fn the_end_of_a_frozen_snapshot_evicts_none_of_its_tablets_files() {
    let cluster = warm_cluster().await;
    cluster.with(&key(0), |rows| rows.freeze(cluster.now()).unwrap().release(rows));
    assert_eq!(count_cold(&cluster, 0..4000), 0);
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_rewrites_a_shared_segment_leaves_its_neighbours_files() {
    let cluster = warm_cluster().await;
    cluster.split_last(2000);
    assert!(!cluster.with(&key(0), |rows| rows.prepare_to_join()));
    while let Some(job) = cluster.with(&key(0), |rows| rows.maintain(&cluster.control.map())) {
        cluster.finish(&key(0), job).await.unwrap();
    }
    cluster.with(&key(0), |rows| rows.set_horizon(cluster.now()));
    assert!(cluster.with(&key(0), |rows| rows.prepare_to_join()));
    assert_eq!(count_cold(&cluster, 3200..4000), 0);
}

#[tokio::test(start_paused = true)]
async fn a_scattered_scan_reads_each_file_once_and_fetches_newer_keys_only_the_first_time() {
    let cluster = Cluster::start(1, Config { segment_bytes: 512 << 10, ..Config::default() }).await;
    let (mut table, options) = (Table::new(), ScanOptions { ordered: false, ..cluster.options() });
    for step in [1, 7, 11, 13, 17] {
        cluster.load((0..20_000).step_by(step), &mut table).await;
    }
    let parts = lg_rows::scatter(&cluster.plan(&KeyRange::default(), cluster.now()).unwrap());
    // Five segments for the first load, and one for each other.
    assert!(parts.len() <= 9 * 4, "{} parts", parts.len());
    let mut sent = Vec::new();
    for _ in 0..2 {
        let mut rows = cluster.run(parts.clone(), &options).await.unwrap();
        rows.sort_by_key(|values| cluster.layout.key_of(values));
        assert!(rows.iter().eq(table.values()));
        let totals = join_all(cluster.nets.values().map(|net| net.totals())).await;
        sent.push(totals.iter().map(|lanes| lanes[Lane::Exchange as usize].bytes_sent).sum::<u64>());
    }
    assert!(sent[0] > 0 && sent[1] == sent[0], "{sent:?}");
}

#[tokio::test(start_paused = true)]
async fn a_large_tablet_is_cached_unasked_only_while_it_is_fresh() {
    for (age, cold) in [(0, 0), (70, 1000)] {
        let cluster = Cluster::start(1, few_rows_cached()).await;
        cluster.load(0..80_000, &mut Table::new()).await;
        tokio::time::sleep(age * SECOND).await;
        cluster.settle(4).await;
        assert_eq!(count_cold(&cluster, 0..1000), cold);
    }
}

#[tokio::test(start_paused = true)]
async fn absent_keys_cost_little_though_no_filter_fits_and_a_damaged_one_hides_no_row() {
    let mut config = Config { filter_cache_bytes: 1 << 10, ..few_rows_cached() };
    (config.segments.block_cache_bytes, config.segments.index_cache_bytes) = (0, 16 << 10);
    let cluster = Cluster::start(1, config).await;
    cluster.nodes.values().for_each(|(host, _)| _ = host.activate(NEWEST));
    cluster.load((0..100_000).step_by(2), &mut Table::new()).await;
    cluster.with(&key(0), |rows| rows.set_horizon(cluster.now()));
    let sent = async || -> u64 {
        let totals = join_all(cluster.nets.values().map(|net| net.totals())).await;
        totals.iter().flatten().map(|lane| lane.bytes_sent).sum()
    };
    let before = sent().await;
    for id in (1..100_000).step_by(50) {
        assert_eq!(cluster.get(&key(id), None).await.unwrap().row, None);
    }
    let each = (sent().await - before) / 2000;
    assert!((50..1000).contains(&each), "{each} bytes");

    // A filter of zeros would deny every key.
    let mut zeroed = 0;
    for disk in cluster.disks.values() {
        for file in disk.list("segments").await.unwrap() {
            if file.name.split('-').nth(2) == Some("0") {
                let (name, zeros) = (format!("segments/{}", file.name), vec![0; file.len as usize]);
                disk.write(&name, 0, zeros.into()).await.unwrap();
                zeroed += 1;
            }
        }
    }
    assert!(zeroed > 0);
    for id in (0..100_000).step_by(500) {
        assert!(cluster.get(&key(id), None).await.unwrap().row.is_some(), "row {id}");
    }
}
