//! Fencing tokens, as a store enforces them.
//!
//! For each tablet, a store remembers the highest token on every key and range written since the last
//! [`Floor`]. The floor stands in for all that came before, which bounds the memory.
//!
//! Only a higher token can refuse a write, and tokens rise with time. So a check looks back over the few keys
//! written since its lease began, and keys go into a search tree only when old leases make that pay.

mod recent;

use std::collections::BTreeMap;

use lg_types::{Key, KeyRange, Span, Token};
use serde::{Deserialize, Serialize};

use self::recent::Recent;

/// The most that a packed fence takes besides its keys.
const FENCE_BYTES: usize = 16;

/// A write's claim on a key or range. A store refuses it if it has seen a higher token there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fence {
    pub span: Span,
    pub token: Token,
}

impl Fence {
    /// The same claim, with each key under only its highest token. A store that has taken a record checks it again when
    /// it is resent or recovered, and would find the lower of two overlapping fences stale.
    pub fn highest(mut fences: Vec<Fence>) -> Vec<Fence> {
        let mut flat = Fences::default();
        fences.sort_by_key(|fence| std::cmp::Reverse(fence.token));
        for Fence { span, token } in fences {
            if !matches!(&span, Span::Key(key) if flat.step_at(key) >= token) {
                flat.raise(Fence { span: Span::Range(span.to_range()), token });
            }
        }
        let shorten = |fence: Fence| {
            let first = Span::Key(fence.span.start().clone());
            if first.covers(&fence.span) { Fence { span: first, ..fence } } else { fence }
        };
        flat.raised().map(shorten).collect()
    }
}

/// Refuses every token under `below` on the whole tablet, so that stores can forget single keys.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Floor {
    pub below: Token,
    /// The older leases that may still write.
    pub except: Vec<Fence>,
}

/// One tablet's fences.
#[derive(Debug, Default)]
pub(crate) struct Fences {
    /// Its exceptions are sorted by token, then by first key.
    floor: Floor,
    recent: Recent,
    keys: BTreeMap<Key, Token>,
    /// Ranges, flattened: each token holds from its key up to the next entry's.
    steps: BTreeMap<Key, Token>,
    /// The highest token in `keys` and `steps`.
    indexed: Token,
    bytes: usize,
}

impl Fences {
    /// At least what [`Fences::floor`] and [`Fences::raised`] take when packed.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn floor(&self) -> &Floor {
        &self.floor
    }

    /// Every fence that the floor does not imply.
    pub fn raised(&self) -> impl Iterator<Item = Fence> {
        let keys = self.keys.iter().chain(self.recent.iter());
        let keys = keys.map(|(key, &token)| Fence { span: Span::Key(key.clone()), token });
        let ends = self.steps.keys().skip(1).cloned().map(Some).chain([None]);
        let ranges = self.steps.iter().zip(ends).map(|((start, &token), end)| Fence {
            span: Span::Range(KeyRange { start: start.clone(), end }),
            token,
        });
        keys.chain(ranges.filter(|fence| fence.token != Token::default()))
    }

    pub fn highest_token(&self) -> Token {
        self.floor.below.max(self.indexed).max(self.recent.highest())
    }

    pub fn prefetch(&self) {
        self.recent.prefetch();
    }

    pub fn allows(&mut self, fence: &Fence) -> bool {
        if matches!(&fence.span, Span::Range(range) if range.is_empty()) {
            return true;
        }
        !self.is_outranked(fence) && (fence.token >= self.floor.below || self.excepts(fence))
    }

    fn is_outranked(&mut self, Fence { span, token }: &Fence) -> bool {
        if self.recent.is_worth_indexing() {
            self.index_recent();
        }
        self.recent.outranks(span, *token) || self.indexed > *token && self.highest_indexed(span) > *token
    }

    fn highest_indexed(&self, span: &Span) -> Token {
        match span {
            Span::Key(key) => self.keys.get(key).copied().unwrap_or_default().max(self.step_at(key)),
            Span::Range(range) => {
                let inside = self.keys.range(range).chain(self.steps.range(range));
                inside.map(|(_, &token)| token).fold(self.step_at(&range.start), Token::max)
            }
        }
    }

    fn index_recent(&mut self) {
        for (key, token) in self.recent.drain() {
            self.indexed = self.indexed.max(token);
            let seen = self.keys.entry(key).or_default();
            *seen = token.max(*seen);
        }
    }

    pub fn raise(&mut self, fence: Fence) {
        let (token, size) = (fence.token, packed_size(&fence.span));
        match fence.span {
            Span::Key(key) => {
                self.recent.push(key, token);
                self.bytes += size;
            }
            Span::Range(range) if range.is_empty() => {}
            Span::Range(range) => {
                self.indexed = self.indexed.max(token);
                for edge in range.end.iter().chain([&range.start]) {
                    let added = self.steps.insert(edge.clone(), self.step_at(edge)).is_none();
                    self.bytes += usize::from(added) * size;
                }
                self.steps.range_mut(&range).for_each(|(_, seen)| *seen = token.max(*seen));
            }
        }
    }

    /// Lifts the floor and forgets what lies under it. An exception that is already fenced stays fenced.
    pub fn lift(&mut self, mut floor: Floor) {
        floor.except.retain(|fence| fence.token < floor.below && self.allows(fence));
        self.rest_on(floor);
    }

    /// Takes a floor as [`Fences::floor`] once gave it.
    pub fn rest_on(&mut self, mut floor: Floor) {
        if floor.below < self.floor.below {
            return;
        }
        floor.except.sort_by(|a, b| (a.token, a.span.start()).cmp(&(b.token, b.span.start())));
        let mut recent = std::mem::take(&mut self.recent);
        recent.forget_below(floor.below);
        let kept: Vec<Fence> = self.raised().filter(|fence| fence.token >= floor.below).collect();
        let young = recent.iter().map(|(key, _)| FENCE_BYTES + key.len());
        let bytes = floor.except.iter().map(|fence| packed_size(&fence.span)).chain(young).sum();
        *self = Fences { floor, bytes, recent, ..Fences::default() };
        kept.into_iter().for_each(|fence| self.raise(fence));
    }

    fn step_at(&self, key: &Key) -> Token {
        self.steps.range(..=key).next_back().map_or(Token::default(), |(_, &token)| token)
    }

    fn excepts(&self, fence: &Fence) -> bool {
        let all = &self.floor.except;
        let end =
            all.partition_point(|own| (own.token, own.span.start()) <= (fence.token, fence.span.start()));
        let mut same_token = all[..end].iter().rev().take_while(|own| own.token == fence.token);
        same_token.any(|own| own.span.covers(&fence.span))
    }
}

