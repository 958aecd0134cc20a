//! Why a call or stream failed, sorted by whether the peer may have acted on it.

use lg_types::{Error, SqlState};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum NetError {
    /// Not delivered.
    #[error("the node cannot be reached")]
    Unreachable,
    /// Not delivered. The peer may still be starting.
    #[error("the node does not serve this request")]
    NotServed,
    /// Not delivered.
    #[error("the message is larger than 256 MiB")]
    TooLarge,
    /// The peer has acted.
    #[error("the reply is larger than 256 MiB")]
    ReplyTooLarge,
    /// The peer may have acted.
    #[error("the connection to the node broke")]
    Broken,
    /// The peer dropped its [`crate::Responder`], or its end of the stream.
    #[error("the node abandoned the request")]
    Dropped,
    #[error("a message between nodes could not be decoded")]
    Malformed,
    /// The peer ended the stream with [`crate::Sender::abort`].
    #[error("{0}")]
    Aborted(Box<Error>),
    /// Not delivered. See [`crate::Call::make_room`].
    #[error("the node has no memory for the request")]
    NoRoom,
    /// Not delivered. See [`crate::Net::set_barred`].
    #[error("this node has been removed from the cluster")]
    Barred,
}

impl From<NetError> for Error {
    fn from(error: NetError) -> Error {
        match error {
            NetError::Aborted(error) => *error,
            NetError::TooLarge | NetError::ReplyTooLarge => {
                Error::new(SqlState::LIMIT_EXCEEDED, error.to_string())
            }
            _ => Error::new(SqlState::SYSTEM_ERROR, error.to_string()),
        }
    }
}
