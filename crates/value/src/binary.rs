//! PostgreSQL's binary form of each value.

use bigdecimal::Signed;
use bigdecimal::num_bigint::Sign;
use lg_types::{Error, Result, error};

use crate::inet::Inet;
use crate::text::{self, utf8};
use crate::time::{self, DAY};
use crate::{Coercion, Context, Interval, Type, Value, numeric};

/// Days from 1970 to 2000, from which the binary forms count.
pub(crate) const EPOCH: i32 = 10_957;
const JSONB_VERSION: u8 = 1;
const NEGATIVE: u16 = 0x4000;

impl Value {
    /// Reads a parameter or COPY field, in binary form or in text whose encoding is not checked yet.
    pub fn read(bytes: &[u8], binary: bool, ty: &Type, context: &Context) -> Result<Value> {
        let value = if binary { read(bytes, ty, context)? } else { text::parse(utf8(bytes)?, ty, context)? };
        value.fit(ty, Coercion::Assignment)
    }

    /// Appends the binary form, without its length. NULL appends nothing.
    pub fn write_binary(&self, ty: &Type, out: &mut Vec<u8>) {
        match self {
            Value::Null => {}
            Value::Bool(b) => out.push((*b).into()),
            Value::Int(n) => match ty {
                Type::Int2 => out.extend((*n as i16).to_be_bytes()),
                Type::Int4 | Type::Oid => out.extend((*n as i32).to_be_bytes()),
                _ => out.extend(n.to_be_bytes()),
            },
            Value::Float(x) if *ty == Type::Float4 => out.extend((*x as f32).to_be_bytes()),
            Value::Float(x) => out.extend(x.to_be_bytes()),
            Value::Numeric(number) => {
                let (weight, groups) = numeric::to_groups(number);
                let sign = if number.is_negative() { NEGATIVE } else { 0 };
                let header = [groups.len() as u16, weight as u16, sign, numeric::scale(number) as u16];
                out.extend(header.into_iter().chain(groups).flat_map(u16::to_be_bytes));
            }
            Value::Text(text) if *ty == Type::Byte => out.push(text.bytes().next().unwrap_or(0)),
            Value::Text(text) if ty.is_reference() => {
                out.extend(Value::split_reference(text).0.to_be_bytes())
            }
            Value::Text(text) | Value::Padded(text) => {
                out.extend((*ty == Type::Jsonb).then_some(JSONB_VERSION));
                text::write_padded(text, ty, out);
            }
            Value::Bytes(rank) if let Type::Enum(own) = ty => out.extend(own.label(rank).bytes()),
            Value::Bytes(bytes)
                if matches!(ty, Type::Inet | Type::Cidr)
                    && let Some(own) = Inet::from_held(bytes) =>
            {
                own.write_binary(*ty == Type::Cidr, out)
            }
            Value::Bytes(bytes) => out.extend_from_slice(bytes),
            Value::Date(days) => {
                out.extend((days - if time::is_finite_date(*days) { EPOCH } else { 0 }).to_be_bytes())
            }
            Value::Time(micros) => out.extend(micros.to_be_bytes()),
            Value::Timestamp(micros) => out.extend(
                (micros - if time::is_finite(*micros) { i64::from(EPOCH) * DAY } else { 0 }).to_be_bytes(),
            ),
            Value::Interval(Interval { months, days, micros }) => out.extend(
                micros.to_be_bytes().into_iter().chain(days.to_be_bytes()).chain(months.to_be_bytes()),
            ),
            Value::Uuid(bytes) => out.extend_from_slice(bytes),
            Value::Array(items) => write_list(items, ty, out),
        }
    }

    /// Appends the binary form after its length in four bytes, which is -1 for NULL.
    pub fn write_binary_field(&self, ty: &Type, out: &mut Vec<u8>) {
        out.extend((-1i32).to_be_bytes());
        if !self.is_null() {
            let start = out.len();
            self.write_binary(ty, out);
            let length = (out.len() - start) as i32;
            out[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
    }
}

fn write_list(items: &[Value], ty: &Type, out: &mut Vec<u8>) {
    let count = items.len() as u32;
    if let Type::Record(types) = ty {
        out.extend(count.to_be_bytes());
        for (item, ty) in items.iter().zip(types) {
            out.extend(ty.oid().to_be_bytes());
            item.write_binary_field(ty, out);
        }
        return;
    }
    let element = ty.element().unwrap_or(ty);
    let (dimensions, first) = if *ty == Type::Vector { (1, 0) } else { (count.min(1), 1) };
    let header = [dimensions, items.iter().any(Value::is_null).into(), element.oid(), count, first];
    out.extend(header[..if dimensions == 0 { 3 } else { 5 }].iter().flat_map(|word| word.to_be_bytes()));
    items.iter().for_each(|item| item.write_binary_field(element, out));
}

struct Input<'a> {
    rest: &'a [u8],
    ty: &'a Type,
}

impl<'a> Input<'a> {
    fn malformed(&self) -> Error {
        error!(INVALID_BINARY, "incorrect binary data format for type {}", self.ty)
    }

    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.rest.split_off(..length).ok_or_else(|| self.malformed())
    }

