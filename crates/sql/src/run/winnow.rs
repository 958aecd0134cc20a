//! Drops many rows at once that a lock or an advisory lock under a limit would turn down with a round trip each.

use lg_query::plan::expr;
use lg_types::{Result, shrunk};

use super::lookup::find;
use super::{Execution, Values, count_calls};
use crate::driver::Executor;
use crate::program::{Lock, Pipeline, Recheck, Source, Step, Target};

/// So many batches in a row must lose a row first. Looking ahead costs as much as two more tries.
pub(super) fn patience() -> usize {
    shrunk(2, 1)
}

/// What the first steps of a pipeline ask owners about each row.
pub(super) enum Trial<'a> {
    Lock(&'a Lock),
    /// Only the rows pass for which this call is true.
    Call(&'a lg_value::Expr),
}

impl Pipeline {
    pub(super) fn trial(&self) -> Option<Trial<'_>> {
        let is_local = |step: &Recheck| matches!(step, Recheck::Test(_) | Recheck::Set(_));
        match (&self.source, &self.steps[self.lead()..]) {
            // Its rows may make calls of their own.
            (Source::Values(_), _) => None,
            (_, [Step::Lock(lock), ..]) => {
                let [target] = &lock.targets[..] else { return None };
                (target.lock.mode.keeps_row() && !lock.is_volatile && lock.recheck.iter().all(is_local))
                    .then_some(Trial::Lock(lock))
            }
            (_, [Step::Project(exprs), Step::Filter(test), ..]) if count_calls(exprs) == 1 => {
                exprs.get(expr::as_column(test)?).filter(|call| !call.is_volatile()).map(Trial::Call)
            }
            _ => None,
        }
    }
}

impl Executor<'_> {
    /// How many of the first `rows` would fail now. One that is in doubt ends the count, and meets the step itself.
    pub(super) async fn winnow(
        &mut self,
        trial: &Trial<'_>,
        rows: &[Values],
        execution: &Execution,
    ) -> Result<usize> {
        match *trial {
            Trial::Lock(lock) if self.session.txn.is_ordinary() => {
                self.count_outdated(lock, rows, execution).await
            }
            Trial::Lock(_) => Ok(0),
            Trial::Call(call) => self.count_locked(call, rows, &execution.arguments).await,
        }
    }

    /// Others have deleted those rows since they were found, or changed them so that they fail the recheck.
    async fn count_outdated(&mut self, lock: &Lock, rows: &[Values], execution: &Execution) -> Result<usize> {
        let Target { stored, start, .. } = &lock.targets[0];
        let keys = Vec::from_iter(rows.iter().map(|row| stored.layout.key_of(&row[*start..])));
        let snapshot = execution.seen.as_ref().map(|seen| seen.snapshot.at());
        let since = snapshot.map_or(execution.began, |at| at.min(execution.began));
        let Some(latest) =
            self.session.txn.latest_unless_moved(stored.storage(), keys.clone(), since).await?
        else {
            return Ok(0);
        };
        self.session.venue.heavy_if_page(&latest).await;
        for (count, (found, key)) in rows.iter().zip(&keys).enumerate() {
            if self.session.txn.has_written(stored.table.id, key) {
                return Ok(count);
            } else if let Some(latest) = find(&latest, key) {
                let (mut row, mut latest) = (found.clone(), stored.layout.decode(latest)?);
                row[*start..][..latest.len()].swap_with_slice(&mut latest);
                if !matches!(self.recheck(&lock.recheck, found, &mut row, execution, None).await, Ok(false)) {
                    return Ok(count);
                }
            }
        }
        Ok(rows.len())
    }
}
