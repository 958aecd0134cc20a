//! The hash of join and group keys. It is the same on every node, and equal for values that SQL holds equal.

use std::hash::BuildHasher;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use foldhash::quality::FixedState;
use lg_types::{Error, Result};
use lg_value::{Expr, Type};

use crate::batch::Batch;
use crate::eval::Evaluator;
use crate::exchange::bits;

/// Key columns in a form that Arrow compares as SQL does, with every integer widened.
pub struct Keys(pub Batch);

impl Keys {
    pub fn compute(exprs: &[Expr], batch: &Batch, eval: &Evaluator) -> Result<Keys> {
        Keys::new(exprs.iter().map(|expr| &expr.ty), &eval.project(exprs, batch)?)
    }

    pub fn new<'t>(types: impl IntoIterator<Item = &'t Type>, batch: &Batch) -> Result<Keys> {
        let column = |(ty, array): (&Type, &ArrayRef)| match array.data_type() {
            DataType::Int16 | DataType::Int32 => widen(array),
            _ => lg_columns::comparable(ty, array),
        };
        let columns = types.into_iter().zip(&batch.columns).map(column).collect::<Result<_>>()?;
        Ok(Keys(Batch { columns, rows: batch.rows }))
    }

    /// Tells apart what SQL holds equal but shows otherwise.
    pub fn as_written(batch: &Batch) -> Result<Keys> {
        let column = |array: &ArrayRef| match array.data_type() {
            DataType::Int16 | DataType::Int32 => widen(array),
            _ => lg_columns::plain(array),
        };
        Ok(Keys(Batch {
            columns: batch.columns.iter().map(column).collect::<Result<_>>()?,
            rows: batch.rows,
        }))
    }

    /// The rows in which some key is NULL, and so equal to nothing.
    pub fn nulls(&self) -> Option<NullBuffer> {
        self.0.columns.iter().fold(None, |nulls, column| NullBuffer::union(nulls.as_ref(), column.nulls()))
    }

    /// The only key, if it is an integer.
    pub fn integers(&self) -> Option<&Int64Array> {
        let [only] = &self.0.columns[..] else { return None };
        only.as_primitive_opt()
    }

    /// Equal hashes mean equal keys.
    pub fn are_their_hashes(&self) -> bool {
        match &self.0.columns[..] {
            [only] => only.data_type().primitive_width().is_some_and(|width| width <= 8),
            others => others.is_empty(),
        }
    }

    pub fn hashes(&self) -> Vec<u64> {
        self.seeded_hashes(0)
    }

    /// Rows that collide under one seed are no likelier to under another.
    pub fn seeded_hashes(&self, seed: u64) -> Vec<u64> {
        let mut hashes = vec![seed; self.0.rows];
        let state = FixedState::with_seed(seed);
        for column in &self.0.columns {
            let (hashes, nulls) = (&mut hashes[..], column.nulls().map(|nulls| (nulls, NULL ^ seed)));
            match column.data_type() {
                DataType::Boolean => {
                    absorb(hashes, nulls, column.as_boolean().values().iter().map(u64::from))
                }
                DataType::Decimal128(..) => absorb(
                    hashes,
                    nulls,
                    column.as_primitive::<Decimal128Type>().values().iter().map(|n| state.hash_one(n)),
                ),
                DataType::Utf8 => {
                    absorb(hashes, nulls, column.as_string::<i32>().iter().map(|text| state.hash_one(text)))
                }
                DataType::Binary => {
                    absorb(hashes, nulls, column.as_binary::<i32>().iter().map(|bytes| state.hash_one(bytes)))
                }
                DataType::FixedSizeBinary(_) => absorb(
                    hashes,
                    nulls,
                    column.as_fixed_size_binary().iter().map(|bytes| state.hash_one(bytes)),
                ),
                DataType::Date32 | DataType::Float32 => {
                    absorb(hashes, nulls, column.to_data().buffer::<u32>(0).iter().map(|&bits| bits.into()))
                }
                _ => absorb(hashes, nulls, column.to_data().buffer::<u64>(0).iter().copied()),
            }
        }
        hashes
    }

    /// For each row, a number that rises with its first key, if that is an integer, a time, text or a UUID.
    /// NULL and any other key give zero.
    pub fn ordinals(&self) -> Vec<i64> {
        let of_bytes = |bytes: Option<&[u8]>| {
            let (bytes, mut first) = (bytes.unwrap_or_default(), [0; 8]);
            first.iter_mut().zip(bytes).for_each(|(own, byte)| *own = *byte);
            i64::from_be_bytes(first) ^ i64::MIN
        };
        let key = &self.0.columns[0];
        let mut ordinals = match key.data_type() {
            DataType::Int64 | DataType::Timestamp(..) => {
                key.to_data().buffer::<i64>(0)[..self.0.rows].to_vec()
            }
            DataType::Date32 => {
                key.to_data().buffer::<i32>(0)[..self.0.rows].iter().map(|&day| day.into()).collect()
            }
            DataType::Utf8 => {
                key.as_string::<i32>().iter().map(|text| of_bytes(text.map(str::as_bytes))).collect()
            }
            DataType::FixedSizeBinary(_) => key.as_fixed_size_binary().iter().map(of_bytes).collect(),
            _ => vec![0; self.0.rows],
        };
        for (ordinal, is_valid) in ordinals.iter_mut().zip(key.nulls().into_iter().flatten()) {
            *ordinal *= i64::from(is_valid);
        }
        ordinals
    }

    /// The least and greatest value of a first key that is held as an integer.
    pub fn bounds(&self) -> Option<[i64; 2]> {
        let first = self.0.columns.first()?;
        let is_integer =
            matches!(first.data_type(), DataType::Int64 | DataType::Date32 | DataType::Timestamp(..));
        let numbers = is_integer.then(|| widen(first).ok())??;
        let numbers = numbers.as_primitive::<Int64Type>();
        if numbers.null_count() == 0 {
            return Some(bits::bounds_of(numbers.values()));
        }
        Some([
            arrow::compute::min(numbers).unwrap_or(i64::MAX),
            arrow::compute::max(numbers).unwrap_or(i64::MIN),
        ])
    }
}

