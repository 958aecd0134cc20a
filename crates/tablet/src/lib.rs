//! The tablet owner: leases, commits, checkpoints and takeover.

pub mod protocol;
