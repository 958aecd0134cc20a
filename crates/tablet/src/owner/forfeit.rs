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

/// What a tablet starts from in place of its lost log.
pub fn nothing(ceiling: Timestamp) -> Replayed {
    let layout =
        Layout { version: Layout::FORFEITED, columns: Vec::new(), key: Vec::new(), require_lease: false };
    let mut ledger = Ledger::default();
    (ledger.ceiling, ledger.layout) = (ceiling, Some(Arc::new(layout)));
    Replayed { ledger, oldest_snapshot: ceiling, ..Replayed::default() }
}

/// For a tablet that has stopped, and will be reopened.
pub async fn segments(node: &Node, slot: &Arc<Slot>, agreed: &Loss) -> Result<()> {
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
        // A reader's copy would keep the rows that are gone.
        tablet.rows.forget_changes_until(tablet.host.clock.now(), lg_rows::Cutoff::Loss);
        tablet.log(Entry::Segments { manifest: tablet.rows.manifest(), flushed: Lsn::default() });
        if let Some(layout) = tablet.ledger.layout.as_deref().filter(|_| !agreed.ranges.is_empty()) {
            let layout = Some(Arc::new(Layout { version: Layout::FORFEITED, ..layout.clone() }));
            tablet.log(Entry::Write(Batch { at: tablet.host.clock.now(), rows: Vec::new(), layout }));
        }
    };
    slot.on(save).await;
    Ok(())
}

impl Tablet {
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
