//! A process that has taken a node's id and its connections, and is not in the map.

use std::sync::Arc;

use lg_rows::{Config, Storage};
use lg_shard::{Disk, MemoryDisk};
use lg_types::{Host, NodeId};

use crate::cluster::{Cluster, SECOND, Table};

/// It has the map, as any process of the cluster may.
async fn start_twin(cluster: &Cluster, node: NodeId, disk: Arc<MemoryDisk>) -> Arc<Storage> {
    let host = Host::simulated(node, SECOND, 77 + u64::from(node.0));
    let control = cluster.control.join(&host);
    cluster.control.join(&cluster.nodes[&node].0);
    Storage::start(host, cluster.network.start(node), disk, control, Config::tiny()).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_twin_is_given_no_shard() {
    for node in (2..=8).map(NodeId) {
        let (cluster, mut table) = (Cluster::start(1, Config::tiny()).await, Table::new());
        let disk = MemoryDisk::new(1);
        let _twin = start_twin(&cluster, node, disk.clone()).await;
        cluster.load(0..800, &mut table).await;
        cluster.settle(4).await;
        assert_eq!(disk.list("segments").await.unwrap().len(), 0, "node {node}");
        cluster.check(&table).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_twin_with_a_copy_of_the_disk_cannot_vouch_for_the_node() {
    let (mut cluster, mut table) = (Cluster::start(1, Config::tiny()).await, Table::new());
    cluster.load(0..800, &mut table).await;
    cluster.settle(4).await;
    let (node, copy) = (NodeId(2), MemoryDisk::new(1));
    assert!(cluster.disk_bytes(node).await > 0);
    copy.restore(cluster.disks[&node].image());
    cluster.kill(node);
    cluster.disks[&node].restore(Default::default());
    cluster.boot(node).await;
    let _twin = start_twin(&cluster, node, copy).await;
    cluster.settle(4).await;
    assert!(cluster.trouble().is_some());
}
