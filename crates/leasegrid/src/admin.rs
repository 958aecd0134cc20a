//! Commands that act on a cluster through one of its nodes on this machine.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use lg_types::cluster::Health;
use lg_types::{NodeId, say};

use crate::http::client;
use crate::local::{ClusterDir, LocalCluster};
use crate::node::directory::Identity;
use crate::secrets::Secrets;
use crate::status::Status;

/// Longer than a node waits for the leader.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Long enough for a cold start to finish once it stops waiting for a node.
const RETRY_FOR: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct NodeTarget {
    /// The node's id, as `status` shows it
    id: u16,
    #[command(flatten)]
    at: ClusterDir,
}

#[derive(clap::Args)]
pub struct DrainArgs {
    #[command(flatten)]
    target: NodeTarget,
    /// Return at once, and leave `status` to say when it has finished
    #[arg(long)]
    no_wait: bool,
    /// End a drain, so that the node takes work again
    #[arg(long, conflicts_with = "no_wait")]
    cancel: bool,
}

/// A node that answers, and the password to ask it things.
pub struct Contact {
    pub address: String,
    pub password: String,
}

impl Contact {
    /// `dir` is a local cluster's, or one node's. A node that is about to leave is a poor contact.
    pub fn find(dir: &Path, avoid: Option<u16>) -> Result<Contact> {
        match Identity::read(dir)? {
            Some(node) => {
                Ok(Contact { address: node.http_addr, password: Secrets::load(&node.secrets)?.password })
            }
            None => LocalCluster::open(dir)?.contact(avoid),
        }
    }

    pub fn status(&self) -> Result<Status> {
        let response = self.call("GET", "/api/status")?;
        serde_json::from_str(&response.body).with_context(|| format!("the node answered: {}", response.body))
    }

    fn act(&self, id: u16, action: &str) -> Result<()> {
        let started = Instant::now();
        loop {
            match self.call("POST", &format!("/api/nodes/{id}/{action}"))? {
                client::Response { code: 200, .. } => return Ok(()),
                client::Response { code: 503, .. } if started.elapsed() < RETRY_FOR => {}
                client::Response { code: 503, body } => {
                    bail!("not confirmed yet, and it may still take effect: {body}")
                }
                client::Response { body, .. } => bail!("{body}"),
            }
        }
    }

    fn call(&self, method: &str, path: &str) -> Result<client::Response> {
        client::request(&self.address, method, path, Some(&self.password), CALL_TIMEOUT)
    }
}

pub fn drain(DrainArgs { target: NodeTarget { id, at }, no_wait, cancel }: &DrainArgs) -> Result<()> {
    let contact = Contact::find(&at.dir, Some(*id))?;
    if *cancel {
        contact.act(*id, "undrain")?;
        return Ok(say(format!("Node {id} takes work again."))?);
    }
    contact.act(*id, "drain")?;
    say(format!("Node {id} is draining. The drain goes on if this command is interrupted."))?;
    if *no_wait {
        return Ok(());
    }
    loop {
        let status = contact.status()?;
        if status.notes.contains(&Health::drained(NodeId(*id))) {
            say(format!("Node {id} is drained. `leasegrid remove {id}` takes it out of the cluster."))?;
            return Ok(());
        }
        if let Some(node) = status.nodes.iter().find(|node| node.id == *id && node.state != "draining") {
            bail!("node {id} is {}, so it is not draining", node.state);
        }
        sleep(Duration::from_millis(500));
    }
}

pub fn remove(NodeTarget { id, at }: &NodeTarget) -> Result<()> {
    Contact::find(&at.dir, Some(*id))?.act(*id, "remove")?;
    if Identity::read(&at.dir)?.is_none() {
        LocalCluster::open_to_change(&at.dir)?.forget(*id)?;
    }
    say(format!("Node {id} is removed. Any shards that it held are being rebuilt on other nodes."))?;
    Ok(())
}
