//! Statements about roles and privileges.

use lg_catalog::{Class, Privilege};

use super::{Name, ObjectKind, RoutineKind, RoutineName};

#[derive(Debug, PartialEq)]
pub enum Admin {
    CreateRole { name: String, options: Vec<RoleOption> },
    AlterRole { name: String, options: Vec<RoleOption> },
    DropRoles { names: Vec<String>, if_exists: bool },
    Grant(Grant),
}

#[derive(Debug, PartialEq)]
pub enum RoleOption {
    Superuser(bool),
    Login(bool),
    Password(Option<String>),
    InRoles(Vec<String>),
    CreatesDatabases(bool),
    Replicates(bool),
    ConnectionLimit(i32),
    Preset(Preset),
}

/// `SET` or `RESET` for a role's or a database's sessions. With no name, it resets all.
#[derive(Clone, Debug, PartialEq)]
pub struct Preset {
    pub name: Option<String>,
    pub value: Option<String>,
}

#[derive(Debug, PartialEq)]
pub struct Grant {
    pub revoke: bool,
    pub on: GrantOn,
    /// Only with [`GrantOn::Relations`]: each column with what is granted on it.
    pub columns: Vec<(String, Vec<Privilege>)>,
    pub grantees: Vec<String>,
}

#[derive(Debug, PartialEq)]
pub enum GrantOn {
    Roles(Vec<String>),
    /// Tables stand for relations of any kind.
    Relations(Class, Vec<Name>, Vec<Privilege>),
    /// The tables or sequences that are in these schemas now.
    All(Class, Vec<String>, Vec<Privilege>),
    /// Schemas or databases.
    Objects(ObjectKind, Vec<String>, Vec<Privilege>),
    Routines(Vec<RoutineName>),
    /// Those that are in these schemas now.
    AllRoutines(RoutineKind, Vec<String>),
    /// `ALTER DEFAULT PRIVILEGES`. With no owners it is for the session's role, and with no schemas for the database.
    Future {
        owners: Vec<String>,
        schemas: Vec<String>,
        class: Class,
        privileges: Vec<Privilege>,
    },
}
