//! Reads a table. A node's workers take parts from one queue, so a slow part holds up no other.
//!
//! A part of a table that is being written needs newer rows from other nodes, whose threads are then busy too.
//! So a worker does not wait for one such part, but opens the next meanwhile.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use arrow::array::RecordBatch;
use async_stream::try_stream;
use futures::channel::oneshot;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt, poll};
use lg_rows::{ColumnBounds, ScanOptions, ScanPart};
use lg_types::{Error, KeyRange, Result};
use lg_value::{Comparison, Expr};
use serde::{Deserialize, Serialize};

use super::{Worker, paced, positions};
use crate::batch::{Batch, Batches};
use crate::deal::{Dealer, Feed};
use crate::exchange::sieve::Sifter;
use crate::plan::{Column, Plan, Scan, expr, passing};
use crate::replan;
use crate::site::Site;

/// What one worker may have opened ahead. It holds their stored pages, which are smaller.
const AHEAD_BYTES: u64 = 12 << 20;
const AHEAD_PARTS: u64 = 8;

/// One node's share of one scan.
#[derive(Serialize, Deserialize)]
pub struct ScanWork {
    pub options: Arc<ScanOptions>,
    #[serde(with = "lg_rows::packed_parts::to_run")]
    pub parts: Vec<ScanPart>,
    #[serde(skip)]
    taken: AtomicUsize,
    /// Brings any further parts.
    #[serde(skip)]
    pub feed: Feed,
    /// At the gateway, the source of those.
    #[serde(skip)]
    pub dealer: Option<Dealer>,
}

impl ScanWork {
    pub fn new(options: ScanOptions, parts: Vec<ScanPart>) -> ScanWork {
        ScanWork { options: Arc::new(options), parts, taken: 0.into(), feed: Feed::default(), dealer: None }
    }

    /// The next part, if one is at hand, and how to read it.
    fn take(&self, options: &Arc<ScanOptions>) -> Option<(ScanPart, Arc<ScanOptions>)> {
        if let Some(part) = self.parts.get(self.taken.fetch_add(1, Relaxed)) {
            return Some((part.clone(), options.clone()));
        }
        let (part, overlay) = self.feed.take()?;
        Some((
            part,
            if overlay.is_empty() { options.clone() } else { Arc::new(options.with_overlay(overlay)) },
        ))
    }
}

pub fn scan(worker: &Worker, scan: &Scan, plan: &Plan) -> Result<Batches> {
    let columns: Vec<Column> = scan.columns.iter().map(|(column, _)| column.clone()).collect();
    let (filter, kept) = (expr::all_positioned(&scan.filter, &columns)?, positions(&plan.output, &columns)?);
    let sieves = scan.sieves.iter().map(|(sieve, keys)| Ok((*sieve, expr::all_positioned(keys, &columns)?)));
    let (sieves, site, slot) = (sieves.collect::<Result<Vec<_>>>()?, worker.site.clone(), scan.slot);
    let (eval, table) = (site.eval.clone(), scan.table);
    let sifted = Box::pin(try_stream! {
        let work = &site.scans[slot];
        let (mut options, mut range, mut sifters) = (work.options.clone(), Some(KeyRange::default()), Vec::new());
        let has_parts = !work.parts.is_empty() || work.feed.is_expected();
        for (sieve, keys) in sieves.into_iter().filter(|_| has_parts) {
            let sifter = site.sieves[&sieve].sifter(keys).await?;
            narrow(&sifter, &mut options, &mut range);
            sifters.push(sifter);
        }
        let Some(range) = range else { return };
        work.feed.start(&site, slot, &options.bounds, &range);
        let mut opener = Opener::new(&site, table, options.ordered);
        let mut parts = std::iter::from_fn(|| work.take(&options)).filter(|(part, _)| range.overlaps(&part.range));
        loop {
            while let Some(mut batches) = opener.next(&mut parts).await {
                while let Some(batch) = batches.try_next().await? {
                    if batch.num_rows() == 0 {
                        continue;
                    }
                    yield sifters.iter_mut().try_fold(Batch::from(batch), |batch, sifter| sifter.sift(batch, &site.eval))?;
                }
            }
            if !work.feed.has_more().await {
                break;
            }
        }
    });
    Ok(paced(sifted, filter, move |filter, batch| eval.filter(filter, &batch, &kept)))
}

type Stored = BoxStream<'static, Result<RecordBatch>>;

/// Hands out parts that have nothing more to wait for.
struct Opener {
    site: Arc<Site>,
    table: usize,
    /// How much it may open ahead.
    room: u64,
    /// Each comes with its weight. They have tasks of their own, since each may need several round trips.
    waiting: FuturesUnordered<oneshot::Receiver<(Stored, u64)>>,
    weight: u64,
}

impl Opener {
    fn new(site: &Arc<Site>, table: usize, is_ordered: bool) -> Opener {
        let room = if is_ordered { 1 } else { AHEAD_BYTES };
        Opener { site: site.clone(), table, room, waiting: FuturesUnordered::new(), weight: 0 }
    }

    async fn next(
        &mut self,
        parts: &mut (impl Iterator<Item = (ScanPart, Arc<ScanOptions>)> + Send),
    ) -> Option<Stored> {
        let (batches, weight) = loop {
            if let Poll::Ready(Some(opened)) = poll!(self.waiting.next()) {
                break opened;
            }
            let Some((part, options)) = (self.weight < self.room).then(|| parts.next()).flatten() else {
                break self.waiting.next().await?;
            };
            let weight = part.bytes.max(AHEAD_BYTES / AHEAD_PARTS);
            let mut opening = replan::scan(self.site.clone(), self.table, part, options).into_future();
            let rejoin = |(first, rest): (Option<_>, Stored)| {
                first.map_or_else(
                    || stream::empty().boxed(),
                    |first| stream::iter([first]).chain(rest).boxed(),
                )
            };
            if let Poll::Ready(opened) = poll!(&mut opening) {
                return Some(rejoin(opened));
            }
            let (done, opened) = oneshot::channel();
            self.site.spawn(async move {
                let _ = done.send((rejoin(opening.await), weight));
                Ok(())
            });
            self.waiting.push(opened);
            self.weight += weight;
        }
        .unwrap_or_else(|_| (stream::iter([Err(Error::internal("a part of a scan was lost"))]).boxed(), 0));
        self.weight -= weight;
        Some(batches)
    }
}

/// Skips what lies outside the least and greatest key that a join has built.
fn narrow(sifter: &Sifter, options: &mut Arc<ScanOptions>, range: &mut Option<KeyRange>) {
    let key: &Expr = &sifter.keys[0];
    let Some((position, [min, max])) = expr::as_column(key).zip(sifter.bounds) else { return };
    let column = options.columns[position];
    Arc::make_mut(options).bounds.push(ColumnBounds { column, min, max });
    if min > max {
        *range = None;
    } else if key.ty.is_integer() && options.layout.key.first() == Some(&column) {
        for (op, limit) in [(Comparison::Ge, min), (Comparison::Le, max)] {
            *range = range.as_ref().zip(passing(op, &limit.into())).and_then(|(a, b)| a.intersect(&b));
        }
    }
}
