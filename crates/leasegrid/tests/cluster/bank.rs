//! A load to run through faults. It records what each client was told, and checks the tables against that.
//!
//! Transfers span three tables, so each commits at several tablets. Counters are read and written under
//! explicit leases, and store the last writer's token. The archive is written once, and lives in segments.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use lg_client::{Answer, Client, Url};
use lg_types::{Error, Result};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::common::Cluster;

const ACCOUNTS: u64 = 200;
const COUNTERS: u64 = 16;
const ARCHIVE_ROWS: u64 = 60_000;
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(90);

/// The errors that promise that nothing was saved.
const NOTHING_SAVED: [&str; 6] = ["55L01", "55P03", "40001", "40P01", "53", "54"];
/// Those that promise nothing, or that a read may meet.
const NO_PROMISE: [&str; 5] = ["40003", "58000", "72000", "08", "57P"];

/// The columns after the key, as COPY takes them.
type Values = fn(u64) -> String;

pub struct Bank {
    urls: Arc<Vec<Url>>,
    record: Arc<Mutex<Record>>,
    clients: JoinSet<()>,
}

#[derive(Clone, Default)]
struct Record {
    stop: bool,
    /// Transfers that were acknowledged, and those that certainly were not saved.
    saved: BTreeSet<u64>,
    refused: BTreeSet<u64>,
    counters: BTreeMap<u64, Counter>,
    increments: usize,
    audits: usize,
    errors: BTreeMap<String, usize>,
    broken_promises: Vec<String>,
    latest_write_began: Option<Instant>,
    /// When each client began what it is doing.
    began: BTreeMap<(Role, usize), Instant>,
}

#[derive(Clone, Default)]
struct Counter {
    /// Each acknowledged value, with the token that wrote it.
    written: BTreeMap<u64, u64>,
    highest_token: u64,
    /// Increments that are in flight, or whose outcome is unknown.
    unknown: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Transfers,
    Counters,
    Audits,
}

fn note(id: u64) -> String {
    format!("{id} ").repeat(40)
}

fn is_among(error: &Error, states: &[&str]) -> bool {
    states.iter().any(|state| error.state.as_str().starts_with(state))
}

impl Bank {
    /// Loads the tables and starts a few clients on every node. They move on when their node fails.
    pub async fn open(cluster: &Cluster) -> Bank {
        let urls: Arc<Vec<Url>> = Arc::new(cluster.urls().iter().map(|url| url.parse().unwrap()).collect());
        let mut client = Client::connect(&urls[0]).await.unwrap();
        let tables: [(_, _, _, Values); 5] = [
            ("east", ", balance bigint", ACCOUNTS, |_| "0".into()),
            ("west", ", balance bigint", ACCOUNTS, |_| "0".into()),
            ("transfers", "", 0, |_| String::new()),
            ("counters", ", value bigint, token bigint", COUNTERS, |_| "0\t0".into()),
            ("archive", ", note text", ARCHIVE_ROWS, note),
        ];
        for (table, columns, rows, values) in tables {
            client.run(&format!("CREATE TABLE {table} (id bigint PRIMARY KEY{columns})")).await.unwrap();
            let lines = (1..=rows).map(|id| Ok(format!("{id}\t{}\n", values(id)).into()));
            client.copy_in(&format!("COPY {table} FROM STDIN"), lines).await.unwrap();
        }
        let mut bank = Bank { urls, record: Arc::default(), clients: JoinSet::new() };
        for node in 0..bank.urls.len() {
            for role in [Role::Transfers, Role::Counters, Role::Audits] {
                bank.clients.spawn(work(bank.urls.clone(), node, role, bank.record.clone()));
            }
        }
        bank.progress().await;
        bank
    }

    /// Waits until every kind of work has been done some more, and then checks every table.
    pub async fn progress(&self) {
        let counts = || {
            let record = self.record.lock().unwrap();
            [record.saved.len() / 20, record.increments / 20, record.audits]
        };
        let (before, started) = (counts(), Instant::now());
        while counts().iter().zip(before).any(|(now, before)| *now < before + 2) {
            assert!(started.elapsed() < PATIENCE, "no progress: {}", self.record.lock().unwrap().stalls());
            sleep(Duration::from_millis(20)).await;
        }
        self.check().await;
    }

    /// Whether a write that began after `instant` has been acknowledged.
    pub fn has_written_since(&self, instant: Instant) -> bool {
        self.record.lock().unwrap().latest_write_began > Some(instant)
    }

