//! A store's journal is replayed or refused.

#![no_main]

libfuzzer_sys::fuzz_target!(|entries: &[u8]| {
    lg_shard::replays(entries);
});
