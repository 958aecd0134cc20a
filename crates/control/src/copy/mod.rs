//! Every node's saved copy of the map, which outlives the loss of more voters than Raft allows for.
//!
//! Only the map says which log holds a tablet's state. So no log is used until six nodes have saved a map that
//! names it, and the latest copy leads to every acknowledged write, unless six are missing. `search` finds that copy.

mod search;

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lg_mux::{Call, Lane, Net};
use lg_shard::Disk;
use lg_shard::disk::Chronicle;
use lg_types::cluster::{ClusterMap, Command, ControlUnavailable, LogRef, NodeState};
use lg_types::release::{self, REHEARSAL, Version};
use lg_types::{Host, NodeId, Patience};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

pub use self::search::Found;
use crate::delta::{Delta, encode, upgrade_map};
use crate::feed::Feed;
use crate::history::{History, Mark};
use crate::protocol::calls;
use crate::{GROUP_SIZE, MIN_NODES};

/// Described in `docs/formats/control.md`. Its version is the active one.
const FILE: Chronicle = Chronicle::new("copies/map", release::OLDEST as u32);
/// A busy map would otherwise cost every node an fsync for each change.
const SAVE_EVERY: Duration = Duration::from_millis(200);
const AFTER_FAILURE: Duration = Duration::from_secs(1);
/// A node that has not got the map by then is asked again.
const LONGEST_SAVE: Duration = Duration::from_secs(30);

calls! {
    0x250 Save => Saving,
    0x25f RehearsedSave => Saving,
}

/// Asks a node to save this map, or a later one, at once.
#[derive(Serialize, Deserialize)]
pub struct Save(Mark);

/// What the made-up version [`REHEARSAL`] sends instead.
#[derive(Serialize, Deserialize)]
pub struct RehearsedSave(Mark);

#[derive(Serialize, Deserialize)]
pub enum Saving {
    Done,
    DiskFull,
}

pub struct SavedMap {
    map: Arc<ClusterMap>,
    /// The file is marked as stale, and later maps count as saved.
    is_disk_full: bool,
}

pub struct MapCopy {
    host: Arc<Host>,
    net: Net,
    feed: Arc<Feed>,
    disk: Arc<dyn Disk>,
    saved: watch::Sender<SavedMap>,
    is_wanted: Notify,
    patience: Patience<1000>,
}

impl SavedMap {
    pub async fn read(host: &Host, disk: &dyn Disk) -> io::Result<SavedMap> {
        let (version, frames) = FILE.read_any_version(disk).await?;
        // This comes first, since an outdated program would only find the other files malformed.
        host.release.admit(version.try_into().unwrap_or(Version::MAX)).map_err(io::Error::other)?;
        let map = Arc::new(host.blocking(move || replay(version, &frames)).await.map_err(io::Error::other)?);
        Ok(SavedMap { map, is_disk_full: FILE.is_stale(disk).await? })
    }

    /// Until the first map of this run decides, or the node would relay for them.
    pub fn bar_removed_nodes(&self, net: &Net) {
        let removed = self.map.nodes.values().filter(|node| node.state == NodeState::Removed);
        removed.for_each(|node| net.set_barred(node.id, true));
    }
}

impl MapCopy {
    pub fn open(
        host: Arc<Host>,
        net: Net,
        feed: Arc<Feed>,
        disk: Arc<dyn Disk>,
        saved: SavedMap,
    ) -> Arc<MapCopy> {
        feed.activate(saved.map.active);
        let (saved, (is_wanted, patience)) = (watch::Sender::new(saved), Default::default());
        let copy = Arc::new(MapCopy { host, net, feed, disk, saved, is_wanted, patience });
        copy.serve_saves(|Save(mark)| mark);
        if copy.host.release.speaks(REHEARSAL) {
            copy.serve_saves(|RehearsedSave(mark)| mark);
        }
        copy.serve_searches();
        copy
    }

    fn serve_saves<C: Call<Reply = Saving>>(self: &Arc<Self>, mark_in: fn(C) -> Mark) {
        let this = self.clone();
        self.net.serve(move |from, request, responder| {
            let (this, mark) = (this.clone(), mark_in(request));
            tokio::spawn(timeout(LONGEST_SAVE, async move { responder.reply(&this.save(from, mark).await) }));
        });
    }

    /// The latest map that this node has had, in this run or an earlier one.
    pub fn latest(&self) -> Arc<ClusterMap> {
        Some(self.feed.map()).filter(|map| map.version > 0).unwrap_or_else(|| self.saved.borrow().map.clone())
    }

    /// Whether [`MapCopy::latest`] may lack a map that this node counted as having saved.
    fn is_stale(&self) -> bool {
        self.feed.version() == 0 && self.saved.borrow().is_disk_full
    }

    pub async fn keep_current(&self) {
        let (mut maps, mut file) = (self.feed.watch(), FILE);
        while maps.wait_for(|map| map.version > 0).await.is_ok() {
            match self.write(&mut file).await {
                Ok(map) => {
                    let version = map.version;
                    self.saved.send_replace(SavedMap { map, is_disk_full: false });
                    let _ = timeout(SAVE_EVERY, self.is_wanted.notified()).await;
                    let _ = maps.wait_for(|map| map.version > version).await;
                }
                // Any other failure is left to the journals.
                Err(error) => {
                    let is_marked =
                        error.kind() == ErrorKind::StorageFull && file.mark_stale(&*self.disk).await.is_ok();
                    self.saved.send_modify(|state| state.is_disk_full = is_marked);
                    sleep(AFTER_FAILURE).await;
                }
            }
        }
    }

