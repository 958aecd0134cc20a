//! Data that an earlier build wrote still opens. `tests/formats/make` wrote the archives.

use std::fs;
use std::process::Command;

use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config, NoTls};

use crate::common::{Cluster, PROGRAM};
use crate::queries::lines;

pub const VERSION_1: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/version-1.tar.gz");
pub const VERSION_2: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/version-2.tar.gz");
pub const VERSION_3: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/version-3.tar.gz");
pub const VERSION_4: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/version-4.tar.gz");
pub const VERSION_5: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/version-5.tar.gz");
pub const VERSION_6: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/version-6.tar.gz");

fn recorded(archive: &Cluster, name: &str) -> String {
    fs::read_to_string(archive.dir().join(name)).unwrap().trim().into()
}

async fn refusal(client: &Client, sql: &str) -> SqlState {
    client.batch_execute(sql).await.unwrap_err().code().unwrap().clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_version_1_opens_whole() {
    check_cluster(VERSION_1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_version_2_opens_whole() {
    check_cluster(VERSION_2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_version_3_opens_whole() {
    check_cluster_since_version_3(VERSION_3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_version_4_opens_whole() {
    check_cluster_since_version_4(VERSION_4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_version_5_opens_whole() {
    check_additions_of_version_5(&check_cluster_since_version_4(VERSION_5).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_version_6_opens_whole() {
    let cluster = check_cluster_since_version_4(VERSION_6).await;
    let slots =
        lines(&cluster.connect(1).await, "SELECT slot_name, wal_status FROM pg_replication_slots").await;
    assert_eq!(slots.unwrap(), ["behind|reserved"]);
    cluster.succeed("finalize", &[]);
    check_additions_of_version_6(&cluster).await;
}

async fn check_cluster_since_version_4(archive: &str) -> Cluster {
    let cluster = check_cluster_since_version_3(archive).await;
    let feed =
        format!("SELECT leasegrid_feed('shop.items', cursor => '{}')", recorded(&cluster, "cursor.txt"));
    let page = lines(&cluster.connect(1).await, &feed).await.unwrap().concat();
    assert!(page.contains(r#""price":21.00"#) && page.contains(r#""price":22.00"#), "{page}");
    check_additions_of_version_4(&cluster).await;
    cluster
}

async fn check_cluster_since_version_3(archive: &str) -> Cluster {
    let cluster = check_cluster(archive).await;
    let client = cluster.connect(1).await;
    let status = format!("SELECT pg_xact_status('{}')", recorded(&cluster, "xact.txt"));
    assert_eq!(lines(&client, &status).await.unwrap(), ["committed"]);
    let mut states = Vec::new();
    for table in recorded(&cluster, "spokes.txt").lines() {
        states.push(states_in(&client, table).await);
    }
    assert!(states.len() > 16 && states.iter().all(|both| *both == [&states[0][0], "new"]), "{states:?}");
    check_additions_of_version_3(&cluster).await;
    cluster
}

async fn states_in(client: &Client, table: &str) -> Vec<String> {
    lines(client, &format!("SELECT state FROM {table} ORDER BY id FOR UPDATE")).await.unwrap()
}

async fn check_cluster(archive: &str) -> Cluster {
    let (cluster, is_before_3) = (Cluster::start_from(archive, 6), [VERSION_1, VERSION_2].contains(&archive));
    let client = cluster.connect(1).await;

    let lease = recorded(&cluster, "lease.txt");
    assert_eq!(lines(&client, "SELECT lease_try_acquire('orders', 5) IS NULL").await.unwrap(), ["t"]);
    for call in ["lease_renew", "lease_release"] {
        assert_eq!(lines(&client, &format!("SELECT {call}('orders', 5, {lease})")).await.unwrap(), ["t"]);
    }

    // Row 1 was prepared at the first two tables. Row 2 was prepared at the first, but not at the third.
    let sides = recorded(&cluster, "sides.txt");
    let outcome = &states_in(&client, sides.split(' ').next().unwrap()).await[0];
    // Since version 3, recovery may drop a record that only five stores have, as nobody was told of it.
    assert!(outcome == "new" || outcome == "old" && !is_before_3, "{outcome}");
    for (table, states) in sides.split(' ').zip([[outcome, "old"], [outcome, "old"], ["old", "old"]]) {
        assert_eq!(states_in(&client, table).await, states, "{table}");
    }

    // Before version 3, a catalog said that 150 comes next, but not that the step to it was 5.
    let least = if is_before_3 { 150 } else { 146 };
    let smaller_step =
        format!("BEGIN; ALTER SEQUENCE tickets INCREMENT 1; SELECT nextval('tickets') >= {least}; ROLLBACK");
    assert_eq!(lines(&client, &smaller_step).await.unwrap(), ["t"]);

    check_contents(&cluster, &cluster).await;

    // Whatever the first start migrated opens again.
    cluster.kill_all();
    cluster.up();
    let client = cluster.connect(3).await;
    assert_eq!(lines(&client, "SELECT count(*) FROM large").await.unwrap(), ["4"]);
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_version_1_restores_whole() {
    check_backup(VERSION_1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_version_2_restores_whole() {
    check_backup(VERSION_2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_version_3_restores_whole() {
    check_additions_of_version_3(&check_backup(VERSION_3).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_version_4_restores_whole() {
    let cluster = check_backup(VERSION_4).await;
    check_additions_of_version_3(&cluster).await;
    check_additions_of_version_4(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_version_5_restores_whole() {
    let cluster = check_backup(VERSION_5).await;
    check_additions_of_version_3(&cluster).await;
    check_additions_of_version_4(&cluster).await;
    check_additions_of_version_5(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_version_6_restores_whole() {
    let cluster = check_backup(VERSION_6).await;
    check_additions_of_version_3(&cluster).await;
    check_additions_of_version_4(&cluster).await;
    check_additions_of_version_6(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_of_version_4_restores_whole() {
    check_archive(VERSION_4, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_of_version_5_restores_whole() {
    // This archive knows that its cluster took a portable backup too, and so asks for a token.
    check_additions_of_version_5(&check_archive(VERSION_5, &["--highest-token", "0"]).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_of_version_6_restores_whole() {
    check_additions_of_version_6(&check_archive(VERSION_6, &["--highest-token", "0"]).await).await;
}

async fn check_archive(archive: &str, flags: &[&str]) -> Cluster {
    let (old, cluster) = (Cluster::start_from(archive, 6), Cluster::start_with(6, &[]));
    let run = |command: &str, args: &[&str]| {
        let archive = old.dir().join("archive");
        let output =
            Command::new(PROGRAM).args(["archive", command]).arg(archive).args(args).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    };
    run("verify", &[]);
    let restore = |args: &[&str]| run("restore", &[&["--url", cluster.url(1)], flags, args].concat());
    restore(&[]);
    let clock = recorded(&old, "clock.txt");
    restore(&["--to-clock", &clock, "--table", "shop.items", "--as", "earlier"]);
    let price = lines(&cluster.connect(1).await, "SELECT price FROM shop.earlier WHERE id = 2").await;
    assert_eq!(price.unwrap(), ["21.00"]);
    check_contents(&cluster, &old).await;
    check_additions_of_version_3(&cluster).await;
    check_additions_of_version_4(&cluster).await;
    cluster
}

async fn check_backup(archive: &str) -> Cluster {
    let (archive, cluster) = (Cluster::start_from(archive, 6), Cluster::start_with(6, &[]));
    // Today's date may show no age for it. The token is 0, so that the backup's own clock must raise the new ones.
    cluster.succeed("restore", &[archive.dir().join("backup").to_str().unwrap(), "--highest-token", "0"]);
    check_contents(&cluster, &archive).await;
    cluster
}

async fn check_additions_of_version_3(cluster: &Cluster) {
    let client = cluster.connect(1).await;
    for (query, answer) in [
        ("SELECT count(*), sum(id) FROM bulk", "1500|1125750"),
        ("SELECT count(*), sum(c1 - id), sum(c20 - id) FROM wide", "600|600|12000"),
        ("SELECT c1, c16, c20 FROM wide WHERE id = 550", "551|566|570"),
        ("SELECT min(day), max(day) FROM labelled", "-infinity|infinity"),
        ("SELECT * FROM replaced", "2|always"),
        ("SELECT relation, relation = 'orders'::regclass FROM named", "orders|t"),
        ("ALTER SEQUENCE given INCREMENT 1; SELECT nextval('given'), nextval('not_given')", "501|500"),
        ("ALTER TABLE labelled DROP CONSTRAINT has_word; INSERT INTO labelled VALUES (3) RETURNING id", "3"),
    ] {
        assert_eq!(lines(&client, query).await.unwrap(), [answer], "{query}");
    }
    let other_collation =
        "CREATE OR REPLACE VIEW replaced AS SELECT id, word COLLATE \"POSIX\" FROM labelled";
    assert_eq!(refusal(&client, other_collation).await, SqlState::INVALID_TABLE_DEFINITION);
    let owner = connect_as_reader(cluster).await;
    assert_eq!(lines(&owner, "SELECT count(*) FROM sealed").await.unwrap(), ["0"]);
    assert_eq!(refusal(&owner, "INSERT INTO sealed VALUES (1)").await, SqlState::INSUFFICIENT_PRIVILEGE);
}

async fn check_additions_of_version_4(cluster: &Cluster) {
    let client = cluster.connect(1).await;
    for (change, state) in [
        ("cart = 9", SqlState::FOREIGN_KEY_VIOLATION),
        ("name = 'SAW'", SqlState::UNIQUE_VIOLATION),
        ("price = 0", SqlState::CHECK_VIOLATION),
        ("price = 26", SqlState::CHECK_VIOLATION),
        ("price = NULL", SqlState::NOT_NULL_VIOLATION),
    ] {
        assert_eq!(refusal(&client, &format!("UPDATE shop.items SET {change} WHERE id = 1")).await, state);
    }
    for (query, answer) in [
        ("SELECT count(*), sum(id), min(length(filler)) FROM loaded", "4000|8002000|10000"),
        ("SELECT * FROM shop.carts WHERE id = 1", "1|10.0.0.1|2024-01-01 10:00:01+00"),
        ("SELECT array_agg(id ORDER BY stage), sum(twice) FROM shop.items", "{1,2,3}|105.00"),
        ("SELECT name FROM shop.items WHERE price < 30 ORDER BY price DESC LIMIT 1", "Saw"),
        ("SELECT id FROM shop.items WHERE lower(name) = 'nail' AND stage < 'sent'", "1"),
        ("SELECT obj_description('shop.items'::regclass, 'pg_class')", "what is sold"),
        ("SELECT uuid_generate_v4() IS NOT NULL", "t"),
        ("SELECT count(*) FROM shop.held WHERE table_name = 'loaded'", "0"),
        ("SELECT total FROM shop.totals WHERE cart = 1", "20.50"),
        ("REFRESH MATERIALIZED VIEW shop.totals; SELECT total FROM shop.totals WHERE cart = 1", "22.50"),
        ("DELETE FROM shop.carts WHERE id = 1; SELECT name FROM shop.items", "Axe"),
        ("INSERT INTO shop.items (id) VALUES (4) RETURNING twice", "2.00"),
        ("CREATE TABLE shop.later (); SELECT has_table_privilege('reader', 'shop.later', 'SELECT')", "t"),
        ("GRANT SELECT ON loaded TO staff; SELECT has_table_privilege('reader', 'loaded', 'SELECT')", "t"),
    ] {
        assert_eq!(lines(&client, query).await.unwrap(), [answer], "{query}");
    }
    assert_eq!(lines(&connect_as_reader(cluster).await, "SHOW lock_timeout").await.unwrap(), ["7s"]);
    let other = connect_to_other(cluster).await;
    assert_eq!(lines(&other, "SELECT name FROM things").await.unwrap(), ["elsewhere"]);
}

async fn check_additions_of_version_5(cluster: &Cluster) {
    let client = cluster.connect(1).await;
    for (query, answer) in [
        ("SELECT * FROM parcels WHERE id = 2 FOR UPDATE", "2|4000|4|MÜLLER"),
        // Its database folds only ASCII, or the unique index could not hold both senders.
        ("SELECT id FROM parcels WHERE lower(sender) = lower('MüLLER')", "1"),
        ("SELECT array_agg(id) FROM parcels WHERE sender ILIKE 'mÜller'", "{2}"),
        ("SELECT array_agg(price::text ORDER BY id) FROM unpriced", "{NULL,30.00}"),
    ] {
        assert_eq!(lines(&client, query).await.unwrap(), [answer], "{query}");
    }
}

async fn check_additions_of_version_6(cluster: &Cluster) {
    let client = cluster.connect(1).await;
    assert_eq!(refusal(&client, "UPDATE line SET points = 50").await, SqlState::CHECK_VIOLATION);
    client
        .batch_execute("INSERT INTO line VALUES (3, 1); UPDATE line SET points = 8 WHERE id = 2")
        .await
        .unwrap();
    for (query, answer) in [
        ("SELECT * FROM parcels WHERE lower(sender) = 'möller' FOR UPDATE", "2|4000|4|MÖLLER"),
        ("SELECT shop.width(ROW(2, 9)::shop.span)", "7"),
        ("SELECT id, half FROM line WHERE doubled(points) = 16", "2|4"),
        ("TABLE doubles", "2|16"),
        ("SELECT string_agg(what, ', ' ORDER BY id) FROM audit", "added 1, added 2, changing 2, added 3"),
        ("CALL tally(1, who => NULL)", "reader"),
        (
            "SELECT rolreplication, rolconnlimit, rolconfig FROM pg_roles WHERE rolname = 'subscriber'",
            "t|3|{leasegrid.share=50}",
        ),
        (
            "SELECT pubname, tablename, pubdelete FROM pg_publication_tables JOIN pg_publication USING (pubname)",
            "lines|line|f",
        ),
    ] {
        assert_eq!(lines(&client, query).await.unwrap(), [answer], "{query}");
    }
    let published =
        lines(&connect_to_other(cluster).await, "SELECT pubname, tablename FROM pg_publication_tables").await;
    assert_eq!(published.unwrap(), ["everything|things"]);
}

async fn connect_to_other(cluster: &Cluster) -> Client {
    let mut login: Config = cluster.url(1).parse().unwrap();
    let (other, connection) = login.dbname("other").connect(NoTls).await.unwrap();
    tokio::spawn(connection);
    other
}

async fn connect_as_reader(cluster: &Cluster) -> Client {
    let mut login: Config = cluster.url(2).parse().unwrap();
    let (reader, connection) = login.user("reader").password("only-for-tests").connect(NoTls).await.unwrap();
    tokio::spawn(connection);
    reader
}

async fn check_contents(cluster: &Cluster, archive: &Cluster) {
    let client = cluster.connect(1).await;
    check_rows_and_index(&client, &recorded(archive, "rows.txt")).await;
    check_definitions(&client).await;

    let token: i64 = client.query_one("SELECT lease_acquire('things', 1)", &[]).await.unwrap().get(0);
    assert!(token > recorded(archive, "lease.txt").parse().unwrap());
    assert!(token > recorded(archive, "token.txt").parse().unwrap());

    let reader = connect_as_reader(cluster).await;
    assert_eq!(lines(&reader, "SELECT count(*) FROM things").await.unwrap(), ["590"]);
    assert_eq!(lines(&reader, "SELECT count(*) FROM large").await.unwrap(), ["4"]);
    for sql in ["DELETE FROM things WHERE id = 3", "SELECT * FROM orders"] {
        assert_eq!(refusal(&reader, sql).await, SqlState::INSUFFICIENT_PRIVILEGE);
    }
}

async fn check_rows_and_index(client: &Client, recorded: &str) {
    let rows = lines(client, "SELECT * FROM things ORDER BY id").await.unwrap();
    assert_eq!(rows.len(), 588);
    assert_eq!(rows, recorded.lines().collect::<Vec<_>>());
    for row in &rows {
        let name = row.split('|').nth(1).unwrap();
        let by_index = format!("SELECT * FROM things WHERE name = '{name}'");
        assert_eq!(lines(client, &by_index).await.unwrap(), [row.as_str()]);
    }
    // One name is in a segment and one in the log. The log also freed the last two.
    let insert = |id: u32, name: &str| format!("INSERT INTO things (id, name) VALUES ({id}, '{name}')");
    for name in ["thing 3", "thing 600"] {
        assert_eq!(refusal(client, &insert(1000, name)).await, SqlState::UNIQUE_VIOLATION);
    }
    client.batch_execute(&insert(1000, "thing 1")).await.unwrap();
    client.batch_execute(&insert(1001, "thing 2")).await.unwrap();
}

async fn check_definitions(client: &Client) {
    let large = async || lines(client, "SELECT * FROM large ORDER BY total").await.unwrap();
    assert_eq!(large().await, ["thing 8|8", "thing 10|10", "thing 12|12"]);

    // Ten orders have taken ids from 1, and tickets from 100 in steps of 5.
    let defaults = "INSERT INTO orders (thing) VALUES (3)
        RETURNING id > 10, ticket > 145, ticket % 5, amount, note, placed = now()";
    assert_eq!(lines(client, defaults).await.unwrap(), ["t|t|0|1|it's new|t"]);
    for change in ["amount = 0", "placed = '2019-12-31 23:59Z'"] {
        let update = format!("UPDATE orders SET {change} WHERE id = 1");
        assert_eq!(refusal(client, &update).await, SqlState::CHECK_VIOLATION);
    }
    assert_eq!(refusal(client, "DROP VIEW ordered").await, SqlState::DEPENDENT_OBJECTS_STILL_EXIST);

    client.batch_execute("INSERT INTO orders (thing, amount) VALUES (4, 5)").await.unwrap();
    assert_eq!(large().await, ["thing 8|8", "thing 4|9", "thing 10|10", "thing 12|12"]);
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
