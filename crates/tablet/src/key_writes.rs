//! Remembers the writes that kept key shares out, since their rows look like those of any update.

use lg_lease::Holder;
use lg_types::{Key, Mode, Span, Timestamp};

use crate::job::{After, Progress, Serve, Step};
use crate::protocol::KeyWrites;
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
    type Answer = Vec<Option<bool>>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Self::Answer, After)> {
        let known = &tablet.key_writes;
        let answer = |key| {
            let is_written = known.last(key).is_some_and(|at| at > self.since);
            (is_written || known.complete_after <= self.since).then_some(is_written)
        };
        Ok((self.keys.iter().map(answer).collect(), After::Confirmed))
    }
}
