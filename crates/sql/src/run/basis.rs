//! A holder must read every write that was saved before its grant, but a cursor keeps its older snapshot.

use std::collections::{BTreeMap, BTreeSet};

use lg_catalog::{Oid, Table};
use lg_txn::{Extent, Isolation, Lease, Unsaved};
use lg_types::{HashMap, Key, KeyRange, RequestId, Result, Span, TableId, Timestamp, Token, error};

use super::{Arguments, Execution, Output};
use crate::driver::Executor;
use crate::program::{Body, Program, ReturnedKeys};
use crate::routine::Read;
use crate::session::Session;

/// What the rows that a portal has yet to give were read from. Which keys those have is not known.
#[derive(Clone)]
pub struct Basis {
    /// With the storage that each had.
    tables: BTreeSet<(Oid, TableId)>,
    shown: Vec<Extent>,
    /// The writes of its own transaction that it shows too, though their commit is later.
    own_writes: BTreeMap<TableId, Unsaved>,
    /// The leases that have been granted or taken over since, by the storage that they are in.
    to_compare: BTreeMap<TableId, Vec<Token>>,
    /// With the user that the connection last was. Later writes under them are its own, unless another user comes between.
    compared: HashMap<Token, RequestId>,
    /// Until these times, any write under them that it does not show was the connection's own.
    own_until: HashMap<Token, Timestamp>,
    /// Leases on keys that have writes which it does not show.
    outdated_for: Vec<Token>,
    under: Under,
}

/// The leases that a portal was read under, and later ones on keys that it shows. It gives no row of one that is lost.
#[derive(Clone, Default)]
struct Under {
    returned_keys: ReturnedKeys,
    /// Those that bear only on the results with their key.
    for_key: HashMap<(TableId, Key), BTreeSet<Token>>,
    for_all: BTreeMap<TableId, BTreeSet<Token>>,
}

impl Under {
    fn add(&mut self, lease: &Lease) {
        match &lease.span {
            Span::Key(key) if self.returned_keys.iter().any(|(table, _)| *table == lease.table) => {
                self.for_key.entry((lease.table, key.clone())).or_default().insert(lease.token);
            }
            _ => _ = self.for_all.entry(lease.table).or_default().insert(lease.token),
        }
    }
}

