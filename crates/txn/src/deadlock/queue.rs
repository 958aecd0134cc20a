//! The suspects that wait for a search. However often owners name one, it is in one search and waits for one more.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use lg_types::{HashMap, TxnId};

/// A node's searches at one pace. Others can go on while one waits for a slow owner.
const MOST_SEARCHES: usize = 4;
/// Every tablet that a search asks may be sent the list of its suspects.
const SUSPECTS_A_SEARCH: usize = 256;

#[derive(Default)]
pub(crate) struct Queue {
    line: VecDeque<TxnId>,
    /// Those in line or in a search, and whether each was named since its last search began.
    is_due: HashMap<TxnId, bool>,
    searchers: usize,
}

impl Queue {
    /// Returns whether the caller must start another searcher, which calls [`Queue::next`] until that gives `None`.
    pub fn add(&mut self, suspects: Vec<TxnId>) -> bool {
        for txn in suspects {
            let entry = self.is_due.entry(txn);
            if matches!(entry, Entry::Vacant(_)) {
                self.line.push_back(txn);
            }
            entry.insert_entry(true);
        }
        let needs_searcher = !self.line.is_empty() && self.searchers < MOST_SEARCHES;
        self.searchers += usize::from(needs_searcher);
        needs_searcher
    }

    /// The suspects for the search after that of `done`.
    pub fn next(&mut self, done: &[TxnId]) -> Option<Vec<TxnId>> {
        for &txn in done {
            // The wait that closed a cycle may have begun after the search had passed its tablet.
            if self.is_due[&txn] {
                self.line.push_back(txn);
            } else {
                self.is_due.remove(&txn);
            }
        }
        if self.line.is_empty() {
            self.searchers -= 1;
            return None;
        }
        let next = Vec::from_iter(self.line.drain(..self.line.len().min(SUSPECTS_A_SEARCH)));
        self.is_due.extend(next.iter().map(|&txn| (txn, false)));
        Some(next)
    }
}

#[cfg(test)]
mod tests {
    use lg_types::Timestamp;

    use super::*;

    fn txn(number: u64) -> Vec<TxnId> {
        vec![TxnId(Timestamp(number))]
    }

    #[test]
    fn notices_during_a_search_lead_to_exactly_one_more() {
        let mut queue = Queue::default();
        assert!(queue.add(txn(1)));
        assert_eq!(queue.next(&[]), Some(txn(1)));
        assert!((0..100).all(|_| !queue.add(txn(1))));
        assert_eq!(queue.next(&txn(1)), Some(txn(1)));
        assert_eq!(queue.next(&txn(1)), None);
        assert!(queue.is_due.is_empty() && queue.add(txn(1)));
    }

    #[test]
    fn past_the_bound_suspects_share_searches_in_their_order() {
        let mut queue = Queue::default();
        assert_eq!((0..1000).filter(|&number| queue.add(txn(number))).count(), MOST_SEARCHES);
        let (mut searched, mut last) = (Vec::new(), Vec::new());
        while let Some(next) = queue.next(&last) {
            assert!(next.len() <= SUSPECTS_A_SEARCH);
            searched.extend_from_slice(&next);
            last = next;
        }
        assert_eq!(searched, Vec::from_iter((0..1000).flat_map(txn)));
    }
}
