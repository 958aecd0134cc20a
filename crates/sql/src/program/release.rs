//! Recognises a one-row write that returns `lease_release()`, so that its owner can do both in one record.

use lg_value::{Expr, Kind, Type, Value};

use super::{Body, Point, Program};
use crate::call::Call;

impl Program {
    /// Whether a release among its calls must wait for its rows to be saved.
    pub fn writes_rows(&self) -> bool {
        self.stages.iter().map(|stage| &stage.body).chain([&self.body]).any(|body| body.writing().is_some())
    }
}

/// The write, with the call's answer in its place. It holds only if the call names the row's own lease.
pub struct Releasing {
    pub point: Point,
    /// Without one, the call releases all of the connection's leases.
    pub token: Option<Expr>,
}

impl Releasing {
    pub(super) fn of(body: &Body) -> Option<Releasing> {
        let Body::Modify(modify) = body else { return None };
        let mut returning = modify.writing.returning.clone()?;
        let releases = |expr: &&mut Expr| matches!(expr.kind, Kind::External(id) if Call::numbered(id) == Ok(Call::Release));
        let call = returning.iter_mut().find(releases)?;
        let (token, answer) = match &call.args[..] {
            [] => (None, Expr::constant(Value::Int(1), Type::Int8)),
            [token] if token.is_stable() => {
                (Some(token.clone()), Expr::constant(Value::Bool(true), Type::Bool))
            }
            _ => return None,
        };
        *call = answer;
        let plan = modify.writing.plan_at_owner(modify.action_at_owner()?, returning)?;
        let (lookup, plan) = (
            modify.source.locked_lookup()?.0.clone(),
            lg_value::ChangePlan { releases: true, ..plan }.into(),
        );
        Some(Releasing {
            point: Point::Change { lookup, plan, command: modify.command(), returns: true },
            token,
        })
    }
}
