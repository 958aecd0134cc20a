//! Runs the stories in `tests/stories`: sessions on different nodes take turns, and each answer is checked.
//!
//! ```text
//! a> SELECT 1, NULL      session a sends this; an indented line continues it
//! 1|NULL                 its rows. A statement with nothing under it must succeed and return none
//! ERROR 40001            or it fails so
//! AFFECTS 2              or it writes so many rows
//! = name                 or its one value is kept, for `{name}` in later lines
//! WAITS                  or it queues for a lease, and a later `a resumes` has its answer
//! a until> SELECT ..     is repeated until it gives the answer
//! a is analyst           logs in anew as that role, whose password is its name
//! a leaves               drops its connection
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::task::JoinHandle;
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage};

use crate::common::Cluster;

/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

struct Actor {
    client: Arc<Client>,
    connection: JoinHandle<Result<(), tokio_postgres::Error>>,
    waiting: Option<JoinHandle<Answer>>,
}

type Answer = Result<(Vec<String>, u64), (String, String)>;

struct Story<'a> {
    cluster: &'a Cluster,
    observer: Arc<Client>,
    actors: BTreeMap<char, Actor>,
    kept: BTreeMap<String, String>,
}

async fn ask(client: Arc<Client>, sql: String) -> Answer {
    let messages = client.simple_query(&sql).await.map_err(|error| match error.as_db_error() {
        Some(error) => (error.code().code().into(), error.message().into()),
        None => ("closed".into(), error.to_string()),
    })?;
    let (mut rows, mut affected) = (Vec::new(), 0);
    for message in messages {
        match message {
            SimpleQueryMessage::Row(row) => {
                rows.push(Vec::from_iter((0..row.len()).map(|at| row.get(at).unwrap_or("NULL"))).join("|"))
            }
            SimpleQueryMessage::CommandComplete(count) => affected = count,
            _ => {}
        }
    }
    Ok((rows, affected))
}

