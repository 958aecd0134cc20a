//! Statements that steer a session: transactions, settings, prepared statements and cursors.

use lg_types::{Mode, Result, error};
use lg_value::{Interval, Zone};

use super::{Parser, unsupported};
use crate::ast::{Command, Data, Explain, Isolation, Modes, TransactionControl};

/// `ANALYZE` takes the first three.
#[rustfmt::skip]
const VACUUM_OPTIONS: &[&str] = &[
    "verbose", "skip_locked", "buffer_usage_limit", "analyze", "disable_page_skipping", "freeze", "full",
    "index_cleanup", "only_database_stats", "parallel", "process_main", "process_toast", "skip_database_stats",
    "truncate",
];

/// Settings besides `search_path` that a session may give several values.
const LISTS: [&str; 4] =
    ["datestyle", "temp_tablespaces", "createrole_self_grant", "restrict_nonsystem_relation_kind"];

impl Parser<'_> {
    /// Takes one of `words`, unless it is the statement's last, and so the name of something.
    pub(super) fn eat_before_name(&mut self, words: &[&'static str]) -> Option<&'static str> {
        if self.ahead(1).text.is_empty() { None } else { self.eat_any(words) }
    }

    /// A name, or `None` for `ALL`.
    pub(super) fn name_or_all(&mut self) -> Result<Option<String>> {
        if self.eat("all") { Ok(None) } else { self.name().map(Some) }
    }

    pub(super) fn transaction_control(&mut self) -> Result<TransactionControl> {
        let savepoint = |parser: &mut Self| {
            parser.eat_before_name(&["savepoint"]);
            parser.name()
        };
        let verbs =
            ["begin", "commit", "end", "rollback", "abort", "start transaction", "savepoint", "release"];
        let verb = match self.expect_any(&verbs)? {
            "start transaction" => {
                return Ok(TransactionControl::Begin { modes: self.modes()?, tag: "START TRANSACTION" });
            }
            "savepoint" => return self.name().map(TransactionControl::Savepoint),
            "release" => return savepoint(self).map(TransactionControl::Release),
            verb => verb,
        };
        self.eat_any(&["work", "transaction"]);
        let chain = |parser: &mut Self| parser.eat_any(&["and chain", "and no chain"]) == Some("and chain");
        Ok(match verb {
            "begin" => TransactionControl::Begin { modes: self.modes()?, tag: "BEGIN" },
            "commit" | "end" => TransactionControl::Commit { chain: chain(self) },
            "rollback" if self.eat("to") => TransactionControl::RollbackTo(savepoint(self)?),
            _ => TransactionControl::Rollback { chain: chain(self) },
        })
    }

    fn modes(&mut self) -> Result<Modes> {
        let (mut modes, mut more) = (Modes::default(), !self.at_end());
        while more {
            match self.expect_any(&[
                "isolation level",
                "read only",
                "read write",
                "deferrable",
                "not deferrable",
            ])? {
                "isolation level" => modes.isolation = Isolation::parse(self.expect_any(&Isolation::NAMES)?),
                "deferrable" => return unsupported("a DEFERRABLE transaction"),
                "not deferrable" => {}
                access => modes.read_only = Some(access == "read only"),
            }
            more = self.eat(",") || !self.at_end();
        }
        Ok(modes)
    }

    fn setting(&mut self) -> Result<String> {
        let mut name = self.name()?;
        while let Some(part) = self.after(".", Self::name)? {
            name.extend([".", &part]);
        }
        Ok(name.to_lowercase())
    }

    pub(super) fn setting_or_all(&mut self) -> Result<Option<String>> {
        Ok(
            match self.eat_any(&["all", "time zone", "transaction isolation level", "session authorization"])
            {
                Some("all") => None,
                Some("time zone") => Some("timezone".into()),
                Some("transaction isolation level") => Some("transaction_isolation".into()),
                Some(_) => Some("session_authorization".into()),
                None => Some(self.setting()?),
            },
        )
    }

    fn sees_setting(&self) -> bool {
        matches!(self.ahead(1).text, "to" | "=" | "." | "from")
    }

    pub(super) fn set(&mut self) -> Result<Command> {
        let scoped = !self.sees_setting()
            && !self.sees("session authorization")
            && !self.sees("session characteristics as");
        let local = scoped && self.eat_any(&["local", "session"]) == Some("local");
        self.set_in_scope(local)
    }

    pub(super) fn set_in_scope(&mut self, local: bool) -> Result<Command> {
        if !self.sees_setting() {
            return self.set_by_keyword(local);
        }
        let name = self.setting()?;
        self.refuse_any("SET ..", &["from current"])?;
        self.expect_any(&["to", "="])?;
        let value = if self.eat("default") { None } else { Some(self.values_of(&name)?) };
        Ok(Command::Set { name, value, local })
    }

    /// As `SHOW` gives them back.
    fn values_of(&mut self, setting: &str) -> Result<String> {
        let values = self.list(Self::value)?;
        match setting {
            "search_path" => Ok(lg_catalog::name_list(values)),
            _ if values.len() == 1 || LISTS.contains(&setting) => Ok(values.join(", ")),
            _ => Err(error!(INVALID_PARAMETER_VALUE, "SET {setting} takes only one argument")),
        }
    }

    fn set_by_keyword(&mut self, local: bool) -> Result<Command> {
        self.refuse_any("SET", &["catalog"])?;
        if self.eat("transaction snapshot") {
            return self.string().map(Command::SetSnapshot);
        }
        const FORMS: [&str; 8] = [
            "transaction",
            "session characteristics as transaction",
            "time zone",
            "schema",
            "names",
            "role",
            "session authorization",
            "xml option",
        ];
        let Some(form) = self.eat_any(&FORMS) else {
            return Err(self.name().map_or_else(|error| error, |_| self.unexpected()));
        };
        let (name, value) = match form {
            "time zone" if self.eat_any(&["default", "local"]).is_some() => ("timezone", None),
            "time zone" if self.sees("interval") => ("timezone", Some(self.zone_of_interval()?)),
            "time zone" if self.is_name(0, &[]) || self.sees_number() => ("timezone", Some(self.value()?)),
            "time zone" => ("timezone", Some(self.string()?)),
            "schema" => ("search_path", Some(lg_value::quote_identifier(&self.string()?))),
            "names" if self.at_end() || self.eat("default") => ("client_encoding", None),
            "names" => ("client_encoding", Some(self.string()?)),
            "session authorization" if self.eat("default") => ("session_authorization", None),
            "session authorization" => ("session_authorization", Some(self.word_or_string()?)),
            "role" => ("role", Some(self.word_or_string()?)),
            "xml option" => ("xmloption", Some(self.expect_any(&["content", "document"])?.to_uppercase())),
            _ if self.at_end() => return Err(self.unexpected()),
            _ => return Ok(Command::SetTransaction { modes: self.modes()?, session: form != "transaction" }),
        };
        Ok(Command::Set { name: name.into(), value, local })
    }

    /// `INTERVAL '+01:00' HOUR TO MINUTE`, as the name of that zone.
    fn zone_of_interval(&mut self) -> Result<String> {
        self.expect("interval")?;
        self.refuse("(", "a precision on a time zone")?;
        let (text, fields) = (self.string()?, self.eat_any(&["hour to minute", "hour"]));
        match Interval::qualified(&text, fields.unwrap_or_default(), None)? {
            Interval { months: 0, days: 0, micros } if micros.abs() < 24 * 3_600_000_000 => {
                Ok(Zone::Fixed((micros / 1_000_000) as i32).to_string())
            }
            _ => Err(error!(INVALID_PARAMETER_VALUE, "a time zone's interval must be under a day")),
        }
    }

    /// Of `EXPLAIN` or `VACUUM`.
    fn option(&mut self) -> Result<(String, Option<String>)> {
        let name = if self.eat_any(&["analyze", "analyse"]).is_some() {
            "analyze".into()
        } else {
            self.unreserved_word()?
        };
        Ok((name, if matches!(self.peek(), "," | ")") { None } else { Some(self.value()?) }))
    }

    pub(super) fn execute(&mut self, explain: Option<Explain>) -> Result<Command> {
        Ok(Command::Execute { name: self.name()?, arguments: self.optional_list(Self::expr)?, explain })
    }

    pub(super) fn explain(&mut self) -> Result<Command> {
        let options = if self.ahead(0).opens_query { Vec::new() } else { self.optional_list(Self::option)? };
        let mut analyze = options.is_empty() && self.eat_any(&["analyze", "analyse"]).is_some();
        if options.is_empty() {
            self.eat("verbose");
        }
        let mut json = false;
        for (name, value) in options {
            let value = value.unwrap_or_default().to_lowercase();
            let on = || match value.as_str() {
                "" | "true" | "on" | "1" => Ok(true),
                "false" | "off" | "0" => Ok(false),
                _ => Err(self.mistake(format_args!("{name} requires a Boolean value"))),
            };
            match name.as_str() {
                "analyze" => analyze = on()?,
                "verbose" | "costs" | "timing" | "summary" | "buffers" => _ = on()?,
                "format" if value == "text" || value == "json" => json = value == "json",
                _ => return unsupported(format_args!("EXPLAIN ({})", format!("{name} {value}").trim_end())),
            }
        }
        self.refuse_any("EXPLAIN", &["create", "declare", "refresh"])?;
        let how = Explain { analyze, json };
        if self.eat("execute") {
            self.execute(Some(how))
        } else {
            Ok(Command::Explain { how, data: self.data()? })
        }
    }

    pub(super) fn maintenance(&mut self) -> Result<Command> {
        let vacuum = self.expect_any(&["vacuum", "analyze", "analyse"])? == "vacuum";
        let (first, options) = (self.at, self.optional_list(Self::option)?);
        let known = if vacuum { VACUUM_OPTIONS } else { &VACUUM_OPTIONS[..3] };
        if let Some((name, _)) = options.iter().find(|(name, _)| !known.contains(&name.as_str())) {
            return Err(self.locate(error!(SYNTAX_ERROR, "unrecognized option \"{name}\""), first));
        } else if options.is_empty() {
            let flags: &[&[_]] = if vacuum {
                &[&["full"], &["freeze"], &["verbose"], &["analyze", "analyse"]]
            } else {
                &[&["verbose"]]
            };
            flags.iter().for_each(|spellings| _ = self.eat_any(spellings));
        }
        let table = |parser: &mut Self| {
            let name = parser.relation()?;
            parser.optional_list(Self::name).map(|_| name)
        };
        let tables = if self.at_end() { Vec::new() } else { self.list(table)? };
        Ok(Command::Hint { tag: if vacuum { "VACUUM" } else { "ANALYZE" }, tables })
    }

    pub(super) fn prepare(&mut self) -> Result<Command> {
        if self.sees("transaction") && self.is_string(1) {
            return unsupported("PREPARE TRANSACTION");
        }
        let (name, types) = (self.name()?, self.optional_list(Self::type_name)?);
        self.expect("as")?;
        Ok(Command::Prepare { name, types, text: self.written(Self::data)? })
    }

    pub(super) fn declare(&mut self) -> Result<Command> {
        let (name, mut binary) = (self.name()?, false);
        while let Some(word) = self.eat_any(&["binary", "insensitive", "asensitive", "no scroll"]) {
            binary |= word == "binary";
        }
        self.refuse("scroll", "a SCROLL cursor")?;
        self.expect("cursor")?;
        let hold = self.eat_any(&["with hold", "without hold"]) == Some("with hold");
        self.expect("for")?;
        Ok(Command::Declare { name, binary, hold, data: Box::new(Data::Query(self.query()?)) })
    }

    pub(super) fn fetch(&mut self) -> Result<Command> {
        let skip = self.expect_any(&["fetch", "move"])? == "move";
        let directions = ["next", "forward", "prior", "first", "last", "absolute", "relative", "backward"];
        let count = match self.eat_before_name(&directions) {
            Some("next") => Some(1),
            Some("forward") | None if self.eat("all") => None,
            Some("forward") | None if self.sees_number() => {
                let (negative, count) = (self.eat_any(&["+", "-"]) == Some("-"), self.integer()?);
                if negative || count == 0 && !skip {
                    return unsupported("moving a cursor other than forward");
                }
                Some(count as u64)
            }
            Some("forward") | None => Some(1),
            Some(other) => return unsupported(format_args!("moving a cursor {}", other.to_uppercase())),
        };
        self.eat_any(&["from", "in"]);
        Ok(Command::Fetch { name: self.name()?, count, skip })
    }

    pub(super) fn lock(&mut self) -> Result<Command> {
        self.eat("table");
        let tables = self.list(Self::relation)?;
        let mode = self.after("in", |parser| {
            parser.refuse_any(
                "a table lock in",
                &[
                    "row share mode",
                    "row exclusive mode",
                    "share update exclusive mode",
                    "share row exclusive mode",
                ],
            )?;
            parser.expect_any(&["access share mode", "share mode", "exclusive mode", "access exclusive mode"])
        })?;
        let bars_readers = matches!(mode, None | Some("access exclusive mode"));
        let mode = match mode {
            Some("access share mode") => None,
            Some("share mode") => Some(Mode::Shared),
            _ => Some(Mode::Exclusive),
        };
        Ok(Command::Lock { tables, mode, bars_readers, nowait: self.eat("nowait") })
    }
}
