//! A large `COPY`, a rewrite and an index build save rows before they commit. None of that may show.

use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, CopyInSink, Error};

use crate::common::Cluster;

/// Enough for a load.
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

async fn number(client: &Client, query: &str) -> i64 {
    client.query_one(query, &[]).await.unwrap().get(0)
}

async fn state(client: &Client, statement: &str) -> String {
    client.batch_execute(statement).await.unwrap_err().code().unwrap().code().into()
}

fn insert(first: i64, step: i64) -> String {
    format!(
        "INSERT INTO t SELECT n, -n FROM generate_series({first}, {}, {step}) n",
        first + step * (ROWS - 1)
    )
}

async fn a_transaction_reads_and_changes_its_loads(client: &Client, other: &Client) {
    client
        .batch_execute("INSERT INTO t VALUES (4, 4), (6, 6), (-1, 1); DELETE FROM t WHERE id = 6")
        .await
        .unwrap();
    let loads = format!("BEGIN; DELETE FROM t WHERE id = 4; {}; {}", insert(0, 2), insert(1, 2));
    client.batch_execute(&loads).await.unwrap();
    for again in ["INSERT INTO t VALUES (8, 8)", "INSERT INTO t VALUES (-8, -8)", &insert(2 * ROWS - 1, 1)] {
        assert_eq!(state(client, &format!("SAVEPOINT s; {again}")).await, "23505", "{again}");
        client.batch_execute("ROLLBACK TO s").await.unwrap();
    }
    let changes = "UPDATE t SET code = 10 WHERE code = -10; DELETE FROM t WHERE id BETWEEN 20 AND 29;
                   INSERT INTO t VALUES (11, 0) ON CONFLICT (id) DO UPDATE SET code = -t.code";
    client.batch_execute(changes).await.unwrap();
    let first_free = "SELECT id FROM t WHERE id >= 20 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    assert_eq!(number(client, first_free).await, 30);
    assert_eq!(number(client, "SELECT max(id) FROM t").await, 2 * ROWS - 1);
    let ids = (-1..20).chain(30..2 * ROWS);
    let expected = Vec::from_iter(ids.map(|id| (id, if id == 10 || id == 11 { id } else { -id })));
    assert!(rows(client).await == expected);
    assert_eq!(rows(other).await, [(-1, 1), (4, 4)]);
    client.batch_execute("CREATE INDEX ON t (code, id); COMMIT").await.unwrap();
    assert!(rows(other).await == expected);
    for (code, id) in [(10, Some(10)), (-10, None), (-25, None), (-4, Some(4)), (4, None), (-6, Some(6))] {
        assert_eq!(id_with_code(other, code).await, id);
    }
}

async fn large_changes_replace_rows_and_entries_round_a_lease(client: &Client, other: &Client) {
    let fill = format!("INSERT INTO t SELECT n, -n FROM generate_series(0, {}) n", 3 * ROWS - 1);
    client.batch_execute(&fill).await.unwrap();
    client.batch_execute("UPDATE t SET code = code WHERE id = 300000").await.unwrap();
    other.batch_execute("SELECT lease_acquire('t', 350000, ttl => '10 minutes')").await.unwrap();
    assert_eq!(state(client, "UPDATE t SET code = code - 1 WHERE id <> 350000").await, "23505");
    let changes = "BEGIN; UPDATE t SET code = 7 WHERE id = 7; UPDATE t SET code = -code WHERE id <> 350000;
                   DELETE FROM t WHERE id >= 10 AND id < 290000; INSERT INTO t VALUES (20, -30)";
    client.batch_execute(changes).await.unwrap();
    let code = |id: i64| {
        if id == 20 {
            -30
        } else if id == 7 || id == 350_000 {
            -id
        } else {
            id
        }
    };
    let expected = Vec::from_iter((0..10).chain([20]).chain(290_000..3 * ROWS).map(|id| (id, code(id))));
    assert_eq!(number(other, "SELECT count(*) FROM t WHERE code = -id").await, 3 * ROWS);
    for (reader, end) in [(client, "COMMIT"), (other, "SELECT lease_release()")] {
        assert!(rows(reader).await == expected);
        assert_eq!(number(reader, "SELECT code FROM t WHERE id = 300000").await, 300_000);
        for (code, id) in
            [(-7, Some(7)), (7, None), (-30, Some(20)), (30, None), (-300_000, None), (9, Some(9))]
        {
            assert_eq!(id_with_code(reader, code).await, id);
        }
        reader.batch_execute(end).await.unwrap();
    }
}

/// The old rows are only in memory, and the filter rules out every new one.
async fn a_large_update_hides_the_old_rows_from_a_filter(client: &Client) {
    let fill = "CREATE TABLE wide (id bigint PRIMARY KEY, code bigint, pad text);
                INSERT INTO wide SELECT n, 0 FROM generate_series(1, 60000) n";
    client.batch_execute(fill).await.unwrap();
    client.batch_execute("BEGIN; UPDATE wide SET code = 1, pad = repeat('x', 1000)").await.unwrap();
    assert_eq!(number(client, "SELECT count(*) FROM wide WHERE code = 0").await, 0);
    client.batch_execute("ROLLBACK").await.unwrap();
}

