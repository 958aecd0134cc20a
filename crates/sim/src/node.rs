//! One run of one node: the production services, wired as the real program wires them.

use std::sync::Arc;
use std::time::Duration;

use lg_mux::Net;
use lg_node::{Config, Node};
use lg_shard::MemoryDisk;
use lg_types::{Host, NodeId};
use tokio::sync::watch;

use crate::table::Shape;

/// What clients and operators can use, once the node has joined.
pub type Services = Arc<Node>;

/// Small enough that a few hundred writes flush, compact and split.
#[derive(Clone)]
pub struct Sizes {
    pub nodes: u16,
    pub shape: Shape,
    /// Gateways confirm all renewals for their owners, and not one in hundreds.
    pub bears_no_queue: bool,
    remove_after: Duration,
    /// Each start of a node finds a disk of up to this many times the least size, which keeps shards moving.
    largest_disk: u64,
    tablet: lg_tablet::Config,
    rows: lg_rows::Config,
}

impl Sizes {
    pub fn draw(rng: &mut fastrand::Rng) -> Sizes {
        let shape = Shape::draw(rng);
        let flush_bytes = (500 + 2 * shape.padding as u64) << rng.u8(..6);
        let tablet = lg_tablet::Config {
            flush_bytes,
            node_log_bytes: 4 * flush_bytes,
            split_bytes: shape.bytes() << rng.u8(..5),
            split_rate: rng.choice([10.0, 40.0, 1e9]).unwrap_or_default(),
        };
        let rows = lg_rows::Config { row_cache_bytes: 1000 << rng.u8(..8), ..lg_rows::Config::tiny() };
        let nodes = rng.choice([6, 7, 8, 8, 8, 8, 10, 10, 12]).unwrap_or_default();
        let remove_after = Duration::from_millis(rng.choice([100, 2000, 3_600_000]).unwrap_or_default());
        Sizes {
            nodes,
            shape,
            bears_no_queue: false,
            remove_after,
            largest_disk: rng.u64(1..=4),
            tablet,
            rows,
        }
    }
}

/// Returns when the process would exit, with the reason.
pub async fn run(
    host: Arc<Host>,
    net: Net,
    disk: Arc<MemoryDisk>,
    zone: Option<char>,
    sizes: Sizes,
    services: watch::Sender<Option<Services>>,
) -> Result<String, Box<dyn std::error::Error>> {
    let control = lg_control::Config {
        zone: zone.map(String::from),
        machine: format!("machine-{:02}", host.node.0),
        peer_addr: format!("node-{}", host.node),
        sql_addr: String::new(),
        http_addr: String::new(),
        seeds: (1..=sizes.nodes).map(|id| (NodeId(id), format!("node-{id}"))).collect(),
        remove_after: sizes.remove_after,
    };
    let store = lg_shard::Config { file_bytes: 64 << 10, ..Default::default() };
    let rows = lg_rows::Config { disk_bytes: (1 + host.random() % sizes.largest_disk) << 30, ..sizes.rows };
    let config = Config { control, store, rows, tablet: sizes.tablet };
    let node = Arc::new(Node::start(host, net, disk, config).await?);
    if sizes.bears_no_queue {
        node.gateway.bear_no_queue();
    }
    let join = async {
        node.join().await?;
        services.send_replace(Some(node.clone()));
        std::future::pending().await
    };
    tokio::select! {
        biased;
        cause = node.failed() => Ok(cause.to_string()),
        refused = join => refused,
    }
}
