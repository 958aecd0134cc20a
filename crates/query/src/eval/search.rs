//! Finds a short text in another, where each row has its own of both.
//!
//! A library's searcher costs more to set up or call than such a search takes. This one tests 64 places at a
//! time for the wanted text's first and last bytes, so that its loop seldom runs a number of times that
//! the processor did not expect.

use arrow::array::{Array, StringArray};
use wide::u8x16;

const PLACES: usize = 64;

/// For each row: in characters, from 1, or 0 if it is not there.
pub fn positions(within: &StringArray, wanted: &StringArray) -> Vec<i32> {
    let (offsets, bytes) = (within.value_offsets(), within.value_data());
    let (spans, parts) = (offsets.windows(2), wanted.value_offsets().windows(2));
    let (mut positions, wanted) = (vec![0; within.len()], wanted.value_data());
    for ((position, span), part) in positions.iter_mut().zip(spans).zip(parts) {
        let (text, length) = (&bytes[span[0] as usize..], (span[1] - span[0]) as usize);
        if let Some((start, is_ascii)) = find(text, length, &wanted[part[0] as usize..part[1] as usize]) {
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
fn find(bytes: &[u8], length: usize, wanted: &[u8]) -> Option<(usize, bool)> {
    let (Some(&first), Some(&last)) = (wanted.first(), wanted.last()) else { return Some((0, true)) };
    let (latest, mut start, mut passed) = (length.checked_sub(wanted.len())?, 0, u8x16::ZERO);
    let is_at = |place: usize| are_equal(wanted, &bytes[place..][..wanted.len()]);
    while start <= latest {
        let Some((heads, tails)) =
            bytes[start..].first_chunk().zip(bytes[start + wanted.len() - 1..].first_chunk())
        else {
            return (start..=latest).find(|&place| is_at(place)).map(|place| (place, false));
        };
        let mut likely = places_of([first, last], heads, tails);
        passed = heads.as_chunks().0.iter().fold(passed, |bits, &part| bits | u8x16::new(part));
        likely &= u64::MAX >> (PLACES - 1).saturating_sub(latest - start);
        while likely != 0 {
            let place = start + likely.trailing_zeros() as usize;
            if is_at(place) {
                return Some((place, passed.move_mask() == 0));
            }
            likely &= likely - 1;
        }
        start += PLACES;
    }
    None
}

/// A bit for each place where `heads` has `first` and `tails` has `last`.
#[inline(always)]
fn places_of([first, last]: [u8; 2], heads: &[u8; PLACES], tails: &[u8; PLACES]) -> u64 {
    let (heads, tails, mut places) = (heads.as_chunks().0, tails.as_chunks().0, 0);
    for nth in 0..PLACES / 16 {
        let both = u8x16::new(heads[nth]).cmp_eq(u8x16::splat(first))
            & u8x16::new(tails[nth]).cmp_eq(u8x16::splat(last));
        places |= (both.move_mask() as u64) << (16 * nth);
    }
    places
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_the_standard_library_and_stays_in_its_row() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut texts = |longest| -> StringArray {
            let text = |_| {
                Some((0..rng.usize(..longest)).map(|_| ["a", "b", "ж"][rng.usize(..3)]).collect::<String>())
            };
            (0..5000).map(text).collect()
        };
        let (within, wanted) = (texts(160).slice(1, 4999), texts(12));
        for (row, position) in positions(&within, &wanted).into_iter().enumerate() {
            let (text, part) = (within.value(row), wanted.value(row));
            let expected = text.find(part).map_or(0, |start| text[..start].chars().count() + 1);
            assert_eq!(position, expected as i32, "{part} in {text}");
        }
    }
}
