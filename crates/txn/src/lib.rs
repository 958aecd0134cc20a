//! The gateway: routing, transactions and renewals.
//!
//! Each node has one [`Gateway`], and each client connection one [`Session`]. A session buffers its
//! transaction's writes, takes leases from tablet owners as it goes, and names those leases again when
//! it commits. Nothing here is trusted for safety: the owners check every claim.
//!
//! Futures may be dropped to cancel a statement, except those that save: [`Session::commit`] and
//! [`Session::apply`] then leave the outcome unknown.

mod acquire;
mod admission;
mod advisory;
mod apply;
mod at_once;
mod atlas;
mod changes;
mod claim;
mod commit;
mod deadline;
mod deadlock;
mod definition;
mod doom;
mod explicit;
mod fence;
mod few;
mod first_free;
mod footprint;
mod gateway;
mod giving_way;
mod heard;
mod hedge;
mod hidden;
mod holder;
mod key_share;
mod key_writes;
mod leases;
mod load;
mod local;
mod lock;
mod named;
pub mod news;
mod offer;
mod once;
mod one_key;
mod outwait;
mod own_writes;
mod owners;
mod read;
mod refill;
mod release;
mod remarks;
mod renewal;
mod route;
mod session;
mod skipping;
mod snapshot;
mod sources;
mod stale_entries;
mod statement;
mod survey;
mod table_lock;
mod turns;
mod unsaved;
mod vouch;
mod watch;

pub use acquire::Terms;
pub use advisory::{LockScope, lost_advisory_lock};
pub use changes::reader::ChangeReader;
pub use claim::{Claims, Rivals};
pub use deadline::went_unanswered;
pub use explicit::LeaseName;
pub use first_free::Candidates;
pub use gateway::Gateway;
pub use hidden::{AllWrites, WritesSoFar};
pub use leases::{Heir, Lease, LeaseUsers, Leases};
pub use lg_tablet::protocol::{Applied, Count, Wait, Watched, Watchers};
pub use load::{Loading, Rivalry};
pub use lock::{Locked, Locking};
pub use read::{Extent, Reading, Scan};
pub use remarks::UniqueIndex;
pub use route::Table;
pub use session::{Isolation, MAX_TRANSACTION_BYTES, Savepoint, Session};
pub use snapshot::{Snapshot, needs_real_snapshot};
pub use statement::Frame;
pub use unsaved::Unsaved;
