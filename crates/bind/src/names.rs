//! Names of columns, functions and types.

use lg_types::{Error, Result, error};
use lg_value::Type;
use sqlparser::ast::{self, ArrayElemTypeDef, CharacterLength, DataType, ExactNumberInfo, TimezoneInfo};

/// A name as the catalog holds it: in lower case unless quoted.
pub fn identifier(ident: &ast::Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

pub(crate) fn builtin_name(name: &ast::ObjectName) -> String {
    let parts: Vec<String> = name.0.iter().filter_map(|part| part.as_ident()).map(identifier).collect();
    let name = parts.join(".");
    name.strip_prefix("pg_catalog.").map_or_else(|| name.clone(), String::from)
}

/// A function's name, without `pg_catalog.`.
pub fn function_name(function: &ast::Function) -> String {
    builtin_name(&function.name)
}

/// The heading of a result column that has no alias.
pub fn column_name(expr: &ast::Expr) -> String {
    own_name(expr).or_else(|| fallback_name(expr)).unwrap_or_else(|| "?column?".into())
}

/// A name that survives a cast.
fn own_name(expr: &ast::Expr) -> Option<String> {
    use ast::Expr::*;
    let word = match expr {
        Identifier(name) => return Some(identifier(name)),
        CompoundIdentifier(parts) => return parts.last().map(identifier),
        CompoundFieldAccess { root, access_chain } => {
            let field = access_chain.iter().rev().find_map(|access| match access {
                ast::AccessExpr::Dot(field) => Some(field),
                ast::AccessExpr::Subscript(_) => None,
            });
            return own_name(field.unwrap_or(root));
        }
        Function(function) => return function.name.0.last()?.as_ident().map(identifier),
        Nested(inner) | Cast { expr: inner, .. } | Collate { expr: inner, .. } => return own_name(inner),
        Case { else_result, .. } => return own_name(else_result.as_ref()?),
        Subquery(query) => {
            return match query.body.as_select()?.projection.first()? {
                ast::SelectItem::UnnamedExpr(expr) => Some(column_name(expr)),
                ast::SelectItem::ExprWithAlias { alias, .. } => Some(identifier(alias)),
                _ => None,
            };
        }
        Exists { negated: false, .. } => "exists",
        Array(_) => "array",
        Tuple(_) => "row",
        Extract { .. } => "extract",
        Ceil { .. } => "ceil",
        Floor { .. } => "floor",
        Position { .. } => "position",
        Overlay { .. } => "overlay",
        AtTimeZone { .. } => "timezone",
        Substring { shorthand, .. } => ["substring", "substr"][usize::from(*shorthand)],
        Trim { trim_where, .. } => trim_function(trim_where),
        _ => return None,
    };
    Some(word.into())
}

fn fallback_name(expr: &ast::Expr) -> Option<String> {
    match expr {
        ast::Expr::Nested(inner) => fallback_name(inner),
        ast::Expr::Case { .. } => Some("case".into()),
        ast::Expr::Interval(_) => Some("interval".into()),
        ast::Expr::Cast { data_type: ty, .. }
        | ast::Expr::TypedString(ast::TypedString { data_type: ty, .. }) => {
            let written = || ty.to_string().to_lowercase().replace("pg_catalog.", "");
            Some(data_type(ty).map_or_else(|_| written(), |ty| ty.name().into()))
        }
        _ => None,
    }
}

pub(crate) fn trim_function(side: &Option<ast::TrimWhereField>) -> &'static str {
    match side {
        Some(ast::TrimWhereField::Leading) => "ltrim",
        Some(ast::TrimWhereField::Trailing) => "rtrim",
        _ => "btrim",
    }
}

/// The type that a cast or a column definition names. `SERIAL` is for the caller to recognise first.
pub fn data_type(ty: &DataType) -> Result<Type> {
    use DataType::*;
    Ok(match ty {
        Bool | Boolean => Type::Bool,
        SmallInt(None) | Int2(None) => Type::Int2,
        Int(None) | Integer(None) | Int4(None) => Type::Int4,
        BigInt(None) | Int8(None) => Type::Int8,
        Real | Float4 | Float(ExactNumberInfo::Precision(1..=24)) => Type::Float4,
        DoublePrecision | Float8 | Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53)) => {
            Type::Float8
        }
        Numeric(digits) | Decimal(digits) | Dec(digits) => Type::Numeric(match *digits {
            ExactNumberInfo::None => None,
            ExactNumberInfo::Precision(precision @ 1..=1000) => Some((precision as u16, 0)),
            ExactNumberInfo::PrecisionAndScale(precision @ 1..=1000, scale @ -1000..=1000) => {
                Some((precision as u16, scale as i16))
            }
            _ => {
                return Err(error!(
                    INVALID_PARAMETER_VALUE,
                    "{ty}: precision must be between 1 and 1000, and scale between -1000 and 1000"
                ));
            }
        }),
        Text => Type::Text,
        Varchar(n) | CharacterVarying(n) | CharVarying(n) => {
            Type::Varchar(n.as_ref().map(length).transpose()?)
        }
        Char(n) | Character(n) => Type::Char(Some(n.as_ref().map_or(Ok(1), length)?)),
        Bytea => Type::Bytea,
        Date => Type::Date,
        Time(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Type::Time,
        Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Type::Timestamp,
        Timestamp(None | Some(6), _) => Type::TimestampTz,
        Interval { fields: None, precision: None | Some(6) } => Type::Interval,
        Uuid => Type::Uuid,
        JSON => Type::Json,
        JSONB => Type::Jsonb,
        Array(ArrayElemTypeDef::SquareBracket(element, _) | ArrayElemTypeDef::Qualified(element, _)) => {
            match data_type(element)? {
                Type::Array(_) => return Err(Error::unsupported("a multidimensional array")),
                element => element.array(),
            }
        }
        Custom(name, modifiers) => named_type(&builtin_name(name), modifiers)?,
        _ => return Err(Error::unsupported(format!("the type {}", ty.to_string().to_lowercase()))),
    })
}

fn length(length: &CharacterLength) -> Result<u32> {
    match *length {
        CharacterLength::IntegerLength { length: n @ 1..=10_485_760, unit: None } => Ok(n as u32),
        _ => {
            Err(error!(INVALID_PARAMETER_VALUE, "the length of a string type must be between 1 and 10485760"))
        }
    }
}

fn named_type(name: &str, modifiers: &[String]) -> Result<Type> {
    const LACKING: [&str; 19] = [
        "money",
        "inet",
        "cidr",
        "macaddr",
        "xml",
        "timetz",
        "tsrange",
        "tstzrange",
        "daterange",
        "int4range",
        "int8range",
        "numrange",
        "jsonpath",
        "unknown",
        "void",
        "regclass",
        "regproc",
        "regtype",
        "regnamespace",
    ];
    let ty = match name {
        "xid" | "xid8" => Type::Int8,
        _ if LACKING.contains(&name) => return Err(Error::unsupported(format!("the type {name}"))),
        _ => {
            Type::from_name(name).ok_or_else(|| error!(UNDEFINED_OBJECT, "type \"{name}\" does not exist"))?
        }
    };
    match (&ty, modifiers) {
        (_, []) => Ok(ty),
        (Type::Char(_) | Type::Varchar(_), [n]) => {
            let n = length(&CharacterLength::IntegerLength { length: n.parse().unwrap_or(0), unit: None })?;
            Ok(ty.with_modifier(n as i32 + 4))
        }
        _ => Err(Error::unsupported(format!("a modifier on the type {name}"))),
    }
}
