//! What nodes say to each other about segments.
//!
//! A request whose answer counts towards redundancy names the run of the store that it is for. Another process
//! may have that node's id and connections, and a disk that is no part of the cluster.

use std::ops::Range;

use bytes::Bytes;
use lg_mux::{Call, Open};
use lg_types::cluster::Member;
use lg_types::release::Version;
use lg_types::{BootId, Result, Span, TableId, TabletId};
use serde::{Deserialize, Serialize};

use crate::descriptor::Extent;
use crate::{Fingerprint, Found, Limit, Segment, ShardRef};

macro_rules! calls {
    ($($method:literal $call:ty => $reply:ty,)*) => {
        $(impl Call for $call {
            const METHOD: u16 = $method;
            type Reply = $reply;
        })*
    };
}

calls! {
    0x301 Read => Result<Bytes>,
    0x302 Lookup => Result<Found>,
    0x304 Suspect => (),
    0x305 Released => (),
    0x306 InUse => Option<Vec<bool>>,
    0x307 Damaged => (),
    0x308 Restore => Result<()>,
    0x309 HasRoom => bool,
    0x30a ScrubNow => ScrubProgress,
    0x30b Forward => Option<Result<()>>,
    0x30c HasFile => bool,
    0x30d HasStalled => bool,
    0x30e Backlog => usize,
    0x30f Identify => Option<Vec<bool>>,
    0x312 ReliedOn => Option<Vec<bool>>,
    0x318 Find => Result<Found>,
}

/// Streams a shard to a store, which ends its side of the stream once the file is durable.
#[derive(Serialize, Deserialize)]
pub struct Put {
    pub boot: BootId,
    pub table: TableId,
    pub shard: ShardRef,
    /// Its length, if it may use part of the journals' reserve.
    pub from_reserve: Option<u64>,
}

/// Would the store take a shard, without its reserve?
#[derive(Serialize, Deserialize)]
pub struct HasRoom;

impl Open for Put {
    const METHOD: u16 = 0x300;
}

/// Asks a store to make a durable copy of this shard for itself, from wherever it can.
#[derive(Serialize, Deserialize)]
pub struct Restore {
    pub boot: BootId,
    pub segment: Segment,
    pub position: usize,
}

/// Asks a store to send its copy of this shard to another. The answer is `None` if it has no sound one.
#[derive(Serialize, Deserialize)]
pub struct Forward {
    pub segment: Segment,
    pub position: usize,
    pub to: Member,
}

/// Does the store have a file for this shard, sound or not?
#[derive(Serialize, Deserialize)]
pub struct HasFile(pub ShardRef);

/// Has the store's disk stopped finishing its writes of shards?
#[derive(Serialize, Deserialize)]
pub struct HasStalled;

/// How many calls of [`Restore`] has the store yet to answer?
#[derive(Serialize, Deserialize)]
pub struct Backlog;

/// Raw bytes of a shard, end to end. The caller checks them.
#[derive(Serialize, Deserialize)]
pub struct Read {
    pub shard: ShardRef,
    pub ranges: Vec<Range<u64>>,
}

#[derive(Serialize, Deserialize)]
pub struct Lookup {
    pub shard: ShardRef,
    pub index: Extent,
    pub spans: Vec<Span>,
    pub limit: Limit,
}

/// A lookup that also says where the file's filter is.
#[derive(Serialize, Deserialize)]
pub struct Find {
    pub lookup: Lookup,
    pub filter: Extent,
}

impl Find {
    pub const SINCE: Version = 6;
}

/// Does the store have each of these, with no damage that it knows of? No other file of the same name will do, once
/// the store has read its label.
#[derive(Serialize, Deserialize)]
pub struct Identify(pub BootId, pub Vec<Fingerprint>);

/// Bytes of this shard failed a reader's check, so the store should scrub it now.
#[derive(Serialize, Deserialize)]
pub struct Suspect(pub ShardRef);

/// Asks a store to check all its files at full speed. Asking again with the same number only shows the progress.
#[derive(Serialize, Deserialize)]
pub struct ScrubNow(pub u64);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ScrubProgress {
    pub is_done: bool,
    pub bytes_read: u64,
    pub bytes_left: u64,
    /// Files that were damaged when the store was first asked, or that it has found so since.
    pub damaged: u64,
}

/// A tablet has let go of these, so the store should soon ask whether anyone needs them.
#[derive(Serialize, Deserialize)]
pub struct Released(pub Vec<ShardRef>);

/// A store asks which of its files a tablet still needs. The owner answers with authority, or `None`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InUse {
    pub table: TableId,
    pub tablet: TabletId,
    pub shards: Vec<ShardRef>,
}

/// The same, but not for the old copies that are only kept in case an earlier scan looks for them.
#[derive(Serialize, Deserialize)]
pub struct ReliedOn(pub InUse);

/// A store found damage in a file of one of the receiver's tablets.
#[derive(Serialize, Deserialize)]
pub struct Damaged;
