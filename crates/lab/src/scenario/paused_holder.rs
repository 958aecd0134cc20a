//! A node that holds many leases is stopped for 8 seconds. One waiter for each key must get it, with a
//! higher token, and none of the writes that the old holders send on waking may be saved.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lg_client::Client;
use lg_types::SqlState;
use rustix::process::Signal;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::Options;
use super::holders::Holders;
use crate::cluster::Cluster;
use crate::figures::Report;

const PAUSE: Duration = Duration::from_secs(8);
const LEASES_A_CONNECTION: u64 = 100;
/// Until the paused node's tablets have new owners, some renewals are not between healthy nodes.
/// This ends before its leases do, so the rush of waiters is measured.
const TAKEOVER: Duration = Duration::from_secs(2);
const WRITE: &str = "UPDATE lab_paused SET writes = writes + 1, token = $2 WHERE id = $1";

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let (leases, victim) = (options.size.unwrap_or(10_000), cluster.nodes);
    let mut admin = cluster.connect(1).await?;
    admin
        .run("CREATE TABLE lab_paused (id bigint PRIMARY KEY, writes bigint NOT NULL, token bigint NOT NULL)")
        .await?;
    admin
        .copy_in("COPY lab_paused FROM STDIN", (0..leases).map(|id| Ok(format!("{id}\t0\t0\n").into())))
        .await?;
    let connect = |id| {
        let (cluster, node) = (cluster.clone(), (id % u64::from(victim - 1)) as u16 + 1);
        async move { tokio::spawn(async move { cluster.connect(node).await }).await? }
    };
    let clients: Vec<_> = stream::iter(0..leases).map(connect).buffered(32).try_collect().await?;

    let (pause, paused) = watch::channel(false);
    let (mut old_tokens, mut old_holders) = (Vec::new(), Vec::new());
    for first in (0..leases).step_by(LEASES_A_CONNECTION as usize) {
        let (mut client, keys) =
            (cluster.connect(victim).await?, first..leases.min(first + LEASES_A_CONNECTION));
        let series = format!("generate_series({first}, {}) AS id", keys.end - 1);
        for row in client.run(&format!("SELECT lease_acquire('lab_paused', id) FROM {series}")).await?.rows {
            old_tokens.push(row.get::<i64>(0)?);
        }
        old_holders.push(tokio::spawn(hold(client, keys, paused.clone())));
    }
    let holders = Holders::start(cluster).await?;
    holders.idle(report).await;
    let waiters: Vec<_> =
        (0..).zip(clients).map(|(id, client)| tokio::spawn(wait_and_write(client, id))).collect();
    sleep(Duration::from_secs(2)).await;

    cluster.signal(victim, Signal::STOP)?;
    let start = Instant::now();
    // The writes leave once the node is surely stopped, and wait in its sockets.
    sleep(Duration::from_millis(100)).await;
    pause.send_replace(true);
    sleep_until(start + TAKEOVER).await;
    let expiries = expiries(&mut admin, leases).await?;
    sleep_until(start + PAUSE).await;
    cluster.signal(victim, Signal::CONT)?;
    let refused: u64 = try_join_all(old_holders).await?.into_iter().sum::<Result<_>>()?;
    let grants: Vec<_> = try_join_all(waiters).await?.into_iter().collect::<Result<_>>()?;
    holders.judge("paused", start + TAKEOVER, report).await;

    let times = grants.iter().map(|grant| grant.at.saturating_duration_since(start).as_secs_f64());
    let (first, last) = (times.clone().fold(f64::MAX, f64::min), times.fold(0.0, f64::max));
    report.figure("leases", leases);
    report.figure("first_waiter_granted_after_s", first);
    report.figure("last_waiter_granted_after_s", last);
    let delays =
        grants.iter().zip(expiries).map(|(grant, expiry)| grant.at.saturating_duration_since(expiry));
    report.figure("longest_ms_from_expiry_to_grant", delays.max().unwrap_or_default().as_secs_f64() * 1e3);
    report.figure("stale_writes_refused", refused);
    report.promise("no waiter is granted while the holder still renews", first > 0.0);
    report.promise("every waiter is granted before the holder wakes", last < PAUSE.as_secs_f64());
    report.promise(
        "every new token is higher",
        grants.iter().zip(&old_tokens).all(|(new, old)| new.token > *old),
    );
    report.promise("every stale write fails with 55L01", refused == leases);
    let rows = admin.run("SELECT writes, token FROM lab_paused ORDER BY id").await?.rows;
    let is_new =
        |(row, grant): (&lg_client::Row, &Grant)| (row.get(0), row.get(1)) == (Ok(1), Ok(grant.token));
    let intact = rows.len() == grants.len() && rows.iter().zip(&grants).all(is_new);
    report.promise("each row has its new holder's write and no other", intact);
    holders.finish(report).await;
    Ok(())
}

/// Renews until the pause, then writes every key. Returns how many writes were refused as stale.
async fn hold(mut client: Client, keys: Range<u64>, mut paused: watch::Receiver<bool>) -> Result<u64> {
    while tokio::time::timeout(Duration::from_millis(500), paused.wait_for(|paused| *paused)).await.is_err() {
        // A renewal that the pause catches fails, and this holder writes regardless.
        let _ = client.run("SELECT lease_renew()").await;
    }
    let mut refused = 0;
    for id in keys {
        match client.query(WRITE, &[&id, &-1]).await {
            Err(error) if error.state == SqlState::LEASE_LOST => refused += 1,
            outcome => drop(outcome?),
        }
    }
    Ok(refused)
}

/// When each key's lease runs out. Timed from before the question, so no delay after it is understated.
async fn expiries(admin: &mut Client, leases: u64) -> Result<Vec<Instant>> {
    let asked = Instant::now();
    let mut expiries = vec![asked; leases as usize];
    let sql = "SELECT key, expires_in_ms FROM leasegrid.leases WHERE table_name = 'lab_paused' AND granted";
    for row in admin.run(sql).await?.rows {
        let key: usize = row.get(0)?;
        expiries[key] += Duration::from_secs_f64(row.get::<f64>(1).unwrap_or_default() / 1e3);
    }
    Ok(expiries)
}

struct Grant {
    token: i64,
    at: Instant,
}

async fn wait_and_write(mut client: Client, id: u64) -> Result<Grant> {
    let answer = client.query("SELECT lease_acquire('lab_paused', $1, wait => '30s')", &[&id]).await?;
    let grant = Grant { token: answer.only_row()?.get(0)?, at: Instant::now() };
    // A write that fails shows in the final check of the rows.
    let _ = client.query(WRITE, &[&id, &grant.token]).await;
    client.query("SELECT lease_release()", &[]).await?;
    Ok(grant)
}
