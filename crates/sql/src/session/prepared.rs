//! A session's prepared statements, by name.

use std::cmp::Reverse;
use std::sync::Arc;

use lg_threads::prefetch::Lines;
use smallvec::SmallVec;

use crate::statement::Statement;

/// How much of the list is prefetched: two dozen statements.
const ACTIVE_BYTES: usize = 1024;

/// One sorted list with short names in it, since that can be prefetched and a hash table cannot.
#[derive(Default)]
pub struct Prepared(Vec<(Name, Arc<Statement>)>);

type Name = SmallVec<[u8; 24]>;

impl Prepared {
    /// The unnamed statement sorts last, where it is cheap to replace.
    fn position(&self, name: &str) -> Result<usize, usize> {
        self.0.binary_search_by_key(&Reverse(name.as_bytes()), |(own, _)| Reverse(own))
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, name: &str) -> Option<&Arc<Statement>> {
        Some(&self.0[self.position(name).ok()?].1)
    }

    pub fn insert(&mut self, name: &str, statement: Arc<Statement>) {
        match self.position(name) {
            Ok(position) => self.0[position].1 = statement,
            Err(position) => self.0.insert(position, (name.as_bytes().into(), statement)),
        }
    }

    pub fn remove(&mut self, name: &str) -> Option<Arc<Statement>> {
        Some(self.0.remove(self.position(name).ok()?).1)
    }

    pub fn remove_named(&mut self) {
        self.0.retain(|(name, _)| name.is_empty());
    }

    pub fn prefetch(&self) {
        Lines::of(&self.0[..]).first(ACTIVE_BYTES).prefetch();
    }
}
