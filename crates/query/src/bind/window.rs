//! `OVER`, and the functions that exist only over a window.

use lg_syntax::ast::{self, FrameBound, FrameUnits};
use lg_types::{Result, error};
use lg_value::{Coercion, Expr, Type};

use super::Binder;
use crate::plan::{Edge, Op, SortKey, Window, WindowCall, WindowFunction, expr};

pub const WHOLE: [Edge; 2] = [Edge::Unbounded, Edge::Unbounded];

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
            let spec = self.inherit(window)?;
            self.level().named_windows.push((name.clone(), spec));
        }
        Ok(())
    }

    fn named_window(&mut self, name: &str) -> Result<ast::Window> {
        let found = self.level().named_windows.iter().find(|(known, _)| known == name);
        found
            .map(|(_, spec)| spec.clone())
            .ok_or_else(|| error!(UNDEFINED_OBJECT, "window \"{name}\" does not exist"))
    }

    /// Completes a window from the one that it names.
    fn inherit(&mut self, spec: &ast::Window) -> Result<ast::Window> {
        let Some(name) = &spec.base else { return Ok(spec.clone()) };
        let mut base = self.named_window(name)?;
        if !spec.partition.is_empty()
            || base.frame.is_some()
            || !(base.order.is_empty() || spec.order.is_empty())
        {
            return Err(error!(WINDOWING_ERROR, "cannot override a clause of window \"{}\"", name));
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
        let partition = spec.partition.iter().map(|item| self.typed(item)).collect::<Result<_>>()?;
        let order = self.sort_keys(&spec.order)?;
        let ast::Frame { units, start, end } = spec.frame.unwrap_or(ast::Frame {
            units: FrameUnits::Range,
            start: FrameBound::Preceding(None),
            end: FrameBound::CurrentRow,
        });
        let rank = |bound: &FrameBound| match bound {
            FrameBound::Preceding(offset) => u8::from(offset.is_some()),
            FrameBound::CurrentRow => 2,
            FrameBound::Following(offset) => 3 + u8::from(offset.is_none()),
        };
        if rank(&start) > rank(&end).min(3) || rank(&end) == 0 {
            return Err(error!(WINDOWING_ERROR, "a frame cannot end before it starts"));
        }
        let frame = [self.edge(units, &start, &order)?, self.edge(units, &end, &order)?];
        Ok(Over { partition, order, frame })
    }

    fn edge(&mut self, units: FrameUnits, bound: &FrameBound, order: &[SortKey]) -> Result<Edge> {
        let counted = if units == FrameUnits::Rows { Edge::Rows } else { Edge::Groups };
        let (offset, behind) = match bound {
            FrameBound::CurrentRow => return Ok(counted(expr::int(0))),
            FrameBound::Preceding(None) | FrameBound::Following(None) => {
                return Ok(Edge::Unbounded);
            }
            FrameBound::Preceding(Some(offset)) => (offset, true),
            FrameBound::Following(Some(offset)) => (offset, false),
        };
        if matches!(offset, ast::Expr::Literal(ast::Literal::Number(digits), _) if digits.starts_with('-')) {
            return Err(error!(INVALID_FRAME_SIZE, "a frame's offset must not be negative"));
        }
        let offset = lg_bind::bind(self, offset)?;
        if !offset.is_stable() {
            return Err(error!(INVALID_COLUMN_REFERENCE, "a frame's offset must not contain variables"));
        }
        if units != FrameUnits::Range {
            let count = self.typer.coerce(offset, &Type::Int8, Coercion::Assignment)?;
            return Ok(counted(if behind { self.typer.call("-", vec![count])? } else { count }));
        }
        let [key] = order else {
            return Err(error!(
                WINDOWING_ERROR,
                "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column"
            ));
        };
        let offset = if key.expr.ty.is_number() {
            offset
        } else {
            self.typer.coerce(offset, &Type::Interval, Coercion::Implicit)?
        };
        let from = if key.expr.ty.is_integer() {
            expr::cast(key.expr.clone(), &Type::Int8)
        } else {
            key.expr.clone()
        };
        self.typer.call(if behind == key.descending { "+" } else { "-" }, vec![from, offset]).map(Edge::Range)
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
                    ahead = self.typer.call("-", vec![ahead])?;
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
            _ => {
                return Err(error!(
                    UNDEFINED_FUNCTION,
                    "window function {name} with {} arguments does not exist",
                    args.len()
                ));
            }
        };
        Ok(self.window_column(name, over, over.call(function, args, None), ty))
    }

    /// The column that holds one call. Calls over the same rows in the same order share an operator.
    pub(super) fn window_column(&mut self, name: &str, over: &Over, call: WindowCall, ty: Type) -> Expr {
        let column = self.names.column(name, ty);
        let stages = &mut self.level().stages;
        for stage in stages.iter_mut() {
            if let Op::Window(window) = stage
                && (&window.partition, &window.order) == (&over.partition, &over.order)
            {
                if let Some((known, _)) = window.calls.iter().find(|(_, known)| *known == call) {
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
