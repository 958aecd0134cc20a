//! Compresses text with FSST: a table gives one-byte codes to a column's most useful short strings.
//!
//! On names, addresses and the like it saves about as much as zstd does, for a quarter of the time. And each value's
//! codes stand alone, so they can be picked, moved and sent without being decoded.

mod coder;
mod refine;
#[cfg(target_arch = "x86_64")]
mod wide_coder;

use arrow::array::ArrayRef;
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::DataType;
use fsst::ESCAPE_CODE;
use lg_types::{Error, Result};

pub use self::coder::Coder;
use self::refine::Symbol;

/// UTF-8 never has this byte, and no learnt symbol does. Between values, it keeps a symbol from spanning two.
const SEPARATOR: u8 = 0xff;
/// UTF-8 never has this byte either, so it cannot follow an escape. Learnt symbols have the codes below it.
const SEPARATOR_CODE: u8 = 0xfe;
pub const LONGEST_SYMBOL: usize = 8;
/// Codes that are decoded in one step.
const STEP: usize = 8;

/// What each code stands for.
#[derive(Debug, PartialEq, Eq)]
pub struct Symbols {
    /// The first byte is lowest.
    words: [u64; 256],
    /// At most [`LONGEST_SYMBOL`].
    lengths: [u8; 256],
    /// All that were learnt are.
    are_ascii: bool,
}

impl Symbols {
    fn new(learnt: &[Symbol]) -> Symbols {
        let are_ascii = learnt.iter().all(|symbol| symbol.bytes.to_le_bytes().is_ascii());
        let mut symbols = Symbols { words: [0; _], lengths: [0; _], are_ascii };
        for (Symbol { bytes, length }, code) in refine::with_codes(learnt) {
            (symbols.words[usize::from(code)], symbols.lengths[usize::from(code)]) = (bytes, length);
        }
        symbols
    }

    /// Each learnt symbol's length and bytes, and then a zero.
    pub fn describe(&self) -> Vec<u8> {
        let learnt = self.words.iter().zip(self.lengths).take(SEPARATOR_CODE.into());
        let mut out = Vec::new();
        for (word, length) in learnt.filter(|&(_, length)| length > 0) {
            out.push(length);
            out.extend_from_slice(&word.to_le_bytes()[..length.into()]);
        }
        out.push(0);
        out
    }

    /// Takes what [`Symbols::describe`] gave.
    pub fn parse(input: &mut &[u8]) -> Option<Symbols> {
        let mut learnt = Vec::new();
        while let length @ 1.. = *input.split_off_first()? {
            let bytes = input.split_off(..usize::from(length)).filter(|own| own.len() <= LONGEST_SYMBOL)?;
            learnt.push(Symbol { bytes: word(bytes), length });
        }
        Some(Symbols::new(&learnt))
    }

    /// Appends the text of `codes`, which is at most `most` bytes long. Returns whether it is sure to be ASCII.
    pub fn decode(&self, mut codes: &[u8], most: usize, out: &mut Vec<u8>) -> Result<bool> {
        const ONES: u64 = u64::MAX / 0xff;
        out.reserve(most + STEP * LONGEST_SYMBOL);
        let (start, mut written, mut is_ascii) = (out.spare_capacity_mut().as_mut_ptr(), 0, self.are_ascii);
        // SAFETY: a step begins at most `most` bytes in. It writes at most `STEP` words, each at most a word further.
        let write =
            |at: usize, word: u64| unsafe { start.add(at).cast::<u64>().write_unaligned(word.to_le()) };
        let put = |at: usize, &code: &u8| {
            write(at, self.words[usize::from(code)]);
            at + usize::from(self.lengths[usize::from(code)])
        };
        // Only the two highest codes have their upper seven bits set.
        let are_learnt = |step: &[u8; STEP]| {
            let unset = !(u64::from_le_bytes(*step) | ONES);
            unset.wrapping_sub(ONES) & !unset & ONES << 7 == 0
        };
        while written <= most {
            if let Some((step, rest)) = codes.split_first_chunk().filter(|(step, _)| are_learnt(step)) {
                (written, codes) = (step.iter().fold(written, put), rest);
                continue;
            }
            let learnt = codes.iter().take(STEP).take_while(|&&code| code < SEPARATOR_CODE).count();
            written = codes[..learnt].iter().fold(written, put);
            let byte;
            (byte, codes) = match codes[learnt..] {
                [ESCAPE_CODE, byte, ref rest @ ..] => (byte, rest),
                [SEPARATOR_CODE, ref rest @ ..] => (SEPARATOR, rest),
                [] if written <= most => {
                    // SAFETY: each write covered the bytes up to the next.
                    unsafe { out.set_len(out.len() + written) };
                    return Ok(is_ascii);
                }
                _ => break,
            };
            write(written, byte.into());
            (written, is_ascii) = (written + 1, is_ascii && byte.is_ascii());
        }
        Err(mismatch())
    }

    /// A text or binary column, from all its values' codes. The `offsets` are those of the text, from zero.
    pub fn column(
        &self,
        ty: &DataType,
        offsets: OffsetBuffer<i32>,
        codes: &[u8],
        nulls: Option<NullBuffer>,
    ) -> Result<ArrayRef> {
        let (length, mut text) = (offsets[offsets.len() - 1] as usize, Vec::new());
        let is_ascii = self.decode(codes, length, &mut text)?;
        if text.len() != length {
            return Err(mismatch());
        }
        crate::assemble(ty, offsets, text, nulls, is_ascii)
    }
}

fn mismatch() -> Error {
    Error::internal("coded text does not match its length")
}

/// The first eight bytes, padded with zeros.
#[inline]
pub fn word(bytes: &[u8]) -> u64 {
    bytes.first_chunk().map_or_else(|| last_word(bytes), |word| u64::from_le_bytes(*word))
}

#[cold]
fn last_word(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_codes_give_their_text_or_an_error_and_never_bad_utf8() {
        let (mut rng, coder) = (fastrand::Rng::with_seed(1), Coder::learn(&[include_bytes!("mod.rs")], true));
        let symbols = Symbols::parse(&mut &coder.symbols().describe()[..]).unwrap();
        assert_eq!(symbols, **coder.symbols());
        for _ in 0..20_000 {
            let code = |_| if rng.u8(..12) == 0 { rng.u8(253..) } else { rng.u8(..) };
            let codes = Vec::from_iter((0..40).map(code));
            let (codes, mut expected, mut is_cut) = (&codes[..rng.usize(..40)], Vec::new(), false);
            let mut rest = codes.iter().map(|&code| usize::from(code));
            while let Some(code) = rest.next() {
                expected.extend(&symbols.words[code].to_le_bytes()[..symbols.lengths[code].into()]);
                if code == 255 {
                    is_cut = rest.next().inspect(|&byte| expected.push(byte as u8)).is_none();
                }
            }
            let (most, mut text) = (rng.usize(..=2 * expected.len()), Vec::new());
            match symbols.decode(codes, most, &mut text) {
                Ok(is_ascii) => assert_eq!((&text, is_ascii), (&expected, expected.is_ascii())),
                Err(_) => assert!(is_cut || most < expected.len()),
            }
            let column = symbols.column(&DataType::Utf8, OffsetBuffer::from_lengths([most]), codes, None);
            assert_eq!(
                column.is_ok(),
                !is_cut && most == expected.len() && str::from_utf8(&expected).is_ok()
            );
        }
    }
}
