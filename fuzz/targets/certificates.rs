//! Certificates and keys are read or refused.

#![no_main]

use lg_tls::certificate::{Binding, public_key, server_config};

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    let _ = (Binding::of(file), public_key(file), str::from_utf8(file).map(|pem| server_config(pem, pem)));
});
