//! `TG_ARGV` counts from 0, and no array here does. So its subscripts are shifted, and only uses that hide its bounds are allowed.

use std::collections::{BTreeMap, BTreeSet};

use lg_syntax::Token;
use lg_types::{Error, Result};

use crate::code::{Slot, Source};

#[rustfmt::skip]
const BLIND_FUNCTIONS: [&str; 10] = [
    "all", "any", "array_length", "array_to_json", "array_to_string", "cardinality", "some", "to_json", "to_jsonb", "unnest",
];
const BLIND_OPERATORS: [&str; 9] = ["variadic", "-", "@>", "<@", "&&", "?|", "?&", "#>", "#>>"];

const BOUND: &str = "keeping the lower bound of";
const MIXTURE: &str = "a variable that holds other values and";

/// Which variables may hold `TG_ARGV`, as far as a body has been read.
///
/// A loop can run a later write before an earlier read. So a holder takes no value once the text has read it.
#[derive(Default)]
pub struct TriggerArguments {
    holders: BTreeSet<Slot>,
    /// How many places its value may come from.
    writes: BTreeMap<Slot, usize>,
    read: BTreeSet<Slot>,
}

/// A holder's name in a statement.
struct Mention<'a> {
    slot: Slot,
    before: &'a [&'a str],
    /// Without a cast to an array.
    after: &'a [&'a str],
}

fn refusal(what: &str) -> Error {
    Error::unsupported(format_args!("{what} TG_ARGV"))
        .with_detail("ARRAY(SELECT unnest(TG_ARGV)) gives an array that counts from 1.")
}

/// In lower case, but for quoted names.
fn words(text: &str) -> (Vec<String>, Vec<Token>) {
    let word = |token: Token| match &text[token.start..token.end] {
        quoted if quoted.starts_with('"') => (quoted.into(), token),
        plain => (plain.to_ascii_lowercase(), token),
    };
    lg_syntax::tokens(text).map(word).unzip()
}

/// The words between the brackets that `words` begin with.
fn subscript<'a>(words: &'a [&'a str]) -> &'a [&'a str] {
    let mut depth = 1;
    let is_within = |word: &&&str| {
        depth += i32::from(**word == "[") - i32::from(**word == "]");
        depth > 0
    };
    &words[1..][..words[1..].iter().take_while(is_within).count()]
}

impl TriggerArguments {
    pub fn held_in(slot: Slot) -> TriggerArguments {
        TriggerArguments { holders: [slot].into(), writes: [(slot, 1)].into(), read: BTreeSet::new() }
    }

    pub fn note_read(&mut self, slot: Slot) {
        self.read.insert(slot);
    }

    pub fn note_write(&mut self, slot: Slot) -> Result<()> {
        *self.writes.entry(slot).or_default() += 1;
        if self.holders.contains(&slot) && self.read.contains(&slot) { Err(refusal(MIXTURE)) } else { Ok(()) }
    }

    /// The value of the holder `from` is written to `array`, which is `None` for anything but an array variable.
    pub fn note_copy(&mut self, from: Slot, array: Option<Slot>) -> Result<()> {
        let slot = array.ok_or_else(|| refusal(BOUND))?;
        *self.writes.entry(slot).or_default() += self.writes[&from] - 1;
        self.holders.insert(slot);
        if self.read.contains(&slot) { Err(refusal(MIXTURE)) } else { Ok(()) }
    }

    /// `find` gives the variable that a name means.
    fn mentions<'a>(
        &self,
        words: &'a [&'a str],
        find: impl Fn(&[String]) -> Option<Source>,
    ) -> Vec<Mention<'a>> {
        let bare = |word: &str| {
            let quoted = word.strip_prefix('"').and_then(|own| own.strip_suffix('"'));
            quoted.map_or(word.into(), |own| own.replace("\"\"", "\""))
        };
        let mention = |at: usize| {
            let (before, source) = match words[..=at] {
                [ref before @ .., label, ".", name] => (before, find(&[bare(label), bare(name)])),
                _ => (&words[..at], find(&[bare(words[at])])),
            };
            let slot = source.map(|own| own.slot).filter(|own| self.holders.contains(own))?;
            let (["::", _, "[", "]", after @ ..] | after) = &words[at + 1..];
            Some(Mention { slot, before, after })
        };
        if self.holders.is_empty() { Vec::new() } else { (0..words.len()).filter_map(mention).collect() }
    }

    /// The holder that is all of this expression.
    pub fn holder(&self, text: &str, find: impl Fn(&[String]) -> Option<Source>) -> Option<Slot> {
        let (words, _) = words(text);
        match self.mentions(&Vec::from_iter(words.iter().map(String::as_str)), find)[..] {
            [Mention { slot, before: [], after: [] }] => Some(slot),
            _ => None,
        }
    }

    pub fn counted_from_zero(
        &self,
        mut text: String,
        find: impl Fn(&[String]) -> Option<Source>,
    ) -> Result<String> {
        let ((words, tokens), mut insertions) = (words(&text), BTreeSet::new());
        let words = Vec::from_iter(words.iter().map(String::as_str));
        for Mention { slot, before, after } in self.mentions(&words, find) {
            match (before, after) {
                (_, ["[", ..]) if self.writes[&slot] > 1 => return Err(refusal(MIXTURE)),
                (_, ["[", ..]) if subscript(after).contains(&":") => return Err(refusal("a slice of")),
                (_, ["[", ..]) => {
                    let (open, length) = (words.len() - after.len(), subscript(after).len());
                    insertions.extend([(tokens[open].end, "("), (tokens[open + length].end, ") + 1")]);
                }
                ([.., function, "("], ["," | ")", ..]) if BLIND_FUNCTIONS.contains(function) => {}
                ([.., operator], _) | (_, [operator, ..]) if BLIND_OPERATORS.contains(operator) => {}
                (_, ["is", "null", ..] | ["is", "not", "null", ..]) => {}
                _ => return Err(refusal(BOUND)),
            }
        }
        insertions.into_iter().rev().for_each(|(at, more)| text.insert_str(at, more));
        Ok(text)
    }
}
