//! Payloads, cut into records small enough that none holds up another log for long.

use bytes::Bytes;
use lg_shard::Fence;
use lg_shard::coding::Coded;
use lg_shard::protocol::{Shard, pack};

const MAX_BYTES: usize = 128 << 10;
const MAX_FENCES: usize = 1024;

pub(crate) struct Record {
    body: Body,
    len: usize,
    continues: bool,
    /// Packed.
    pub fences: Vec<u8>,
}

/// A record is coded when first sent, which spreads the work of a large payload over many turns.
enum Body {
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

    pub fn bytes(&self) -> usize {
        self.len
    }

    pub fn shard(&mut self, record: u64, position: u8) -> Shard<'_> {
        if let Body::Plain(payload) = &self.body {
            self.body = Body::Coded(Coded::new(payload));
        }
        let Body::Coded(shards) = &self.body else { unreachable!("it was just coded") };
        let bytes = shards.shard(position.into());
        Shard { record, position, continues: self.continues, len: self.len as u32, bytes }
    }
}
