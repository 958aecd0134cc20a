#![no_main]

use lg_syntax::{parse, statements};

libfuzzer_sys::fuzz_target!(|script: &str| statements(script).for_each(|statement| drop(parse(statement))));
