//! COPY's text, csv and binary formats, read and written as streams.
//!
//! The [`Reader`] takes chunks that may end anywhere, and holds on to at most one unfinished row.

mod advice;
mod fields;
mod frame;
mod options;
mod reader;
mod stored;
mod writer;

pub use advice::plain_name;
pub use options::{Direction, Format, Options};
pub use reader::Reader;
pub use writer::Writer;

/// The longest row, as it is written in the stream. It bounds what an unclosed quote can make a node hold.
pub const MAX_ROW_BYTES: usize = 32 << 20;

pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Opens the binary format. Flags and the length of an extension follow, four bytes each.
const SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

/// The bytes that the text format writes as a backslash and a letter, and those letters.
const CONTROLS: &[u8] = b"\x08\x0c\n\r\t\x0b";
const LETTERS: &[u8] = b"bfnrtv";
