//! Which conversions between types exist, and what each does to a value.

use bigdecimal::{BigDecimal, RoundingMode, ToPrimitive};
use lg_types::{Result, error};
use serde::{Deserialize, Serialize};

use crate::arithmetic::{float, integer};
use crate::inet::Inet;
use crate::json::Json;
use crate::time::{self, DAY};
use crate::{Context, Interval, Type, Value, missing, numeric, reserve_text, text};

const NAME_BYTES: usize = 63;

/// How freely a type may be converted. Each allows all that the earlier ones do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Coercion {
    /// For an operator or function.
    Implicit,
    /// For storing in a column. A string that is too long is an error.
    Assignment,
    /// `CAST`. A string that is too long is cut.
    Explicit,
    /// For comparing with a timestamp. A time that the type cannot hold lies beyond all that it can.
    Comparison,
}

impl Coercion {
    pub fn allows(self, from: &Type, to: &Type) -> bool {
        needed(from, to).is_some_and(|needed| needed <= self)
    }
}

/// Each number converts implicitly to those of higher rank.
pub(crate) fn rank(ty: &Type) -> Option<usize> {
    match ty {
        Type::Int2 => Some(0),
        Type::Int4 => Some(1),
        Type::Int8 => Some(2),
        Type::Numeric(_) => Some(3),
        Type::Float4 => Some(4),
        Type::Float8 => Some(5),
        _ => None,
    }
}

fn needed(from: &Type, to: &Type) -> Option<Coercion> {
    use Coercion::*;
    use Type::*;
    Some(match (from, to) {
        (Array(from), Array(to)) => needed(from, to)?,
        (Record(from), Record(to)) if from.len() == to.len() => {
            from.iter().zip(to).try_fold(Implicit, |most, (from, to)| Some(most.max(needed(from, to)?)))?
        }
        (Vector, Array(to)) => needed(&Int2, to)?,
        (Record(_), Record(_)) => return None,
        (Unknown, _) => Implicit,
        _ if from.oid() == to.oid() => Implicit,
        _ if from.is_number() && to.is_number() => {
            if rank(from) < rank(to) {
                Implicit
            } else {
                Assignment
            }
        }
        (Name, Varchar(_) | Char(_) | Padded) => Assignment,
        _ if (from.is_string() || *from == Regtype) && to.is_string() => Implicit,
        (Int2 | Int4 | Int8 | Reference | Regtype, Oid) | (Byte, Text) | (Time, Interval) => Implicit,
        (Date, Timestamp | TimestampTz) | (Timestamp, TimestampTz) => Implicit,
        (Timestamp | TimestampTz, Date | Time | Timestamp) | (Interval, Time) => Assignment,
        (Cidr, Inet) => Implicit,
        (Reference, Regtype) | (Inet, Cidr) => Assignment,
        (Oid | Reference | Regtype, Int4 | Int8) | (Json, Jsonb) | (Jsonb, Json) => Assignment,
        (Text | Varchar(_) | Char(_) | Padded, Byte) => Assignment,
        _ if to.is_string() => Assignment,
        (Int4, Bool) | (Bool, Int4) | (Jsonb, Bool) => Explicit,
        (Jsonb, _) if to.is_number() => Explicit,
        _ if from.is_string() => Explicit,
        _ => return None,
    })
}

/// The result depends on the session's settings or clock, or on a label that may be renamed, so it cannot be worked out while planning.
pub(crate) fn needs_context(value: &Value, from: &Type, to: &Type) -> bool {
    let (from, to) = (from.element().unwrap_or(from), to.element().unwrap_or(to));
    let zoned = |ty: &Type| matches!(ty, Type::TimestampTz | Type::Record(_));
    let dated = matches!(to, Type::Date | Type::Time | Type::Timestamp);
    let styled = *from == Type::Interval && to.is_string();
    let labelled = *from != Type::Unknown && from.enumeration().is_some() != to.enumeration().is_some();
    !value.is_null()
        && (styled
            || labelled
            || zoned(from)
            || zoned(to)
            || dated && time::parse::is_relative(&value.to_string()))
}

