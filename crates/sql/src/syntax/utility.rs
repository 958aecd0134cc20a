//! Tells statements apart by their first words, and reads those that steer a session.

use lg_types::{Error, Mode, Result};
use sqlparser::ast;
use sqlparser::tokenizer::Token;

use super::{Command, CopyOption, Data, Modes, TransactionControl, Words, admin, quoted, refuse};
use crate::settings::Isolation;

/// What sqlparser reads for us.
const DEFINITIONS: [&str; 13] = [
    "create table",
    "create unlogged table",
    "create index",
    "create unique index",
    "create view",
    "create or replace view",
    "alter table",
    "alter index",
    "drop table",
    "drop index",
    "drop view",
    "drop sequence",
    "truncate",
];

/// PostgreSQL's other statements, so that they are refused by name and not as bad syntax.
const UNSUPPORTED: [&str; 15] = [
    "call",
    "cluster",
    "comment",
    "do",
    "import",
    "listen",
    "load",
    "merge",
    "notify",
    "reassign",
    "refresh",
    "reindex",
    "security",
    "table",
    "prepare transaction",
];

pub fn command(words: &mut Words) -> Result<Command> {
    if words.sees_data() {
        return words.data().map(Command::Data);
    }
    if let Some(verb) = words.eat_any(&UNSUPPORTED) {
        return Err(Error::unsupported(verb.to_uppercase()));
    }
    if let Some(admin) = admin::parse(words)? {
        return Ok(Command::Admin(admin));
    }
    if DEFINITIONS.iter().any(|phrase| words.sees(phrase)) {
        let identities =
            words.identities().map(|mut list| admin::sequence_options(&mut list)).collect::<Result<_>>()?;
        return Ok(Command::Define(Box::new(words.statement()?), identities));
    }
    if let Some(control) = transaction_control(words)? {
        return Ok(Command::Transaction(control));
    }
    let unknown = words.unexpected();
    Ok(match words.name()?.as_str() {
        "set" => set(words)?,
        "reset" => Command::Reset(setting_or_all(words)?),
        "show" => Command::Show(setting_or_all(words)?),
        "explain" => explain(words)?,
        "prepare" => {
            let (name, types) = (words.name()?, words.bracketed(Words::data_type)?);
            words.expect("as")?;
            let text = words.rest().to_owned();
            words.data().map(|_| Command::Prepare { name, types, text })?
        }
        "execute" => Command::Execute { name: words.name()?, arguments: words.bracketed(Words::expression)? },
        "deallocate" => {
            words.eat("prepare");
            Command::Deallocate(words.name_or_all()?)
        }
        "declare" => declare(words)?,
        "fetch" => fetch(words, false)?,
        "move" => fetch(words, true)?,
        "close" => Command::Close(words.name_or_all()?),
        "copy" => copy(words)?,
        "lock" => lock(words)?,
        "discard" if words.eat("all") => Command::DiscardAll,
        "discard" if words.eat_any(&["plans", "temp", "temporary"]).is_some() => hint("DISCARD"),
        "unlisten" if words.eat_symbol(Token::Mul) || words.name().is_ok() => hint("UNLISTEN"),
        "checkpoint" => hint("CHECKPOINT"),
        "vacuum" => maintenance(words, "VACUUM")?,
        "analyze" | "analyse" => maintenance(words, "ANALYZE")?,
        verb @ ("create" | "alter" | "drop" | "discard") => {
            words.eat("or replace");
            return Err(words.unsupported(&verb.to_uppercase()));
        }
        _ => return Err(unknown),
    })
}

fn hint(tag: &'static str) -> Command {
    Command::Hint { tag, tables: Vec::new() }
}

fn maintenance(words: &mut Words, tag: &'static str) -> Result<Command> {
    words.bracketed(option)?;
    while words.eat_any(&["full", "freeze", "verbose", "analyze", "analyse"]).is_some() {}
    let table =
        |words: &mut Words| words.relation().and_then(|name| words.bracketed(Words::name).map(|_| name));
    Ok(Command::Hint { tag, tables: if words.at_end() { Vec::new() } else { words.list(table)? } })
}

