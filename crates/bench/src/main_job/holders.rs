//! Long leases, renewed every second. Renewals are timed from when they were due.
//!
//! A holder whose own node dies or freezes cannot renew, so each node is also pinged with an empty
//! statement. A lost lease counts as healthy unless its node was silent for a second since it was renewed.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use lg_client::{Client, Url};
use lg_types::SqlState;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::Shared;
use super::report::Timings;

const PER_HOLDER: u64 = 100;
const PERIOD: Duration = Duration::from_secs(1);
const SILENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Renewals {
    /// Through nodes that stayed healthy.
    pub timings: Timings,
    pub healthy_lost: u64,
    pub lost_with_their_node: u64,
    pub losses: Vec<Loss>,
}

/// One holder's leases, for those who know better than a ping which nodes were healthy.
#[derive(Clone, Debug)]
pub struct Loss {
    /// Its node's place among the URLs.
    pub url: usize,
    pub leases: u64,
    /// From the last renewal that succeeded until the one that failed.
    pub during: Range<Instant>,
}

pub struct LongLeases {
    renewals: Arc<Mutex<Renewals>>,
    stop: watch::Sender<bool>,
    holders: JoinSet<()>,
    _pings: JoinSet<()>,
}

/// When a node last answered a ping, and when its last silence ended.
#[derive(Clone, Copy)]
struct Pulse {
    heard: Instant,
    recovered: Option<Instant>,
}

struct Holder {
    url: Url,
    place: usize,
    pulse: Arc<Mutex<Pulse>>,
    acquire: String,
    leases: u64,
    renewals: Arc<Mutex<Renewals>>,
}

impl LongLeases {
    pub async fn acquire(job: &Shared) -> Result<LongLeases> {
        let wanted = if job.has_leases { job.data.shipments.min(job.options.long_leases.into()) } else { 0 };
        let (renewals, stop, mut pings) = (Arc::default(), watch::Sender::new(false), JoinSet::new());
        let watched = |url: &Url| {
            let pulse = Arc::new(Mutex::new(Pulse { heard: Instant::now(), recovered: None }));
            pings.spawn(ping(url.clone(), pulse.clone()));
            (url.clone(), pulse)
        };
        let count = wanted.div_ceil(PER_HOLDER);
        let nodes: Vec<_> = job.options.url.iter().take(count as usize).map(watched).collect();
        // Each holder's keys are spread over the whole table.
        let stride = job.data.shipments / wanted.max(1);
        let (mut holders, mut acquired) = (JoinSet::new(), Vec::new());
        for (index, (url, pulse)) in (0..count).zip(nodes.iter().cycle().cloned()) {
            let (first, last, step) = (1 + index * stride, wanted * stride, count * stride);
            let acquire = format!(
                "SELECT lease_acquire('bench_events', ROW(id, 1)) FROM generate_series({first}, {last}, {step}) AS id"
            );
            let leases = (last - first) / step + 1;
            let place = index as usize % nodes.len();
            let holder = Holder { url, place, pulse, acquire, leases, renewals: Arc::clone(&renewals) };
            let (ready, is_ready) = tokio::sync::oneshot::channel::<lg_types::Result<()>>();
            let (phase, stop) = (PERIOD.mul_f64(index as f64 / count as f64), stop.subscribe());
            acquired.push(async { is_ready.await?.map_err(anyhow::Error::from) });
            holders.spawn(async move {
                sleep(phase).await;
                match holder.connect().await {
                    Ok(client) => {
                        let _ = ready.send(Ok(()));
                        holder.hold(client, stop).await;
                    }
                    Err(error) => drop(ready.send(Err(error))),
                }
            });
        }
        try_join_all(acquired).await?;
        Ok(LongLeases { renewals, stop, holders, _pings: pings })
    }

    /// Lost leases count from the start.
    pub fn start_measuring(&self) {
        self.renewals.lock().timings = Timings::default();
    }

    pub async fn stop(self) -> Renewals {
        self.stop.send_replace(true);
        self.holders.join_all().await;
        lg_types::trace::flush();
        std::mem::take(&mut self.renewals.lock())
    }
}

async fn ping(url: Url, pulse: Arc<Mutex<Pulse>>) {
    loop {
        if let Ok(mut client) = Client::connect(&url).await {
            while client.run("").await.is_ok() {
                let (now, last) = (Instant::now(), *pulse.lock());
                *pulse.lock() = Pulse {
                    heard: now,
                    recovered: (now - last.heard > SILENCE).then_some(now).or(last.recovered),
                };
                sleep(SILENCE / 10).await;
            }
        }
        sleep(SILENCE / 10).await;
    }
}

impl Holder {
    async fn connect(&self) -> lg_types::Result<Client> {
        let mut client = Client::connect(&self.url).await?;
        client.run(&self.acquire).await.map(|_| client)
    }

    async fn hold(self, mut client: Client, mut stop: watch::Receiver<bool>) {
        while self.renew_until_lost(&mut client, &mut stop).await {
            let reconnect = async {
                loop {
                    sleep(PERIOD).await;
                    if let Ok(client) = self.connect().await {
                        return client;
                    }
                }
            };
            tokio::select! {
                again = reconnect => client = again,
                _ = stop.wait_for(|&stop| stop) => return,
            }
        }
        let _ = tokio::time::timeout(PERIOD, client.run("SELECT lease_release()")).await;
    }

    /// Returns false once told to stop.
    async fn renew_until_lost(&self, client: &mut Client, stop: &mut watch::Receiver<bool>) -> bool {
        let mut due = Instant::now();
        loop {
            let previous = due;
            due = Instant::now().max(due + PERIOD);
            tokio::select! {
                () = sleep_until(due) => {}
                _ = stop.wait_for(|&stop| stop) => return false,
            }
            let (sent, late) = (lg_types::trace::now(), due.elapsed().as_millis());
            let renewed = tokio::time::timeout(10 * PERIOD, client.query("SELECT lease_renew()", &[])).await;
            lg_types::trace::say(format_args!("C {sent:.0} {late} {:.0} {}:{}", lg_types::trace::now() - sent, self.url.host, self.url.port));
            let broken = matches!(&renewed, Ok(Err(error)) if error.state == SqlState::CONNECTION_FAILURE);
            let held = matches!(renewed, Ok(Ok(answer)) if answer.only_row().and_then(|row| row.get(0)) == Ok(self.leases));
            let pulse = *self.pulse.lock();
            let healthy =
                !broken && pulse.heard.elapsed() <= SILENCE && pulse.recovered.is_none_or(|at| at < previous);
            let mut renewals = self.renewals.lock();
            if healthy {
                renewals.timings.record(held.then(|| due.elapsed()));
            }
            match (held, healthy) {
                (true, _) => continue,
                (false, true) => renewals.healthy_lost += self.leases,
                (false, false) => renewals.lost_with_their_node += self.leases,
            }
            renewals.losses.push(Loss {
                url: self.place,
                leases: self.leases,
                during: previous..Instant::now(),
            });
            return true;
        }
    }
}
