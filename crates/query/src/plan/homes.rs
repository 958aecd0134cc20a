//! Which node stores which keys of a table, so that a shuffle can leave its rows there (journal/joins-in-place.md).
//!
//! Both sides of a join are dealt by the same map. So a map that is wrong costs bytes, and never a row.

use serde::{Deserialize, Serialize};

/// Keys go by their [ordinals](crate::hash::Keys::ordinals).
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Homes {
    /// Where each stretch but the first begins, in rising order.
    starts: Vec<i64>,
    /// For each stretch, the first worker of its node. The node's others follow at steps of `nodes`.
    firsts: Vec<usize>,
    nodes: usize,
}

/// A part of a scan.
pub struct Stored {
    pub start: i64,
    pub first_worker: usize,
    pub bytes: u64,
}

/// The busiest node may get this many times the mean. Past that, the join takes longer than moving the rows would.
const MOST_UNEVEN: f64 = 2.5;

impl Homes {
    pub const SINCE: lg_types::release::Version = 6;

    /// Of parts in key order, unless most of their rows would still move, or few nodes would do the work.
    pub fn new(parts: &[Stored], nodes: usize) -> Option<Homes> {
        let (mut homes, mut loads, mut at_home) =
            (Homes { starts: Vec::new(), firsts: Vec::new(), nodes }, vec![0; nodes], 0);
        // Parts with one start, as of a key whose first column has few values, go together.
        for alike in parts.chunk_by(|a, b| a.start >= b.start) {
            let last = &alike[alike.len() - 1];
            loads[last.first_worker] += alike.iter().map(|part| part.bytes).sum::<u64>();
            at_home += last.bytes;
            if homes.firsts.last() != Some(&last.first_worker) {
                homes.starts.extend(homes.firsts.first().map(|_| last.start));
                homes.firsts.push(last.first_worker);
            }
        }
        let (total, busiest) = (loads.iter().sum::<u64>() as f64, *loads.iter().max()? as f64);
        let is_even = busiest <= lg_types::shrunk(MOST_UNEVEN, f64::MAX) * total / nodes as f64;
        (is_even && at_home as f64 > total / 2.0 && homes.starts.is_sorted()).then_some(homes)
    }

    pub fn stretches(&self) -> usize {
        self.firsts.len()
    }

    /// One of all `workers`. `choose` is told how many the key's node has.
    pub fn worker(&self, ordinal: i64, workers: usize, choose: impl FnOnce(usize) -> usize) -> usize {
        let first = self.firsts[self.starts.partition_point(|&start| start <= ordinal)];
        first + self.nodes * choose((workers - first).div_ceil(self.nodes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn homes(parts: &[(i64, usize)]) -> Option<Homes> {
        Homes::new(
            &Vec::from_iter(parts.iter().map(|&(start, first_worker)| Stored {
                start,
                first_worker,
                bytes: 1,
            })),
            3,
        )
    }

    #[test]
    fn a_key_goes_to_the_workers_of_its_node_unless_that_would_not_pay() {
        let even = homes(&[(5, 2), (10, 0), (20, 0), (30, 1)]).unwrap();
        let last_worker = |key| even.worker(key, 7, |count| count - 1);
        assert_eq!([i64::MIN, 9, 10, 29, 30, i64::MAX].map(last_worker), [5, 5, 6, 6, 4, 4]);
        assert_eq!(homes(&[(0, 1), (10, 1)]), None);
        assert_eq!(homes(&[(0, 0), (0, 1), (0, 2), (1, 0), (1, 2), (1, 1)]), None);
        assert_eq!(homes(&[]), None);
    }
}
