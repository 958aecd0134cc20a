//! Bounds the old catalogs that sessions keep alive (journal/old-catalogs.md). The node allocated them, so no session's
//! account shows them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use lg_catalog::{Catalog, Oid};
use lg_types::{Result, error};
use parking_lot::Mutex;

use super::Session;

/// About what a version takes beside its own definitions.
const VERSION_BYTES: usize = 16 << 10;
/// One role may keep this part of the node's budget, or else twice the catalog.
const SHARES: usize = 8;

/// A role's claim to a catalog.
pub struct Kept(pub Arc<Catalog>);

/// By role, the oldest first.
#[derive(Default)]
pub struct KeptCatalogs(Mutex<BTreeMap<Oid, Vec<Claim>>>);

struct Claim {
    kept: Weak<Kept>,
    /// The catalog that came next when it was last measured, and what that no longer has.
    beyond: (Weak<Catalog>, usize),
}

impl Claim {
    fn bytes_beyond(&mut self, own: &Catalog, next: &Arc<Catalog>) -> usize {
        if self.beyond.0.as_ptr() != Arc::as_ptr(next) {
            let replaced = own.edits(next).filter_map(|edit| edit.old).map(lg_catalog::Entry::bytes);
            self.beyond = (Arc::downgrade(next), VERSION_BYTES + replaced.sum::<usize>());
        }
        self.beyond.1
    }
}

impl Session {
    /// `None` if its role's sessions on this node keep too much of earlier ones.
    pub(super) fn claim(&self, catalog: &Arc<Catalog>) -> Option<Arc<Kept>> {
        let mut roles = self.node.kept_catalogs.0.lock();
        let claims = roles.entry(self.activity.role_oid).or_default();
        let mut held = Vec::new();
        claims.retain(|own| own.kept.upgrade().map(|kept| held.push(kept)).is_some());
        if let Some(same) = held.iter().find(|own| Arc::ptr_eq(&own.0, catalog)) {
            return Some(same.clone());
        }
        let later = held.iter().skip(1).map(|own| &own.0).chain([catalog]);
        let bytes: usize = claims
            .iter_mut()
            .zip(&held)
            .zip(later)
            .map(|((claim, own), next)| claim.bytes_beyond(&own.0, next))
            .sum();
        if bytes > (lg_memory::usage().budget / SHARES).max(2 * catalog.bytes()) {
            return None;
        }
        let kept = Arc::new(Kept(catalog.clone()));
        claims.push(Claim { kept: Arc::downgrade(&kept), beyond: Default::default() });
        Some(kept)
    }

    /// For a snapshot or a cursor, which keeps the present catalog while it is open.
    pub fn keep_catalog(&mut self) -> Result<()> {
        let catalog = self.catalog();
        if self.transaction.pinned.is_none() && !self.portals.has_recent() {
            self.transaction.kept.clear();
        }
        if self.transaction.kept.last().is_some_and(|own| Arc::ptr_eq(&own.0, &catalog))
            // Its account has paid for what a draft has of its own.
            || self.transaction.holds_catalog()
            || catalog.is_superuser(&self.activity.role)
        {
            return Ok(());
        }
        let kept = self.claim(&catalog).ok_or_else(|| {
            error!(OUT_OF_MEMORY, "this role's open snapshots and cursors keep too many replaced definitions")
        })?;
        self.transaction.kept.push(kept);
        Ok(())
    }
}
