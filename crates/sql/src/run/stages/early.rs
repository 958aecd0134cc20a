//! Refuses what a volatile function does in a stage, if running row by row would have come to something else.

use lg_txn::Unsaved;
use lg_types::{Error, Result, TableId};

use super::Execution;
use crate::driver::Executor;
use crate::program::{Early, Pipeline};
use crate::run::{ALL, Held, Values};

/// The tables that such functions have read, each with the transaction's writes to it by then.
pub(super) type ReadEarly = Vec<(TableId, Unsaved, usize)>;

fn refused(what: &str) -> Error {
    Error::unsupported(format_args!("{what}, beneath a join, subquery or set operation,"))
        .with_detail("Call the function in the outermost select list, or in a statement of its own.")
}

impl Executor<'_> {
    /// All rows of `pipeline`, which makes one at a time.
    pub(super) async fn rows_made_early(
        &mut self,
        pipeline: &Pipeline,
        early: Early,
        execution: &Execution,
        read: &mut ReadEarly,
    ) -> Result<Vec<Values>> {
        let (mut rows, mut held, mut after_first) = (Vec::new(), Held::default(), None);
        let mut sure_writes = self.session.transaction.rows_written;
        let mut progress = self.start(pipeline, execution, ALL).await?;
        while let Some(batch) = self.advance(pipeline, execution, &mut progress, ALL).await? {
            held.keep(batch, &mut rows)?;
            let writes = self.session.transaction.rows_written;
            if writes != sure_writes
                && (early.may_be_unreached || early.may_be_cut_short && after_first.is_some())
            {
                return Err(refused("a function's write for a row that the query may not come to"));
            }
            sure_writes = writes;
            if after_first.is_none() && !rows.is_empty() {
                after_first = Some(self.scope().reads.all());
            }
        }
        if let Some(before) = after_first.filter(|_| early.is_streamed) {
            for (table, now) in self.scope().reads.all() {
                if before.get(&table).is_none_or(|then| then.count != now.count) {
                    read.push((
                        table,
                        self.session.txn.unsaved_writes(table),
                        self.session.txn.loaded(table).len(),
                    ));
                }
            }
        }
        Ok(rows)
    }

    /// Call when the statement has made all its rows.
    pub(super) fn check_read_early(&self, read: &ReadEarly) -> Result<()> {
        let txn = &self.session.txn;
        match read
            .iter()
            .any(|(id, writes, loads)| txn.unsaved_writes(*id) != *writes || txn.loaded(*id).len() != *loads)
        {
            true => Err(refused("a volatile function's read of a table that its statement writes")),
            false => Ok(()),
        }
    }
}
