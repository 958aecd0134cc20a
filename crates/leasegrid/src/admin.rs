//! Commands that act on a cluster through one of its nodes on this machine.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use lg_types::cluster::Health;
use lg_types::{NodeId, say};

use crate::http::client;
use crate::local::{ClusterDir, LocalCluster};
use crate::node::directory::{self, Identity};
use crate::secrets::Secrets;
use crate::status::Status;

/// Longer than a node waits for the leader.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(20);
/// Long enough for a cold start to finish once it stops waiting for a node.
const RETRY_FOR: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct NodeTarget {
    /// The node's id, as `status` shows it
    pub id: u16,
    #[command(flatten)]
    pub at: ClusterDir,
}

#[derive(clap::Args)]
pub struct DrainArgs {
    #[command(flatten)]
    target: NodeTarget,
    /// Return at once, and leave `status` to say when it has finished
    #[arg(long)]
    no_wait: bool,
    /// End a drain or an unfinished removal, so that the node takes work again
    #[arg(long, conflicts_with = "no_wait")]
    cancel: bool,
}

#[derive(clap::Args)]
pub struct RemoveArgs {
    #[command(flatten)]
    target: NodeTarget,
    /// Return at once, and leave `status` to say when it has finished. Keep the node's disk until then
    #[arg(long)]
    no_wait: bool,
}

/// A node that answers, and the password to ask it things.
pub struct Contact {
    pub address: String,
    pub secrets: Secrets,
}

impl Contact {
    /// `dir` is a local cluster's, or one node's. A node that is about to leave is a poor contact.
    pub fn find(dir: &Path, avoid: Option<u16>) -> Result<Contact> {
        match Identity::read(dir)? {
            Some(node) => Ok(Contact { address: node.http_addr, secrets: Secrets::load(&node.secrets)? }),
            None => LocalCluster::open(dir)?.contact(avoid),
        }
    }

    pub fn status(&self) -> Result<Status> {
        let response = self.call("GET", crate::http::STATUS, CALL_TIMEOUT)?;
        serde_json::from_str(&response.body).with_context(|| format!("the node answered: {}", response.body))
    }

    /// Fails only if the node is known to refuse this release's commands.
    pub fn check_release(&self) -> Result<()> {
        match self.call("GET", "/api/release", Duration::from_secs(2)) {
            Err(error) if error.is::<client::OtherRelease>() => Err(error),
            _ => Ok(()),
        }
    }

    pub fn sql_url(&self) -> Result<lg_client::Url> {
        let nodes = self.status()?.nodes;
        let node =
            nodes.iter().find(|node| node.http_addr == self.address).context("the node has not joined")?;
        Ok(self.secrets.url(&node.sql_addr).parse()?)
    }

    fn act(&self, id: u16, action: &str) -> Result<()> {
        self.insist("POST", &format!("/api/nodes/{id}/{action}"), CALL_TIMEOUT).map(drop)
    }

    /// Asks again for a while if control does not answer.
    pub fn insist(&self, method: &str, path: &str, limit: Duration) -> Result<String> {
        let started = Instant::now();
        loop {
            match self.call(method, path, limit)? {
                client::Response { code: 200, body } => return Ok(body),
                client::Response { code: 503, .. } if started.elapsed() < RETRY_FOR => {}
                client::Response { code: 503, body } if method == "POST" => {
                    bail!("not confirmed yet, and it may still take effect: {body}")
                }
                client::Response { body, .. } => bail!("{body}"),
            }
        }
    }

    fn call(&self, method: &str, path: &str, limit: Duration) -> Result<client::Response> {
        client::request_as_admin(&self.address, method, path, &self.secrets, limit)
    }
}

