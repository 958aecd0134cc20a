mod balancing;
mod cluster;
mod failures;
mod history;
mod identity;
mod removal;
mod urgency;
mod voters;
