//! A feed's cursor is refused, or is the same when it is printed and read again.

#![no_main]

#[path = "../../crates/sql/src/feed/cursor.rs"]
mod cursor;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use cursor::Cursor;

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    let checked = [body, &crc32fast::hash(body).to_le_bytes()].concat();
    if let Ok(cursor) = format!("c1.{}", BASE64_URL_SAFE_NO_PAD.encode(checked)).parse::<Cursor>() {
        assert_eq!(cursor.to_string().parse::<Cursor>().unwrap(), cursor);
    }
});
