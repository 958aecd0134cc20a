//! Functions of arrays, and those that take any one type.

use std::slice::from_ref;

use lg_types::{Error, Result, error};

use super::{Call, Table, within_limit};
use crate::{Type, Value};

/// The most items that a function may put in one array.
const MAX_ITEMS: usize = 1 << 22;

pub const TABLE: Table = &[
    // The caller gives it the field's type.
    ("record_field(record, int4) text", |c| Ok(c.array(0)?.get(c.int(1)? as usize).cloned().into())),
    // Of sorted values, the first that is the most frequent.
    ("commonest(T[]) T", |c| {
        let runs = c.array(0)?.chunk_by(|a, b| a.is_same(b, &c.expr.ty)).filter(|run| !run[0].is_null());
        Ok(runs.rev().max_by_key(|run| run.len()).map(|run| run[0].clone()).into())
    }),
    ("nullif(T, T) T lax", |c| {
        Ok(if c.args[0].is_same(c.args[1], c.ty(0)) { Value::Null } else { c.args[0].clone() })
    }),
    ("greatest(T..) T lax", |c| Ok(present(c).min_by(|a, b| b.compare(a)).cloned().into())),
    ("least(T..) T lax", |c| Ok(present(c).min_by(|a, b| a.compare(b)).cloned().into())),
    ("num_nonnulls(any..) int4 lax", |c| Ok((present(c).count() as i64).into())),
    ("num_nulls(any..) int4 lax", |c| Ok(((c.args.len() - present(c).count()) as i64).into())),
    ("null_fields(any) int4", |c| match c.args[0] {
        Value::Array(fields) => Ok((fields.iter().filter(|field| field.is_null()).count() as i64).into()),
        _ => Ok(0i64.into()),
    }),
    ("pg_typeof(any) regtype lax", |c| match c.ty(0).element().unwrap_or(c.ty(0)) {
        // Its type does not say which table or composite type it is of.
        Type::Record(fields) if fields.are_named() => {
            Err(Error::unsupported("pg_typeof of a row with named fields"))
        }
        _ => Ok(Value::regtype(c.ty(0))),
    }),
    ("subscript(T[], int4) T; subscript(int2vector, int4) int2", |c| {
        let (items, first) = (c.array(0)?, i64::from(*c.ty(0) != Type::Vector));
        Ok(usize::try_from(c.int(1)? - first).ok().and_then(|index| items.get(index)).cloned().into())
    }),
    ("subscript(T[], int4, int4) T[]", |c| {
        let (skip, take) = ((c.int(1)? - 1).max(0) as usize, c.int(2)?.max(0) as usize);
        Ok(Value::Array(c.array(0)?.iter().take(take).skip(skip).cloned().collect()))
    }),
    ("cardinality(T[]) int4", |c| Ok((c.array(0)?.len() as i64).into())),
    ("array_length(T[], int4) int4; array_upper(T[], int4) int4", |c| Ok(length(c)?.into())),
    ("array_lower(T[], int4) int4; array_ndims(T[]) int4", |c| Ok(length(c)?.map(|_| 1).into())),
    ("||(T[], T[]) T[] lax; array_cat(T[], T[]) T[] lax", |c| match c.args {
        [Value::Null, Value::Null] => Ok(Value::Null),
        _ => joined(items(c, 0), items(c, 1)),
    }),
    ("||(T[], T) T[] lax; array_append(T[], T) T[] lax", |c| joined(items(c, 0), from_ref(c.args[1]))),
    ("||(T, T[]) T[] lax; array_prepend(T, T[]) T[] lax", |c| joined(from_ref(c.args[0]), items(c, 1))),
    ("array_position(T[], T) int4 lax", |c| {
        Ok(items(c, 0)
            .iter()
            .position(|item| item.is_same(c.args[1], c.ty(1)))
            .map(|at| at as i64 + 1)
            .into())
    }),
    ("among_sorted(T, T[]) bool", |c| {
        let items = c.array(1)?;
        let is_found = items.binary_search_by(|item| item.compare(c.args[0])).is_ok();
        Ok((is_found || !items.last().is_some_and(Value::is_null)).then_some(is_found).into())
    }),
    ("array_remove(T[], T) T[] lax", |c| {
        let others = |items: &[Value]| {
            items.iter().filter(|item| !item.is_same(c.args[1], c.ty(1))).cloned().collect()
        };
        Ok(c.args[0].as_array().map(others).map(Value::Array).into())
    }),
    ("@>(T[], T[]) bool", |c| Ok(found(c, 1, 0).all(|found| found).into())),
    ("<@(T[], T[]) bool", |c| Ok(found(c, 0, 1).all(|found| found).into())),
    ("&&(T[], T[]) bool", |c| Ok(found(c, 0, 1).any(|found| found).into())),
    ("array_to_string(T[], text) text; array_to_string(T[], text, text) text lax", |c| {
        let (Some(items), Some(between)) = (c.args[0].as_array(), c.args[1].as_str()) else {
            return Ok(Value::Null);
        };
        let null = c.args.get(2).copied().and_then(Value::as_str);
        within_limit(items.len() * (between.len() + null.map_or(0, str::len)))?;
        let text = |item: &Value| match item {
            Value::Null => null.map(String::from),
            _ => c.ty(0).element().map(|ty| item.to_text(ty, c.context)),
        };
        Ok(items.iter().filter_map(text).collect::<Vec<_>>().join(between).into())
    }),
    ("string_to_array(text, text) text[] lax", |c| {
        let parts: Vec<&str> = match (c.args[0].as_str(), c.args[1].as_str()) {
            (None, _) => return Ok(Value::Null),
            (Some(""), _) => Vec::new(),
            (Some(text), Some("")) => vec![text],
            (Some(text), Some(between)) => text.split(between).take(MAX_ITEMS + 1).collect(),
            (Some(text), None) => text.split_inclusive(|_| true).take(MAX_ITEMS + 1).collect(),
        };
        few_enough(parts.len())?;
        lg_memory::reserve(2 * parts.len() * size_of::<Value>())
            .map(|()| Value::Array(parts.into_iter().map(Value::from).collect()))
    }),
];

