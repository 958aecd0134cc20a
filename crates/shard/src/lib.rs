//! The shard store: erasure coding, the journal and fences.
