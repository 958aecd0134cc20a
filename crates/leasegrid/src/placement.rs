//! Commands that hold back the moving of shards.

use anyhow::Result;
use lg_types::say;

use crate::admin::{CALL_TIMEOUT, Contact, NodeTarget};
use crate::local::ClusterDir;

#[derive(clap::Args)]
pub struct MaintenanceArgs {
    #[command(flatten)]
    target: NodeTarget,
    /// How long from now, such as 90s, 15m or 2h, up to 24h
    #[arg(long = "for", value_name = "TIME", default_value = "15m", value_parser = parse_seconds)]
    seconds: u64,
    /// End it now. If the node is down, its shards are rebuilt
    #[arg(long, conflicts_with = "seconds")]
    cancel: bool,
}

#[derive(clap::Subcommand)]
pub enum Balance {
    /// Stop moving shards to even the disks. Rebuilds, drains and spreading over machines go on
    Pause(ClusterDir),
    /// Go on after a pause
    Resume(ClusterDir),
}

fn parse_seconds(text: &str) -> Result<u64, &'static str> {
    let in_unit = |(unit, seconds)| Some(u64::from(text.strip_suffix(unit)?.parse::<u32>().ok()?) * seconds);
    [('s', 1), ('m', 60), ('h', 3600)]
        .into_iter()
        .find_map(in_unit)
        .ok_or("expected a whole number, and s, m or h")
}

pub fn maintenance(
    MaintenanceArgs { target: NodeTarget { id, at }, seconds, cancel }: &MaintenanceArgs,
) -> Result<()> {
    let seconds = if *cancel { 0 } else { *seconds };
    Contact::find(&at.dir, Some(*id))?.insist(
        "POST",
        &format!("/api/maintenance/{id}/{seconds}"),
        CALL_TIMEOUT,
    )?;
    Ok(say(match seconds {
        0 => format!("Node {id} is not in maintenance."),
        _ => format!(
            "Node {id} is in maintenance for {seconds} s. While it is down, only segments that lack two shards are rebuilt."
        ),
    })?)
}

pub fn balance(command: &Balance) -> Result<()> {
    let (at, path, outcome) = match command {
        Balance::Pause(at) => (at, "/api/balance/pause", "Balancing is paused."),
        Balance::Resume(at) => {
            (at, "/api/balance/resume", "Balancing goes on. `status` shows how much is left.")
        }
    };
    Contact::find(&at.dir, None)?.insist("POST", path, CALL_TIMEOUT)?;
    Ok(say(outcome)?)
}
