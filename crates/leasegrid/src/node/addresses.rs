//! Keeps the IP addresses of the cluster's host names on disk, so that a restart needs no name server.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lg_mux::Names;
use lg_node::Node;
use lg_types::cluster::{Control, NodeState};

use crate::secrets::write_private;

const FILE: &str = "addresses.toml";

/// The name server has it all too, so a file that is missing or damaged counts as empty.
pub fn load(dir: &Path) -> Arc<Names> {
    let bytes = std::fs::read(dir.join(FILE)).unwrap_or_default();
    Names::new(toml::from_slice(&bytes).unwrap_or_default())
}

/// For a node that has joined. Until then the directory may be another cluster's.
pub async fn keep(node: Arc<Node>, names: Arc<Names>, dir: PathBuf) {
    tokio::join!(look_up_members(&node, &names), save_changes(&node, &names, &dir));
}

/// Links are made on demand, and the name server may be gone by then. A node that restarts may have moved.
async fn look_up_members(node: &Node, names: &Arc<Names>) {
    let (mut maps, mut boots) = (node.plane.watch(), BTreeMap::new());
    loop {
        let map = maps.borrow_and_update().clone();
        for member in map.nodes.values().filter(|member| member.state != NodeState::Removed) {
            if boots.insert(member.id, member.boot) != Some(member.boot) {
                names.refresh(&member.peer_addr);
            }
        }
        if maps.wait_for(|next| !next.nodes.ptr_eq(&map.nodes)).await.is_err() {
            return;
        }
    }
}

async fn save_changes(node: &Node, names: &Names, dir: &Path) {
    let mut changes = names.watch();
    loop {
        let (known, path) = (changes.borrow_and_update().clone(), dir.join(FILE));
        let save = move || match known.is_empty() {
            true => Ok(()),
            false => write_private(&path, &toml::to_string(&known)?),
        };
        if let Err(error) = node.host.blocking(save).await {
            tracing::warn!("{error:#}; a restart may need the name server");
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}
