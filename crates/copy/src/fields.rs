//! Splits one whole row into fields, and undoes their quotes and escapes.

use crate::frame::word;
use crate::options::Column;
use crate::{CONTROLS, Format, LETTERS, Options};

pub struct Fields<'a> {
    options: &'a Options,
    /// `None` after the last field.
    rest: Option<&'a [u8]>,
    /// Holds a field that had to be rewritten. The others are read in place.
    scratch: Vec<u8>,
}

impl<'a> Fields<'a> {
    pub fn new(row: &'a [u8], options: &'a Options) -> Fields<'a> {
        let rest = match options.format {
            Format::Binary => row.get(2..).filter(|fields| !fields.is_empty()),
            _ => Some(row).filter(|row| !row.is_empty() || !options.columns.is_empty()),
        };
        Fields { options, rest, scratch: Vec::new() }
    }

    pub fn is_done(&self) -> bool {
        self.rest.is_none()
    }

    /// The next field's bytes, or `None` for NULL.
    pub fn next(&mut self, column: &Column) -> Option<&[u8]> {
        let (rest, options) = (self.rest.take()?, self.options);
        if options.format == Format::Binary {
            let length = usize::try_from(word(rest, 0)?).ok();
            let (field, after) = rest[4..].split_at_checked(length.unwrap_or(0))?;
            self.rest = Some(after).filter(|after| !after.is_empty());
            return length.map(|_| field);
        }
        let csv = options.format == Format::Csv;
        let special = if csv { options.quote } else { b'\\' };
        let stop = memchr::memchr2(options.delimiter, special, rest).unwrap_or(rest.len());
        let rewritten = rest.get(stop) == Some(&special);
        self.scratch.clear();
        let end = match (rewritten, csv) {
            (false, _) => stop,
            (true, true) => unquote(rest, options, &mut self.scratch),
            (true, false) => unescape(rest, options.delimiter, &mut self.scratch),
        };
        self.rest = rest.get(end + 1..);
        let (field, null) = (if rewritten { &self.scratch } else { &rest[..end] }, options.null.as_bytes());
        let is_null = if csv && rewritten {
            column.force_null && field == null
        } else {
            !column.force_not_null && rest[..end] == *null
        };
        (!is_null).then_some(field)
    }
}

/// Returns where the field ends.
fn unquote(input: &[u8], options: &Options, out: &mut Vec<u8>) -> usize {
    let (mut at, mut quoted) = (0, false);
    loop {
        let other = if quoted { options.escape } else { options.delimiter };
        let stop =
            memchr::memchr2(options.quote, other, &input[at..]).map_or(input.len(), |offset| at + offset);
        out.extend_from_slice(&input[at..stop]);
        at = stop + 1;
        match input[stop..] {
            [byte, next, ..] if quoted && options.escapes(byte, next) => {
                out.push(next);
                at += 1;
            }
            [byte, ..] if byte == options.quote => quoted = !quoted,
            [byte, ..] if quoted => out.push(byte),
            _ => return stop,
        }
    }
}

/// Returns where the field ends.
fn unescape(input: &[u8], delimiter: u8, out: &mut Vec<u8>) -> usize {
    // Reads up to `most` digits, and says how many there were.
    let code = |digits: &[u8], radix: u32, most: usize| {
        let digits = digits.iter().take(most).map_while(|&digit| char::from(digit).to_digit(radix));
        digits.fold((0u8, 0), |(code, count), digit| ((u32::from(code) * radix + digit) as u8, count + 1))
    };
    let mut at = 0;
    loop {
        let (byte, length) = match &input[at..] {
            [b'\\', b'0'..=b'7', ..] => code(&input[at + 1..], 8, 3),
            [b'\\', b'x', digits @ ..] if let (byte, count @ 1..) = code(digits, 16, 2) => (byte, count + 1),
            [b'\\', next, ..] => {
                (LETTERS.iter().position(|letter| letter == next).map_or(*next, |index| CONTROLS[index]), 1)
            }
            [byte, ..] if *byte != delimiter => (*byte, 0),
            _ => return at,
        };
        out.push(byte);
        at += 1 + length;
    }
}
