//! The checks and triggers that wait for the end of a transaction, and `SET CONSTRAINTS`.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::{ForeignKey, Oid, Table, Timing, Trigger};
use lg_syntax::ast::Name;
use lg_types::{Result, error};

use super::{Duty, Turn};
use crate::driver::Executor;
use crate::routine::Firing;

/// A savepoint keeps a copy, which costs the same however many checks wait.
#[derive(Clone, Default)]
pub struct Deferred(Option<Arc<State>>);

#[derive(Clone, Default)]
struct State {
    waiting: imbl::Vector<Waiting>,
    /// A trigger has been among them.
    has_had_firings: bool,
    /// What `SET CONSTRAINTS` has said of all, and since then of some.
    all: Option<bool>,
    named: BTreeMap<Oid, bool>,
}

#[derive(Clone)]
enum Waiting {
    Check(Arc<Duty>),
    Firing(Arc<Firing>),
}

impl Waiting {
    fn table(&self) -> Oid {
        match self {
            Waiting::Check(duty) => duty.table,
            Waiting::Firing(firing) => firing.table(),
        }
    }
}

impl Deferred {
    pub fn is_empty(&self) -> bool {
        self.0.as_ref().is_none_or(|state| state.waiting.is_empty())
    }

    pub fn may_fire(&self) -> bool {
        self.0.as_ref().is_some_and(|state| state.has_had_firings && !state.waiting.is_empty())
    }

    /// A change of definition could lose the rows that a check is for.
    pub fn check_none_for(&self, table: &Table) -> Result<()> {
        if self.0.iter().flat_map(|state| &state.waiting).any(|own| own.table() == table.oid) {
            return Err(error!(
                OBJECT_IN_USE,
                "cannot change table \"{}\" because it has pending trigger events", table.name
            )
            .with_detail("Run SET CONSTRAINTS ALL IMMEDIATE first."));
        }
        Ok(())
    }

    pub(super) fn covers(&self, key: &ForeignKey) -> bool {
        self.is_deferred(key.oid, key.rules.timing)
    }

    pub fn covers_trigger(&self, trigger: &Trigger) -> bool {
        self.is_deferred(trigger.oid, trigger.rule.timing.unwrap_or_default())
    }

    fn is_deferred(&self, constraint: Oid, timing: Timing) -> bool {
        let chosen = self.0.as_ref().and_then(|state| state.named.get(&constraint).copied().or(state.all));
        timing.is_deferrable() && chosen.unwrap_or(timing.is_deferred())
    }

    pub(super) fn push(&mut self, duty: Duty) {
        self.state().waiting.push_back(Waiting::Check(Arc::new(duty)));
    }

    pub fn push_firing(&mut self, firing: Firing) {
        self.state().has_had_firings = true;
        self.state().waiting.push_back(Waiting::Firing(Arc::new(firing)));
    }

    fn state(&mut self) -> &mut State {
        Arc::make_mut(self.0.get_or_insert_default())
    }
}

/// Joins a check, which has waited at this `place` in line, to one of its kind, if there is any.
fn merge(due: &mut Vec<Duty>, mut duty: Duty, place: usize) {
    duty.keys.values_mut().for_each(|noted| noted.turn = Turn { cause: place, ..noted.turn });
    match due.iter_mut().find(|own| (own.foreign_key, own.event) == (duty.foreign_key, duty.event)) {
        Some(own) => duty.keys.into_iter().for_each(|(key, noted)| _ = own.keys.entry(key).or_insert(noted)),
        None => due.push(duty),
    }
}

impl Executor<'_> {
    /// Does `all` that waits, and what that defers in its turn. Or else it does what is no longer deferred.
    pub async fn check_deferred(&mut self, all: bool) -> Result<()> {
        while !self.session.transaction.deferred.is_empty() {
            self.session.venue.heavy_if_rows(self.session.transaction.rows_written).await;
            let (catalog, deferred) = (self.session.catalog(), &mut self.session.transaction.deferred);
            let waits = |deferred: &Deferred, own: &Waiting| match own {
                Waiting::Check(duty) => {
                    catalog.foreign_key(duty.foreign_key).is_some_and(|own| deferred.covers(own.1))
                }
                Waiting::Firing(firing) => deferred.covers_trigger(firing.trigger()),
            };
            let waiting = std::mem::take(&mut deferred.state().waiting);
            let (later, now): (_, imbl::Vector<_>) =
                waiting.into_iter().partition(|own| !all && waits(deferred, own));
            deferred.state().waiting = later;
            if now.is_empty() {
                break;
            }
            // Checks are made together, up to the next trigger, which may write.
            let mut due = Vec::new();
            for (place, own) in now.into_iter().enumerate() {
                match own {
                    Waiting::Check(duty) => merge(&mut due, Arc::unwrap_or_clone(duty), place),
                    Waiting::Firing(firing) => {
                        self.make_checks(std::mem::take(&mut due)).await?;
                        self.fire(&firing, None).await?;
                    }
                }
            }
            self.make_checks(due).await?;
        }
        Ok(())
    }

    async fn make_checks(&mut self, due: Vec<Duty>) -> Result<()> {
        for duty in &due {
            self.make_check(duty, true).await?;
        }
        Ok(())
    }

    /// No names mean `ALL`.
    pub async fn set_constraints(&mut self, names: &[Name], is_deferred: bool) -> Result<()> {
        if self.session.is_outside_block() {
            self.session.warn(error!(
                NO_ACTIVE_TRANSACTION,
                "SET CONSTRAINTS can only be used in transaction blocks"
            ));
        }
        if names.is_empty() {
            let state = self.session.transaction.deferred.state();
            (state.all, state.named) = (Some(is_deferred), BTreeMap::new());
        }
        for Name { qualifier, name, .. } in names {
            let search = self.session.search();
            let named = self.session.in_catalog(|catalog| {
                let named_in = |schema| {
                    let all = catalog
                        .contents(schema)
                        .filter_map(|entry| entry.table())
                        .flat_map(|table| table.constraint_names().chain(table.constraint_triggers()));
                    Vec::from_iter(all.filter(|own| own.1 == name).map(|(oid, _)| oid))
                };
                let named = catalog
                    .schemas_for(&search, qualifier)?
                    .map(named_in)
                    .find(|own| !own.is_empty())
                    .unwrap_or_default();
                let can_wait = |&oid: &_| {
                    let of_key = catalog.foreign_key(oid).map(|(_, key)| key.rules.timing);
                    of_key.or_else(|| catalog.trigger(oid)?.1.rule.timing).is_some_and(Timing::is_deferrable)
                };
                match named.is_empty() {
                    true => Err(error!(UNDEFINED_OBJECT, "constraint \"{name}\" does not exist")),
                    false if !is_deferred || named.iter().all(can_wait) => Ok(named),
                    false => Err(error!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not deferrable")),
                }
            });
            let named = named.await?.into_iter().map(|oid| (oid, is_deferred));
            self.session.transaction.deferred.state().named.extend(named);
        }
        self.check_deferred(false).await
    }
}
