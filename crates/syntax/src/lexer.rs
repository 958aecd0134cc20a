//! Cuts text into tokens by PostgreSQL's rules. It allocates nothing and never fails, so it also serves to
//! split scripts. A malformed token is left for the parser to report.

const MAX_OPERATOR_BYTES: usize = 63;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// A keyword, or a name without quotes.
    Word,
    /// `"name"` or `U&"name"`
    QuotedName,
    /// `'text'`, in one piece.
    PlainString,
    /// `E'text'`, `U&'text'`, `$$text$$`, or a string that goes on in another line.
    String,
    /// `B'01'` or `X'1f'`
    Bits,
    Integer,
    /// With a point or an exponent.
    Decimal,
    Parameter,
    Operator,
    Punctuation,
    Malformed(Flaw),
    End,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    OpenComment,
    OpenString,
    OpenName,
    EmptyName,
    Junk,
    LongOperator,
}

impl Flaw {
    pub fn describe(self) -> &'static str {
        match self {
            Flaw::OpenComment => "unterminated /* comment",
            Flaw::OpenString => "unterminated quoted string",
            Flaw::OpenName => "unterminated quoted identifier",
            Flaw::EmptyName => "zero-length delimited identifier",
            Flaw::Junk => "trailing junk after a number",
            Flaw::LongOperator => "operator too long",
        }
    }
}

#[derive(Clone, Copy)]
pub struct Token {
    pub kind: Kind,
    pub start: usize,
    pub end: usize,
}

pub struct Tokens<'a> {
    bytes: &'a [u8],
    at: usize,
    /// Up to here, each byte is a sign that was cut off an operator. Scanning them again would be quadratic.
    signs_end: usize,
}

pub fn tokens(text: &str) -> Tokens<'_> {
    Tokens { bytes: text.as_bytes(), at: 0, signs_end: 0 }
}

impl Iterator for Tokens<'_> {
    type Item = Token;

    #[inline]
    fn next(&mut self) -> Option<Token> {
        loop {
            let (start, rest) = (self.at, &self.bytes[self.at..]);
            let blank = match *rest {
                [] => return None,
                [byte, ..] if is_space(byte) => 1,
                [b'-', b'-', ..] => line(rest),
                [b'/', b'*', ..] if let Some(length) = comment(rest) => length,
                _ => {
                    let (kind, length) = self.token(rest);
                    self.at += length;
                    return Some(Token { kind, start, end: self.at });
                }
            };
            self.at += blank;
        }
    }
}

impl Tokens<'_> {
    #[inline]
    fn token(&mut self, rest: &[u8]) -> (Kind, usize) {
        match *rest {
            [b'\'', ..] => string(rest, 0, false, Kind::PlainString),
            [b'e' | b'E', b'\'', ..] => string(rest, 1, true, Kind::String),
            [b'b' | b'B' | b'x' | b'X', b'\'', ..] => string(rest, 1, false, Kind::Bits),
            [b'u' | b'U', b'&', b'\'', ..] => string(rest, 2, false, Kind::String),
            [b'"', ..] => quoted_name(rest, 0),
            [b'u' | b'U', b'&', b'"', ..] => quoted_name(rest, 2),
            [byte, ..] if starts_name(byte) => (Kind::Word, run(rest, continues_name)),
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => without_junk(rest, number(rest)),
            [b'$', b'0'..=b'9', ..] => {
                without_junk(rest, (Kind::Parameter, 1 + run(&rest[1..], |byte| byte.is_ascii_digit())))
            }
            [b'$', ..] => dollar_quoted(rest),
            [b':', b':' | b'=', ..] | [b'.', b'.', ..] => (Kind::Punctuation, 2),
            [b'/', b'*', ..] => (Kind::Malformed(Flaw::OpenComment), rest.len()),
            [byte, ..] if is_operator(byte) => self.operator(rest),
            _ => (Kind::Punctuation, 1),
        }
    }

    /// `a>-1` has two operators, and `a@-1` one: only those that standard SQL could spell shed their last signs.
    fn operator(&mut self, rest: &[u8]) -> (Kind, usize) {
        if self.at < self.signs_end {
            return (Kind::Operator, 1);
        }
        let ends =
            |at: &usize| !is_operator(rest[*at]) || matches!(rest.get(*at..at + 2), Some(b"--" | b"/*"));
        let mut length = (1..rest.len()).find(ends).unwrap_or(rest.len());
        if rest[..length].iter().all(|byte| b"+-*/<>=".contains(byte)) {
            self.signs_end = self.at + length;
            length = 1 + rest[..length].iter().rposition(|byte| !b"+-".contains(byte)).unwrap_or(0);
        }
        match &rest[..length] {
            b"=>" => (Kind::Punctuation, length),
            _ if length > MAX_OPERATOR_BYTES => (Kind::Malformed(Flaw::LongOperator), length),
            _ => (Kind::Operator, length),
        }
    }
}

pub fn is_space(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t'..=b'\r')
}

const fn starts_name(byte: u8) -> bool {
    byte.is_ascii_alphabetic() || byte == b'_' || !byte.is_ascii()
}

/// Most bytes of a statement pass through here, three times for each run of a cached plan.
fn continues_name(byte: u8) -> bool {
    const CONTINUES: [bool; 256] = {
        let (mut table, mut byte) = ([true; 256], 0);
        while byte < 128 {
            table[byte as usize] = starts_name(byte) || byte.is_ascii_digit() || byte == b'$';
            byte += 1;
        }
        table
    };
    CONTINUES[usize::from(byte)]
}

