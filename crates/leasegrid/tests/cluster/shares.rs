//! No role holds up another's queries, or lifts the limits that it was given.

use std::time::Instant;

use futures::future::{join_all, select_all};
use tokio::time::timeout;
use tokio_postgres::{Client, Config, NoTls};

use crate::common::Cluster;
use crate::queries::{PATIENCE, lines, wait_until};
use crate::retries::state;
use crate::rights::log_in;

async fn with_workers(cluster: &Cluster, node: u16, role: &str) -> Client {
    let client = log_in(cluster, node, role).await.unwrap();
    client.batch_execute("SET leasegrid.workers = 6").await.unwrap();
    client
}

async fn wait_for_queries(watcher: &Client, running: u32, queued: u32) {
    let states = format!(
        "(SELECT count(*) FILTER (WHERE state <> 'queued') = {running} AND count(*) FILTER (WHERE state = 'queued') = {queued}
        FROM leasegrid.queries WHERE role = 'ann' AND (workers > 0 OR state = 'queued'))"
    );
    wait_until(watcher, &states).await
}

const ENDLESS: &str =
    "SELECT count(*) FROM generate_series(1, 100000000000) a JOIN generate_series(1, 2500000) b ON a + b < 0";

/// With one place, the second query can start only once the first has ended on the workers.
#[tokio::test(flavor = "multi_thread")]
async fn a_result_that_nobody_reads_makes_way_and_stays_whole() {
    let cluster = Cluster::start_with(6, &[]);
    let setup = "CREATE USER ann PASSWORD 'ann'; ALTER ROLE ann SET leasegrid.max_queries = 1";
    cluster.connect(1).await.batch_execute(setup).await.unwrap();
    let (idle, other) = (with_workers(&cluster, 1, "ann").await, with_workers(&cluster, 2, "ann").await);
    let series = "SELECT i, repeat(i::text, 20) FROM generate_series(1, 300000) i";
    idle.batch_execute(&format!("BEGIN; DECLARE k CURSOR FOR {series} ORDER BY i")).await.unwrap();
    let mut rows = lines(&idle, "FETCH 10 FROM k").await.unwrap();
    let count = format!("SELECT count(*) FROM ({series}) own");
    // Its own session does not wait for the cursor either.
    for client in [&idle, &other] {
        assert_eq!(timeout(PATIENCE, lines(client, &count)).await.unwrap().unwrap(), ["300000"]);
    }
    rows.extend(lines(&idle, "FETCH ALL FROM k").await.unwrap());
    assert!(rows.into_iter().eq((1..=300_000).map(|i: u32| format!("{i}|{}", i.to_string().repeat(20)))));

    // An error that was met ahead is not taken for the end.
    idle.batch_execute("DECLARE j CURSOR FOR SELECT 1 / (i - 2999999) FROM generate_series(1, 3000000) i")
        .await
        .unwrap();
    let began = lines(&idle, "FETCH 1 FROM j").await;
    assert_eq!(timeout(PATIENCE, lines(&other, &count)).await.unwrap().unwrap(), ["300000"]);
    assert_eq!(state(began.and(lines(&idle, "MOVE ALL FROM j").await)), "22012");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_runs_no_more_queries_than_it_may_and_holds_up_no_other() {
    let cluster = Cluster::start_with(6, &["--", "--query-memory-mib", "256", "--threads", "1"]);
    let admin = cluster.connect(1).await;
    let setup = "CREATE USER ann PASSWORD 'ann'; ALTER ROLE ann SET leasegrid.max_queries = 1; CREATE USER bo PASSWORD 'bo'";
    admin.batch_execute(setup).await.unwrap();
    let start = async |node| {
        let client = with_workers(&cluster, node, "ann").await;
        (client.cancel_token(), tokio::spawn(async move { lines(&client, ENDLESS).await }))
    };
    let (cancel, _first) = start(2).await;
    wait_for_queries(&admin, 1, 0).await;
    let _second = start(3).await;
    wait_for_queries(&admin, 1, 1).await;
    let other = with_workers(&cluster, 4, "bo").await;
    let join = "SELECT count(*) FROM generate_series(1, 200000) a JOIN generate_series(1, 200000) b ON a = b";
    assert_eq!(lines(&other, join).await.unwrap(), ["200000"]);
    cancel.cancel_query(NoTls).await.unwrap();
    wait_for_queries(&admin, 1, 0).await;
}

/// The shuffle is expected to be large, but sends nothing. It never ends, unless it sees a row in `t`.
#[tokio::test(flavor = "multi_thread")]
async fn a_large_shuffle_that_was_queued_takes_a_new_snapshot() {
    const SHUFFLE: &str = "SELECT count(DISTINCT a) FROM generate_series(1, 100000000000) a
        WHERE a + a < 1 / (SELECT 1 - count(*) FROM t)";
    let cluster = Cluster::start_with(6, &["--", "--threads", "1"]);
    let admin = cluster.connect(1).await;
    let setup = "CREATE USER ann PASSWORD 'ann'; CREATE TABLE t (id int PRIMARY KEY); GRANT ALL ON t TO ann";
    admin.batch_execute(setup).await.unwrap();
    let clients = join_all((1..=6).map(|node| with_workers(&cluster, node, "ann"))).await;
    let cancels = Vec::from_iter(clients[..2].iter().map(Client::cancel_token));
    let mut runs = clients.into_iter().map(|own| tokio::spawn(async move { lines(&own, SHUFFLE).await }));
    let _running = Vec::from_iter(runs.by_ref().take(2));
    wait_for_queries(&admin, 2, 0).await;
    let queued = Vec::from_iter(runs);
    wait_for_queries(&admin, 2, 4).await;
    // After a briefer wait they would keep their snapshots.
    admin.batch_execute("INSERT INTO t VALUES (1); SELECT pg_sleep(3)").await.unwrap();
    for cancel in cancels {
        cancel.cancel_query(NoTls).await.unwrap();
    }
    let (first, ..) = timeout(PATIENCE, select_all(queued)).await.unwrap();
    assert_eq!(state(first.unwrap()), "22012");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_limit_counts_all_nodes_and_forgets_a_dead_one() {
    let cluster = Cluster::start();
    let admin = cluster.connect(1).await;
    admin.batch_execute("CREATE USER ann PASSWORD 'ann'").await.unwrap();
    let log_in_until = async |node, outcome: Option<&str>| {
        let began = Instant::now();
        loop {
            let login = log_in(&cluster, node, "ann").await;
            if login.as_ref().err().map(|error| error.code().map_or("", |code| code.code())) == outcome {
                return login.ok();
            }
            assert!(began.elapsed() < PATIENCE, "no login at node {node} ended with {outcome:?}");
        }
    };
    let _before_the_limit = log_in_until(8, None).await;
    admin.batch_execute("ALTER ROLE ann CONNECTION LIMIT 2").await.unwrap();
    let second = log_in_until(2, None).await;
    log_in_until(3, Some("53300")).await;
    drop(second);
    let _third = log_in_until(3, None).await;
    cluster.kill(8);
    let _fourth = log_in_until(4, None).await;
    log_in_until(5, Some("53300")).await;
    assert_eq!(
        lines(&admin, "SELECT rolconnlimit FROM pg_roles WHERE rolname = 'ann'").await.unwrap(),
        ["2"]
    );
    admin.batch_execute("ALTER ROLE ann CONNECTION LIMIT -1").await.unwrap();
    log_in_until(5, None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_cannot_lift_its_limits() {
    let cluster = Cluster::start_with(6, &[]);
    let setup = "CREATE USER ann PASSWORD 'ann'; ALTER ROLE ann SET leasegrid.share = 10; CREATE USER bo PASSWORD 'bo';
        CREATE USER cy PASSWORD 'cy'; ALTER ROLE bo SET leasegrid.max_statement_time = '200ms';
        ALTER ROLE cy SET leasegrid.max_transaction_time = '500ms'";
    cluster.connect(1).await.batch_execute(setup).await.unwrap();
    let ann = log_in(&cluster, 2, "ann").await.unwrap();
    for lift in [
        "SET leasegrid.share = 1000",
        "RESET leasegrid.max_statement_time",
        "SELECT set_config('leasegrid.MAX_queries', '0', true)",
        "ALTER ROLE ann RESET ALL",
        "ALTER ROLE ann CONNECTION LIMIT -1",
    ] {
        assert_eq!(state(ann.batch_execute(lift).await), "42501", "{lift}");
    }
    assert_eq!(lines(&ann, "RESET ALL; SHOW leasegrid.share").await.unwrap(), ["10"]);

    let log_in_with = async |role: &str, options: &str| {
        let mut config: Config = cluster.url(2).parse().unwrap();
        config.user(role).password(role).options(options).connect(NoTls).await
    };
    assert_eq!(state(log_in_with("bo", "-c leasegrid.max_statement_time=0").await.map(drop)), "42501");
    let (bo, connection) = log_in_with("bo", "-c statement_timeout=0").await.unwrap();
    tokio::spawn(connection);
    assert_eq!(state(bo.batch_execute("SET statement_timeout = '1h'; SELECT pg_sleep(100)").await), "57014");
    let cy = log_in(&cluster, 2, "cy").await.unwrap();
    assert_eq!(
        state(cy.batch_execute("BEGIN; SET transaction_timeout = '1h'; SELECT pg_sleep(100)").await),
        "25P04"
    );

    let _ = ann.batch_execute("BEGIN; SET transaction_timeout = '200ms'").await;
    let gone = "NOT EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'ann')";
    wait_until(&cluster.connect(2).await, gone).await;
}
