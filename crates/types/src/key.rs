//! Keys, and the sets of keys that leases cover.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Bound, Deref, RangeBounds};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const SHORT: usize = 23;

/// An encoded primary key. Keys of one table sort as their bytes do. Short ones need no allocation, and
/// are copied and compared as three words.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Key {
    /// The first bytes, padded with zeros, and then the length or `u8::MAX`. Heads sort as their keys do.
    head: [u8; SHORT + 1],
    /// The whole key, unless it is short.
    long: Option<Arc<Box<[u8]>>>,
}

impl Key {
    /// The least key above this one.
    pub fn next(&self) -> Key {
        if self.len() >= SHORT {
            return Key::from(&[self, &[0][..]].concat()[..]);
        }
        let mut next = self.clone();
        next.head[SHORT] += 1;
        next
    }

    #[inline]
    fn words(&self) -> [u64; 3] {
        let (words, _) = self.head.as_chunks();
        [u64::from_be_bytes(words[0]), u64::from_be_bytes(words[1]), u64::from_be_bytes(words[2])]
    }
}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Key) -> Ordering {
        let ([a, b, c], [x, y, z]) = (self.words(), other.words());
        (a, b, c).cmp(&(x, y, z)).then_with(|| self.long.cmp(&other.long))
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Key) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Key {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

impl Deref for Key {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.long {
            None => &self.head[..self.head[SHORT].into()],
            Some(whole) => whole,
        }
    }
}

impl From<&[u8]> for Key {
    #[inline]
    fn from(bytes: &[u8]) -> Key {
        let (mut head, len, is_long) = ([0; SHORT + 1], bytes.len().min(SHORT), bytes.len() > SHORT);
        head[..len].copy_from_slice(&bytes[..len]);
        head[SHORT] = if is_long { u8::MAX } else { len as u8 };
        Key { head, long: is_long.then(|| Arc::new(bytes.into())) }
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
            let mut end = prefix[..=last].to_vec();
            end[last] += 1;
            Key::from(&end[..])
        });
        KeyRange { start: prefix, end }
    }

    /// The ranges before, between and after `cuts`.
    pub fn cut(&self, cuts: &[Key]) -> Vec<KeyRange> {
        let starts = [&self.start].into_iter().chain(cuts).cloned();
        let ends = cuts.iter().cloned().map(Some).chain([self.end.clone()]);
        starts.zip(ends).map(|(start, end)| KeyRange { start, end }).collect()
    }

    /// The same keys, in ranges that ascend and do not touch.
    pub fn union(mut ranges: Vec<KeyRange>) -> Vec<KeyRange> {
        ranges.sort_by(|a, b| a.start.cmp(&b.start));
        ranges.dedup_by(|next, kept| {
            let touches = kept.end.as_ref().is_none_or(|end| next.start <= *end);
            if touches {
                kept.end = kept.end.take().zip(next.end.take()).map(|(one, other)| one.max(other));
            }
            touches
        });
        ranges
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

    /// The least range that covers both.
    pub fn hull(&self, other: &KeyRange) -> KeyRange {
        KeyRange {
            start: (&self.start).min(&other.start).clone(),
            end: self.end.as_ref().zip(other.end.as_ref()).map(|(own, other)| own.max(other).clone()),
        }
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

/// An explicit lease has one of the first two. The order is that of their stored tags: compare with [`Mode::covers`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Mode {
    Shared,
    Exclusive,
    /// Keeps a row from being deleted, and its keys from changing. Others may lease and update it meanwhile.
    KeyShare,
    /// What the holder of an exclusive lease needs in addition, to delete a row or change its keys.
    KeyChange,
    /// Both `Exclusive` and `KeyChange`, at once.
    Total,
    /// Keeps the table's definition as it is, for a transaction that writes under an explicit lease.
    DefinitionShare,
    /// What a change of definition holds, if it alters no stored value. It keeps out every other transaction, but no
    /// explicit lease. Its holder writes rows only under leases of their own.
    DefinitionChange,
}

impl Mode {
    /// Conflicts with every mode, so a search by it finds all claims.
    pub const AGAINST_ALL: Mode = Mode::DefinitionChange;
    /// The version from which the two modes for definitions are sent and logged.
    pub const DEFINITIONS_SINCE: crate::release::Version = 6;

    pub fn conflicts_with(self, other: Mode) -> bool {
        self.rivals().contains(&other)
    }

    /// The modes that it conflicts with.
    pub fn rivals(self) -> &'static [Mode] {
        use Mode::*;
        match self {
            Shared => &[Exclusive, Total, DefinitionChange],
            Exclusive => &[Exclusive, Total, Shared, DefinitionChange],
            KeyShare => &[Total, KeyChange, DefinitionChange],
            KeyChange => &[Total, KeyShare, DefinitionChange],
            Total => &[Exclusive, Total, Shared, KeyChange, KeyShare, DefinitionChange],
            DefinitionShare => &[DefinitionChange],
            DefinitionChange => {
                &[Exclusive, Total, Shared, KeyChange, KeyShare, DefinitionShare, DefinitionChange]
            }
        }
    }

    /// Whether its holder has no need of `other`.
    pub fn covers(self, other: Mode) -> bool {
        use Mode::*;
        self == other
            || matches!(
                (self, other),
                (Total, _) | (Exclusive, Shared | KeyShare) | (Shared | DefinitionChange, KeyShare)
            )
    }

    /// Whether nobody else can write the row meanwhile.
    pub fn keeps_row(self) -> bool {
        self.covers(Mode::Shared) || self == Mode::DefinitionChange
    }

    pub fn name(self) -> &'static str {
        match self {
            Mode::Shared => "shared",
            Mode::Exclusive | Mode::Total => "exclusive",
            Mode::KeyShare => "key share",
            Mode::KeyChange => "key change",
            Mode::DefinitionShare => "definition share",
            Mode::DefinitionChange => "definition change",
        }
    }
}

