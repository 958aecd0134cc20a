//! The commands of `leasegrid archive` (docs/formats/archive.md). The nodes copy the rows, in `lg_archive`.

mod backup;
mod checker;
mod follow;
mod manifest;
mod prune;
mod restore;
mod tokens;
mod verify;

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::Result;
use lg_archive::{Archive, Job, Way};
use lg_client::Client;
use lg_value::quote_literal;
use serde::Serialize;

pub use self::backup::backup;
pub use self::checker::Nodes;
pub use self::follow::{follow, stop};
pub use self::manifest::list;
pub use self::prune::prune;
pub use self::restore::{Choice, Point, one_table, restore};
pub use self::verify::verify;
use crate::progress_bar;
use crate::source::Source;
pub use lg_archive::Location;

const BETWEEN_LOOKS: Duration = Duration::from_secs(1);

fn job(name: String, archive: &Archive, landmark: String, mib_a_second: NonZeroU32) -> Job {
    Job { name, way: Way { location: archive.location.clone(), landmark }, mib_a_second }
}

async fn call(source: &mut Source, function: &'static str, request: &impl Serialize) -> Result<String> {
    let (mut client, request) = (source.connect().await?, serde_json::to_string(request)?);
    client.run("SET leasegrid.restoring = on").await?;
    client.patience = None;
    source
        .while_it_answers(async { Ok(client.query(function, &[&request]).await?.only_row()?.get(0)?) })
        .await
}

/// Has the node in use lead `job`, and shows how many of about `rows` it has copied.
async fn run(
    source: &mut Source,
    function: &'static str,
    request: &impl Serialize,
    job: &Job,
    rows: u64,
) -> Result<String> {
    let (bar, mut other) = (progress_bar("Copying", rows), source.clone());
    let look = async |watcher: &mut Client| {
        let ask =
            format!("SELECT max(rows_sorted) FROM leasegrid.loads WHERE name = {}", quote_literal(&job.name));
        anyhow::Ok(watcher.run(&ask).await?.only_row()?.get::<u64>(0)?)
    };
    let watch = async {
        if !bar.is_hidden()
            && let Ok(mut watcher) = other.connect().await
        {
            loop {
                if let Ok(done) = look(&mut watcher).await {
                    bar.set_length(rows.max(done));
                    bar.set_position(if rows == 0 { 0 } else { done });
                    bar.set_message(format!("{done} rows and entries"));
                }
                tokio::time::sleep(BETWEEN_LOOKS).await;
            }
        }
        std::future::pending().await
    };
    let outcome = tokio::select! {
        outcome = call(source, function, request) => outcome,
        never = watch => never,
    };
    bar.finish_and_clear();
    outcome
}
