//! One aggregate call's running results, for all groups at once.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Int64Array, PrimitiveArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::*;
use lg_columns::{Builder, Reader};
use lg_types::{HashMap, Result, error};
use lg_value::{BigDecimal, Type, Value, ValueRef};

use super::fold::{self, Fold};
use crate::eval::{Digits, Evaluator, conform};
use crate::plan::{Call, Reduce};

pub trait Accumulator: Send {
    /// `groups` has each row's group, all below `count`. `args` has the call's arguments, then its sort keys.
    fn add(&mut self, groups: &[usize], count: usize, args: &[ArrayRef]) -> Result<()>;

    fn finish(self: Box<Self>, count: usize) -> Result<ArrayRef>;
}

pub fn new(call: &Call, ty: &Type, eval: &Evaluator) -> Result<Box<dyn Accumulator>> {
    fn extreme<T: ArrowPrimitiveType<Native: Ord>>(call: &Call, ty: &Type) -> Box<dyn Accumulator> {
        Box::new(Extreme::<T> { reduce: call.reduce, ty: ty.clone(), values: Vec::new(), seen: Vec::new() })
    }
    let exact = |scale| {
        Box::new(ExactSum {
            reduce: call.reduce,
            ty: ty.clone(),
            scale,
            sums: Vec::new(),
            seen: Vec::new(),
            excess: HashMap::default(),
        })
    };
    let general = || -> Result<Box<dyn Accumulator>> {
        let fold = Fold::new(call.reduce, &call.args, ty, eval)?;
        Ok(Box::new(General {
            fold,
            call: call.clone(),
            ty: ty.clone(),
            states: Vec::new(),
            rows: Vec::new(),
        }))
    };
    Ok(match (call.reduce, ty) {
        _ if let Some(make) = super::percentile::maker(call) => {
            make(call, ty, Fold::new(call.reduce, &call.args, ty, eval)?)
        }
        _ if call.merge().is_none() => general()?,
        (Reduce::Count, _) => Box::new(Count(Vec::new())),
        (Reduce::Sum | Reduce::Total, Type::Int8) => exact(0),
        (Reduce::Sum, &Type::Numeric(Some((_, scale @ 0..=38)))) => exact(scale as u32),
        (Reduce::Sum, Type::Numeric(None)) => Box::new(MixedSum {
            sums: Vec::new(),
            excess: HashMap::default(),
            fold: Fold::new(call.reduce, &call.args, ty, eval)?,
        }),
        (Reduce::Sum, Type::Float8) => Box::new(FloatSum::default()),
        (Reduce::Min | Reduce::Max | Reduce::Any, _) => match lg_columns::data_type(ty) {
            DataType::Int32 => extreme::<Int32Type>(call, ty),
            DataType::Int64 => extreme::<Int64Type>(call, ty),
            DataType::Date32 => extreme::<Date32Type>(call, ty),
            DataType::Timestamp(..) => extreme::<TimestampMicrosecondType>(call, ty),
            DataType::Decimal128(..) => extreme::<Decimal128Type>(call, ty),
            _ => general()?,
        },
        _ => general()?,
    })
}

/// Visits each value that is not NULL, with its group.
#[inline(always)]
fn each<T: ArrowPrimitiveType>(groups: &[usize], array: &dyn Array, mut visit: impl FnMut(usize, T::Native)) {
    let values = array.as_primitive::<T>().values();
    match array.nulls() {
        None => {
            for (&group, &value) in groups.iter().zip(values) {
                visit(group, value);
            }
        }
        Some(nulls) => nulls.valid_indices().for_each(|row| visit(groups[row], values[row])),
    }
}

struct Count(Vec<i64>);

impl Accumulator for Count {
    fn add(&mut self, groups: &[usize], count: usize, args: &[ArrayRef]) -> Result<()> {
        self.0.resize(count, 0);
        match args.first().and_then(|arg| arg.nulls()) {
            None if count == 1 => self.0[0] += groups.len() as i64,
            None => groups.iter().for_each(|&group| self.0[group] += 1),
            Some(nulls) => nulls.valid_indices().for_each(|row| self.0[groups[row]] += 1),
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>, count: usize) -> Result<ArrayRef> {
        self.0.resize(count, 0);
        Ok(Arc::new(Int64Array::from(self.0)))
    }
}

/// Sums integers, or numerics of one scale, in 128 bits. What does not fit there is summed on the side.
struct ExactSum {
    reduce: Reduce,
    ty: Type,
    scale: u32,
    sums: Vec<i128>,
    seen: Vec<bool>,
    excess: HashMap<usize, BigDecimal>,
}

impl ExactSum {
    /// No number of rows could take these sums past 128 bits.
    fn integers<T: ArrowPrimitiveType<Native: Into<i128>>>(&mut self, groups: &[usize], terms: &dyn Array) {
        let (seen, sums) = (&mut self.seen[..], &mut self.sums[..]);
        if seen.len() > groups.len() || seen.contains(&false) {
            each::<T>(groups, terms, |group, _| seen[group] = true);
        }
        each::<T>(groups, terms, |group, term| sums[group] += term.into());
    }

