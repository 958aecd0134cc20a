//! Logical replication to PostgreSQL's subscribers (docs/replication.md, journal/replication.md).
//!
//! `slot` makes and drops slots, and saves what their clients confirm. `stream` merges tables' changes into transactions,
//! and `source` orders those of one table. `leaving` holds a table back for its slots, and `sendable` refuses what they would miss.
//! `tail` spares a slot whose client does not confirm its last transaction. `connection/replication.rs` talks to the client.

mod leaving;
mod sendable;
mod slot;
mod source;
mod stream;
mod tail;

use lg_catalog::Catalog;
use lg_rows::Position;
use lg_types::{PgLsn, Result, error};

pub use self::leaving::await_slots;
pub use self::sendable::check_can_be_sent;
pub use self::slot::{Exported, Progress, SLOTS, Unfinished, slots};
pub use self::stream::{Piece, Request, Stream};
pub use self::tail::{drop_unfit_tail, keep_tail};
use crate::server::Node;

/// Subscribers choose their queries and commands by the version that a replication connection reports. Those for this
/// one ask for no row filters or lists of columns, which publications lack here.
pub const SERVER_VERSION: &str = "14.0";

pub fn check_may_replicate(catalog: &Catalog, role: &str) -> Result<()> {
    match catalog.role(role).is_some_and(|own| own.superuser || own.replicates) {
        true => Ok(()),
        false => Err(error!(INSUFFICIENT_PRIVILEGE, "permission denied to use replication slots")
            .with_detail("Only roles with the REPLICATION attribute may.")),
    }
}

/// It is past every transaction that was acknowledged before the call.
pub async fn present(node: &Node) -> Result<PgLsn> {
    Ok(PgLsn(Position::after(node.gateway.snapshot_of_everything().await?.at()).at))
}
