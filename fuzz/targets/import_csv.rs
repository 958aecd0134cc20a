//! `import` rewrites a CSV file the same however it is cut, or refuses it.

#![no_main]

#[allow(dead_code)]
#[path = "../../crates/backup/src/import"]
mod import {
    mod dates;
    mod fields;
    mod table;

    use lg_value::Type;

    pub fn rewritten(file: &[u8], has_header: bool, step: usize) -> anyhow::Result<Vec<u8>> {
        let column = |ty: Type| table::Column { name: String::new(), may_be_empty: ty == Type::Text, ty };
        let columns = [Type::Text, Type::Date, Type::TimestampTz.array()].map(column).into();
        let mut fields = fields::Fields::new(b',', "", has_header, columns, dates::DateOrder::Unknown);
        let mut text = Vec::new();
        for piece in file.chunks(step) {
            text.extend(fields.feed(piece)?);
        }
        Ok([text, fields.finish()?].concat())
    }
}

libfuzzer_sys::fuzz_target!(|input: (bool, &[u8])| {
    let [cut, whole] = [3, usize::MAX].map(|step| import::rewritten(input.1, input.0, step).ok());
    assert_eq!(cut, whole);
});
