//! Tells whether a statement that relied on the node's copy of the catalog can have missed a change of rights.

use std::sync::Weak;

use futures::FutureExt;
use futures::future::BoxFuture;
use lg_catalog::{Catalog, Change, Entry};
use lg_types::warrant::Grounds;
use lg_types::{Result, Timestamp, error};
use parking_lot::Mutex;

use crate::Store;

/// Lasts until a check finds changed rights of which the node may not have been told in time.
pub struct Spell<Plans> {
    store: Weak<Store<Plans>>,
    /// When the last check began that did not end it.
    checked: Mutex<Timestamp>,
}

impl<Plans> Spell<Plans> {
    pub fn new(store: Weak<Store<Plans>>) -> Spell<Plans> {
        Spell { store, checked: Mutex::default() }
    }

    pub fn next(&self) -> Spell<Plans> {
        Spell::new(self.store.clone())
    }

    pub fn extend_to(&self, time: Timestamp) {
        *self.checked.lock() = time;
    }

    fn covers(&self, time: Timestamp) -> bool {
        time < *self.checked.lock()
    }
}

impl<Plans: Default + Send + Sync + 'static> Grounds for Spell<Plans> {
    fn confirm(&self, time: Timestamp) -> BoxFuture<'_, Result<()>> {
        async move {
            if let Some(store) = self.store.upgrade().filter(|_| !self.covers(time)) {
                store.check().await?;
            }
            self.covers(time).then_some(()).ok_or_else(|| {
                error!(
                    SYSTEM_ERROR,
                    "roles or privileges changed while this node was out of touch: try again"
                )
            })
        }
        .boxed()
    }
}

/// A view's definition says which rows it grants, and no tablet would refuse an old one.
pub fn rights_differ(old: &Catalog, new: &Catalog) -> bool {
    old.changes(new).any(|Change { old, new, .. }| match (old, new) {
        (Some(Entry::Role(_) | Entry::View(_)), _) => true,
        (Some(old), Some(new)) => old.access() != new.access(),
        _ => false,
    })
}
