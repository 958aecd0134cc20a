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
use lg_shard::protocol::{LogId, pack, shards_after};
use serde::{Deserialize, Serialize};

use crate::record::Record;

/// For all of a node's logs, which its tablets flush at about this size.
const MAX_BYTES: usize = 32 << 20;
/// Each chunk is one page of a recall.
const CHUNK_BYTES: usize = 64 << 10;

/// Asks a log's former owner for its records after this one.
#[derive(Serialize, Deserialize)]
pub(crate) struct Recall(pub LogId, pub u64);

#[derive(Serialize, Deserialize)]
pub(crate) struct Recalled {
    pub trimmed: u64,
    pub saved: u64,
    /// The records up to `through`, as packed whole shards.
    pub shards: Bytes,
    pub through: u64,
}

impl Call for Recall {
    const METHOD: u16 = 0x103;
    /// `None` unless it has them all.
    type Reply = Option<Recalled>;
}

pub(crate) struct Remains {
    /// The records after `dropped`, as packed whole shards. Each chunk has the number of its last.
    chunks: VecDeque<(u64, Vec<u8>)>,
    dropped: u64,
    saved: u64,
    trimmed: u64,
    node_bytes: Arc<AtomicUsize>,
}

impl Remains {
    pub fn new(node_bytes: Arc<AtomicUsize>) -> Remains {
        Remains { chunks: VecDeque::new(), dropped: 0, saved: 0, trimmed: 0, node_bytes }
    }

    /// Takes the next record that was saved. If there is no room, the copy is of no use until a trim passes it.
    pub fn add(&mut self, record: &Record) {
        self.saved += 1;
        if self.node_bytes.load(Relaxed) + record.payload().len() > MAX_BYTES {
            return self.drop_through(self.saved);
        }
        // Room for its header too, or the chunk would double.
        let bytes = record.payload().len() + 32;
        if self.chunks.back().is_none_or(|(_, chunk)| chunk.len() + bytes > CHUNK_BYTES) {
            // A log that has filled one chunk will fill the next.
            let room = if self.chunks.is_empty() { bytes } else { bytes.max(CHUNK_BYTES) };
            self.chunks.push_back((0, Vec::with_capacity(room)));
        }
        let (last, chunk) = self.chunks.back_mut().expect("there is one");
        let before = chunk.len();
        pack(&record.whole(self.saved), chunk);
        *last = self.saved;
        self.node_bytes.fetch_add(chunk.len() - before, Relaxed);
    }

    pub fn trim(&mut self, through: u64) {
        self.trimmed = through;
        self.drop_through(through);
        if let Some((_, chunk)) = self.chunks.front_mut() {
            let before = chunk.len();
            *chunk = shards_after(through, chunk);
            self.node_bytes.fetch_sub(before - chunk.len(), Relaxed);
        }
    }

    fn drop_through(&mut self, through: u64) {
        while let Some((_, chunk)) = self.chunks.pop_front_if(|(last, _)| *last <= through) {
            self.node_bytes.fetch_sub(chunk.len(), Relaxed);
        }
        self.dropped = self.dropped.max(through);
    }

    pub fn page(&self, after: u64) -> Option<Recalled> {
        let Remains { saved, trimmed, .. } = *self;
        let next = self.chunks.iter().find(|(last, _)| *last > after);
        let (through, shards) =
            next.map_or((saved, Bytes::new()), |(last, chunk)| (*last, chunk.clone().into()));
        (self.dropped <= trimmed).then_some(Recalled { trimmed, saved, shards, through })
    }
}

impl Drop for Remains {
    fn drop(&mut self) {
        self.drop_through(self.saved);
    }
}
