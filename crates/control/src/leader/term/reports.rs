//! Keeps each owner's account of its tablets, for balancing and for placing new tables.

use std::sync::Arc;

use lg_types::NodeId;

use super::Term;
use crate::leader::balance::shows_busy_pieces;
use crate::protocol::{Answer, Reports};
use crate::report::Revision;

impl Term {
    pub(super) fn revise_report(&mut self, owner: NodeId, revision: &Revision) -> Answer {
        let last = self.leader.accounts.lock().get(&owner).cloned();
        let known = self.report_ids.get(&owner).copied().flatten().zip(last.as_deref());
        let Some(report) = revision.apply(known) else {
            return Answer::Refused("the leader has another report".into());
        };
        self.take_report(owner, Some(revision.id), Arc::new(report));
        Answer::Done
    }

    pub(super) fn take_report(&mut self, owner: NodeId, id: Option<u64>, report: Arc<Reports>) {
        self.report_ids.insert(owner, id);
        self.planner.set_owned_bytes(owner, report.values().map(|tablet| tablet.bytes).sum());
        let last = self.leader.accounts.lock().insert(owner, report.clone());
        if last.is_some_and(|last| shows_busy_pieces(&last, &report)) {
            self.leader.busy_tablet_split.notify_one();
        }
    }
}