fn is_operator(byte: u8) -> bool {
    matches!(byte, b'+' | b'-' | b'*' | b'/' | b'<' | b'>' | b'=')
        || matches!(byte, b'~' | b'!' | b'@' | b'#' | b'%' | b'^' | b'&' | b'|' | b'`' | b'?')
}

fn run(bytes: &[u8], test: impl Fn(u8) -> bool) -> usize {
    bytes.iter().position(|&byte| !test(byte)).unwrap_or(bytes.len())
}

fn line(bytes: &[u8]) -> usize {
    run(bytes, |byte| byte != b'\n' && byte != b'\r')
}

fn comment(bytes: &[u8]) -> Option<usize> {
    let (mut depth, mut at) = (1usize, 2);
    while depth > 0 {
        (depth, at) = match bytes[at..] {
            [] => return None,
            [b'/', b'*', ..] => (depth + 1, at + 2),
            [b'*', b'/', ..] => (depth - 1, at + 2),
            _ => (depth, at + 1),
        };
    }
    Some(at)
}

/// Where the text ends that the quote at `open` starts.
pub fn quoted(bytes: &[u8], open: usize, backslashes: bool) -> Option<usize> {
    let (quote, mut at) = (bytes[open], open + 1);
    loop {
        at += match bytes[at..] {
            [] => return None,
            [b'\\', _, ..] if backslashes => 2,
            [first, second, ..] if first == quote && second == quote => 2,
            [last, ..] if last == quote => return Some(at + 1),
            _ => 1,
        };
    }
}

/// Strings on separate lines are one. Finds the quote that opens the piece after the one that ends at `at`.
pub fn next_piece(bytes: &[u8], mut at: usize) -> Option<usize> {
    let mut new_line = false;
    loop {
        at += match bytes[at..] {
            [b'\'', ..] if new_line => return Some(at),
            [b'-', b'-', ..] => line(&bytes[at..]),
            [byte, ..] if is_space(byte) => {
                new_line |= byte == b'\n' || byte == b'\r';
                1
            }
            _ => return None,
        };
    }
}

fn string(bytes: &[u8], mut open: usize, backslashes: bool, mut kind: Kind) -> (Kind, usize) {
    while let Some(end) = quoted(bytes, open, backslashes) {
        let Some(next) = next_piece(bytes, end) else { return (kind, end) };
        (open, kind) = (next, if kind == Kind::Bits { kind } else { Kind::String });
    }
    (Kind::Malformed(Flaw::OpenString), bytes.len())
}

fn quoted_name(bytes: &[u8], open: usize) -> (Kind, usize) {
    match quoted(bytes, open, false) {
        None => (Kind::Malformed(Flaw::OpenName), bytes.len()),
        Some(end) if end == open + 2 => (Kind::Malformed(Flaw::EmptyName), end),
        Some(end) => (Kind::QuotedName, end),
    }
}

fn dollar_quoted(bytes: &[u8]) -> (Kind, usize) {
    let name = 1 + run(&bytes[1..], |byte| continues_name(byte) && byte != b'$');
    if bytes.get(name) != Some(&b'$') {
        return (Kind::Punctuation, 1);
    }
    let (tag, rest) = bytes.split_at(name + 1);
    match memchr::memmem::find(rest, tag) {
        Some(length) => (Kind::String, length + 2 * tag.len()),
        None => (Kind::Malformed(Flaw::OpenString), bytes.len()),
    }
}

pub fn radix(number: &[u8]) -> u32 {
    match number {
        [b'0', b'x' | b'X', ..] => 16,
        [b'0', b'o' | b'O', ..] => 8,
        [b'0', b'b' | b'B', ..] => 2,
        _ => 10,
    }
}

/// Where the digits from `at` on end. Each may have an underscore before it.
fn digits(bytes: &[u8], mut at: usize, radix: u32) -> usize {
    loop {
        at += match bytes[at..] {
            [digit, ..] if char::from(digit).is_digit(radix) => 1,
            [b'_', digit, ..] if char::from(digit).is_digit(radix) => 2,
            _ => return at,
        };
    }
}

fn number(bytes: &[u8]) -> (Kind, usize) {
    if let radix @ (2 | 8 | 16) = radix(bytes)
        && let end @ 3.. = digits(bytes, 2, radix)
    {
        return (Kind::Integer, end);
    }
    let whole = digits(bytes, 0, 10);
    let fraction = match bytes[whole..] {
        [b'.', b'.', ..] => whole,
        [b'.', b'0'..=b'9', ..] => digits(bytes, whole + 1, 10),
        [b'.', ..] => whole + 1,
        _ => whole,
    };
    let end = match bytes[fraction..] {
        [b'e' | b'E', b'0'..=b'9', ..] => digits(bytes, fraction + 1, 10),
        [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] => digits(bytes, fraction + 2, 10),
        _ => fraction,
    };
    (if end == whole { Kind::Integer } else { Kind::Decimal }, end)
}

/// `1st` is not `1 AS st`.
fn without_junk(bytes: &[u8], (kind, end): (Kind, usize)) -> (Kind, usize) {
    match bytes[end..] {
        [byte, ..] if starts_name(byte) => {
            (Kind::Malformed(Flaw::Junk), end + run(&bytes[end..], continues_name))
        }
        _ => (kind, end),
    }
}

/// The statements of a script that are not empty, without their semicolons.
pub fn statements(script: &str) -> impl Iterator<Item = &str> {
    let mut tokens = tokens(script);
    std::iter::from_fn(move || {
        let ends = |token: &Token| script.as_bytes()[token.start] == b';';
        let first = tokens.find(|token| !ends(token))?;
        let last = tokens.by_ref().take_while(|token| !ends(token)).last();
        Some(&script[first.start..last.unwrap_or(first).end])
    })
}
