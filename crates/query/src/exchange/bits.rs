//! Integers as their distances from the least, in as few bits as the greatest needs.
//! Where they rise, as keys do, the steps between them are packed instead.

use bytes::BufMut;

/// A number of up to this many bits can be loaded in one word, wherever in a byte it starts.
const WIDEST: u32 = 56;
/// In place of a width. The first number follows, and then the packed steps.
const STEPS: u8 = u8::MAX;
/// Fewer could not repay the first number's bytes.
const LEAST_STEPS: usize = 16;

/// Appends the width, the least number, and the bits.
pub fn pack(numbers: impl ExactSizeIterator<Item = i64> + DoubleEndedIterator + Clone, out: &mut Vec<u8>) {
    let bounds @ (least, most) = bounds_of(numbers.clone());
    let may_rise =
        least < most && (numbers.clone().next(), numbers.clone().next_back()) == (Some(least), Some(most));
    if may_rise && numbers.len() > LEAST_STEPS {
        let steps = numbers.clone().zip(numbers.clone().skip(1)).map(|(one, next)| next.wrapping_sub(one));
        let step_bounds = bounds_of(steps.clone());
        if width_of(step_bounds) < width_of(bounds) {
            out.put_u8(STEPS);
            out.put_i64_le(least);
            return pack_within(step_bounds, steps, out);
        }
    }
    pack_within(bounds, numbers, out);
}

fn bounds_of(numbers: impl Iterator<Item = i64>) -> (i64, i64) {
    numbers.fold((i64::MAX, i64::MIN), |(least, most), n| (least.min(n), most.max(n)))
}

fn width_of((least, most): (i64, i64)) -> u32 {
    Some(64 - most.wrapping_sub(least).leading_zeros()).filter(|&width| width <= WIDEST).unwrap_or(64)
}

fn pack_within(bounds: (i64, i64), numbers: impl ExactSizeIterator<Item = i64>, out: &mut Vec<u8>) {
    let (least, width) = (bounds.0, width_of(bounds));
    out.put_u8(width as u8);
    out.put_i64_le(least);
    let distances = numbers.map(|number| number.wrapping_sub(least) as u64);
    let (start, length) = (out.len(), (distances.len() * width as usize).div_ceil(8));
    match width {
        0 => {}
        64 => distances.for_each(|distance| out.put_u64_le(distance)),
        _ => {
            out.resize(start + length + 8, 0);
            let (room, mut at, mut pending, mut bits) = (&mut out[start..], 0, 0, 0);
            for distance in distances {
                (pending, bits) = (pending | distance << bits, bits + width);
                room[at..at + 8].copy_from_slice(&u64::to_le_bytes(pending));
                (at, pending, bits) = (at + bits as usize / 8, pending >> (bits & !7), bits % 8);
            }
            out.truncate(start + length);
        }
    }
}

/// Takes `count` numbers from `input`, and appends what `convert` makes of each.
pub fn unpack<T>(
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
    unpack_distances(input, count.checked_sub(1)?, out, |step| {
        number = number.wrapping_add(step);
        convert(number)
    })
}

fn unpack_distances<T>(
    input: &mut &[u8],
    count: usize,
    out: &mut Vec<T>,
    mut convert: impl FnMut(i64) -> T,
) -> Option<()> {
    let width = usize::from(*input.split_off_first().filter(|&&width| width <= 64)?);
    let least = i64::from_le_bytes(input.split_off(..8)?.try_into().ok()?);
    let bytes = input.split_off(..(count * width).div_ceil(8))?;
    let mask = ((1u128 << width) - 1) as u64;
    if width == 0 {
        out.extend((0..count).map(|_| convert(least)));
        return Some(());
    }
    let number =
        |bit: usize| convert(least.wrapping_add((word(&bytes[bit / 8..]) >> (bit % 8) & mask) as i64));
    out.extend((0..count).map(|nth| nth * width).map(number));
    Some(())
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
    fn numbers_of_every_width_come_back() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (width, count) in (0..=64).flat_map(|width| [0, 1, 7, 100].map(|count| (width, count))) {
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
        pack(numbers.iter().copied(), &mut packed);
        let mut input = &packed[..];
        unpack(&mut input, numbers.len(), &mut unpacked, |number| number).unwrap();
        assert_eq!((&unpacked[..], input.len()), (numbers, 0));
        packed.len()
    }
}
