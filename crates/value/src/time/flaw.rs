//! Why a text is no date, time or interval.

use lg_types::{Error, SqlState, error};

use crate::Type;
use crate::text::invalid;

pub enum Flaw {
    Syntax,
    /// A field is too large, or too small.
    Range,
    /// A zone's offset is too large.
    Offset,
    Other(Box<Error>),
}

impl Flaw {
    pub fn error(self, ty: &Type, text: &str) -> Error {
        match self {
            Flaw::Syntax => Error { state: SqlState::INVALID_DATETIME_FORMAT, ..invalid(ty, text) },
            Flaw::Range if *ty == Type::Interval => {
                Error::new(SqlState(*b"22015"), format!("interval field value out of range: \"{text}\""))
            }
            Flaw::Range => error!(DATETIME_OVERFLOW, "date/time field value out of range: \"{text}\""),
            Flaw::Offset => {
                Error::new(SqlState(*b"22009"), format!("time zone displacement out of range: \"{text}\""))
            }
            Flaw::Other(error) => *error,
        }
    }
}

impl From<Error> for Flaw {
    fn from(error: Error) -> Flaw {
        Flaw::Other(Box::new(error))
    }
}
