//! What a table takes on the nodes' disks, and how it heals there.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use futures::SinkExt;
use serde_json::Value;

use crate::common::{Cluster, PROGRAM};

const ROWS: i64 = 60_000;
const TEXT_BYTES: usize = 500;
/// On each node: a few journal files in use, and four spares.
const LOG_BYTES: u64 = 10 << 20;

/// Random letters, which do not compress, so the encoded size is known.
fn text(id: i64) -> String {
    let mut rng = fastrand::Rng::with_seed(id as u64);
    (0..TEXT_BYTES).map(|_| rng.alphanumeric()).collect()
}

async fn loaded() -> (Cluster, tokio_postgres::Client) {
    let cluster = Cluster::start_with(8, &["--", "--row-cache-mib", "1"]);
    let client = load(&cluster).await;
    (cluster, client)
}

async fn load(cluster: &Cluster) -> tokio_postgres::Client {
    let client = cluster.connect(1).await;
    client.batch_execute("CREATE TABLE t (id bigint PRIMARY KEY, version int, body text)").await.unwrap();
    let mut sink = std::pin::pin!(client.copy_in("COPY t FROM STDIN").await.unwrap());
    for id in 0..ROWS {
        sink.feed(Bytes::from(format!("{id}\t0\t{}\n", text(id)))).await.unwrap();
    }
    assert_eq!(sink.finish().await.unwrap(), ROWS as u64);
    client
}

async fn check(client: &tokio_postgres::Client, ids: impl Iterator<Item = i64>, version: i32) {
    let rows = client.query("SELECT id, version, body FROM t ORDER BY id", &[]).await.unwrap();
    let found = rows.iter().map(|row| (row.get(0), row.get(1), row.get(2)));
    assert!(found.eq(ids.map(|id| (id, version, text(id)))));
}

fn files_in(dir: &Path) -> Vec<(PathBuf, u64)> {
    let entries = std::fs::read_dir(dir).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?.len()))).collect()
}

/// For each node.
fn bytes_in(cluster: &Cluster, dir: &str) -> impl Iterator<Item = u64> {
    (1..=cluster.urls().len() as u16)
        .map(move |node| files_in(&cluster.node_dir(node).join(dir)).iter().map(|(_, len)| len).sum())
}

/// Waits until the segments take about 1.5 times what these rows do, and the logs are trimmed.
fn settle(cluster: &Cluster, rows: i64) {
    // A key takes 9 bytes, and the numbers next to nothing.
    let encoded = rows as f64 * (TEXT_BYTES + 9) as f64;
    cluster.wait_for("disk use to settle", |status| {
        let ratio = bytes_in(cluster, "segments").sum::<u64>() as f64 / encoded;
        let log = bytes_in(cluster, "journal").max().unwrap();
        println!("segments take {ratio:.3} times the data, and the largest log {} MiB", log >> 20);
        status["healthy"] == true && (1.5..1.65).contains(&ratio) && log <= LOG_BYTES
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn disk_use_settles_at_one_and_a_half_times_the_data() {
    let (cluster, client) = loaded().await;
    for _ in 0..3 {
        client.execute("UPDATE t SET version = version + 1", &[]).await.unwrap();
    }
    client.execute("DELETE FROM t WHERE id % 2 = 1", &[]).await.unwrap();
    settle(&cluster, ROWS / 2);
    check(&client, (0..ROWS).step_by(2), 3).await;

    client.batch_execute("DROP TABLE t").await.unwrap();
    cluster.wait_for("the table's files to go", |_| bytes_in(&cluster, "segments").sum::<u64>() < 100_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_nodes_are_filled_once_balancing_resumes_and_maintenance_holds_a_rebuild_back() {
    let flags = ["--", "--segment-kib", "256", "--rebuild-after-secs", "1"];
    let mut cluster = Cluster::start_with(8, &flags);
    drop(load(&cluster).await);
    let balance = |cluster: &Cluster, action| {
        let status = Command::new(PROGRAM).args(["balance", action, "--dir"]).arg(cluster.dir()).status();
        assert!(status.unwrap().success());
    };
    let notes = |status: &Value, note: &str| status["notes"].to_string().contains(note);
    balance(&cluster, "pause");
    cluster.up_with(&[&["--nodes", "11"], &flags[..]].concat());
    cluster.wait_for("a backlog", |status| {
        notes(status, "have yet to move") && notes(status, "not being balanced")
    });
    balance(&cluster, "resume");
    cluster.wait_for("even disks", |status| {
        let bytes = Vec::from_iter(bytes_in(&cluster, "segments"));
        !notes(status, "have yet to move")
            && bytes.iter().max().unwrap() * 10 <= bytes.iter().min().unwrap() * 11
    });

    for refused in [["99", "--for=1m"], ["11", "--for=25h"], ["11", "--for=15"]] {
        assert!(!cluster.run("maintenance", &refused).status.success());
    }
    cluster.succeed("maintenance", &["11", "--for", "1h"]);
    cluster.kill(11);
    cluster.wait_for("missing shards", |status| notes(status, "are missing"));
    // A slow machine can only make this pass when it should not.
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.wait_for("no rebuild", |status| {
        notes(status, "are missing") && notes(status, "11 is in maintenance")
    });
    cluster.succeed("maintenance", &["11", "--cancel"]);
    cluster.wait_until_healthy();
    check(&cluster.connect(1).await, 0..ROWS, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_disk_and_an_empty_one_heal_and_two_more_nodes_may_go() {
    let (cluster, client) = loaded().await;
    settle(&cluster, ROWS);
    // These few segments can all miss one node, but each is on at least two of these four.
    let disks = [2, 6, 7, 8].map(|node| files_in(&cluster.node_dir(node).join("segments")));
    let mut damaged =
        disks.into_iter().max_by_key(|files| files.iter().map(|(_, len)| len).sum::<u64>()).unwrap();
    damaged.retain(|(path, len)| match std::fs::File::options().write(true).open(path) {
        // A compaction has just deleted it.
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => false,
        file => {
            file.unwrap().write_all_at(b"damage", len / 2).unwrap();
            true
        }
    });
    assert!(!damaged.is_empty());
    cluster.kill(3);
    cluster.wipe(3);
    cluster.up();
    check(&client, 0..ROWS, 0).await;

    let is_healed = || damaged.iter().all(|(path, _)| !path.exists());
    cluster.wait_for("the damaged files to be replaced", |status| status["healthy"] == true && is_healed());
    cluster.kill(4);
    cluster.kill(5);
    check(&client, 0..ROWS, 0).await;
}
