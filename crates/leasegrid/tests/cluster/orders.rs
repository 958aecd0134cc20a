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

/// Writers take two rows in one order, with or without a pipeline, so a deadlock would be the node's own making.
#[tokio::test(flavor = "multi_thread")]
async fn pipelines_keep_their_order_of_leases_and_never_read_back_in_time() {
    const ROUNDS: i64 = 25;
    const WRITES: [&str; 2] = ["UPDATE a SET n = n + 1 WHERE id = 1", "UPDATE b SET n = n + 1 WHERE id = 1"];
    const READS: [&str; 2] = ["SELECT n FROM a WHERE id = 1", "SELECT n FROM b WHERE id = 1"];
    let cluster = Cluster::start();
    let connect = async |node| lg_client::Client::connect(&cluster.url(node).parse().unwrap()).await.unwrap();
    let send = async |client: &mut lg_client::Client, all: &[&'static str]| {
        let answer = client.pipeline(all.iter().map(|&sql| (sql, &[][..]))).await?;
        answer.rows.iter().map(|row| row.get(0)).collect::<lg_types::Result<Vec<i64>>>()
    };
    let mut client = connect(1).await;
    let tables = "CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a VALUES (1, 0);
                  CREATE TABLE b (id int PRIMARY KEY, n int); INSERT INTO b VALUES (1, 0)";
    client.run(tables).await.unwrap();
    let work = async |node: u16| {
        let (mut client, mut saved) = (connect(node).await, 0);
        while saved < ROUNDS {
            let written = match node {
                1 => client.run(&WRITES.join(";")).await.map(drop),
                _ => send(&mut client, &WRITES).await.map(drop),
            };
            match written {
                Ok(()) => saved += 1,
                // A stalled machine may cost a lease.
                Err(error) => assert_eq!(error.state, lg_types::SqlState::SERIALIZATION_FAILURE, "{error}"),
            }
            let seen = send(&mut client, &[READS[0], READS[1], READS[0]]).await.unwrap();
            assert!(saved <= seen[0] && seen.is_sorted(), "{seen:?} after {saved}");
        }
    };
    futures::future::join_all((1..=4).map(work)).await;

    let (total, own) =
        (4 * ROUNDS, [&["BEGIN"][..], &READS, &WRITES[1..], &READS, &["ROLLBACK"], &READS].concat());
    // The first run prepares them.
    for _ in 0..2 {
        assert_eq!(send(&mut client, &own).await.unwrap(), [total, total, total, total + 1, total, total]);
    }
}
