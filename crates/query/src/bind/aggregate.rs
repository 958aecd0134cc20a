//! Aggregate functions, with PostgreSQL's result types.
//!
//! Most are formulas over a few [`Reduce`]s: `avg` is a sum divided by a count. So they run in two
//! phases, and over windows, without code of their own, and round as the same formula would in SQL.

use lg_syntax::ast;
use lg_types::{Error, Result, error};
use lg_value::{Coercion, Expr, Kind, Type};

use super::select::check_equality;
use super::window::{self, Over};
use super::{Binder, Clause, refuse, steps};
use crate::plan::{Call, Ids, Reduce, SortKey, WindowFunction, expr};

/// A sum has room for 10^12 values of the greatest size.
const SUM_DIGITS: u16 = 12;

#[rustfmt::skip]
const AGGREGATES: [&str; 25] = [
    "any_value", "array_agg", "avg", "bool_and", "bool_or", "count", "every", "grouping", "json_agg", "jsonb_agg",
    "max", "min", "percentile_cont", "percentile_disc", "stddev", "stddev_pop", "stddev_samp", "string_agg", "sum",
    "var_pop", "var_samp", "variance", "mode", "json_object_agg", "jsonb_object_agg",
];

/// These take a `y` and an `x`.
#[rustfmt::skip]
const OF_PAIRS: [&str; 12] = [
    "corr", "covar_pop", "covar_samp", "regr_avgx", "regr_avgy", "regr_count", "regr_intercept", "regr_r2",
    "regr_slope", "regr_sxx", "regr_sxy", "regr_syy",
];

fn is_aggregate(name: &str) -> bool {
    AGGREGATES.contains(&name) || OF_PAIRS.contains(&name)
}

/// What surrounds a call's arguments, and so applies to each reduction in its formula.
#[derive(Clone)]
struct Use {
    name: String,
    /// Its `reduce` and `args` are not set.
    template: Call,
    over: Option<Over>,
}

