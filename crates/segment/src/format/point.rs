//! One key's row from one block. Most lookups ask for no more, and building arrays would triple their cost.

use lg_types::{Error, Key, Result};
use lg_value::{Row, RowWriter, Type, Value, ValueRef};

use super::index::Index;
use super::page::{self, Decoder, Kind, Scratch};

impl Index {
    /// The only block that may hold `key`.
    pub fn block_of(&self, key: &Key) -> usize {
        self.first_keys.partition_point(|first| first <= key).saturating_sub(1)
    }

    pub fn blocks(&self) -> usize {
        self.rows.len()
    }

    /// `bytes` are the block's pages, end to end. `Some(None)` is a deletion.
    pub fn find(&self, block: usize, mut bytes: &[u8], key: &Key) -> Result<Option<Option<Row>>> {
        let mut pages = self.page_lengths(block).map(|len| bytes.split_off(..len).unwrap_or_default());
        let (mut next, scratch) = (|| pages.next().expect("a page for each column"), &mut Scratch::default());
        let Some(row) = page::position(next(), key, scratch) else { return Ok(None) };
        if page::cell(next(), Kind::Integer, row, scratch)?.is_some_and(|(deleted, _)| deleted != 0) {
            return Ok(Some(None));
        }
        let mut writer = RowWriter::with_capacity(512);
        for column in &self.layout.columns {
            write_value(&column.ty, next(), row, scratch, &mut writer)?;
        }
        Ok(Some(Some(writer.finish())))
    }
}

fn write_value(ty: &Type, page: &[u8], row: usize, scratch: &mut Scratch, out: &mut RowWriter) -> Result<()> {
    let from_integer = match ty {
        Type::Int2 | Type::Int4 | Type::Int8 => Value::Int,
        Type::Timestamp | Type::TimestampTz => Value::Timestamp,
        Type::Text | Type::Varchar(_) => {
            match page::cell(page, Kind::Bytes, row, scratch)? {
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
            out.push_ref(&lg_columns::Reader::new(ty, &decoder.finish()?)?.get(0)?);
            return Ok(());
        }
    };
    out.push(&page::cell(page, Kind::Integer, row, scratch)?.map_or(Value::Null, |(n, _)| from_integer(n)));
    Ok(())
}
