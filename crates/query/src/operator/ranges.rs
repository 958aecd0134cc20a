//! Finds a join's pairs by its inequalities, where its keys alone would leave many to test.
//!
//! The right rows form a k-d tree, with a dimension for each key and inequality. One tree serves a point in a range,
//! a range around a point, overlaps and boxes. It only proposes pairs: the join still tests its whole condition.

mod alternatives;

use std::collections::VecDeque;
use std::ops::Range;

use arrow::array::{AsArray, UInt32Array};
use arrow::datatypes::Int64Type;
use lg_types::{HashMap, Result};
use lg_value::{Comparison, Expr, Kind, Type, Value};

use self::alternatives::Alternatives;
use crate::batch::{BATCH_ROWS, Batch};
use crate::eval::Evaluator;
use crate::hash::Keys;
use crate::plan::{Column, Ids, Join, JoinKind, expr};

const LEAF_ROWS: usize = 4;
const MAX_INEQUALITIES: usize = 6;
/// With keys, a tree pays if a row shares its key with this many on average.
const CROWD: usize = 32;
/// People expect a small result in the order of its tables.
const ORDERED_ROWS: usize = 256;

/// What a join's conditions say of a pair, as `right op left`.
#[derive(Default)]
pub struct Limits {
    ops: Vec<Comparison>,
    /// Positioned in the left and in the right rows.
    sides: [Vec<Expr>; 2],
    /// The position of the right column in whose order a row wants its partners.
    rank: Option<usize>,
    /// Only one of them need hold.
    are_alternatives: bool,
}

impl Limits {
    /// `None` if the keys alone do as well.
    pub fn of(join: &Join, inputs: [&Vec<Column>; 2]) -> Result<Option<Limits>> {
        let ids: [Ids; 2] = inputs.map(|columns| columns.iter().map(|column| column.id).collect());
        let is_of = |side: usize, expr: &Expr| !expr::reads(expr, &ids[1 - side]);
        let truth = Expr::constant(true, Type::Bool);
        let on: Vec<_> = join.on.iter().map(as_comparison).collect();
        let mut found: Vec<_> =
            join.keys.iter().map(|[left, right]| (Comparison::Eq, [left, right])).collect();
        for condition in &on {
            match (&condition.kind, &condition.args[..]) {
                _ if expr::is_volatile(condition) => return Ok(None),
                // An outer join keeps the rows that fail this, so it could not be tested earlier.
                _ if is_of(0, condition) && join.keys.is_empty() => {
                    found.push((Comparison::Eq, [condition, &truth]))
                }
                (Kind::Compare(Comparison::Ne), _) => {}
                (Kind::Compare(op), [a, b]) if is_of(0, a) && is_of(1, b) => found.push((op.flip(), [a, b])),
                (Kind::Compare(op), [a, b]) if is_of(1, a) && is_of(0, b) => found.push((*op, [b, a])),
                _ => {}
            }
        }
        let is_choice =
            |test: &&Expr| matches!(test.kind, Kind::Or | Kind::Quantified { .. } | Kind::Call(_));
        let mut choices = join.on.iter().filter(is_choice).filter(|test| alternatives::equates(test, &ids));
        // One inequality rules out only about half of the pairs.
        let has_no_better_way =
            join.keys.is_empty() && found.len() < 2 && !matches!(join.kind, JoinKind::Best { .. });
        let choice = choices.find_map(|test| alternatives::of(test, &ids)).filter(|_| has_no_better_way);
        if let Some(pairs) = &choice {
            found = pairs.iter().map(|pair| (Comparison::Eq, pair.each_ref())).collect();
        }
        let rank = match &join.kind {
            JoinKind::Best { rank, .. } => expr::position(rank.id, inputs[1]).ok(),
            _ => None,
        };
        // Where a few partners will do, a walk of the tree also stops sooner than one of the chains.
        if found.len() == join.keys.len() && (join.kind.shows()[1] && rank.is_none() || join.on.is_empty()) {
            return Ok(None);
        }
        found.extend(found.is_empty().then_some((Comparison::Eq, [&truth; 2])));
        let mut limits = Limits { rank, are_alternatives: choice.is_some(), ..Limits::default() };
        if choice.is_none() {
            found.truncate(join.keys.len() + MAX_INEQUALITIES);
        }
        for (op, pair) in found {
            limits.ops.push(op);
            for side in 0..2 {
                limits.sides[side].push(expr::positioned(pair[side], inputs[side])?);
            }
        }
        Ok(Some(limits))
    }

