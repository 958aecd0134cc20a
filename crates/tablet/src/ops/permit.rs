//! Whether rows may be written. Commits, prepares, loads, one-row statements and counters all ask [`Tablet::permit`].

use lg_lease::Holder;
use lg_log::Fence;
use lg_types::{Error, Key, Mode, Span, error};

use super::{disks_full, no_layout, not_exclusive};
use crate::job::Step;
use crate::tablet::Tablet;

#[derive(Clone, Copy)]
pub(super) struct Writing {
    /// Not all its rows are deleted.
    pub adds: bool,
    /// The table's definition changes with it, so only its gateway knows which rows were written under which.
    pub sets_layout: bool,
}

impl Tablet {
    /// The exclusive lease by which `holder` has `key`.
    pub(super) fn fence_of(&self, holder: Holder, key: &Key) -> Step<Fence> {
        let span = Span::Key(key.clone());
        let (_, token) = self.locks.claim_on(holder, &span, Mode::Exclusive).ok_or_else(not_exclusive)?;
        Ok(Fence { span, token })
    }

    /// Fails unless `holder` may now write rows under `fences`, which are its own.
    pub(super) fn permit(&self, holder: Holder, fences: &[Fence], writing: Writing) -> Step<()> {
        fences.iter().for_each(|fence| self.locks.check_sole_writer(holder, &fence.span, fence.token));
        let is_explicit = |fence: &Fence| self.ledger.leases.contains_key(&fence.token);
        let refusal = match &self.ledger.layout {
            _ if self.ledger.retired => being_dropped(),
            _ if writing.adds && self.cannot_flush => disks_full(),
            _ if writing.sets_layout => return Ok(()),
            None => no_layout(),
            Some(layout) if layout.require_lease && !fences.iter().all(is_explicit) => {
                error!(NOT_IN_PREREQUISITE_STATE, "this table takes writes only under an explicit lease")
            }
            Some(_) => return Ok(()),
        };
        Err(refusal.into())
    }
}

pub(super) fn being_dropped() -> Error {
    error!(SERIALIZATION_FAILURE, "the table is being dropped")
}
