//! Roles, ownership, `GRANT` and `REVOKE`. None of these waits for a table's leases.

use lg_catalog::{Access, Class, Entry, FullName, Oid, PUBLIC, Privilege, READ_ALL, Role, no_such_relation};
use lg_syntax::ast::{Name, RelationKind};
use lg_types::{Error, Result, SqlState, error};
use std::sync::Arc;

use super::dependents::still_needed;
use super::{Editor, check_name};
use crate::ADMIN;
use crate::syntax::{Grant, GrantOn, RoleOption};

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
    pub(super) fn check_superuser(&self, action: &str) -> Result<()> {
        match self.catalog.is_superuser(&self.session.role) {
            true => Ok(()),
            false => Err(error!(INSUFFICIENT_PRIVILEGE, "only a superuser may {action}")),
        }
    }

    /// A role that may be changed.
    pub(super) fn role(&self, name: &str) -> Result<Role> {
        if name == ADMIN {
            return Err(Error::unsupported(format_args!("changing the role \"{ADMIN}\""))
                .with_detail("Its password is in the cluster's secrets."));
        }
        self.catalog.role(name).map(|role| Role::clone(role)).ok_or_else(|| no_such_role(name))
    }

    pub(super) fn change_role(&mut self, name: &str, change: impl FnOnce(&mut Role)) -> Result<()> {
        let mut role = self.role(name)?;
        change(&mut role);
        self.catalog.put(role);
        Ok(())
    }

    fn change_access(&mut self, relation: &FullName, change: impl FnOnce(&mut Access)) -> Result<()> {
        self.check_owner(relation)?;
        let oid = self.catalog.oid(relation).ok_or_else(|| no_such_relation(relation))?;
        self.change_access_of(oid, change);
        Ok(())
    }

    pub(super) fn change_access_of(&mut self, oid: Oid, change: impl FnOnce(&mut Access)) {
        let Some(entry) = self.catalog.entry(oid) else { return };
        let mut access = entry.access().cloned().unwrap_or_default();
        change(&mut access);
        self.catalog.put(entry.with_access(access));
    }

    pub(super) fn create_role(&mut self, name: &str, options: &[RoleOption]) -> Result<()> {
        self.check_superuser("create roles")?;
        check_name(name)?;
        if name == PUBLIC || [NONE, READ_ALL].contains(&name) && !self.session.is_restoring()? {
            return Err(reserved(name));
        } else if self.catalog.role(name).is_some() {
            return Err(error!(DUPLICATE_OBJECT, "role \"{name}\" already exists"));
        }
        let role = Role { oid: self.new_oid(), name: name.into(), ..Role::default() };
        self.catalog.put(role);
        self.alter_role(name, options)
    }

    pub(super) fn alter_role(&mut self, name: &str, options: &[RoleOption]) -> Result<()> {
        if *self.session.role != *name || !matches!(options, [RoleOption::Password(_)]) {
            self.check_superuser("change a role, other than by setting one's own password")?;
        }
        self.change_role(name, |_| {})?;
        for option in options {
            match option {
                RoleOption::Superuser(on) => self.change_role(name, |role| role.superuser = *on)?,
                RoleOption::CreatesDatabases(on) => {
                    self.change_role(name, |role| role.creates_databases = *on)?
                }
                RoleOption::Replicates(on) => {
                    if *on {
                        self.session.node.check_finalized(lg_catalog::Publication::SINCE, "REPLICATION")?;
                    }
                    self.change_role(name, |role| role.replicates = *on)?
                }
                RoleOption::Preset(preset) => {
                    let mut role = self.role(name)?;
                    self.apply_preset(&mut role.settings, preset)?;
                    self.catalog.put(role);
                }
                RoleOption::ConnectionLimit(limit @ ..-1) => {
                    return Err(error!(INVALID_PARAMETER_VALUE, "invalid connection limit: {limit}"));
                }
                RoleOption::ConnectionLimit(limit) => {
                    let limit = u32::try_from(*limit).ok();
                    limit.map_or(Ok(()), |_| self.session.node.check_finalized(6, "CONNECTION LIMIT"))?;
                    self.change_role(name, |role| role.connection_limit = limit)?
                }
                RoleOption::Login(on) => self.change_role(name, |role| role.login = *on)?,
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
                    let verifier =
                        password.as_deref().filter(|password| !password.is_empty()).map(lg_wire::verifier);
                    self.change_role(name, |role| role.verifier = verifier)?;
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
        match self.catalog.role(group) {
            Some(_) => {}
            None if group == READ_ALL => self.session.node.check_finalized(6, READ_ALL)?,
            None => return Err(no_such_role(group)),
        }
        if on && self.catalog.is_member(group, member) {
            return Err(error!(INVALID_GRANT, "role \"{group}\" is a member of role \"{member}\""));
        }
        self.change_role(member, |Role { member_of, .. }| {
            let _changed = if on { member_of.insert(group.into()) } else { member_of.remove(group) };
        })
    }

    pub(super) fn drop_roles(&mut self, names: &[String], if_exists: bool) -> Result<()> {
        self.check_superuser("drop roles")?;
        for name in names {
            if self.catalog.role(name).is_none() {
                self.missing(no_such_role(name), if_exists)?;
                continue;
            }
            let role = self.role(name)?;
            // Up to 0.3.0 this right was part of the role, and went with it.
            self.change_access_of(lg_catalog::SCHEMA_OID, |access| {
                access.set(name, &[Privilege::Create], false)
            });
            if *name == *self.session.role || *name == *self.session.activity.role {
                return Err(still_needed(name, "This session"));
            } else if let Some(relation) = self.catalog.relation_naming(name) {
                return Err(still_needed(
                    name,
                    format_args!("The owner or a privilege of {}", relation.name()),
                ));
            }
            self.catalog.remove(role.oid);
            for member in self.catalog.clone().roles().filter(|role| role.member_of.contains(name)) {
                self.change_role(&member.name, |member| _ = member.member_of.remove(name))?;
            }
        }
        Ok(())
    }

    pub(super) fn check_may_give_to(&self, owner: &str) -> Result<()> {
        self.catalog.role(owner).ok_or_else(|| no_such_role(owner))?;
        if !self.catalog.acts_as(&self.session.role, owner) {
            return Err(error!(INSUFFICIENT_PRIVILEGE, "must be a member of role \"{owner}\""));
        }
        Ok(())
    }

    pub(super) fn set_owner(&mut self, relation: &FullName, owner: &str) -> Result<()> {
        self.check_may_give_to(owner)?;
        let sequences =
            self.catalog.table(relation).ok().map(|table| self.sequences_of(table, None)).unwrap_or_default();
        for relation in sequences.iter().map(|sequence| &sequence.name).chain([relation]) {
            self.change_access(relation, |access| access.hand_over(owner))?;
        }
        Ok(())
    }

    fn relation_of(&self, class: Class, written: &Name) -> Result<FullName> {
        let name = written.relation(&self.catalog)?;
        if class == Class::Sequences
            && self.catalog.has_relation(&name)
            && self.catalog.sequence(&name).is_none()
        {
            self.catalog.check_schema(&self.session.role, name.schema, Privilege::Usage)?;
            return Err(RelationKind::Sequence.mismatch(&name));
        }
        Ok(name)
    }

    fn all_in(&self, class: Class, schemas: &[String]) -> Result<Vec<FullName>> {
        let fits = |entry: &&Entry| {
            matches!(
                (class, entry),
                (Class::Tables, Entry::Table(_) | Entry::View(_)) | (Class::Sequences, Entry::Sequence(_))
            )
        };
        let schemas = self.schemas_named(schemas)?;
        schemas
            .iter()
            .try_for_each(|&own| self.catalog.check_schema(&self.session.role, own, Privilege::Usage))?;
        let contents = schemas.into_iter().flat_map(|schema| self.catalog.contents(schema));
        Ok(contents.filter(fits).map(Entry::full_name).collect())
    }

    pub(super) fn schemas_named(&self, names: &[String]) -> Result<Vec<Oid>> {
        names.iter().map(|name| Ok(self.catalog.schema_named(name)?.oid)).collect()
    }

    /// As [`GrantOn::Future`].
    fn change_defaults(
        &mut self,
        owners: &[String],
        schemas: &[String],
        class: Class,
        change: impl Fn(&mut Access),
    ) -> Result<()> {
        if class == Class::Schemas && !schemas.is_empty() {
            return Err(error!(
                INVALID_GRANT,
                "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS"
            ));
        }
        let places = if schemas.is_empty() {
            vec![self.catalog.search.database()]
        } else {
            self.schemas_named(schemas)?
        };
        for owner in if owners.is_empty() { vec![self.role_or_own(&None)] } else { owners.into() } {
            self.check_may_give_to(&owner)?;
            for mut place in Vec::from_iter(places.iter().filter_map(|oid| self.catalog.entry(*oid)).cloned())
            {
                let defaults = match &mut place {
                    Entry::Schema(own) => &mut Arc::make_mut(own).defaults,
                    Entry::Database(own) => &mut Arc::make_mut(own).defaults,
                    _ => continue,
                };
                let plain = Access::owned_by(&owner);
                change(defaults.entry((owner.clone(), class)).or_insert(plain.clone()));
                defaults.retain(|_, access| *access != plain);
                self.catalog.put(place);
            }
        }
        Ok(())
    }

    fn let_execute(&mut self, routines: Vec<Arc<lg_catalog::Routine>>, grantee: &str, is_held: bool) {
        for routine in routines {
            self.change_access_of(routine.oid, |access| access.set(grantee, &[Privilege::Execute], is_held));
        }
    }

    pub(super) fn grant(&mut self, Grant { revoke, on, columns, grantees }: &Grant) -> Result<()> {
        if !columns.is_empty() {
            self.session.node.check_finalized(6, "a privilege on a column")?;
        }
        for grantee in grantees {
            if grantee != PUBLIC && self.catalog.role(grantee).is_none() {
                return Err(no_such_role(grantee));
            }
            let (relations, privileges): (Vec<_>, &[Privilege]) = match on {
                GrantOn::Relations(class, names, privileges) => (
                    names.iter().map(|name| self.relation_of(*class, name)).collect::<Result<_>>()?,
                    privileges,
                ),
                GrantOn::All(class, schemas, privileges) => (self.all_in(*class, schemas)?, privileges),
                GrantOn::Roles(groups) => {
                    groups.iter().try_for_each(|group| self.set_membership(grantee, group, !revoke))?;
                    continue;
                }
                GrantOn::Objects(kind, names, privileges) => {
                    for name in names {
                        let oid = self.own_object(*kind, &Name::new(name))?.oid();
                        self.change_access_of(oid, |access| access.set(grantee, privileges, !revoke));
                    }
                    continue;
                }
                GrantOn::Routines(names) => {
                    let routines = names.iter().map(|name| self.own_routine(name)).collect::<Result<_>>()?;
                    self.let_execute(routines, grantee, !revoke);
                    continue;
                }
                GrantOn::AllRoutines(kind, schemas) => {
                    self.let_execute(self.own_routines_in(*kind, schemas)?, grantee, !revoke);
                    continue;
                }
                GrantOn::Future { owners, schemas, class, privileges } => {
                    self.change_defaults(owners, schemas, *class, |access| {
                        access.set(grantee, privileges, !revoke)
                    })?;
                    continue;
                }
            };
            for relation in relations {
                self.change_access(&relation, |access| access.set(grantee, privileges, !revoke))?;
                for (column, privileges) in columns {
                    let position = self.catalog.column_position(&relation, column)?;
                    self.change_access(&relation, |access| {
                        access.set_on_column(position, grantee, privileges, !revoke)
                    })?;
                }
            }
        }
        Ok(())
    }
}