fn present<'a>(call: &Call<'a>) -> impl Iterator<Item = &'a Value> {
    call.args.iter().copied().filter(|arg| !arg.is_null())
}

/// A NULL array counts as empty.
fn items<'a>(call: &Call<'a>, index: usize) -> &'a [Value] {
    call.args[index].as_array().unwrap_or_default()
}

/// An empty array has no dimension to measure.
fn length(call: &Call) -> Result<Option<i64>> {
    Ok(Some(call.array(0)?.len() as i64).filter(|&length| length > 0 && call.int_or(1, 1) == 1))
}

/// For each item of one argument, whether another has it.
fn found<'a>(call: &Call<'a>, wanted: usize, among: usize) -> impl Iterator<Item = bool> + 'a {
    let (wanted, among) = (items(call, wanted), items(call, among));
    let ty = call.ty(0).element().unwrap_or(call.ty(0));
    let mut among: Vec<_> = among.iter().map(|item| item.comparable(ty)).collect();
    // A few items are found sooner without sorting.
    let is_sorted = wanted.len() > 16;
    if is_sorted {
        among.sort_unstable_by(|a, b| a.compare(b));
    }
    wanted.iter().map(move |item| match item.comparable(ty) {
        _ if item.is_null() => false,
        item if is_sorted => among.binary_search_by(|other| other.compare(&item)).is_ok(),
        item => among.iter().any(|other| other.compare(&item).is_eq()),
    })
}

pub fn few_enough(items: usize) -> Result<()> {
    if items > MAX_ITEMS {
        Err(error!(LIMIT_EXCEEDED, "an array would pass {MAX_ITEMS} items"))
    } else {
        Ok(())
    }
}

fn joined(first: &[Value], second: &[Value]) -> Result<Value> {
    few_enough(first.len() + second.len()).map(|()| Value::Array([first, second].concat()))
}
