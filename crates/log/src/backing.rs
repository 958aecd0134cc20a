//! What keeps an owner from answering when its stores have twins.
//!
//! A successor cannot tell a store that has restarted from a second process, on a copy of its disk. That one's seal leaves
//! the first free to confirm. And after a power cut no other seal is to be had, so here only time can part two owners.
//!
//! So besides its three confirmations, an owner needs *backing*: so many stores have lately found its log unsealed that any
//! two may have twins, and a successor must still have sealed one. A successor that relies on another run's seal lets that
//! run out before it serves. One that does not, as in an ordinary takeover, waits for nothing and trusts no clock.

use std::time::Duration;

use lg_shard::coding::PARITY;
use lg_types::cluster::{TRIO, Trios};

/// How long a store's answer backs an owner, from when it was asked.
pub(crate) const TERM: Duration = Duration::from_millis(600);
/// With older backing an owner asks all its stores, so that it seldom has to wait for more than three.
pub(crate) const RENEW_AFTER: Duration = Duration::from_millis(300);
/// What a successor waits, with room for clocks that run at different rates.
pub(crate) const OUTWAIT: Duration = Duration::from_millis(750);

/// Whether these seats make a quorum without any two of them.
pub(crate) fn is_enough(trios: Trios, seats: impl Iterator<Item = usize>) -> bool {
    let mut by_trio = [0; 4];
    seats.for_each(|seat| by_trio[usize::from(trios.at(seat))] += 1);
    by_trio.iter().sum::<usize>() >= TRIO + PARITY + usize::from(by_trio[1..].contains(&TRIO))
}
