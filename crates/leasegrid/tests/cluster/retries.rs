//! A lost transaction lease is the client's business only once it has been shown something.

use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::common::Cluster;
use crate::queries::{lines, wait_until};

const QUEUED: &str = "EXISTS (SELECT FROM leasegrid.leases WHERE NOT granted)";

async fn owner(cluster: &Cluster, client: &Client, table: &str) -> u16 {
    let query = format!("SELECT sql_addr FROM leasegrid.tablets WHERE table_name = '{table}'");
    let address = lines(client, &query).await.unwrap().remove(0);
    (1..=8).find(|node| cluster.url(*node).contains(&address)).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_script_is_run_again_after_a_takeover_but_a_block_fails() {
    let cluster = Cluster::start();
    let admin = cluster.connect(1).await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)";
    admin.batch_execute(setup).await.unwrap();
    let victim = owner(&cluster, &admin, "t").await;
    let connect = async || cluster.connect(victim % 8 + 1).await;
    let (holder, script, block) = (connect().await, connect().await, connect().await);

    holder.batch_execute("BEGIN; SELECT FROM t WHERE id = 2 FOR UPDATE").await.unwrap();
    block.batch_execute("BEGIN; UPDATE t SET n = n + 1 WHERE id = 3").await.unwrap();
    let both =
        "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n; UPDATE t SET n = n + 1 WHERE id = 2 RETURNING n";
    let takeover = async {
        wait_until(&holder, QUEUED).await;
        cluster.kill(victim);
    };
    let (answer, ()) = tokio::join!(lines(&script, both), takeover);
    assert_eq!(answer.unwrap(), ["1", "1"]);
    let lost = block.batch_execute("COMMIT").await.unwrap_err();
    assert_eq!(lost.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE));
    assert_eq!(lines(&script, "SELECT n FROM t ORDER BY id").await.unwrap(), ["1", "1", "0"]);
}

/// Its place in the queue expires while its gateway is frozen, but it held nothing yet.
#[tokio::test(flavor = "multi_thread")]
async fn the_first_statement_of_a_block_waits_again() {
    let cluster = Cluster::start();
    let admin = cluster.connect(1).await;
    admin.batch_execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").await.unwrap();
    let owner = owner(&cluster, &admin, "t").await;
    let frozen = owner % 8 + 1;
    let (holder, waiter) = (cluster.connect(owner).await, cluster.connect(frozen).await);
    holder.batch_execute("SELECT lease_acquire('t', 1, ttl => '1 hour')").await.unwrap();
    waiter.batch_execute("BEGIN").await.unwrap();
    let freeze = async {
        wait_until(&holder, QUEUED).await;
        cluster.pause(frozen);
        wait_until(&holder, &format!("NOT {QUEUED}")).await;
        cluster.resume(frozen);
        holder.batch_execute("SELECT lease_release()").await.unwrap();
    };
    let (answer, ()) = tokio::join!(lines(&waiter, "SELECT id FROM t WHERE id = 1 FOR UPDATE"), freeze);
    assert_eq!(answer.unwrap(), ["1"]);
    waiter.batch_execute("COMMIT").await.unwrap();
}

/// Node 8 has had no client, so it has no copy of the catalog yet.
#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_waits_for_a_catalog_that_is_slow_to_read() {
    let cluster = Cluster::start();
    let setup = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";
    cluster.connect(1).await.batch_execute(setup).await.unwrap();
    (1..=7).for_each(|node| cluster.pause(node));
    let client = cluster.connect(8).await;
    let outage = async {
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        (1..=7).for_each(|node| cluster.resume(node));
    };
    let (begun, ()) =
        tokio::join!(client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), outage);
    begun.unwrap();
    assert_eq!(lines(&client, "SELECT id FROM t WHERE id = 1").await.unwrap(), ["1"]);
}

#[tokio::test]
async fn a_catalog_that_was_never_read_is_not_shown_as_empty() {
    let cluster = Cluster::start();
    cluster.connect(1).await.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    (1..=7).for_each(|node| cluster.pause(node));
    let (client, sql) = (cluster.connect(8).await, "SELECT relname FROM pg_class WHERE relname = 't'");
    let refusal = client.batch_execute(sql).await.unwrap_err();
    assert_eq!(refusal.code().map(|state| state.code()), Some("58000"));
    (1..=7).for_each(|node| cluster.resume(node));
    client.batch_execute("SELECT * FROM t").await.unwrap();
    assert_eq!(lines(&client, sql).await.unwrap(), ["t"]);
}

