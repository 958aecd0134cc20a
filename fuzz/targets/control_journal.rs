//! A voter's journal is replayed or refused.

#![no_main]

libfuzzer_sys::fuzz_target!(|file: (Vec<&[u8]>, &[u8])| {
    lg_control::replays(&file.0, file.1);
});
