//! Parquet's DELTA_BINARY_PACKED: the differences between numbers, in as few bits as each 32 need.

use super::thrift::{put_varint, put_zigzag, take_varint, take_zigzag};

pub const GROUP: usize = 32;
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

/// What numbers are decoded into, so that a column needs no second pass to get its width.
pub trait Number: Copy + 'static {
    fn of(number: i64) -> Self;
}

impl Number for i32 {
    fn of(number: i64) -> i32 {
        number as i32
    }
}

impl Number for i64 {
    fn of(number: i64) -> i64 {
        number
    }
}

impl Number for i128 {
    fn of(number: i64) -> i128 {
        number.into()
    }
}

/// The most bytes that the lengths of this many values take. It allows each group a header, and 32 bits a number.
pub fn most_bytes_of_lengths(count: usize) -> usize {
    16 + count.div_ceil(GROUP) * (16 + 4 * GROUP)
}

/// Appends at least the first `wanted` numbers, and returns the bytes after the last number.
pub fn decode<'a, T: Number>(mut input: &'a [u8], wanted: usize, out: &mut Vec<T>) -> &'a [u8] {
    // The sizes of blocks and groups, always the same, take three bytes.
    input = &input[3..];
    let count = take_varint(&mut input) as usize;
    let (mut previous, end) = (take_zigzag(&mut input), out.len() + wanted);
    out.reserve(wanted + GROUP);
    out.push(T::of(previous));
    for _ in (1..count).step_by(GROUP * GROUPS) {
        let least = take_zigzag(&mut input);
        let widths;
        (widths, input) = input.split_at(GROUPS);
        // Groups past the last number have no width.
        for width in widths.iter().map(|&width| usize::from(width)) {
            if out.len() < end {
                previous = unpackers()[width](input, previous, least, out);
            }
            input = &input[width * GROUP / 8..];
        }
    }
    input
}

type Unpacker<T> = fn(&[u8], i64, i64, &mut Vec<T>) -> i64;

macro_rules! each_width {
    ($($eights:literal)*) => {
        [$(
            unpack::<T, { 8 * $eights }>, unpack::<T, { 8 * $eights + 1 }>, unpack::<T, { 8 * $eights + 2 }>,
            unpack::<T, { 8 * $eights + 3 }>, unpack::<T, { 8 * $eights + 4 }>, unpack::<T, { 8 * $eights + 5 }>,
            unpack::<T, { 8 * $eights + 6 }>, unpack::<T, { 8 * $eights + 7 }>,
        )* unpack::<T, 64>]
    };
}

/// With the width known, every shift and mask is a constant.
fn unpackers<T: Number>() -> &'static [Unpacker<T>; 65] {
    &const { each_width!(0 1 2 3 4 5 6 7) }
}

/// Appends one group, for which `out` has room, and returns its last number.
fn unpack<T: Number, const WIDTH: usize>(
    input: &[u8],
    mut previous: i64,
    least: i64,
    out: &mut Vec<T>,
) -> i64 {
    let (packed, mask) = (&input[..WIDTH * GROUP / 8], ((1u128 << WIDTH) - 1) as u64);
    let word =
        |nth: usize| packed.as_chunks().0.get(nth).map_or(0, |word| u64::from(u32::from_le_bytes(*word)));
    let numbers = &mut out.spare_capacity_mut()[..GROUP];
    // Written out, since the compiler does not unroll a loop this long.
    macro_rules! each_position {
        ($($position:literal)*) => {$(
            let (nth, shift) = ($position * WIDTH / 32, $position * WIDTH % 32);
            let mut delta = word(nth) >> shift;
            if shift + WIDTH > 32 {
                delta |= word(nth + 1) << (32 - shift);
            }
            if shift + WIDTH > 64 {
                delta |= word(nth + 2).unbounded_shl(64 - shift as u32);
            }
            previous = previous.wrapping_add(((delta & mask) as i64).wrapping_add(least));
            numbers[$position].write(T::of(previous));
        )*};
    }
    each_position!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31);
    // SAFETY: each of those positions has just been written.
    unsafe { out.set_len(out.len() + GROUP) };
    previous
}
