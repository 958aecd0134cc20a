//! Roles, and what each may do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lg_types::{Result, error};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Comments, Entry, FullName, Oid, Presets, Schema, Space, is_default, no_such_relation};

/// The role that a new cluster has. It is not stored: its password is one of the cluster's secrets.
pub const ADMIN: &str = "leasegrid";

/// The grantee that stands for every role.
pub const PUBLIC: &str = "public";

/// Its members may read every relation. It is not stored either, and a role that 0.5.0 let have this name is an ordinary one.
pub const READ_ALL: &str = "pg_read_all_data";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Role {
    pub oid: Oid,
    pub name: String,
    pub superuser: bool,
    pub login: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub creates_databases: bool,
    /// It may use replication slots, and so read the changes of every published table.
    #[serde(default, skip_serializing_if = "is_default")]
    pub replicates: bool,
    /// For all nodes together. It does not bind a superuser.
    #[serde(default, skip_serializing_if = "is_default")]
    pub connection_limit: Option<u32>,
    /// A SCRAM verifier in PostgreSQL's notation. Never show it.
    pub verifier: Option<String>,
    /// It has these roles' privileges too.
    pub member_of: BTreeSet<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub settings: Presets,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comments: Comments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Privilege {
    Select,
    Insert,
    /// Also needed to lease rows, in either mode.
    Update,
    Delete,
    Truncate,
    /// Of a sequence or a schema. On a table only `ALL` grants or revokes it, so there it stands for PostgreSQL's `REFERENCES`,
    /// `TRIGGER` and `MAINTAIN`.
    Usage,
    /// Of a schema or a database.
    Create,
    Temporary,
    Connect,
    /// Of a function or a procedure.
    Execute,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Access {
    pub owner: String,
    grants: Grants,
    /// By the column's position.
    #[serde(default, skip_serializing_if = "is_default")]
    columns: BTreeMap<usize, Grants>,
}

/// By grantee.
pub type Grants = BTreeMap<String, BTreeSet<Privilege>>;

fn set_in(grants: &mut Grants, grantee: &str, privileges: &[Privilege], is_listed: bool) {
    let listed = grants.entry(grantee.into()).or_default();
    if is_listed {
        listed.extend(privileges)
    } else {
        listed.retain(|own| !privileges.contains(own))
    }
    grants.retain(|_, listed| !listed.is_empty());
}

/// Among the grants, the key of what has been revoked from the owner. No role has this name.
const WAIVED: &str = "";

impl Role {
    pub(crate) fn admin() -> Role {
        Role { oid: 10, name: ADMIN.into(), superuser: true, login: true, ..Role::default() }
    }

    /// Also without its password and memberships. It names every field, so that a new power cannot be overlooked.
    pub fn without_powers(&self) -> Role {
        let Role { oid, name, login, connection_limit, settings, comments, .. } = self.clone();
        Role {
            oid,
            name,
            superuser: false,
            login,
            creates_databases: false,
            replicates: false,
            connection_limit,
            verifier: None,
            member_of: BTreeSet::new(),
            settings,
            comments,
        }
    }

    /// How the name of the role begins that owns a restore's tables until they have all their rows.
    pub const UNFINISHED: &str = "leasegrid_unfinished_restore_";
}

impl Access {
    pub fn owned_by(owner: &str) -> Access {
        Access::with_grants(owner.into(), Grants::new())
    }

    pub fn with_grants(owner: String, grants: Grants) -> Access {
        Access { owner, grants, columns: BTreeMap::new() }
    }

    pub fn column_grants(&self) -> &BTreeMap<usize, Grants> {
        &self.columns
    }

    pub fn forget_column(&mut self, position: usize) {
        self.columns.remove(&position);
    }

    pub fn set_on_column(&mut self, position: usize, grantee: &str, privileges: &[Privilege], is_held: bool) {
        set_in(self.columns.entry(position).or_default(), grantee, privileges, is_held);
        self.columns.retain(|_, grants| !grants.is_empty());
    }

    pub fn check_is_restored(&self, relation: &FullName) -> Result<()> {
        if self.owner.starts_with(Role::UNFINISHED) {
            return Err(error!(NOT_IN_PREREQUISITE_STATE, "the restore of \"{relation}\" has not finished")
                .with_detail(
                    "If `leasegrid restore` no longer runs, drop what it has made and run it again.",
                ));
        }
        Ok(())
    }

    pub fn grants(&self) -> impl Iterator<Item = (&str, &BTreeSet<Privilege>)> {
        self.grants.iter().map(|(grantee, held)| (&**grantee, held)).filter(|(grantee, _)| *grantee != WAIVED)
    }

    /// What owning it no longer gives.
    pub fn waived(&self) -> impl Iterator<Item = Privilege> {
        self.grants.get(WAIVED).into_iter().flatten().copied()
    }

    pub fn names(&self, role: &str) -> bool {
        self.owner == role || self.columns.values().chain([&self.grants]).any(|own| own.contains_key(role))
    }

    /// Grants, or revokes from each column too.
    pub fn set(&mut self, grantee: &str, privileges: &[Privilege], is_held: bool) {
        let of_owner = (grantee == self.owner).then_some((WAIVED, !is_held));
        for (key, is_listed) in [(grantee, is_held && of_owner.is_none())].into_iter().chain(of_owner) {
            set_in(&mut self.grants, key, privileges, is_listed);
        }
        for position in Vec::from_iter(self.columns.keys().copied().filter(|_| !is_held)) {
            self.set_on_column(position, grantee, privileges, false);
        }
    }

    /// What was granted to the old owner or the new becomes part of owning it.
    pub fn hand_over(&mut self, owner: &str) {
        let old = std::mem::replace(&mut self.owner, owner.into());
        let held: Vec<_> =
            [&old, owner].into_iter().filter_map(|role| self.grants.remove(role)).flatten().collect();
        self.set(owner, &held, true);
        self.columns.retain(|_, grants| {
            grants.retain(|grantee, _| *grantee != old && grantee != owner);
            !grants.is_empty()
        });
    }
}

impl Catalog {
    /// Who may use this table, view or sequence.
    pub fn access(&self, name: &FullName) -> Option<&Access> {
        self.named(name)?.access()
    }

    /// An object that `role` owns or has a privilege on.
    pub fn relation_naming(&self, role: &str) -> Option<&Entry> {
        self.entries().find(|entry| {
            let defaults = entry.defaults().into_iter().flat_map(BTreeMap::values);
            defaults.chain(entry.access()).any(|access| access.names(role))
        })
    }

    /// Whether it can read or run something with its owner's rights.
    pub fn acts_as_owner(&self, entry: &Entry) -> bool {
        match entry {
            Entry::View(_) => true,
            Entry::Routine(own) => own.traits.is_definer,
            // A foreign key's action runs the table's triggers, defaults and checks as its owner.
            Entry::Table(own) => {
                own.materialized.is_some() || self.reaches_routine(entry, &mut BTreeSet::new())
            }
            Entry::Sequence(_)
            | Entry::Role(_)
            | Entry::UserType(_)
            | Entry::Extension(_)
            | Entry::Schema(_)
            | Entry::Database(_)
            | Entry::Publication(_) => false,
        }
    }

    /// By itself, or through a domain.
    fn reaches_routine(&self, entry: &Entry, seen: &mut BTreeSet<Oid>) -> bool {
        entry.needs().into_iter().filter_map(|oid| self.entry(oid)).any(|own| match own {
            Entry::UserType(_) => seen.insert(own.oid()) && self.reaches_routine(own, seen),
            _ => own.routine().is_some(),
        })
    }

    pub fn is_superuser(&self, role: &str) -> bool {
        self.role(role).is_some_and(|role| role.superuser)
    }

    /// Whether `role` is `other`, or a member of it through any chain. Membership has no cycles.
    pub fn is_member(&self, role: &str, other: &str) -> bool {
        if role == other {
            return true;
        }
        // Many chains may lead to one group, so each is visited once.
        let (mut open, mut seen) = (vec![role], BTreeSet::new());
        while let Some(next) = open.pop() {
            if next == other {
                return true;
            }
            let groups = self.role(next).into_iter().flat_map(|role| &role.member_of);
            open.extend(groups.map(String::as_str).filter(|group| seen.insert(*group)));
        }
        false
    }

    pub fn acts_as(&self, role: &str, other: &str) -> bool {
        self.is_superuser(role) || self.is_member(role, other)
    }

    pub fn owns(&self, role: &str, relation: &FullName) -> bool {
        self.access(relation).is_some_and(|access| self.is_member(role, &access.owner))
    }

    fn may_create(&self, role: &str) -> bool {
        let mut places = self
            .all(Space::Databases)
            .chain(self.all(Space::Schemas))
            .filter_map(|own| self.lasting_access(own));
        places.any(|access| self.allows(role, access, Privilege::Create))
            || self.role(role).is_some_and(|own| own.creates_databases)
    }

    pub fn check_schema(&self, role: &str, schema: Oid, privilege: Privilege) -> Result<()> {
        let is_open = self.has_only_public && privilege == Privilege::Usage;
        // Only one session can name a temporary schema, and may do so as any role.
        let allows =
            |own: &Arc<Schema>| own.session.is_some() || self.allows_in_schema(role, &own.access, privilege);
        if is_open || self.schema_numbered(schema).is_some_and(allows) {
            return Ok(());
        }
        Err(error!(INSUFFICIENT_PRIVILEGE, "permission denied for schema {}", self.schema_name(schema)))
    }

    /// Whether it may change any lasting relation's definition, which `TRUNCATE` and `CREATE TRIGGER` do too.
    pub fn may_define(&self, role: &str) -> bool {
        self.may_create(role)
            || self
                .entries()
                .filter_map(|own| self.lasting_access(own))
                .any(|access| self.is_member(role, &access.owner))
            || self.tables().any(|table| {
                !self.is_temporary_schema(table.name.schema)
                    && [Privilege::Truncate, Privilege::Usage]
                        .into_iter()
                        .any(|own| self.allows(role, &table.access, own))
            })
    }

    fn lasting_access<'a>(&self, entry: &'a Entry) -> Option<&'a Access> {
        entry.access().filter(|_| !self.is_temporary(entry))
    }

    /// Whether it may write the rows of any table.
    pub fn may_write(&self, role: &str) -> bool {
        let writes = [Privilege::Insert, Privilege::Update, Privilege::Delete, Privilege::Truncate];
        let may = |access: &Access| {
            self.is_member(role, &access.owner)
                || writes.iter().any(|&write| self.allows_on_columns(role, access, write, []))
        };
        let runs_as_another =
            |own: &crate::Routine| own.traits.is_definer && self.check_execute(role, own).is_ok();
        self.may_create(role)
            || self.tables().any(|table| may(&table.access))
            || self.routines().any(|own| runs_as_another(own))
    }

    /// Others than the owner need `UPDATE`, as for any lease.
    pub fn check_may_lock(&self, role: &str, table: &FullName) -> Result<()> {
        let has = |privilege| self.check_privilege(role, table, privilege).is_ok();
        if self.owns(role, table)
            && [Privilege::Delete, Privilege::Truncate, Privilege::Usage].into_iter().any(has)
        {
            return Ok(());
        }
        self.check_privilege(role, table, Privilege::Update)
    }

    pub fn check_privilege(&self, role: &str, relation: &FullName, privilege: Privilege) -> Result<()> {
        self.check_relation(role, relation, privilege)?;
        self.check_schema(role, relation.schema, Privilege::Usage)
    }

    /// What a definition names needs no right to its schema.
    pub fn check_relation(&self, role: &str, relation: &FullName, privilege: Privilege) -> Result<()> {
        self.check_access(relation, |access| self.allows(role, access, privilege))
    }

    /// As [`Catalog::check_relation`], for a statement that names only the columns at these `positions`.
    pub fn check_columns(
        &self,
        role: &str,
        relation: &FullName,
        privilege: Privilege,
        positions: impl IntoIterator<Item = usize>,
    ) -> Result<()> {
        self.check_access(relation, |access| self.allows_on_columns(role, access, privilege, positions))
    }

    fn check_access(&self, relation: &FullName, is_allowed: impl FnOnce(&Access) -> bool) -> Result<()> {
        let access = self.access(relation).ok_or_else(|| no_such_relation(relation))?;
        // Only backups and restores span all databases.
        if self.search.database.is_some() {
            access.check_is_restored(relation)?;
        }
        match is_allowed(access) {
            true => Ok(()),
            false => Err(error!(INSUFFICIENT_PRIVILEGE, "permission denied for relation {relation}")),
        }
    }

    pub fn allows(&self, role: &str, access: &Access, privilege: Privilege) -> bool {
        let as_owner = self.is_member(role, &access.owner) && access.waived().all(|own| own != privilege);
        self.is_superuser(role)
            || as_owner
            || self.is_granted(role, &access.grants, privilege)
            || privilege == Privilege::Select && self.reads_all(role)
    }

    pub fn allows_in_schema(&self, role: &str, access: &Access, privilege: Privilege) -> bool {
        self.allows(role, access, privilege) || privilege == Privilege::Usage && self.reads_all(role)
    }

    /// With no `positions`, any column will do.
    pub fn allows_on_columns(
        &self,
        role: &str,
        access: &Access,
        privilege: Privilege,
        positions: impl IntoIterator<Item = usize>,
    ) -> bool {
        let is_granted = |grants| self.is_granted(role, grants, privilege);
        self.allows(role, access, privilege)
            || access.columns.values().any(is_granted)
                && positions.into_iter().all(|position| access.columns.get(&position).is_some_and(is_granted))
    }

    fn is_granted(&self, role: &str, grants: &Grants, privilege: Privilege) -> bool {
        grants.iter().any(|(grantee, privileges)| {
            privileges.contains(&privilege)
                && grantee != WAIVED
                && (grantee == PUBLIC || self.is_member(role, grantee))
        })
    }

    pub fn reads_all(&self, role: &str) -> bool {
        self.is_member(role, READ_ALL) && self.role(READ_ALL).is_none()
    }
}
