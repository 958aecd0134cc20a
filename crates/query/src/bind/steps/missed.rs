//! A `set_config` that stays behind a subquery of its list must not change a setting that the subquery has used.
//!
//! The call is given the names of those settings as further arguments, and refuses to change them.

use lg_value::{Expr, Kind, Type, Value};

use super::settings::{has_dates, has_type};
use crate::bind::Binder;
use crate::bind::first::FIRST_PARAM;
use crate::plan::{Held, Ids, Op, Plan, Source, expr};

/// Stands for the name of any setting.
fn any_name() -> Expr {
    expr::null(Type::Text)
}

impl Binder<'_> {
    /// `list` is computed, in order, over the rows of `plan`.
    pub(in crate::bind) fn name_missed_settings<'e>(
        &mut self,
        plan: &Plan,
        list: impl Iterator<Item = &'e mut Expr>,
    ) {
        let list = Vec::from_iter(list);
        if list.iter().any(|item| self.configures(item)) {
            let given = expr::ids(self.level().fields.iter().map(|field| &field.expr));
            let mut subqueries = Vec::new();
            for op in plan.nodes().into_iter().map(|node| &node.op) {
                let answers = super::adds(std::slice::from_ref(op));
                if let (Op::Apply { inner, .. }, true) = (op, answers.is_disjoint(&given)) {
                    subqueries.push((answers, &**inner));
                }
            }
            let mut names = Vec::new();
            list.into_iter().rev().for_each(|item| self.name_missed(item, &subqueries, &mut names));
        }
    }

    /// Goes from what is computed last to what is computed first.
    fn name_missed(&self, part: &mut Expr, subqueries: &[(Ids, &Plan)], names: &mut Vec<Expr>) {
        let missed = if self.is_set_config(part) { names.clone() } else { Vec::new() };
        part.args.iter_mut().rev().for_each(|arg| self.name_missed(arg, subqueries, names));
        part.args.extend(missed);
        let mut read = Ids::from_iter(expr::as_column(part));
        // Later ones come first, and may read the answers of earlier ones.
        for (answers, inner) in subqueries {
            if !answers.is_disjoint(&read) {
                read.extend(inner.outer_ids());
                self.name_settings_of(inner, names);
            }
        }
        self.name_settings_of_first(part, names);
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