fn packed_size(span: &Span) -> usize {
    FENCE_BYTES
        + match span {
            Span::Key(key) => key.len(),
            Span::Range(range) => range.start.len() + range.end.as_ref().map_or(0, |end| end.len()),
        }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEYS: u8 = 12;

    fn random_fence(rng: &mut fastrand::Rng, around: u64) -> Fence {
        let (start, end) = (Key::from(&[rng.u8(..KEYS)][..]), Key::from(&[rng.u8(..KEYS)][..]));
        let span = match rng.u8(..4) {
            0 => Span::Range(KeyRange { start, end: rng.bool().then_some(end) }),
            _ => Span::Key(start),
        };
        Fence { span, token: Token(around + rng.u64(..30)) }
    }

    #[test]
    fn the_highest_fences_refuse_what_all_would_and_never_each_other() {
        for seed in 0..1000 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            let all = Vec::from_iter((0..rng.u8(..8)).map(|_| random_fence(rng, 1)));
            let highest = Fence::highest(all.clone());
            let [mut by_all, mut by_highest] = [&all, &highest].map(|raised| {
                let mut fences = Fences::default();
                raised.iter().for_each(|fence| fences.raise(fence.clone()));
                fences
            });
            for fence in &highest {
                assert!(by_highest.allows(fence), "seed {seed}");
                // Or a floor's exception for the lease would not cover it.
                assert!(all.iter().any(|own| own.token == fence.token && own.span.covers(&fence.span)));
            }
            for later in (0..50).map(|_| random_fence(rng, 1)) {
                assert_eq!(by_all.allows(&later), by_highest.allows(&later), "seed {seed}");
            }
        }
    }

    /// The model forgets nothing: it keeps every accepted fence and every floor.
    #[test]
    fn forgetting_under_a_floor_never_changes_a_verdict() {
        let (mut accepted, mut refused) = (0, 0);
        for seed in 0..300 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            let (mut fences, mut seen, mut floor) =
                (Fences::default(), Vec::<Fence>::new(), Floor::default());
            for step in 1..200 {
                let allowed = |fence: &Fence| {
                    let excepted = |own: &Fence| own.token == fence.token && own.span.covers(&fence.span);
                    !seen.iter().any(|own| own.token > fence.token && own.span.overlaps(&fence.span))
                        && (fence.token >= floor.below || floor.except.iter().any(excepted))
                };
                let fence = random_fence(rng, step);
                if fence.span.to_range().is_empty() {
                    continue;
                }
                assert_eq!(fences.allows(&fence), allowed(&fence), "seed {seed}: {fence:?} on {fences:?}");
                if step % 20 == 0 {
                    // Exceptions are exclusive leases, so they do not overlap.
                    fences.lift(Floor { below: Token(step + 15), except: vec![fence.clone()] });
                    floor = Floor {
                        below: Token(step + 15),
                        except: Vec::from_iter(allowed(&fence).then_some(fence)),
                    };
                } else if allowed(&fence) {
                    accepted += 1;
                    seen.push(fence.clone());
                    fences.raise(fence);
                } else {
                    refused += 1;
                }
            }
            fences.lift(Floor { below: Token(1000), except: Vec::new() });
            assert_eq!((fences.bytes(), fences.raised().count()), (0, 0));
        }
        assert!(accepted > 5000 && refused > 5000);
    }
}