    pub async fn close(mut self) {
        self.progress().await;
        self.record.lock().unwrap().stop = true;
        timeout(PATIENCE, std::mem::take(&mut self.clients).join_all()).await.expect("the clients finish");
        self.check().await;
        let Record { saved, refused, increments, audits, errors, .. } = &*self.record.lock().unwrap();
        let (saved, refused) = (saved.len(), refused.len());
        println!(
            "{saved} transfers, {refused} refused, {increments} increments, {audits} audits; {errors:?}"
        );
    }

    /// Runs a statement on any node, until it succeeds.
    pub async fn ask(&self, sql: &str) -> Answer {
        let started = Instant::now();
        loop {
            let mut client = connect(&self.urls, &mut fastrand::usize(..self.urls.len())).await;
            match timeout(PATIENCE, client.run(sql)).await.expect(sql) {
                Ok(answer) => return answer,
                Err(error) => {
                    assert!(is_among(&error, &NO_PROMISE) && started.elapsed() < PATIENCE, "{sql}: {error}")
                }
            }
        }
    }

    async fn check(&self) {
        let before = self.record.lock().unwrap().clone();
        let transfers = self.ask("SELECT id FROM transfers").await.rows;
        let counters = self.ask("SELECT id, value FROM counters").await.rows;
        let after = self.record.lock().unwrap().clone();
        assert_eq!(after.broken_promises, [""; 0]);

        let found: BTreeSet<u64> = transfers.iter().map(|row| row.get(0).unwrap()).collect();
        assert_eq!(found.len(), transfers.len(), "a row was returned twice");
        assert_eq!(before.saved.difference(&found).next(), None, "an acknowledged transfer is gone");
        assert_eq!(after.refused.intersection(&found).next(), None, "a refused transfer was saved");
        assert_eq!(counters.len() as u64, COUNTERS);
        for row in counters {
            let (id, value): (u64, u64) = (row.get(0).unwrap(), row.get(1).unwrap());
            let [before, after] =
                [&before, &after].map(|record| record.counters.get(&id).cloned().unwrap_or_default());
            let (least, most) = (before.latest(), after.written.len() as u64 + after.unknown);
            assert!((least..=most).contains(&value), "counter {id} is {value}, not {least} to {most}");
            assert!(after.written.values().is_sorted_by(|a, b| a < b), "counter {id}'s tokens fell");
        }
        let archive = self.ask("SELECT id, note FROM archive ORDER BY id").await.rows;
        assert_eq!(archive.len() as u64, ARCHIVE_ROWS);
        for (id, row) in (1..).zip(archive) {
            assert_eq!((row.get(0), row.text(1)), (Ok(id), Some(&*note(id))));
        }
    }
}

impl Counter {
    fn latest(&self) -> u64 {
        self.written.last_key_value().map_or(0, |(value, _)| *value)
    }
}

impl Record {
    fn stalls(&self) -> String {
        let stuck = self.began.iter().filter(|(_, began)| began.elapsed() > PATIENCE / 2);
        format!("stuck: {:?}; errors: {:?}", stuck.map(|(client, _)| client).collect::<Vec<_>>(), self.errors)
    }

    fn demand(&mut self, kept: bool, promise: impl FnOnce() -> String) {
        if !kept {
            self.broken_promises.push(promise());
        }
    }
}

/// To node `next`, or else the first after it that answers.
async fn connect(urls: &[Url], next: &mut usize) -> Client {
    loop {
        if let Ok(Ok(client)) =
            timeout(Duration::from_secs(1), Client::connect(&urls[*next % urls.len()])).await
        {
            return client;
        }
        *next += 1;
        sleep(Duration::from_millis(20)).await;
    }
}

async fn work(urls: Arc<Vec<Url>>, home: usize, role: Role, record: Arc<Mutex<Record>>) {
    let mut client = connect(&urls, &mut { home }).await;
    while !record.lock().unwrap().stop {
        let began = Instant::now();
        record.lock().unwrap().began.insert((role, home), began);
        let (result, rest_ms) = match role {
            Role::Transfers => (transfer(&mut client, &record).await, 5),
            Role::Counters => (increment(&mut client, &record).await, 5),
            Role::Audits => (audit(&mut client, &record).await, 300),
        };
        if result.is_ok() && role != Role::Audits {
            let latest = &mut record.lock().unwrap().latest_write_began;
            *latest = Some(began).max(*latest);
        }
        if let Err(error) = result {
            {
                let mut record = record.lock().unwrap();
                *record.errors.entry(error.state.as_str().into()).or_default() += 1;
                record.demand(is_among(&error, &NOTHING_SAVED) || is_among(&error, &NO_PROMISE), || {
                    format!("{role:?}: {error}")
                });
            }
            client = connect(&urls, &mut { home }).await;
        }
        sleep(Duration::from_millis(rest_ms)).await;
    }
}

