//! Each segment of a load has an id of its own, and one that an earlier version has overwritten counts as lost.

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_rows::{Config, Load, LoadKind, Read, RowNumber, Rows, Sorted, Sorter, Target, Unsorted};
use lg_segment::Limit;
use lg_types::release::NEWEST;
use lg_types::{Error, KeyRange, NodeId, Span, SqlState, TabletId};
use lg_value::{Row, Value};

use crate::cluster::{Cluster, SECOND, TABLE, Table, key};

async fn start() -> (Cluster, Arc<Load>) {
    let cluster = Cluster::start(1, Config { tidy_after: 1000 * SECOND, ..Config::tiny() }).await;
    let (layout, duplicate) =
        (cluster.layout.clone(), Arc::new(|_: &Row| Error::internal("a key came twice")));
    let kind = LoadKind { table: TABLE, name: "t".into(), replaces: false, layout, duplicate };
    let load = Load::new(&cluster.nodes[&NodeId(1)].1, kind);
    (cluster, load)
}

fn rows(ids: impl Iterator<Item = i64>) -> Table {
    ids.map(|id| (key(id), vec![Value::Int(id), Value::Int(id), Value::Text(id.to_string())])).collect()
}

async fn write(load: &Load, target: &Target, ids: impl Iterator<Item = i64>) -> Sorted {
    let mut unsorted = Unsorted::default();
    rows(ids)
        .into_iter()
        .for_each(|(key, row)| unsorted.push(key, Some(&Row::encode(&row)), RowNumber::NONE));
    unsorted.write(&load.storage, target).await.unwrap()
}

fn adopt(cluster: &Cluster, load: &Load, runs: &[Sorted]) {
    for loaded in load.pile_up(runs.iter().flatten().flat_map(|run| run.segments()).cloned()) {
        cluster.with(&key(0), |rows| rows.adopt(&loaded, cluster.now()));
    }
}

/// The second takes the ids of the first, as a task of version 4 could.
async fn write_twice(load: &Load) -> [Sorted; 2] {
    let target = load.target().unwrap();
    let again = postcard::from_bytes(&postcard::to_stdvec(&target).unwrap()).unwrap();
    [write(load, &target, 0..10).await, write(load, &again, 10..20).await]
}

#[tokio::test(start_paused = true)]
async fn a_task_of_many_runs_overwrites_none_of_the_next() {
    let (_cluster, load) = start().await;
    let (first, second) = (load.target().unwrap(), load.target().unwrap());
    let mut runs = vec![write(&load, &second, 4100..4101).await];
    for id in 0..4100 {
        runs.push(write(&load, &first, id..id + 1).await);
    }
    let ids = runs.iter().flatten().flat_map(|run| run.segments()).map(|segment| segment.id);
    assert_eq!(BTreeSet::from_iter(ids).len(), runs.len());
}

#[tokio::test(start_paused = true)]
async fn a_load_refuses_a_run_that_has_taken_the_ids_of_another() {
    let (_cluster, load) = start().await;
    let mut sorter = Sorter::new(load.clone());
    let added = write_twice(&load).await.map(|run| sorter.add_run(run).map_err(|error| error.state));
    assert_eq!(added, [Ok(()), Err(SqlState::LIMIT_EXCEEDED)]);
}