/// The SQLSTATE of a failure, or `ok`.
pub fn state<T>(result: Result<T, tokio_postgres::Error>) -> String {
    result.map_or_else(|error| error.code().map_or("closed", SqlState::code).into(), |_| "ok".into())
}

/// Sends `script`, which leases row 1 of `t` and then waits for `gate`'s row. Its lease is lost meanwhile.
async fn lose_a_lease_midway(setup: &str, script: &str, then: &str) -> Vec<String> {
    let cluster = Cluster::start();
    let admin = cluster.connect(1).await;
    let tables = "CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, '');
        CREATE SEQUENCE s; CREATE SEQUENCE gate; SELECT nextval('gate')";
    admin.batch_execute(tables).await.unwrap();
    let victim = owner(&cluster, &admin, "t").await;
    let (client, keeper) = (cluster.connect(victim % 8 + 1).await, cluster.connect(victim % 8 + 1).await);
    client.batch_execute(setup).await.unwrap();
    keeper.batch_execute("BEGIN; ALTER SEQUENCE gate RESTART").await.unwrap();
    let takeover = async {
        wait_until(&keeper, "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock')").await;
        wait_until(&keeper, "EXISTS (SELECT FROM leasegrid.leases WHERE table_name = 't')").await;
        cluster.kill(victim);
        keeper.batch_execute("ROLLBACK").await.unwrap();
    };
    let (answer, ()) = tokio::join!(client.batch_execute(script), takeover);
    answer.unwrap();
    lines(&client, then).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_try_has_its_messages_settings_and_none_of_the_first_trys() {
    let script = "SET LOCAL app.tenant = 'intended'; SET app.region = 'north';
        UPDATE t SET note = current_setting('app.tenant') WHERE id = 1
        RETURNING set_config('app.tries', current_setting('app.tries') || '+', false), nextval('gate')";
    let then = "SELECT note FROM t; SHOW app.tenant; SHOW app.region; SHOW app.tries";
    let answers = lose_a_lease_midway("SET app.tenant = 'earlier'; SET app.tries = ''", script, then).await;
    assert_eq!(answers, ["intended", "earlier", "north", "+"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_try_meets_sequences_as_the_first_did() {
    let script = "UPDATE t SET note = currval('s') WHERE id = 1; SELECT nextval('s'); SELECT nextval('gate')";
    let then = "SELECT note, currval('s'), nextval('s') FROM t";
    assert_eq!(lose_a_lease_midway("SELECT nextval('s')", script, then).await, ["1|2|3"]);
}

/// Each reader has been shown the first account, and loses its lease before it reads the second.
#[tokio::test(flavor = "multi_thread")]
async fn a_serializable_reader_that_lost_its_lease_is_not_shown_half_a_transfer() {
    let cluster = Cluster::start();
    let admin = cluster.connect(1).await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int, pad text);
        INSERT INTO t SELECT n, 100, repeat('x', 1000) FROM generate_series(1, 2000) n";
    admin.batch_execute(setup).await.unwrap();
    let victim = owner(&cluster, &admin, "t").await;
    let connect = async || cluster.connect(victim % 8 + 1).await;
    let first = "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT n FROM t WHERE id = 1";
    let cursor = "BEGIN ISOLATION LEVEL SERIALIZABLE;
        DECLARE c CURSOR FOR SELECT n FROM t WHERE id BETWEEN 1 AND 2000; FETCH 1 c";
    let mut readers = Vec::new();
    for (start, next) in [
        (first, "SELECT n FROM t WHERE id = 2000"),
        (first, "SELECT n FROM t WHERE id = 2000 FOR SHARE"),
        (first, "SELECT max(n) FROM t"),
        (cursor, "MOVE 1998 c; FETCH 1 c"),
    ] {
        let reader = connect().await;
        assert_eq!(lines(&reader, start).await.unwrap(), ["100"]);
        readers.push((reader, next));
    }
    cluster.kill(victim);
    let transfer = "UPDATE t SET n = n + CASE id WHEN 1 THEN -50 ELSE 50 END WHERE id IN (1, 2000)";
    connect().await.batch_execute(transfer).await.unwrap();
    for (reader, next) in readers {
        match lines(&reader, next).await {
            Ok(rows) => assert_eq!(rows, ["100"], "{next}"),
            failed => assert!(["40001", "72000"].contains(&&*state(failed)), "{next}"),
        }
    }
}

/// Each client has been granted a row, which a rival changes once its owner is gone.
#[tokio::test(flavor = "multi_thread")]
async fn what_follows_from_a_lost_lease_is_not_the_clients_fault() {
    let cluster = Cluster::start();
    let admin = cluster.connect(1).await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, n int CHECK (n >= 0));
        INSERT INTO t SELECT n, n * 100, 0 FROM generate_series(1, 7) n";
    admin.batch_execute(setup).await.unwrap();
    let victim = owner(&cluster, &admin, "t").await;
    let connect = async || cluster.connect(victim % 8 + 1).await;
    let mut clients = Vec::new();
    for (id, next) in (1..).zip([
        "UPDATE t SET u = u + 1 WHERE id = 1",
        "UPDATE t SET n = n - 1 WHERE id = 2",
        "SELECT 1 / n FROM t WHERE id = 3 FOR UPDATE",
        "INSERT INTO t VALUES (4, 0, 0)",
        "DECLARE c CURSOR FOR SELECT 1 / n FROM t WHERE id = 5 FOR UPDATE; FETCH c",
    ]) {
        let client = connect().await;
        client.batch_execute(&format!("BEGIN; SELECT FROM t WHERE id = {id} FOR UPDATE")).await.unwrap();
        clients.push((client, next));
    }
    cluster.kill(victim);
    let rival = "UPDATE t SET u = u + 1, n = 1 WHERE id IN (1, 2, 3, 5); DELETE FROM t WHERE id = 4";
    connect().await.batch_execute(rival).await.unwrap();
    for (client, next) in clients {
        assert_eq!(state(client.batch_execute(next).await), "40001", "{next}");
    }
}

/// The first try keeps the row that it was granted.
#[tokio::test(flavor = "multi_thread")]
async fn a_serializable_writer_that_lost_a_lease_fails_at_every_try() {
    let cluster = Cluster::start();
    let admin = cluster.connect(1).await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 100), (2, 100)";
    admin.batch_execute(setup).await.unwrap();
    let victim = owner(&cluster, &admin, "t").await;
    let (client, rival) = (cluster.connect(victim % 8 + 1).await, cluster.connect(victim % 8 + 1).await);
    let start = "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT n FROM t WHERE id = 1; SAVEPOINT s";
    assert_eq!(lines(&client, start).await.unwrap(), ["100"]);
    cluster.kill(victim);
    rival.batch_execute("UPDATE t SET n = n + CASE id WHEN 1 THEN -50 ELSE 50 END").await.unwrap();
    for _ in 0..2 {
        let again = "ROLLBACK TO s; UPDATE t SET n = n WHERE id = 2 RETURNING n";
        assert_eq!(state(client.batch_execute(again).await), "40001");
    }
}

#[tokio::test]
async fn a_copy_takes_the_snapshot_of_repeatable_read() {
    let cluster = Cluster::start();
    let (client, rival) = (cluster.connect(1).await, cluster.connect(2).await);
    client
        .batch_execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        .await
        .unwrap();
    client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await.unwrap();
    let sink = std::pin::pin!(client.copy_in::<_, &[u8]>("COPY t FROM STDIN").await.unwrap());
    sink.finish().await.unwrap();
    rival.batch_execute("UPDATE t SET n = 5").await.unwrap();
    assert_eq!(lines(&client, "SELECT n FROM t").await.unwrap(), ["0"]);
}

/// The insert has read by the time of the commit, and asks for its lease only after the takeover.
#[tokio::test(flavor = "multi_thread")]
async fn a_write_behind_lock_table_starts_again_at_a_new_owner() {
    let cluster = Cluster::start();
    let admin = cluster.connect(1).await;
    admin.batch_execute("CREATE TABLE t (id int PRIMARY KEY, email text, note text)").await.unwrap();
    let victim = owner(&cluster, &admin, "t").await;
    let (holder, writer) = (cluster.connect(victim).await, cluster.connect(victim % 8 + 1).await);
    holder.batch_execute("BEGIN; LOCK TABLE t; INSERT INTO t VALUES (1, 'ann@x')").await.unwrap();
    let insert = "INSERT INTO t SELECT 2, 'ann@x', pg_sleep(4)::text
        WHERE NOT EXISTS (SELECT FROM t WHERE email = 'ann@x')";
    let takeover = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        holder.batch_execute("COMMIT").await.unwrap();
        cluster.kill(victim);
    };
    tokio::join!(writer.batch_execute(insert), takeover).0.unwrap();
    assert_eq!(lines(&writer, "SELECT id FROM t").await.unwrap(), ["1"]);
}
