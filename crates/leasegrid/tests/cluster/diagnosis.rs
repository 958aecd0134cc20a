//! What an operator can find out. The stories `blocking`, `sizes` and `statements` have the rest.

use tokio_postgres::Client;

use crate::common::Cluster;

async fn first_text(client: &Client, sql: &str) -> String {
    let found = async {
        loop {
            if let Some(row) = client.query(sql, &[]).await.unwrap().first() {
                return row.get(0);
            }
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), found).await.expect(sql)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_of_250_000_rows_is_found_and_ended() {
    let cluster = Cluster::start();
    let (holder, waiter, operator) =
        (cluster.connect(1).await, cluster.connect(2).await, cluster.connect(3).await);
    holder.batch_execute("CREATE TABLE t (id int PRIMARY KEY, v int)").await.unwrap();
    holder.batch_execute("INSERT INTO t SELECT 2 * i, 0 FROM generate_series(1, 250000) AS i").await.unwrap();
    let pid = first_text(&holder, "SELECT pg_backend_pid()::text").await;
    let update = "BEGIN; UPDATE t SET v = 1 FROM generate_series(1, 250000) AS i WHERE id = 2 * i";
    holder.batch_execute(update).await.unwrap();
    let waiting =
        tokio::spawn(async move { waiter.execute("UPDATE t SET v = v + 2 WHERE id >= 499998", &[]).await });

    let blocker = "SELECT pg_blocking_pids(pid)::text FROM pg_locks WHERE NOT granted AND pg_blocking_pids(pid) > '{0}'";
    assert_eq!(first_text(&operator, blocker).await, format!("{{{pid}}}"));
    let remedy = first_text(&operator, "SELECT remedy FROM leasegrid.waits WHERE remedy IS NOT NULL").await;
    operator.batch_execute(&remedy).await.unwrap();
    assert_eq!(waiting.await.unwrap().unwrap(), 2);
    assert_eq!(first_text(&operator, "SELECT sum(v)::text FROM t").await, "4");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_build_is_still_a_waiter_while_it_lets_writers_pass() {
    let cluster = Cluster::start();
    let (holder, operator) = (cluster.connect(1).await, cluster.connect(3).await);
    holder.batch_execute("CREATE TABLE t (id int PRIMARY KEY, v int)").await.unwrap();
    let pid = first_text(&holder, "SELECT pg_backend_pid()::text").await;
    let blocked = format!("SELECT query FROM pg_stat_activity WHERE {pid} = ANY (pg_blocking_pids(pid))");
    for (hold, release) in [
        ("BEGIN; INSERT INTO t VALUES (9)", "ROLLBACK"),
        ("SELECT lease_acquire('t', 9, ttl => '5 min'); BEGIN; INSERT INTO t VALUES (9)", "ROLLBACK"),
    ] {
        holder.batch_execute(hold).await.unwrap();
        let builder = cluster.connect(2).await;
        let build = tokio::spawn(async move { builder.batch_execute("CREATE INDEX ON t (v)").await });
        first_text(&operator, &blocked).await;
        // This gets through only once the build has left the line.
        operator.batch_execute("DELETE FROM t WHERE id = 1").await.unwrap();
        assert_eq!(operator.query(&blocked, &[]).await.unwrap().len(), 1, "{hold}");
        holder.batch_execute(release).await.unwrap();
        build.await.unwrap().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_statements_are_logged_as_text_and_portals_count_once() {
    let cluster = Cluster::start();
    let setting = "ALTER DATABASE leasegrid SET log_min_duration_statement = '20ms'";
    cluster.connect(1).await.batch_execute(setting).await.unwrap();
    let mut client = cluster.connect(1).await;
    client.batch_execute("SELECT pg_sleep(0.03), 'two\nlines'").await.unwrap();
    client
        .batch_execute("SET log_min_duration_statement = 0; CREATE ROLE app PASSWORD 'hunter2'")
        .await
        .unwrap();
    client.batch_execute("WITH users AS (SELECT 1 AS password) SELECT 'whole'").await.unwrap();
    client.batch_execute("SET log_min_duration_statement = '1h'; SELECT 'brief'").await.unwrap();
    client.batch_execute("SET log_min_duration_statement = 0; SELECT 'last'").await.unwrap();
    cluster.wait_for("the last line", |_| cluster.log(1).contains("'last'"));
    let log = cluster.log(1);
    assert!(log.contains(r#"statement="SELECT pg_sleep(0.03), 'two\nlines'""#), "{log}");
    assert!(log.contains("'whole'"), "{log}");
    assert!(log.contains("CREATE ROLE app") && !log.contains("hunter2") && !log.contains("'brief'"), "{log}");

    let transaction = client.transaction().await.unwrap();
    let portal = transaction.bind("SELECT generate_series(1, 25)", &[]).await.unwrap();
    while transaction.query_portal(&portal, 10).await.unwrap().len() == 10 {}
    transaction.commit().await.unwrap();
    let counts = "SELECT calls || ' ' || rows FROM pg_stat_statements WHERE query LIKE 'SELECT generate%'";
    assert_eq!(first_text(&client, counts).await, "1 25");
}
