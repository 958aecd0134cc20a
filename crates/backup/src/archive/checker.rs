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
    /// Pruning deletes it, if no check ends that does.
    path: String,
    is_noted: bool,
    pub checked: Checked,
    pub flaws: Vec<anyhow::Error>,
}

impl<'a> Checker<'a> {
    /// Goes on from where the same `work` was interrupted, unless there are `flaws` already.
    pub async fn new(
        backups: &'a Backups,
        work: (&[u32], &str),
        nodes: Option<&Nodes>,
        flaws: Vec<anyhow::Error>,
    ) -> Result<Checker<'a>> {
        let (archive, newest, now) = (&backups.archive, backups.newest()?, chrono::Utc::now().timestamp());
        let path =
            format!("{}/{}-{:08x}", folder(LANDMARKS, newest), work.1, crc32fast::hash(&seal(&work.0)?));
        let noted = archive.get(&path).await?;
        let earlier = noted.as_ref().and_then(|bytes| unseal::<Checked>(&path, bytes).ok());
        let earlier =
            earlier.filter(|own| flaws.is_empty() && (0..GOES_ON_WITHIN).contains(&(now - own.began)));
        if let Some(date) = earlier.as_ref().and_then(|own| chrono::DateTime::from_timestamp(own.began, 0)) {
            eprintln!("Going on with the check that began at {date}.");
        }
        let checked = earlier.unwrap_or(Checked { began: now, ..Checked::default() });
        let mut checker = Checker { backups, nodes: None, path, is_noted: noted.is_some(), checked, flaws };
        if let Some((url, mib_a_second)) = nodes {
            let job = super::job(work.1.into(), archive, path_of(newest), *mib_a_second);
            checker.nodes = Some((find_source(url).await?, job));
        }
        Ok(checker)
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
        self.flaws.extend(flaws.into_iter().map(anyhow::Error::msg));
        Ok(())
    }

    /// Call between two batches.
    pub async fn note(&mut self) -> Result<()> {
        if self.flaws.is_empty() {
            // An archive may be read-only.
            self.is_noted |=
                self.backups.archive.write(self.path.clone(), seal(&self.checked)?).await.is_ok();
        }
        Ok(())
    }

    /// Returns the flaws, and how many bytes were checked. The next check starts anew.
    pub async fn finish(self) -> Result<(Vec<anyhow::Error>, u64)> {
        if self.is_noted {
            self.backups.archive.delete(vec![self.path]).await?;
        }
        Ok((self.flaws, self.checked.bytes))
    }
}
