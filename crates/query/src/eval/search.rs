//! Finds a short text in another, where each row has its own of both.
//!
//! A library's searcher costs more to set up or call than such a search takes. This one tests 64 places at a
//! time for the wanted text's first and last bytes, so that its loop seldom runs a number of times that
//! the processor did not expect.

use arrow::array::{Array, StringArray};
use wide::u8x16;

const PLACES: usize = 64;

/// Takes the wanted text's first and last bytes, and the bytes where each would be. Gives a bit for each place that has
/// both, and whether all the places' bytes are ASCII.
trait Test: Fn([u8; 2], &[u8; PLACES], &[u8; PLACES]) -> (u64, bool) + Copy {}

impl<T: Fn([u8; 2], &[u8; PLACES], &[u8; PLACES]) -> (u64, bool) + Copy> Test for T {}

/// For each row: in characters, from 1, or 0 if it is not there.
pub fn positions(within: &StringArray, wanted: &StringArray) -> Vec<i32> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn with_avx2(within: &StringArray, wanted: &StringArray) -> Vec<i32> {
            positions_by(within, wanted, |ends, heads, tails| test_by_32(ends, heads, tails))
        }
        // SAFETY: the processor has them.
        return unsafe { with_avx2(within, wanted) };
    }
    positions_by(within, wanted, test_by_16)
}

#[inline(always)]
fn positions_by(within: &StringArray, wanted: &StringArray, test: impl Test) -> Vec<i32> {
    let (offsets, bytes) = (within.value_offsets(), within.value_data());
    let (spans, parts) = (offsets.windows(2), wanted.value_offsets().windows(2));
    let (mut positions, wanted) = (vec![0; within.len()], wanted.value_data());
    for ((position, span), part) in positions.iter_mut().zip(spans).zip(parts) {
        let (text, length) = (&bytes[span[0] as usize..], (span[1] - span[0]) as usize);
        if let Some((start, is_ascii)) = find(text, length, &wanted[part[0] as usize..part[1] as usize], test)
        {
            *position = 1 + if is_ascii { start } else { characters(&text[..start]) } as i32;
        }
    }
    positions
}

fn characters(text: &[u8]) -> usize {
    text.iter().filter(|&&byte| byte & 0xc0 != 0x80).count()
}

/// Two words cover a text of 8 to 16 bytes, without a call.
#[inline(always)]
fn are_equal(a: &[u8], b: &[u8]) -> bool {
    match a.len() {
        8..=16 => a.first_chunk::<8>() == b.first_chunk() && a.last_chunk::<8>() == b.last_chunk(),
        _ => a == b,
    }
}

/// Searches the first `length` of `bytes`. It may look at later ones, which saves a slow end to every row.
/// Returns where the text starts, and whether all before it is sure to be ASCII.
#[inline(always)]
fn find(bytes: &[u8], length: usize, wanted: &[u8], test: impl Test) -> Option<(usize, bool)> {
    let (Some(&first), Some(&last)) = (wanted.first(), wanted.last()) else { return Some((0, true)) };
    let (latest, mut start, mut is_ascii) = (length.checked_sub(wanted.len())?, 0, true);
    let is_at = |place: usize| are_equal(wanted, &bytes[place..][..wanted.len()]);
    while start <= latest {
        let Some((heads, tails)) =
            bytes[start..].first_chunk().zip(bytes[start + wanted.len() - 1..].first_chunk())
        else {
            return (start..=latest).find(|&place| is_at(place)).map(|place| (place, false));
        };
        let (mut likely, are_ascii) = test([first, last], heads, tails);
        is_ascii &= are_ascii;
        likely &= u64::MAX >> (PLACES - 1).saturating_sub(latest - start);
        while likely != 0 {
            let place = start + likely.trailing_zeros() as usize;
            if is_at(place) {
                return Some((place, is_ascii));
            }
            likely &= likely - 1;
        }
        start += PLACES;
    }
    None
}

#[inline(always)]
fn test_by_16([first, last]: [u8; 2], heads: &[u8; PLACES], tails: &[u8; PLACES]) -> (u64, bool) {
    let (mut places, mut bits) = (0, u8x16::ZERO);
    for nth in 0..PLACES / 16 {
        let (heads, tails) = (u8x16::new(heads.as_chunks().0[nth]), u8x16::new(tails.as_chunks().0[nth]));
        let both = heads.cmp_eq(u8x16::splat(first)) & tails.cmp_eq(u8x16::splat(last));
        (places, bits) = (places | (both.move_mask() as u64) << (16 * nth), bits | heads);
    }
    (places, bits.move_mask() == 0)
}

#[cfg(target_arch = "x86_64")]
#[inline]
#[target_feature(enable = "avx2")]
fn test_by_32([first, last]: [u8; 2], heads: &[u8; PLACES], tails: &[u8; PLACES]) -> (u64, bool) {
    use std::arch::x86_64::*;
    // SAFETY: both are 64 plain bytes.
    let load = |bytes: &[u8; PLACES]| unsafe { std::mem::transmute::<[u8; PLACES], [__m256i; 2]>(*bytes) };
    let (heads, tails) = (load(heads), load(tails));
    let is = |bytes, wanted: u8| _mm256_cmpeq_epi8(bytes, _mm256_set1_epi8(wanted as i8));
    let half = |nth: usize| {
        _mm256_movemask_epi8(_mm256_and_si256(is(heads[nth], first), is(tails[nth], last))) as u32
    };
    (
        u64::from(half(0)) | u64::from(half(1)) << 32,
        _mm256_movemask_epi8(_mm256_or_si256(heads[0], heads[1])) == 0,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_the_standard_library_and_stays_in_its_row() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut texts = |longest| -> StringArray {
            let text = |_| {
                let (letters, length) = (["abж", "ab"][rng.usize(..2)], rng.usize(..longest));
                (0..length).map(|_| rng.choice(Vec::from_iter(letters.chars()))).collect::<Option<String>>()
            };
            (0..5000).map(text).collect()
        };
        let (within, wanted) = (texts(160).slice(1, 4999), texts(12));
        assert_eq!(positions(&within, &wanted), positions_by(&within, &wanted, test_by_16));
        for (row, position) in positions(&within, &wanted).into_iter().enumerate() {
            let (text, part) = (within.value(row), wanted.value(row));
            let expected = text.find(part).map_or(0, |start| text[..start].chars().count() + 1);
            assert_eq!(position, expected as i32, "{part} in {text}");
        }
    }
}
