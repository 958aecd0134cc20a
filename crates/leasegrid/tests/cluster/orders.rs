//! `bench orders` on a real cluster, and proof that its checks can fail.

use std::process::{Command, Output};

use crate::common::{Cluster, PROGRAM};

fn bench(cluster: &Cluster, flags: &str) -> Output {
    let short = "--orders 2000 --clients 8 --workers 4 --seconds 1 --warmup 0";
    let mut bench = Command::new(PROGRAM);
    bench.args(["bench", "orders", "--url", &cluster.urls().join(",")]);
    bench.args(short.split(' ')).args(flags.split(' ')).output().unwrap()
}

#[tokio::test]
async fn every_kind_of_work_passes_its_checks_until_a_row_is_spoilt() {
    let cluster = Cluster::start();
    let sound = bench(&cluster, "--json");
    assert!(sound.status.success(), "{}", String::from_utf8_lossy(&sound.stderr));

    let spoil = "UPDATE shop_shipments SET grams = 0 WHERE order_id > 1900";
    cluster.connect(1).await.batch_execute(spoil).await.unwrap();
    let spoilt = bench(&cluster, "--reuse --work join");
    let complaint = String::from_utf8_lossy(&spoilt.stderr);
    assert!(!spoilt.status.success() && complaint.contains("shipments were"), "{complaint}");
}
