use std::collections::BTreeMap;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, Decimal128Type};
use bytes::Bytes;
use lg_shard::coding::SHARDS;
use lg_types::{Key, KeyRange, NodeId, Span, SqlState, TableId};
use lg_value::{BigDecimal, Column, Layout, Row, Type, Value};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::*;
use crate::descriptor::Extent;
use crate::{Batch, Entry, Segment, SegmentId};

fn layout() -> Layout {
    use Type::*;
    let numerics = [Numeric(Some((12, 2))), Numeric(Some((30, 2))), Numeric(None)];
    let types = [Bool, Int2, Int4, Int8, Float4, Float8, Text, Text, Bytea, Uuid, Date, Time, TimestampTz];
    let columns = types
        .into_iter()
        .chain(numerics)
        .chain([Text, Json])
        .map(|ty| Column { ty, missing: Value::Null })
        .collect();
    Layout { version: 1, columns, key: vec![3], require_lease: false }
}

/// Symbols suit it.
fn address(rng: &mut fastrand::Rng) -> String {
    let [street, town] = [(); 2].map(|()| ["Harbour", "Mühlen", "Station", "Foundry"][rng.usize(..4)]);
    let address = format!("{} {street} Road, {town}ville {}", rng.u16(..), rng.u32(..));
    if rng.u8(..20) == 0 { String::new() } else { address }
}

fn random_row(rng: &mut fastrand::Rng, null_percent: u8, bits: u32) -> Row {
    let numeric = |digits: i128| Value::Numeric(Box::new(BigDecimal::new(digits.into(), 2)));
    let values = [
        Value::Bool(rng.bool()),
        Value::Int(rng.i16(..).into()),
        Value::Int(rng.i32(..).into()),
        Value::Int(rng.i64(..) >> (64 - bits)),
        Value::Float(rng.f32().into()),
        Value::Float(rng.f64()),
        Value::Text(["loaded", "in transit", "", "égaré"][rng.usize(..4)].into()),
        Value::Text((0..rng.usize(..40)).map(|_| rng.char(..)).filter(|&c| c != '\0').collect()),
        Value::Bytes((0..rng.usize(..9)).map(|_| rng.u8(..)).collect()),
        Value::Uuid(rng.u128(..).to_le_bytes()),
        Value::Date(rng.i32(-9999..9999)),
        Value::Time(rng.i64(0..86_400_000_000)),
        Value::Timestamp(rng.i64(..) >> 10),
        numeric(rng.i32(..).into()),
        numeric(rng.i128(..) >> 32),
        numeric(rng.i128(..)),
        Value::Text(address(rng)),
        Value::Text(format!("{:?}", address(rng))),
    ];
    Row::encode(&values.map(|value| if rng.u8(..100) < null_percent { Value::Null } else { value }))
}

fn key(number: u32) -> Key {
    number.to_be_bytes()[..].into()
}

/// Even keys only. The seed also sets how wide the integers are, and how many values are null.
fn random_entries(seed: u64) -> Vec<Entry> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let (null_percent, bits) = ([0, 20, 0, 100][seed as usize % 4], 1 + seed as u32 % 64);
    let rows = [1, 33, 129, 700, 3000][seed as usize % 5];
    let is_deleted = |number: u32| seed.is_multiple_of(3) && number.is_multiple_of(7);
    (0..rows)
        .map(|n| (key(2 * n), Some(random_row(&mut rng, null_percent, bits)).filter(|_| !is_deleted(n))))
        .collect()
}

fn to_batch(entries: &[Entry]) -> Batch {
    Batch::from_entries(&layout(), &Vec::from_iter(0..layout().columns.len()), entries).unwrap()
}

/// Each data file as it is on disk.
fn files(entries: &[Entry]) -> (Encoded, Vec<Bytes>) {
    let mut builder =
        Builder::new(&layout(), 32 << 20, false).with_codebooks(&Codebooks::new(4 << 20), TableId(2));
    assert_eq!(builder.push(&to_batch(entries), 0), entries.len());
    let encoded = builder.finish();
    let bodies = encoded.bodies.each_ref().map(|body| Extent::of(Label::BYTES, body));
    let files = encoded.files.as_slice().into();
    let segment = Segment { id: SegmentId(1), table: TableId(2), stores: [NodeId(1); SHARDS], bodies, files };
    let file = |position| [&Label::encode(&segment, position), &encoded.bodies[position][..]].concat().into();
    let files = (0..encoded.files.len()).map(file).collect();
    (encoded, files)
}

