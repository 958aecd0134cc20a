//! A *fold* stands for the rounds of a minute or an hour, so that a restore which passes them all need not read them.
//!
//! It has the last change of each key of a storage that changed little, and names the rounds' sections of the others.
//! The rounds stay, for the moments among them. So a fold may be missing, and any number of commands may write one.

use std::collections::BTreeMap;

use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use lg_types::{Key, Result, TableId, Timestamp};
use lg_value::Row;

use crate::archive::unless_damaged;
use crate::layout::{Name, Period, stem};
use crate::rounds::ROUNDS_AT_ONCE;
use crate::sealed::seal_at;
use crate::sections::{Change, Changes, FILES_AT_ONCE, Packer, Section, plain_bytes_in};
use crate::{Round, Rounds};

/// A fold merges this much of one storage at most, since it stores those changes once more.
const MERGED_OF_ONE: usize = 4 << 20;
const MERGED_IN_ALL: usize = 32 << 20;

/// Each key's last change, with the place of its section among all.
type Merged = BTreeMap<Key, (usize, Timestamp, Option<Row>)>;

impl Rounds<'_> {
    /// Folds each period from `next` on that has ended, and has no fold yet. Moves `next` past those.
    pub async fn fold(&self, next: &mut Timestamp) -> Result<()> {
        while let Some(start) = self.first_from(*next).await? {
            let [minute, hour] = [Period::Minute, Period::Hour].map(|period| period.around(start).end);
            if self.is_folded(Period::Hour, start).await? {
                *next = hour;
                continue;
            }
            let Some(later) = self.first_from(minute).await? else { break };
            if !self.is_folded(Period::Minute, start).await? {
                self.fold_period(Period::Minute, start, &[]).await?;
            }
            if later >= hour {
                self.fold_period(Period::Hour, start, &[Period::Minute]).await?;
            }
            *next = later;
        }
        Ok(())
    }

    async fn is_folded(&self, period: Period, at: Timestamp) -> Result<bool> {
        let times = period.around(at);
        Ok(self.names(&period.folds(at)).await?.iter().any(|name| times.contains(&name.after)))
    }

    /// Writes a fold for each unbroken run. What is damaged stays unfolded, for `verify` to name.
    async fn fold_period(&self, period: Period, at: Timestamp, shorter: &[Period]) -> Result<()> {
        let times = period.around(at);
        let first = self.first_from(times.start).await?.unwrap_or(at);
        let steps = self.steps(first, Timestamp::MAX, shorter);
        let parts = steps
            .try_take_while(|(_, name)| ready(Ok(name.after < times.end)))
            .map_ok(|(folder, name)| async move { unless_damaged(self.read_in(&folder, name).await) });
        let parts: Vec<Round> = parts
            .try_buffered(ROUNDS_AT_ONCE)
            .try_filter_map(|part| ready(Ok(part)))
            .boxed()
            .try_collect()
            .await?;
        for run in parts.chunk_by(|last, next| (last.began, last.until.at) == (next.began, next.after.at)) {
            if let [first, .., last] = run {
                unless_damaged(self.write_fold(period, first, last, run).await)?;
            }
        }
        Ok(())
    }

    async fn write_fold(&self, period: Period, first: &Round, last: &Round, run: &[Round]) -> Result<()> {
        let (folder, mut all) = (period.folds(first.after.at), Changes::new());
        for (&table, sections) in run.iter().flat_map(|part| &part.files) {
            all.entry(table).or_default().extend_from_slice(sections);
        }
        let (mut large, mut total) = (Vec::from_iter(all), 0);
        large.sort_by_key(|(_, sections)| plain_bytes_in(sections));
        let small = Vec::from_iter(large.extract_if(.., |(_, sections)| {
            total += plain_bytes_in(sections);
            plain_bytes_in(sections) <= MERGED_OF_ONE && total <= MERGED_IN_ALL
        }));
        let mut packer = Packer::new(self.archive, stem(&folder, first.after.at, fastrand::u64(..)));
        for (table, merged) in self.merge(small).await? {
            packer
                .add_changes(table, merged.into_iter().map(|(key, (_, at, row))| (at, key, row)).collect())
                .await?;
        }
        for (table, sections) in large {
            packer.add_sections(table, sections).await?;
        }
        let fold = Round {
            archive: first.archive.clone(),
            version: run.iter().fold(0, |highest, part| part.version.max(highest)),
            noted: Default::default(),
            storage: Default::default(),
            files: packer.finish().await?,
            until: last.until,
            ..*first
        };
        let name = Name { after: fold.after.at, until: Some(fold.until.at) };
        self.archive.create(&name.path(&folder), seal_at(Round::SECTIONS_SINCE, &fold)?).await?;
        self.forget(&folder);
        Ok(())
    }

    /// It asks for each file once, however many storages have a section in it.
    async fn merge(&self, all: Vec<(TableId, Vec<Section>)>) -> Result<BTreeMap<TableId, Merged>> {
        let mut by_file = BTreeMap::<String, (Vec<_>, Vec<_>)>::new();
        let lists = Vec::from_iter(all.into_iter().map(|(table, sections)| async move {
            self.archive.without_lists(sections).try_collect::<Vec<_>>().await.map(|own| (table, own))
        }));
        let mut lists = stream::iter(lists).buffer_unordered(FILES_AT_ONCE);
        while let Some((table, sections)) = lists.try_next().await? {
            for (nth, section) in sections.into_iter().enumerate() {
                by_file.entry(section.stored.path.clone()).or_default().extend([((table, nth), section)]);
            }
        }
        let reads = Vec::from_iter(by_file.values().map(|(places, sections)| async move {
            self.archive.read_sections(sections).await.map(|bodies| places.iter().zip(sections).zip(bodies))
        }));
        let (mut reads, mut merged) = (stream::iter(reads).buffer_unordered(FILES_AT_ONCE), BTreeMap::new());
        while let Some(file) = reads.try_next().await? {
            for ((&(table, nth), section), body) in file {
                let own: &mut Merged = merged.entry(table).or_default();
                for (at, key, row) in section.unpack::<Change>(&body)? {
                    if own.get(&key).is_none_or(|(earlier, ..)| *earlier <= nth) {
                        own.insert(key, (nth, at, row));
                    }
                }
            }
        }
        Ok(merged)
    }
}
