//! What a replication connection adds to the protocol: its commands, and the messages around a stream's data.

use std::iter::Peekable;

use bytes::{Buf, BufMut};
use lg_types::{Error, PgLsn, Result, Timestamp, error};

use crate::{framed, violation};

/// By name. One without a value has `true`.
pub type Options = Vec<(String, String)>;

#[derive(Debug, PartialEq)]
pub enum Command {
    IdentifySystem,
    CreateSlot { name: String, plugin: String, snapshot: SnapshotUse },
    DropSlot { name: String, waits: bool },
    Start { slot: String, from: PgLsn, options: Options },
}

/// What becomes of the snapshot at which a new slot begins.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SnapshotUse {
    /// Others may import it until the connection's next command.
    Export,
    /// The connection's transaction reads it.
    Use,
    Nothing,
}

/// The words of a command, which are not SQL's: `0/16B3748` is one.
#[derive(Clone)]
struct Words<'a>(&'a str);

impl<'a> Iterator for Words<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        let text = self.0.trim_start();
        let (first, mut is_inside) = (text.chars().next()?, false);
        let length = match first {
            '(' | ')' | ',' | ';' => Some(1),
            '"' | '\'' => text.find(|own| {
                is_inside ^= own == first;
                !is_inside && own != first
            }),
            _ => text.find(|own: char| own.is_whitespace() || "(),;\"'".contains(own)),
        };
        let word;
        (word, self.0) = text.split_at(length.unwrap_or(text.len()));
        Some(word)
    }
}

struct Parser<'a>(Peekable<Words<'a>>);

fn unexpected(word: Option<&str>) -> Error {
    match word {
        Some(word) => error!(SYNTAX_ERROR, "syntax error at or near \"{word}\" in a replication command"),
        None => error!(SYNTAX_ERROR, "syntax error at the end of a replication command"),
    }
}

impl Parser<'_> {
    fn eat(&mut self, word: &str) -> bool {
        self.0.next_if(|own| own.eq_ignore_ascii_case(word)).is_some()
    }

    fn expect(&mut self, word: &str) -> Result<()> {
        if self.eat(word) { Ok(()) } else { Err(unexpected(self.0.next())) }
    }

    /// A name or a string, without its quotes.
    fn value(&mut self) -> Result<String> {
        let word = self.0.next().ok_or_else(|| unexpected(None))?;
        match word.get(..1) {
            Some(quote @ ("\"" | "'")) if word.matches(quote).count() % 2 == 0 => {
                Ok(word[1..word.len() - 1].replace(&quote.repeat(2), quote))
            }
            Some("\"" | "'" | "(" | ")" | "," | ";") => Err(unexpected(Some(word))),
            _ => Ok(word.to_ascii_lowercase()),
        }
    }

    fn options(&mut self) -> Result<Options> {
        let mut options = Options::new();
        while self.eat(if options.is_empty() { "(" } else { "," }) {
            let name = self.value()?;
            let is_bare = matches!(self.0.peek(), Some(&("," | ")")));
            options.push((name, if is_bare { "true".into() } else { self.value()? }));
        }
        if options.is_empty() { Ok(options) } else { self.expect(")").map(|()| options) }
    }

    fn logical(&mut self) -> Result<()> {
        if self.eat("logical") { Ok(()) } else { Err(Error::unsupported("physical replication")) }
    }

    fn create_slot(&mut self) -> Result<Command> {
        let name = self.value()?;
        if self.eat("temporary") {
            return Err(Error::unsupported("a temporary replication slot"));
        }
        self.logical()?;
        let (plugin, mut options, mut snapshot) = (self.value()?, self.options()?, SnapshotUse::Export);
        // Before PostgreSQL 15, options were words.
        while self.0.peek().is_some_and(|word| *word != ";") {
            options.push((self.value()?, "true".into()));
        }
        for (name, value) in &options {
            match (name.as_str(), value.as_str()) {
                ("snapshot", "export") | ("export_snapshot", _) => snapshot = SnapshotUse::Export,
                ("snapshot", "use") | ("use_snapshot", _) => snapshot = SnapshotUse::Use,
                ("snapshot", "nothing") | ("noexport_snapshot", _) => snapshot = SnapshotUse::Nothing,
                // Every slot survives a failover.
                ("failover", _) | ("two_phase", "false" | "off") => {}
                ("two_phase", _) => return Err(Error::unsupported("replicating prepared transactions")),
                _ => {
                    return Err(error!(
                        SYNTAX_ERROR,
                        "unrecognized option of a replication slot: {name} {value}"
                    ));
                }
            }
        }
        Ok(Command::CreateSlot { name, plugin, snapshot })
    }

    fn start(&mut self) -> Result<Command> {
        let slot = if self.eat("slot") { self.value()? } else { String::new() };
        self.logical()?;
        Ok(Command::Start { slot, from: self.value()?.parse()?, options: self.options()? })
    }
}

