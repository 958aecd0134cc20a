//! What has been taken away stays away: rights at a node that missed the news, and a dropped column's data.

use std::time::{Duration, Instant};

use tokio_postgres::{Client, Config, NoTls};

use crate::common::Cluster;
use crate::queries::lines;
use crate::retries::state;

pub async fn log_in(cluster: &Cluster, node: u16, role: &str) -> Result<Client, tokio_postgres::Error> {
    let mut config: Config = cluster.url(node).parse().unwrap();
    let (client, connection) = config.user(role).password(role).connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

const READ: &str = "SELECT amount FROM wages WHERE id = 1";
const SETUP: &str = "CREATE TABLE wages (id int PRIMARY KEY, amount int); INSERT INTO wages VALUES (1, 900);
    CREATE ROLE clerks; GRANT SELECT ON wages TO clerks; CREATE USER ann PASSWORD 'ann' IN ROLE clerks;
    CREATE USER bo PASSWORD 'bo' IN ROLE clerks; CREATE USER cy PASSWORD 'cy' IN ROLE clerks";

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_missed_a_change_of_rights_does_not_serve_by_the_old_ones() {
    let cluster = Cluster::start();
    let admin = cluster.connect(1).await;
    admin.batch_execute(SETUP).await.unwrap();
    let (ann, bo) = (log_in(&cluster, 8, "ann").await.unwrap(), log_in(&cluster, 8, "bo").await.unwrap());
    for (client, change) in [(&ann, "REVOKE clerks FROM ann"), (&bo, "DROP ROLE bo")] {
        let read = client.prepare(READ).await.unwrap();
        client.query_one(&read, &[]).await.unwrap();
        cluster.pause(8);
        admin.batch_execute(change).await.unwrap();
        // The statement is waiting in the node's socket when it wakes.
        let wake = async {
            tokio::time::sleep(Duration::from_millis(50)).await;
            cluster.resume(8);
        };
        let (answer, ()) = tokio::join!(client.query_one(&read, &[]), wake);
        assert_eq!(state(answer), "42501", "after {change}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_cannot_read_the_catalog_takes_no_old_password() {
    let cluster = Cluster::start();
    let admin = cluster.connect(1).await;
    admin.batch_execute(SETUP).await.unwrap();
    log_in(&cluster, 8, "cy").await.unwrap();
    cluster.pause(8);
    cluster.wait_for("node 8 to be missed", |status| status["nodes"][7]["state"] == "down");
    admin.batch_execute("ALTER ROLE cy PASSWORD 'new'").await.unwrap();
    (1..=7).for_each(|node| cluster.pause(node));
    cluster.resume(8);
    let outage = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        (1..=7).for_each(|node| cluster.resume(node));
    };
    let (login, ()) = tokio::join!(log_in(&cluster, 8, "cy"), outage);
    assert_eq!(state(login), "28P01");
}

#[tokio::test]
async fn a_copy_leaves_a_dropped_columns_data_behind() {
    let cluster = Cluster::start();
    let client = cluster.connect(1).await;
    let secrets = [(); 3].map(|()| format!("{:032x}", fastrand::u128(..)));
    let [plain, key, kept] = &secrets;
    // Each copy has so many rows that it goes straight to segments.
    let script = format!(
        "CREATE TABLE a (id int PRIMARY KEY, card text, n int); CREATE TABLE b (card text PRIMARY KEY, note text);
         INSERT INTO a SELECT n, '{plain}', 0 FROM generate_series(1, 5000) n;
         INSERT INTO b SELECT '{key}' || n, '{kept}' FROM generate_series(1, 5000) n;
         ALTER TABLE a DROP COLUMN card; ALTER TABLE a ALTER n TYPE bigint; ALTER TABLE b DROP COLUMN card"
    );
    client.batch_execute(&script).await.unwrap();
    assert_eq!(
        lines(&client, "SELECT count(*) FROM a; SELECT count(*) FROM b").await.unwrap(),
        ["5000", "5000"]
    );
    let is_stored = |secret: &String| {
        let folders =
            (1..=8).flat_map(|node| std::fs::read_dir(cluster.node_dir(node).join("segments"))).flatten();
        let mut files = folders.filter_map(|file| std::fs::read(file.unwrap().path()).ok());
        files.any(|bytes| bytes.windows(secret.len()).any(|part| part == secret.as_bytes()))
    };
    let started = Instant::now();
    while let stored = secrets.each_ref().map(is_stored)
        && stored != [false, false, true]
    {
        assert!(started.elapsed() < Duration::from_secs(60), "{stored:?}");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chosen_role_lasts_only_while_its_membership_does() {
    let cluster = Cluster::start_with(6, &[]);
    let admin = cluster.connect(1).await;
    admin.batch_execute(SETUP).await.unwrap();
    let ann = log_in(&cluster, 6, "ann").await.unwrap();
    for other in ["bo", "leasegrid"] {
        assert_eq!(state(ann.batch_execute(&format!("SET ROLE {other}")).await), "42501");
    }
    ann.batch_execute("SET ROLE clerks").await.unwrap();
    let read = ann.prepare(READ).await.unwrap();
    ann.query_one(&read, &[]).await.unwrap();
    admin.batch_execute("REVOKE clerks FROM ann").await.unwrap();
    assert_eq!(state(ann.query_one(&read, &[]).await), "42501");
    assert_eq!(lines(&ann, "RESET ROLE; SELECT current_user").await.unwrap(), ["ann"]);
}
