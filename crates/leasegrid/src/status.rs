//! The cluster's health, for people and for scripts.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use lg_control::Plane;
use lg_types::cluster::Control;
use lg_types::release::Version;
use lg_types::{Unchecked, say};
use serde::{Deserialize, Serialize};

use crate::admin::Contact;
use crate::local::{ClusterDir, LocalCluster};
use crate::node::directory::Identity;

/// Past this many nodes, the text lists only those that are not up.
const LIST_ALL_UP_TO: usize = 32;

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    at: ClusterDir,
    /// Ask over SQL, at a postgresql:// URL
    #[arg(long, conflicts_with = "dir")]
    url: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Status {
    /// All data is writable and at full redundancy.
    pub healthy: bool,
    pub problems: Vec<String>,
    pub notes: Vec<String>,
    pub nodes: Vec<NodeStatus>,
    pub active_version: Option<Version>,
    /// These five are unknown when asked over SQL.
    pub leader: Option<u16>,
    pub tablets: Option<usize>,
    pub tablets_opening: Option<usize>,
    pub tablets_troubled: Option<usize>,
    pub oldest_unchecked: Option<Unchecked>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: u16,
    pub state: String,
    pub zone: Option<String>,
    pub machine: String,
    pub sql_addr: String,
    pub peer_addr: String,
    pub http_addr: String,
    pub voter: bool,
    /// What it ran when it last joined.
    pub release: Option<String>,
    pub tablets: Option<usize>,
    /// Its shards of the latest rows, as of a few seconds ago. Both are unknown when asked over SQL.
    pub shard_bytes: Option<i64>,
    pub disk_bytes: Option<u64>,
    pub pid: Option<i32>,
    pub dir: Option<PathBuf>,
}

impl Status {
    /// Runs on a node.
    pub async fn gather(plane: &Plane) -> Status {
        let health = if plane.map().version == 0 { None } else { plane.health().await.ok() };
        let (map, mut owned) = (plane.map(), BTreeMap::<_, usize>::new());
        map.tablets().for_each(|tablet| *owned.entry(tablet.owner.node).or_default() += 1);
        let leader = health.as_ref().map(|health| health.leader.0);
        let nodes = map.nodes.values().map(|node| NodeStatus {
            id: node.id.0,
            state: node.state.as_shown(leader.is_some()).into(),
            zone: map.zone(node.id).map(String::from),
            machine: node.machine.clone(),
            sql_addr: node.sql_addr.clone(),
            peer_addr: node.peer_addr.clone(),
            http_addr: node.http_addr.clone(),
            voter: map.voters.contains(&node.id),
            release: map.releases.get(&node.id).map(|release| release.name.clone()),
            tablets: Some(owned.get(&node.id).copied().unwrap_or(0)),
            shard_bytes: health
                .as_ref()
                .map(|health| health.shards.by_store.get(&node.id).copied().unwrap_or(0)),
            disk_bytes: map.placement.disks.get(&node.id).copied(),
            ..NodeStatus::default()
        });
        let nodes = nodes.collect();
        let tablets_troubled = health.as_ref().map(|health| health.troubled_tablets);
        let oldest_unchecked = health.as_ref().and_then(|health| health.oldest_unchecked.clone());
        let (problems, notes) = match health {
            Some(health) => (health.problems, health.notes),
            None => (vec![plane.diagnose().await], Vec::new()),
        };
        Status {
            healthy: problems.is_empty(),
            problems,
            notes,
            nodes,
            active_version: (map.version > 0).then_some(map.active),
            leader,
            tablets: Some(owned.values().sum()),
            tablets_troubled,
            oldest_unchecked,
            tablets_opening: Some(map.tablets().filter(|tablet| !tablet.is_open()).count()),
        }
    }

    pub fn unknown(cause: anyhow::Error) -> Status {
        Status { problems: vec![format!("{cause:#}")], ..Status::default() }
    }

