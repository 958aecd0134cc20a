//! Numbered, checksummed frames: the unit of group commit. `docs/formats/journal.md` has the layout.
//!
//! A frame fills whole blocks, so a torn write never touches one that was acknowledged.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use lg_types::release::formats;
use serde::Serialize;

use crate::disk::BLOCK;
use crate::protocol::pack;

const MAGIC: [u8; 4] = *b"LGJF";
const VERSION: u32 = formats::SHARD_JOURNAL.fixed() as u32;
const HEADER_BYTES: usize = 40;

#[derive(Clone, Debug)]
pub(crate) struct Frame {
    pub number: u64,
    /// Frames before this one are needless.
    pub oldest: u64,
    /// Random for each journal, so that bytes which a client wrote cannot pass for a frame.
    pub salt: u64,
    /// As written: header, entries and padding.
    pub blocks: Bytes,
    len: usize,
}

/// What a block claims, with nothing checked.
pub(crate) struct Header {
    checksum: u32,
    len: usize,
    version: u32,
    pub salt: u64,
    pub number: u64,
    oldest: u64,
}

impl Header {
    pub fn of(data: &[u8]) -> Option<Header> {
        let header = data.first_chunk::<HEADER_BYTES>().filter(|header| header.starts_with(&MAGIC))?;
        let word = |at: usize| u32::from_le_bytes(std::array::from_fn(|byte| header[at + byte]));
        let long = |at: usize| u64::from(word(at)) | u64::from(word(at + 4)) << 32;
        let (checksum, len, version) = (word(4), word(8) as usize, word(12));
        Some(Header { checksum, len, version, salt: long(16), number: long(24), oldest: long(32) })
    }
}