async fn transfer(client: &mut Client, record: &Mutex<Record>) -> Result<()> {
    let (id, from, to) = (fastrand::u64(..1 << 62), fastrand::u64(1..=ACCOUNTS), fastrand::u64(1..=ACCOUNTS));
    let work = format!(
        "BEGIN; UPDATE east SET balance = balance - 1 WHERE id = {from};
         UPDATE west SET balance = balance + 1 WHERE id = {to}; INSERT INTO transfers VALUES ({id})"
    );
    let (result, may_have_committed) = match client.run(&work).await {
        Ok(_) => (client.run("COMMIT").await, true),
        failed => (failed, false),
    };
    match &result {
        Ok(_) => record.lock().unwrap().saved.insert(id),
        Err(error) if may_have_committed && !is_among(error, &NOTHING_SAVED) => false,
        Err(_) => record.lock().unwrap().refused.insert(id),
    };
    result.map(drop)
}

/// A blind write of what was read plus one, so only the lease keeps updates from being lost.
async fn increment(client: &mut Client, record: &Mutex<Record>) -> Result<()> {
    let id = fastrand::u64(1..=COUNTERS);
    let seen = |record: &mut Record| {
        (record.counters.entry(id).or_default().highest_token, record.counters[&id].latest())
    };
    let (highest, latest) = seen(&mut record.lock().unwrap());
    let acquire = format!("SELECT lease_acquire('counters', {id}, ttl => '1s')");
    let token: u64 = client.run(&acquire).await?.only_row()?.get(0)?;
    {
        let mut record = record.lock().unwrap();
        record.demand(token > highest, || format!("counter {id} got token {token} after {highest}"));
        let counter = record.counters.get_mut(&id).unwrap();
        counter.highest_token = counter.highest_token.max(token);
    }
    let read = client.run(&format!("SELECT value, token FROM counters WHERE id = {id}")).await?;
    let (value, writer): (u64, u64) = (read.only_row()?.get(0)?, read.only_row()?.get(1)?);
    {
        let mut record = record.lock().unwrap();
        record
            .demand(value >= latest && writer < token, || format!("lease {token} read {value} by {writer}"));
        record.counters.get_mut(&id).unwrap().unknown += 1;
    }
    let write = format!("UPDATE counters SET value = {value} + 1, token = {token} WHERE id = {id}");
    let written = client.run(&write).await;
    {
        let mut record = record.lock().unwrap();
        let counter = record.counters.get_mut(&id).unwrap();
        counter.unknown -=
            u64::from(written.as_ref().err().is_none_or(|error| is_among(error, &NOTHING_SAVED)));
        if written.is_ok() {
            let rival = counter.written.insert(value + 1, token);
            record.demand(rival.is_none(), || format!("leases {token} and {rival:?} both read {value}"));
            record.increments += 1;
        }
    }
    written?;
    client.run("SELECT lease_release()").await.map(drop)
}

/// One snapshot of all three tables: in one distributed query, or in a transaction of three plain reads.
async fn audit(client: &mut Client, record: &Mutex<Record>) -> Result<()> {
    let acknowledged = record.lock().unwrap().saved.len() as i64;
    let mut totals = [0; 3];
    if fastrand::bool() {
        let sql = "SELECT (SELECT -sum(balance) FROM east), (SELECT sum(balance) FROM west), count(*) FROM transfers";
        let answer = client.run(sql).await?;
        for (column, total) in totals.iter_mut().enumerate() {
            *total = answer.only_row()?.get(column)?;
        }
    } else {
        client.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
        let reads = ["SELECT -balance FROM east", "SELECT balance FROM west", "SELECT 1 FROM transfers"];
        for (sql, total) in reads.into_iter().zip(&mut totals) {
            *total = client.run(sql).await?.rows.iter().map(|row| row.get::<i64>(0)).sum::<Result<_>>()?;
        }
        client.run("COMMIT").await?;
    }
    let mut record = record.lock().unwrap();
    let whole = totals == [totals[0]; 3] && totals[0] >= acknowledged;
    record.demand(whole, || format!("sent, received and listed {totals:?} of {acknowledged} transfers"));
    record.audits += 1;
    Ok(())
}