    async fn over_sql(url: lg_client::Url) -> Result<Status> {
        let (mut client, mut status) =
            (lg_client::Client::connect_to_cluster(&url.for_whole_cluster()).await?, Status::default());
        for row in client.run("SELECT kind, message FROM leasegrid.health").await?.rows {
            let list = if row.text(0) == Some("note") { &mut status.notes } else { &mut status.problems };
            list.push(row.get(1)?);
        }
        status.healthy = status.problems.is_empty();
        let nodes = "SELECT id, state, machine, sql_addr, peer_addr, http_addr, voter, tablets, release, active_version, zone
            FROM leasegrid.nodes ORDER BY id";
        for row in client.run(nodes).await?.rows {
            status.active_version = Some(row.get(9)?);
            status.nodes.push(NodeStatus {
                id: row.get(0)?,
                state: row.get(1)?,
                zone: row.text(10).map(String::from),
                machine: row.get(2)?,
                sql_addr: row.get(3)?,
                peer_addr: row.get(4)?,
                http_addr: row.get(5)?,
                voter: row.text(6) == Some("t"),
                tablets: Some(row.get(7)?),
                release: row.text(8).map(String::from),
                ..NodeStatus::default()
            });
        }
        Ok(status)
    }

    fn in_words(&self) -> Result<String> {
        let mut text = String::from(match self.healthy {
            true => "Healthy: all data is writable and at full redundancy.\n",
            false => "Not healthy:\n",
        });
        self.problems.iter().try_for_each(|problem| writeln!(text, "  - {problem}"))?;
        self.notes.iter().try_for_each(|note| writeln!(text, "Note: {note}."))?;
        if let Some(Unchecked { node, file, seconds, .. }) = &self.oldest_unchecked {
            writeln!(text, "Oldest unchecked file: {file} on node {node}, for up to {seconds} s.")?;
        }
        let up = self.nodes.iter().filter(|node| node.state == "up").count();
        let members = self.nodes.iter().filter(|node| node.state != "removed").count();
        if self.nodes.iter().any(|node| node.state == "unknown") {
            writeln!(text, "\nWithout a leader, it is unknown which of the {members} nodes are up.")?;
        } else if members > 0 {
            writeln!(text, "\n{up} of {members} nodes are up.")?;
        }
        if let Some(version) = self.active_version {
            writeln!(text, "Version {version} is active.")?;
        }
        let listed =
            self.nodes.iter().filter(|node| members <= LIST_ALL_UP_TO || node.state != "up" || node.voter);
        for (index, node) in listed.enumerate() {
            if index == 0 {
                writeln!(
                    text,
                    "{:>4}  {:<9} {:<7} {:>7} {:>9}  {:<21} {:<8} MACHINE",
                    "ID", "STATE", "CONTROL", "TABLETS", "SHARD-MIB", "SQL", "RELEASE"
                )?;
            }
            let role = if self.leader == Some(node.id) {
                "leader"
            } else if node.voter {
                "voter"
            } else {
                ""
            };
            let tablets = node.tablets.map(|count| count.to_string()).unwrap_or_default();
            let mib = node.shard_bytes.map(|bytes| (bytes >> 20).to_string()).unwrap_or_default();
            let release = node.release.as_deref().unwrap_or_default();
            let NodeStatus { id, state, sql_addr, machine, zone, .. } = node;
            let zone = zone.as_ref().map(|zone| format!(", in zone {zone:?}")).unwrap_or_default();
            writeln!(
                text,
                "{id:>4}  {state:<9} {role:<7} {tablets:>7} {mib:>9}  {sql_addr:<21} {release:<8} {}{zone}",
                machine.escape_debug()
            )?;
        }
        Ok(text)
    }
}

pub fn show(args: &StatusArgs) -> Result<ExitCode> {
    let dir = &args.at.dir;
    let status = if let Some(url) = &args.url {
        let asking = Status::over_sql(url.parse().context("cannot use --url")?);
        let in_time = async { tokio::time::timeout(Duration::from_secs(15), asking).await? };
        crate::block_on(in_time).context("cannot ask the cluster").unwrap_or_else(Status::unknown)
    } else if Identity::read(dir)?.is_some() {
        Contact::find(dir, None)?.status().unwrap_or_else(Status::unknown)
    } else {
        LocalCluster::open(dir)?.status()?
    };
    let text = if args.json { serde_json::to_string_pretty(&status)? } else { status.in_words()? };
    say(text.trim_end())?;
    Ok(if status.healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