impl Frame {
    /// The frame that `data` starts with, if it is whole. Its version is heeded, so it must be no client's bytes.
    pub fn parse(data: &Bytes) -> io::Result<Option<Frame>> {
        let Some(Header { checksum, len, version, salt, number, oldest }) = Header::of(data) else {
            return Ok(None);
        };
        let size = (HEADER_BYTES + len).next_multiple_of(BLOCK);
        if size > data.len() || crc32fast::hash(&data[8..HEADER_BYTES + len]) != checksum {
            return Ok(None);
        }
        if !(1..=VERSION).contains(&version) {
            let message = format!("the journal has format {version}, and this program reads 1 to {VERSION}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Some(Frame { salt, number, oldest, blocks: data.slice(..size), len }))
    }

    pub fn entries(&self) -> &[u8] {
        &self.blocks[HEADER_BYTES..][..self.len]
    }
}

/// The frames that wait for the disk. Owners bound it, since each has few appends in flight.
pub(crate) struct Queue {
    salt: u64,
    /// A frame takes no more entries once it has this size.
    frame_bytes: usize,
    /// The number of the last frame begun.
    last: u64,
    oldest: u64,
    drafts: VecDeque<Draft>,
    /// The memory of a frame that has been written.
    spare: Vec<u8>,
}

struct Draft {
    oldest: u64,
    bytes: Vec<u8>,
}

impl Queue {
    pub fn new(salt: u64, last: u64, oldest: u64, frame_bytes: usize) -> Queue {
        Queue { salt, frame_bytes, last, oldest, drafts: VecDeque::new(), spare: Vec::new() }
    }

    /// Everything pushed so far is durable once this frame is.
    pub fn last(&self) -> u64 {
        self.last
    }

    pub fn oldest(&self) -> u64 {
        self.oldest
    }

    /// Returns the number of the entry's frame.
    pub fn push(&mut self, entry: &impl Serialize) -> u64 {
        pack(entry, &mut self.open().bytes);
        self.last
    }

    /// Declares that later frames repeat all that is still needed of those up to `frame`.
    pub fn release_through(&mut self, frame: u64) {
        self.oldest = frame + 1;
        self.open().oldest = frame + 1;
    }

    pub fn pop(&mut self) -> Option<Frame> {
        let Draft { oldest, mut bytes } = self.drafts.pop_front()?;
        let (number, len) = (self.last - self.drafts.len() as u64, bytes.len() - HEADER_BYTES);
        bytes[..4].copy_from_slice(&MAGIC);
        bytes[8..12].copy_from_slice(&u32::try_from(len).expect("messages are smaller").to_le_bytes());
        bytes[12..16].copy_from_slice(&VERSION.to_le_bytes());
        bytes[16..HEADER_BYTES]
            .copy_from_slice([self.salt, number, oldest].map(u64::to_le_bytes).as_flattened());
        let checksum = crc32fast::hash(&bytes[8..]);
        bytes[4..8].copy_from_slice(&checksum.to_le_bytes());
        bytes.resize(bytes.len().next_multiple_of(BLOCK), 0);
        Some(Frame { number, oldest, salt: self.salt, blocks: bytes.into(), len })
    }

    /// Spares the next frame from growing to the same size, by one copy after another.
    pub fn reuse(&mut self, blocks: Bytes) {
        if blocks.len() <= self.frame_bytes {
            self.spare = blocks.into();
        }
    }

    fn open(&mut self) -> &mut Draft {
        if self.drafts.back().is_none_or(|draft| draft.bytes.len() >= self.frame_bytes) {
            let mut bytes = std::mem::take(&mut self.spare);
            bytes.resize(HEADER_BYTES, 0);
            self.drafts.push_back(Draft { oldest: self.oldest, bytes });
            self.last += 1;
        }
        self.drafts.back_mut().expect("there is a draft")
    }
}

/// Whether a store would start from a frame that has these entries under a good checksum.
#[cfg(any(test, feature = "fuzz"))]
pub fn replays(entries: &[u8]) -> bool {
    let mut header = [&MAGIC[..], entries].concat();
    header.resize(BLOCK, 0);
    // Under an unchecked header, the same bytes may be refused but must not be followed out of bounds.
    let _ = Frame::parse(&header.into());
    let mut queue = Queue::new(7, 0, 1, BLOCK);
    queue.open().bytes.extend(entries);
    let frame = Frame::parse(&queue.pop().unwrap().blocks).unwrap().unwrap();
    crate::shelf::Shelf::replay(lg_types::BootId(1), &[frame], false, queue).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame() -> Frame {
        let mut queue = Queue::new(7, 41, 3, BLOCK);
        assert_eq!(queue.push(&"an entry"), 42);
        queue.pop().unwrap()
    }

    #[test]
    fn any_flipped_bit_spoils_a_frame() {
        let frame = frame();
        let parsed = Frame::parse(&frame.blocks).unwrap().unwrap();
        assert_eq!(
            (parsed.salt, parsed.number, parsed.oldest, parsed.entries()),
            (7, 42, 3, &b"\x08an entry"[..])
        );
        for bit in 0..(HEADER_BYTES + frame.len) * 8 {
            let mut blocks = frame.blocks.to_vec();
            blocks[bit / 8] ^= 1 << (bit % 8);
            assert!(Frame::parse(&blocks.into()).unwrap().is_none());
        }
    }

    #[test]
    fn arbitrary_bytes_give_entries_or_an_error() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut replayed, mut refused) = (0, 0);
        for _ in 0..50_000 {
            // Mostly small numbers, which get past the tags and lengths.
            let mut byte = |_| if rng.u8(..8) == 0 { rng.u8(..) } else { rng.u8(..3) };
            let noise: Vec<u8> = (0..=byte(0).wrapping_mul(20) % 90).map(byte).collect();
            let mut header = [&MAGIC[..], &noise].concat();
            header.resize(BLOCK, 0);
            assert!(Frame::parse(&header.into()).unwrap().is_none());

            if replays(&noise) { replayed += 1 } else { refused += 1 }
        }
        assert!(replayed > 0 && refused > 0, "{replayed} replayed, {refused} refused");
    }

    #[test]
    fn a_later_format_is_refused_by_name() {
        let frame = frame();
        let mut blocks = frame.blocks.to_vec();
        blocks[12] = 99;
        let checksum = crc32fast::hash(&blocks[8..HEADER_BYTES + frame.len]);
        blocks[4..8].copy_from_slice(&checksum.to_le_bytes());
        assert!(Frame::parse(&blocks.into()).unwrap_err().to_string().contains("format 99"));
    }
}