impl Story<'_> {
    async fn log_in(&mut self, name: char, role: Option<&str>) -> Result<(), tokio_postgres::Error> {
        let mut config: Config = self.cluster.url(1 + name as u16 - 'a' as u16).parse().unwrap();
        if let Some(role) = role {
            config.user(role).password(role);
        }
        let (client, connection) = config.connect(NoTls).await?;
        self.actors.insert(
            name,
            Actor { client: client.into(), connection: tokio::spawn(connection), waiting: None },
        );
        Ok(())
    }

    async fn actor(&mut self, name: char) -> &mut Actor {
        if !self.actors.contains_key(&name) {
            self.log_in(name, None).await.unwrap();
        }
        self.actors.get_mut(&name).unwrap()
    }

    async fn waiters(&self) -> usize {
        let sql = "SELECT count(*) FROM leasegrid.leases WHERE NOT granted";
        ask(self.observer.clone(), sql.into()).await.unwrap().0[0].parse().unwrap()
    }

    fn fits(&mut self, answer: &Answer, expected: &[&str]) -> bool {
        match (answer, expected) {
            (Err((state, _)), [line]) => line.strip_prefix("ERROR ") == Some(state),
            (Ok((rows, affected)), [line]) if let Some(count) = line.strip_prefix("AFFECTS ") => {
                rows.is_empty() && affected.to_string() == count
            }
            (Ok((rows, _)), [line]) if let Some(name) = line.strip_prefix("= ") => {
                self.kept.extend(rows.first().map(|value| (name.into(), value.clone())));
                rows.len() == 1 && rows[0] != "NULL"
            }
            (Ok((rows, _)), _) => rows == expected,
            (Err(_), _) => false,
        }
    }

    async fn step(&mut self, line: &str, expected: &[&str]) -> Result<(), String> {
        let (name, action) = (line.chars().next().unwrap(), &line[1..]);
        let answer = if let Some(role) = action.strip_prefix(" is ") {
            let refusal = |error: tokio_postgres::Error| {
                (error.code().map_or("closed", |state| state.code()).into(), error.to_string())
            };
            self.log_in(name, Some(role))
                .await
                .map(|()| Answer::Ok(Default::default()))
                .unwrap_or_else(|error| Err(refusal(error)))
        } else if action == " leaves" {
            self.actors.remove(&name).unwrap().connection.abort();
            return Ok(());
        } else if action == " resumes" {
            self.actor(name).await.waiting.take().unwrap().await.unwrap()
        } else if let Some(sql) = action.strip_prefix(" until> ") {
            let (client, started) = (self.actor(name).await.client.clone(), Instant::now());
            loop {
                let answer = ask(client.clone(), sql.into()).await;
                if self.fits(&answer, expected) || started.elapsed() > PATIENCE / 2 {
                    break answer;
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        } else {
            let asking =
                ask(self.actor(name).await.client.clone(), action.strip_prefix("> ").unwrap().into());
            if expected != ["WAITS"] {
                asking.await
            } else {
                let (before, task) = (self.waiters().await, tokio::spawn(asking));
                while !task.is_finished() {
                    if self.waiters().await > before {
                        self.actor(name).await.waiting = Some(task);
                        return Ok(());
                    }
                }
                task.await.unwrap()
            }
        };
        if self.fits(&answer, expected) {
            Ok(())
        } else {
            Err(format!("expected {expected:?}\n     got {answer:?}"))
        }
    }
}

async fn tell(text: &str) {
    let cluster = Cluster::start();
    let mut story = Story {
        cluster: &cluster,
        observer: cluster.connect(8).await.into(),
        actors: BTreeMap::new(),
        kept: BTreeMap::new(),
    };
    let starts_step = |line: &str| {
        let action = line.strip_prefix(|name| ('a'..='f').contains(&name)).unwrap_or_default();
        ["> ", " until> ", " is ", " resumes", " leaves"].iter().any(|start| action.starts_with(start))
    };
    let mut lines =
        (1..).zip(text.lines()).filter(|(_, line)| !line.is_empty() && !line.starts_with('#')).peekable();
    let mut failures = Vec::new();
    while let Some((number, first)) = lines.next() {
        let fill = |line: &str| {
            story
                .kept
                .iter()
                .fold(line.to_owned(), |line, (name, value)| line.replace(&format!("{{{name}}}"), value))
        };
        let more = std::iter::from_fn(|| lines.next_if(|(_, line)| line.starts_with("  ")));
        let step = fill(&more.fold(first.to_owned(), |step, (_, line)| step + line));
        let expected: Vec<_> = std::iter::from_fn(|| lines.next_if(|(_, line)| !starts_step(line)))
            .map(|(_, line)| fill(line))
            .collect();
        let expected: Vec<_> = expected.iter().map(String::as_str).collect();
        match tokio::time::timeout(PATIENCE, story.step(&step, &expected)).await {
            Ok(result) => {
                failures.extend(result.err().map(|failure| format!("line {number}: {step}\n{failure}")))
            }
            Err(_) => panic!("{}\nline {number} hangs: {step}", failures.join("\n")),
        }
    }
    assert!(failures.is_empty(), "\n{}", failures.join("\n"));
}

macro_rules! stories {
    ($($name:ident),*) => {
        $(#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $name() {
            tell(include_str!(concat!("../stories/", stringify!($name), ".story"))).await;
        })*
    };
}

stories!(anomalies, row_leases, exact_locks, explicit_leases, sessions, writes, definitions, roles);
stories!(rechecks, changed_under_waiters, indexes_and_snapshots, locking_reads, calls, queues_and_ranges);
stories!(releases_in_writes, last_checks, table_locks, lease_users, sequence_steps, cursors_and_leases);
stories!(lock_order, stale_holders, savepoints, sequences, lost_rights, short_updates, restarts);
stories!(guessed_rows);
stories!(
    advisory_locks,
    foreign_keys,
    key_shares,
    key_changes_and_sharers,
    blocking,
    sizes,
    statements,
    migrations,
    migrations_beside_leases
);