    async fn write(&self, file: &mut Chronicle) -> io::Result<Arc<ClusterMap>> {
        let version = self.saved.borrow().map.version;
        let (map, deltas) = self.feed.since(version);
        file.set_version(map.active.max(self.host.release.oldest).into());
        if let Some(deltas) = deltas.filter(|_| file.takes_changes()) {
            file.append(&*self.disk, &Vec::from_iter(deltas.iter().map(encode))).await?;
        } else {
            let whole = map.clone();
            file.replace(&*self.disk, &self.host.blocking(move || encode(&*whole)).await).await?;
        }
        Ok(map)
    }

    async fn save(&self, asker: NodeId, mark: Mark) -> Saving {
        self.feed.reach([asker; 2], mark.version).await;
        let mut saved = self.saved.subscribe();
        loop {
            match &*saved.borrow_and_update() {
                state if History::of(&state.map).includes(mark) => return Saving::Done,
                state if state.is_disk_full => return Saving::DiskFull,
                _ => self.is_wanted.notify_one(),
            }
            let _ = saved.changed().await;
        }
    }

    /// If `command` has put logs or notes in the cached map, succeeds once six nodes have saved that, or none is to be used.
    pub async fn secure(&self, command: &Command) -> Result<(), ControlUnavailable> {
        let (table, logs) = match command {
            Command::Open { table, tablet, log } => (table, vec![(*tablet, log)]),
            Command::Recut { table, new, .. } => {
                (table, new.iter().map(|heir| (heir.id, &heir.log)).collect())
            }
            // A node that heard of the leap before its note would take all that it keeps for old.
            Command::Skip(_) if self.spread(usize::MAX).await.is_ok() => return Ok(()),
            Command::Skip(_) | Command::Archive(_) => return self.spread(MIN_NODES).await,
            _ => return Ok(()),
        };
        let Some((_, log)) = logs.first() else { return Ok(()) };
        if self.is_saved_around(log).await {
            return Ok(());
        }
        let map = self.feed.map();
        let mut tablets = map.tables.get(table).into_iter().flat_map(|tablets| tablets.values());
        match tablets.any(|info| logs.iter().any(|(id, log)| (info.id, info.epoch) == (*id, log.epoch))) {
            true => Err(ControlUnavailable),
            false => Ok(()),
        }
    }

    /// The log's own stores come first, since their copies are lost only with the log.
    async fn is_saved_around(&self, log: &LogRef) -> bool {
        let (map, members) = (self.feed.map(), Vec::from_iter(log.members.iter().map(|member| member.node)));
        let others = map.nodes.keys().filter(|node| !members.contains(node));
        let nodes = members
            .iter()
            .chain(others)
            .filter(|node| map.state(**node).is_live())
            .take(GROUP_SIZE.max(members.len()));
        self.is_saved_by(nodes.copied().collect(), MIN_NODES, Mark::of(&map)).await
    }

    /// Succeeds once `enough` nodes have saved the cached map, or all that can.
    pub async fn spread(&self, enough: usize) -> Result<(), ControlUnavailable> {
        let map = self.feed.map();
        let nodes = Vec::from_iter(
            map.nodes.keys().copied().filter(|node| map.state(*node).can_save()).take(enough.max(GROUP_SIZE)),
        );
        let enough = enough.min(nodes.len());
        self.is_saved_by(nodes, enough, Mark::of(&map)).await.then_some(()).ok_or(ControlUnavailable)
    }

    async fn is_saved_by(&self, nodes: Vec<NodeId>, enough: usize, mark: Mark) -> bool {
        let ask = |node: &NodeId| match self.host.active_version() {
            REHEARSAL => self.net.call(*node, Lane::Commit, &RehearsedSave(mark)),
            _ => self.net.call(*node, Lane::Commit, &Save(mark)),
        };
        let (mut answers, mut done, mut full) = (FuturesUnordered::from_iter(nodes.iter().map(ask)), 0, 0);
        let count = async {
            while done < enough
                && let Some(answer) = answers.next().await
            {
                done += usize::from(matches!(answer, Ok(Saving::Done)));
                full += usize::from(matches!(answer, Ok(Saving::DiskFull)));
            }
        };
        self.patience.wait(count).await;
        // Only an open tablet can be dropped, which is what makes room. A search counts the full ones as missing.
        done + full >= enough
    }
}

fn replay(version: u32, frames: &[Bytes]) -> postcard::Result<ClusterMap> {
    let Some((whole, deltas)) = frames.split_first() else { return Ok(ClusterMap::default()) };
    // Version 1 of this file had the map of version 3.
    let mut map = postcard::from_bytes(&upgrade_map(whole, version.max(3)))?;
    for delta in deltas {
        postcard::from_bytes::<Delta>(delta)?.apply(&mut map);
    }
    Ok(map)
}