fn read(file: &Bytes, extents: &[Extent]) -> Bytes {
    let ranges = Extent::ranges(extents).into_iter();
    let bytes: Bytes =
        ranges.flat_map(|range| file.slice(range.start as usize..range.end as usize)).collect();
    assert!(Extent::verify(extents, &bytes));
    bytes
}

#[test]
fn an_independent_parquet_reader_finds_the_same_values() {
    for seed in 0..64 {
        let entries = random_entries(seed);
        let read = |file| ParquetRecordBatchReaderBuilder::try_new(file).unwrap().build().unwrap();
        let (encoded, files) = files(&entries);
        let index = Index::decode(&self::read(&files[0], &[encoded.files[0].index])).unwrap();
        assert_eq!(index.symbols[18].is_some(), entries.len() >= 700 && seed % 4 < 3, "seed {seed}");
        let batches: Vec<_> = files.into_iter().flat_map(read).map(Result::unwrap).collect();
        let theirs = concat_batches(&batches[0].schema(), &batches).unwrap();
        let Batch { keys, deleted, columns } = to_batch(&entries);
        let ours =
            [std::sync::Arc::new(keys) as ArrayRef, std::sync::Arc::new(deleted)].into_iter().chain(columns);
        assert_eq!(theirs.num_columns(), 20);
        for ((ours, theirs), symbols) in ours.zip(theirs.columns()).zip(&index.symbols) {
            if let Some(symbols) = symbols {
                let decode = |codes| {
                    let mut text = Vec::new();
                    symbols.decode(codes, 1000, &mut text).unwrap();
                    String::from_utf8(text).unwrap()
                };
                let theirs =
                    StringArray::from_iter(theirs.as_binary::<i32>().iter().map(|codes| codes.map(decode)));
                assert_eq!(&theirs, ours.as_string::<i32>(), "seed {seed}");
            } else if let DataType::Decimal128(19.., _) = ours.data_type() {
                let number = |bytes: &[u8]| i128::from_le_bytes(bytes.try_into().unwrap());
                let theirs = theirs.as_fixed_size_binary().iter().map(|bytes| bytes.map(number));
                assert!(theirs.eq(ours.as_primitive::<Decimal128Type>()), "seed {seed}");
            } else {
                assert_eq!(&cast(&ours, theirs.data_type()).unwrap(), theirs, "seed {seed}");
            }
        }
    }
}

#[test]
fn lookups_page_through_exactly_the_rows_of_their_spans() {
    for seed in 0..64 {
        let (entries, mut rng) = (random_entries(seed), fastrand::Rng::with_seed(seed));
        let (encoded, files) = files(&entries);
        let mut edges: Vec<u32> = (0..40).map(|_| rng.u32(..2 * entries.len() as u32 + 3)).collect();
        edges.sort();
        edges.dedup();
        let span = |&[start, end]: &[u32; 2]| match rng.bool() {
            true => Span::Key(key(start)),
            false => Span::Range(KeyRange { start: key(start), end: Some(key(end)) }),
        };
        let spans: Vec<Span> = edges.as_chunks().0.iter().map(span).collect();
        let limit = Limit { rows: rng.usize(1..200), bytes: rng.usize(..50_000), reverse: rng.bool() };

        let mut found = BTreeMap::new();
        for (descriptor, file) in encoded.files.iter().zip(&files) {
            let index = Index::decode(&read(file, &[descriptor.index])).unwrap();
            let mut rest = Some(KeyRange::default());
            while let Some(range) = rest {
                let spans: Vec<_> = spans.iter().filter_map(|span| span.clip(&range)).collect();
                let search = Search::new(&index, &spans, limit);
                let bytes = read(file, &search.extents(&index));
                let page = search.finish(&index, &bytes).unwrap();
                assert!(page.entries.len() <= limit.rows);
                page.entries.into_iter().for_each(|(key, row)| assert!(found.insert(key, row).is_none()));
                rest = page.rest;
            }
        }
        let expected = entries.into_iter().filter(|(key, _)| spans.iter().any(|span| span.contains(key)));
        assert!(expected.eq(found), "seed {seed}");
    }
}

