//! From rows of values to a stream's bytes.

use lg_value::{Context, Value};

use crate::options::Header;
use crate::{BYTE_ORDER_MARK, CONTROLS, Format, LETTERS, Options, SIGNATURE};

pub struct Writer {
    options: Options,
    context: Context,
}

/// Without branches, so that many bytes are tested at once.
fn any(text: &[u8], test: impl Fn(u8) -> bool) -> bool {
    text.iter().fold(false, |found, &byte| found | test(byte))
}

impl Writer {
    pub fn new(options: Options, context: Context) -> Writer {
        Writer { options, context }
    }

    /// Appends what comes before the first row, which may be nothing.
    pub fn header(&self, out: &mut Vec<u8>) {
        if self.options.format == Format::Binary {
            out.extend(SIGNATURE.iter().chain(&[0; 8]));
        } else if self.options.header != Header::Absent {
            for (index, column) in self.options.columns.iter().enumerate() {
                out.extend((index > 0).then_some(self.options.delimiter));
                self.field(out, false, |out| out.extend_from_slice(column.name.as_bytes()));
            }
            out.push(b'\n');
        }
    }

    pub fn row(&self, values: &[Value], out: &mut Vec<u8>) {
        let fields = values.iter().zip(&self.options.columns);
        if self.options.format == Format::Binary {
            out.extend((values.len() as i16).to_be_bytes());
            return fields.for_each(|(value, column)| value.write_binary_field(&column.ty, out));
        }
        for (index, (value, column)) in fields.enumerate() {
            out.extend((index > 0).then_some(self.options.delimiter));
            match value {
                Value::Null => out.extend_from_slice(self.options.null.as_bytes()),
                _ => self
                    .field(out, column.force_quote, |out| value.write_text(&column.ty, &self.context, out)),
            }
        }
        out.push(b'\n');
    }

    /// Appends what comes after the last row, which may be nothing.
    pub fn trailer(&self, out: &mut Vec<u8>) {
        if self.options.format == Format::Binary {
            out.extend((-1i16).to_be_bytes());
        }
    }

    /// Writes the text in place, and goes over it again only if it needs quotes or escapes.
    fn field(&self, out: &mut Vec<u8>, force_quote: bool, write: impl FnOnce(&mut Vec<u8>)) {
        let Options { format, delimiter, quote, escape, ref null, .. } = self.options;
        let start = out.len();
        write(out);
        let text = &out[start..];
        // At the start of a stream, a reader would take it for a byte-order mark.
        let looks_marked = text.starts_with(BYTE_ORDER_MARK);
        if format == Format::Csv {
            let misread = text == null.as_bytes() || text == b"\\." || looks_marked;
            if force_quote
                || misread
                || any(text, |byte| (byte == delimiter) | (byte == quote) | (byte == b'\r') | (byte == b'\n'))
            {
                let text = out.split_off(start);
                out.push(quote);
                for byte in text {
                    out.extend((byte == quote || byte == escape).then_some(escape).into_iter().chain([byte]));
                }
                out.push(quote);
            }
        } else if looks_marked || any(text, |byte| (byte < b' ') | (byte == delimiter) | (byte == b'\\')) {
            let text = out.split_off(start);
            out.extend(looks_marked.then_some(b'\\'));
            for byte in text {
                match CONTROLS.iter().position(|&control| control == byte) {
                    Some(index) => out.extend([b'\\', LETTERS[index]]),
                    None if byte == delimiter || byte == b'\\' => out.extend([b'\\', byte]),
                    None => out.push(byte),
                }
            }
        }
    }
}
