//! Rewrites the CSV fields that `COPY` would read otherwise than their writer meant. Lines keep their numbers.
//!
//! CSV libraries do not say whether a field had quotes, which tells NULL from the empty string.

use anyhow::{Result, bail, ensure};
use lg_copy::MAX_ROW_BYTES;

use super::dates::DateOrder;
use super::table::Column;

#[derive(Clone, Default)]
pub(super) struct Fields {
    delimiter: u8,
    null: String,
    columns: Vec<Column>,
    dates: DateOrder,
    is_header: bool,
    /// As it is written, so far.
    field: Vec<u8>,
    state: State,
    column: usize,
    lines_ended: u64,
    last_byte: u8,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    /// Only spaces have come.
    #[default]
    Blank,
    /// Here a quote is data, as in `5" pipe`.
    Bare,
    Quoted,
    /// After a quote that ends the field, unless another follows at once.
    Closed,
}

impl Fields {
    pub fn new(
        delimiter: u8,
        null: &str,
        has_header: bool,
        columns: Vec<Column>,
        dates: DateOrder,
    ) -> Fields {
        Fields { delimiter, null: null.into(), columns, dates, is_header: has_header, ..Fields::default() }
    }

    pub fn feed(&mut self, input: &[u8]) -> Result<Vec<u8>> {
        let mut out = Vec::with_capacity(input.len());
        for &byte in input {
            let ends_line = matches!(byte, b'\r' | b'\n');
            if ends_line && self.is_header && self.column == 0 && self.field.is_empty() {
                // `COPY` would take a blank line for the header.
            } else if self.state != State::Quoted && (ends_line || byte == self.delimiter) {
                // Those come after it instead, unless they would be rows there.
                let owed =
                    if ends_line && self.is_header && self.columns.len() > 1 { self.lines_ended } else { 0 };
                self.end_field(ends_line, &mut out)?;
                out.extend((0..owed).map(|_| b'\n'));
                out.push(byte);
            } else {
                self.state = self.state_after(byte)?;
                self.field.push(byte);
            }
            self.lines_ended += u64::from(ends_line && [self.last_byte, byte] != *b"\r\n");
            self.last_byte = byte;
        }
        ensure!(
            self.field.len() <= MAX_ROW_BYTES,
            "line {}: a field is longer than {} MiB: a quote may have been left open",
            self.first_line(),
            MAX_ROW_BYTES >> 20
        );
        Ok(out)
    }

    pub fn finish(mut self) -> Result<Vec<u8>> {
        let mut out = Vec::new();
        self.end_field(true, &mut out)?;
        self.dates.check().map(|()| out)
    }

    fn state_after(&self, byte: u8) -> Result<State> {
        Ok(match (self.state, byte) {
            (State::Quoted, b'"') => State::Closed,
            (State::Quoted | State::Bare, _) | (_, b' ' | b'\t') => self.state,
            (State::Blank, b'"') => State::Quoted,
            (State::Blank, _) => State::Bare,
            (State::Closed, b'"') if self.last_byte == b'"' => State::Quoted,
            (State::Closed, _) => bail!(
                "line {}: a field goes on after its closing quote: put all of it in quotes, and double each quote inside",
                self.first_line()
            ),
        })
    }

    /// Of the present field.
    fn first_line(&self) -> u64 {
        1 + self.lines_ended - self.field.iter().filter(|&&byte| byte == b'\n').count() as u64
    }

    fn end_field(&mut self, ends_line: bool, out: &mut Vec<u8>) -> Result<()> {
        let (field, column) = (&self.field[..], self.columns.get(self.column).filter(|_| !self.is_header));
        let value = if let [b'"', inner @ .., b'"'] = field.trim_ascii() { inner } else { field };
        let is_blank_line = ends_line && self.column == 0 && field.is_empty();
        // The items of an array have doubled quotes here.
        let bare = (self.state == State::Closed && value.contains(&b'"'))
            .then(|| Vec::from_iter(value.split(|&byte| byte == b'"').step_by(2)).join(&b'"'));
        column
            .into_iter()
            .try_for_each(|column| self.dates.note(bare.as_deref().unwrap_or(value), &column.ty))?;
        if value.is_empty() && !is_blank_line && column.is_some_and(|column| !column.may_be_empty) {
            // In quotes, or a last line of one field would vanish.
            out.extend([b"\"", self.null.as_bytes(), b"\""].concat());
        } else if self.state == State::Bare && field.contains(&b'"') {
            // Each piece in quotes of its own, which doubles those between them.
            out.extend(field.split(|&byte| byte == b'"').flat_map(|piece| [b"\"", piece, b"\""]).flatten());
        } else {
            out.extend(field);
        }
        self.column = if ends_line { 0 } else { self.column + 1 };
        (self.state, self.is_header) = (State::Blank, self.is_header && !ends_line);
        self.field.clear();
        Ok(())
    }
}
