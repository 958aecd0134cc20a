//! The statements that steer a session rather than touch rows.

use std::sync::Arc;
use std::time::Duration;

use lg_syntax::ast;
use lg_txn::Wait;
use lg_types::{Error, Mode, Result, error};
use lg_value::typing::Typer;
use lg_value::{Coercion, Value};

use super::Session;
use crate::program::Stored;
use crate::run::{Arguments, Count, Output};
use crate::settings::{self, Isolation, Settings};
use crate::statement::Bound;
use crate::syntax::{Command, Modes};

impl Session {
    pub async fn utility(&mut self, command: &Command) -> Result<Output> {
        if matches!(
            command,
            Command::Prepare { .. }
                | Command::Deallocate(_)
                | Command::Close(_)
                | Command::Hint { tag: "ANALYZE", .. }
        ) {
            self.count_as_first().await?;
        }
        let tag = match command {
            Command::Set { name, value, local } => {
                if *local && self.is_outside_block() {
                    self.warn(error!(
                        NO_ACTIVE_TRANSACTION,
                        "SET LOCAL can only be used in transaction blocks"
                    ));
                }
                self.set(name, value.as_deref(), *local).map(|()| "SET")?
            }
            Command::SetTransaction { modes, session } => {
                self.set_transaction(*modes, *session).map(|()| "SET")?
            }
            Command::Reset(Some(name)) => self.set(name, None, false).map(|()| "RESET")?,
            Command::Reset(None) => self.reset_all().map(|()| "RESET")?,
            Command::Show(name) => return self.show(name.as_deref()),
            Command::Prepare { name, types, text } => {
                let types: Vec<_> =
                    types.iter().map(|ty| Ok(lg_bind::data_type(ty)?.unlimited())).collect::<Result<_>>()?;
                let statement = self.prepare(text, &types).await?;
                self.keep_statement(name, statement).map(|()| "PREPARE")?
            }
            Command::Deallocate(Some(name)) => {
                let missing =
                    || error!(INVALID_STATEMENT_NAME, "prepared statement \"{name}\" does not exist");
                self.statements.remove(name).ok_or_else(missing).map(|_| "DEALLOCATE")?
            }
            Command::Deallocate(None) => {
                self.statements.remove_named();
                "DEALLOCATE ALL"
            }
            Command::Close(Some(name)) => self.portals.take(name).map(|_| "CLOSE CURSOR")?,
            Command::Close(None) => {
                self.portals.close_since(0);
                "CLOSE CURSOR ALL"
            }
            Command::DiscardAll if self.is_outside_block() => {
                self.txn.leases = Default::default();
                self.portals.close_since(0);
                self.statements.remove_named();
                self.sequences.clear();
                self.reset_all().map(|()| "DISCARD ALL")?
            }
            Command::DiscardAll => {
                return Err(error!(ACTIVE_TRANSACTION, "DISCARD ALL cannot run inside a transaction block"));
            }
            Command::Lock { tables, mode, bars_readers, nowait } => {
                self.lock_tables(tables, *mode, *bars_readers, *nowait).await.map(|()| "LOCK TABLE")?
            }
            Command::Hint { tag: "VACUUM", .. } if !self.is_outside_block() => {
                return Err(error!(ACTIVE_TRANSACTION, "VACUUM cannot run inside a transaction block"));
            }
            Command::Hint { tag, tables } => {
                self.in_catalog(|catalog| tables.iter().try_for_each(|name| catalog.table(name).map(drop)))
                    .await?;
                tag
            }
            Command::Define(define) => return self.define(define).await,
            Command::Admin(admin) => self.administer(admin).await?,
            _ => return Err(Error::internal("this command belongs to the connection")),
        };
        Ok(Output::done(tag))
    }

