//! Files as people save them, round trips, and arbitrary bytes.

use lg_copy::{Direction, MAX_ROW_BYTES, Options, Reader, Writer};
use lg_types::{Result, SqlState};
use lg_value::{Context, Type, Value};
use proptest::prelude::*;

/// `given` reads `format=csv header`.
fn options(given: &str, types: &[Type], direction: Direction) -> Result<Options> {
    let option = |word: &str| {
        let mut parts = word.splitn(2, '=').map(String::from);
        (parts.next().unwrap(), parts.collect())
    };
    let columns: Vec<_> = ["id", "name"].into_iter().cycle().map(String::from).zip(types.to_vec()).collect();
    Options::new(&given.split_whitespace().map(option).collect::<Vec<_>>(), &columns, direction)
}

fn read_as(given: &str, types: &[Type], input: &[u8], chunk: usize) -> Result<Vec<Vec<Value>>> {
    let mut reader = Reader::new(options(given, types, Direction::From)?, "t", Context::default());
    let mut rows = Vec::new();
    input.chunks(chunk).try_for_each(|chunk| reader.feed(chunk, &mut rows))?;
    reader.finish(&mut rows).map(|()| rows)
}

fn write_as(given: &str, types: &[Type], rows: &[Vec<Value>]) -> Vec<u8> {
    let writer = Writer::new(options(given, types, Direction::To).unwrap(), Context::default());
    let mut out = Vec::new();
    writer.header(&mut out);
    rows.iter().for_each(|row| writer.row(row, &mut out));
    writer.trailer(&mut out);
    out
}

const TYPES: &[Type] = &[Type::Int4, Type::Text];

fn read(given: &str, input: impl AsRef<[u8]>) -> Result<Vec<Vec<Value>>> {
    let whole = read_as(given, TYPES, input.as_ref(), usize::MAX);
    assert_eq!(whole, read_as(given, TYPES, input.as_ref(), 1));
    whole
}

fn rows(names: &[Option<&str>]) -> Result<Vec<Vec<Value>>> {
    Ok((1..).zip(names).map(|(id, &name)| vec![Value::Int(id), name.into()]).collect())
}

