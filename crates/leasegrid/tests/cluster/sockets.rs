//! Counts real sockets from the kernel's tables: two nodes never have more than one connection.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::time::Duration;

use lg_bench::main_job;

use crate::common::Cluster;

const ESTABLISHED: &str = "01";

/// Every established TCP connection with a node at each end, whatever its ports, by pair of nodes.
fn connections(pids: &[u64]) -> BTreeMap<(usize, usize), usize> {
    let mut owners = HashMap::new();
    for (node, pid) in pids.iter().enumerate() {
        let targets = fs::read_dir(format!("/proc/{pid}/fd"))
            .unwrap()
            .flatten()
            .flat_map(|fd| fs::read_link(fd.path()));
        owners.extend(targets.map(|target| (target.to_string_lossy().into_owned(), node)));
    }
    let tables =
        ["tcp", "tcp6"].map(|table| fs::read_to_string(format!("/proc/net/{table}")).unwrap_or_default());
    let mut ends = HashMap::new();
    for line in tables.iter().flat_map(|table| table.lines().skip(1)) {
        let fields: Vec<_> = line.split_whitespace().collect();
        if let (ESTABLISHED, Some(node)) = (fields[3], owners.get(&format!("socket:[{}]", fields[9]))) {
            ends.insert((fields[1], fields[2]), *node);
        }
    }
    let mut pairs = BTreeMap::new();
    for (&(local, remote), &node) in ends.iter().filter(|((local, remote), _)| local < remote) {
        if let Some(&other) = ends.get(&(remote, local)) {
            *pairs.entry((node.min(other), node.max(other))).or_default() += 1;
        }
    }
    pairs
}

#[tokio::test(flavor = "multi_thread")]
async fn leases_shards_raft_and_queries_share_one_connection_a_pair() {
    let cluster = Cluster::start();
    let status = cluster.wait_until_healthy();
    let pids: Vec<_> =
        status["nodes"].as_array().unwrap().iter().map(|node| node["pid"].as_u64().unwrap()).collect();
    let defaults = main_job::Options::new(cluster.urls().iter().map(|url| url.parse().unwrap()).collect());
    let small = main_job::Options {
        shipments: 20_000,
        seconds: 3,
        warmup: 0,
        connections: 16,
        long_leases: 100,
        ..defaults
    };
    let job = main_job::MainJob::prepare(&small).await.unwrap();
    // By the end of a first join, every pair has dialled and any tie has been broken.
    job.joins_alone().await.unwrap();

    let (mut trial, mut most) = (std::pin::pin!(job.trial(Some(100))), BTreeMap::new());
    let one_each: BTreeMap<_, _> =
        (0..8).flat_map(|low| (low + 1..8).map(move |high| ((low, high), 1))).collect();
    let trial = loop {
        tokio::select! {
            trial = &mut trial => break trial.unwrap(),
            () = tokio::time::sleep(Duration::from_millis(100)) => {
                // The kernel's table is not read in one step, so a sample may miss a connection.
                for (pair, count) in connections(&pids) {
                    most.insert(pair, count.max(most.get(&pair).copied().unwrap_or(0)));
                }
            }
        }
    };
    assert_eq!(most, one_each);
    assert!(trial.updates.answered > 0 && trial.renewals.answered > 0 && trial.joins > 0);
}
