//! A node's threads, their priorities and their cores.
//!
//! The [`busy`] threads serve requests, and never wait or compute for long. All longer work goes to [`pools`].

pub mod busy;
pub mod cgroup;
mod cores;
mod courtesy;
pub mod crowd;
pub mod doorbell;
pub mod pools;
pub mod prefetch;
pub mod quota;
mod relay;
pub mod seats;
mod sleeper;
pub mod trace;

pub use cores::{local_nodes, own_cores, times_run_and_queued};
pub use quota::keep_pace;
pub use relay::relayed;
pub use sleeper::Sleeper;
