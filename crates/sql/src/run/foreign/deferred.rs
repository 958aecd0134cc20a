//! The checks that wait for the end of a transaction, and `SET CONSTRAINTS`.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::{ForeignKey, Table};
use lg_syntax::ast::Name;
use lg_types::{Result, error};

use super::{Duty, Turn};
use crate::driver::Executor;

/// A savepoint keeps a copy, which costs the same however many checks wait.
#[derive(Clone, Default)]
pub struct Deferred(Option<Arc<State>>);

#[derive(Clone, Default)]
struct State {
    waiting: imbl::Vector<Arc<Duty>>,
    /// What `SET CONSTRAINTS` has said of all, and since then of some.
    all: Option<bool>,
    named: BTreeMap<lg_catalog::Oid, bool>,
}

impl Deferred {
    pub fn is_empty(&self) -> bool {
        self.0.as_ref().is_none_or(|state| state.waiting.is_empty())
    }

    /// A change of definition could lose the rows that a check is for.
    pub fn check_none_for(&self, table: &Table) -> Result<()> {
        if self.0.iter().flat_map(|state| &state.waiting).any(|duty| duty.table == table.oid) {
            return Err(error!(
                OBJECT_IN_USE,
                "cannot change table \"{}\" because it has pending trigger events", table.name
            )
            .with_detail("Run SET CONSTRAINTS ALL IMMEDIATE first."));
        }
        Ok(())
    }

    pub(super) fn covers(&self, key: &ForeignKey) -> bool {
        let chosen = self.0.as_ref().and_then(|state| state.named.get(&key.oid).copied().or(state.all));
        key.rules.timing.is_deferrable() && chosen.unwrap_or(key.rules.timing.is_deferred())
    }

    pub(super) fn push(&mut self, duty: Duty) {
        self.state().waiting.push_back(Arc::new(duty));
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
    /// Makes `all` the checks that wait, or else those that are no longer deferred.
    pub async fn check_deferred(&mut self, all: bool) -> Result<()> {
        if self.session.transaction.deferred.is_empty() {
            return Ok(());
        }
        self.session.venue.heavy_if_rows(self.session.transaction.rows_written).await;
        let (catalog, deferred, mut due) =
            (self.session.catalog(), &mut self.session.transaction.deferred, Vec::new());
        for (place, duty) in std::mem::take(&mut deferred.state().waiting).into_iter().enumerate() {
            match catalog.foreign_key(duty.foreign_key) {
                Some((_, key)) if !all && deferred.covers(key) => deferred.state().waiting.push_back(duty),
                _ => merge(&mut due, Arc::unwrap_or_clone(duty), place),
            }
        }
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
                        .flat_map(|table| table.constraint_names());
                    Vec::from_iter(all.filter(|own| own.1 == name).map(|(oid, _)| oid))
                };
                let named = catalog
                    .schemas_for(&search, qualifier)?
                    .map(named_in)
                    .find(|own| !own.is_empty())
                    .unwrap_or_default();
                let can_wait = |&oid: &_| {
                    catalog.foreign_key(oid).is_some_and(|(_, key)| key.rules.timing.is_deferrable())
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
