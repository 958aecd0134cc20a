//! The layers of a key range at one snapshot, and two ways to compare such stacks.

use std::sync::Arc;

use futures::future::try_join_all;
use lg_mux::Lane;
use lg_segment::{Batch, Entry, Filter, Layer, Projection, ShardRef};
use lg_types::{HashSet, Key, KeyRange, Result};
use lg_value::Layout;
use serde::{Deserialize, Serialize};

use super::{Loaded, Task};
use crate::manifest::Source;
use crate::memtable::Recent;
use crate::pieces::pieces;
use crate::{ScanPart, Storage, merge};

/// About so many rows of a file are scanned in the time that one is looked up.
const ROWS_A_LOOKUP: usize = 64;

/// About one file's worth of each run.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stack {
    pub range: KeyRange,
    /// Oldest first.
    pub(crate) sources: Vec<Source>,
    pub(crate) recent: Option<(lg_types::NodeId, Recent)>,
}

impl Stack {
    /// All that lies in `range`, which is part of its own.
    pub(crate) fn within(&self, range: &KeyRange) -> Stack {
        let sources = self.sources.iter().filter(|source| source.file().overlaps(range)).cloned().collect();
        let recent =
            self.recent.clone().map(|(owner, recent)| (owner, Recent { range: range.clone(), ..recent }));
        Stack { range: range.clone(), sources, recent }
    }

    fn is_empty(&self) -> bool {
        self.sources.is_empty() && self.recent.is_none()
    }

    fn stored_rows(&self) -> u64 {
        self.sources.iter().map(|source| u64::from(source.file().rows)).sum()
    }

    pub fn files(&self) -> impl Iterator<Item = ShardRef> {
        self.sources.iter().map(Source::shard)
    }

    pub(super) async fn read<'a>(
        &'a self,
        storage: &Storage,
        layout: &'a Layout,
        columns: &'a [usize],
    ) -> Result<Vec<Layer<'a>>> {
        let wanted = Projection { layout, columns, keys: true, bounds: &[] };
        let scan = |Source { segment, position }: &'a Source| {
            storage.segments.scan(segment, *position, &self.range, wanted, Lane::Background)
        };
        let mut layers = try_join_all(Vec::from_iter(self.sources.iter().map(scan))).await?;
        if let Some((owner, recent)) = &self.recent {
            layers.push(Layer::of_entries(layout, columns, storage.recent(*owner, recent).await?.into()));
        }
        Ok(layers)
    }

    /// Its rows with their keys, in order. It blocks and computes, so call it in a [`Task`].
    pub async fn batches(&self, storage: &Storage, layout: &Layout, columns: &[usize]) -> Result<Vec<Batch>> {
        merge::ordered(&self.read(storage, layout, columns).await?, false).collect()
    }

    /// Deletions too. The rows have only `columns`, of which there is at least one.
    async fn entries(&self, storage: &Storage, layout: &Layout, columns: &[usize]) -> Result<Vec<Entry>> {
        let narrow = Layout {
            columns: columns.iter().map(|&at| layout.columns[at].clone()).collect(),
            ..layout.clone()
        };
        let mut entries = Vec::new();
        for batch in merge::ordered(&self.read(storage, layout, columns).await?, true) {
            let Batch { keys, deleted, columns } = batch?;
            let entry = |(nth, row)| (Key::from(keys.value(nth)), (!deleted.value(nth)).then_some(row));
            entries.extend(lg_columns::to_rows(&narrow, &columns)?.into_iter().enumerate().map(entry));
        }
        Ok(entries)
    }
}

/// Finds the keys that a load and its table both have, and perhaps a few that either lacks.
#[derive(Clone, Serialize, Deserialize)]
pub struct Clashes {
    /// The one with fewer rows is read, and its keys are sought in the other.
    stacks: [Stack; 2],
    layout: Arc<Layout>,
}

impl Clashes {
    /// The tasks that compare `loaded` with a part of its table, but for the files that it was `compared` with.
    pub fn plan(
        loaded: &Loaded,
        mut table: Stack,
        compared: &HashSet<ShardRef>,
        load: &super::Load,
    ) -> impl Iterator<Item = Clashes> + use<> {
        table.sources.retain(|source| !compared.contains(&source.shard()));
        let (own, layout) = (Vec::from_iter(loaded.run.sources_in(&table.range)), load.layout.clone());
        pieces(&own, &table.range, load.storage.file_bytes()).into_iter().filter_map(move |piece| {
            let stacks = [
                table.within(&piece.range),
                Stack { range: piece.range, sources: piece.sources, recent: None },
            ];
            (!stacks.iter().any(Stack::is_empty)).then(|| Clashes { stacks, layout: layout.clone() })
        })
    }
}

