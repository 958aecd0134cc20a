//! A deep cascade within one table, as down a linked list, would take its rounds for each level. So now and then it reads
//! the table, and deletes at once all the descendants that it finds. Their own duty then finds any that it missed.

use lg_catalog::{Catalog, KeyAction};
use lg_query::plan::RowLock;
use lg_types::{HashMap, HashSet, Key, Result};
use lg_value::{Value, key};

use super::{Duty, Event, Keys, Link, key_in, pick};
use crate::driver::Executor;
use crate::program::Writing;
use crate::run::{Arguments, BATCH_ROWS, Edit, Held};
use crate::system::Vocabulary;

/// The first level at which it does so. It tries again each time that the depth has doubled.
const DEEP: usize = 16;
/// Reading this many rows takes about as long as one level, so a try in vain at most doubles the time so far.
const ROWS_A_LEVEL: usize = 512;
/// What a row's keys take while they are kept.
const ROW_BYTES: usize = 512;

/// For each parent's key, its children: the key by which others refer to each, and what is kept of it.
struct Family<T>(HashMap<Key, Vec<(Key, T)>>);

impl<T> Family<T> {
    fn add(&mut self, link: &Link, reference: &[Value], own: Key, kept: T) -> Result<()> {
        if !reference.iter().any(Value::is_null) {
            self.0.entry(key::encode(&link.as_parent(reference)?)).or_default().push((own, kept));
        }
        Ok(())
    }

    fn descendants_of(mut self, parents: &Keys) -> Vec<T> {
        let (mut waiting, mut found) = (Vec::from_iter(parents.keys().cloned()), Vec::new());
        while let Some(parent) = waiting.pop() {
            for (own, kept) in self.0.remove(&parent).unwrap_or_default() {
                waiting.push(own);
                found.push(kept);
            }
        }
        found
    }
}

impl Link {
    /// It cascades within its table. That has no triggers, and no table refers to it twice, since the order of deletions would then matter.
    fn is_chain(&self, catalog: &Catalog) -> bool {
        let mut referring = HashSet::default();
        self.child.oid == self.parent.oid
            && self.child.triggers.is_empty()
            && self.key.rules.on_delete == KeyAction::Cascade
            && catalog.references_to(self.parent.oid).all(|(table, _)| referring.insert(table.oid))
    }
}

impl Executor<'_> {
    /// For a duty at this `depth` of a cascade. Returns whether it wrote.
    pub(super) async fn delete_ahead(&mut self, duty: &Duty, depth: usize) -> Result<bool> {
        if depth < DEEP || !depth.is_power_of_two() || duty.event != Event::ParentDeleted {
            return Ok(false);
        }
        let (catalog, parents) = (self.session.catalog(), &duty.keys);
        let Some(link) = &Link::of(&catalog, duty.foreign_key).filter(|link| link.is_chain(&catalog)) else {
            return Ok(false);
        };
        self.session.venue.heavy().await;
        let mut likely = self.read_family(link, depth * ROWS_A_LEVEL).await?.descendants_of(parents);
        likely.sort_unstable();

        // Any of them may have been given another parent since, so only the leased rows count.
        let writing = Writing::of(Vocabulary::beside(&catalog), &link.child)?;
        let locking = self.locking(RowLock::to_delete(&link.child, &catalog));
        let (mut leased, mut held) = (Family(HashMap::default()), Held::default());
        for keys in likely.chunks(BATCH_ROWS) {
            for (key, row) in self.lease_keys(writing.stored.storage(), keys.iter(), locking).await? {
                let row = writing.stored.layout.decode(&row)?;
                held.add_values(&row)?;
                let (reference, own) =
                    (pick(&row, &link.key.columns), key_in(&row, &link.key.parent_columns));
                leased.add(link, &reference, own, Edit { old: Some((key, row)), new: None })?;
            }
        }
        let edits = leased.descendants_of(parents);
        let arguments = Arguments::new(Vec::new(), self.session.context());
        self.write(&writing, &edits, &arguments).await.map(|()| !edits.is_empty())
    }

    /// The primary keys of up to `most` rows.
    async fn read_family(&mut self, link: &Link, most: usize) -> Result<Family<Key>> {
        let (mut family, mut count, width) = (Family(HashMap::default()), 0, link.key.columns.len());
        let add = |row: Vec<Value>| {
            family.add(
                link,
                &row[..width],
                key::encode(&row[width..2 * width]),
                key::encode(&row[2 * width..]),
            )?;
            count += 1;
            Ok(count < most && lg_memory::has_room(count * ROW_BYTES))
        };
        let columns = [&link.key.columns[..], &link.key.parent_columns, &link.child.key].concat();
        self.scan_latest(&link.child, &columns, add).await.map(|()| family)
    }
}
