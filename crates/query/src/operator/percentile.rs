//! Percentiles of numbers and times, which are held as plain arrays, and selected without a sort.

mod large;

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, PrimitiveArray};
use arrow::datatypes::*;
use lg_columns::{Builder, Reader};
use lg_types::Result;
use lg_value::{Type, Value};

pub use self::large::Large;
use super::accumulator::Accumulator;
use super::fold::Fold;
use crate::eval::conform;
use crate::plan::{Call, Reduce};

type Maker = fn(&Call, &Type, Fold) -> Box<dyn Accumulator>;

/// `None` unless `call` is such a percentile.
pub fn maker(call: &Call) -> Option<Maker> {
    fn make<T: ArrowPrimitiveType>(call: &Call, ty: &Type, fold: Fold) -> Box<dyn Accumulator> {
        Box::new(Percentile::<T> { call: call.clone(), ty: ty.clone(), fold, groups: Vec::new() })
    }
    let value = call.args.first().filter(|_| matches!(call.reduce, Reduce::Percentile { .. }))?;
    Some(match lg_columns::data_type(&value.ty) {
        DataType::Int16 => make::<Int16Type>,
        DataType::Int32 => make::<Int32Type>,
        DataType::Int64 => make::<Int64Type>,
        DataType::Float32 => make::<Float32Type>,
        DataType::Float64 => make::<Float64Type>,
        DataType::Date32 => make::<Date32Type>,
        DataType::Timestamp(..) => make::<TimestampMicrosecondType>,
        DataType::Decimal128(..) => make::<Decimal128Type>,
        _ => return None,
    })
}

/// The most that such a call holds for a row, in a vector that doubles.
pub fn row_bytes(call: &Call) -> Option<usize> {
    maker(call).and_then(|_| Some(2 * lg_columns::data_type(&call.args[0].ty).primitive_width()?))
}

struct Percentile<T: ArrowPrimitiveType> {
    call: Call,
    ty: Type,
    fold: Fold,
    /// Each has its fraction, and its values but for NULL.
    groups: Vec<(Value, Vec<T::Native>)>,
}

/// As in SQL, NaN is above all numbers.
fn compare<N: PartialOrd>(a: &N, b: &N) -> Ordering {
    let is_nan = |own: &N| own.partial_cmp(own).is_none();
    a.partial_cmp(b).unwrap_or_else(|| is_nan(a).cmp(&is_nan(b)))
}

impl<T: ArrowPrimitiveType> Accumulator for Percentile<T> {
    fn add(&mut self, groups: &[usize], count: usize, args: &[ArrayRef]) -> Result<()> {
        self.groups.resize_with(count, Default::default);
        let values = conform(args[0].clone(), &self.call.args[0].ty)?;
        let fractions = Reader::new(&self.call.args[1].ty, &args[1])?;
        for (row, value) in values.as_primitive::<T>().iter().enumerate() {
            let (Some(value), (fraction, held)) = (value, &mut self.groups[groups[row]]) else { continue };
            if held.is_empty() {
                *fraction = fractions.value(row)?;
            }
            held.push(value);
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>, count: usize) -> Result<ArrayRef> {
        self.groups.resize_with(count, Default::default);
        let (ty, mut builder) = (&self.call.args[0].ty, Builder::new(&self.ty, count));
        for (fraction, mut held) in self.groups {
            lg_memory::check()?;
            // Many fractions would each take a pass.
            let (rows, is_sorted) = (held.len(), fraction.as_array().is_some());
            if is_sorted {
                held.sort_unstable_by(compare);
            }
            let mut nth = |place: usize| {
                let place = if self.call.order[0].descending { rows - 1 - place } else { place };
                let value =
                    if is_sorted { held[place] } else { *held.select_nth_unstable_by(place, compare).1 };
                let array =
                    PrimitiveArray::<T>::from_value(value, 1).with_data_type(lg_columns::data_type(ty));
                Reader::new(ty, &(Arc::new(array) as ArrayRef))?.value(0)
            };
            builder.push(&self.fold.percentile(&fraction, rows, &mut nth)?)?;
        }
        Ok(builder.finish())
    }
}
