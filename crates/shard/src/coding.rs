//! Reed-Solomon 4+2: four data shards and two of parity, of which any four give the rest.
//!
//! The code works byte by byte, so the same sub-range of any four shards rebuilds that sub-range.

use std::sync::{LazyLock, OnceLock};

use rusty_erasure::{Coder, DecodePlan};

pub const DATA: usize = 4;
pub const PARITY: usize = 2;
pub const SHARDS: usize = DATA + PARITY;
const VECTOR_BYTES: usize = 32;

static CODER: LazyLock<Coder> = LazyLock::new(|| {
    let matrix = rusty_erasure::compat::reed_solomon_erasure_matrix(DATA, PARITY);
    matrix.and_then(rusty_erasure::coder).expect("4+2 is a valid code")
});

/// Rebuilding needs four shards of one length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Undecodable;

/// The parity of four shards. Shorter ones count as padded with zeros to the longest.
pub fn parity(data: [&[u8]; DATA]) -> [Vec<u8>; PARITY] {
    let len = data.iter().map(|shard| shard.len()).max().unwrap_or(0);
    let mut parity = [vec![0; len], vec![0; len]];
    for (position, shard) in data.into_iter().enumerate() {
        let mut parts = parity.each_mut().map(|parity| &mut parity[..shard.len()]);
        CODER.update(position, shard, &mut parts).expect("the lengths are equal");
    }
    parity
}

/// Shard `position`, from the same byte range of at least four others. Pad short ones with zeros first.
pub fn rebuild(shards: [Option<&[u8]>; SHARDS], position: usize) -> Result<Vec<u8>, Undecodable> {
    static PLANS: [[OnceLock<Option<DecodePlan>>; SHARDS]; 1 << SHARDS] =
        [const { [const { OnceLock::new() }; SHARDS] }; 1 << SHARDS];
    if let Some(shard) = shards[position] {
        return Ok(shard.to_vec());
    }
    let present = shards.map(|shard| shard.is_some());
    let pattern = present.iter().fold(0, |bits, &present| bits << 1 | usize::from(present));
    let plan = PLANS[pattern][position].get_or_init(|| CODER.decode_plan(&present, &[position]).ok());
    let mut shard = vec![0; shards.iter().flatten().next().ok_or(Undecodable)?.len()];
    CODER.recover_with(plan.as_ref().ok_or(Undecodable)?, &shards, &mut [&mut shard]).or(Err(Undecodable))?;
    Ok(shard)
}

/// The length of each shard of a payload of `len` bytes.
pub fn shard_len(len: usize) -> usize {
    len.div_ceil(DATA)
}

/// A payload cut in four, and its parity.
#[derive(Default)]
pub struct Coded {
    /// Each shard is padded to whole vectors, since the coder is slow on what is left over.
    padded: Vec<u8>,
    shard_len: usize,
}

impl Coded {
    pub fn new(payload: &[u8]) -> Coded {
        let mut coded = Coded::default();
        coded.fill(payload);
        coded
    }

    /// One shard of `payload`. It codes only if it must, into this one's buffer.
    pub fn shard_of<'a>(&'a mut self, payload: &'a [u8], position: usize) -> &'a [u8] {
        let len = shard_len(payload.len());
        payload.get(position * len..(position + 1) * len).filter(|_| position < DATA).unwrap_or_else(|| {
            self.fill(payload);
            self.shard(position)
        })
    }

    fn fill(&mut self, payload: &[u8]) {
        let shard_len = shard_len(payload.len());
        let stride = shard_len.next_multiple_of(VECTOR_BYTES);
        self.padded.clear();
        self.padded.resize(stride * SHARDS, 0);
        let (data, parity) = self.padded.split_at_mut(stride * DATA);
        for (position, piece) in payload.chunks(shard_len.max(1)).enumerate() {
            data[position * stride..][..piece.len()].copy_from_slice(piece);
        }
        let data: [&[u8]; DATA] = std::array::from_fn(|position| &data[position * stride..][..stride]);
        let (first, second) = parity.split_at_mut(stride);
        CODER.encode(&data, &mut [first, second]).expect("the lengths are equal");
        self.shard_len = shard_len;
    }

    pub fn shard(&self, position: usize) -> &[u8] {
        &self.padded[position * (self.padded.len() / SHARDS)..][..self.shard_len]
    }
}

/// Appends to `out` the `len` bytes that were [`Coded`].
pub fn decode(shards: [Option<&[u8]>; SHARDS], len: usize, out: &mut Vec<u8>) -> Result<(), Undecodable> {
    if shards.iter().flatten().any(|shard| shard.len() != shard_len(len)) {
        return Err(Undecodable);
    }
    let end = out.len() + len;
    for position in 0..DATA {
        match shards[position] {
            Some(shard) => out.extend_from_slice(shard),
            None => out.extend(rebuild(shards, position)?),
        }
    }
    out.truncate(end);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn random(len: usize) -> Vec<u8> {
        let mut rng = fastrand::Rng::with_seed(len as u64);
        (0..len).map(|_| rng.u8(..)).collect()
    }

    fn without(all: [&[u8]; SHARDS], lost: [usize; 2]) -> [Option<&[u8]>; SHARDS] {
        std::array::from_fn(|position| (!lost.contains(&position)).then_some(all[position]))
    }

    fn pairs() -> impl Iterator<Item = [usize; 2]> {
        (0..SHARDS).flat_map(|a| (a..SHARDS).map(move |b| [a, b]))
    }

    #[test]
    fn parity_matches_an_independent_library_and_any_four_shards_decode() {
        let oracle = reed_solomon_erasure::galois_8::ReedSolomon::new(DATA, PARITY).unwrap();
        let mut reused = Coded::default();
        for len in (0..600).chain([4096, 65_537]) {
            let payload = random(len);
            let coded = Coded::new(&payload);
            let all: [&[u8]; SHARDS] = std::array::from_fn(|position| coded.shard(position));
            assert!(len == 0 || oracle.verify(&all).unwrap());
            (0..SHARDS).for_each(|position| assert_eq!(reused.shard_of(&payload, position), all[position]));
            for lost in pairs() {
                let mut decoded = Vec::new();
                decode(without(all, lost), len, &mut decoded).unwrap();
                assert_eq!(decoded, payload);
            }
        }
    }

    #[test]
    fn the_matrix_is_the_one_that_stored_shards_were_written_with() {
        let identity = [[1, 0, 0, 0], [0, 1, 0, 0], [0, 0, 1, 0], [0, 0, 0, 1]];
        assert_eq!(
            parity(identity.each_ref().map(|row| &row[..])),
            [[0x1b, 0x1c, 0x12, 0x14], [0x1c, 0x1b, 0x14, 0x12]]
        );
    }

    #[test]
    fn an_unaligned_range_of_uneven_shards_is_rebuilt() {
        let mut data = [1000, 0, 777, 333].map(random);
        let [p, q] = parity(data.each_ref().map(Vec::as_slice));
        data.iter_mut().for_each(|shard| shard.resize(1000, 0));
        let all = [&data[0], &data[1], &data[2], &data[3], &p, &q].map(|shard| &shard[301..790]);
        for lost in pairs() {
            assert_eq!(rebuild(without(all, lost), lost[1]).unwrap(), all[lost[1]]);
        }
        assert_eq!(rebuild([Some(&p), Some(&p), Some(&p), None, None, None], 3), Err(Undecodable));
    }
}
