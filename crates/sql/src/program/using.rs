//! Recognises `WITH held AS (SELECT lease_use(..))` before an update or delete of one row, whose join it can do without.

use lg_query::plan::{Join, JoinKind, Op, Plan, Rooted};
use lg_value::Expr;

use super::divide::{divide, is_link};
use super::lay::Layer;
use super::{Point, Stage};
use crate::call::Call;

pub struct Using {
    /// Those of the call.
    pub args: Vec<Expr>,
    pub write: Point,
}

impl Using {
    /// `root` without its join to the statement's only shared query, if it reads no column of that.
    pub(super) fn without_join(root: &Rooted, shared: &[Rooted]) -> Option<Rooted> {
        if !matches!(shared, [only] if only.plan.has_one_row()) {
            return None;
        }
        let mut bare = root.clone();
        let mut foot = &mut bare.plan;
        while is_link(&foot.op) {
            foot = &mut foot.inputs[0];
        }
        *foot = match (&foot.op, &foot.inputs[..]) {
            (
                Op::Join(Join { kind: JoinKind::Inner, on, .. }),
                [rows, held @ Plan { op: Op::Held(_), .. }],
            ) if on.is_empty() && held.shared_reads() == [0] => rows.clone(),
            _ => return None,
        };
        let has_result = bare.columns.iter().all(|column| bare.plan.ids().contains(&column.id));
        (has_result && bare.plan.outer_ids().is_empty() && bare.plan.shared_reads().is_empty())
            .then_some(bare)
    }

    pub(super) fn of(stages: &[Stage], mut bare: Rooted, layer: &Layer, returns: bool) -> Option<Using> {
        let [stage] = stages else { return None };
        let Point::Lease(Call::Use, args) = Point::of(&stage.body)? else { return None };
        divide(&mut bare, &mut Vec::new(), &[], &[], layer.params, &layer.common.tables)
            .ok()
            .filter(|own| own.staged.is_empty())?;
        let mut body = layer.body(bare, returns).ok()?;
        body.offer_to_owner();
        let write = Point::of(&body).filter(|point| matches!(point, Point::Change { .. }))?;
        Some(Using { args, write })
    }
}
