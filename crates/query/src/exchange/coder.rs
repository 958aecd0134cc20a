//! FSST's inner loop, which is the largest single cost of a shuffle of text.
//!
//! Each step must wait for the one before to learn where it starts. So this works on six stretches at
//! once, branches only for a byte that has no symbol, and keeps its tables small enough for the first cache.

use std::hint::{cold_path, select_unpredictable};

use fsst::{Compressor, ESCAPE_CODE};

#[cfg(target_arch = "x86_64")]
use super::wide_coder::WideCoder;

/// With more, their positions no longer fit the registers.
const LANES: usize = 6;
const SLOT_BITS: u32 = 12;

pub struct Coder {
    /// These three are by code. The escape code matches nothing, and takes one byte.
    symbols: [u64; 256],
    masks: [u64; 256],
    lengths: [usize; 256],
    /// Codes, by a hash of a text's first three bytes. A symbol that loses its slot goes unused.
    long: [u8; 1 << SLOT_BITS],
    /// By its first two.
    short: [u8; 1 << 16],
    #[cfg(target_arch = "x86_64")]
    wide: Option<WideCoder>,
}

fn slot(word: u64) -> usize {
    (((word as u32) << 8).wrapping_mul(0x9e37_79b1) >> (32 - SLOT_BITS)) as usize
}

impl Coder {
    pub fn new(trained: &Compressor) -> Box<Coder> {
        let (long, short) = ([ESCAPE_CODE; _], [ESCAPE_CODE; _]);
        let mut coder = Box::new(Coder {
            symbols: [1; _],
            masks: [0; _],
            lengths: [1; _],
            long,
            short,
            #[cfg(target_arch = "x86_64")]
            wide: WideCoder::new(trained),
        });
        let mut symbols: Vec<_> =
            trained.symbol_lengths().iter().zip(trained.symbol_table()).zip(0..ESCAPE_CODE).collect();
        symbols.sort_by_key(|((length, _), _)| **length);
        for ((&length, symbol), code) in symbols {
            let (symbol, at) = (symbol.to_u64(), usize::from(code));
            (coder.symbols[at], coder.lengths[at]) = (symbol, length.into());
            coder.masks[at] = u64::MAX >> (64 - 8 * length);
            match length {
                1 => coder.short[symbol as usize..].iter_mut().step_by(256).for_each(|pair| *pair = code),
                2 => coder.short[symbol as usize] = code,
                _ => coder.long[slot(symbol)] = code,
            }
        }
        coder
    }

    /// The code for the longest symbol that `word` starts with.
    #[inline(always)]
    fn step(&self, word: u64) -> u8 {
        let long = self.long[slot(word)];
        let fits = word & self.masks[usize::from(long)] == self.symbols[usize::from(long)];
        select_unpredictable(fits, long, self.short[usize::from(word as u16)])
    }

    /// Appends the codes for `text`.
    pub fn code(&self, text: &[u8], out: &mut Vec<u8>) {
        #[cfg(target_arch = "x86_64")]
        if let Some(wide) = &self.wide {
            return self.code_slowly(wide.code(text, out), out);
        }
        self.code_in_lanes(text, out);
    }

    fn code_in_lanes(&self, text: &[u8], out: &mut Vec<u8>) {
        let starts: [usize; LANES + 1] = std::array::from_fn(|lane| lane * text.len() / LANES);
        let mut room = Vec::<u8>::with_capacity(2 * text.len());
        let (from, to) = (text.as_ptr(), room.as_mut_ptr());
        // SAFETY: a lane reads a word only while it has eight bytes left, since a step takes at most eight.
        // A step takes at least one byte, and writes at most two. So a lane stays in its part of `room`,
        // which is twice as long as its text, and has written all that is then copied.
        unsafe {
            let mut reading: [_; LANES] = std::array::from_fn(|lane| from.add(starts[lane]));
            let mut writing: [_; LANES] = std::array::from_fn(|lane| to.add(2 * starts[lane]));
            let left = |reading: &[*const u8; LANES], lane: usize| {
                starts[lane + 1] - reading[lane].offset_from_unsigned(from)
            };
            while let Some(steps @ 1..) = (0..LANES).map(|lane| left(&reading, lane) / 8).min() {
                for step in 0..steps {
                    for lane in 0..LANES {
                        let word = u64::from_le(reading[lane].cast::<u64>().read_unaligned());
                        let code = self.step(word);
                        writing[lane].add(step).write(code);
                        if code == ESCAPE_CODE {
                            cold_path();
                            writing[lane] = writing[lane].add(1);
                            writing[lane].add(step).write(word as u8);
                        }
                        reading[lane] = reading[lane].add(self.lengths[usize::from(code)]);
                    }
                }
                writing = writing.map(|lane| lane.add(steps));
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
            let fits = |&code: &u8| self.lengths[usize::from(code)] <= text.len();
            let code = Some(self.step(super::bits::word(text))).filter(fits).unwrap_or(ESCAPE_CODE);
            out.push(code);
            out.extend((code == ESCAPE_CODE).then_some(first));
            text = &text[self.lengths[usize::from(code)]..];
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
            let text = text(count);
            for code in [Coder::code, Coder::code_in_lanes] {
                let mut codes = Vec::new();
                code(&coder, &text, &mut codes);
                assert_eq!(trained.decompressor().decompress(&codes), text);
                assert!(count < 200 || codes.len() < text.len() / 2);
            }
        }
    }

    #[test]
    fn a_full_table_codes_any_text_about_as_well_as_the_library() {
        let mut rng = fastrand::Rng::with_seed(1);
        let hex: String = (0..3000).map(|_| format!("PK{:012X}", rng.u64(..1 << 48))).collect();
        let russian: String = (0..20_000).map(|_| rng.char('а'..='я')).collect();
        let noise: Vec<u8> = (0..20_000).map(|_| rng.u8(..)).collect();
        let texts = [hex.as_bytes(), russian.as_bytes(), include_bytes!("outbox.rs"), &noise];
        for sample in texts {
            let trained = Compressor::train(&vec![sample]);
            for text in texts {
                let mut codes = Vec::new();
                Coder::new(&trained).code(text, &mut codes);
                assert_eq!(trained.decompressor().decompress(&codes), text);
                let usual = trained.compress(text).len();
                assert!(
                    text != sample || codes.len() < usual + usual / 10,
                    "{} against {usual}",
                    codes.len()
                );
            }
        }
    }
}
