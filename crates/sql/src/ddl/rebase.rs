//! Carries a draft over the changes of rights that a superuser has committed past it.
//!
//! Such a change does not wait for the lease on definitions, which any role that may define something can hold for as
//! long as it likes. It alters or drops roles, and takes privileges away. It makes nothing and touches no storage.

use std::sync::Arc;

use lg_catalog::{Catalog, Change, Entry};
use lg_types::{Error, Result, error};

use super::Draft;

pub(super) fn concurrent_change() -> Error {
    error!(SERIALIZATION_FAILURE, "could not serialize access due to a concurrent change to the catalog")
}

fn changes_only_rights(change: Change) -> bool {
    match (change.old, change.new) {
        (Some(Entry::Role(_)), _) => true,
        (Some(old), Some(new)) => {
            new.access().is_some_and(|access| old.with_access(access.clone()).is_like(new))
        }
        _ => false,
    }
}

fn names_role(catalog: &Catalog, role: &str) -> bool {
    catalog.relation_naming(role).is_some() || catalog.roles().any(|member| member.member_of.contains(role))
}

impl Draft {
    /// Does nothing unless `latest` is newer than its base.
    pub fn rebase(&mut self, latest: &Arc<Catalog>) -> Result<()> {
        let base = &self.base;
        if latest.version <= base.version {
            return Ok(());
        }
        if !base.changes(latest).all(changes_only_rights) {
            return Err(error!(SERIALIZATION_FAILURE, "the transaction lost its lease on the catalog"));
        }
        let mut own = Catalog::clone(latest);
        // Edits, since a statement that left a role as it was still means it to be so at its commit.
        for Change { oid, old, new } in base.edits(&self.current) {
            let now = latest.entry(oid);
            let is_contested = old.is_some_and(|old| !now.is_some_and(|now| now.is_like(old)));
            match (new, now.and_then(Entry::access)) {
                (Some(new), _) if !is_contested => own.put(new.clone()),
                (Some(new), Some(access)) if new.access() == old.and_then(Entry::access) => {
                    own.put(new.with_access(access.clone()))
                }
                (None, access) if !is_contested || access.is_some() => own.remove(oid),
                _ => return Err(concurrent_change()),
            }
        }
        let dropped = base.changes(latest).filter(|change| change.new.is_none());
        if dropped.filter_map(|change| change.old).any(|role| names_role(&own, role.name())) {
            return Err(concurrent_change());
        }
        // Above every number that it has given to an object.
        own.version = self.current.version + latest.version - base.version;
        (self.base, self.current) = (latest.clone(), Arc::new(own));
        Ok(())
    }
}