impl Binder<'_> {
    pub(super) fn aggregate_or_window(&mut self, function: &ast::Call) -> Result<Option<Expr>> {
        let name = lg_bind::function_name(function);
        let is_aggregate = is_aggregate(&name);
        if !is_aggregate && function.over.is_none() {
            let is_window = window::FUNCTIONS.contains(&name.as_str());
            if function.within_group && is_window {
                return Err(Error::unsupported(format_args!("{name} with WITHIN GROUP")));
            } else if is_window {
                return Err(error!(WRONG_OBJECT_TYPE, "window function {name} requires an OVER clause"));
            }
            return Ok(None);
        }
        let clause = self.level().clause;
        if function.over.is_some() && clause != Clause::Select {
            return Err(error!(WINDOWING_ERROR, "window functions are not allowed in {}", clause.name()));
        }
        let inside = if function.over.is_some() { Clause::WindowArgument } else { Clause::AggregateArgument };
        let (args, call) = self.in_clause(inside, |binder| binder.arguments(name, function))?;
        if !matches!(clause, Clause::Select | Clause::Having | Clause::WindowArgument) {
            return Err(error!(GROUPING_ERROR, "aggregate functions are not allowed in {}", clause.name()));
        }
        let windows = self.level().windows.len();
        let bound = match &call.over {
            Some(over) if !is_aggregate => {
                refuse([(
                    call.template.filter.is_some(),
                    "FILTER on a window function that is not an aggregate",
                )])?;
                self.window_function(&call.name, args, over)
            }
            _ => self.formula(&call, args),
        }?;
        let added = self.level().windows.len() - windows;
        self.count_relation(added).map(|()| Some(bound))
    }

    fn arguments(&mut self, name: String, function: &ast::Call) -> Result<(Vec<Expr>, Use)> {
        if function.args.is_empty() && !function.star && name == "count" {
            return Err(error!(WRONG_OBJECT_TYPE, "count(*) must be used to count rows"));
        }
        let (earlier_steps, mut template) = (self.steps().len(), Call::new(Reduce::Count, Vec::new()));
        if let Some(filter) = &function.filter {
            let clause = self.level().clause;
            let filter = expr::all(self.conditions(filter, clause)?);
            template.filter = Some(self.once(filter));
        }
        self.level().guards.extend(template.filter.clone());
        let mut args: Vec<_> =
            function.args.iter().map(|arg| lg_bind::bind(self, plain(arg)?)).collect::<Result<_>>()?;
        template.distinct = function.distinct;
        if function.within_group != (name.starts_with("percentile") || name == "mode") {
            return Err(error!(
                WRONG_OBJECT_TYPE,
                "WITHIN GROUP goes with mode, percentile_cont and percentile_disc, and only those"
            ));
        }
        template.order = self.sort_keys(&function.order)?;
        self.level().guards.clear();
        let over = function.over.as_ref().map(|over| self.over(over)).transpose()?;
        let arranged = template.distinct || !template.order.is_empty();
        refuse([(over.is_some() && arranged, "DISTINCT or ORDER BY in a window function's arguments")])?;
        if template.distinct {
            args.iter().try_for_each(|arg| check_equality(&arg.ty))?;
            let typed = args.iter().map(|arg| self.typer.settle(arg.clone())).collect::<Result<Vec<_>>>()?;
            if template.order.iter().any(|key| !typed.contains(key.expr.sorted_value()))
                && !self.typer.keeps_old_rule()
            {
                return Err(error!(
                    INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"
                ));
            }
        }
        let (fractions, terms) =
            if function.within_group { (&args[..], &[][..]) } else { (&[][..], &args[..]) };
        if over.is_none() {
            let mut read = expr::ids(
                terms.iter().chain(template.order.iter().map(|key| &key.expr)).chain(&template.filter),
            );
            let own_steps = &self.steps()[earlier_steps..];
            read = &(&read | &steps::reads(own_steps)) - &steps::adds(own_steps);
            self.check_own(&read)?;
            self.level().fractions.extend_from_slice(fractions);
        }
        if name != "grouping" && is_aggregate(&name) {
            self.compute_once(&mut args, &mut template);
        }
        Ok((args, Use { name, template, over }))
    }

    /// A call that reads only the columns of a query around it would belong to that query, and group its rows.
    fn check_own(&mut self, read: &Ids) -> Result<()> {
        let is_outer = !read.is_empty() && read.is_subset(&self.outer_columns());
        refuse([(is_outer && !self.typer.keeps_old_rule(), "an aggregate of only an outer query's columns")])
    }

    /// A formula may read an argument several times, and so may `ORDER BY`.
    fn compute_once(&mut self, args: &mut [Expr], template: &mut Call) {
        for arg in args {
            if self.varies(arg) {
                let column = self.once(guarded(arg.clone(), &template.filter));
                template
                    .order
                    .iter_mut()
                    .filter(|key| key.expr == *arg)
                    .for_each(|key| key.expr = column.clone());
                *arg = column;
            }
        }
        for key in &mut template.order {
            key.expr = self.once(guarded(key.expr.clone(), &template.filter));
        }
    }

    fn formula(&mut self, call: &Use, mut args: Vec<Expr>) -> Result<Expr> {
        let name = call.name.as_str();
        match (name, &mut args[..]) {
            ("percentile_cont" | "percentile_disc", [fraction]) if call.template.order.len() == 1 => {
                let interpolate = name == "percentile_cont";
                let mut value = call.template.order[0].expr.sorted_value().clone();
                if interpolate && value.ty != Type::Interval {
                    value = self.typer.coerce(value, &Type::Float8, Coercion::Implicit)?;
                }
                let shaped =
                    |ty: &Type| if fraction.ty.element().is_some() { array_of(ty) } else { Ok(ty.clone()) };
                let (ty, fraction) = (
                    shaped(&value.ty)?,
                    self.typer.coerce(fraction.clone(), &shaped(&Type::Float8)?, Coercion::Implicit)?,
                );
                return Ok(self.reduce(call, Reduce::Percentile { interpolate }, vec![value, fraction], ty));
            }
            ("mode", []) if let [key] = &call.template.order[..] => {
                let value = key.expr.sorted_value();
                let sorted = self.reduce(call, Reduce::Array, vec![value.clone()], array_of(&value.ty)?);
                return self.typer.call("commonest", vec![sorted]);
            }
            (_, [y, x])
                if OF_PAIRS.contains(&name)
                    && [&y, &x].iter().all(|own| Coercion::Implicit.allows(&own.ty, &Type::Float8)) =>
            {
                return self.regression(call, x.clone(), y.clone());
            }
            ("bool_and" | "bool_or" | "every", [arg]) => *arg = self.typer.condition(arg.clone(), name)?,
            _ => {}
        }
        let given = args.clone();
        let args = args.into_iter().map(|arg| self.typer.settle(arg)).collect::<Result<Vec<_>>>()?;
        let same = |binder: &mut Self, reduce| binder.reduce(call, reduce, args.clone(), args[0].ty.clone());
        let adds = |arg: &Expr| arg.ty.is_number() || arg.ty == Type::Interval;
        let is_text = |arg: &Expr| arg.ty.is_string();
        Ok(match (name, &args[..]) {
            ("count", [] | [_]) => self.reduce(call, Reduce::Count, args, Type::Int8),
            ("sum", [arg]) if adds(arg) => self.sum(call, arg.clone()),
            ("avg", [arg]) if adds(arg) => self.average(call, arg)?,
            ("min" | "max", [arg]) if arg.ty.is_ordered() && !matches!(arg.ty, Type::Bool | Type::Uuid) => {
                let arg = match arg.ty {
                    Type::Varchar(_) | Type::Name => expr::cast(arg.clone(), &Type::Text),
                    Type::Cidr => expr::cast(arg.clone(), &Type::Inet),
                    _ => arg.clone(),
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
                self.json_array(call, arg, item)?
            }
            ("json_object_agg", [_, _]) => self.json_object(call, args, Type::Json)?,
            ("jsonb_object_agg", [_, _]) => self.json_object(call, args, Type::Jsonb)?,
            ("string_agg", [a, b]) if is_text(a) && is_text(b) => {
                let unpadded =
                    |arg: Expr| if arg.ty == Type::Padded { expr::cast(arg, &Type::Text) } else { arg };
                self.reduce(call, Reduce::Concat, args.into_iter().map(unpadded).collect(), Type::Text)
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
            _ => return Err(no_function(name, &given)),
        })
    }

    /// The column that holds one reduction. Equal ones share it.
    fn reduce(&mut self, call: &Use, reduce: Reduce, args: Vec<Expr>, ty: Type) -> Expr {
        let collation = lg_value::Derived::among(&args);
        let args = args.into_iter().map(|arg| guarded(arg, &call.template.filter)).collect();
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
            return column.expr().collated(collation);
        }
        let column = self.names.column(&format!("{reduce:?}").to_lowercase(), ty);
        self.level().aggregates.push((column.clone(), wanted));
        column.expr().collated(collation)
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
        self.typer.call(if sum.ty == Type::Float8 { "mean" } else { "/" }, vec![sum, count])
    }

    fn spread(&mut self, call: &Use, arg: &Expr) -> Result<Expr> {
        let ty =
            if matches!(arg.ty, Type::Float4 | Type::Float8) { Type::Float8 } else { Type::Numeric(None) };
        let (x, list) = (expr::cast(arg.clone(), &ty), ty.clone().array());
        let moments = if (arg.ty.is_integer() || matches!(arg.ty, Type::Numeric(Some(_))))
            && !call.template.distinct
        {
            // Numbers of one scale have faster sums.
            let count = self.reduce(call, Reduce::Count, vec![arg.clone()], Type::Int8);
            let square =
                self.typer.call("*", vec![if arg.ty.is_integer() { x } else { arg.clone() }, arg.clone()])?;
            let sums = [count, self.sum(call, arg.clone()), self.sum(call, square)];
            Expr::new(Kind::List, list, sums.map(|sum| expr::cast(sum, &ty)).into())
        } else {
            self.reduce(call, Reduce::Moments, vec![x], list)
        };
        self.typer.call("spread", vec![Expr::constant(call.name.as_str(), Type::Text), moments])
    }

    fn regression(&mut self, call: &Use, x: Expr, y: Expr) -> Result<Expr> {
        let (x, y) = (
            self.typer.coerce(x, &Type::Float8, Coercion::Implicit)?,
            self.typer.coerce(y, &Type::Float8, Coercion::Implicit)?,
        );
        let is_pair = expr::all([&x, &y].map(|own| expr::not(expr::is_null(own.clone()))).into());
        let [one, zero] = [1.0, 0.0].map(|number| Expr::constant(number, Type::Float8));
        let own =
            Expr::new(Kind::List, Type::Float8.array(), vec![one, x, y, zero.clone(), zero.clone(), zero]);
        let args = vec![expr::only_if(is_pair, own)];
        if call.name == "regr_count" {
            return Ok(self.reduce(call, Reduce::Count, args, Type::Int8));
        }
        let moments = self.reduce(call, Reduce::Moments, args, Type::Float8.array());
        self.typer.call("regression", vec![Expr::constant(call.name.as_str(), Type::Text), moments])
    }

    /// Makes an object of each key and value, and joins what is between their braces.
    fn json_object(&mut self, call: &Use, pair: Vec<Expr>, ty: Type) -> Result<Expr> {
        refuse([(call.template.distinct && ty == Type::Json, "DISTINCT in json_object_agg")])?;
        let text = |text: &str| Expr::constant(text, Type::Text);
        let mut member = expr::cast(self.typer.call(&format!("{ty}_build_object"), pair)?, &Type::Text);
        for side in ["left", "right"] {
            member = self.typer.call(side, vec![member, Expr::constant(-1, Type::Int4)])?;
        }
        let members = self.reduce(call, Reduce::Concat, vec![member, text(", ")], Type::Text);
        let opened = self.typer.call("||", vec![text("{ "), members])?;
        Ok(expr::cast(self.typer.call("||", vec![opened, text(" }")])?, &ty))
    }

    /// Joins JSON items as text, between brackets.
    fn json_array(&mut self, call: &Use, arg: &Expr, item: Expr) -> Result<Expr> {
        let text = |text: &str| Expr::constant(text, Type::Text);
        let ty = item.ty.clone();
        let item = Expr::new(Kind::Coalesce, Type::Text, vec![expr::cast(item, &Type::Text), text("null")]);
        let mut separator = text(", ");
        if ty == Type::Json && matches!(arg.ty, Type::Array(_) | Type::Record(_)) {
            separator =
                Expr::new(Kind::Case, Type::Text, vec![expr::is_null(arg.clone()), separator, text(", \n ")]);
        }
        let (mut call, mut args) = (call.clone(), vec![item, separator]);
        // `DISTINCT` compares and sorts the values, not their text.
        if call.template.distinct {
            args.push(arg.clone());
            if call.template.order.is_empty() {
                call.template.order.push(SortKey::ascending(guarded(arg.clone(), &call.template.filter)));
            }
        }
        let items = self.reduce(&call, Reduce::Concat, args, Type::Text);
        let opened = self.typer.call("||", vec![text("["), items])?;
        Ok(expr::cast(self.typer.call("||", vec![opened, text("]")])?, &ty))
    }
}

/// Computed only for the rows that `filter` passes, so that the others cause no error.
fn guarded(expr: Expr, filter: &Option<Expr>) -> Expr {
    match filter {
        Some(filter) if !matches!(expr.kind, Kind::Const(_) | Kind::Param(_) | Kind::Column(_)) => {
            expr::only_if(filter.clone(), expr)
        }
        _ => expr,
    }
}

pub fn no_function(name: &str, args: &[Expr]) -> Error {
    lg_value::missing::function(name, &Vec::from_iter(args.iter().map(|arg| &arg.ty)))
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
