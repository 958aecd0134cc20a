//! Parquet's DELTA_BINARY_PACKED: the differences between numbers, in as few bits as each 32 need.

use super::thrift::{put_varint, put_zigzag, take_varint, take_zigzag};

const GROUP: usize = 32;
const GROUPS: usize = 4;

pub fn encode(numbers: &[i64], out: &mut Vec<u8>) {
    [GROUP * GROUPS, GROUPS, numbers.len()].into_iter().for_each(|n| put_varint(out, n as u64));
    let mut previous = numbers.first().copied().unwrap_or(0);
    put_zigzag(out, previous);
    for numbers in numbers.get(1..).unwrap_or_default().chunks(GROUP * GROUPS) {
        let mut deltas = [0; GROUP * GROUPS];
        for (delta, &number) in deltas.iter_mut().zip(numbers) {
            *delta = number.wrapping_sub(std::mem::replace(&mut previous, number));
        }
        let used = &mut deltas[..numbers.len()];
        let least = used.iter().copied().min().unwrap_or(0);
        used.iter_mut().for_each(|delta| *delta = delta.wrapping_sub(least));
        put_zigzag(out, least);
        let groups = deltas.as_chunks::<GROUP>().0;
        let widths: [u8; GROUPS] = std::array::from_fn(|group| {
            64 - groups[group].iter().fold(0, |bits, delta| bits | delta).leading_zeros() as u8
        });
        out.extend(widths);
        groups.iter().zip(widths).for_each(|(group, width)| pack(group, width.into(), out));
    }
}

fn pack(deltas: &[i64; GROUP], width: u32, out: &mut Vec<u8>) {
    let (mut pending, mut bits) = (0u128, 0);
    for &delta in deltas {
        pending |= u128::from(delta as u64) << bits;
        bits += width;
        if bits >= 64 {
            out.extend((pending as u64).to_le_bytes());
            (pending, bits) = (pending >> 64, bits - 64);
        }
    }
    out.extend_from_slice(&pending.to_le_bytes()[..bits as usize / 8]);
}

/// Replaces `out` by at least the first `wanted` numbers, and returns the bytes after the last number.
pub fn decode<'a>(mut input: &'a [u8], wanted: usize, out: &mut Vec<i64>) -> &'a [u8] {
    // The sizes of blocks and groups, always the same, take three bytes.
    input = &input[3..];
    let count = take_varint(&mut input) as usize;
    let mut previous = take_zigzag(&mut input);
    out.clear();
    out.reserve(wanted + GROUP);
    out.push(previous);
    for _ in (1..count).step_by(GROUP * GROUPS) {
        let least = take_zigzag(&mut input);
        let widths;
        (widths, input) = input.split_at(GROUPS);
        // Groups past the last number have no width.
        for width in widths.iter().map(|&width| usize::from(width)) {
            if out.len() < wanted && width == 0 {
                out.extend((1..=GROUP as i64).map(|nth| previous.wrapping_add(least.wrapping_mul(nth))));
                previous = out[out.len() - 1];
            } else if out.len() < wanted {
                unpack(
                    input,
                    width,
                    |delta| {
                        previous = previous.wrapping_add(delta.wrapping_add(least));
                        previous
                    },
                    out,
                );
            }
            input = &input[width * GROUP / 8..];
        }
    }
    input
}

#[inline]
fn unpack(input: &[u8], width: usize, mut finish: impl FnMut(i64) -> i64, out: &mut Vec<i64>) {
    // Every number is loaded as a whole word, which may reach past the group.
    let mut padded;
    let bytes: &[u8; GROUP * 8 + 16] = match input.first_chunk() {
        Some(bytes) => bytes,
        None => {
            padded = [0; GROUP * 8 + 16];
            padded[..input.len()].copy_from_slice(input);
            &padded
        }
    };
    let mask = u64::MAX >> (64 - width);
    let start = |position: usize| &bytes[usize::from((position * width / 8) as u8)..];
    let shift = |position: usize| position * width % 8;
    if width <= 56 {
        let word = |position| start(position).first_chunk().map_or(0, |word| u64::from_le_bytes(*word));
        out.extend((0..GROUP).map(|position| finish((word(position) >> shift(position) & mask) as i64)));
    } else {
        let word = |position| start(position).first_chunk().map_or(0, |word| u128::from_le_bytes(*word));
        out.extend(
            (0..GROUP).map(|position| finish(((word(position) >> shift(position)) as u64 & mask) as i64)),
        );
    }
}