#[tokio::test(start_paused = true)]
async fn overwritten_rows_are_reported_and_fail_until_they_are_given_up() {
    let (cluster, load) = start().await;
    adopt(&cluster, &load, &write_twice(&load).await);
    cluster.nodes.values().for_each(|(host, _)| _ = host.activate(NEWEST));
    cluster.settle(12).await;
    let loss = cluster.with(&key(0), |rows| rows.loss(TabletId(0), &cluster.control.map())).unwrap();
    let is_lost = |id| loss.ranges.iter().any(|range| range.contains(&key(id)));
    assert_eq!([0, 9, 10].map(is_lost), [true, true, false]);
    // What the first read leaves in caches must not answer the second.
    assert!(cluster.get(&key(15), None).await.is_ok());
    assert!(cluster.get(&key(5), None).await.is_err());
    let forfeit = cluster.with(&key(0), |rows| rows.forfeit(&cluster.control.map())).unwrap();
    cluster.finish(&key(0), forfeit).await.unwrap();
    cluster.settle(2).await;
    assert_eq!(cluster.trouble(), None);
    cluster.check(&rows(10..20)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_hears_that_a_later_load_has_its_key() {
    let (cluster, load) = start().await;
    cluster.put(5, cluster.now(), None);
    let snapshot = cluster.now();
    cluster.load([50].into_iter(), &mut Table::new()).await;
    adopt(&cluster, &load, &[write(&load, &load.target().unwrap(), 0..10).await]);
    let version = cluster.get(&key(5), Some(snapshot)).await.unwrap();
    assert!(version.row.is_none() && version.newest > snapshot);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_is_flushed_during_a_fetch_holds_though_a_load_has_keys_around_it() {
    let (cluster, load) = start().await;
    adopt(&cluster, &load, &[write(&load, &load.target().unwrap(), 0..10).await]);
    cluster.put(5, cluster.now(), None);
    adopt(&cluster, &load, &[write(&load, &load.target().unwrap(), [-1, 10].into_iter()).await]);
    let limit = Limit { rows: 100, bytes: usize::MAX, reverse: false };
    let read = |fetched| {
        cluster.with(&key(0), |rows| rows.read(&[Span::Range(KeyRange::default())], None, limit, fetched))
    };
    let Read::Cold(fetch) = read(None).unwrap() else { panic!("no block should be cached") };
    let fetched = fetch.run().await.unwrap();
    cluster.finish(&key(0), cluster.with(&key(0), |rows| rows.flush()).unwrap()).await.unwrap();
    let Read::Ready(page) = read(Some(&fetched)).unwrap() else { panic!("a flush spoils no fetch") };
    let keys = Vec::from_iter(page.rows.into_iter().map(|(key, _)| key));
    assert_eq!(keys, Vec::from_iter((-1..=10).filter(|&id| id != 5).map(key)));
}

#[tokio::test(start_paused = true)]
async fn a_fetch_from_before_a_load_suits_no_later_snapshot() {
    let (cluster, load) = start().await;
    adopt(&cluster, &load, &[write(&load, &load.target().unwrap(), 0..10).await]);
    let before = cluster.now();
    adopt(&cluster, &load, &[write(&load, &load.target().unwrap(), 10..20).await]);
    let limit = Limit { rows: 100, bytes: usize::MAX, reverse: false };
    let read = |at, fetched| {
        cluster.with(&key(0), |rows| rows.read(&[Span::Range(KeyRange::default())], at, limit, fetched))
    };
    let Read::Cold(fetch) = read(Some(before), None).unwrap() else { panic!("no block should be cached") };
    let fetched = fetch.run().await.unwrap();
    assert!(matches!(read(Some(before), Some(&fetched)), Ok(Read::Ready(page)) if page.rows.len() == 10));
    assert!(!matches!(read(None, Some(&fetched)), Ok(Read::Ready(page)) if page.rows.len() < 20));
}

#[tokio::test(start_paused = true)]
async fn a_merge_keeps_a_load_that_was_adopted_after_a_neighbour_had_flushed_later_rows() {
    let (cluster, load) = start().await;
    cluster.split_last(50);
    let run = write(&load, &load.target().unwrap(), 0..10).await;
    let (committed, snapshot) = (cluster.now(), cluster.now());
    cluster.load([60].into_iter(), &mut Table::new()).await;
    for loaded in load.pile_up(run.iter().flat_map(|run| run.segments()).cloned()) {
        cluster.with(&key(0), |rows| rows.adopt(&loaded, committed));
    }
    let parts = cluster.tablets.lock().iter_mut().map(|(range, rows)| rows.part(range.clone())).collect();
    *cluster.tablets.lock() = vec![(KeyRange::default(), Rows::join(parts))];
    assert!(cluster.get(&key(5), Some(snapshot)).await.unwrap().row.is_some());
    let plan = cluster.plan(&KeyRange::default(), snapshot).unwrap();
    assert!(cluster.run(plan, &cluster.options()).await.unwrap().iter().eq(rows(0..10).values()));
}

#[tokio::test(start_paused = true)]
async fn an_adopted_load_is_in_doubt_only_where_a_store_may_have_lost_it() {
    for (has_witness, restarts) in [(true, false), (false, false), (true, true)] {
        let (mut cluster, load) = start().await;
        let witness = cluster.with(&key(0), |rows| rows.witness());
        let sorted = write(&load, &load.target().unwrap(), 0..10).await;
        let mut loaded = load.pile_up(sorted.iter().flat_map(|run| run.segments()).cloned()).remove(0);
        let store = loaded.stores().find(|&store| store != NodeId(1)).unwrap();
        if restarts {
            cluster.kill(store);
            cluster.boot(store).await;
        }
        loaded.witness = has_witness.then_some(witness);
        cluster.with(&key(0), |rows| rows.adopt(&loaded, cluster.now()));
        let doubt = cluster.trouble();
        assert_eq!(doubt.is_none(), has_witness && !restarts, "{doubt:?}");
        if restarts {
            assert_eq!(doubt.unwrap(), format!("its shards on nodes {store} have yet to be checked"));
        }
    }
}
