//! The triggers of one write, bound.

use std::sync::Arc;

use lg_catalog::{Event, Table, Trigger};
use lg_value::{Expr, Kind, Type};

use super::expr;

#[derive(Debug)]
pub struct Triggers {
    pub table: Arc<Table>,
    /// That of `OLD` and `NEW`.
    pub row_type: Type,
    /// All that the write may cause, in the order of their `BEFORE STATEMENT` triggers.
    pub events: Vec<Event>,
    /// In the order of their names. There is at least one.
    pub all: Vec<BoundTrigger>,
    /// As [`Expr::may_be_slow`], for their conditions and assignments together.
    pub may_be_slow: bool,
}

/// Its expressions are over the positions of the old row, followed by those of the new one.
#[derive(Debug)]
pub struct BoundTrigger {
    pub trigger: Trigger,
    pub event: Event,
    pub condition: Option<Expr>,
    /// In turn, if its function only sets columns of the new row. Then that need not be called.
    pub assignments: Option<Vec<(usize, Expr)>>,
}

impl BoundTrigger {
    /// Whether other statements may run for it while its write does.
    fn interrupts(&self) -> bool {
        self.trigger.rule.is_before && self.assignments.is_none()
            || self.condition.as_ref().is_some_and(expr::calls_routine)
    }
}

impl Triggers {
    pub fn may_change_rows(&self) -> bool {
        self.all.iter().any(|own| own.trigger.rule.is_before && own.trigger.rule.is_for_rows)
    }

    pub fn interrupt(&self) -> bool {
        self.all.iter().any(BoundTrigger::interrupts)
    }

    /// Whether each row must be written before the next one's triggers fire, which may read it.
    pub fn go_by_rows(&self) -> bool {
        self.all.iter().any(|own| own.trigger.rule.is_for_rows && own.interrupts())
    }

    /// A list for `UPDATE` that does all that `set` and these triggers would. Both are over the old row.
    pub fn folded_into(&self, set: &[(usize, Expr)]) -> Option<Vec<(usize, Expr)>> {
        let (mut set, columns) = (set.to_vec(), &self.table.columns);
        let value_in = |set: &[(usize, Expr)], at: usize| match set.iter().find(|own| own.0 == at) {
            Some((_, value)) => value.clone(),
            None => Expr::column(at, columns[at].ty.clone()),
        };
        // `None` if that would compute a volatile value twice.
        let over_old_row = |set: &[(usize, Expr)], value: &Expr| {
            let (mut value, new) =
                (value.clone(), |at: usize| Some(value_in(set, at.checked_sub(columns.len())?)));
            let is_safe = !expr::ids([&value]).into_iter().filter_map(new).any(|own| expr::is_volatile(&own));
            expr::substitute(&mut value, new);
            (is_safe && expr::is_of_safe_size(&value)).then_some(value)
        };
        for BoundTrigger { condition, assignments, .. } in &self.all {
            let condition = match condition {
                Some(own) => Some(over_old_row(&set, own).filter(|own| !expr::is_volatile(own))?),
                None => None,
            };
            for (at, value) in assignments.as_ref()? {
                let (mut value, replaced) = (over_old_row(&set, value)?, value_in(&set, *at));
                if expr::needs_gateway(&replaced) {
                    return None;
                } else if expr::may_fail(&replaced) {
                    value = expr::after(vec![replaced.clone()], value);
                }
                if let Some(condition) = &condition {
                    value = Expr::new(Kind::Case, value.ty.clone(), vec![condition.clone(), value, replaced]);
                }
                expr::is_of_safe_size(&value).then_some(())?;
                set.retain(|own| own.0 != *at);
                set.push((*at, value));
            }
        }
        Some(set)
    }
}
