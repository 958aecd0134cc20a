//! Carries a draft over the changes of rights that a superuser has committed past it.
//!
//! Such a change does not wait for the lease on definitions, which any role that may define something can hold for as
//! long as it likes. It alters or drops roles, and takes privileges away. It makes nothing and touches no storage.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::{Access, Catalog, Oid};
use lg_types::{Error, HashMap, Result, error};

use super::Draft;

pub(super) fn concurrent_change() -> Error {
    error!(SERIALIZATION_FAILURE, "could not serialize access due to a concurrent change to the catalog")
}

/// Finds a relation's number and privileges.
type Parts<T> = fn(&mut T) -> (Oid, &mut Access);

/// Gives `own` the privileges that `latest` has changed since `base`. Fails if both have, or if anything else differs.
fn carry<T: Clone + PartialEq>(
    [base, latest]: [&BTreeMap<String, Arc<T>>; 2],
    own: &mut BTreeMap<String, Arc<T>>,
    parts: Parts<T>,
) -> Result<()> {
    let (mut changes, mut is_alike) = (HashMap::default(), base.len() == latest.len());
    for (old, new) in base.values().zip(latest.values()).filter(|(old, new)| old != new) {
        let (mut old, mut new) = (T::clone(old), T::clone(new));
        let ((oid, before), (_, after)) = (parts(&mut old), parts(&mut new));
        changes.insert(oid, (std::mem::take(before), std::mem::take(after)));
        is_alike &= old == new;
    }
    if !is_alike {
        return Err(error!(SERIALIZATION_FAILURE, "the transaction lost its lease on the catalog"));
    }
    // By number, since the draft may have renamed it.
    for relation in own.values_mut().filter(|_| !changes.is_empty()) {
        let mut changed = T::clone(relation);
        let (oid, access) = parts(&mut changed);
        let Some((before, after)) = changes.get(&oid) else { continue };
        if std::mem::replace(access, after.clone()) != *before {
            return Err(concurrent_change());
        }
        *relation = Arc::new(changed);
    }
    Ok(())
}

fn names_role(catalog: &Catalog, role: &str) -> bool {
    let relations = catalog.tables.keys().chain(catalog.views.keys()).chain(catalog.sequences.keys());
    let mut accesses = relations.filter_map(|name| catalog.access(name));
    accesses.any(|access| access.names(role))
        || catalog.roles.values().any(|member| member.member_of.contains(role))
}

impl Draft {
    /// Does nothing unless `latest` is newer than its base.
    pub fn rebase(&mut self, latest: &Arc<Catalog>) -> Result<()> {
        let base = &self.base;
        if latest.version <= base.version {
            return Ok(());
        }
        let mut own = Catalog::clone(&self.current);
        carry([&base.tables, &latest.tables], &mut own.tables, |own| (own.oid, &mut own.access))?;
        carry([&base.views, &latest.views], &mut own.views, |own| (own.oid, &mut own.access))?;
        carry([&base.sequences, &latest.sequences], &mut own.sequences, |own| (own.oid, &mut own.access))?;
        for name in
            base.roles.keys().chain(latest.roles.keys().filter(|name| !base.roles.contains_key(*name)))
        {
            let (old, new) = (base.roles.get(name), latest.roles.get(name));
            // By address, since a statement that left a role as it was still means it to be so at its commit.
            if own.roles.get(name).map(Arc::as_ptr) != old.map(Arc::as_ptr) {
                if old == new {
                    continue;
                }
                return Err(concurrent_change());
            }
            own.roles.remove(name);
            own.roles.extend(new.map(|new| (name.clone(), new.clone())));
        }
        if base.roles.keys().any(|name| !latest.roles.contains_key(name) && names_role(&own, name)) {
            return Err(concurrent_change());
        }
        // Above every number that it has given to an object.
        own.version += latest.version - base.version;
        (self.base, self.current) = (latest.clone(), Arc::new(own));
        Ok(())
    }
}
