//! `CREATE`, `ALTER` and `DROP` of a type, a domain or an extension.

use lg_types::Result;

use super::{Parser, unsupported};
use crate::ast::{
    Constraint, CreateDomain, CreateExtension, Define, DomainChange, EnumChange, Name, ObjectKind,
    TypeChange, TypeName,
};

impl Parser<'_> {
    pub(super) fn object_kind(&mut self) -> Option<ObjectKind> {
        Some(match self.eat_any(&["type", "domain", "extension", "schema", "database", "publication"])? {
            "schema" => ObjectKind::Schema,
            "database" => ObjectKind::Database,
            "type" => ObjectKind::Type,
            "publication" => ObjectKind::Publication,
            "domain" => ObjectKind::Domain,
            _ => ObjectKind::Extension,
        })
    }

    /// As `DROP` and `COMMENT` name it.
    pub(super) fn object_name(&mut self, kind: ObjectKind) -> Result<Name> {
        if !matches!(kind, ObjectKind::Type | ObjectKind::Domain) {
            return self.name().map(Name::new);
        }
        match self.type_name()? {
            ty if ty.array || !ty.modifiers.is_empty() || ty.fields.is_some() => {
                unsupported("an array or a modifier here")
            }
            ty => Ok(ty.name),
        }
    }

    pub(super) fn object_statement(&mut self, verb: &str, kind: ObjectKind) -> Result<Define> {
        Ok(match (verb, kind) {
            ("drop", ObjectKind::Database) => self.drop_database()?,
            ("drop", _) => Define::DropObjects {
                kind,
                if_exists: self.eat("if exists"),
                names: self.list(|parser| parser.object_name(kind))?,
                cascade: self.cascade(),
            },
            ("alter", ObjectKind::Schema | ObjectKind::Database) => self.alter_schema_or_database(kind)?,
            ("alter", ObjectKind::Publication) => self.alter_publication()?,
            (_, ObjectKind::Publication) => self.create_publication()?,
            ("alter", ObjectKind::Extension) => return unsupported("ALTER EXTENSION"),
            ("alter", _) => {
                Define::AlterType { kind, name: self.dotted(Self::name)?, change: self.type_change(kind)? }
            }
            (_, ObjectKind::Type) => {
                let name = self.dotted(Self::name)?;
                self.refuse("as ( )", "a composite type without fields")?;
                match self.sees("as (") && self.eat("as") {
                    true => {
                        Define::CreateComposite { name, fields: self.bracketed_list(Self::composite_field)? }
                    }
                    false => Define::CreateEnum { name, labels: self.labels()? },
                }
            }
            (_, ObjectKind::Domain) => {
                let (name, mut constraints) = (self.dotted(Self::name)?, Vec::new());
                self.eat("as");
                let value = self.column_named("value".into(), &mut constraints)?;
                Define::CreateDomain(CreateDomain { name, value, constraints })
            }
            (_, ObjectKind::Schema) => self.create_schema()?,
            (_, ObjectKind::Database) => self.create_database()?,
            (_, ObjectKind::Extension) => Define::CreateExtension(self.create_extension()?),
        })
    }

    fn composite_field(&mut self) -> Result<(String, TypeName)> {
        let field = (self.name()?, self.type_name()?);
        self.refuse("collate", "COLLATE in a composite type").map(|()| field)
    }

    fn labels(&mut self) -> Result<Vec<String>> {
        self.refuse("as range", "a range type")?;
        if self.at_end() || self.sees("(") || self.sees(";") {
            return unsupported("a new base type");
        }
        self.expect("as enum")?;
        if self.eat("( )") { Ok(Vec::new()) } else { self.bracketed_list(Self::string) }
    }

    fn create_extension(&mut self) -> Result<CreateExtension> {
        let (if_not_exists, name) = (self.eat("if not exists"), self.name()?);
        let mut create = CreateExtension { if_not_exists, name, ..Default::default() };
        self.eat("with");
        loop {
            match self.eat_any(&["schema", "version", "cascade"]) {
                Some("schema") => create.schema = Some(self.name()?),
                Some("version") => create.version = Some(self.word_or_string()?),
                // None of them needs another.
                Some(_) => {}
                None => return Ok(create),
            }
        }
    }

    fn type_change(&mut self, kind: ObjectKind) -> Result<TypeChange> {
        if self.eat("set schema") {
            self.name().map(TypeChange::SetSchema)
        } else if self.eat("rename to") {
            self.name().map(TypeChange::Rename)
        } else if self.eat("owner to") {
            self.owner().map(TypeChange::SetOwner)
        } else if kind == ObjectKind::Domain {
            self.domain_change().map(TypeChange::Domain)
        } else {
            self.enum_change().map(TypeChange::Enum)
        }
    }

    fn enum_change(&mut self) -> Result<EnumChange> {
        let others =
            ["add attribute", "alter attribute", "drop attribute", "drop value", "rename attribute", "set ("];
        self.refuse_any("ALTER TYPE", &others)?;
        if self.expect_any(&["add value", "rename value"])? == "rename value" {
            let label = self.string()?;
            self.expect("to")?;
            return Ok(EnumChange::Rename { label, to: self.string()? });
        }
        let (if_not_exists, label) = (self.eat("if not exists"), self.string()?);
        let side = self.eat_any(&["before", "after"]);
        let neighbour = side.map(|_| self.string()).transpose()?;
        Ok(EnumChange::Add { label, if_not_exists, neighbour, after: side != Some("before") })
    }

    fn domain_change(&mut self) -> Result<DomainChange> {
        self.refuse_any("ALTER DOMAIN", &["rename constraint", "validate constraint"])?;
        let changes =
            ["set default", "drop default", "set not null", "drop not null", "add", "drop constraint"];
        Ok(match self.expect_any(&changes)? {
            "set default" => DomainChange::Default(Some(self.written(Self::expr)?)),
            "drop default" => DomainChange::Default(None),
            "set not null" => DomainChange::NotNull(true),
            "drop not null" => DomainChange::NotNull(false),
            "add" => {
                let name = self.after("constraint", Self::name)?;
                self.refuse_any("ALTER DOMAIN ADD", &["not null"])?;
                let rule = if self.sees("check") { self.rule(None)? } else { None };
                DomainChange::AddConstraint(Constraint { name, rule: rule.ok_or_else(|| self.unexpected())? })
            }
            _ => {
                let (if_exists, name, _) = (self.eat("if exists"), self.name()?, self.cascade());
                DomainChange::DropConstraint { name, if_exists }
            }
        })
    }
}
