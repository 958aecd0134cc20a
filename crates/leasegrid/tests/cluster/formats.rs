//! Data that an earlier build wrote still opens. `tests/formats/make` wrote the archive.

use std::fs;

use tokio_postgres::error::SqlState;
use tokio_postgres::{Config, NoTls};

use crate::common::Cluster;
use crate::queries::lines;

const VERSION_1: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/version-1.tar.gz");

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_version_1_keeps_its_rows_index_role_and_tokens() {
    let cluster = Cluster::start_from(VERSION_1, 6);
    let recorded = |name| fs::read_to_string(cluster.dir().join(name)).unwrap();
    let client = cluster.connect(1).await;

    let rows = lines(&client, "SELECT * FROM things ORDER BY id").await.unwrap();
    assert_eq!(rows.len(), 588);
    assert_eq!(rows, recorded("rows.txt").lines().collect::<Vec<_>>());
    for row in &rows {
        let name = row.split('|').nth(1).unwrap();
        let by_index = format!("SELECT * FROM things WHERE name = '{name}'");
        assert_eq!(lines(&client, &by_index).await.unwrap(), [row.as_str()]);
    }
    // One name is in a segment and one in the log. The log also freed the last two.
    let insert = async |id: u32, name: &str| {
        client.batch_execute(&format!("INSERT INTO things (id, name) VALUES ({id}, '{name}')")).await
    };
    for name in ["thing 3", "thing 600"] {
        assert_eq!(insert(1000, name).await.unwrap_err().code(), Some(&SqlState::UNIQUE_VIOLATION));
    }
    insert(1000, "thing 1").await.unwrap();
    insert(1001, "thing 2").await.unwrap();

    let token: i64 = client.query_one("SELECT lease_acquire('things', 1)", &[]).await.unwrap().get(0);
    assert!(token > recorded("token.txt").trim().parse().unwrap());

    let mut login: Config = cluster.url(2).parse().unwrap();
    let (reader, connection) = login.user("reader").password("only-for-tests").connect(NoTls).await.unwrap();
    tokio::spawn(connection);
    assert_eq!(lines(&reader, "SELECT count(*) FROM things").await.unwrap(), ["590"]);
    let refusal = reader.batch_execute("DELETE FROM things WHERE id = 3").await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::INSUFFICIENT_PRIVILEGE));
}

#[test]
fn a_directory_of_an_unknown_version_is_refused() {
    let cluster = Cluster::start_with(6, &[]);
    cluster.kill_all();
    for file in ["node-1/node.toml", "cluster.toml"] {
        let path = cluster.dir().join(file);
        let known = fs::read_to_string(&path).unwrap();
        fs::write(&path, known.replace("format = 1", "format = 99")).unwrap();
        let output = cluster.run("up", &["--detach"]);
        fs::write(&path, known).unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success());
        assert!(said.contains(&format!("{file} has format version 99; this build reads 1")), "{said}");
    }
}
