//! The server side of the PostgreSQL protocol, version 3.0. It knows no SQL.
//!
//! [`greet`] and [`Login::authenticate`] turn a socket into a [`Reader`] and a [`Writer`]. Messages are
//! parsed in place and replies are built in one buffer, so a Bind, Execute and Sync that arrive together
//! cost one read, one write and no allocation here.

mod login;
mod message;
mod reader;
mod scram;
mod writer;

pub use login::{Greeting, Login, Tls, greet};
pub use message::{Bind, Formats, Message, Target};
pub use reader::{Frame, MAX_MESSAGE_BYTES, Reader};
pub use scram::{decoy_verifier, verifier};
pub use writer::{Field, Severity, Status, Writer, data_row, framed};

use lg_types::{Error, error};

fn violation(what: impl std::fmt::Display) -> Error {
    error!(PROTOCOL_VIOLATION, "{what}")
}

fn broken(cause: impl std::fmt::Display) -> Error {
    error!(CONNECTION_FAILURE, "the connection to the client was lost: {cause}")
}
