//! Asks all owners for locks or sizes, before a statement that shows them runs.
//!
//! A function cannot wait. And this way, all of a statement's views and calls agree.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join;
use lg_catalog::Catalog;
use lg_tablet::protocol::{Measure, Op, OutlineLeases};
use lg_txn::Gateway;
use lg_types::{KeyRange, Result, SqlState, TableId, error};
use tokio::time::timeout;

use super::Viewer;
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
            survey.locks = Some(Arc::new(self.survey_locks().await));
        }
        if subjects.sizes {
            let answers = self.ask_all(|_| Measure).await.into_iter();
            let sums = answers.map(|(table, sizes)| (table, sizes.map(|sizes| sizes.iter().sum())));
            survey.sizes = Some(Arc::new(sums.collect()));
        }
        self.transaction.survey = Some(Arc::new(survey));
    }

    async fn survey_locks(&mut self) -> Locks {
        let (viewer, mut outlines) = (Viewer::of(self), Vec::new());
        // The catalog's explicit leases are the advisory locks.
        let answers = self.ask_all(|id| OutlineLeases { lists_explicit: id == TableId::CATALOG });
        let (answers, awaited) = join(answers, viewer.awaited_tables()).await;
        for (table, answer) in answers {
            match answer {
                Ok(tablets) => outlines.extend(tablets.into_iter().map(|outline| (table, outline))),
                Err(cause) => {
                    let (name, cause) = (label(&self.catalog(), table), cause.message);
                    self.warn(error!(WARNING, "the locks of {name} are unknown: {cause}"));
                }
            }
        }
        let mut between_turns = Vec::new();
        for table in awaited {
            let tablets = ask(&self.node.gateway, table.id, |_| OutlineLeases { lists_explicit: true }).await;
            between_turns.push((table, tablets.unwrap_or_default()));
        }
        Locks::of(&self.node, outlines, between_turns).await
    }

    async fn ask_all<O: Op>(&self, op: fn(TableId) -> O) -> BTreeMap<TableId, Result<Vec<O::Output>>> {
        let (catalog, gateway) = (self.catalog(), &self.node.gateway);
        let mut all = vec![TableId::CATALOG];
        for table in catalog.entries().filter_map(|entry| entry.table()) {
            all.extend(table.indexes.iter().map(|index| index.id).chain([table.id]));
        }
        let ask = |id| async move { (id, ask(gateway, id, op).await) };
        futures::stream::iter(all).map(ask).buffer_unordered(TABLES_AT_ONCE).collect().await
    }
}

async fn ask<O: Op>(gateway: &Arc<Gateway>, id: TableId, op: fn(TableId) -> O) -> Result<Vec<O::Output>> {
    let (table, keys) = (lg_txn::Table::system(id), KeyRange::default());
    match timeout(PATIENCE, gateway.ask_each(table, &keys, |_| op(id))).await {
        Ok(Err(dropped)) if dropped.state == SqlState::STALE_PLAN => Ok(Vec::new()),
        Ok(answer) => answer,
        Err(_) => Err(error!(SYSTEM_ERROR, "an owner of its tablets did not answer in time")),
    }
}
