//! Which of a backup's rights a restore gives again. What the cluster already has may have lost some on purpose.

use std::collections::BTreeSet;

use lg_catalog::{ADMIN, DATABASE, SCHEMA};
use lg_reflect::Script;
use lg_syntax::ast::{Admin, Command, Define, Grant, GrantOn, ObjectKind, RelationKind, TypeChange};

use crate::restore::definition;

/// What a restore need not be the one to make.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Shared {
    Role(String),
    Group(String),
    FirstDatabase,
    FirstSchema,
}

/// A statement about something [`Shared`], and the role that gains by it if no other loses.
fn concern(statement: &str) -> Option<(Shared, Option<String>)> {
    let object = |kind, name: &str| match (kind, name) {
        (ObjectKind::Database, DATABASE) => Some(Shared::FirstDatabase),
        (ObjectKind::Schema, SCHEMA) => Some(Shared::FirstSchema),
        _ => None,
    };
    match lg_syntax::parse(statement).ok()? {
        Command::Admin(Admin::AlterRole { name, .. }) => Some((Shared::Role(name.clone()), Some(name))),
        Command::Admin(Admin::Grant(Grant { on, mut grantees, .. })) => {
            let shared = match on {
                GrantOn::Roles(mut groups) => Shared::Group(groups.pop()?),
                GrantOn::Objects(kind, names, _) => object(kind, names.first()?)?,
                GrantOn::Future { schemas, .. } if schemas.is_empty() => Shared::FirstDatabase,
                GrantOn::Future { schemas, .. } => object(ObjectKind::Schema, &schemas[0])?,
                GrantOn::Relations(..)
                | GrantOn::All(..)
                | GrantOn::Routines(_)
                | GrantOn::AllRoutines(..) => return None,
            };
            Some((shared, grantees.pop()))
        }
        Command::Define(define) => match *define {
            Define::ConfigureDatabase { name, .. } => Some((object(ObjectKind::Database, &name)?, None)),
            Define::AlterType { kind, name, change: TypeChange::SetOwner(_) } => {
                Some((object(kind, &name.name)?, None))
            }
            _ => None,
        },
        _ => None,
    }
}

/// When a statement runs. Within a turn, they keep the backup's order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    /// What a grant means depends on the owner.
    OfRelation,
    /// A table's new owner gets its sequences too.
    OfSequence,
    Rest,
}

impl Turn {
    fn of(statement: &str) -> Turn {
        match definition(statement) {
            Some(Define::SetOwner { kind: RelationKind::Sequence, .. } | Define::AlterSequence { .. }) => {
                Turn::OfSequence
            }
            Some(Define::SetOwner { .. } | Define::AlterTable { .. }) => Turn::OfRelation,
            _ => Turn::Rest,
        }
    }
}

/// A backup's `after_rows`, sorted out.
#[derive(Default)]
pub struct Rights<'a> {
    /// These are saved together with the new roles, which another try would take for the cluster's own.
    pub with_roles: Vec<&'a String>,
    pub after_rows: Vec<&'a String>,
    pub left_out: Vec<&'a String>,
}

impl<'a> Rights<'a> {
    pub fn new(saved: &'a Script, present: &Script, is_in_place: bool) -> Rights<'a> {
        let [mut new_roles, old_roles] =
            [saved, present].map(|script| BTreeSet::from_iter(script.roles.iter().map(|(name, _)| name)));
        new_roles.retain(|name| !old_roles.contains(name));
        let holding = BTreeSet::from_iter(&present.after_rows);
        let changed = BTreeSet::from_iter(holding.iter().filter_map(|own| Some(concern(own)?.0)));
        // Every cluster has the administrator, the first database and its schema, so those are only its own once it
        // has changed them or has tables.
        let is_unclaimed = |shared: &Shared| match shared {
            Shared::Group(_) => false,
            Shared::Role(name) if name != ADMIN => false,
            first => present.tables.is_empty() && !changed.contains(first),
        };
        let mut rights = Rights::default();
        for statement in &saved.after_rows {
            let list = match concern(statement) {
                None => &mut rights.after_rows,
                Some((shared, _)) if !is_in_place && is_unclaimed(&shared) => &mut rights.after_rows,
                Some((_, Some(role))) if new_roles.contains(&role) => &mut rights.with_roles,
                Some((Shared::Group(name), _)) if !is_in_place && new_roles.contains(&name) => {
                    &mut rights.with_roles
                }
                Some(_) if holding.contains(statement) => continue,
                Some(_) => &mut rights.left_out,
            };
            list.push(statement);
        }
        for list in [&mut rights.with_roles, &mut rights.after_rows] {
            list.sort_by_cached_key(|statement| Turn::of(statement));
        }
        rights
    }
}
