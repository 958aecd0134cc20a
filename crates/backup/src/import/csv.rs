//! CSV files. The header is read here, and the values by the cluster.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lg_copy::BYTE_ORDER_MARK;
use lg_value::{Value, quote_identifier, quote_literal};

use super::dates::DateOrder;
use super::extension;
use super::fields::Fields;
use super::table::{Column, Table};
use crate::feed::{Data, Sink};

const CHUNK_BYTES: usize = 1 << 20;

pub struct Dialect {
    /// By default a comma, or a tab in a `.tsv` file.
    pub delimiter: Option<u8>,
    pub null: String,
    pub has_header: bool,
}

impl Dialect {
    fn delimiter(&self, path: &Path) -> u8 {
        self.delimiter.unwrap_or(if extension(path) == "tsv" { b'\t' } else { b',' })
    }

    /// For `COPY`.
    pub(super) fn options(&self, path: &Path, columns: &[Column]) -> String {
        let (delimiter, null) =
            (quote_literal(&char::from(self.delimiter(path)).to_string()), quote_literal(&self.null));
        let options = format!("FORMAT csv, HEADER {}, DELIMITER {delimiter}, NULL {null}", self.has_header);
        // Some programs quote every field. That is NULL only where it can be no value.
        let may_be_value = |own: &Column| match self.null.as_str() {
            "" => own.may_be_empty,
            null => Value::parse(null, &own.ty, &Default::default()).is_ok(),
        };
        let others = columns.iter().filter(|own| !may_be_value(own)).map(|own| quote_identifier(&own.name));
        match Vec::from_iter(others).join(", ") {
            others if others.is_empty() => options,
            others => format!("{options}, FORCE_NULL ({others})"),
        }
    }

    pub(super) fn text(&self, path: &Path, columns: Vec<Column>, dates: DateOrder) -> Text {
        Text(path.into(), Fields::new(self.delimiter(path), &self.null, self.has_header, columns, dates))
    }

    pub(super) fn columns(&self, path: &Path, table: &Table) -> Result<Vec<Column>> {
        if !self.has_header {
            return Ok(table.columns.clone());
        }
        let mut reader = csv::ReaderBuilder::new().delimiter(self.delimiter(path)).from_path(path)?;
        let names = reader.headers().context("it is not text in UTF-8: unpack or convert it first")?;
        let names = Vec::from_iter(names.iter().map(String::from));
        ensure!(!names.is_empty(), "it is empty, and lacks even a header");
        ensure!(!names.concat().contains('\0'), "it may be UTF-16: save it as UTF-8");
        let other =
            [',', ';', '\t', '|'].into_iter().find(|other| names.len() == 1 && names[0].contains(*other));
        table.columns_named(&names).with_context(|| match other {
            Some(other) => {
                format!("line 1 does not fit the table (if {other:?} separates the fields, give --delimiter)")
            }
            None => {
                "line 1 does not fit the table (remove any title or extra column; if there is no header, give --no-header)"
                    .into()
            }
        })
    }
}

#[derive(Clone)]
pub(super) struct Text(PathBuf, Fields);

impl Data for Text {
    fn write(self, sink: &mut Sink) -> Result<u64> {
        let (file, mut fields, mut mark) = (File::open(self.0)?, self.1, BYTE_ORDER_MARK);
        loop {
            let mut chunk = Vec::with_capacity(CHUNK_BYTES);
            if (&file).take(CHUNK_BYTES as u64).read_to_end(&mut chunk)? == 0 {
                return sink.send(fields.finish()?, 0).map(|()| 0);
            }
            let text = chunk.strip_prefix(std::mem::take(&mut mark)).unwrap_or(&chunk);
            sink.send(fields.feed(text)?, chunk.len() as u64)?;
        }
    }
}
