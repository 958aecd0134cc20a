//! `TG_ARGV` counts from 0, and no array here does. So its subscripts are shifted, and what would show its bounds is refused.

use std::collections::{BTreeMap, BTreeSet};

use lg_types::{Error, Result};

use crate::code::{Slot, Source, Sql};

const SHOW_BOUNDS: [&str; 6] =
    ["array_lower", "array_upper", "array_dims", "array_position", "array_positions", "generate_subscripts"];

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
            let refused = match (before, &words[at + 1..]) {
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
                ([.., function, "("], ["," | ")", ..]) if SHOW_BOUNDS.contains(function) => {
                    &format!("{function} of")
                }
                _ => continue,
            };
            return Err(Error::unsupported(format_args!("{refused} TG_ARGV")));
        }
        Ok(text)
    }
}