fn transaction_control(words: &mut Words) -> Result<Option<TransactionControl>> {
    if words.eat("savepoint") {
        return Ok(Some(TransactionControl::Savepoint(words.name()?)));
    }
    if words.eat_any(&["release savepoint", "release"]).is_some() {
        return Ok(Some(TransactionControl::Release(words.name()?)));
    }
    let Some(verb) = words.eat_any(&["begin", "start transaction", "commit", "end", "rollback", "abort"])
    else {
        return Ok(None);
    };
    refuse([(words.sees("prepared"), "two-phase commit")])?;
    words.eat_any(&["work", "transaction"]);
    let chain = |words: &mut Words| words.eat_any(&["and chain", "and no chain"]) == Some("and chain");
    Ok(Some(match verb {
        "begin" => TransactionControl::Begin { modes: modes(words)?, tag: "BEGIN" },
        "start transaction" => TransactionControl::Begin { modes: modes(words)?, tag: "START TRANSACTION" },
        "commit" | "end" => TransactionControl::Commit { chain: chain(words) },
        _ if words.eat_any(&["to savepoint", "to"]).is_some() => {
            TransactionControl::RollbackTo(words.name()?)
        }
        _ => TransactionControl::Rollback { chain: chain(words) },
    }))
}

fn modes(words: &mut Words) -> Result<Modes> {
    let mut modes = Modes::default();
    while !words.at_end() {
        if words.eat("isolation level") {
            let level = words.eat_any(&Isolation::NAMES).ok_or_else(|| words.unexpected())?;
            modes.isolation = Isolation::parse(level);
        } else if let Some(access) = words.eat_any(&["read only", "read write"]) {
            modes.read_only = Some(access == "read only");
        } else if !words.eat("not deferrable") {
            refuse([(words.sees("deferrable"), "a DEFERRABLE transaction")])?;
            words.expect_symbol(Token::Comma)?;
        }
    }
    Ok(modes)
}

fn setting(words: &mut Words) -> Result<String> {
    Ok(
        match words.eat_any(&[
            "time zone",
            "transaction isolation level",
            "session authorization",
            "names",
            "schema",
        ]) {
            Some("time zone") => "timezone".into(),
            Some("transaction isolation level") => "transaction_isolation".into(),
            Some("session authorization") => "session_authorization".into(),
            Some("names") => "client_encoding".into(),
            Some(_) => "search_path".into(),
            None => super::name_parts(&words.object_name()?).join(".").to_lowercase(),
        },
    )
}

fn setting_or_all(words: &mut Words) -> Result<Option<String>> {
    if words.eat("all") { Ok(None) } else { setting(words).map(Some) }
}

fn set(words: &mut Words) -> Result<Command> {
    refuse([
        (words.sees("constraints"), "SET CONSTRAINTS"),
        (words.sees("transaction snapshot"), "SET TRANSACTION SNAPSHOT"),
    ])?;
    if words.eat("session characteristics as transaction") {
        return Ok(Command::SetTransaction { modes: modes(words)?, session: true });
    }
    let local = !words.sees("session authorization") && words.eat_any(&["local", "session"]) == Some("local");
    if words.eat("transaction") {
        return Ok(Command::SetTransaction { modes: modes(words)?, session: false });
    }
    let name = setting(words)?;
    let _optional = words.eat("to") || words.eat_symbol(Token::Eq);
    let default = words.eat("default") || name == "timezone" && words.eat("local");
    let value = if default { None } else { Some(words.list(Words::value)?.join(", ")) };
    Ok(Command::Set { name, value, local })
}

/// `name`, `name value`, `name (a, b)` or `name *`.
fn option(words: &mut Words) -> Result<CopyOption> {
    let name = words.name()?;
    let argument = match words.peek().clone() {
        Token::Comma | Token::RParen => Vec::new(),
        Token::LParen => words.bracketed(Words::name)?,
        _ if words.eat_symbol(Token::Mul) => vec!["*".into()],
        _ => vec![words.value()?],
    };
    Ok((name, argument))
}

fn explain(words: &mut Words) -> Result<Command> {
    let mut analyze = false;
    for (name, argument) in words.bracketed(option)? {
        let argument = argument.concat();
        match name.as_str() {
            "analyze" | "analyse" => {
                analyze = argument.is_empty() || crate::settings::boolean(&name, &argument)?
            }
            "verbose" | "costs" | "timing" | "summary" | "buffers" => {}
            "format" if argument == "text" => {}
            _ => return Err(Error::unsupported(format_args!("EXPLAIN ({name} {argument})"))),
        }
    }
    analyze |= words.eat_any(&["analyze", "analyse"]).is_some();
    words.eat("verbose");
    Ok(Command::Explain { analyze, data: words.data()? })
}

