//! The parent's side: what becomes of the rows that referred to keys which have gone.

use lg_catalog::KeyAction;
use lg_query::plan::RowLock;
use lg_txn::Locking;
use lg_types::{HashSet, Key, Mode, Result};
use lg_value::{Coercion, Value, key};

use super::latest::Latest;
use super::{Event, Keys, Link, Noted, pick};
use crate::driver::Executor;
use crate::program::{Stored, Writing};
use crate::run::{Arguments, BATCH_ROWS, Edit, Held, Values};
use crate::system::Vocabulary;

/// A leased row, with what became of its parent.
type Child<'a> = (Key, Values, &'a Noted);

impl Executor<'_> {
    /// Nobody else shares the keys of `parents` any more. Returns whether it wrote.
    pub(super) async fn follow_parents(&mut self, link: &Link, event: Event, parents: &Keys) -> Result<bool> {
        let action = link.action_on(event);
        let has_written = match action {
            KeyAction::NoAction | KeyAction::Restrict => false,
            _ => self.change_children(link, event, parents).await?,
        };
        // A default may be the very key that has gone.
        if matches!(action, KeyAction::NoAction | KeyAction::Restrict)
            || action == KeyAction::SetDefault && has_written
        {
            self.require_no_children(link, action, parents.clone()).await?;
        }
        Ok(has_written)
    }

    async fn require_no_children(&mut self, link: &Link, action: KeyAction, mut parents: Keys) -> Result<()> {
        // Only this transaction can have given the key to another row.
        let writes = self.session.txn.unsaved_writes(link.directory().id);
        let is_gone = |address| matches!(writes.get(&address), Some(None));
        parents.retain(|_, noted| {
            action == KeyAction::Restrict || link.address(&noted.values).is_some_and(is_gone)
        });
        // The lease waits for whoever may be deleting the child.
        let locking = Locking { to_fill: true, ..Locking::new(Mode::Shared, self.session.patience()) };
        match self.lease_children(link, &parents, locking, 1).await?.first() {
            Some((.., parent)) => Err(self.still_referenced(link, action, &parent.values)),
            None => Ok(()),
        }
    }

    /// All the rows that refer to `parents`, or `most` of them.
    async fn lease_children<'a>(
        &mut self,
        link: &Link,
        parents: &'a Keys,
        locking: Locking,
        most: usize,
    ) -> Result<Vec<Child<'a>>> {
        let (stored, mut leased) = (Stored::new(&link.child), HashSet::default());
        let (mut children, mut held) = (Vec::new(), Held::default());
        loop {
            let (began, before) = (self.session.node.host.clock.now(), children.len());
            let found = Latest::new(self.session).children(link, parents, &leased, most).await?;
            for keys in found.chunks(BATCH_ROWS) {
                for (key, row) in self.lease_keys(stored.storage(), keys.iter(), locking).await? {
                    let row = stored.layout.decode(&row)?;
                    held.add_values(&row)?;
                    let parent = parents.get(&key::encode(&link.as_parent(&pick(&row, &link.key.columns))?));
                    children.extend(parent.map(|parent| (key, row, parent)));
                }
            }
            // No row can become a child now, but one may have moved to another key before it was leased.
            let is_complete =
                children.len() == before + found.len() && !self.session.txn.keys_changed_since(began);
            if found.is_empty() || is_complete || children.len() >= most {
                return Ok(children);
            }
            leased.extend(found);
        }
    }

    /// Returns whether there were any.
    async fn change_children(&mut self, link: &Link, event: Event, parents: &Keys) -> Result<bool> {
        let (catalog, action) = (self.session.catalog(), link.action_on(event));
        let deletes = (event, action) == (Event::ParentDeleted, KeyAction::Cascade);
        let lock = if deletes { RowLock::to_delete(&link.child, &catalog) } else { RowLock::TO_WRITE };
        let children = self.lease_children(link, parents, self.locking(lock), usize::MAX).await?;
        if children.is_empty() {
            return Ok(false);
        }
        let writing = Writing::of(Vocabulary::beside(&catalog), &link.child)?;
        let arguments = Arguments::new(Vec::new(), self.session.context());
        self.session.venue.heavy_if(lg_value::Expr::are_slow(writing.exprs())).await;
        self.session.txn.tighten_table_lock(writing.stored.storage()).await?;
        let is_listed = event == Event::ParentDeleted && !link.key.set_columns.is_empty();
        let columns = if is_listed { &link.key.set_columns } else { &link.key.columns };
        let default = |&at: &usize| Vocabulary::beside(&catalog).default(&link.child, at);
        let defaults = columns
            .iter()
            .filter(|_| action == KeyAction::SetDefault)
            .map(default)
            .collect::<Result<Vec<_>>>()?;

        let mut edits = Vec::with_capacity(children.len());
        for (rows_left, (key, old, parent)) in (1..=children.len()).rev().zip(children) {
            let mut new = (!deletes).then(|| old.clone());
            for (place, &at) in columns.iter().enumerate() {
                let Some(new) = &mut new else { break };
                new[at] = match action {
                    KeyAction::SetNull => Value::Null,
                    KeyAction::SetDefault => {
                        self.evaluate(&defaults[place], arguments.over(&[]), rows_left).await?
                    }
                    _ => {
                        let (from, to) =
                            (&link.parent.columns[link.key.parent_columns[place]], &link.child.columns[at]);
                        parent.new[place]
                            .clone()
                            .cast(&from.ty, &to.ty, Coercion::Assignment, &arguments.context)?
                            .round_time(to.time_precision)?
                    }
                };
            }
            new.iter_mut().try_for_each(|row| writing.generate(row))?;
            edits.push(Edit { old: Some((key, old)), new });
        }
        // In one batch, so that they may trade keys as their parents did.
        self.write(&writing, &edits, &arguments).await.map(|()| true)
    }
}
