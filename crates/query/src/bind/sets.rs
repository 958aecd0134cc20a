//! Set-returning functions. Each is a series, or the items of an array.

use lg_bind::Argument;
use lg_types::Result;
use lg_value::{Coercion, Expr, Type};

use super::aggregate::no_function;
use super::{Binder, Clause, refuse};
use crate::plan::{Op, SetCall, expr};

/// Functions that return as rows what another returns as an array.
const UNNESTED: [(&str, &str); 2] =
    [("regexp_split_to_table", "regexp_split_to_array"), ("string_to_table", "string_to_array")];

/// Likewise, after `json_` or `jsonb_`.
const OF_JSON: [(&str, &str); 5] = [
    ("array_elements", "json_items"),
    ("array_elements_text", "json_item_texts"),
    ("each", "json_members"),
    ("each_text", "json_member_texts"),
    ("object_keys", "json_keys"),
];

/// The type that a function of this name takes, and the rest of its name.
pub fn json_function(name: &str) -> Option<(Type, &str)> {
    let (first, rest) = name.split_once('_')?;
    Some(([Type::Json, Type::Jsonb].into_iter().find(|ty| ty.name() == first)?, rest))
}

impl Binder<'_> {
    /// Takes a document of type `ty` apart.
    fn json_parts(&mut self, name: &str, (ty, array_form): (Type, &str), args: Vec<Expr>) -> Result<Expr> {
        let [document] = &args[..] else { return Err(no_function(name, &args)) };
        if !Coercion::Implicit.allows(&document.ty, &ty) {
            return Err(no_function(name, &args));
        }
        let document = self.typer.coerce(document.clone(), &ty, Coercion::Implicit)?;
        let mut parts = self.typer.call(array_form, vec![document])?;
        if array_form.starts_with("json_member") {
            let value = if array_form == "json_members" { ty } else { Type::Text };
            parts.ty =
                Type::Record(lg_value::Fields::named([("key".into(), Type::Text), ("value".into(), value)]))
                    .array();
        }
        Ok(parts)
    }

    pub(super) fn set_function(&mut self, name: &str, args: &[Argument]) -> Result<Option<Expr>> {
        let array_form = UNNESTED.iter().find(|(set, _)| *set == name).map(|(_, array)| *array);
        let of_json = json_function(name)
            .and_then(|(ty, rest)| Some((ty, OF_JSON.iter().find(|own| own.0 == rest)?.1)));
        if array_form.is_none()
            && of_json.is_none()
            && !matches!(name, "generate_series" | "generate_subscripts" | "unnest")
        {
            return Ok(None);
        }
        let clause = self.level().clause;
        refuse([
            (
                !matches!(clause, Clause::Select | Clause::From),
                &format!("a set-returning function in {}", clause.name()),
            ),
            (args.iter().any(|arg| arg.name.is_some()), "a named argument of a set-returning function"),
        ])?;
        let args: Vec<Expr> = args.iter().map(|arg| arg.value.clone()).collect();
        let (read, varies) = (expr::ids(&args), args.iter().any(|arg| self.varies(arg)));
        let one = Expr::constant(1, Type::Int4);
        let call = match (name, &args[..], array_form) {
            _ if let Some(form) = of_json => SetCall::Unnest(self.json_parts(name, form, args)?),
            (_, _, Some(array_form)) => SetCall::Unnest(self.typer.call(array_form, args)?),
            ("unnest", [array], _) if array.ty.element().is_some() => SetCall::Unnest(array.clone()),
            ("generate_subscripts", [array, _], _) if !varies => {
                // The catalog's vectors count from 0.
                let first = Expr::constant(i32::from(array.ty != Type::Vector), Type::Int4);
                let shift = self.typer.call("-", vec![first.clone(), one.clone()])?;
                let length = self.typer.call("array_length", args)?;
                SetCall::Series([first, self.typer.call("+", vec![length, shift])?, one])
            }
            ("generate_series", [start, stop], _) => self.series([start.clone(), stop.clone(), one])?,
            ("generate_series", [start, stop, step], _) => {
                self.series([start, stop, step].map(Expr::clone))?
            }
            _ => return Err(no_function(name, &args)),
        };
        let ty = match &call {
            SetCall::Series([start, ..]) => start.ty.clone(),
            SetCall::Unnest(array) => array.ty.element().cloned().unwrap_or(Type::Text),
        };
        let collation = if let SetCall::Unnest(array) = &call { array.collation } else { Default::default() };
        let column = self.names.column(name, ty).collated(collation);
        match &mut self.level().expand {
            Some(Op::Expand { calls, .. }) => {
                if let Some((known, _)) =
                    calls.iter().find(|(_, known)| *known == call && !varies && clause == Clause::Select)
                {
                    return Ok(Some(known.expr().collated(collation)));
                }
                refuse([(
                    calls.iter().any(|(inner, _)| read.contains(&inner.id)),
                    "nesting set-returning functions",
                )])?;
                calls.push((column.clone(), call));
            }
            none => *none = Some(Op::Expand { calls: vec![(column.clone(), call)], ordinal: None }),
        }
        Ok(Some(column.expr()))
    }

    fn series(&mut self, args: [Expr; 3]) -> Result<SetCall> {
        let has = |ty: Type| args.iter().any(|arg| arg.ty.base() == ty);
        let (ty, step) = match () {
            _ if has(Type::Timestamp) && !has(Type::TimestampTz) => (Type::Timestamp, Type::Interval),
            _ if has(Type::TimestampTz) || has(Type::Date) || has(Type::Interval) => {
                (Type::TimestampTz, Type::Interval)
            }
            _ if has(Type::Numeric(None)) => (Type::Numeric(None), Type::Numeric(None)),
            _ if has(Type::Int8) => (Type::Int8, Type::Int8),
            _ => (Type::Int4, Type::Int4),
        };
        if !args.iter().zip([&ty, &ty, &step]).all(|(arg, ty)| Coercion::Implicit.allows(&arg.ty, ty)) {
            return Err(no_function("generate_series", &args));
        }
        let [from, to, by] = args;
        let mut coerce =
            |arg, ty| self.typer.coerce(arg, ty, Coercion::Implicit).map(|arg| expr::cast(arg, ty));
        Ok(SetCall::Series([coerce(from, &ty)?, coerce(to, &ty)?, coerce(by, &step)?]))
    }
}
