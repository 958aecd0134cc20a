//! Leases the first free rows among many, for a worker that skips those that others hold.

use std::pin::pin;

use lg_tablet::protocol::{LockFirst, Page, Wait};
use lg_types::{Key, Mode, Result, Span};
use lg_value::Value;

use crate::deadline::Deadline;
use crate::route::Route;
use crate::{Session, Table};

/// Rows as they were read, in the order of preference.
pub struct Candidates<'a> {
    pub table: Table,
    /// The columns that made them candidates.
    pub columns: &'a [usize],
    /// Each with its values in those.
    pub rows: &'a [(Key, Vec<Value>)],
}

impl Session {
    /// Leases up to `count` candidates in one request, and returns for each that it came to whether it is now held.
    /// It passes over those that someone holds, or has changed since they were read and so has held meanwhile.
    /// It needs [`Session::is_ordinary`].
    pub async fn lock_first(
        &mut self,
        candidates: Candidates<'_>,
        mode: Mode,
        count: usize,
    ) -> Result<Vec<bool>> {
        let Candidates { table, columns, rows } = candidates;
        let Some((first, _)) = rows.first() else { return Ok(Vec::new()) };
        let _place = self.admit(table, Some(first)).await?;
        let table = self.as_saved(table)?;
        rows.iter().take(count).try_for_each(|(key, _)| self.txn.grow(key.len()))?;
        let passes_table_locks = self.passes_table_locks(table.id, Wait::Skip);
        let (asker, holder) = (self.asker(), self.txn.holder(&self.gateway));
        let asked = self.gateway.ask(Route::reading(table), first, |tablet| {
            holder.visit(tablet);
            let here = rows.iter().take_while(|(key, _)| tablet.range.contains(key)).cloned().collect();
            LockFirst {
                txn: holder.id,
                mode,
                count: count as u32,
                columns: columns.to_vec(),
                candidates: here,
                passes_table_locks,
            }
        });
        let (_, (taken, grant)) = holder.wait(asker, Deadline::start(Wait::Skip), pin!(asked)).await??;
        if taken.contains(&true) {
            let in_time = self.note_grant(table, &grant);
            let footprint = self.txn.footprint(table.id);
            for ((key, _), _) in rows.iter().zip(&taken).filter(|(_, is_taken)| **is_taken) {
                footprint.granted(table, Span::Key(key.clone()), mode, grant.token);
                let Page { rows, rest, .. } = &grant.page;
                let found = rows.binary_search_by(|(own, _)| own.cmp(key)).ok().map(|at| rows[at].1.clone());
                let is_read = rest.as_ref().is_none_or(|rest| !rest.contains(key));
                footprint.keys.get_mut(key).expect("just granted").saved = is_read.then_some(found);
            }
            in_time?;
        }
        Ok(taken)
    }
}
