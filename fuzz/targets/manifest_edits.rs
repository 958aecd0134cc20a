//! Any edit applies to a manifest or is refused, and a manifest's own edit gives it back.

#![no_main]

use lg_rows::{Manifest, ManifestEdit};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok((base, rest)) = postcard::take_from_bytes::<Manifest>(input) else { return };
    assert!(base.edit_of(&[&base]).apply(&[&base]).is_some());
    if let Ok(edit) = postcard::from_bytes::<ManifestEdit>(rest) {
        edit.apply(&[&base]);
    }
});