    /// A column for each dimension. `None` if one cannot be computed, for a row that the condition may never reach.
    pub fn values(&self, side: usize, batch: &Batch, eval: &Evaluator) -> Option<Vec<Vec<Value>>> {
        let column = |expr: &Expr| {
            let mut values = lg_columns::to_values(&expr.ty, &eval.loose(expr, batch).ok()?).ok()?;
            if expr.ty.holds(&Type::Jsonb) {
                values.iter_mut().for_each(|value| *value = value.comparable(&expr.ty).into_owned());
            }
            Some(values)
        };
        self.sides[side].iter().map(column).collect()
    }

    /// What a tree of this many rows takes, besides their text.
    pub fn tree_bytes(&self, rows: usize) -> usize {
        rows * (4 + self.ops.len() * (size_of::<Value>() + 8))
    }
}

/// `IS NOT DISTINCT FROM` is the equality of two rows of one field, which are never NULL themselves. A comparison of
/// longer rows is put together again.
fn as_comparison(condition: &Expr) -> Expr {
    let (op, fields) = match (&condition.kind, &condition.args[..]) {
        (Kind::Not, [Expr { kind: Kind::Distinct, args, .. }]) => (Comparison::Eq, vec![&args[..]]),
        (Kind::Or, _) if let Some(compared) = compared_fields(condition) => compared,
        _ => return condition.clone(),
    };
    let [left, right] = [0, 1].map(|side| {
        let ty = Type::Record(fields.iter().map(|pair| pair[side].ty.clone()).collect());
        Expr::new(Kind::List, ty, fields.iter().map(|pair| pair[side].clone()).collect())
    });
    expr::compare(op, left, right)
}

/// For `a < x OR a = x AND b <= y`: `<=`, and the pairs of fields of `(a, b) <= (x, y)`.
fn compared_fields(condition: &Expr) -> Option<(Comparison, Vec<&[Expr]>)> {
    use Comparison::*;
    match (&condition.kind, &condition.args[..]) {
        (&Kind::Compare(op), pair) => Some((op, vec![pair])),
        (Kind::Or, [first, Expr { kind: Kind::And, args, .. }]) if let [tie, rest] = &args[..] => {
            let (op, rest) = compared_fields(rest)?;
            let agrees =
                matches!((&first.kind, op), (Kind::Compare(Lt), Lt | Le) | (Kind::Compare(Gt), Gt | Ge));
            (agrees && tie.kind == Kind::Compare(Eq) && tie.args == first.args)
                .then(|| (op, [vec![&first.args[..]], rest].concat()))
        }
        _ => None,
    }
}

/// Whether these keys alone would leave many pairs to test.
pub fn are_crowded(keys: &Keys) -> bool {
    // A sample of a large table shows the same crowds.
    let stride = (keys.0.rows >> 16).max(1);
    let (mut counts, mut pairs) = (HashMap::<u64, usize>::default(), 0);
    for hash in keys.hashes().into_iter().step_by(stride) {
        let count = counts.entry(hash).or_default();
        (pairs, *count) = (pairs + 2 * *count, *count + 1);
    }
    keys.0.columns.is_empty() || pairs * stride * stride >= CROWD * keys.0.rows
}

