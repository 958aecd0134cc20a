//! What `docs/operations.md` tells an operator to do, done while clients hold leases and write.

use std::io::{Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde_json::Value;
use tokio::task::JoinSet;

use crate::common::Cluster;

const ACCOUNTS: i64 = 20_000;

/// Clients on one node that fail the test at their first error.
struct Load {
    stop: Arc<AtomicBool>,
    clients: JoinSet<i64>,
    analyst: JoinSet<()>,
}

impl Load {
    async fn start(cluster: &Cluster, node: u16) -> Load {
        let mut load = Load { stop: Arc::default(), clients: JoinSet::new(), analyst: JoinSet::new() };
        for number in 0..4 {
            let (mut client, stop) = (cluster.connect(node).await, load.stop.clone());
            let held = ACCOUNTS / 4 * number;
            client
                .execute("SELECT lease_acquire('accounts', $1::bigint, ttl => '10s')", &[&held])
                .await
                .unwrap();
            load.clients.spawn(async move {
                let mut added = 0;
                while !stop.load(Relaxed) {
                    let free = held + fastrand::i64(1..ACCOUNTS / 4);
                    let transaction = client.transaction().await.unwrap();
                    transaction
                        .query_one("SELECT n FROM accounts WHERE id = $1 FOR UPDATE", &[&free])
                        .await
                        .unwrap();
                    for id in [free, held] {
                        added += transaction
                            .execute("UPDATE accounts SET n = n + 1 WHERE id = $1", &[&id])
                            .await
                            .unwrap();
                    }
                    transaction.commit().await.unwrap();
                    client.execute("SELECT lease_renew()", &[]).await.unwrap();
                    tokio::time::sleep(Duration::from_millis(2)).await;
                }
                client.execute("SELECT lease_release()", &[]).await.unwrap();
                added as i64
            });
        }
        let (analyst, stop) = (cluster.connect(node).await, load.stop.clone());
        load.analyst.spawn(async move {
            analyst.batch_execute("SET leasegrid.workers = 8").await.unwrap();
            while !stop.load(Relaxed) {
                let join = "SELECT count(*) FROM accounts a JOIN accounts b USING (id) WHERE a.n = b.n";
                assert_eq!(analyst.query_one(join, &[]).await.unwrap().get::<_, i64>(0), ACCOUNTS);
            }
        });
        load
    }

    /// Returns how much the clients added.
    async fn stop(self) -> i64 {
        self.stop.store(true, Relaxed);
        self.analyst.join_all().await;
        let added = self.clients.join_all().await;
        assert!(added.iter().all(|added| *added > 0));
        added.into_iter().sum()
    }
}

/// Small tablets, so that several nodes own some and there are segments to move.
async fn loaded(nodes: u16) -> Cluster {
    let cluster = Cluster::start_with(nodes, &["--", "--split-kib", "128"]);
    let client = cluster.connect(1).await;
    client.batch_execute("CREATE TABLE accounts (id bigint PRIMARY KEY, n bigint, note text)").await.unwrap();
    let rows = "INSERT INTO accounts SELECT i, 0, repeat(md5(i::text), 16) FROM generate_series(0, $1::bigint - 1) AS i";
    client.execute(rows, &[&ACCOUNTS]).await.unwrap();
    cluster.wait_for("splits", |status| status["tablets"].as_u64() > Some(6) && status["healthy"] == true);
    cluster
}

async fn total(cluster: &Cluster, node: u16) -> (i64, i64) {
    let row = cluster
        .connect(node)
        .await
        .query_one("SELECT count(*), sum(n)::bigint FROM accounts", &[])
        .await
        .unwrap();
    (row.get(0), row.get(1))
}

fn voters(status: &Value) -> Vec<u16> {
    let nodes = status["nodes"].as_array().unwrap().iter();
    nodes.filter(|node| node["voter"] == true).map(|node| node["id"].as_u64().unwrap() as u16).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_loses_no_lease_and_fails_no_request() {
    let cluster = loaded(8).await;
    let mut added = 0;
    for (gateway, restarted) in [(8, 1..=7), (1, 8..=8)] {
        let load = Load::start(&cluster, gateway).await;
        for node in restarted {
            cluster.terminate(node);
            cluster.up();
            cluster.wait_until_healthy();
        }
        added += load.stop().await;
    }
    assert_eq!(total(&cluster, 3).await, (ACCOUNTS, added));
}

#[tokio::test(flavor = "multi_thread")]
async fn drained_nodes_take_no_data_with_them() {
    let mut cluster = loaded(6).await;
    assert!(String::from_utf8(cluster.run("drain", &["1"]).stderr).unwrap().contains("add one first"));
    let load = Load::start(&cluster, 6).await;
    cluster.up_with(&["--nodes", "9"]);
    // Three is more than the code can lose, so the data survives only if it really moved.
    for node in ["1", "2", "3"] {
        cluster.succeed("drain", &[node]);
    }
    let added = load.stop().await;
    for node in 1..=3 {
        cluster.kill(node);
        cluster.wipe(node);
        cluster.succeed("remove", &[&node.to_string()]);
    }
    cluster.kill_all();
    cluster.up();
    cluster.wait_until_healthy();
    assert!(!cluster.is_running(1));
    assert_eq!(total(&cluster, 9).await, (ACCOUNTS, added));
}

#[tokio::test(flavor = "multi_thread")]
async fn remove_releases_a_cold_start_that_waits_for_a_lost_voter() {
    let cluster = loaded(8).await;
    let lost = voters(&cluster.status())[2];
    cluster.kill_all();
    // `up` would bring the lost node back, so it is hidden from `up`, though not from the cluster.
    std::thread::scope(|scope| {
        let layout = cluster.dir().join("cluster.toml");
        let text = std::fs::read_to_string(&layout).unwrap();
        let mut parts: Vec<_> = text.split("[[nodes]]").map(String::from).collect();
        parts[usize::from(lost)] = parts[usize::from(lost)].replace("removed = false", "removed = true");
        std::fs::write(&layout, parts.join("[[nodes]]")).unwrap();
        scope.spawn(|| cluster.up());
        let awaited = format!("lost for good: {lost}");
        cluster.wait_for("the wait", |status| {
            status["problems"][0].as_str().is_some_and(|why| why.ends_with(&awaited))
        });
        cluster.succeed("remove", &[&lost.to_string()]);
    });
    cluster.wait_until_healthy();
    assert_eq!(total(&cluster, 8).await, (ACCOUNTS, 0));
}

fn get(cluster: &Cluster, path: &str, password: &str) -> String {
    let mut stream =
        std::net::TcpStream::connect(cluster.status()["nodes"][0]["http_addr"].as_str().unwrap()).unwrap();
    stream
        .write_all(format!("GET {path} HTTP/1.0\r\nAuthorization: Bearer {password}\r\n\r\n").as_bytes())
        .unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_are_public_and_the_console_data_is_not() {
    let cluster = Cluster::start();
    let client = cluster.connect(1).await;
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY); SELECT 1").await.unwrap();
    client.batch_execute("SELECT lease_acquire('t', 1, ttl => '60s'); SELECT lease_renew()").await.unwrap();
    client.batch_execute("SELECT 1 / 0").await.unwrap_err();
    let metrics = get(&cluster, "/metrics", "");
    assert!(metrics.contains("\nleasegrid_renewal_seconds_count 1\n"), "{metrics}");
    // Prometheus finds no quantile in a histogram that lacks this bucket.
    assert!(metrics.contains("\nleasegrid_renewal_seconds_bucket{le=\"+Inf\"} 1\n"), "{metrics}");
    assert!(metrics.contains("\nleasegrid_nodes{state=\"up\"} 8\n"), "{metrics}");

    assert!(metrics.contains("\nleasegrid_statement_seconds_count 4\n"), "{metrics}");
    assert!(metrics.contains("\nleasegrid_sql_errors_total{class=\"22\"} 1\n"), "{metrics}");
    let words = include_str!("../../../../dist/alerts.yml").split([' ', '\n', '(', ')', '[']);
    for series in words.filter(|word| word.starts_with("leasegrid_")).flat_map(|word| word.split('~').next())
    {
        assert!(metrics.contains(&format!("\n{series}")), "a rule needs {series}: {metrics}");
    }

    let password = std::fs::read_to_string(cluster.dir().join("secrets/password")).unwrap();
    let login = get(&cluster, "/api/login", password.trim());
    let login: serde_json::Value = serde_json::from_str(login.lines().last().unwrap()).unwrap();
    let ticket = login["ticket"].as_str().unwrap();
    for name in ["login", "status", "readings", "contended", "queries", "statements", "jobs"] {
        for (credential, code) in [("", 401), ("guess", 401), (password.trim(), 200), (ticket, 200)] {
            let answer = get(&cluster, &format!("/api/{name}"), credential);
            assert!(answer.starts_with(&format!("HTTP/1.0 {code}")), "{answer}");
        }
    }
    assert!(get(&cluster, "/api/losses", ticket).starts_with("HTTP/1.0 401"));
    assert!((1..=8).all(|node| !cluster.log(node).contains(password.trim())));

    cluster.wait_until_healthy();
    let mut status = std::process::Command::new(crate::common::PROGRAM);
    let status = status.args(["status", "--json", "--url", cluster.url(2)]).output().unwrap();
    assert!(status.status.success());
    let status: serde_json::Value = serde_json::from_slice(&status.stdout).unwrap();
    assert_eq!(voters(&status).len(), 5);
    let owned = status["nodes"].as_array().unwrap().iter().map(|node| node["tablets"].as_u64().unwrap());
    assert!(owned.sum::<u64>() > 0);
}
