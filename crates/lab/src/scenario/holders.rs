//! Well-behaved lease holders, whose renewals are the lab's measure of harm.
//!
//! Renewals are due on a fixed schedule and timed from when they were due, so a stall counts against
//! every renewal that it held up.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use lg_client::Client;
use lg_types::SqlState;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::Cluster;
use crate::figures::{Latencies, RENEWAL_LIMIT_MS, Report};

/// Each table is a tablet of its own, so the leases have many owners.
const TABLES: u32 = 8;
const HOLDERS: u32 = 64;
const LEASES_EACH: u32 = 8;
const PERIOD: Duration = Duration::from_millis(50);
const TERM: Duration = Duration::from_secs(3);

pub struct Holders {
    logs: Vec<Arc<Mutex<Log>>>,
    /// Their thread ends when this is dropped.
    _alive: mpsc::Sender<()>,
}

struct Log {
    start: Instant,
    /// How long each renewal took, in order. `None` for one that failed.
    renewals: Vec<Option<Duration>>,
    leases_lost: u32,
}

impl Holders {
    /// They connect to every node but the last, which scenarios are free to harm.
    /// They get a thread of their own, so that the scenario's other clients do not delay them.
    pub async fn start(cluster: &Cluster) -> Result<Holders> {
        let (cluster, (started, holders)) = (cluster.clone(), oneshot::channel());
        let runtime = crate::runtime()?;
        std::thread::spawn(move || {
            runtime.block_on(async {
                let (alive, mut dropped) = mpsc::channel(1);
                let _ = started.send(Holders::start_here(&cluster, alive).await);
                dropped.recv().await;
            })
        });
        holders.await?
    }

    async fn start_here(cluster: &Cluster, alive: mpsc::Sender<()>) -> Result<Holders> {
        let mut admin = cluster.connect(1).await?;
        for table in 0..TABLES {
            admin.run(&format!("CREATE TABLE lab_leases_{table} (id bigint PRIMARY KEY)")).await?;
        }
        let mut logs = Vec::new();
        for holder in 0..HOLDERS {
            let mut client = cluster.connect(holder as u16 % (cluster.nodes - 1) + 1).await?;
            let (table, first) = (holder * TABLES / HOLDERS, holder * LEASES_EACH);
            let keys = format!("generate_series({first}, {}) AS id", first + LEASES_EACH - 1);
            let acquire = format!("SELECT lease_acquire('lab_leases_{table}', id) FROM {keys}");
            client.run(&acquire).await?;
            let start = Instant::now() + PERIOD.mul_f64(fastrand::f64());
            let log = Arc::new(Mutex::new(Log { start, renewals: Vec::new(), leases_lost: 0 }));
            tokio::spawn(renew(client, acquire, log.clone()));
            logs.push(log);
        }
        sleep(PERIOD).await;
        Ok(Holders { logs, _alive: alive })
    }

    /// The renewals that fell due in `window`. It waits up to a lease's term for their answers.
    pub async fn renewals(&self, window: Range<Instant>) -> Latencies {
        let slot = |log: &Log, time: Instant| (time - log.start).div_duration_f64(PERIOD).ceil() as usize;
        let is_behind = |log: &Log| log.renewals.len() < slot(log, window.end);
        while Instant::now() < window.end + TERM && self.logs.iter().any(|log| is_behind(&log.lock())) {
            sleep(PERIOD).await;
        }
        let mut latencies = Latencies::default();
        for log in self.logs.iter().map(|log| log.lock()) {
            for slot in slot(&log, window.start)..slot(&log, window.end) {
                let request = latencies.begin();
                log.renewals.get(slot).copied().flatten().inspect(|took| latencies.answer(request, *took));
            }
        }
        latencies
    }

    /// Reports the renewals since `start`, and whether they kept the promise. Returns their p99.
    pub async fn judge(&self, phase: &str, start: Instant, report: &mut Report) -> f64 {
        let (end, second) = (Instant::now(), Duration::from_secs(1));
        let (renewals, mut by_second) = (self.renewals(start..end).await, Vec::new());
        for from in (0..(end - start).as_secs() as u32).map(|past| start + past * second) {
            by_second.push(self.renewals(from..from + second).await.quantile_ms(0.99).round());
        }
        let p99 = renewals.quantile_ms(0.99);
        report.latencies(&format!("{phase}_renewal"), &renewals);
        report.figure(format!("{phase}_renewal_p99_ms_by_second"), by_second);
        report.promise(format!("{phase}: renewal p99 is under 200 ms"), p99 < RENEWAL_LIMIT_MS);
        p99
    }

    /// Measures renewals with nothing else running.
    pub async fn idle(&self, report: &mut Report) -> f64 {
        let start = Instant::now();
        sleep(Duration::from_secs(2)).await;
        self.judge("idle", start, report).await
    }

    pub async fn finish(self, report: &mut Report) {
        // A holder learns of a loss only when its renewal is answered.
        self.renewals(Instant::now()..Instant::now() + PERIOD).await;
        let lost: u32 = self.logs.iter().map(|log| log.lock().leases_lost).sum();
        report.figure("healthy_leases_lost", lost);
        report.promise("no healthy lease is lost", lost == 0);
    }
}

async fn renew(mut client: Client, acquire: String, log: Arc<Mutex<Log>>) {
    let mut due = log.lock().start;
    loop {
        sleep_until(due).await;
        let renewed = client.query("SELECT lease_renew()", &[]).await;
        let count = renewed.and_then(|answer| answer.only_row()?.get::<u32>(0));
        log.lock().renewals.push((count == Ok(LEASES_EACH)).then(|| due.elapsed()));
        match count {
            Ok(LEASES_EACH) => {}
            Err(error) if error.state != SqlState::LEASE_LOST => {}
            // Its leases were renewed together, so they are lost together.
            lost => {
                log.lock().leases_lost += if lost.is_err() { LEASES_EACH } else { 0 };
                let _ = client.run("SELECT lease_release()").await;
                let _ = client.run(&acquire).await;
            }
        }
        due += PERIOD;
    }
}
