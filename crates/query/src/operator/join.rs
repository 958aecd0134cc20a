//! The hash join, for every kind of join and condition.
//!
//! The right side is built into a [`Table`]. If it does not fit, both sides are split to disk by their
//! keys, and the shares are joined one pair at a time. Each step makes a bounded number of pairs, so
//! even a join with no keys and no matches can be cancelled.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, UInt32Array, new_null_array};
use async_stream::try_stream;
use datafusion_execution::memory_pool::MemoryReservation;
use futures::TryStreamExt;
use lg_types::Result;
use lg_value::{Expr, Kind, Type};

use super::ranges::{self, Limits, Tree, Walk};
use super::spill::{self, Gathered, Shape, Spill};
use super::table::{self, Probe, Table};
use super::{Worker, map, positions};
use crate::batch::{self, BATCH_BYTES, BATCH_ROWS, Batch, Batches};
use crate::exchange::sieve::{Promise, Summary};
use crate::plan::{Column, Join, JoinKind, Plan, expr};

/// When only the right rows are wanted, a table is rebuilt without those that have matched once they have been paired
/// again this many times over. Otherwise keys that repeat on both sides would take quadratic time.
const WASTE_PER_ROW: usize = 16;

#[expect(clippy::large_enum_variant, reason = "it is always shared")]
pub enum Built {
    Table(Indexed),
    Disk(Arc<Spill>),
}

/// The right rows, by their keys and perhaps by more.
pub struct Indexed {
    table: Table,
    tree: Option<Tree>,
}

