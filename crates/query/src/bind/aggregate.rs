//! Aggregate functions, with PostgreSQL's result types.
//!
//! Most are formulas over a few [`Reduce`]s: `avg` is a sum divided by a count. So they run in two
//! phases, and over windows, without code of their own, and round as the same formula would in SQL.

use lg_syntax::ast;
use lg_types::{Error, Result, error};
use lg_value::{Coercion, Comparison, Expr, Kind, Type};

use super::window::Over;
use super::{Binder, Clause, refuse};
use crate::plan::{Call, Reduce, WindowFunction, expr};

/// A sum has room for 10^12 values of the greatest size.
const SUM_DIGITS: u16 = 12;

#[rustfmt::skip]
const AGGREGATES: [&str; 22] = [
    "any_value", "array_agg", "avg", "bool_and", "bool_or", "count", "every", "grouping", "json_agg", "jsonb_agg",
    "max", "min", "percentile_cont", "percentile_disc", "stddev", "stddev_pop", "stddev_samp", "string_agg", "sum",
    "var_pop", "var_samp", "variance",
];

/// What surrounds a call's arguments, and so applies to each reduction in its formula.
struct Use {
    name: String,
    /// Its `reduce` and `args` are not set.
    template: Call,
    over: Option<Over>,
}

impl Binder<'_> {
    pub(super) fn aggregate_or_window(&mut self, function: &ast::Call) -> Result<Option<Expr>> {
        let name = lg_bind::function_name(function);
        let is_aggregate = AGGREGATES.contains(&name.as_str());
        if !is_aggregate && function.over.is_none() {
            return Ok(None);
        }
        let clause = self.level().clause;
        if function.over.is_some() && clause != Clause::Select {
            return Err(error!(WINDOWING_ERROR, "window functions are not allowed in {}", clause.name()));
        }
        if !matches!(clause, Clause::Select | Clause::Having | Clause::WindowArgument) {
            return Err(error!(GROUPING_ERROR, "aggregate functions are not allowed in {}", clause.name()));
        }
        let inside = if function.over.is_some() { Clause::WindowArgument } else { Clause::AggregateArgument };
        let (args, call) = self.in_clause(inside, |binder| binder.arguments(name, function))?;
        match &call.over {
            Some(over) if !is_aggregate => {
                refuse([(
                    call.template.filter.is_some(),
                    "FILTER on a window function that is not an aggregate",
                )])?;
                self.window_function(&call.name, args, over)
            }
            _ => self.formula(&call, args),
        }
        .map(Some)
    }

    fn arguments(&mut self, name: String, function: &ast::Call) -> Result<(Vec<Expr>, Use)> {
        if function.args.is_empty() && !function.star && name == "count" {
            return Err(error!(WRONG_OBJECT_TYPE, "count(*) must be used to count rows"));
        }
        let args: Vec<_> =
            function.args.iter().map(|arg| lg_bind::bind(self, plain(arg)?)).collect::<Result<_>>()?;
        let mut template = Call::new(Reduce::Count, Vec::new());
        template.distinct = function.distinct;
        if function.within_group != name.starts_with("percentile") {
            return Err(error!(
                WRONG_OBJECT_TYPE,
                "WITHIN GROUP goes with percentile_cont and percentile_disc, and only those"
            ));
        }
        template.order = self.sort_keys(&function.order)?;
        if let Some(filter) = &function.filter {
            template.filter =
                Some(expr::all(self.conditions(filter, self.levels[self.levels.len() - 1].clause)?));
        }
        let over = function.over.as_ref().map(|over| self.over(over)).transpose()?;
        let arranged = template.distinct || !template.order.is_empty();
        let (read, outer) =
            (expr::ids(&args), self.levels.iter().rev().skip(1).flat_map(|level| &level.fields));
        refuse([
            (over.is_some() && arranged, "DISTINCT or ORDER BY in a window function's arguments"),
            (
                over.is_none()
                    && !read.is_empty()
                    && read.is_subset(&expr::ids(outer.map(|field| &field.expr))),
                "an aggregate of only an outer query's columns",
            ),
        ])?;
        Ok((args, Use { name, template, over }))
    }

    fn formula(&mut self, call: &Use, mut args: Vec<Expr>) -> Result<Expr> {
        let name = call.name.as_str();
        match (name, &mut args[..]) {
            ("percentile_cont" | "percentile_disc", [fraction]) if call.template.order.len() == 1 => {
                let interpolate = name == "percentile_cont";
                let mut value = call.template.order[0].expr.clone();
                if interpolate {
                    value = self.typer.coerce(value, &Type::Float8, Coercion::Implicit)?;
                }
                let fraction = self.typer.coerce(fraction.clone(), &Type::Float8, Coercion::Implicit)?;
                let ty = value.ty.clone();
                return Ok(self.reduce(call, Reduce::Percentile { interpolate }, vec![value, fraction], ty));
            }
            ("bool_and" | "bool_or" | "every", [arg]) => *arg = self.typer.condition(arg.clone(), name)?,
            _ => {}
        }
        let args = args.into_iter().map(|arg| self.typer.settle(arg)).collect::<Result<Vec<_>>>()?;
        let same = |binder: &mut Self, reduce| binder.reduce(call, reduce, args.clone(), args[0].ty.clone());
        let adds = |arg: &Expr| arg.ty.is_number() || arg.ty == Type::Interval;
        let is_text = |arg: &Expr| arg.ty.is_string();
        Ok(match (name, &args[..]) {
            ("count", [] | [_]) => self.reduce(call, Reduce::Count, args, Type::Int8),
            ("sum", [arg]) if adds(arg) => self.sum(call, arg.clone()),
            ("avg", [arg]) if adds(arg) => self.average(call, arg)?,
            ("min" | "max", [arg]) if arg.ty.is_ordered() && !matches!(arg.ty, Type::Bool | Type::Uuid) => {
                let arg = if let Type::Varchar(_) = arg.ty {
                    expr::cast(arg.clone(), &Type::Text)
                } else {
                    arg.clone()
                };
                let ty = arg.ty.clone();
                self.reduce(call, if name == "min" { Reduce::Min } else { Reduce::Max }, vec![arg], ty)
            }
            ("bool_and" | "every", [_]) => same(self, Reduce::Min),
            ("bool_or", [_]) => same(self, Reduce::Max),
            ("any_value", [_]) => same(self, Reduce::Any),
            ("array_agg", [arg]) => self.reduce(call, Reduce::Array, args.clone(), array_of(&arg.ty)?),
            ("json_agg" | "jsonb_agg", [arg]) => {
                let binary = name == "jsonb_agg";
                let item = self.typer.call(if binary { "to_jsonb" } else { "to_json" }, vec![arg.clone()])?;
                self.json_array(call, item)?
            }
            ("string_agg", [a, b]) if is_text(a) && is_text(b) => {
                self.reduce(call, Reduce::Concat, args, Type::Text)
            }
            ("variance" | "var_samp" | "var_pop" | "stddev" | "stddev_samp" | "stddev_pop", [arg])
                if arg.ty.is_number() =>
            {
                self.spread(call, arg)?
            }
            ("grouping", [_, ..]) if args.len() < 32 && call.over.is_none() => {
                let column = self.names.column(name, Type::Int4);
                self.level().groupings.push((column.clone(), args));
                column.expr()
            }
            _ => {
                let types: Vec<_> = args.iter().map(|arg| arg.ty.base().to_string()).collect();
                return Err(error!(
                    UNDEFINED_FUNCTION,
                    "function {name}({}) does not exist",
                    types.join(", ")
                ));
            }
        })
    }

    /// The column that holds one reduction. Equal ones share it.
    fn reduce(&mut self, call: &Use, reduce: Reduce, args: Vec<Expr>, ty: Type) -> Expr {
        if let Some(over) = &call.over {
            return self.window_column(
                &call.name,
                over,
                over.call(WindowFunction::Reduce(reduce), args, call.template.filter.clone()),
                ty,
            );
        }
        let wanted = Call { reduce, args, ..call.template.clone() };
        if let Some((column, _)) = self.level().aggregates.iter().find(|(_, known)| *known == wanted) {
            return column.expr();
        }
        let column = self.names.column(&format!("{reduce:?}").to_lowercase(), ty);
        self.level().aggregates.push((column.clone(), wanted));
        column.expr()
    }

    fn sum(&mut self, call: &Use, arg: Expr) -> Expr {
        let ty = match arg.ty {
            Type::Int2 | Type::Int4 => Type::Int8,
            Type::Int8 => Type::Numeric(Some((19 + SUM_DIGITS, 0))),
            Type::Numeric(Some((digits, scale @ 0..))) => {
                Type::Numeric(Some((digits.max(scale as u16) + SUM_DIGITS, scale)))
            }
            ref other => other.base(),
        };
        self.reduce(call, Reduce::Sum, vec![arg], ty)
    }

    fn average(&mut self, call: &Use, arg: &Expr) -> Result<Expr> {
        let exact = arg.ty.is_integer() || matches!(arg.ty, Type::Numeric(_));
        let divisor = if exact { Type::Numeric(None) } else { Type::Float8 };
        let count = expr::cast(self.reduce(call, Reduce::Count, vec![arg.clone()], Type::Int8), &divisor);
        let term = if arg.ty == Type::Float4 { expr::cast(arg.clone(), &Type::Float8) } else { arg.clone() };
        // Over no rows the sum is NULL, so nothing is divided by zero.
        let sum = self.sum(call, term);
        self.typer.call("/", vec![sum, count])
    }

    /// The variance is (n Σx² - (Σx)²) / (n (n - 1)), or over n² for a population. Floats are summed
    /// as numerics too, since the subtraction would cancel their digits.
    fn spread(&mut self, call: &Use, arg: &Expr) -> Result<Expr> {
        refuse([(call.template.distinct, "DISTINCT in a variance or standard deviation")])?;
        let numeric = Type::Numeric(None);
        let x =
            if matches!(arg.ty, Type::Numeric(_)) { arg.clone() } else { expr::cast(arg.clone(), &numeric) };
        let n = expr::cast(self.reduce(call, Reduce::Count, vec![arg.clone()], Type::Int8), &numeric);
        let square = self.typer.call("*", vec![x.clone(), x.clone()])?;
        let (sum, squares) = (self.sum(call, x), self.sum(call, square));
        let mut op = |op, a: &Expr, b: &Expr| self.typer.call(op, vec![a.clone(), b.clone()]);
        let freedom = op("-", &n, &expr::int(i64::from(!call.name.ends_with("_pop"))))?;
        let (scaled, squared, pairs) = (op("*", &n, &squares)?, op("*", &sum, &sum)?, op("*", &n, &freedom)?);
        let excess = op("-", &scaled, &squared)?;
        let mut result = op("/", &excess, &pairs)?;
        if call.name.starts_with("stddev") {
            result = self.typer.call("sqrt", vec![result])?;
        }
        let zero = expr::cast(expr::int(0), &numeric);
        let too_few = expr::compare(Comparison::Le, freedom, zero.clone());
        let constant = expr::compare(Comparison::Eq, excess, zero.clone());
        let arms = vec![too_few, expr::null(numeric.clone()), constant, zero, expr::cast(result, &numeric)];
        let exact = Expr::new(Kind::Case, numeric, arms);
        Ok(if matches!(arg.ty, Type::Float4 | Type::Float8) {
            expr::cast(exact, &Type::Float8)
        } else {
            exact
        })
    }

    /// Joins JSON items as text, between brackets.
    fn json_array(&mut self, call: &Use, item: Expr) -> Result<Expr> {
        let text = |text: &str| Expr::constant(text, Type::Text);
        let ty = item.ty.clone();
        let item = Expr::new(Kind::Coalesce, Type::Text, vec![expr::cast(item, &Type::Text), text("null")]);
        let items = self.reduce(call, Reduce::Concat, vec![item, text(", ")], Type::Text);
        let opened = self.typer.call("||", vec![text("["), items])?;
        Ok(expr::cast(self.typer.call("||", vec![opened, text("]")])?, &ty))
    }
}

pub fn array_of(item: &Type) -> Result<Type> {
    refuse([(item.element().is_some(), "an array of arrays")])?;
    Ok(item.clone().array())
}

/// An argument that has no name.
pub fn plain(arg: &ast::Argument) -> Result<&ast::Expr> {
    match &arg.name {
        None => Ok(&arg.value),
        Some(name) => Err(Error::unsupported(format_args!("the named argument \"{name}\" here"))),
    }
}
