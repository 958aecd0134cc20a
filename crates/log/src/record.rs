//! Payloads, cut into records small enough that none holds up another log for long.

use bytes::Bytes;
use lg_shard::Fence;
use lg_shard::coding::{Coded, shard_len};
use lg_shard::protocol::{Shard, pack};
use tokio::time::Instant;

use crate::rounds::{Departure, Rounds};

const MAX_BYTES: usize = 128 << 10;
const MAX_FENCES: usize = 1024;
/// The most that small payloads add up to in one record. Past this, sharing saves next to nothing, and a record's
/// bytes take longer than a second round.
const SMALL_BYTES: usize = 16 << 10;
const SHARED_FENCE_BYTES: usize = 16 * MAX_FENCES;

pub(crate) struct Record {
    body: Body,
    continues: bool,
    /// Packed.
    fences: Vec<u8>,
    /// Set when it is first sent, which spreads the coding of a large payload over many turns.
    pub departure: Option<Departure>,
    coded: Option<Coded>,
}

enum Body {
    /// Further payloads may join it, until it is sent.
    Shared(Vec<u8>),
    Own(Bytes),
}

/// The buffers of shared records that were saved, for the next ones of any log.
#[derive(Default)]
pub(crate) struct Spares(Vec<(Vec<u8>, Vec<u8>)>);

impl Spares {
    const MOST: usize = 64;

    pub fn take_back(&mut self, record: Record) {
        if let Record { body: Body::Shared(mut body), mut fences, .. } = record
            && self.0.len() < Spares::MOST
        {
            body.clear();
            fences.clear();
            self.0.push((body, fences));
        }
    }

    /// An empty record for small payloads to share.
    pub fn open(&mut self) -> Record {
        let (body, fences) = self.0.pop().unwrap_or_default();
        Record::new(Body::Shared(body), false, fences)
    }
}

impl Record {
    fn new(body: Body, continues: bool, fences: Vec<u8>) -> Record {
        Record { body, continues, fences, departure: None, coded: None }
    }

    pub fn cut(mut payload: Bytes, fences: &[Fence]) -> impl Iterator<Item = Record> {
        let count = payload.len().div_ceil(MAX_BYTES).max(fences.len().div_ceil(MAX_FENCES)).max(1);
        let mut groups = fences.chunks(MAX_FENCES);
        (1..=count).map(move |number| {
            let group = groups.next().unwrap_or_default();
            let mut fences = Vec::with_capacity(32 * group.len());
            group.iter().for_each(|fence| pack(fence, &mut fences));
            Record::new(Body::Own(payload.split_to(payload.len().min(MAX_BYTES))), number < count, fences)
        })
    }

    pub fn is_small(payload: &[u8], fences: &[Fence]) -> bool {
        payload.len() <= SMALL_BYTES && fences.len() <= MAX_FENCES / 2
    }

    /// Adds to its end, unless it is full or any store has been sent it.
    pub fn join(&mut self, bytes: &[u8], fences: &[Fence]) -> bool {
        let (Body::Shared(body), None) = (&mut self.body, &self.departure) else { return false };
        let has_room = body.len() + bytes.len() <= SMALL_BYTES && self.fences.len() < SHARED_FENCE_BYTES;
        if has_room {
            body.extend_from_slice(bytes);
            fences.iter().for_each(|fence| pack(fence, &mut self.fences));
        }
        has_room
    }

    pub fn payload(&self) -> &[u8] {
        match &self.body {
            Body::Shared(body) => body,
            Body::Own(body) => body,
        }
    }

    pub fn is_coded(&self) -> bool {
        self.coded.is_some()
    }

    /// Settles, the first time, whether all its stores get it whole.
    pub fn depart(&mut self, may_be_whole: bool, rounds: &mut Rounds, now: Instant) {
        if self.departure.is_some() {
            return;
        }
        let len = self.payload().len();
        let is_whole =
            may_be_whole && len <= SMALL_BYTES && rounds.allows_whole(len + self.fences.len(), now);
        let bytes = if is_whole { len } else { shard_len(len) } + self.fences.len();
        self.departure = Some(rounds.depart(is_whole, bytes, now));
        self.coded = (!is_whole).then(|| Coded::new(self.payload()));
    }

    /// Adds what the store at `position` gets to a packed list.
    pub fn pack_shard(&self, record: u64, position: u8, flags: u8, list: &mut Vec<u8>) {
        let mut shard = self.whole(record);
        (shard.position, shard.flags) = (position, shard.flags | flags);
        if let Some(coded) = self.coded.as_ref().filter(|_| flags & Shard::STAYS_WHOLE == 0) {
            (shard.flags, shard.bytes) = (shard.flags & !Shard::WHOLE, coded.shard(position.into()));
        }
        shard.pack_with_fences(&self.fences, list);
    }

    pub fn whole(&self, record: u64) -> Shard<'_> {
        let flags = Shard::ANNOUNCED | Shard::WHOLE | if self.continues { Shard::CONTINUES } else { 0 };
        Shard { record, position: 0, flags, len: self.payload().len() as u32, bytes: self.payload() }
    }
}
