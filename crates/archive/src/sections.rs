//! Files of changes. Each is a row of *sections*, which can be read one by one.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use lg_types::{Error, Key, Result, TableId, Timestamp};
use lg_value::Row;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Archive, Stored};

pub(crate) const FILE_BYTES: usize = 8 << 20;
/// More of one storage become a list, so that a round's own file stays small however many nodes there are.
const MOST_NAMED: usize = 8;
/// So little takes no longer to fetch than a part of it.
const READ_WHOLE_BYTES: u64 = 64 << 10;
const LISTS_AT_ONCE: usize = 8;
pub(crate) const FILES_AT_ONCE: usize = 32;

/// `None` deletes.
pub(crate) type Change = (Timestamp, Key, Option<Row>);

/// For each storage. Of two sections that have the same key, the one with the earlier changes comes first.
pub type Changes = BTreeMap<TableId, Vec<Section>>;

/// Some changes of one storage, or a list of further sections.
#[derive(Clone, Serialize, Deserialize)]
pub struct Section {
    /// The file's path, with the section's own length and checksum.
    pub stored: Stored,
    /// What its changes take in memory. For a list, those of all its sections.
    pub(crate) plain_bytes: usize,
    /// How many of the file's bytes come before it, and after it.
    #[serde(default)]
    margins: [u64; 2],
    #[serde(default)]
    pub(crate) is_list: bool,
}

impl Section {
    pub fn whole(stored: Stored) -> Section {
        Section { stored, plain_bytes: 0, margins: [0; 2], is_list: false }
    }

    fn end(&self) -> u64 {
        self.margins[0].saturating_add(self.stored.bytes)
    }

    pub(crate) fn unpack<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<Vec<T>> {
        let plain = lz4_flex::block::decompress_size_prepended(bytes).map_err(|_| self.stored.damaged())?;
        postcard::from_bytes(&plain).map_err(|_| self.stored.damaged())
    }
}

pub(crate) fn plain_bytes_of((_, key, row): &Change) -> usize {
    size_of::<Change>() + key.len() + row.as_ref().map_or(0, |row| row.0.len())
}

pub(crate) fn plain_bytes_in(sections: &[Section]) -> usize {
    sections.iter().map(|section| section.plain_bytes).sum()
}

/// Gathers sections into files.
pub(crate) struct Packer<'a> {
    archive: &'a Archive,
    stem: String,
    files: usize,
    waiting: Vec<(TableId, Section, Vec<u8>)>,
    waiting_bytes: usize,
    written: Changes,
}

impl<'a> Packer<'a> {
    pub fn new(archive: &'a Archive, stem: String) -> Packer<'a> {
        let (files, waiting, waiting_bytes, written) = Default::default();
        Packer { archive, stem, files, waiting, waiting_bytes, written }
    }

    pub async fn add_changes(&mut self, table: TableId, changes: Vec<Change>) -> Result<()> {
        let plain_bytes = changes.iter().map(plain_bytes_of).sum();
        if changes.is_empty() { Ok(()) } else { self.add(table, changes, plain_bytes, false).await }
    }

    /// For all that a storage has, in other files.
    pub async fn add_sections(&mut self, table: TableId, sections: Vec<Section>) -> Result<()> {
        if sections.len() <= MOST_NAMED {
            self.written.insert(table, sections);
            return Ok(());
        }
        let plain_bytes = plain_bytes_in(&sections);
        self.add(table, sections, plain_bytes, true).await
    }

    async fn add(
        &mut self,
        table: TableId,
        all: impl Serialize,
        plain_bytes: usize,
        is_list: bool,
    ) -> Result<()> {
        let packed =
            lz4_flex::block::compress_prepend_size(&postcard::to_stdvec(&all).map_err(Error::internal)?);
        drop(all);
        let stored = Stored::new(self.path(), &packed);
        self.waiting_bytes += packed.len();
        self.waiting.push((table, Section { plain_bytes, is_list, ..Section::whole(stored) }, packed));
        if self.waiting_bytes >= FILE_BYTES { self.write().await } else { Ok(()) }
    }

    fn path(&self) -> String {
        format!("{}-{}", self.stem, self.files)
    }

    async fn write(&mut self) -> Result<()> {
        let (mut waiting, size) =
            (std::mem::take(&mut self.waiting), std::mem::take(&mut self.waiting_bytes));
        let (mut by_size, mut body) = (Vec::from_iter(&mut waiting), Vec::with_capacity(size));
        // A fold reads all the small ones with one request.
        by_size.sort_by_key(|(.., packed)| packed.len());
        for (_, section, packed) in by_size {
            section.margins = [body.len(), size - body.len() - packed.len()].map(|bytes| bytes as u64);
            body.extend(std::mem::take(packed));
        }
        self.archive.write(self.path(), body.into()).await?;
        waiting
            .into_iter()
            .for_each(|(table, section, _)| self.written.entry(table).or_default().push(section));
        self.files += 1;
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Changes> {
        if !self.waiting.is_empty() {
            self.write().await?;
        }
        Ok(self.written)
    }
}

impl Archive {
    /// Reads and checks some sections of one file, with one request.
    pub async fn read_sections(&self, sections: &[Section]) -> Result<Vec<Bytes>> {
        let Some(first) = sections.first() else { return Ok(Vec::new()) };
        let size = first.end().saturating_add(first.margins[1]);
        let range = match size <= READ_WHOLE_BYTES {
            true => 0..size,
            false => sections
                .iter()
                .fold(size..0, |all, own| all.start.min(own.margins[0])..all.end.max(own.end())),
        };
        let bytes = self.read_range(&first.stored, size, range.clone()).await?;
        let cut = |own: &Section| {
            let [start, end] = [own.margins[0], own.end()].map(|at| (at - range.start) as usize);
            bytes.get(start..end).ok_or_else(|| own.stored.damaged())?;
            own.stored.check(bytes.slice(start..end))
        };
        sections.iter().map(cut).collect()
    }

    pub(crate) async fn unpack<T: DeserializeOwned>(&self, section: &Section) -> Result<Vec<T>> {
        section.unpack(&self.read_sections(std::slice::from_ref(section)).await?[0])
    }

    /// In order, and with each list's sections in its place.
    pub fn without_lists(&self, sections: Vec<Section>) -> BoxStream<'_, Result<Section>> {
        let open = move |section: Section| async move {
            Ok::<_, Error>(match section.is_list {
                true => self.without_lists(self.unpack(&section).await?),
                false => stream::iter([Ok(section)]).boxed(),
            })
        };
        stream::iter(sections).map(open).buffered(LISTS_AT_ONCE).try_flatten().boxed()
    }

    /// Each key's last change up to `until`. No section may be a list.
    pub(crate) async fn latest(
        &self,
        sections: &[Section],
        until: Timestamp,
    ) -> Result<BTreeMap<Key, Option<Row>>> {
        let reads = Vec::from_iter(sections.iter().map(|section| self.unpack::<Change>(section)));
        let (mut reads, mut latest) = (stream::iter(reads).buffered(FILES_AT_ONCE), BTreeMap::new());
        while let Some(changes) = reads.try_next().await? {
            latest
                .extend(changes.into_iter().filter(|(at, ..)| *at <= until).map(|(_, key, row)| (key, row)));
        }
        Ok(latest)
    }
}
