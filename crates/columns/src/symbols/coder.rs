//! Turns text into codes.
//!
//! Each step must wait for the one before to learn where it starts. So this works on six stretches at
//! once, branches only for a byte that has no symbol, and keeps its tables small enough for the first cache.

use std::hint::{cold_path, select_unpredictable};
use std::sync::Arc;

use fsst::ESCAPE_CODE;

use super::refine::{self, Symbol};
#[cfg(target_arch = "x86_64")]
use super::wide_coder::WideCoder;
use super::{SEPARATOR, SEPARATOR_CODE, Symbols};

/// With more, their positions no longer fit the registers.
const LANES: usize = 6;
const SLOT_BITS: u32 = 10;
/// How many hash functions to try for one that gives each symbol a slot.
const TRIES: u32 = 256;

/// A code, and above it the number of bytes that it stands for.
type Match = u16;
const ESCAPE: Match = 1 << 8 | ESCAPE_CODE as Match;

pub struct Coder {
    table: Arc<Symbols>,
    /// These three are by a hash of a text's first three bytes. A symbol that loses its slot goes unused.
    symbols: [u64; 1 << SLOT_BITS],
    masks: [u64; 1 << SLOT_BITS],
    long: [Match; 1 << SLOT_BITS],
    factor: u32,
    /// By its first two.
    short: [Match; 1 << 16],
    #[cfg(target_arch = "x86_64")]
    wide: Option<WideCoder>,
}

fn slot(word: u64, factor: u32) -> usize {
    ((word as u32).wrapping_mul(factor) >> (32 - SLOT_BITS)) as usize
}

/// The one that gives the most of `symbols` a slot. Its low byte is zero, so that a word's fourth byte does not count.
fn best_factor(symbols: &[u64]) -> u32 {
    let slots_used = |&factor: &u32| {
        let mut used = [false; 1 << SLOT_BITS];
        symbols.iter().filter(|&&symbol| !std::mem::replace(&mut used[slot(symbol, factor)], true)).count()
    };
    let factors = (1..=TRIES).map(|nth| (nth.wrapping_mul(0x9e37_79b1) | 1) << 8);
    factors.max_by_key(slots_used).expect("it tries")
}

impl Coder {
    /// Takes about 2 ms, and 4 more if it `refines` the table, which shortens the codes by up to a fifth.
    pub fn learn(texts: &[&[u8]], refines: bool) -> Box<Coder> {
        let trained = refine::train(texts);
        Coder::new(&if refines { refine::refine(&trained, texts) } else { trained })
    }

    pub fn symbols(&self) -> &Arc<Symbols> {
        &self.table
    }

    pub(super) fn new(trained: &[Symbol]) -> Box<Coder> {
        let mut symbols: Vec<_> = refine::with_codes(trained).collect();
        symbols.sort_by_key(|(symbol, _)| symbol.length);
        let long = trained.iter().filter(|symbol| symbol.length > 2).map(|symbol| symbol.bytes);
        let mut coder = Box::new(Coder {
            table: Symbols::new(trained).into(),
            // An empty slot matches nothing.
            symbols: [1; _],
            masks: [0; _],
            long: [ESCAPE; _],
            factor: best_factor(&Vec::from_iter(long)),
            short: [ESCAPE; _],
            #[cfg(target_arch = "x86_64")]
            wide: WideCoder::new(trained),
        });
        for (Symbol { bytes: symbol, length }, code) in symbols {
            let found = Match::from_le_bytes([code, length]);
            match length {
                1 => coder.short[symbol as usize..].iter_mut().step_by(256).for_each(|pair| *pair = found),
                2 => coder.short[symbol as usize] = found,
                _ => {
                    let at = slot(symbol, coder.factor);
                    (coder.symbols[at], coder.long[at]) = (symbol, found);
                    coder.masks[at] = u64::MAX >> (64 - 8 * length);
                }
            }
        }
        coder
    }

    /// The code and length of the longest symbol that `word` starts with.
    #[inline(always)]
    fn step(&self, word: u64) -> (u8, usize) {
        let at = slot(word, self.factor);
        let [long, short] = [self.long[at], self.short[usize::from(word as u16)]].map(usize::from);
        let found = select_unpredictable(word & self.masks[at] == self.symbols[at], long, short);
        (found as u8, found >> 8)
    }

