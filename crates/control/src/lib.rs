//! The control plane: who is in the cluster, and who owns each tablet.

mod delta;
mod local;
mod placement;
mod planner;

pub use local::LocalCluster;
pub use placement::{GROUP_SIZE, MIN_NODES};
