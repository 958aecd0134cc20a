//! Holds the spans of an acquire with a name, which other tries of it may be after too.

use std::time::Duration;

use lg_lease::Holder;
use lg_types::{Error, Key, Mode, Span, Token, TxnId};

use super::explicit::label;
use super::{DECISION_PATIENCE, Want, check_count, not_in_time};
use crate::job::{After, Need, Progress, Serve, Step};
use crate::protocol::{FindNamed, LockNamed, MAX_SPANS, Wait};
use crate::tablet::Tablet;

impl LockNamed {
    /// Another transaction that holds `span`, and may be about to turn that into a lease of this name.
    fn other_try(&self, tablet: &Tablet, span: &Span) -> Option<Holder> {
        let (own, locks) = (Holder::Txn(self.txn), &tablet.locks);
        let since = |holder| locks.claim_on(holder, span, self.named.mode).map(|(_, since)| since);
        let is_other = |holder: &Holder| matches!(holder, Holder::Txn(_)) && *holder != own;
        // Labels do not follow a tablet that moves, so what is promised of `seen` cannot rest on them.
        let older = self.seen.and_then(|seen| {
            locks
                .holding_any(span)
                .filter(is_other)
                .find(|&other| since(other).is_some_and(|since| since < seen))
        });
        let mut namesakes = locks.labelled(label(&self.named.name, None)).filter(is_other);
        older.or_else(|| namesakes.find(|&other| since(other).is_some() && since(own).is_none()))
    }

    /// The line does this for a request that is exclusive and queues. Others would pass that try, or take it for a rival.
    fn await_other_tries(&self, tablet: &Tablet, span: &Span, progress: &mut Progress) -> Step<()> {
        let limit = match self.wait {
            Wait::For(Duration::ZERO) | Wait::Skip => Some(DECISION_PATIENCE),
            _ if self.named.mode == Mode::Exclusive => return Ok(()),
            Wait::For(limit) => Some(limit),
            Wait::Forever => None,
        };
        let Some(other) = self.other_try(tablet, span) else { return Ok(()) };
        let now = tablet.uptime.instant();
        progress.deadline = progress.deadline.or(limit.and_then(|limit| now.checked_add(limit)));
        if progress.deadline.is_some_and(|deadline| deadline <= now) {
            return Err(not_in_time().into());
        }
        Err(Need::Holder(other).into())
    }

    fn earlier(&self, tablet: &mut Tablet, whole: &Span) -> Option<Token> {
        let FindNamed { name, mode, role, .. } = &self.named;
        tablet.named_lease(name, whole, *mode, role)
    }
}

impl Serve for LockNamed {
    type Answer = Vec<Option<Token>>;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Self::Answer, After)> {
        let spans = &self.named.spans;
        check_count(spans.len(), MAX_SPANS)?;
        if progress.since.is_none() {
            progress.arrived = self.began;
        }
        let fresh = tablet.issue()?;
        tablet.enter(self.txn, progress, fresh)?;
        tablet.locks.label(Holder::Txn(self.txn), label(&self.named.name, None));
        progress.passes_table_locks = self.passes_table_locks;
        let want = Want { txn: self.txn, mode: self.named.mode, wait: self.wait, fresh };
        while let Some(whole) = spans.get(self.found.len()) {
            let span = whole.clip(&tablet.range);
            let span = span.ok_or_else(|| Error::internal("a lease was sent to the wrong tablet"))?;
            self.await_other_tries(tablet, &span, progress)?;
            let earlier = self.earlier(tablet, whole);
            if earlier.is_none() {
                tablet.await_decisions(want, &span, progress)?;
                tablet.take(want, &span, progress)?;
            } else {
                // It may have been in line for this span, or have reserved it.
                tablet.stop_waiting(self.txn);
            }
            self.found.push(earlier);
        }
        Ok((std::mem::take(&mut self.found), After::Settled))
    }

    fn txn(&self) -> Option<TxnId> {
        Some(self.txn)
    }

    fn key(&self) -> Option<&Key> {
        self.named.spans.first().map(Span::start)
    }
}
