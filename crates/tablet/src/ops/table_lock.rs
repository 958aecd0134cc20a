//! What a lock on a whole table needs beyond its leases.

use lg_lease::{Grant, Holder};
use lg_types::{Key, KeyRange, Mode, Span, Token, TxnId};

use crate::job::{After, Progress, Serve, Step};
use crate::protocol::{AreReadersBarred, AwaitTurn, Bar, BarReaders, NoteTableLock};
use crate::tablet::Tablet;

/// A range that no row is in. A claim on it says that readers are barred, and follows the tablet as any claim does.
pub(super) fn bar() -> Span {
    Span::Range(KeyRange { start: Key::default(), end: Some(Key::default().next()) })
}

impl Serve for AwaitTurn {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<((), After)> {
        let (_, after) = self.lock.step(tablet, progress)?;
        let (txn, began) = (self.lock.txn, Token(self.lock.began.unwrap_or_default().0));
        self.lock.spans.iter().for_each(|span| tablet.locks.loosen(Holder::Txn(txn), span, began));
        if self.keeps_place {
            tablet.wake_granted(false);
        } else {
            tablet.stop_waiting(txn);
        }
        Ok(((), after))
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
        let (holder, span, mode) = (Holder::Txn(self.0), bar(), Mode::Exclusive);
        if let Some((_, token)) = tablet.locks.claim_on(holder, &span, mode)
            && tablet.locks.held_exactly(&span).is_none()
        {
            tablet.locks.restore(holder, Grant { span, mode, token });
        }
        Ok(((), After::Confirmed))
    }
}

impl Serve for AreReadersBarred {
    type Answer = Option<Bar>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Option<Bar>, After)> {
        let Some((Holder::Txn(txn), token)) = tablet.locks.held_exactly(&bar()) else {
            return Ok((None, After::Confirmed));
        };
        Ok((Some(Bar { txn, token }), After::Confirmed))
    }
}

impl Serve for NoteTableLock {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<((), After)> {
        let (vouched, holder) = (self.0.step(tablet, progress)?, Holder::Txn(self.0.txn));
        tablet.table_lockers.extend(tablet.locks.status(holder).map(|_| holder));
        Ok(vouched)
    }
}
