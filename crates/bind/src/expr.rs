//! Each form of expression, reduced to the few that [`Expr`] has.

use lg_syntax::ast::{self, Candidates, Literal, Subscript};
use lg_types::{Error, Result, SqlState, error};
use lg_value::typing::Typer;
use lg_value::{Coercion, Comparison, Expr, Interval, Kind, Type, Value};

use crate::{AS_BEFORE, Scope};

/// Bounds the stack of everything that walks an expression. Chains of `AND` and `OR` count as one level.
const MAX_DEPTH: usize = 256;

pub struct Binder<'a> {
    pub scope: &'a mut dyn Scope,
    pub depth: usize,
}

fn untyped(value: impl Into<Value>) -> Expr {
    Expr::constant(value, Type::Unknown)
}

fn constant(literal: &Literal) -> Result<Expr> {
    match literal {
        Literal::Null => Ok(untyped(Value::Null)),
        Literal::Bool(value) => Ok(Expr::constant(*value, Type::Bool)),
        Literal::Number(digits) => Expr::number(digits),
        Literal::String(text) => Ok(untyped(lg_value::utf8(text.as_bytes())?)),
    }
}

/// `INTERVAL '90' DAY` counts days, and drops smaller units. `None` if `to` is any other type, or a plain interval.
pub fn qualified_interval(text: &str, to: &ast::TypeName) -> Result<Option<Interval>> {
    if to.name.builtin() != Some("interval") || to.array {
        return Ok(None);
    }
    let precision = match to.modifiers[..] {
        [] if to.fields.is_some() => None,
        [precision] if precision >= 0 => Some(precision as u32),
        _ => return Ok(None),
    };
    let fields = match to.fields {
        Some([first, last]) if first != last => format!("{first:?} to {last:?}"),
        Some([only, _]) => format!("{only:?}"),
        None => String::new(),
    };
    Interval::qualified(text, &fields.to_lowercase(), precision).map(Some)
}

/// A cast to `bpchar` keeps trailing spaces.
pub(crate) fn cast_target(ty: Type) -> Type {
    if ty.holds(&Type::Char(None)) { ty.unlimited() } else { ty }
}

fn test(kind: Kind, args: Vec<Expr>) -> Expr {
    Expr::new(kind, Type::Bool, args)
}

fn is_not(condition: &Expr, value: bool) -> Expr {
    test(Kind::Distinct, vec![condition.clone(), Expr::constant(value, Type::Bool)])
}

/// Only subqueries need guards, which are copies.
pub(crate) fn has_subquery<'e>(parts: impl IntoIterator<Item = &'e ast::Expr>) -> bool {
    let is_subquery = |part: &ast::Expr| {
        matches!(part, ast::Expr::Subquery(..) | ast::Expr::Quantified { right: Candidates::Query(_), .. })
    };
    parts.into_iter().any(|part| ast::any_expr(part, is_subquery))
}

