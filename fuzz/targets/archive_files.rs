//! An archive's address, rounds and lists are read or refused.

#![no_main]

use lg_archive::{Contents, Location, Piece, Round, seal, start_of, unseal};

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    if let Ok(text) = str::from_utf8(file) {
        let (address, setting) = text.split_once(' ').unwrap_or((text, ""));
        let _ = (start_of(text), Location::new(address, |_| Some(setting.into())));
    }
    let sealed = serde_json::from_slice(file).ok().and_then(|value: serde_json::Value| seal(&value).ok());
    for file in sealed.as_deref().into_iter().chain([file]) {
        let _ = (unseal::<Contents>("", file), unseal::<Vec<Piece>>("", file));
        if let Ok(round) = unseal::<Round>("", file) {
            let _ = (round.check_follows(round.until.at), round.until.to_string());
        }
    }
});
