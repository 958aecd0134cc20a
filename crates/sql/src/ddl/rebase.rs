//! Carries a draft over the changes that were committed past it: to rights, by a superuser, or to temporary objects.
//!
//! A change of rights does not wait for the lease on definitions, which any role that may define something can hold for as
//! long as it likes. It alters or drops roles, and takes privileges away. It makes nothing and touches no storage.
//!
//! A draft that has only changed temporary objects holds no lease, and is carried over any change.

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_catalog::{Catalog, Change, Entry, FullName, Oid, Role, Space};
use lg_types::{Error, Result, error};

use super::{Draft, Lease};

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

pub fn is_temporary(change: Change, old: &Catalog, new: &Catalog) -> bool {
    change.old.is_none_or(|entry| old.is_temporary(entry))
        && change.new.is_none_or(|entry| new.is_temporary(entry))
}

/// All that `next` leads to from `start`, in one step or more.
fn reach<I: Iterator<Item = Oid>>(
    start: impl Iterator<Item = Oid>,
    next: impl Fn(Oid) -> I,
) -> BTreeSet<Oid> {
    let (mut open, mut reached) = (Vec::from_iter(start), BTreeSet::new());
    while let Some(oid) = open.pop() {
        open.extend(next(oid).filter(|&oid| reached.insert(oid)));
    }
    reached
}

/// Whether an entry that was changed on the way from `base` to `one` needs something that was on the way to `other`.
/// A domain changes with all that it is built on.
fn builds_on_change(base: &Catalog, one: &Catalog, other: &Catalog) -> bool {
    let changed =
        || base.changes(other).filter(|change| !changes_only_rights(*change)).map(|change| change.oid);
    let domains_on =
        |oid| one.dependents(oid).filter(|user| matches!(user, Entry::UserType(_))).map(Entry::oid);
    changed().chain(reach(changed(), domains_on)).flat_map(|oid| one.dependents(oid)).any(|user| {
        !changes_only_rights(Change { oid: user.oid(), old: base.entry(user.oid()), new: Some(user) })
    })
}

/// The same for lasting entries, but by any chain, and also one that has been cut or dropped. Those that are changed
/// side by side must have nothing to do with each other.
fn is_related(base: &Catalog, one: &Catalog, other: &Catalog) -> bool {
    let lasting = |new| {
        base.changes(new).filter(move |&own| !changes_only_rights(own) && !is_temporary(own, base, new))
    };
    let changed = lasting(other).flat_map(|own| own.old.into_iter().flat_map(Entry::parts).chain([own.oid]));
    let users = reach(changed, |oid| base.dependents(oid).chain(one.dependents(oid)).map(Entry::oid));
    lasting(one).any(|own| users.contains(&own.oid))
}

/// Whether an entry got a name on the way from `base` to `one` that `other` has given away, or has no schema for.
fn lacks_place(base: &Catalog, one: &Catalog, other: &Catalog) -> bool {
    base.changes(one).filter_map(|change| change.new).filter(|new| !one.is_temporary(new)).any(|new| {
        let (space, within) = new.place();
        let has = |catalog: &Catalog, name: &str| match space {
            Space::Relations | Space::Types => {
                let name = FullName::new(within, name);
                catalog.has_relation(&name) || catalog.user_type(&name).is_some()
            }
            Space::Routines => catalog
                .overloads(within, name)
                .any(|own| new.routine().is_some_and(|new| own.takes_the_same_as(new))),
            Space::Extensions => catalog.entries().any(|own| own.place().0 == space && own.name() == name),
            Space::Schemas => catalog.schema(within, name).is_some(),
            Space::Databases => catalog.database(name).is_ok(),
            Space::Roles => catalog.role(name).is_some(),
            Space::Publications => catalog.publication(within, name).is_ok(),
        };
        base.entry(within).is_some() && other.entry(within).is_none()
            || new.names().any(|(_, name)| has(other, name) && !has(base, name))
    })
}