/// Sorts spans, drops empty ones, and joins those that overlap.
pub fn normalize(mut spans: Vec<Span>) -> Vec<Span> {
    if let [Span::Key(_)] = spans[..] {
        return spans;
    }
    spans.retain(|span| !matches!(span, Span::Range(range) if range.is_empty()));
    spans.sort_by(|a, b| a.start().cmp(b.start()));
    spans.dedup_by(|next, kept| {
        let overlaps = kept.overlaps(next);
        if overlaps && !kept.covers(next) {
            *kept = Span::Range(KeyRange { start: kept.start().clone(), end: next.to_range().end });
        }
        overlaps
    });
    spans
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
    fn short_and_long_keys_sort_as_their_bytes_do() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut random = || -> Vec<u8> {
            let byte = |rng: &mut fastrand::Rng| if rng.u8(..30) == 0 { [1, 255][rng.usize(..2)] } else { 0 };
            (0..rng.usize(..SHORT + 4)).map(|_| byte(&mut rng)).collect()
        };
        for _ in 0..100_000 {
            let (a, b) = (random(), random());
            assert_eq!((key(&a).cmp(&key(&b)), key(&a) == key(&b)), (a.cmp(&b), a == b), "{a:?} {b:?}");
            assert_eq!((&key(&a)[..], key(&a).next()), (&a[..], key(&[&a[..], &[0]].concat())));
        }
    }

    #[test]
    fn a_prefix_ends_at_the_next_prefix() {
        assert_eq!(KeyRange::with_prefix(key(b"a\xff")), range(b"a\xff", Some(b"b")));
        assert_eq!(KeyRange::with_prefix(key(b"\xff")), range(b"\xff", None));
    }

    #[test]
    fn a_union_joins_what_overlaps_or_touches() {
        let parts =
            [range(b"x", None), range(b"a", Some(b"e")), range(b"b", Some(b"c")), range(b"e", Some(b"f"))];
        let parts = [&parts[..], &[range(b"y", Some(b"z"))]].concat();
        assert_eq!(KeyRange::union(parts), [range(b"a", Some(b"f")), range(b"x", None)]);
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
