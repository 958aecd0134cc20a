//! The promises, on real processes under load, while nodes die, pause and lose their disks.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use crate::bank::Bank;
use crate::common::Cluster;

const SECOND: Duration = Duration::from_secs(1);

async fn start() -> (Cluster, Bank) {
    let cluster = Cluster::start();
    let bank = Bank::open(&cluster).await;
    (cluster, bank)
}

async fn heal(cluster: &Cluster, bank: &Bank) {
    cluster.up();
    cluster.wait_until_healthy();
    bank.progress().await;
}

/// The node that owns the counters, where a fault hurts most.
async fn busiest(bank: &Bank) -> u16 {
    let owners = bank.ask("SELECT owner FROM leasegrid.tablets WHERE table_name = 'counters'").await;
    owners.rows[0].get(0).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn killing_every_node_loses_nothing_and_tokens_go_on_rising() {
    let (cluster, bank) = start().await;
    for _ in 0..3 {
        cluster.kill_all();
        heal(&cluster, &bank).await;
    }
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn owners_are_killed_paused_and_stopped_in_turn() {
    let (cluster, bank) = start().await;
    for _ in 0..2 {
        cluster.kill(busiest(&bank).await);
        bank.progress().await;
        heal(&cluster, &bank).await;

        let paused = busiest(&bank).await;
        cluster.pause(paused);
        sleep(4 * SECOND).await;
        bank.progress().await;
        cluster.resume(paused);
        heal(&cluster, &bank).await;

        cluster.terminate(busiest(&bank).await);
        heal(&cluster, &bank).await;
    }
    bank.close().await;
}

async fn wipe_in_turn(pairs: impl IntoIterator<Item = [u16; 2]>) {
    let (cluster, bank) = start().await;
    for pair in pairs {
        cluster.wait_until_healthy();
        pair.iter().for_each(|&node| cluster.kill(node));
        pair.iter().for_each(|&node| cluster.wipe(node));
        bank.progress().await;
        println!("six nodes serve without {pair:?}");
        heal(&cluster, &bank).await;
    }
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pairs_of_nodes_are_wiped() {
    wipe_in_turn([[1, 2], [3, 8], [6, 7]]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes minutes"]
async fn all_28_pairs_of_nodes_are_wiped() {
    wipe_in_turn((1..=8).flat_map(|a| (a + 1..=8).map(move |b| [a, b]))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_three_nodes_gone_nothing_is_acknowledged_until_they_return() {
    let (cluster, bank) = start().await;
    for gone in [[2, 6, 7], [1, 3, 5]] {
        gone.iter().for_each(|&node| cluster.kill(node));
        let since = Instant::now();
        sleep(6 * SECOND).await;
        assert!(!bank.has_written_since(since));
        assert_eq!(cluster.status()["healthy"], false);
        heal(&cluster, &bank).await;
        assert!(bank.has_written_since(since));
    }
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_nodes_come_back_with_old_disks() {
    let (cluster, bank) = start().await;
    for everyone_restarts in [false, true] {
        let owner = busiest(&bank).await;
        let copies = [owner, owner % 8 + 1].map(|node| {
            cluster.pause(node);
            let copy = cluster.copy_disk(node);
            cluster.resume(node);
            (node, copy)
        });
        heal(&cluster, &bank).await;
        match everyone_restarts {
            true => cluster.kill_all(),
            false => copies.iter().for_each(|(node, _)| cluster.kill(*node)),
        }
        copies.into_iter().for_each(|(node, copy)| cluster.put_back(node, copy));
        heal(&cluster, &bank).await;
    }
    bank.close().await;
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// Flips a byte in every 4 KiB of each file that `pick` chooses. Returns how many.
fn flip_bytes(dir: &Path, pick: impl Fn(&Path) -> bool) -> usize {
    let mut flipped = 0;
    for path in files_under(dir).into_iter().filter(|path| pick(path)) {
        let Ok(file) = fs::File::options().read(true).write(true).open(path) else { continue };
        for offset in (100..file.metadata().unwrap().len()).step_by(4096) {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset).unwrap();
            file.write_all_at(&[!byte[0]], offset).unwrap();
            flipped += 1;
        }
    }
    flipped
}

#[tokio::test(flavor = "multi_thread")]
async fn bytes_flip_on_two_nodes() {
    let (cluster, bank) = start().await;
    cluster.wait_until_healthy();
    cluster.kill_all();
    for node in [2, 7] {
        assert!(flip_bytes(&cluster.node_dir(node), |_| true) > 100);
    }
    heal(&cluster, &bank).await;
    bank.close().await;
}

/// Runs `during` while `strace` tampers with a node's writes and syncs. The journal's writes are both.
async fn tampering(cluster: &Cluster, node: u16, how: &str, during: impl Future<Output = ()>) {
    let pid = cluster.status()["nodes"][usize::from(node - 1)]["pid"].to_string();
    let calls = "pwrite64,fsync,fdatasync";
    let (trace, inject) = (format!("trace={calls}"), format!("inject={calls}:{how}"));
    let record = cluster.dir().join("strace");
    let mut strace = Command::new("strace");
    strace.args(["-qq", "-f", "-p", &pid, "-e", &trace, "-e", &inject, "-o"]).arg(&record);
    let mut strace = strace.spawn().expect("strace is installed");
    sleep(2 * SECOND).await;
    during.await;
    // Killing the tracer lets the node run on untouched.
    strace.kill().and_then(|()| strace.wait()).unwrap();
    assert_ne!(fs::read_to_string(record).unwrap(), "", "the node made none of these calls: {calls}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "attaches strace, so run it under `unshare --map-root-user`"]
async fn an_owners_disk_stalls_fills_up_and_fails() {
    let (cluster, bank) = start().await;
    for how in ["delay_enter=20s", "error=ENOSPC", "error=EIO"] {
        let node = busiest(&bank).await;
        tampering(&cluster, node, how, bank.progress()).await;
        assert!(how != "error=EIO" || !cluster.is_running(node), "a failed fsync must stop the node");
        if how == "error=ENOSPC" {
            // A full thin device has lost a write too. Its node exits once there is room for a restart.
            cluster.wait_until_ended(node);
        }
        heal(&cluster, &bank).await;
    }
    bank.close().await;
}
