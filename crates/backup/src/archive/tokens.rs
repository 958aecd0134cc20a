//! Whether an archive proves how far tokens have got. It reads no date.
//!
//! A cluster that is followed keeps its tokens within [`TOKEN_LEAD`] of its archive. Whatever ends that bound first
//! leaves a file there: `stop`, and a restore into another cluster.

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use lg_archive::{Follow, Round};
use lg_catalog_store::TOKEN_LEAD;
use lg_types::Timestamp;

use super::manifest::Backups;
use crate::source::Source;
use crate::tokens::{self, Tokens};

const SUCCESSORS: &str = "successors";

fn stop_file(last: &Round) -> String {
    format!("stopped/{:016x}", last.began.0)
}

/// Those of one cluster sort by time.
fn successor_file(source: &Source, leapt_to: Timestamp) -> String {
    format!("{SUCCESSORS}/{}-{:016x}", source.cluster, leapt_to.0)
}

pub(super) async fn note_stop(backups: &Backups) -> Result<()> {
    if let Some(last) = backups.rounds().await?.last().await? {
        backups.archive.write(stop_file(&last), Default::default()).await?;
    }
    Ok(())
}

/// Moves the cluster's clock past every token, whichever moment is restored.
pub(super) async fn pass(source: &mut Source, backups: &Backups, tokens: Tokens) -> Result<()> {
    let (reached, is_in_place) = (backups.reached().await?, backups.label.cluster == source.cluster);
    let unproven = || match is_in_place {
        true => format!(
            "{}, or if this cluster issued them all and was never put back on old disks",
            tokens::ADVICE
        ),
        false => tokens::ADVICE.into(),
    };
    let highest = match tokens {
        Tokens::Restart => return Ok(()),
        Tokens::RiseAbove(highest) => Timestamp(highest),
        Tokens::Rise => {
            check_bound(source, backups, reached).await.map(|()| reached).with_context(unproven)?
        }
    };
    let mut client = source.connect().await?;
    if is_in_place {
        // A needless leap would make every change that it keeps expire.
        return tokens::raise_clock(&mut client, reached.max(highest)).await.map(drop);
    }
    let floor = tokens::leaving_enough(reached.plus(TOKEN_LEAD).max(highest))?;
    if tokens != Tokens::RiseAbove(0) {
        match backups.archive.write(successor_file(source, floor), Default::default()).await {
            Err(cause) if tokens == Tokens::Rise => {
                return Err(cause)
                    .context("a later restore would not know of this one")
                    .with_context(unproven);
            }
            Err(cause) => eprintln!(
                "Give later restores --highest-token too, as they will not know of this one: {cause}"
            ),
            Ok(_) => {}
        }
    }
    tokens::raise_clock(&mut client, floor).await?;
    tokens::forget_first(&mut client).await
}

async fn check_bound(source: &mut Source, backups: &Backups, reached: Timestamp) -> Result<()> {
    let Backups { archive, label, .. } = backups;
    let now = tokens::raise_clock(&mut source.connect().await?, Timestamp::MIN).await?;
    for (path, _) in archive.list(SUCCESSORS).try_collect::<Vec<_>>().await? {
        ensure!(
            path.contains(&source.cluster),
            "the archive has been restored into another cluster ({path})"
        );
        ensure!(
            path <= successor_file(source, now),
            "the cluster is on disks from before an earlier restore ({path})"
        );
    }
    let last = backups.rounds().await?.last().await?.context("the archive was not followed")?;
    let is_bound =
        archive.size(&stop_file(&last)).await?.is_none() && reached < last.until.at.plus(TOKEN_LEAD);
    ensure!(is_bound, "the archive has not been followed since {}", last.until);
    if label.cluster == source.cluster {
        let question = Follow::HasPassed { archive: label.id.clone(), reached };
        let has_passed = super::call(source, super::follow::CALL, &question).await?;
        ensure!(has_passed == "true", "the cluster is on disks from before the archive's end");
    }
    Ok(())
}