impl Executor<'_> {
    /// Whether its client may take its rows after other statements.
    pub(super) fn may_leave_rows(&self, program: &Program, arguments: &Arguments) -> bool {
        (arguments.wanted.is_some() || arguments.is_left_open)
            && !self.attempt.alone
            && matches!(program.body, Body::Select(_))
            && (!program.sources.is_empty()
                || program.calls_routines && self.session.transaction.nesting.depth == 0)
    }

    pub(super) fn note_snapshot(&mut self, at: Timestamp) {
        self.attempt.snapshot_at = Some(self.attempt.snapshot_at.map_or(at, |earlier| earlier.min(at)));
    }

    /// A snapshot that it shares with its caller may be from before it `began`.
    pub fn date_of_reads(&self, began: Timestamp) -> Timestamp {
        self.attempt.snapshot_at.map_or(began, |at| at.min(began))
    }

    /// For a program that has run. A snapshot shows all that was written before it began.
    pub(super) async fn basis_of(&mut self, program: &Program, execution: &Execution) -> Result<Box<Basis>> {
        let until = match self.session.transaction.isolation() {
            Isolation::RepeatableRead => self.session.txn.transaction_snapshot().await?.at(),
            Isolation::ReadCommitted if program.write_command.is_none() => {
                self.attempt.snapshot_at.unwrap_or(execution.began)
            }
            _ => execution.began,
        };
        let pipelines = Vec::from_iter(program.bodies().map(Body::source));
        let reads = match self.reads_of_all(&pipelines, true, execution).await {
            Ok((reads, _)) => reads,
            Err(_) => program.sources.iter().map(|&table| (table, KeyRange::default())).collect(),
        };
        let mut shown =
            Vec::from_iter(reads.into_iter().map(|(table, keys)| Extent { table: table.id, keys, until }));
        let catalog = self.session.catalog();
        let read = program
            .sources
            .iter()
            .filter_map(|source| catalog.table_in(source.id).filter(|own| own.id == source.id));
        let mut tables = BTreeSet::from_iter(read.map(|table| (table.oid, table.id)));
        let (txn, mut compared) = (&self.session.txn, HashMap::default());
        let mut under = Under { returned_keys: program.returned_keys.clone(), ..Under::default() };
        let mut own_writes =
            BTreeMap::from_iter(program.sources.iter().map(|table| (table.id, txn.unsaved_writes(table.id))));
        if let Some(scope) = &self.attempt.scope {
            for (storage, Read { table, until, .. }) in scope.reads.all() {
                tables.insert((table, storage));
                shown.push(Extent { table: storage, keys: KeyRange::default(), until });
                under.returned_keys.retain(|(returned, _)| *returned != storage);
                // It may have been read before the code wrote to it.
                own_writes.extend(scope.earlier_writes.as_ref().map(|all| (storage, all.of(storage))));
            }
        }
        for Extent { table, keys, .. } in &shown {
            for lease in txn.leases.in_use_on(*table, &Span::Range(keys.clone())) {
                compared.insert(lease.token, lease.user);
                if txn.has_acted_under(lease) {
                    under.add(lease);
                }
            }
        }
        Ok(Box::new(Basis {
            tables,
            compared,
            under,
            own_writes,
            shown,
            to_compare: BTreeMap::new(),
            own_until: HashMap::default(),
            outdated_for: Vec::new(),
        }))
    }

    /// Call once leases in `table` have been granted or taken over.
    pub async fn tell_portals(&mut self, table: &Table, tokens: &[Token]) -> Result<()> {
        for basis in self.session.portals.bases() {
            let mut new = Vec::new();
            for &token in tokens {
                let lease = self.session.txn.leases.in_use(token);
                if let Some(lease) = lease.filter(|lease| basis.shows_keys_of(lease)) {
                    basis.under.add(lease);
                }
                match (basis.compared.remove(&token), lease) {
                    (Some(last), Some(lease)) if lease.sole_after <= last => {
                        _ = basis.compared.insert(token, lease.user)
                    }
                    (Some(last), None) => _ = basis.compared.insert(token, last),
                    _ => new.push(token),
                }
            }
            if basis.tables.iter().any(|&(oid, storage)| oid == table.oid && storage != table.id) {
                // The table has been copied or emptied.
                basis.outdated_for.extend(new);
            } else if basis.tables.contains(&(table.oid, table.id)) {
                basis.to_compare.entry(table.id).or_default().extend(new);
            }
        }
        if self.session.txn.leases.statement_writes() { self.compare_held_cursors().await } else { Ok(()) }
    }

    /// Call before a write, which a cursor that outlives its commit would take for another's.
    pub async fn compare_held_cursors(&mut self) -> Result<()> {
        for basis in self.session.portals.held_bases() {
            Box::pin(basis.compare(&mut self.session.txn)).await?;
            self.session.txn.leases.watch_writes();
        }
        Ok(())
    }

    /// Call before more of a portal's rows are taken, or its client is told that there are none.
    pub async fn check_basis(&mut self, output: &mut Output) -> Result<()> {
        let Some(basis) = &mut output.basis else { return Ok(()) };
        for (&table, tokens) in &mut basis.under.for_all {
            self.check_unreleased(table, tokens).await?;
        }
        basis.compare(&mut self.session.txn).await?;
        basis.outdated_for.iter().find(|&&token| self.session.txn.leases.keeps(token)).map_or(Ok(()), |token| {
            Err(error!(
                SERIALIZATION_FAILURE,
                "could not serialize access: keys of the lease with token {token} were written after this cursor was opened"
            ))
        })
    }

    /// Call before the first `count` of the rows that a portal has at hand are taken.
    pub async fn check_next_rows(&mut self, output: &mut Output, count: usize) -> Result<()> {
        let Some(Basis { under, .. }) = output.basis.as_deref() else { return Ok(()) };
        if under.for_key.is_empty() {
            return Ok(());
        }
        for (table, places) in &under.returned_keys {
            let mut tokens = BTreeSet::new();
            for row in output.rows.iter().take(count) {
                let key = lg_value::key::encode(places.iter().map(|&place| &row[place]));
                tokens.extend(under.for_key.get(&(*table, key)).into_iter().flatten());
            }
            self.check_unreleased(*table, &mut tokens).await?;
        }
        Ok(())
    }

    /// Drops those that have been released, and fails if another is lost.
    async fn check_unreleased(&mut self, table: TableId, tokens: &mut BTreeSet<Token>) -> Result<()> {
        let leases = &self.session.txn.leases;
        tokens.retain(|&token| leases.in_use(token).is_some() || leases.has_lost(token));
        self.session.txn.check_live(table, tokens).await
    }
}

impl Session {
    /// Call after a commit that held cursors have watched.
    pub async fn note_own_writes(&mut self) {
        let (at, leases) = self.txn.confirm_own_writes().await;
        for basis in self.portals.held_bases() {
            let was_sole = |lease: &&Lease| {
                basis.compared.get(&lease.token).is_some_and(|&last| lease.sole_after <= last)
            };
            basis.own_until.extend(leases.iter().filter(was_sole).map(|lease| (lease.token, at)));
        }
    }
}

impl Basis {
    fn shows_keys_of(&self, lease: &Lease) -> bool {
        self.shown.iter().any(|shown| shown.table == lease.table && lease.span.clip(&shown.keys).is_some())
    }

    async fn compare(&mut self, txn: &mut lg_txn::Session) -> Result<()> {
        while let Some(mut next) = self.to_compare.first_entry() {
            // One that comes back is told of again. But a release may be rolled back without a word.
            next.get_mut().retain(|&token| txn.leases.in_use(token).is_some());
            let (kept, released): (Vec<_>, Vec<_>) =
                next.get().iter().partition(|&&token| txn.leases.keeps(token));
            let own_writes = self.own_writes.get(next.key()).cloned().unwrap_or_default();
            for tokens in [kept, released] {
                let own_until =
                    |token: &Token| (*token, self.own_until.get(token).copied().unwrap_or_default());
                let leases = Vec::from_iter(tokens.iter().map(own_until));
                if txn.hides_write_under(*next.key(), &leases, &self.shown, &own_writes).await? {
                    self.outdated_for.extend(tokens);
                }
            }
            self.compared
                .extend(next.remove().into_iter().filter_map(|token| txn.leases.in_use(token)).map(user));
        }
        Ok(())
    }
}

fn user(lease: &Lease) -> (Token, RequestId) {
    (lease.token, lease.user)
}
