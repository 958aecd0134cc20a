//! The cluster's time, as replication clients know it: a position in a log.

use std::fmt;
use std::str::FromStr;

use crate::{Error, Result, Timestamp, error};

/// It lies after every commit with an earlier time. As text it is PostgreSQL's `pg_lsn`, such as `16/B374D848`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PgLsn(pub Timestamp);

impl fmt::Display for PgLsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // SQL has positions as text, which must compare as they do.
        write!(f, "{:08X}/{:08X}", self.0.0 >> 32, self.0.0 as u32)
    }
}

impl FromStr for PgLsn {
    type Err = Error;

    fn from_str(text: &str) -> Result<PgLsn> {
        let half = |digits| u32::from_str_radix(digits, 16).ok().map(u64::from);
        let number = text.split_once('/').and_then(|(high, low)| Some(half(high)? << 32 | half(low)?));
        let invalid = || error!(INVALID_TEXT, "invalid input syntax for type pg_lsn: \"{text}\"");
        number.map(|own| PgLsn(Timestamp(own))).ok_or_else(invalid)
    }
}
