//! COPY data, in every format and of every type, gives the same rows however it is cut, or an error.

#![no_main]

use lg_copy::{Direction, Options, Reader, Writer};
use lg_value::{Context, Type};

fn rows(options: &Options, input: &[u8], step: usize) -> Option<String> {
    let (mut reader, mut rows) = (Reader::new(options.clone(), "t", Context::default()), Vec::new());
    input.chunks(step).try_for_each(|piece| reader.feed(piece, &mut rows)).ok()?;
    reader.finish(&mut rows).ok()?;
    let writer = Writer::new(options.clone(), Context::default());
    rows.iter().for_each(|row| writer.row(row, &mut Vec::new()));
    Some(format!("{rows:?}"))
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [format, first, second, data @ ..] = input else { return };
    let scalars = Vec::from_iter(Type::scalars());
    let column = |choice: &u8| {
        let ty = scalars[usize::from(choice / 2) % scalars.len()].clone();
        (format!("c{choice}"), if choice % 2 == 0 { ty } else { ty.array() })
    };
    let columns = &[first, second].map(column)[..1 + usize::from(format >> 7)];
    let mut given = vec![("format".into(), vec![["text", "csv", "binary"][usize::from(format % 3)].into()])];
    given.extend((format & 64 > 0).then(|| ("header".into(), Vec::new())));
    let Ok(options) = Options::new(&given, columns, Direction::From) else { return };
    let mut input = Vec::new();
    if format % 3 == 2 {
        Writer::new(options.clone(), Context::default()).header(&mut input);
    }
    input.extend(data);
    assert_eq!(rows(&options, &input, 3), rows(&options, &input, usize::MAX));
});
