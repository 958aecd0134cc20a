//! What tablet owners ask of stores.
//!
//! Lists on the hot path travel packed: postcard values end to end in one byte string, which a store
//! reads in place and copies to its journal unchanged.

use bytes::Bytes;
use lg_mux::Call;
use lg_types::cluster::{ClusterMap, TabletInfo};
use lg_types::{BootId, Epoch, Key, KeyRange, TableId, TabletId, Token};
use serde::{Deserialize, Serialize};

use crate::coding::shard_len;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogId {
    pub tablet: TabletId,
    pub epoch: Epoch,
}

/// How to find a tablet in the map, which tells a store when to let go of its logs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    pub table: TableId,
    /// The tablet starts at or after this key.
    pub start: Key,
    /// An older map says nothing about it.
    pub map_version: u64,
    /// The log of the tablet that is being split to make this one.
    pub parent: Option<LogId>,
}

impl Origin {
    pub fn find<'a>(&self, tablet: TabletId, map: &'a ClusterMap) -> Option<&'a TabletInfo> {
        let onwards = KeyRange { start: self.start.clone(), end: None };
        map.tables
            .get(&self.table)?
            .range::<_, Key>(&onwards)
            .map(|(_, info)| &**info)
            .find(|info| info.id == tablet)
    }

    /// Whether the tablet is not in the map, and never will be.
    pub fn is_gone(&self, tablet: TabletId, map: &ClusterMap) -> bool {
        let holder =
            map.tablet_at(self.table, &self.start).map(|info| LogId { tablet: info.id, epoch: info.epoch });
        let may_yet_split = holder.is_some() && holder == self.parent;
        map.version >= self.map_version && !may_yet_split && self.find(tablet, map).is_none()
    }

    /// Whether the log is not its tablet's state, and never will be. Later maps agree.
    pub fn is_superseded(&self, log: LogId, map: &ClusterMap) -> bool {
        match self.find(log.tablet, map) {
            Some(info) => {
                info.epoch > log.epoch && info.log.as_ref().is_none_or(|open| open.epoch != log.epoch)
            }
            None => self.is_gone(log.tablet, map),
        }
    }
}

/// One store's part of one record.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shard<'a> {
    /// Records count from 1 in each log.
    pub record: u64,
    pub position: u8,
    /// [`Shard::CONTINUES`] and the others below.
    pub flags: u8,
    /// The record's length before coding.
    pub len: u32,
    /// Its data, and then the record's packed [`crate::Fence`]s until the store sheds them.
    #[serde(serialize_with = "as_bytes")]
    pub bytes: &'a [u8],
}

impl<'a> Shard<'a> {
    /// The payload goes on in the next record.
    pub const CONTINUES: u8 = 1;
    /// Its owner acts on the record only once six stores know it to be saved, or have it whole. Shards from format 1 lack this.
    pub const ANNOUNCED: u8 = 2;
    /// The log enters the map only after the next record is saved too.
    pub const NEXT_IS_SAVED: u8 = 4;
    /// The data is the whole record. The store cuts it down to its position once it knows the record to be saved.
    pub const WHOLE: u8 = 8;
    /// The store does not cut it down, since one zone may have three of its six.
    pub const STAYS_WHOLE: u8 = 16;

    pub fn is_whole(&self) -> bool {
        self.flags & Shard::WHOLE != 0
    }

    /// Its data and its fences, unless it is too short.
    pub fn split(&self) -> Option<(&'a [u8], &'a [u8])> {
        let len = self.len as usize;
        self.bytes.split_at_checked(if self.is_whole() { len } else { shard_len(len) })
    }

    /// Packs it as if `fences` followed its bytes.
    pub fn pack_with_fences(&self, fences: &[u8], list: &mut Vec<u8>) {
        let Shard { record, position, flags, len, bytes } = *self;
        pack(&(record, position, flags, len, bytes.len() + fences.len()), list);
        list.extend_from_slice(bytes);
        list.extend_from_slice(fences);
    }
}

/// News of one log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Append<'a> {
    pub log: LogId,
    /// A packed [`Origin`].
    #[serde(serialize_with = "as_bytes")]
    pub origin: &'a [u8],
    /// Records up to here are saved, so a recovery that cannot find them must not go on.
    pub saved: u64,
    /// Records up to here are needless.
    pub trimmed: u64,
    /// A packed [`crate::Floor`], or nothing.
    #[serde(serialize_with = "as_bytes")]
    pub floor: &'a [u8],
    /// Packed [`crate::Fence`]s, besides those in `shards`. Journals before format 4 have them all here.
    #[serde(serialize_with = "as_bytes")]
    pub fences: &'a [u8],
    /// Packed [`Shard`]s.
    #[serde(serialize_with = "as_bytes")]
    pub shards: &'a [u8],
}

