//! The row that keeps a type's number from being given again after a rollback, since drivers decode values by it.

use std::sync::Arc;

use lg_txn::Gateway;
use lg_types::release::Version;
use lg_types::{Result, SqlState};

use crate::archiving::update;

const SINCE: Version = 7;

/// It sorts after the commits, so no sweep takes it.
const NAME: &str = "types";

/// Objects are numbered by the catalog's version. Returns one that is at least `version`, after which `count` have
/// been no type's, and will be no other's.
pub async fn reserve_type_numbers(gateway: &Arc<Gateway>, version: u64, count: u64) -> Result<u64> {
    let mut after = version;
    if gateway.host.active_version() < SINCE {
        return Ok(after);
    }
    loop {
        let reserve = |given: Option<u64>| {
            after = version.max(given.unwrap_or(0));
            Ok(Some(after + count))
        };
        match update(gateway, NAME, reserve).await {
            // The client would take this for the outcome of its own transaction.
            Err(unknown) if unknown.state == SqlState::OUTCOME_UNKNOWN => {}
            saved => return saved.map(|()| after),
        }
    }
}
