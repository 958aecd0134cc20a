//! Keeps foreign keys (journal/foreign-keys.md).
//!
//! A write only notes the keys that it concerns, as *duties*. They are done in batches once the statement has buffered all
//! its rows. A child's writer shares its parent's key until it commits (`parents`). A parent's writer shuts such sharers
//! out, and so then finds all the children that there will be (`children`).

mod children;
mod deferred;
mod descendants;
mod latest;
mod link;
mod parents;

use std::collections::VecDeque;

use lg_catalog::{KeyAction, Oid, Table};
use lg_txn::Locking;
use lg_types::{HashMap, Key, Mode, Result, SqlState};
use lg_value::{Value, key};

pub use deferred::Deferred;
pub use link::Link;

use super::{Edit, Values};
use crate::driver::Executor;
use crate::program::Stored;

/// What one attempt still has to do for its writes.
#[derive(Default)]
pub struct Duties {
    queue: Vec<Duty>,
    /// The parent rows that it has deleted, or given other keys.
    changed: Vec<(lg_txn::Table, Vec<Key>)>,
    /// The same statement runs again next, and can look for the parents of both.
    pub may_wait: bool,
}

#[derive(Clone)]
struct Duty {
    foreign_key: Oid,
    /// The one that was written.
    table: Oid,
    event: Event,
    keys: Keys,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Event {
    ChildWritten,
    ParentDeleted,
    ParentUpdated,
}

/// Values of a foreign key's columns, by their encoding.
type Keys = HashMap<Key, Noted>;

#[derive(Clone)]
struct Noted {
    /// An error names the first.
    order: usize,
    values: Values,
    /// What an updated parent has instead.
    new: Values,
}

fn pick(row: &[Value], columns: &[usize]) -> Values {
    columns.iter().map(|&at| row[at].clone()).collect()
}

fn key_in(row: &[Value], columns: &[usize]) -> Key {
    key::encode(columns.iter().map(|&at| &row[at]))
}

/// Joins it to one of its kind, if there is any.
fn enqueue(queue: &mut Vec<Duty>, duty: Duty) {
    match queue.iter_mut().find(|own| (own.foreign_key, own.event) == (duty.foreign_key, duty.event)) {
        Some(Duty { keys, .. }) => {
            let before = keys.len();
            for (key, noted) in duty.keys {
                keys.entry(key).or_insert(Noted { order: before + noted.order, ..noted });
            }
        }
        None => queue.extend((!duty.keys.is_empty()).then_some(duty)),
    }
}

impl Duties {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.changed.is_empty()
    }

    fn add(
        &mut self,
        foreign_key: Oid,
        table: &Table,
        event: Event,
        all: impl Iterator<Item = (Values, Values)>,
    ) {
        let mut keys = Keys::default();
        for (values, new) in all.filter(|_| !table.disabled_keys.contains(&foreign_key)) {
            let order = keys.len();
            keys.entry(key::encode(&values)).or_insert(Noted { order, values, new });
        }
        enqueue(&mut self.queue, Duty { foreign_key, table: table.oid, event, keys });
    }

    pub(super) fn note_children(&mut self, table: &Table, edits: &[Edit]) {
        for foreign in &table.foreign_keys {
            let new = edits
                .iter()
                .filter(|edit| edit.changes(&foreign.columns))
                .filter_map(|edit| edit.new.as_ref());
            let needs_parent = |values: &Values| match foreign.rules.is_full {
                true => !values.iter().all(Value::is_null),
                false => !values.iter().any(Value::is_null),
            };
            let wanted = new.map(|row| pick(row, &foreign.columns)).filter(needs_parent);
            self.add(foreign.oid, table, Event::ChildWritten, wanted.map(|values| (values, Vec::new())));
        }
    }
}

impl Edit {
    /// An insert and a delete change all.
    fn changes(&self, columns: &[usize]) -> bool {
        let both = self.old.as_ref().zip(self.new.as_ref());
        both.is_none_or(|((_, old), new)| key_in(old, columns) != key_in(new, columns))
    }
}

