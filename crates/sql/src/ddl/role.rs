//! Roles, ownership, `GRANT` and `REVOKE`. None of these waits for a table's leases.

use std::sync::Arc;

use lg_catalog::{Access, PUBLIC, Privilege, Role, no_such_relation};
use lg_types::{Error, Result, SqlState, error};

use super::dependents::still_needed;
use super::{Editor, check_name};
use crate::ADMIN;
use crate::syntax::{Grant, GrantOn, RoleOption, refuse};

/// No new role gets this name, but 0.1.0 allowed it.
const NONE: &str = "none";

/// Hashing cannot be interrupted, and one that is hashed already is stored as it is.
const MAX_PASSWORD_BYTES: usize = 4096;

fn reserved(name: &str) -> Error {
    Error::new(SqlState(*b"42939"), format!("role name \"{name}\" is reserved"))
}

fn no_such_role(name: &str) -> Error {
    if name == NONE { reserved(name) } else { error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist") }
}

/// PostgreSQL takes this form for a hash, from which no SCRAM verifier can be made.
fn is_md5_hash(password: &str) -> bool {
    let is_hex = |digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f');
    password.strip_prefix("md5").is_some_and(|hash| hash.len() == 32 && hash.bytes().all(is_hex))
}

impl Editor<'_> {
    fn check_superuser(&self, action: &str) -> Result<()> {
        match self.catalog.is_superuser(&self.session.role) {
            true => Ok(()),
            false => Err(error!(INSUFFICIENT_PRIVILEGE, "only a superuser may {action}")),
        }
    }

    pub(super) fn role(&mut self, name: &str) -> Result<&mut Role> {
        if name == ADMIN {
            return Err(Error::unsupported(format_args!("changing the role \"{ADMIN}\""))
                .with_detail("Its password is in the cluster's secrets."));
        }
        self.catalog.roles.get_mut(name).map(Arc::make_mut).ok_or_else(|| no_such_role(name))
    }

    fn access(&mut self, relation: &str) -> Result<&mut Access> {
        self.check_owner(relation)?;
        let catalog = &mut self.catalog;
        let table = catalog.tables.get_mut(relation).map(|table| &mut Arc::make_mut(table).access);
        let view = catalog.views.get_mut(relation).map(|view| &mut Arc::make_mut(view).access);
        let sequence =
            catalog.sequences.get_mut(relation).map(|sequence| &mut Arc::make_mut(sequence).access);
        table.or(view).or(sequence).ok_or_else(|| no_such_relation(relation))
    }

    pub(super) fn create_role(&mut self, name: &str, options: &[RoleOption]) -> Result<()> {
        self.check_superuser("create roles")?;
        check_name(name)?;
        if name == PUBLIC || name == NONE && !self.session.is_restoring()? {
            return Err(reserved(name));
        } else if self.catalog.roles.contains_key(name) {
            return Err(error!(DUPLICATE_OBJECT, "role \"{name}\" already exists"));
        }
        let role = Role { oid: self.new_oid(), name: name.into(), ..Role::default() };
        self.catalog.roles.insert(name.into(), Arc::new(role));
        self.alter_role(name, options)
    }

    pub(super) fn alter_role(&mut self, name: &str, options: &[RoleOption]) -> Result<()> {
        if *self.session.role != *name || !matches!(options, [RoleOption::Password(_)]) {
            self.check_superuser("change a role, other than by setting one's own password")?;
        }
        self.role(name)?;
        for option in options {
            match option {
                RoleOption::Superuser(on) => self.role(name)?.superuser = *on,
                RoleOption::Login(on) => self.role(name)?.login = *on,
                RoleOption::Password(Some(password))
                    if password.len() > MAX_PASSWORD_BYTES && !self.session.is_restoring()? =>
                {
                    return Err(error!(
                        LIMIT_EXCEEDED,
                        "a password can be at most {MAX_PASSWORD_BYTES} bytes"
                    ));
                }
                RoleOption::Password(Some(password)) if is_md5_hash(password) => {
                    return Err(error!(FEATURE_NOT_SUPPORTED, "an MD5-hashed password is not supported")
                        .with_detail("Give the password itself, or its SCRAM-SHA-256 verifier."));
                }
                RoleOption::Password(password) => {
                    self.role(name)?.verifier =
                        password.as_deref().filter(|password| !password.is_empty()).map(lg_wire::verifier);
                }
                RoleOption::InRoles(groups) => {
                    groups.iter().try_for_each(|group| self.set_membership(name, group, true))?
                }
            }
        }
        Ok(())
    }

    fn set_membership(&mut self, member: &str, group: &str, on: bool) -> Result<()> {
        self.check_superuser("grant or revoke a role")?;
        self.catalog.roles.get(group).ok_or_else(|| no_such_role(group))?;
        if on && self.catalog.is_member(group, member) {
            return Err(error!(INVALID_GRANT, "role \"{group}\" is a member of role \"{member}\""));
        }
        let groups = &mut self.role(member)?.member_of;
        let _changed = if on { groups.insert(group.into()) } else { groups.remove(group) };
        Ok(())
    }

    pub(super) fn drop_roles(&mut self, names: &[String], if_exists: bool) -> Result<()> {
        self.check_superuser("drop roles")?;
        for name in names {
            if !self.catalog.roles.contains_key(name) {
                self.missing(no_such_role(name), if_exists)?;
                continue;
            }
            self.role(name)?;
            let catalog = &mut self.catalog;
            let names_it = |relation: &&String| catalog.access(relation).is_some_and(|own| own.names(name));
            if *name == *self.session.role {
                return Err(still_needed(name, "This session"));
            } else if let Some(relation) = catalog
                .tables
                .keys()
                .chain(catalog.views.keys())
                .chain(catalog.sequences.keys())
                .find(names_it)
            {
                return Err(still_needed(name, format_args!("The owner or a privilege of {relation}")));
            }
            catalog.roles.remove(name);
            for member in catalog.roles.values_mut().filter(|role| role.member_of.contains(name)) {
                Arc::make_mut(member).member_of.remove(name);
            }
        }
        Ok(())
    }

    pub(super) fn set_owner(&mut self, relation: &str, owner: &str) -> Result<()> {
        self.catalog.roles.get(owner).ok_or_else(|| no_such_role(owner))?;
        if !self.catalog.acts_as(&self.session.role, owner) {
            return Err(error!(INSUFFICIENT_PRIVILEGE, "must be a member of role \"{owner}\""));
        }
        let sequences =
            self.catalog.tables.get(relation).map(|table| self.sequences_of(table, None)).unwrap_or_default();
        for relation in sequences.iter().map(String::as_str).chain([relation]) {
            self.access(relation)?.hand_over(owner);
        }
        Ok(())
    }

    pub(super) fn grant(&mut self, Grant { revoke, on, grantees }: &Grant) -> Result<()> {
        for grantee in grantees {
            if grantee != PUBLIC && !self.catalog.roles.contains_key(grantee) {
                return Err(no_such_role(grantee));
            }
            let (relations, privileges): (Vec<_>, &[Privilege]) = match on {
                GrantOn::Relations(names, privileges) => (names.clone(), privileges),
                GrantOn::AllTables(privileges) => (
                    self.catalog.tables.keys().chain(self.catalog.views.keys()).cloned().collect(),
                    privileges,
                ),
                GrantOn::AllSequences(privileges) => {
                    (self.catalog.sequences.keys().cloned().collect(), privileges)
                }
                GrantOn::Roles(groups) => {
                    groups.iter().try_for_each(|group| self.set_membership(grantee, group, !revoke))?;
                    continue;
                }
                GrantOn::Create => {
                    self.check_superuser("grant or revoke CREATE")?;
                    refuse([(grantee == PUBLIC && !revoke, "granting CREATE to PUBLIC")])?;
                    if grantee != PUBLIC {
                        self.role(grantee)?.create = !revoke;
                    }
                    continue;
                }
                GrantOn::Entry => return refuse([(*revoke, "revoking CONNECT or USAGE (use NOLOGIN)")]),
            };
            for relation in relations {
                self.access(&relation)?.set(grantee, privileges, !revoke);
            }
        }
        Ok(())
    }
}
