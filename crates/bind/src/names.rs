//! Names of result columns and of types.

use lg_syntax::ast;
use lg_types::{Error, Result, error};
use lg_value::{Type, missing};

/// The heading of a result column that has no alias.
pub fn column_name(expr: &ast::Expr) -> String {
    own_name(expr).or_else(|| fallback_name(expr)).unwrap_or_else(|| "?column?".into())
}

/// A name that survives a cast.
fn own_name(expr: &ast::Expr) -> Option<String> {
    use ast::Expr::*;
    match expr {
        Column(name) => Some(name.name.clone()),
        Field(_, field) => Some(field.clone()),
        Call(call) => Some(call.name.name.clone()),
        Cast(inner, _) | Collate(inner, _) | Subscripts(inner, _) => own_name(inner),
        Case { otherwise, .. } => own_name(otherwise.as_ref()?),
        Subquery(ast::Yield::Value, query) => first_heading(query),
        Subquery(ast::Yield::Exists, _) => Some("exists".into()),
        Subquery(ast::Yield::Array, _) | Array(_) => Some("array".into()),
        Row(_) => Some("row".into()),
        _ => None,
    }
}

fn first_heading(query: &ast::Query) -> Option<String> {
    match &query.body {
        ast::Body::Select(select) => match select.outputs.first()? {
            ast::Output::Expr { expr, alias } => Some(alias.clone().unwrap_or_else(|| column_name(expr))),
            ast::Output::Star { .. } => None,
        },
        ast::Body::Write(_) => None,
        ast::Body::Values(_) => Some("column1".into()),
        ast::Body::SetOperation { left, .. } => first_heading(left),
    }
}

fn fallback_name(expr: &ast::Expr) -> Option<String> {
    match expr {
        ast::Expr::Collate(inner, _) | ast::Expr::Subscripts(inner, _) => fallback_name(inner),
        ast::Expr::Case { .. } => Some("case".into()),
        ast::Expr::Cast(_, to) => Some(to.name.name.clone()),
        _ => None,
    }
}

/// The type that a cast or a column definition names. `SERIAL` is for the caller to recognise first.
pub fn data_type(written: &ast::TypeName) -> Result<Type> {
    if written.fields.is_some() {
        return Err(Error::unsupported("an interval type with fields"));
    }
    let name = &written.name;
    let ty = match (named_type(name)?, &written.modifiers[..]) {
        (ty, [])
        | (ty @ (Type::Time | Type::Timestamp | Type::TimestampTz), [0..=i32::MAX])
        | (ty @ Type::Interval, [6..=i32::MAX]) => ty,
        (Type::Numeric(_), &[precision]) => numeric(precision, 0)?,
        (Type::Numeric(_), &[precision, scale]) => numeric(precision, scale)?,
        (ty @ (Type::Char(_) | Type::Varchar(_)), &[length @ 1..=10_485_760]) => ty.with_modifier(length + 4),
        (Type::Char(_) | Type::Varchar(_), [_]) => {
            return Err(error!(
                INVALID_PARAMETER_VALUE,
                "the length of a string type must be between 1 and 10485760"
            ));
        }
        _ => return Err(Error::unsupported(format_args!("this modifier on the type {name}"))),
    };
    match ty {
        Type::Array(_) if written.array => Err(Error::unsupported("a multidimensional array")),
        _ if written.array => Ok(ty.array()),
        _ => Ok(ty),
    }
}

/// The digits of a second that `timestamp(3)` or the like names. [`data_type`] leaves them out.
pub fn time_precision(written: &ast::TypeName) -> Option<u8> {
    let digits = *written.modifiers.first()?;
    let ty = named_type(&written.name).ok()?;
    matches!(ty, Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval)
        .then(|| digits.clamp(0, 6) as u8)
}

fn numeric(precision: i32, scale: i32) -> Result<Type> {
    match (precision, scale) {
        (1..=1000, -1000..=1000) => Ok(Type::Numeric(Some((precision as u16, scale as i16)))),
        _ => Err(error!(
            INVALID_PARAMETER_VALUE,
            "numeric({precision},{scale}): precision must be between 1 and 1000, and scale between -1000 and 1000"
        )),
    }
}

fn named_type(name: &ast::Name) -> Result<Type> {
    match name.builtin() {
        Some("xid" | "xid8") => Ok(Type::Int8),
        // Values have these types, but no cast or column can ask for them.
        Some(name @ ("unknown" | "void" | "regclass" | "regtype" | "_regtype")) => {
            Err(Error::unsupported(format_args!("the type {name}")))
        }
        Some(name) => Type::from_name(name).ok_or_else(|| missing::data_type(name)),
        None => Err(error!(UNDEFINED_OBJECT, "type \"{name}\" does not exist")),
    }
}

pub fn collation(name: &ast::Name) -> Result<lg_value::Collation> {
    let found = name.builtin().map_or(Ok(None), lg_value::Collation::named)?;
    found.ok_or_else(|| lg_types::Error::unsupported(format_args!("the collation \"{name}\"")))
}
