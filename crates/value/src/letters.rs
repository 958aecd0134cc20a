//! Which characters are letters, and their cases.

use std::sync::LazyLock;

use lg_types::release::Version;
use lg_types::{Error, Result};
use regex_syntax::hir::{Class, ClassUnicode, HirKind};
use serde::{Deserialize, Serialize};

/// What PostgreSQL calls `LC_CTYPE`. Both agree on ASCII text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Letters {
    /// The locale `C`.
    #[default]
    Ascii,
    /// PostgreSQL 18's builtin `C.UTF-8`: Unicode 16, where a character's other case is one character.
    Unicode,
}

impl Letters {
    /// The version that brought [`Letters::Unicode`].
    const SINCE: Version = 6;

    /// Those of a database that names no others.
    pub fn usual_at(active: Version) -> Letters {
        if active >= Letters::SINCE { Letters::Unicode } else { Letters::Ascii }
    }

    pub fn locale(self) -> &'static str {
        match self {
            Letters::Ascii => "C",
            Letters::Unicode => "C.UTF-8",
        }
    }

    /// Fails if a node may still lack them.
    pub fn check_active(self) -> Result<()> {
        if self == Letters::Unicode && !crate::version::is_active(Letters::SINCE) {
            return Err(Error::unsupported("the locale C.UTF-8, during an upgrade,")
                .with_detail("leasegrid finalize turns it on."));
        }
        Ok(())
    }

    pub(crate) fn lower(self, c: char) -> char {
        if self == Letters::Ascii || c.is_ascii() { c.to_ascii_lowercase() } else { Cased::of(c).lower }
    }

    pub(crate) fn upper(self, c: char) -> char {
        if self == Letters::Ascii || c.is_ascii() { c.to_ascii_uppercase() } else { Cased::of(c).upper }
    }

    pub(crate) fn lowercase(self, text: &str) -> String {
        match self.for_text(text) {
            Letters::Ascii => text.to_ascii_lowercase(),
            Letters::Unicode => text.chars().map(|c| self.lower(c)).collect(),
        }
    }

    pub(crate) fn uppercase(self, text: &str) -> String {
        match self.for_text(text) {
            Letters::Ascii => text.to_ascii_uppercase(),
            Letters::Unicode => text.chars().map(|c| self.upper(c)).collect(),
        }
    }

    /// The cheaper ones, if they read `text` alike.
    pub(crate) fn for_text(self, text: &str) -> Letters {
        if self == Letters::Ascii || text.is_ascii() { Letters::Ascii } else { self }
    }

    /// The characters from `first` to `last` that may have another case.
    pub(crate) fn cased(self, first: char, last: char) -> impl Iterator<Item = char> {
        let all = if self == Letters::Ascii { &[][..] } else { &CASES[..] };
        let beyond = all[all.partition_point(|own| own.own < first)..].iter().map(|own| own.own);
        (first..=last.min('z')).chain(beyond.take_while(move |c| *c <= last))
    }
}

#[derive(Clone, Copy)]
struct Cased {
    own: char,
    lower: char,
    upper: char,
}

impl Cased {
    fn of(c: char) -> Cased {
        CASES
            .binary_search_by_key(&c, |own| own.own)
            .map_or(Cased { own: c, lower: c, upper: c }, |at| CASES[at])
    }
}

/// Sorted, and beyond ASCII. The standard library may know a later Unicode, so only characters of version 16 count.
static CASES: LazyLock<Vec<Cased>> = LazyLock::new(|| {
    let (known, titles) = (class(r"[\p{Changes_When_Casemapped}]"), class(r"\p{Titlecase_Letter}"));
    // Only İ lowers to several characters, and the first is its simple mapping.
    let lower = |c: char| c.to_lowercase().next().filter(|&own| contains(&known, own));
    let upper = |c: char| match c.to_uppercase() {
        mut only if only.len() == 1 => only.next().filter(|&own| contains(&known, own)),
        _ => members(&titles).find(|&title| lower(title) == Some(c)),
    };
    let cased = |own| Cased { own, lower: lower(own).unwrap_or(own), upper: upper(own).unwrap_or(own) };
    members(&known).filter(|c| !c.is_ascii()).map(cased).collect()
});

/// A class of a regular expression, as far as it depends on the locale.
pub(crate) fn unicode_class(name: &str) -> Option<&'static ClassUnicode> {
    static ALL: LazyLock<[(&str, ClassUnicode); 9]> = LazyLock::new(|| {
        [
            ("alnum", r"[\p{Alphabetic}0-9]"),
            ("alpha", r"\p{Alphabetic}"),
            ("graph", r"[^\p{Control}\p{Unassigned}\p{White_Space}]"),
            ("lower", r"\p{Lowercase}"),
            ("print", r"[^\p{Control}\p{Unassigned}\p{Line_Separator}\p{Paragraph_Separator}]"),
            ("punct", r"[\p{Punctuation}\p{Symbol}--\p{Alphabetic}]"),
            ("space", r"\p{White_Space}"),
            ("upper", r"\p{Uppercase}"),
            ("word", r"[\p{Alphabetic}0-9_]"),
        ]
        .map(|(name, members)| (name, class(members)))
    });
    ALL.iter().find(|own| own.0 == name).map(|own| &own.1)
}

fn class(written: &str) -> ClassUnicode {
    match regex_syntax::parse(written).map(|hir| hir.into_kind()) {
        Ok(HirKind::Class(Class::Unicode(class))) => class,
        other => unreachable!("{written} is a class, and not {other:?}"),
    }
}

fn members(class: &ClassUnicode) -> impl Iterator<Item = char> {
    class.iter().flat_map(|range| range.start()..=range.end())
}

pub(crate) fn contains(class: &ClassUnicode, c: char) -> bool {
    let ranges = class.ranges();
    ranges.get(ranges.partition_point(|range| range.end() < c)).is_some_and(|range| range.start() <= c)
}

#[cfg(test)]
mod tests {
    use md5::{Digest, Md5};

    use super::*;

    /// Indexes rely on these tables, so a library that brings another Unicode must not change them.
    #[test]
    fn the_tables_stay_those_of_unicode_16() {
        let mut text = String::from_iter(CASES.iter().flat_map(|own| [own.own, own.lower, own.upper]));
        for name in ["alnum", "alpha", "graph", "lower", "print", "punct", "space", "upper", "word"] {
            text.extend(unicode_class(name).unwrap().iter().flat_map(|range| [range.start(), range.end()]));
        }
        assert_eq!(hex::encode(Md5::digest(text)), "8e895f22b8bd6b72c94b0edfad57871e");
    }
}
