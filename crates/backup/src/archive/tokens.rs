//! Whether an archive proves how far tokens have got.
//!
//! A cluster that is followed keeps its tokens within [`TOKEN_LEAD`] of its archive. Whatever ends that bound first
//! leaves a file there if it can: `stop`, and a restore into another cluster. For the rest, dates add to the leap.

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use lg_archive::{Follow, Round, seal, unseal};
use lg_catalog_store::TOKEN_LEAD;
use lg_types::Timestamp;

use super::manifest::Backups;
use crate::source::Source;
use crate::tokens::{self, Moment, Tokens};

const SUCCESSORS: &str = "successors";
const UNDONE: &str = "undone";
const FIRST_BACKUP: &str = "first-backup.json";

/// Those of one cluster sort by time.
fn successor_file(source: &Source, leapt_to: Timestamp) -> String {
    format!("{SUCCESSORS}/{}-{:016x}", source.cluster, leapt_to.0)
}

/// No token of the history that was undone is above `bound`.
fn undone_file(bound: Timestamp) -> String {
    format!("{UNDONE}/{:016x}", bound.0)
}

pub(super) async fn is_stopped(backups: &Backups, last: &Round) -> Result<bool> {
    Ok(backups.archive.has(&last.stop_path()).await?)
}

async fn first_backup_of(source: &mut Source) -> Result<Option<Moment>> {
    let ask = "BEGIN READ ONLY; SELECT coalesce(leasegrid_first_backup(NULL), 'null')";
    Ok(serde_json::from_str(&source.connect().await?.run(ask).await?.only_row()?.get::<String>(0)?)?)
}

/// A restore of any of the cluster's portable backups leaps by the age of the first.
pub(super) async fn note_first_backup(source: &mut Source, Backups { archive, .. }: &Backups) -> Result<()> {
    if let Some(bytes) = first_backup_of(source).await?.as_ref().map(seal).transpose()?
        && archive.get(FIRST_BACKUP).await?.as_ref() != Some(&bytes)
    {
        archive.write(FIRST_BACKUP.into(), bytes).await?;
    }
    Ok(())
}

/// Whether all of the archive is known to lie in this cluster's own past.
pub(super) async fn has_passed(source: &mut Source, backups: &Backups) -> Result<bool> {
    let question = Follow::HasPassed { archive: backups.label.id.clone(), reached: backups.reached().await? };
    Ok(super::call(source, super::follow::CALL, &question).await? == "true")
}

/// Before the archive gets more from a cluster that may be on old disks, which would hide that.
pub(super) async fn note_old_disks(source: &mut Source, backups: &Backups) -> Result<()> {
    if let Some(last) = backups.rounds().await?.last_if_sound().await?
        && !is_stopped(backups, &last).await?
        && !has_passed(source, backups).await?
    {
        backups.archive.write(undone_file(last.until.at.plus(TOKEN_LEAD)), Default::default()).await?;
    }
    Ok(())
}

pub(super) async fn knows_of_old_disks(backups: &Backups) -> Result<bool> {
    Ok(backups.archive.list(UNDONE).try_next().await?.is_some())
}

/// How far tokens have got if the bound ended unseen: by a `stop` while the archive was away, or by a restore of a
/// portable backup. An operator has ruled out the first, and must vouch for the dates if there can have been a second.
async fn reach_by_dates(source: &mut Source, backups: &Backups, tokens: Tokens) -> Result<Timestamp> {
    let Some(last) = backups.rounds().await?.last().await? else { return Ok(Timestamp::MIN) };
    let (client, is_in_place) = (&mut source.connect().await?, backups.label.cluster == source.cluster);
    let first: Option<Moment> = match backups.archive.get(FIRST_BACKUP).await? {
        Some(bytes) => Some(unseal(FIRST_BACKUP, &bytes)?),
        None if is_in_place => first_backup_of(source).await?,
        None => None,
    };
    match first {
        None if is_in_place => return Ok(Timestamp::MIN),
        Some(first) if tokens == Tokens::Rise => ensure!(
            is_in_place
                && (first.check_is_unbroken_since(client).await.is_ok()
                    || tokens::was_never_down(client).await),
            "a `leasegrid backup` of its cluster may have been restored elsewhere. {}",
            tokens::OR_TRUST_DATES
        ),
        _ => {}
    }
    let active: u8 =
        client.run("SELECT max(active_version) FROM leasegrid.nodes").await?.only_row()?.get(0)?;
    // Until then a leap would make every change that the cluster keeps expire.
    if is_in_place && tokens == Tokens::Rise && active < lg_types::cluster::Timeline::SINCE {
        return Ok(Timestamp::MIN);
    }
    tokens::reach_by_dates(client, last.until.into(), first).await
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
        Tokens::Restart if reached.plus(TOKEN_LEAD).is_near_the_end() => return Ok(()),
        // The stored row ids came from the old clock, and this one must not draw them again.
        Tokens::Restart => return tokens::raise_clock(&mut source.connect().await?, reached).await.map(drop),
        Tokens::RiseAbove(highest) => Timestamp(highest),
        Tokens::Rise | Tokens::RiseByDates => {
            check_bound(source, backups, reached).await.with_context(unproven)?;
            reach_by_dates(source, backups, tokens).await.with_context(unproven)?
        }
    };
    let mut client = source.connect().await?;
    if is_in_place {
        return tokens::raise_clock(&mut client, reached.max(highest)).await.map(drop);
    }
    let floor = tokens::leaving_enough(reached.plus(TOKEN_LEAD).max(highest))?;
    if tokens != Tokens::RiseAbove(0) {
        match backups.archive.write(successor_file(source, floor), Default::default()).await {
            Err(cause) if !matches!(tokens, Tokens::RiseAbove(_)) => {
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
    let is_bound = !is_stopped(backups, &last).await? && reached < last.until.at.plus(TOKEN_LEAD);
    ensure!(is_bound, "the archive has not been followed since {}", last.until);
    if label.cluster == source.cluster {
        for (path, _) in archive.list(UNDONE).try_collect::<Vec<_>>().await? {
            ensure!(
                path <= undone_file(now),
                "the cluster may be on disks from before some of the archive ({path})"
            );
        }
        ensure!(has_passed(source, backups).await?, "the cluster is on disks from before the archive's end");
    }
    Ok(())
}
