//! The shard store: erasure coding, the journal and fences.

pub mod coding;
pub mod disk;
mod fence;

pub use disk::{Disk, MemoryDisk, RealDisk};
pub use fence::{Fence, Floor};
