mod balancing;
mod cluster;
mod failures;
mod voters;
