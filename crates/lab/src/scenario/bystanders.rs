//! Leased updates of the main job's shipments, kept apart by whether their owner is about to fail.
//!
//! The job's own pool fills up with requests for the failed node, so its latencies cannot show how the healthy
//! paths fare. These have pools of their own, on healthy gateways. They are timed from their planned arrival.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use lg_client::Client;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::cluster::Cluster;
use crate::figures::Latencies;

const CONNECTIONS: usize = 128;
/// Draws of a key before it is clear that the node owns none, or all.
const DRAWS: usize = 10_000;

/// Which node owned which shipments, at one moment.
pub struct Owners {
    /// Each tablet's first id and its owner, in order.
    tablets: Vec<(u64, u16)>,
    newest: u64,
}

impl Owners {
    pub async fn look_up(admin: &mut Client) -> Result<Owners> {
        let newest = admin.run("SELECT id FROM bench_shipments ORDER BY id DESC LIMIT 1").await?;
        let sql = "SELECT start_key, owner FROM leasegrid.tablets WHERE table_name = 'bench_shipments'";
        let mut tablets = Vec::new();
        for row in admin.run(sql).await?.rows {
            let digits = row.text(0).unwrap_or("0").trim_start_matches(|c: char| !c.is_ascii_digit());
            tablets.push((
                digits.split(|c: char| !c.is_ascii_digit()).next().unwrap_or("").parse()?,
                row.get(1)?,
            ));
        }
        tablets.sort_unstable();
        Ok(Owners { tablets, newest: newest.only_row()?.get(0)? })
    }

    /// As in the main job, 80% fall on the newest 1%.
    fn draw(&self, wanted: impl Fn(u16) -> bool) -> Option<u64> {
        let oldest = || if fastrand::u8(..100) < 80 { self.newest - self.newest / 100 } else { 1 };
        let owner = |id: u64| self.tablets[self.tablets.partition_point(|(first, _)| *first <= id) - 1].1;
        (0..DRAWS).map(|_| fastrand::u64(oldest()..=self.newest)).find(|id| wanted(owner(*id)))
    }
}

pub struct Bystanders {
    /// By connection: its node, and its client unless that node has failed since.
    clients: Vec<(u16, Option<Client>)>,
    period: Duration,
}

impl Bystanders {
    pub fn new(cluster: &Cluster, per_second: u32) -> Bystanders {
        let clients = cluster.all().cycle().take(CONNECTIONS).map(|node| (node, None)).collect();
        Bystanders { clients, period: Duration::from_secs(1) / per_second }
    }

    /// Connects to every node but the `victims`, and prepares the statements there.
    pub async fn avoid(&mut self, cluster: &Cluster, victims: &[u16]) -> Result<()> {
        let connect = async |(id, (node, client)): (u64, &mut (u16, Option<Client>))| {
            if victims.contains(node) {
                *client = None;
            } else if client.is_none() {
                let client = client.insert(cluster.connect(*node).await?);
                for explicit in [false, true] {
                    update(client, id, explicit).await?;
                }
            }
            anyhow::Ok(())
        };
        try_join_all((1..).zip(&mut self.clients).map(connect)).await.map(drop)
    }

    /// Updates rows of the `wanted` owners. Returns the latencies by the second of their arrival.
    pub async fn run(
        &mut self,
        during: Range<Instant>,
        owners: &Arc<Owners>,
        wanted: impl Fn(u16) -> bool + Clone + Send + 'static,
    ) -> Result<Vec<Latencies>> {
        let (arrivals, period, mut tasks) = (Arc::new(AtomicU32::new(0)), self.period, JoinSet::new());
        for (place, (_, client)) in self.clients.iter_mut().enumerate() {
            let Some(mut client) = client.take() else { continue };
            let (arrivals, owners, during) = (arrivals.clone(), owners.clone(), during.clone());
            let wanted = wanted.clone();
            tasks.spawn(async move {
                let mut timed = Vec::new();
                while let due = during.start + period * arrivals.fetch_add(1, Relaxed)
                    && due < during.end
                    && let Some(id) = owners.draw(&wanted)
                {
                    sleep_until(due).await;
                    let saved = update(&mut client, id, fastrand::bool()).await;
                    timed.push((due - during.start, saved.ok().map(|at| at - due)));
                }
                (place, client, timed)
            });
        }
        let mut by_second = vec![Latencies::default(); (during.end - during.start).as_secs() as usize + 1];
        while let Some((place, client, timed)) = tasks.join_next().await.transpose()? {
            self.clients[place].1 = Some(client);
            for (arrival, took) in timed {
                let second = &mut by_second[arrival.as_secs() as usize];
                let request = second.begin();
                took.inspect(|took| second.answer(request, *took));
            }
        }
        Ok(by_second)
    }
}

/// Changes no column that the job checks, and returns when that was acknowledged. Tries again after a lost lease.
async fn update(client: &mut Client, id: u64, explicit: bool) -> lg_types::Result<Instant> {
    loop {
        let attempt = async {
            if explicit {
                client.query("SELECT lease_acquire('bench_shipments', $1)", &[&id]).await?;
                client.query("SELECT version FROM bench_shipments WHERE id = $1", &[&id]).await?;
            } else {
                client.query("BEGIN", &[]).await?;
                client.query("SELECT version FROM bench_shipments WHERE id = $1 FOR UPDATE", &[&id]).await?;
            }
            client.query("UPDATE bench_shipments SET updated_at = now() WHERE id = $1", &[&id]).await
        };
        let (written, written_at) = (attempt.await, Instant::now());
        let ended = client.query(if explicit { "SELECT lease_release()" } else { "COMMIT" }, &[]).await;
        match written.and(ended) {
            Err(error) if matches!(error.state.as_str(), "40001" | "55L01") => {}
            result => return result.map(|_| if explicit { written_at } else { Instant::now() }),
        }
    }
}