    /// Appends the codes for `text`.
    pub fn code(&self, text: &[u8], out: &mut Vec<u8>) {
        #[cfg(target_arch = "x86_64")]
        if let Some(wide) = &self.wide {
            return self.code_slowly(wide.code(text, out), out);
        }
        self.code_in_lanes(text, out);
    }

    /// The codes of `values`, which are UTF-8, end to end, and how many each has.
    pub fn code_each(&self, values: &[&[u8]]) -> (Vec<u8>, Vec<i64>) {
        let text = values.join(&SEPARATOR);
        let mut joined = Vec::with_capacity(text.len());
        self.code(&text, &mut joined);
        joined.extend(values.first().map(|_| SEPARATOR_CODE));
        let (mut codes, mut counts, mut start) =
            (Vec::with_capacity(joined.len() + crate::SHORT), Vec::with_capacity(values.len()), 0);
        for end in memchr::memchr_iter(SEPARATOR_CODE, &joined) {
            crate::append_bytes(&mut codes, &joined, start..end);
            counts.push((end - std::mem::replace(&mut start, end + 1)) as i64);
        }
        assert_eq!(counts.len(), values.len(), "text is UTF-8");
        (codes, counts)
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
                        let (code, length) = self.step(word);
                        writing[lane].add(step).write(code);
                        if code == ESCAPE_CODE {
                            cold_path();
                            writing[lane] = writing[lane].add(1);
                            writing[lane].add(step).write(word as u8);
                        }
                        reading[lane] = reading[lane].add(length);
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
            let found = Some(self.step(super::word(text))).filter(|(_, length)| *length <= text.len());
            let (code, length) = found.unwrap_or((ESCAPE_CODE, 1));
            out.push(code);
            out.extend((code == ESCAPE_CODE).then_some(first));
            text = &text[length..];
        }
    }
}

#[cfg(test)]
mod tests {
    use fsst::Compressor;

    use super::super::refine::{refine, train};
    use super::*;

    fn decoded(table: &[Symbol], codes: &[u8]) -> Vec<u8> {
        let (mut symbols, mut lengths) = ([fsst::Symbol::ZERO; 255], [0; 255]);
        for (own, code) in refine::with_codes(table).map(|(own, code)| (own, usize::from(code))) {
            (symbols[code], lengths[code]) = (fsst::Symbol::from_slice(&own.bytes.to_le_bytes()), own.length);
        }
        fsst::Decompressor::new(&symbols, &lengths).decompress(codes)
    }

    #[test]
    fn the_library_decodes_what_this_codes() {
        let mut rng = fastrand::Rng::with_seed(1);
        let words: [&[u8]; 7] =
            [b"crates", b" of ", b"\0\0\0", b"a\0", b"\xff\xff", b"long enough to split", b"7"];
        let mut text = |count| -> Vec<u8> {
            let piece = |_| if rng.u8(..8) == 0 { vec![rng.u8(..)] } else { words[rng.usize(..7)].to_vec() };
            (0..count).flat_map(piece).collect()
        };
        let trained = train(&[&text(300)]);
        let coder = Coder::new(&trained);
        for count in 0..500 {
            let text = text(count);
            for code in [Coder::code, Coder::code_in_lanes] {
                let mut codes = Vec::new();
                code(&coder, &text, &mut codes);
                assert_eq!(decoded(&trained, &codes), text);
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
        let texts = [hex.as_bytes(), russian.as_bytes(), include_bytes!("wide_coder.rs"), &noise];
        for (sample, is_refined) in texts.into_iter().flat_map(|text| [(text, false), (text, true)]) {
            let (library, trained) = (Compressor::train(&vec![sample]), train(&[sample]));
            let trained = if is_refined { refine(&trained, &[sample]) } else { trained };
            for (text, code) in texts.into_iter().flat_map(|text| {
                [(text, Coder::code as fn(&Coder, &[u8], &mut Vec<u8>)), (text, Coder::code_in_lanes)]
            }) {
                let mut codes = Vec::new();
                code(&Coder::new(&trained), text, &mut codes);
                assert_eq!(decoded(&trained, &codes), text);
                let usual = library.compress(text).len();
                assert!(
                    text != sample || codes.len() < usual + usual / 10,
                    "{} against {usual}",
                    codes.len()
                );
            }
        }
    }
}
