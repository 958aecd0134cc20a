//! Spare copies of the catalog's definitions, from which `accept-loss` writes a lost catalog anew.
//!
//! The catalog is coded like any table, so three lost disks can take it, and then no other table could be read. So each
//! node of its group also keeps the definitions whole, in a file (docs/formats/catalog.md).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use lg_catalog::ADMIN;
use lg_mux::{Call, Lane, Net};
use lg_shard::Disk;
use lg_shard::disk::Chronicle;
use lg_txn::Gateway;
use lg_types::cluster::Control;
use lg_types::release::formats;
use lg_types::{Error, Key, NodeId, Result, SqlState, TableId, error};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};

use crate::changes::{Update, read_since, read_version, read_whole};
use crate::rows::{Changes, Definitions, differences, header, version_in, version_of};

const FILE: Chronicle = Chronicle::new("copies/catalog", formats::CATALOG_COPY.fixed() as u32);
/// How long a change to the catalog waits for a slow disk.
const PATIENCE: Duration = Duration::from_millis(400);
/// Nobody announces a change whose gateway died while it committed.
const RECHECK: Duration = Duration::from_secs(2);
/// Each try reads the whole catalog.
const AFTER_FAILED_WRITE: Duration = Duration::from_secs(10);
/// A node whose disk hangs stays up, and never answers.
const HUNG_AFTER: Duration = Duration::from_secs(15);

/// What this run has made of the file.
struct Written {
    file: Chronicle,
    version: u64,
    frames: usize,
    /// When the first change was added that has not been read back.
    unverified_since: Option<Instant>,
}

/// Asks for the version of a node's copy, which is 0 if it has none.
#[derive(Serialize, Deserialize)]
struct WhichSpare;

#[derive(Serialize, Deserialize)]
struct SendSpare;

impl Call for WhichSpare {
    const METHOD: u16 = 0x710;
    type Reply = Result<u64>;
}

impl Call for SendSpare {
    const METHOD: u16 = 0x711;
    type Reply = Result<Definitions>;
}

pub struct Spare {
    gateway: Arc<Gateway>,
    control: Arc<dyn Control>,
    net: Net,
    disk: Arc<dyn Disk>,
    /// Each is dropped once its change has been saved, or cannot be for now.
    announced: mpsc::UnboundedSender<oneshot::Sender<()>>,
}

impl Spare {
    pub fn start(
        gateway: Arc<Gateway>,
        control: Arc<dyn Control>,
        net: Net,
        disk: Arc<dyn Disk>,
    ) -> Arc<Spare> {
        let (announced, announcements) = mpsc::unbounded_channel();
        let spare = Arc::new(Spare { gateway, control, net, disk, announced });
        let this = spare.clone();
        spare.net.serve(move |_, WhichSpare, responder| {
            let this = this.clone();
            tokio::spawn(async move { responder.reply(&this.own().await.and_then(|own| version_of(&own))) });
        });
        let this = spare.clone();
        spare.net.serve(move |_, SendSpare, responder| {
            let this = this.clone();
            tokio::spawn(async move { responder.reply(&this.own().await) });
        });
        tokio::spawn(spare.clone().keep_current(announcements));
        spare
    }

    /// Call when the catalog has changed. The work goes on after this has stopped waiting for it.
    pub async fn note_change(&self) {
        let (waiter, done) = oneshot::channel();
        if self.is_keeper() && self.announced.send(waiter).is_ok() {
            let _ = timeout(PATIENCE, done).await;
        }
    }

    /// The latest copy that a live node has, if any does.
    pub async fn latest(&self) -> Result<Option<Definitions>> {
        let versions = ask_live_nodes(&*self.control, &self.net, &WhichSpare).await?;
        let latest = versions.into_iter().max_by_key(|(_, version)| *version);
        let Some((node, 1..)) = latest else { return Ok(None) };
        ask(&self.net, node, &SendSpare).await.map(Some)
    }

    /// Whether this node is in the group of the catalog's first tablet.
    fn is_keeper(&self) -> bool {
        let map = self.control.map();
        let first = map.tablet_at(TableId::CATALOG, &Key::default());
        first.is_some_and(|first| first.group.contains(&self.gateway.host.node))
    }

