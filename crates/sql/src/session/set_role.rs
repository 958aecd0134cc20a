//! `SET ROLE`. The choice is a setting, so it ends or is undone as any other. Limits and leases stay the login's.

use std::sync::{Arc, Weak};

use lg_catalog::{ADMIN, Catalog};
use lg_types::{Result, error};

use super::Session;

impl Session {
    fn chosen_role(&self) -> &Arc<str> {
        self.settings.role.as_ref().unwrap_or(&self.activity.role)
    }

    pub(super) fn check_may_set_role(&self, role: Option<&str>) -> Result<()> {
        self.check_not_acting("role")?;
        role.map_or(Ok(()), |role| self.check_may_become(&self.catalog(), role))
    }

    /// For a setting that goes by the login's rights, which another role's code must not borrow.
    pub(super) fn check_not_acting(&self, setting: &str) -> Result<()> {
        if self.transaction.nesting.is_in_definer {
            return Err(error!(
                INSUFFICIENT_PRIVILEGE,
                "cannot set parameter \"{setting}\" while acting for another role"
            ));
        }
        Ok(())
    }

    fn check_may_become(&self, catalog: &Catalog, role: &str) -> Result<()> {
        if catalog.role(role).is_none() {
            Err(error!(INVALID_PARAMETER_VALUE, "role \"{role}\" does not exist"))
        } else if !catalog.acts_as(&self.activity.role, role) {
            Err(error!(INSUFFICIENT_PRIVILEGE, "permission denied to set role \"{role}\""))
        } else if catalog.is_superuser(&self.activity.role) {
            Ok(())
        } else {
            // Until then a membership gave none of the role's powers, and `finalize` names those that would.
            self.node.check_finalized(6, "SET ROLE")
        }
    }

    /// The right to the role may have been revoked since it was chosen.
    pub(crate) fn check_chosen_role(&self, catalog: &Catalog) -> Result<()> {
        match &self.settings.role {
            Some(role) if self.check_may_become(catalog, role).is_err() => {
                Err(error!(INSUFFICIENT_PRIVILEGE, "this session may no longer act as role \"{role}\"")
                    .with_detail("RESET ROLE."))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn follow_chosen_role(&mut self) {
        self.role = self.chosen_role().clone();
        self.role_oid = self.catalog().role(&self.role).map_or(0, |role| role.oid);
        self.is_admin = *self.role == *ADMIN && *self.activity.role == *ADMIN;
        // So that the next statement checks the choice against a catalog that it has confirmed.
        self.followed = Weak::new();
    }
}
