//! Which cluster a disk belongs to.
//!
//! The first leader draws an id. A node saves it before it takes a map, and so before it stores or deletes
//! anything, and from then on the transport keeps it apart from every other cluster.
//!
//! A disk that has data and no id was written before there were ids, or has lost the file. It shows where
//! it belongs by its [`Marks`].

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use lg_mux::Net;
use lg_shard::Disk;
use lg_shard::disk::read_if_present;
use lg_types::cluster::ClusterMap;
use lg_types::{BootId, ClusterId, TableId, TabletId};
use serde::{Deserialize, Serialize};

use crate::delta::{Delta, Edit};

const FILE: &str = "control/cluster";
/// The file is mended only when the node joins, so it must outlast scattered damage.
const COPIES: usize = 16;
const COPY_BYTES: usize = 12;

pub struct Identity {
    disk: Arc<dyn Disk>,
    net: Net,
    cluster: OnceLock<ClusterId>,
    saving: tokio::sync::Mutex<()>,
}

impl Identity {
    pub async fn open(disk: Arc<dyn Disk>, net: Net) -> io::Result<Arc<Identity>> {
        let saved = decode(&read_if_present(&*disk, FILE).await?);
        let identity = Identity { disk, net, cluster: OnceLock::new(), saving: Default::default() };
        saved.into_iter().for_each(|cluster| identity.assume(cluster));
        Ok(Arc::new(identity))
    }

    pub fn get(&self) -> Option<ClusterId> {
        self.cluster.get().copied()
    }

    /// Does nothing if the disk has a cluster already.
    pub async fn adopt(&self, cluster: ClusterId) -> io::Result<()> {
        let _turn = self.saving.lock().await;
        while self.get().is_none() {
            match self.disk.replace(FILE, whole_file(cluster)).await {
                Ok(()) => self.assume(cluster),
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Writes a damaged file again, so that damage does not add up. Only for a disk that a leader has accepted.
    pub async fn mend(&self) {
        let Some(whole) = self.get().map(whole_file) else { return };
        let _turn = self.saving.lock().await;
        if self.disk.read(FILE, 0, usize::MAX).await.is_ok_and(|file| file == whole) {
            return;
        }
        match self.disk.replace(FILE, whole).await {
            Ok(()) => tracing::warn!("{FILE} was damaged, and has been written again"),
            Err(error) => tracing::warn!("{FILE} is damaged, and cannot be written again: {error}"),
        }
    }

    fn assume(&self, cluster: ClusterId) {
        tracing::info!("this node belongs to cluster {cluster}");
        self.net.set_cluster(cluster);
        self.cluster.get_or_init(|| cluster);
    }
}

fn encode(cluster: ClusterId) -> Vec<u8> {
    let id = cluster.0.to_le_bytes();
    [&id[..], &crc32fast::hash(&id).to_le_bytes()].concat()
}

fn whole_file(cluster: ClusterId) -> Bytes {
    encode(cluster).repeat(COPIES).into()
}

/// Each bit as most copies have it. A few dozen flips can spoil every copy, but hardly ever in the same place.
fn vote(file: &[u8]) -> [u8; COPY_BYTES] {
    let copies = file.chunks_exact(COPY_BYTES);
    std::array::from_fn(|byte| {
        let wins = |bit: &u8| 2 * copies.clone().filter(|copy| copy[byte] & bit != 0).count() > copies.len();
        (0..8).map(|shift| 1 << shift).filter(wins).sum()
    })
}

fn decode(file: &[u8]) -> Option<ClusterId> {
    file.chunks_exact(COPY_BYTES).chain([&vote(file)[..]]).find_map(|copy| {
        Some(ClusterId(u64::from_le_bytes(*copy.first_chunk()?))).filter(|cluster| encode(*cluster) == copy)
    })
}

/// Random numbers that only one cluster can know: its id, its tables', its tablets' and its nodes' boots. Two
/// disks that have one in common are of the same cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Marks(BTreeSet<u64>);

impl Marks {
    pub fn of(map: &ClusterMap) -> Marks {
        let mut marks = Marks::default();
        marks.add(map.cluster, map.nodes.values().map(|node| node.boot), map.tables.keys().copied());
        marks
    }

    pub fn add(
        &mut self,
        cluster: Option<ClusterId>,
        boots: impl IntoIterator<Item = BootId>,
        tables: impl IntoIterator<Item = TableId>,
    ) {
        let tables = tables.into_iter().filter(|table| *table != TableId::CATALOG).map(|table| table.0);
        self.0.extend(
            tables.chain(boots.into_iter().map(|boot| boot.0)).chain(cluster.map(|cluster| cluster.0)),
        );
    }

    pub fn add_tablets(&mut self, tablets: impl IntoIterator<Item = TabletId>) {
        self.0.extend(tablets.into_iter().map(|tablet| tablet.0));
    }

    /// [`Marks::of`] leaves out the map's tablets, which are too many to send with each poll.
    pub fn belong_to(&self, map: &ClusterMap) -> bool {
        self.is_kin(&Marks::of(map)) || map.tablets().any(|tablet| self.0.contains(&tablet.id.0))
    }

    pub fn add_delta(&mut self, delta: &Delta) {
        for edit in &delta.edits {
            match edit {
                Edit::Cluster(cluster) => self.add(Some(*cluster), None, None),
                Edit::Node(node) => self.add(None, Some(node.boot), None),
                Edit::Tablet(tablet) => self.add(None, None, Some(tablet.table)),
                _ => self.0.extend(edit.whole_map().into_iter().flat_map(|map| Marks::of(map).0)),
            }
        }
    }

    pub fn is_kin(&self, other: &Marks) -> bool {
        !self.0.is_disjoint(&other.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_sound_copy_is_enough_and_a_damaged_one_is_never_believed() {
        let mut file = encode(ClusterId(77)).repeat(COPIES);
        for copy in 0..COPIES {
            assert_eq!(decode(&file), Some(ClusterId(77)));
            file[copy * COPY_BYTES + 3] ^= 4;
        }
        assert_eq!(decode(&file), None);
        assert_eq!(decode(&[0; COPY_BYTES]), None);
        assert_eq!(decode(&[]), None);
    }

    #[test]
    fn copies_that_are_all_damaged_in_different_places_outvote_the_damage() {
        let mut file = encode(ClusterId(77)).repeat(COPIES);
        (0..COPIES).for_each(|copy| file[copy * COPY_BYTES + copy % COPY_BYTES] ^= 4);
        assert_eq!(decode(&file), Some(ClusterId(77)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_start_reads_only_what_the_device_has() {
        let disk = lg_shard::MemoryDisk::new(1);
        disk.replace(FILE, "synced".into()).await.unwrap();
        disk.write(FILE, 6, " written".into()).await.unwrap();
        disk.put_in_cache(FILE, 14, " failed".into());
        assert_eq!(read_if_present(&*disk, FILE).await.unwrap(), "synced written");
        disk.crash();
        assert_eq!(disk.read(FILE, 0, usize::MAX).await.unwrap(), "synced written");

        disk.set_unreadable(true);
        assert!(read_if_present(&*disk, FILE).await.is_err());
        disk.set_unreadable(false);
        disk.spoil(FILE, 3);
        assert_eq!(read_if_present(&*disk, FILE).await.unwrap(), "");
    }
}
