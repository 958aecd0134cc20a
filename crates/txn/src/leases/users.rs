//! Lets others see which explicit leases a connection has, by the names under which it uses them.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use lg_types::{RequestId, Timestamp, Token};
use parking_lot::Mutex;

use super::{Lease, Leases};
use crate::advisory::Locks;

/// Only its connection changes it.
#[derive(Default)]
pub struct LeaseUsers {
    /// The user and the token of one lease, or zeros. Most connections have no more, and so take no lock.
    first: [AtomicU64; 2],
    others: Mutex<BTreeSet<[u64; 2]>>,
    advisory: Mutex<Weak<Locks>>,
}

fn entry(&Lease { user: RequestId(Timestamp(user)), token: Token(token), .. }: &Lease) -> [u64; 2] {
    [user, token]
}

impl LeaseUsers {
    pub fn all(&self) -> Vec<RequestId> {
        let mut all = Vec::from_iter(self.others.lock().iter().map(|&[user, _]| user));
        all.extend(Some(self.first[0].load(Relaxed)).filter(|&user| user != 0));
        let advisory = self.advisory.lock().upgrade().into_iter().flat_map(|locks| locks.users());
        all.into_iter().map(|user| RequestId(Timestamp(user))).chain(advisory).collect()
    }

    pub(super) fn add(&self, lease: &Lease) {
        if !self.replace_first([0; 2], entry(lease)) {
            self.others.lock().insert(entry(lease));
        }
    }

    pub(super) fn remove(&self, lease: &Lease) {
        if !self.replace_first(entry(lease), [0; 2]) {
            self.others.lock().remove(&entry(lease));
        }
    }

    fn replace_first(&self, old: [u64; 2], new: [u64; 2]) -> bool {
        let is_there = self.first.each_ref().map(|word| word.load(Relaxed)) == old;
        if is_there {
            self.first.iter().zip(new).for_each(|(word, value)| word.store(value, Relaxed));
        }
        is_there
    }
}

impl Leases {
    pub fn shown_in(users: Arc<LeaseUsers>) -> Leases {
        Leases { users: Some(users), ..Leases::default() }
    }

    /// Detaches them all, and stops refusing any keys.
    pub fn discard(&mut self) {
        self.users.iter().for_each(|users| self.iter().for_each(|lease| users.remove(lease)));
        *self = Leases { users: self.users.take(), ..Leases::default() };
    }

    pub(crate) fn show_advisory(&self, locks: &Arc<Locks>) {
        self.users.iter().for_each(|users| *users.advisory.lock() = Arc::downgrade(locks));
    }
}
