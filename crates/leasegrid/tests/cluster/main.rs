//! End-to-end tests on real processes. They are modules of one binary, which is linked once.

mod bank;
mod common;
mod console;
mod faults;
mod indexes;
mod lifecycle;
mod load;
mod main_job;
mod operations;
mod queries;
mod sql_files;
mod storage;
mod tpch;
mod protocol;
mod stories;