async fn all_nodes_change_every_row_of_a_large_range(client: &Client, other: &Client) {
    let all = 4 * ROWS;
    let fill = format!(
        "ALTER TABLE t ADD CONSTRAINT small CHECK (code < {all}); CREATE INDEX ON t (abs(code)) WHERE id % 2 = 0;
         INSERT INTO t SELECT n, -n FROM generate_series(0, {all} - 1) n"
    );
    client.batch_execute(&fill).await.unwrap();
    client.batch_execute("DELETE FROM t WHERE id IN (50000, 450000)").await.unwrap();
    let broken = client.execute("UPDATE t SET code = id + 1", &[]).await.unwrap_err();
    assert_eq!(broken.as_db_error().unwrap().constraint(), Some("small"));
    assert_eq!(state(client, "UPDATE t SET code = code - 1 WHERE id < 470000").await, "23505");
    assert_eq!(state(client, "UPDATE t SET code = least(id, 470000)").await, "23505");

    client.batch_execute("BEGIN").await.unwrap();
    assert_eq!(client.execute("DELETE FROM t", &[]).await.unwrap() as i64, all - 2);
    assert_eq!((rows(client).await.len(), id_with_code(client, -9).await), (0, None));
    let beyond = "SET LOCAL lock_timeout = '100ms'; INSERT INTO t VALUES (-5, 5)";
    assert_eq!(state(other, beyond).await, "55P03", "it holds the whole range");
    client.batch_execute("ROLLBACK").await.unwrap();

    // It waits for this writer, and then changes that one's row.
    other.batch_execute("BEGIN; UPDATE t SET code = 1 WHERE id = 460000").await.unwrap();
    let commit = async {
        while number(other, "SELECT count(*) FROM leasegrid.leases WHERE NOT granted").await == 0 {}
        other.batch_execute("COMMIT").await.unwrap();
    };
    let (count, ()) = tokio::join!(client.execute("UPDATE t SET code = code * $1", &[&-1_i64]), commit);
    assert_eq!(count.unwrap() as i64, all - 2);
    assert_eq!(client.execute("DELETE FROM t WHERE id < 440000", &[]).await.unwrap(), 439_999);
    let left = (440_000..all).filter(|&id| id != 450_000);
    assert!(rows(other).await.into_iter().eq(left.map(|id| (id, if id == 460_000 { -1 } else { id }))));
    for (code, id) in [(9, None), (-1, Some(460_000)), (1, None), (-470_000, None), (470_000, Some(470_000))]
    {
        assert_eq!(id_with_code(other, code).await, id);
    }
    assert_eq!(number(other, "SELECT count(*) FROM t WHERE abs(code) < 20 AND id % 2 = 0").await, 1);
}

async fn of_rival_loads_with_one_key_in_common_one_commits(cluster: &Cluster) {
    let load = async |node: u16| {
        let own = (0..ROWS).map(|nth| 4 * nth + i64::from(node)).map(|id| (id, -id));
        let client = cluster.connect(node).await;
        copy(&client, own.chain((node < 3).then_some((-i64::from(node), 0)))).await?;
        // This driver does not wait for the commit.
        client.batch_execute("").await
    };
    let outcomes = futures::future::join_all((1..=4).map(load)).await;
    let [lost] = <[_; 1]>::try_from(Vec::from_iter(outcomes.into_iter().filter_map(Result::err))).unwrap();
    assert_duplicate(lost, "Key (code)=(0) already exists.");
    assert_eq!(number(&cluster.connect(5).await, "SELECT count(*) FROM t").await, 3 * ROWS + 1);
}

async fn a_load_under_a_lease_commits_only_while_that_is_its_own(client: &Client, other: &Client) {
    client.batch_execute("ALTER TABLE t SET (require_lease = true)").await.unwrap();
    assert_eq!(state(client, &insert(0, 1)).await, "55000");
    let token = number(client, "SELECT lease_acquire_range('t', 0, 1000000, ttl => '10 minutes')").await;
    client.batch_execute(&format!("BEGIN; {}", insert(0, 1))).await.unwrap();
    other.batch_execute(&format!("BEGIN; SELECT lease_use('t', 0, {token})")).await.unwrap();
    assert_eq!(state(client, "COMMIT").await, lg_types::SqlState::LEASE_LOST.as_str());
    assert_eq!(copy(other, shuffled()).await.unwrap(), ROWS as u64);
    other.batch_execute("COMMIT").await.unwrap();
    assert_eq!(number(other, "SELECT count(*) FROM t").await, ROWS);
}

#[tokio::test(flavor = "multi_thread")]
async fn loads_mix_with_other_writes_loads_and_leases() {
    let cluster = Cluster::start();
    let (client, other) = (cluster.connect(1).await, cluster.connect(2).await);
    let create = "DROP TABLE IF EXISTS t; CREATE TABLE t (id bigint PRIMARY KEY, code bigint UNIQUE)";
    client.batch_execute(create).await.unwrap();
    a_transaction_reads_and_changes_its_loads(&client, &other).await;
    client.batch_execute(create).await.unwrap();
    large_changes_replace_rows_and_entries_round_a_lease(&client, &other).await;
    a_large_update_hides_the_old_rows_from_a_filter(&client).await;
    client.batch_execute(create).await.unwrap();
    all_nodes_change_every_row_of_a_large_range(&client, &other).await;
    client.batch_execute(create).await.unwrap();
    of_rival_loads_with_one_key_in_common_one_commits(&cluster).await;
    client.batch_execute(create).await.unwrap();
    a_load_under_a_lease_commits_only_while_that_is_its_own(&client, &other).await;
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
