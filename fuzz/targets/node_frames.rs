//! What a peer sends means the same however it is cut.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    assert_eq!(lg_mux::feed(input, 7), lg_mux::feed(input, usize::MAX));
});
