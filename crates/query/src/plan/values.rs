//! Sets of one key column's values, held as the bytes that they have in a key.

use lg_types::{Key, KeyRange};
use lg_value::key::{self, Order};
use lg_value::{Comparison, Value};
use smallvec::{SmallVec, smallvec};

/// No value begins with this byte.
const PAST_ALL: &[u8] = &[u8::MAX];

/// Neighbouring values, from `start` up to but not including `end`.
#[derive(Clone, Debug)]
pub(super) struct Interval {
    pub start: Key,
    pub end: Key,
    /// `start` is a whole value, so tests of later columns can put it off further.
    pub has_first: bool,
    /// Likewise, the whole value that comes just before `end`.
    pub last: Option<Key>,
}

/// Its intervals are sorted and disjoint.
#[derive(Clone, Debug, Default)]
pub(super) struct ValueSet(pub SmallVec<[Interval; 1]>);

impl Interval {
    fn between(start: Key, end: Key) -> Interval {
        Interval { start, end, has_first: false, last: None }
    }

    fn with_prefix(prefix: Key) -> Interval {
        let KeyRange { start, end } = KeyRange::with_prefix(prefix);
        Interval::between(start, end.unwrap_or_else(|| PAST_ALL.into()))
    }

    fn point(value: &Value, order: Order) -> Interval {
        let key = key::encode_ordered([(value, order)]);
        let point = Interval { has_first: true, last: Some(key.clone()), ..Interval::with_prefix(key) };
        // No value follows it, and the bytes that do would make a second range of every `x > 1`.
        if value.is_null() && !order.nulls_first { Interval { end: PAST_ALL.into(), ..point } } else { point }
    }

    /// From the start of `first` to the end of `last`.
    fn spanning(first: &Interval, last: &Interval) -> Interval {
        Interval { start: first.start.clone(), has_first: first.has_first, ..last.clone() }
    }

    fn intersect(&self, other: &Interval) -> Option<Interval> {
        let later = std::cmp::max_by_key(self, other, |own| (&own.start, own.has_first));
        let earlier = std::cmp::min_by_key(self, other, |own| (&own.end, own.last.is_none()));
        (later.start < earlier.end).then(|| Interval::spanning(later, earlier))
    }
}

impl ValueSet {
    pub fn all() -> ValueSet {
        ValueSet::default().complement()
    }

    pub fn of<'a>(values: impl IntoIterator<Item = &'a Value>, order: Order) -> ValueSet {
        let mut set = ValueSet(values.into_iter().map(|value| Interval::point(value, order)).collect());
        set.0.sort_unstable_by(|a, b| a.start.cmp(&b.start));
        set.0.dedup_by(|a, b| a.start == b.start);
        set
    }

    pub fn not_null(order: Order) -> ValueSet {
        ValueSet::of([&Value::Null], order).complement()
    }

    /// Those that pass `op` with `value` on its right.
    pub fn compared(op: Comparison, value: &Value, order: Order) -> ValueSet {
        let point = Interval::point(value, order);
        let one_side = match if order.descending { op.flip() } else { op } {
            _ if value.is_null() => return ValueSet::default(),
            Comparison::Eq => return ValueSet(smallvec![point]),
            Comparison::Ne => return ValueSet::of([value, &Value::Null], order).complement(),
            Comparison::Lt => Interval::between(Key::default(), point.start),
            Comparison::Le => Interval { start: Key::default(), has_first: false, ..point },
            Comparison::Gt => Interval::between(point.end, PAST_ALL.into()),
            Comparison::Ge => Interval { end: PAST_ALL.into(), last: None, ..point },
        };
        ValueSet(smallvec![one_side]).intersect(&ValueSet::not_null(order))
    }

    pub fn texts_with_prefix(prefix: &str, order: Order) -> ValueSet {
        let whole = key::encode_ordered([(&Value::Text(prefix.into()), order)]);
        // Without the byte that ends a text.
        ValueSet(smallvec![Interval::with_prefix(whole[..whole.len() - 1].into())])
    }

    pub fn complement(&self) -> ValueSet {
        let starts = [Key::default()].into_iter().chain(self.0.iter().map(|own| own.end.clone()));
        let ends = self.0.iter().map(|own| own.start.clone()).chain([PAST_ALL.into()]);
        let gaps = starts.zip(ends).filter(|(start, end)| start < end);
        ValueSet(gaps.map(|(start, end)| Interval::between(start, end)).collect())
    }

    pub fn intersect(&self, other: &ValueSet) -> ValueSet {
        let (mut left, mut right, mut both) = (&self.0[..], &other.0[..], ValueSet::default());
        while let ([a, ..], [b, ..]) = (left, right) {
            both.0.extend(a.intersect(b));
            if a.end <= b.end { left = &left[1..] } else { right = &right[1..] }
        }
        both
    }

    /// `spell` must keep the order of bytes, and which begin with which.
    pub fn respelt(mut self, spell: impl Fn(&[u8]) -> Key) -> ValueSet {
        for Interval { start, end, last, .. } in &mut self.0 {
            [start, end].into_iter().chain(last).for_each(|key| *key = spell(key));
        }
        self
    }

    /// With all values between its own.
    pub fn hull(&self) -> Option<Interval> {
        Some(Interval::spanning(self.0.first()?, self.0.last()?))
    }
}

/// A range that has all of a table's keys whose first column passes this test.
pub fn passing(op: Comparison, value: &Value) -> Option<KeyRange> {
    let Interval { start, end, .. } = ValueSet::compared(op, value, Order::default()).hull()?;
    Some(KeyRange { start, end: Some(end) })
}

#[test]
fn the_values_above_one_are_one_range_that_ends_before_null() {
    for op in [Comparison::Gt, Comparison::Ge] {
        let set = ValueSet::compared(op, &Value::Int(77), Order::default());
        assert_eq!(Vec::from_iter(set.0.into_iter().map(|own| own.end)), [key::encode([&Value::Null])]);
    }
}
