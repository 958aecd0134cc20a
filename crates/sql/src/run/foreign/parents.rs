//! The child's side: finds its parents, and shares their keys until the transaction ends.

use lg_txn::{Isolation, Locking};
use lg_types::{HashSet, Key, Mode, Result, Span, error, shrunk};
use lg_value::{Value, key};

use super::{Duty, Keys, Link};
use crate::driver::Executor;
use crate::run::index;

/// With more parents than this at once, one lease on all keys of their table takes the place of one for each.
fn many_parents() -> usize {
    shrunk(16_384, 50)
}

impl Executor<'_> {
    /// Whether a large write should call [`Executor::find_parents_early`].
    pub(in crate::run) fn needs_many_parents(&self) -> bool {
        // A later write of the statement, or a later action, may bring them.
        if self.session.txn.hides_writes() || self.attempt.duties.wave.is_some() {
            return false;
        }
        self.attempt.duties.queue.iter().any(|duty| duty.keys.len() > many_parents())
            && self.only_needs_other_tables()
    }

    /// Keeps the duties of a load from growing with its size. A deferred check keeps only the parents that are missing.
    pub(in crate::run) async fn find_parents_early(&mut self) -> Result<()> {
        for duty in std::mem::take(&mut self.attempt.duties.queue) {
            let Some(link) = Link::of(&self.session.catalog(), duty.foreign_key) else { continue };
            if !self.session.transaction.deferred.covers(&link.key) {
                self.require_parents(&duty, false).await?;
            } else if let Some((_, keys)) = self.look_for_parents(&duty).await? {
                self.session.transaction.deferred.push(Duty { keys, ..duty });
            }
        }
        Ok(())
    }

    pub(super) async fn require_parents(&mut self, duty: &Duty, may_be_outdated: bool) -> Result<()> {
        while let Some((link, missing)) = self.look_for_parents(duty).await? {
            if !self.session.txn.owes_leases() {
                return Box::pin(self.refuse_orphans(&link, missing, may_be_outdated)).await;
            }
            // A duplicate key comes first, and whoever holds these leases may bring the parents.
            Box::pin(self.take_owed_leases()).await?;
        }
        Ok(())
    }

    /// Returns those that are missing, if any are.
    async fn look_for_parents(&mut self, duty: &Duty) -> Result<Option<(Link, Keys)>> {
        loop {
            let catalog = self.session.catalog();
            let Some(link) = Link::of(&catalog, duty.foreign_key) else { return Ok(None) };
            match self.missing_parents(&link, &duty.keys).await {
                Err(error) if self.outlasts_change(&error, &catalog).await? => {}
                missing => return Ok(Some((link, missing?)).filter(|(_, missing)| !missing.is_empty())),
            }
        }
    }

    async fn refuse_orphans(&mut self, link: &Link, missing: Keys, may_be_outdated: bool) -> Result<()> {
        let Some(first) = missing.values().min_by_key(|noted| noted.turn) else { return Ok(()) };
        if !may_be_outdated {
            return self.refuse_orphan(link, &first.values).await;
        }
        let mut parents = Keys::default();
        for (_, mut noted) in missing {
            noted.values = link.as_parent(&noted.values)?;
            parents.insert(key::encode(&noted.values), noted);
        }
        // Older rows may break a key that is `NOT VALID`.
        let most = if link.key.rules.is_not_valid { usize::MAX } else { 1 };
        let (found, storage) = (
            self.latest_children(link, &parents, &HashSet::default(), most).await?,
            lg_txn::Table::system(link.child.id),
        );
        let own =
            self.session.txn.written_since(storage.id, found.iter().cloned(), &Default::default()).await?;
        let is_own = |key: &Key| most == 1 || own.contains(key);
        let Some(key) = found.into_iter().find(is_own) else { return Ok(()) };
        let Some(row) = self.session.txn.get(storage, key).await? else { return Err(concurrent_change()) };
        self.refuse_orphan(link, &super::pick(&link.child.layout().decode(&row)?, &link.key.columns)).await
    }

    /// Fails for a child with these values.
    async fn refuse_orphan(&mut self, link: &Link, values: &[Value]) -> Result<()> {
        if self.session.transaction.relies_on_errors()
            && let Some(address) = link.address_for(values)?
            && self.session.txn.get(link.directory(), address).await?.is_some()
        {
            return Err(concurrent_change());
        }
        Err(self.no_parent(link, values))
    }

    /// Those of `wanted` that no parent has. The others' parents keep their keys from here on.
    async fn missing_parents(&mut self, link: &Link, wanted: &Keys) -> Result<Keys> {
        let is_many = wanted.len() > many_parents();
        self.session.txn.note_entries(link.parent.id);
        if is_many {
            self.session.txn.share_all_keys(link.parent_storage(), self.session.patience()).await?;
        }
        let mut missing = Keys::default();
        for some in Vec::from_iter(wanted).chunks(many_parents()) {
            let mut addresses = Vec::with_capacity(some.len());
            for (_, noted) in some {
                addresses.push(link.address_for(&noted.values)?);
            }
            let mut found =
                self.share_visible_parents(link, addresses.iter().flatten().cloned().collect()).await?;
            if found.is_empty() && Box::pin(self.meet_lock_on_parents(link)).await? {
                found =
                    self.share_visible_parents(link, addresses.iter().flatten().cloned().collect()).await?;
            }
            let absent = some
                .iter()
                .zip(addresses)
                .filter(|(_, at)| !at.as_ref().is_some_and(|at| found.contains(at)));
            missing.extend(absent.map(|(&(key, noted), _)| (key.clone(), noted.clone())));
        }
        Ok(missing)
    }

    /// A look in an index leases nothing, though whoever has locked its table may be adding the parent. Returns whether to look again.
    async fn meet_lock_on_parents(&mut self, link: &Link) -> Result<bool> {
        let (wait, txn) = (self.session.patience(), &mut self.session.txn);
        let has_met = txn.holds_any_in(link.parent.id) || txn.leases.has_any_in(link.parent.id);
        if !has_met {
            let locking = Locking { wait, ..Locking::without_rows(Mode::KeyShare) };
            txn.lock(link.parent_storage(), vec![Span::Key(Key::default())], locking).await?;
        }
        Ok(!has_met)
    }

    /// At REPEATABLE READ a parent must be in the snapshot, and one that has gone or got another key since is a conflict.
    async fn share_visible_parents(&mut self, link: &Link, addresses: Vec<Key>) -> Result<HashSet<Key>> {
        let (transaction, directory) = (&self.session.transaction, link.directory());
        let is_new = transaction.draft.as_ref().is_some_and(|draft| draft.created.contains(&directory.id));
        if transaction.isolation() != Isolation::RepeatableRead || is_new {
            return self.share_parents(link, addresses).await;
        }
        let visible = Box::pin(self.session.txn.get_all(directory, addresses, None)).await?;
        let found = self.share_parents(link, visible.iter().map(|(key, _)| key.clone()).collect()).await?;
        if !visible.iter().all(|(key, _)| found.contains(key)) {
            return Err(concurrent_change());
        }
        let row_key = |(key, entry)| match link.parent_index() {
            Some(unique) => lg_query::plan::row_key(unique.keys.len(), &entry),
            None => Ok(key),
        };
        let (keys, storage) =
            (visible.into_iter().map(row_key).collect::<Result<Vec<_>>>()?, link.parent_storage());
        // A value may have passed to another row, by a commit that this row's owner has yet to hear of.
        let wait = self.session.patience();
        self.nest().at_latest().session.txn.share_keys(storage, keys.clone(), wait).await?;
        Box::pin(self.session.txn.check_keys_kept(storage, keys)).await?;
        Ok(found)
    }

    /// Returns the addresses of the rows whose keys it has shared.
    async fn share_parents(&mut self, link: &Link, mut addresses: Vec<Key>) -> Result<HashSet<Key>> {
        let (wait, latest) = (self.session.patience(), self.nest().at_latest());
        let (txn, storage) = (&mut latest.session.txn, link.parent_storage());
        let Some(unique) = link.parent_index() else {
            return Ok(txn
                .share_keys(storage, addresses, wait)
                .await?
                .into_iter()
                .map(|(key, _)| key)
                .collect());
        };
        let (layout, mut found, mut tried) = (link.parent.layout(), HashSet::default(), HashSet::default());
        // An entry is not leased, so its value may pass to another row meanwhile.
        while !addresses.is_empty() {
            let mut keys = Vec::new();
            for (address, entry) in
                txn.get_all(link.directory(), std::mem::take(&mut addresses), None).await?
            {
                let key = lg_query::plan::row_key(unique.keys.len(), &entry)?;
                if tried.insert((address.clone(), key.clone())) {
                    addresses.push(address);
                    keys.push(key);
                }
            }
            for (_, row) in txn.share_keys(storage, keys, wait).await? {
                found.extend(index::referenced_key(unique, &layout.decode(&row)?));
            }
            addresses.retain(|address| !found.contains(address));
        }
        Ok(found)
    }
}

fn concurrent_change() -> lg_types::Error {
    error!(SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
}
