//! Subqueries are joined before their list is computed. A `set_config` that one of them must see becomes a step before it.

use lg_value::{Expr, Kind, Type};

use crate::Effect;
use crate::bind::Binder;
use crate::plan::{Ids, Op, Plan, expr};

impl Binder<'_> {
    /// `list` is computed, in order, over the rows of `plan`.
    pub(in crate::bind) fn configure_before_subqueries<'e>(
        &mut self,
        plan: &mut Plan,
        list: impl Iterator<Item = &'e mut Expr>,
    ) {
        let mut list = Vec::from_iter(list);
        if matches!(plan.op, Op::Apply { .. }) && list.iter().any(|item| self.configures(item)) {
            let given = expr::ids(self.level().fields.iter().map(|field| &field.expr));
            self.configure_beneath(plan, &mut list, &given);
        }
        self.name_missed_settings(plan, list.into_iter());
    }

    /// Returns whether the list has only one row.
    fn configure_beneath(&mut self, plan: &mut Plan, list: &mut [&mut Expr], given: &Ids) -> bool {
        let answers = super::adds(std::slice::from_ref(&plan.op));
        let is_affected = match &plan.op {
            Op::Apply { inner, .. } if answers.is_disjoint(given) => {
                inner.any_expr(|own| self.follows_settings(own))
                    || inner.ops().into_iter().any(|op| matches!(op, Op::Held(_)))
            }
            _ => return plan.has_one_row(),
        };
        let has_one_row = self.configure_beneath(&mut plan.inputs[0], list, given);
        let (configuring, mut earlier) = (self.count_settings(list), Vec::new());
        if !is_affected || !until_read(list.iter_mut().map(|item| &mut **item), &answers, &mut earlier) {
            return has_one_row;
        }
        earlier.retain(|part| self.follows_settings(part) || self.configures(part));
        let (moved, known) = (self.count_settings(&earlier), plan.inputs[0].ids());
        let can_move = |part: &&mut Expr| {
            self.system.effect_of(part) <= Effect::Configures && expr::ids([&**part]).is_subset(&known)
        };
        // A step runs for all rows before the next does, so each row must leave the same settings.
        let suits_all_rows = moved == configuring
            && earlier.iter().all(|part| !self.configures(part) || self.is_same_for_all_rows(part));
        if moved > 0 && earlier.iter().all(can_move) && (has_one_row || suits_all_rows) {
            let mut computed = Vec::new();
            for part in earlier {
                let column = self.names.column("configured", part.ty.clone());
                computed.push((column.clone(), std::mem::replace(part, column.expr())));
            }
            self.relation_count += 1;
            plan.inputs[0] = plan.take_input(0).compute(computed);
        }
        has_one_row
    }

    pub(in crate::bind) fn is_set_config(&self, part: &Expr) -> bool {
        matches!(part.kind, Kind::External(id) if id != expr::ONLY_ROW && self.system.effect(id) == Effect::Configures)
    }

    pub(in crate::bind) fn configures(&self, whole: &Expr) -> bool {
        whole.any(&mut |part| self.is_set_config(part))
    }

    /// Whether the rows may leave different settings behind.
    pub(in crate::bind) fn configures_by_row(&self, whole: &Expr) -> bool {
        let is_branch =
            matches!(whole.kind, Kind::And | Kind::Or | Kind::Case | Kind::Switch | Kind::Coalesce);
        match self.is_set_config(whole) || is_branch {
            true => self.configures(whole) && !self.is_same_for_all_rows(whole),
            false => whole.args.iter().any(|arg| self.configures_by_row(arg)),
        }
    }

    fn count_settings(&self, exprs: &[&mut Expr]) -> usize {
        exprs.iter().map(|own| self.calls_in(own)).sum()
    }

    fn calls_in(&self, whole: &Expr) -> usize {
        usize::from(self.is_set_config(whole))
            + whole.args.iter().map(|arg| self.calls_in(arg)).sum::<usize>()
    }

    fn is_same_for_all_rows(&self, whole: &Expr) -> bool {
        let varies = |part: &Expr| matches!(part.kind, Kind::Column(_) | Kind::External(_));
        !whole.is_volatile() && !whole.any(&mut |part| varies(part) && !self.is_set_config(part))
    }

    /// It asks the session for a fact, or may need the time zone or the order of dates.
    pub(in crate::bind) fn follows_settings(&self, whole: &Expr) -> bool {
        whole.any(&mut |part| match part.kind {
            Kind::External(id) => id != expr::ONLY_ROW && self.system.effect(id) == Effect::None,
            Kind::Cast(_) | Kind::Call(_) => part.args.iter().chain([part]).any(|own| has_dates(&own.ty)),
            _ => false,
        })
    }
}

pub(super) fn has_dates(ty: &Type) -> bool {
    has_type(ty, &[Type::Date, Type::Timestamp, Type::TimestampTz])
}

pub(super) fn has_type(ty: &Type, wanted: &[Type]) -> bool {
    match ty {
        Type::Array(item) => has_type(item, wanted),
        Type::Record(fields) => fields.iter().any(|field| has_type(field, wanted)),
        _ => wanted.contains(ty),
    }
}

/// Adds to `earlier` what is surely computed before `exprs` first read one of `answers`. Returns whether they do.
fn until_read<'e>(
    exprs: impl Iterator<Item = &'e mut Expr>,
    answers: &Ids,
    earlier: &mut Vec<&'e mut Expr>,
) -> bool {
    for whole in exprs {
        if expr::reads(whole, answers) {
            let sure = match whole.kind {
                Kind::Attempt => 0,
                Kind::And | Kind::Or | Kind::Case | Kind::Switch | Kind::Coalesce => 1,
                _ => whole.args.len(),
            };
            until_read(whole.args[..sure].iter_mut(), answers, earlier);
            return true;
        }
        earlier.push(whole);
    }
    false
}
