//! The Parquet footer. We never read it: it is there so that any other tool can read the file.

use arrow::datatypes::DataType;

use super::page::Kind;
use super::thrift::{self, Fields};
use super::{DELETED, FIRST_VALUE, KEY};

pub const MAGIC: &[u8; 4] = b"PAR1";

const OPTIONAL: usize = 1;
const RLE: usize = 3;
const LZ4_RAW: usize = 7;

/// A column's pages must follow one another within a row group, so each block is one.
pub struct Group {
    pub rows: usize,
    pub chunks: Vec<Chunk>,
}

/// One column's page.
#[derive(Clone, Default)]
pub struct Chunk {
    pub offset: usize,
    pub stored_bytes: usize,
    pub uncompressed_bytes: usize,
}

pub fn write(types: &[DataType], groups: &[Group], out: &mut Vec<u8>) {
    let names: Vec<String> = (0..types.len()).map(name).collect();
    let start = out.len();
    thrift::put_struct(out, |file| {
        file.i32(1, 2);
        file.struct_list(2, types.len() + 1, |element, position| match position.checked_sub(1) {
            Some(column) => describe_column(element, &names[column], &types[column]),
            None => {
                element.text(4, "segment");
                element.i32(5, types.len());
            }
        });
        file.i64(3, groups.iter().map(|group| group.rows).sum());
        file.struct_list(4, groups.len(), |group, nth| {
            let Group { rows, ref chunks } = groups[nth];
            group.struct_list(1, chunks.len(), |fields, column| {
                fields.i64(2, 0);
                fields.nested(3, |fields| {
                    describe_chunk(fields, &names[column], &types[column], &chunks[column], rows)
                });
            });
            group.i64(2, chunks.iter().map(|chunk| chunk.uncompressed_bytes).sum());
            group.i64(3, rows);
        });
        file.text(6, "leasegrid");
    });
    out.extend(((out.len() - start) as u32).to_le_bytes());
    out.extend(MAGIC);
}

fn describe_column(element: &mut Fields, name: &str, ty: &DataType) {
    element.i32(1, physical_type(ty));
    if let Kind::Fixed(width @ 9..) = Kind::of(ty) {
        element.i32(2, width);
    }
    element.i32(3, OPTIONAL);
    element.text(4, name);
    // Parquet's numbers for "converted types".
    match *ty {
        DataType::Utf8 => element.i32(6, 0),
        DataType::Time64(_) => element.i32(6, 8),
        DataType::Timestamp(..) => element.i32(6, 10),
        DataType::Decimal128(precision @ ..19, scale) => {
            element.i32(6, 5);
            element.i32(7, scale as usize);
            element.i32(8, precision.into());
        }
        _ => {}
    }
}

fn describe_chunk(fields: &mut Fields, name: &str, ty: &DataType, chunk: &Chunk, rows: usize) {
    fields.i32(1, physical_type(ty));
    fields.i32_list(2, &[RLE, Kind::of(ty).encoding()]);
    fields.list_of_one_text(3, name);
    fields.i32(4, LZ4_RAW);
    fields.i64(5, rows);
    fields.i64(6, chunk.uncompressed_bytes);
    fields.i64(7, chunk.stored_bytes);
    fields.i64(9, chunk.offset);
}

/// INT64, FLOAT, DOUBLE, BYTE_ARRAY or FIXED_LEN_BYTE_ARRAY.
fn physical_type(ty: &DataType) -> usize {
    match Kind::of(ty) {
        Kind::Integer => 2,
        Kind::Fixed(4) => 4,
        Kind::Fixed(8) => 5,
        Kind::Bytes => 6,
        Kind::Fixed(_) => 7,
    }
}

fn name(column: usize) -> String {
    match column {
        KEY => "key".into(),
        DELETED => "deleted".into(),
        _ => format!("c{}", column - FIRST_VALUE),
    }
}