fn names_role(catalog: &Catalog, role: &str) -> bool {
    catalog.relation_naming(role).is_some() || catalog.roles().any(|member| member.member_of.contains(role))
}

/// Memberships that are sound apart can form a cycle together.
fn is_own_member(catalog: &Catalog, role: &Role) -> bool {
    role.member_of.iter().any(|group| catalog.is_member(group, &role.name))
}

impl Draft {
    /// Does nothing unless `latest` is newer than its base.
    pub fn rebase(&mut self, latest: &Arc<Catalog>) -> Result<()> {
        let base = &self.base;
        if latest.version <= base.version {
            return Ok(());
        }
        // With the catalog in hand, it has read through views without their leases.
        let has_let_pass =
            |change: Change| self.lease == Lease::Aside && !matches!(change.old, Some(Entry::View(_)));
        let may_pass = |change| {
            self.follows_others
                || has_let_pass(change)
                || changes_only_rights(change)
                || is_temporary(change, base, latest)
        };
        if !base.changes(latest).all(may_pass) {
            if !self.holds_catalog() {
                return Err(concurrent_change());
            }
            return Err(error!(SERIALIZATION_FAILURE, "the transaction lost its lease on the catalog"));
        }
        self.carry_over(latest)
    }

    /// Goes back to a savepoint, but not behind the changes of others that it has taken in since.
    pub fn restore(&mut self, base: Arc<Catalog>, current: Arc<Catalog>) {
        let latest = std::mem::replace(&mut self.base, base);
        self.current = current;
        if latest.version > self.base.version {
            // If they clash, its next statement says so.
            let _ = self.carry_over(&latest);
        }
    }

    /// Fails if its own changes clash with those that `latest` has.
    fn carry_over(&mut self, latest: &Arc<Catalog>) -> Result<()> {
        let base = &self.base;
        let clashes = |one, other| {
            builds_on_change(base, one, other)
                || is_related(base, one, other)
                || lacks_place(base, one, other)
        };
        if clashes(latest, &self.current) || clashes(&self.current, latest) {
            return Err(concurrent_change());
        }
        let mut own = Catalog::clone(latest);
        // Edits, since a statement that left a role as it was still means it to be so at its commit.
        for Change { oid, old, new } in base.edits(&self.current) {
            let now = latest.entry(oid);
            let mut numbers = new.into_iter().flat_map(Entry::parts).chain([oid]);
            if numbers.any(|oid| base.entry_with(oid).is_none() && latest.entry_with(oid).is_some()) {
                return Err(concurrent_change());
            }
            let is_contested = old.is_some_and(|old| !now.is_some_and(|now| now.is_like(old)));
            let theirs = Change { oid, old, new: now };
            match (new, now.and_then(Entry::access)) {
                (Some(new), _) if !is_contested => own.put(new.clone()),
                (Some(new), Some(access))
                    if new.access() == old.and_then(Entry::access) && changes_only_rights(theirs) =>
                {
                    own.put(new.with_access(access.clone()))
                }
                (None, _) if !is_contested => own.remove(oid),
                (None, Some(_)) if changes_only_rights(theirs) || is_temporary(theirs, base, latest) => {
                    own.remove(oid)
                }
                _ => return Err(concurrent_change()),
            }
        }
        let dropped =
            base.changes(latest).chain(base.changes(&self.current)).filter(|change| change.new.is_none());
        let is_gone = |role: &&Arc<Role>| latest.entry(role.oid).is_none() || own.role(&role.name).is_none();
        if dropped
            .filter_map(|change| change.old?.role())
            .filter(is_gone)
            .any(|role| names_role(&own, &role.name))
        {
            return Err(concurrent_change());
        }
        if base
            .changes(&self.current)
            .filter_map(|change| change.new?.role())
            .any(|role| is_own_member(&own, role))
        {
            return Err(concurrent_change());
        }
        // Above every number that it has given to an object.
        if self.lease != Lease::Aside {
            own.version += self.current.version - base.version;
        }
        (self.base, self.current) = (latest.clone(), Arc::new(own));
        Ok(())
    }
}
