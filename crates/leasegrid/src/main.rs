//! A database cluster with fenced leases and erasure-coded shards.

fn main() {}
