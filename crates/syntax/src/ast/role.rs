//! Statements about roles and privileges.

use lg_catalog::Privilege;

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
}

#[derive(Debug, PartialEq)]
pub struct Grant {
    pub revoke: bool,
    pub on: GrantOn,
    pub grantees: Vec<String>,
}

#[derive(Debug, PartialEq)]
pub enum GrantOn {
    Roles(Vec<String>),
    Relations(Vec<String>, Vec<Privilege>),
    AllTables(Vec<Privilege>),
    AllSequences(Vec<Privilege>),
    /// `CREATE ON SCHEMA public`.
    Create,
    /// `USAGE` of the schema or `CONNECT` to the database, which every role has.
    Entry,
}