impl Executor<'_> {
    /// Call for edits that free a key of the table, or of one of its indexes.
    pub(super) fn note_parents(&mut self, stored: &Stored, edits: &[Edit]) {
        let (catalog, table, duties) = (self.session.catalog(), &stored.table, &mut self.attempt.duties);
        let mut foreign_keys = Vec::from_iter(catalog.references_to(table.oid).map(|(_, key)| key));
        if foreign_keys.is_empty() {
            return;
        }
        foreign_keys.sort_unstable_by_key(|foreign| foreign.oid);
        let changed = edits.iter().filter(|edit| {
            edit.changes(&table.key)
                || foreign_keys.iter().any(|foreign| edit.changes(&foreign.parent_columns))
        });
        duties.changed.push((
            stored.storage(),
            changed.filter_map(|edit| Some(edit.old.as_ref()?.0.clone())).collect(),
        ));
        for (foreign, columns) in foreign_keys.iter().map(|own| (own.oid, &own.parent_columns)) {
            for event in [Event::ParentDeleted, Event::ParentUpdated] {
                let of_kind =
                    edits.iter().filter(|edit| edit.new.is_some() == (event == Event::ParentUpdated));
                let gone = of_kind.filter(|edit| edit.changes(columns)).filter_map(|Edit { old, new }| {
                    Some((
                        pick(&old.as_ref()?.1, columns),
                        new.as_ref().map_or(Vec::new(), |new| pick(new, columns)),
                    ))
                });
                duties.add(foreign, table, event, gone.filter(|(old, _)| !old.iter().any(Value::is_null)));
            }
        }
    }

    /// The end of a statement that has duties. Those of the rows that an action writes join the back of the line.
    pub async fn keep_foreign_keys(&mut self) -> Result<()> {
        if self.attempt.duties.may_wait && self.only_needs_other_tables() {
            return Ok(());
        }
        let (mut queue, mut has_acted, mut depth) = (VecDeque::new(), false, 0);
        loop {
            let Duties { queue: new, changed, .. } = std::mem::take(&mut self.attempt.duties);
            queue.extend(new);
            for (table, keys) in changed {
                self.shut_out_sharers(table, keys).await?;
            }
            let Some(duty) = queue.pop_front() else { return Ok(()) };
            let Some(link) = Link::of(&self.session.catalog(), duty.foreign_key) else { continue };
            if link.action_on(duty.event) == KeyAction::NoAction
                && self.session.transaction.deferred.covers(&link.key)
            {
                self.session.transaction.deferred.push(duty);
            } else {
                if duty.event == Event::ParentDeleted && link.is_chain(&self.session.catalog()) {
                    depth += 1;
                    has_acted |= Box::pin(self.delete_ahead(&link, &duty.keys, depth)).await?;
                }
                has_acted |= self.discharge(&duty, has_acted).await?;
            }
        }
    }

    /// Whether it has only parents to find, in tables that it does not write. Then it does not matter when it looks.
    fn only_needs_other_tables(&self) -> bool {
        let (Duties { queue, changed, .. }, catalog) = (&self.attempt.duties, self.session.catalog());
        let is_plain = |duty: &Duty| {
            duty.event == Event::ChildWritten
                && catalog.foreign_key(duty.foreign_key).is_some_and(|(_, key)| key.parent != duty.table)
        };
        changed.iter().all(|(_, keys)| keys.is_empty()) && queue.iter().all(is_plain)
    }

    async fn shut_out_sharers(&mut self, table: lg_txn::Table, keys: Vec<Key>) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        // What follows may wait, and reads the indexes.
        self.take_owed_leases().await?;
        self.session.txn.note_entries(table.id);
        let locking = Locking { wait: self.session.patience(), ..Locking::without_rows(Mode::KeyChange) };
        self.lease_keys(table, keys.iter(), locking).await.map(drop)
    }

    async fn take_owed_leases(&mut self) -> Result<()> {
        self.attempt.later = Default::default();
        self.session.txn.take_owed(self.session.patience()).await
    }

    /// Returns whether it wrote. If it `may_be_outdated`, the rows that it was noted for may have been written since.
    async fn discharge(&mut self, duty: &Duty, may_be_outdated: bool) -> Result<bool> {
        self.session.venue.heavy_if_rows(duty.keys.len()).await;
        loop {
            let catalog = self.session.catalog();
            let Some(link) = Link::of(&catalog, duty.foreign_key) else { return Ok(false) };
            let done = match duty.event {
                Event::ChildWritten => {
                    self.require_parents(&link, &duty.keys, may_be_outdated).await.map(|()| false)
                }
                event => Box::pin(self.follow_parents(&link, event, &duty.keys)).await,
            };
            match done {
                Err(error) if self.outlasts_change(&error, &catalog).await? => {}
                done => return done,
            }
        }
    }

    /// Whether `error` only says that a table has changed since `catalog`, which has now been replaced. The statement's own
    /// plan does not name that table, so it need not start again.
    async fn outlasts_change(
        &self,
        error: &lg_types::Error,
        catalog: &std::sync::Arc<lg_catalog::Catalog>,
    ) -> Result<bool> {
        if error.state != SqlState::STALE_PLAN {
            return Ok(false);
        }
        self.session.node.store.refresh().await?;
        Ok(!self.session.plans_from(catalog))
    }
}
