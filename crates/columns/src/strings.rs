//! Copies many short strings, for each of which Arrow would make a call.

use std::ops::Range;

/// A string this short is copied as a whole block, which is quicker than a call to copy just its bytes.
pub const SHORT: usize = 32;

/// Appends `bytes[range]`, which is usually [`SHORT`].
#[inline]
pub fn append_bytes(out: &mut Vec<u8>, bytes: &[u8], range: Range<usize>) {
    match bytes[range.start..].first_chunk::<SHORT>().filter(|_| range.len() <= SHORT) {
        Some(block) => {
            out.extend_from_slice(block);
            out.truncate(out.len() - SHORT + range.len());
        }
        None => out.extend_from_slice(&bytes[range]),
    }
}

/// Appends these `rows` of one column's offsets and bytes to another's.
pub fn pick_strings(offsets: &[i32], bytes: &[u8], rows: &[u32], ends: &mut Vec<i32>, out: &mut Vec<u8>) {
    let (start, length) = (out.len(), pick_offsets(offsets, rows, ends));
    out.resize(start + length + SHORT, 0);
    let mut room = &mut out[start..];
    for &row in rows {
        let (start, end) = (offsets[row as usize] as usize, offsets[row as usize + 1] as usize);
        match bytes[start..].first_chunk::<SHORT>().filter(|_| end - start <= SHORT) {
            Some(block) => *room.first_chunk_mut().expect("there is a block to spare") = *block,
            None => room[..end - start].copy_from_slice(&bytes[start..end]),
        }
        room = &mut room[end - start..];
    }
    out.truncate(start + length);
}

/// Returns the length of all those rows.
pub fn pick_offsets(offsets: &[i32], rows: &[u32], ends: &mut Vec<i32>) -> usize {
    let (start, first, mut length) = (ends.len(), ends[ends.len() - 1], 0);
    ends.resize(start + rows.len(), 0);
    for (end, &row) in ends[start..].iter_mut().zip(rows) {
        length += (offsets[row as usize + 1] - offsets[row as usize]) as usize;
        *end = first.wrapping_add(length as i32);
    }
    length
}
