//! What a statement does in another role's name, and which functions that role may call.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use lg_catalog::{Catalog, Oid, Role, Routine};
use lg_types::{Result, error};

use super::Session;
use crate::driver::Executor;

/// A statement that goes on with its own attempt, but as another role until this is dropped.
pub struct Acting<'a> {
    executor: Executor<'a>,
    role: (Arc<str>, Oid),
    was_in_definer: bool,
}

impl Session {
    /// Only for a frame or an [`Acting`], which put the role back.
    pub fn act_for(&mut self, role: &Role) {
        (self.role, self.role_oid) = (role.name.as_str().into(), role.oid);
        self.transaction.nesting.is_in_definer = true;
    }
}

impl Executor<'_> {
    /// For the action of a foreign key, which counts as a trigger too, as in PostgreSQL.
    pub fn acting_for(&mut self, name: &str) -> Result<Acting<'_>> {
        let (session, catalog) = (&*self.session, self.session.catalog());
        let (role, was_in_definer) =
            ((session.role.clone(), session.role_oid), session.transaction.nesting.is_in_definer);
        let dropped = || error!(INSUFFICIENT_PRIVILEGE, "role \"{name}\" has been dropped");
        self.session.act_for(catalog.role(name).ok_or_else(dropped)?);
        self.session.transaction.nesting.trigger_depth += 1;
        Ok(Acting {
            executor: Executor { session: self.session, attempt: self.attempt },
            role,
            was_in_definer,
        })
    }

    /// Comes before every call, however it was bound. A statement finishes by the rights that it was planned with.
    pub fn check_may_call(&self, routine: &Routine, catalog: &Catalog) -> Result<()> {
        let role = &self.session.role;
        let was_allowed = |planned: &Arc<Catalog>| {
            planned.routine_numbered(routine.oid).is_some_and(|own| planned.check_execute(role, own).is_ok())
        };
        if self.attempt.catalog.as_ref().is_some_and(was_allowed) {
            return Ok(());
        }
        catalog.check_execute(role, routine)
    }
}

impl<'a> Deref for Acting<'a> {
    type Target = Executor<'a>;

    fn deref(&self) -> &Executor<'a> {
        &self.executor
    }
}

impl DerefMut for Acting<'_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.executor
    }
}

impl Drop for Acting<'_> {
    fn drop(&mut self) {
        let session = &mut *self.executor.session;
        (session.role, session.role_oid) = self.role.clone();
        session.transaction.nesting.is_in_definer = self.was_in_definer;
        session.transaction.nesting.trigger_depth -= 1;
    }
}
