//! How long keys are unwritable when their owner fails: the slowest update around each fault, on eight
//! real nodes under a closed loop of one-statement updates. //!
//! `CLIENTS` defaults to 32. `SPLIT_KIB` defaults to 128; 1 gives each node dozens of tablets.

#[path = "../tests/cluster/common.rs"]
mod common;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use common::Cluster;
use tokio::time::sleep;

const ROWS: i64 = 40_000;
const ROUNDS: usize = 5;
/// Serves every client, and is never the victim.
const GATEWAY: u16 = 8;

#[derive(Default)]
struct Record {
    updates: AtomicU64,
    slowest_micros: AtomicU64,
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let clients = std::env::var("CLIENTS").map_or(32, |clients| clients.parse().unwrap());
    let split_kib = std::env::var("SPLIT_KIB").unwrap_or("128".into());
    let cluster = Cluster::start_with(8, &["--", "--split-kib", &split_kib]);
    let loader = cluster.connect(GATEWAY).await;
    loader.batch_execute("CREATE TABLE t (id bigint PRIMARY KEY, n bigint, note text)").await.unwrap();
    for first in (0..ROWS).step_by(1000) {
        let note = || std::iter::repeat_with(fastrand::alphanumeric).take(200).collect::<String>();
        let rows: Vec<_> = (first..first + 1000).map(|id| format!("({id}, 0, '{}')", note())).collect();
        loader.batch_execute(&format!("INSERT INTO t VALUES {}", rows.join(","))).await.unwrap();
    }
    let record = Arc::new(Record::default());
    for _ in 0..clients {
        tokio::spawn(update(cluster.connect(GATEWAY).await, record.clone()));
    }
    sleep(Duration::from_secs(5)).await;
    println!("{} updates a second", record.updates.load(Relaxed) / 5);

    type Fault = fn(&Cluster, u16);
    let faults: [(&str, Fault); 4] = [
        ("none", |_, _| ()),
        ("SIGTERM", Cluster::terminate),
        ("kill", Cluster::kill),
        ("pause", Cluster::pause),
    ];
    for (name, fault) in faults {
        for leader in [false, true] {
            let mut slowest = Vec::new();
            for _ in 0..ROUNDS {
                let victim = choose_victim(&cluster, leader);
                record.slowest_micros.store(0, Relaxed);
                fault(&cluster, victim);
                sleep(Duration::from_millis(1500)).await;
                // An update that is still stuck ends, and is counted, when the victim is back.
                if cluster.is_running(victim) {
                    cluster.resume(victim)
                } else {
                    cluster.up()
                }
                sleep(Duration::from_millis(200)).await;
                slowest.push(record.slowest_micros.load(Relaxed) / 1000);
            }
            slowest.sort();
            let (role, tablets) = (if leader { "leader" } else { "owner" }, &cluster.status()["tablets"]);
            println!("{name:<8} {role:<7} {tablets} tablets; slowest update, ms: {slowest:?}");
        }
    }
}

/// Waits until the cluster is whole and the victim owns tablets.
fn choose_victim(cluster: &Cluster, leader: bool) -> u16 {
    let victim = |status: &serde_json::Value| {
        let nodes = status["nodes"].as_array()?;
        let whole = status["healthy"] == true
            && status["tablets_opening"] == 0
            && nodes.iter().all(|node| node["state"] == "up");
        let fits = |node: &&serde_json::Value| {
            (node["id"] == status["leader"]) == leader && node["tablets"].as_u64() > Some(1)
        };
        nodes
            .iter()
            .filter(fits)
            .filter_map(|node| node["id"].as_u64())
            .find(|id| whole && *id != u64::from(GATEWAY))
    };
    cluster.wait_for("a victim", |status| victim(status).is_some());
    // Witnesses give a node that has just come back a grace period, and groups take it in again.
    std::thread::sleep(Duration::from_millis(2500));
    victim(&cluster.wait_for("a victim", |status| victim(status).is_some())).unwrap() as u16
}

async fn update(client: tokio_postgres::Client, record: Arc<Record>) {
    let statement = client.prepare("UPDATE t SET n = n + 1 WHERE id = $1").await.unwrap();
    while !client.is_closed() {
        let started = Instant::now();
        match client.execute(&statement, &[&fastrand::i64(0..ROWS)]).await {
            Err(error) if error.as_db_error().is_some() => println!("an update failed: {error:?}"),
            _ => _ = record.updates.fetch_add(1, Relaxed),
        }
        record.slowest_micros.fetch_max(started.elapsed().as_micros() as u64, Relaxed);
    }
}
