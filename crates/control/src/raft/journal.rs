//! Control's journal, described in `docs/formats/control.md`. All of it is also kept in memory.
//!
//! A node that has a log writes it twice, so that one bad block costs nothing. If both files are damaged, reading
//! stops at the first damaged record. What is left is an old disk, which floors make safe.
//! Damage that comes while the node runs is found by a scrub, and the file is then written again.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lg_shard::disk::frames::{frame, unframe};
use lg_shard::disk::read_if_present;
use lg_shard::{Disk, SCRUB_REST};
use lg_types::Meters;
use lg_types::release::formats;
use openraft::type_config::alias::{EntryOf, SnapshotMetaOf};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep};

use super::{Addresses, LogId, Types, Vote};
use crate::Exit;
use crate::delta::{encode, upgrade_map};
use crate::history::Mark;

const FILE: &str = "control/journal";
const COPY: &str = "control/journal.copy";
const VERSION: u32 = formats::CONTROL_JOURNAL.fixed() as u32;
/// Only a voter takes snapshots, so these too must replace the file now and then.
const SIGHTINGS_A_FILE: u64 = 4096;
/// Set aside past the end of a voter's files, since replacing the voters of full disks takes their votes.
const HEADROOM: usize = 2 << 20;

pub type Entry = EntryOf<Types>;
pub type SnapshotMeta = SnapshotMetaOf<Types>;

#[derive(Clone, Serialize, Deserialize)]
pub enum Record {
    Contacts(Addresses),
    Vote(Vote),
    Entry(Entry),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Drops the entries up to and including this one.
    Purge(LogId),
    Snapshot(SnapshotMeta, Bytes),
    Seen(Mark),
}

#[derive(Default)]
pub struct Saved {
    /// The voters of the map that `seen` names.
    pub contacts: Addresses,
    pub seen: Mark,
    sightings: u64,
    pub vote: Option<Vote>,
    pub entries: BTreeMap<u64, Entry>,
    pub purged: Option<LogId>,
    pub snapshot: Option<(SnapshotMeta, Bytes)>,
}

#[derive(Clone)]
pub struct Journal(Arc<Shared>);

struct Shared {
    saved: Mutex<Saved>,
    /// Unbounded, as Raft bounds its own writes in flight.
    writes: Mutex<Option<mpsc::UnboundedSender<Write>>>,
    writing_since: Mutex<Option<Instant>>,
    slow_write: Mutex<Duration>,
    waits_for_room: Mutex<bool>,
    /// `None` while the file is being replaced, or must be.
    written: Mutex<Option<Written>>,
    disk: Arc<dyn Disk>,
    fatal: watch::Sender<Option<Exit>>,
}

/// What the file should hold.
#[derive(Clone, Copy, Default, PartialEq)]
struct Written {
    /// Tells it from the files that it replaced.
    generation: u64,
    len: usize,
    checksum: u32,
    has_copy: bool,
    /// How far the files are known to have room.
    allocated: usize,
}

impl Written {
    fn files(self) -> &'static [&'static str] {
        if self.has_copy { &[FILE, COPY] } else { &[FILE] }
    }

    fn and(self, bytes: &[u8]) -> Written {
        let mut checksum = crc32fast::Hasher::new_with_initial(self.checksum);
        checksum.update(bytes);
        Written { len: self.len + bytes.len(), checksum: checksum.finalize(), ..self }
    }
}

struct Write {
    bytes: Vec<u8>,
    rewrite: Rewrite,
    done: Box<dyn FnOnce() + Send>,
}

#[derive(Clone, Copy, PartialEq)]
enum Rewrite {
    No,
    /// To shorten the file.
    Wanted,
    /// The file is damaged.
    Needed,
}

/// The two ways to save a batch of writes, of which at least one is open.
struct Change {
    /// The files, if they can be added to.
    kept: Option<Written>,
    appended: Bytes,
    whole: Option<Bytes>,
    /// What new files begin as.
    empty: Written,
}

