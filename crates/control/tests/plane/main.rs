mod balancing;
mod cluster;
mod failures;
mod identity;
mod removal;
mod voters;
