//! Nodes inside a test's own process, where it can count what they do.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_client::Client;
use lg_mux::MemoryNetwork;
use lg_node::Node;
use lg_shard::MemoryDisk;
use lg_threads::crowd::{Home, Homes};
use lg_types::{Host, NodeId};
use tokio::net::TcpListener;

pub struct Member {
    pub node: Node,
    pub disk: Arc<MemoryDisk>,
}

/// Gives `test` a connection to one of six nodes, and that node.
#[allow(dead_code, reason = "each test program has its own copy of this module")]
pub async fn with_cluster<T>(home: Home, test: impl AsyncFnOnce(Client, Arc<Host>) -> T) -> T {
    let store = lg_shard::Config { file_bytes: 64 << 10, ..Default::default() };
    let nodes = start_nodes(&MemoryNetwork::new(1), 6, store, Default::default(), Default::default()).await;
    let servers = join_all(nodes.iter().map(|node| serve_sql(node, home.clone()))).await;
    test(Client::connect(&servers[0].1.parse().unwrap()).await.unwrap(), nodes[0].node.host.clone()).await
}

pub async fn start_nodes(
    network: &MemoryNetwork,
    count: u16,
    store: lg_shard::Config,
    rows: lg_rows::Config,
    tablet: lg_tablet::Config,
) -> Vec<Member> {
    join_all((1..=count).map(|id| start_node(network, id, count, store, rows.clone(), tablet.clone()))).await
}

async fn start_node(
    network: &MemoryNetwork,
    id: u16,
    count: u16,
    store: lg_shard::Config,
    rows: lg_rows::Config,
    tablet: lg_tablet::Config,
) -> Member {
    let control = lg_control::Config {
        zone: None,
        machine: format!("machine-{id}"),
        peer_addr: format!("node-{id}"),
        sql_addr: String::new(),
        http_addr: String::new(),
        seeds: (1..=count).map(|seed| (NodeId(seed), format!("node-{seed}"))).collect(),
        remove_after: Duration::from_secs(3600),
    };
    let (config, disk) = (lg_node::Config { control, store, rows, tablet }, MemoryDisk::new(id.into()));
    let host = Host::simulated(NodeId(id), Duration::from_secs(1_800_000_000), id.into());
    let node = Node::start(host, network.start(NodeId(id)), disk.clone(), config);
    let node = node.await.unwrap();
    node.join().await.unwrap();
    Member { node, disk }
}

/// Returns the server, and its URL.
pub async fn serve_sql(Member { node, disk }: &Member, home: Home) -> (lg_sql::Server, String) {
    let (host, net, control) = (node.host.clone(), node.net.clone(), node.plane.clone());
    let queries = lg_query::Config { memory_bytes: 1 << 30, spill_dir: "/nonexistent".into() };
    let engine =
        lg_query::Engine::start(host.clone(), net.clone(), control.clone(), node.storage.clone(), queries);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("postgresql://leasegrid:secret@{}/leasegrid", listener.local_addr().unwrap());
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let tls =
        lg_tls::certificate::server_config(&made.cert.pem(), &made.signing_key.serialize_pem()).unwrap();
    let access = lg_sql::Access::new(lg_sql::Tls::new(tls, &made.cert.pem()).unwrap(), "secret".into());
    let (gateway, disk, homes) = (node.gateway.clone(), disk.clone(), Homes::new(home, []));
    (
        lg_sql::start(lg_sql::Config { host, net, control, gateway, engine, disk, listener, homes, access }),
        url,
    )
}
