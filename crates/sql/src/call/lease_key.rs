//! From the values that a `lease_*` function is given to the keys that it means.
//!
//! A key names the row that `INSERT` would make of the same values. A range has every row that `WHERE` finds between
//! its ends, and the row that its start names.

use lg_catalog::{Column, Table};
use lg_types::{Key, KeyRange, Result, Span, error};
use lg_value::{Coercion, Context, Type, Value, key};
use smallvec::SmallVec;

use super::lease::null_argument;
use super::{Call, Request};
use crate::run::check_key_size;

/// One value that was given for a column of a key.
struct Part<'a> {
    value: &'a Value,
    ty: &'a Type,
    column: &'a Column,
    context: &'a Context,
}

impl Part<'_> {
    fn cast(&self, to: &Type) -> Result<Value> {
        let how = if self.ty.is_string() { Coercion::Explicit } else { Coercion::Assignment };
        match self.value {
            Value::Null => Err(null_argument("key")),
            Value::Int(_) if *to == Type::Int8 => Ok(self.value.clone()),
            Value::Float(_) | Value::Numeric(_) if to.is_integer() => {
                let rounded = self.value.clone().cast(self.ty, to, how, self.context)?;
                match self.equals(&rounded, to)? {
                    true => Ok(rounded),
                    false => Err(error!(INVALID_PARAMETER_VALUE, "a key of type {to} has no fraction")),
                }
            }
            _ => self.value.clone().cast(self.ty, to, how, self.context),
        }
    }

    fn equals(&self, other: &Value, ty: &Type) -> Result<bool> {
        Ok(other
            .clone()
            .cast(ty, &self.ty.base(), Coercion::Assignment, self.context)?
            .compare(self.value)
            .is_eq())
    }

    /// As it would be stored, if it can be.
    fn stored(&self) -> Result<Value> {
        let (declared, base) = (&self.column.ty, self.column.ty.base());
        let value = self.cast(&base)?.round_time(self.column.time_precision)?;
        let fitted = (*declared != base)
            .then(|| value.clone().cast(&base, declared, Coercion::Assignment, self.context));
        Ok(fitted.and_then(Result::ok).unwrap_or(value))
    }

    /// A value that compares with the column's as this does, or else the last that is below this, and `false`.
    fn compared(&self) -> Result<(Value, bool)> {
        match (self.column.ty.base(), self.value) {
            (Type::Float4, _) if !self.ty.is_string() => Ok((self.cast(&Type::Float8)?, true)),
            (Type::Date, Value::Timestamp(_)) => {
                let day = self.cast(&Type::Date)?;
                self.equals(&day, &Type::Date).map(|is_midnight| (day, is_midnight))
            }
            (base, _) => Ok((self.cast(&base)?, true)),
        }
    }
}

fn encode(values: &[Value]) -> Result<Key> {
    let key = key::encode(values);
    check_key_size(&key).map(|()| key)
}

impl Request {
    /// Those of argument `place`.
    fn parts<'a>(&'a self, table: &'a Table, place: usize) -> Result<impl Iterator<Item = Part<'a>>> {
        let (values, types) = match (&self.args[place], &self.key_types[place - 1]) {
            (Value::Array(values), Type::Record(types)) => (&values[..], &types[..]),
            (value, ty) => (std::slice::from_ref(value), std::slice::from_ref(ty)),
        };
        if values.is_empty() || values.len() > table.key.len() {
            let (name, key) = (&table.name, table.names(&table.key));
            return Err(error!(
                INVALID_PARAMETER_VALUE,
                "the key of \"{name}\" is ({key}), but {} values were given",
                values.len()
            ));
        }
        let (columns, context) = (table.key.iter().map(|&column| &table.columns[column]), &self.context);
        Ok(values.iter().zip(types).zip(columns).map(move |((value, ty), column)| Part {
            value,
            ty,
            column,
            context,
        }))
    }

    /// The key after the table's name, and whether it is whole rather than a prefix.
    pub(super) fn key(&self, table: &Table) -> Result<(Key, bool)> {
        let values: SmallVec<[Value; 2]> =
            self.parts(table, 1)?.map(|part| part.stored()).collect::<Result<_>>()?;
        Ok((encode(&values)?, values.len() == table.key.len()))
    }

    /// Where the keys begin that are not below argument `place`.
    fn bound(&self, table: &Table, place: usize) -> Result<Key> {
        let mut values = Vec::new();
        for part in self.parts(table, place)? {
            let (value, is_equal) = part.compared()?;
            values.push(value);
            if !is_equal {
                // No row ties with it here, so its later parts decide nothing.
                return Ok(KeyRange::with_prefix(encode(&values)?).end.expect("NULL follows every value"));
            }
        }
        encode(&values)
    }

    pub(super) fn span(&self, table: &Table) -> Result<Span> {
        let is_range = matches!(self.call, Call::AcquireRange | Call::TryAcquireRange | Call::RevokeRange);
        Ok(match self.key(table)? {
            (named, _) if is_range => Span::Range(KeyRange {
                start: named.min(self.bound(table, 1)?),
                end: Some(self.bound(table, 2)?),
            }),
            (key, true) => Span::Key(key),
            (prefix, false) => Span::Range(KeyRange::with_prefix(prefix)),
        })
    }
}