#[test]
fn each_key_is_found_alone_with_its_row() {
    for seed in 0..10 {
        let entries = random_entries(seed);
        let (encoded, files) = files(&entries);
        for (file, bytes) in encoded.files.iter().zip(&files) {
            let index = Index::decode(&read(bytes, &[file.index])).unwrap();
            let columns = Vec::from_iter(0..index.columns());
            for (key, row) in entries.iter().filter(|(key, _)| (&file.first..=&file.last).contains(&key)) {
                let block = index.block_of(key);
                let pages = read(bytes, &index.extents(&[block], &columns));
                assert_eq!(index.find(index.pages(block, &pages), key).unwrap().as_ref(), Some(row));
                assert_eq!(index.find(index.pages(block, &pages), &key.next()).unwrap(), None);
            }
        }
    }
}

#[test]
fn a_row_takes_two_reads_and_a_scan_of_numbers_leaves_long_text_alone() {
    let types = [Type::Int8, Type::Text, Type::Int4, Type::Text, Type::Text];
    let layout = Layout { columns: types.map(|ty| Column { ty, missing: Value::Null }).into(), ..layout() };
    let mut rng = fastrand::Rng::with_seed(1);
    let entry = |id: u32| {
        let mut text = |len| Value::Text((0..len).map(|_| rng.alphanumeric()).collect());
        let values = [Value::Int(id.into()), text(200), Value::Int(7), text(2), text(50)];
        (key(id), Some(Row::encode(&values)))
    };
    let (entries, mut builder) =
        (Vec::from_iter((0..5000).map(entry)), Builder::new(&layout, 32 << 20, false));
    builder.push(&Batch::from_entries(&layout, &[0, 1, 2, 3, 4], &entries).unwrap(), 0);
    let encoded = builder.finish();
    let (body, place) = (&encoded.bodies[0], encoded.files[0].index);
    let index = Index::decode(&body[place.offset as usize - Label::BYTES..][..place.len as usize]).unwrap();

    assert_eq!(Extent::ranges(&index.extents(&[3], &Vec::from_iter(0..index.columns()))).len(), 2);
    let numbers = index.extents(&Vec::from_iter(0..index.blocks()), &[KEY, FIRST_VALUE + 2, FIRST_VALUE + 3]);
    let [read] = &Extent::ranges(&numbers)[..] else { panic!("{numbers:?}") };
    assert!(10 * (read.end - read.start) < body.len() as u64, "{read:?} of {}", body.len());
}

#[test]
fn a_narrow_range_is_found_whole_or_not_at_all() {
    let (entries, mut answered) = (random_entries(3), [0; 2]);
    let (encoded, files) = files(&entries);
    for (file, bytes) in encoded.files.iter().zip(&files) {
        let index = Index::decode(&read(bytes, &[file.index])).unwrap();
        for start in 0..2 * entries.len() as u32 {
            let range = KeyRange { start: key(start), end: Some(key(start + start % 13)) };
            let own = |(key, _): &&Entry| range.contains(key) && (&file.first..=&file.last).contains(&key);
            let [block] = Vec::from_iter(index.blocks_in(&range))[..] else { continue };
            let pages = read(bytes, &index.extents(&[block], &Vec::from_iter(0..index.columns())));
            let expected =
                Some(Vec::from_iter(entries.iter().filter(own).cloned())).filter(|all| all.len() <= 4);
            assert_eq!(index.find_few(index.pages(block, &pages), &range).unwrap(), expected);
            answered[usize::from(expected.is_some())] += 1;
        }
    }
    assert!(!answered.contains(&0), "{answered:?}");
}

#[test]
fn a_filter_admits_its_keys_and_few_others() {
    let hash = |number| Filter::hash(&key(number));
    let filter = Filter::new(&Vec::from_iter((0..10_000).map(|n| hash(2 * n))));
    assert!((0..10_000).all(|n| filter.may_contain(hash(2 * n))));
    assert!((0..10_000).filter(|n| filter.may_contain(hash(2 * n + 1))).count() < 200);
}

#[test]
fn a_label_holds_the_longest_keys_and_notices_damage() {
    let entries = [1, 255].map(|byte| (Key::from(&[byte; 5000][..]), None));
    let file = files(&entries).1.remove(0);
    let range = Label::decode(&file[..Label::BYTES]).unwrap().range;
    assert!(entries.iter().all(|(key, _)| range.contains(key)));
    let mut damaged = file[..Label::BYTES].to_vec();
    damaged[20] ^= 1;
    assert!(Label::decode(&damaged).is_err());
}

#[test]
fn an_unknown_version_is_refused() {
    let error = from_section::<Filter>(&[VERSION + 1, 0]).unwrap_err();
    assert_eq!(
        (error.state, &*error.message),
        (SqlState::DATA_CORRUPTED, "segment format version 2 is unknown")
    );
}

