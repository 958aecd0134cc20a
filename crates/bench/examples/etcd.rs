//! The explicit leased update on etcd, for `scripts/compare/run`: lock, read, fenced write, unlock.
//!
//! A lock is a key under one shared etcd lease, and its revision is the fencing token. That is etcd's
//! cheapest form of the job. Usage: `etcd ADDRESS CLIENTS SECONDS`, with the leader's address.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::{BufMut, Bytes};
use futures::future::try_join_all;
use h2::client::SendRequest;
use prost::Message;

const ROWS: u32 = 1_000_000;
const CONNECTIONS: usize = 8;

/// The few fields of etcd's `rpc.proto` that the job uses.
macro_rules! messages {
    ($($name:ident { $($(#[$attribute:meta])* $field:ident: $ty:ty),* })*) => {
        $(#[derive(Clone, Message)]
        struct $name { $($(#[$attribute])* $field: $ty),* })*
    };
}

messages! {
    Grant { #[prost(int64, tag = 1)] ttl: i64 }
    Granted { #[prost(int64, tag = 2)] id: i64 }
    Key { #[prost(string, tag = 1)] key: String }
    Put { #[prost(string, tag = 1)] key: String, #[prost(bytes, tag = 2)] value: Vec<u8>, #[prost(int64, tag = 3)] lease: i64 }
    Write { #[prost(message, tag = 2)] put: Option<Put> }
    CreatedAt { #[prost(int32, tag = 2)] target: i32, #[prost(string, tag = 3)] key: String, #[prost(int64, optional, tag = 5)] revision: Option<i64> }
    Txn { #[prost(message, tag = 1)] only_if: Option<CreatedAt>, #[prost(message, tag = 2)] then: Option<Write> }
    Header { #[prost(int64, tag = 3)] revision: i64 }
    Done { #[prost(message, tag = 1)] header: Option<Header>, #[prost(bool, tag = 2)] succeeded: bool }
    Ignored {}
}

#[derive(Clone)]
struct Etcd(SendRequest<Bytes>);

impl Etcd {
    async fn connect(address: &str) -> Result<Etcd> {
        let socket = tokio::net::TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let (sender, connection) = h2::client::handshake(socket).await?;
        tokio::spawn(connection);
        Ok(Etcd(sender))
    }

    async fn call<Reply: Message + Default>(&self, method: &str, request: impl Message) -> Result<Reply> {
        let mut frame = vec![0];
        frame.put_u32(request.encoded_len() as u32);
        request.encode(&mut frame)?;
        let head = http::Request::post(format!("http://etcd/etcdserverpb.{method}"));
        let head = head.header("content-type", "application/grpc").header("te", "trailers").body(())?;
        let (response, mut body) = self.0.clone().ready().await?.send_request(head, false)?;
        body.send_data(frame.into(), true)?;
        let (mut body, mut reply) = (response.await?.into_body(), Vec::new());
        while let Some(piece) = body.data().await.transpose()? {
            body.flow_control().release_capacity(piece.len())?;
            reply.extend(piece);
        }
        Ok(Reply::decode(reply.get(5..).with_context(|| format!("{method} failed"))?)?)
    }

    /// The write's revision, if `lock` was created at `revision` (or, for 0, does not exist).
    async fn put_if(&self, lock: &str, revision: i64, put: Put) -> Result<Option<i64>> {
        let only_if = CreatedAt { target: 1, key: lock.into(), revision: Some(revision) };
        let done: Done =
            self.call("KV/Txn", Txn { only_if: Some(only_if), then: Some(Write { put: Some(put) }) }).await?;
        Ok(done.header.filter(|_| done.succeeded).map(|header| header.revision))
    }

    async fn leased_update(&self, lease: i64) -> Result<()> {
        let id = fastrand::u32(..ROWS);
        let (lock, row) = (format!("lock/{id}"), format!("row/{id}"));
        let token = loop {
            match self.put_if(&lock, 0, Put { key: lock.clone(), value: Vec::new(), lease }).await? {
                Some(token) => break token,
                None => tokio::time::sleep(Duration::from_millis(1)).await,
            }
        };
        self.call::<Ignored>("KV/Range", Key { key: row.clone() }).await?;
        let written = self.put_if(&lock, token, Put { key: row, value: vec![b'x'; 300], lease: 0 }).await?;
        ensure!(written.is_some(), "a holder was fenced");
        self.call::<Ignored>("KV/DeleteRange", Key { key: lock }).await.map(drop)
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let [_, address, clients, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        anyhow::bail!("usage: etcd ADDRESS CLIENTS SECONDS");
    };
    let connections = try_join_all((0..CONNECTIONS).map(|_| Etcd::connect(address))).await?;
    let lease = connections[0].call::<Granted>("Lease/LeaseGrant", Grant { ttl: 3600 }).await?.id;
    let (started, length) = (Instant::now(), Duration::from_secs(seconds.parse()?));
    let clients = connections.into_iter().cycle().take(clients.parse()?).map(|etcd| {
        tokio::spawn(async move {
            let mut latencies = Vec::new();
            while started.elapsed() < length {
                let sent = Instant::now();
                etcd.leased_update(lease).await?;
                latencies.push(sent.elapsed());
            }
            anyhow::Ok(latencies)
        })
    });
    let mut latencies = try_join_all(clients).await?.into_iter().collect::<Result<Vec<_>>>()?.concat();
    let rate = latencies.len() as f64 / started.elapsed().as_secs_f64();
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3);
    print!("{rate:.0} a second, p50 {p50:.2} ms, p99 {p99:.2} ms");
    Ok(())
}
