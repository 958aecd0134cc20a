//! `leasegrid accept-loss`: shows what cannot be read, and gives it up when run again with that list's code.

mod orphans;

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lg_client::Client;
use lg_types::{list, say};

use super::Assessment;
use crate::admin::{Contact, forget};
use crate::local::ClusterDir;

/// The node gives up by itself once nothing moves.
const UNTIL_DONE: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(clap::Args)]
pub struct AcceptLossArgs {
    #[command(flatten)]
    at: ClusterDir,
    /// Give up what a run without this flag has shown. That run prints the code
    #[arg(long, value_name = "CODE")]
    confirm: Option<String>,
}

pub fn accept_loss(AcceptLossArgs { at, confirm }: &AcceptLossArgs) -> Result<ExitCode> {
    let contact = Contact::find(&at.dir, None)?;
    let assess = || -> Result<Assessment> {
        Ok(serde_json::from_str(&contact.insist("GET", "/api/losses", UNTIL_DONE)?)?)
    };
    let act = |action: &str, on: &Assessment| {
        contact.insist("POST", &format!("/api/losses/{action}/{}", on.code), UNTIL_DONE)
    };
    let mut found = assess()?;
    if found.is_empty() || confirm.is_none() {
        return found.show();
    }
    ensure!(
        *confirm == Some(found.code.clone()),
        "that is not the code of what is lost now; run `accept-loss` without it"
    );
    if !found.lost_voters.is_empty() || !found.awaited.is_empty() {
        act("write-off", &found)?;
        found.awaited.iter().try_for_each(|node| forget(&at.dir, node.0))?;
        say(match found.awaited.is_empty() {
            true => "Control goes on from the copies that are left.".into(),
            false => format!("Nodes {} are removed.", list(&found.awaited)),
        })?;
        // Logs that open now may show more, or less. The operator has agreed to neither.
        let now = assess()?;
        if now.lines != found.lines || !now.awaited.is_empty() || now.is_empty() {
            return now.show();
        }
        found = now;
    }
    let tasks: Vec<String> = serde_json::from_str(&act("forfeit", &found)?)?;
    say(format!("Given up:{}", found.listing()))?;
    tasks.iter().try_for_each(|task| say(format!("Note: {task}.")))?;
    crate::block_on(async {
        let mut client = Client::connect_to_cluster(&contact.sql_url()?.for_whole_cluster()).await?;
        let tables = tables_of(&mut client, &found.relations).await?;
        let keys = orphans::valid_keys(&mut client, &tables.values().cloned().collect()).await?;
        for (name, quoted) in &tables {
            say(format!("Reopening table {name:?}, which waits for its leases and rebuilds its indexes."))?;
            let rebuilt = client.run(&format!("REINDEX TABLE {quoted}")).await;
            rebuilt.context("the table is not in use yet; run `accept-loss` again")?;
        }
        let checked = orphans::validate(&mut client, keys).await;
        checked.context(
            "the tables are in use again, but their foreign keys stay NOT VALID until you validate them",
        )
    })?;
    let left = assess()?;
    if !left.is_empty() {
        return left.show();
    }
    say("Everything else is in use again.")?;
    Ok(ExitCode::SUCCESS)
}

/// These tables, and the tables of these indexes, each with its name as SQL writes it.
async fn tables_of(client: &mut Client, relations: &BTreeSet<String>) -> Result<BTreeMap<String, String>> {
    client.run(lg_reflect::Script::SETTINGS).await?;
    let all = "SELECT leasegrid_label(relnamespace, own::text), leasegrid_label(relnamespace, relname::text), oid::regclass::text
        FROM (SELECT relname AS own, coalesce(indrelid, oid) AS oid
            FROM pg_catalog.pg_class LEFT JOIN pg_catalog.pg_index ON indexrelid = oid) parts
        JOIN pg_catalog.pg_class USING (oid) WHERE relkind IN ('r', 'm') AND relpersistence = 'p' AND relnamespace <> 11";
    let rows = client.run(all).await?.rows;
    let wanted = rows.iter().filter(|row| row.text(0).is_some_and(|name| relations.contains(name)));
    wanted.map(|row| Ok((row.get(1)?, row.get(2)?))).collect()
}

impl Assessment {
    fn is_empty(&self) -> bool {
        self.lost_voters.is_empty() && self.lines.is_empty()
    }

    fn listing(&self) -> String {
        let items = |lines: &[String]| format!("\n  - {}", lines.join("\n  - "));
        match self.undecided.is_empty() {
            true => items(&self.lines),
            false => format!("{}\nThose commits wrote:{}", items(&self.lines), items(&self.undecided)),
        }
    }

    /// Succeeds only if nothing is left to do.
    fn show(&self) -> Result<ExitCode> {
        if self.is_empty() {
            say("Nothing is lost.")?;
            return Ok(ExitCode::SUCCESS);
        }
        if self.lost_voters.is_empty() {
            say(format!("These cannot be read:{}", self.listing()))?;
        } else {
            let others = match self.is_map_doubtful {
                false => "The latest copy that other nodes have can take their place, which loses no write.",
                true => {
                    "Six or more nodes have no copy or had no room for it, so the latest that is left may lack the map's last changes.\n\
                     Any table can then lose its latest writes, and may not be named. A backup is safer."
                }
            };
            say(format!(
                "Voters {} have lost their copies of the cluster's map.\n{others}\n\
                 Once control goes on, this command can say whether rows were lost with those disks.",
                list(&self.lost_voters)
            ))?;
        }
        if !self.awaited.is_empty() {
            say(format!(
                "Nodes {} are away, and may have them. Start any whose disk is left. \
                 The others will be removed, and must not be running anywhere.",
                list(&self.awaited)
            ))?;
        } else if self.is_catalog_lost {
            say(
                "No table can be read without the catalog, and no node has a spare copy. Bring back one of the disks, or restore a backup into a new cluster.",
            )?;
            return Ok(ExitCode::FAILURE);
        }
        say(format!("To go on without them, for good, run this again with `--confirm {}`.", self.code))?;
        Ok(ExitCode::FAILURE)
    }
}