    async fn keep_current(self: Arc<Self>, mut announced: mpsc::UnboundedReceiver<oneshot::Sender<()>>) {
        let mut written = Written { file: FILE, version: 0, frames: 0, unverified_since: None };
        let mut waiters = Vec::new();
        loop {
            let _ = timeout(RECHECK, announced.recv_many(&mut waiters, usize::MAX)).await;
            let is_keeper = self.is_keeper();
            let mut updated = if is_keeper { self.update(&mut written).await } else { Ok(()) };
            waiters.clear();
            let is_due = written.unverified_since.is_some_and(|since| since.elapsed() >= RECHECK);
            if is_keeper && is_due && updated.is_ok() {
                updated = self.verify(&mut written).await;
            }
            if let Err(error) = updated {
                tracing::debug!(%error, "the spare copy of the catalog could not be brought up to date");
                if error.state == SqlState::IO_ERROR {
                    let dismiss = async { while announced.recv().await.is_some() {} };
                    let _ = timeout(AFTER_FAILED_WRITE, dismiss).await;
                }
            }
        }
    }

    async fn update(&self, written: &mut Written) -> Result<()> {
        let mut txn = self.gateway.session(ADMIN);
        if read_version(&mut txn).await? == written.version {
            return Ok(());
        }
        let whole = match read_since(&mut txn, written.version).await? {
            Update::Whole(rows) => rows,
            Update::Changes(changes) if written.file.takes_changes() => {
                return self.append(written, changes).await;
            }
            Update::Changes(changes) => match self.own().await.unwrap_or_default() {
                own if version_of(&own)? == written.version => with_changes(own, changes),
                _damaged => read_whole(&mut txn).await?,
            },
        };
        let version = version_of(&whole)?;
        let bytes = self.encode(differences(&Definitions::new(), whole)).await?;
        written.file.replace(&*self.disk, &bytes).await.map_err(failed)?;
        (written.version, written.frames, written.unverified_since) = (version, 1, None);
        Ok(())
    }

    async fn append(&self, written: &mut Written, changes: Changes) -> Result<()> {
        let version = changes.iter().find(|(key, _)| *key == header("version", 0).0);
        let version = version_in(version.and_then(|(_, row)| row.as_ref()))?;
        let bytes = self.encode(changes).await?;
        written.file.append(&*self.disk, &[bytes.into()]).await.map_err(failed)?;
        (written.version, written.frames) = (version, written.frames + 1);
        written.unverified_since.get_or_insert_with(Instant::now);
        Ok(())
    }

    async fn encode(&self, changes: Changes) -> Result<Vec<u8>> {
        self.gateway.host.blocking(move || postcard::to_stdvec(&changes)).await.map_err(Error::internal)
    }

    /// Damage would hide the changes that were added after it. Looking reads the whole file, so no change waits for that.
    async fn verify(&self, written: &mut Written) -> Result<()> {
        let frames = FILE.read(&*self.disk).await.map_or(0, |frames| frames.len());
        written.unverified_since = None;
        if frames == written.frames {
            return Ok(());
        }
        written.version = 0;
        self.update(written).await
    }

    async fn own(&self) -> Result<Definitions> {
        let frames = FILE.read(&*self.disk).await.map_err(failed)?;
        self.gateway.host.blocking(move || replay(&frames)).await.map_err(Error::internal)
    }
}

async fn ask<C: Call<Reply = Result<T>>, T: DeserializeOwned>(
    net: &Net,
    node: NodeId,
    request: &C,
) -> Result<T> {
    match timeout(HUNG_AFTER, net.call(node, Lane::Commit, request)).await {
        Ok(Ok(Ok(answer))) => Ok(answer),
        Ok(Ok(Err(cause))) => Err(Error { message: format!("node {node}: {}", cause.message), ..cause }),
        _ => Err(error!(
            SYSTEM_ERROR,
            "node {node} does not answer with its spare copy of the catalog; if its disk hangs, stop it"
        )),
    }
}

/// Fails unless all answer, since any of them may know the most.
async fn ask_live_nodes<C: Call<Reply = Result<T>>, T: DeserializeOwned>(
    control: &dyn Control,
    net: &Net,
    request: &C,
) -> Result<Vec<(NodeId, T)>> {
    let map = control.map();
    let live = map.nodes.values().filter(|node| node.state.is_live()).map(|node| node.id);
    try_join_all(live.map(async |node| Ok((node, ask(net, node, request).await?)))).await
}

fn failed(cause: std::io::Error) -> Error {
    error!(IO_ERROR, "{cause}")
}

fn with_changes(mut rows: Definitions, changes: Changes) -> Definitions {
    for (key, row) in changes {
        match row {
            Some(row) => rows.insert(key, row),
            None => rows.remove(&key),
        };
    }
    rows
}

fn replay(frames: &[Bytes]) -> postcard::Result<Definitions> {
    frames
        .iter()
        .try_fold(Definitions::new(), |rows, frame| Ok(with_changes(rows, postcard::from_bytes(frame)?)))
}
