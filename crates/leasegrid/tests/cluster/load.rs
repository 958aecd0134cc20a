//! A large `COPY`, a rewrite and an index build save rows before they commit. None of that may show.

use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, CopyInSink, Error};

use crate::common::Cluster;

/// Enough for a `COPY` into an empty table to fill new storage.
const ROWS: i64 = 120_000;

async fn send(
    client: &Client,
    rows: impl Iterator<Item = (i64, i64)>,
) -> std::pin::Pin<Box<CopyInSink<Bytes>>> {
    let mut sink = Box::pin(client.copy_in("COPY t FROM STDIN").await.unwrap());
    let text: String = rows.map(|(id, code)| format!("{id}\t{code}\n")).collect();
    sink.send(text.into()).await.unwrap();
    sink
}

async fn copy(client: &Client, rows: impl Iterator<Item = (i64, i64)>) -> Result<u64, Error> {
    send(client, rows).await.as_mut().finish().await
}

fn rising() -> impl Iterator<Item = (i64, i64)> {
    (0..ROWS).map(|id| (id, -id))
}

fn shuffled() -> impl Iterator<Item = (i64, i64)> {
    (0..ROWS).map(|nth| nth * 7919 % ROWS).map(|id| (id, -id))
}

async fn rows(client: &Client) -> Vec<(i64, i64)> {
    let rows = client.query("SELECT id, code FROM t ORDER BY id", &[]).await.unwrap();
    rows.iter().map(|row| (row.get(0), row.get(1))).collect()
}

async fn id_with_code(client: &Client, code: i64) -> Option<i64> {
    client.query_opt("SELECT id FROM t WHERE code = $1", &[&code]).await.unwrap().map(|row| row.get(0))
}

fn assert_duplicate(error: Error, detail: &str) {
    let error = error.as_db_error().unwrap();
    assert_eq!((error.code(), error.detail()), (&SqlState::UNIQUE_VIOLATION, Some(detail)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_copy_is_all_or_nothing() {
    let cluster = Cluster::start();
    let (loader, other) = (cluster.connect(1).await, cluster.connect(2).await);
    loader.batch_execute("CREATE TABLE t (id bigint PRIMARY KEY, code bigint UNIQUE)").await.unwrap();

    let late_duplicate = rising().chain([(ROWS - 5000, 1)]);
    assert_duplicate(copy(&loader, late_duplicate).await.unwrap_err(), "Key (id)=(115000) already exists.");
    assert_duplicate(
        copy(&loader, shuffled().chain([(-1, -7)])).await.unwrap_err(),
        "Key (code)=(-7) already exists.",
    );
    assert_eq!(rows(&other).await, []);

    loader.batch_execute("BEGIN; SAVEPOINT before").await.unwrap();
    copy(&loader, shuffled()).await.unwrap();
    assert_eq!((id_with_code(&loader, -7).await, id_with_code(&other, -7).await), (Some(7), None));
    loader.batch_execute("ROLLBACK TO before").await.unwrap();
    assert_eq!(rows(&loader).await, []);
    copy(&loader, rising()).await.unwrap();
    assert_eq!(rows(&other).await, []);
    loader.batch_execute("COMMIT").await.unwrap();
    assert!(rows(&other).await.into_iter().eq(rising()));

    // The table has rows now, and keeps them.
    copy(&loader, (ROWS..2 * ROWS).map(|id| (id, -id))).await.unwrap();
    assert!(rows(&other).await.into_iter().eq((0..2 * ROWS).map(|id| (id, -id))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_whose_gateway_dies_leaves_nothing() {
    let cluster = Cluster::start();
    let (loader, other) = (cluster.connect(1).await, cluster.connect(2).await);
    loader.batch_execute("CREATE TABLE t (id bigint PRIMARY KEY, code bigint)").await.unwrap();
    loader.batch_execute("BEGIN").await.unwrap();
    copy(&loader, rising()).await.unwrap();
    cluster.kill(1);
    assert_eq!(rows(&other).await, []);
    copy(&other, rising()).await.unwrap();
    assert!(rows(&other).await.into_iter().eq(rising()));
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_and_indexes_are_added_to_a_loaded_table() {
    let cluster = Cluster::start();
    let client = cluster.connect(1).await;
    client.batch_execute("CREATE TABLE t (id bigint, code bigint)").await.unwrap();
    copy(&client, shuffled().chain([(9, -8)])).await.unwrap();
    let (add_key, add_index) = ("ALTER TABLE t ADD PRIMARY KEY (id)", "CREATE UNIQUE INDEX ON t (code)");
    assert_duplicate(client.batch_execute(add_key).await.unwrap_err(), "Key (id)=(9) already exists.");
    assert_duplicate(client.batch_execute(add_index).await.unwrap_err(), "Key (code)=(-8) already exists.");

    let fix = "DELETE FROM t WHERE id = 9 AND code = -8";
    client.batch_execute(&format!("BEGIN; {fix}; {add_index}; {add_key}; COMMIT")).await.unwrap();
    assert!(rows(&client).await.into_iter().eq(rising()));
    assert_eq!(id_with_code(&client, -8).await, Some(8));
}
