//! Dates and times in quotes. A statement reads them once, when it is prepared, by the settings and clock of that moment.

use lg_types::Result;
use lg_value::{Context, DateOrder, Expr, Inputs, Value, Zone};

use super::Bound;
use crate::plan::{Action, OnConflict, Op};

/// The literals that another session or moment might have read otherwise, and the values that they got.
pub struct Literals {
    pub context: Context,
    values: Vec<(Expr, Value)>,
}

impl Literals {
    pub fn are_the_same_in(&self, context: &Context) -> bool {
        self.values.iter().all(|(literal, value)| read(literal, context).as_ref() == Ok(value))
    }
}

fn read(literal: &Expr, context: &Context) -> Result<Value> {
    literal.eval(&Inputs { row: &[], params: &[], context })
}

/// Whether this is such a literal, and some zone, order of dates or moment gives it another value than others do.
pub(super) fn depends_on_reader(part: &Expr) -> bool {
    const TWO_DAYS: i64 = 48 * 3_600_000_000 + 1;
    let plain = Context::default();
    let others = [Context { now: TWO_DAYS, ..plain }, Context { zone: Zone::Fixed(3600), ..plain }];
    let mut others = others.into_iter().chain(DateOrder::ALL.map(|order| Context { order, ..plain }));
    part.is_unread_literal() && others.any(|other| read(part, &other) != read(part, &plain))
}

impl Bound {
    /// Makes constants of them. It asks for the `context` only if there are any.
    pub fn read_literals(&mut self, mut context: impl FnMut() -> Context) -> Result<Option<Literals>> {
        let (mut found, mut failure) = (None, None);
        let mut fix = |part: &mut Expr| {
            if !part.is_unread_literal() || failure.is_some() {
                return;
            }
            let found = found.get_or_insert_with(|| Literals { context: context(), values: Vec::new() });
            match read(part, &found.context) {
                Ok(value) => {
                    let constant = Expr::constant(value.clone(), part.ty.clone());
                    found.values.push((std::mem::replace(part, constant), value));
                }
                Err(error) => failure = Some(error),
            }
        };
        // These must be valid even if their part of the statement was dropped.
        self.doubtful.drain(..).for_each(|mut literal| fix(&mut literal));
        for rooted in self.shared.iter_mut().chain([&mut self.root]) {
            rooted.plan.each_expr(&mut |expr| expr.rewrite(&mut fix));
            rooted.plan.each_op(&mut |op| {
                if let Op::Write(write) = op
                    && let Action::Insert {
                        on_conflict: Some(OnConflict { update: Some(update), .. }), ..
                    } = &mut write.action
                {
                    let values = update.set.iter_mut().map(|(_, value)| value);
                    values.chain(&mut update.filter).for_each(|expr| expr.rewrite(&mut fix));
                }
            });
        }
        failure.map_or(Ok(found), Err)
    }
}
