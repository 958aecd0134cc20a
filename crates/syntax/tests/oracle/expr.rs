//! PostgreSQL's expressions, as our tree would hold them.

use lg_syntax::ast::*;

use crate::postgres::{Node, Read};
use crate::query::query;

pub fn name(mut parts: Vec<String>) -> Name {
    Name { name: parts.pop().unwrap(), qualifier: parts, span: Span::default() }
}

pub fn type_name(node: &mut Node) -> Read<TypeName> {
    node.is("typemod", -1);
    let (name, array) = (name(node.texts("names")?), !node.nodes("arrayBounds").is_empty());
    let mut modifiers = node.all("typmods", |node| match expr(node)? {
        Expr::Literal(Literal::Number(digits), _) => digits.parse::<i32>().map_err(|_| digits),
        other => Err(format!("{other:?}")),
    })?;
    let mut fields = None;
    if name.to_string() == "pg_catalog.interval" && !modifiers.is_empty() {
        use IntervalField::*;
        let mask = modifiers.remove(0);
        let bits = [(2, Year), (1, Month), (3, Day), (10, Hour), (11, Minute), (12, Second)];
        let set = Vec::from_iter(bits.into_iter().filter(|(bit, _)| mask >> bit & 1 == 1));
        fields = (mask != 0x7fff).then(|| [set[0].1, set[set.len() - 1].1]);
    }
    Ok(TypeName { name, modifiers, fields, array })
}

pub fn literal(node: &mut Node) -> Read<Literal> {
    Ok(if let Some(integer) = node.optional("ival", |node| Ok(node.number("ival")))? {
        Literal::Number(integer.to_string())
    } else if let Some(digits) = node.optional("fval", |node| Ok(node.text("fval")))? {
        Literal::Number(decimal(&digits))
    } else if let Some(text) = node.optional("sval", |node| Ok(node.text("sval")))? {
        Literal::String(text)
    } else if let Some(truth) = node.optional("boolval", |node| Ok(node.flag("boolval")))? {
        Literal::Bool(truth)
    } else if node.flag("isnull") {
        Literal::Null
    } else {
        return node.unknown();
    })
}

pub fn decimal(number: &str) -> String {
    let digits = number.trim_start_matches('-').replace('_', "");
    let radix = [("0x", 16), ("0o", 8), ("0b", 2)]
        .into_iter()
        .find(|(start, _)| digits.to_lowercase().starts_with(start));
    let value = radix.and_then(|(_, radix)| u128::from_str_radix(&digits[2..], radix).ok());
    format!(
        "{}{}",
        if number.starts_with('-') { "-" } else { "" },
        value.map_or(digits, |value| value.to_string())
    )
}

fn call(name: &str, args: Vec<Expr>) -> Expr {
    Expr::Call(Box::new(Call::new(Name::new(name), args)))
}

fn negated_if(negated: bool, expr: Expr) -> Expr {
    if negated { Expr::Not(Box::new(expr)) } else { expr }
}

fn boxed(node: &mut Node) -> Read<Box<Expr>> {
    expr(node).map(Box::new)
}

pub fn items(node: &mut Node) -> Read<Vec<Expr>> {
    node.all("items", expr)
}

fn symbol(mut parts: Vec<String>) -> Read<String> {
    let symbol = parts.pop().unwrap_or("=".into());
    if parts.is_empty() || parts == ["pg_catalog"] { Ok(symbol) } else { Err(parts.join(".")) }
}

