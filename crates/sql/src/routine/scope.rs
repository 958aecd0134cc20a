//! What a statement keeps for the users' code that it runs, from before the first call to after the last `AFTER` trigger
//! (journal/statement-scope.md). No code runs without one.

use std::sync::Arc;

use lg_catalog::Catalog;
use lg_txn::{AllWrites, Isolation, Savepoint, Table};
use lg_types::{Error, Result, TableId, Timestamp, error};

use super::{Reads, SharedSnapshot};
use crate::driver::Executor;
use crate::program::{Body, Code, Program};
use crate::session::{FirstReads, Session};

pub struct Scope {
    /// As it opened.
    catalog: Arc<Catalog>,
    /// The tables that the statement only reads, and those that it writes, as it has planned for them.
    sources: Vec<Table>,
    written: Vec<Table>,
    /// What its transaction had written when it began. Code that is not volatile sees no more.
    pub earlier_writes: Option<AllWrites>,
    /// What such code reads at.
    pub(super) snapshot: SharedSnapshot,
    pub reads: Reads,
    /// As [`lg_txn::Session::rely_since`], which forgets it at the first write.
    pub relies_since: Option<Timestamp>,
    /// Its code may write before it finds that it must start again.
    way_back: Option<Savepoint>,
    first_reads: FirstReads,
    /// The arguments of `EXECUTE` have opened it, for the statement that has yet to begin.
    pub is_ahead: bool,
}

/// What a call must leave as it was.
#[derive(Default)]
pub(super) struct BeforeCall {
    loads: usize,
    /// The written tables that another transaction could still lock.
    unheld: Vec<TableId>,
}

fn layout(table: &Table, catalog: &Catalog) -> Option<(TableId, u32)> {
    catalog.table_in(table.id).map(|own| (own.id, own.version))
}

impl Scope {
    pub(super) fn writes(&self) -> bool {
        !self.written.is_empty()
    }

    pub fn has_way_back(&self, session: &Session) -> bool {
        self.way_back.is_some() && !session.txn.has_loads()
    }

    /// The statement can no longer start again from its beginning.
    pub fn give_up_way_back(&mut self) {
        self.way_back = None;
    }

    /// Undoes what its code has written and read, for another attempt in the same transaction.
    pub fn go_back(self, session: &mut Session) {
        self.way_back.into_iter().for_each(|start| session.txn.rollback_to(start));
        session.restore_first_reads(self.first_reads);
    }

    fn count_loads(&self, txn: &lg_txn::Session) -> usize {
        self.sources.iter().chain(&self.written).map(|own| txn.loaded(own.id).len()).sum()
    }

    /// The statements of its code are planned afresh and start again alone. So whatever has overtaken those must be
    /// compared with what this one has planned and read.
    fn check_not_overtaken(&self, before: &BeforeCall, session: &Session, has_acted: bool) -> Result<()> {
        let catalog = session.catalog();
        let is_outdated = |table: &Table| {
            !is_changed_by(session, table)
                && layout(table, &self.catalog).is_some()
                && layout(table, &catalog) != table.version.map(|version| (table.id, version))
        };
        if self.written.iter().any(is_outdated) {
            return Err(error!(STALE_PLAN, "the table's definition changed"));
        }
        let Some(since) = self.relies_since else { return Ok(()) };
        before
            .unheld
            .iter()
            .try_for_each(|&table| session.txn.check_not_locked_since(table, since, has_acted))
    }

    /// Neither a load nor a new definition can be hidden from the statement's own reads and writes.
    fn check_tables_in_use(&self, before: &BeforeCall, session: &Session) -> Result<()> {
        if self.count_loads(&session.txn) != before.loads {
            return Err(Error::unsupported("a function's bulk write to a table that its caller is using"));
        }
        let Some(draft) = &session.transaction.draft else { return Ok(()) };
        for table in self.sources.iter().chain(&self.written) {
            if let Some(old) = self.catalog.table_in(table.id)
                && layout(table, &draft.current) != layout(table, &self.catalog)
                && is_changed_by(session, table)
                && !draft.current.table_in(table.id).is_some_and(|new| has_same_rows(old, new))
            {
                let name = &old.name;
                return Err(error!(
                    OBJECT_IN_USE,
                    "cannot change \"{name}\" because it is being used by active queries in this session"
                ));
            }
        }
        Ok(())
    }
}

/// Whether a plan for `old` reads and writes `new` rightly. The foreign keys that refer to it are looked up when they are due.
fn has_same_rows(old: &lg_catalog::Table, new: &lg_catalog::Table) -> bool {
    let lg_catalog::Table { version, access, comments, triggers, .. } = old.clone();
    lg_catalog::Table { version, access, comments, triggers, ..new.clone() } == *old
}