#[test]
fn each_value_of_a_compressed_page_is_found_alone() {
    let mut rng = fastrand::Rng::with_seed(1);
    for (rows, longest) in [(1, 100_000), (2, 70_000), (33, 5000), (129, 300), (512, 30), (512, 3000)] {
        let text = |_| (rng.u8(..5) > 0).then(|| "tiles ".repeat(longest)[..rng.usize(..longest)].to_owned());
        let mut texts: Vec<_> = (0..rows).map(text).collect();
        texts[0] = Some("wire ".repeat(longest));
        let mut bytes = Vec::new();
        let source = page::Source::new(&StringArray::from(texts.clone()));
        assert!(source.encode(0..rows, page::Packing::Lz4, &mut bytes).uncompressed_bytes > bytes.len());
        let (page, scratch) = (page::Page::take(&mut &bytes[..], None), &mut page::Scratch::default());
        for (row, text) in texts.iter().enumerate().rev() {
            let found = page.cell(page::Kind::Bytes, row, scratch).unwrap().map(|(_, bytes)| bytes);
            assert_eq!(found, text.as_ref().map(String::as_bytes), "row {row} of {rows}");
        }
    }
}

/// Writes a segment with one text column, a batch for each of `parts`. Returns the size of its first file, and which
/// of its files come back coded.
fn store_texts(codebooks: &Codebooks, parts: &[fn(&mut fastrand::Rng) -> String]) -> (usize, Vec<bool>) {
    let layout = Layout { columns: vec![Column { ty: Type::Text, missing: Value::Null }], ..layout() };
    let mut builder = Builder::new(&layout, 32 << 20, false).with_codebooks(codebooks, TableId(2));
    let (mut rng, mut texts) = (fastrand::Rng::with_seed(1), Vec::new());
    for part in parts {
        let entry = |_| {
            texts.push(part(&mut rng));
            (key(texts.len() as u32), Some(Row::encode([&Value::Text(texts[texts.len() - 1].clone())])))
        };
        builder.push(&Batch::from_entries(&layout, &[0], &Vec::from_iter((0..4000).map(entry))).unwrap(), 0);
    }
    let (encoded, mut rest) = (builder.finish(), texts.iter());
    let is_coded = |(file, body): (&crate::File, &Bytes)| {
        let bytes = [&[0; Label::BYTES], &body[..]].concat().into();
        let index = Index::decode(&read(&bytes, &[file.index])).unwrap();
        let blocks = Vec::from_iter(0..index.blocks());
        let bytes = read(&bytes, &index.extents(&blocks, &[FIRST_VALUE]));
        let column = Pages::new(&index, &blocks, &[FIRST_VALUE], &bytes).gather(FIRST_VALUE).unwrap();
        let plain = lg_columns::plain(&column).unwrap();
        assert!(plain.as_string::<i32>().iter().flatten().eq(rest.by_ref().take(file.rows as usize)));
        lg_columns::Coded::of(&column).is_some()
    };
    (encoded.bodies[0].len(), encoded.files.iter().zip(&encoded.bodies).map(is_coded).collect())
}

fn form_letter(rng: &mut fastrand::Rng) -> String {
    format!("{}{}", &include_str!("tests.rs")[..300], rng.u8(..))
}

#[test]
fn text_is_coded_only_where_lz4_is_not_clearly_smaller() {
    let (fresh, never) = (|| Codebooks::new(32 << 20), Codebooks::new(1 << 40));
    let ((coded, are_coded), (compressed, _)) =
        (store_texts(&fresh(), &[address]), store_texts(&never, &[address]));
    assert!(coded < compressed && are_coded == [true; 4], "{coded} against {compressed}");
    assert_eq!(store_texts(&fresh(), &[form_letter]), store_texts(&never, &[form_letter]));
}

#[test]
fn text_that_the_symbols_do_not_suit_goes_without_them_until_new_ones_are_learnt() {
    let russian = |rng: &mut fastrand::Rng| (0..40).map(|_| rng.char('а'..='я')).collect();
    let codebooks = Codebooks::new(1 << 20);
    let (_, are_coded) = store_texts(&codebooks, &[address, address, address, russian]);
    assert!(are_coded[0] && !are_coded[3], "{are_coded:?}");
    assert_eq!(store_texts(&codebooks, &[russian]).1, [true; 4]);
}
