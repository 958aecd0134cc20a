//! Where a file's pages lie.
//!
//! Columns are stored in *bands*. A band has one *piece* for each block, with that block's page of each of its
//! columns. A lookup makes one read for each band, and a scan reads only the bands that have its columns.

use super::{FIRST_VALUE, page};

/// A column that takes more than this for a row is wide. Scans of the others need not read it.
const NARROW_BYTES: usize = 10;
/// Bounds what a scan of one column reads besides.
const MOST_COLUMNS: usize = 16;

/// Positions among the file's columns, ascending.
pub type Band = Vec<usize>;

/// `bytes` are what each column takes, as stored.
pub fn choose(bytes: &[usize], rows: usize) -> Vec<Band> {
    let is_narrow = |&column: &usize| column < FIRST_VALUE || bytes[column] <= NARROW_BYTES * rows;
    let (narrow, wide): (Band, Band) = (0..bytes.len()).partition(is_narrow);
    narrow.chunks(MOST_COLUMNS).chain(wide.chunks(MOST_COLUMNS)).map(Band::from).collect()
}

/// The pages of a piece, each with its column.
pub fn split<'a>(band: &[usize], mut piece: &'a [u8]) -> impl Iterator<Item = (usize, &'a [u8])> {
    band.iter().map(move |&column| {
        let page;
        (page, piece) = piece.split_at(page::len(piece));
        (column, page)
    })
}
