//! Removal, lost disks and other clusters' disks, on real processes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Output, Stdio};
use std::time::Duration;

use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::common::Cluster;
use crate::queries::lines;

const ROWS: i64 = 8000;

/// A table with a plain index and a unique one, all of it in segments.
async fn loaded(nodes: u16, flags: &[&str]) -> Cluster {
    let cluster = Cluster::start_with(nodes, &[&["--"], flags].concat());
    let script = format!(
        "CREATE TABLE parcels (id bigint PRIMARY KEY, code text UNIQUE, hub int, note text);
         CREATE INDEX parcels_by_hub ON parcels (hub);
         INSERT INTO parcels SELECT i, 'p' || i, i % 10, {} FROM generate_series(1, {ROWS}) AS i",
        (0..8).map(|salt| format!("md5((i * 8 + {salt})::text)")).collect::<Vec<_>>().join(" || ")
    );
    cluster.connect(1).await.batch_execute(&script).await.unwrap();
    // A tablet that nobody writes flushes after ten seconds.
    tokio::time::sleep(Duration::from_secs(13)).await;
    cluster.wait_until_healthy();
    cluster
}

/// Each node's segment files, with their sizes.
fn shards(cluster: &Cluster, node: u16) -> BTreeMap<String, u64> {
    let files = std::fs::read_dir(cluster.node_dir(node).join("segments")).into_iter().flatten().flatten();
    files
        .filter_map(|file| Some((file.file_name().into_string().ok()?, file.metadata().ok()?.len())))
        .collect()
}

fn journal(cluster: &Cluster, node: u16) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = std::fs::read_dir(cluster.node_dir(node).join("journal")).unwrap().flatten();
    files.map(|file| (file.path(), std::fs::read(file.path()).unwrap())).collect()
}

fn members(cluster: &Cluster) -> impl Iterator<Item = u16> + use<> {
    1..=cluster.urls().len() as u16
}

/// The nodes that hold the largest segment, by the positions of their shards.
fn holders(cluster: &Cluster) -> Vec<u16> {
    let all: Vec<_> = members(cluster)
        .flat_map(|node| shards(cluster, node).into_iter().map(move |file| (file, node)))
        .collect();
    let ((largest, _), _) = all.iter().max_by_key(|((_, size), _)| *size).unwrap();
    let own: BTreeMap<_, _> = all
        .iter()
        .filter(|((name, _), _)| name[..33] == largest[..33])
        .map(|((name, _), node)| (name, *node))
        .collect();
    own.into_values().collect()
}

/// Three nodes without which some rows cannot be read, chosen so that control and the catalog survive.
/// `None` if there are none.
async fn expendable(cluster: &Cluster) -> Option<[u16; 3]> {
    let client = cluster.connect(1).await;
    let nodes = async |sql| {
        BTreeSet::from_iter(lines(&client, sql).await.unwrap().iter().map(|id| id.parse::<u16>().unwrap()))
    };
    let voters = nodes("SELECT id FROM leasegrid.nodes WHERE voter").await;
    let log = nodes("SELECT unnest(stores) FROM leasegrid.tablets WHERE table_name = '(catalog)'").await;
    let has_catalog =
        |node: &u16| shards(cluster, *node).keys().any(|name| name.starts_with("0000000000000001-"));
    let vital = [voters, log, members(cluster).filter(has_catalog).collect()];
    let holders = holders(cluster);
    let trios = (1..6).flat_map(|second| (second + 1..6).map(move |third| [0, second, third]));
    trios
        .map(|trio| trio.map(|position| holders[position]))
        .find(|trio| vital.iter().all(|set| !trio.iter().all(|node| set.contains(node))))
}

async fn loaded_with_three_to_lose(flags: &[&str]) -> (Cluster, [u16; 3], u16) {
    // Placement is random, and now and then puts the catalog just where the largest segment is.
    loop {
        let cluster = loaded(16, flags).await;
        if let Some(three) = expendable(&cluster).await {
            let survivor = members(&cluster).find(|node| !three.contains(node)).unwrap();
            return (cluster, three, survivor);
        }
    }
}

async fn count(client: &Client, sql: &str) -> i64 {
    client.query_one(sql, &[]).await.unwrap().get(0)
}

async fn expect_every_row(cluster: &Cluster, node: u16) {
    assert_eq!(count(&cluster.connect(node).await, "SELECT count(note) FROM parcels").await, ROWS);
}