    fn decimals(&mut self, groups: &[usize], terms: &dyn Array) {
        // As slices, these stay in registers.
        let (seen, mut large) = (&mut self.seen[..], Vec::new());
        let sums = &mut self.sums[..seen.len()];
        each::<Decimal128Type>(groups, terms, |group, digits| {
            seen[group] = true;
            match sums[group].checked_add(digits) {
                Some(sum) => sums[group] = sum,
                None => large.push((group, digits)),
            }
        });
        for (group, digits) in large {
            self.large_term(group, BigDecimal::new(digits.into(), self.scale.into()));
        }
    }

    #[cold]
    fn large_term(&mut self, group: usize, term: BigDecimal) {
        self.seen[group] = true;
        *self.excess.entry(group).or_default() += term;
    }
}

impl Accumulator for ExactSum {
    fn add(&mut self, groups: &[usize], count: usize, args: &[ArrayRef]) -> Result<()> {
        self.sums.resize(count, 0);
        self.seen.resize(count, false);
        match (args[0].data_type(), &*args[0]) {
            (DataType::Int16, terms) => self.integers::<Int16Type>(groups, terms),
            (DataType::Int32, terms) => self.integers::<Int32Type>(groups, terms),
            (DataType::Int64, terms) => self.integers::<Int64Type>(groups, terms),
            (&DataType::Decimal128(_, scale), terms) if scale as u32 == self.scale => {
                self.decimals(groups, terms)
            }
            (_, terms) => {
                let reader = Reader::new(&Type::Numeric(None), terms)?;
                for (row, &group) in groups.iter().enumerate() {
                    let value = reader.get(row)?;
                    if let ValueRef::Decimal(digits, scale) = value
                        && let Some(sum) =
                            self.sums[group].checked_add(digits).filter(|_| scale == self.scale)
                    {
                        (self.sums[group], self.seen[group]) = (sum, true);
                    } else if let Value::Numeric(term) = value.into() {
                        self.large_term(group, *term);
                    }
                }
            }
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>, count: usize) -> Result<ArrayRef> {
        self.sums.resize(count, 0);
        self.seen.resize(count, false);
        let nulls = Some(NullBuffer::from(self.seen))
            .filter(|nulls| self.reduce == Reduce::Sum && nulls.null_count() > 0);
        if self.ty == Type::Int8 {
            let sums = self.sums.iter().map(|&sum| {
                i64::try_from(sum).map_err(|_| error!(NUMERIC_OUT_OF_RANGE, "bigint out of range"))
            });
            return Ok(Arc::new(Int64Array::new(sums.collect::<Result<Vec<_>>>()?.into(), nulls)));
        }
        let held = DataType::Decimal128(DECIMAL128_MAX_PRECISION, self.scale as i8);
        let sums: ArrayRef = Arc::new(Decimal128Array::new(self.sums.into(), nulls).with_data_type(held));
        if self.excess.is_empty() {
            return conform(sums, &self.ty);
        }
        let mut values = lg_columns::to_values(&self.ty, &sums)?;
        for (group, excess) in self.excess {
            if let Value::Numeric(sum) = &mut values[group] {
                **sum = (&**sum + excess).with_scale(self.scale.into());
            }
        }
        lg_columns::from_values(&self.ty, &values)
    }
}

/// As [`ExactSum`], for numerics of any scales.
struct MixedSum {
    sums: Vec<Option<Digits>>,
    excess: HashMap<usize, Value>,
    fold: Fold,
}

impl Accumulator for MixedSum {
    fn add(&mut self, groups: &[usize], count: usize, args: &[ArrayRef]) -> Result<()> {
        self.sums.resize(count, None);
        let reader = Reader::new(&Type::Numeric(None), &args[0])?;
        for (row, &group) in groups.iter().enumerate() {
            match reader.get(row)? {
                ValueRef::Decimal(digits, scale)
                    if let Some(sum) = self.sums[group].unwrap_or_default().add(Digits(digits, scale)) =>
                {
                    self.sums[group] = Some(sum)
                }
                ValueRef::Other(Value::Null) => {}
                term => self.fold.step(self.excess.entry(group).or_default(), &[term.into()])?,
            }
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>, count: usize) -> Result<ArrayRef> {
        self.sums.resize(count, None);
        let mut builder = Builder::new(&Type::Numeric(None), count);
        for (group, sum) in self.sums.into_iter().enumerate() {
            let mut sum = sum.map_or(ValueRef::Other(Value::Null), Digits::value);
            if let Some(mut excess) = self.excess.remove(&group) {
                self.fold.step(&mut excess, &[sum.into()])?;
                sum = ValueRef::Other(excess);
            }
            builder.push_ref(sum)?;
        }
        Ok(builder.finish())
    }
}

#[derive(Default)]
struct FloatSum {
    sums: Vec<f64>,
    seen: Vec<bool>,
}

impl Accumulator for FloatSum {
    fn add(&mut self, groups: &[usize], count: usize, args: &[ArrayRef]) -> Result<()> {
        // Adding to -0 changes no value, not even -0.
        self.sums.resize(count, -0.0);
        self.seen.resize(count, false);
        let mut overflowed = false;
        each::<Float64Type>(groups, &args[0], |group, term| {
            let sum = self.sums[group] + term;
            overflowed |= sum.is_infinite() && term.is_finite() && self.sums[group].is_finite();
            (self.sums[group], self.seen[group]) = (sum, true);
        });
        if overflowed { Err(error!(NUMERIC_OUT_OF_RANGE, "value out of range: overflow")) } else { Ok(()) }
    }

