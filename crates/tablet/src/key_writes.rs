//! Remembers the writes that kept key shares out, since their rows look like those of any update.

use lg_lease::{Holder, Term};
use lg_types::{Key, Mode, Span, Timestamp, normalize};

use crate::job::{After, Progress, Serve, Step};
use crate::protocol::{AdmitSharers, KeyNews, KeyWrites};
use crate::tablet::Tablet;

impl Tablet {
    /// Call while its writer still has its leases.
    pub fn note_if_key_write(&mut self, key: &Key, at: Timestamp) {
        if self.locks.claims_against(&Span::Key(key.clone()), Mode::KeyShare).next().is_some() {
            self.key_writes.note(key.clone(), at);
        }
    }

    /// An owner does not know the keys of a load.
    pub fn note_if_key_load(&mut self, loader: Holder) {
        let whole = Span::Range(self.range.clone());
        if self.locks.claims_against(&whole, Mode::KeyShare).any(|claim| claim.holder == loader) {
            self.key_writes.complete_after = self.host.clock.now();
        }
    }
}

impl Serve for KeyWrites {
    type Answer = Vec<KeyNews>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Self::Answer, After)> {
        let known = &tablet.key_writes;
        let answer = |key| {
            let is_written = known.last(key).is_some_and(|at| at > self.since);
            KeyNews {
                has_key_write: (is_written || known.complete_after <= self.since).then_some(is_written),
                may_be_replaced: tablet.replaced_by(key, true) > self.since,
            }
        };
        Ok((self.keys.iter().map(answer).collect(), After::Confirmed))
    }
}

impl Serve for AdmitSharers {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        let holder = Holder::Txn(self.txn);
        if let Some((_, Term::Until(_))) = tablet.locks.status(holder) {
            let spans = normalize(self.keys.iter().cloned().map(Span::Key).collect());
            tablet.locks.admit_sharers(holder, spans.into_iter());
            tablet.wake_granted(false);
        }
        Ok(((), After::Confirmed))
    }
}