enum Pairs<'t> {
    ByKey(Probe<'t>),
    ByRange(Walk<'t>),
}

struct Joiner {
    worker: Worker,
    kind: JoinKind,
    sides: [Shape; 2],
    /// The conditions besides the keys, over the columns `tested` of each side.
    condition: Option<Expr>,
    tested: [Vec<usize>; 2],
    shown: [Vec<usize>; 2],
    shows_mark: bool,
    /// Among how many tables the right rows are dealt.
    shares: usize,
    limits: Option<Limits>,
}

pub fn join(worker: &Worker, join: &Join, plan: &Plan) -> Result<Batches> {
    let joiner = Arc::new(Joiner::new(worker, join, plan)?);
    let (left, number) = (worker.start_coded(&plan.inputs[0])?, plan.number);
    let building = (!join.broadcast).then(|| build(worker, join, plan)).transpose()?;
    Ok(Box::pin(try_stream! {
        let built = match building {
            Some(building) => building.await?,
            None => joiner.worker.site.broadcasts[&number].wait().await.clone(),
        };
        for await batch in joiner.run(built, left, 1) {
            yield batch?;
        }
    }))
}

/// Builds the right side, and tells the scans that wait for its keys.
pub fn build(
    worker: &Worker,
    join: &Join,
    plan: &Plan,
) -> Result<impl Future<Output = Result<Arc<Built>>> + use<>> {
    let (joiner, right) = (Joiner::new(worker, join, plan)?, worker.start(&plan.inputs[1])?);
    let promise = join.sieve.map(|sieve| Promise::new(worker, sieve, join.broadcast || !plan.spread));
    let expected_rows = plan.inputs[1].rows as usize / joiner.shares;
    Ok(async move {
        let built = joiner.build(right, 1, expected_rows).await?;
        if let (Some(promise), Built::Table(Indexed { table, .. })) = (promise, &*built) {
            promise.keep(Summary::new(&table.keys, table.rows_with_every_key(), joiner.shares));
        }
        Ok(built)
    })
}

impl Joiner {
    fn new(worker: &Worker, join: &Join, plan: &Plan) -> Result<Joiner> {
        let inputs = [&plan.inputs[0].output, &plan.inputs[1].output];
        let shape = |side: usize| -> Result<Shape> {
            let keys = expr::all_positioned(join.keys.iter().map(|pair| &pair[side]), inputs[side])?;
            Ok(Shape {
                nulls_differ: true,
                ..Shape::new(batch::types(inputs[side]).cloned().collect(), keys)
            })
        };
        let among = |side: usize, wanted: &dyn Fn(&Column) -> bool| -> Vec<Column> {
            inputs[side].iter().filter(|column| wanted(column)).cloned().collect()
        };
        let read = expr::ids(&join.on);
        let tested = [0, 1].map(|side| among(side, &|column| read.contains(&column.id)));
        let shown =
            [0, 1].map(|side| among(side, &|column| join.kind.shows()[side] && plan.output.contains(column)));
        let condition =
            (!join.on.is_empty()).then(|| expr::positioned(&expr::all(join.on.clone()), &tested.concat()));
        Ok(Joiner {
            worker: worker.clone(),
            kind: join.kind.clone(),
            sides: [shape(0)?, shape(1)?],
            condition: condition.transpose()?,
            tested: [positions(&tested[0], inputs[0])?, positions(&tested[1], inputs[1])?],
            shown: [positions(&shown[0], inputs[0])?, positions(&shown[1], inputs[1])?],
            shares: if plan.spread && !join.broadcast { worker.site.roster.workers } else { 1 },
            limits: Limits::of(join, inputs)?,
            shows_mark: matches!(&join.kind, JoinKind::Mark(mark) if plan.output.contains(mark)),
        })
    }

    async fn build(&self, right: Batches, round: u64, expected_rows: usize) -> Result<Arc<Built>> {
        let (site, shape) = (&self.worker.site, &self.sides[1]);
        let cost = |batch: &Batch| 2 * batch.bytes() + Table::ROW_BYTES * batch.rows;
        Ok(Arc::new(match spill::gather(site, right, shape, round, expected_rows, cost).await? {
            Gathered::Disk(spill) => Built::Disk(spill),
            Gathered::Memory(batches, memory) => {
                let rows = Batch::concat(batches, &shape.schema)?;
                // The second copy was needed only while the batches were being joined up.
                memory.shrink(rows.bytes().min(memory.size()));
                Built::Table(self.index(rows, memory)?)
            }
        }))
    }

    fn index(&self, rows: Batch, memory: MemoryReservation) -> Result<Indexed> {
        let eval = &self.worker.site.eval;
        let keys = self.sides[1].keys_of(&rows, eval)?;
        let fits = |limits: &&Limits| {
            ranges::are_crowded(&keys) && memory.try_grow(limits.tree_bytes(rows.rows)).is_ok()
        };
        let tree = self
            .limits
            .as_ref()
            .filter(fits)
            .and_then(|limits| Some(Tree::new(limits, &rows, limits.values(1, &rows, eval)?)));
        Ok(Indexed { tree: tree.transpose()?, table: Table::new(rows, keys, memory) })
    }

    fn pairs<'t>(&self, right: &'t Indexed, left: &Batch) -> Result<Pairs<'t>> {
        let eval = &self.worker.site.eval;
        let walk = |(tree, limits): (&'t Tree, &Limits)| {
            Some(Walk::new(tree, limits.values(0, left, eval)?, !self.kind.shows()[1] || tree.is_ranked))
        };
        Ok(match right.tree.as_ref().zip(self.limits.as_ref()).and_then(walk) {
            Some(walk) => Pairs::ByRange(walk),
            None => Pairs::ByKey(right.table.probe(self.sides[0].keys_of(left, eval)?)),
        })
    }

    fn run(self: Arc<Self>, built: Arc<Built>, left: Batches, round: u64) -> Batches {
        Box::pin(try_stream! {
            match &*built {
                Built::Table(table) => {
                    for await batch in self.probe(table, left) {
                        yield batch?;
                    }
                }
                Built::Disk(right) => {
                    let left = Spill::write(&self.worker.site, map(left, Batch::plain), &self.sides[0], round).await?;
                    for share in 0..spill::SHARES {
                        let built = self.build(right.read(share), round + 1, 0).await?;
                        for await batch in self.clone().run(built, left.read(share), round + 1) {
                            yield batch?;
                        }
                    }
                }
            }
        })
    }

    fn probe<'a>(
        &'a self,
        whole: &'a Indexed,
        mut input: Batches,
    ) -> impl futures::Stream<Item = Result<Batch>> + 'a {
        let shows = self.kind.shows();
        let wants_left = self.kind.keeps()[0] || self.kind == JoinKind::Semi;
        try_stream! {
            let mut right_matched = vec![false; if self.kind.tracks_right() { whole.table.rows.rows } else { 0 }];
            let (mut unmatched, mut unfinished, mut wasted) = (None, None, 0);
            loop {
                let right @ Indexed { table, .. } = unmatched.as_ref().unwrap_or(whole);
                let next = match unfinished.take() {
                    _ if table.rows.rows == 0 && !self.kind.keeps()[0] => break,
                    None => input.try_next().await?,
                    again => again,
                };
                let Some(left) = next else { break };
                let mut left_matched = vec![false; if wants_left { left.rows } else { 0 }];
                let (mut candidates, mut partners) = (self.pairs(right, &left)?, Vec::<usize>::new());
                let limit = (BATCH_BYTES / (left.copied_row_bytes() + table.row_bytes)).clamp(1, BATCH_ROWS);
                while let Some(pairs) = self.next_pairs(&mut candidates, limit, table)? {
                    if !shows[0] {
                        wasted += pairs[1].values().iter().filter(|&&row| right_matched[row as usize]).count();
                    }
                    let pairs = self.passing([&left, &table.rows], pairs)?;
                    note(&mut left_matched, &pairs[0]);
                    note(&mut right_matched, &pairs[1]);
                    if !shows[1] {
                        candidates.skip(&left_matched);
                    } else if let (JoinKind::Best { rows, .. }, Pairs::ByRange(walk)) = (&self.kind, &mut candidates) && right.tree.as_ref().is_some_and(|tree| tree.is_ranked) {
                        partners.resize(left.rows, 0);
                        pairs[0].values().iter().for_each(|&row| partners[row as usize] += 1);
                        walk.skip(|row| partners[row] >= *rows);
                    }
                    // An empty batch gives the worker its chance to yield.
                    let shown = if shows == [true, true] { pairs } else { pairs.map(|side| side.slice(0, 0)) };
                    yield combine([&left, &table.rows], &self.shown, &shown)?;
                    if wasted > WASTE_PER_ROW * table.rows.rows + BATCH_ROWS {
                        unfinished = Some(left.clone());
                        break;
                    }
                }
                if wants_left {
                    yield self.alone(0, &left, &left_matched)?;
                } else if unfinished.is_some() {
                    let matched = BooleanArray::from(std::mem::take(&mut right_matched));
                    if self.kind == JoinKind::RightSemi {
                        for batch in table.rows.select(&self.shown[1]).filter(&matched)?.chunks(BATCH_ROWS, BATCH_BYTES) {
                            yield batch;
                        }
                    }
                    let rows = table.rows.filter(&(!matched.values()).into())?;
                    (right_matched, wasted) = (vec![false; rows.rows], 0);
                    unmatched = Some(self.index(rows, self.worker.site.budget.reservation())?);
                }
            }
            drop(input);
            let (table, mut start) = (&unmatched.as_ref().unwrap_or(whole).table, 0);
            for right in table.rows.slice(0, right_matched.len()).chunks(BATCH_ROWS, BATCH_BYTES) {
                yield self.alone(1, &right, &right_matched[start..start + right.rows])?;
                start += right.rows;
            }
        }
    }

    fn next_pairs(
        &self,
        candidates: &mut Pairs,
        limit: usize,
        table: &Table,
    ) -> Result<Option<[UInt32Array; 2]>> {
        let shows = self.kind.shows();
        match candidates {
            Pairs::ByRange(walk) => Ok(walk.next(limit)),
            Pairs::ByKey(probe) => {
                // Rows that were dealt among workers have no order to keep. A round copies only the right rows.
                let most = (BATCH_BYTES / table.row_bytes).min(BATCH_ROWS);
                let round = (self.shares > 1 && shows == [true, true]).then(|| probe.next_for_all(most));
                match round.flatten() {
                    None => probe.next(limit, !shows[1] && self.condition.is_none()),
                    pairs => Ok(pairs),
                }
            }
        }
    }

    fn passing(&self, sides: [&Batch; 2], pairs: [UInt32Array; 2]) -> Result<[UInt32Array; 2]> {
        let Some(condition) = &self.condition else { return Ok(pairs) };
        let (eval, both) = (&self.worker.site.eval, combine(sides, &self.tested, &pairs)?);
        // `AND` goes on past a NULL, but a pair has failed there, and the later parts must raise no error for it.
        let or_false =
            |part: &Expr| expr::test(Kind::Coalesce, vec![part.clone(), Expr::constant(false, Type::Bool)]);
        let guarded = || expr::all(condition.conjuncts().into_iter().map(or_false).collect());
        let mask = eval.mask(condition, &both).or_else(|_| eval.mask(&guarded(), &both))?;
        Ok(table::retain(pairs, &mask))
    }

    /// The rows of one side that are in the result without a partner.
    fn alone(&self, side: usize, batch: &Batch, matched: &[bool]) -> Result<Batch> {
        let mut batch = batch.select(&self.shown[side]);
        if let JoinKind::Mark(_) = self.kind {
            batch
                .columns
                .extend(self.shows_mark.then(|| Arc::new(BooleanArray::from(matched.to_vec())) as ArrayRef));
            return Ok(batch);
        }
        let wanted = !self.kind.keeps()[side];
        batch = batch.filter(&matched.iter().map(|&matched| matched == wanted).collect::<Vec<_>>().into())?;
        let other = &self.sides[1 - side].schema;
        let nulls = self.shown[1 - side]
            .iter()
            .map(|&position| new_null_array(other.field(position).data_type(), batch.rows));
        let at = if side == 0 { batch.columns.len() } else { 0 };
        batch.columns.splice(at..at, nulls);
        Ok(batch)
    }
}

impl Pairs<'_> {
    fn skip(&mut self, done: &[bool]) {
        match self {
            Pairs::ByKey(probe) => probe.skip_if(done),
            Pairs::ByRange(walk) => walk.skip(|row| done[row]),
        }
    }
}

fn note(matched: &mut [bool], rows: &UInt32Array) {
    if !matched.is_empty() {
        rows.values().iter().for_each(|&row| matched[row as usize] = true);
    }
}

/// The `kept` columns of both sides, for each pair of rows.
fn combine(sides: [&Batch; 2], kept: &[Vec<usize>; 2], pairs: &[UInt32Array; 2]) -> Result<Batch> {
    let (left, rows) = (sides[0].select(&kept[0]), pairs[0].values());
    // When each left row has one match, as along a foreign key, its columns need no copy.
    let breaks =
        |first: u32| rows.iter().enumerate().fold(0, |any, (nth, row)| any | row ^ (first + nth as u32));
    let unbroken = rows.first().is_some_and(|&first| breaks(first) == 0);
    let mut both = if unbroken { left.slice(rows[0] as usize, rows.len()) } else { left.take(&pairs[0])? };
    both.columns.extend(sides[1].select(&kept[1]).take(&pairs[1])?.columns);
    Ok(both)
}