pub fn expr(node: &mut Node) -> Read<Expr> {
    Ok(match node.kind().as_str() {
        "A_Const" => Expr::literal(literal(node)?),
        "ColumnRef" => Expr::Column(name(
            node.all("fields", |part| Ok(part.optional_text("sval").unwrap_or("*".into())))?,
        )),
        "ParamRef" => Expr::Param(node.number("number") as usize),
        "MergeSupportFunc" => {
            node.skip(&["msftype"]);
            Expr::Column(Name::merge_action())
        }
        "SetToDefault" => Expr::Default,
        "TypeCast" => Expr::Cast(node.one("arg", boxed)?, Box::new(node.one("typeName", type_name)?)),
        "CollateClause" => Expr::Collate(node.one("arg", boxed)?, name(node.texts("collname")?)),
        "A_Expr" => operator(node)?,
        "BoolExpr" => match (node.text("boolop").as_str(), node.all("args", expr)?) {
            ("AND_EXPR", parts) => Expr::And(parts),
            ("OR_EXPR", parts) => Expr::Or(parts),
            (_, mut only) => negated_if(true, only.remove(0)),
        },
        "NullTest" => {
            Expr::IsNull { operand: node.one("arg", boxed)?, negated: node.text("nulltesttype") != "IS_NULL" }
        }
        "BooleanTest" => {
            let test = node.text("booltesttype").to_lowercase();
            let truth = test.rsplit('_').next().unwrap().parse().ok();
            negated_if(test.contains("_not_"), Expr::Is(node.one("arg", boxed)?, truth))
        }
        "CaseExpr" => Expr::Case {
            operand: node.optional("arg", boxed)?,
            branches: node
                .all("args", |branch| Ok((branch.one("expr", expr)?, branch.one("result", expr)?)))?,
            otherwise: node.optional("defresult", boxed)?,
        },
        "RowExpr" => {
            node.skip(&["row_format"]);
            Expr::Row(node.all("args", expr)?)
        }
        "A_ArrayExpr" => Expr::Array(node.all("elements", expr)?),
        "A_Indirection" => selections(node)?,
        "SubLink" => subquery(node)?,
        "FuncCall" => Expr::Call(Box::new(function(node)?)),
        "CoalesceExpr" => call("coalesce", node.all("args", expr)?),
        "GroupingFunc" => call("grouping", node.all("args", expr)?),
        "MinMaxExpr" => call(&node.text("op")["IS_".len()..].to_lowercase(), node.all("args", expr)?),
        "SQLValueFunction" => {
            let digits = Some(node.number("typmod")).filter(|digits| (0..6).contains(digits));
            let args =
                Vec::from_iter(digits.map(|digits| Expr::literal(Literal::Number(digits.to_string()))));
            call(&node.text("op")["SVFOP_".len()..].trim_end_matches("_N").to_lowercase(), args)
        }
        "JsonParseExpr" => {
            let value = node.one("expr", |value| {
                value.one("format", |format| {
                    Ok(format.is("format_type", "JS_FORMAT_DEFAULT")
                        & format.is("encoding", "JS_ENC_DEFAULT"))
                })?;
                value.one("raw_expr", expr)
            })?;
            call("json", vec![value])
        }
        _ => return node.unknown(),
    })
}

fn operator(node: &mut Node) -> Read<Expr> {
    let (kind, symbol, left) =
        (node.text("kind"), symbol(node.texts("name")?)?, node.optional("lexpr", boxed)?);
    Ok(match (&kind["AEXPR_".len()..], left) {
        ("OP" | "LIKE" | "ILIKE" | "SIMILAR", left) => {
            Expr::Operator { left, symbol, right: node.one("rexpr", boxed)? }
        }
        (kind @ ("OP_ANY" | "OP_ALL"), Some(left)) => Expr::Quantified {
            left,
            symbol,
            all: kind == "OP_ALL",
            right: Candidates::Array(node.one("rexpr", boxed)?),
        },
        (kind @ ("DISTINCT" | "NOT_DISTINCT"), Some(left)) => {
            negated_if(kind != "DISTINCT", Expr::Distinct(left, node.one("rexpr", boxed)?))
        }
        ("NULLIF", Some(left)) => call("nullif", vec![*left, node.one("rexpr", expr)?]),
        ("IN", Some(left)) => negated_if(symbol == "<>", Expr::In(left, node.one("rexpr", items)?)),
        (kind @ ("BETWEEN" | "NOT_BETWEEN"), Some(operand)) => {
            let [low, high] = <[Expr; 2]>::try_from(node.one("rexpr", items)?).unwrap().map(Box::new);
            negated_if(kind != "BETWEEN", Expr::Between { operand, low, high })
        }
        _ => return Err(kind),
    })
}

