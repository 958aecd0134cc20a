//! Asks all owners for locks or sizes, before a statement that shows them runs.
//!
//! A function cannot wait. And this way, all of a statement's views and calls agree.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use lg_catalog::Catalog;
use lg_tablet::protocol::{Measure, Op, OutlineLeases};
use lg_types::{KeyRange, Result, SqlState, TableId, error};
use tokio::time::timeout;

use super::locks::Locks;
use crate::session::Session;

/// Outlasts a takeover.
const PATIENCE: Duration = Duration::from_secs(3);
const TABLES_AT_ONCE: usize = 256;

/// What a statement shows.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Subjects {
    pub locks: bool,
    pub sizes: bool,
}

#[derive(Clone, Default)]
pub struct Survey {
    pub(super) locks: Option<Arc<Locks>>,
    pub(super) sizes: Option<Arc<lg_reflect::Sizes>>,
}

/// A table or an index, as the views name it.
pub(super) fn label(catalog: &Catalog, storage: TableId) -> String {
    match catalog.table_in(storage) {
        Some(table) => match table.indexes.iter().find(|index| index.id == storage) {
            Some(index) => catalog.label(&table.name.sibling(&index.name)),
            None => catalog.label(&table.name),
        },
        None => "(catalog)".into(),
    }
}

impl Session {
    pub async fn survey(&mut self, subjects: Subjects) {
        // A cursor may still need the rest.
        let mut survey = self.transaction.survey.as_deref().cloned().unwrap_or_default();
        self.venue.heavy().await;
        if subjects.locks {
            let mut outlines = Vec::new();
            // The catalog's explicit leases are the advisory locks.
            for (table, answer) in
                self.ask_all(|id| OutlineLeases { lists_explicit: id == TableId::CATALOG }).await
            {
                match answer {
                    Ok(tablets) => outlines.extend(tablets.into_iter().map(|outline| (table, outline))),
                    Err(cause) => {
                        let (name, cause) = (label(&self.catalog(), table), cause.message);
                        self.warn(error!(WARNING, "the locks of {name} are unknown: {cause}"));
                    }
                }
            }
            survey.locks = Some(Arc::new(Locks::of(&self.node, outlines).await));
        }
        if subjects.sizes {
            let answers = self.ask_all(|_| Measure).await.into_iter();
            let sums = answers.map(|(table, sizes)| (table, sizes.map(|sizes| sizes.iter().sum())));
            survey.sizes = Some(Arc::new(sums.collect()));
        }
        self.transaction.survey = Some(Arc::new(survey));
    }

    async fn ask_all<O: Op>(&self, op: fn(TableId) -> O) -> BTreeMap<TableId, Result<Vec<O::Output>>> {
        let (catalog, gateway) = (self.catalog(), &self.node.gateway);
        let mut all = vec![TableId::CATALOG];
        for table in catalog.entries().filter_map(|entry| entry.table()) {
            all.extend(table.indexes.iter().map(|index| index.id).chain([table.id]));
        }
        let ask = |id| async move {
            let (table, keys) = (lg_txn::Table::system(id), KeyRange::default());
            let answer = match timeout(PATIENCE, gateway.ask_each(table, &keys, |_| op(id))).await {
                Ok(Err(dropped)) if dropped.state == SqlState::STALE_PLAN => Ok(Vec::new()),
                Ok(answer) => answer,
                Err(_) => Err(error!(SYSTEM_ERROR, "an owner of its tablets did not answer in time")),
            };
            (id, answer)
        };
        futures::stream::iter(all).map(ask).buffer_unordered(TABLES_AT_ONCE).collect().await
    }
}
