//! Finds the rows of a batch whose short keys repeat an earlier row's, so that only the others are hashed.
//!
//! Groups are usually few, or their rows come together. A batch's keys are packed into a word a row, and each
//! word is compared with the last one that fell in its slot of a small table.

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::datatypes::ArrowNativeType;
use lg_columns::symbols;

use crate::batch;

const SLOT_BITS: u32 = 9;

pub struct Repeats {
    /// Rows that between them have every key.
    pub firsts: UInt32Array,
    /// For each row, which of those has its key.
    pub places: Vec<usize>,
}

/// `None` if the keys have NULLs, or do not fit a word.
pub fn find(keys: &[ArrayRef]) -> Option<Repeats> {
    let (mut words, mut free) = (vec![0; keys.first()?.len()], u64::BITS);
    for key in keys {
        pack(key, &mut words, &mut free)?;
    }
    // Every slot starts with the first row's key, so none is ever empty.
    let (mut slots, mut firsts) = ([(*words.first()?, 0); 1 << SLOT_BITS], vec![0]);
    let place = |(row, word): (usize, u64)| {
        let slot = &mut slots[(word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SLOT_BITS)) as usize];
        if slot.0 != word {
            *slot = (word, firsts.len());
            firsts.push(row as u32);
        }
        slot.1
    };
    let places = words.into_iter().enumerate().map(place).collect();
    Some(Repeats { firsts: firsts.into(), places })
}

/// Shifts each row's key into its word.
fn pack(key: &ArrayRef, words: &mut [u64], free: &mut u32) -> Option<()> {
    fn values<T: ArrowNativeType>(key: &ArrayRef) -> arrow::buffer::ScalarBuffer<T> {
        let data = key.to_data();
        arrow::buffer::ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
    }
    fn shift_in(words: &mut [u64], width: u32, keys: impl Iterator<Item = u64>) {
        words.iter_mut().zip(keys).for_each(|(word, key)| *word = word.unbounded_shl(width) | key);
    }
    let mut take = |width: u32| free.checked_sub(width).map(|left| *free = left).map(|()| width);
    match (batch::strings(key), key.data_type().primitive_width()) {
        _ if key.null_count() > 0 => return None,
        (Some((offsets, bytes)), _) => {
            let longest = offsets.windows(2).map(|ends| ends[1] - ends[0]).max().filter(|&most| most < 8)?;
            // A bit above the text marks where it ends.
            let marked = |ends: &[i32]| {
                let mark = 1 << (8 * (ends[1] - ends[0]));
                symbols::word(&bytes[ends[0] as usize..]) & (mark - 1) | mark
            };
            shift_in(words, take(8 * longest as u32 + 1)?, offsets.windows(2).map(marked));
        }
        (_, Some(2)) => shift_in(words, take(16)?, values::<u16>(key).iter().map(|&key| key.into())),
        (_, Some(4)) => shift_in(words, take(32)?, values::<u32>(key).iter().map(|&key| key.into())),
        (_, Some(8)) => shift_in(words, take(64)?, values::<u64>(key).iter().copied()),
        _ => return None,
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int32Array, StringArray};

    use super::*;

    #[test]
    fn a_row_stands_only_for_rows_with_its_keys() {
        let mut rng = fastrand::Rng::with_seed(1);
        let texts = ["", "\0", "a", "a\0", "\0a", "ab", "abc"];
        let rows: Vec<_> = (0..2000).map(|_| (texts[rng.usize(..7)], rng.i32(-2..2))).collect();
        let text: ArrayRef = Arc::new(StringArray::from_iter_values(rows.iter().map(|row| row.0)));
        let number: ArrayRef = Arc::new(Int32Array::from_iter_values(rows.iter().map(|row| row.1)));
        let Repeats { firsts, places } = find(&[text.slice(5, 1995), number.slice(5, 1995)]).unwrap();
        let found: Vec<_> = places.iter().map(|&place| rows[5 + firsts.value(place) as usize]).collect();
        assert_eq!(found, rows[5..]);
        assert!(firsts.len() < 500, "{}", firsts.len());
        assert!(find(&[text, number.clone(), number]).is_none());
        assert!(find(&[Arc::new(Int32Array::from(vec![Some(0), None]))]).is_none());
    }
}
