//! `CREATE`, `ALTER` and `DROP` of a schema or a database.

use lg_types::Result;
use lg_value::Letters;

use super::{Parser, unsupported};
use crate::ast::{Command, Define, Name, ObjectKind, Preset, TypeChange};

/// `C.UTF-8` sorts as `C` does, but knows more letters.
const LOCALES: &[&str] = &["c", "posix", "c.utf-8", "c.utf8"];

/// A database's options, each with the values that it may have.
const FIXED_OPTIONS: [(&str, &[&str]); 12] = [
    ("allow_connections", &["true"]),
    ("builtin_locale", LOCALES),
    ("connection limit", &["-1"]),
    ("encoding", &["utf8", "utf-8", "unicode"]),
    ("is_template", &["false"]),
    ("lc_collate", LOCALES),
    ("lc_ctype", LOCALES),
    ("locale", LOCALES),
    ("locale_provider", &["libc", "builtin"]),
    ("strategy", &["wal_log", "file_copy"]),
    ("tablespace", &["pg_default"]),
    ("template", &["template0", "template1"]),
];

fn letters_of(locale: &str) -> Result<Letters> {
    match &*locale.to_lowercase() {
        "c" | "posix" => Ok(Letters::Ascii),
        other if LOCALES.contains(&other) => Ok(Letters::Unicode),
        _ => unsupported(format_args!("the locale {locale}")),
    }
}

impl Parser<'_> {
    pub(super) fn create_schema(&mut self) -> Result<Define> {
        let if_not_exists = self.eat("if not exists");
        let name = if self.sees("authorization") { None } else { Some(self.name()?) };
        let owner = self.after("authorization", Self::owner)?.flatten();
        self.refuse_any("CREATE SCHEMA with", &["create", "grant"])?;
        Ok(Define::CreateSchema { name, owner, if_not_exists })
    }

    pub(super) fn create_database(&mut self) -> Result<Define> {
        let (name, mut owner, mut given) = (self.name()?, None, std::collections::BTreeMap::new());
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
                (Some(allowed), value) if allowed.contains(&&*value.to_lowercase()) => {
                    drop(given.insert(option, value))
                }
                (_, value) => {
                    return unsupported(format_args!("a database with {} {value}", option.to_uppercase()));
                }
            }
        }
        // The builtin provider has no use for `LC_CTYPE`.
        let is_builtin = given.get("locale_provider").is_some_and(|own| own.eq_ignore_ascii_case("builtin"));
        let deciding = ["builtin_locale", if is_builtin { "locale" } else { "lc_ctype" }, "locale"];
        let locale = deciding.into_iter().find_map(|option| given.get(option));
        Ok(Define::CreateDatabase { name, owner, letters: locale.map(|own| letters_of(own)).transpose()? })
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
            None if self.eat("lc_ctype") => {
                self.eat("=");
                return Ok(Define::SetLetters { database: name, letters: letters_of(&self.value()?)? });
            }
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
