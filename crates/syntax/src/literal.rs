//! What strings, quoted names and numbers stand for.

use std::iter::Peekable;
use std::str::Chars;

use lg_types::{Error, Result, SqlState, error};

use crate::lexer::{next_piece, quoted, radix};

const INVALID_ESCAPE: SqlState = SqlState(*b"22025");

/// The text of a string or a quoted name. `escape` starts the escapes of the `U&` notation.
pub fn text(token: &str, escape: char) -> Result<String> {
    match token.as_bytes()[0] {
        b'$' => {
            let tag = token[1..].find('$').map_or(0, |end| end + 2);
            Ok(token[tag..token.len() - tag].into())
        }
        b'e' | b'E' => with_backslashes(token),
        b'u' | b'U' => with_code_points(&plain(&token[2..]), escape),
        _ => Ok(plain(token)),
    }
}

/// What lies between the quotes, for each line that the token goes on in.
fn pieces(token: &str, backslashes: bool) -> impl Iterator<Item = &str> {
    let mut next = Some(0);
    std::iter::from_fn(move || {
        let open = next?;
        let end = quoted(token.as_bytes(), open, backslashes)?;
        next = next_piece(token.as_bytes(), end);
        Some(&token[open + 1..end - 1])
    })
}

fn plain(token: &str) -> String {
    let (doubled, quote) = if token.starts_with('"') { ("\"\"", "\"") } else { ("''", "'") };
    match &token[1..token.len() - 1] {
        inside if !inside.contains(quote) => inside.into(),
        _ => pieces(token, false).map(|piece| piece.replace(doubled, quote)).collect(),
    }
}

/// Takes up to `most` digits after `value`, and says how many there were.
fn take_digits(chars: &mut Peekable<Chars>, mut value: u32, radix: u32, most: usize) -> (u32, usize) {
    let mut count = 0;
    while count < most
        && let Some(digit) = chars.next_if_map(|next| next.to_digit(radix).ok_or(next))
    {
        (value, count) = (value * radix + digit, count + 1);
    }
    (value, count)
}

/// Text under construction, in which a character may come as two halves of UTF-16.
#[derive(Default)]
struct Decoded {
    bytes: Vec<u8>,
    first_half: Option<u32>,
}

impl Decoded {
    fn check_whole(&self) -> Result<()> {
        self.first_half.map_or(Ok(()), |_| Err(error!(SYNTAX_ERROR, "invalid Unicode surrogate pair")))
    }

    fn push(&mut self, bytes: &[u8]) -> Result<()> {
        self.check_whole().map(|()| self.bytes.extend(bytes))
    }

    fn push_char(&mut self, char: char) -> Result<()> {
        self.push(char.encode_utf8(&mut [0; 4]).as_bytes())
    }

    fn push_code(&mut self, mut code: u32) -> Result<()> {
        if self.first_half.is_none() && (0xd800..0xdc00).contains(&code) {
            self.first_half = Some(code);
            return Ok(());
        }
        if let Some(first) = self.first_half.take_if(|_| (0xdc00..0xe000).contains(&code)) {
            code = 0x10000 + ((first & 0x3ff) << 10) + (code & 0x3ff);
        }
        let char = char::from_u32(code).filter(|&char| char != '\0');
        self.push_char(char.ok_or_else(|| error!(SYNTAX_ERROR, "invalid Unicode escape value"))?)
    }

    fn finish(self) -> Result<String> {
        self.check_whole()?;
        let text = String::from_utf8(self.bytes).ok().filter(|text| !text.contains('\0'));
        text.ok_or_else(|| error!(INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\""))
    }
}

fn with_backslashes(token: &str) -> Result<String> {
    let mut text = Decoded::default();
    for piece in pieces(&token[1..], true) {
        let mut chars = piece.chars().peekable();
        while let Some(char) = chars.next() {
            // The second of two quotes stands for itself, as most characters do after a backslash.
            let Some(escaped) = chars.next_if(|_| char == '\\' || char == '\'') else {
                text.push_char(char)?;
                continue;
            };
            match escaped {
                'b' => text.push(b"\x08"),
                'f' => text.push(b"\x0c"),
                'n' => text.push(b"\n"),
                'r' => text.push(b"\r"),
                't' => text.push(b"\t"),
                'v' => text.push(b"\x0b"),
                '0'..='7' => text.push(&[take_digits(&mut chars, escaped as u32 & 7, 8, 2).0 as u8]),
                'x' if let (byte, 1..) = take_digits(&mut chars, 0, 16, 2) => text.push(&[byte as u8]),
                'u' if let (code, 4) = take_digits(&mut chars, 0, 16, 4) => text.push_code(code),
                'U' if let (code, 8) = take_digits(&mut chars, 0, 16, 8) => text.push_code(code),
                'u' | 'U' => Err(Error::new(INVALID_ESCAPE, "invalid Unicode escape")),
                other => text.push_char(other),
            }?;
        }
        text.check_whole()?;
    }
    text.finish()
}

fn with_code_points(written: &str, escape: char) -> Result<String> {
    let (mut text, mut chars) = (Decoded::default(), written.chars().peekable());
    while let Some(char) = chars.next() {
        if char != escape || chars.next_if_eq(&escape).is_some() {
            text.push_char(char)?;
            continue;
        }
        let length = if chars.next_if_eq(&'+').is_some() { 6 } else { 4 };
        match take_digits(&mut chars, 0, 16, length) {
            (code, count) if count == length => text.push_code(code)?,
            _ => return Err(error!(SYNTAX_ERROR, "invalid Unicode escape")),
        }
    }
    text.finish()
}

/// A number in decimal digits, without underscores.
pub fn number(token: &str) -> Result<String> {
    let digits = if token.contains('_') { token.replace('_', "") } else { token.into() };
    match radix(token.as_bytes()) {
        10 => Ok(digits),
        radix => match u128::from_str_radix(&digits[2..], radix) {
            Ok(value) => Ok(value.to_string()),
            Err(_) => Err(Error::unsupported("a number of over 128 bits that is not in decimal digits")),
        },
    }
}
