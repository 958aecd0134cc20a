//! `SKIP LOCKED` under a limit. Tried one by one, each row that another worker holds would cost a round trip.

use lg_query::plan::{self, Column, Join, JoinKind, Op, Plan, RowLock, expr};
use lg_syntax::ast::IfTaken;
use lg_txn::Candidates;
use lg_types::Result;
use lg_value::{Expr, Kind};

use super::{ALL, Values, winnow};
use crate::driver::Executor;
use crate::program::{Body, Closed, Lookup, Pipeline, Source, Stage, StageResult, Step, Target};

/// Rows of a source that have been read ahead, and have passed only its pipeline's lead.
#[derive(Default)]
pub(super) struct Ahead {
    pub rows: Vec<Values>,
    /// How many rounds in a row have passed over rows that others hold.
    refusals: usize,
}

/// A request names this many more candidates than are wanted.
pub(super) const SPARE_CANDIDATES: usize = 63;

impl Closed<'_> {
    /// Whether its one stage claims rows with `SKIP LOCKED`, and its body reads only those, by their keys. They are held
    /// by then, so the two need no snapshot to agree.
    pub(super) fn writes_its_claim(&self) -> bool {
        let [Stage { body: Body::Select(claim), result, .. }] = &self.stages[..] else { return false };
        let skips = |(_, lock): &(_, RowLock)| lock.if_taken == IfTaken::Skip && lock.mode.keeps_row();
        let Some((claimed, _)) = claim.locked_lookup().filter(skips) else { return false };
        let (table, body) = (&claimed.stored.table, self.body.source());
        let is_key = |column: Option<usize>| column.is_some_and(|column| table.key == [column]);
        let gives_key = |position| is_key(claim.source_of(position));
        match (*result, &body.source) {
            (StageResult::Param { number, .. }, Source::Lookup(Lookup { stored, access, .. })) => {
                stored.table.id == table.id
                    && gives_key(0)
                    && !body.needs_snapshot()
                    && access.exprs().all(|value| value.kind == Kind::Param(number))
            }
            (StageResult::Shared(index), Source::Query(part)) => {
                let pairs = equated_in_join(&part.root.plan, index).unwrap_or_default();
                part.common.tables.iter().all(|own| own.id == table.id)
                    && pairs.into_iter().any(|[stored, given]| is_key(Some(stored)) && gives_key(given))
            }
            _ => false,
        }
    }
}

impl Pipeline {
    /// The source's column that it passes on in this `position`.
    fn source_of(&self, position: usize) -> Option<usize> {
        self.steps.iter().try_rfold(position, |position, step| match step {
            Step::Project(all) => expr::as_column(all.get(position)?),
            _ => Some(position),
        })
    }
}

/// If `plan` only joins a table to the shared rows of this `index`: the positions in each that must be equal.
fn equated_in_join(plan: &Plan, index: usize) -> Option<Vec<[usize; 2]>> {
    let (mut scan, mut held, mut conditions) = (None, None, Vec::new());
    for op in plan.ops() {
        match op {
            Op::Scan(own) if scan.is_none() => scan = Some(&own.columns),
            Op::Held(own) if held.is_none() && own.source == plan::Source::Shared(index) => {
                held = Some(&own.columns)
            }
            Op::Join(Join { kind: JoinKind::Inner, on: own, .. }) | Op::Filter(own) => conditions.extend(own),
            Op::Compute(_) => {}
            _ => return None,
        }
    }
    let (scan, held) = (scan?, held?);
    let [left, right] = [scan, held].map(|columns| columns.iter().map(|(column, _)| column.id).collect());
    let position = |columns: &[(Column, usize)], value| {
        columns
            .iter()
            .find_map(|(column, position)| (expr::as_column(value)? == column.id).then_some(*position))
    };
    let pair = |condition| {
        let [stored, given] = expr::equated(condition, &left, &right)?;
        Some([position(scan, stored)?, position(held, given)?])
    };
    Some(conditions.into_iter().flat_map(Expr::conjuncts).filter_map(pair).collect())
}

impl Executor<'_> {
    /// The table whose rows go straight from the source to a lock that skips, if `wanted` of them will do.
    pub(super) fn skipping_target<'a>(&self, pipeline: &'a Pipeline, wanted: usize) -> Option<&'a Target> {
        let Some(Step::Lock(lock)) = pipeline.steps.get(pipeline.lead()) else { return None };
        let [target] = &lock.targets[..] else { return None };
        let skips_writers = target.lock.if_taken == IfTaken::Skip && target.lock.mode.keeps_row();
        (skips_writers && (1..ALL).contains(&wanted) && self.session.txn.is_ordinary()).then_some(target)
    }

    /// Leases the first `wanted` of `candidates` that are free, or fewer, and takes out all that it came to. If they
    /// `are_fresh`, a change since they were read shows that they were held meanwhile. A cursor's were read long ago.
    pub(super) async fn lease_first(
        &mut self,
        pipeline: &Pipeline,
        Target { stored, lock, start, watched, .. }: &Target,
        Ahead { rows: candidates, refusals }: &mut Ahead,
        wanted: usize,
        are_fresh: bool,
    ) -> Result<Vec<Values>> {
        let mut columns = watched.clone();
        if let Source::Lookup(lookup) = &pipeline.source {
            // Its entry may be one that an acknowledged write has removed.
            columns.extend(lookup.access.index.iter().flat_map(|index| &index.columns_read));
        }
        columns.sort_unstable();
        columns.dedup();
        columns.retain(|column| are_fresh && !stored.table.key.contains(column));
        let read = |row: &Values| {
            let values = columns.iter().map(|column| row[start + column].clone()).collect();
            (stored.layout.key_of(&row[*start..]), values)
        };
        let rows: Vec<_> = candidates.iter().map(read).collect();
        let look_ahead = *refusals >= winnow::patience();
        let asked = Candidates { table: stored.storage(), columns: &columns, rows: &rows, look_ahead };
        let taken = self.session.txn.lock_first(asked, lock.mode, wanted).await?;
        let held =
            candidates.drain(..taken.len()).zip(taken).filter_map(|(row, is_taken)| is_taken.then_some(row));
        let held = Vec::from_iter(held);
        *refusals = if held.len() < wanted { *refusals + 1 } else { 0 };
        Ok(held)
    }
}
