//! Times what happens to a shipment's row on the hot paths, beside plain serde as a baseline.

use std::hint::black_box;
use std::time::Instant;

use lg_value::{Change, Column, Context, Layout, Row, Type, Value};

/// Prints the best of several runs, in nanoseconds for each of the `rows` that `work` handles.
fn time<T>(what: &str, rows: u32, mut work: impl FnMut() -> T) {
    const ROWS: u32 = 200_000;
    let run = |_| {
        let started = Instant::now();
        (0..ROWS / rows).for_each(|_| drop(black_box(work())));
        started.elapsed()
    };
    println!("{what:32} {:5} ns", ((0..9).map(run).min().unwrap_or_default() / ROWS).as_nanos());
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let note = "x".repeat(160);
    let fields = [
        (Type::Int8, "9000000"),
        (Type::Int8, "12"),
        (Type::Int4, "123456"),
        (Type::Int4, "57"),
        (Type::Text, "in transit"),
        (Type::Numeric(Some((12, 2))), "1234.50"),
        (Type::TimestampTz, "2027-01-05 12:00:00.5"),
        (Type::Text, "17 Harbour Road, Tidewater, Virginia 23510"),
        (Type::Text, "2200 Canal Street, New Orleans, Louisiana"),
        (Type::Text, &note),
    ];
    let values: Vec<_> = fields
        .iter()
        .map(|(ty, text)| Value::parse(text, ty, &Context::default()))
        .collect::<Result<_, _>>()?;
    let columns = fields.iter().map(|(ty, _)| Column { ty: ty.clone(), missing: Value::Null }).collect();
    let layout = Layout { version: 1, columns, key: vec![0], require_lease: false };
    let (row, plain, change) = (Row::encode(&values), postcard::to_stdvec(&values)?, Change::add(1, 1));
    let sent = postcard::to_stdvec(&change)?;
    println!("row {} bytes, with serde {}; change {}", row.0.len(), plain.len(), sent.len());

    time("encode", 1, || Row::encode(&values));
    time("encode with serde", 1, || postcard::to_stdvec(&values));
    time("decode", 1, || row.decode());
    time("decode with serde", 1, || postcard::from_bytes::<Vec<Value>>(&plain));
    time("update one column", 1, || change.run(&layout, Some(&row)));
    time("update one column with serde", 1, || {
        let mut values: Vec<Value> = postcard::from_bytes(&plain)?;
        values[1] = Value::Int(13);
        postcard::to_stdvec(&values)
    });
    time("send and receive a change", 1, || postcard::from_bytes::<Change>(&postcard::to_stdvec(&change)?));

    let (rows, all): (_, Vec<_>) = (vec![row; 1000], (0..fields.len()).collect());
    let arrays = lg_columns::from_rows(&layout, &all, &rows)?;
    time("to Arrow", 1000, || lg_columns::from_rows(&layout, &all, &rows));
    time("to Arrow, three columns", 1000, || lg_columns::from_rows(&layout, &[0, 2, 5], &rows));
    time("from Arrow", 1000, || lg_columns::to_rows(&layout, &arrays));
    Ok(())
}