    fn finish(mut self: Box<Self>, count: usize) -> Result<ArrayRef> {
        self.add(&[], count, &[arrow::array::new_empty_array(&DataType::Float64)])?;
        Ok(Arc::new(PrimitiveArray::<Float64Type>::new(self.sums.into(), Some(self.seen.into()))))
    }
}

struct Extreme<T: ArrowPrimitiveType> {
    reduce: Reduce,
    ty: Type,
    values: Vec<T::Native>,
    seen: Vec<bool>,
}

impl<T: ArrowPrimitiveType<Native: Ord>> Accumulator for Extreme<T> {
    fn add(&mut self, groups: &[usize], count: usize, args: &[ArrayRef]) -> Result<()> {
        self.values.resize(count, T::Native::default());
        self.seen.resize(count, false);
        each::<T>(groups, &conform(args[0].clone(), &self.ty)?, |group, value| {
            let kept = &mut self.values[group];
            *kept = match self.reduce {
                _ if !std::mem::replace(&mut self.seen[group], true) => value,
                Reduce::Min => value.min(*kept),
                Reduce::Max => value.max(*kept),
                _ => *kept,
            };
        });
        Ok(())
    }

    fn finish(mut self: Box<Self>, count: usize) -> Result<ArrayRef> {
        let held = lg_columns::data_type(&self.ty);
        self.add(&[], count, &[arrow::array::new_empty_array(&held)])?;
        Ok(Arc::new(
            PrimitiveArray::<T>::new(self.values.into(), Some(self.seen.into())).with_data_type(held),
        ))
    }
}

/// Any call, by its [`Fold`].
struct General {
    fold: Fold,
    call: Call,
    ty: Type,
    states: Vec<Value>,
    /// With `DISTINCT` or `ORDER BY`: each group's rows, to be arranged at the end.
    rows: Vec<Vec<Vec<Value>>>,
}

impl Accumulator for General {
    fn add(&mut self, groups: &[usize], count: usize, args: &[ArrayRef]) -> Result<()> {
        let arranged = self.call.distinct || !self.call.order.is_empty();
        self.states.resize(count, Value::Null);
        self.rows.resize(if arranged { count } else { 0 }, Vec::new());
        let exprs = self.call.args.iter().chain(self.call.order.iter().map(|key| &key.expr));
        let readers =
            exprs.zip(args).map(|(expr, array)| Reader::new(&expr.ty, array)).collect::<Result<Vec<_>>>()?;
        let mut values = Vec::new();
        for (row, &group) in groups.iter().enumerate() {
            if self.call.reduce == Reduce::Any && !arranged && !self.states[group].is_null() {
                continue;
            }
            values.clear();
            readers.iter().try_for_each(|reader| reader.value(row).map(|value| values.push(value)))?;
            match self.rows.get_mut(group) {
                Some(rows) => rows.push(values.clone()),
                None => self.fold.step(&mut self.states[group], &values)?,
            }
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>, count: usize) -> Result<ArrayRef> {
        self.states.resize(count, Value::Null);
        let Call { args, order, distinct, .. } = &self.call;
        let spellings = if args.len() == 3 && self.call.reduce == Reduce::Concat { 2 } else { 0 };
        let by_args = |a: &[Value], b: &[Value]| {
            let orders = args
                .iter()
                .enumerate()
                .skip(spellings)
                .map(|(at, arg)| a[at].comparable(&arg.ty).compare(&b[at].comparable(&arg.ty)));
            orders.fold(std::cmp::Ordering::Equal, std::cmp::Ordering::then)
        };
        let by_keys = |a: &[Value], b: &[Value]| {
            let keys = order.iter().zip(args.len()..).map(|(key, at)| fold::compare(key, &a[at], &b[at]));
            keys.fold(std::cmp::Ordering::Equal, std::cmp::Ordering::then)
        };
        for (state, mut rows) in self.states.iter_mut().zip(self.rows) {
            lg_memory::check()?;
            if *distinct {
                rows.sort_by(|a, b| by_args(a, b));
                rows.dedup_by(|a, b| by_args(a, b).is_eq());
            }
            rows.sort_by(|a, b| by_keys(a, b));
            rows.iter().try_for_each(|row| self.fold.step(state, &row[..args.len()]))?;
        }
        let mut builder = Builder::new(&self.ty, count);
        self.states.into_iter().try_for_each(|state| builder.push(&self.fold.finish(state)?))?;
        Ok(builder.finish())
    }
}
