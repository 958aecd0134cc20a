//! An owner's own copy of what it has saved, which outlives the loss of more stores than the code allows for.
//!
//! It is handed out only after the log was dropped. Nothing can be added to the log then, so the copy alone says
//! where it ends, and no store need be sealed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use lg_mux::Call;
use lg_shard::coding::DATA;
use lg_shard::protocol::{LogId, pack};
use serde::{Deserialize, Serialize};

use crate::record::Record;

/// For all of a node's logs, which its tablets flush at about this size.
const MAX_BYTES: usize = 32 << 20;
const PAGE_BYTES: usize = 256 << 10;

/// Asks a log's former owner for its records after this one.
#[derive(Serialize, Deserialize)]
pub(crate) struct Recall(pub LogId, pub u64);

#[derive(Serialize, Deserialize)]
pub(crate) struct Recalled {
    pub trimmed: u64,
    pub saved: u64,
    /// The packed data shards of the records up to `through`.
    pub shards: Bytes,
    pub through: u64,
}

impl Call for Recall {
    const METHOD: u16 = 0x103;
    /// `None` unless it has them all.
    type Reply = Option<Recalled>;
}

pub(crate) struct Remains {
    /// The packed data shards of the last records, up to `saved`.
    records: VecDeque<Vec<u8>>,
    saved: u64,
    trimmed: u64,
    node_bytes: Arc<AtomicUsize>,
}

impl Remains {
    pub fn new(node_bytes: Arc<AtomicUsize>) -> Remains {
        Remains { records: VecDeque::new(), saved: 0, trimmed: 0, node_bytes }
    }

    /// Takes the next record that was saved. If there is no room, the copy is of no use until a trim passes it.
    pub fn add(&mut self, mut record: Record) {
        self.saved += 1;
        if self.node_bytes.load(Relaxed) + record.bytes() > MAX_BYTES {
            return self.keep_last(0);
        }
        let mut shards = Vec::with_capacity(record.bytes() + 16 * DATA);
        (0..DATA as u8).for_each(|position| pack(&record.shard(self.saved, position), &mut shards));
        self.node_bytes.fetch_add(shards.capacity(), Relaxed);
        self.records.push_back(shards);
    }

    pub fn trim(&mut self, through: u64) {
        self.trimmed = through;
        self.keep_last(self.saved.saturating_sub(through) as usize);
    }

    fn keep_last(&mut self, count: usize) {
        let dropped = self.records.drain(..self.records.len().saturating_sub(count));
        self.node_bytes.fetch_sub(dropped.map(|shards| shards.capacity()).sum(), Relaxed);
    }

    pub fn page(&self, after: u64) -> Option<Recalled> {
        let Remains { saved, trimmed, .. } = *self;
        (trimmed + self.records.len() as u64 == saved).then_some(())?;
        let (mut shards, mut through) = (Vec::new(), after.clamp(trimmed, saved));
        while through < saved && shards.len() < PAGE_BYTES {
            shards.extend(&self.records[(through - trimmed) as usize]);
            through += 1;
        }
        Some(Recalled { trimmed, saved, shards: shards.into(), through })
    }
}

impl Drop for Remains {
    fn drop(&mut self) {
        self.keep_last(0);
    }
}
