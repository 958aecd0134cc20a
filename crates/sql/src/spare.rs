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
use lg_types::cluster::{ClusterMap, Control};
use lg_types::{Epoch, Error, Key, NodeId, Result, TableId, TabletId, error};
use lg_value::Row;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::{ADMIN, store};

const FILE: Chronicle = Chronicle::new("copies/catalog", 1);
/// How long a change to the catalog waits for a slow disk.
const PATIENCE: Duration = Duration::from_millis(400);
const TRY_AGAIN: Duration = Duration::from_secs(1);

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
    gateway: Arc<Gateway>,
    control: Arc<dyn Control>,
    net: Net,
    disk: Arc<dyn Disk>,
    /// With the version that this run has last written.
    file: Mutex<(Chronicle, u64)>,
}

impl Spare {
    pub fn start(
        gateway: Arc<Gateway>,
        control: Arc<dyn Control>,
        net: Net,
        disk: Arc<dyn Disk>,
    ) -> Arc<Spare> {
        let spare = Arc::new(Spare { gateway, control, net, disk, file: Mutex::new((FILE, 0)) });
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
        tokio::spawn(spare.clone().follow_the_group());
        spare
    }

    /// Call when the catalog has changed. The work goes on after this has stopped waiting for it.
    pub async fn note_change(self: &Arc<Self>) {
        if self.duty(&self.control.map()).is_some() {
            let _ = timeout(PATIENCE, tokio::spawn(self.clone().catch_up())).await;
        }
    }

    /// The latest copy that a live node has, if any does.
    pub async fn latest(&self) -> Result<Option<Definitions>> {
        let map = self.control.map();
        let silent = |node: NodeId| error!(SYSTEM_ERROR, "node {node} does not answer");
        let live = map.nodes.values().filter(|node| node.state.is_live()).map(|node| node.id);
        let ask = async |node| {
            let version =
                self.net.call(node, Lane::Commit, &WhichSpare).await.map_err(|_| silent(node))??;
            Ok::<_, Error>((version, node))
        };
        let Some((1.., node)) = try_join_all(live.map(ask)).await?.into_iter().max() else { return Ok(None) };
        self.net.call(node, Lane::Commit, &SendSpare).await.map_err(|_| silent(node))?.map(Some)
    }

    /// The epoch of the catalog's first tablet, if this node is in its group.
    fn duty(&self, map: &ClusterMap) -> Option<(TabletId, Epoch)> {
        let first = map.tablet_at(TableId::CATALOG, &Key::default())?;
        first.group.contains(&self.gateway.host.node).then_some((first.id, first.epoch))
    }

    /// A node that has restarted, or has come into the group, has missed changes.
    async fn follow_the_group(self: Arc<Self>) {
        let (mut maps, mut done) = (self.control.watch(), None);
        while maps.wait_for(|map| self.duty(map) != done).await.is_ok() {
            done = self.duty(&self.control.map());
            self.clone().catch_up().await;
        }
    }

    async fn catch_up(self: Arc<Self>) {
        while self.duty(&self.control.map()).is_some()
            && let Err(error) = self.update().await
        {
            tracing::debug!(%error, "the spare copy of the catalog could not be brought up to date");
            sleep(TRY_AGAIN).await;
        }
    }

    async fn update(&self) -> Result<()> {
        let ((file, written), mut txn) = (&mut *self.file.lock().await, self.gateway.session(ADMIN));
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
        Ok(())
    }

    async fn own(&self) -> Result<Definitions> {
        let frames = FILE.read(&*self.disk).await.map_err(|cause| error!(IO_ERROR, "{cause}"))?;
        self.gateway.host.blocking(move || replay(&frames)).await.map_err(Error::internal)
    }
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
