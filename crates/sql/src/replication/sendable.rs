//! A slot never skips, so a commit that one could not send is refused.

use lg_catalog::{Entry, Joined};
use lg_types::{Result, error};

use super::leaving::{endings, may_read};
use crate::ddl::Draft;
use crate::session::Session;
use crate::store::Slot;

const LEAVES: &str = "Commit them before the table leaves its publication.";

/// Call under the lease on the catalog's version, for which a new slot waits.
pub async fn check_can_be_sent(session: &mut Session, draft: &Draft) -> Result<()> {
    let (base, current, mut unsendable) = (&*draft.base, &*draft.current, Vec::new());
    for (table, joined) in endings(base, current) {
        if draft.steps_of(table.oid, &session.txn).change_rows() {
            unsendable.push((base, table, joined, LEAVES));
        }
    }
    for table in base.edits(current).filter_map(|edit| edit.new.and_then(Entry::table)) {
        let steps = draft.steps_of(table.oid, &session.txn);
        if steps.withdraw() && steps.change_rows() {
            unsendable.push((current, table, Joined::default(), LEAVES));
        }
        for (publication, joined) in current.publications_of(table) {
            // It may have been changed back.
            let reason = match joined != Joined::default() && steps.republish() && steps.change_rows() {
                true => Some("Commit them apart from the change to its publication."),
                false => steps.unsendable(current, table, |own| publication.operations.contains(&own)),
            };
            unsendable.extend(reason.map(|reason| (current, &**table, joined, reason)));
        }
    }
    let slots = if unsendable.is_empty() { Vec::new() } else { Slot::all(&session.node.gateway).await? };
    for (catalog, table, joined, reason) in unsendable {
        if let Some(slot) = slots.iter().find(|slot| may_read(slot, catalog, table, joined)) {
            let (slot, table) = (&slot.name, &table.name);
            return Err(error!(
                OBJECT_IN_USE,
                "replication slot \"{slot}\" would miss this transaction's changes of table \"{table}\""
            )
            .with_detail(reason));
        }
    }
    Ok(())
}
