//! Roles and privileges.

use lg_catalog::Class;
use lg_catalog::Privilege::{self, *};
use lg_types::{Result, error};

use super::{Parser, unsupported};
use crate::ast::{Admin, Grant, GrantOn, ObjectKind, RoleOption, RoutineKind};

pub(super) const OWN_ROLE: [&str; 3] = ["current_role", "current_user", "session_user"];

const ALWAYS_SO: [&str; 3] = ["inherit", "nocreaterole", "nobypassrls"];

#[rustfmt::skip]
const OTHER_OPTIONS: &[&str] = &[
    "admin", "bypassrls", "createrole", "in group", "noinherit",
    "role", "sysid", "unencrypted password", "user", "valid until",
];

#[rustfmt::skip]
const OTHER_OBJECTS: &[&str] = &[
    "domain", "foreign data wrapper", "foreign server", "language", "large object", "parameter", "tablespace", "type",
];

const OF_RELATIONS: &[Privilege] = &[Select, Insert, Update, Delete, Truncate, Usage];
const OF_SCHEMAS: &[Privilege] = &[Usage, Create];
const OF_DATABASES: &[Privilege] = &[Create, Temporary, Connect];

/// `None` is `ALL`.
type Named = Option<Vec<String>>;

fn privileges(names: &Named, possible: &[Privilege]) -> Result<Vec<Privilege>> {
    let Some(names) = names else { return Ok(possible.into()) };
    // A table's other privileges are held only together, as from `ALL`. Dumps before version 17 lack the last.
    let others = ["references", "trigger", "maintain"];
    let has_others =
        possible == OF_RELATIONS && others[..2].iter().all(|other| names.iter().any(|name| name == other));
    let is_called = |own: &Privilege, name: &str| {
        format!("{own:?}").to_lowercase() == name
            || (*own, name) == (Temporary, "temp")
            || *own == Usage && has_others && others.contains(&name)
    };
    match names.iter().find(|name| !possible.iter().any(|own| is_called(own, name))) {
        Some(name) => unsupported(format_args!("the privilege {} here", name.to_uppercase())),
        None => {
            Ok(possible.iter().filter(|own| names.iter().any(|name| is_called(own, name))).copied().collect())
        }
    }
}

