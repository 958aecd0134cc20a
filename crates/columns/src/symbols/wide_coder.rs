//! FSST's inner loop with AVX-512, for 64 bytes at a time.
//!
//! It finds the best symbol at every position at once, in tables that byte shuffles can index. Each symbol's length
//! says where the next starts, and squaring that map six times lists the positions that the codes pass through.

use std::arch::x86_64::*;
use std::cmp::Reverse;

use fsst::ESCAPE_CODE;

use super::refine;

const BLOCK: usize = 64;
/// The longest symbol, at a block's last position, ends here.
const WINDOW: usize = BLOCK + 7;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Table([u8; 256]);

pub struct WideCoder {
    /// Codes, by their one byte.
    singles: Table,
    pairs: Symbols<2, 2>,
    longer: Symbols<3, 8>,
}

/// Symbols of `KEY` to `MOST` bytes, by slot. One that finds no slot goes unused.
struct Symbols<const KEY: usize, const MOST: usize> {
    /// A symbol's slot is the sum of a term for the low seven bits of each of its first bytes.
    terms: [Table; KEY],
    bytes: [Table; MOST],
    /// Zero for an empty slot.
    lengths: Table,
    codes: Table,
}

#[derive(Clone, Copy)]
struct Symbol {
    bytes: [u8; 8],
    length: u8,
    code: u8,
}

impl<const KEY: usize, const MOST: usize> Symbols<KEY, MOST> {
    fn new(all: &[Symbol]) -> Self {
        let own: Vec<_> = all.iter().filter(|symbol| (KEY..=MOST).contains(&symbol.length.into())).collect();
        let tries = (1..32).step_by(2).map(|stride| Self::place(&own, stride));
        tries
            .min_by_key(|placed| placed.lengths.0.iter().filter(|&&length| length == 0).count())
            .expect("it tries")
    }

    /// The later bytes' terms are their ranks. Each first byte's then shifts its symbols to where most are free.
    fn place(symbols: &[&Symbol], stride: u8) -> Self {
        let empty = Table([0; _]);
        let mut placed = Symbols { terms: [empty; _], bytes: [empty; _], lengths: empty, codes: empty };
        let key = |symbol: &Symbol, nth: usize| usize::from(symbol.bytes[nth] & 127);
        for nth in 1..KEY {
            let mut used = [false; 128];
            symbols.iter().for_each(|symbol| used[key(symbol, nth)] = true);
            for (byte, rank) in (0..128).filter(|&byte| used[byte]).zip(0u8..) {
                placed.terms[nth].0[byte] = rank.wrapping_mul(if nth == KEY - 1 { stride } else { 1 });
            }
        }
        let mut rows = vec![Vec::new(); 128];
        for &symbol in symbols {
            let column =
                (1..KEY).fold(0u8, |sum, nth| sum.wrapping_add(placed.terms[nth].0[key(symbol, nth)]));
            rows[key(symbol, 0)].push((column, symbol));
        }
        rows.retain(|row| !row.is_empty());
        rows.sort_by_key(|row| Reverse(row.len()));
        for row in rows {
            let slots =
                |shift: u8| row.iter().map(move |(column, _)| usize::from(column.wrapping_add(shift)));
            let taken = |&shift: &u8| slots(shift).filter(|&slot| placed.lengths.0[slot] > 0).count();
            let shift = (0..=255).find(|shift| taken(shift) == 0).or_else(|| (0..=255).min_by_key(taken));
            placed.terms[0].0[key(row[0].1, 0)] = shift.unwrap_or(0);
            for (slot, (_, symbol)) in slots(shift.unwrap_or(0)).zip(&row) {
                if placed.lengths.0[slot] == 0 {
                    (placed.lengths.0[slot], placed.codes.0[slot]) = (symbol.length, symbol.code);
                    placed.bytes.iter_mut().zip(symbol.bytes).for_each(|(table, byte)| table.0[slot] = byte);
                }
            }
        }
        placed
    }

    /// Replaces the `best` codes and lengths wherever one of these symbols starts. Each of `text` begins a byte later.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi")]
    fn improve(&self, text: &[__m512i; 8], best: [__m512i; 2]) -> [__m512i; 2] {
        let mut slots = _mm512_setzero_si512();
        for (terms, &bytes) in self.terms.iter().zip(text) {
            slots = _mm512_add_epi8(slots, terms.half(0, bytes));
        }
        let lengths = self.lengths.look_up(slots);
        let mut differ = _mm512_setzero_si512();
        for (nth, (own, &bytes)) in self.bytes.iter().zip(text).enumerate() {
            let mut bits = _mm512_xor_si512(own.look_up(slots), bytes);
            if nth >= KEY {
                bits =
                    _mm512_maskz_mov_epi8(_mm512_cmpgt_epu8_mask(lengths, _mm512_set1_epi8(nth as i8)), bits);
            }
            differ = _mm512_or_si512(differ, bits);
        }
        let fits = _mm512_mask_testn_epi8_mask(_mm512_test_epi8_mask(lengths, lengths), differ, differ);
        [
            _mm512_mask_mov_epi8(best[0], fits, self.codes.look_up(slots)),
            _mm512_mask_mov_epi8(best[1], fits, lengths),
        ]
    }
}

