//! The record of archived changes: a chain of *rounds*, each with all commits of a few seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use lg_types::release::Version;
use lg_types::{Error, Result, TableId, Timestamp, error};
use serde::{Deserialize, Serialize};

use crate::Rounds;
use crate::archive::unless_damaged;
use crate::layout::{FOLDS, Name, Period, ROUNDS, in_hour};
use crate::sections::Changes;

pub(crate) const ROUNDS_AT_ONCE: usize = 32;

/// The cluster's time is not the date, so the archive keeps pairs of both.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Mark {
    pub at: Timestamp,
    /// In microseconds since 1970.
    pub date: i64,
    /// Names the cluster's last cold start. 0.6.0 did not note it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub era: Option<u64>,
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

impl Round {
    /// So a round may take twice as long again before 10 s of commits are missing.
    pub const PERIOD: Duration = Duration::from_secs(3);

    /// From this version on, a node writes one file for all storages, and there are hours and folds.
    pub const SECTIONS_SINCE: Version = 6;

    /// Where the next round lies. That follows from this one alone, so all who try to write it meet at one name.
    /// Earlier releases look only outside the hours. They find a chain's first new round there, and refuse its format.
    pub(crate) fn next_folder(&self) -> String {
        let is_outside = self.version < Round::SECTIONS_SINCE || self.until.at == self.began;
        if is_outside { ROUNDS.into() } else { in_hour(ROUNDS, self.until.at) }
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
            let next = Name::round(self.after.at).path(ROUNDS);
            Err(error!(DATA_CORRUPTED, "the archive lacks the file before {next}"))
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

impl Rounds<'_> {
    /// `None` if it is damaged.
    pub(crate) async fn read_sound(&self, start: Timestamp) -> Result<Option<Round>> {
        unless_damaged(self.read(start).await)
    }

    /// For work that a damaged one must not stop.
    pub async fn last_if_sound(&self) -> Result<Option<Round>> {
        unless_damaged(self.last().await).map(Option::flatten)
    }

    pub async fn last(&self) -> Result<Option<Round>> {
        let Some(last) = self.last_by(Timestamp::MAX).await? else { return Ok(None) };
        self.read(last).await.map(Some)
    }

    /// The end of the last chain that began by `at`.
    pub async fn end_of_chain(&self, at: Timestamp) -> Result<Option<Mark>> {
        let mut before = Timestamp::MAX;
        while let Some(last) = self.last_before(before).await? {
            match self.read(last).await? {
                Round { began, until, .. } if began <= at => return Ok(Some(until)),
                Round { began, .. } => before = began.min(last),
            }
        }
        Ok(None)
    }

    /// Fails if a fold shows that the chain which seems to `end` there has lost its last rounds.
    pub async fn check_none_follows(&self, end: Timestamp) -> Result<()> {
        let (last, next) = (self.last_before(end).await?.unwrap_or_default(), self.first_from(end).await?);
        let hours = self.hours().range(Period::Hour.around(last).start..=next.unwrap_or(Timestamp::MAX));
        for folder in Vec::from_iter(hours.map(|&hour| in_hour(FOLDS, hour)).chain([FOLDS.into()])) {
            // A period is folded only once a later round exists.
            let shows_more = |fold: &&Name| match next {
                Some(next) => fold.until > Some(end) && fold.after < next,
                None => fold.until >= Some(end),
            };
            // `follow` may have gone on since the rounds were listed.
            if let Some(fold) = self.names(&folder).await?.iter().find(shows_more)
                && self.listed_again().await?.first_from(end).await? == next
            {
                let (missing, fold) = (Name::round(end).path(ROUNDS), fold.path(&folder));
                return Err(error!(
                    DATA_CORRUPTED,
                    "the archive lacks {missing}, which {fold} shows to have existed"
                ));
            }
        }
        Ok(())
    }

    /// Oldest first. It reads every round.
    pub async fn spans(&self) -> Result<Vec<Span>> {
        let reads = self.all(ROUNDS).await?.into_iter().map(|(name, _)| self.read_sound(name.after));
        let (mut rounds, mut spans) = (stream::iter(reads).buffered(ROUNDS_AT_ONCE), Vec::<Span>::new());
        while let Some(round) = rounds.try_next().await? {
            let Some(Round { began, after, until, .. }) = round else { continue };
            match spans.last_mut().filter(|last| last.after >= began && last.until.at >= after.at) {
                Some(last) => last.until = until,
                None => spans.push(Span { after: after.at, until }),
            }
        }
        Ok(spans)
    }

    /// Where the last span begins. To spare reading every round, it looks for missing ones only where a period is
    /// unaccounted for.
    pub async fn start_of_last_span(&self) -> Result<Option<Timestamp>> {
        let starts = Vec::from_iter(self.all(ROUNDS).await?.iter().map(|(name, _)| name.after));
        for mut first in (0..starts.len()).rev() {
            let Some(Round { began, .. }) = self.read_sound(starts[first]).await? else { continue };
            while first > 0
                && starts[first - 1] >= began
                && (starts[first].since(starts[first - 1]) < Round::PERIOD * 3 / 2
                    || self
                        .read_sound(starts[first - 1])
                        .await?
                        .is_some_and(|own| own.until.at >= starts[first]))
            {
                first -= 1;
            }
            return Ok(Some(starts[first]));
        }
        Ok(None)
    }

    /// The end of the last, or its start if it is damaged.
    pub async fn reached(&self) -> Result<Timestamp> {
        let start = self.start_for(Timestamp::MAX).await?;
        Ok(self.last_if_sound().await?.map_or(start, |last| last.until.at))
    }

    /// Rounds that start before this have nothing after `at`.
    pub async fn start_for(&self, at: Timestamp) -> Result<Timestamp> {
        match self.last_by(at).await? {
            Some(start) => Ok(start),
            None => Ok(self.first_from(at).await?.unwrap_or_default()),
        }
    }

    /// Whether the changes after a backup are of another history, since the cluster was put back on disks from before it.
    pub async fn have_undone(&self, backup: Timestamp) -> Result<bool> {
        let Some(start) = self.last_by(backup).await? else { return Ok(false) };
        let Round { after, until, noted, .. } = self.read(start).await?;
        Ok((after.at..until.at).contains(&backup) && !noted.contains(&backup))
    }

    /// How many rounds and folds start at `first` or later, and each of those in order, with whether it is a fold.
    pub async fn since(
        &self,
        first: Timestamp,
    ) -> Result<(usize, impl Stream<Item = (bool, Result<Round>)>)> {
        let mut all = [self.all(ROUNDS).await?, self.all(FOLDS).await?].concat();
        all.retain(|(name, _)| name.after >= first);
        all.sort();
        let count = all.len();
        let reads = stream::iter(all).map(move |(name, folder)| async move {
            (name.until.is_some(), self.read_in(&folder, name).await)
        });
        Ok((count, reads.buffered(ROUNDS_AT_ONCE)))
    }

    /// Each key's last change between two times, among others, of the storages that are `wanted`. Also returns the
    /// highest version that any changes have.
    pub(crate) async fn changes(
        &self,
        [after, until]: [Timestamp; 2],
        folds: &[Period],
        wanted: impl Fn(TableId) -> bool,
    ) -> Result<(Changes, Version)> {
        let steps = self.steps(self.start_for(after).await?, until, folds);
        let reads = steps.map_ok(|(folder, name)| async move { self.read_in(&folder, name).await });
        let mut rounds = reads.try_buffered(ROUNDS_AT_ONCE).boxed();
        let (mut all, mut version, mut reached) = (Changes::new(), 0, after);
        while reached < until {
            let Some(round) = rounds.try_next().await? else { return Err(self.not_reached().await) };
            if round.until.at > reached {
                round.check_follows(reached)?;
                (reached, version) = (round.until.at, round.version.max(version));
                for (id, sections) in round.files.into_iter().filter(|(id, _)| wanted(*id)) {
                    all.entry(id).or_default().extend(sections);
                }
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
