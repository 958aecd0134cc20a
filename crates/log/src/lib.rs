//! A tablet's coded log, as its owner writes and recovers it.
#![allow(unused_variables)]

use std::sync::Arc;

use bytes::Bytes;
use lg_types::cluster::{LogRef, TabletInfo};
use lg_types::{NodeId, TabletId};

pub use lg_shard::{Fence, Floor};

/// A payload's place in its log. They rise, not always by one; the default lies before the first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct Lsn(pub u64);

/// Names a request for authority. They never fall; the default lies before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Progress {
    /// Every payload up to here is durable in six shards on six stores.
    pub saved: Lsn,
    /// For every ticket up to here, the log was found unsealed after the ticket was taken.
    pub confirmed: Ticket,
    pub health: Health,
}

/// Each text names the cause for an operator.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Health {
    #[default]
    Sound,
    /// It works, but a member restarted or is leaving. Save a last checkpoint and start a new epoch.
    Worn(String),
    /// Too few stores have answered for half a second. It keeps trying; another group might do better.
    Stuck(String),
    /// Final: it was sealed, a store refused a token, or fewer than six members are left. Payloads that
    /// are not saved may or may not be recovered.
    Ended(String),
}

/// What a sealed log held.
#[derive(Debug)]
pub struct Recovered {
    /// In order, from some point at or before the last [`Log::trim`]: every saved payload, and perhaps
    /// some after those. Another attempt may keep more or fewer of the unsaved ones.
    pub payloads: Vec<(Lsn, Bytes)>,
}

/// Why a recovery cannot finish yet. It displays as words for an operator.
#[derive(Clone, Debug, PartialEq)]
pub enum Delay {
    Awaiting(Vec<NodeId>),
    /// More than two stores lost their shards.
    Lost(Vec<NodeId>),
}

impl std::fmt::Display for Delay {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{self:?}")
    }
}

/// A newer log has replaced the one to recover, or its tablet is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Superseded;

/// All the logs that one node writes. Cheap to clone.
/// Made by `Logs::start(host, net, control: Arc<dyn Control>, store: lg_shard::Store)`.
#[derive(Clone)]
pub struct Logs;

impl Logs {
    /// Starts the log of `info.epoch` on `info.group`, for `info.id` or for a new half of that tablet.
    /// Call it at most once for each id and epoch. Save a payload before putting the log in the map.
    ///
    /// `observer` is told of each change, in order, from one task that holds no lock of the log's. It is
    /// never called from inside a method of [`Log`], and may call them all.
    pub fn create(
        &self,
        info: &TabletInfo,
        id: TabletId,
        observer: impl Fn(&Progress) + Send + Sync + 'static,
    ) -> Log {
        let _ = Arc::new(observer);
        todo!()
    }

    /// Seals `info.log` and reads it; without one there is nothing to read. It keeps trying until it is
    /// dropped, and tells `delayed` why.
    pub async fn recover(
        &self,
        info: &TabletInfo,
        delayed: impl Fn(Delay) + Send + Sync,
    ) -> Result<Recovered, Superseded> {
        todo!()
    }
}

/// One epoch of one tablet's log. No method waits. Dropping it stops the writing and the observer.
pub struct Log;

impl Log {
    pub fn reference(&self) -> &LogRef {
        todo!()
    }

    /// Queues a payload of any size, which is recovered whole or not at all.
    ///
    /// Stores check and raise `fences`. Use a higher token for a key only once the payloads with its
    /// lower ones, and the end of its last explicit lease, are saved.
    pub fn append(&self, payload: Bytes, fences: &[Fence]) -> Lsn {
        todo!()
    }

    /// Appends a payload, such as a checkpoint, that lets stores forget the fences under `floor`.
    /// The floor must not pass the saved clock ceiling.
    pub fn append_with_floor(&self, payload: Bytes, floor: Floor) -> Lsn {
        todo!()
    }

    /// Asks for authority. All tickets that wait, of all this node's logs, share one round.
    pub fn confirm(&self) -> Ticket {
        todo!()
    }

    /// Lets stores drop the payloads up to and including `through`, which a saved one has made needless.
    pub fn trim(&self, through: Lsn) {
        todo!()
    }

    /// Payload bytes that are not yet saved. The caller bounds them.
    pub fn unsaved_bytes(&self) -> usize {
        todo!()
    }

    /// Tells stores to drop a log that never was and never will be in the map, as after a failed split.
    pub fn discard(self) {
        todo!()
    }
}
