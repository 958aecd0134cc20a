//! The record of archived changes: a chain of *rounds*, each with all commits of a few seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use lg_types::release::Version;
use lg_types::{Error, Result, SqlState, TableId, Timestamp, error};
use serde::{Deserialize, Serialize};

use crate::{Archive, Stored};

pub const ROUNDS: &str = "rounds";
pub const CHANGES: &str = "changes";
const ROUNDS_AT_ONCE: usize = 32;

/// The cluster's time is not the date, so the archive keeps pairs of both.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Mark {
    pub at: Timestamp,
    /// In microseconds since 1970.
    pub date: i64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Round {
    /// The archive's id.
    pub archive: String,
    /// The cluster's active version.
    pub version: Version,
    /// Where its chain starts. Changes before that may be lost.
    pub began: Timestamp,
    pub after: Mark,
    pub until: Mark,
    /// Times that the cluster has given to the archive, among them those of all its backups during this round.
    pub noted: BTreeSet<Timestamp>,
    /// What each entry of the catalog has at its end, by the name of the entry's row.
    pub storage: BTreeMap<String, Vec<TableId>>,
    pub files: Changes,
}

/// For each storage. Of two files that have the same key, the one with the earlier changes comes first.
pub type Changes = BTreeMap<TableId, Vec<ChangeFile>>;

#[derive(Clone, Serialize, Deserialize)]
pub struct ChangeFile {
    pub stored: Stored,
    pub(crate) plain_bytes: usize,
}

impl Round {
    /// So a round may take twice as long again before 10 s of commits are missing.
    pub const PERIOD: Duration = Duration::from_secs(3);

    pub fn path(after: Timestamp) -> String {
        format!("{ROUNDS}/{:016x}.json", after.0)
    }

    /// That of the round which a file in [`ROUNDS`] or [`CHANGES`] belongs to.
    pub fn start_of(path: &str) -> Option<Timestamp> {
        u64::from_str_radix(path.split_once('/')?.1.get(..16)?, 16).ok().map(Timestamp)
    }

    /// Fails unless it has all that follows the time that was `reached`.
    pub fn check_follows(&self, reached: Timestamp) -> Result<()> {
        if self.began > reached {
            Err(error!(
                SNAPSHOT_TOO_OLD,
                "some changes before {} were never archived: restore an earlier moment, or one after a later backup",
                self.after
            ))
        } else if self.after.at > reached {
            Err(error!(DATA_CORRUPTED, "the archive lacks the file before {}", Round::path(self.after.at)))
        } else {
            Ok(())
        }
    }
}

/// Rounds that follow each other with nothing missing.
pub struct Span {
    pub after: Timestamp,
    pub until: Mark,
}

/// Those that an archive had when it was listed.
pub struct Rounds<'a> {
    pub(crate) archive: &'a Archive,
    id: &'a str,
    pub(crate) starts: Vec<Timestamp>,
}