    /// A value of `None` resets.
    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let (name, initial) = (name.to_ascii_lowercase(), self.initial.clone());
        match (name.as_str(), value) {
            ("transaction_isolation", Some(level)) => {
                let isolation = Some(Isolation::parse(level).ok_or_else(|| settings::invalid(&name, level))?);
                self.set_modes(Modes { isolation, read_only: None })
            }
            ("transaction_read_only", Some(on)) => {
                self.set_modes(Modes { isolation: None, read_only: Some(settings::boolean(&name, on)?) })
            }
            (_, Some(value)) => self.change_settings(local, |settings| settings.set(&name, value)),
            (_, None) => self.change_settings(local, |settings| settings.reset(&name, &initial)),
        }
    }

    fn reset_all(&mut self) -> Result<()> {
        let initial = self.initial.clone();
        self.change_settings(false, |settings| {
            settings.clone_from(&initial);
            Ok(())
        })
    }

    fn change_settings(&mut self, local: bool, change: impl Fn(&mut Settings) -> Result<()>) -> Result<()> {
        let (_, lasting) =
            self.transaction.settings.get_or_insert_with(|| (self.settings.clone(), self.settings.clone()));
        change(Arc::make_mut(&mut self.settings))?;
        if local { Ok(()) } else { change(Arc::make_mut(lasting)) }
    }

    fn set_transaction(&mut self, modes: Modes, session: bool) -> Result<()> {
        if !session {
            if self.is_outside_block() {
                self.warn(error!(
                    NO_ACTIVE_TRANSACTION,
                    "SET TRANSACTION can only be used in transaction blocks"
                ));
            }
            return self.set_modes(modes);
        }
        let isolation = modes.isolation.map(|level| ("default_transaction_isolation", level.name()));
        let read_only = modes.read_only.map(|on| ("default_transaction_read_only", settings::on_off(on)));
        isolation
            .into_iter()
            .chain(read_only)
            .try_for_each(|(name, value)| self.set(name, Some(value), false))
    }

    fn show(&self, name: Option<&str>) -> Result<Output> {
        let (facts, text) = (self.facts(), |text: &str| Value::Text(text.into()));
        let rows = match name {
            Some(name) => vec![vec![text(facts.setting(name)?)]],
            None => settings::names()
                .map(|name| Ok(vec![text(name), text(facts.setting(name)?), text("")]))
                .collect::<Result<_>>()?,
        };
        Ok(Output::rows("SHOW", Count::None, rows))
    }

    async fn lock_tables(
        &mut self,
        tables: &[ast::Name],
        mode: Mode,
        bars_readers: bool,
        nowait: bool,
    ) -> Result<()> {
        if self.is_outside_block() {
            self.check_in_block("LOCK TABLE")?;
        }
        self.check_writable("LOCK TABLE")?;
        self.node.store.refresh().await?;
        self.follow_rights()?;
        self.follow_catalog(&self.catalog())?;
        let wait = if nowait { Wait::For(Duration::ZERO) } else { self.patience() };
        for name in tables {
            let stored = Stored::new(self.system().namespace().table_to_write(name)?);
            self.catalog().check_may_lock(&self.role, &name.name)?;
            self.txn.lock_whole(stored.storage(), mode, wait).await?;
            self.txn.note_table_lock(stored.table.id);
            if bars_readers {
                self.txn.bar_readers(stored.table.id).await?;
            }
        }
        self.transaction.holds_tables = true;
        Ok(())
    }

    /// `EXECUTE name (arguments)`.
    pub async fn bind_named(&mut self, name: &str, given: &[ast::Expr]) -> Result<Bound<'static>> {
        self.transaction.check_not_failed()?;
        let statement = self.named_statement(name).await?;
        if given.len() != statement.params.len() {
            return Err(error!(SYNTAX_ERROR, "wrong number of parameters for prepared statement \"{name}\""));
        }
        let (mut typer, none) = (Typer::default(), Arguments::new(Vec::new(), self.context()));
        let mut arguments = none.clone();
        for (expr, ty) in given.iter().zip(&statement.params) {
            let bound = self.system().namespace().scalar(&mut typer, None, expr, "EXECUTE parameters")?;
            if !Coercion::Assignment.allows(&bound.ty, ty) {
                let (number, given) = (arguments.params.len() + 1, bound.ty);
                return Err(error!(
                    DATATYPE_MISMATCH,
                    "parameter ${number} of type {given} cannot be coerced to the expected type {ty}"
                ));
            }
            let converted = typer.coerce(bound, ty, Coercion::Assignment)?;
            self.venue.heavy_if(converted.may_be_slow()).await;
            arguments.params.push(self.evaluate(&converted, none.over(&[]), 1).await?);
        }
        statement.check_constants()?;
        Ok(Bound { statement, arguments, simple: None, untold: None })
    }
}
