//! Roles and privileges.

use lg_catalog::{DATABASE, Privilege, SCHEMA};
use lg_types::{Result, error};

use super::{Parser, unsupported};
use crate::ast::{Admin, Grant, GrantOn, RoleOption};

pub(super) const OWN_ROLE: [&str; 3] = ["current_role", "current_user", "session_user"];

const ALWAYS_SO: [&str; 5] = ["inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls"];

#[rustfmt::skip]
const OTHER_OPTIONS: &[&str] = &[
    "admin", "bypassrls", "connection limit", "createdb", "createrole", "in group", "noinherit", "replication",
    "role", "sysid", "unencrypted password", "user", "valid until",
];

#[rustfmt::skip]
const OTHER_OBJECTS: &[&str] = &[
    "all functions", "all procedures", "all routines", "domain", "foreign data wrapper", "foreign server",
    "function", "language", "large object", "parameter", "procedure", "routine", "tablespace", "type",
];

const PRIVILEGES: [(&str, Privilege); 6] = [
    ("select", Privilege::Select),
    ("insert", Privilege::Insert),
    ("update", Privilege::Update),
    ("delete", Privilege::Delete),
    ("truncate", Privilege::Truncate),
    ("usage", Privilege::Usage),
];

/// `None` is `ALL`.
type Named = Option<Vec<String>>;

fn check_among(names: &Named, allowed: &[&str]) -> Result<()> {
    match names.iter().flatten().find(|name| !allowed.contains(&name.as_str())) {
        Some(name) => unsupported(format_args!("the privilege {} here", name.to_uppercase())),
        None => Ok(()),
    }
}

fn privileges(names: &Named) -> Result<Vec<Privilege>> {
    check_among(names, &PRIVILEGES.map(|(name, _)| name))?;
    let named = |own: &str| names.as_ref().is_none_or(|names| names.iter().any(|name| name == own));
    Ok(PRIVILEGES.into_iter().filter(|(own, _)| named(own)).map(|(_, privilege)| privilege).collect())
}

impl Parser<'_> {
    fn role(&mut self) -> Result<String> {
        self.refuse_any("naming a role by", &OWN_ROLE)?;
        self.role_name()
    }

    pub(super) fn role_name(&mut self) -> Result<String> {
        self.unreserved_word()
    }

    /// What follows `ROLE` or `USER`.
    pub(super) fn role_statement(&mut self, verb: &str, user: bool) -> Result<Admin> {
        if verb == "drop" {
            return Ok(Admin::DropRoles { if_exists: self.eat("if exists"), names: self.list(Self::role)? });
        } else if verb == "create" {
            let name = self.role()?;
            let mut options = self.role_options(true)?;
            options.insert(0, RoleOption::Login(user));
            return Ok(Admin::CreateRole { name, options });
        }
        self.refuse_any("ALTER ROLE", &["all"])?;
        let name = self.role()?;
        self.refuse_any("ALTER ROLE", &["in database", "rename", "reset", "set"])?;
        Ok(Admin::AlterRole { name, options: self.role_options(false)? })
    }

    fn role_options(&mut self, creating: bool) -> Result<Vec<RoleOption>> {
        self.eat("with");
        let mut options = Vec::new();
        loop {
            self.refuse_any("the role option", OTHER_OPTIONS)?;
            let first = self.at;
            let option = if let Some(word) = self.eat_any(&["superuser", "nosuperuser"]) {
                RoleOption::Superuser(word == "superuser")
            } else if let Some(word) = self.eat_any(&["login", "nologin"]) {
                RoleOption::Login(word == "login")
            } else if self.eat("password null") {
                RoleOption::Password(None)
            } else if self.eat_any(&["password", "encrypted password"]).is_some() {
                RoleOption::Password(Some(self.string()?))
            } else if creating && self.eat("in role") {
                RoleOption::InRoles(self.list(Self::role)?)
            } else if self.eat_any(&ALWAYS_SO).is_some() {
                continue;
            } else {
                return Ok(options);
            };
            self.add_option(&mut options, option, first)?;
        }
    }

    /// Refuses a second option of one kind, which starts at the token at `first`.
    pub(super) fn add_option<T>(&self, options: &mut Vec<T>, option: T, first: usize) -> Result<()> {
        if options.iter().any(|other| std::mem::discriminant(other) == std::mem::discriminant(&option)) {
            return Err(self.locate(error!(SYNTAX_ERROR, "conflicting or redundant options"), first));
        }
        options.push(option);
        Ok(())
    }

    pub(super) fn grant(&mut self) -> Result<Admin> {
        let revoke = self.expect_any(&["grant", "revoke"])? == "revoke";
        if revoke && self.ahead(1).text == "option" {
            return unsupported("revoking only an option");
        }
        let all = self.eat_any(&["all privileges", "all"]).is_some();
        let names = if all { None } else { Some(self.list(Self::privilege)?) };
        self.refuse("(", "a privilege on a column")?;
        let on = match names {
            Some(roles) if !self.sees("on") => GrantOn::Roles(roles),
            names => self.expect("on").and_then(|()| self.granted_on(&names))?,
        };
        self.expect(if revoke { "from" } else { "to" })?;
        let grantees = self.list(|parser| {
            if !matches!(on, GrantOn::Roles(_)) {
                parser.eat("group");
            }
            parser.role()
        })?;
        self.refuse("with", "WITH GRANT OPTION or WITH ADMIN OPTION")?;
        self.refuse_any("", &["granted by"])?;
        if revoke {
            // Nobody can have passed it on.
            self.cascade();
        }
        Ok(Admin::Grant(Grant { revoke, on, grantees }))
    }

    /// Or a role.
    fn privilege(&mut self) -> Result<String> {
        self.refuse_any("the privilege", &["alter system"])?;
        if matches!(self.peek(), "select" | "references" | "create") { self.label() } else { self.name() }
    }

    fn granted_on(&mut self, names: &Named) -> Result<GrantOn> {
        let relations = |parser: &mut Self| {
            let relations = parser.list(|parser| parser.qualified_name()?.relation())?;
            Ok(GrantOn::Relations(relations, privileges(names)?))
        };
        if !self.sees("table") && matches!(self.ahead(1).text, "to" | "from" | "," | ".") {
            return relations(self);
        }
        self.refuse_any("a privilege on", OTHER_OBJECTS)?;
        let kinds =
            ["table", "sequence", "database", "schema", "all tables in schema", "all sequences in schema"];
        let kind = match self.eat_any(&kinds) {
            Some("table" | "sequence") | None => return relations(self),
            Some(kind) => kind,
        };
        let own = if kind == "database" { DATABASE } else { SCHEMA };
        if let Some(other) = self.list(Self::name)?.into_iter().find(|name| name != own) {
            return Err(match kind {
                "database" => error!(INVALID_DATABASE_NAME, "database \"{other}\" does not exist"),
                _ => error!(INVALID_SCHEMA_NAME, "schema \"{other}\" does not exist"),
            });
        }
        match kind {
            "database" => check_among(names, &["connect"]).map(|()| GrantOn::Entry),
            "schema" if check_among(names, &["usage"]).is_ok() && names.is_some() => Ok(GrantOn::Entry),
            "schema" => check_among(names, &["usage", "create"]).map(|()| GrantOn::Create),
            "all tables in schema" => privileges(names).map(GrantOn::AllTables),
            _ => privileges(names).map(GrantOn::AllSequences),
        }
    }
}
