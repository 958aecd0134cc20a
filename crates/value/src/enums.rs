//! Enums. A value is its label's *rank*: a few bytes that never change, and that sort as the labels do.
//!
//! So storage, keys and comparisons need no labels. The type carries those, for whoever reads or writes text.

use std::sync::Arc;

use lg_types::{Result, error};
use serde::{Deserialize, Serialize};

use crate::{Type, Value};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Enum {
    /// Its array has the next.
    pub oid: u32,
    pub name: String,
    pub labels: Labels,
}

/// In order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Labels(Arc<Vec<(Rank, String)>>);

/// Read as a fraction in base 256. None ends with 0, so there is room between any two.
type Rank = Vec<u8>;

fn rank_between(low: &[u8], high: Option<&[u8]>) -> Rank {
    let mut rank = low.to_vec();
    match rank.last_mut() {
        Some(last) if *last < u8::MAX => *last += 1,
        _ => rank.push(1),
    }
    let Some(high) = high.filter(|high| **high <= *rank) else { return rank };
    let above = high.strip_prefix(low).unwrap_or_default();
    let zeros = above.iter().take_while(|digit| **digit == 0).count();
    let half = match above.get(zeros) {
        Some(1) => vec![0, 128],
        Some(digit) => vec![digit / 2],
        None => vec![128],
    };
    [low, &above[..zeros], &half].concat()
}

impl Labels {
    pub fn names(&self) -> impl ExactSizeIterator<Item = &str> {
        self.0.iter().map(|(_, name)| &**name)
    }

    pub(crate) fn values(&self) -> impl DoubleEndedIterator<Item = Value> {
        self.0.iter().map(|(rank, _)| Value::Bytes(rank.clone()))
    }

    /// The two names of each value that `other` has too.
    pub fn beside<'a>(&'a self, other: &'a Labels) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.0.iter().filter_map(|(rank, name)| {
            let at = other.0.binary_search_by(|own| own.0.cmp(rank)).ok()?;
            Some((&**name, &*other.0[at].1))
        })
    }

    pub fn position(&self, name: &str) -> Option<usize> {
        self.names().position(|own| own == name)
    }

    pub fn insert(&mut self, position: usize, name: &str) {
        let low = self.0[..position].last().map_or(&[][..], |(rank, _)| rank);
        let rank = rank_between(low, self.0.get(position).map(|(rank, _)| &rank[..]));
        Arc::make_mut(&mut self.0).insert(position, (rank, name.into()));
    }

    pub fn rename(&mut self, position: usize, name: &str) {
        Arc::make_mut(&mut self.0)[position].1 = name.into();
    }
}

impl Enum {
    pub(crate) fn value(&self, label: &str) -> Result<Value> {
        let found = self.labels.position(label).map(|at| Value::Bytes(self.labels.0[at].0.clone()));
        let name = || crate::quote_identifier(&self.name);
        found.ok_or_else(|| error!(INVALID_TEXT, "invalid input value for enum {}: \"{label}\"", name()))
    }

    /// A change of labels gives each table that holds them a new layout, so no plan meets a rank that its type lacks.
    pub(crate) fn label(&self, rank: &[u8]) -> &str {
        let all = &self.labels.0;
        all.binary_search_by(|own| own.0[..].cmp(rank)).map_or("", |at| &all[at].1)
    }
}

impl Type {
    /// The enum that it is, or is an array of.
    pub fn enumeration(&self) -> Option<&Enum> {
        if let Type::Enum(own) = self.element().unwrap_or(self) { Some(own) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_is_always_room_for_another_label() {
        let places: [fn(usize) -> usize; 6] =
            [|_| 0, |n| n, |n| n.min(1), |n| n.saturating_sub(1), |n| n / 2, |n| n * 7919 % 1009 % (n + 1)];
        for place in places {
            let mut labels = Labels::default();
            (0..1000).for_each(|count| labels.insert(place(count), ""));
            assert!(labels.0.is_sorted_by(|a, b| a.0 < b.0));
        }
    }
}
