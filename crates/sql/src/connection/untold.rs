//! Lets a statement that is parsed and run in one go return other columns than it was parsed with.
//!
//! It may queue behind an `ALTER TABLE`. Its description is still in the buffer then, and is written anew.

use std::sync::Arc;

use lg_wire::{Bind, Formats, Writer};

use super::{Connection, results};
use crate::statement::Statement;

/// A prepared statement of whose result the client knows nothing yet.
pub struct Untold {
    name: String,
    /// Where the replies to its own messages end. Any other reply may have told the client.
    end: u64,
    /// Where its portal's description begins.
    description: Option<u64>,
}

impl Untold {
    pub(super) fn parsed(name: &str, writer: &Writer) -> Untold {
        Untold { name: name.into(), end: writer.position(), description: None }
    }

    pub(super) fn is_bound_by(&self, bind: &Bind, writer: &Writer) -> bool {
        self.name == bind.statement
            && matches!(bind.result_formats, Formats::All { .. })
            && self.holds(writer)
    }

    /// Call once BindComplete is written.
    pub(super) fn bound(self, writer: &Writer) -> Untold {
        Untold { end: writer.position(), ..self }
    }

    /// Call once a description is written, from `start` on.
    pub(super) fn described(self, start: u64, writer: &Writer) -> Option<Untold> {
        (self.end == start && self.description.is_none()).then(|| Untold {
            end: writer.position(),
            description: Some(start),
            ..self
        })
    }

    pub(super) fn holds(&self, writer: &Writer) -> bool {
        self.end == writer.position() && self.description.is_none_or(|start| writer.is_unsent(start))
    }
}

impl Connection {
    /// It has been planned again, as `statement`.
    pub(super) fn retell(&mut self, untold: Untold, statement: Arc<Statement>, formats: &Formats) {
        if untold.description.is_some_and(|start| self.writer.rewind(start)) {
            results::describe(&mut self.writer, statement.columns.as_deref(), formats);
        }
        self.session.statements.insert(&untold.name, statement);
    }
}