impl Task for Clashes {
    const METHOD: u16 = 0x321;
    type Output = Vec<Key>;

    async fn run(mut self, storage: &Arc<Storage>) -> Result<Vec<Key>> {
        self.stacks.sort_by_key(Stack::stored_rows);
        let ([few, mut many], layout) = (self.stacks, &*self.layout);
        let batches = few.batches(storage, layout, &[]).await?;
        let keys = Vec::from_iter(batches.iter().flat_map(|batch| batch.keys.iter().flatten()));
        let reaching = |source: &Source| {
            let keys = &keys[keys.partition_point(|key| *key < &source.file().first[..])..];
            &keys[..keys.partition_point(|key| *key <= &source.file().last[..])]
        };
        many.sources.retain(|source| !reaching(source).is_empty());
        let is_large =
            |source: &mut Source| reaching(source).len() * ROWS_A_LOOKUP < source.file().rows as usize;
        let mut found = Vec::new();
        for source in Vec::from_iter(many.sources.extract_if(.., is_large)) {
            let filter = storage.segments.filter(&source.segment, source.position).await?;
            let passing = reaching(&source).iter().filter(|key| filter.may_contain(Filter::hash(key)));
            found.extend(passing.map(|&key| Key::from(key)));
        }
        let mut sought = keys.iter().peekable();
        for batch in many.batches(storage, layout, &[]).await? {
            for key in batch.keys.iter().flatten() {
                while sought.next_if(|own| **own < key).is_some() {}
                found.extend(sought.next_if(|own| **own == key).map(|&key| Key::from(key)));
            }
        }
        found.sort();
        found.dedup();
        Ok(found)
    }
}

/// Finds the keys whose rows may differ between two snapshots, in some columns. It needs no history, unlike
/// [`crate::Rows::changed_since`].
#[derive(Serialize, Deserialize)]
pub struct Differences {
    stacks: [Stack; 2],
    layout: Arc<Layout>,
    columns: Vec<usize>,
}

impl Differences {
    /// From two plans for one range.
    pub fn plan(plans: [Vec<ScanPart>; 2], layout: &Arc<Layout>, columns: &[usize]) -> Vec<Differences> {
        let [old, new] = plans.map(|parts| Vec::from_iter(parts.into_iter().map(ScanPart::into_stack)));
        let mut tasks = Vec::new();
        for new in &new {
            let first = old.partition_point(|old| !old.range.ends_after(&new.range.start));
            for (old, range) in
                old[first..].iter().map_while(|old| Some((old, old.range.intersect(&new.range)?)))
            {
                let stacks = [old.within(&range), new.within(&range)];
                let task = Differences { stacks, layout: layout.clone(), columns: columns.to_vec() };
                tasks.extend((!task.upper_layers().iter().all(Stack::is_empty)).then_some(task));
            }
        }
        tasks
    }

    /// Without the oldest files, as far as both have the same. A key that only those have has not changed.
    fn upper_layers(&self) -> [Stack; 2] {
        let [old, new] = &self.stacks;
        let shared = old.files().zip(new.files()).take_while(|(old, new)| old == new).count();
        [old, new].map(|stack| Stack { sources: stack.sources[shared..].to_vec(), ..stack.clone() })
    }

    async fn between(&self, [old, new]: &[Stack; 2], storage: &Storage) -> Result<Vec<Key>> {
        let mut all = old.entries(storage, &self.layout, &self.columns).await?;
        all.extend(new.entries(storage, &self.layout, &self.columns).await?);
        all.sort_by(|a, b| a.0.cmp(&b.0));
        let differ = |versions: &&[Entry]| !matches!(versions, [old, new] if old.1 == new.1);
        Ok(all.chunk_by(|a, b| a.0 == b.0).filter(differ).map(|versions| versions[0].0.clone()).collect())
    }
}

impl Task for Differences {
    const METHOD: u16 = 0x322;
    type Output = Vec<Key>;

    async fn run(self, storage: &Arc<Storage>) -> Result<Vec<Key>> {
        let written = self.between(&self.upper_layers(), storage).await?;
        // Most may have changed only in other columns, which is then cheaper to find out here than by lookups.
        match (written.len() * ROWS_A_LOOKUP) as u64 > self.stacks[0].stored_rows() {
            true => self.between(&self.stacks, storage).await,
            false => Ok(written),
        }
    }
}
