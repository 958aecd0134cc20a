//! Each form of expression, reduced to the few that [`Expr`] has.

use lg_types::{Error, Result, SqlState, error};
use lg_value::typing::Typer;
use lg_value::{Coercion, Comparison, Expr, Interval, Kind, Type, Value};
use sqlparser::ast::{
    self, AccessExpr, BinaryOperator, CastKind, CeilFloorKind, DateTimeField, Subscript, UnaryOperator,
};

use crate::names::{builtin_name, trim_function};
use crate::{Scope, data_type, identifier};

/// Bounds the stack of everything that walks an expression. Chains of `AND` and `OR` count as one level.
const MAX_DEPTH: usize = 256;

pub struct Binder<'a> {
    pub scope: &'a mut dyn Scope,
    pub depth: usize,
}

fn untyped(value: impl Into<Value>) -> Expr {
    Expr::constant(value, Type::Unknown)
}

fn test(kind: Kind, args: Vec<Expr>) -> Expr {
    Expr::new(kind, Type::Bool, args)
}

/// An operator's symbol, also from `OPERATOR(pg_catalog.~)`.
fn symbol(op: &BinaryOperator) -> String {
    match op {
        BinaryOperator::PGCustomBinaryOperator(parts) => parts.last().cloned().unwrap_or_default(),
        _ => op.to_string(),
    }
}

