//! How many rows each operator will produce.
//!
//! A scan's filter is run on a sample of its table, so correlated and unusual conditions are judged as
//! well as any. Above the scans, the usual assumptions apply: keys are uniform and independent.

use std::sync::Arc;

use lg_catalog::Table;
use lg_types::{HashMap, HashSet, Result};
use lg_value::{Comparison, Expr, Kind};

use super::bounds;
use crate::batch::Batch;
use crate::eval::Evaluator;
use crate::hash::Keys;
use crate::plan::{Column, Homes, Id, Ids, JoinKind, Op, Plan, Scan, expr};
use crate::sample::{SAMPLED_PARTS, Sample};

/// One worker of 64 should have 1.6% of the rows, so a key with this share triples its work.
const HOT_SHARE: f64 = 0.03;
/// A stretch of keys spans a few of a scan's batches, so that most of those travel uncut.
const MAX_GRAIN: u32 = 14;
/// Fewer stretches would not spread evenly over 64 workers.
const LEAST_STRETCHES: f64 = 512.0;
/// Fewer rows of a sample say too little.
const MIN_SAMPLED: usize = 20;

/// What is known about the key ranges that a scan reads.
pub struct ScanFacts {
    pub table: Arc<Table>,
    pub rows: f64,
    /// Those of the files that its filter does not exclude.
    pub read: f64,
    /// Rows from all over those ranges, with the scan's columns.
    pub sample: Option<Sample>,
    pub homes: Option<Arc<Homes>>,
}

/// A stored column before any filter.
#[derive(Clone)]
struct Domain {
    slot: usize,
    rows: f64,
    distinct: f64,
    /// It is the whole primary key.
    unique: bool,
    /// It begins the primary key, so a scan delivers it in order.
    leads: bool,
    bytes: Option<f64>,
    hot: Vec<u64>,
    /// How many low bits a shuffle can ignore.
    grain: u32,
    /// The least and greatest in the sample, if it is an integer.
    span: Option<[i64; 2]>,
    /// If it is also `unique`: the sample's values, each with whether its row passes the scan's filter.
    sampled: Arc<[(i64, bool)]>,
}

pub struct Estimator {
    /// By the scans' slots.
    scans: Vec<ScanFacts>,
    eval: Evaluator,
    domains: HashMap<Id, Domain>,
    /// The rows and sources of each [`Op::Reuse`], by its number.
    reused: HashMap<usize, (f64, Vec<Expr>)>,
}

impl Estimator {
    pub fn new(scans: Vec<ScanFacts>, eval: Evaluator) -> Estimator {
        Estimator { scans, eval, domains: HashMap::default(), reused: HashMap::default() }
    }

    /// Sets the estimate of a node whose inputs have theirs.
    pub fn estimate(&mut self, plan: &mut Plan) {
        let input = plan.inputs.first().map_or(1.0, |input| input.rows);
        let rows = match &plan.op {
            Op::Scan(scan) => self.scan(scan),
            Op::Held(held) => held.batches.as_ref().map_or(0.0, |rows| rows.count() as f64),
            Op::Reuse(reuse) => {
                let known = self.reused.entry(reuse.number).or_insert_with(|| (input, reuse.sources.clone()));
                let (rows, sources) = known.clone();
                for (column, position) in &reuse.columns {
                    let domain = sources.get(*position).and_then(|source| self.domain(source)).cloned();
                    self.domains.extend(domain.map(|domain| (column.id, Domain { leads: false, ..domain })));
                }
                rows
            }
            Op::Values { rows, .. } => rows.len() as f64,
            Op::Series { count, .. } => *count as f64,
            // A test of groups' totals usually looks for the few that stand out.
            Op::Filter(conditions) if matches!(plan.inputs[0].op, Op::Aggregate(_)) => {
                input * guess(conditions).min(0.1)
            }
            Op::Filter(conditions) => input * guess(conditions),
            Op::Expand { .. } | Op::Recursive(_) => input * 10.0,
            Op::Union { .. } => plan.inputs.iter().map(|input| input.rows).sum(),
            Op::Limit { .. } => super::rows_read(&plan.op).map_or(input, |rows| input.min(rows as f64)),
            Op::Aggregate(aggregate) => {
                for (column, key) in &aggregate.keys {
                    let domain = self.domain(key).cloned();
                    self.domains
                        .extend(domain.map(|domain| (column.id, Domain { hot: Vec::new(), ..domain })));
                }
                aggregate.keys.iter().map(|(_, key)| self.distinct(key, input)).product::<f64>().min(input)
            }
            Op::Join(join) => {
                let (left, right) = (&plan.inputs[0], &plan.inputs[1]);
                let pairs = self.pairs([left.rows, right.rows], [&left.ids(), &right.ids()], &join.on);
                match join.kind {
                    JoinKind::Inner => pairs,
                    JoinKind::Left => pairs.max(input),
                    JoinKind::Right => pairs.max(right.rows),
                    JoinKind::Full => pairs.max(input + right.rows),
                    JoinKind::Semi => pairs.min(input),
                    _ => input,
                }
            }
            _ => input,
        };
        plan.rows = rows.clamp(1.0, 1e18);
    }

