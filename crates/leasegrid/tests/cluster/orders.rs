//! `bench orders` on a real cluster, and proof that its checks can fail.

use std::process::{Command, Output};

use crate::common::{Cluster, PROGRAM};

const DUPLICATE: &str = "duplicate key value violates unique constraint \"t_pkey\"";

fn bench(cluster: &Cluster, flags: &str) -> Output {
    let short = "--orders 2000 --clients 8 --workers 4 --seconds 1 --warmup 0";
    let mut bench = Command::new(PROGRAM);
    bench.args(["bench", "orders", "--url", &cluster.urls().join(",")]);
    bench.args(short.split(' ')).args(flags.split(' ')).output().unwrap()
}

#[tokio::test]
async fn every_kind_of_work_passes_its_checks_until_a_row_is_spoilt() {
    let cluster = Cluster::start();
    for flags in ["--json", "--reuse --work lease,lease-short,lease-direct"] {
        let sound = bench(&cluster, flags);
        assert!(sound.status.success(), "{}", String::from_utf8_lossy(&sound.stderr));
    }

    let spoil = "UPDATE shop_shipments SET grams = 0 WHERE order_id > 1900";
    cluster.connect(1).await.batch_execute(spoil).await.unwrap();
    let spoilt = bench(&cluster, "--reuse --work join");
    let complaint = String::from_utf8_lossy(&spoilt.stderr);
    assert!(!spoilt.status.success() && complaint.contains("shipments were"), "{complaint}");
}

#[tokio::test]
async fn tpcc_leaves_its_tables_consistent_and_notices_a_lost_line() {
    let cluster = Cluster::start();
    let tpcc = |flag: &str| {
        let mut bench = std::process::Command::new(env!("CARGO_BIN_EXE_leasegrid"));
        bench.args(["bench", "tpcc", "--url", &cluster.urls().join(","), flag]);
        let output = bench.args(["--clients=8", "--seconds=2", "--warmup=0"]).output().unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    let (is_sound, complaint) = tpcc("--warehouses=1");
    assert!(is_sound, "{complaint}");
    let spoil = "DELETE FROM tpcc_order_line WHERE (ol_w_id, ol_d_id, ol_o_id, ol_number) = (1, 1, 1, 1)";
    cluster.connect(1).await.batch_execute(spoil).await.unwrap();
    let (is_sound, complaint) = tpcc("--reuse");
    assert!(!is_sound && complaint.contains("lines"), "{complaint}");
}

/// Each client inserts the same rows at the same moments, alone or in a block.
#[tokio::test(flavor = "multi_thread")]
async fn racing_inserts_of_one_row_have_one_winner_and_no_deadlock() {
    const ROWS: i64 = 40;
    let cluster = Cluster::start();
    let tables =
        "CREATE TABLE t (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE, c int); CREATE INDEX ON t (c)";
    cluster.connect(1).await.batch_execute(tables).await.unwrap();
    let together = tokio::sync::Barrier::new(4);
    let race = async |node: u16| {
        let (client, mut wins) = (cluster.connect(node).await, 0);
        for id in 0..ROWS {
            let insert = format!("INSERT INTO t VALUES ({id}, {id}, {id}, 7)");
            let script = if id % 3 < i64::from(node) - 1 { format!("{insert}; SELECT 1") } else { insert };
            together.wait().await;
            match client.batch_execute(&script).await {
                Ok(()) => wins += 1,
                Err(error) => assert_eq!(error.as_db_error().unwrap().message(), DUPLICATE),
            }
        }
        wins
    };
    assert_eq!(futures::future::join_all((1..=4).map(race)).await.iter().sum::<i64>(), ROWS);
    let indexed = cluster.connect(2).await.query("SELECT id FROM t WHERE c = 7", &[]).await.unwrap();
    assert_eq!(indexed.len() as i64, ROWS);
}
