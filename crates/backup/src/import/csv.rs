//! CSV files go to the cluster as they are. Only the header is read here.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lg_value::{quote_identifier, quote_literal};

use super::{Table, extension};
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
    pub(super) fn options(&self, path: &Path, columns: &[&(String, String)]) -> String {
        let (delimiter, null) =
            (quote_literal(&char::from(self.delimiter(path)).to_string()), quote_literal(&self.null));
        let options = format!("FORMAT csv, HEADER {}, DELIMITER {delimiter}, NULL {null}", self.has_header);
        // Some programs quote every field, and only a string can be empty.
        let is_string =
            |ty: &str| ["text", "character varying", "character", "bpchar", "bytea", "name"].contains(&ty);
        let others = columns.iter().filter(|(_, ty)| !is_string(ty)).map(|(name, _)| quote_identifier(name));
        match Vec::from_iter(others).join(", ") {
            others if others.is_empty() => options,
            others => format!("{options}, FORCE_NULL ({others})"),
        }
    }

    pub(super) fn columns<'a>(&self, path: &Path, table: &'a Table) -> Result<Vec<&'a (String, String)>> {
        if !self.has_header {
            return Ok(table.columns.iter().collect());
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
pub(super) struct Text(pub PathBuf);

impl Data for Text {
    fn write(self, sink: &mut Sink) -> Result<u64> {
        let file = File::open(self.0)?;
        loop {
            let mut chunk = Vec::with_capacity(CHUNK_BYTES);
            match (&file).take(CHUNK_BYTES as u64).read_to_end(&mut chunk)? {
                0 => return Ok(0),
                bytes => sink.send(chunk, bytes as u64)?,
            }
        }
    }
}
