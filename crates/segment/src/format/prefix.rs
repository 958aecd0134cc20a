//! Decompresses an LZ4 block only as far as it is needed, which `lz4_flex` cannot do.
//!
//! A lookup wants one value of a page, so on average it can leave half of the page alone.

/// Short copies move this much whatever their length, which saves a call and a branch.
const STRIDE: usize = 32;
const LEAST_MATCH: usize = 4;

pub struct Prefix<'a> {
    input: &'a [u8],
    output: &'a mut [u8],
    done: usize,
}

impl<'a> Prefix<'a> {
    /// `input` is an intact block that holds `len` bytes.
    pub fn new(input: &'a [u8], len: usize, buffer: &'a mut Vec<u8>) -> Prefix<'a> {
        buffer.resize(buffer.len().max(len + STRIDE), 0);
        Prefix { input, output: buffer, done: 0 }
    }

    /// At least the first `len` bytes, or all that there are.
    pub fn first(&mut self, len: usize) -> &[u8] {
        let (mut input, output, mut done) = (self.input, &mut *self.output, self.done);
        while done < len
            && let Some(&token) = input.split_off_first()
        {
            let literals = take_length(token >> 4, &mut input);
            match input.get(..STRIDE).filter(|_| literals <= STRIDE) {
                Some(stride) => output[done..][..STRIDE].copy_from_slice(stride),
                None => output[done..][..literals].copy_from_slice(&input[..literals]),
            }
            (input, done) = (&input[literals..], done + literals);

            // The last sequence has no match.
            let Some((distance, rest)) = input.split_first_chunk() else { break };
            input = rest;
            let from = done - usize::from(u16::from_le_bytes(*distance));
            let end = done + LEAST_MATCH + take_length(token & 0xf, &mut input);
            if end - done <= STRIDE.min(done - from) {
                output.copy_within(from..from + STRIDE, done);
            } else {
                repeat(&mut output[from..end], done - from);
            }
            done = end;
        }
        (self.input, self.done) = (input, done);
        &output[..done]
    }
}

/// Fills `bytes` with copies of its first `filled`.
fn repeat(bytes: &mut [u8], mut filled: usize) {
    assert!(filled > 0, "a match lies behind its copy");
    while filled < bytes.len() {
        bytes.copy_within(..filled.min(bytes.len() - filled), filled);
        filled *= 2;
    }
}

#[inline]
fn take_length(nibble: u8, input: &mut &[u8]) -> usize {
    let (mut length, mut goes_on) = (usize::from(nibble), nibble == 0xf);
    while goes_on && let Some(&byte) = input.split_off_first() {
        (length, goes_on) = (length + usize::from(byte), byte == u8::MAX);
    }
    length
}

#[test]
fn every_prefix_is_that_of_the_original() {
    let (mut rng, mut buffer) = (fastrand::Rng::with_seed(1), Vec::new());
    for _ in 0..2000 {
        let mut original = vec![rng.u8(..)];
        for _ in 0..rng.usize(..40) {
            let longest = [4, 40, 700][rng.usize(..3)];
            let (len, distance) = (rng.usize(..longest), rng.usize(1..=original.len().min(longest)));
            match rng.bool() {
                true => original.extend((0..len).map(|_| rng.u8(..))),
                false => (0..len).for_each(|_| original.push(original[original.len() - distance])),
            }
        }
        let compressed = lz4_flex::block::compress(&original);
        let (mut prefix, mut len) = (Prefix::new(&compressed, original.len(), &mut buffer), 0);
        while len <= original.len() {
            let first = prefix.first(len);
            assert!(first.len() >= len && original.starts_with(first));
            len += rng.usize(1..300);
        }
        assert_eq!(prefix.first(usize::MAX), original);
    }
}
