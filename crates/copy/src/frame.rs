//! Finds where each row ends. A search that runs out of input resumes where it stopped, so no byte is
//! looked at twice however the stream is cut.

use lg_types::{Result, error};

use crate::{Format, Options, SIGNATURE};

/// The next piece of the stream.
pub struct Frame {
    /// Its length, without a line's ending.
    pub content: usize,
    /// Its whole length.
    pub length: usize,
    /// The line breaks that are data.
    pub inner_lines: u64,
}

#[derive(Default)]
pub struct Framer {
    at: usize,
    quoted: bool,
    inner_lines: u64,
    /// Lines end with a lone CR. The first line's ending decides.
    lone_returns: Option<bool>,
    /// The binary row's fields that are not measured yet.
    fields_left: Option<usize>,
}

impl Framer {
    /// `input` starts at a line. With `last`, no more will come.
    pub fn line(&mut self, input: &[u8], options: &Options, last: bool) -> Result<Option<Frame>> {
        let csv = options.format == Format::Csv;
        let special = if csv { options.quote } else { b'\\' };
        while let Some(rest) = input.get(self.at..) {
            let found = match self.quoted {
                true => memchr::memchr3(options.quote, options.escape, b'\n', rest),
                false => memchr::memchr3(special, b'\r', b'\n', rest),
            };
            let Some(found) = found.map(|offset| self.at + offset) else {
                self.at = input.len();
                break;
            };
            let (byte, next) = (input[found], input.get(found + 1).copied());
            if next.is_none() && !last && byte != b'\n' {
                self.at = found;
                return Ok(None);
            }
            self.at = found + 1;
            match (byte, next) {
                (b'\n', _) if self.quoted => self.inner_lines += 1,
                (b'\r', Some(b'\n')) => return self.end_line(found, 2, false),
                (b'\r' | b'\n', _) => return self.end_line(found, 1, byte == b'\r'),
                _ if !csv => self.at += 1,
                (_, Some(next)) if self.quoted && options.escapes(byte, next) => self.at += 1,
                _ => self.quoted ^= byte == options.quote,
            }
        }
        match last && !input.is_empty() {
            true if self.quoted => Err(error!(BAD_COPY_FORMAT, "unterminated CSV quoted field")),
            true => Ok(Some(self.take(input.len(), 0))),
            false => Ok(None),
        }
    }

    fn end_line(&mut self, content: usize, ending: usize, lone_return: bool) -> Result<Option<Frame>> {
        if *self.lone_returns.get_or_insert(lone_return) == lone_return {
            return Ok(Some(self.take(content, ending)));
        }
        let stray = if lone_return { "carriage return" } else { "newline" };
        Err(error!(BAD_COPY_FORMAT, "a {stray} in the data is neither quoted nor escaped"))
    }

    fn take(&mut self, content: usize, ending: usize) -> Frame {
        (self.at, self.fields_left) = (0, None);
        Frame { content, length: content + ending, inner_lines: std::mem::take(&mut self.inner_lines) }
    }

    /// The header of the binary format.
    pub fn signature(&mut self, input: &[u8]) -> Result<Option<Frame>> {
        if !SIGNATURE.starts_with(&input[..input.len().min(SIGNATURE.len())]) {
            return Err(error!(BAD_COPY_FORMAT, "COPY file signature not recognized"));
        }
        let (Some(flags), Some(extension)) = (word(input, SIGNATURE.len()), word(input, SIGNATURE.len() + 4))
        else {
            return Ok(None);
        };
        if flags >> 16 != 0 || extension < 0 {
            return Err(error!(BAD_COPY_FORMAT, "unrecognized critical flags in COPY file header"));
        }
        let length = SIGNATURE.len() + 8 + extension as usize;
        Ok((length <= input.len()).then(|| self.take(length, 0)))
    }

    /// A binary row, or the trailer, which has no content.
    pub fn tuple(&mut self, input: &[u8], columns: usize) -> Result<Option<Frame>> {
        let fields_left =
            match (&mut self.fields_left, input.first_chunk().map(|count| i16::from_be_bytes(*count))) {
                (Some(left), _) => left,
                (_, None) => return Ok(None),
                (_, Some(-1)) => return Ok(Some(self.take(0, 2))),
                (unset, Some(count)) if usize::try_from(count) == Ok(columns) => {
                    self.at = 2;
                    unset.insert(columns)
                }
                (_, Some(count)) => {
                    return Err(error!(BAD_COPY_FORMAT, "row field count is {count}, expected {columns}"));
                }
            };
        while *fields_left > 0 {
            match word(input, self.at) {
                None => return Ok(None),
                Some(..-1) => return Err(error!(BAD_COPY_FORMAT, "invalid field size")),
                Some(length) => self.at += 4 + length.max(0) as usize,
            }
            *fields_left -= 1;
        }
        Ok((self.at <= input.len()).then(|| self.take(self.at, 0)))
    }

    /// The unfinished piece is at least this long.
    pub fn measured(&self) -> usize {
        self.at
    }
}

pub fn word(input: &[u8], at: usize) -> Option<i32> {
    Some(i32::from_be_bytes(*input.get(at..)?.first_chunk()?))
}

impl Options {
    /// Inside quotes, `byte` makes `next` plain data.
    pub(crate) fn escapes(&self, byte: u8, next: u8) -> bool {
        byte == self.escape && (next == self.quote || next == self.escape)
    }
}
