//! A holder must read every write that was saved before its grant, but a cursor keeps its older snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::{Oid, Table};
use lg_txn::Isolation;
use lg_types::{HashSet, KeyRange, Result, TableId, Timestamp, Token, error};

use super::query::Seen;
use super::{Arguments, Output};
use crate::program::Program;
use crate::session::Session;

/// What the rows that a portal has yet to give were read from. Which keys those have is not known.
#[derive(Clone)]
pub struct Basis {
    tables: Vec<Oid>,
    reads: Vec<(lg_txn::Table, KeyRange)>,
    at: Timestamp,
    /// The leases that have been granted or taken over since, by the storage that they are in.
    to_compare: BTreeMap<TableId, Vec<Token>>,
    /// Each lease is compared once, since later writes under it are its holder's.
    compared: HashSet<Token>,
    /// Leases on keys that were written after `at`.
    outdated_for: Vec<Token>,
}

impl Session {
    /// Whether it may leave rows for later that nothing else keeps up to date, as its own leases would.
    pub(super) fn needs_basis(&self, program: &Program, arguments: &Arguments) -> bool {
        (arguments.wanted.is_some() || arguments.is_left_open)
            && !self.progress.alone
            && self.transaction.isolation() != Isolation::Serializable
            && program.body.source().lock().is_none()
            && program.can_open_unread()
    }

    pub(super) fn basis_of(&self, program: &Program, seen: &Seen) -> Box<Basis> {
        let is_read = |table: &&Arc<Table>| program.sources.iter().any(|source| source.id == table.id);
        let attached = seen.reads.iter().flat_map(|(table, range)| self.txn.attached_within(table.id, range));
        Box::new(Basis {
            tables: self.catalog().tables.values().filter(is_read).map(|table| table.oid).collect(),
            reads: seen.reads.clone(),
            at: seen.snapshot.at(),
            to_compare: BTreeMap::new(),
            compared: attached.collect(),
            outdated_for: Vec::new(),
        })
    }

    /// Call once leases in `table` have been granted or taken over.
    pub fn tell_portals(&mut self, table: &Table, tokens: &[Token]) {
        for basis in self.portals.bases().filter(|basis| basis.tables.contains(&table.oid)) {
            let new = tokens.iter().filter(|token| !basis.compared.contains(token));
            if basis.reads.iter().any(|(read, _)| read.id == table.id) {
                basis.to_compare.entry(table.id).or_default().extend(new);
            } else {
                // The table has been copied or emptied.
                basis.outdated_for.extend(new);
            }
        }
    }

    /// Call before a write, which a cursor that outlives its commit would take for another's.
    pub async fn compare_held_cursors(&mut self) -> Result<()> {
        for basis in self.portals.held_bases() {
            Box::pin(basis.compare(&mut self.txn)).await?;
        }
        Ok(())
    }

    /// Call before more of a portal's rows are taken.
    pub async fn check_basis(&mut self, output: &mut Output) -> Result<()> {
        let has_rows = output.may_have_rows();
        let Some(basis) = output.basis.as_mut().filter(|_| has_rows) else { return Ok(()) };
        basis.compare(&mut self.txn).await?;
        basis.outdated_for.retain(|&token| self.txn.keeps(token));
        basis.outdated_for.first().map_or(Ok(()), |token| {
            Err(error!(
                SERIALIZATION_FAILURE,
                "could not serialize access: keys of the lease with token {token} were written after this cursor was opened"
            ))
        })
    }
}

impl Basis {
    async fn compare(&mut self, txn: &mut lg_txn::Session) -> Result<()> {
        while let Some(mut next) = self.to_compare.first_entry() {
            next.get_mut().retain(|&token| txn.keeps(token));
            if txn.last_write_under(*next.key(), next.get(), &self.reads).await? > self.at {
                self.outdated_for.extend(next.get());
            }
            self.compared.extend(next.remove());
        }
        Ok(())
    }
}
