//! A body of PL/pgSQL is compiled or refused, and so is what would be inlined of it.

#![no_main]

libfuzzer_sys::fuzz_target!(|body: &str| {
    if let Ok(code) = lg_routine::compile_block(body) {
        let _ = (code.formula(), code.assignments());
    }
});