    /// The size of an inner join.
    pub fn pairs<'e>(&self, rows: [f64; 2], ids: [&Ids; 2], on: impl IntoIterator<Item = &'e Expr>) -> f64 {
        let (mut keys, mut pairs) = (Vec::new(), rows[0] * rows[1]);
        for condition in on {
            match expr::equated(condition, ids[0], ids[1]) {
                Some(key) => keys.push(key),
                None => pairs *= guess(std::slice::from_ref(condition)),
            }
        }
        pairs / self.combinations(rows, &keys)
    }

    /// How many values a join's keys range over.
    pub fn combinations(&self, rows: [f64; 2], keys: &[[&Expr; 2]]) -> f64 {
        // Several keys between the same two tables are parts of one, which has no more values than rows.
        let mut between: HashMap<_, (f64, f64)> = HashMap::default();
        for (index, key) in keys.iter().enumerate() {
            let domains = key.map(|side| self.domain(side));
            let referenced = (0..2).filter_map(|side| {
                Some(domains[side].filter(|own| own.unique)?.values_for(domains[1 - side]))
            });
            let values = match referenced.reduce(f64::max) {
                Some(referenced) => referenced,
                None => self.distinct(key[0], rows[0]).max(self.distinct(key[1], rows[1])),
            };
            let (tables, most) = match domains {
                [Some(a), Some(b)] => (Ok([a.slot, b.slot]), a.rows.min(b.rows)),
                _ => (Err(index), values),
            };
            let (product, cap) = between.entry(tables).or_insert((1.0, most));
            (*product, *cap) = (*product * values, cap.max(values));
        }
        between.values().map(|(product, cap)| product.min(*cap)).product::<f64>().max(1.0)
    }

    /// The size of all of a pruned plan's output.
    pub fn bytes(&self, plan: &Plan) -> f64 {
        let width = |column: &Column| {
            let sampled = self.domains.get(&column.id).and_then(|domain| domain.bytes);
            sampled
                .unwrap_or_else(|| lg_columns::data_type(&column.ty).primitive_width().unwrap_or(32) as f64)
        };
        plan.rows * plan.output.iter().map(width).sum::<f64>().max(1.0)
    }

    /// The hashes of a key's most common values.
    pub fn hot_keys(&self, key: &Expr) -> Vec<u64> {
        self.domain(key).map(|domain| domain.hot.clone()).unwrap_or_default()
    }

    /// How coarsely to shuffle on these keys, one for each side. It pays only for rows that come in order.
    pub fn grain(&self, keys: &[&Expr]) -> u32 {
        let domains = || keys.iter().map(|key| self.domain(key));
        let allowed = domains().map(|domain| domain.map_or(0, |domain| domain.grain)).min();
        allowed.filter(|_| domains().flatten().any(|domain| domain.leads)).unwrap_or(0)
    }

    /// Where `plan`'s rows are, if `key` begins the primary key of a scan and they have not moved since.
    pub fn homes(&self, plan: &Plan, key: &Expr) -> Option<Arc<Homes>> {
        match &plan.op {
            Op::Scan(scan) => {
                self.domain(key).filter(|domain| domain.leads && domain.slot == scan.slot)?;
                self.scans[scan.slot].homes.clone()
            }
            Op::Exchange(_) | Op::Union { .. } => None,
            _ => self.homes(plan.inputs.first()?, key),
        }
    }

    fn domain(&self, expr: &Expr) -> Option<&Domain> {
        self.domains.get(&expr::as_column(expr)?)
    }

    fn distinct(&self, expr: &Expr, rows: f64) -> f64 {
        let of_column = |id| self.domains.get(&id).map_or(rows, |domain| domain.distinct);
        expr::ids([expr]).into_iter().map(of_column).product::<f64>().min(rows)
    }

    fn scan(&mut self, scan: &Scan) -> f64 {
        let ScanFacts { table, rows, read, sample, .. } = &self.scans[scan.slot];
        let one_in = sample.as_ref().map_or(1, |sample| sample.one_in);
        let sample = sample.as_ref().map(|sample| &sample.rows).filter(|sample| sample.rows > 0);
        for (index, (column, position)) in scan.columns.iter().enumerate() {
            let unique = table.key == [*position];
            let mut domain = Domain {
                slot: scan.slot,
                rows: *rows,
                distinct: *rows,
                unique,
                leads: table.key.first() == Some(position),
                grain: 0,
                bytes: None,
                hot: Vec::new(),
                span: None,
                sampled: Arc::default(),
            };
            if let Some(sample) = sample {
                // A sample only guides the plan, so one that cannot be read is passed over.
                let _ = domain.learn(column, &sample.select(&[index]), one_in, *read);
            }
            self.domains.insert(column.id, domain);
        }
        let columns: Vec<_> = scan.columns.iter().map(|(column, _)| column.clone()).collect();
        let passing = sample.and_then(|sample| {
            let filter = expr::all_positioned(&scan.filter, &columns).ok()?;
            let key = scan
                .columns
                .iter()
                .position(|(own, position)| table.key == [*position] && own.ty.is_integer());
            let passing = self.eval.filter(&filter, sample, key.as_slice()).ok()?;
            if let Some(key) = key {
                let numbers =
                    |column| Some(Keys::new([&columns[key].ty], &column).ok()?.integers()?.values().to_vec());
                let passes = HashSet::from_iter(numbers(passing.clone())?);
                let sampled =
                    numbers(sample.select(&[key]))?.into_iter().map(|own| (own, passes.contains(&own)));
                self.domains.get_mut(&columns[key].id)?.sampled = sampled.collect();
            }
            // A sample comes from a few parts, and may have missed all the files that bounds leave, as it does today's among years.
            let has_missed = passing.rows == 0 && *read * (SAMPLED_PARTS as f64) < *rows;
            Some(if has_missed { 1.0 } else { share(passing.rows, sample.rows) })
        });
        read.min(rows * passing.unwrap_or_else(|| guess(&scan.filter)))
    }
}

