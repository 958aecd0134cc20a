//! The shards that a store holds of one log.
//!
//! They stay in memory, since tails are short and a takeover wants them at once. They are packed into
//! chunks, so that an append seldom allocates, and so that trimming and copying take few steps.
//! A full chunk of saved records sheds all but this store's own shards.

use std::collections::BTreeMap;

use lg_threads::prefetch::Lines;

use crate::coding::Coded;
use crate::protocol::{Shard, pack, shards_after, unpack};

const CHUNK_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct Tail {
    full: Vec<Chunk>,
    /// How many of those, from the first, have shed.
    shed: usize,
    /// Apart from the others, which spares each append a wait for memory.
    open: Option<Chunk>,
    bytes: usize,
}

pub(crate) struct Chunk {
    /// The journal holds all of the chunk in this frame and later ones.
    pub frame: u64,
    pub shards: Vec<u8>,
    last_record: u64,
}

impl Tail {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn chunks_mut(&mut self) -> impl Iterator<Item = &mut Chunk> {
        self.full.iter_mut().chain(&mut self.open)
    }

    fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.full.iter().chain(&self.open)
    }

    pub fn prefetch(&self) {
        self.open.iter().for_each(|chunk| Lines::after(&chunk.shards, 192).prefetch());
    }

    /// Takes packed shards, of which the highest is of `last_record`.
    pub fn add(&mut self, shards: &[u8], last_record: u64, frame: u64) {
        self.bytes += shards.len();
        match &mut self.open {
            Some(chunk) if chunk.shards.len() + shards.len() <= CHUNK_BYTES => {
                chunk.shards.extend_from_slice(shards);
                chunk.last_record = chunk.last_record.max(last_record);
                chunk.frame = chunk.frame.min(frame);
            }
            last => {
                // A log that has filled one chunk will fill the next.
                let mut chunk = Vec::with_capacity(if last.is_some() { CHUNK_BYTES } else { 0 });
                chunk.extend_from_slice(shards);
                self.full.extend(last.replace(Chunk { frame, shards: chunk, last_record }));
            }
        }
    }

    /// Whoever is later shown these shards, a successor or the journal, must be shown `saved` with them. A store's word
    /// that a record is saved is what stands in for its whole copy.
    pub fn shed(&mut self, saved: u64) {
        while let Some(chunk) = self.full.get_mut(self.shed).filter(|chunk| chunk.last_record <= saved) {
            self.bytes -= chunk.shards.len();
            chunk.shed();
            self.bytes += chunk.shards.len();
            self.shed += 1;
        }
    }

    pub fn trim(&mut self, through: u64) {
        self.shed -= self.full[..self.shed].iter().filter(|chunk| chunk.last_record <= through).count();
        self.full.retain(|chunk| chunk.last_record > through);
        self.open.take_if(|chunk| chunk.last_record <= through);
        if let Some(first) = self.chunks_mut().next() {
            first.shards = shards_after(through, &first.shards);
        }
        self.bytes = self.chunks().map(|chunk| chunk.shards.len()).sum();
    }

    /// Keeps the newest copy of each shard after `trimmed`. The journal may hold several.
    pub fn tidy(&mut self, trimmed: u64) {
        let old = std::mem::take(self);
        let mut newest = BTreeMap::new();
        for chunk in old.chunks() {
            for shard in unpack::<Shard>(&chunk.shards).flatten().filter(|shard| shard.record > trimmed) {
                newest.insert((shard.record, shard.position), (shard, chunk.frame));
            }
        }
        let mut packed = Vec::new();
        for (shard, frame) in newest.into_values() {
            packed.clear();
            pack(&shard, &mut packed);
            self.add(&packed, shard.record, frame);
        }
    }

    /// About `bytes` of shards from chunk `first` on, and the chunk to go on from.
    pub fn page(&self, first: usize, bytes: usize) -> (Vec<u8>, Option<usize>) {
        let mut page = Vec::new();
        for (index, chunk) in self.chunks().enumerate().skip(first) {
            if page.len() >= bytes {
                return (page, Some(index));
            }
            page.extend_from_slice(&chunk.shards);
        }
        (page, None)
    }
}

impl Chunk {
    fn shed(&mut self) {
        let (mut kept, mut coded) = (Vec::with_capacity(self.shards.len() / 3), Coded::default());
        for shard in unpack::<Shard>(&self.shards).flatten() {
            let Some((data, _fences)) = shard.split() else { continue };
            let (flags, bytes) = match shard.is_whole() && shard.flags & Shard::STAYS_WHOLE == 0 {
                true => (shard.flags & !Shard::WHOLE, coded.shard_of(data, shard.position.into())),
                false => (shard.flags, data),
            };
            pack(&Shard { flags, bytes, ..shard }, &mut kept);
        }
        kept.shrink_to_fit();
        self.shards = kept;
    }
}