/// Whether the session's own transaction has made or changed `table`.
fn is_changed_by(session: &Session, table: &Table) -> bool {
    session.transaction.draft.as_ref().is_some_and(|draft| {
        let saved = layout(table, &draft.base);
        saved != layout(table, &draft.current) || draft.created.contains(&table.id)
    })
}

impl Executor<'_> {
    /// The running statement's. One that has no plan, or whose plan is older than a trigger, opens it at its first call.
    pub fn scope(&mut self) -> &mut Scope {
        let scope = self.attempt.scope.take().unwrap_or_else(|| self.new_scope());
        self.attempt.scope.insert(scope)
    }

    fn new_scope(&self) -> Box<Scope> {
        let nesting = &self.session.transaction.nesting;
        Box::new(Scope {
            catalog: self.session.catalog(),
            sources: Vec::new(),
            written: Vec::new(),
            earlier_writes: None,
            snapshot: nesting.snapshot.clone().unwrap_or_else(|| self.new_shared_snapshot()),
            reads: nesting.reads.clone().unwrap_or_default(),
            relies_since: None,
            way_back: None,
            first_reads: self.session.first_reads(),
            is_ahead: false,
        })
    }

    /// Call before a program that is not closed reads or writes.
    pub fn open_scope(&mut self, program: &Program) {
        let written = program.bodies().filter_map(Body::writing).map(|own| own.stored.storage());
        self.open_scope_to_write(program.code, written.collect(), program.calls_routines);
        self.scope().sources.clone_from(&program.sources);
    }

    /// The same for any statement. If it `is_interrupted`, some of its `code` runs before it has written all its rows.
    pub fn open_scope_to_write(&mut self, code: Code, written: Vec<Table>, is_interrupted: bool) {
        let Session { transaction, txn, .. } = &mut *self.session;
        let keeps_way_back = is_interrupted
            && code.has_volatile
            && !written.is_empty()
            && !self.attempt.wrote
            // It would read the same snapshot again.
            && transaction.isolation() != Isolation::RepeatableRead
            && transaction.fills.is_empty();
        let way_back = keeps_way_back.then(|| txn.savepoint());
        let earlier_writes = (code.has_stable || is_interrupted).then(|| txn.all_writes());
        let scope = self.scope();
        (scope.written, scope.way_back, scope.earlier_writes) = (written, way_back, earlier_writes);
    }

    /// The action of a foreign key on `table` is a write of its own, and its code sees the parents' changes. Returns the
    /// scope to put back after it.
    pub fn open_scope_of_action(&mut self, table: Table) -> Scope {
        let (reads, earlier_writes) = (self.scope().reads.clone(), Some(self.session.txn.all_writes()));
        let own = Scope { written: vec![table], earlier_writes, reads, ..*self.new_scope() };
        std::mem::replace(self.scope(), own)
    }

    /// For code that is not volatile, unless there is nothing to hide from it.
    pub(super) fn writes_to_show(&mut self) -> Option<AllWrites> {
        if self.scope().earlier_writes.is_none() {
            self.scope().earlier_writes = Some(self.session.txn.all_writes());
        }
        self.attempt.wrote.then(|| self.scope().earlier_writes.clone())?
    }

    pub(super) fn before_call(&self) -> BeforeCall {
        let (Some(scope), txn) = (&self.attempt.scope, &self.session.txn) else {
            return BeforeCall::default();
        };
        let unheld = scope.written.iter().map(|own| own.id).filter(|&id| !txn.keeps_lock_out(id));
        BeforeCall { loads: scope.count_loads(txn), unheld: unheld.collect() }
    }

    pub(super) fn check_after_call<T>(&self, before: &BeforeCall, result: Result<T>) -> Result<T> {
        let Some(scope) = &self.attempt.scope else { return result };
        // A call may have failed only because it was given old values.
        if result.as_ref().err().is_none_or(|error| lg_routine::may_be_caught(error.state)) {
            scope.check_not_overtaken(before, self.session, self.attempt.acted)?;
        }
        result.and_then(|value| scope.check_tables_in_use(before, self.session).map(|()| value))
    }

    /// Call once the statement has buffered all its rows. What its `AFTER` triggers do to its tables cannot disturb it.
    pub fn leave_tables(&mut self) {
        if let Some(scope) = &mut self.attempt.scope {
            (scope.sources, scope.written) = Default::default();
        }
    }
}
