//! Numerics whose scale differs from row to row, as a quotient's does, while their digits fit 128 bits.

use std::cmp::Ordering;

use arrow::array::{ArrayRef, BooleanArray, Float64Array};
use lg_columns::{Builder, Reader};
use lg_value::{Arithmetic, Comparison, Type, Value, ValueRef};

use super::Vector;
use super::decimal::multiply;

const POWERS: [i128; 39] = {
    let (mut powers, mut nth) = ([1; 39], 1);
    while nth < powers.len() {
        powers[nth] = 10 * powers[nth - 1];
        nth += 1;
    }
    powers
};

/// A number's digits, and how many of them follow the point. Each operation is `None` if its result does not fit.
#[derive(Clone, Copy, Default)]
pub struct Digits(pub i128, pub u32);

impl Digits {
    #[inline]
    fn at_scale(self, scale: u32) -> Option<i128> {
        match scale - self.1 {
            0 => Some(self.0),
            more => multiply(self.0, *POWERS.get(more as usize)?),
        }
    }

    #[inline]
    pub fn add(self, other: Digits) -> Option<Digits> {
        let scale = self.1.max(other.1);
        Some(Digits(self.at_scale(scale)?.checked_add(other.at_scale(scale)?)?, scale))
    }

    fn compare(self, other: Digits) -> Option<Ordering> {
        let scale = self.1.max(other.1);
        Some(self.at_scale(scale)?.cmp(&other.at_scale(scale)?))
    }

    /// The place and the value of its first digit in base 10,000, by which PostgreSQL chooses a quotient's scale.
    fn lead(self) -> Option<(i64, u128)> {
        let fraction_groups = self.1.div_ceil(4);
        let padded = self.at_scale(4 * fraction_groups)?.unsigned_abs();
        let Some(place) = padded.checked_ilog10().map(|log| log / 4) else { return Some((0, 0)) };
        Some((i64::from(place) - i64::from(fraction_groups), padded / POWERS[4 * place as usize] as u128))
    }

    fn divide(self, by: Digits) -> Option<Digits> {
        let (own, other) = (self.lead()?, by.lead()?);
        let weight = own.0 - other.0 - i64::from(own.1 <= other.1);
        let scale = u32::try_from(16 - 4 * weight).unwrap_or(0).max(self.1).max(by.1);
        Some(Digits(rounded_quotient(self.at_scale(scale + by.1)?, by.0)?, scale))
    }

    fn round(self, scale: u32) -> Option<Digits> {
        let digits = match self.1.checked_sub(scale) {
            Some(fewer) => rounded_quotient(self.0, *POWERS.get(fewer as usize)?),
            None => self.at_scale(scale),
        };
        Some(Digits(digits?, scale))
    }

    pub fn value(self) -> ValueRef<'static> {
        ValueRef::Decimal(self.0, self.1)
    }
}

/// Halves go away from zero.
fn rounded_quotient(a: i128, b: i128) -> Option<i128> {
    let quotient = a.checked_div(b)?;
    let is_up = (a - quotient * b).unsigned_abs() >= b.unsigned_abs().div_ceil(2);
    quotient.checked_add(if is_up { a.signum() * b.signum() } else { 0 })
}

/// Gives `each` the result for every row, which is NULL if an operand is.
#[inline]
fn apply<T, const N: usize>(
    operands: [&Vector; N],
    rows: usize,
    compute: impl Fn([Digits; N]) -> Option<T>,
    mut each: impl FnMut(Option<T>) -> Option<()>,
) -> Option<()> {
    let readers = operands.iter().map(|own| Reader::new(&Type::Numeric(None), &own.array).ok());
    let readers: Vec<_> = readers.collect::<Option<_>>()?;
    for row in 0..rows {
        let (mut numbers, mut is_null) = ([Digits::default(); N], false);
        for nth in 0..N {
            match readers[nth].get(if operands[nth].constant { 0 } else { row }).ok()? {
                ValueRef::Decimal(digits, scale) => numbers[nth] = Digits(digits, scale),
                ValueRef::Other(Value::Null) => is_null = true,
                _ => return None,
            }
        }
        each(if is_null { None } else { Some(compute(numbers)?) })?;
    }
    Some(())
}

fn numbers<const N: usize>(
    operands: [&Vector; N],
    rows: usize,
    ty: &Type,
    compute: impl Fn([Digits; N]) -> Option<Digits>,
) -> Option<ArrayRef> {
    let mut builder = Builder::new(ty, rows);
    let push =
        |own: Option<Digits>| builder.push_ref(own.map_or(ValueRef::Other(Value::Null), Digits::value)).ok();
    // A greater scale is left to the definition, which has limits for it.
    apply(operands, rows, |own| compute(own).filter(|result| result.1 <= 100), push)?;
    Some(builder.finish())
}

pub fn arithmetic(op: Arithmetic, operands: [&Vector; 2], rows: usize, ty: &Type) -> Option<ArrayRef> {
    numbers(operands, rows, ty, |[a, b]| match op {
        Arithmetic::Add => a.add(b),
        Arithmetic::Subtract => a.add(Digits(b.0.checked_neg()?, b.1)),
        Arithmetic::Multiply => Some(Digits(multiply(a.0, b.0)?, a.1 + b.1)),
        Arithmetic::Divide => a.divide(b),
        Arithmetic::Modulo => None,
    })
}

pub fn compare(op: Comparison, operands: [&Vector; 2], rows: usize) -> Option<BooleanArray> {
    let mut results = BooleanArray::builder(rows);
    let push = |order: Option<Ordering>| {
        results.append_option(order.map(|order| op.holds(order)));
        Some(())
    };
    apply(operands, rows, |[a, b]| a.compare(b), push)?;
    Some(results.finish())
}

/// To `scale` decimals, as a value of `ty`.
pub fn round(operand: &Vector, scale: u32, ty: &Type) -> Option<ArrayRef> {
    let limit =
        if let Type::Numeric(Some((precision, _))) = *ty { POWERS.get(precision as usize) } else { None };
    let fits = |own: &Digits| limit.is_none_or(|limit| own.0.unsigned_abs() < *limit as u128);
    numbers([operand], operand.array.len(), ty, |[own]| own.round(scale).filter(fits))
}

/// Both the digits and the power of ten are exact as floats, so their quotient is the nearest float.
pub fn floats(operand: &Vector) -> Option<Float64Array> {
    let mut results = Float64Array::builder(operand.array.len());
    let convert = |[Digits(digits, scale)]: [Digits; 1]| {
        (digits.unsigned_abs() <= 1 << 53 && scale <= 18)
            .then(|| digits as i64 as f64 / POWERS[scale as usize] as i64 as f64)
    };
    let push = |float| {
        results.append_option(float);
        Some(())
    };
    apply([operand], operand.array.len(), convert, push)?;
    Some(results.finish())
}
