//! The server side of the PostgreSQL protocol, version 3.0. It knows no SQL.
//!
//! [`greet`] and [`Login::authenticate`] turn a TCP stream into a [`Socket`]. Its [`Reader`] parses messages in
//! place and a [`Writer`] builds replies in one buffer, so a Bind, Execute and Sync that arrive together cost
//! one read and one write.

mod login;
mod message;
pub mod pgoutput;
mod reader;
pub mod replication;
mod scram;
mod socket;
mod writer;

pub use login::{Greeting, Login, Tls, greet};
pub use message::{Bind, Formats, Message, Target};
pub use reader::{Execution, Frame, MAX_MESSAGE_BYTES, Reader, Step};
pub use scram::{decoy_verifier, verifier, wrong_password};
pub use socket::Socket;
pub use writer::{Field, Severity, Status, Writer, data_row, framed};

use lg_types::{Error, error};

fn violation(what: impl std::fmt::Display) -> Error {
    error!(PROTOCOL_VIOLATION, "{what}")
}

fn broken(cause: impl std::fmt::Display) -> Error {
    error!(CONNECTION_FAILURE, "the connection to the client was lost: {cause}")
}
