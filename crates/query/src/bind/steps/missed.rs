//! A `set_config` that runs out of its order with a subquery must not change a setting that the subquery uses.
//!
//! The call is given the names of those settings as further arguments, and refuses to change them. A volatile function
//! of a user's is given an array of them.

use lg_value::{Expr, Kind, Type, Value};

use super::settings::{has_dates, has_type};
use crate::bind::Binder;
use crate::bind::first::FIRST_PARAM;
use crate::plan::{Action, Held, Ids, JoinKind, OnConflict, Op, Plan, Source, expr};

/// Stands for the name of any setting.
fn any_name() -> Expr {
    expr::null(Type::Text)
}

/// Each with the columns of its answer. Later ones come first.
type Subqueries<'p> = [(Ids, &'p Plan)];

impl Binder<'_> {
    pub(in crate::bind) fn may_configure(&self, value: &Expr) -> bool {
        self.configures(value) || expr::calls_volatile_routine(value)
    }

    /// `list` is computed, in order, over the rows of `plan`.
    pub(in crate::bind) fn name_missed_settings<'e>(
        &mut self,
        plan: &Plan,
        list: impl Iterator<Item = &'e mut Expr>,
    ) {
        let list = Vec::from_iter(list);
        if list.iter().any(|item| self.may_configure(item)) {
            let given = expr::ids(self.level().fields.iter().map(|field| &field.expr));
            let subqueries = subqueries_among(plan.nodes().into_iter().map(|node| &node.op), &given);
            let mut names = self.settings_of_next_row(plan, list.iter().map(|item| &**item));
            list.into_iter().rev().for_each(|item| self.name_missed(item, &subqueries, &mut names));
        }
    }

    /// The subqueries of `RETURNING` run once all rows are written, and those of the `write` before any is.
    pub(in crate::bind) fn name_settings_across_write(
        &mut self,
        write: &mut Plan,
        outputs: &mut [(String, Expr)],
    ) {
        let has_rows = matches!(&write.op, Op::Write(own) if matches!(&own.action, Action::Insert { rows, .. } if rows.len() > 1));
        let (has_one_row, mut by_row) = (write.inputs[0].has_one_row() && !has_rows, false);
        each_written(write, &mut |own| {
            by_row |= self.configures_by_row(own) || has_rows && self.configures(own)
        });
        if by_row && !has_one_row {
            let (steps, mut names) = (self.level().steps.clone(), Vec::new());
            steps.iter().filter_map(Op::nested).for_each(|inner| self.name_settings_of(inner, &mut names));
            each_written(write, &mut |own| self.forbid(own, &names));
        }
        if outputs.iter().any(|(_, output)| self.configures(output)) {
            let names = self.settings_of_next_row(&write.inputs[0], write.op.exprs().into_iter());
            outputs.iter_mut().for_each(|(_, output)| self.forbid(output, &names));
        }
    }

    /// For a `list` whose calls will move ahead of all its subqueries, which have yet to be attached.
    pub(in crate::bind) fn name_overtaken_settings<'e>(&mut self, list: impl Iterator<Item = &'e mut Expr>) {
        let list = Vec::from_iter(list);
        if list.iter().any(|item| self.configures(item)) {
            let (steps, mut names) = (self.level().steps.clone(), Vec::new());
            let subqueries = subqueries_among(steps.iter().rev(), &Ids::default());
            list.into_iter().for_each(|item| self.name_overtaken(item, &subqueries, &mut names));
        }
    }

    /// A correlated subquery stands behind the calls of the rows before its own, wherever in `list` it is written.
    fn settings_of_next_row<'e>(&mut self, plan: &Plan, list: impl Iterator<Item = &'e Expr>) -> Vec<Expr> {
        let given = expr::ids(self.level().fields.iter().map(|field| &field.expr));
        let (read, mut names) = (expr::ids(list), Vec::new());
        let ops = plan.nodes().into_iter().map(|node| &node.op).filter(|op| is_correlated(op));
        for (answers, inner) in subqueries_among(ops, &given) {
            if !answers.is_disjoint(&read) && !plan.has_one_row() {
                self.name_settings_of(inner, &mut names);
            }
        }
        names
    }

    fn forbid(&self, part: &mut Expr, names: &[Expr]) {
        part.args.iter_mut().for_each(|arg| self.forbid(arg, names));
        if self.is_set_config(part) {
            part.args.extend_from_slice(names);
        }
    }

    /// Goes from what is computed last to what is computed first.
    fn name_missed(&self, part: &mut Expr, subqueries: &Subqueries, names: &mut Vec<Expr>) {
        if expr::as_late(part).is_some() {
            return;
        }
        let missed = match part.kind {
            _ if self.is_set_config(part) => names.clone(),
            Kind::External(expr::ROUTINE) if !names.is_empty() => {
                let names = names.iter().map(|own| expr::as_constant(own).cloned().unwrap_or_default());
                vec![Expr::constant(Value::Array(names.collect()), Type::Text.array())]
            }
            _ => Vec::new(),
        };
        part.args.iter_mut().rev().for_each(|arg| self.name_missed(arg, subqueries, names));
        part.args.extend(missed);
        self.name_settings_of_answer(part, subqueries, names);
        self.name_settings_of_first(part, names);
    }

    /// Goes the other way.
    fn name_overtaken(&self, part: &mut Expr, subqueries: &Subqueries, names: &mut Vec<Expr>) {
        part.args.iter_mut().for_each(|arg| self.name_overtaken(arg, subqueries, names));
        if self.is_set_config(part) {
            part.args.extend_from_slice(names);
        }
        self.name_settings_of_answer(part, subqueries, names);
    }

    fn name_settings_of_answer(&self, part: &Expr, subqueries: &Subqueries, names: &mut Vec<Expr>) {
        let mut read = Ids::from_iter(expr::as_column(part));
        // Later ones may read the answers of earlier ones.
        for (answers, inner) in subqueries {
            if !answers.is_disjoint(&read) {
                read.extend(inner.outer_ids());
                self.name_settings_of(inner, names);
            }
        }
    }

    fn name_settings_of_first(&self, part: &Expr, names: &mut Vec<Expr>) {
        if let Kind::Param(number @ FIRST_PARAM..) = part.kind {
            self.name_settings_of(&self.shared[self.firsts[number - FIRST_PARAM].0].plan, names);
        }
    }

    fn name_settings_of(&self, plan: &Plan, names: &mut Vec<Expr>) {
        let (mut plans, mut seen) = (vec![plan], Ids::default());
        while let Some(plan) = plans.pop() {
            let unseen = plan.shared_reads().into_iter().filter(|&index| seen.insert(index));
            plans.extend(unseen.map(|index| &self.shared[index].plan));
            let lists_all = |op: &Op| matches!(op, Op::Held(Held { source: Source::System { name, .. }, .. }) if name == "pg_settings");
            names.extend(plan.ops().into_iter().any(lists_all).then(any_name));
            plan.any_expr(|whole| {
                whole.any(&mut |part| {
                    self.name_settings_of_first(part, names);
                    let new = Vec::from_iter(
                        self.settings_of(part).into_iter().filter(|name| !names.contains(name)),
                    );
                    names.extend(new);
                    false
                })
            });
        }
    }

    /// The settings that `part` itself may use.
    fn settings_of(&self, part: &Expr) -> Vec<Expr> {
        let names: &[&str] = match (&part.kind, &part.args[..]) {
            (&Kind::External(id), [name, ..]) if self.system.tells_setting(id) => {
                return vec![if name.is_stable() { name.clone() } else { any_name() }];
            }
            (Kind::External(expr::ROUTINE | expr::STABLE_ROUTINE), _) => return vec![any_name()],
            _ if part.is_unread_literal() => &[],
            (Kind::Cast(_), [text]) if has_text(&text.ty) && has_dates(&part.ty) => {
                &["timezone", "datestyle"]
            }
            _ if uses_zone(part) => &["timezone"],
            _ => &[],
        };
        names.iter().map(|&name| Expr::constant(Value::Text(name.into()), Type::Text)).collect()
    }
}