impl Command {
    /// `None` leaves the text for SQL.
    pub fn parse(text: &str) -> Result<Option<Command>> {
        let mut parser = Parser(Words(text).peekable());
        let command = match parser.0.next().unwrap_or_default().to_ascii_uppercase().as_str() {
            "IDENTIFY_SYSTEM" => Command::IdentifySystem,
            "CREATE_REPLICATION_SLOT" => parser.create_slot()?,
            "DROP_REPLICATION_SLOT" => Command::DropSlot { name: parser.value()?, waits: parser.eat("wait") },
            "START_REPLICATION" => parser.start()?,
            other @ ("ALTER_REPLICATION_SLOT"
            | "READ_REPLICATION_SLOT"
            | "TIMELINE_HISTORY"
            | "BASE_BACKUP"
            | "UPLOAD_MANIFEST") => return Err(Error::unsupported(other)),
            _ => return Ok(None),
        };
        parser.eat(";");
        parser.0.next().map_or(Ok(Some(command)), |word| Err(unexpected(Some(word))))
    }
}

/// A standby status update.
#[derive(Debug, PartialEq)]
pub struct Status {
    /// The client has saved every transaction before this.
    pub flushed: Timestamp,
    pub wants_reply: bool,
}

impl Status {
    /// Reads the body of a client's CopyData. Hot standby feedback gives `None`.
    pub fn parse(body: &[u8]) -> Result<Option<Status>> {
        match body {
            [b'r', positions @ .., wants_reply] if positions.len() == 32 => Ok(Some(Status {
                flushed: Timestamp((&positions[8..]).get_u64()),
                wants_reply: *wants_reply != 0,
            })),
            [b'h', ..] => Ok(None),
            _ => Err(violation("invalid standby message")),
        }
    }
}

/// The protocol counts microseconds from 2000, and callers from 1970.
pub(crate) fn put_date(out: &mut Vec<u8>, micros: i64) {
    out.put_i64(micros - 946_684_800_000_000);
}

/// Appends one message of the output plugin.
pub(crate) fn data(out: &mut Vec<u8>, position: Timestamp, now: i64, message: impl FnOnce(&mut Vec<u8>)) {
    framed(out, b'd', |out| {
        out.push(b'w');
        out.put_u64(position.0);
        out.put_u64(position.0);
        put_date(out, now);
        message(out);
    });
}

/// Says that every transaction before `reached` has been sent.
pub fn keepalive(out: &mut Vec<u8>, reached: Timestamp, now: i64, wants_reply: bool) {
    framed(out, b'd', |out| {
        out.push(b'k');
        out.put_u64(reached.0);
        put_date(out, now);
        out.push(wants_reply.into());
    });
}

#[cfg(test)]
mod tests {
    use lg_types::SqlState;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn both_spellings_of_a_slots_options_are_read() {
        let made = |snapshot| {
            Ok(Some(Command::CreateSlot { name: "s".into(), plugin: "pgoutput".into(), snapshot }))
        };
        for (options, snapshot) in [
            ("", SnapshotUse::Export),
            ("USE_SNAPSHOT", SnapshotUse::Use),
            ("(FAILOVER, SNAPSHOT 'nothing');", SnapshotUse::Nothing),
        ] {
            assert_eq!(
                Command::parse(&format!("CREATE_REPLICATION_SLOT \"s\" LOGICAL pgoutput {options}")),
                made(snapshot)
            );
        }
    }

    #[test]
    fn quotes_keep_what_is_inside_them() {
        let text = r#"START_REPLICATION SLOT s LOGICAL 1/A ("proto_version" '1', publication_names '"It''s (a)",b', binary)"#;
        let options = [("proto_version", "1"), ("publication_names", r#""It's (a)",b"#), ("binary", "true")];
        let options = options.map(|(name, value)| (name.into(), value.into())).into();
        let from = PgLsn(Timestamp(1 << 32 | 10));
        assert_eq!(Command::parse(text), Ok(Some(Command::Start { slot: "s".into(), from, options })));
    }

    #[test]
    fn mistakes_are_told_from_sql_and_from_missing_features() {
        assert_eq!(Command::parse("SELECT 1"), Ok(None));
        for (text, state) in [
            ("START_REPLICATION 0/0", SqlState::FEATURE_NOT_SUPPORTED),
            ("CREATE_REPLICATION_SLOT s PHYSICAL", SqlState::FEATURE_NOT_SUPPORTED),
            ("DROP_REPLICATION_SLOT \"s", SqlState::SYNTAX_ERROR),
            ("IDENTIFY_SYSTEM; SELECT 1", SqlState::SYNTAX_ERROR),
            ("START_REPLICATION SLOT s LOGICAL 0", SqlState::INVALID_TEXT),
        ] {
            assert_eq!(Command::parse(text).unwrap_err().state, state, "{text}");
        }
    }

    proptest! {
        #[test]
        fn no_text_makes_the_parser_panic(rest in r#"[a"'é(), ;]{0,12}"#) {
            let _ = Command::parse(&format!("START_REPLICATION SLOT s LOGICAL 0/0 ({rest}"));
        }
    }
}