impl Value {
    pub fn cast(self, from: &Type, to: &Type, how: Coercion, context: &Context) -> Result<Value> {
        let beyond = match (how, &self) {
            (Coercion::Comparison, Value::Date(days)) => time::beyond_timestamps(*days < 0),
            (Coercion::Comparison, Value::Timestamp(micros)) => time::beyond_timestamps(*micros < 0),
            (Coercion::Comparison, Value::Array(items))
                if let (Some(from), Some(to)) = (from.element(), to.element()) =>
            {
                let items = items.iter().map(|item| item.clone().cast(from, to, how, context));
                return items.collect::<Result<_>>().map(Value::Array);
            }
            _ => return self.convert(from, to, context)?.fit(to, how),
        };
        Ok(self.convert(from, to, context).unwrap_or(Value::Timestamp(beyond)))
    }

    fn convert(self, from: &Type, to: &Type, context: &Context) -> Result<Value> {
        let is_float = matches!(to, Type::Float4 | Type::Float8);
        Ok(match (self, to) {
            (Value::Null, _) => Value::Null,
            // An OID has no sign, and shares an `integer`'s bits.
            (Value::Int(n), Type::Oid) if matches!(from, Type::Int2 | Type::Int4) => (n as u32).into(),
            (Value::Int(n), Type::Int4) if *from == Type::Oid => (n as i32).into(),
            (Value::Int(n), Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid) => integer(Some(n), to)?,
            (Value::Array(items), Type::Array(to)) => {
                let from = from.element().unwrap_or(from);
                let convert = |item: Value| lg_memory::check().and_then(|()| item.convert(from, to, context));
                Value::Array(items.into_iter().map(convert).collect::<Result<_>>()?)
            }
            (Value::Array(fields), Type::Record(types)) => {
                let Type::Record(own) = from else { return Err(missing::cast(from, to)) };
                let convert = |(field, (from, to)): (Value, _)| field.convert(from, to, context);
                Value::Array(
                    fields.into_iter().zip(own.iter().zip(types)).map(convert).collect::<Result<_>>()?,
                )
            }
            (value, _) if std::mem::discriminant(from) == std::mem::discriminant(to) => value,
            (Value::Padded(text), _) if to.is_string() => text.trim_end_matches(' ').into(),
            (Value::Padded(text), _) => text::parse(&text, to, context)?,
            (value, Type::Padded) if matches!(from, Type::Char(_)) => {
                reserve_text([(&value, from)])?;
                Value::Padded(value.to_text(from, context))
            }
            (value, Type::Padded) => Value::Padded(value.convert(from, &Type::Text, context)?.to_string()),
            (Value::Text(text), _) if from.is_reference() => match Value::split_reference(&text) {
                (_, name) if to.is_string() => name.into(),
                (oid, name) if *to == Type::Regtype => {
                    Value::regtype(&Type::from_oid(oid).ok_or_else(|| missing::data_type(name))?)
                }
                (oid, _) => integer(Some(oid.into()), to)?,
            },
            (Value::Text(text), _) if to.is_string() => Value::Text(text),
            (Value::Text(text), _) if *from == Type::Jsonb && *to != Type::Json => {
                match (Json::parse(&text)?, to) {
                    (Json::Null, _) => Value::Null,
                    (Json::Bool(b), Type::Bool) => b.into(),
                    (Json::Number(n), _) if to.is_number() => {
                        Value::from(n).convert(&Type::Numeric(None), to, context)?
                    }
                    (json, _) => {
                        return Err(error!(
                            INVALID_PARAMETER_VALUE,
                            "cannot cast jsonb {} to type {to}",
                            json.kind()
                        ));
                    }
                }
            }
            (value @ Value::Text(_), _) if matches!(from, Type::Char(_)) && *to == Type::Bytea => {
                text::parse(&value.to_text(from, context), to, context)?
            }
            (Value::Text(text), _) => text::parse(&text, to, context)?,
            (Value::Bytes(bytes), Type::Text | Type::Varchar(_) | Type::Char(_)) if *from == Type::Inet => {
                Inet::from_held(&bytes).map(Inet::in_full).into()
            }
            (value, Type::Inet) => value,
            (Value::Bytes(bytes), Type::Cidr) => Inet::from_held(&bytes).map(Inet::to_network).into(),
            (Value::Bool(b), Type::Int4) => Value::Int(b.into()),
            (Value::Bool(b), Type::Text | Type::Varchar(_) | Type::Char(_)) => b.to_string().into(),
            (value, _) if to.is_string() => {
                reserve_text([(&value, from)])?;
                value.to_text(from, context).into()
            }
            (Value::Int(n), Type::Bool) => Value::Bool(n != 0),
            (Value::Int(n), Type::Float4) => Value::Float((n as f32).into()),
            (Value::Int(n), Type::Float8) => Value::Float(n as f64),
            (Value::Int(n), Type::Numeric(_)) => BigDecimal::from(n).into(),
            (Value::Float(x), _) if is_float => float(x, to, x.is_infinite(), x == 0.0)?,
            (Value::Float(x), Type::Numeric(_)) => {
                numeric::from_float(x, if *from == Type::Float4 { 6 } else { 15 })?.into()
            }
            (Value::Float(x), _) if to.is_integer() => integer(x.round_ties_even().to_i64(), to)?,
            (Value::Numeric(number), _) if is_float => {
                text::parse(&numeric::to_string(&number), to, context)?
            }
            (Value::Numeric(number), _) if to.is_integer() => {
                integer(numeric::round(&number, 0, RoundingMode::HalfUp).to_i64(), to)?
            }
            (Value::Date(days), Type::Timestamp) => Value::Timestamp(time::midnight(days)?),
            (Value::Date(days), Type::TimestampTz) => {
                Value::Timestamp(context.zone.to_instant(time::midnight(days)?)?)
            }
            (Value::Timestamp(local), Type::TimestampTz) => Value::Timestamp(context.zone.to_instant(local)?),
            (Value::Timestamp(instant), Type::Timestamp) => {
                Value::Timestamp(context.zone.to_timestamp(instant)?)
            }
            (Value::Timestamp(instant), _) if *from == Type::TimestampTz => {
                Value::Timestamp(context.zone.to_local(instant)).convert(&Type::Timestamp, to, context)?
            }
            (Value::Timestamp(local), Type::Date) => Value::Date(time::date_of(local)),
            (Value::Timestamp(local), Type::Time) if !time::is_finite(local) => Value::Null,
            (Value::Timestamp(micros) | Value::Interval(Interval { micros, .. }), Type::Time) => {
                Value::Time(micros.rem_euclid(DAY))
            }
            (Value::Time(micros), Type::Interval) => Interval { micros, ..Interval::default() }.into(),
            _ => return Err(missing::cast(from, to)),
        })
    }

