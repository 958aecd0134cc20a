//! Reads and checks every file of an archive. It needs no cluster.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use lg_archive::{Location, Piece, Rounds, Stored};
use lg_types::{SqlState, Timestamp};

use super::manifest::Backups;
use crate::progress_bar;

const FILES_AT_ONCE: usize = 16;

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

    async fn add_changes(&mut self, rounds: Rounds<'_>) {
        let (mut reached, mut rounds) = (self.since, rounds.since(self.since.unwrap_or_default()));
        while let Some(round) = rounds.next().await {
            let before = reached.take();
            let Some(round) = self.note(round) else { continue };
            // A new chain is no flaw of the archive.
            self.note(before.map_or(Ok(()), |before| round.check_follows(before.max(round.began))));
            self.add(round.files.values().flatten().map(|file| &file.stored));
            reached = Some(round.until.at);
        }
    }

    /// Notes each file that is not sound. Returns how many bytes they all have.
    pub async fn read_all(&mut self, backups: &Backups) -> Result<u64> {
        let bytes = self.files.values().map(|file| file.bytes).sum();
        let bar = progress_bar("Checking", bytes);
        let check = async |file: &Stored| backups.archive.read(file).await.map(|_| bar.inc(file.bytes));
        let mut checks = stream::iter(self.files.values()).map(check).buffer_unordered(FILES_AT_ONCE);
        while let Some(outcome) = checks.next().await {
            match outcome {
                Err(flaw) if flaw.state == SqlState::DATA_CORRUPTED => self.flaws.push(flaw.into()),
                outcome => outcome?,
            }
        }
        bar.finish_and_clear();
        Ok(bytes)
    }

    fn add<'a>(&mut self, files: impl IntoIterator<Item = &'a Stored>) {
        self.files.extend(files.into_iter().map(|file| (file.path.clone(), file.clone())));
    }

    fn note<T>(&mut self, outcome: Result<T, impl Into<anyhow::Error>>) -> Option<T> {
        outcome.map_err(|flaw| self.flaws.push(flaw.into())).ok()
    }
}

/// Prints each flaw, and fails if there is any. Returns how many backups and bytes it has checked.
pub async fn verify(location: &Location, only: Option<u32>) -> Result<(usize, u64)> {
    let backups = &Backups::open(location).await?;
    backups.newest()?;
    let numbers = only.map_or(backups.numbers.clone(), |only| vec![only]);
    let mut needed = Needed::by(backups, &numbers).await;
    if only.is_none() {
        needed.add_changes(backups.rounds().await?).await;
    }
    let bytes = needed.read_all(backups).await?;
    let flaws = needed.flaws;
    flaws.iter().for_each(|flaw| eprintln!("{flaw:#}"));
    ensure!(
        flaws.is_empty(),
        "{} files are missing or damaged. Take a new backup, which does without them",
        flaws.len()
    );
    Ok((numbers.len(), bytes))
}
