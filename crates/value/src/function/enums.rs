//! Functions that list an enum's labels. Only the type of a lone argument counts.

use lg_types::{Result, error};

use super::{Call, Table};
use crate::{Comparison, Value};

pub const TABLE: Table = &[
    ("enum_first(T) T lax enums", |c| some(c, values(c).next())),
    ("enum_last(T) T lax enums", |c| some(c, values(c).next_back())),
    ("enum_range(T) T[] lax enums", |c| Ok(Value::Array(values(c).collect()))),
    ("enum_range(T, T) T[] lax enums", |c| {
        let is_ordered = |low: &Value, high: &Value| Comparison::Le.test(low, high) != Some(false);
        let within = values(c).filter(|own| is_ordered(c.args[0], own) && is_ordered(own, c.args[1]));
        Ok(Value::Array(within.collect()))
    }),
];

fn values(call: &Call) -> impl DoubleEndedIterator<Item = Value> {
    call.ty(0).enumeration().into_iter().flat_map(|own| own.labels.values())
}

fn some(call: &Call, found: Option<Value>) -> Result<Value> {
    found.ok_or_else(|| error!(NOT_IN_PREREQUISITE_STATE, "enum {} contains no values", call.ty(0)))
}
