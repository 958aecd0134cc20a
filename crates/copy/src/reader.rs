//! From a stream's bytes to rows of values.

use std::collections::VecDeque;

use lg_types::{Error, HashSet, Result, error};
use lg_value::{Context, Value};

use crate::advice::{self, plain_name};
use crate::fields::Fields;
use crate::frame::Framer;
use crate::options::{Column, Header};
use crate::{BYTE_ORDER_MARK, Format, MAX_ROW_BYTES, Options, stored};

const END_MARKER: &[u8] = b"\\.";

/// Far more rows than can be on their way to being saved.
const MAX_JUMPS: usize = 1 << 20;

/// Errors say where they are: `COPY orders, line 3, column id: ..`. After one, the reader is of no more use.
pub struct Reader {
    options: Options,
    table: String,
    context: Context,
    framer: Framer,
    stage: Stage,
    /// The rows were in a table once.
    were_stored: bool,
    /// The start of a row that the last chunk did not finish.
    pending: Vec<u8>,
    /// Where the next row starts. The binary format counts rows.
    line: u64,
    rows: u64,
    /// The number and line of each recent row that did not start on the line after the last row's start.
    jumps: VecDeque<(u64, u64)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Start,
    Header,
    Rows,
    /// Past the end marker.
    Ended,
}

impl Reader {
    pub fn new(options: Options, table: &str, context: Context) -> Reader {
        let (framer, pending, rows, jumps) = Default::default();
        Reader {
            options,
            table: table.into(),
            context,
            framer,
            stage: Stage::Start,
            were_stored: false,
            pending,
            line: 1,
            rows,
            jumps,
        }
    }

    /// For backups. A stored row may have any length as text, and values that input would refuse.
    pub fn accept_any_stored_row(&mut self) {
        self.were_stored = true;
    }

    /// Appends the rows that `chunk` completes. Each value has its column's type.
    pub fn feed(&mut self, chunk: &[u8], rows: &mut Vec<Vec<Value>>) -> Result<()> {
        self.pending.extend_from_slice(chunk);
        self.drain(false, rows)
    }

    /// Appends a last row that has no line ending, and checks that nothing was cut off.
    pub fn finish(&mut self, rows: &mut Vec<Vec<Value>>) -> Result<()> {
        self.drain(true, rows)?;
        match self.pending.is_empty() && self.stage != Stage::Start {
            true => Ok(()),
            false => Err(self.locate(error!(BAD_COPY_FORMAT, "unexpected end of COPY data"), None)),
        }
    }

    fn drain(&mut self, last: bool, rows: &mut Vec<Vec<Value>>) -> Result<()> {
        let input = std::mem::take(&mut self.pending);
        let mut used = 0;
        while let Some(length) = self.step(&input[used..], last, rows)? {
            used += length;
        }
        self.pending = input;
        self.pending.drain(..used);
        self.check_length(self.pending.len().max(self.framer.measured()))
    }

    fn check_length(&self, length: usize) -> Result<()> {
        if length <= MAX_ROW_BYTES || self.were_stored {
            return Ok(());
        }
        let error = error!(LIMIT_EXCEEDED, "a row is longer than {} MiB", MAX_ROW_BYTES >> 20);
        Err(self.locate(error.with_detail("A quote may have been left open."), None))
    }

    /// Consumes the next piece of `input` and returns its length, if it is all there.
    fn step(&mut self, input: &[u8], last: bool, rows: &mut Vec<Vec<Value>>) -> Result<Option<usize>> {
        let binary = self.options.format == Format::Binary;
        let framed = match self.stage {
            Stage::Start if binary => self.framer.signature(input),
            Stage::Start if input.len() < BYTE_ORDER_MARK.len() && !last => Ok(None),
            Stage::Start => return self.start_text(input).map(Some),
            Stage::Ended if input.trim_ascii().is_empty() => {
                return Ok(Some(input.len()).filter(|&blank| blank > 0));
            }
            Stage::Ended => Err(error!(BAD_COPY_FORMAT, "data follows the end-of-data marker")),
            _ if binary => self.framer.tuple(input, self.options.columns.len()),
            _ => self.framer.line(input, &self.options, last),
        };
        let Some(frame) = framed.map_err(|error| self.locate(error, None))? else { return Ok(None) };
        self.check_length(frame.length)?;
        let row = &input[..frame.content];
        let starting = self.stage == Stage::Start;
        match std::mem::replace(&mut self.stage, Stage::Rows) {
            Stage::Start => {}
            _ if row == END_MARKER && self.options.format == Format::Csv => {
                return Err(self.locate(advice::marker_in_csv(), None));
            }
            _ if row == if binary { &b""[..] } else { END_MARKER } => self.stage = Stage::Ended,
            Stage::Header => self.check_header(row)?,
            // Editors and spreadsheets leave blank lines, which cannot be rows of several columns.
            _ if self.options.columns.len() > 1
                && self.options.delimiter != b' '
                && row.iter().all(|&b| b == b' ') => {}
            _ => {
                rows.push(self.values(row)?);
                self.count_row();
            }
        }
        self.line += u64::from(!starting) + frame.inner_lines;
        Ok(Some(frame.length))
    }

