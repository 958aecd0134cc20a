//! Reads files only to learn whether they are sound. Any node can do that for a command.

use std::sync::Arc;

use futures::{StreamExt, stream};
use lg_rows::{Storage, Task, persist};
use lg_types::{Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::workers::Workers;
use crate::{Archive, Cluster, Job, Section, Way};

const FILES_A_TASK: usize = 8;

impl Archive {
    /// Each file is given by its sections. It tells of their bytes as they are read.
    pub async fn flaws_in(
        &self,
        files: &[Vec<Section>],
        at_once: usize,
        advance: impl Fn(u64) + Sync,
    ) -> Result<Vec<String>> {
        let reads = Vec::from_iter(files.iter().map(|sections| self.read_sections(sections)));
        let (mut reads, mut flaws) = (stream::iter(reads).buffer_unordered(at_once), Vec::new());
        while let Some(outcome) = reads.next().await {
            match outcome {
                Err(flaw) if flaw.state == SqlState::DATA_CORRUPTED => flaws.push(flaw.to_string()),
                outcome => advance(outcome?.iter().map(|body| body.len() as u64).sum()),
            }
        }
        Ok(flaws)
    }
}

/// [`Archive::flaws_in`], shared among all nodes.
pub async fn check_on_nodes(cluster: Cluster, job: Job, files: &[Vec<Section>]) -> Result<Vec<String>> {
    let workers = &Workers::new(cluster, job).await?;
    let tasks = Vec::from_iter(files.chunks(FILES_A_TASK).map(|files| {
        persist(move || workers.run(None, CheckFiles { way: workers.way.clone(), files: files.into() }))
    }));
    let (mut tasks, mut flaws) = (stream::iter(tasks).buffer_unordered(workers.count()), Vec::new());
    while let Some(outcome) = tasks.next().await {
        flaws.extend(outcome?.0);
    }
    Ok(flaws)
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CheckFiles {
    pub way: Way,
    files: Vec<Vec<Section>>,
}

impl Task for CheckFiles {
    const METHOD: u16 = 0x737;
    type Output = (Vec<String>, u64);

    async fn run(self, _: &Arc<Storage>) -> Result<Self::Output> {
        let flaws = self.way.open().await?.flaws_in(&self.files, FILES_A_TASK, |_| ()).await?;
        Ok((flaws, self.files.iter().flatten().map(|section| section.stored.bytes).sum()))
    }
}
