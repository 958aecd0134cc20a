//! Statements about roles, privileges and sequences.

use lg_catalog::Privilege;
use lg_types::{Error, Result, error};
use lg_value::Type;

use super::{Words, refuse};

pub enum Admin {
    CreateRole { name: String, options: Vec<RoleOption> },
    AlterRole { name: String, options: Vec<RoleOption> },
    DropRoles { names: Vec<String>, if_exists: bool },
    Grant(Grant),
    CreateSequence { name: String, if_not_exists: bool, options: Vec<SequenceOption> },
    AlterSequence { name: String, options: Vec<SequenceOption> },
    SetOwner { relation: String, owner: String, tag: &'static str },
}

pub enum RoleOption {
    Superuser(bool),
    Login(bool),
    Password(Option<String>),
    InRoles(Vec<String>),
}

pub struct Grant {
    pub revoke: bool,
    pub on: GrantOn,
    pub grantees: Vec<String>,
}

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

#[derive(Clone)]
pub enum SequenceOption {
    Type(Type),
    Increment(i64),
    Min(Option<i64>),
    Max(Option<i64>),
    Start(i64),
    Restart(Option<i64>),
    Cache(i64),
    /// Of an identity column's sequence.
    Name(String),
    OwnedBy(Option<(String, String)>),
}

pub fn parse(words: &mut Words) -> Result<Option<Admin>> {
    Ok(Some(if let Some(verb) = words.eat_any(&["create role", "create user"]) {
        let (name, mut options) = (words.name()?, role_options(words)?);
        options.insert(0, RoleOption::Login(verb == "create user"));
        Admin::CreateRole { name, options }
    } else if words.eat_any(&["alter role", "alter user"]).is_some() {
        Admin::AlterRole { name: words.name()?, options: role_options(words)? }
    } else if words.eat_any(&["drop role", "drop user"]).is_some() {
        Admin::DropRoles { if_exists: words.eat("if exists"), names: words.list(Words::name)? }
    } else if let Some(verb) = words.eat_any(&["grant", "revoke"]) {
        Admin::Grant(grant(words, verb == "revoke")?)
    } else if words.eat("create sequence") {
        let if_not_exists = words.eat("if not exists");
        Admin::CreateSequence { if_not_exists, name: words.relation()?, options: sequence_options(words)? }
    } else if let Some(verb) = words.eat_any(&["alter sequence", "alter view"]) {
        let name = words.relation()?;
        match verb {
            _ if words.eat("owner to") => Admin::SetOwner {
                relation: name,
                owner: words.name()?,
                tag: if verb == "alter view" { "ALTER VIEW" } else { "ALTER SEQUENCE" },
            },
            "alter sequence" => Admin::AlterSequence { name, options: sequence_options(words)? },
            _ => return Err(words.unsupported("ALTER VIEW")),
        }
    } else {
        return Ok(None);
    }))
}

fn role_options(words: &mut Words) -> Result<Vec<RoleOption>> {
    const ALWAYS_SO: [&str; 5] = ["inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls"];
    words.eat("with");
    let mut options = Vec::new();
    while !words.at_end() {
        if let Some(word) = words.eat_any(&["superuser", "nosuperuser"]) {
            options.push(RoleOption::Superuser(word == "superuser"));
        } else if let Some(word) = words.eat_any(&["login", "nologin"]) {
            options.push(RoleOption::Login(word == "login"));
        } else if words.eat_any(&["password", "encrypted password"]).is_some() {
            options.push(RoleOption::Password(if words.eat("null") { None } else { Some(words.string()?) }));
        } else if words.eat("in role") {
            options.push(RoleOption::InRoles(words.list(Words::name)?));
        } else if words.eat_any(&ALWAYS_SO).is_none() {
            return Err(words.unsupported("the role option"));
        }
    }
    Ok(options)
}

fn grant(words: &mut Words, revoke: bool) -> Result<Grant> {
    refuse([(words.sees("grant option"), "GRANT OPTION")])?;
    let names = match words.eat_any(&["all privileges", "all"]) {
        Some(_) => vec!["all".to_owned()],
        None => words.list(Words::name)?,
    };
    refuse([(!words.bracketed(Words::name)?.is_empty(), "a privilege on a column")])?;
    let on = if words.eat("on") { granted_on(words, &names)? } else { GrantOn::Roles(names) };
    words.expect(if revoke { "from" } else { "to" })?;
    let grantees = words.list(Words::name)?;
    refuse([(words.sees("with"), "WITH GRANT OPTION or WITH ADMIN OPTION")])?;
    words.eat_any(&["cascade", "restrict"]);
    Ok(Grant { revoke, on, grantees })
}

fn granted_on(words: &mut Words, names: &[String]) -> Result<GrantOn> {
    let only = |allowed: &[&str]| match names.iter().find(|name| !allowed.contains(&name.as_str())) {
        Some(name) => Err(Error::unsupported(format_args!("the privilege {} here", name.to_uppercase()))),
        None => Ok(()),
    };
    if words.eat("database") {
        only(&["connect", "all"])?;
        return words.expect(lg_catalog::DATABASE).map(|()| GrantOn::Entry);
    }
    let whole = words.eat_any(&["schema", "all tables in schema", "all sequences in schema"]);
    if whole.is_some() && !words.eat(lg_catalog::SCHEMA) {
        return Err(error!(INVALID_SCHEMA_NAME, "schema \"{}\" does not exist", words.name()?));
    }
    if whole == Some("schema") {
        only(&["usage", "create", "all"])?;
        return Ok(if names == ["usage"] { GrantOn::Entry } else { GrantOn::Create });
    }
    use Privilege::*;
    let known = [
        ("select", Select),
        ("insert", Insert),
        ("update", Update),
        ("delete", Delete),
        ("truncate", Truncate),
        ("usage", Usage),
    ];
    if names != ["all"] {
        only(&known.map(|(name, _)| name))?;
    }
    let named = known.into_iter().filter(|(own, _)| names.iter().any(|name| name == own || name == "all"));
    let privileges = named.map(|(_, privilege)| privilege).collect();
    Ok(match whole {
        Some("all tables in schema") => GrantOn::AllTables(privileges),
        Some(_) => GrantOn::AllSequences(privileges),
        None => {
            words.eat_any(&["table", "sequence"]);
            GrantOn::Relations(words.list(Words::relation)?, privileges)
        }
    })
}

pub(super) fn sequence_options(words: &mut Words) -> Result<Vec<SequenceOption>> {
    const OPTIONS: [&str; 15] = [
        "as",
        "increment by",
        "increment",
        "minvalue",
        "no minvalue",
        "maxvalue",
        "no maxvalue",
        "start with",
        "start",
        "restart with",
        "restart",
        "cache",
        "owned by",
        "no cycle",
        "sequence name",
    ];
    let mut options = Vec::new();
    while !words.at_end() {
        options.push(
            match words.eat_any(&OPTIONS).ok_or_else(|| words.unsupported("the sequence option"))? {
                "as" => SequenceOption::Type(words.data_type()?),
                "increment by" | "increment" => SequenceOption::Increment(words.integer()?),
                "minvalue" => SequenceOption::Min(Some(words.integer()?)),
                "no minvalue" => SequenceOption::Min(None),
                "maxvalue" => SequenceOption::Max(Some(words.integer()?)),
                "no maxvalue" => SequenceOption::Max(None),
                "start with" | "start" => SequenceOption::Start(words.integer()?),
                "restart" if words.at_end() => SequenceOption::Restart(None),
                "restart with" | "restart" => SequenceOption::Restart(Some(words.integer()?)),
                "sequence name" => SequenceOption::Name(words.relation()?),
                "cache" => SequenceOption::Cache(words.integer()?),
                "owned by" if words.eat("none") => SequenceOption::OwnedBy(None),
                "owned by" => {
                    let mut table = words.object_name()?;
                    let column = super::name_parts(&table).pop().unwrap_or_default();
                    table.0.pop();
                    SequenceOption::OwnedBy(Some((super::relation_name(&table)?, column)))
                }
                _ => continue,
            },
        );
    }
    Ok(options)
}
