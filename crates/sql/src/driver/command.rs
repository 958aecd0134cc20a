//! The statements that have no plan.

use std::time::Duration;

use lg_syntax::ast;
use lg_txn::{Locking, Wait};
use lg_types::{Error, Key, Mode, Result, Span, error};
use lg_value::Coercion;
use lg_value::typing::Typer;

use super::{Executor, Unit};
use crate::call;
use crate::program::Stored;
use crate::run::{Arguments, Output};
use crate::session::Session;
use crate::statement::{Bound, Kind};
use crate::syntax::Command;
use crate::system::Viewer;
use crate::watch::Watch;

impl Executor<'_> {
    pub(super) async fn attempt_command(
        &mut self,
        command: &Command,
        unit: Unit,
        watch: &mut Watch<'_>,
    ) -> Result<Output> {
        if unit == Unit::Change {
            (self.attempt.has_defined, self.attempt.level_for_code) =
                (true, Some(self.session.transaction.level));
        }
        let output = watch.over(self.checked_utility(command)).await;
        let (widened, output) = (self.session.widened.take(), output?);
        self.end(None, &output, watch).await?;
        if let Some(table) = widened {
            self.session.node.settle_columns(table).await?;
        }
        if unit == Unit::Change && !self.attempt.alone {
            // Not before it, since a table's copy must have all that was saved while it waited for the table.
            watch.over(self.session.fix_snapshot()).await?;
        }
        Ok(output)
    }

    async fn checked_utility(&mut self, command: &Command) -> Result<Output> {
        // A session that has lost the role which it chose can still give that up.
        let check = match command {
            Command::Set { name, .. } | Command::Reset(Some(name)) if name == "role" => Session::check_login,
            Command::Transaction(_) | Command::DiscardAll => Session::check_login,
            _ => Session::check_role,
        };
        check(self.session, &self.session.catalog())?;
        let before = self.session.transaction.draft.as_ref().map(|draft| draft.current.clone());
        let output = self.utility(command).await?;
        // It may have read a newer catalog.
        check(self.session, &self.session.catalog())?;
        if let Some(before) = before.or_else(|| Some(self.session.transaction.draft.as_ref()?.base.clone())) {
            call::freeze_restarted(self.session, &before).await?;
        }
        Ok(output)
    }

    async fn utility(&mut self, command: &Command) -> Result<Output> {
        if matches!(
            command,
            Command::Prepare { .. }
                | Command::Deallocate(_)
                | Command::Close(_)
                | Command::Hint { tag: "ANALYZE", .. }
        ) && !self.attempt.alone
        {
            self.session.count_as_first().await?;
        }
        let tag = match command {
            Command::Set { name, value, local } => {
                if *local && self.session.is_outside_block() {
                    self.session.warn(error!(
                        NO_ACTIVE_TRANSACTION,
                        "SET LOCAL can only be used in transaction blocks"
                    ));
                }
                self.session.set(name, value.as_deref(), *local).map(|()| "SET")?
            }
            Command::SetTransaction { modes, session } => {
                self.session.set_transaction(*modes, *session).map(|()| "SET")?
            }
            Command::SetConstraints { names, deferred } => {
                Box::pin(self.set_constraints(names, *deferred)).await.map(|()| "SET CONSTRAINTS")?
            }
            Command::Reset(Some(name)) => self.session.set(name, None, false).map(|()| "RESET")?,
            Command::SetSnapshot(name) => self.session.import_snapshot(name).await.map(|()| "SET")?,
            Command::Reset(None) => self.session.reset_all().map(|()| "RESET")?,
            Command::Show(name) => return self.session.show(name.as_deref()),
            Command::Prepare { name, types, text } => {
                let catalog = self.session.searched_catalog();
                types.iter().try_for_each(|ty| crate::resolve::check_type_name(&catalog, ty))?;
                let bases = types.iter().map(|ty| Ok(lg_query::data_type(ty, &catalog)?.unlimited()));
                let statement = self.session.prepare(text, &bases.collect::<Result<Vec<_>>>()?).await?;
                self.session.keep_statement(name, statement).await?;
                let oids = types.iter().map(|ty| ty.name.user_type(&catalog).map_or(0, |own| own.oid));
                self.session.note_declared_types(name, &Vec::from_iter(oids));
                "PREPARE"
            }
            Command::Deallocate(Some(name)) => {
                let missing =
                    || error!(INVALID_STATEMENT_NAME, "prepared statement \"{name}\" does not exist");
                self.session.statements.remove(name).ok_or_else(missing).map(|_| "DEALLOCATE")?
            }
            Command::Deallocate(None) => {
                self.session.statements.remove_named();
                "DEALLOCATE ALL"
            }
            Command::Close(Some(name)) => self.session.portals.take(name).map(|_| "CLOSE CURSOR")?,
            Command::Close(None) => {
                self.session.portals.close_since(0);
                "CLOSE CURSOR ALL"
            }
            Command::Notify { channel, payload } => {
                self.session.notify(crate::notify::channel_named(channel), payload).map(|()| "NOTIFY")?
            }
            Command::Listen(channel) => self.session.listen(channel).map(|()| "LISTEN")?,
            Command::Unlisten(channel) => {
                self.session.unlisten(channel.as_deref());
                "UNLISTEN"
            }
            Command::DiscardAll if self.session.is_outside_block() => {
                self.attempt.resets_session = true;
                self.session.set("role", None, false)?;
                self.discard_temporary().await?;
                self.session.txn.advisory_unlock_all().await?;
                self.session.txn.leases.discard();
                self.session.portals.close_since(0);
                self.session.statements.remove_named();
                self.session.sequences.clear();
                self.session.listener = None;
                self.session.reset_all().map(|()| "DISCARD ALL")?
            }
            Command::DiscardAll => {
                return Err(error!(ACTIVE_TRANSACTION, "DISCARD ALL cannot run inside a transaction block"));
            }
            Command::Lock { tables, mode, bars_readers, nowait } => {
                self.lock_tables(tables, *mode, *bars_readers, *nowait).await.map(|()| "LOCK TABLE")?
            }
            Command::Hint { tag: "VACUUM", .. } if !self.session.is_outside_block() => {
                return Err(error!(ACTIVE_TRANSACTION, "VACUUM cannot run inside a transaction block"));
            }
            Command::Hint { tag, tables } => {
                let search = self.session.search();
                self.session
                    .in_catalog(|catalog| {
                        let catalog = &catalog.searched_by(search.clone());
                        tables.iter().try_for_each(|name| catalog.table(&name.relation(catalog)?).map(drop))
                    })
                    .await?;
                tag
            }
            Command::Define(define) if matches!(**define, ast::Define::DiscardTemporary) => {
                return self.discard_temporary().await;
            }
            Command::Define(define) => return self.define(define).await,
            Command::Do(body) => self.run_block(body).await.map(|()| "DO")?,
            Command::Admin(admin) => self.administer(admin).await?,
            _ => return Err(Error::internal("this command belongs to the connection")),
        };
        Ok(Output::done(tag))
    }

    /// A read-only transaction may do this too.
    async fn discard_temporary(&mut self) -> Result<Output> {
        let read_only = std::mem::take(&mut self.session.transaction.read_only);
        let discarded = Box::pin(self.define(&ast::Define::DiscardTemporary)).await;
        self.session.transaction.read_only = read_only;
        discarded
    }

    async fn lock_tables(
        &mut self,
        tables: &[ast::Name],
        mode: Option<Mode>,
        bars_readers: bool,
        nowait: bool,
    ) -> Result<()> {
        if self.session.is_outside_block() {
            self.session.check_in_block("LOCK TABLE")?;
        }
        if mode.is_some() {
            self.session.check_writable("LOCK TABLE")?;
        }
        self.session.node.store.refresh().await?;
        self.session.follow_rights()?;
        self.session.follow_catalog(&self.session.catalog())?;
        let wait = if nowait { Wait::For(Duration::ZERO) } else { self.session.patience() };
        for name in tables {
            let stored = Stored::new(Viewer::of(self.session).namespace().table_to_write(name)?);
            let (catalog, crate::session::Session { role, transaction, .. }) =
                (self.session.catalog(), &*self.session);
            if let Err(refusal) = catalog.check_may_lock(role, &stored.table.name) {
                // A reader must hold nobody up. Its snapshot, as `pg_dump` has, fails instead if the table changes.
                let has_snapshot =
                    transaction.read_only && transaction.isolation() == lg_txn::Isolation::RepeatableRead;
                if mode.is_some() || !has_snapshot {
                    return Err(refusal);
                }
                catalog.check_privilege(role, &stored.table.name, lg_catalog::Privilege::Select)?;
                continue;
            }
            let Some(mode) = mode else {
                // No row has the empty key, and every change to a table leases it.
                let (key, locking) = (Span::Key(Key::default()), Locking::without_rows(Mode::Shared));
                self.session.txn.lock(stored.storage(), vec![key], Locking { wait, ..locking }).await?;
                continue;
            };
            self.session.txn.lock_whole(stored.storage(), mode, wait).await?;
            self.session.txn.note_table_lock(stored.table.id);
            if bars_readers {
                self.session.txn.bar_readers(stored.table.id).await?;
            }
        }
        self.session.transaction.holds_tables = true;
        Ok(())
    }

    /// Binds SQL's `EXECUTE`. The calls in its arguments belong to the statement that it runs.
    pub async fn bind_execute(
        &mut self,
        name: &str,
        given: &[ast::Expr],
        explain: Option<ast::Explain>,
    ) -> Result<Bound<'static>> {
        self.session.transaction.check_not_failed()?;
        let statement = self.session.named_statement(name).await?;
        let kind = Some(&statement.kind);
        if kind.is_some_and(Kind::needs_connection) {
            return Err(Error::unsupported("EXECUTE of a COPY, DECLARE, FETCH, EXECUTE or empty statement"));
        }
        let may_write = matches!(kind, Some(Kind::Planned(planning)) if planning.program.may_write());
        self.note_writes(may_write);
        let bound = self.bind_named(name, given, explain).await?;
        self.attempt.scope.iter_mut().for_each(|scope| scope.is_ahead = true);
        // The statement is then no transaction by itself, to be saved or started again without them.
        if self.attempt.acted || self.session.transaction.id.is_some() {
            self.session.begin_work();
        }
        Ok(bound)
    }

    /// `EXECUTE name (arguments)`.
    async fn bind_named(
        &mut self,
        name: &str,
        given: &[ast::Expr],
        explain: Option<ast::Explain>,
    ) -> Result<Bound<'static>> {
        self.session.transaction.check_not_failed()?;
        let mut statement = self.session.named_statement(name).await?;
        if let Some(ast::Explain { analyze, json }) = explain {
            let text = format!(
                "EXPLAIN (ANALYZE {analyze}, FORMAT {}) {}",
                if json { "json" } else { "text" },
                statement.text
            );
            statement = self.session.prepare(&text, &statement.params).await?;
        }
        if given.len() != statement.params.len() {
            return Err(error!(SYNTAX_ERROR, "wrong number of parameters for prepared statement \"{name}\""));
        }
        let (mut typer, none) = (Typer::default(), Arguments::new(Vec::new(), self.session.context()));
        let mut arguments = none.clone();
        if self.session.catalog().has_routines() {
            self.session.confirm_rights().await?;
        }
        for (expr, ty) in given.iter().zip(&statement.params) {
            let bound =
                Viewer::of(self.session).namespace().scalar(&mut typer, None, expr, "EXECUTE parameters")?;
            if !Coercion::Assignment.allows(&bound.ty, ty) {
                let (number, given) = (arguments.params.len() + 1, bound.ty);
                return Err(error!(
                    DATATYPE_MISMATCH,
                    "parameter ${number} of type {given} cannot be coerced to the expected type {ty}"
                ));
            }
            let converted = typer.coerce(bound, ty, Coercion::Assignment)?;
            self.session.venue.heavy_if(converted.may_be_slow()).await;
            arguments.params.push(self.evaluate(&converted, none.over(&[]), 1).await?);
        }
        self.session.venue.heavy_if(self.session.has_domains(name)).await;
        self.session.apply_domains(name, &mut arguments)?;
        statement.check_constants()?;
        Ok(Bound { statement, arguments, simple: None, untold: None })
    }

    /// As [`Session::begin_work`], for a write that has no plan.
    pub async fn begin_write(&mut self, command: &str) -> Result<()> {
        self.session.check_not_by_alias()?;
        self.begin_change(command).await
    }

    /// The same, for one that may concern only databases and roles.
    pub async fn begin_change(&mut self, command: &str) -> Result<()> {
        self.session.begin_work();
        self.session.check_not_read_only(command)?;
        self.session.txn.leases.note_write();
        self.session.confirm_rights().await?;
        self.settle_portals(false).await
    }
}
