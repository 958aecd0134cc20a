//! Finds the acquires that a client has sent in vain, so that the writes behind them are refused.
//!
//! It goes by their text, since they may never have been parsed. A name inside a literal counts too, to be safe.

use lg_wire::{Frame, Message};

use super::Connection;
use crate::syntax::{self, Command};

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric() && letter != '_').filter(|word| !word.is_empty())
}

fn count_acquires(text: &str) -> usize {
    let names = ["lease_acquire", "lease_acquire_range", "lease_try_acquire", "lease_try_acquire_range"];
    words(text).filter(|word| names.iter().any(|name| word.eq_ignore_ascii_case(name))).count()
}

impl Connection {
    /// The statements of `text` have failed, or will not run.
    pub(super) fn note_unfinished(&mut self, text: &str) {
        let mut count = count_acquires(text);
        for own in syntax::statements(text) {
            if words(own).next().is_some_and(|first| first.eq_ignore_ascii_case("execute")) {
                count += match syntax::parse(own) {
                    Ok(Command::Execute { name, .. }) => {
                        self.session.statements.get(&name).map_or(0, |named| count_acquires(&named.text))
                    }
                    // It may have named any statement.
                    _ => 1,
                };
            }
        }
        self.session.txn.leases.note_unfinished(count);
    }

    /// `frame` has failed, or is dropped after an error.
    pub(super) fn note_unfinished_frame(&mut self, frame: &Frame) {
        match frame.parse() {
            // A script that ran knows how far it got.
            Ok(Message::Query(text)) if self.skipping => self.note_unfinished(text),
            Ok(Message::Parse { text, .. }) => self.note_unfinished(text),
            Ok(Message::Bind(bind)) if let Some(named) = self.session.statements.get(bind.statement) => {
                self.note_unfinished(&named.text.clone())
            }
            _ => {}
        }
    }
}
