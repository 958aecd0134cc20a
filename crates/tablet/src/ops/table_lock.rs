//! What a lock on a whole table needs beyond its leases.

use lg_lease::{ClaimView, Grant, Holder};
use lg_types::{Key, KeyRange, Mode, Span, Timestamp, Token, TxnId};

use crate::job::{After, Need, Progress, Serve, Step, Stop};
use crate::protocol::{
    AreReadersBarred, AwaitTurn, Bar, BarReaders, IsTableLocked, NoteTableLock, Page, Wait,
};
use crate::record::Entry;
use crate::tablet::Tablet;

/// A range that has only `key`. A claim on it says that its readers are barred, and follows the tablet as any claim does.
/// The empty key, which no row has, stands for the whole table.
pub(super) fn bar(key: &Key) -> Span {
    Span::Range(KeyRange { start: key.clone(), end: Some(key.next()) })
}

impl Tablet {
    /// The end of `holder` will be that of a table lock. Whatever lasts of that lock must wait until this is saved.
    pub(super) fn note_table_locker(&mut self, holder: Holder) {
        if !self.table_lockers.contains(&holder) {
            self.table_lockers.push(holder);
            self.log_table_locks();
        }
    }

    pub fn note_table_unlocked(&mut self) {
        (self.table_unlocked, self.has_seen_table_lock) = (self.host.clock.now(), true);
        self.log_table_locks();
    }

    /// As [`Entry::TableUnlocked`].
    pub fn last_table_lock(&self) -> (Timestamp, bool) {
        match self.table_lockers.is_empty() {
            true => (self.table_unlocked, self.has_seen_table_lock),
            false => (Timestamp::MAX, true),
        }
    }

    pub fn log_table_locks(&mut self) {
        let (at, is_seen) = self.last_table_lock();
        self.log(Entry::TableUnlocked(at, is_seen));
    }

    /// The page for a request that has skipped all of its spans, of which `key` begins one.
    pub(super) fn page_of_skipped(&self, key: &Key, mode: Mode) -> Page {
        let (key, whole) = (Span::Key(key.clone()), Span::Range(self.range.clone()));
        let is_shut = self.locks.claims_against(&key, mode).any(|claim| claim.span.covers(&whole))
            || self.locks.is_behind_all_of(&key, mode, &self.range);
        Page { rest: is_shut.then(|| self.range.clone()), ..Page::default() }
    }

    /// The token by which `holder` keeps all other transactions out of `span`.
    pub(super) fn sole_claim(&self, holder: Holder, span: &Span) -> Option<Token> {
        let claim = |mode| self.locks.claim_on(holder, span, mode);
        claim(Mode::Exclusive).or_else(|| claim(Mode::DefinitionChange)).map(|(_, token)| token)
    }

    /// `false` if `holder` has no [such](Self::sole_claim) lease on `key`.
    pub(super) fn set_bar(&mut self, holder: Holder, key: &Key) -> bool {
        self.set_bar_with(holder, key, None)
    }

    fn set_bar_with(&mut self, holder: Holder, key: &Key, fresh: Option<Token>) -> bool {
        let mode = Mode::Exclusive;
        let Some(token) = self.sole_claim(holder, &Span::Key(key.clone())) else { return false };
        if self.bar_at(key).is_none() {
            self.locks.restore(holder, Grant { span: bar(key), mode, token: fresh.unwrap_or(token) });
        }
        true
    }

    pub(super) fn bar_at(&self, key: &Key) -> Option<Bar> {
        let (Holder::Txn(txn), token) = self.locks.held_exactly(&bar(key))? else { return None };
        Some(Bar { txn, token })
    }
}

impl AwaitTurn {
    pub(super) fn wait(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<((), After)> {
        let (txn, began) = (self.lock.txn, Token(self.lock.began.unwrap_or_default().0));
        let is_granted = |span| tablet.locks.claim_on(Holder::Txn(txn), span, self.lock.mode).is_some();
        // A copy that comes after the grant must leave that alone.
        if self.lock.wait != Wait::Skip && self.lock.spans.iter().all(is_granted) {
            return Ok(((), After::Confirmed));
        }
        let step = self.lock.step(tablet, progress);
        let is_new = self.keeps_place && !tablet.table_claimants.0.contains(&Holder::Txn(txn));
        if is_new && tablet.locks.status(Holder::Txn(txn)).is_some() {
            tablet.table_claimants.0.push(Holder::Txn(txn));
        }
        let after = match step {
            // Shares pass it, and may overlap without end.
            Err(Stop::Wait(Need::Holder(own))) if self.lock.mode == Mode::DefinitionChange => {
                let since = *progress.cut.get_or_insert_with(|| tablet.host.clock.now());
                if let Some(rival) = tablet.earlier_rival(txn, since) {
                    return Err(Need::Holders([own, rival]).into());
                }
                tablet.locks.stand_back(Holder::Txn(txn));
                After::Nothing
            }
            answer => answer?.1,
        };
        self.lock.spans.iter().for_each(|span| tablet.locks.loosen(Holder::Txn(txn), span, began));
        if self.keeps_place {
            tablet.wake_granted(false);
        } else {
            tablet.stop_waiting(txn);
        }
        Ok(((), after))
    }
}

impl Serve for AwaitTurn {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<((), After)> {
        tablet.reopen(Holder::Txn(self.lock.txn));
        self.wait(tablet, progress)
    }

    fn txn(&self) -> Option<TxnId> {
        self.lock.txn()
    }

    fn key(&self) -> Option<&Key> {
        self.lock.key()
    }
}

impl Serve for BarReaders {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        // With a token of its own it ends at a `ROLLBACK TO` that leaves an earlier lock.
        let fresh = Token(tablet.issue()?.0);
        tablet.set_bar_with(Holder::Txn(self.0), &Key::default(), Some(fresh));
        Ok(((), After::Confirmed))
    }
}

impl Serve for AreReadersBarred {
    type Answer = Option<Bar>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Option<Bar>, After)> {
        Ok((tablet.bar_at(&Key::default()), After::Confirmed))
    }
}

impl Serve for IsTableLocked {
    type Answer = bool;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(bool, After)> {
        let ((claimants, ended), key) = (&tablet.table_claimants, Span::Key(Key::default()));
        // One that was taken with `NOWAIT` has stood in no line.
        let barrer = tablet.bar_at(&Key::default()).map(|bar| Holder::Txn(bar.txn));
        let locks_table = |claim: ClaimView| {
            claim.holder != Holder::Txn(self.txn)
                && (claimants.contains(&claim.holder)
                    || Some(claim.holder) == barrer
                    || claim.mode == Mode::DefinitionChange)
        };
        let is_locked = *ended > self.since
            || tablet.locks.claims_against(&key, self.mode).any(locks_table)
            || !claimants.is_empty() && tablet.locks.is_behind_all_of(&key, self.mode, &tablet.range);
        Ok((is_locked, After::Nothing))
    }
}

impl Serve for NoteTableLock {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<((), After)> {
        self.0.step(tablet, progress)?;
        let holder = Holder::Txn(self.0.txn);
        if tablet.locks.status(holder).is_some() {
            tablet.note_table_locker(holder);
        }
        Ok(((), After::Settled))
    }
}
