//! Does once what an expression would do alike for each of many rows.

use std::borrow::Borrow;
use std::convert::Infallible;
use std::ops::Deref;
use std::sync::Arc;

use crate::{Comparison, Context, Expr, Inputs, Kind, Type, Value, function};

/// With fewer rows, or fewer items in a list, preparing takes longer than it saves.
const FEW: usize = 16;

/// An expression that gives the same values and errors as the one that it was made of.
pub struct Settled<'a> {
    written: &'a Expr,
    prepared: Option<Arc<Prepared>>,
}

struct Prepared {
    /// What it was made of, with the parameters' values in place.
    bound: Expr,
    expr: Expr,
}

impl Deref for Settled<'_> {
    type Target = Expr;

    fn deref(&self) -> &Expr {
        self.prepared.as_ref().map_or(self.written, |prepared| &prepared.expr)
    }
}

impl Borrow<Expr> for Settled<'_> {
    fn borrow(&self) -> &Expr {
        self
    }
}

impl Expr {
    /// For this many rows: the parts that read none are computed, and long lists are sorted for a binary search.
    pub fn settled(&self, rows: usize, params: &[Value]) -> Settled<'_> {
        let gains = |part: &Expr| part.is_computable() || part.membership().is_some();
        let prepared = (rows > FEW && self.any(&mut { gains })).then(|| {
            let mut bytes = 0;
            self.any(&mut |part| {
                bytes += part.given(params).and_then(Value::as_str).map_or(0, str::len);
                false
            });
            let is_own = |known: &Prepared| self.is_bound_as(&known.bound, params);
            let Ok(prepared) =
                lg_memory::memoized(bytes, is_own, || Ok::<_, Infallible>(self.prepare(params)));
            prepared
        });
        Settled { written: self, prepared }
    }

    fn prepare(&self, params: &[Value]) -> Prepared {
        let mut bound = self.clone();
        bound.rewrite(&mut |part| {
            if let (Kind::Param(_), Some(value)) = (&part.kind, part.given(params)) {
                part.kind = Kind::Const(value.clone());
            }
        });
        let mut expr = bound.clone();
        expr.rewrite(&mut |part| {
            // One that fails is left to fail if it is reached.
            if part.args.iter().all(|arg| matches!(arg.kind, Kind::Const(_)))
                && part.is_computable()
                && let Ok(value) = part.eval(&Inputs { row: &[], params, context: &Context::default() })
            {
                *part = Expr::constant(value, part.ty.clone());
            }
            part.sort_list();
        });
        Prepared { bound, expr }
    }

    fn is_bound_as(&self, bound: &Expr, params: &[Value]) -> bool {
        self.ty == bound.ty
            && self.args.len() == bound.args.len()
            && self.given(params).map_or_else(|| self.kind == bound.kind, |own| Some(own) == bound.given(&[]))
            && self.args.iter().zip(&bound.args).all(|(own, bound)| own.is_bound_as(bound, params))
    }

    /// It is a step on constants and parameters that no setting can change.
    fn is_computable(&self) -> bool {
        let is_given = |arg: &Expr| matches!(arg.kind, Kind::Const(_) | Kind::Param(_));
        !self.args.is_empty()
            && self.args.iter().all(is_given)
            && self.is_immutable()
            && !self.any(&mut |part| part.ty.has_mutable_text())
    }

    /// True for `IN` a given list, and false for `NOT IN` one.
    fn membership(&self) -> Option<bool> {
        let (Kind::Quantified { op: Comparison::Eq, any: wanted @ true }
        | Kind::Quantified { op: Comparison::Ne, any: wanted @ false }) = self.kind
        else {
            return None;
        };
        matches!(self.args[1].kind, Kind::Const(_) | Kind::Param(_)).then_some(wanted)
    }

    fn sort_list(&mut self) {
        if let Some(wanted) = self.membership()
            && let Kind::Const(Value::Array(items)) = &mut self.args[1].kind
            && items.len() > FEW
        {
            items.sort_unstable_by(Value::compare);
            let search = function::resolve("among_sorted", &[&Type::Text, &Type::Text.array()]);
            self.kind = Kind::Call(search.expect("it takes any array").function);
            if !wanted {
                let found = std::mem::replace(self, Expr::new(Kind::Not, Type::Bool, Vec::new()));
                self.args.push(found);
            }
        }
    }
}
