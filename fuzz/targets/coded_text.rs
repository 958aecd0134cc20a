//! Text comes back from its codes, whatever the symbols were learnt from.

#![no_main]

use lg_columns::symbols::{Coder, Symbols};

fn bytes<'a>(texts: &[&'a str]) -> Vec<&'a [u8]> {
    texts.iter().map(|text| text.as_bytes()).collect()
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<&str>, Vec<&str>)| {
    let (refines, sample, others) = input;
    let coder = Coder::learn(&bytes(&sample), refines);
    let stored = Symbols::parse(&mut &coder.symbols().describe()[..]).unwrap();
    let values = bytes(&[sample, others].concat());
    let (codes, counts) = coder.code_each(&values);
    let mut codes = &codes[..];
    for (value, count) in values.iter().zip(counts) {
        let mut text = Vec::new();
        stored.decode(codes.split_off(..count as usize).unwrap(), value.len(), &mut text).unwrap();
        assert_eq!(&text, value);
    }
});
