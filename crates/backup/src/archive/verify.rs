//! Reads and checks every file of an archive. It needs no cluster, but can use one.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lg_archive::{Archive, FOLDS, Location, Piece, Round, Section, Stored, start_of};
use lg_types::{SqlState, Timestamp};

use super::checker::{Checker, Nodes};
use super::manifest::Backups;
use crate::{progress_bar, state_of};

const ROUNDS_AT_ONCE: usize = 16;

/// The files that some backups need.
#[derive(Default)]
pub(super) struct Needed {
    /// By path.
    pub files: BTreeMap<String, Stored>,
    /// The time of the first backup.
    pub since: Option<Timestamp>,
    /// Why there may be more.
    pub flaws: Vec<anyhow::Error>,
}

impl Needed {
    pub async fn by(backups: &Backups, numbers: &[u32]) -> Result<Needed> {
        let mut needed = Needed::default();
        for &number in numbers {
            let Some(manifest) = note(&mut needed.flaws, backups.read(number).await)? else { continue };
            let (contents, archive) = (manifest.contents, &backups.archive);
            needed.since.get_or_insert(contents.at);
            needed.add([&contents.catalog]);
            let mut lists = stream::iter(contents.lists.values().flatten()).zip(contents.pieces(archive));
            while let Some((list, pieces)) = lists.next().await {
                if let Some(pieces) = note(&mut needed.flaws, pieces)? {
                    needed.add(pieces.iter().flat_map(Piece::files).chain([list]));
                }
            }
        }
        Ok(needed)
    }

    fn add<'a>(&mut self, files: impl IntoIterator<Item = &'a Stored>) {
        self.files.extend(files.into_iter().map(|file| (file.path.clone(), file.clone())));
    }
}

/// A failure to reach a file says nothing of it, and so ends the work.
fn note<T>(
    flaws: &mut Vec<anyhow::Error>,
    outcome: Result<T, impl Into<anyhow::Error>>,
) -> Result<Option<T>> {
    match outcome.map_err(Into::into) {
        Err(cause) if state_of(&cause) == Some(SqlState::IO_ERROR) => Err(cause),
        outcome => Ok(outcome.map_err(|flaw| flaws.push(flaw)).ok()),
    }
}

pub(super) async fn check_backups(checker: &mut Checker<'_>, files: &BTreeMap<String, Stored>) -> Result<()> {
    let bar = progress_bar("Backups", files.values().map(|file| file.bytes).sum());
    bar.inc(checker.checked.bytes);
    for batch in Vec::from_iter(files.values().skip(checker.checked.files)).chunks(checker.batch()) {
        let whole = batch.iter().map(|&file| vec![Section::whole(file.clone())]).collect();
        checker.check(whole, |bytes| bar.inc(bytes)).await?;
        checker.checked.files += batch.len();
        if batch.len() == checker.batch() {
            checker.note().await?;
        }
    }
    bar.finish_and_clear();
    Ok(())
}

/// All rounds and folds from the time `since` on. It holds only a few at once.
async fn check_changes(checker: &mut Checker<'_>, backups: &Backups, since: Option<Timestamp>) -> Result<()> {
    let rounds = backups.rounds().await?;
    let first = rounds.start_for(since.unwrap_or_default()).await?;
    let (count, all) = rounds.since(first.max(checker.checked.round)).await?;
    let with_files = async |(is_fold, round): (bool, lg_types::Result<Round>)| match &round {
        Ok(sound) => (is_fold, own_files(&backups.archive, sound, is_fold).await, round),
        Err(_) => (is_fold, Ok(Vec::new()), round),
    };
    let mut all = all.map(with_files).buffered(ROUNDS_AT_ONCE).boxed_local();
    let mut reached = since.filter(|_| checker.checked.round <= first);
    let (bar, mut batch, mut flaws) = (progress_bar("Changes", count as u64), Vec::new(), Vec::new());
    while let Some((is_fold, files, round)) = all.next().await {
        let round = note(&mut flaws, round)?;
        let files = note(&mut flaws, files)?;
        if !is_fold {
            let before = std::mem::replace(&mut reached, round.as_ref().map(|own| own.until.at));
            let whole = match before.zip(round.as_ref()) {
                // A new chain is no flaw of the archive.
                Some((before, own)) if own.began > before => {
                    own.check_follows(own.began).and(rounds.check_none_follows(before).await)
                }
                Some((before, own)) => own.check_follows(before),
                None => Ok(()),
            };
            note(&mut flaws, whole)?;
        }
        checker.add_flaws(flaws.drain(..)).await;
        if let Some(round) = round.filter(|_| !is_fold && batch.len() >= checker.batch()) {
            checker.check(std::mem::take(&mut batch), |_| ()).await?;
            checker.checked.round = round.after.at;
            checker.note().await?;
        }
        batch.extend(files.into_iter().flatten());
        bar.inc(1);
    }
    bar.finish_and_clear();
    if let Some(end) = reached {
        note(&mut flaws, rounds.check_none_follows(end).await)?;
    }
    checker.add_flaws(flaws).await;
    checker.check(batch, |_| ()).await
}

/// The sections in each file that was written for this round or fold. A fold names other files too.
async fn own_files(archive: &Archive, round: &Round, is_fold: bool) -> lg_types::Result<Vec<Vec<Section>>> {
    let mut sections = Vec::from_iter(round.files.values().flatten().cloned());
    if is_fold {
        sections.retain(|own| {
            own.stored.path.contains(FOLDS) && start_of(&own.stored.path) == Some(round.after.at)
        });
    } else {
        sections = archive.without_lists(sections).try_collect().await?;
    }
    sections.sort_by(|own, other| own.stored.path.cmp(&other.stored.path));
    Ok(sections.chunk_by(|last, next| last.stored.path == next.stored.path).map(Vec::from).collect())
}

/// Prints each flaw, and fails if there is any. Returns how many backups and bytes it has checked.
pub async fn verify(location: &Location, only: Option<u32>, nodes: Option<&Nodes>) -> Result<(usize, u64)> {
    let backups = &Backups::open(location).await?;
    backups.newest()?;
    let numbers = only.map_or(backups.numbers.clone(), |only| vec![only]);
    let Needed { files, since, flaws } = Needed::by(backups, &numbers).await?;
    let mut checker = Checker::new(backups, "verify", nodes).await?;
    match flaws.is_empty() {
        true => checker.resume(&numbers).await?,
        false => checker.add_flaws(flaws).await,
    }
    check_backups(&mut checker, &files).await?;
    if only.is_none() {
        check_changes(&mut checker, backups, since).await?;
    }
    let (flaws, bytes) = checker.finish().await?;
    flaws.iter().for_each(|flaw| eprintln!("{flaw:#}"));
    ensure!(
        flaws.is_empty(),
        "{} files are missing or damaged. Take a new backup, which does without them",
        flaws.len()
    );
    Ok((numbers.len(), bytes))
}
