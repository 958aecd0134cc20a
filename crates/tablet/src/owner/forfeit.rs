//! Giving up rows that more than two nodes have lost, once an operator has seen which they are.
//!
//! The table's indexes no longer match it. So the same record that drops the rows gives the tablet a layout
//! that no statement is planned for, and the change that rebuilds the indexes gives it a true one again.

use std::sync::Arc;

use lg_log::Lsn;
use lg_types::cluster::{ClusterMap, Loss, LossKind, Wish};
use lg_types::{Error, Result, Timestamp};
use lg_value::Layout;

use super::Node;
use super::slot::Slot;
use crate::ledger::{Batch, Ledger};
use crate::record::{Entry, Replayed};
use crate::tablet::Tablet;

/// If control asks to give up exactly `loss`, the time above which tokens must go on.
pub fn is_wished(wish: Option<&Wish>, loss: &Loss, map: &ClusterMap) -> Option<Timestamp> {
    let Some(Wish::Forfeit(agreed, above)) = wish else { return None };
    (agreed == loss && loss.awaited(map).is_empty()).then_some(*above)
}

fn forfeited(layout: Option<&Layout>) -> Arc<Layout> {
    let (columns, key) = layout.map(|own| (own.columns.clone(), own.key.clone())).unwrap_or_default();
    Arc::new(Layout { version: Layout::FORFEITED, columns, key, require_lease: false })
}

/// What a tablet starts from in place of its lost log.
pub fn nothing(ceiling: Timestamp) -> Replayed {
    let mut ledger = Ledger::default();
    (ledger.ceiling, ledger.layout) = (ceiling, Some(forfeited(None)));
    Replayed { ledger, oldest_snapshot: ceiling, ..Replayed::default() }
}

/// For a tablet that has stopped, and will be reopened.
pub async fn segments(node: &Node, slot: &Arc<Slot>, agreed: &Loss) -> Result<()> {
    if agreed.kind == LossKind::Forfeited {
        let marked = slot.on(|tablet| tablet.may_forfeit().then(|| tablet.mark_forfeited())).await;
        return marked.ok_or_else(|| Error::internal("its layout is being changed"));
    }
    let map = node.control.map();
    let start = |tablet: &mut Tablet| {
        tablet
            .rows
            .loss(slot.info.id, &map)
            .filter(|loss| loss == agreed && tablet.may_forfeit())
            .and_then(|_| tablet.rows.forfeit(&map))
    };
    let job = slot.on(start).await.ok_or_else(|| Error::internal("its loss has changed"))?;
    let edit = job.run().await?;
    let save = |tablet: &mut Tablet| {
        tablet.rows.install(edit);
        if !agreed.ranges.is_empty() {
            tablet.rows.refuse_earlier_snapshots();
        }
        // A reader's copy would keep the rows that are gone.
        tablet.rows.forget_changes_until(tablet.host.clock.now(), lg_rows::Cutoff::Loss);
        tablet.log(Entry::Segments { manifest: tablet.rows.manifest(), flushed: Lsn::default() });
        if !agreed.ranges.is_empty() {
            tablet.mark_forfeited();
        }
    };
    slot.on(save).await;
    Ok(())
}

impl Tablet {
    fn mark_forfeited(&mut self) {
        let layout = Some(forfeited(self.ledger.layout.as_deref()));
        self.log(Entry::Write(Batch { at: self.host.clock.now(), rows: Vec::new(), layout }));
    }

    /// A prepared layout would replace the mark of the loss.
    pub(super) fn may_forfeit(&self) -> bool {
        self.ledger.prepared.values().all(|prepared| prepared.batch.layout.is_none())
    }

    pub fn is_forfeited(&self) -> bool {
        self.ledger.layout.as_ref().is_some_and(|layout| layout.version == Layout::FORFEITED)
    }

    pub(super) fn loss(&self, slot: &Slot, map: &ClusterMap) -> Option<Loss> {
        let (table, tablet, kind) = (slot.info.table, slot.info.id, LossKind::Forfeited);
        let forfeited = || Loss { table, tablet, kind, ranges: Vec::new(), nodes: Vec::new() };
        self.rows.loss(tablet, map).or_else(|| self.is_forfeited().then(forfeited))
    }
}