impl Binder<'_> {
    pub fn bind(&mut self, expr: &ast::Expr) -> Result<Expr> {
        if self.depth == MAX_DEPTH {
            return Err(error!(STATEMENT_TOO_COMPLEX, "an expression is nested more than {MAX_DEPTH} deep"));
        }
        if let Some(own) = self.scope.intercept(expr)? {
            return Ok(own);
        }
        self.depth += 1;
        let bound = self.form(expr);
        self.depth -= 1;
        bound
    }

    fn typer(&mut self) -> &mut Typer {
        self.scope.typer()
    }

    fn all<'e>(&mut self, exprs: impl IntoIterator<Item = &'e ast::Expr>) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|expr| self.bind(expr)).collect()
    }

    fn call<'e>(&mut self, name: &str, args: impl IntoIterator<Item = &'e ast::Expr>) -> Result<Expr> {
        let args = self.all(args)?;
        self.typer().call(name, args)
    }

    fn condition(&mut self, expr: &ast::Expr, clause: &str) -> Result<Expr> {
        let bound = self.bind(expr)?;
        self.typer().condition(bound, clause)
    }

    fn form(&mut self, expr: &ast::Expr) -> Result<Expr> {
        use ast::Expr as E;
        match expr {
            E::Identifier(name) => self.name(std::slice::from_ref(name)),
            E::CompoundIdentifier(parts) => self.name(parts),
            E::CompoundFieldAccess { root, access_chain } => self.access(root, access_chain),
            E::Value(value) => self.literal(&value.value),
            E::TypedString(typed) => {
                let text = self.literal(&typed.value.value)?;
                self.typer().coerce(text, &data_type(&typed.data_type)?, Coercion::Explicit)
            }
            E::Interval(interval) => self.interval(interval),
            E::Nested(inner) => self.bind(inner),
            E::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type: ty, format: None } => {
                self.cast(expr, &data_type(ty)?)
            }
            E::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => self.chain(expr, op),
            E::BinaryOp { left, op, right } => self.call(&symbol(op), [&**left, right]),
            E::UnaryOp { op, expr } => self.prefix(op, expr),
            E::IsNull(inner) => self.is_null(inner, false),
            E::IsNotNull(inner) => self.is_null(inner, true),
            E::IsTrue(inner) => self.truth(inner, Some(true), false),
            E::IsNotTrue(inner) => self.truth(inner, Some(true), true),
            E::IsFalse(inner) => self.truth(inner, Some(false), false),
            E::IsNotFalse(inner) => self.truth(inner, Some(false), true),
            E::IsUnknown(inner) => self.truth(inner, None, false),
            E::IsNotUnknown(inner) => self.truth(inner, None, true),
            E::IsDistinctFrom(left, right) | E::IsNotDistinctFrom(left, right) => {
                let (left, right) = (self.bind(left)?, self.bind(right)?);
                Ok(self.typer().distinct(left, right)?.negated_if(matches!(expr, E::IsNotDistinctFrom(..))))
            }
            E::InList { expr, list, negated } => {
                let (left, items) = (self.bind(expr)?, self.all(list)?);
                Ok(self.typer().in_list(left, items)?.negated_if(*negated))
            }
            E::Between { expr, negated, low, high } => {
                self.between(expr, low, high).map(|within| within.negated_if(*negated))
            }
            E::AnyOp { left, compare_op, right, .. } => self.quantified(left, compare_op, true, right),
            E::AllOp { left, compare_op, right } => self.quantified(left, compare_op, false, right),
            E::Like { negated, any: false, expr, pattern, escape_char } => {
                self.matches("~~", *negated, expr, pattern, escape_char)
            }
            E::ILike { negated, any: false, expr, pattern, escape_char } => {
                self.matches("~~*", *negated, expr, pattern, escape_char)
            }
            E::SimilarTo { negated, expr, pattern, escape_char } => {
                self.matches("~", *negated, expr, pattern, escape_char)
            }
            E::Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())
            }
            E::Tuple(fields) => self.all(fields).map(Expr::row),
            E::Array(array) if array.elem.is_empty() => {
                Err(Error::new(SqlState(*b"42P18"), "cannot determine type of empty array"))
            }
            E::Array(array) => self.all(&array.elem).and_then(|items| self.typer().array(items)),
            E::Function(function) => self.function(function),
            E::Collate { expr, collation } => match builtin_name(collation).as_str() {
                "default" | "C" | "POSIX" | "ucs_basic" => self.bind(expr),
                other => Err(Error::unsupported(format!("the collation \"{other}\""))),
            },
            _ => self.keyword_function(expr),
        }
    }

    /// Functions that have a syntax of their own.
    fn keyword_function(&mut self, expr: &ast::Expr) -> Result<Expr> {
        use ast::Expr as E;
        match expr {
            E::AtTimeZone { timestamp, time_zone } => self.call("timezone", [&**time_zone, timestamp]),
            E::Ceil { expr, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) } => {
                self.call("ceil", [&**expr])
            }
            E::Floor { expr, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) } => {
                self.call("floor", [&**expr])
            }
            E::Position { expr, r#in } => self.call("position", [&**r#in, expr]),
            E::Extract { field, expr, .. } => {
                let field = untyped(field.to_string().trim_matches('\'').to_lowercase());
                let from = self.bind(expr)?;
                self.typer().call("extract", vec![field, from])
            }
            E::Substring { expr, substring_from, substring_for, shorthand, .. } => {
                let first = ast::Expr::value(ast::Value::Number("1".into(), false));
                let args = [&**expr, substring_from.as_deref().unwrap_or(&first)]
                    .into_iter()
                    .chain(substring_for.as_deref());
                self.call(if *shorthand { "substr" } else { "substring" }, args)
            }
            E::Trim { trim_where, trim_what, expr, trim_characters } => {
                let args =
                    [&**expr].into_iter().chain(trim_what.as_deref()).chain(trim_characters.iter().flatten());
                self.call(trim_function(trim_where), args)
            }
            E::Overlay { expr, overlay_what, overlay_from, overlay_for } => self.call(
                "overlay",
                [&**expr, overlay_what, overlay_from].into_iter().chain(overlay_for.as_deref()),
            ),
            E::Subquery(_) | E::Exists { .. } | E::InSubquery { .. } => {
                Err(Error::unsupported("a subquery here"))
            }
            _ => Err(Error::unsupported(format!("the expression {expr}"))),
        }
    }

    fn name(&mut self, parts: &[ast::Ident]) -> Result<Expr> {
        const BARE_FUNCTIONS: [&str; 6] =
            ["current_schema", "current_catalog", "current_role", "current_user", "session_user", "user"];
        let mut qualifier: Vec<String> = parts.iter().map(identifier).collect();
        let name = qualifier.pop().unwrap_or_default();
        match parts {
            [only] if only.quote_style.is_none() && BARE_FUNCTIONS.contains(&name.as_str()) => {
                self.call_with(&name, Vec::new())
            }
            _ => self.scope.column(&qualifier, &name),
        }
    }

    /// `a[1]`, `t.a[1:2]`, `document['name']`
    fn access(&mut self, root: &ast::Expr, mut chain: &[AccessExpr]) -> Result<Expr> {
        let mut value = match root {
            ast::Expr::Identifier(first) => {
                let mut parts = vec![first.clone()];
                while let [AccessExpr::Dot(ast::Expr::Identifier(part)), rest @ ..] = chain {
                    parts.push(part.clone());
                    chain = rest;
                }
                self.name(&parts)?
            }
            _ => self.bind(root)?,
        };
        for access in chain {
            let name = if value.ty == Type::Jsonb { "->" } else { "subscript" };
            let mut bound = |bound: &Option<ast::Expr>, open: i32| {
                bound.as_ref().map_or(Ok(Expr::constant(open, Type::Int4)), |bound| self.bind(bound))
            };
            let mut args = match access {
                AccessExpr::Subscript(Subscript::Slice { lower_bound, upper_bound, stride: None }) => {
                    vec![bound(lower_bound, 1)?, bound(upper_bound, i32::MAX)?]
                }
                AccessExpr::Subscript(Subscript::Index { index }) => vec![self.bind(index)?],
                _ => return Err(Error::unsupported(format!("the selection {access}"))),
            };
            for arg in args.iter_mut().filter(|arg| arg.ty.is_number()) {
                *arg = self.typer().coerce(arg.clone(), &Type::Int4, Coercion::Assignment)?;
            }
            args.insert(0, value);
            value = self.typer().call(name, args)?;
        }
        Ok(value)
    }

    fn literal(&mut self, value: &ast::Value) -> Result<Expr> {
        use ast::Value::*;
        match value {
            Null => Ok(untyped(Value::Null)),
            Boolean(b) => Ok(Expr::constant(*b, Type::Bool)),
            Number(digits, _) => Expr::number(digits),
            SingleQuotedString(text)
            | EscapedStringLiteral(text)
            | UnicodeStringLiteral(text)
            | NationalStringLiteral(text)
            | DollarQuotedString(ast::DollarQuotedString { value: text, .. }) => {
                Ok(untyped(lg_value::utf8(text.as_bytes())?))
            }
            Placeholder(name) => match name.strip_prefix('$').and_then(|number| number.parse::<usize>().ok())
            {
                Some(number) => self.typer().param(number.wrapping_sub(1)),
                None => Err(error!(SYNTAX_ERROR, "syntax error at or near \"{name}\"")),
            },
            _ => Err(Error::unsupported(format!("the literal {value}"))),
        }
    }

    /// `INTERVAL '90' DAY` counts days, and drops smaller units.
    fn interval(&mut self, interval: &ast::Interval) -> Result<Expr> {
        let value = self.bind(&interval.value)?;
        let plain = interval.leading_precision.is_none() && interval.fractional_seconds_precision.is_none();
        match (&value.kind, interval.last_field.as_ref().or(interval.leading_field.as_ref())) {
            (_, None) if plain => self.typer().coerce(value, &Type::Interval, Coercion::Explicit),
            (Kind::Const(Value::Text(text)), Some(field)) if plain => {
                let unit = field.to_string().to_lowercase();
                let unit = unit.trim_end_matches('s');
                let kept = if matches!(unit, "second" | "week") { "microsecond" } else { unit };
                Ok(Expr::constant(Interval::parse(text, unit)?.truncated(kept)?, Type::Interval))
            }
            _ => Err(Error::unsupported(format!("the literal {interval}"))),
        }
    }

    fn cast(&mut self, expr: &ast::Expr, to: &Type) -> Result<Expr> {
        if let (ast::Expr::Array(array), Some(element)) = (expr, to.element()) {
            let items = self.all(&array.elem)?.into_iter();
            let items = items.map(|item| self.typer().coerce(item, element, Coercion::Explicit));
            return Ok(Expr::new(Kind::List, to.clone(), items.collect::<Result<_>>()?));
        }
        let value = self.bind(expr)?;
        self.typer().coerce(value, to, Coercion::Explicit)
    }

    /// Walks down a chain of `AND` or `OR` in a loop, as generated SQL makes long ones.
    fn chain(&mut self, mut expr: &ast::Expr, op: &BinaryOperator) -> Result<Expr> {
        let mut parts = Vec::new();
        while let ast::Expr::BinaryOp { left, op: next, right } = expr
            && next == op
        {
            parts.push(&**right);
            expr = left;
        }
        parts.push(expr);
        let (kind, clause) = if *op == BinaryOperator::And { (Kind::And, "AND") } else { (Kind::Or, "OR") };
        Ok(test(
            kind,
            parts.into_iter().rev().map(|part| self.condition(part, clause)).collect::<Result<_>>()?,
        ))
    }

    fn prefix(&mut self, op: &UnaryOperator, operand: &ast::Expr) -> Result<Expr> {
        match (op, operand) {
            (UnaryOperator::Not, _) => Ok(self.condition(operand, "NOT")?.negated_if(true)),
            // The sign is part of the literal: -2147483648 is an integer.
            (
                UnaryOperator::Minus,
                ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }),
            ) => Expr::number(&format!("-{digits}")),
            // In PostgreSQL a sign binds tighter than ^; in the parser it does not.
            (UnaryOperator::Minus, ast::Expr::BinaryOp { left, op: BinaryOperator::PGExp, right }) => {
                self.call("^", [&ast::Expr::UnaryOp { op: UnaryOperator::Minus, expr: left.clone() }, right])
            }
            (UnaryOperator::PGAbs, _) => self.call("abs", [operand]),
            (UnaryOperator::PGSquareRoot, _) => self.call("sqrt", [operand]),
            _ => self.call(&op.to_string(), [operand]),
        }
    }

    /// A row is NULL if all its fields are, and not NULL if none is.
    fn is_null(&mut self, expr: &ast::Expr, negated: bool) -> Result<Expr> {
        let value = self.bind(expr)?;
        let fields = if value.is_row() { value.args } else { vec![value] };
        let tests = fields
            .into_iter()
            .map(|field| Ok(test(Kind::IsNull, vec![self.typer().settle(field)?]).negated_if(negated)));
        Ok(Expr::joined(Kind::And, tests.collect::<Result<_>>()?))
    }

    fn truth(&mut self, expr: &ast::Expr, wanted: Option<bool>, negated: bool) -> Result<Expr> {
        let args = vec![self.condition(expr, "IS")?, Expr::constant(wanted, Type::Bool)];
        Ok(test(Kind::Distinct, args).negated_if(!negated))
    }

    fn between(&mut self, expr: &ast::Expr, low: &ast::Expr, high: &ast::Expr) -> Result<Expr> {
        let (value, low, high) = (self.bind(expr)?, self.bind(low)?, self.bind(high)?);
        let above = self.typer().compare(Comparison::Ge, value.copy()?, low)?;
        Ok(test(Kind::And, vec![above, self.typer().compare(Comparison::Le, value, high)?]))
    }

    fn quantified(
        &mut self,
        left: &ast::Expr,
        op: &BinaryOperator,
        any: bool,
        array: &ast::Expr,
    ) -> Result<Expr> {
        let op = Comparison::from_symbol(&symbol(op))
            .ok_or_else(|| Error::unsupported(format!("{op} with ANY or ALL")))?;
        let (left, array) = (self.bind(left)?, self.bind(array)?);
        self.typer().quantified(op, any, left, array)
    }

    fn matches(
        &mut self,
        op: &str,
        negated: bool,
        text: &ast::Expr,
        pattern: &ast::Expr,
        escape: &Option<Box<ast::Expr>>,
    ) -> Result<Expr> {
        let text = self.bind(text)?;
        let escaped = [pattern].into_iter().chain(escape.as_deref());
        let pattern = match (op, escape) {
            ("~", _) => self.call("similar_to_escape", escaped)?,
            (_, Some(_)) => self.call("like_escape", escaped)?,
            (_, None) => self.bind(pattern)?,
        };
        Ok(self.typer().call(op, vec![text, pattern])?.negated_if(negated))
    }

    fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        branches: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let operand = operand
            .map(|operand| self.bind(operand).and_then(|operand| self.typer().settle(operand)))
            .transpose()?;
        let tests = self.all(branches.iter().map(|branch| &branch.condition))?;
        let mut results = self.all(branches.iter().map(|branch| &branch.result))?;
        // The ELSE has the first say in the result's type.
        results.insert(0, otherwise.map_or(Ok(untyped(Value::Null)), |otherwise| self.bind(otherwise))?);
        let typer = self.typer();
        let (mut results, ty) = typer.unify(results, "CASE")?;
        if let Some(operand) = &operand
            && operand.any(&mut |part| matches!(part.kind, Kind::Call(function) if function.is_volatile()))
        {
            return pick_once(typer, operand.clone(), tests, results);
        }
        let (otherwise, mut args) = (results.remove(0), Vec::new());
        for (test, result) in tests.into_iter().zip(results) {
            args.push(match &operand {
                Some(operand) => typer.compare(Comparison::Eq, operand.copy()?, test)?,
                None => typer.condition(test, "CASE/WHEN")?,
            });
            args.push(result);
        }
        args.push(otherwise);
        Ok(Expr::new(Kind::Case, ty, args))
    }
}

/// `CASE random(1, 3) WHEN ..` must draw one number, not one for each branch, so it becomes a look-up.
/// `results` starts with the `ELSE`.
fn pick_once(typer: &mut Typer, operand: Expr, choices: Vec<Expr>, results: Vec<Expr>) -> Result<Expr> {
    let int = |n| Expr::constant(n, Type::Int4);
    let (choices, results) = (typer.array(choices)?, typer.array(results)?);
    let branch = typer.call("array_position", vec![choices, operand])?;
    let place = typer.call("+", vec![Expr::new(Kind::Coalesce, Type::Int4, vec![branch, int(0)]), int(1)])?;
    typer.call("subscript", vec![results, place])
}
