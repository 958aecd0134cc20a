//! The parent's side: finds the rows that refer to keys which have gone. Nobody else shares those keys any more.

use lg_catalog::KeyAction;
use lg_txn::Locking;
use lg_types::{HashSet, Key, Mode, Result};

use super::{Duty, Keys, Link, Noted};
use crate::driver::Executor;
use crate::program::Stored;
use crate::run::{BATCH_ROWS, Held, Values};

impl Executor<'_> {
    /// Whether `action` fails if it leaves a row that refers to the old key of `parent`.
    pub(super) fn forbids_children(&self, link: &Link, action: KeyAction, parent: &Noted) -> bool {
        // Only this transaction can have given the key to another row.
        let writes = self.session.txn.unsaved_writes(link.directory().id);
        let is_gone = |address| matches!(writes.get(&address), Some(None));
        action == KeyAction::Restrict || link.address(&parent.values).is_some_and(is_gone)
    }

    /// For `NO ACTION` and `RESTRICT`. The rows with the `settled` keys have passed already.
    pub(super) async fn require_no_children(&mut self, duty: &Duty, settled: &HashSet<Key>) -> Result<()> {
        loop {
            let catalog = self.session.catalog();
            let Some(link) = &Link::of(&catalog, duty.foreign_key) else { return Ok(()) };
            let (action, mut parents) = (link.action_on(duty.event), duty.keys.clone());
            parents.retain(|_, parent| self.forbids_children(link, action, parent));
            // The lease waits for whoever may be deleting the child.
            let locking = Locking { to_fill: true, ..Locking::new(Mode::Shared, self.session.patience()) };
            let children = match self.lease_children(link, &parents, locking, settled.clone(), 1).await {
                Err(error) if self.outlasts_change(&error, &catalog).await? => continue,
                children => children?,
            };
            let Some((_, row)) = children.first() else { return Ok(()) };
            return Err(self.still_referenced(link, action, &parents[&link.reference_in(row)?].values));
        }
    }

    /// All the rows that refer to `parents`, or `most` of them, apart from those that are `leased`.
    pub(super) async fn lease_children(
        &mut self,
        link: &Link,
        parents: &Keys,
        locking: Locking,
        mut leased: HashSet<Key>,
        most: usize,
    ) -> Result<Vec<(Key, Values)>> {
        let (stored, mut children, mut held) = (Stored::new(&link.child), Vec::new(), Held::default());
        loop {
            let (began, before) = (self.session.node.host.clock.now(), children.len());
            let found = self.latest_children(link, parents, &leased, most).await?;
            for keys in found.chunks(BATCH_ROWS) {
                for (key, row) in self.lease_keys(stored.storage(), keys.iter(), locking).await? {
                    let row = stored.layout.decode(&row)?;
                    held.add_values(&row)?;
                    if parents.contains_key(&link.reference_in(&row)?) {
                        children.push((key, row));
                    }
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
}