/// Waits a little, since it may follow a SIGHUP at once.
pub fn check_secrets(dir: &Path) -> Result<()> {
    let id = Identity::read(dir)?.with_context(|| format!("{} is not a node's directory", dir.display()))?.id;
    let (contact, started) = (Contact::find(dir, None)?, Instant::now());
    let wanted = contact.secrets.clone().check_for(NodeId(id))?.text.fingerprint();
    loop {
        let obstacle = match contact.insist("GET", crate::http::SECRETS, CALL_TIMEOUT) {
            Ok(used) if used == wanted => {
                return Ok(say(format!("Node {id} uses the secrets in its files."))?);
            }
            Ok(_) => anyhow!("it has others"),
            Err(error) => error,
        };
        ensure!(
            started.elapsed() < CALL_TIMEOUT,
            "node {id} is not using its secret files: {obstacle:#}. SIGHUP has it read them, and its log says if it cannot"
        );
        sleep(Duration::from_millis(50));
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
    let mut has_explained = false;
    loop {
        let status = contact.status()?;
        explain_wait(&status, *id, &mut has_explained)?;
        if status.notes.contains(&Health::drained(NodeId(*id))) {
            say(format!("Node {id} is drained. `leasegrid remove {id}` takes it out of the cluster."))?;
            return Ok(());
        }
        // A drain outlasts a restart, and a node that stays down has its shards rebuilt.
        let is_over = |state: &str| !["draining", "stopping", "down", "unknown"].contains(&state);
        if let Some(node) = status.nodes.iter().find(|node| node.id == *id && is_over(&node.state)) {
            bail!("node {id} is {}, so it is not draining", node.state);
        }
        sleep(Duration::from_millis(500));
    }
}

pub fn remove(RemoveArgs { target: NodeTarget { id, at }, no_wait }: &RemoveArgs) -> Result<()> {
    let contact = || Contact::find(&at.dir, Some(*id));
    let first = contact()?;
    first.act(*id, "remove").with_context(|| format!("node {id} is not removed"))?;
    say(format!(
        "Node {id} is being removed. Keep its disk until that is done, which goes on without this command."
    ))?;
    if first.secrets.credentials()?.holder() == lg_mux::Holder::Anyone {
        say(
            "All nodes share one key, so its machine could pass for another until you replace all the secrets.",
        )?;
    }
    if *no_wait {
        return Ok(());
    }
    let (mut moved, mut has_explained) = (Instant::now(), false);
    loop {
        // Another command may be removing the contact itself.
        let status = contact().and_then(|contact| contact.status());
        if let Ok(status) = &status {
            explain_wait(status, *id, &mut has_explained)?;
        }
        let state = status.map(|status| {
            status.nodes.into_iter().find(|node| node.id == *id).map(|node| node.state).unwrap_or_default()
        });
        let obstacle = match state.as_deref() {
            Ok("removed") => {
                forget(&at.dir, *id)?;
                return Ok(say(format!("Node {id} is removed. Nothing depends on its disk."))?);
            }
            Ok("up") => Err(anyhow!("its removal was cancelled")),
            // The node that was asked has ended, as it does once it is removed.
            Err(_) if Identity::read(&at.dir)?.is_some_and(|own| own.id == *id) => {
                return confirm_removal(&at.dir, *id);
            }
            _ => contact().and_then(|contact| contact.act(*id, "check-removal")),
        };
        match obstacle {
            Ok(()) => moved = Instant::now(),
            Err(obstacle) if moved.elapsed() > RETRY_FOR => {
                return Err(obstacle.context(format!("node {id} is not removed yet")));
            }
            Err(_) => {}
        }
        sleep(Duration::from_millis(250));
    }
}

/// Says once that node `id` waits for long readers, which only an operator may be able to end.
fn explain_wait(status: &Status, id: u16, has_explained: &mut bool) -> Result<()> {
    let note = Health::awaits_snapshots(NodeId(id));
    if status.notes.contains(&note) && !std::mem::replace(has_explained, true) {
        say(format!("Still waiting: {note}."))?;
    }
    Ok(())
}

fn confirm_removal(dir: &Path, id: u16) -> Result<()> {
    ensure!(
        directory::was_removed(dir),
        "node {id} has stopped; `status` on another node says whether it is removed"
    );
    Ok(say(format!("Node {id} is removed. Nothing depends on its disk."))?)
}

/// Keeps `up` from starting a node that was removed from a local cluster.
pub fn forget(dir: &Path, id: u16) -> Result<()> {
    match Identity::read(dir)? {
        Some(_) => Ok(()),
        None => LocalCluster::open_to_change(dir)?.forget(id),
    }
}
