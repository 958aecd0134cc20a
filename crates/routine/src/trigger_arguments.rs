//! `TG_ARGV` counts from 0, and no array here does. So its subscripts are shifted, and only uses that hide its bounds are allowed.

use std::collections::{BTreeMap, BTreeSet};

use lg_types::{Error, Result};

use crate::code::{Slot, Source, Sql};

#[rustfmt::skip]
const BLIND_FUNCTIONS: [&str; 10] = [
    "all", "any", "array_length", "array_to_json", "array_to_string", "cardinality", "some", "to_json", "to_jsonb", "unnest",
];
const BLIND_OPERATORS: [&str; 10] = ["variadic", "is", "-", "@>", "<@", "&&", "?|", "?&", "#>", "#>>"];

/// Which variables may hold `TG_ARGV`, as far as a body has been read.
#[derive(Default)]
pub struct TriggerArguments {
    holders: BTreeSet<Slot>,
    /// How many places write each variable.
    writes: BTreeMap<Slot, usize>,
}

impl TriggerArguments {
    pub fn held_in(slot: Slot) -> TriggerArguments {
        TriggerArguments { holders: [slot].into(), writes: [(slot, 1)].into() }
    }

    pub fn note_write(&mut self, slot: Slot) {
        *self.writes.entry(slot).or_default() += 1;
    }

    /// `slot` becomes a holder if `value` is one, with or without a cast.
    pub fn note_value(&mut self, slot: Slot, value: &Sql) {
        let (text, sources) = (&value.text, &value.sources[..]);
        let words = Vec::from_iter(lg_syntax::tokens(text).map(|token| &text[token.start..token.end]));
        if matches!(sources, [Some(source)] if self.holders.contains(&source.slot))
            && matches!(words[..], ["SELECT", _] | ["SELECT", _, "::", _, "[", "]"])
        {
            self.holders.insert(slot);
        }
    }

    /// `find` gives the variable that a name means.
    pub fn counted_from_zero(
        &self,
        mut text: String,
        find: impl Fn(&[String]) -> Option<Source>,
    ) -> Result<String> {
        if self.holders.is_empty() {
            return Ok(text);
        }
        let folded = text.to_ascii_lowercase();
        let (words, ends): (Vec<_>, Vec<_>) =
            lg_syntax::tokens(&folded).map(|token| (&folded[token.start..token.end], token.end)).unzip();
        for at in (0..words.len()).rev() {
            let (before, source) = match words[..=at] {
                [ref before @ .., label, ".", name] => (before, find(&[label.into(), name.into()])),
                _ => (&words[..at], find(&[words[at].into()])),
            };
            let Some(Source { slot, .. }) = source.filter(|own| self.holders.contains(&own.slot)) else {
                continue;
            };
            let after = match &words[at + 1..] {
                ["::", _, "[", "]", after @ ..] => after,
                after => after,
            };
            let refused = match (before, after) {
                (_, ["[", ..]) if self.writes[&slot] > 1 => {
                    "a subscript of a variable that holds other values and"
                }
                (_, ["[", rest @ ..])
                    if rest.iter().take_while(|own| **own != "]").any(|own| *own == ":") =>
                {
                    "a slice of"
                }
                (_, ["[", ..]) => {
                    text.insert_str(ends[at + 1], "1 + ");
                    continue;
                }
                (["select"], []) => continue,
                ([.., function, "("], ["," | ")", ..]) if BLIND_FUNCTIONS.contains(function) => continue,
                ([.., operator], _) | (_, [operator, ..]) if BLIND_OPERATORS.contains(operator) => continue,
                _ => "keeping the lower bound of",
            };
            let remedy = "ARRAY(SELECT unnest(TG_ARGV)) gives an array that counts from 1.";
            return Err(Error::unsupported(format_args!("{refused} TG_ARGV")).with_detail(remedy));
        }
        Ok(text)
    }
}