fn selections(node: &mut Node) -> Read<Expr> {
    let (mut value, mut subscripts) = (node.one("arg", expr)?, Vec::new());
    let subscripted = |value, subscripts: Vec<_>| match subscripts.is_empty() {
        true => value,
        false => Expr::Subscripts(Box::new(value), subscripts),
    };
    for mut part in node.nodes("indirection") {
        match part.kind().as_str() {
            "A_Indices" if part.flag("is_slice") => {
                subscripts.push(Subscript::Slice(part.optional("lidx", expr)?, part.optional("uidx", expr)?))
            }
            "A_Indices" => subscripts.push(Subscript::Index(part.one("uidx", expr)?)),
            "String" => {
                value = Expr::Field(
                    Box::new(subscripted(value, std::mem::take(&mut subscripts))),
                    part.text("sval"),
                )
            }
            _ => return part.unknown(),
        }
    }
    Ok(subscripted(value, subscripts))
}

fn subquery(node: &mut Node) -> Read<Expr> {
    let query = Box::new(node.one("subselect", query)?);
    Ok(match node.text("subLinkType").as_str() {
        "EXPR_SUBLINK" => Expr::Subquery(Yield::Value, query),
        "EXISTS_SUBLINK" => Expr::Subquery(Yield::Exists, query),
        "ARRAY_SUBLINK" => Expr::Subquery(Yield::Array, query),
        kind => Expr::Quantified {
            left: node.one("testexpr", boxed)?,
            symbol: symbol(node.texts("operName")?)?,
            all: kind == "ALL_SUBLINK",
            right: Candidates::Query(query),
        },
    })
}

pub fn function(node: &mut Node) -> Read<Call> {
    node.skip(&["funcformat"]);
    let argument = |node: &mut Node| match node.is("argnumber", -1) {
        true => Ok(Argument { name: node.optional_text("name"), value: node.one("arg", expr)? }),
        false => Ok(Argument { name: None, value: expr(node)? }),
    };
    Ok(Call {
        name: name(node.texts("funcname")?),
        args: node.all("args", argument)?,
        is_of_procedure: false,
        star: node.flag("agg_star"),
        distinct: node.flag("agg_distinct"),
        order: node.all("agg_order", sort_by)?,
        within_group: node.flag("agg_within_group"),
        filter: node.optional("agg_filter", expr)?,
        over: node.optional("over", |over| {
            Ok(match (over.optional_text("name"), window(over)?) {
                (Some(name), _) => Over::Named(name),
                (None, window) => Over::Window(window),
            })
        })?,
    })
}

pub fn sort_by(node: &mut Node) -> Read<SortBy> {
    let (descending, nulls) = (node.text("sortby_dir") == "SORTBY_DESC", node.text("sortby_nulls"));
    let nulls_first = (!nulls.ends_with("DEFAULT")).then(|| nulls.ends_with("FIRST"));
    Ok(SortBy { expr: node.one("node", expr)?, descending, nulls_first })
}

pub fn window(node: &mut Node) -> Read<Window> {
    const WRITTEN: i64 = 1;
    const ROWS: i64 = 1 << 2;
    const GROUPS: i64 = 1 << 3;
    const EXCLUSIONS: i64 = 7 << 15;
    // Of the start. Each of the end is the next higher bit.
    const PRECEDING: i64 = 1 << 5 | 1 << 11;
    const CURRENT: i64 = 1 << 9;
    let bits = node.number("frameOptions");
    if bits & EXCLUSIONS != 0 {
        return Err("EXCLUDE".into());
    }
    let mut bound = |bits: i64, field| {
        node.optional(field, expr).map(|offset| match () {
            () if bits & CURRENT != 0 => FrameBound::CurrentRow,
            () if bits & PRECEDING != 0 => FrameBound::Preceding(offset),
            () => FrameBound::Following(offset),
        })
    };
    let units = match bits & (ROWS | GROUPS) {
        ROWS => FrameUnits::Rows,
        GROUPS => FrameUnits::Groups,
        _ => FrameUnits::Range,
    };
    let frame = Frame { units, start: bound(bits, "startOffset")?, end: bound(bits >> 1, "endOffset")? };
    Ok(Window {
        base: node.optional_text("refname"),
        partition: node.all("partitionClause", expr)?,
        order: node.all("orderClause", sort_by)?,
        frame: (bits & WRITTEN != 0).then_some(frame),
    })
}
