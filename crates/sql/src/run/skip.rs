//! `SKIP LOCKED` under a limit. Tried one by one, each row that another worker holds would cost a round trip.

use lg_syntax::ast::IfTaken;
use lg_txn::Candidates;
use lg_types::Result;
use lg_value::{Expr, Kind};

use super::{ALL, Execution, Values};
use crate::driver::Executor;
use crate::program::{Body, Pipeline, Program, Source, Stage, StageResult, Step, Target};

/// A request names this many more candidates than are wanted.
pub(super) const SPARE_CANDIDATES: usize = 63;

impl Program {
    /// Whether its one stage claims rows with `SKIP LOCKED`, and its body reads only those, by their keys. They are held
    /// by then, so the two need no snapshot to agree.
    pub(super) fn writes_its_claim(&self) -> bool {
        let [Stage { body: Body::Select(claim), result: StageResult::Param { number, .. } }] =
            &self.stages[..]
        else {
            return false;
        };
        let (Some((claimed, lock)), Some((written, _))) =
            (claim.locked_lookup(), self.body.source().locked_lookup())
        else {
            return false;
        };
        let column = claim.steps.iter().try_rfold(0, |column, step| match step {
            Step::Project(all) if let Kind::Column(source) = all.get(column)?.kind => Some(source),
            Step::Project(_) => None,
            _ => Some(column),
        });
        let is_claimed = |value: &Expr| value.kind == Kind::Param(*number);
        lock.if_taken == IfTaken::Skip
            && lock.mode.keeps_row()
            && claimed.stored.table.id == written.stored.table.id
            && column.as_slice() == claimed.stored.table.key
            && !self.body.source().needs_snapshot()
            && written.access.exprs().all(is_claimed)
    }
}

impl Executor<'_> {
    /// The table whose rows go straight from the source to a lock that skips, if `wanted` of them will do.
    pub(super) fn skipping_target<'a>(
        &self,
        pipeline: &'a Pipeline,
        execution: &Execution,
        wanted: usize,
    ) -> Option<&'a Target> {
        let Some(Step::Lock(lock)) = pipeline.steps.first() else { return None };
        let [target] = &lock.targets[..] else { return None };
        // A cursor's rows were read long ago, so a change since then does not show that they were held meanwhile.
        let is_brief = execution.arguments.wanted.is_none() && (1..ALL).contains(&wanted);
        (target.lock.if_taken == IfTaken::Skip && is_brief && self.session.txn.is_ordinary())
            .then_some(target)
    }

    /// Leases the first `wanted` of `candidates` that are free, or fewer, and takes out all that it came to.
    pub(super) async fn lease_first(
        &mut self,
        pipeline: &Pipeline,
        Target { stored, lock, start, watched }: &Target,
        candidates: &mut Vec<Values>,
        wanted: usize,
    ) -> Result<Vec<Values>> {
        let mut columns = watched.clone();
        if let Source::Lookup(lookup) = &pipeline.source {
            // Its entry may be one that an acknowledged write has removed.
            columns.extend(lookup.access.index.iter().flat_map(|index| &index.columns_read));
        }
        columns.sort_unstable();
        columns.dedup();
        columns.retain(|column| !stored.table.key.contains(column));
        let read = |row: &Values| {
            let values = columns.iter().map(|column| row[start + column].clone()).collect();
            (stored.layout.key_of(&row[*start..]), values)
        };
        let rows: Vec<_> = candidates.iter().map(read).collect();
        let asked = Candidates { table: stored.storage(), columns: &columns, rows: &rows };
        let taken = self.session.txn.lock_first(asked, lock.mode, wanted).await?;
        Ok(candidates
            .drain(..taken.len())
            .zip(taken)
            .filter_map(|(row, is_taken)| is_taken.then_some(row))
            .collect())
    }
}
