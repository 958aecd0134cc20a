//! Sends join filters ahead of the scan.
//!
//! When a join will match few of its left rows, the scans that produce them wait for a summary of the
//! right keys, and drop the other rows before they are shuffled, joined or grouped.

use lg_value::Expr;

use super::{Estimator, Width};
use crate::plan::{JoinKind, Op, Plan, expr};

/// Every node receives the whole summary, at about three bytes a key.
const MAX_KEYS: f64 = 8e6;
/// The greatest expected share of passing rows that repays testing them all.
const MAX_PASSING: f64 = 0.4;
/// A sample cannot tell a share this small from none, so the keys may be few however large the table. If they prove
/// too many, the join sends a summary that passes everything.
const UNSEEN_SHARE: f64 = 1e-3;

pub fn add_sieves(plan: &mut Plan, estimator: &Estimator, width: Width) {
    let mut count = 0;
    plan.each_node(&mut |node| {
        let Op::Join(join) = &mut node.op else { return };
        let rows = [node.inputs[0].rows, node.inputs[1].rows];
        let pairs: Vec<_> = join.keys.iter().map(|pair| pair.each_ref()).collect();
        let share = rows[1] / estimator.combinations(rows, &pairs);
        let selective = share < if rows[1] < MAX_KEYS { MAX_PASSING } else { UNSEEN_SHARE };
        if selective && !join.kind.keeps()[0] && (node.spread || width.workers == 0) {
            let keys = join.keys.iter().map(|[left, _]| left.clone()).collect();
            if place(&mut node.inputs[0], count, keys) {
                join.sieve = Some(count);
                count += 1;
            }
        }
    });
}

/// Finds the scans whose rows can only reach `plan`'s output with these `keys`. Returns whether it did.
fn place(plan: &mut Plan, sieve: usize, mut keys: Vec<Expr>) -> bool {
    let read = expr::ids(&keys);
    if keys.iter().any(expr::is_volatile) || !read.is_subset(&plan.ids()) {
        return false;
    }
    match &mut plan.op {
        Op::Scan(scan) => {
            scan.sieves.push((sieve, keys));
            return true;
        }
        Op::Join(join) => {
            let matched = matches!(join.kind, JoinKind::Inner | JoinKind::Semi | JoinKind::RightSemi);
            let mut placed = false;
            for side in
                (0..2).filter(|&side| matched || join.kind.shows()[side] && !join.kind.keeps()[1 - side])
            {
                // Matched rows have the same key on both sides, so either side can be sieved.
                let across = |key: &Expr| {
                    let pair = join.keys.iter().find(|pair| matched && pair[1 - side] == *key);
                    pair.map_or(key, |pair| &pair[side]).clone()
                };
                placed |= place(&mut plan.inputs[side], sieve, keys.iter().map(across).collect());
            }
            return placed;
        }
        Op::Compute(columns) if keys.iter().all(|key| expr::can_inline(key, columns)) => {
            keys.iter_mut().for_each(|key| expr::inline(key, columns))
        }
        Op::Aggregate(aggregate)
            if !aggregate.keys.is_empty()
                && !aggregate.calls.iter().any(|(column, _)| read.contains(&column.id))
                && keys.iter().all(|key| expr::can_inline(key, &aggregate.keys)) =>
        {
            keys.iter_mut().for_each(|key| expr::inline(key, &aggregate.keys))
        }
        Op::Filter(_) | Op::Exchange(_) => {}
        _ => return false,
    }
    place(&mut plan.inputs[0], sieve, keys)
}
