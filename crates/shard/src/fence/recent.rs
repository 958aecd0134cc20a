//! The keys that were lately fenced in one tablet, in order of arrival.
//!
//! A check looks back to where its lease began. That is further the slower the cluster is, so it reads only a
//! short hash of each key, many to a cache line.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use lg_threads::prefetch::Lines;
use lg_types::{Key, Span, Token};

const GROUP: usize = if cfg!(test) { 3 } else { 28 };
/// Putting a key into a tree that is not cached costs about as much as looking back over this many groups.
const INDEX_COST: usize = if cfg!(test) { 1 } else { 32 };

#[derive(Debug, Default)]
pub struct Recent {
    keys: Vec<(Key, Token)>,
    groups: Vec<Group>,
    /// What checks have cost so far, in groups.
    looked_at: usize,
}

#[derive(Debug)]
#[repr(align(64))]
struct Group {
    hashes: [u16; GROUP],
    /// In this group and all before it.
    highest: Token,
}

impl Recent {
    pub fn iter(&self) -> impl Iterator<Item = (&Key, &Token)> {
        self.keys.iter().map(|(key, token)| (key, token))
    }

    pub fn highest(&self) -> Token {
        self.groups.last().map_or(Token::default(), |last| last.highest)
    }

    pub fn prefetch(&self) {
        Lines::of(&self.groups[self.groups.len().saturating_sub(3)..]).prefetch();
        Lines::after(&self.keys, 2).prefetch();
    }

    pub fn push(&mut self, key: Key, token: Token) {
        let (group, nth) = (self.keys.len() / GROUP, self.keys.len() % GROUP);
        if nth == 0 {
            let highest = self.groups.last().map_or(token, |last| last.highest);
            self.groups.push(Group { hashes: [0; GROUP], highest });
        }
        let group = &mut self.groups[group];
        (group.hashes[nth], group.highest) = (hash(&key), group.highest.max(token));
        self.keys.push((key, token));
    }

    /// Whether a key of `span` has a higher token.
    pub fn outranks(&mut self, span: &Span, token: Token) -> bool {
        let wanted = if let Span::Key(key) = span { Some(hash(key)) } else { None };
        let groups = self.groups.iter().zip(self.keys.chunks(GROUP)).rev();
        groups.take_while(|(group, _)| group.highest > token).any(|(group, keys)| {
            self.looked_at += if wanted.is_some() { 1 } else { GROUP };
            let may_match = |hash: &u16| wanted.is_none_or(|wanted| wanted == *hash);
            let mut suspects = group.hashes.iter().zip(keys).filter(|(hash, _)| may_match(hash));
            wanted.is_none_or(|wanted| group.hashes.contains(&wanted))
                && suspects.any(|(_, (key, theirs))| *theirs > token && span.contains(key))
        })
    }

    pub fn is_worth_indexing(&self) -> bool {
        self.looked_at > INDEX_COST * (self.keys.len() + INDEX_COST)
    }

    pub fn drain(&mut self) -> impl Iterator<Item = (Key, Token)> {
        self.groups.clear();
        self.looked_at = 0;
        self.keys.drain(..)
    }

    pub fn forget_below(&mut self, floor: Token) {
        // The lists would only grow to the same size again, in fresh pages.
        let room = 2 * self.keys.len();
        let kept: Vec<_> = self.drain().filter(|(_, token)| *token >= floor).collect();
        self.keys.shrink_to(room);
        self.groups.shrink_to(room / GROUP);
        kept.into_iter().for_each(|(key, token)| self.push(key, token));
    }
}

fn hash(key: &Key) -> u16 {
    FixedState::default().hash_one(key) as u16
}