#[derive(Default)]
pub struct Tree {
    ops: Vec<Comparison>,
    columns: Vec<Vec<Value>>,
    /// Node 1 has them all. Nodes 2n and 2n + 1 have the halves of node n's. A row with a NULL matches nothing.
    rows: Vec<u32>,
    /// For each node and dimension, the rows with the least and the greatest value.
    extremes: Vec<[u32; 2]>,
    /// The rows of each key are in the order of their ranks, so a walk meets the best first.
    pub is_ranked: bool,
    /// In place of all the above.
    alternatives: Option<Alternatives>,
}

impl Tree {
    pub fn new(limits: &Limits, right: &Batch, columns: Vec<Vec<Value>>) -> Result<Tree> {
        if limits.are_alternatives {
            return Ok(Tree { alternatives: Some(Alternatives::new(&columns)?), ..Tree::default() });
        }
        let is_whole = |&row: &u32| columns.iter().all(|column| !column[row as usize].is_null());
        let mut rows: Vec<u32> = (0..columns[0].len() as u32).filter(is_whole).collect();
        if let Some(rank) = limits.rank {
            let ranks = right.columns[rank].as_primitive::<Int64Type>().values();
            let keys = || columns.iter().zip(&limits.ops).filter(|(_, op)| **op == Comparison::Eq);
            rows.sort_unstable_by(|&a, &b| {
                let mut orders = keys().map(|(key, _)| key[a as usize].compare(&key[b as usize]));
                orders.find(|order| order.is_ne()).unwrap_or(ranks[a as usize].cmp(&ranks[b as usize]))
            });
        }
        let nodes = 2 * rows.len().div_ceil(LEAF_ROWS).next_power_of_two();
        let mut tree = Tree {
            ops: limits.ops.clone(),
            is_ranked: limits.rank.is_some(),
            extremes: vec![[0; 2]; nodes * columns.len()],
            columns,
            rows,
            alternatives: None,
        };
        if !tree.rows.is_empty() {
            tree.divide(1, 0..tree.rows.len())?;
        }
        Ok(tree)
    }

    fn divide(&mut self, node: usize, places: Range<usize>) -> Result<()> {
        lg_memory::check()?;
        let (rows, count) = (&mut self.rows[places.clone()], self.ops.len());
        let mut varying = smallvec::SmallVec::<[usize; 8]>::new();
        for (dimension, column) in self.columns.iter().enumerate() {
            let order = |a: &&u32, b: &&u32| column[**a as usize].compare(&column[**b as usize]);
            let ends = [rows.iter().min_by(order), rows.iter().max_by(order)].map(|row| row.unwrap_or(&0));
            self.extremes[node * count + dimension] = ends.map(|row| *row);
            varying.extend(order(&ends[0], &ends[1]).is_ne().then_some(dimension));
        }
        if rows.len() <= LEAF_ROWS {
            return Ok(());
        }
        // A key rules out more than an inequality does, so keys are split first, and the others take turns.
        let key = varying.iter().find(|&&dimension| self.ops[dimension] == Comparison::Eq);
        if let Some(&dimension) = key.or(varying.get(node.ilog2() as usize % varying.len().max(1)))
            && !self.is_ranked
        {
            let column = &self.columns[dimension];
            rows.select_nth_unstable_by(rows.len() / 2, |&a, &b| {
                column[a as usize].compare(&column[b as usize])
            });
        }
        halves(node, places).into_iter().try_for_each(|(node, places)| self.divide(node, places))
    }

    /// Adds up to `most` partners of the left row `row`, from the place `from` on. Returns where to go on, if anywhere.
    fn search(
        &self,
        left: &[Vec<Value>],
        row: usize,
        from: usize,
        most: usize,
        found: &mut Vec<u32>,
    ) -> Option<usize> {
        if let Some(alternatives) = &self.alternatives {
            return alternatives.search(left, row, from, most, found);
        } else if left.iter().any(|column| column[row].is_null()) {
            return None;
        }
        let before = found.len();
        let rest =
            Search { tree: self, left, row, from, full: before + most, found }.visit(1, 0..self.rows.len());
        if self.rows.len() <= ORDERED_ROWS {
            found[before..].sort_unstable();
        }
        rest
    }
}

