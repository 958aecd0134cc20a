//! `OVER`, and the functions that exist only over a window.

use lg_syntax::ast::{self, FrameBound, FrameUnits};
use lg_types::{Error, Result, error};
use lg_value::{Coercion, Expr, Type};

use super::aggregate::no_function;
use super::select::check_equality;
use super::{Binder, Clause, refuse};
use crate::plan::{Edge, Offset, Op, SortKey, Window, WindowCall, WindowFunction, expr};

pub const WHOLE: [Edge; 2] = [Edge::Unbounded, Edge::Unbounded];

#[rustfmt::skip]
pub const FUNCTIONS: [&str; 11] = [
    "cume_dist", "dense_rank", "first_value", "lag", "last_value", "lead", "nth_value", "ntile", "percent_rank", "rank",
    "row_number",
];

#[derive(Clone)]
pub struct Over {
    partition: Vec<Expr>,
    order: Vec<SortKey>,
    frame: [Edge; 2],
}

impl Over {
    pub fn call(&self, function: WindowFunction, args: Vec<Expr>, filter: Option<Expr>) -> WindowCall {
        WindowCall { function, args, filter, frame: self.frame.clone() }
    }
}

impl Binder<'_> {
    pub(super) fn name_windows(&mut self, definitions: &[(String, ast::Window)]) -> Result<()> {
        for (name, window) in definitions {
            // Each may copy the whole of an earlier one.
            lg_memory::check()?;
            if self.level().named_windows.contains_key(name) {
                return Err(error!(WINDOWING_ERROR, "window \"{name}\" is already defined"));
            }
            let spec = self.inherit(window)?;
            self.level().named_windows.insert(name.clone(), spec);
        }
        Ok(())
    }

    fn named_window(&mut self, name: &str) -> Result<ast::Window> {
        let found = self.level().named_windows.get(name).cloned();
        found.ok_or_else(|| error!(UNDEFINED_OBJECT, "window \"{name}\" does not exist"))
    }

    /// Completes a window from the one that it names.
    fn inherit(&mut self, spec: &ast::Window) -> Result<ast::Window> {
        let Some(name) = &spec.base else { return Ok(spec.clone()) };
        let mut base = self.named_window(name)?;
        if !spec.partition.is_empty()
            || base.frame.is_some()
            || !(base.order.is_empty() || spec.order.is_empty())
        {
            return Err(error!(WINDOWING_ERROR, "cannot override a clause of window \"{name}\""));
        }
        base.order.extend(spec.order.iter().cloned());
        base.frame.clone_from(&spec.frame);
        Ok(base)
    }

    pub(super) fn over(&mut self, over: &ast::Over) -> Result<Over> {
        let spec = match over {
            ast::Over::Named(name) => self.named_window(name)?,
            ast::Over::Window(spec) => self.inherit(spec)?,
        };
        let partition = spec.partition.iter().map(|item| self.typed(item)).collect::<Result<Vec<_>>>()?;
        partition.iter().try_for_each(|key| check_equality(&key.ty))?;
        let order = self.sort_keys(&spec.order)?;
        let ast::Frame { units, start, end } = spec.frame.unwrap_or(ast::Frame {
            units: FrameUnits::Range,
            start: FrameBound::Preceding(None),
            end: FrameBound::CurrentRow,
        });
        if units == FrameUnits::Groups && order.is_empty() {
            return Err(error!(WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause"));
        }
        let frame = [self.edge(units, &start, &order)?, self.edge(units, &end, &order)?];
        Ok(Over { partition, order, frame })
    }

    fn edge(&mut self, units: FrameUnits, bound: &FrameBound, order: &[SortKey]) -> Result<Edge> {
        let counted = if units == FrameUnits::Rows { Edge::Rows } else { Edge::Groups };
        let (offset, behind) = match bound {
            FrameBound::CurrentRow => return Ok(counted(Offset { amount: expr::int(0), behind: false })),
            FrameBound::Preceding(None) | FrameBound::Following(None) => {
                return Ok(Edge::Unbounded);
            }
            FrameBound::Preceding(Some(offset)) => (offset, true),
            FrameBound::Following(Some(offset)) => (offset, false),
        };
        let is_subquery = |part: &ast::Expr| {
            matches!(
                part,
                ast::Expr::Subquery(..) | ast::Expr::Quantified { right: ast::Candidates::Query(_), .. }
            )
        };
        refuse([(ast::any_expr(offset, is_subquery), "a subquery in a frame's offset")])?;
        let amount =
            self.in_clause(Clause::Scalar("a frame's offset"), |binder| lg_bind::bind(binder, offset))?;
        refuse([(self.varies(&amount), "a volatile offset of a frame")])?;
        if expr::reads(&amount, &expr::ids(self.level().fields.iter().map(|field| &field.expr))) {
            return Err(error!(INVALID_COLUMN_REFERENCE, "a frame's offset must not contain variables"));
        }
        if units != FrameUnits::Range {
            let amount = self.typer.coerce(amount, &Type::Int8, Coercion::Assignment)?;
            return Ok(counted(Offset { amount, behind }));
        }
        let [key] = order else {
            return Err(error!(
                WINDOWING_ERROR,
                "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column"
            ));
        };
        // The types in which the key and the amount are added. A time of day must not wrap around.
        let (sum, step) = match key.expr.ty.base() {
            whole
                if whole.is_integer()
                    && amount.ty.is_number()
                    && !amount.ty.is_integer()
                    && self.typer.keeps_old_rule() =>
            {
                (Type::Numeric(None), Type::Numeric(None))
            }
            Type::Int2 | Type::Int4 | Type::Int8 => (Type::Int8, Type::Int8),
            Type::Float4 | Type::Float8 => (Type::Float8, Type::Float8),
            exact @ Type::Numeric(_) => (exact.clone(), exact),
            Type::Date | Type::Timestamp => (Type::Timestamp, Type::Interval),
            Type::TimestampTz => (Type::TimestampTz, Type::Interval),
            Type::Time | Type::Interval => (Type::Interval, Type::Interval),
            other => return Err(Error::unsupported(format_args!("RANGE with an offset over type {other}"))),
        };
        let are_numbers = amount.ty.is_number() && step.is_number();
        if !(Coercion::Implicit.allows(&amount.ty, &step) || are_numbers && self.typer.keeps_old_rule()) {
            let (key, amount) = (key.expr.ty.base(), amount.ty.base());
            return Err(Error::unsupported(format_args!(
                "RANGE over type {key} with an offset of type {amount}"
            )));
        }
        let offset = Offset { amount: self.typer.coerce(amount, &step, Coercion::Assignment)?, behind };
        let operands = vec![Expr::column(0, sum), Expr::column(1, step)];
        Ok(Edge::Range {
            offset,
            shift: self.typer.call(if behind == key.descending { "+" } else { "-" }, operands)?,
        })
    }

    pub(super) fn window_function(&mut self, name: &str, args: Vec<Expr>, over: &Over) -> Result<Expr> {
        use WindowFunction::*;
        let count =
            |binder: &mut Self, arg: &Expr| binder.typer.coerce(arg.clone(), &Type::Int4, Coercion::Implicit);
        let one = Expr::constant(1, Type::Int4);
        let (function, args, ty) = match (name, &args[..]) {
            ("row_number", []) => (RowNumber, args, Type::Int8),
            ("rank", []) => (Rank, args, Type::Int8),
            ("dense_rank", []) => (DenseRank, args, Type::Int8),
            ("percent_rank", []) => (PercentRank, args, Type::Float8),
            ("cume_dist", []) => (CumeDist, args, Type::Float8),
            ("ntile", [tiles]) => (Ntile, vec![count(self, tiles)?], Type::Int4),
            ("lag" | "lead", [value, rest @ ..]) if rest.len() <= 2 => {
                let mut ahead = count(self, rest.first().unwrap_or(&one))?;
                if name == "lag" {
                    ahead = self.typer.call("-", vec![expr::cast(ahead, &Type::Int8)])?;
                }
                let default = rest.get(1).cloned().unwrap_or(expr::null(value.ty.clone()));
                let (mut args, ty) = self.typer.unify(vec![value.clone(), default], name)?;
                args.insert(1, ahead);
                (Lead, args, ty)
            }
            ("first_value" | "last_value", [value]) | ("nth_value", [value, _]) => {
                let value = self.typer.settle(value.clone())?;
                let function = if name == "last_value" { Last } else { Nth };
                (function, vec![value.clone(), count(self, args.get(1).unwrap_or(&one))?], value.ty)
            }
            _ if !FUNCTIONS.contains(&name) && self.typer.call(name, args.clone()).is_ok() => {
                return Err(error!(
                    WRONG_OBJECT_TYPE,
                    "OVER specified, but {name} is not a window function nor an aggregate function"
                ));
            }
            _ => return Err(no_function(name, &args)),
        };
        Ok(self.window_column(name, over, over.call(function, args, None), ty))
    }

    /// The column that holds one call.
    pub(super) fn window_column(&mut self, name: &str, over: &Over, call: WindowCall, ty: Type) -> Expr {
        let collation = lg_value::Derived::among(&call.args);
        self.shared_window_column(name, over, call, ty).collated(collation)
    }

    /// Calls over the same rows in the same order share an operator.
    fn shared_window_column(&mut self, name: &str, over: &Over, call: WindowCall, ty: Type) -> Expr {
        let column = self.names.column(name, ty);
        let varies = call.args.iter().any(|arg| self.varies(arg));
        let stages = &mut self.level().windows;
        for stage in stages.iter_mut() {
            if let Op::Window(window) = stage
                && (&window.partition, &window.order) == (&over.partition, &over.order)
            {
                if let Some((known, _)) = window.calls.iter().find(|(_, known)| *known == call && !varies) {
                    return known.expr();
                }
                window.calls.push((column.clone(), call));
                return column.expr();
            }
        }
        let calls = vec![(column.clone(), call)];
        stages.insert(
            0,
            Op::Window(Window { partition: over.partition.clone(), order: over.order.clone(), calls }),
        );
        column.expr()
    }
}
