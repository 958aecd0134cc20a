//! Eight nodes on one small file system, which fills up: first with their own rows, then to its last byte.

use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use lg_client::Client;
use lg_types::{Result, SqlState};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::common::Cluster;

const BATCH: u64 = 200;
/// Together they take more than the journals' spare files, before a flush of any is due.
const OVERFLOW: [&str; 3] = ["overflow_1", "overflow_2", "overflow_3"];
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(90);

struct Loader {
    client: Client,
    /// Every row below this was acknowledged.
    rows: u64,
}

impl Loader {
    async fn connect(cluster: &Cluster, rows: u64) -> Loader {
        Loader { client: Client::connect(&cluster.url(1).parse().unwrap()).await.unwrap(), rows }
    }

    async fn insert(&mut self) -> Result<()> {
        let noise = || std::iter::repeat_with(fastrand::alphanumeric).take(1000).collect::<String>();
        let rows: Vec<_> =
            (self.rows..self.rows + BATCH).map(|id| format!("({id}, '{}')", noise())).collect();
        self.client.run(&format!("INSERT INTO freight VALUES {}", rows.join(","))).await?;
        self.rows += BATCH;
        Ok(())
    }

    /// Inserts until the outcome is `wanted`, which is success or a full disk. No other may come.
    async fn insert_until(&mut self, wanted: Result<(), SqlState>) {
        let started = Instant::now();
        while let outcome = self.insert().await.map_err(|error| error.state)
            && outcome != wanted
        {
            assert!(matches!(outcome, Ok(()) | Err(SqlState::DISK_FULL)), "{outcome:?}");
            assert!(started.elapsed() < PATIENCE, "still {outcome:?}");
            sleep(Duration::from_millis(20)).await;
        }
    }

    async fn check(&mut self) {
        let found = self.client.run("SELECT count(*), max(id) + 1 FROM freight").await.unwrap();
        assert_eq!([0, 1].map(|column| found.rows[0].get(column)), [Ok(self.rows), Ok(self.rows)]);
    }
}

fn fill(ballast: &Path, mebibytes: usize) {
    let mut file = std::fs::File::create(ballast).unwrap();
    let _full = (0..mebibytes).try_for_each(|_| file.write_all(&[1; 1 << 20]));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "mounts a file system, so run it under `unshare --map-root-user --mount`"]
async fn a_full_disk_refuses_rows_and_loses_none() {
    let dir = TempDir::new().unwrap();
    let mount =
        Command::new("mount").args(["-t", "tmpfs", "-o", "size=1g", "small"]).arg(dir.path()).status();
    assert!(mount.unwrap().success());
    let (ballast, cluster) = (dir.path().join("ballast"), Cluster::start_in(dir, 8, &[]));
    let mut loader = Loader::connect(&cluster, 0).await;
    let tables = "CREATE TABLE freight (id bigint PRIMARY KEY, cargo text);
                  CREATE TABLE old (id bigint PRIMARY KEY); INSERT INTO old VALUES (1), (2);
                  CREATE TABLE notes (id bigint PRIMARY KEY)";
    loader.client.run(tables).await.unwrap();
    for table in OVERFLOW {
        loader.client.run(&format!("CREATE TABLE {table} (cargo text)")).await.unwrap();
    }

    // The last tenth is the journals', so all but new rows goes on.
    fill(&ballast, 820);
    loader.insert_until(Err(SqlState::DISK_FULL)).await;
    loader.check().await;
    cluster.wait_for("the cause", |status| status["problems"].to_string().contains("room on their disks"));
    loader.client.run("DELETE FROM old WHERE id = 1").await.unwrap();
    loader.client.run("DROP TABLE old").await.unwrap();
    fill(&ballast, 0);
    loader.insert_until(Ok(())).await;

    // With nothing left, a write that is already in a log waits for room. Later ones are refused.
    fill(&ballast, 1024);
    let (stop, stopped) = tokio::sync::watch::channel(false);
    let writer = tokio::spawn(async move {
        let mut overflowed = 0;
        for table in OVERFLOW.into_iter().cycle().take_while(|_| !*stopped.borrow()) {
            let mut outcome = loader.insert().await.map_err(|error| error.state);
            // A tablet whose flush has failed refuses rows, perhaps before they have filled the journals.
            if outcome == Err(SqlState::DISK_FULL) {
                let more =
                    format!("INSERT INTO {table} SELECT repeat('x', 1000) FROM generate_series(1, {BATCH})");
                outcome = loader.client.run(&more).await.map(drop).map_err(|error| error.state);
                overflowed += BATCH * u64::from(outcome.is_ok());
            }
            assert!(matches!(outcome, Ok(()) | Err(SqlState::DISK_FULL)), "{outcome:?}");
        }
        (loader, overflowed)
    });
    cluster.wait_for("the cause", |status| status["problems"].to_string().contains("disk is full"));
    let (mut noted, mut waiting) = (Vec::new(), None);
    let refused = loop {
        let (note, mut other) = (fastrand::u32(..), Loader::connect(&cluster, 0).await.client);
        let insert = format!("INSERT INTO notes VALUES ({note})");
        let mut write = tokio::spawn(async move { other.run(&insert).await.map(|_| note) });
        match timeout(Duration::from_secs(5), &mut write).await.map(|joined| joined.unwrap()) {
            Ok(Ok(note)) => noted.push(note),
            Ok(Err(refusal)) => break refusal,
            Err(_) => assert!(waiting.replace(write).is_none(), "a second write waits"),
        }
        assert!(noted.len() < 20, "writes still succeed");
    };
    assert_eq!(refused.state, SqlState::DISK_FULL);
    let mut other = Loader::connect(&cluster, 0).await.client;
    let refused = timeout(PATIENCE, other.run("INSERT INTO freight VALUES (1000000, '')")).await;
    assert_eq!(refused.unwrap().unwrap_err().state, SqlState::DISK_FULL);
    stop.send_replace(true);
    fill(&ballast, 0);
    if let Some(write) = waiting {
        match write.await.unwrap() {
            Ok(note) => noted.push(note),
            Err(refusal) => assert_eq!(refusal.state, SqlState::DISK_FULL),
        }
    }
    let (mut loader, overflowed) = writer.await.unwrap();
    loader.insert_until(Ok(())).await;
    cluster.wait_until_healthy();

    cluster.kill_all();
    cluster.up();
    let mut loader = Loader::connect(&cluster, loader.rows).await;
    loader.check().await;
    let counts = OVERFLOW.map(|table| format!("(SELECT count(*) FROM {table})")).join(" + ");
    assert_eq!(loader.client.run(&format!("SELECT {counts}")).await.unwrap().rows[0].get(0), Ok(overflowed));
    let notes = loader.client.run("SELECT id FROM notes ORDER BY id").await.unwrap().rows;
    noted.sort_unstable();
    assert_eq!(notes.iter().map(|row| row.get(0).unwrap()).collect::<Vec<u32>>(), noted);
}
