//! A catalog's entry that can be read can be written and read again.

#![no_main]

use lg_catalog::Entry;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(entry) = rmp_serde::from_slice::<Entry>(input) {
        rmp_serde::from_slice::<Entry>(&rmp_serde::to_vec_named(&entry).unwrap()).unwrap();
    }
});
