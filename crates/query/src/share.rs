//! Whose a query is, and how long it is expected to be. Both decide its part of a node's memory and cores.

use std::sync::{Arc, Weak};

use lg_catalog::Oid;
use serde::{Deserialize, Serialize};

use crate::places::Place;

/// A role's share, unless an administrator has set another.
pub const USUAL_SHARE: u32 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub role: Oid,
    pub share: u32,
    pub is_short: bool,
}

impl Claim {
    /// For the node's own work, and for the queries of a gateway before version 6.
    pub const NOBODY: Claim = Claim { role: 0, share: USUAL_SHARE, is_short: false };
}

/// What a session's role is allowed.
#[derive(Clone)]
pub struct Quota {
    pub role: Oid,
    pub share: u32,
    /// How many of the role's sessions may have workers at once.
    pub max_queries: Option<u32>,
    pub place: Arc<SessionPlace>,
}

/// What a session has in its role's lines.
#[derive(Default)]
pub struct SessionPlace {
    /// Its queries and cursors share one place, so that none waits for another.
    pub(crate) shared: tokio::sync::Mutex<Weak<Place>>,
    /// From a query that has waited for it, to that statement's next attempt.
    pub(crate) turn: parking_lot::Mutex<Option<Place>>,
}

impl Quota {
    pub(crate) fn claim(&self, is_short: bool) -> Claim {
        Claim { role: self.role, share: self.share, is_short }
    }
}
