//! Keeps the ids of removed nodes on disk, so that they stay barred between a start and the first map.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use lg_mux::Net;
use lg_node::Node;
use lg_types::NodeId;
use lg_types::cluster::{Control, NodeState};
use serde::{Deserialize, Serialize};

use crate::secrets::write_private;

const FILE: &str = "barred.toml";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Barred {
    nodes: Vec<NodeId>,
}

impl Barred {
    /// The map has it all too, so a file that is missing or damaged counts as empty.
    pub fn load(dir: &Path) -> Barred {
        toml::from_slice(&std::fs::read(dir.join(FILE)).unwrap_or_default()).unwrap_or_default()
    }

    pub fn apply(&self, net: &Net) {
        self.nodes.iter().for_each(|node| net.set_barred(*node, true));
    }

    /// For a node that has joined.
    pub async fn keep(mut self, node: Arc<Node>, dir: PathBuf) {
        let mut maps = node.plane.watch();
        loop {
            let members = maps.borrow_and_update().nodes.clone();
            let removed = members.values().filter(|member| member.state == NodeState::Removed);
            let now = Barred { nodes: removed.map(|member| member.id).collect() };
            if now != self {
                let (path, saved) = (dir.join(FILE), now.clone());
                match node.host.blocking(move || write_private(&path, &toml::to_string(&saved)?)).await {
                    Ok(()) => self = now,
                    Err(error) => tracing::warn!("{error:#}"),
                }
            }
            if maps.wait_for(|next| !next.nodes.ptr_eq(&members)).await.is_err() {
                return;
            }
        }
    }
}