#[test]
fn csv_loads_as_people_save_it() {
    for (given, input) in [
        ("", "1,a b\n2,\n"),
        ("", "1,a b\r\n2,\r\n"),
        ("", "1,a b\r2,\r"),
        ("", "\u{feff}1,a b\n2,"),
        ("", "\"1\",\"a b\"\n  \n2,\n\n\r\n"),
        ("header=match", "\u{feff}\"id\",name\r\n1,a b\r\n2,\r\n"),
        ("header delimiter=; null=NA", "Nr;Name\n1;a b\n2;NA\n"),
        ("force_null=name", "1,a b\n2,\"\"\n"),
    ] {
        assert_eq!(read(&format!("format=csv {given}"), input), rows(&[Some("a b"), None]), "{input:?}");
    }
    assert_eq!(
        read("format=csv", "1,\"a,\"\"b\"\"\r\nc\"\n2,\"\"\n"),
        rows(&[Some("a,\"b\"\r\nc"), Some("")])
    );
    assert_eq!(read("format=csv escape=\\", r#"1,"a\"\\\b""#), rows(&[Some(r#"a"\\b"#)]));
}

#[test]
fn text_undoes_its_escapes() {
    assert_eq!(read("", "1\t\\101\\x42\\t\\\\N\\q\n2\t\\N\n\\.\n"), rows(&[Some("AB\t\\Nq"), None]));
}

#[test]
fn errors_name_the_line_the_column_and_the_cause() {
    for (input, expected) in [
        (&b"1,\"a\nb\"\nx,c\n"[..], "line 3, column id: invalid input syntax for type integer: \"x\""),
        (b"1,a\n2\n", "line 2, column name: missing data"),
        (b"1,a,b\n", "line 1: extra data"),
        (b"1,a\n2,\"b\n3,c\n", "line 2: unterminated CSV quoted field"),
        (b"1,a\n2,b\rc\n", "line 2: a carriage return"),
        (b"1,caf\xe9\n", "line 1, column name: invalid byte sequence for encoding \"UTF8\": 0xe9"),
        (b"\xff\xfe1\0", "the data is UTF-16"),
        (b"1,caf\xe9\n", "may be Windows-1252"),
        (b"1\0,\0a\0", "may be UTF-16"),
        (b"1,a\n\\.\n2,b\n", "line 2: a line of only \\."),
        (b"1,a\r\n\\.\r\n", "line 2: a line of only \\."),
        (b"ID,Name\n1,a\n", "add the HEADER option"),
        (b"\"\",a\n", "add the FORCE_NULL option"),
        (b"1,a,\n", "ends with a delimiter"),
        (b"\"1,200\",a\n", "nothing between its thousands"),
        (b"n/a,a\n", "name it with the NULL option"),
        (b"1,a\nid,name\n", "remove what stands above it"),
        (b"1;a\n", "If ';' separates the fields"),
        (b"id,name\n1,a\n", "add the HEADER option"),
    ] {
        let error = read("format=csv", input).unwrap_err();
        assert!(format!("{} {:?}", error.message, error.detail).contains(expected), "{error:?}");
    }
    assert_eq!(read("format=csv", "1,a\ntwo,b\n").unwrap_err().detail, None);
    assert!(
        read("", "1\ta\n\\.\n2\tb\n").unwrap_err().message.contains("line 3: data follows the end-of-data")
    );
}

#[test]
fn a_header_that_puts_a_column_elsewhere_is_refused() {
    for header in ["name,id", "NAME,ID", " name , id ", "\"Name:\",I_D", "Name,Number", "label,id"] {
        let error = read("format=csv header", format!("{header}\n1,2\n")).unwrap_err();
        assert!(error.message.contains("the header has"), "{header}: {error}");
    }
    for header in ["ID, Name", "number,label", "id,id", ",", "id"] {
        assert_eq!(read("format=csv header", format!("{header}\n1,a\n")), rows(&[Some("a")]), "{header}");
    }
}

#[test]
fn a_date_in_another_order_names_the_setting() {
    let error = read_as("format=csv", &[Type::Date], b"01/01/2027\n13/01/2027", 1).unwrap_err();
    assert!(error.message.ends_with("\"13/01/2027\": DateStyle is MDY"), "{error}");
    assert!(error.detail.unwrap().ends_with("SET DateStyle = 'DMY'."));
}

#[test]
fn a_header_that_must_match_is_checked() {
    assert!(
        read("format=csv header=match", "id,title\n").unwrap_err().message.contains("header has \"title\"")
    );
}

#[test]
fn a_date_whose_day_may_come_first_is_not_guessed() {
    let error = read_as("format=csv", &[Type::Date], b"05.01.2027", 1).unwrap_err();
    assert!(error.message.contains("line 1, column id: the date \"05.01.2027\" is ambiguous"), "{error}");
}

#[test]
fn options_that_conflict_are_refused() {
    for given in
        ["format=xml", "quote=x", "format=csv delimiter=\"", "null=a null=b", "format=binary header", "oids"]
    {
        assert!(options(given, TYPES, Direction::From).is_err(), "{given}");
    }
}

#[test]
fn an_endless_row_is_refused_at_the_limit() {
    let mut open_quote = vec![b'x'; MAX_ROW_BYTES + 1];
    open_quote[0] = b'"';
    let mut huge_field = write_as("format=binary", TYPES, &[]);
    huge_field.splice(19.., [0, 2, 0x7f, 0xff, 0xff, 0xff]);
    for (given, input) in [("format=csv", open_quote), ("format=binary", huge_field)] {
        assert_eq!(read_as(given, TYPES, &input, 4096).unwrap_err().state, SqlState::LIMIT_EXCEEDED);
    }
}

fn any_format() -> impl Strategy<Value = &'static str> {
    let formats =
        ["", "delimiter=, header", "format=csv", "format=csv header escape=\\ null=N", "format=binary"];
    prop::sample::select(formats.to_vec())
}

fn any_type() -> impl Strategy<Value = Type> {
    let scalar = prop::sample::select(Type::scalars().collect::<Vec<_>>());
    (scalar, any::<bool>()).prop_map(|(ty, array)| if array { ty.array() } else { ty })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn what_is_written_reads_back(
        given in any_format(),
        width in 1..4usize,
        texts in prop::collection::vec(prop::option::of("[\t\r\n,\"\\\\.Naé ]{0,5}"), 0..12),
        chunk in 1..40usize,
    ) {
        let types = vec![Type::Text; width];
        let rows: Vec<Vec<Value>> = texts.chunks_exact(width).map(|row| row.iter().cloned().map(Value::from).collect()).collect();
        prop_assert_eq!(read_as(given, &types, &write_as(given, &types, &rows), chunk), Ok(rows));
    }

    /// Whatever the bytes, there is no panic, and cutting them elsewhere changes nothing.
    #[test]
    fn arbitrary_bytes_give_rows_or_an_error(
        given in any_format(),
        types in prop::collection::vec(any_type(), 1..3),
        body in prop::collection::vec(prop_oneof![any::<u8>(), 0..9u8, prop::sample::select(b"\t\r\n,\"\\.Nx019{}-: ".to_vec())], 0..60),
        chunk in 1..9usize,
    ) {
        let mut input = write_as(given, &types, &[vec![Value::Null; types.len()]]);
        if given == "format=binary" {
            input.splice(input.len() - 2.., [0, types.len() as u8, 0, 0, 0]);
        }
        input.extend(body);
        let outcome = |chunk| read_as(given, &types, &input, chunk).map(|rows| format!("{rows:?}")).ok();
        prop_assert_eq!(outcome(chunk), outcome(usize::MAX));
    }
}
