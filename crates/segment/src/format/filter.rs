//! A Bloom filter of a file's keys. All of a key's bits lie in one word, so a test is one memory access.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// With five bits set for each key, about 1% of absent keys pass.
const BITS_PER_KEY: usize = 12;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Filter(Bytes);

impl Filter {
    /// Part of the stored format, so not a library's hash, which may change.
    pub fn hash(key: &[u8]) -> u64 {
        key.chunks(8).fold(key.len() as u64, |hash, chunk| {
            let word = chunk.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
            // SplitMix64's finalizer.
            let hash = (hash ^ word).wrapping_add(0x9e37_79b9_7f4a_7c15);
            let hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            hash ^ hash >> 31
        })
    }

    pub(crate) fn new(hashes: &[u64]) -> Filter {
        let mut words = vec![[0; 8]; hashes.len() * BITS_PER_KEY / 64 + 1];
        for &hash in hashes {
            let (word, bits) = Filter::place(hash, words.len());
            words[word] = (u64::from_le_bytes(words[word]) | bits).to_le_bytes();
        }
        Filter(words.into_flattened().into())
    }

    pub(crate) fn words(&self) -> usize {
        self.0.len() / size_of::<u64>()
    }

    pub fn may_contain(&self, hash: u64) -> bool {
        let words = self.0.as_chunks().0;
        let (word, bits) = Filter::place(hash, words.len());
        u64::from_le_bytes(words[word]) & bits == bits
    }

    /// Which of so many words has a key's bits, and those bits.
    pub fn place(hash: u64, words: usize) -> (usize, u64) {
        let bits = (0..5).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63));
        ((((hash >> 32) * words as u64) >> 32) as usize, bits)
    }
}

impl crate::Weighed for Filter {
    fn bytes(&self) -> usize {
        self.0.len() + 96
    }
}
