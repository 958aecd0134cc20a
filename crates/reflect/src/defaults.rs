//! A column's default as PostgreSQL spells it.
//!
//! Clients match this text against patterns to learn the value, and take what they do not know for none at all.

use lg_syntax::ast::{self, Literal};
use lg_value::{Context, Type, Value};

/// Calls that are written as a keyword.
#[rustfmt::skip]
const KEYWORDS: [&str; 10] = [
    "current_catalog", "current_date", "current_role", "current_schema", "current_time", "current_timestamp",
    "current_user", "localtime", "localtimestamp", "session_user",
];

/// Other forms than constants, casts, arrays, operators and plain calls stay as they were written.
pub fn respelt(written: String) -> String {
    lg_syntax::expression(&written).ok().and_then(|tree| spell(&tree)).map_or(written, |spelt| spelt.sql)
}

struct Spelt {
    sql: String,
    /// Where the spelling tells it.
    ty: Option<Type>,
}

fn spell(expr: &ast::Expr) -> Option<Spelt> {
    let sql = match expr {
        ast::Expr::Literal(Literal::Bool(value), _) => return Some(constant(&(*value).into(), Type::Bool)),
        ast::Expr::Literal(Literal::Number(digits), _) => {
            let number = lg_value::Expr::number(digits).ok()?;
            let lg_value::Kind::Const(value) = &number.kind else { return None };
            return Some(constant(value, number.ty.base()));
        }
        ast::Expr::Cast(operand, ty) => return cast(operand, ty),
        ast::Expr::Collate(operand, _) => return spell(operand),
        ast::Expr::Array(items) => format!("ARRAY[{}]", list(items, spell)?),
        ast::Expr::Operator { left, symbol, right } => {
            let left = left.as_ref().map_or(Some(String::new()), |left| Some(spell(left)?.sql + " "))?;
            format!("({left}{symbol} {})", spell(right)?.sql)
        }
        ast::Expr::Call(call) => match call.name.builtin()? {
            name if KEYWORDS.contains(&name)
                && let [digits] = &call.args[..] =>
            {
                format!("{}({})", name.to_uppercase(), spell(&digits.value)?.sql)
            }
            name if name == "user" || KEYWORDS.contains(&name) => name.to_uppercase(),
            // The others have a syntax of their own.
            name if lg_value::quote_identifier(name) == name => {
                let positional = |arg: &ast::Argument| spell(&arg.value).filter(|_| arg.name.is_none());
                format!("{name}({})", list(&call.args, positional)?)
            }
            _ => return None,
        },
        _ => return None,
    };
    Some(Spelt { sql, ty: None })
}

fn list<T>(items: &[T], spell: impl Fn(&T) -> Option<Spelt>) -> Option<String> {
    Some(items.iter().map(|item| Some(spell(item)?.sql)).collect::<Option<Vec<_>>>()?.join(", "))
}

fn cast(operand: &ast::Expr, written: &ast::TypeName) -> Option<Spelt> {
    if let ast::Expr::Literal(Literal::String(text), _) = operand
        && let Some(interval) = lg_bind::qualified_interval(text, written).ok()?
    {
        return Some(constant(&interval.into(), Type::Interval));
    }
    // The type's name would lack a time's precision.
    let ty = lg_bind::data_type(written)
        .ok()
        .filter(|_| lg_bind::time_precision(written).is_none_or(|digits| digits == 6))?;
    let name = lg_catalog::type_sql(&ty);
    let sql = match operand {
        ast::Expr::Literal(Literal::Null, _) => format!("NULL::{name}"),
        ast::Expr::Literal(Literal::String(text), _) => {
            let value = Value::parse(text, &ty.unlimited(), &Context::default()).ok()?;
            return Some(constant(&value, ty));
        }
        ast::Expr::Array(items) if items.is_empty() => format!("ARRAY[]::{name}"),
        _ => match spell(operand)? {
            same if same.ty.as_ref() == Some(&ty) => same.sql,
            Spelt { sql, ty: Some(own) } if own == ty.base() => format!("{sql}::{name}"),
            other => format!("({})::{name}", other.sql),
        },
    };
    Some(Spelt { sql, ty: Some(ty) })
}

/// Bare only where the parser would give it this very type again.
fn constant(value: &Value, ty: Type) -> Spelt {
    let (text, name) = (value.to_text(&ty.unlimited(), &Context::default()), lg_catalog::type_sql(&ty));
    let is_unsigned = text.starts_with(|first: char| first.is_ascii_digit());
    let sql = match ty {
        Type::Bool => (*value == true.into()).to_string(),
        Type::Int4 if is_unsigned => text,
        Type::Numeric(None) if is_unsigned && text.contains('.') => text,
        Type::Numeric(_) if is_unsigned && text.contains('.') => format!("{text}::{name}"),
        _ => format!("'{}'::{name}", text.replace('\'', "''")),
    };
    Spelt { sql, ty: Some(ty) }
}
