//! Where a file's pages lie.
//!
//! Columns are stored in *bands*. A band has one *piece* for each block, with that block's page of each of its
//! columns. A lookup makes one read for each band, and a scan reads only the bands that have its columns.

use super::{FIRST_VALUE, page, thrift};

/// A column that takes more than this for a row is wide. Scans of the others need not read it.
const NARROW_BYTES: usize = 10;
/// Bounds what a scan of one column reads besides.
const MOST_COLUMNS: usize = 16;

/// To a Parquet reader a column's pages follow one another. So each page in a band of several columns is followed
/// by the header of an index page, which readers pass over, and which claims all bytes up to the column's next page.
const BRIDGE: [u8; 5] = [0x15, 2, 0x15, 0, 0x15];
const BRIDGE_BYTES: usize = BRIDGE.len() + thrift::PADDED_BYTES + 1;

/// Positions among the file's columns, ascending.
pub type Band = Vec<usize>;

/// `bytes` are what each column takes, as stored.
pub fn choose(bytes: &[usize], rows: usize) -> Vec<Band> {
    let is_narrow = |&column: &usize| column < FIRST_VALUE || bytes[column] <= NARROW_BYTES * rows;
    let (narrow, wide): (Band, Band) = (0..bytes.len()).partition(is_narrow);
    narrow.chunks(MOST_COLUMNS).chain(wide.chunks(MOST_COLUMNS)).map(Band::from).collect()
}

/// What follows each page of a band of this many columns.
pub fn bridge_bytes(columns: usize) -> usize {
    if columns > 1 { BRIDGE_BYTES } else { 0 }
}

/// Writes a piece. `next` are the pages of the following one, if any.
pub fn write(pages: &[&[u8]], next: &[&[u8]], out: &mut Vec<u8>) {
    let taken = |pages: &[&[u8]]| pages.iter().map(|page| page.len() + BRIDGE_BYTES).sum::<usize>();
    for (nth, page) in pages.iter().enumerate() {
        out.extend_from_slice(page);
        if pages.len() > 1 {
            out.extend(BRIDGE);
            thrift::put_padded(out, next.get(..nth).map_or(0, taken) + taken(&pages[nth + 1..]));
            out.push(0);
        }
    }
}

/// The pages of a piece, each with its column.
pub fn split<'a>(band: &[usize], mut piece: &'a [u8]) -> impl Iterator<Item = (usize, &'a [u8])> {
    band.iter().map(move |&column| {
        let (page, rest) = piece.split_at(page::len(piece));
        piece = &rest[bridge_bytes(band.len())..];
        (column, page)
    })
}
