//! Where a feed stands. Only its reader keeps that, as text that any node can go on from.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use lg_catalog::Oid;
use lg_rows::Position;
use lg_types::{Error, Key, Result, TableId, Timestamp, error};
use serde::{Deserialize, Serialize};

/// Names the format. It also keeps a cursor from looking like a command's option.
const PREFIX: &str = "c1.";

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    pub tables: Vec<Place>,
    pub snapshot: Option<SnapshotPlace>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub oid: Oid,
    /// These two name one of the table's shapes.
    pub since: u32,
    pub storage: TableId,
    /// When the table moved to that storage. Rows that were put there ahead count as committed then.
    pub moved_at: Timestamp,
    pub position: Position,
}

/// The first row that has yet to be sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotPlace {
    pub at: Timestamp,
    pub table: usize,
    pub key: Key,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = postcard::to_allocvec(self).map_err(|_| fmt::Error)?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        write!(f, "{PREFIX}{}", BASE64.encode(bytes))
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Cursor> {
        let decode = || {
            let bytes = BASE64.decode(text.strip_prefix(PREFIX)?).ok()?;
            let (body, crc) = bytes.split_last_chunk()?;
            (crc32fast::hash(body).to_le_bytes() == *crc)
                .then(|| postcard::from_bytes::<Cursor>(body).ok())?
        };
        decode().filter(|cursor| !cursor.tables.is_empty()).ok_or_else(invalid_cursor)
    }
}

pub fn invalid_cursor() -> Error {
    error!(INVALID_PARAMETER_VALUE, "that is not a cursor which a feed gave")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_that_is_cut_short_or_mistyped_is_refused() {
        let position = Position::after(Timestamp(1 << 50));
        let place = Place { oid: 16_400, since: 2, storage: TableId(99), moved_at: Timestamp::MIN, position };
        let cursor = Cursor { tables: vec![place], snapshot: None };
        let text = cursor.to_string();
        assert_eq!(text.parse::<Cursor>().unwrap(), cursor);
        for nth in 0..text.len() {
            let other = if &text[nth..=nth] == "A" { "B" } else { "A" };
            assert!(text[..nth].parse::<Cursor>().is_err());
            assert!([&text[..nth], other, &text[nth + 1..]].concat().parse::<Cursor>().is_err());
        }
    }
}
