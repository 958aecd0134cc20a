//! `ALTER` of a table, an index, a view or a sequence.

use lg_types::Result;

use super::role::OWN_ROLE;
use super::{Parser, unsupported};
use crate::ast::{ColumnChange, Define, RelationKind, TableChange};

/// How each of PostgreSQL's changes to a relation starts.
#[rustfmt::skip]
const CHANGES: &[&str] = &[
    "add", "alter", "attach partition", "cluster on", "depends on extension", "detach partition", "disable",
    "drop", "enable", "force row level security", "inherit", "no depends on extension",
    "no force row level security", "no inherit", "not of", "of", "options", "owner to", "rename",
    "replica identity", "reset", "set access method", "set logged", "set tablespace",
    "set unlogged", "set without", "set (", "validate constraint",
];

#[rustfmt::skip]
const OTHER_COLUMN_CHANGES: &[&str] = &[
    "drop expression", "drop identity", "options", "reset", "restart", "set as", "set cache", "set compression",
    "set cycle", "set expression", "set generated", "set increment", "set logged", "set maxvalue",
    "set minvalue", "set no", "set owned by", "set restart", "set sequence name", "set start", "set statistics",
    "set storage", "set unlogged", "set (",
];

const SWITCHES: [&str; 4] =
    ["enable trigger all", "enable trigger user", "disable trigger all", "disable trigger user"];

impl Parser<'_> {
    pub(super) fn alter(&mut self) -> Result<Define> {
        let context = format!("ALTER {}", self.peek().to_uppercase());
        let kind = self.relation_kind()?;
        self.refuse_any(&context, &["all in tablespace"])?;
        let if_exists = self.eat("if exists");
        let name = if kind == RelationKind::Table { self.relation()? } else { self.qualified_name()? };
        Ok(match kind {
            _ if kind != RelationKind::Index && self.eat("set schema") => {
                Define::SetSchema { kind, name, if_exists, schema: self.name()? }
            }
            RelationKind::Table => {
                let changes =
                    if self.eat("rename") { vec![self.rename()?] } else { self.list(Self::table_change)? };
                Define::AlterTable { name, if_exists, changes }
            }
            _ if self.eat("rename to") => Define::Rename { kind, name, if_exists, to: self.name()? },
            _ if kind != RelationKind::Index && self.eat("owner to") => {
                let owner = self.owner()?;
                self.refuse(",", &format!("{context} with several changes"))?;
                Define::SetOwner { kind, name, if_exists, owner }
            }
            _ => {
                self.refuse_any(&context, CHANGES)?;
                if kind != RelationKind::Sequence {
                    return Err(self.unexpected());
                }
                Define::AlterSequence { name, if_exists, options: self.some_sequence_options()? }
            }
        })
    }

    pub(super) fn owner(&mut self) -> Result<Option<String>> {
        if self.eat_any(&OWN_ROLE).is_some() { Ok(None) } else { self.role_name().map(Some) }
    }

    fn rename(&mut self) -> Result<TableChange> {
        let what = self.eat_any(&["to", "constraint", "column"]);
        let name = self.name()?;
        if what == Some("to") {
            return Ok(TableChange::Rename { to: name });
        }
        self.expect("to")?;
        Ok(match (what, self.name()?) {
            (Some("constraint"), to) => TableChange::RenameConstraint { name, to },
            (_, to) => TableChange::RenameColumn { name, to },
        })
    }

    fn table_change(&mut self) -> Result<TableChange> {
        Ok(if self.eat("add") {
            self.addition()?
        } else if self.eat("alter constraint") {
            self.alter_constraint()?
        } else if self.eat("validate constraint") {
            TableChange::ValidateConstraint(self.name()?)
        } else if self.eat("drop") {
            let what = self.eat_any(&["constraint", "column"]);
            let (if_exists, name, cascade) = (self.eat("if exists"), self.name()?, self.cascade());
            match what {
                Some("constraint") => TableChange::DropConstraint { name, if_exists, cascade },
                _ => TableChange::DropColumn { name, if_exists, cascade },
            }
        } else if self.eat_any(&["alter column", "alter"]).is_some() {
            if self.sees_number() {
                return unsupported("ALTER COLUMN by its number");
            }
            TableChange::AlterColumn { name: self.name()?, change: self.column_change()? }
        } else if let Some(words) = self.eat_any(&SWITCHES) {
            TableChange::SwitchTriggers { enable: words.starts_with("enable"), all: words.ends_with("all") }
        } else if let Some(switch) = lg_catalog::Switch::ALL.into_iter().find(|own| self.eat(own.words())) {
            TableChange::SwitchTrigger(self.name()?, switch)
        } else if self.eat("owner to") {
            TableChange::SetOwner(self.owner()?)
        } else if self.sees("set (") && self.eat("set") {
            TableChange::SetOptions(self.storage_options()?)
        } else if self.eat("reset") {
            TableChange::SetOptions(self.bracketed_list(|parser| {
                match (parser.option_name()?, parser.peek()) {
                    (_, "=") => Err(parser.mistake("RESET must not include values for parameters")),
                    (name, _) => Ok((name, None)),
                }
            })?)
        } else {
            if !self.sees("rename") {
                self.refuse_any("ALTER TABLE", CHANGES)?;
            }
            return Err(self.unexpected());
        })
    }

    fn addition(&mut self) -> Result<TableChange> {
        if let Some(constraint) = self.table_constraint()? {
            return Ok(TableChange::AddConstraint(constraint));
        }
        self.eat("column");
        let (if_not_exists, mut constraints) = (self.eat("if not exists"), Vec::new());
        Ok(TableChange::AddColumn {
            column: self.column_definition(&mut constraints)?,
            constraints,
            if_not_exists,
        })
    }

    fn column_change(&mut self) -> Result<ColumnChange> {
        self.refuse_any("ALTER COLUMN", OTHER_COLUMN_CHANGES)?;
        let changes = [
            "set not null",
            "drop not null",
            "set default",
            "drop default",
            "add generated",
            "type",
            "set data type",
        ];
        Ok(match self.expect_any(&changes)? {
            "set not null" => ColumnChange::SetNotNull,
            "drop not null" => ColumnChange::DropNotNull,
            "set default" => ColumnChange::SetDefault(self.written(Self::expr)?),
            "drop default" => ColumnChange::DropDefault,
            "add generated" => ColumnChange::AddIdentity(self.identity()?),
            _ => {
                let ty = self.type_name()?;
                self.refuse_any("ALTER COLUMN TYPE with", &["collate"])?;
                ColumnChange::SetType { ty, using: self.after("using", Self::expr)? }
            }
        })
    }
}
