//! A part of a scan names stores, and one owner's memtables. Those may be gone by its turn, while its snapshot is not.
//!
//! A query that has given no row yet just runs again. For any other, the gateway plans that part again.

use std::sync::Arc;

use arrow::array::RecordBatch;
use async_stream::try_stream;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use lg_mux::{Call, Lane};
use lg_rows::{ScanOptions, ScanPart};
use lg_types::{KeyRange, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::Engine;
use crate::plan::{Op, Plan};
use crate::site::{Site, SiteId};

const MAX_REPLANS: usize = 2;

#[derive(Serialize, Deserialize)]
struct Replan {
    /// The gateway's.
    site: SiteId,
    /// Among the statement's tables.
    table: usize,
    range: KeyRange,
}

impl Call for Replan {
    const METHOD: u16 = 0x610;
    type Reply = Result<Vec<ScanPart>>;
}

impl Engine {
    /// Lets workers ask this gateway to plan a part again.
    pub fn serve_replans(self: &Arc<Self>) {
        let own = self.clone();
        self.net.serve(move |_, Replan { site, table, range }, responder| {
            let engine = own.clone();
            own.scheduler.tasks().spawn(async move {
                let site = engine.sites.lock().get(&site).cloned();
                if let Some(Ok(statement)) = site.map(|site| site.statement()) {
                    responder.reply(&statement.plan_scan(table, &range, &[]).await);
                }
            });
        });
    }
}

/// Whether it has read all its tables before it gives a row.
pub fn reads_all_first(plan: &Plan) -> bool {
    match &plan.op {
        Op::Aggregate(aggregate) if !aggregate.partial => true,
        Op::Sort { .. } => true,
        Op::Scan(_) | Op::Union { .. } => false,
        _ => plan.inputs.iter().all(reads_all_first),
    }
}

pub fn scan(
    site: Arc<Site>,
    table: usize,
    part: ScanPart,
    options: Arc<ScanOptions>,
) -> BoxStream<'static, Result<RecordBatch>> {
    Box::pin(try_stream! {
        let mut unread = vec![(part, 0)];
        while let Some((part, replans)) = unread.pop() {
            let may_replan = part.is_whole() && replans < MAX_REPLANS;
            let again = Replan { site: SiteId { index: 0, ..site.id }, table, range: part.range.clone() };
            let mut batches = site.engine.storage.scan_coded(part, options.clone());
            // A part fetches all that it needs before its first rows.
            let mut next = batches.try_next().await;
            if let Ok(Some(ready)) = &next && ready.num_rows() == 0 {
                yield ready.clone();
                next = batches.try_next().await;
            }
            if may_replan && next.as_ref().is_err_and(|error| error.state == SqlState::SYSTEM_ERROR) {
                let planned = site.engine.net.call(site.roster.nodes[0], Lane::Exchange, &again).await;
                if let Ok(Ok(parts)) = planned {
                    unread.extend(parts.into_iter().rev().map(|part| (part, replans + 1)));
                    continue;
                }
            }
            while let Some(batch) = next? {
                yield batch;
                next = batches.try_next().await;
            }
        }
    })
}