/// The guard of its branch does not count.
fn is_correlated(op: &Op) -> bool {
    let Op::Apply { kind, inner } = op else { return false };
    let mut unguarded = Plan::clone(inner);
    if let JoinKind::Try(_) = kind {
        unguarded.inputs[0] = Plan::unit();
    }
    !unguarded.outer_ids().is_empty()
}

fn each_written(write: &mut Plan, visit: &mut impl FnMut(&mut Expr)) {
    write.each_expr(visit);
    if let Op::Write(write) = &mut write.op
        && let Action::Insert { on_conflict: Some(OnConflict { update: Some(update), .. }), .. } =
            &mut write.action
    {
        update.set.iter_mut().for_each(|(_, value)| visit(value));
    }
}

/// Without those whose answers are `given` by `FROM`.
fn subqueries_among<'p>(ops: impl Iterator<Item = &'p Op>, given: &Ids) -> Vec<(Ids, &'p Plan)> {
    let subquery = |op: &'p Op| match op {
        Op::Apply { inner, .. } => Some((super::adds(std::slice::from_ref(op)), &**inner)),
        _ => None,
    };
    ops.filter_map(subquery).filter(|(answers, _)| answers.is_disjoint(given)).collect()
}

fn has_text(ty: &Type) -> bool {
    ty.element().unwrap_or(ty).is_string()
}

fn uses_zone(part: &Expr) -> bool {
    let has_zone = |own: &Expr| has_type(&own.ty, &[Type::TimestampTz]);
    let is_hours = |own: &Expr| matches!(expr::as_constant(own), Some(Value::Interval(span)) if span.months == 0 && span.days == 0);
    match (&part.kind, &part.args[..]) {
        (Kind::Cast(_), [operand]) => has_zone(operand) != has_zone(part),
        (Kind::Call(function), args) => match function.name() {
            "current_date" | "localtime" | "localtimestamp" => true,
            "timezone" | "isfinite" | "date_bin" | "greatest" | "least" => false,
            "+" | "-" => has_zone(part) && !args.iter().any(is_hours),
            // Of one argument, that is seconds since 1970.
            _ => args.iter().any(has_zone) || has_zone(part) && args.len() > 1,
        },
        _ => false,
    }
}
