//! Portals and cursors: statements that are bound, and perhaps partly read.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::Table;
use lg_types::{Result, error};
use lg_wire::Formats;

use super::MAX_NAMED;
use crate::heading::Heading;
use crate::run::{Basis, Output};
use crate::statement::{Bound, Statement};

pub struct Portal {
    pub state: State,
    pub columns: Option<Arc<Heading>>,
    pub formats: Formats,
    /// It outlives its transaction, if that commits.
    pub hold: bool,
    /// Its place among all that the session has opened, from 1.
    pub number: u64,
    pub promise: Option<Promise>,
    /// Its last `FETCH` or `MOVE` has left it on a row, and not past the end.
    pub is_on_row: bool,
    /// Whose further rows these are, once it runs.
    pub statement: Option<Arc<Statement>>,
}

/// A cursor's next rows belong to the portal of a `FETCH` that has yet to read them.
#[derive(Clone, Copy)]
pub struct Promise {
    /// That portal's number.
    pub to: u64,
    pub rows: u64,
}

pub enum State {
    Bound(Bound<'static>),
    Running(Output),
}

#[derive(Default)]
pub struct Portals {
    /// Kept apart, as nearly every statement passes through it.
    unnamed: Option<Portal>,
    named: BTreeMap<String, Portal>,
    opened: u64,
    /// How many had been opened when the last transaction ended.
    before_transaction: u64,
}

impl Portals {
    pub fn open(
        &mut self,
        name: &str,
        state: State,
        columns: Option<Arc<Heading>>,
        formats: Formats,
        hold: bool,
    ) -> Result<()> {
        if self.named.contains_key(name) {
            return Err(error!(DUPLICATE_CURSOR, "cursor \"{name}\" already exists"));
        } else if self.named.len() >= MAX_NAMED {
            return Err(error!(LIMIT_EXCEEDED, "a connection can have at most {MAX_NAMED} cursors"));
        } else if hold {
            lg_memory::check_holdings()?;
        } else if !name.is_empty() {
            lg_memory::reserve(0)?;
        }
        self.opened += 1;
        self.put_back(
            name,
            Portal {
                state,
                columns,
                formats,
                hold,
                number: self.opened,
                promise: None,
                is_on_row: false,
                statement: None,
            },
        );
        Ok(())
    }

    pub fn get(&self, name: &str) -> Result<&Portal> {
        (if name.is_empty() { self.unnamed.as_ref() } else { self.named.get(name) })
            .ok_or_else(|| missing(name))
    }

    pub fn get_mut(&mut self, name: &str) -> Result<&mut Portal> {
        (if name.is_empty() { self.unnamed.as_mut() } else { self.named.get_mut(name) })
            .ok_or_else(|| missing(name))
    }

    pub fn take(&mut self, name: &str) -> Result<Portal> {
        (if name.is_empty() { self.unnamed.take() } else { self.named.remove(name) })
            .ok_or_else(|| missing(name))
    }

    /// Drops it instead, if its transaction has ended meanwhile.
    pub fn put_back(&mut self, name: &str, portal: Portal) {
        match name {
            _ if !portal.hold && portal.number <= self.before_transaction => {}
            "" => self.unnamed = Some(portal),
            _ => drop(self.named.insert(name.into(), portal)),
        }
    }

    /// With its name.
    pub fn take_if(&mut self, test: impl Fn(&Portal) -> bool) -> Option<(String, Portal)> {
        let unnamed = self.unnamed.take_if(|portal| test(portal));
        (unnamed.map(|portal| (String::new(), portal)))
            .or_else(|| self.named.extract_if(.., |_, portal| test(portal)).next())
    }

    pub fn close_unnamed(&mut self) {
        self.unnamed = None;
    }

    pub fn opened(&self) -> u64 {
        self.opened
    }

    /// Whether one of this transaction is open.
    pub fn has_recent(&self) -> bool {
        self.named.values().chain(&self.unnamed).any(|portal| portal.number > self.before_transaction)
    }

    pub fn close_since(&mut self, opened: u64) {
        self.named.retain(|_, portal| portal.number <= opened);
        self.unnamed.take_if(|portal| portal.number > opened);
    }

    /// Ends the queries of those that any rollback will close, given how many the last `savepoint` keeps.
    /// The portals stay until then, to be refused as part of a failed transaction.
    pub(super) fn stop_doomed(&mut self, savepoint: Option<u64>) {
        let kept = savepoint.unwrap_or(self.before_transaction);
        for portal in self.named.values_mut().chain(&mut self.unnamed).filter(|portal| portal.number > kept) {
            if let State::Running(output) = &mut portal.state {
                (output.more, output.basis) = (None, None);
            }
        }
    }

    pub(super) fn end_transaction(&mut self, committed: bool) {
        let before = std::mem::replace(&mut self.before_transaction, self.opened);
        self.named.retain(|_, portal| portal.hold && (committed || portal.number <= before));
        self.close_unnamed();
    }

    pub fn bases(&mut self) -> impl Iterator<Item = &mut Basis> {
        self.named.values_mut().chain(&mut self.unnamed).filter_map(Portal::basis)
    }

    pub fn held_bases(&mut self) -> impl Iterator<Item = &mut Basis> {
        self.named.values_mut().filter(|portal| portal.hold).filter_map(Portal::basis)
    }

    pub fn any_to_hold(&self) -> bool {
        self.named.values().any(|portal| portal.must_settle(true))
    }

    /// A cursor leases its later rows by the plan that it has, which a change of definition would outdate.
    pub fn check_none_locks(&self, table: &Table) -> Result<()> {
        let locks = |portal: &Portal| matches!(&portal.state, State::Running(Output { more: Some(stream), .. }) if stream.locks(table));
        if self.named.values().chain(&self.unnamed).any(locks) {
            let name = &table.name;
            return Err(error!(
                OBJECT_IN_USE,
                "cannot change \"{name}\" because it is being used by active queries in this session"
            ));
        }
        Ok(())
    }

    pub fn would_see_writes(&self) -> bool {
        self.named.values().chain(&self.unnamed).any(|portal| portal.must_settle(false))
    }
}

fn missing(name: &str) -> lg_types::Error {
    error!(INVALID_CURSOR_NAME, "cursor \"{name}\" does not exist")
}

impl Portal {
    fn basis(&mut self) -> Option<&mut Basis> {
        match &mut self.state {
            State::Running(output) => output.basis.as_deref_mut(),
            _ => None,
        }
    }

    pub fn must_settle(&self, committing: bool) -> bool {
        let State::Running(Output { more: Some(stream), .. }) = &self.state else { return false };
        if committing { self.hold } else { stream.sees_later_writes() }
    }
}
