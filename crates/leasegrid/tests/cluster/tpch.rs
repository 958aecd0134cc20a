//! The 22 TPC-H queries. `answers.txt` is what `psql -At` prints for them on PostgreSQL 18, at this scale.

use std::fmt::{Display, Write};

use futures::SinkExt;
use tokio_postgres::Client;
use tpchgen::generators::*;

use crate::common::Cluster;
use crate::queries::lines;

const SCALE: f64 = 0.02;

async fn load(client: &Client, table: &str, rows: impl IntoIterator<Item = impl Display>) {
    let mut text = String::new();
    for row in rows {
        writeln!(text, "{}", row.to_string().trim_end_matches('|')).unwrap();
    }
    let copy = client.copy_in(&format!("COPY {table} FROM STDIN (DELIMITER '|')")).await.unwrap();
    let mut copy = std::pin::pin!(copy);
    copy.send(std::io::Cursor::new(text)).await.unwrap();
    copy.finish().await.unwrap();
}

#[tokio::test]
async fn all_queries_give_the_reference_answers_at_every_width() {
    let cluster = Cluster::start();
    let client = cluster.connect(1).await;
    client.batch_execute(include_str!("../tpch/schema.sql")).await.unwrap();
    load(&client, "region", RegionGenerator::default()).await;
    load(&client, "nation", NationGenerator::default()).await;
    load(&client, "supplier", SupplierGenerator::new(SCALE, 1, 1)).await;
    load(&client, "customer", CustomerGenerator::new(SCALE, 1, 1)).await;
    load(&client, "part", PartGenerator::new(SCALE, 1, 1)).await;
    load(&client, "partsupp", PartSuppGenerator::new(SCALE, 1, 1)).await;
    load(&client, "orders", OrderGenerator::new(SCALE, 1, 1)).await;
    load(&client, "lineitem", LineItemGenerator::new(SCALE, 1, 1)).await;

    let queries: Vec<_> = include_str!("../tpch/queries.sql").split_terminator(";\n").collect();
    assert_eq!(queries.len(), 22);
    for workers in [0, 3, 64] {
        client.batch_execute(&format!("SET leasegrid.workers = {workers}")).await.unwrap();
        let mut expected = include_str!("../tpch/answers.txt").lines();
        for (query, number) in queries.iter().zip(1..) {
            let found = lines(&client, query).await.unwrap();
            let wanted: Vec<_> = expected.by_ref().take(found.len()).collect();
            assert_eq!(found, wanted, "query {number} with {workers} workers");
        }
        assert_eq!(expected.next(), None);
    }
}
