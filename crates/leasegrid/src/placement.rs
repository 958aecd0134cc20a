//! Commands that hold back the moving of shards.

use std::time::Duration;

use anyhow::Result;
use lg_types::say;

use crate::admin::{CALL_TIMEOUT, Contact, NodeTarget};
use crate::local::ClusterDir;

#[derive(clap::Args)]
pub struct MaintenanceArgs {
    #[command(flatten)]
    target: NodeTarget,
    /// How long from now, such as 90s, 15m or 2h, up to 24h
    #[arg(long = "for", value_name = "TIME", default_value = "15m", value_parser = humantime::parse_duration)]
    length: Duration,
    /// End it now. If the node is down, its shards are rebuilt
    #[arg(long, conflicts_with = "length")]
    cancel: bool,
}

#[derive(clap::Subcommand)]
pub enum Balance {
    /// Stop moving shards to even the disks. Rebuilds, drains and spreading over machines go on
    Pause(ClusterDir),
    /// Go on after a pause
    Resume(ClusterDir),
}

pub fn maintenance(MaintenanceArgs { target: NodeTarget { id, at }, length, cancel }: &MaintenanceArgs) -> Result<()> {
    let seconds = if *cancel { 0 } else { length.as_secs_f64().ceil() as u64 };
    Contact::find(&at.dir, Some(*id))?.insist("POST", &format!("/api/maintenance/{id}/{seconds}"), CALL_TIMEOUT)?;
    Ok(say(match seconds {
        0 => format!("Node {id} is not in maintenance."),
        _ => format!(
            "Node {id} is in maintenance for {}. While it is down, only segments that lack two shards are rebuilt.",
            humantime::format_duration(*length)
        ),
    })?)
}

pub fn balance(command: &Balance) -> Result<()> {
    let (at, path, outcome) = match command {
        Balance::Pause(at) => (at, "/api/balance/pause", "Balancing is paused."),
        Balance::Resume(at) => (at, "/api/balance/resume", "Balancing goes on. `status` shows how much is left."),
    };
    Contact::find(&at.dir, None)?.insist("POST", path, CALL_TIMEOUT)?;
    Ok(say(outcome)?)
}
