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
    let is_ascii = bytes[offsets[0] as usize..offsets[within.len()] as usize].is_ascii();
    let position = |row: usize| {
        let text = within.value(row);
        let characters = |start: usize| if is_ascii { start } else { text[..start].chars().count() };
        let start = find(&bytes[offsets[row] as usize..], text.len(), wanted.value(row).as_bytes());
        start.map_or(0, |start| characters(start) as i32 + 1)
    };
    (0..within.len()).map(position).collect()
}

/// Searches the first `length` of `bytes`. It may look at later ones, which saves a slow end to every row.
#[inline]
fn find(bytes: &[u8], length: usize, wanted: &[u8]) -> Option<usize> {
    let (Some(&first), Some(&last)) = (wanted.first(), wanted.last()) else { return Some(0) };
    let (latest, mut start) = (length.checked_sub(wanted.len())?, 0);
    let is_at = |place: usize| bytes[place..].starts_with(wanted);
    while start <= latest {
        let Some((heads, tails)) =
            bytes[start..].first_chunk().zip(bytes[start + wanted.len() - 1..].first_chunk())
        else {
            return (start..=latest).find(|&place| is_at(place));
        };
        let mut likely = places_of(first, heads) & places_of(last, tails);
        likely &= u64::MAX >> (PLACES - 1).saturating_sub(latest - start);
        while likely != 0 {
            let place = start + likely.trailing_zeros() as usize;
            if is_at(place) {
                return Some(place);
            }
            likely &= likely - 1;
        }
        start += PLACES;
    }
    None
}

/// A bit for each of `bytes` that is `byte`.
#[inline]
fn places_of(byte: u8, bytes: &[u8; PLACES]) -> u64 {
    let bits = |sixteen: &[u8; 16]| u8x16::new(*sixteen).cmp_eq(u8x16::splat(byte)).move_mask() as u64;
    bytes.as_chunks().0.iter().rev().fold(0, |later, sixteen| later << 16 | bits(sixteen))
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
        let (within, wanted) = (texts(160).slice(1, 4999), texts(8));
        for (row, position) in positions(&within, &wanted).into_iter().enumerate() {
            let (text, part) = (within.value(row), wanted.value(row));
            let expected = text.find(part).map_or(0, |start| text[..start].chars().count() + 1);
            assert_eq!(position, expected as i32, "{part} in {text}");
        }
    }
}
