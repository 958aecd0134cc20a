//! Spells a text with one character for all those that a pattern cannot tell apart.
//!
//! Unicode's classes would make automata a hundred times as large, and the library's automata find the ends of words only in ASCII.

use lg_types::{HashMap, Result};
use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};

use super::too_complex;
use crate::letters::{contains, unicode_class};

pub struct Alphabet {
    /// Sorted. Each stretch of characters has its first, and the one that stands for it.
    stretches: Vec<(char, char)>,
}

impl Alphabet {
    /// For a pattern that tests characters against these `sets`.
    pub fn new(sets: &[ClassUnicode], finds_words: bool) -> Result<Alphabet> {
        let (word, newline) = (unicode_class("word").expect("it exists"), super::bracket::range('\n', '\n'));
        let sets = || sets.iter().chain([word, &newline]);
        let ends = |range: &ClassUnicodeRange| [Some(range.start()), (range.end()..=char::MAX).nth(1)];
        let mut starts =
            Vec::from_iter(sets().flat_map(ClassUnicode::iter).flat_map(ends).flatten().chain(['\0']));
        starts.sort_unstable();
        starts.dedup();

        // Each set splits the kinds that it cuts through.
        let (mut kinds, mut count) = (vec![0; starts.len()], 0_usize);
        for set in sets() {
            lg_memory::check()?;
            let mut inside = HashMap::default();
            for at in set.iter().flat_map(|range| covered(&starts, |start| *start, range)) {
                kinds[at] = *inside.entry(kinds[at]).or_insert_with(|| {
                    count += 1;
                    count
                });
            }
        }

        let (mut spare, mut chosen) = (('0'..='z').filter(|&c| contains(word, c)), HashMap::default());
        let mut stand_in = |first, kind| {
            let choose = || if finds_words && contains(word, first) { spare.next() } else { Some(first) };
            chosen.entry(kind).or_insert_with(choose).ok_or_else(too_complex)
        };
        let stretches =
            starts.into_iter().zip(kinds).map(|(first, kind)| Ok((first, stand_in(first, kind)?)));
        Ok(Alphabet { stretches: stretches.collect::<Result<_>>()? })
    }

    /// One of the pattern's sets, as it is spelt.
    pub fn set(&self, set: &ClassUnicode) -> ClassUnicode {
        let all = set.iter().flat_map(|range| covered(&self.stretches, |own| own.0, range));
        ClassUnicode::new(all.map(|at| self.stretches[at].1).map(|c| ClassUnicodeRange::new(c, c)))
    }

    /// Also gives, for each of its bytes and for its end, the place in `text`.
    pub fn spell(&self, text: &str) -> Result<(String, Vec<usize>)> {
        lg_memory::reserve(text.len() * (1 + size_of::<usize>()))?;
        let (mut spelt, mut places) = (String::with_capacity(text.len()), Vec::with_capacity(text.len() + 1));
        for (place, c) in text.char_indices() {
            spelt.push(self.stretches[self.stretches.partition_point(|own| own.0 <= c) - 1].1);
            places.resize(spelt.len(), place);
        }
        places.push(text.len());
        Ok((spelt, places))
    }
}

/// The positions of the stretches that make up `range`.
fn covered<T>(stretches: &[T], first: fn(&T) -> char, range: &ClassUnicodeRange) -> std::ops::Range<usize> {
    stretches.partition_point(|own| first(own) < range.start())
        ..stretches.partition_point(|own| first(own) <= range.end())
}
