//! Changes the mode of an explicit lease, which keeps its token and its term.

use lg_lease::{Grant, Holder};
use lg_types::{Error, Mode, Span};

use super::lost_lease;
use crate::job::{After, Need, Progress, Serve, Step};
use crate::ledger::Lease;
use crate::protocol::Convert;
use crate::record::Entry;
use crate::tablet::Tablet;

impl Serve for Convert {
    type Answer = bool;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(bool, After)> {
        let (Convert { token, mode, user }, holder) = (*self, Holder::Lease(self.token));
        let lease = tablet.live_lease(token).ok_or_else(|| lost_lease(token))?.clone();
        let (span @ Span::Key(_), Mode::Shared | Mode::Exclusive) = (lease.span.clone(), mode) else {
            return Err(Error::internal("this lease cannot take that mode").into());
        };
        // That commit may have been acknowledged, and may be the user's own.
        if let Some((writer, ..)) = tablet.locks.pinned_against(&span, mode).next() {
            return Err(Need::Holder(writer).into());
        }
        let is_free = tablet.locks.claims_against(&span, mode).all(|claim| claim.holder == holder);
        if !is_free || user < lease.user {
            return Ok((false, After::Settled));
        }
        tablet.log(Entry::Grant(token, Lease { mode, user, ..lease }));
        tablet.locks.convert(holder, Grant { span, mode, token });
        tablet.wake_granted(false);
        Ok((true, After::Saved))
    }
}
