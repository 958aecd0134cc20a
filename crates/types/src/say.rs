//! What commands print.

use std::fmt::Display;
use std::io::{ErrorKind, Result, Write, stdout};

/// Prints a line. A reader such as `head` may leave early: the command still does its work, and its exit code
/// still tells how that went.
pub fn say(line: impl Display) -> Result<()> {
    match writeln!(stdout(), "{line}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        written => written,
    }
}

/// `1, 2, 3`.
pub fn list(items: impl IntoIterator<Item: std::fmt::Display>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}
