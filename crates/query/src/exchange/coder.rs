//! FSST's inner loop, which is the largest single cost of a shuffle of text.
//!
//! Each step must wait for the one before to learn where it starts. So this works on eight stretches at
//! once, without a branch, which is 1.7 times as fast as the library's own loop.

use std::hint::select_unpredictable;

use fsst::{Compressor, ESCAPE_CODE};

const LANES: usize = 8;
const SLOT_BITS: u32 = 11;

pub struct Coder {
    /// By a text's first two bytes.
    short: Box<[Step; 1 << 16]>,
    /// By a hash of its first three. A symbol that loses its slot goes unused.
    long: Box<[Long; 1 << SLOT_BITS]>,
}

#[derive(Clone, Copy)]
struct Long {
    symbol: u64,
    mask: u64,
    step: Step,
}

/// From the lowest byte: two bytes of output, how many of those count (1 or 2), and how many bytes of
/// text they stand for (1 to 8).
type Step = u32;

fn escape(byte: u8) -> Step {
    u32::from_le_bytes([ESCAPE_CODE, byte, 2, 1])
}

fn slot(word: u64) -> usize {
    (((word as u32) << 8).wrapping_mul(0x9e37_79b1) >> (32 - SLOT_BITS)) as usize
}

impl Coder {
    pub fn new(trained: &Compressor) -> Coder {
        let symbols = trained.symbol_table().iter().zip(trained.symbol_lengths()).zip(0..=u8::MAX);
        let symbols = symbols.map(|((symbol, &length), code)| {
            (symbol.to_u64(), length, u32::from_le_bytes([code, 0, 1, length]))
        });
        let mut single: [Step; 256] = std::array::from_fn(|byte| escape(byte as u8));
        for (symbol, _, step) in symbols.clone().filter(|&(_, length, _)| length == 1) {
            single[symbol as usize] = step;
        }
        let (mut short, mut long) = (single.repeat(256), Box::new([Long { symbol: 1, mask: 0, step: 0 }; _]));
        for (symbol, length, step) in symbols {
            match length {
                2 => short[symbol as usize] = step,
                3..=8 => long[slot(symbol)] = Long { symbol, mask: u64::MAX >> (64 - 8 * length), step },
                _ => {}
            }
        }
        Coder { short: short.try_into().expect("it has a step for each two bytes"), long }
    }

    /// The code for the longest symbol that `word` starts with.
    #[inline(always)]
    fn step(&self, word: u64) -> Step {
        let long = &self.long[slot(word)];
        select_unpredictable(word & long.mask == long.symbol, long.step, self.short[usize::from(word as u16)])
    }

    /// Appends the codes for `text`.
    pub fn code(&self, text: &[u8], out: &mut Vec<u8>) {
        let starts: [usize; LANES + 1] = std::array::from_fn(|lane| lane * text.len() / LANES);
        let mut room = Vec::<u8>::with_capacity(2 * text.len());
        let (from, to) = (text.as_ptr(), room.as_mut_ptr());
        // SAFETY: a lane reads a word only while it has eight bytes left, since a step takes at most eight.
        // A step writes two bytes, and keeps no more than two for each that it takes. So a lane stays in its
        // part of `room`, which is twice as long as its text, and has written all that is then copied.
        unsafe {
            let mut reading: [_; LANES] = std::array::from_fn(|lane| from.add(starts[lane]));
            let mut writing: [_; LANES] = std::array::from_fn(|lane| to.add(2 * starts[lane]));
            let left = |reading: &[*const u8; LANES], lane: usize| {
                starts[lane + 1] - reading[lane].offset_from_unsigned(from)
            };
            while let Some(steps @ 1..) = (0..LANES).map(|lane| left(&reading, lane) / 8).min() {
                for _ in 0..steps {
                    for lane in 0..LANES {
                        let step = self.step(u64::from_le(reading[lane].cast::<u64>().read_unaligned()));
                        writing[lane].cast::<u16>().write_unaligned((step as u16).to_le());
                        writing[lane] = writing[lane].add(usize::from((step >> 16) as u8));
                        reading[lane] = reading[lane].add(step as usize >> 24);
                    }
                }
            }
            for lane in 0..LANES {
                let codes = to.add(2 * starts[lane]);
                out.extend_from_slice(std::slice::from_raw_parts(
                    codes,
                    writing[lane].offset_from_unsigned(codes),
                ));
                self.code_slowly(&text[starts[lane + 1] - left(&reading, lane)..starts[lane + 1]], out);
            }
        }
    }

    fn code_slowly(&self, mut text: &[u8], out: &mut Vec<u8>) {
        while let Some(&first) = text.first() {
            let step =
                Some(self.step(super::bits::word(text))).filter(|step| (step >> 24) as usize <= text.len());
            let [code, byte, written, taken] = step.unwrap_or(escape(first)).to_le_bytes();
            out.push(code);
            out.extend((written == 2).then_some(byte));
            text = &text[taken.into()..];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_library_decodes_what_this_codes() {
        let mut rng = fastrand::Rng::with_seed(1);
        let words: [&[u8]; 7] =
            [b"crates", b" of ", b"\0\0\0", b"a\0", b"\xff\xff", b"long enough to split", b"7"];
        let mut text = |count| -> Vec<u8> {
            let piece = |_| if rng.u8(..8) == 0 { vec![rng.u8(..)] } else { words[rng.usize(..7)].to_vec() };
            (0..count).flat_map(piece).collect()
        };
        let trained = Compressor::train(&vec![&text(300)[..]]);
        let coder = Coder::new(&trained);
        for count in 0..500 {
            let (text, mut codes) = (text(count), Vec::new());
            coder.code(&text, &mut codes);
            assert_eq!(trained.decompressor().decompress(&codes), text);
            assert!(count < 200 || codes.len() < text.len() / 2);
        }
    }
}
