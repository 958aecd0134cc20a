//! Runs a subquery in a branch, which is a [`JoinKind::Try`](crate::plan::JoinKind): not before a row passes its guard,
//! and only for such rows' values. Its error becomes that row's last column.

use arrow::datatypes::SchemaRef;
use async_stream::try_stream;
use futures::TryStreamExt;
use lg_types::{Error, Result, SqlState, shrunk};
use lg_value::{Expr, Value};

use super::{Apply, FEW_ROWS, distinct, gather, side_by_side};
use crate::batch::{self, BATCH_BYTES, BATCH_ROWS, Batch, Batches};
use crate::eval::Evaluator;
use crate::optimize::{over_cases, unnest};
use crate::plan::expr;

/// The subquery's row, and then its error.
type Answer = Vec<Value>;

impl Apply {
    pub(super) fn guarded(
        self,
        mut input: Batches,
        schema: SchemaRef,
        guard: Expr,
        eval: Evaluator,
    ) -> Batches {
        Box::pin(try_stream! {
            // Nothing reads this. If a rewrite ever made something do so, NULL would be a wrong answer.
            let skipped = self.failed(Error::new(SqlState(*b"22000"), "a subquery was read before its condition"))?;
            let is_volatile = !self.params.is_empty() && self.inner.plan.any_expr(expr::is_volatile);
            let (mut wanted, mut known) = (1, Vec::<Option<Answer>>::new());
            while let Some(batch) = gather(&mut input, wanted, &schema).await? {
                let (reached, outer) = (eval.mask(&guard, &batch)?, batch.select(&self.kept));
                let values = batch.select(&self.read).filter(&reached)?.to_rows(batch::types(&self.params))?;
                let (cases, case_of) = match is_volatile {
                    true => (values.clone(), Vec::from_iter(0..values.len())),
                    false => {
                        let (numbered, case_of) = distinct(&values);
                        (numbered.into_iter().map(|case| case[1..].to_vec()).collect(), case_of)
                    }
                };
                // One that reads nothing of the rows has one answer for all of them.
                if !self.params.is_empty() {
                    (wanted, known) = (8 * batch.rows, Vec::new());
                }
                known.resize(known.len().max(cases.len()), None);
                let mut uses = vec![0; cases.len()];
                case_of.iter().for_each(|&case| uses[case] += 1);
                let (mut case_of, mut span) = (case_of.into_iter(), cases.len());
                let (mut ready, mut bytes) = (Vec::new(), 0);
                for row in 0..=batch.rows {
                    let case = (row < batch.rows && reached.value(row)).then(|| case_of.next()).flatten();
                    let unknown = case.filter(|&case| known[case].is_none());
                    // Rows leave before each run, since one of them may be the last that is wanted.
                    let is_full = ready.len() == BATCH_ROWS || bytes > BATCH_BYTES;
                    if !ready.is_empty() && (is_full || unknown.is_some() || row == batch.rows) {
                        let right = Batch::from_rows(batch::types(&self.added), &std::mem::take(&mut ready))?;
                        bytes = 0;
                        yield side_by_side(outer.slice(row - right.rows, right.rows), right)?;
                    }
                    if let Some(first) = unknown {
                        let answers = self.answer_first(&cases[first..], &mut span).await?;
                        known[first..].iter_mut().zip(answers).for_each(|(known, answer)| *known = Some(answer));
                    }
                    let answer = case.and_then(|case| {
                        uses[case] -= 1;
                        if uses[case] == 0 && !self.params.is_empty() { known[case].take() } else { known[case].clone() }
                    });
                    ready.push(answer.unwrap_or_else(|| skipped.clone()));
                    bytes += ready.iter().last().into_iter().flatten().map(Value::bytes).sum::<usize>();
                }
            }
        })
    }

    /// Answers some of the first `cases`: `span` at once, which is halved until no failing case is among them, or else one.
    async fn answer_first(&self, cases: &[Vec<Value>], span: &mut usize) -> Result<Vec<Answer>> {
        *span = cases.len().min(*span);
        // Plain joins are the fastest, but they also compute what no case asks for.
        let mut as_joins = *span == cases.len();
        while *span >= shrunk(FEW_ROWS, 2) {
            if let Some(answers) =
                self.at_once(&cases[..*span], if as_joins { over_cases } else { unnest }).await?
            {
                let mut rows = answers.rows.to_rows(batch::types(&self.inner.columns))?;
                let own = |&case: &usize| match answers.of_case[case][..] {
                    [row] => Ok([std::mem::take(&mut rows[row as usize]), vec![Value::Null]].concat()),
                    _ => Err(not_one_row()),
                };
                return answers.case_of.iter().map(own).collect();
            }
            if !std::mem::take(&mut as_joins) {
                *span /= 2;
            }
        }
        Ok(vec![match self.statement.nested(self.for_row(&cases[0])).try_next().await {
            Ok(row) => {
                let row = row.ok_or_else(not_one_row)?.to_rows(batch::types(&self.inner.columns))?;
                [row.concat(), vec![Value::Null]].concat()
            }
            Err(error) => self.failed(error)?,
        }])
    }

    fn failed(&self, error: Error) -> Result<Answer> {
        Ok([vec![Value::Null; self.inner.columns.len()], vec![lg_value::catch(error)?]].concat())
    }
}

fn not_one_row() -> Error {
    Error::internal("a subquery in a branch did not give one row")
}