    /// Rounds times to that many digits of a second. As in PostgreSQL, a half goes away from the start of 2000.
    pub fn round_time(self, precision: Option<u8>) -> Result<Value> {
        let Some(digits @ ..6) = precision else { return Ok(self) };
        let step = 10i128.pow(6 - u32::from(digits));
        let round = |micros: i128| (micros + micros.signum() * step / 2) / step * step;
        Ok(match self {
            Value::Time(micros) => Value::Time(round(micros.into()) as i64),
            Value::Timestamp(micros) if time::is_finite(micros) => {
                let epoch = i128::from(crate::binary::EPOCH) * i128::from(DAY);
                Value::Timestamp(time::checked_timestamp(round(i128::from(micros) - epoch) + epoch)?)
            }
            Value::Array(items) => {
                Value::Array(items.into_iter().map(|item| item.round_time(precision)).collect::<Result<_>>()?)
            }
            other => other,
        })
    }

    /// Applies the type's length, or precision and scale.
    #[inline]
    pub(crate) fn fit(mut self, ty: &Type, how: Coercion) -> Result<Value> {
        match (&mut self, ty) {
            (Value::Numeric(number), Type::Numeric(Some((precision, scale)))) => {
                numeric::fit(number, *precision, *scale)?
            }
            (Value::Text(text), Type::Varchar(length) | Type::Char(length)) => {
                let length = length.map_or(usize::MAX, |length| length as usize);
                if let Some((end, _)) =
                    (text.len() > length).then(|| text.char_indices().nth(length)).flatten()
                {
                    if how != Coercion::Explicit && text[end..].bytes().any(|b| b != b' ') {
                        return Err(error!(STRING_TOO_LONG, "value too long for type {ty}"));
                    }
                    text.truncate(end);
                }
                if matches!(ty, Type::Char(_)) {
                    text.truncate(text.trim_end_matches(' ').len());
                }
            }
            (Value::Text(text), Type::Name) => text.truncate(text.floor_char_boundary(NAME_BYTES)),
            (Value::Text(text), Type::Byte) => text.truncate(text.floor_char_boundary(1)),
            (Value::Array(items), Type::Array(element)) => {
                for item in items {
                    *item = std::mem::take(item).fit(element, how)?.checked()?;
                }
            }
            _ => {}
        }
        Ok(self)
    }
}
