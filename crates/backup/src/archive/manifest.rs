//! The file that completes a backup. Backups are numbered from 1, and no number is ever free again.

use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use indicatif::HumanBytes;
use lg_archive::{Archive, Contents, LABEL, Label, Location, Rounds, Span, folder, unseal};
use lg_types::{SqlState, Timestamp};
use serde::{Deserialize, Serialize};

use crate::state_of;

const BACKUPS: &str = "backups";
/// Takes the place of a manifest.
pub(super) const PRUNED: &str = "pruned\n";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub number: u32,
    pub(super) archive: Label,
    /// The date just before its snapshot, in seconds since 1970.
    pub(super) began: i64,
    pub(super) contents: Contents,
    /// How many of its bytes the try that completed it had to copy.
    pub(super) copied: u64,
}

pub(super) fn path_of(number: u32) -> String {
    format!("{}.json", folder(BACKUPS, number))
}

/// An archive, and which backups it had when it was opened.
pub(super) struct Backups {
    pub archive: Archive,
    pub label: Label,
    /// Those that have not been pruned, oldest first. The manifest of one may be missing.
    pub numbers: Vec<u32>,
}

impl Backups {
    pub async fn open(location: &Location) -> Result<Backups> {
        let mut archive = Archive::open(location).await?;
        let label = archive
            .get(LABEL)
            .await?
            .with_context(|| format!("{location} is no archive: it lacks {LABEL}"))?;
        archive.landmark = Some(LABEL.into());
        let (label, mut found) = (unseal(LABEL, &label)?, std::collections::BTreeMap::new());
        for (path, size) in archive.list(BACKUPS).try_collect::<Vec<_>>().await? {
            let digits = path.strip_suffix(".json").and_then(|stem| stem.rsplit('/').next());
            let number =
                digits.and_then(|digits| digits.parse().ok()).filter(|&number| path_of(number) == path);
            found.extend(number.map(|number| (number, size == PRUNED.len() as u64)));
        }
        // One that is missing shows by the one after it.
        let mut numbers = Vec::from_iter(found.keys().flat_map(|&number| [number.saturating_sub(1), number]));
        numbers.dedup();
        let newest = numbers.last().copied();
        numbers.retain(|&number| number > 0 && (found.get(&number) != Some(&true) || Some(number) == newest));
        Ok(Backups { archive, label, numbers })
    }

    pub async fn rounds(&self) -> Result<Rounds<'_>> {
        Ok(Rounds::list(&self.archive, &self.label.id).await?)
    }

    /// The latest time that a restore can reach. A damaged file is passed over, so that it stops no backup.
    pub async fn reached(&self) -> Result<Timestamp> {
        let changes = self.rounds().await?.reached().await?;
        for &number in self.numbers.iter().rev() {
            match self.read(number).await {
                Ok(manifest) => return Ok(changes.max(manifest.contents.at)),
                Err(cause) if state_of(&cause) == Some(SqlState::IO_ERROR) => return Err(cause),
                Err(_) => {}
            }
        }
        Ok(changes)
    }

    pub fn newest(&self) -> Result<u32> {
        self.numbers
            .last()
            .copied()
            .with_context(|| format!("{} has no complete backup", self.archive.location))
    }

    pub async fn read(&self, number: u32) -> Result<Manifest> {
        let path = path_of(number);
        let manifest: Manifest = match self.archive.get(&path).await? {
            None => bail!("the archive has no backup {number}: it lacks the file {path}"),
            Some(bytes) if bytes == PRUNED => bail!("backup {number} has been pruned"),
            Some(bytes) => unseal(&path, &bytes)?,
        };
        ensure!(manifest.archive == self.label, "the file {path} is of another archive than {LABEL}");
        ensure!(manifest.number == number, "the archive's file {path} is that of backup {}", manifest.number);
        Ok(manifest)
    }
}

/// A line for each backup, and then for each unbroken span of changes. Both are oldest first.
pub async fn list(location: &Location) -> Result<Vec<Result<String>>> {
    let (backups, mut lines, mut bases) = (Backups::open(location).await?, Vec::new(), Vec::new());
    let rounds = backups.rounds().await?;
    for &number in &backups.numbers {
        let manifest = backups.read(number).await;
        if let Ok(Manifest { contents, .. }) = &manifest
            && rounds.have_undone(contents.at).await.is_ok_and(|is_undone| !is_undone)
        {
            bases.push((number, contents.at));
        }
        lines.push(manifest.map(|manifest| manifest.to_string()));
    }
    let mut spans = rounds.spans().await?.into_iter().peekable();
    while let Some(Span { after, until }) = spans.next() {
        let lost = rounds.check_none_follows(until.at).await.err().filter(|_| spans.peek().is_none());
        let moments = if spans.peek().is_some() || lost.is_some() { "earlier moments" } else { "any moment" };
        lines.push(Ok(match bases.iter().find(|(_, at)| (after..until.at).contains(at)) {
            Some((first, _)) => format!("{moments} from backup {first} to {until}"),
            None => format!("changes up to {until}, which follow no backup"),
        }));
        lines.extend(lost.map(|flaw| Err(flaw.into())));
    }
    lines.extend(rounds.last().await.err().map(|flaw| Err(flaw.into())));
    Ok(lines)
}

impl Manifest {
    pub fn title(&self) -> String {
        format!(
            "backup {} of {}",
            self.number,
            chrono::DateTime::from_timestamp(self.began, 0).unwrap_or_default()
        )
    }
}

impl fmt::Display for Manifest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Manifest { contents: Contents { tables, bytes, .. }, copied, .. } = self;
        let (title, bytes, copied) = (self.title(), HumanBytes(*bytes), HumanBytes(*copied));
        write!(f, "{title}: {tables} tables, {bytes}, {copied} copied")
    }
}