fn said(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_disks_of_nodes_that_were_removed_at_once_can_be_thrown_away() {
    let cluster = loaded(10, &[]).await;
    let three = &holders(&cluster)[..3];
    std::thread::scope(|scope| {
        for &node in three {
            let cluster = &cluster;
            scope.spawn(move || {
                cluster.succeed("remove", &[&node.to_string()]);
                cluster.wait_until_ended(node);
                cluster.wipe(node);
            });
        }
    });
    cluster.kill_all();
    cluster.up();
    cluster.wait_until_healthy();
    expect_every_row(&cluster, members(&cluster).find(|node| !three.contains(node)).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_nodes_that_data_depends_on_are_not_removed_and_are_welcome_back() {
    let (cluster, three, _) = loaded_with_three_to_lose(&["--remove-after-secs", "1"]).await;
    three.iter().for_each(|node| cluster.pause(*node));
    three.iter().for_each(|node| cluster.kill(*node));
    let is_short = |problem: &serde_json::Value| problem.as_str().unwrap().contains("cannot be read");
    cluster.wait_for("the loss", |status| status["problems"].as_array().unwrap().iter().any(is_short));
    for node in three {
        let refusal = cluster.run("remove", &[&node.to_string()]);
        assert!(
            !refusal.status.success() && said(&refusal).contains("table \"parcels\": "),
            "{}",
            said(&refusal)
        );
    }
    cluster.up();
    cluster.wait_until_healthy();
    expect_every_row(&cluster, three[0]).await;
}

/// The keys that `accept-loss` names for the table, as a condition.
fn named_keys(shown: &str) -> String {
    let condition = |keys: &str| {
        let keys =
            keys.replace("all keys", "true").replace("keys ", "").replace(" on", "").replace(", ", " AND ");
        keys.replace("from", "id >=").replace("below", "id <").replace("up to and including", "id <=")
    };
    let lines = shown.lines().filter_map(|line| line.strip_prefix("  - table \"parcels\": "));
    lines.map(condition).collect::<Vec<_>>().join(" OR ")
}

/// Confirms until nothing is left, and returns the last list that it confirmed.
fn accept_loss(cluster: &Cluster) -> String {
    let mut shown = said(&cluster.run("accept-loss", &[]));
    for _ in 0..3 {
        let code = shown.split("--confirm ").nth(1).unwrap_or_else(|| panic!("{shown}"));
        let output = cluster.run("accept-loss", &["--confirm", &code[..8]]);
        if output.status.success() {
            return shown;
        }
        shown = said(&output);
    }
    panic!("{shown}");
}

async fn lose_three_disks(start_empty: bool) {
    let (cluster, three, survivor) = loaded_with_three_to_lose(&[]).await;
    let client = cluster.connect(survivor).await;
    let before = count(&client, &format!("SELECT lease_acquire_range('parcels', 1, {ROWS} + 1)")).await;
    client.batch_execute("SELECT lease_release()").await.unwrap();
    assert_eq!(cluster.succeed("accept-loss", &[]), "Nothing is lost.\n");
    three.iter().for_each(|node| cluster.pause(*node));
    for node in three {
        cluster.kill(node);
        cluster.wipe(node);
    }
    if start_empty {
        // It would wait for ever for the tablets that are lost.
        let mut up = std::process::Command::new(crate::common::PROGRAM)
            .args(["up", "--detach", "--dir"])
            .arg(cluster.dir())
            .spawn()
            .unwrap();
        cluster.wait_for("their return", |status| {
            status["nodes"].as_array().unwrap().iter().all(|node| node["state"] == "up")
        });
        up.kill().unwrap();
        up.wait().unwrap();
    }
    cluster.wait_for("the loss", |status| status["healthy"] == false);
    tokio::time::sleep(Duration::from_secs(3)).await;

    // Neither looking nor a wrong code gives anything up.
    assert!(!cluster.run("accept-loss", &[]).status.success());
    assert!(said(&cluster.run("accept-loss", &["--confirm", "00000000"])).contains("not the code"));
    expect_only_named_keys_lost(&cluster, &client, before).await;
}

/// Returns how many rows are left. `token` was issued before the loss.
async fn expect_only_named_keys_lost(cluster: &Cluster, client: &Client, token: i64) -> usize {
    let lost = named_keys(&accept_loss(cluster));
    cluster.wait_until_healthy();
    let expected = format!("SELECT id FROM generate_series(1, {ROWS}) AS id WHERE NOT ({lost})");
    let expected = lines(client, &format!("{expected} ORDER BY id")).await.unwrap();
    assert!(expected.len() < ROWS as usize);
    let found = lines(client, "SELECT id FROM parcels ORDER BY id").await.unwrap();
    assert!(found == expected, "{} rows are left, and {} lie outside {lost}", found.len(), expected.len());
    let mut by_index = 0;
    for hub in 0..10 {
        by_index += lines(client, &format!("SELECT id FROM parcels WHERE hub = {hub}")).await.unwrap().len();
    }
    assert_eq!(by_index, expected.len());
    let gone =
        count(client, &format!("SELECT min(id)::bigint FROM generate_series(1, {ROWS}) AS id WHERE {lost}"))
            .await;
    assert!(count(client, &format!("SELECT lease_acquire('parcels', {gone})")).await > token);
    client.batch_execute(&format!("INSERT INTO parcels VALUES ({gone}, 'p{gone}', 0, '')")).await.unwrap();
    for kept in expected.iter().step_by(500) {
        let twin = client.batch_execute(&format!("INSERT INTO parcels VALUES (0, 'p{kept}', 0, '')")).await;
        assert_eq!(twin.unwrap_err().code(), Some(&SqlState::UNIQUE_VIOLATION));
    }
    assert_eq!(cluster.succeed("accept-loss", &[]), "Nothing is lost.\n");
    expected.len()
}

/// Deletes the first data shard and both parity shards of the largest segment.
fn lose_shards_of_largest(cluster: &Cluster) {
    cluster.kill_all();
    let holders = holders(cluster);
    let (largest, _) = shards(cluster, holders[0]).into_iter().max_by_key(|(_, size)| *size).unwrap();
    for node in [holders[0], holders[4], holders[5]] {
        let file = shards(cluster, node).into_keys().find(|name| name[..33] == largest[..33]).unwrap();
        std::fs::remove_file(cluster.node_dir(node).join("segments").join(file)).unwrap();
    }
    cluster.up();
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_left_of_a_segment_is_kept() {
    let cluster = loaded(8, &[]).await;
    let token = count(&cluster.connect(1).await, "SELECT lease_acquire('parcels', 1, ttl => '1s')").await;
    lose_shards_of_largest(&cluster);
    let left = expect_only_named_keys_lost(&cluster, &cluster.connect(1).await, token).await;
    assert!(left > ROWS as usize / 2, "only one of the four data shards was lost, and {left} rows are left");
}

#[tokio::test(flavor = "multi_thread")]
async fn after_three_machines_are_gone_accept_loss_names_the_lost_keys_and_reopens_the_rest() {
    lose_three_disks(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_after_three_nodes_come_back_empty() {
    lose_three_disks(true).await;
}

/// Makes a new cluster with the same secrets and ports, and returns the old one's disks.
async fn start_over(cluster: &Cluster) -> Vec<PathBuf> {
    for _ in 0..3 {
        cluster.kill_all();
        cluster.up();
    }
    cluster.kill_all();
    let earlier = members(cluster).map(|node| cluster.copy_disk(node)).collect();
    members(cluster).for_each(|node| cluster.wipe(node));
    cluster.up();
    let script = "CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later SELECT generate_series(1, 500)";
    cluster.connect(1).await.batch_execute(script).await.unwrap();
    earlier
}

async fn refuse_earlier_disks(cluster: &Cluster, earlier: Vec<PathBuf>, swapped: &[u16]) {
    cluster.kill_all();
    swapped.iter().for_each(|&node| cluster.put_back(node, earlier[usize::from(node - 1)].clone()));
    let files = |nodes: &[u16]| nodes.iter().map(|node| shards(cluster, *node)).collect::<Vec<_>>();
    let before = files(swapped);
    assert!(before.iter().any(|files| !files.is_empty()));
    let journals = || swapped.iter().map(|node| journal(cluster, *node)).collect::<Vec<_>>();
    let written = journals();
    let refusal = cluster.run("up", &["--detach"]);
    assert!(!refusal.status.success());
    assert_eq!(
        said(&refusal).matches("holds the data of another cluster").count(),
        swapped.len(),
        "{}",
        said(&refusal)
    );
    assert_eq!(count(&cluster.connect(1).await, "SELECT count(*) FROM later").await, 500);
    assert_eq!(files(swapped), before);
    assert!(journals() == written, "a refused node wrote to its journal");

    swapped.iter().for_each(|node| cluster.wipe(*node));
    cluster.up();
    cluster.wait_until_healthy();
    assert_eq!(count(&cluster.connect(swapped[0]).await, "SELECT count(*) FROM later").await, 500);
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_of_an_earlier_cluster_are_refused_and_left_alone() {
    let cluster = loaded(8, &[]).await;
    let earlier = start_over(&cluster).await;
    refuse_earlier_disks(&cluster, earlier, &[2, 3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_are_those_from_before_clusters_had_ids() {
    let cluster = Cluster::start();
    let old = tempfile::tempdir().unwrap();
    let mut tar = std::process::Command::new("tar");
    assert!(tar.args(["-xmzf", crate::formats::VERSION_1]).current_dir(&old).status().unwrap().success());
    start_over(&cluster).await;
    refuse_earlier_disks(
        &cluster,
        (1..=6).map(|node| old.path().join(format!("node-{node}"))).collect(),
        &[2, 4],
    )
    .await;
}

/// Deletes the first data shard and both parity shards of every segment of the catalog, or of every other.
fn lose_shards(cluster: &Cluster, of_catalog: bool) {
    cluster.kill_all();
    for node in members(cluster) {
        let is_lost = |name: &String| {
            name.starts_with("0000000000000001-") == of_catalog && "045".contains(&name[34..35])
        };
        for name in shards(cluster, node).into_keys().filter(is_lost) {
            std::fs::remove_file(cluster.node_dir(node).join("segments").join(name)).unwrap();
        }
    }
    cluster.up();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reopened_table_keeps_its_definition_and_a_lost_catalog_is_given_up_only_for_a_spare_copy() {
    let cluster = Cluster::start();
    let script = r#"CREATE TABLE "Gate ""A""" (id int PRIMARY KEY); INSERT INTO "Gate ""A""" VALUES (7);
        ALTER TABLE "Gate ""A""" SET (require_lease = true);
        CREATE SCHEMA yard; CREATE TABLE yard.bays (id int UNIQUE); INSERT INTO yard.bays VALUES (1)"#;
    cluster.connect(1).await.batch_execute(script).await.unwrap();
    tokio::time::sleep(Duration::from_secs(13)).await;

    lose_shards(&cluster, false);
    assert!(accept_loss(&cluster).contains(r#"table "Gate \"A\"": key 7"#));
    let client = cluster.connect(1).await;
    assert_eq!(count(&client, r#"SELECT count(*) FROM "Gate ""A""""#).await, 0);
    client.batch_execute("INSERT INTO yard.bays VALUES (2)").await.unwrap();
    let unleased = client.batch_execute(r#"INSERT INTO "Gate ""A""" VALUES (7)"#).await.unwrap_err();
    assert!(unleased.as_db_error().unwrap().message().contains("lease"), "{unleased:?}");

    cluster.kill_all();
    let spare = |node| cluster.node_dir(node).join("copies/catalog");
    let aside = |node| cluster.node_dir(node).join("aside");
    members(&cluster).for_each(|node| std::fs::rename(spare(node), aside(node)).unwrap());
    lose_shards(&cluster, true);
    let refusal = cluster.run("accept-loss", &[]);
    let shown = said(&refusal);
    assert!(
        !refusal.status.success() && shown.contains("- the catalog: ") && !shown.contains("--confirm"),
        "{shown}"
    );

    std::fs::rename(aside(3), spare(3)).unwrap();
    assert!(accept_loss(&cluster).contains("spare copy"));
    let client = cluster.connect(1).await;
    assert_eq!(count(&client, r#"SELECT count(*) FROM "Gate ""A""""#).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_new_indexes_reopen_a_table_after_accept_loss_was_interrupted() {
    let cluster = loaded(6, &[]).await;
    lose_shards_of_largest(&cluster);
    let blocker = cluster.connect(2).await;
    // The command gives up the rows, and then waits for this transaction's lease on the catalog.
    blocker.batch_execute("BEGIN; CREATE TABLE unrelated ()").await.unwrap();
    let shown = said(&cluster.run("accept-loss", &[]));
    let mut command = std::process::Command::new(crate::common::PROGRAM)
        .args(["accept-loss", "--confirm", &shown.split("--confirm ").nth(1).unwrap()[..8], "--dir"])
        .arg(cluster.dir())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut output = BufReader::new(command.stdout.take().unwrap()).lines();
    assert!(output.any(|line| line.unwrap().starts_with("Reopening")));
    command.kill().unwrap();
    command.wait().unwrap();
    cluster.kill_all();
    cluster.up();

    let client = cluster.connect(1).await;
    for sql in [
        "ALTER TABLE parcels ADD COLUMN kg int",
        "ALTER TABLE parcels RENAME TO boxes",
        "CREATE INDEX ON parcels (note)",
        "DROP INDEX parcels_by_hub",
        "BEGIN; SAVEPOINT s; TRUNCATE parcels; ROLLBACK TO s; ALTER TABLE parcels SET (fillfactor = 90)",
        "SELECT count(*) FROM parcels",
    ] {
        let refusal = client.batch_execute(sql).await.expect_err(sql);
        assert!(refusal.as_db_error().unwrap().message().contains("accept-loss"), "{sql}: {refusal:?}");
        client.batch_execute("ROLLBACK").await.unwrap();
    }
    assert!(accept_loss(&cluster).contains("has yet to finish"));
    let lost = named_keys(&shown);
    let again = format!(
        "INSERT INTO parcels SELECT id, 'p' || id, 0, '' FROM generate_series(1, {ROWS}) AS id WHERE {lost}"
    );
    assert!(client.execute(&again, &[]).await.unwrap() > 0);
    expect_every_row(&cluster, 1).await;
}
