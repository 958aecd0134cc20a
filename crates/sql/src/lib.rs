//! SQL on every node: sessions, changes to the catalog, and the statements that need no query engine.
//!
//! A statement passes through `connection` (the protocol), `statement` (parsed, bound and cached), `program` (how
//! its plan runs), `driver` (its phases and restarts) and `run` (rows, leases and writes). Transactions
//! and leases themselves belong to `lg_txn`, and binding, joins and aggregates to `lg_query`.

// Proving a connection's future `Send` walks every statement's future, and then the syntax tree.
#![recursion_limit = "256"]

mod access;
mod activity;
mod call;
mod connection;
mod ddl;
mod driver;
mod feed;
mod heading;
mod heavy;
mod last_run;
mod notify;
mod program;
mod replication;
mod resolve;
mod routine;
mod run;
mod server;
mod session;
mod settings;
mod statement;
mod syntax;
mod system;
mod usage;
mod watch;
mod zoned;

pub use access::Access;
pub use heavy::in_connection;
pub use lg_catalog::ADMIN;
use lg_catalog_store as store;
pub use lg_catalog_store::{Archiving, Storage};
pub use lg_wire::Tls;
pub use server::{Config, Inventory, Server, start};
pub use usage::Usage;
pub use zoned::zoned_indexes;
