//! End-to-end tests on real processes. They are modules of one binary, which is linked once.

mod bank;
mod builds;
mod clocks;
mod common;
mod console;
mod costly;
mod faults;
mod formats;
mod full_disk;
mod indexes;
mod journals;
#[cfg(target_os = "linux")]
mod lab;
mod lifecycle;
mod limits;
mod load;
mod lookups;
mod main_job;
mod manual;
mod members;
mod memory;
mod operations;
mod orders;
mod protocol;
mod queries;
mod retries;
mod rights;
mod secrets;
mod silence;
mod sockets;
mod sql_files;
mod storage;
mod stories;
mod syntax;
mod tpch;
mod upgrade;