/// A sample cannot show that no row passes.
fn share(passing: usize, sampled: usize) -> f64 {
    (passing as f64 + 0.5) / (sampled as f64 + 0.5)
}

impl Domain {
    /// How many values a join of this unique key to a `foreign` one ranges over, in effect. Sales refer to a few years
    /// of a calendar, and a filter on the calendar passes a far greater share of those than of all its rows.
    fn values_for(&self, foreign: Option<&Domain>) -> f64 {
        // A sample comes from a few parts, and so need not span the key that they are cut by.
        let Some([min, max]) = foreign.filter(|own| !own.leads).and_then(|own| own.span) else {
            return self.rows;
        };
        let count = |min, max| {
            let within = self.sampled.iter().filter(|(key, _)| (min..=max).contains(key));
            within.fold((0, 0), |(passing, all), (_, passes)| (passing + usize::from(*passes), all + 1))
        };
        match (count(i64::MIN, i64::MAX), count(min, max)) {
            (all, within @ (_, MIN_SAMPLED..)) => self.rows * share(all.0, all.1) / share(within.0, within.1),
            _ => self.rows,
        }
    }

    fn learn(&mut self, column: &Column, sample: &Batch, one_in: u64, read: f64) -> Result<()> {
        let size = sample.rows as f64;
        self.bytes = Some(sample.bytes() as f64 / size);
        let mut counts: HashMap<u64, f64> = HashMap::default();
        let keys = Keys::new([&column.ty], sample)?;
        self.grain = keys.integers().map_or(0, |keys| coarsest_grain(keys.values().to_vec()));
        for hash in keys.hashes() {
            *counts.entry(hash).or_default() += 1.0;
        }
        self.hot = counts
            .iter()
            .filter(|&(_, &count)| count > (size * HOT_SHARE).max(10.0))
            .map(|(&hash, _)| hash)
            .collect();
        // Haas and Stokes: values that were seen once stand for those that were not seen.
        let once = counts.values().filter(|&&count| count == 1.0).count() as f64;
        self.distinct = size * counts.len() as f64 / (size - once + once * size / self.rows.max(size));
        if bounds::has_bounds(&column.ty) {
            let values = lg_columns::to_values(&column.ty, &sample.columns[0])?;
            let numbers = || values.iter().filter_map(bounds::as_integer);
            if let Some((min, max)) = numbers().min().zip(numbers().max()) {
                self.span = column.ty.is_integer().then_some([min, max]);
                // A few repeats among neighbouring rows say little of how many keys there are.
                let most = if once > size * 0.9 { self.rows } else { self.distinct };
                self.distinct = most.min(max as f64 - min as f64 + 1.0);
            }
            // A sample comes from a few parts, and so makes the key that they are cut by look crowded.
            if self.leads && column.ty.is_integer() {
                // A key's rows lie together, so those parts have all of them, however small the parts are.
                let twins = counts.values().map(|count| count * (count - 1.0)).sum::<f64>() / size;
                let keys = if once > size * 0.9 { self.distinct } else { 0.0 };
                let keys = keys.max(read / (1.0 + twins * one_in as f64));
                self.grain = self.grain.max(((keys / LEAST_STRETCHES).log2() as u32).min(MAX_GRAIN));
            }
        }
        Ok(())
    }
}

