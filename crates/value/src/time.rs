//! Dates, times and zones.

use lg_types::Result;
use serde::{Deserialize, Serialize};

/// What a statement's values depend on besides its rows and parameters. The default is UTC in 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Context {
    /// The start of the transaction, in microseconds since 1970: `now()`.
    pub now: i64,
    pub zone: Zone,
}

/// A value of the `TimeZone` setting. Displays as `SHOW` reports it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Zone(());

impl Zone {
    pub fn parse(_name: &str) -> Result<Zone> {
        Ok(Zone(()))
    }
}

impl std::fmt::Display for Zone {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("UTC")
    }
}
