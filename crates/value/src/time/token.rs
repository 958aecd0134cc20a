//! Cuts the text of a date, time or interval into tokens, where PostgreSQL would.

use smallvec::SmallVec;

use super::flaw::Flaw;

const MAX_TOKENS: usize = 25;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Token<'a> {
    /// `12`, `1.5`
    Number(&'a str),
    /// `10:30:15.5`
    Clock(&'a str),
    /// Parts with marks between them: `2027-01-05`, `5-Jan-27`, `Europe/Oslo`, `UTC+3`.
    Joined(&'a str),
    Word(&'a str),
    /// What follows a sign: `+05:30`, `- 1.5`, `-infinity`.
    Signed {
        negative: bool,
        text: &'a str,
    },
}

/// A word for which `stands_alone` holds is not joined with digits that follow it, as in `T1030` or `1h30m`.
pub fn tokens(text: &str, stands_alone: fn(&str) -> bool) -> Result<SmallVec<[Token<'_>; 8]>, Flaw> {
    let bytes = text.as_bytes();
    let at = |index: usize| bytes.get(index).copied().unwrap_or(0);
    // Where a run of digits, or of letters, ends if it may also hold `marks`.
    let run = |from: usize, class: fn(&u8) -> bool, marks: &[u8]| {
        from + bytes[from..].iter().take_while(|byte| class(byte) || marks.contains(byte)).count()
    };
    let digits = |from, marks: &[u8]| run(from, u8::is_ascii_digit, marks);
    let (mut tokens, mut start) = (SmallVec::new(), 0);
    while start < bytes.len() {
        let (token, end): (fn(_) -> _, _) = match bytes[start] {
            b'0'..=b'9' => match (digits(start, b""), at(digits(start, b""))) {
                (end, b':') => (Token::Clock, digits(end, b":.")),
                (end, mark @ (b'-' | b'/' | b'.')) => match digits(end + 1, b"") {
                    next if next == end + 1 => (Token::Joined, run(end, u8::is_ascii_alphanumeric, &[mark])),
                    next if mark == b'.' && at(next) != mark => (Token::Number, next),
                    next => (Token::Joined, digits(next, &[mark])),
                },
                (end, _) => (Token::Number, end),
            },
            b'.' => (Token::Number, digits(start + 1, b"")),
            b'a'..=b'z' | b'A'..=b'Z' => {
                let end = run(start, u8::is_ascii_alphabetic, b"");
                match at(end) {
                    b'+' | b'0'..=b'9' if stands_alone(&text[start..end]) => (Token::Word, end),
                    b'+' | b'0'..=b'9' | b'-' | b'/' | b'.' => {
                        (Token::Joined, run(end, u8::is_ascii_alphanumeric, b"+-/_.:"))
                    }
                    _ => (Token::Word, end),
                }
            }
            sign @ (b'+' | b'-') => {
                start = run(start + 1, u8::is_ascii_whitespace, b"");
                let end = match at(start) {
                    b'0'..=b'9' | b'.' => digits(start, b":.-"),
                    b'a'..=b'z' | b'A'..=b'Z' => run(start, u8::is_ascii_alphabetic, b""),
                    _ => return Err(Flaw::Syntax),
                };
                match sign {
                    b'-' => (|text| Token::Signed { negative: true, text }, end),
                    _ => (|text| Token::Signed { negative: false, text }, end),
                }
            }
            other if other.is_ascii_punctuation() || other.is_ascii_whitespace() => {
                start += 1;
                continue;
            }
            _ => return Err(Flaw::Syntax),
        };
        if tokens.len() == MAX_TOKENS {
            return Err(Flaw::Syntax);
        }
        tokens.push(token(&text[start..end]));
        start = end;
    }
    Ok(tokens)
}

/// Reads digits and nothing else.
pub fn whole<T: std::str::FromStr>(digits: &str) -> Result<T, Flaw> {
    if digits.is_empty() || !digits.bytes().all(|b| b.is_ascii_digit()) {
        return Err(Flaw::Syntax);
    }
    digits.parse().map_err(|_| Flaw::Range)
}

/// Takes the fraction off a number: `12.5` is `12` and a half.
pub fn split_fraction(number: &str) -> Result<(&str, Option<f64>), Flaw> {
    let Some(point) = number.find('.') else { return Ok((number, None)) };
    let fraction = match &number[point..] {
        "." => 0.0,
        digits if digits[1..].bytes().all(|b| b.is_ascii_digit()) => {
            digits.parse().map_err(|_| Flaw::Syntax)?
        }
        _ => return Err(Flaw::Syntax),
    };
    Ok((&number[..point], Some(fraction)))
}

/// A fraction of `unit` microseconds.
pub fn share(fraction: Option<f64>, unit: i64) -> i64 {
    fraction.map_or(0, |fraction| (fraction * unit as f64).round_ties_even() as i64)
}

/// Reads `H:M[:S[.F]]` or `M:S.F` as microseconds, with any number of hours. `short_is_seconds` makes `M:S` of `H:M`.
pub fn clock(text: &str, short_is_seconds: bool) -> Result<i128, Flaw> {
    let (text, fraction) = split_fraction(text)?;
    let mut fields = text.split(':').map(whole::<i64>);
    let (hours, minutes, seconds) = match (fields.next(), fields.next(), fields.next(), fields.next()) {
        (Some(hours), Some(minutes), Some(seconds), None) => (hours?, minutes?, seconds?),
        (Some(minutes), Some(seconds), None, _) if short_is_seconds || fraction.is_some() => {
            (0, minutes?, seconds?)
        }
        (Some(hours), Some(minutes), None, _) => (hours?, minutes?, 0),
        _ => return Err(Flaw::Syntax),
    };
    if minutes > 59 || seconds > 60 {
        return Err(Flaw::Range);
    }
    let within_hour = minutes * super::MINUTE + seconds * super::SECOND + share(fraction, super::SECOND);
    Ok(i128::from(hours) * i128::from(super::HOUR) + i128::from(within_hour))
}
