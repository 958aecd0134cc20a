//! What a variance is computed from, as an array of three numbers that can be summed in parts.
//!
//! For numerics they are the count, the sum and the sum of squares, all exact. For floats the third is the sum of squared
//! distances from the mean (Youngs and Cramer), since subtracting two large sums would cancel their digits.

use bigdecimal::{BigDecimal, Signed};
use lg_types::{Result, error};

use crate::arithmetic::float;
use crate::{Type, Value, numeric};

/// Adds a float, a numeric or other moments. `moments` starts as NULL.
pub fn add(moments: &mut Value, term: &Value) -> Result<()> {
    let other = match term {
        Value::Float(x) => vec![1.0.into(), term.clone(), if x.is_finite() { 0.0 } else { f64::NAN }.into()],
        Value::Numeric(x) => vec![BigDecimal::from(1).into(), term.clone(), numeric::multiply(x, x).into()],
        _ => term.as_array().unwrap_or_default().to_vec(),
    };
    let Value::Array(own) = moments else {
        *moments = other.into();
        return Ok(());
    };
    if let Some((own_floats, other)) = floats(own).zip(floats(&other)) {
        *own = merge(own_floats, other)?.into();
        return Ok(());
    }
    for pair in own.iter_mut().zip(other) {
        // These sums may pass the limits of a numeric where the variance does not.
        if let (Value::Numeric(sum), Value::Numeric(term)) = pair {
            let (a, b, scale) = numeric::aligned(std::mem::take(sum), *term);
            **sum = BigDecimal::new(a + b, scale);
        }
    }
    Ok(())
}

fn floats(moments: &[Value]) -> Option<[f64; 3]> {
    match *moments {
        [Value::Float(count), Value::Float(sum), Value::Float(spread)] => Some([count, sum, spread]),
        _ => None,
    }
}

fn merge([n, sum, spread]: [f64; 3], [m, other_sum, other_spread]: [f64; 3]) -> Result<[Value; 3]> {
    let gap = match m {
        // One more value, rounded as PostgreSQL does.
        1.0 => (other_sum * (n + 1.0) - (sum + other_sum)).powi(2) / ((n + 1.0) * n),
        _ => n * m * (sum / n - other_sum / m).powi(2) / (n + m),
    };
    let checked = |x| float(x, &Type::Float8, !sum.is_finite() || !other_sum.is_finite(), true);
    Ok([(n + m).into(), checked(sum + other_sum)?, checked(spread + other_spread + gap)?])
}

/// The result of the aggregate `name`, such as `var_pop` or `stddev`.
pub(crate) fn spread(name: &str, moments: &[Value]) -> Result<Value> {
    let (lost, root) = (u8::from(!name.ends_with("_pop")), name.starts_with("stddev"));
    if let Some([count, _, spread]) = floats(moments) {
        let variance = (count > lost.into()).then(|| spread / (count - f64::from(lost)));
        return Ok(variance.map(|variance| if root { variance.sqrt() } else { variance }).into());
    }
    let (count, sum, squares) = match moments {
        [Value::Numeric(count), Value::Numeric(sum), Value::Numeric(squares)] if **count > lost => {
            (count, sum, squares)
        }
        [_, _, _] => return Ok(Value::Null),
        _ => return Err(error!(INVALID_PARAMETER_VALUE, "a variance needs three moments")),
    };
    let (scaled, squared, scale) =
        numeric::aligned(numeric::multiply(count, squares), numeric::multiply(sum, sum));
    let excess = BigDecimal::new(scaled - squared, scale);
    if !excess.is_positive() {
        return Ok(BigDecimal::from(0).into());
    }
    let variance = numeric::divide(&excess, &numeric::multiply(count, &(&**count - BigDecimal::from(lost))));
    let result = if root { numeric::root_to(&variance, numeric::scale(&variance)) } else { variance };
    Ok(numeric::bounded(result)?.into())
}
