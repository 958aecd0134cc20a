//! Reads and checks every file of an archive. It needs no cluster.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lg_archive::{Archive, Location, Piece, Round, Section, Stored, start_of};
use lg_types::{SqlState, Timestamp};

use super::manifest::Backups;
use crate::progress_bar;

const FILES_AT_ONCE: usize = 32;
const FILES_A_BATCH: usize = 8192;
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
    pub async fn by(backups: &Backups, numbers: &[u32]) -> Needed {
        let mut needed = Needed::default();
        for &number in numbers {
            let Some(manifest) = needed.note(backups.read(number).await) else { continue };
            let (contents, archive) = (manifest.contents, &backups.archive);
            needed.since.get_or_insert(contents.at);
            needed.add([&contents.catalog]);
            let mut lists = stream::iter(contents.lists.values().flatten()).zip(contents.pieces(archive));
            while let Some((list, pieces)) = lists.next().await {
                if let Some(pieces) = needed.note(pieces) {
                    needed.add(pieces.iter().flat_map(Piece::files).chain([list]));
                }
            }
        }
        needed
    }

    /// Notes each file that is not sound. Returns how many bytes they all have.
    pub async fn read_all(&mut self, backups: &Backups) -> Result<u64> {
        let bytes = self.files.values().map(|file| file.bytes).sum();
        let bar = progress_bar("Backups", bytes);
        for batch in Vec::from_iter(self.files.values()).chunks(FILES_A_BATCH) {
            let files = Vec::from_iter(batch.iter().map(|&file| vec![Section::whole(file.clone())]));
            self.flaws.extend(check(&backups.archive, &files, |bytes| bar.inc(bytes)).await?);
        }
        bar.finish_and_clear();
        Ok(bytes)
    }

    /// The same for all rounds and folds since the first backup, of which it holds only a few at a time.
    async fn read_changes(&mut self, backups @ Backups { archive, .. }: &Backups) -> Result<u64> {
        let (rounds, mut reached) = (backups.rounds().await?, self.since);
        let (count, all) = rounds.since(rounds.start_for(reached.unwrap_or_default()).await?).await?;
        let with_files = async |(is_fold, round): (bool, lg_types::Result<Round>)| {
            let files = if let Ok(round) = &round {
                own_files(archive, round, is_fold).await
            } else {
                Ok(Vec::new())
            };
            (is_fold, round, files)
        };
        let (mut all, bar) = (
            all.map(with_files).buffered(ROUNDS_AT_ONCE).boxed_local(),
            progress_bar("Changes", count as u64),
        );
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while let Some((is_fold, round, files)) = all.next().await {
            let round = self.note_damage(round)?;
            if !is_fold
                && let Some((before, round)) =
                    std::mem::replace(&mut reached, round.as_ref().map(|own| own.until.at)).zip(round)
            {
                // A new chain is no flaw of the archive.
                self.note(round.check_follows(before.max(round.began)));
            }
            batch.extend(self.note_damage(files)?.into_iter().flatten());
            bar.inc(1);
            if batch.len() >= FILES_A_BATCH || bar.position() == count as u64 {
                self.flaws.extend(check(archive, &std::mem::take(&mut batch), |more| bytes += more).await?);
            }
        }
        bar.finish_and_clear();
        Ok(bytes)
    }

    /// Any other failure says nothing of the file, and so ends the work.
    fn note_damage<T>(&mut self, outcome: lg_types::Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(cause) if cause.state == SqlState::IO_ERROR => Err(cause.into()),
            outcome => Ok(self.note(outcome)),
        }
    }

    fn add<'a>(&mut self, files: impl IntoIterator<Item = &'a Stored>) {
        self.files.extend(files.into_iter().map(|file| (file.path.clone(), file.clone())));
    }

    fn note<T>(&mut self, outcome: Result<T, impl Into<anyhow::Error>>) -> Option<T> {
        outcome.map_err(|flaw| self.flaws.push(flaw.into())).ok()
    }
}

/// The sections in each file that was written for this round or fold. A fold names other files too.
async fn own_files(archive: &Archive, round: &Round, is_fold: bool) -> lg_types::Result<Vec<Vec<Section>>> {
    let mut sections = Vec::from_iter(round.files.values().flatten().cloned());
    if is_fold {
        sections.retain(|own| {
            own.stored.path.contains(lg_archive::FOLDS) && start_of(&own.stored.path) == Some(round.after.at)
        });
    } else {
        sections = archive.without_lists(sections).try_collect().await?;
    }
    sections.sort_by(|own, other| own.stored.path.cmp(&other.stored.path));
    Ok(sections.chunk_by(|last, next| last.stored.path == next.stored.path).map(Vec::from).collect())
}

/// Returns the flaws in these files, and tells of the bytes as they are read.
async fn check(
    archive: &Archive,
    files: &[Vec<Section>],
    mut advance: impl FnMut(u64),
) -> Result<Vec<anyhow::Error>> {
    let read = async |file: &Vec<Section>| {
        archive.read_sections(file).await.map(|_| file.iter().map(|own| own.stored.bytes).sum())
    };
    let (mut reads, mut flaws) = (stream::iter(files).map(read).buffer_unordered(FILES_AT_ONCE), Vec::new());
    while let Some(outcome) = reads.next().await {
        match outcome {
            Err(flaw) if flaw.state == SqlState::DATA_CORRUPTED => flaws.push(flaw.into()),
            outcome => advance(outcome?),
        }
    }
    Ok(flaws)
}

/// Prints each flaw, and fails if there is any. Returns how many backups and bytes it has checked.
pub async fn verify(location: &Location, only: Option<u32>) -> Result<(usize, u64)> {
    let backups = &Backups::open(location).await?;
    backups.newest()?;
    let numbers = only.map_or(backups.numbers.clone(), |only| vec![only]);
    let mut needed = Needed::by(backups, &numbers).await;
    let mut bytes = needed.read_all(backups).await?;
    if only.is_none() {
        bytes += needed.read_changes(backups).await?;
    }
    let flaws = needed.flaws;
    flaws.iter().for_each(|flaw| eprintln!("{flaw:#}"));
    ensure!(
        flaws.is_empty(),
        "{} files are missing or damaged. Take a new backup, which does without them",
        flaws.len()
    );
    Ok((numbers.len(), bytes))
}
