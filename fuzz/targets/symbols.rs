//! Coded text never decodes to more than was allowed, whatever its table of symbols says.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let (most, mut codes, mut text) = (usize::from(input.0), input.1, Vec::new());
    if let Some(symbols) = lg_columns::symbols::Symbols::parse(&mut codes) {
        let _ = symbols.decode(codes, most, &mut text);
        assert!(text.len() <= most);
    }
});
