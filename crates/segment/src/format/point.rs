//! A row or a few from one block. Most lookups ask for no more, and building arrays would triple their cost.

use lg_types::{Error, Key, KeyRange, Result};
use lg_value::{Row, RowWriter, Type, Value, ValueRef};
use smallvec::{SmallVec, smallvec};

use super::index::Index;
use super::page::{self, Decoder, Kind, Page, Scratch};
use super::{DELETED, band};
use crate::Entry;

/// Each row decodes its pages anew, so for more than this, arrays are cheaper.
const FEW: usize = 4;

/// A block's pages, one for each column.
pub trait Block<'a>: Iterator<Item = &'a [u8]> + Clone {}

impl<'a, T: Iterator<Item = &'a [u8]> + Clone> Block<'a> for T {}

impl Index {
    /// The only block that may hold `key`.
    pub fn block_of(&self, key: &Key) -> usize {
        self.first_keys.partition_point(|first| first <= key).saturating_sub(1)
    }

    pub fn blocks(&self) -> usize {
        self.rows.len()
    }

    /// `Some(None)` is a deletion.
    pub fn find<'a>(&self, mut pages: impl Block<'a>, key: &Key) -> Result<Option<Option<Row>>> {
        Scratch::with(|scratch| {
            let row = page::keys(pages.next().unwrap_or_default(), scratch).position(|own| *own == **key);
            row.map(|row| self.row(pages, row, scratch)).transpose()
        })
    }

    /// A block's entries in `range`, unless they are more than a few.
    pub fn find_few<'a>(&self, mut pages: impl Block<'a>, range: &KeyRange) -> Result<Option<Vec<Entry>>> {
        Scratch::with(|scratch| {
            let keys = page::keys(pages.next().unwrap_or_default(), scratch).enumerate();
            let from_start =
                keys.skip_while(|(_, key)| **key < *range.start).map(|(row, key)| (row, key.into()));
            let inside: Vec<(_, Key)> =
                from_start.take_while(|(_, key)| range.ends_after(key)).take(FEW + 1).collect();
            let is_few = inside.len() <= FEW;
            let entry = |(row, key)| Ok((key, self.row(pages.clone(), row, scratch)?));
            is_few.then(|| inside.into_iter().map(entry).collect()).transpose()
        })
    }

    /// `bytes` are the block's pieces, end to end.
    pub fn pages<'a>(&self, block: usize, mut bytes: &'a [u8]) -> impl Block<'a> {
        let mut pages: SmallVec<[&[u8]; 16]> = smallvec![&[][..]; self.columns()];
        for (number, band) in self.bands.iter().enumerate() {
            let piece = bytes.split_off(..self.piece_bytes(number, block)).unwrap_or_default();
            band::split(band, piece).for_each(|(column, page)| pages[column] = page);
        }
        pages.into_iter()
    }

    /// `pages` are those after the keys'. `None` is a deletion.
    fn row<'a>(
        &self,
        pages: impl Iterator<Item = &'a [u8]>,
        row: usize,
        scratch: &mut Scratch,
    ) -> Result<Option<Row>> {
        let mut pages = pages.zip(DELETED..).map(|(page, column)| self.take_page(column, &mut &*page));
        let mut next = || pages.next().expect("a page for each column");
        if next().cell(Kind::Integer, row, scratch)?.is_some_and(|(deleted, _)| deleted != 0) {
            return Ok(None);
        }
        let mut writer = RowWriter::with_capacity(512);
        for column in &self.layout.columns {
            write_value(&column.ty, &next(), row, scratch, &mut writer)?;
        }
        Ok(Some(writer.finish()))
    }
}

fn write_value(ty: &Type, page: &Page, row: usize, scratch: &mut Scratch, out: &mut RowWriter) -> Result<()> {
    let from_integer = match ty {
        Type::Int2 | Type::Int4 | Type::Int8 => Value::Int,
        Type::Timestamp | Type::TimestampTz => Value::Timestamp,
        Type::Text | Type::Varchar(_) | Type::Bytea | Type::Enum(_) | Type::Inet | Type::Cidr => {
            match page.cell(Kind::Bytes, row, scratch)? {
                Some((_, bytes)) if ty.is_bytes() => out.push_ref(&ValueRef::Bytes(bytes)),
                Some((_, text)) => {
                    out.push_ref(&ValueRef::Text(str::from_utf8(text).map_err(Error::internal)?))
                }
                None => out.push(&Value::Null),
            }
            return Ok(());
        }
        _ => {
            let mut decoder = Decoder::new(lg_columns::data_type(ty), 1);
            decoder.append(page, std::slice::from_ref(&(row..row + 1)), scratch)?;
            out.push_ref(&lg_columns::Reader::new(ty, &lg_columns::plain(&decoder.finish()?)?)?.get(0)?);
            return Ok(());
        }
    };
    out.push(&page.cell(Kind::Integer, row, scratch)?.map_or(Value::Null, |(n, _)| from_integer(n)));
    Ok(())
}