/// The greatest at which two rows are no likelier to share a stretch than among [`LEAST_STRETCHES`] equal ones.
fn coarsest_grain(mut sample: Vec<i64>) -> u32 {
    sample.sort_unstable();
    let spreads = |&grain: &u32| {
        let pairs = sample.chunk_by(|a, b| a >> grain == b >> grain).map(|stretch| stretch.len().pow(2));
        pairs.sum::<usize>() as f64 * LEAST_STRETCHES <= sample.len().pow(2) as f64
    };
    (1..=MAX_GRAIN).rev().find(spreads).unwrap_or(0)
}

/// The share of rows that pass, when there is nothing to go by.
fn guess(conditions: &[Expr]) -> f64 {
    let share = |condition: &Expr| match condition.kind {
        Kind::Compare(Comparison::Eq) | Kind::Quantified { any: true, .. } | Kind::IsNull => 0.1,
        Kind::Compare(Comparison::Ne) | Kind::Not => 0.9,
        _ => 0.3,
    };
    conditions.iter().map(share).product()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_on_a_calendar_counts_among_the_days_that_sales_refer_to() {
        let sampled = (0..2000).map(|nth| (nth * 36, (1000..1010).contains(&nth))).collect();
        let (rows, hot) = (72_000.0, Vec::new());
        let days = Domain {
            slot: 0,
            rows,
            distinct: rows,
            unique: true,
            leads: true,
            bytes: None,
            hot,
            grain: 0,
            span: None,
            sampled,
        };
        let sales = |span| Domain { unique: false, leads: false, span: Some(span), ..days.clone() };
        assert_eq!(days.values_for(Some(&sales([35_000, 36_800]))).round(), 1818.0);
        assert_eq!(days.values_for(Some(&sales([0, 72_000]))).round(), rows);
        assert_eq!(days.values_for(Some(&sales([36_000, 36_100]))), rows);
    }

    #[test]
    fn keys_that_crowd_together_get_a_finer_grain() {
        assert_eq!(coarsest_grain((0..2048).map(|row| row * 5000).collect()), MAX_GRAIN);
        assert_eq!(coarsest_grain((0..2048).collect()), 2);
        let third_in_one_stretch = (0..2048).map(|row| if row % 3 == 0 { row / 3 } else { row * 5000 });
        assert_eq!(coarsest_grain(third_in_one_stretch.collect()), 3);
    }
}
