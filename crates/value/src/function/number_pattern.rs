//! `to_char` of a number, in the C locale.

use bigdecimal::{RoundingMode, Signed};
use lg_types::{Error, Result, error};

use super::{Call, Table, within_limit};
use crate::{Type, Value, numeric};

pub const TABLE: Table = &[(
    "to_char(int4, text) text; to_char(int8, text) text; to_char(numeric, text) text; to_char(float4, text) text; to_char(float8, text) text",
    to_char,
)];

const WORDS: [&str; 13] = ["FM", "MI", "PL", "PR", "SG", "S", "9", "0", ".", "D", ",", "G", "L"];
const REFUSED: [&str; 7] = ["B", "C", "EEEE", "RN", "SP", "TH", "V"];

#[derive(Clone, Copy, PartialEq)]
enum Item {
    Word(&'static str),
    Text(char),
}

const POINT: Item = Item::Word(".");
const ZERO: Item = Item::Word("0");

impl Item {
    fn is_digit(&self) -> bool {
        matches!(self, Item::Word("9" | "0"))
    }
}

fn parse(mut pattern: &str) -> Result<Vec<Item>> {
    let (mut items, mut is_quoted) = (Vec::new(), false);
    within_limit(pattern.len() * size_of::<Item>())?;
    while let Some(first) = pattern.chars().next() {
        let starts = |word: &&&str| {
            !is_quoted && (pattern.starts_with(**word) || pattern.starts_with(&word.to_lowercase()))
        };
        if let Some(word) = REFUSED.iter().find(starts) {
            return Err(Error::unsupported(format_args!("{word} in a number's pattern")));
        } else if let Some(&word) = WORDS.iter().find(starts) {
            items.push(if word == "D" { POINT } else { Item::Word(word) });
            pattern = &pattern[word.len()..];
            continue;
        }
        let mut rest = pattern[first.len_utf8()..].chars();
        match first {
            '"' => is_quoted = !is_quoted,
            '\\' if is_quoted || rest.as_str().starts_with('"') => {
                items.push(Item::Text(rest.next().unwrap_or(first)))
            }
            _ => items.push(Item::Text(first)),
        }
        pattern = rest.as_str();
    }
    let count = |words: &[&str]| {
        items.iter().filter(|item| matches!(item, Item::Word(own) if words.contains(own))).count()
    };
    let mut after_brackets = items.iter().skip_while(|item| **item != Item::Word("PR"));
    let has_two_signs = count(&["S", "PR"]) > 0 && count(&["S", "PR", "MI", "PL", "SG"]) > 1;
    if count(&["."]) > 1 || has_two_signs || after_brackets.any(Item::is_digit) {
        return Err(error!(
            SYNTAX_ERROR,
            "a number's pattern has two decimal points, signs that conflict, or digits after PR"
        ));
    }
    Ok(items)
}

/// Whether it is negative, and its digits with at most so many `decimals`. A float shows only those that it is sure of.
fn rounded(call: &Call, decimals: usize) -> Result<(bool, String)> {
    let number = match &call.args[0] {
        Value::Float(x) if !x.is_finite() => return Err(Error::unsupported("to_char of NaN or an infinity")),
        Value::Float(x) => {
            let sure = if *call.ty(0) == Type::Float4 { f32::DIGITS } else { f64::DIGITS } as usize;
            let decimals = decimals.min(sure.saturating_sub(format!("{:.0}", x.abs()).len()));
            return Ok((x.is_sign_negative(), format!("{:.decimals$}", x.abs())));
        }
        Value::Int(n) => &(*n).into(),
        _ => call.numeric(0)?,
    };
    let number = numeric::bounded(numeric::round(number, decimals as i64, RoundingMode::HalfUp))?;
    Ok((number.is_negative(), numeric::to_string(&number.abs())))
}

/// What each of the `slots` shows, which are the pattern's digits and its point. A leading blank is a space.
fn fill(slots: &[Item], digits: &str, is_compact: bool) -> Vec<char> {
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let width = slots.iter().take_while(|slot| **slot != POINT).count();
    let first_zero = slots[..width].iter().position(|slot| *slot == ZERO).unwrap_or(width);
    if whole.len() > width {
        return slots
            .iter()
            .take(width + 1 + fraction.len())
            .map(|slot| if *slot == POINT { '.' } else { '#' })
            .collect();
    }
    let needed = slots[width..].iter().rposition(|slot| *slot == ZERO).unwrap_or(0).min(fraction.len());
    let fraction =
        if is_compact { &fraction[..fraction.trim_end_matches('0').len().max(needed)] } else { fraction };
    let whole = if whole == "0" && !fraction.is_empty() { "" } else { whole };
    let padding = (0..width - whole.len()).map(|at| if at < first_zero { ' ' } else { '0' });
    padding
        .chain(whole.chars())
        .chain(digits.contains('.').then_some('.'))
        .chain(fraction.chars())
        .take(slots.len())
        .collect()
}

fn to_char(call: &Call) -> Result<Value> {
    let items = parse(call.text(1)?)?;
    let [is_compact, has_sign, has_brackets] =
        ["FM", "S", "PR"].map(|word| items.contains(&Item::Word(word)));
    let is_slot = |item: &Item| item.is_digit() || *item == POINT;
    let slots = Vec::from_iter(items.iter().copied().filter(is_slot));
    let (is_negative, digits) =
        rounded(call, slots.iter().skip_while(|slot| **slot != POINT).skip(1).count())?;
    let (shown, blank) = (fill(&slots, &digits, is_compact), if is_compact { "" } else { " " });
    let by_sign = |negative, positive| if is_negative { negative } else { positive };
    let after_sign =
        items.iter().copied().take_while(|item| *item != POINT).skip_while(|item| *item != Item::Word("S"));
    // These stand right beside the number.
    let (mut before, after) = match () {
        _ if has_sign && after_sign.clone().any(|item| item.is_digit()) => (by_sign("-", "+"), ""),
        _ if has_sign => ("", by_sign("-", "+")),
        _ if has_brackets => (by_sign("<", blank), by_sign(">", blank)),
        _ if items.iter().any(|item| matches!(item, Item::Word("MI" | "SG"))) => ("", ""),
        _ => (by_sign("-", blank), ""),
    };
    let (mut out, mut done) = (String::new(), 0usize);
    for item in &items {
        let follows_digit = || {
            done.checked_sub(1).and_then(|last| shown.get(last)).is_some_and(|own| !matches!(own, ' ' | '.'))
        };
        match *item {
            Item::Text(text) => out.push(text),
            Item::Word("," | "G") => out.push_str(if follows_digit() { "," } else { blank }),
            Item::Word("MI") => out.push_str(by_sign("-", blank)),
            Item::Word("PL") => out.push_str(by_sign(blank, "+")),
            Item::Word("SG") => out.push_str(by_sign("-", "+")),
            Item::Word("L") => out.push(' '),
            Item::Word("FM" | "S" | "PR") => {}
            Item::Word(_) => {
                match shown.get(done) {
                    Some(' ') => out.push_str(blank),
                    digit => out.extend(std::mem::take(&mut before).chars().chain(digit.copied())),
                }
                done += 1;
                out.push_str(if done == slots.len() { after } else { "" });
            }
        }
    }
    Ok(out.into())
}
