//! Has files read and checked, here or on all nodes, and notes in the archive how far that has come.

use std::num::NonZeroU32;

use anyhow::Result;
use lg_archive::{Follow, Job, Section, folder, seal, unseal};
use lg_client::Url;
use lg_types::Timestamp;
use serde::{Deserialize, Serialize};

use super::backup::LANDMARKS;
use super::manifest::{Backups, path_of};
use crate::backup::{find_source, start_again};
use crate::reader::Tries;
use crate::source::Source;

const FILES_AT_ONCE: usize = 32;
const LEAST_BATCH: usize = 1024;
const BATCH_A_NODE: usize = 64;
/// In seconds. Files that were read longer ago may have been damaged since.
const GOES_ON_WITHIN: i64 = 24 * 3600;
/// A check that finds a flaw writes this file anew. Notes are named for its contents, so all earlier ones are void.
const LAST_FLAW: &str = "last-flaw";

/// A cluster whose nodes read the files, and how many MiB a second each may.
pub type Nodes = (Url, NonZeroU32);

/// All before this was sound.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Checked {
    /// In seconds since 1970.
    began: i64,
    /// Of the backups, in the order of their paths.
    pub files: usize,
    /// The start of a round.
    pub round: Timestamp,
    pub bytes: u64,
}

pub(super) struct Checker<'a> {
    backups: &'a Backups,
    nodes: Option<(Source, Job)>,
    folder: String,
    /// Pruning deletes it, if no check ends that does.
    note: Option<String>,
    is_noted: bool,
    pub checked: Checked,
    flaws: Vec<anyhow::Error>,
}

impl<'a> Checker<'a> {
    pub async fn new(backups: &'a Backups, name: &str, nodes: Option<&Nodes>) -> Result<Checker<'a>> {
        let (archive, newest) = (&backups.archive, backups.newest()?);
        let mut checker = Checker {
            backups,
            nodes: None,
            folder: folder(LANDMARKS, newest),
            note: None,
            is_noted: false,
            checked: Checked { began: chrono::Utc::now().timestamp(), ..Checked::default() },
            flaws: Vec::new(),
        };
        if let Some((url, mib_a_second)) = nodes {
            let job = super::job(name.into(), archive, path_of(newest), *mib_a_second);
            checker.nodes = Some((find_source(url).await?, job));
        }
        Ok(checker)
    }

    /// Goes on from where a check of the same backups was interrupted, and lets another go on from this one.
    /// That proves nothing of what was read before, so nothing may be deleted on the strength of it.
    pub async fn resume(&mut self, numbers: &[u32]) -> Result<()> {
        let (archive, folder) = (&self.backups.archive, &self.folder);
        let last_flaw = archive.get(&format!("{folder}/{LAST_FLAW}")).await?.unwrap_or_default();
        let path = format!("{folder}/verify-{:08x}", crc32fast::hash(&[seal(&numbers)?, last_flaw].concat()));
        let noted = archive.get(&path).await?;
        let earlier = noted.as_ref().and_then(|bytes| unseal::<Checked>(&path, bytes).ok());
        let is_recent = |own: &Checked| (0..GOES_ON_WITHIN).contains(&(self.checked.began - own.began));
        if let Some(earlier) = earlier.filter(is_recent) {
            let date = chrono::DateTime::from_timestamp(earlier.began, 0).unwrap_or_default();
            eprintln!("Going on with the check that began at {date}.");
            self.checked = earlier;
        }
        (self.note, self.is_noted) = (Some(path), noted.is_some());
        Ok(())
    }

    pub async fn add_flaws(&mut self, flaws: impl IntoIterator<Item = anyhow::Error>) {
        let was_sound = self.flaws.is_empty();
        self.flaws.extend(flaws);
        if was_sound && !self.flaws.is_empty() {
            let (path, now) = (format!("{}/{LAST_FLAW}", self.folder), chrono::Utc::now().to_rfc3339());
            let _read_only = self.backups.archive.write(path, now.into()).await;
        }
    }

    /// How many files keep all readers busy for a while.
    pub fn batch(&self) -> usize {
        LEAST_BATCH.max(self.nodes.as_ref().map_or(0, |(source, _)| BATCH_A_NODE * source.nodes()))
    }

    /// Each file is given by its sections. It tells of their bytes as they are read.
    pub async fn check(&mut self, files: Vec<Vec<Section>>, advance: impl Fn(u64) + Sync) -> Result<()> {
        let bytes = files.iter().flatten().map(|section| section.stored.bytes).sum();
        let flaws = match &mut self.nodes {
            None => self.backups.archive.flaws_in(&files, FILES_AT_ONCE, advance).await?,
            Some((source, job)) => {
                let (request, mut tries) = (Follow::Check { job: job.clone(), files }, Tries::default());
                let answer = loop {
                    match super::call(source, super::follow::CALL, &request).await {
                        Ok(answer) => break answer,
                        Err(error) => start_again(source, &mut tries, error).await?,
                    }
                };
                advance(bytes);
                serde_json::from_str(&answer)?
            }
        };
        self.checked.bytes += bytes;
        self.add_flaws(flaws.into_iter().map(anyhow::Error::msg)).await;
        Ok(())
    }

    /// Call between two batches.
    pub async fn note(&mut self) -> Result<()> {
        if let Some(path) = self.note.clone().filter(|_| self.flaws.is_empty()) {
            // An archive may be read-only.
            self.is_noted |= self.backups.archive.write(path, seal(&self.checked)?).await.is_ok();
        }
        Ok(())
    }

    /// Returns the flaws, and how many bytes were checked. The next check starts anew.
    pub async fn finish(self) -> Result<(Vec<anyhow::Error>, u64)> {
        if let Some(path) = self.note.filter(|_| self.is_noted) {
            self.backups.archive.delete(vec![path]).await?;
        }
        Ok((self.flaws, self.checked.bytes))
    }
}