impl Journal {
    pub async fn open(disk: Arc<dyn Disk>, fatal: watch::Sender<Option<Exit>>) -> io::Result<Journal> {
        let bytes = read_if_present(&*disk, FILE).await?;
        let copy = read_if_present(&*disk, COPY).await?;
        let (mut saved, intact) = Saved::parse(&bytes)?;
        // Nothing is acknowledged until both have it, so either will do if it is whole.
        if !intact
            && let (spare, is_whole) = Saved::parse(&copy)?
            && (is_whole || sound_bytes(&copy) > sound_bytes(&bytes))
        {
            tracing::warn!("{FILE} is damaged or unfinished, so {COPY} is used");
            saved = spare;
        }
        let has_copy = saved.needs_copy();
        // A damaged tail goes with the next write. Appending after it would hide the new records too.
        let written = (intact && (!has_copy || copy == bytes))
            .then(|| Written { has_copy, ..Written::default() }.and(&bytes));
        let (writes, queue) = mpsc::unbounded_channel();
        let journal = Journal(Arc::new(Shared {
            saved: Mutex::new(saved),
            writes: Mutex::new(Some(writes)),
            writing_since: Mutex::default(),
            slow_write: Mutex::default(),
            waits_for_room: Mutex::default(),
            written: Mutex::new(written),
            disk,
            fatal,
        }));
        tokio::spawn(journal.clone().write_queued(queue));
        Ok(journal)
    }

    pub fn read<T>(&self, read: impl FnOnce(&Saved) -> T) -> T {
        read(&self.0.saved.lock())
    }

    /// Applies `records` at once, and calls `done` when they are durable.
    pub fn submit(&self, records: Vec<Record>, done: impl FnOnce() + Send + 'static) {
        let mut saved = self.0.saved.lock();
        let replaces_file = records.iter().any(|record| match record {
            Record::Snapshot(..) => true,
            Record::Seen(_) => (saved.sightings + 1).is_multiple_of(SIGHTINGS_A_FILE),
            _ => false,
        });
        let mut bytes = Vec::new();
        for record in records {
            frame(&mut bytes, &encode(&record));
            saved.apply(record);
        }
        let rewrite = if replaces_file { Rewrite::Wanted } else { Rewrite::No };
        self.enqueue(Write { bytes, rewrite, done: Box::new(done) });
    }

    /// Never returns if the disk has failed, as the node is then stopping.
    pub async fn save(&self, records: Vec<Record>) {
        let (done, durable) = oneshot::channel();
        self.submit(records, move || done.send(()).unwrap_or_default());
        if durable.await.is_err() {
            std::future::pending().await
        }
    }

