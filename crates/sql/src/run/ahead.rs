//! Leases the rows of many runs of a one-row write at once, so that those runs need no round of their own.

use lg_query::plan::RowLock;
use lg_txn::Isolation;
use lg_types::{Key, Result};

use super::Arguments;
use super::insert::stable_values;
use crate::program::{Body, Program, Stored};
use crate::session::Session;

impl Program {
    /// The table, if this is a write that begins by leasing a row whose key is in its parameters.
    pub fn writes_one_key(&self) -> Option<&Stored> {
        match &self.body {
            _ if !self.may_owe_leases || !self.stages.is_empty() => None,
            Body::Select(_) => None,
            Body::Modify(modify) => modify
                .source
                .locked_lookup()
                .filter(|(own, _)| own.access.is_one_row())
                .map(|(own, _)| &own.stored),
            Body::Insert(insert) => {
                let ([row], stored) = (&insert.rows[..], &insert.writing.stored) else { return None };
                let is_by_key = insert.on_conflict.as_ref()?.arbiters.first() == Some(&None);
                let is_given = stored.table.key.iter().all(|&column| row[column].is_stable());
                (is_by_key && is_given && insert.source.is_unit()).then_some(stored)
            }
        }
    }

    fn key_to_write(&self, arguments: &Arguments) -> Result<Option<Key>> {
        match (&self.body, self.body.source().locked_lookup()) {
            (Body::Insert(insert), _) => {
                let (row, layout) =
                    (stable_values(&insert.rows[0], arguments)?, &insert.writing.stored.layout);
                Ok(layout.key.iter().all(|&column| !row[column].is_null()).then(|| layout.key_of(&row)))
            }
            (_, lookup) => lookup.map_or(Ok(None), |(own, _)| own.access.key(&arguments.over(&[]))),
        }
    }
}

impl Session {
    /// In key order. Call only after one run, which has checked the session's rights and the plan.
    pub async fn lease_ahead(&mut self, program: &Program, runs: &[&Arguments]) -> Result<()> {
        let is_read_committed = self.transaction.isolation() == Isolation::ReadCommitted;
        let Some(stored) = program.writes_one_key().filter(|_| is_read_committed) else { return Ok(()) };
        let keys =
            runs.iter().map(|arguments| program.key_to_write(arguments)).collect::<Result<Vec<_>>>()?;
        self.lease_keys(stored.storage(), keys.iter().flatten(), self.locking(RowLock::TO_WRITE))
            .await
            .map(drop)
    }
}
