//! The main job on a real cluster, and proof that its checker can fail.

use lg_bench::main_job::{MainJob, Options, assist};
use lg_client::Client;

use crate::common::{Cluster, PROGRAM, free_ports};

async fn after_a_short_run(cluster: &Cluster, assistants: u32) -> (MainJob, Client) {
    let urls: Vec<_> = cluster.urls().iter().map(|url| url.parse().unwrap()).collect();
    let client = Client::connect(&urls[0]).await.unwrap();
    let options = Options {
        shipments: 20_000,
        seconds: 3,
        warmup: 0,
        connections: 32,
        threads: Some(1),
        long_leases: 500,
        assistants,
        listen: Some(([127, 0, 0, 1], free_ports()).into()),
        ..Options::new(urls)
    };
    for _ in 0..assistants {
        let options = options.clone();
        tokio::spawn(async move { assist(&options, &options.listen.unwrap().to_string()).await.unwrap() });
    }
    let job = MainJob::prepare(&options).await.unwrap();
    let trial = job.trial(None).await.unwrap();
    assert!(trial.updates.answered > 0 && trial.joins > 0 && trial.renewals.answered > 0, "{trial:#?}");
    job.finish(None, vec![trial]).await.unwrap().verdict().unwrap();
    (job, client)
}

async fn complaints(job: &MainJob) -> String {
    job.finish(None, Vec::new()).await.unwrap().first_wrong_answers.join("\n")
}

#[tokio::test(flavor = "multi_thread")]
async fn the_checker_catches_a_lost_update() {
    lose_an_update(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_checker_catches_a_lost_update_of_an_assistant() {
    lose_an_update(3).await;
}

async fn lose_an_update(assistants: u32) {
    let cluster = Cluster::start();
    let (job, mut client) = after_a_short_run(&cluster, assistants).await;
    let updated = client.run("SELECT min(id) FROM bench_shipments WHERE version > 0").await.unwrap();
    let id: u64 = updated.only_row().unwrap().get(0).unwrap();
    client.run(&format!("UPDATE bench_shipments SET version = version - 1 WHERE id = {id}")).await.unwrap();
    let complaints = complaints(&job).await;
    assert!(complaints.contains(&format!("lost update: shipment {id} ")), "{complaints}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_checker_catches_a_duplicate_row_and_a_gap() {
    let cluster = Cluster::start();
    let (job, mut client) = after_a_short_run(&cluster, 0).await;
    let duplicate = "INSERT INTO bench_events
        SELECT shipment_id, 3, hub_id, parcel, scanned_at FROM bench_events WHERE shipment_id = 9 AND seq = 2";
    assert_eq!(client.run(duplicate).await.unwrap().affected(), 1);
    let complaints = complaints(&job).await;
    assert!(complaints.contains("duplicate rows"), "{complaints}");

    client.run("DELETE FROM bench_shipments WHERE id = 9").await.unwrap();
    let again = Options { reuse: true, ..Options::new(vec![cluster.url(1).parse().unwrap()]) };
    assert!(MainJob::prepare(&again).await.err().unwrap().to_string().contains("cannot be reused"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unfinished_history_is_refused_and_can_be_completed() {
    let cluster = Cluster::start();
    let urls: Vec<_> = cluster.urls().iter().map(|url| url.parse().unwrap()).collect();
    let mut client = Client::connect(&urls[0]).await.unwrap();
    let prepare = async |reuse, history| {
        let options = Options { shipments: 10_000, reuse, history, ..Options::new(urls.clone()) };
        MainJob::prepare(&options).await.map_err(|error| format!("{error:#}"))
    };
    prepare(false, 40_000).await.unwrap();
    client.run("DELETE FROM bench_shipments WHERE id BETWEEN -20000 AND -10001").await.unwrap();
    assert!(prepare(true, 0).await.err().unwrap().contains("unfinished"));

    prepare(true, 45_000).await.unwrap();
    let old = client.run("SELECT count(*), min(id) FROM bench_shipments WHERE id < 1").await.unwrap();
    let old = old.only_row().unwrap();
    assert_eq!((old.get(0), old.get(1)), (Ok(45_000_i64), Ok(-45_000_i64)));
    prepare(true, 0).await.unwrap().finish(None, Vec::new()).await.unwrap().verdict().unwrap();
    assert!(prepare(true, 50_000).await.err().unwrap().contains("already have a history of 45000"));
}

#[test]
fn routed_orders_are_all_answered_and_need_a_connection_to_each_node() {
    let cluster = Cluster::start();
    let small = "--route --json --shipments 10000 --rate 100 --seconds 1 --warmup 0 --threads 1 --analysts 0 --long-leases 0";
    let run = |connections: &str| {
        let mut bench = std::process::Command::new(PROGRAM);
        bench.args(["bench", "main-job", "--url", &cluster.urls().join(","), "--connections", connections]);
        bench.args(small.split(' ')).output().unwrap()
    };
    let report: serde_json::Value = serde_json::from_slice(&run("16").stdout).unwrap();
    let updates = &report["trials"][0]["updates"];
    assert!(updates["answered"] != 0 && updates["failed"] == 0 && report["wrong_answers"] == 0, "{report}");
    assert!(String::from_utf8_lossy(&run("4").stderr).contains("from each thread to each node"));
}

#[test]
fn the_verdict_does_not_need_a_reader() {
    let (cluster, (reader, writer)) = (Cluster::start(), std::io::pipe().unwrap());
    drop(reader);
    let small = "--shipments 10000 --rate 50 --seconds 1 --warmup 0 --connections 4 --long-leases 0";
    let mut bench = std::process::Command::new(PROGRAM);
    bench.args(["bench", "main-job", "--url", cluster.url(1)]).args(small.split(' '));
    let bench = bench.stdout(writer).output().unwrap();
    assert!(bench.status.success(), "{}", String::from_utf8_lossy(&bench.stderr));
}

#[test]
fn the_demo_refuses_a_frozen_holders_write() {
    // Two cores keep it small, and are the least that it promises to run on.
    let port = free_ports().to_string();
    let demo = std::process::Command::new("taskset")
        .args(["-c", "0,1", PROGRAM, "demo", "--port", &port])
        .output()
        .unwrap();
    let (said, complained) = (String::from_utf8_lossy(&demo.stdout), String::from_utf8_lossy(&demo.stderr));
    assert!(demo.status.success(), "{said}{complained}");
    assert!(said.contains("Wrong answers: 0") && said.contains("55L01"), "{said}");
}
