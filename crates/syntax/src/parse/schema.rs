//! `CREATE`, `ALTER` and `DROP` of a schema or a database.

use lg_types::Result;

use super::{Parser, unsupported};
use crate::ast::{Command, Define, Name, ObjectKind, Preset, TypeChange};

const C_LOCALES: &[&str] = &["c", "posix"];
/// `C.UTF-8` sorts as `C` does, but knows more letters.
const C_ORDERS: &[&str] = &["c", "posix", "c.utf-8", "c.utf8"];

/// A database's options, each with the values that all databases have.
const FIXED_OPTIONS: [(&str, &[&str]); 12] = [
    ("allow_connections", &["true"]),
    ("builtin_locale", C_LOCALES),
    ("connection limit", &["-1"]),
    ("encoding", &["utf8", "utf-8", "unicode"]),
    ("is_template", &["false"]),
    ("lc_collate", C_ORDERS),
    ("lc_ctype", C_LOCALES),
    ("locale", C_LOCALES),
    ("locale_provider", &["libc", "builtin"]),
    ("strategy", &["wal_log", "file_copy"]),
    ("tablespace", &["pg_default"]),
    ("template", &["template0", "template1"]),
];

impl Parser<'_> {
    pub(super) fn create_schema(&mut self) -> Result<Define> {
        let if_not_exists = self.eat("if not exists");
        let name = if self.sees("authorization") { None } else { Some(self.name()?) };
        let owner = self.after("authorization", Self::owner)?.flatten();
        self.refuse_any("CREATE SCHEMA with", &["create", "grant"])?;
        Ok(Define::CreateSchema { name, owner, if_not_exists })
    }

    pub(super) fn create_database(&mut self) -> Result<Define> {
        let (name, mut owner) = (self.name()?, None);
        self.eat("with");
        while self.is_name(0, &[]) {
            let option = if self.eat("connection limit") { "connection limit".into() } else { self.name()? };
            self.eat("=");
            let allowed = FIXED_OPTIONS.iter().find(|own| own.0 == option).map(|own| own.1);
            if allowed.is_none() && option != "owner" {
                return unsupported(format_args!("a database with {}", option.to_uppercase()));
            } else if self.eat("default") {
                continue;
            }
            match (allowed, self.value()?) {
                (None, role) => owner = Some(role),
                (Some(allowed), value) if allowed.contains(&&*value.to_lowercase()) => {}
                (_, value) => {
                    return unsupported(format_args!("a database with {} {value}", option.to_uppercase()));
                }
            }
        }
        Ok(Define::CreateDatabase { name, owner })
    }

    pub(super) fn drop_database(&mut self) -> Result<Define> {
        let (if_exists, name) = (self.eat("if exists"), Name::new(self.name()?));
        let cascade = self.eat("with") || self.sees("(");
        if cascade {
            self.bracketed_list(|parser| parser.expect("force"))?;
        }
        Ok(Define::DropObjects { kind: ObjectKind::Database, names: vec![name], if_exists, cascade })
    }

    pub(super) fn alter_schema_or_database(&mut self, kind: ObjectKind) -> Result<Define> {
        let name = self.name()?;
        let change = match self.eat_any(&["rename to", "owner to"]) {
            Some("rename to") => TypeChange::Rename(self.name()?),
            Some(_) => TypeChange::SetOwner(self.owner()?),
            None if kind == ObjectKind::Schema => return Err(self.unexpected()),
            None if matches!(self.peek(), "set" | "reset") && !self.sees("set tablespace") => {
                return Ok(Define::ConfigureDatabase { name, preset: self.preset()? });
            }
            None => return unsupported("changing a database's options"),
        };
        Ok(Define::AlterType { kind, name: Name::new(name), change })
    }

    pub(super) fn preset(&mut self) -> Result<Preset> {
        if self.expect_any(&["set", "reset"])? == "reset" {
            return Ok(Preset { name: self.setting_or_all()?, value: None });
        }
        match self.set_in_scope(false)? {
            Command::Set { name, value, .. } => Ok(Preset { name: Some(name), value }),
            _ => unsupported("SET TRANSACTION for a role or a database"),
        }
    }
}
