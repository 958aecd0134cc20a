//! Fencing tokens, as a store enforces them.

use lg_types::{Span, Token};
use serde::{Deserialize, Serialize};

/// A write's claim on a key or range. A store refuses it if it has seen a higher token there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fence {
    pub span: Span,
    pub token: Token,
}

/// Refuses every token under `below` on the whole tablet, so that stores can forget single keys.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Floor {
    pub below: Token,
    /// The older leases that may still write: live ones, and those whose end is not yet saved.
    pub except: Vec<Fence>,
}
