//! Reads a table. A node's workers take parts from one queue, so a slow part holds up no other.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use async_stream::try_stream;
use futures::TryStreamExt;
use lg_rows::{ColumnBounds, ScanOptions, ScanPart};
use lg_types::{KeyRange, Result};
use lg_value::{Comparison, Expr};
use serde::{Deserialize, Serialize};

use super::{Worker, positions};
use crate::batch::{Batch, Batches};
use crate::exchange::sieve::Sifter;
use crate::optimize::ranges;
use crate::plan::{Column, Plan, Scan, expr};

/// One node's share of one scan.
#[derive(Serialize, Deserialize)]
pub struct ScanWork {
    pub options: Arc<ScanOptions>,
    pub parts: Vec<ScanPart>,
    #[serde(skip)]
    pub taken: AtomicUsize,
}

pub fn scan(worker: &Worker, scan: &Scan, plan: &Plan) -> Result<Batches> {
    let columns: Vec<Column> = scan.columns.iter().map(|(column, _)| column.clone()).collect();
    let (filter, kept) = (expr::all_positioned(&scan.filter, &columns)?, positions(&plan.output, &columns)?);
    let sieves = scan.sieves.iter().map(|(sieve, keys)| Ok((*sieve, expr::all_positioned(keys, &columns)?)));
    let (sieves, site, slot) = (sieves.collect::<Result<Vec<_>>>()?, worker.site.clone(), scan.slot);
    Ok(Box::pin(try_stream! {
        let work = &site.scans[slot];
        let (mut options, mut range, mut sifters) = (work.options.clone(), Some(KeyRange::default()), Vec::new());
        for (sieve, keys) in sieves.into_iter().filter(|_| !work.parts.is_empty()) {
            let sifter = site.sieves[&sieve].sifter(keys).await?;
            narrow(&sifter, &mut options, &mut range);
            sifters.push(sifter);
        }
        while let Some(part) = work.parts.get(work.taken.fetch_add(1, Relaxed)) {
            if !range.as_ref().is_some_and(|range| range.overlaps(&part.range)) {
                continue;
            }
            let mut batches = site.engine.storage.scan(part.clone(), options.clone());
            while let Some(batch) = batches.try_next().await? {
                let batch = sifters.iter_mut().try_fold(Batch::from(batch), |batch, sifter| sifter.sift(batch, &site.eval))?;
                yield site.eval.filter(&filter, &batch, &kept)?;
            }
        }
    }))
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
            *range = range
                .as_ref()
                .zip(ranges::passing(&[], op, &limit.into()))
                .and_then(|(a, b)| a.intersect(&b));
        }
    }
}
