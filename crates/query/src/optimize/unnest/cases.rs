//! Cases that give a part of a subquery the same values share its answer.

use std::sync::Arc;

use lg_types::HashMap;
use lg_value::{Comparison, Expr, RowWriter, Type, Value};

use super::{Unnester, ids_of};
use crate::batch::{self, Batch};
use crate::held::HeldRows;
use crate::plan::{Column, Ids, JoinKind, Names, Op, Plan, SortKey, Source, expr};

/// A part of a subquery, which reads fewer cases than the whole.
pub(super) struct Narrowed {
    plan: Plan,
    columns: Vec<Column>,
    cases: Batch,
    /// For each case of the whole.
    numbers: Batch,
}

impl Unnester<'_> {
    /// `None` unless that at least halves the cases.
    pub(super) fn narrowed(&mut self, plan: &Plan, case: &[Column]) -> Option<Narrowed> {
        let (mut plan, mut used, ids) = (plan.clone(), Vec::new(), ids_of(case));
        plan.each_expr(&mut |whole| take_outer_parts(whole, &ids, &mut used, self.names));
        if case[1..].iter().all(|column| used.iter().any(|(_, own)| *own == column.expr())) {
            return None;
        }
        let (mut columns, exprs): (Vec<_>, Vec<_>) = used.into_iter().unzip();
        // What fails for some case is left where it stands, since no row may reach it.
        let values = self.eval.project(&expr::all_positioned(&exprs, case).ok()?, &self.cases).ok()?;
        let (cases, numbers) = distinct(&values.to_rows(batch::types(&columns)).ok()?);
        (2 * cases.len() <= numbers.len()).then_some(())?;
        columns.insert(0, self.names.column("case", Type::Int4));
        let numbers = Vec::from_iter(numbers.into_iter().map(|number| vec![Value::Int(number as i64)]));
        Some(Narrowed {
            cases: Batch::from_rows(batch::types(&columns), &cases).ok()?,
            numbers: Batch::from_rows([&Type::Int4], &numbers).ok()?,
            plan,
            columns,
        })
    }

    /// Answers the fewer cases, and gives each of its own their rows, in their order.
    pub(super) fn share(&mut self, narrowed: Narrowed, case: &[Column]) -> Option<Plan> {
        let Narrowed { plan, columns, cases, numbers } = narrowed;
        let mut answers = Unnester { cases, names: self.names, eval: self.eval }.lower(plan, &columns)?;
        let mut order = None;
        if let Op::Sort { mut keys, .. } = answers.op {
            keys[0] = SortKey::ascending(case[0].expr());
            (order, answers) = (Some(Op::Sort { keys, keep: None }), answers.inputs.remove(0));
        }
        let number = self.names.column("case", Type::Int4);
        let same = expr::compare(Comparison::Eq, number.expr(), columns[0].expr());
        let numbered = Batch { columns: [self.cases.columns.clone(), numbers.columns].concat(), ..numbers };
        let joined = table(numbered, &[case, &[number]].concat()).join(JoinKind::Inner, answers, vec![same]);
        Some(order.into_iter().fold(joined, Plan::then))
    }
}

pub(super) fn table(cases: Batch, columns: &[Column]) -> Plan {
    let mut table = Plan::held(Source::Cases, columns);
    if let Op::Held(held) = &mut table.op {
        held.batches = Some(Arc::new(HeldRows::Memory(vec![cases])));
    }
    table
}

/// Makes a column of each largest part that reads only `outer`.
fn take_outer_parts(whole: &mut Expr, outer: &Ids, taken: &mut Vec<(Column, Expr)>, names: &mut Names) {
    if !expr::reads(whole, outer) {
        return;
    } else if !expr::ids([&*whole]).is_subset(outer) || !whole.args.is_empty() && whole.may_be_slow() {
        return whole.args.iter_mut().for_each(|arg| take_outer_parts(arg, outer, taken, names));
    }
    let place = taken.iter().position(|(_, known)| known == whole).unwrap_or_else(|| {
        taken.push((names.column("case", whole.ty.clone()), whole.clone()));
        taken.len() - 1
    });
    *whole = taken[place].0.expr();
}

/// The rows that differ, even if only as `1.0` and `1.00` do, each after its number. Then each row's number.
pub fn distinct(rows: &[Vec<Value>]) -> (Vec<Vec<Value>>, Vec<usize>) {
    let (mut cases, mut numbers) = (Vec::new(), HashMap::default());
    let number = |row: &Vec<Value>| {
        let mut writer = RowWriter::default();
        row.iter().for_each(|value| writer.push(value));
        *numbers.entry(writer.into_row().0).or_insert_with(|| {
            cases.push([&[Value::Int(cases.len() as i64)], &row[..]].concat());
            cases.len() - 1
        })
    };
    let case_of = rows.iter().map(number).collect();
    (cases, case_of)
}
