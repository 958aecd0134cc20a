//! The five operators on numbers. Overflow is an error, never a wrap or an infinity.

use bigdecimal::{BigDecimal, Zero};
use lg_types::{Error, Result, error};
use serde::{Deserialize, Serialize};

use crate::{Type, Value, numeric};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
}

pub(crate) fn division_by_zero() -> Error {
    error!(DIVISION_BY_ZERO, "division by zero")
}

/// `n` as a value of an integer type. `None` stands for a result that overflowed 64 bits.
#[inline]
pub(crate) fn integer(n: Option<i64>, ty: &Type) -> Result<Value> {
    let fits = |n: &i64| match ty {
        Type::Int2 => i16::try_from(*n).is_ok(),
        Type::Int4 => i32::try_from(*n).is_ok(),
        Type::Oid => u32::try_from(*n).is_ok(),
        _ => true,
    };
    n.filter(fits).map(Value::Int).ok_or_else(|| error!(NUMERIC_OUT_OF_RANGE, "{ty} out of range"))
}

/// `x` as a value of a float type, if its operands explain any infinity or zero.
pub(crate) fn float(x: f64, ty: &Type, may_be_infinite: bool, may_be_zero: bool) -> Result<Value> {
    match if *ty == Type::Float4 { f64::from(x as f32) } else { x } {
        x if x.is_infinite() && !may_be_infinite => {
            Err(error!(NUMERIC_OUT_OF_RANGE, "value out of range: overflow"))
        }
        0.0 if !may_be_zero => Err(error!(NUMERIC_OUT_OF_RANGE, "value out of range: underflow")),
        x => Ok(Value::Float(x)),
    }
}

impl Arithmetic {
    pub fn from_symbol(symbol: &str) -> Option<Arithmetic> {
        use Arithmetic::*;
        [Add, Subtract, Multiply, Divide, Modulo].into_iter().find(|op| op.symbol() == symbol)
    }

    pub fn symbol(self) -> &'static str {
        ["+", "-", "*", "/", "%"][self as usize]
    }

    /// `ty` is the result's type.
    #[inline]
    pub fn apply(self, left: Value, right: Value, ty: &Type) -> Result<Value> {
        match (left, right) {
            (Value::Int(a), Value::Int(b)) => integer(self.on_integers(a, b)?, ty),
            (Value::Float(a), Value::Float(b)) => self.on_floats(a, b, ty),
            (Value::Numeric(a), Value::Numeric(b)) => Ok(numeric::bounded(self.on_numerics(*a, *b)?)?.into()),
            (Value::Null, _) | (_, Value::Null) => Ok(Value::Null),
            _ => Err(Error::internal("arithmetic on operands of different types")),
        }
    }

    #[inline]
    fn on_integers(self, a: i64, b: i64) -> Result<Option<i64>> {
        Ok(match self {
            Arithmetic::Add => a.checked_add(b),
            Arithmetic::Subtract => a.checked_sub(b),
            Arithmetic::Multiply => a.checked_mul(b),
            _ if b == 0 => return Err(division_by_zero()),
            Arithmetic::Divide => a.checked_div(b),
            Arithmetic::Modulo => Some(a.wrapping_rem(b)),
        })
    }

    fn on_floats(self, a: f64, b: f64, ty: &Type) -> Result<Value> {
        let infinite = a.is_infinite() || b.is_infinite();
        match self {
            Arithmetic::Add => float(a + b, ty, infinite, true),
            Arithmetic::Subtract => float(a - b, ty, infinite, true),
            Arithmetic::Multiply => float(a * b, ty, infinite, a == 0.0 || b == 0.0),
            _ if b == 0.0 && !a.is_nan() => Err(division_by_zero()),
            Arithmetic::Divide => float(a / b, ty, infinite, a == 0.0 || infinite),
            Arithmetic::Modulo => Err(Error::internal("floats have no remainder")),
        }
    }

    fn on_numerics(self, a: BigDecimal, b: BigDecimal) -> Result<BigDecimal> {
        match self {
            Arithmetic::Divide | Arithmetic::Modulo if b.is_zero() => return Err(division_by_zero()),
            Arithmetic::Divide => return Ok(numeric::divide(&a, &b)),
            Arithmetic::Multiply => return Ok(numeric::multiply(&a, &b)),
            _ => {}
        }
        let (a, b, scale) = numeric::aligned(a, b);
        let digits = match self {
            Arithmetic::Add => a + b,
            Arithmetic::Subtract => a - b,
            _ => a % b,
        };
        Ok(BigDecimal::new(digits, scale))
    }

    /// The type of a numeric result: exact where the operands' types fix its scale, so that queries can
    /// use fixed-width decimals.
    pub(crate) fn numeric_type(self, left: &Type, right: &Type) -> Type {
        match (self, numeric::shape(left).zip(numeric::shape(right))) {
            (Arithmetic::Divide, _) | (_, None) => Type::Numeric(None),
            (Arithmetic::Multiply, Some((a, b))) => numeric::exact_type(a.0 + b.0, a.1 + b.1),
            (_, Some((a, b))) => numeric::exact_type(a.0.max(b.0) + 1, a.1.max(b.1)),
        }
    }
}