impl Table {
    /// The entries at the low seven bits of `indices`, in one half.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi")]
    fn half(&self, half: usize, indices: __m512i) -> __m512i {
        let quarters = self.0.as_chunks().0;
        _mm512_permutex2var_epi8(load(&quarters[2 * half]), indices, load(&quarters[2 * half + 1]))
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi")]
    fn look_up(&self, indices: __m512i) -> __m512i {
        _mm512_mask_mov_epi8(self.half(0, indices), _mm512_movepi8_mask(indices), self.half(1, indices))
    }
}

#[inline]
fn load(bytes: &[u8; BLOCK]) -> __m512i {
    // SAFETY: both are 64 plain bytes.
    unsafe { std::mem::transmute(*bytes) }
}

#[inline]
fn bytes(vector: __m512i) -> [u8; BLOCK] {
    // SAFETY: as above.
    unsafe { std::mem::transmute(vector) }
}

impl WideCoder {
    /// `None` if the processor lacks the instructions.
    pub fn new(trained: &[refine::Symbol]) -> Option<WideCoder> {
        let symbols: Vec<_> = refine::with_codes(trained)
            .map(|(own, code)| Symbol { bytes: own.bytes.to_le_bytes(), length: own.length, code })
            .collect();
        let mut singles = Table([ESCAPE_CODE; _]);
        for symbol in symbols.iter().filter(|symbol| symbol.length == 1) {
            singles.0[usize::from(symbol.bytes[0])] = symbol.code;
        }
        (is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("popcnt"))
        .then(|| WideCoder { singles, pairs: Symbols::new(&symbols), longer: Symbols::new(&symbols) })
    }

    /// Appends the codes for all but the last few bytes of `text`, and returns those.
    pub fn code<'t>(&self, text: &'t [u8], out: &mut Vec<u8>) -> &'t [u8] {
        // SAFETY: `new` found the instructions.
        unsafe { self.code_blocks(text, out) }
    }

    #[target_feature(enable = "avx512bw,avx512vbmi,popcnt")]
    fn code_blocks<'t>(&self, mut text: &'t [u8], out: &mut Vec<u8>) -> &'t [u8] {
        let (places, block) =
            (load(&std::array::from_fn(|place| place as u8)), _mm512_set1_epi8(BLOCK as i8));
        // A place past the block leads to itself.
        let beyond = _mm512_add_epi8(places, block);
        // Where the block's first symbol starts, in every lane.
        let mut start = _mm512_setzero_si512();
        while let Some(window) = text.first_chunk::<WINDOW>() {
            let shifted =
                std::array::from_fn(|nth| load(window[nth..].first_chunk().expect("it is in the window")));
            // Otherwise the compiler copies the tables to the stack, where each load spans two cache lines.
            let WideCoder { singles, pairs, longer } = std::hint::black_box(self);
            let singles = [singles.look_up(shifted[0]), _mm512_set1_epi8(1)];
            let [codes, lengths] = longer.improve(&shifted, pairs.improve(&shifted, singles));
            // Each lane takes as many steps as its number, by that number's bits.
            let (mut jumps, mut visited) = (_mm512_add_epi8(places, lengths), start);
            for bit in 0..BLOCK.ilog2() {
                let lanes = _mm512_test_epi8_mask(places, _mm512_set1_epi8(1 << bit));
                visited = _mm512_mask2_permutex2var_epi8(jumps, visited, lanes, beyond);
                jumps = _mm512_permutex2var_epi8(jumps, jumps, beyond);
            }
            start = _mm512_sub_epi8(_mm512_permutexvar_epi8(start, jumps), block);
            let (inside, codes) =
                (_mm512_cmplt_epu8_mask(visited, block), _mm512_permutexvar_epi8(visited, codes));
            let count = inside.count_ones() as usize;
            if _mm512_mask_cmpeq_epi8_mask(inside, codes, _mm512_set1_epi8(ESCAPE_CODE as i8)) == 0 {
                out.extend_from_slice(&bytes(codes));
                out.truncate(out.len() - BLOCK + count);
            } else {
                with_escapes(
                    &bytes(codes)[..count],
                    bytes(_mm512_permutexvar_epi8(visited, shifted[0])),
                    out,
                );
            }
            text = &text[BLOCK..];
        }
        &text[usize::from(bytes(start)[0])..]
    }
}

/// Puts each escape's byte after it. `firsts` has the first byte that each code stands for.
fn with_escapes(codes: &[u8], firsts: [u8; BLOCK], out: &mut Vec<u8>) {
    let (mut both, mut length) = ([0; 2 * BLOCK], 0);
    for (&code, first) in codes.iter().zip(firsts) {
        both[length..length + 2].copy_from_slice(&[code, first]);
        length += 1 + usize::from(code == ESCAPE_CODE);
    }
    out.extend_from_slice(&both[..length]);
}