    fn chunk<const N: usize>(&mut self) -> Result<[u8; N]> {
        self.take(N)?.try_into().map_err(|_| self.malformed())
    }

    fn u16(&mut self) -> Result<u16> {
        self.chunk().map(u16::from_be_bytes)
    }

    fn i32(&mut self) -> Result<i32> {
        self.chunk().map(i32::from_be_bytes)
    }

    fn i64(&mut self) -> Result<i64> {
        self.chunk().map(i64::from_be_bytes)
    }

    fn numeric(&mut self) -> Result<Value> {
        let (count, weight, sign, scale) = (self.u16()?, self.u16()? as i16, self.u16()?, self.u16()?);
        let sign = match sign {
            0 => Sign::Plus,
            NEGATIVE => Sign::Minus,
            0xc000 | 0xd000 | 0xf000 => return Err(numeric::not_finite()),
            _ => return Err(self.malformed()),
        };
        let groups = (0..count).map(|_| self.u16()).collect::<Result<Vec<_>>>()?;
        numeric::from_groups(sign, weight.into(), &groups, scale.into())
            .map(Value::from)
            .ok_or_else(|| self.malformed())
    }

    fn array(&mut self, element: &Type, first: i32, context: &Context) -> Result<Value> {
        let (dimensions, _has_nulls, oid) = (self.i32()?, self.i32()?, self.i32()?);
        // An enum has another number in each database.
        if oid as u32 != element.oid() && element.enumeration().is_none() {
            return Err(error!(DATATYPE_MISMATCH, "binary data has array element type {oid}, not {element}"));
        }
        let count = match dimensions {
            0 => 0,
            1 => match (self.i32()?, self.i32()?) {
                (count @ 0.., start) if start == first => count,
                (0.., _) => {
                    return Err(Error::unsupported(format_args!("an array that does not start at {first}")));
                }
                _ => return Err(self.malformed()),
            },
            2..=6 => return Err(Error::unsupported("a multidimensional array")),
            _ => return Err(self.malformed()),
        };
        let item = |_| match self.i32()? {
            -1 => Ok(Value::Null),
            length => read(self.take(length as usize)?, element, context)?.checked(),
        };
        (0..count).map(item).collect::<Result<_>>().map(Value::Array)
    }
}

fn read(bytes: &[u8], ty: &Type, context: &Context) -> Result<Value> {
    let mut input = Input { rest: bytes, ty };
    let value = match ty {
        Type::Bool => Value::Bool(input.chunk()? != [0]),
        Type::Int2 => (input.u16()? as i16).into(),
        Type::Int4 => input.i32()?.into(),
        Type::Oid => (input.i32()? as u32).into(),
        Type::Regtype => {
            Value::regtype(&Type::from_oid(input.i32()? as u32).ok_or_else(|| input.malformed())?)
        }
        Type::Int8 => input.i64()?.into(),
        Type::Float4 => f64::from(f32::from_be_bytes(input.chunk()?)).into(),
        Type::Float8 => f64::from_be_bytes(input.chunk()?).into(),
        Type::Numeric(_) => input.numeric()?,
        Type::Inet | Type::Cidr => {
            return Inet::from_binary(bytes)
                .filter(|own| *ty == Type::Inet || own.is_network())
                .map(Value::from)
                .ok_or_else(|| input.malformed());
        }
        Type::Bytea => return Ok(Value::Bytes(bytes.to_vec())),
        Type::Date => Value::Date(match input.i32()? {
            days if time::is_finite_date(days) => time::checked_date(i64::from(days) + i64::from(EPOCH))?,
            infinite => infinite,
        }),
        Type::Time => match input.i64()? {
            micros @ 0..=DAY => Value::Time(micros),
            _ => return Err(time::out_of_range("time")),
        },
        Type::Timestamp | Type::TimestampTz => Value::Timestamp(match input.i64()? {
            micros if time::is_finite(micros) => time::timestamp_at(EPOCH.into(), micros)?,
            infinite => infinite,
        }),
        Type::Interval => {
            Interval { micros: input.i64()?, days: input.i32()?, months: input.i32()? }.finite()?.into()
        }
        Type::Uuid => Value::Uuid(input.chunk()?),
        Type::Array(element) => input.array(element, 1, context)?,
        Type::Vector => input.array(&Type::Int2, 0, context)?,
        Type::Byte if bytes == [0] => return Ok("".into()),
        Type::Jsonb if input.chunk()? != [JSONB_VERSION] => return Err(input.malformed()),
        _ => return text::parse(utf8(input.rest)?, ty, context),
    };
    if input.rest.is_empty() { Ok(value) } else { Err(input.malformed()) }
}
