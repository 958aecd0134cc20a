//! Fetches the rows of a pipeline's one-row statements in one round. They then run as usual, and find them at hand.

use std::sync::Arc;

use lg_txn::Table;
use lg_types::{Key, Result};

use super::pipeline::Ahead;
use super::{Connection, watch};
use crate::program::{Lookup, Point};
use crate::run::find;
use crate::statement::{Kind, Reliance, Statement};
use crate::usage::Totals;
use crate::watch::Watch;

/// Their rows are all in memory at once.
const MAX_STATEMENTS: usize = 256;

/// Its lookup and whether it writes, if it reads one row, or changes one and takes no other lease.
fn point_of(statement: &Statement) -> Option<(&Lookup, bool)> {
    let Kind::Planned(planning) = &statement.kind else { return None };
    match planning.program.point.as_ref().filter(|_| planning.reliance != Reliance::OnLatest)? {
        Point::Read { lookup, lock: None, .. } => Some((lookup, false)),
        Point::Change { lookup, .. } => Some((lookup, true)),
        _ => None,
    }
}

fn row_of(Ahead { bound, .. }: &Ahead) -> Option<(Table, Key)> {
    let (lookup, _) = point_of(&bound.statement).filter(|_| !bound.arguments.are_heavy())?;
    Some((lookup.stored.storage(), lookup.access.key(&bound.arguments.over(&[])).ok()??))
}

fn by_table(rows: &[(Table, Key)]) -> Vec<(Table, Vec<Key>)> {
    let runs = rows.chunk_by(|a, b| a.0 == b.0);
    runs.map(|run| (run[0].0, run.iter().map(|(_, key)| key.clone()).collect())).collect()
}

impl Connection {
    /// For the next statements, if they all read or all change. An error is the first one's.
    pub(super) async fn look_ahead(&mut self) -> Result<()> {
        if self.session.granted.covers_next() || !self.session.txn.is_ordinary() {
            return Ok(());
        }
        let mut all_write = None;
        let steps = self.steps_ahead(MAX_STATEMENTS, |session, statement, program| {
            point_of(statement).is_some_and(|(lookup, writes)| {
                *all_write.get_or_insert(writes) == writes
                    && (!writes || session.txn.may_try_for(lookup.stored.table.id))
                    && !program.may_be_slow
                    && !session.doubts(statement)
            })
        });
        let rows = Vec::from_iter(steps.iter().map_while(row_of));
        if rows.len() < 2 {
            self.session.granted.pass_over(steps.len());
            return Ok(());
        }
        self.start_statement(steps[0].bound.statement.shown.clone());
        self.session.start_transaction();
        self.session.granted.pass_over(rows.len());
        let fetched = match all_write {
            _ if !self.session.transaction.level.is_read_committed() => Ok(()),
            Some(true) => self.lease_all_ahead(&steps[0].bound.statement, &rows).await,
            _ => self.read_all_ahead(rows).await,
        };
        let share = self.timing.stop() / steps.len() as u64;
        steps.iter().for_each(|step| self.count(&step.bound.statement, Totals::of_more(share, 0)));
        fetched.inspect_err(|_| self.acknowledge(&steps[0]))
    }

    async fn lease_all_ahead(&mut self, first: &Arc<Statement>, rows: &[(Table, Key)]) -> Result<()> {
        let Kind::Planned(planning) = &first.kind else { return Ok(()) };
        if self.session.check_writable("").and(self.session.follow_catalog(&planning.catalog)).is_err() {
            return Ok(());
        }
        // A table's leases are kept or given back together.
        let (mut tables, patience) = (by_table(rows), self.session.patience());
        let comes_again = |&place: &usize| tables[..place].iter().any(|(own, _)| *own == tables[place].0);
        tables.truncate((0..tables.len()).find(comes_again).unwrap_or(usize::MAX));
        watch!(self).over(self.session.txn.lease_at_once(tables, patience)).await
    }

    async fn read_all_ahead(&mut self, rows: Vec<(Table, Key)>) -> Result<()> {
        let mut sorted = rows.clone();
        sorted.sort_by_key(|(table, _)| table.id);
        let tables = by_table(&sorted);
        let Some(found) = watch!(self).over(self.session.txn.read_at_once(&tables)).await? else {
            return Ok(());
        };
        self.session.granted.keep(rows.into_iter().map(|(table, key)| {
            let row = find(&found[tables.partition_point(|(own, _)| own.id < table.id)], &key).cloned();
            (table, key, row)
        }));
        Ok(())
    }
}
