//! Eight owners with real logs and rows, on an in-memory network and disks and a paused clock.

mod batches;
mod changes;
mod cluster;
mod counters;
mod crowds;
mod detours;
mod full_disks;
mod inheritance;
mod kept;
mod leases;
mod loads;
mod log_size;
mod losses;
mod memtables;
mod named;
mod nonsense;
mod outages;
mod parting;
mod prepares;
mod ranges;
mod removal;
mod spreading;
mod strays;
mod takeover;
mod waits;
