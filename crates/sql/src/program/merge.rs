//! Lays out a `MERGE`.

use lg_query::plan::{Column, MergeStep, Op, Plan, RowLock, expr};
use lg_types::{Error, Result};
use lg_value::{Expr, Value};

use super::lay::{Laid, Layer, whole_row, with_read};
use super::{Stored, Target};

/// What a `MERGE` adds to a [`Modify`](super::Modify). Its source leases nothing.
pub struct Merge {
    pub target: Target,
    /// Where each row has the place of its step.
    choice: usize,
    pub steps: Vec<MergeStep>,
    /// A volatile function has a say in those, so they may differ even if no watched column does.
    pub is_volatile: bool,
}

impl Merge {
    pub fn step_for(&self, row: &[Value]) -> &MergeStep {
        &self.steps[self.place_for(row)]
    }

    pub fn place_for(&self, row: &[Value]) -> usize {
        row[self.choice].as_int().expect("rows without a step are filtered out") as usize
    }
}

impl Layer<'_> {
    /// Its rows start with a row of the table, of which only the key and what the statement reads are filled.
    pub(super) fn merge(
        &self,
        input: Plan,
        (stored, columns, lock): (Stored, &[(Column, usize)], RowLock),
        (choice, mut steps): (Expr, Vec<MergeStep>),
        returning: &[Expr],
    ) -> Result<(Laid, Merge)> {
        let whole = whole_row(&stored.table, columns);
        // These have decided which rows there are, and their steps. The others come with the lease.
        let decisive = expr::ids(self.uncut(&input).ops().into_iter().flat_map(Op::exprs));
        let watched = Vec::from_iter((0..whole.len()).filter(|&at| decisive.contains(&whole[at].id)));
        let is_volatile = input.any_expr(|own| expr::any_call(own, &[expr::ROUTINE]));
        let values = steps.iter().flat_map(|step| step.set.iter().flatten()).map(|(_, value)| value);
        let mut others = with_read(&[], values.chain(returning).chain([&choice]));
        others.retain(|other| whole.iter().all(|own| own.id != other.id));
        let known = stored.table.key.iter().chain(&watched).map(|&at| whole[at].clone());
        let needed = with_read(&Vec::from_iter(known.chain(others.clone())), []);
        let laid = self.lay(input, &needed)?.widen([whole, others].concat(), &needed)?;
        for (_, value) in steps.iter_mut().flat_map(|step| step.set.iter_mut().flatten()) {
            *value = expr::positioned(value, &laid.row)?;
        }
        let choice = expr::as_column(&expr::positioned(&choice, &laid.row)?)
            .ok_or_else(|| Error::internal("a choice is no column"))?;
        Ok((
            laid,
            Merge {
                target: Target { stored, lock, start: 0, watched, new_keys: Vec::new() },
                choice,
                steps,
                is_volatile,
            },
        ))
    }
}