    /// How long the write in progress has taken.
    pub fn stall(&self) -> Duration {
        self.0.writing_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn waits_for_room(&self) -> bool {
        *self.0.waits_for_room.lock()
    }

    /// About the slowest of the last few writes.
    pub fn slow_write(&self) -> Duration {
        *self.0.slow_write.lock()
    }

    pub fn fail(&self, cause: impl std::fmt::Display) {
        self.0.fatal.send_replace(Some(Exit::Failed(format!("{FILE} cannot be used: {cause}"))));
    }

    pub fn close(&self) {
        self.0.writes.lock().take();
    }

    pub async fn scrub_forever(&self, meters: &Meters) {
        sleep(SCRUB_REST / 3).await;
        loop {
            if self.is_damaged().await {
                meters.journals_damaged.add(1);
                let (done, durable) = oneshot::channel();
                let done = Box::new(move || done.send(()).unwrap_or_default());
                self.enqueue(Write { bytes: Vec::new(), rewrite: Rewrite::Needed, done });
                let Ok(()) = durable.await else { return };
                tracing::warn!("{FILE} was damaged, and has been written again");
                meters.journals_repaired.add(1);
            }
            sleep(SCRUB_REST).await;
        }
    }

    async fn is_damaged(&self) -> bool {
        let Some(written) = *self.0.written.lock() else { return false };
        let mut is_sound = true;
        for name in written.files() {
            let file = self.0.disk.reread(name).await.unwrap_or_default();
            is_sound &= file.get(..written.len).map(crc32fast::hash) == Some(written.checksum);
        }
        let is_replaced = self.0.written.lock().is_none_or(|now| now.generation != written.generation);
        !is_replaced && !is_sound
    }

    fn enqueue(&self, write: Write) {
        if let Some(writes) = &*self.0.writes.lock() {
            let _ = writes.send(write);
        }
    }

    async fn write_queued(self, mut queue: mpsc::UnboundedReceiver<Write>) {
        let mut generation = 0;
        while let Some(first) = queue.recv().await {
            // The lock keeps the batch and the state that a rewrite encodes in step.
            let (batch, mut change) = self.read(|saved| {
                let batch: Vec<_> =
                    std::iter::once(first).chain(std::iter::from_fn(|| queue.try_recv().ok())).collect();
                let asks = |rewrite| batch.iter().any(|write| write.rewrite == rewrite);
                let has_copy = saved.needs_copy();
                let kept = *self.0.written.lock();
                let kept = kept.filter(|kept| !asks(Rewrite::Needed) && kept.has_copy == has_copy);
                let whole = (kept.is_none() || asks(Rewrite::Wanted)).then(|| saved.whole_file().into());
                let appended = batch.iter().flat_map(|write| &write.bytes).copied().collect();
                generation += u64::from(whole.is_some());
                let empty = Written { generation, has_copy, ..Written::default() };
                (batch, Change { kept, appended, whole, empty })
            });
            *self.0.written.lock() = change.kept.filter(|_| change.whole.is_none());
            *self.0.writing_since.lock() = Some(Instant::now());
            let written = loop {
                match self.write(&mut change).await {
                    Ok(written) => break written,
                    Err(error) if is_full(&error) => *self.0.waits_for_room.lock() = true,
                    Err(error) => return self.fail(error),
                }
                sleep(Duration::from_millis(500)).await;
            };
            *self.0.waits_for_room.lock() = false;
            let took = self.0.writing_since.lock().take().map_or(Duration::ZERO, |since| since.elapsed());
            let slow_write = took.max(self.slow_write() * 3 / 4);
            *self.0.slow_write.lock() = slow_write;
            *self.0.written.lock() = Some(written);
            batch.into_iter().for_each(|write| (write.done)());
        }
    }

    /// A rewrite that finds no room is left out, if the old files can take the records instead.
    async fn write(&self, change: &mut Change) -> io::Result<Written> {
        if self.0.writes.lock().is_none() {
            return Err(io::Error::other("the node has stopped"));
        }
        if let Some(whole) = change.whole.clone() {
            match self.replace(change, whole).await {
                Err(error) if is_full(&error) && change.kept.is_some() => {}
                replaced => return replaced,
            }
        }
        let (disk, kept) = (&self.0.disk, change.kept.expect("there is a whole file otherwise"));
        let append = |name| {
            let bytes = change.appended.clone();
            async move {
                disk.write(name, kept.len as u64, bytes).await?;
                disk.sync(name).await
            }
        };
        each(kept.files(), append).await?;
        let mut written = kept.and(&change.appended);
        if written.has_copy && written.allocated < written.len + HEADROOM / 2 {
            let len = written.len + HEADROOM;
            if each(kept.files(), |name| disk.allocate(name, len as u64)).await.is_ok() {
                written.allocated = len;
            }
        }
        Ok(written)
    }

    async fn replace(&self, change: &mut Change, whole: Bytes) -> io::Result<Written> {
        let (disk, written) = (&self.0.disk, change.empty.and(&whole));
        let draft = |name| format!("{name}.new");
        // The old files' headroom is not given up for none, while they can still be added to.
        let needs_headroom = change.kept.is_some() && !self.waits_for_room();
        let prepare = |name| {
            let (draft, whole) = (draft(name), whole.clone());
            async move {
                disk.remove(&draft).await?;
                disk.write(&draft, 0, whole).await?;
                if written.has_copy {
                    let allocated = disk.allocate(&draft, (written.len + HEADROOM) as u64).await;
                    allocated.or_else(|error| if needs_headroom { Err(error) } else { Ok(()) })?;
                }
                disk.sync(&draft).await
            }
        };
        if let Err(error) = each(written.files(), prepare).await {
            let _ = each(written.files(), |name| async move { disk.remove(&draft(name)).await }).await;
            return Err(error);
        }
        change.kept = None;
        each(written.files(), |name| async move { disk.rename(&draft(name), name).await }).await?;
        Ok(written)
    }
}

/// All run to their ends, so that no write is still under way when it is tried again.
async fn each<F: Future<Output = io::Result<()>>>(
    files: &[&'static str],
    step: impl FnMut(&'static str) -> F,
) -> io::Result<()> {
    join_all(files.iter().copied().map(step)).await.into_iter().collect()
}

fn is_full(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::StorageFull
}

impl Saved {
    pub fn last(&self) -> Option<LogId> {
        let in_snapshot = self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id);
        self.entries.values().next_back().map(|entry| entry.log_id).max(in_snapshot)
    }

    /// Any other node has only what it has seen of the map, which all the rest have too.
    fn needs_copy(&self) -> bool {
        self.vote.is_some() || self.last().is_some()
    }

    fn apply(&mut self, record: Record) {
        match record {
            Record::Contacts(contacts) => self.contacts = contacts,
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Entry(entry) => drop(self.entries.insert(entry.log_id.index, entry)),
            Record::Truncate(index) => drop(self.entries.split_off(&index)),
            Record::Purge(last) => {
                self.entries = self.entries.split_off(&last.index.saturating_add(1));
                self.purged = Some(last);
            }
            Record::Snapshot(meta, map) => self.snapshot = Some((meta, map)),
            Record::Seen(mark) => (self.seen, self.sightings) = (mark, self.sightings + 1),
        }
    }

    /// Also says whether the file can be added to: every byte was good, and its version is current.
    fn parse(mut bytes: &[u8]) -> io::Result<(Saved, bool)> {
        let mut saved = Saved::default();
        let Some(version) = unframe(&mut bytes) else { return Ok((saved, false)) };
        let version: u32 = postcard::from_bytes(version).map_err(io::Error::other)?;
        if !(1..=VERSION).contains(&version) {
            return Err(io::Error::other(format!(
                "{FILE} has format version {version}; this build reads 1 to {VERSION}"
            )));
        }
        while let Some(record) = unframe(&mut bytes) {
            // A delta ends its record, and has since gained a last field. Other records ignore this `None`.
            let record = [record, if version < 3 { &[0] } else { &[] }].concat();
            saved.apply(postcard::from_bytes(&record).map_err(io::Error::other)?);
        }
        if let Some((_, map)) = saved.snapshot.as_mut().filter(|_| version < VERSION) {
            *map = upgrade_map(map, version);
        }
        Ok((saved, bytes.is_empty() && version == VERSION))
    }

    fn whole_file(&self) -> Vec<u8> {
        let mut file = Vec::new();
        frame(&mut file, &encode(&VERSION));
        let records = [Record::Contacts(self.contacts.clone()), Record::Seen(self.seen)]
            .into_iter()
            .chain(self.vote.map(Record::Vote))
            .chain(self.snapshot.clone().map(|(meta, map)| Record::Snapshot(meta, map)))
            .chain(self.purged.map(Record::Purge))
            .chain(self.entries.values().cloned().map(Record::Entry));
        records.for_each(|record| frame(&mut file, &encode(&record)));
        file
    }
}

/// Whether a voter would start from a file of these records under good checksums, followed by `tail`.
#[cfg(feature = "fuzz")]
pub fn replays(records: &[&[u8]], tail: &[u8]) -> bool {
    let mut file = Vec::new();
    frame(&mut file, &encode(&VERSION));
    records.iter().for_each(|record| frame(&mut file, record));
    Saved::parse(&[&file, tail].concat()).is_ok()
}

/// How far a file can be read.
fn sound_bytes(file: &[u8]) -> usize {
    let mut rest = file;
    while unframe(&mut rest).is_some() {}
    file.len() - rest.len()
}

#[cfg(test)]
mod tests {
    use lg_types::NodeId;

    use super::*;

    #[test]
    fn damage_anywhere_leaves_an_older_state() {
        let mut file = Saved::default().whole_file();
        let before_vote = file.len();
        frame(&mut file, &encode(&Record::Vote(Vote::new(7, NodeId(2)))));
        assert!(matches!(Saved::parse(&file), Ok((Saved { vote: Some(_), .. }, true))));
        for flipped in 0..file.len() {
            let mut damaged = file.clone();
            damaged[flipped] ^= 0x10;
            assert!(
                matches!(Saved::parse(&damaged), Ok((Saved { vote: None, .. }, false))),
                "byte {flipped}"
            );
        }
        assert!(matches!(Saved::parse(&file[..before_vote]), Ok((Saved { vote: None, .. }, true))));
    }

    #[test]
    fn a_snapshot_of_version_1_is_read_as_a_map_without_a_cluster() {
        let (mut file, empty) = (Vec::new(), [(); 0].as_slice());
        frame(&mut file, &encode(&1u32));
        let old_map = encode(&(41u64, empty, [NodeId(3)].as_slice(), empty));
        frame(&mut file, &encode(&Record::Snapshot(SnapshotMeta::default(), old_map)));
        let (upgraded, may_append) = Saved::parse(&file).unwrap();
        assert!(!may_append);
        for saved in [Saved::parse(&upgraded.whole_file()).unwrap().0, upgraded] {
            let map: lg_types::cluster::ClusterMap =
                postcard::from_bytes(&saved.snapshot.unwrap().1).unwrap();
            assert_eq!((map.version, map.voters, map.cluster), (41, vec![NodeId(3)], None));
        }
    }

    #[test]
    fn a_snapshot_of_version_2_is_read_as_a_map_without_eras() {
        let (mut file, empty) = (Vec::new(), [(); 0].as_slice());
        frame(&mut file, &encode(&2u32));
        let old_map = encode(&(41u64, empty, empty, empty, Some(7u64)));
        frame(&mut file, &encode(&Record::Snapshot(SnapshotMeta::default(), old_map)));
        let snapshot = Saved::parse(&file).unwrap().0.snapshot.unwrap().1;
        let map: lg_types::cluster::ClusterMap = postcard::from_bytes(&snapshot).unwrap();
        assert_eq!((map.version, map.cluster, map.eras), (41, Some(lg_types::ClusterId(7)), vec![]));
    }

    #[test]
    fn a_snapshot_of_version_3_is_read_as_a_map_without_releases() {
        let (mut file, empty) = (Vec::new(), [(); 0].as_slice());
        frame(&mut file, &encode(&3u32));
        let old_map =
            encode(&(41u64, empty, empty, empty, Some(7u64), empty, [(3u16, 8u64)].as_slice(), empty));
        frame(&mut file, &encode(&Record::Snapshot(SnapshotMeta::default(), old_map)));
        let snapshot = Saved::parse(&file).unwrap().0.snapshot.unwrap().1;
        let map: lg_types::cluster::ClusterMap = postcard::from_bytes(&snapshot).unwrap();
        assert_eq!((map.joined[&NodeId(3)], map.active, map.releases.len()), (8, 0, 0));
    }

    #[test]
    fn an_unknown_version_is_refused_by_name() {
        let mut file = Vec::new();
        frame(&mut file, &encode(&99u32));
        assert!(Saved::parse(&file).err().unwrap().to_string().contains("format version 99"));
    }
}