impl Binder<'_> {
    pub fn bind(&mut self, expr: &ast::Expr) -> Result<Expr> {
        if self.depth == MAX_DEPTH {
            return Err(error!(STATEMENT_TOO_COMPLEX, "an expression is nested more than {MAX_DEPTH} deep"));
        }
        lg_memory::check()?;
        let bound = match self.scope.intercept(expr)? {
            Some(own) => own,
            None => {
                let guards = self.scope.guards().map_or(0, |guards| guards.len());
                self.depth += 1;
                let bound = self.form(expr);
                self.depth -= 1;
                self.scope.guards().into_iter().for_each(|all| all.truncate(guards));
                bound?
            }
        };
        // One query's rows can be the fields of the next, so the depth of expressions does not bound this.
        bound.ty.check_size()?;
        self.typer().narrow(bound)
    }

    fn as_before(&mut self, expr: &ast::Expr) -> Result<Expr> {
        let around = std::mem::replace(&mut self.typer().as_before, true);
        let bound = self.bind(expr);
        self.typer().as_before = around;
        bound
    }

    /// The rest of the expression that is being bound is reached only where `reached` is true.
    pub(crate) fn guard(&mut self, reached: Expr) {
        self.scope.guards().into_iter().zip([reached]).for_each(|(guards, reached)| guards.push(reached));
    }

    fn typer(&mut self) -> &mut Typer {
        self.scope.typer()
    }

    fn all<'e>(&mut self, exprs: impl IntoIterator<Item = &'e ast::Expr>) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|expr| self.bind(expr)).collect()
    }

    fn condition(&mut self, expr: &ast::Expr, clause: &str) -> Result<Expr> {
        let bound = self.bind(expr)?;
        self.typer().condition(bound, clause)
    }

    fn form(&mut self, expr: &ast::Expr) -> Result<Expr> {
        use ast::Expr as E;
        match expr {
            E::Column(name) => self.scope.column(name),
            E::Literal(text @ Literal::String(_), span) if span.end > 0 => {
                Ok(self.typer().place_literal(constant(text)?, span.start))
            }
            E::Literal(literal, _) => constant(literal),
            E::Param(number) => self.typer().param(number.wrapping_sub(1)),
            E::Default => Err(error!(SYNTAX_ERROR, "DEFAULT is not allowed in this context")),
            E::Cast(operand, to) => {
                let value = self.cast(operand, to)?;
                let value = self.typer().round_time(value, crate::time_precision(to))?;
                self.scope.constrain(value, to)
            }
            E::Operator { left, symbol, right } => self.operator(symbol, left.as_deref(), right),
            E::And(parts) => self.chain(Kind::And, "AND", parts),
            E::Or(parts) => self.chain(Kind::Or, "OR", parts),
            E::Not(operand) => Ok(self.condition(operand, "NOT")?.negated_if(true)),
            E::IsNull { operand, negated } => self.is_null(operand, *negated),
            E::Is(operand, wanted) => {
                let args = vec![self.condition(operand, "IS")?, Expr::constant(*wanted, Type::Bool)];
                Ok(test(Kind::Distinct, args).negated_if(true))
            }
            E::Distinct(left, right) => {
                let (left, right) = (self.bind(left)?, self.bind(right)?);
                self.typer().distinct(left, right)
            }
            E::In(operand, list) => {
                let (left, items) = (self.bind(operand)?, self.all(list)?);
                let foreign = self.scope.foreign_columns(&items);
                self.typer().in_list(left, items, &foreign)
            }
            E::Between { operand, low, high } => self.between(operand, low, high),
            E::Quantified { left, symbol, all, right: Candidates::Array(array) } => {
                self.quantified(left, symbol, !all, array)
            }
            E::Quantified { right: Candidates::Query(_), .. } | E::Subquery(..) => {
                Err(Error::unsupported("a subquery here"))
            }
            E::Case { operand, branches, otherwise } => {
                self.case(operand.as_deref(), branches, otherwise.as_deref())
            }
            E::Row(fields) => self.all(fields).map(Expr::row),
            E::Array(items) if items.is_empty() => {
                Err(Error::new(SqlState(*b"42P18"), "cannot determine type of empty array"))
            }
            E::Array(items) => self.all(items).and_then(|items| self.typer().array(items)),
            E::Call(call) if call.name.builtin() == Some(AS_BEFORE) && call.args.len() == 1 => {
                self.as_before(&call.args[0].value)
            }
            E::Call(call) => self.function(call),
            E::Subscripts(operand, subscripts) => self.subscripts(operand, subscripts),
            E::Field(record, field) => {
                let record = self.bind(record).and_then(|record| self.typer().settle(record))?;
                self.scope.field(record, field)
            }
            E::Collate(operand, collation) => self.collated(operand, collation),
        }
    }

    fn collated(&mut self, operand: &ast::Expr, name: &ast::Name) -> Result<Expr> {
        let (collation, value) = (crate::collation(name)?, self.bind(operand)?);
        match value.ty.element().unwrap_or(&value.ty) {
            ty if ty.is_string() || *ty == Type::Unknown => {
                Ok(value.collated(lg_value::Derived::Explicit(collation)))
            }
            ty => Err(error!(DATATYPE_MISMATCH, "collations are not supported by type {ty}")),
        }
    }

    /// `a[1]`, `a[1:2]`, `document['name']`
    fn subscripts(&mut self, operand: &ast::Expr, subscripts: &[Subscript]) -> Result<Expr> {
        let mut value = self.bind(operand)?;
        if value.ty.element().is_some() && subscripts.len() > 1 {
            return Err(Error::unsupported("a second subscript of an array"));
        }
        for subscript in subscripts {
            match (&value.ty, subscript) {
                (Type::Jsonb, Subscript::Slice(..)) => {
                    return Err(error!(DATATYPE_MISMATCH, "jsonb subscript does not support slices"));
                }
                // Its letters count from 0.
                (Type::Name, Subscript::Index(index)) => {
                    let (index, one) = (self.bind(index)?, Expr::constant(1, Type::Int4));
                    let place = self.typer().call("+", vec![index, one.clone()])?;
                    let letter = self.typer().call("substring", vec![value, place, one])?;
                    value = self.typer().coerce(letter, &Type::Byte, Coercion::Explicit)?;
                    continue;
                }
                (Type::Name, _) => return Err(Error::unsupported("a slice of a name")),
                (ty, _) if ty.element().is_none() && *ty != Type::Jsonb => {
                    return Err(error!(DATATYPE_MISMATCH, "cannot subscript type {ty}"));
                }
                _ => {}
            }
            let mut bound = |bound: &Option<ast::Expr>, open: i32| {
                bound.as_ref().map_or(Ok(Expr::constant(open, Type::Int4)), |bound| self.bind(bound))
            };
            let mut args = match subscript {
                Subscript::Slice(low, high) => vec![bound(low, 1)?, bound(high, i32::MAX)?],
                Subscript::Index(index) => vec![self.bind(index)?],
            };
            for arg in args.iter_mut().filter(|arg| arg.ty.is_number()) {
                if value.ty == Type::Jsonb && !arg.ty.is_integer() && !self.typer().keeps_old_rule() {
                    return Err(error!(DATATYPE_MISMATCH, "a jsonb subscript must be an integer or text"));
                }
                *arg = self.typer().coerce(arg.clone(), &Type::Int4, Coercion::Assignment)?;
            }
            args.insert(0, value);
            value = self.typer().call("subscript", args)?;
        }
        Ok(value)
    }

    fn cast(&mut self, operand: &ast::Expr, to: &ast::TypeName) -> Result<Expr> {
        if let ast::Expr::Literal(Literal::String(text), _) = operand
            && let Some(interval) = qualified_interval(text, to)?
        {
            return Ok(Expr::constant(interval, Type::Interval));
        }
        let to = cast_target(self.scope.data_type(to)?);
        let value = if let (ast::Expr::Array(items), Some(element)) = (operand, to.element()) {
            let items = self.all(items)?;
            if to == Type::Vector && items.is_empty() {
                return Err(error!(DATATYPE_MISMATCH, "array is not a valid int2vector"));
            } else if items.iter().any(|item| item.ty.element().is_some()) {
                return Err(Error::unsupported("a multidimensional array"));
            }
            let items = items.into_iter().map(|item| self.typer().coerce(item, element, Coercion::Explicit));
            Expr::new(Kind::List, to.clone(), items.collect::<Result<_>>()?)
        } else {
            let value = self.bind(operand)?;
            self.typer().coerce(value, &to, Coercion::Explicit)?
        };
        // Even a cast that changes nothing stays, to show that this precision or length was declared.
        Ok(match (to.element().unwrap_or(&to), &value.kind) {
            (_, Kind::Column(column)) if self.scope.is_stored(*column) => value,
            (Type::Numeric(Some(_)) | Type::Varchar(Some(_)), kind)
                if *kind != Kind::Cast(Coercion::Explicit) =>
            {
                Expr::new(Kind::Cast(Coercion::Explicit), to, vec![value])
            }
            _ => value,
        })
    }

    fn chain(&mut self, kind: Kind, clause: &str, parts: &[ast::Expr]) -> Result<Expr> {
        let (is_guarded, mut conditions) = (has_subquery(parts.iter().skip(1)), Vec::new());
        for part in parts {
            let condition = self.condition(part, clause)?;
            if is_guarded {
                self.guard(is_not(&condition, kind == Kind::Or));
            }
            conditions.push(condition);
        }
        Ok(test(kind, conditions))
    }

    /// A row is NULL if all its fields are, and not NULL if none is.
    fn is_null(&mut self, expr: &ast::Expr, negated: bool) -> Result<Expr> {
        let value = self.bind(expr)?;
        if let (Type::Record(fields), false) = (&value.ty, value.is_row()) {
            let wanted = Expr::constant(if negated { 0 } else { fields.len() as i64 }, Type::Int4);
            let nulls = self.typer().call("null_fields", vec![value])?;
            let answer = self.typer().compare(Comparison::Eq, nulls, wanted)?;
            return Ok(test(Kind::Coalesce, vec![answer, Expr::constant(!negated, Type::Bool)]));
        }
        let fields = if value.is_row() { value.args } else { vec![value] };
        let tests = fields
            .into_iter()
            .map(|field| Ok(test(Kind::IsNull, vec![self.typer().settle(field)?]).negated_if(negated)));
        Ok(Expr::joined(Kind::And, tests.collect::<Result<_>>()?))
    }

    fn between(&mut self, expr: &ast::Expr, low: &ast::Expr, high: &ast::Expr) -> Result<Expr> {
        let (value, low) = (self.bind(expr)?, self.bind(low)?);
        let above = self.typer().compare(Comparison::Ge, value.copy()?, low)?;
        if has_subquery([high]) {
            self.guard(is_not(&above, false));
        }
        let high = self.bind(high)?;
        Ok(test(Kind::And, vec![above, self.typer().compare(Comparison::Le, value, high)?]))
    }

    fn quantified(&mut self, left: &ast::Expr, symbol: &str, any: bool, array: &ast::Expr) -> Result<Expr> {
        let op = Comparison::from_symbol(symbol)
            .ok_or_else(|| Error::unsupported(format!("{symbol} with ANY or ALL")))?;
        let (left, array) = (self.bind(left)?, self.bind(array)?);
        self.typer().quantified(op, any, left, array)
    }

    fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        branches: &[(ast::Expr, ast::Expr)],
        otherwise: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let operand = operand
            .map(|operand| self.bind(operand).and_then(|operand| self.typer().settle(operand)))
            .transpose()?;
        // `CASE random(1, 3) WHEN ..` must draw one number, not one for each branch.
        let is_switch = operand.as_ref().is_some_and(|operand| {
            may_vary(operand)
                && (operand.ty.is_ordered() || operand.ty.holds(&Type::Jsonb))
                && !operand.ty.is_reference()
        });
        let is_guarded = has_subquery(branches.iter().flat_map(|(when, then)| [when, then]).chain(otherwise));
        let (mut tests, mut results) = (Vec::new(), Vec::new());
        for (when, then) in branches {
            let when = self.bind(when)?;
            let test = match &operand {
                _ if is_switch => when,
                Some(operand) => self.typer().compare(Comparison::Eq, operand.copy()?, when)?,
                None => self.typer().condition(when, "CASE/WHEN")?,
            };
            if is_guarded {
                self.guard(if is_switch { Expr::constant(true, Type::Bool) } else { test.clone() });
            }
            results.push(self.bind(then)?);
            if is_guarded && !is_switch {
                self.scope.guards().and_then(Vec::pop);
                self.guard(is_not(&test, true));
            }
            tests.push(test);
        }
        // The ELSE has the first say in the result's type.
        results.insert(0, otherwise.map_or(Ok(untyped(Value::Null)), |otherwise| self.bind(otherwise))?);
        let typer = self.typer();
        let (mut results, ty) = typer.unify(results, "CASE")?;
        let otherwise = results.remove(0);
        let (kind, mut args, tests) = match operand.filter(|_| is_switch) {
            Some(operand) => {
                let all = typer.unify([vec![operand], tests].concat(), "CASE/WHEN")?.0;
                let mut operand = typer.compared(Comparison::Eq, all)?;
                let choices = operand.split_off(1);
                (Kind::Switch, operand, choices)
            }
            None => (Kind::Case, Vec::new(), tests),
        };
        args.extend(tests.into_iter().zip(results).flat_map(<[Expr; 2]>::from).chain([otherwise]));
        Ok(Expr::new(kind, ty, args))
    }

    fn operator(&mut self, symbol: &str, left: Option<&ast::Expr>, right: &ast::Expr) -> Result<Expr> {
        let args = self.all(left.into_iter().chain([right]))?;
        // Ordering rows reads each field but the last several times.
        let repeats = |row: &Expr| row.is_row() && row.args.iter().rev().skip(1).any(Expr::is_volatile);
        if matches!(symbol, "<" | "<=" | ">" | ">=") && args.iter().any(repeats) {
            return Err(Error::unsupported("ordering rows by a volatile field"));
        }
        let name = match (left, symbol) {
            (None, "@") => "abs",
            (None, "|/") => "sqrt",
            _ => symbol,
        };
        self.typer().call(name, args)
    }
}

fn may_vary(expr: &Expr) -> bool {
    expr.is_volatile() || expr.any(&mut |part| matches!(part.kind, Kind::External(_)))
}
