//! Payloads, cut into records small enough that none holds up another log for long.

use bytes::Bytes;
use lg_shard::Fence;
use lg_shard::coding::Coded;
use lg_shard::protocol::{Shard, pack};

const MAX_BYTES: usize = 128 << 10;
const MAX_FENCES: usize = 1024;
/// The most that small payloads add up to in one record. Past this, sharing saves next to nothing.
const SHARED_BYTES: usize = 16 << 10;
const SHARED_FENCE_BYTES: usize = 16 * MAX_FENCES;

pub(crate) struct Record {
    body: Body,
    len: usize,
    continues: bool,
    /// Packed.
    pub fences: Vec<u8>,
}

/// A record is coded when first sent, which spreads the work of a large payload over many turns.
enum Body {
    /// Further payloads may join it.
    Open(Vec<u8>),
    Plain(Bytes),
    Coded(Coded),
}

impl Record {
    pub fn cut(mut payload: Bytes, fences: &[Fence]) -> impl Iterator<Item = Record> {
        let count = payload.len().div_ceil(MAX_BYTES).max(fences.len().div_ceil(MAX_FENCES)).max(1);
        let mut groups = fences.chunks(MAX_FENCES);
        (1..=count).map(move |number| {
            let group = groups.next().unwrap_or_default();
            let mut fences = Vec::with_capacity(32 * group.len());
            group.iter().for_each(|fence| pack(fence, &mut fences));
            let part = payload.split_to(payload.len().min(MAX_BYTES));
            Record { len: part.len(), body: Body::Plain(part), continues: number < count, fences }
        })
    }

    /// An empty record for small payloads to share.
    pub fn open() -> Record {
        let (body, fences) = (Body::Open(Vec::with_capacity(2048)), Vec::with_capacity(256));
        Record { body, len: 0, continues: false, fences }
    }

    pub fn is_small(payload: &[u8], fences: &[Fence]) -> bool {
        payload.len() <= SHARED_BYTES && fences.len() <= MAX_FENCES / 2
    }

    /// Adds to its end, unless it is full or any store has been sent a shard of it.
    pub fn join(&mut self, bytes: &[u8], fences: &[Fence]) -> bool {
        let Body::Open(body) = &mut self.body else { return false };
        let has_room = body.len() + bytes.len() <= SHARED_BYTES && self.fences.len() < SHARED_FENCE_BYTES;
        if has_room {
            body.extend_from_slice(bytes);
            self.len = body.len();
            fences.iter().for_each(|fence| pack(fence, &mut self.fences));
        }
        has_room
    }

    pub fn bytes(&self) -> usize {
        self.len
    }

    pub fn shard(&mut self, record: u64, position: u8) -> Shard<'_> {
        match &self.body {
            Body::Open(payload) => self.body = Body::Coded(Coded::new(payload)),
            Body::Plain(payload) => self.body = Body::Coded(Coded::new(payload)),
            Body::Coded(_) => {}
        }
        let Body::Coded(shards) = &self.body else { unreachable!("it was just coded") };
        let bytes = shards.shard(position.into());
        let flags = Shard::ANNOUNCED | if self.continues { Shard::CONTINUES } else { 0 };
        Shard { record, position, flags, len: self.len as u32, bytes }
    }
}
