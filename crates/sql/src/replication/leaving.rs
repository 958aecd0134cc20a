//! A table's unsent changes go when it leaves a publication. A slot never skips, so the table must wait for its slots.

use std::collections::BTreeSet;
use std::time::Duration;

use lg_catalog::{Catalog, Entry, Joined, Oid, Table};
use lg_txn::Wait;
use lg_types::{Result, SqlState, error};
use tokio::time::{Instant, sleep};

use super::slot::reader_of;
use super::source::Source;
use crate::feed::ROUND;
use crate::server::Node;
use crate::store::Slot;

/// Some clients confirm only every 10 s. Other changes to the catalog wait meanwhile.
const PATIENCE: Duration = Duration::from_secs(30);

/// Each table's places in publications that end, or that will send other operations or have another name.
pub(super) fn endings<'a>(base: &'a Catalog, new: &'a Catalog) -> Vec<(&'a Table, Joined)> {
    let terms = |catalog: &'a Catalog, oid: Oid| {
        catalog.entry(oid)?.publication().map(|own| (&own.name, &own.operations))
    };
    let mut endings = Vec::new();
    for edit in base.edits(new) {
        let Some(table) = edit.old.and_then(Entry::table) else { continue };
        let ended = table.publications.iter().filter(|&(oid, joined)| {
            edit.new.and_then(Entry::table).and_then(|own| own.publications.get(oid)) != Some(joined)
                || terms(base, *oid) != terms(new, *oid)
        });
        endings.extend(BTreeSet::from_iter(ended.map(|own| *own.1)).into_iter().map(|own| (&**table, own)));
    }
    endings
}

/// A slot knows only the tables that it has read, and not its publications. So any later table may be one of its own.
pub(super) fn may_read(slot: &Slot, base: &Catalog, table: &Table, joined: Joined) -> bool {
    (joined == Joined::default() || slot.shapes.since(table.oid, joined).is_some())
        && base.may_publish(table) == Some(slot.database)
}

async fn is_behind(node: &Node, slot: &Slot, base: &Catalog, table: &Table, joined: Joined) -> Result<bool> {
    if !may_read(slot, base, table, joined) {
        return Ok(false);
    }
    let since = slot.shapes.since(table.oid, joined);
    let has_changes = async {
        let mut follower = Source::open(node, (base, table), joined.at, (slot.confirmed, since))?.follower;
        let until = node.gateway.time_of(&[follower.envelope.shape.storage, table.id]).await?;
        follower.look_ahead(node, until).await?;
        Ok(follower.time() <= until)
    };
    // Without the table, the slot would no longer notice that it has lost changes.
    let found: Result<bool> = has_changes.await;
    found.or_else(|error| if error.state == SqlState::SNAPSHOT_TOO_OLD { Ok(true) } else { Err(error) })
}

/// Call before `new` commits, while its changed tables are leased. It waits only for slots that are being read.
pub async fn await_slots(node: &Node, base: &Catalog, new: &Catalog, wait: Wait) -> Result<()> {
    let endings = endings(base, new);
    if endings.is_empty() {
        return Ok(());
    }
    let deadline = Instant::now() + if let Wait::For(time) = wait { time.min(PATIENCE) } else { PATIENCE };
    let mut slots = Slot::all_past_tails(&node.gateway).await?;
    for (table, joined) in endings {
        let mut passed = 0;
        while let Some(slot) = slots.get(passed) {
            if !is_behind(node, slot, base, table, joined).await? {
                passed += 1;
            } else if reader_of(node, slot).is_some() && Instant::now() < deadline {
                sleep(ROUND).await;
                (slots, passed) = (Slot::all_past_tails(&node.gateway).await?, 0);
            } else {
                return Err(error!(
                    OBJECT_IN_USE,
                    "replication slot \"{}\" has yet to deliver changes of table \"{}\"",
                    slot.name,
                    table.name
                )
                .with_detail(
                    "They would be lost. Let its client catch up, or drop the slot, and try again.",
                ));
            }
        }
    }
    Ok(())
}
