//! Finds a short text in another, where each row has its own of both.
//!
//! A library's searcher costs more to set up or call than such a search takes. This one tests sixteen
//! places at a time for the wanted text's first and last bytes, in a form that the compiler vectorises.

use arrow::array::StringArray;

const PLACES: usize = 16;

/// In characters, from 1, or 0 if it is not there.
pub fn position(within: &StringArray, wanted: &StringArray, row: usize) -> i32 {
    let (text, rest) = (within.value(row), &within.value_data()[within.value_offsets()[row] as usize..]);
    let characters = |start: usize| match text.as_bytes()[..start].is_ascii() {
        true => start,
        false => text[..start].chars().count(),
    };
    find(rest, text.len(), wanted.value(row).as_bytes()).map_or(0, |start| characters(start) as i32 + 1)
}

/// Searches the first `length` of `bytes`. It may look at later ones, which saves a slow end to every row.
#[inline]
fn find(bytes: &[u8], length: usize, wanted: &[u8]) -> Option<usize> {
    let (Some(&first), Some(&last)) = (wanted.first(), wanted.last()) else { return Some(0) };
    let (latest, mut start) = (length.checked_sub(wanted.len())?, 0);
    let is_at = |place: usize| bytes[place..].starts_with(wanted);
    while start <= latest {
        let Some((heads, tails)) = bytes[start..]
            .first_chunk::<PLACES>()
            .zip(bytes[start + wanted.len() - 1..].first_chunk::<PLACES>())
        else {
            return (start..=latest).find(|&place| is_at(place));
        };
        let likely: [u8; PLACES] =
            std::array::from_fn(|at| u8::from(heads[at] == first) & u8::from(tails[at] == last));
        let mut likely = u128::from_le_bytes(likely);
        while likely != 0 {
            let place = start + likely.trailing_zeros() as usize / 8;
            if place <= latest && is_at(place) {
                return Some(place);
            }
            likely &= likely - 1;
        }
        start += PLACES;
    }
    None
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
        let (within, wanted) = (texts(60).slice(1, 4999), texts(6));
        for row in 0..4999 {
            let (text, part) = (within.value(row), wanted.value(row));
            let expected = text.find(part).map_or(0, |start| text[..start].chars().count() + 1);
            assert_eq!(position(&within, &wanted, row), expected as i32, "{part} in {text}");
        }
    }
}
