//! Integers as their distances from the least, in as few bits as the greatest needs.
//! Where they rise, as keys do, the steps between them are packed instead.

use bytes::BufMut;
use lg_columns::symbols::word;

/// A number of up to this many bits can be loaded in one word, wherever in a byte it starts.
const WIDEST: u32 = 56;
/// In place of a width. The first number follows, and then the packed steps.
const STEPS: u8 = u8::MAX;
/// Fewer could not repay the first number's bytes.
const LEAST_STEPS: usize = 16;

/// Appends the width, the least number, and the bits.
pub fn pack(numbers: &[i64], out: &mut Vec<u8>) {
    let bounds @ [least, most] = bounds_of(numbers);
    if least < most && numbers.len() > LEAST_STEPS && [numbers[0], numbers[numbers.len() - 1]] == bounds {
        let steps: Vec<_> =
            numbers.iter().zip(&numbers[1..]).map(|(one, next)| next.wrapping_sub(*one)).collect();
        let step_bounds = bounds_of(&steps);
        if width_of(step_bounds) < width_of(bounds) {
            out.put_u8(STEPS);
            out.put_i64_le(least);
            return pack_within(step_bounds, &steps, out);
        }
    }
    pack_within(bounds, numbers, out);
}

/// The least and the greatest.
pub fn bounds_of(numbers: &[i64]) -> [i64; 2] {
    #[inline(always)]
    fn plain(numbers: &[i64]) -> [i64; 2] {
        let (mut least, mut most) = (i64::MAX, i64::MIN);
        for &number in numbers {
            (least, most) = (least.min(number), most.max(number));
        }
        [least, most]
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        /// Before these instructions, 64-bit integers are compared one at a time.
        #[target_feature(enable = "avx2")]
        fn wide(numbers: &[i64]) -> [i64; 2] {
            plain(numbers)
        }
        // SAFETY: the processor has them.
        return unsafe { wide(numbers) };
    }
    plain(numbers)
}

fn width_of([least, most]: [i64; 2]) -> u32 {
    Some(64 - most.wrapping_sub(least).leading_zeros()).filter(|&width| width <= WIDEST).unwrap_or(64)
}

fn pack_within(bounds @ [least, _]: [i64; 2], numbers: &[i64], out: &mut Vec<u8>) {
    let width = width_of(bounds);
    out.put_u8(width as u8);
    out.put_i64_le(least);
    match width {
        0 => {}
        1..=7 => pack_groups::<8>(numbers, least, width, out),
        8..=14 => pack_groups::<4>(numbers, least, width, out),
        15..=28 => pack_groups::<2>(numbers, least, width, out),
        29..=WIDEST => pack_groups::<1>(numbers, least, width, out),
        _ => numbers.iter().for_each(|number| out.put_i64_le(number.wrapping_sub(least))),
    }
}

/// Each `GROUP` of numbers fits [`WIDEST`] bits, and is stored in one step.
fn pack_groups<const GROUP: usize>(numbers: &[i64], least: i64, width: u32, out: &mut Vec<u8>) {
    let (start, length) = (out.len(), (numbers.len() * width as usize).div_ceil(8));
    out.resize(start + length + 8, 0);
    let (room, mut at, mut pending, mut bits) = (&mut out[start..], 0, 0, 0);
    let mut put = |group: &[i64]| {
        let word = group.iter().rfold(0, |later, number| later << width | number.wrapping_sub(least) as u64);
        (pending, bits) = (pending | word << bits, bits + GROUP as u32 * width);
        room[at..at + 8].copy_from_slice(&u64::to_le_bytes(pending));
        (at, pending, bits) = (at + bits as usize / 8, pending >> (bits & !7), bits % 8);
    };
    let (groups, rest) = numbers.as_chunks::<GROUP>();
    for group in groups {
        put(group);
    }
    put(rest);
    out.truncate(start + length);
}

/// Takes `count` numbers from `input`, and appends what `convert` makes of each.
pub fn unpack<T: Copy + Default>(
    input: &mut &[u8],
    count: usize,
    out: &mut Vec<T>,
    mut convert: impl FnMut(i64) -> T,
) -> Option<()> {
    if input.first() != Some(&STEPS) {
        return unpack_distances(input, count, out, convert);
    }
    let mut number = i64::from_le_bytes(input.split_off(..9)?[1..].try_into().ok()?);
    out.push(convert(number));
    unpack_distances(input, count.checked_sub(1)?, out, move |step| {
        number = number.wrapping_add(step);
        convert(number)
    })
}

fn unpack_distances<T: Copy + Default>(
    input: &mut &[u8],
    count: usize,
    out: &mut Vec<T>,
    mut convert: impl FnMut(i64) -> T,
) -> Option<()> {
    let width = u32::from(*input.split_off_first().filter(|&&width| width <= 64)?);
    let least = i64::from_le_bytes(input.split_off(..8)?.try_into().ok()?);
    let bytes = input.split_off(..(count * width as usize).div_ceil(8))?;
    let convert = move |distance: u64| convert(least.wrapping_add(distance as i64));
    match width {
        0 => out.extend(std::iter::repeat_n(0, count).map(convert)),
        1..=7 => unpack_groups::<8, T>(bytes, count, width, out, convert),
        8..=14 => unpack_groups::<4, T>(bytes, count, width, out, convert),
        15..=28 => unpack_groups::<2, T>(bytes, count, width, out, convert),
        _ => unpack_groups::<1, T>(bytes, count, width, out, convert),
    }
    Some(())
}

#[inline(always)]
fn unpack_groups<const GROUP: usize, T: Copy + Default>(
    bytes: &[u8],
    count: usize,
    width: u32,
    out: &mut Vec<T>,
    mut convert: impl FnMut(u64) -> T,
) {
    let (start, mask, mut bit) = (out.len(), u64::MAX >> (64 - width), 0);
    out.resize(start + count, T::default());
    let mut fill = |group: &mut [T]| {
        let mut word = word(&bytes[bit / 8..]) >> (bit % 8);
        bit += GROUP * width as usize;
        for number in group {
            (*number, word) = (convert(word & mask), word.wrapping_shr(width));
        }
    };
    let (groups, rest) = out[start..].as_chunks_mut::<GROUP>();
    for group in groups {
        fill(group);
    }
    fill(rest);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_width_come_back() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (width, count) in (0..=64).flat_map(|width| [0, 1, 7, 64, 101].map(|count| (width, count))) {
            let (least, mask) = (rng.i64(..), ((1u128 << width) - 1) as u64);
            let mut numbers: Vec<_> =
                (0..count).map(|_| least.wrapping_add((rng.u64(..) & mask) as i64)).collect();
            packed_size(&numbers);
            numbers.sort_unstable();
            packed_size(&numbers);
        }
    }

    #[test]
    fn rising_keys_take_a_bit_each_at_most() {
        assert_eq!(packed_size(&Vec::from_iter(-4000..4000)), 18);
        assert_eq!(packed_size(&Vec::from_iter((0..8001).map(|row| row / 2))), 1018);
    }

    fn packed_size(numbers: &[i64]) -> usize {
        let (mut packed, mut unpacked) = (Vec::new(), Vec::new());
        pack(numbers, &mut packed);
        let mut input = &packed[..];
        unpack(&mut input, numbers.len(), &mut unpacked, |number| number).unwrap();
        assert_eq!((&unpacked[..], input.len()), (numbers, 0));
        packed.len()
    }
}
