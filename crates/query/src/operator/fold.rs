//! What each aggregate function means, one value at a time. Windows use these directly, and groups
//! use them wherever there is no faster [`accumulator`](super::accumulator).

use std::cmp::Ordering;

use lg_types::{Result, error};
use lg_value::typing::Typer;
use lg_value::{Coercion, Expr, Type, Value};

use crate::eval::Evaluator;
use crate::plan::{Reduce, SortKey};

pub struct Fold {
    reduce: Reduce,
    eval: Evaluator,
    /// For a sum: the types of a term and of the total, and the addition of two totals.
    sum: Option<(Type, Type, Expr)>,
}

impl Fold {
    pub fn new(reduce: Reduce, args: &[Expr], result: &Type, eval: &Evaluator) -> Result<Fold> {
        let sum = matches!(reduce, Reduce::Sum | Reduce::Total).then(|| -> Result<_> {
            let operands = [0, 1].map(|position| Expr::column(position, result.base()));
            Ok((args[0].ty.clone(), result.base(), Typer::default().call("+", operands.into())?))
        });
        Ok(Fold { reduce, eval: eval.clone(), sum: sum.transpose()? })
    }

    /// Every state starts as NULL.
    pub fn step(&self, state: &mut Value, args: &[Value]) -> Result<()> {
        let value = args.first().unwrap_or(&Value::Bool(true));
        match (self.reduce, &mut *state) {
            (Reduce::Array, Value::Array(items)) => items.push(value.clone()),
            (Reduce::Array, _) => *state = vec![value.clone()].into(),
            _ if value.is_null() => {}
            (Reduce::Count, count) => *count = (count.as_int().unwrap_or(0) + 1).into(),
            (Reduce::Sum | Reduce::Total, _) => {
                let (from, to, add) = self.sum.as_ref().expect("a sum has its addition");
                let term = value.clone().cast(from, to, Coercion::Explicit, &self.eval.context)?;
                *state = if state.is_null() {
                    term
                } else {
                    self.eval.value(add, &[std::mem::take(state), term])?
                };
            }
            (Reduce::Moments, _) => lg_value::moments::add(state, value)?,
            // The fraction comes first, then the values.
            (Reduce::Percentile { .. }, Value::Array(items)) => items.push(value.clone()),
            (Reduce::Percentile { .. }, _) => *state = vec![args[1].clone(), value.clone()].into(),
            (Reduce::Concat, Value::Text(text)) => {
                text.extend([&args[1], value].map(|part| part.as_str().unwrap_or("")))
            }
            (_, Value::Null) => *state = value.clone(),
            (Reduce::Min, least) if value.compare(least).is_lt() => *least = value.clone(),
            (Reduce::Max, greatest) if value.compare(greatest).is_gt() => *greatest = value.clone(),
            _ => {}
        }
        Ok(())
    }

    pub fn finish(&self, state: Value) -> Result<Value> {
        match (self.reduce, state) {
            (Reduce::Count | Reduce::Total, Value::Null) => Ok(Value::Int(0)),
            (Reduce::Percentile { .. }, Value::Array(items)) => {
                self.percentile(&items[0], items.len() - 1, &mut |place| Ok(items[1 + place].clone()))
            }
            (_, state) => Ok(state),
        }
    }

    /// `nth` gives one of `count` values, by its place in their order.
    pub fn percentile(
        &self,
        fraction: &Value,
        count: usize,
        nth: &mut dyn FnMut(usize) -> Result<Value>,
    ) -> Result<Value> {
        if let Value::Array(fractions) = fraction {
            return fractions
                .iter()
                .map(|own| self.percentile(own, count, nth))
                .collect::<Result<_>>()
                .map(Value::Array);
        }
        let &Value::Float(fraction) = fraction else { return Ok(Value::Null) };
        if !(0.0..=1.0).contains(&fraction) {
            return Err(error!(NUMERIC_OUT_OF_RANGE, "percentile value {fraction} is not between 0 and 1"));
        }
        if self.reduce == (Reduce::Percentile { interpolate: false }) {
            return nth(((fraction * count as f64).ceil() as usize).saturating_sub(1));
        }
        let place = fraction * (count - 1) as f64;
        Ok(match (&nth(place.floor() as usize)?, &nth(place.ceil() as usize)?) {
            (Value::Float(low), Value::Float(high)) if place.fract() > 0.0 => {
                Value::Float(low + (high - low) * place.fract())
            }
            (low @ Value::Interval(_), high) if place.fract() > 0.0 => {
                let compute = |symbol, operands: [Value; 2], right| {
                    let columns = vec![Expr::column(0, Type::Interval), Expr::column(1, right)];
                    self.eval.value(&Typer::default().call(symbol, columns)?, &operands)
                };
                let gap = compute("-", [high.clone(), low.clone()], Type::Interval)?;
                compute(
                    "+",
                    [low.clone(), compute("*", [gap, place.fract().into()], Type::Float8)?],
                    Type::Interval,
                )?
            }
            (low, _) => low.clone(),
        })
    }
}

/// The order of two values under a sort key.
pub fn compare(key: &SortKey, a: &Value, b: &Value) -> Ordering {
    let reversed = if a.is_null() || b.is_null() { key.nulls_first } else { key.descending };
    if reversed { b.compare(a) } else { a.compare(b) }
}

/// How a number or an interval compares with zero.
pub fn sign(value: &Value) -> Ordering {
    value.compare(&match value {
        Value::Numeric(_) => lg_value::BigDecimal::default().into(),
        Value::Interval(_) => lg_value::Interval::default().into(),
        Value::Float(_) => Value::Float(0.0),
        _ => Value::Int(0),
    })
}