/// A walk through the partners of one left batch.
pub struct Walk<'t> {
    tree: &'t Tree,
    left: Vec<Vec<Value>>,
    /// The rows that may have more, and where to go on with each. Those that have had their turn wait in `later`.
    waiting: VecDeque<(u32, usize)>,
    later: VecDeque<(u32, usize)>,
    /// The pairs that a row gets in a turn.
    quota: usize,
}

impl<'t> Walk<'t> {
    /// With `few_will_do`, the rows take turns, which start with one pair and grow. A row that is passed to
    /// [`Walk::skip`] has then cost a few times the pairs that it took to find its partners.
    pub fn new(tree: &'t Tree, left: Vec<Vec<Value>>, few_will_do: bool) -> Walk<'t> {
        let waiting = (0..left[0].len() as u32).map(|row| (row, 0)).collect();
        Walk { tree, left, waiting, later: VecDeque::new(), quota: if few_will_do { 1 } else { BATCH_ROWS } }
    }

    /// Up to `limit` more pairs of a left and a right row, or `None` at the end.
    pub fn next(&mut self, limit: usize) -> Option<[UInt32Array; 2]> {
        if self.waiting.is_empty() {
            (self.waiting, self.quota) = (std::mem::take(&mut self.later), BATCH_ROWS.min(4 * self.quota));
        }
        self.waiting.front()?;
        let (mut left, mut right) = (Vec::new(), Vec::new());
        while let Some((row, from)) = self.waiting.pop_front_if(|_| right.len() < limit) {
            let most = self.quota.min(limit - right.len());
            match self.tree.search(&self.left, row as usize, from, most, &mut right) {
                Some(rest) if right.len() == limit => self.waiting.push_front((row, rest)),
                Some(rest) => self.later.push_back((row, rest)),
                None => {}
            }
            left.resize(right.len(), row);
        }
        Some([left, right].map(UInt32Array::from))
    }

    /// Gives up the rows that are done.
    pub fn skip(&mut self, is_done: impl Fn(usize) -> bool) {
        self.waiting.pop_front_if(|(row, _)| is_done(*row as usize));
        if self.waiting.is_empty() {
            self.later.retain(|(row, _)| !is_done(*row as usize));
        }
    }
}

fn halves(node: usize, places: Range<usize>) -> [(usize, Range<usize>); 2] {
    let middle = places.start + places.len() / 2;
    [(2 * node, places.start..middle), (2 * node + 1, middle..places.end)]
}

struct Search<'a> {
    tree: &'a Tree,
    left: &'a [Vec<Value>],
    row: usize,
    from: usize,
    full: usize,
    found: &'a mut Vec<u32>,
}

impl Search<'_> {
    fn visit(&mut self, node: usize, places: Range<usize>) -> Option<usize> {
        if places.end <= self.from {
            return None;
        }
        let (Tree { ops, columns, rows, extremes, .. }, left, row) = (self.tree, self.left, self.row);
        let order =
            |dimension: usize, right: u32| columns[dimension][right as usize].compare(&left[dimension][row]);
        let mut do_all_pass = true;
        for (dimension, op) in ops.iter().enumerate() {
            let [least, most] = extremes[node * ops.len() + dimension].map(|right| order(dimension, right));
            match [least, most].map(|order| op.holds(order)) {
                [true, true] => {}
                [false, false] if *op != Comparison::Eq || least == most => return None,
                _ => do_all_pass = false,
            }
        }
        if !do_all_pass && places.len() > LEAF_ROWS {
            return halves(node, places).into_iter().find_map(|(node, places)| self.visit(node, places));
        }
        let passes = |right| do_all_pass || ops.iter().enumerate().all(|(at, op)| op.holds(order(at, right)));
        (places.start.max(self.from)..places.end).find(|&place| {
            let is_full = self.found.len() == self.full;
            self.found.extend(Some(rows[place]).filter(|&right| !is_full && passes(right)));
            is_full
        })
    }
}
