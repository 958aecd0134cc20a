//! Decides how to break the cycles in a graph of waits.

use std::collections::{BTreeMap, BTreeSet};

use lg_tablet::protocol::{Untangle, WaitsFor};
use lg_types::{HashMap, TxnId};

/// Where each transaction has what the one before it wants, one must fail, and every search picks the same: the
/// youngest of the `willing`, or else of all. Any other cycle comes from the order of a line, and ends when someone is let past.
pub fn remedies(waits: &BTreeSet<WaitsFor>, willing: &BTreeSet<TxnId>) -> BTreeMap<TxnId, Vec<Untangle>> {
    let mut remedies = BTreeMap::<TxnId, Vec<Untangle>>::new();
    let victims = cuts(waits.iter().filter(|wait| wait.is_direct), willing);
    for &WaitsFor { waiter, wait, .. } in &victims {
        remedies.insert(waiter, vec![Untangle::Fail(waiter, wait)]);
    }
    let passers = cuts(waits.iter().filter(|wait| !remedies.contains_key(&wait.waiter)), willing);
    for WaitsFor { waiter, wait, .. } in passers {
        remedies.entry(waiter).or_default().push(Untangle::Pass(waiter, wait));
    }
    remedies
}

/// A wait on each cycle: one that is not direct if there is any, then a willing waiter's, then the youngest's. Cutting
/// a direct wait removes its waiter, and cutting another leaves it only its direct waits.
fn cuts<'a>(waits: impl Iterator<Item = &'a WaitsFor>, willing: &BTreeSet<TxnId>) -> Vec<WaitsFor> {
    // Waits leave this once they are known to lead to no cycle.
    let mut open = HashMap::<TxnId, Vec<WaitsFor>>::default();
    waits.for_each(|wait| open.entry(wait.waiter).or_default().push(*wait));
    let (mut cuts, mut on_path) = (Vec::new(), HashMap::default());
    for root in Vec::from_iter(open.keys().copied()) {
        let mut path = vec![root];
        while let Some(&txn) = path.last() {
            on_path.insert(txn, path.len() - 1);
            let Some(next) = open.get(&txn).and_then(|waits| waits.last()).map(|wait| wait.holder) else {
                on_path.remove(&txn);
                path.pop();
                path.last().and_then(|before| open.get_mut(before)?.pop());
                continue;
            };
            let Some(&start) = on_path.get(&next) else {
                path.push(next);
                continue;
            };
            let cycle = path[start..].iter().filter_map(|txn| open[txn].last());
            let rank = |wait: &&WaitsFor| (!wait.is_direct, willing.contains(&wait.waiter), wait.waiter);
            let cut = *cycle.max_by_key(rank).expect("it has a wait");
            let stays = |wait: &WaitsFor| !cut.is_direct && (wait.is_direct || wait.wait != cut.wait);
            open.entry(cut.waiter).or_default().retain(stays);
            for txn in path.split_off(on_path[&cut.waiter] + 1) {
                on_path.remove(&txn);
            }
            cuts.push(cut);
        }
    }
    cuts
}

#[cfg(test)]
mod tests {
    use lg_types::{Timestamp, Token};

    use super::*;

    /// Who fails and who passes, given waits as (waiter, holder, is direct).
    fn broken(waits: &[(u64, u64, bool)]) -> (Vec<u64>, Vec<u64>) {
        broken_with(waits, &[])
    }

    fn broken_with(waits: &[(u64, u64, bool)], willing: &[u64]) -> (Vec<u64>, Vec<u64>) {
        let txn = |number| TxnId(Timestamp(number));
        let wait = |&(waiter, holder, is_direct): &_| WaitsFor {
            waiter: txn(waiter),
            wait: Token(waiter),
            holder: txn(holder),
            is_direct,
        };
        let (mut failed, mut passed) = (Vec::new(), Vec::new());
        let willing = willing.iter().copied().map(txn).collect();
        for remedy in remedies(&waits.iter().map(wait).collect(), &willing).into_values().flatten() {
            match remedy {
                Untangle::Fail(txn, _) => failed.push(txn.0.0),
                Untangle::Pass(txn, _) => passed.push(txn.0.0),
            }
        }
        (failed, passed)
    }

    #[test]
    fn only_the_youngest_on_each_cycle_fails() {
        assert_eq!(broken(&[(1, 2, true), (1, 3, true), (2, 4, true), (3, 4, true)]), (vec![], vec![]));
        let two_rings = [(1, 3), (3, 2), (2, 1), (9, 1), (2, 8), (5, 6), (6, 5)];
        assert_eq!(broken(&two_rings.map(|(waiter, holder)| (waiter, holder, true))), (vec![3, 6], vec![]));
    }

    #[test]
    fn a_willing_waiter_fails_first_but_only_in_a_true_deadlock() {
        assert_eq!(broken_with(&[(1, 2, true), (2, 3, true), (3, 1, true)], &[1]), (vec![1], vec![]));
        assert_eq!(broken_with(&[(1, 2, true), (2, 3, true), (3, 2, true)], &[1]), (vec![3], vec![]));
        assert_eq!(broken_with(&[(1, 2, true), (2, 1, false)], &[1]), (vec![], vec![2]));
    }

    #[test]
    fn nobody_fails_for_the_order_of_a_line() {
        assert_eq!(broken(&[(1, 2, false), (2, 1, true), (4, 4, false)]), (vec![], vec![1, 4]));
        assert_eq!(broken(&[(1, 2, false), (2, 1, true), (2, 3, true), (3, 2, true)]), (vec![3], vec![1]));
    }
}