/// Answered, in order, once all that it added is durable.
#[derive(Debug, Serialize, Deserialize)]
pub struct Appends {
    /// The run of the store that the logs' epochs name.
    pub boot: BootId,
    /// Its shards must be saved before their logs can shrink, so a store whose memory is full takes them too.
    pub presses: bool,
    /// A line waits behind it, whose next write will follow soon. So the store does not pause to let writes gather.
    pub hurries: bool,
    /// Packed [`Append`]s.
    pub appends: Bytes,
}

/// Asks whether these logs are still unsealed. Answered from memory.
#[derive(Debug, Serialize, Deserialize)]
pub struct Confirm {
    pub boot: BootId,
    pub logs: Vec<LogId>,
}

/// The parts of a request that were refused, by their place in it. All others succeeded.
pub type Verdict = Result<Vec<(u32, Refusal)>, Unable>;

/// Why one log can go no further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("a later epoch has sealed it")]
    Sealed,
    #[error("token {0} is lower than one already seen for its key")]
    Fenced(Token),
}

/// Why a store does nothing for a whole request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unable {
    #[error("it has restarted")]
    Restarted,
    #[error("its disk is full")]
    DiskFull,
    #[error("the logs it holds have filled their memory")]
    MemoryFull,
    #[error("its disk failed a write")]
    Stopped,
    #[error("it could not decode a request")]
    Malformed,
}

/// Ends a log's appends and confirmations at this store, and reads one page of its shards.
#[derive(Debug, Serialize, Deserialize)]
pub struct Seal {
    pub log: LogId,
    pub origin: Origin,
    /// The run of the store that the epoch names.
    pub boot: BootId,
    /// Zero, or an earlier reply's `next`.
    pub page: u32,
}

/// Together, the pages hold every shard that the store has acknowledged or ever will.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    /// The run that answers. Pages of different runs do not add up.
    pub boot: BootId,
    pub standing: Standing,
    pub saved: u64,
    pub trimmed: u64,
    /// Packed [`Shard`]s, in any order, perhaps repeated.
    pub shards: Bytes,
    pub next: Option<u32>,
}

/// Asks a store whether it would have refused records that a recovery found on only a few others.
#[derive(Debug, Serialize, Deserialize)]
pub struct Vet {
    pub log: LogId,
    /// The run of the store that the epoch names.
    pub boot: BootId,
    /// Rising record numbers, each with its packed [`crate::Fence`]s.
    pub records: Vec<(u64, Bytes)>,
}

/// What it means when a store lacks a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It never had it.
    Intact,
    /// It never had it, unless the store came back with an old disk, which nobody can tell.
    Restarted,
    /// Nothing: the disk was wiped or damaged.
    Lost,
    /// As [`Standing::Restarted`], but its files are known to have been copied since.
    Copied,
}

impl Standing {
    pub const COPIED_SINCE: lg_types::release::Version = 5;
}

impl Call for Appends {
    const METHOD: u16 = 0x100;
    type Reply = Verdict;
}

impl Call for Confirm {
    const METHOD: u16 = 0x101;
    type Reply = Verdict;
}

impl Call for Seal {
    const METHOD: u16 = 0x102;
    /// `None` if the log is superseded.
    type Reply = Option<Page>;
}

impl Call for Vet {
    const METHOD: u16 = 0x104;
    /// The first that is stale.
    type Reply = Option<u64>;
}

/// Adds a value to a packed list.
pub fn pack(value: &impl Serialize, list: &mut Vec<u8>) {
    postcard::to_io(value, list).expect("plain data fits in memory");
}

/// The values of a packed list. It ends after the first error.
pub fn unpack<'a, T: Deserialize<'a>>(mut list: &'a [u8]) -> impl Iterator<Item = Result<T, Unable>> {
    std::iter::from_fn(move || {
        let rest = Some(std::mem::take(&mut list)).filter(|rest| !rest.is_empty())?;
        Some(postcard::take_from_bytes(rest).or(Err(Unable::Malformed)).map(|(value, rest)| {
            list = rest;
            value
        }))
    })
}

/// The packed shards of later records than this one.
pub fn shards_after(record: u64, shards: &[u8]) -> Vec<u8> {
    let mut kept = Vec::new();
    let later = unpack::<Shard>(shards).flatten().filter(|shard| shard.record > record);
    later.for_each(|shard| pack(&shard, &mut kept));
    kept
}

/// Left to itself, serde would walk a slice one byte at a time.
fn as_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}
