//! Tells statements apart by their first words.

use lg_types::Result;

use super::Parser;
use crate::ast::{Command, Define, RelationKind};

/// PostgreSQL's other statements.
const VERBS: &[&str] = &[
    "cluster",
    "import foreign schema",
    "load",
    "reassign owned",
    "reindex (",
    "reindex database",
    "reindex index",
    "reindex schema",
    "reindex system",
    "security label",
    "commit prepared",
    "rollback prepared",
    "discard sequences",
];

/// What else PostgreSQL can create, alter or drop.
#[rustfmt::skip]
pub(super) const OBJECTS: &[&str] = &[
    "access method", "aggregate", "assertion", "cast", "collation", "conversion",
    "default conversion", "event trigger",
    "foreign data wrapper", "foreign table", "group", "language", "large object", "operator", "owned", "policy", "procedural language",
    "recursive view", "rule", "server", "statistics", "subscription", "system",
    "tablespace", "text search", "transform", "trusted", "user mapping for",
    "user mapping if",
];

impl Parser<'_> {
    pub fn command(&mut self) -> Result<Command> {
        let verb = self.peek();
        if matches!(
            verb,
            "select" | "insert" | "update" | "delete" | "with" | "values" | "table" | "merge" | "("
        ) {
            return self.data().map(Command::Data);
        }
        self.refuse_any("", VERBS)?;
        let rule: fn(&mut Self) -> Result<Command> = match verb {
            "begin" | "start" | "commit" | "end" | "rollback" | "abort" | "savepoint" | "release" => {
                return self.transaction_control().map(Command::Transaction);
            }
            "create" | "alter" | "drop" => return self.definition(),
            "grant" | "revoke" => return self.grant().map(Command::Admin),
            "fetch" | "move" => return self.fetch(),
            "vacuum" | "analyze" | "analyse" => return self.maintenance(),
            "truncate" => |parser| Ok(Command::Define(Box::new(parser.truncate()?))),
            "comment" => |parser| Ok(Command::Define(Box::new(parser.comment()?))),
            "refresh" => |parser| {
                parser.expect("materialized view")?;
                parser.eat("concurrently");
                Ok(Command::Define(Box::new(Define::Refresh {
                    view: parser.qualified_name()?,
                    skips_data: parser.skips_data(),
                })))
            },
            "reindex" => |parser| {
                parser.expect("table")?;
                let (concurrently, table) = (parser.eat("concurrently"), parser.qualified_name()?);
                Ok(Command::Define(Box::new(Define::Reindex { table }.concurrently_if(concurrently))))
            },
            "set"
                if self.sees("set constraints")
                    && !matches!(self.ahead(2).text, "=" | "to" | "." | "from") =>
            {
                |parser| {
                    parser.expect("constraints")?;
                    let names =
                        if parser.eat("all") { Vec::new() } else { parser.list(Self::qualified_name)? };
                    Ok(Command::SetConstraints {
                        names,
                        deferred: parser.expect_any(&["deferred", "immediate"])? == "deferred",
                    })
                }
            }
            "set" => Self::set,
            "reset" => |parser| parser.setting_or_all().map(Command::Reset),
            "show" => |parser| parser.setting_or_all().map(Command::Show),
            "do" => Self::anonymous_block,
            "call" => Self::call_of_procedure,
            "explain" => Self::explain,
            "prepare" => Self::prepare,
            "execute" => |parser| parser.execute(None),
            "deallocate" => |parser| {
                parser.eat_before_name(&["prepare"]);
                parser.name_or_all().map(Command::Deallocate)
            },
            "declare" => Self::declare,
            "close" => |parser| parser.name_or_all().map(Command::Close),
            "copy" => Self::copy,
            "lock" => Self::lock,
            "discard" => |parser| match parser.expect_any(&["all", "plans", "temp", "temporary"])? {
                "all" => Ok(Command::DiscardAll),
                "plans" => Ok(hint("DISCARD")),
                _ => Ok(Command::Define(Box::new(Define::DiscardTemporary))),
            },
            "unlisten" => |parser| match parser.eat("*") {
                true => Ok(Command::Unlisten(None)),
                false => parser.name().map(Some).map(Command::Unlisten),
            },
            "listen" => |parser| parser.name().map(Command::Listen),
            "notify" => |parser| {
                Ok(Command::Notify {
                    channel: parser.name()?,
                    payload: parser.after(",", Self::string)?.unwrap_or_default(),
                })
            },
            "checkpoint" => |_| Ok(hint("CHECKPOINT")),
            _ => return Err(self.unexpected()),
        };
        self.take();
        rule(self)
    }

    fn definition(&mut self) -> Result<Command> {
        let verb = self.expect_any(&["create or replace", "create", "alter", "drop"])?;
        let context = verb.to_uppercase();
        if verb == "alter" && self.eat("default privileges") {
            return self.default_privileges().map(Command::Admin);
        }
        self.refuse_any(&context, OBJECTS)?;
        if verb != "create or replace"
            && let Some(noun) = self.eat_any(&["role", "user"])
        {
            return self.role_statement(verb, noun == "user").map(Command::Admin);
        }
        let define = match verb {
            _ if self.eat("trigger") => self.trigger_statement(verb, false)?,
            "create" | "create or replace" if self.eat("constraint trigger") => {
                self.trigger_statement(verb, true)?
            }
            _ if let Some(kind) = self.routine_kind() => self.routine_statement(verb, kind)?,
            "create" | "alter" | "drop" if let Some(kind) = self.object_kind() => {
                self.object_statement(verb, kind)?
            }
            "alter" => self.alter()?,
            "drop" => self.drop()?,
            _ => self.create(verb != "create")?,
        };
        Ok(Command::Define(Box::new(define)))
    }

    pub(super) fn relation_kind(&mut self) -> Result<RelationKind> {
        Ok(match self.expect_any(&["table", "index", "view", "sequence", "materialized view"])? {
            "materialized view" => RelationKind::MaterializedView,
            "table" => RelationKind::Table,
            "index" => RelationKind::Index,
            "view" => RelationKind::View,
            _ => RelationKind::Sequence,
        })
    }

    fn drop(&mut self) -> Result<Define> {
        let kind = self.relation_kind()?;
        let concurrently = kind == RelationKind::Index && self.eat("concurrently");
        let (if_exists, names) = (self.eat("if exists"), self.list(Self::qualified_name)?);
        Ok(Define::Drop { kind, if_exists, names, cascade: self.cascade() }.concurrently_if(concurrently))
    }

    fn truncate(&mut self) -> Result<Define> {
        self.eat("table");
        let tables = self.list(Self::relation)?;
        let restart_identity =
            self.eat_any(&["restart identity", "continue identity"]) == Some("restart identity");
        Ok(Define::Truncate { tables, restart_identity, cascade: self.cascade() })
    }

    pub(super) fn cascade(&mut self) -> bool {
        self.eat_any(&["cascade", "restrict"]) == Some("cascade")
    }
}

fn hint(tag: &'static str) -> Command {
    Command::Hint { tag, tables: Vec::new() }
}