/// `None` is `ALL`. A foreign key needs `REFERENCES` on the whole table.
fn privileges_of_column(name: Option<String>) -> Result<Vec<Privilege>> {
    match name.as_deref() {
        Some(name @ ("delete" | "truncate" | "trigger" | "usage" | "maintain")) => {
            Err(error!(INVALID_GRANT, "invalid privilege type {} for column", name.to_uppercase()))
        }
        _ => privileges(&name.map(|name| vec![name]), &[Select, Insert, Update]),
    }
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
        self.refuse_any("ALTER ROLE", &["in database", "rename"])?;
        if matches!(self.peek(), "set" | "reset") {
            return Ok(Admin::AlterRole { name, options: vec![RoleOption::Preset(self.preset()?)] });
        }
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
            } else if let Some(word) = self.eat_any(&["createdb", "nocreatedb"]) {
                RoleOption::CreatesDatabases(word == "createdb")
            } else if let Some(word) = self.eat_any(&["replication", "noreplication"]) {
                RoleOption::Replicates(word == "replication")
            } else if self.eat("connection limit") {
                let sign = if self.eat_any(&["-", "+"]) == Some("-") { -1 } else { 1 };
                RoleOption::ConnectionLimit(sign * self.integer()?)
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

    pub(super) fn default_privileges(&mut self) -> Result<Admin> {
        let (mut owners, mut schemas) = (Vec::new(), Vec::new());
        while let Some(clause) = self.eat_any(&["for role", "for user", "in schema"]) {
            if clause == "in schema" {
                schemas.extend(self.list(Self::name)?)
            } else {
                owners.extend(self.list(Self::role)?)
            }
        }
        let grant = self.grant_on(|parser, names| {
            parser.refuse_any("a privilege on", &["functions", "routines", "types", "large objects"])?;
            let (class, possible) = match parser.expect_any(&["tables", "sequences", "schemas"])? {
                "tables" => (Class::Tables, OF_RELATIONS),
                "sequences" => (Class::Sequences, OF_RELATIONS),
                _ => (Class::Schemas, OF_SCHEMAS),
            };
            Ok(GrantOn::Future { owners, schemas, class, privileges: privileges(names, possible)? })
        })?;
        if matches!(grant.on, GrantOn::Roles(_)) {
            Err(self.mistake("default privileges need ON"))
        } else {
            Ok(Admin::Grant(grant))
        }
    }

    pub(super) fn grant(&mut self) -> Result<Admin> {
        self.grant_on(Self::granted_on).map(Admin::Grant)
    }

    fn grant_on(&mut self, objects: impl FnOnce(&mut Self, &Named) -> Result<GrantOn>) -> Result<Grant> {
        let revoke = self.expect_any(&["grant", "revoke"])? == "revoke";
        if revoke && self.ahead(1).text == "option" {
            return unsupported("revoking only an option");
        }
        let (mut names, mut columns) = (Some(Vec::new()), Vec::new());
        let is_all = self.eat_any(&["all privileges", "all"]).is_some();
        loop {
            let name = if is_all { None } else { Some(self.privilege()?) };
            if self.eat("(") {
                let (listed, held) = (self.list(Self::name)?, privileges_of_column(name)?);
                self.expect(")")?;
                columns.extend(listed.into_iter().map(|column| (column, held.clone())));
            } else {
                names = names.zip(name).map(|(names, name)| [names, vec![name]].concat());
            }
            if is_all || !self.eat(",") {
                break;
            }
        }
        let on = match names {
            Some(roles) if !self.sees("on") => GrantOn::Roles(roles),
            names => self.expect("on").and_then(|()| objects(self, &names))?,
        };
        if !columns.is_empty() && !matches!(on, GrantOn::Relations(Class::Tables, ..)) {
            return Err(error!(INVALID_GRANT, "column privileges are only valid for relations"));
        }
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
        Ok(Grant { revoke, on, columns, grantees })
    }

    /// Or a role.
    fn privilege(&mut self) -> Result<String> {
        self.refuse_any("the privilege", &["alter system"])?;
        if matches!(self.peek(), "select" | "references" | "create") { self.label() } else { self.name() }
    }

    fn granted_routines(&mut self) -> Result<Option<GrantOn>> {
        if let Some(kind) = self.routine_kind() {
            return Ok(Some(GrantOn::Routines(self.list(|parser| parser.routine_name(kind))?)));
        }
        let kind = match self.eat_any(&[
            "all functions in schema",
            "all procedures in schema",
            "all routines in schema",
        ]) {
            Some("all functions in schema") => RoutineKind::Function,
            Some("all procedures in schema") => RoutineKind::Procedure,
            Some(_) => RoutineKind::Routine,
            None => return Ok(None),
        };
        Ok(Some(GrantOn::AllRoutines(kind, self.list(Self::name)?)))
    }

    fn granted_on(&mut self, names: &Named) -> Result<GrantOn> {
        let relations = |parser: &mut Self, class| {
            Ok(GrantOn::Relations(
                class,
                parser.list(Self::qualified_name)?,
                privileges(names, OF_RELATIONS)?,
            ))
        };
        if !self.sees("table") && matches!(self.ahead(1).text, "to" | "from" | "," | ".") {
            return relations(self, Class::Tables);
        }
        self.refuse_any("a privilege on", OTHER_OBJECTS)?;
        if let Some(routines) = self.granted_routines()? {
            return privileges(names, &[Execute]).map(|_| routines);
        }
        let kinds =
            ["table", "sequence", "database", "schema", "all tables in schema", "all sequences in schema"];
        let kind = match self.eat_any(&kinds) {
            Some("table") | None => return relations(self, Class::Tables),
            Some("sequence") => return relations(self, Class::Sequences),
            Some(kind) => kind,
        };
        let objects = self.list(Self::name)?;
        Ok(match kind {
            "database" => GrantOn::Objects(ObjectKind::Database, objects, privileges(names, OF_DATABASES)?),
            "schema" => GrantOn::Objects(ObjectKind::Schema, objects, privileges(names, OF_SCHEMAS)?),
            "all tables in schema" => GrantOn::All(Class::Tables, objects, privileges(names, OF_RELATIONS)?),
            _ => GrantOn::All(Class::Sequences, objects, privileges(names, OF_RELATIONS)?),
        })
    }
}