fn declare(words: &mut Words) -> Result<Command> {
    let (name, mut binary) = (words.name()?, false);
    while let Some(word) = words.eat_any(&["binary", "insensitive", "asensitive", "no scroll"]) {
        binary |= word == "binary";
    }
    refuse([(words.sees("scroll"), "a SCROLL cursor")])?;
    words.expect("cursor")?;
    let hold = words.eat_any(&["with hold", "without hold"]) == Some("with hold");
    words.expect("for")?;
    Ok(Command::Declare { name, binary, hold, data: words.data()? })
}

fn fetch(words: &mut Words, skip: bool) -> Result<Command> {
    if let Some(direction) = words.eat_any(&["prior", "first", "last", "absolute", "relative", "backward"]) {
        return Err(Error::unsupported(format_args!("moving a cursor {}", direction.to_uppercase())));
    }
    words.eat_any(&["forward", "next"]);
    let count = match words.peek() {
        Token::Number(..) | Token::Minus => Some(words.integer()?),
        _ => (!words.eat("all")).then_some(1),
    };
    refuse([(
        count.is_some_and(|count| count < 0 || count == 0 && !skip),
        "moving a cursor other than forward",
    )])?;
    words.eat_any(&["from", "in"]);
    Ok(Command::Fetch { name: words.name()?, count: count.map(i64::unsigned_abs), skip })
}

fn copy(words: &mut Words) -> Result<Command> {
    let data = if words.eat_symbol(Token::LParen) {
        let data = words.data()?;
        words.expect_symbol(Token::RParen).map(|()| data)?
    } else {
        let (table, columns) = (words.object_name()?, words.bracketed(Words::name)?);
        if words.eat("from") {
            let options = copy_options(words, "stdin")?;
            return Ok(Command::CopyFrom { table: super::relation_name(&table)?, columns, options });
        }
        let list: Vec<_> = columns.iter().map(|column| quoted(column)).collect();
        let list = if list.is_empty() { "*".into() } else { list.join(", ") };
        let statement =
            ast::Statement::Query(Box::new(super::query(&format!("SELECT {list} FROM {table}"))?));
        Box::new(Data { statement, overriding_identity: false })
    };
    words.expect("to")?;
    Ok(Command::CopyTo { data, options: copy_options(words, "stdout")? })
}

fn copy_options(words: &mut Words, client: &str) -> Result<Vec<CopyOption>> {
    if !words.eat(client) {
        return Err(Error::unsupported("COPY with a file or program on the server")
            .with_detail("psql's \\copy uses the client's."));
    }
    words.eat("with");
    let mut options = words.bracketed(option)?;
    // The older notation, without brackets.
    while !words.at_end() {
        options.push(if let Some(format) = words.eat_any(&["csv", "binary"]) {
            ("format".into(), vec![format.into()])
        } else if let Some(flag) = words.eat_any(&["header", "freeze"]) {
            (flag.into(), Vec::new())
        } else if let Some(name) = words.eat_any(&["delimiter", "null", "quote", "escape", "encoding"]) {
            words.eat("as");
            (name.into(), vec![words.string()?])
        } else if let Some(name) = words.eat_any(&["force quote", "force not null", "force null"]) {
            (
                name.replace(' ', "_"),
                if words.eat_symbol(Token::Mul) { vec!["*".into()] } else { words.list(Words::name)? },
            )
        } else {
            return Err(words.unsupported("COPY"));
        });
    }
    Ok(options)
}

fn lock(words: &mut Words) -> Result<Command> {
    words.eat("table");
    words.eat("only");
    let tables = words.list(Words::relation)?;
    let mut mode = Mode::Exclusive;
    if words.eat("in") {
        let known = words.eat_any(&["share mode", "exclusive mode", "access exclusive mode"]);
        let known = known.ok_or_else(|| {
            Error::unsupported("a table lock other than SHARE, EXCLUSIVE or ACCESS EXCLUSIVE")
        })?;
        mode = if known == "share mode" { Mode::Shared } else { mode };
    }
    Ok(Command::Lock { tables, mode, nowait: words.eat("nowait") })
}
