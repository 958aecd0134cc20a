//! A holder must read every write that was saved before its grant, but a cursor keeps its older snapshot.

use lg_txn::Isolation;
use lg_types::{Result, TableId, Timestamp, Token, error};

use super::Session;
use crate::program::Program;
use crate::run::Output;

/// What the rows that a portal has yet to give were read from.
#[derive(Default)]
pub struct Basis {
    tables: Vec<TableId>,
    /// It shows every write up to then.
    since: Timestamp,
    /// Leases on keys that were written later. Which keys it has still to give is not known.
    outdated_for: Vec<Token>,
}

impl Session {
    /// For a statement that `began` then, and whose client will take its rows a few at a time.
    pub(super) async fn basis_of(&mut self, program: &Program, began: Timestamp) -> Result<Basis> {
        let tables = Vec::from_iter(program.sources.iter().map(|source| source.id));
        let is_repeatable = self.transaction.isolation() == Isolation::RepeatableRead && !tables.is_empty();
        let since = if is_repeatable { self.txn.transaction_snapshot().await?.at() } else { began };
        Ok(Basis { tables, since, outdated_for: Vec::new() })
    }

    /// Call once leases in `table` have been granted or taken over, and before the holder writes under them.
    pub async fn compare_with_portals(&mut self, table: TableId, tokens: &[Token]) -> Result<()> {
        let reads_it = |output: &&mut Output| output.may_have_rows() && output.basis.tables.contains(&table);
        let open = Vec::from_iter(self.portals.outputs().filter(reads_it));
        if !open.is_empty() {
            let written = Box::pin(self.txn.last_write_under(table, tokens)).await?;
            for output in open.into_iter().filter(|output| output.basis.since < written) {
                output.basis.outdated_for.extend(tokens);
            }
        }
        Ok(())
    }

    /// Call before more of a portal's rows are taken.
    pub fn check_basis(&self, output: &mut Output) -> Result<()> {
        let tokens = &mut output.basis.outdated_for;
        tokens.retain(|&token| self.txn.is_attached(token));
        match tokens.first().copied() {
            Some(token) if output.may_have_rows() => Err(error!(
                SERIALIZATION_FAILURE,
                "could not serialize access: keys of the lease with token {token} were written after this cursor was opened"
            )),
            _ => Ok(()),
        }
    }
}
