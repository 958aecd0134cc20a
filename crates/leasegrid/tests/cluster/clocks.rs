//! Wrong clocks on real processes. `libfaketime` gives a process its own, and leaves the machine's alone.

use std::fs;
use std::process::Command;
use std::time::Duration;

use lg_types::{Timestamp, YEAR};
use tokio::time::sleep;
use tokio_postgres::Client;

use crate::bank::Bank;
use crate::common::{Cluster, PROGRAM};
use crate::queries::lines;

/// Far more than a test lasts, with all the leaps of its restarts.
const TEST_TIME: Duration = Duration::from_secs(600);

/// Starts the nodes that are down, on a clock that [`set_clock`] can change. `all` fakes the monotonic one too.
fn up_on_fake_clock(cluster: &Cluster, setting: &str, all: bool) {
    set_clock(cluster, setting);
    let library = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
    assert!(fs::exists(&library).unwrap(), "install libfaketime");
    let mut up = Command::new(PROGRAM);
    up.args(["up", "--detach", "--dir"]).arg(cluster.dir()).env("LD_PRELOAD", library);
    up.env("FAKETIME_TIMESTAMP_FILE", cluster.dir().join("clock")).env("FAKETIME_CACHE_DURATION", "0");
    let output = up.env("FAKETIME_DONT_FAKE_MONOTONIC", if all { "0" } else { "1" }).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

fn set_clock(cluster: &Cluster, setting: &str) {
    fs::write(cluster.dir().join("clock.new"), setting).unwrap();
    fs::rename(cluster.dir().join("clock.new"), cluster.dir().join("clock")).unwrap();
}

fn wait_for_note(cluster: &Cluster, note: &str) {
    cluster.wait_for(note, |status| status["healthy"] == true && status["notes"].to_string().contains(note));
}

async fn one(client: &Client, sql: &str) -> String {
    lines(client, sql).await.expect(sql).remove(0)
}

async fn token(client: &Client) -> Timestamp {
    let token = one(client, "SELECT lease_acquire('visits', 1)").await;
    one(client, "SELECT lease_release()").await;
    Timestamp(token.parse().unwrap())
}

/// Uses everything that comes from the clock.
struct Visitor {
    first_token: Timestamp,
    last_token: Timestamp,
    transactions: Vec<String>,
}

impl Visitor {
    async fn new(cluster: &Cluster) -> Visitor {
        let client = cluster.connect(1).await;
        let tables = "CREATE TABLE visits (id int PRIMARY KEY, count int); CREATE TABLE keyless (visit int)";
        client.batch_execute(tables).await.unwrap();
        client.batch_execute("INSERT INTO visits VALUES (1, 0)").await.unwrap();
        let token = token(&client).await;
        Visitor { first_token: token, last_token: token, transactions: Vec::new() }
    }

    async fn visit(&mut self, cluster: &Cluster, node: u16) {
        let client = cluster.connect(node).await;
        let writes =
            "BEGIN; UPDATE visits SET count = count + 1; INSERT INTO keyless SELECT count FROM visits";
        client.batch_execute(writes).await.unwrap();
        self.transactions.push(one(&client, "SELECT pg_current_xact_id()").await);
        client.batch_execute("COMMIT").await.unwrap();
        for id in &self.transactions {
            assert_eq!(one(&client, &format!("SELECT pg_xact_status('{id}')")).await, "committed");
        }
        self.check(&client).await;
        let age = self.last_token.since(self.first_token);
        assert!(age < TEST_TIME, "tokens have leapt by {age:?}");
    }

    async fn check(&mut self, client: &Client) {
        for sql in ["SELECT count FROM visits WHERE id = 1", "SELECT count(DISTINCT visit) FROM keyless"] {
            assert_eq!(one(client, sql).await, self.transactions.len().to_string());
        }
        let before = std::mem::replace(&mut self.last_token, token(client).await);
        assert!(before < self.last_token);
    }

    /// The new cluster's tokens must pass one that the old one issued after the backup.
    async fn move_by_backup(&mut self, cluster: &Cluster) {
        let backup = cluster.dir().join("backup").to_str().unwrap().to_owned();
        cluster.succeed("backup", &[&backup]);
        self.check(&cluster.connect(1).await).await;
        let new = Cluster::start_with(6, &[]);
        new.succeed("restore", &[&backup, "--trust-dates"]);
        self.check(&new.connect(2).await).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime"]
async fn one_wrong_date_is_named_and_costs_only_that_nodes_now() {
    let cluster = Cluster::start();
    let (mut visitor, bank) = (Visitor::new(&cluster).await, Bank::open(&cluster).await);
    let leader = cluster.status()["leader"].as_u64().unwrap() as u16;
    for (node, at_start, words) in [(leader, "+80y", "80 years ahead of"), (8, "-55y", "55 years behind")] {
        cluster.kill(node);
        up_on_fake_clock(&cluster, at_start, false);
        for (step, words) in [(at_start, words), ("+20", "20 seconds ahead of"), ("-3h", "3 hours behind")] {
            set_clock(&cluster, step);
            wait_for_note(&cluster, &format!("node {node} has a clock that is {words} the others"));
            visitor.visit(&cluster, node).await;
            visitor.visit(&cluster, 7).await;
            bank.progress().await;
        }
        set_clock(&cluster, "+0");
        cluster.wait_for("no note", |status| !status["notes"].to_string().contains("clock"));
        cluster.kill(node);
        cluster.up();
    }
    bank.close().await;
    visitor.move_by_backup(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime"]
async fn every_date_is_wrong_at_a_cold_start_and_then_corrected() {
    let cluster = Cluster::start_with(6, &[]);
    let mut visitor = Visitor::new(&cluster).await;
    for wrong in ["+2y", "+80y", "-55y"] {
        cluster.kill_all();
        up_on_fake_clock(&cluster, wrong, false);
        visitor.visit(&cluster, 2).await;
        set_clock(&cluster, "+0");
        visitor.visit(&cluster, 6).await;
    }
    cluster.kill_all();
    cluster.up();
    visitor.visit(&cluster, 1).await;
    visitor.move_by_backup(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime"]
async fn a_cluster_that_was_founded_on_a_wrong_date_can_be_restored_on_the_right_one() {
    for wrong in ["+20y", "+80y", "-55y"] {
        let cluster = Cluster::start_with(6, &[]);
        cluster.kill_all();
        (1..=6).for_each(|node| cluster.wipe(node));
        up_on_fake_clock(&cluster, wrong, false);
        let mut visitor = Visitor::new(&cluster).await;
        set_clock(&cluster, "+0");
        visitor.visit(&cluster, 3).await;
        visitor.move_by_backup(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime"]
async fn a_monotonic_clock_that_leaps_takes_nobody_along() {
    let cluster = Cluster::start();
    let (mut visitor, bank) = (Visitor::new(&cluster).await, Bank::open(&cluster).await);
    cluster.kill(8);
    up_on_fake_clock(&cluster, "+0", true);
    set_clock(&cluster, "+2y");
    sleep(Duration::from_secs(5)).await;
    bank.progress().await;
    cluster.kill(8);
    cluster.up();
    visitor.visit(&cluster, 8).await;
    bank.close().await;
}

/// Version 0.1.0 could leave a cluster's time anywhere. Voters' files can put it there again.
fn move_time_to(cluster: &Cluster, time: Timestamp) {
    cluster.kill_all();
    let body = [&1u32.to_le_bytes()[..], &time.0.to_le_bytes()].concat();
    let file = [&body[..], &crc32fast::hash(&body).to_le_bytes()].concat();
    (1..=6).for_each(|node| fs::write(cluster.node_dir(node).join("control/time"), &file).unwrap());
    cluster.up();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_whose_time_has_passed_the_last_token_keeps_its_writes_and_says_what_to_do() {
    let cluster = Cluster::start_with(6, &[]);
    Visitor::new(&cluster).await;
    move_time_to(&cluster, Timestamp::MIN.plus(81 * YEAR));
    wait_for_note(&cluster, "tokens have run out");
    let client = cluster.connect(1).await;
    client.batch_execute("UPDATE visits SET count = 7").await.unwrap();
    assert_eq!(one(&client, "SELECT count FROM visits WHERE id = 1").await, "7");
    let refused = client.batch_execute("SELECT lease_acquire('visits', 1)").await.unwrap_err();
    assert_eq!(refused.code().unwrap().code(), "54000");

    let (backup, new) =
        (cluster.dir().join("backup").to_str().unwrap().to_owned(), Cluster::start_with(6, &[]));
    cluster.succeed("backup", &[&backup]);
    assert!(
        String::from_utf8_lossy(&new.run("restore", &[&backup, "--trust-dates"]).stderr)
            .contains("--restart-tokens")
    );
    new.succeed("restore", &[&backup, "--restart-tokens"]);
    let client = new.connect(1).await;
    assert_eq!(one(&client, "SELECT count FROM visits WHERE id = 1").await, "7");
    assert!(!token(&client).await.is_near_the_end());
}
