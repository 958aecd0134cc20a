//! What gateways tell owners of the snapshots that are being read: one message for each node, however many tablets it has.

use std::time::Duration;

use lg_types::release::Version;
use lg_types::{KeyRange, TableId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::protocol::SNAPSHOT_TERM;

/// A gateway's snapshots. It sends them once a second, from when they are a second old until they have ended.
#[derive(Serialize, Deserialize)]
pub struct Readers(pub Vec<Reader>);

/// Asks a gateway for all its snapshots, however young. Any that it takes afterwards is later than `clock`.
#[derive(Serialize, Deserialize)]
pub struct WhoReads {
    pub clock: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reader {
    pub at: Timestamp,
    /// Sorted, with one range for each table. `None` is all tables.
    pub keys: Option<Vec<(TableId, KeyRange)>>,
    pub care: Care,
}

/// What each tablet that has some of its keys should do for a snapshot.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Care {
    /// As for a [`crate::protocol::Pin`].
    Pin,
    /// As for a [`crate::protocol::Keep`].
    Keep(Duration),
    /// The same, but it logs nothing until it is scanned, or written after the snapshot. Until then a successor
    /// needs only to know of the snapshot, so all nodes must be told.
    KeepOncePassed(Duration),
    /// As for an [`crate::protocol::Unpin`].
    End,
}

impl Readers {
    /// Before this version, gateways tell each tablet.
    pub const SINCE: Version = 6;
}

impl lg_mux::Call for Readers {
    const METHOD: u16 = 0x4d0;
    type Reply = ();
}

impl lg_mux::Call for WhoReads {
    const METHOD: u16 = 0x4d1;
    type Reply = Vec<Reader>;
}

impl Reader {
    pub(crate) fn reads(&self, table: TableId, range: &KeyRange) -> bool {
        self.keys.as_ref().is_none_or(|keys| {
            keys.binary_search_by_key(&table, |(own, _)| *own).is_ok_and(|nth| keys[nth].1.overlaps(range))
        })
    }
}

impl Care {
    /// How long it holds if it is not repeated.
    pub(crate) fn term(self) -> Duration {
        match self {
            Care::Keep(term) | Care::KeepOncePassed(term) => term,
            Care::Pin | Care::End => SNAPSHOT_TERM,
        }
    }
}