    fn count_row(&mut self) {
        if self.jumps.back().is_none_or(|(row, line)| line + (self.rows - row) != self.line) {
            if self.jumps.len() == MAX_JUMPS {
                self.jumps.pop_front();
            }
            self.jumps.push_back((self.rows, self.line));
        }
        self.rows += 1;
    }

    /// Says where an error lies that was found later in a row. Rows count from 0.
    pub fn locate_row(&self, error: Error, row: u64) -> Error {
        match self.jumps.iter().rev().find(|(first, _)| *first <= row) {
            Some((first, line)) => self.locate_line(error, line + (row - first), None),
            None => error,
        }
    }

    /// Skips a byte-order mark.
    fn start_text(&mut self, input: &[u8]) -> Result<usize> {
        if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] = input {
            return Err(self.locate(error!(INVALID_ENCODING, "the data is UTF-16: save it as UTF-8"), None));
        }
        self.stage = if self.options.header == Header::Absent { Stage::Rows } else { Stage::Header };
        Ok(if input.starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 })
    }

    /// A header need not name the columns. If it does, though, another order would load them crosswise.
    fn check_header(&self, row: &[u8]) -> Result<()> {
        let (mut names, strict) = (Vec::new(), self.options.header == Header::Match);
        let read = self.each_field(row, |field, _| {
            names.push(String::from_utf8_lossy(field.unwrap_or_default()).into_owned());
            Ok(())
        });
        let columns = &self.options.columns;
        let misplaced = if strict {
            read?;
            columns.iter().zip(&names).position(|(column, name)| column.name != *name)
        } else {
            let in_place = |at: usize| {
                names.get(at).is_some_and(|name| plain_name(name) == plain_name(&columns[at].name))
            };
            let unnamed = (0..columns.len()).filter(|&at| !in_place(at));
            let unnamed: HashSet<String> =
                unnamed.map(|at| plain_name(&columns[at].name)).filter(|name| !name.is_empty()).collect();
            (0..names.len()).find(|&at| !in_place(at) && unnamed.contains(&plain_name(&names[at])))
        };
        let Some((column, name)) = misplaced.map(|at| (&columns[at], &names[at])) else { return Ok(()) };
        let error = error!(BAD_COPY_FORMAT, "the header has \"{name}\" in this column's place");
        Err(self.locate(
            error.with_detail("List the columns after the table's name, in the file's order."),
            Some(column),
        ))
    }

    fn values(&self, row: &[u8]) -> Result<Vec<Value>> {
        let format = self.options.format;
        let read = |bytes: &[u8], column: &Column| {
            let binary = format == Format::Binary;
            Value::read(bytes, binary, &column.ty, &self.context).or_else(|error| {
                let stored = self.were_stored.then(|| stored::read(bytes, binary, &column.ty));
                stored.flatten().ok_or_else(|| advice::for_field(error, bytes, &column.ty, format))
            })
        };
        let mut values = Vec::with_capacity(self.options.columns.len());
        self.each_field(row, |field, column| {
            values.push(field.map_or(Ok(Value::Null), |bytes| read(bytes, column))?);
            Ok(())
        })?;
        Ok(values)
    }

    fn each_field(
        &self,
        row: &[u8],
        mut take: impl FnMut(Option<&[u8]>, &Column) -> Result<()>,
    ) -> Result<()> {
        let mut fields = Fields::new(row, &self.options);
        let fail = |error: Error, column| {
            self.locate(
                Error { detail: advice::for_row(row, self.line, &self.options).or(error.detail), ..error },
                column,
            )
        };
        for column in &self.options.columns {
            let taken = match fields.is_done() {
                true => Err(error!(BAD_COPY_FORMAT, "missing data for column \"{}\"", column.name)),
                false => take(fields.next(column), column),
            };
            taken.map_err(|error| fail(error, Some(column)))?;
        }
        if fields.is_done() {
            Ok(())
        } else {
            let cause = match row.last() == Some(&self.options.delimiter) {
                true => "The line ends with a delimiter, which starts one more field.".into(),
                false => format!(
                    "The line has more than {} fields. A value that holds the delimiter needs quotes or an escape.",
                    self.options.columns.len()
                ),
            };
            Err(fail(
                error!(BAD_COPY_FORMAT, "extra data after last expected column").with_detail(cause),
                None,
            ))
        }
    }

    fn locate(&self, error: Error, column: Option<&Column>) -> Error {
        self.locate_line(error, self.line, column)
    }

    fn locate_line(&self, error: Error, line: u64, column: Option<&Column>) -> Error {
        const MAX_MESSAGE_BYTES: usize = 500;
        let column = column.map_or(String::new(), |column| format!(", column {}", column.name));
        let cause = &error.message[..error.message.floor_char_boundary(MAX_MESSAGE_BYTES)];
        Error { message: format!("COPY {}, line {line}{column}: {cause}", self.table), ..error }
    }
}
