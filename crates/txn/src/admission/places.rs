//! Counts the requests that hold a place, without a lock. A place lasts until the end of the next round.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU16, AtomicU64};

/// Two rounds' worth of these fit in a count.
pub const MOST: u16 = 16_384;

pub struct Places {
    counts: AtomicU64,
    limit: AtomicU16,
}

#[derive(Clone, Copy)]
pub struct Round(u32);

#[derive(Clone, Copy)]
struct Counts {
    round: u32,
    /// Places taken in this round, and in the last.
    taken: [u16; 2],
}

impl Counts {
    fn unpack(word: u64) -> Counts {
        Counts { round: (word >> 32) as u32, taken: [word as u16, (word >> 16) as u16] }
    }

    fn pack(self) -> u64 {
        u64::from(self.round) << 32 | u64::from(self.taken[1]) << 16 | u64::from(self.taken[0])
    }

    fn sum(self) -> u16 {
        self.taken[0] + self.taken[1]
    }
}

impl Places {
    pub fn new(limit: u16) -> Places {
        Places { counts: AtomicU64::new(0), limit: limit.into() }
    }

    pub fn limit(&self) -> u16 {
        self.limit.load(SeqCst)
    }

    pub fn set_limit(&self, limit: u16) {
        self.limit.store(limit, SeqCst);
    }

    pub fn taken(&self) -> u16 {
        Counts::unpack(self.counts.load(SeqCst)).sum()
    }

    pub fn take(&self) -> Option<Round> {
        let limit = self.limit();
        let before = self.update(|counts| (counts.sum() < limit).then(|| counts.taken[0] += 1));
        before.map(|counts| Round(counts.round))
    }

    pub fn give_back(&self, Round(taken_in): Round) {
        self.update(|counts| {
            counts.taken.get_mut(counts.round.wrapping_sub(taken_in) as usize).map(|taken| *taken -= 1)
        });
    }

    /// Whether two whole rounds have passed since then.
    pub fn is_long_ago(&self, Round(then): Round) -> bool {
        Counts::unpack(self.counts.load(SeqCst)).round.wrapping_sub(then) > 2
    }

    pub fn end_round(&self) {
        self.update(|counts| {
            *counts = Counts { round: counts.round.wrapping_add(1), taken: [0, counts.taken[0]] };
            Some(())
        });
    }

    /// Returns the counts from before the change, if one was made.
    fn update(&self, change: impl Fn(&mut Counts) -> Option<()>) -> Option<Counts> {
        let changed = |word| {
            let mut counts = Counts::unpack(word);
            change(&mut counts).map(|()| counts.pack())
        };
        self.counts.fetch_update(SeqCst, SeqCst, changed).ok().map(Counts::unpack)
    }
}
