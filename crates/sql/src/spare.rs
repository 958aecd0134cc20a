//! Spare copies of the catalog's definitions, from which `accept-loss` writes a lost catalog anew.
//!
//! The catalog is coded like any table, so three lost disks can take it, and then no other table could be read. So each
//! node of its group also keeps the definitions whole, in a file (docs/formats/catalog.md).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use lg_mux::{Call, Lane, Net};
use lg_shard::Disk;
use lg_shard::disk::Chronicle;
use lg_txn::Gateway;
use lg_types::cluster::Control;
use lg_types::release::formats;
use lg_types::{Error, Key, NodeId, Result, SqlState, TableId, error};
use lg_value::Row;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::intents::Intents;
use crate::{ADMIN, store};

const FILE: Chronicle = Chronicle::new("copies/catalog", formats::CATALOG_COPY.fixed() as u32);
/// How long a change to the catalog waits for a slow disk.
const PATIENCE: Duration = Duration::from_millis(400);
/// Nobody announces a change whose gateway died while it committed.
const RECHECK: Duration = Duration::from_secs(2);
/// Each try reads the whole catalog.
const AFTER_FAILED_WRITE: Duration = Duration::from_secs(10);
/// A node whose disk hangs stays up, and never answers.
const HUNG_AFTER: Duration = Duration::from_secs(15);

/// The catalog's rows below its counters.
pub type Definitions = BTreeMap<Key, Row>;
type Changes = Vec<(Key, Option<Row>)>;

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
    pub intents: Arc<Intents>,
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
        let intents = Intents::start(control.clone(), net.clone(), disk.clone());
        let spare = Arc::new(Spare { intents, gateway, control, net, disk, announced });
        let this = spare.clone();
        spare.net.serve(move |_, WhichSpare, responder| {
            let this = this.clone();
            tokio::spawn(async move {
                responder.reply(&this.own().await.and_then(|own| store::version_of(&own)))
            });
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
        let (mut file, mut written, mut waiters) = (FILE, 0, Vec::new());
        loop {
            let _ = timeout(RECHECK, announced.recv_many(&mut waiters, usize::MAX)).await;
            let updated = if self.is_keeper() { self.update(&mut file, &mut written).await } else { Ok(()) };
            waiters.clear();
            if let Err(error) = updated {
                tracing::debug!(%error, "the spare copy of the catalog could not be brought up to date");
                if error.state == SqlState::IO_ERROR {
                    let dismiss = async { while announced.recv().await.is_some() {} };
                    let _ = timeout(AFTER_FAILED_WRITE, dismiss).await;
                }
            }
        }
    }

    /// `written` is the version that this run has last written.
    async fn update(&self, file: &mut Chronicle, written: &mut u64) -> Result<()> {
        let mut txn = self.gateway.session(ADMIN);
        if store::read_version(&mut txn).await? == *written {
            return Ok(());
        }
        let rows = Definitions::from_iter(store::read_definitions(&mut txn).await?);
        let (version, appends) = (store::version_of(&rows)?, file.takes_changes());
        let old = if appends { self.own().await? } else { Definitions::new() };
        // The file may have been damaged since it was written.
        let appends = appends && store::version_of(&old)? == *written;
        let encode =
            move || postcard::to_stdvec(&changes(&if appends { old } else { Definitions::new() }, rows));
        let bytes = Bytes::from(self.gateway.host.blocking(encode).await.map_err(Error::internal)?);
        let disk = &*self.disk;
        let saved =
            if appends { file.append(disk, &[bytes]).await } else { file.replace(disk, &bytes).await };
        saved.map_err(|cause| error!(IO_ERROR, "{cause}"))?;
        *written = version;
        self.intents.forget_up_to(version).await.map_err(|cause| error!(IO_ERROR, "{cause}"))
    }

    async fn own(&self) -> Result<Definitions> {
        let frames = FILE.read(&*self.disk).await.map_err(|cause| error!(IO_ERROR, "{cause}"))?;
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
pub async fn ask_live_nodes<C: Call<Reply = Result<T>>, T: DeserializeOwned>(
    control: &dyn Control,
    net: &Net,
    request: &C,
) -> Result<Vec<(NodeId, T)>> {
    let map = control.map();
    let live = map.nodes.values().filter(|node| node.state.is_live()).map(|node| node.id);
    try_join_all(live.map(async |node| Ok((node, ask(net, node, request).await?)))).await
}

pub fn changes(old: &Definitions, new: Definitions) -> Changes {
    let mut changes: Changes =
        old.keys().filter(|key| !new.contains_key(*key)).map(|key| (key.clone(), None)).collect();
    changes.extend(
        new.into_iter().filter(|(key, row)| old.get(key) != Some(row)).map(|(key, row)| (key, Some(row))),
    );
    changes
}

fn replay(frames: &[Bytes]) -> postcard::Result<Definitions> {
    let mut rows = Definitions::new();
    for frame in frames {
        for (key, row) in postcard::from_bytes::<Changes>(frame)? {
            match row {
                Some(row) => rows.insert(key, row),
                None => rows.remove(&key),
            };
        }
    }
    Ok(rows)
}
