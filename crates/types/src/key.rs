//! Keys, and the sets of keys that leases cover.

use std::fmt;
use std::ops::{Bound, Deref, RangeBounds};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

/// An encoded primary key. Keys of one table sort as their bytes do. Short ones need no allocation.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(SmallVec<[u8; 24]>);

impl Key {
    /// The least key above this one.
    pub fn next(&self) -> Key {
        let mut next = self.clone();
        next.0.push(0);
        next
    }
}

impl Deref for Key {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl From<&[u8]> for Key {
    fn from(bytes: &[u8]) -> Key {
        Key(SmallVec::from_slice(bytes))
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\"", self.escape_ascii())
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Key, D::Error> {
        struct Visitor;
        impl de::Visitor<'_> for Visitor {
            type Value = Key;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a key's bytes")
            }

            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Key, E> {
                Ok(bytes.into())
            }
        }
        deserializer.deserialize_bytes(Visitor)
    }
}

/// The keys from `start` up to but not including `end`. The default is every key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Key,
    /// `None` has no upper limit.
    pub end: Option<Key>,
}

impl KeyRange {
    /// Every key that begins with `prefix`.
    pub fn with_prefix(prefix: Key) -> KeyRange {
        let end = prefix.iter().rposition(|&byte| byte < u8::MAX).map(|last| {
            let mut end = Key::from(&prefix[..=last]);
            end.0[last] += 1;
            end
        });
        KeyRange { start: prefix, end }
    }

    pub fn is_empty(&self) -> bool {
        !self.ends_after(&self.start)
    }

    pub fn ends_after(&self, key: &Key) -> bool {
        self.end.as_ref().is_none_or(|end| key < end)
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.start <= *key && self.ends_after(key)
    }

    pub fn covers(&self, other: &KeyRange) -> bool {
        self.start <= other.start
            && self.end.as_ref().is_none_or(|end| other.end.as_ref().is_some_and(|other| other <= end))
    }

    pub fn overlaps(&self, other: &KeyRange) -> bool {
        let start = (&self.start).max(&other.start);
        self.ends_after(start) && other.ends_after(start)
    }

    pub fn intersect(&self, other: &KeyRange) -> Option<KeyRange> {
        self.overlaps(other).then(|| KeyRange {
            start: (&self.start).max(&other.start).clone(),
            end: self.end.iter().chain(&other.end).min().cloned(),
        })
    }
}

impl RangeBounds<Key> for &KeyRange {
    fn start_bound(&self) -> Bound<&Key> {
        Bound::Included(&self.start)
    }

    fn end_bound(&self) -> Bound<&Key> {
        self.end.as_ref().map_or(Bound::Unbounded, Bound::Excluded)
    }
}

/// What one lease or read covers: a row, or a range with its gaps.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Span {
    Key(Key),
    Range(KeyRange),
}

impl Span {
    pub fn start(&self) -> &Key {
        match self {
            Span::Key(key) => key,
            Span::Range(range) => &range.start,
        }
    }

    pub fn to_range(&self) -> KeyRange {
        match self {
            Span::Key(key) => KeyRange { start: key.clone(), end: Some(key.next()) },
            Span::Range(range) => range.clone(),
        }
    }

    pub fn contains(&self, key: &Key) -> bool {
        match self {
            Span::Key(own) => own == key,
            Span::Range(range) => range.contains(key),
        }
    }

    pub fn covers(&self, other: &Span) -> bool {
        match other {
            Span::Key(key) => self.contains(key),
            Span::Range(range) => self.to_range().covers(range),
        }
    }

    pub fn overlaps(&self, other: &Span) -> bool {
        match (self, other) {
            (Span::Key(key), span) | (span, Span::Key(key)) => span.contains(key),
            (Span::Range(a), Span::Range(b)) => a.overlaps(b),
        }
    }

    /// The part of this span that lies in `range`.
    pub fn clip(&self, range: &KeyRange) -> Option<Span> {
        match self {
            Span::Key(key) => range.contains(key).then(|| self.clone()),
            Span::Range(own) => own.intersect(range).map(Span::Range),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Mode {
    Shared,
    Exclusive,
}

impl Mode {
    pub fn conflicts_with(self, other: Mode) -> bool {
        self == Mode::Exclusive || other == Mode::Exclusive
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(bytes: &[u8]) -> Key {
        bytes.into()
    }

    fn range(start: &[u8], end: Option<&[u8]>) -> KeyRange {
        KeyRange { start: key(start), end: end.map(key) }
    }

    #[test]
    fn a_prefix_ends_at_the_next_prefix() {
        assert_eq!(KeyRange::with_prefix(key(b"a\xff")), range(b"a\xff", Some(b"b")));
        assert_eq!(KeyRange::with_prefix(key(b"\xff")), range(b"\xff", None));
    }

    #[test]
    fn ranges_that_only_touch_do_not_overlap() {
        let middle = range(b"c", Some(b"f"));
        assert_eq!(middle.intersect(&range(b"f", None)), None);
        assert_eq!(middle.intersect(&range(b"d", Some(b"d"))), None);
        assert_eq!(middle.intersect(&range(b"e", None)), Some(range(b"e", Some(b"f"))));
        assert!(KeyRange::default().covers(&middle) && !middle.covers(&range(b"d", None)));
    }
}
