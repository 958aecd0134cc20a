//! A subscriber's commands and replies are read or refused.

#![no_main]

use lg_wire::replication::{Command, Status};

libfuzzer_sys::fuzz_target!(|message: &[u8]| {
    let _ = (Status::parse(message), str::from_utf8(message).map(Command::parse));
});