fn widen(array: &ArrayRef) -> Result<ArrayRef> {
    arrow::compute::cast(array, &DataType::Int64).map_err(Error::internal)
}

const NULL: u64 = 0x6e75_6c6c_6e75_6c6c;

/// `nulls` comes with the word that stands for them.
fn absorb(hashes: &mut [u64], nulls: Option<(&NullBuffer, u64)>, words: impl Iterator<Item = u64>) {
    let pairs = hashes.iter_mut().zip(words);
    match nulls {
        None => pairs.for_each(|(hash, word)| *hash = mix(*hash ^ word)),
        Some((nulls, null)) => pairs
            .zip(nulls)
            .for_each(|((hash, word), valid)| *hash = mix(*hash ^ if valid { word } else { null })),
    }
}

/// Every step can be undone, so no two words give the same result.
pub fn mix(word: u64) -> u64 {
    const ODD: u64 = 0xd6e8_feb8_6659_fd93;
    let once = (word ^ word >> 32).wrapping_add(ODD).wrapping_mul(ODD);
    let twice = (once ^ once >> 32).wrapping_mul(ODD);
    twice ^ twice >> 32
}

/// The round of [`share`] that picks a worker. Spills use the later ones.
pub const SHUFFLE_ROUND: u64 = 0;

/// Picks one of `count` shares. Each `round` splits independently of the others, and of a table's buckets.
pub fn share(hash: u64, round: u64, count: usize) -> usize {
    ((u128::from(mix(hash ^ round)) * count as u128) >> 64) as usize
}

/// Picks one of `count` shares for a number. Neighbours are dealt in turn, and so evenly. Every 64
/// start elsewhere, so that no stride favours a few shares.
pub fn share_in_turn(number: i64, count: usize) -> usize {
    let start = (mix((number >> 6) as u64) >> 33) as u32;
    ((start + (number as u32 & 63)) % count as u32) as usize
}

/// The same, but a turn has one number for each share. Turns of 64 are even only for the divisors of 64.
pub fn share_in_whole_turns(number: i64, count: usize) -> usize {
    let (turn, place) = (number as u64 / count as u64, (number as u64 % count as u64) as usize);
    let own = share(turn, SHUFFLE_ROUND, count) + place;
    if own < count { own } else { own - count }
}
