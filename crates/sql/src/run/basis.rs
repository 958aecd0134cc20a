//! A holder must read every write that was saved before its grant, but a cursor keeps its older snapshot.

use std::collections::BTreeMap;

use lg_catalog::{Oid, Table};
use lg_txn::{Extent, Isolation, Lease};
use lg_types::{HashMap, KeyRange, RequestId, Result, Span, TableId, Token, error};

use super::{Arguments, Execution, Output};
use crate::driver::Executor;
use crate::program::{Body, Program, Source};

/// What the rows that a portal has yet to give were read from. Which keys those have is not known.
#[derive(Clone)]
pub struct Basis {
    /// With the storage that each had.
    tables: BTreeMap<Oid, TableId>,
    shown: Vec<Extent>,
    /// The leases that have been granted or taken over since, by the storage that they are in.
    to_compare: BTreeMap<TableId, Vec<Token>>,
    /// With the user that the connection last was. Later writes under them are its own, unless another user comes between.
    compared: HashMap<Token, RequestId>,
    /// Leases on keys that have writes which it does not show.
    outdated_for: Vec<Token>,
}

impl Executor<'_> {
    /// Whether its client may take its rows after other statements.
    pub(super) fn may_leave_rows(&self, program: &Program, arguments: &Arguments) -> bool {
        (arguments.wanted.is_some() || arguments.is_left_open)
            && !self.attempt.alone
            && matches!(program.body, Body::Select(_))
            && !program.sources.is_empty()
    }

    /// For a program that has run. A snapshot shows all that was written before it began, and `lookups` had none.
    pub(super) async fn basis_of(
        &mut self,
        program: &Program,
        execution: &Execution,
        lookups: Vec<Extent>,
    ) -> Result<Box<Basis>> {
        let isolation = self.session.transaction.isolation();
        let until = match isolation {
            Isolation::RepeatableRead => self.session.txn.transaction_snapshot().await?.at(),
            _ => execution.began,
        };
        let pipelines = Vec::from_iter(program.bodies().map(Body::source));
        let reads = match self.reads_of_all(&pipelines, execution).await {
            Ok((reads, _)) if isolation != Isolation::Serializable => reads,
            _ => program.sources.iter().map(|&table| (table, KeyRange::default())).collect(),
        };
        // A lock reads its rows again, but not those of another alias or of a subquery.
        let is_read_once = |locked: &TableId| {
            program.stages.is_empty() && matches!(program.body.source().source, Source::Lookup(_))
                || reads.iter().filter(|(table, _)| table.id == *locked).count() <= 1
        };
        let targets = program.body.source().lock().into_iter().flat_map(|lock| &lock.targets);
        let locked = Vec::from_iter(targets.map(|target| target.stored.table.id).filter(is_read_once));
        let mut shown = lookups;
        shown.extend(reads.into_iter().map(|(table, keys)| Extent { table: table.id, keys, until }));
        shown.retain(|shown| !locked.contains(&shown.table));
        let catalog = self.session.catalog();
        let read = program
            .sources
            .iter()
            .filter_map(|source| catalog.table_in(source.id).filter(|own| own.id == source.id));
        let attached = shown.iter().flat_map(|shown| {
            Vec::from_iter(
                self.session.txn.leases.overlapping(shown.table, &Span::Range(shown.keys.clone())).map(user),
            )
        });
        Ok(Box::new(Basis {
            tables: read.map(|table| (table.oid, table.id)).collect(),
            compared: attached.collect(),
            shown,
            to_compare: BTreeMap::new(),
            outdated_for: Vec::new(),
        }))
    }

    /// Call once leases in `table` have been granted or taken over.
    pub async fn tell_portals(&mut self, table: &Table, tokens: &[Token]) -> Result<()> {
        for basis in self.session.portals.bases() {
            let mut new = Vec::new();
            for &token in tokens {
                match (basis.compared.remove(&token), self.session.txn.leases.get(token)) {
                    (Some(last), Some(lease)) if lease.sole_after <= last => {
                        _ = basis.compared.insert(token, lease.user)
                    }
                    (Some(last), None) => _ = basis.compared.insert(token, last),
                    _ => new.push(token),
                }
            }
            match basis.tables.get(&table.oid) {
                Some(&storage) if storage == table.id => {
                    basis.to_compare.entry(storage).or_default().extend(new)
                }
                // The table has been copied or emptied.
                Some(_) => basis.outdated_for.extend(new),
                None => {}
            }
        }
        if self.session.txn.leases.statement_writes() { self.compare_held_cursors().await } else { Ok(()) }
    }

    /// Call before a write, which a cursor that outlives its commit would take for another's.
    pub async fn compare_held_cursors(&mut self) -> Result<()> {
        for basis in self.session.portals.held_bases() {
            Box::pin(basis.compare(&mut self.session.txn)).await?;
        }
        Ok(())
    }

    /// Call before more of a portal's rows are taken.
    pub async fn check_basis(&mut self, output: &mut Output) -> Result<()> {
        let has_rows = output.may_have_rows();
        let Some(basis) = output.basis.as_mut().filter(|_| has_rows) else { return Ok(()) };
        basis.compare(&mut self.session.txn).await?;
        basis.outdated_for.iter().find(|&&token| self.session.txn.leases.keeps(token)).map_or(Ok(()), |token| {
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
            // One that comes back is told of again. But a release may be rolled back without a word.
            next.get_mut().retain(|&token| txn.leases.get(token).is_some());
            let (kept, released): (Vec<_>, Vec<_>) =
                next.get().iter().partition(|&&token| txn.leases.keeps(token));
            for tokens in [kept, released] {
                if txn.hides_write_under(*next.key(), &tokens, &self.shown).await? {
                    self.outdated_for.extend(tokens);
                }
            }
            self.compared
                .extend(next.remove().into_iter().filter_map(|token| txn.leases.get(token)).map(user));
        }
        Ok(())
    }
}

fn user(lease: &Lease) -> (Token, RequestId) {
    (lease.token, lease.user)
}