impl<'a> Rounds<'a> {
    pub async fn list(archive: &'a Archive, id: &'a str) -> Result<Rounds<'a>> {
        let (mut files, mut starts) = (archive.list(ROUNDS), Vec::new());
        while let Some((path, _)) = files.try_next().await? {
            starts.extend(Round::start_of(&path).filter(|&start| Round::path(start) == path));
        }
        starts.sort();
        Ok(Rounds { archive, id, starts })
    }

    pub(crate) async fn read(&self, nth: usize) -> Result<Round> {
        self.archive.round(self.id, self.starts[nth]).await
    }

    /// `None` if it is damaged.
    pub(crate) async fn read_sound(&self, nth: usize) -> Result<Option<Round>> {
        match self.read(nth).await {
            Err(flaw) if flaw.state == SqlState::DATA_CORRUPTED => Ok(None),
            round => round.map(Some),
        }
    }

    /// For work that a damaged one must not stop.
    pub async fn last_if_sound(&self) -> Result<Option<Round>> {
        let Some(last) = self.starts.len().checked_sub(1) else { return Ok(None) };
        self.read_sound(last).await
    }

    pub async fn last(&self) -> Result<Option<Round>> {
        let Some(last) = self.starts.len().checked_sub(1) else { return Ok(None) };
        self.read(last).await.map(Some)
    }

    fn count_before(&self, at: Timestamp) -> usize {
        self.starts.partition_point(|&start| start < at)
    }

    /// The end of the last chain that began by `at`.
    pub async fn end_of_chain(&self, at: Timestamp) -> Result<Option<Mark>> {
        let mut count = self.starts.len();
        while let Some(last) = count.checked_sub(1) {
            match self.read(last).await? {
                Round { began, until, .. } if began <= at => return Ok(Some(until)),
                Round { began, .. } => count = self.count_before(began).min(last),
            }
        }
        Ok(None)
    }

    /// Oldest first. To spare reading every round, it looks for missing ones only where a period is unaccounted for.
    pub async fn spans(&self) -> Result<Vec<Span>> {
        let (mut spans, mut count) = (Vec::new(), self.starts.len());
        while let Some(mut first) = count.checked_sub(1) {
            count = first;
            let Some(Round { began, until, .. }) = self.read_sound(first).await? else { continue };
            while first > self.count_before(began)
                && (self.starts[first].since(self.starts[first - 1]) < Round::PERIOD * 3 / 2
                    || self
                        .read_sound(first - 1)
                        .await?
                        .is_some_and(|own| own.until.at >= self.starts[first]))
            {
                first -= 1;
            }
            spans.insert(0, Span { after: self.starts[first], until });
            count = first;
        }
        Ok(spans)
    }

    /// The end of the last, or its start if it is damaged.
    pub async fn reached(&self) -> Result<Timestamp> {
        Ok(self.last_if_sound().await?.map_or(self.start_for(Timestamp::MAX), |last| last.until.at))
    }

    fn first_needed(&self, at: Timestamp) -> usize {
        self.starts.partition_point(|&start| start <= at).saturating_sub(1)
    }

    /// Rounds that start before this have nothing after `at`.
    pub fn start_for(&self, at: Timestamp) -> Timestamp {
        self.starts.get(self.first_needed(at)).copied().unwrap_or_default()
    }

    /// Whether the changes after a backup are of another history, since the cluster was put back on disks from before it.
    pub async fn have_undone(&self, backup: Timestamp) -> Result<bool> {
        if self.starts.is_empty() {
            return Ok(false);
        }
        let Round { after, until, noted, .. } = self.read(self.first_needed(backup)).await?;
        Ok((after.at..until.at).contains(&backup) && !noted.contains(&backup))
    }

    /// From the last that starts by `at`.
    pub fn since(&self, at: Timestamp) -> impl Stream<Item = Result<Round>> + Send {
        stream::iter(self.first_needed(at)..self.starts.len())
            .map(|nth| self.read(nth))
            .buffered(ROUNDS_AT_ONCE)
    }

    /// Every change between two times, and some on either side. Also returns the highest version that they have.
    pub(crate) async fn changes(&self, after: Timestamp, until: Timestamp) -> Result<(Changes, Version)> {
        let (mut all, mut version, mut reached, mut rounds) = (Changes::new(), 0, after, self.since(after));
        while reached < until {
            let Some(round) = rounds.try_next().await? else { return Err(self.not_reached().await) };
            if round.until.at > reached {
                round.check_follows(reached)?;
                (reached, version) = (round.until.at, round.version.max(version));
                round.files.into_iter().for_each(|(id, files)| all.entry(id).or_default().extend(files));
            }
        }
        Ok((all, version))
    }

    pub(crate) async fn not_reached(&self) -> Error {
        match self.last().await {
            Ok(Some(last)) => {
                error!(INVALID_PARAMETER_VALUE, "the archive has changes only up to {}", last.until)
            }
            Ok(None) => error!(
                INVALID_PARAMETER_VALUE,
                "the archive has only backups: changes need `leasegrid archive follow`"
            ),
            Err(flaw) => flaw,
        }
    }
}

impl Archive {
    pub(crate) async fn round(&self, id: &str, after: Timestamp) -> Result<Round> {
        let path = Round::path(after);
        let round: Round = crate::unseal(&path, &self.get(&path).await?.unwrap_or_default())?;
        if round.archive != id || round.after.at != after {
            return Err(error!(DATA_CORRUPTED, "the archive's file {path} belongs elsewhere"));
        }
        Ok(round)
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} (clock {})",
            chrono::DateTime::from_timestamp_micros(self.date).unwrap_or_default(),
            self.at
        )
    }
}
