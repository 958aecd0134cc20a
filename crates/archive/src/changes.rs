//! Copies changes: owners write them in each round, and any node sorts some for a restore.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lg_rows::load::Errand;
use lg_rows::{Position, RowNumber, Sorted, Storage, Target, Task, Unsorted, persist};
use lg_txn::Gateway;
use lg_types::{KeyRange, NodeId, Result, TableId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::layout::{CHANGES, Name, in_hour, stem};
use crate::sealed::seal_at;
use crate::sections::{Changes, FILE_BYTES, Packer, Section, plain_bytes_of};
use crate::workers::Workers;
use crate::{Cluster, Job, Round, Way};

const TABLETS_AT_ONCE: usize = 16;

/// Some keys of a storage, and the time after which their changes are wanted.
type Source = (TableId, KeyRange, Timestamp);

/// What the command asks of the cluster.
#[derive(Serialize, Deserialize)]
pub enum Follow {
    /// Has tablets keep their changes. Returns `last` if the archive can go on from it, or else the start of a new chain.
    Start {
        archive: String,
        retention: Duration,
        last: Option<Round>,
        /// As [`crate::Backup::reached`].
        reached: Timestamp,
    },
    /// Archives the next round, and returns it.
    Next { job: Job, last: Round },
    /// Fails if the changes go to another archive than the one that it names.
    Stop(Option<String>),
    /// Returns whether the cluster is followed, and an archive that has `reached` this time ends in its own past.
    HasPassed { archive: String, reached: Timestamp },
    /// Returns the flaws that the nodes find in these files, of which each is given by its sections.
    Check { job: Job, files: Vec<Vec<Section>> },
}

pub struct CopyChanges(Workers);

impl CopyChanges {
    pub async fn new(cluster: Cluster, job: Job) -> Result<CopyChanges> {
        Workers::new(cluster, job).await.map(CopyChanges)
    }

    /// For the round that starts at `round`.
    pub async fn copy(&self, round: Timestamp, sources: &[Source], until: Timestamp) -> Result<Changes> {
        let Workers { cluster: Cluster { gateway, control, .. }, archive, .. } = &self.0;
        let (map, mut by_owner) = (control.map(), BTreeMap::<Option<NodeId>, Vec<Source>>::new());
        for &(table, ref range, after) in sources {
            for range in gateway.by_tablet(table, range) {
                let owner = map.tablet_at(table, &range.start).map(|tablet| tablet.owner.node);
                by_owner.entry(owner).or_default().push((table, range, after));
            }
        }
        let folder = in_hour(CHANGES, round);
        let new_stem = &|| stem(&folder, round, gateway.host.random());
        let tasks = Vec::from_iter(by_owner.iter().map(|(&owner, sources)| async move {
            let task =
                || PutChanges { way: self.0.way.clone(), stem: new_stem(), sources: sources.clone(), until };
            persist(|| self.0.run(owner, task())).await.map(|(changes, _)| changes)
        }));
        let mut all = Changes::new();
        for (table, sections) in try_join_all(tasks).await?.into_iter().flatten() {
            all.entry(table).or_default().extend(sections);
        }
        let mut lists = Packer::new(archive, new_stem());
        for (table, sections) in all {
            lists.add_sections(table, sections).await?;
        }
        lists.finish().await
    }

    /// The end of a chain that another command, or an earlier try, may have taken past `last`.
    pub async fn catch_up(&self, mut last: Round) -> Result<Round> {
        loop {
            let (folder, name) = (last.next_folder(), Name::round(last.until.at));
            if !self.0.archive.has(&name.path(&folder)).await? {
                return Ok(last);
            }
            last = self.0.archive.round(&last.archive, &folder, name).await?;
        }
    }

    /// Returns the round that counts after `last`, which is another if a second command, or an earlier try, was first.
    pub async fn publish(&self, last: &Round, round: Round) -> Result<Round> {
        let (archive, folder, name) = (&self.0.archive, last.next_folder(), Name::round(round.after.at));
        let sealed = seal_at(round.version, &round)?;
        match archive.create(&name.path(&folder), sealed).await? {
            true => Ok(round),
            false => archive.round(&round.archive, &folder, name).await,
        }
    }
}

/// All of one owner's changes. They are not paced, or the archive would fall behind.
#[derive(Serialize, Deserialize)]
pub(crate) struct PutChanges {
    pub way: Way,
    stem: String,
    /// Those of one storage follow each other.
    sources: Vec<Source>,
    until: Timestamp,
}

impl Errand for PutChanges {
    const METHOD: u16 = 0x735;
    type Output = (Changes, u64);
}

impl PutChanges {
    pub async fn run(self, storage: Arc<Storage>, gateway: Arc<Gateway>) -> Result<(Changes, u64)> {
        let (storage, gateway) = (&storage, &gateway);
        let (archive, until) = (self.way.open().await?, self.until);
        let start = |(table, range, after): Source| async move {
            let mut reader = gateway.changes(storage, table, range, Position::after(after));
            reader.peek(until).await.map(drop).map(|()| (table, reader))
        };
        let mut readers = stream::iter(self.sources).map(start).buffered(TABLETS_AT_ONCE).boxed();
        let mut packer = Packer::new(&archive, self.stem);
        let (mut current, mut changes, mut bytes) = (TableId::CATALOG, Vec::new(), 0);
        while let Some((table, mut reader)) = readers.try_next().await? {
            while reader.peek(until).await?.is_some() {
                // The empty key only marks a change of definition, for feeds.
                let Some(change) = reader.pop().filter(|change| !change.position.key.is_empty()) else {
                    continue;
                };
                if table != current || bytes >= FILE_BYTES {
                    packer.add_changes(current, std::mem::take(&mut changes)).await?;
                    (current, bytes) = (table, 0);
                }
                bytes +=
                    plain_bytes_of(changes.push_mut((change.position.at, change.position.key, change.row)));
            }
        }
        packer.add_changes(current, changes).await?;
        Ok((packer.finish().await?, 0))
    }
}

/// Makes one run of some sections that follow each other.
#[derive(Serialize, Deserialize)]
pub(crate) struct SortChanges {
    pub way: Way,
    pub sections: Vec<Section>,
    pub until: Timestamp,
    pub target: Target,
}

impl Task for SortChanges {
    const METHOD: u16 = 0x736;
    type Output = (Sorted, u64);

    async fn run(self, storage: &Arc<Storage>) -> Result<(Sorted, u64)> {
        let mut rows = Unsorted::default();
        for (key, row) in self.way.open().await?.latest(&self.sections, self.until).await? {
            rows.push(key, row.as_ref(), RowNumber::NONE);
        }
        let bytes = self.sections.iter().map(|section| section.stored.bytes).sum();
        Ok((rows.write(storage, &self.target).await?, bytes))
    }
}
