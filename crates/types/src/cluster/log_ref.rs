//! Where a log lives, and which of its stores make a quorum.
//!
//! One rule gives both quorums. A successor may leave unsealed any stores that the log can do without, and an owner has
//! authority from any that it cannot. The rule is saved with the log, so no later change of a zone can part the two.

use serde::{Deserialize, Serialize};

use super::{ClusterMap, MIN_NODES, Member};
use crate::{BootId, Epoch, NodeId};

/// The code survives the loss of two shards, so no more may share a zone.
pub const ZONE_SHARDS: usize = 2;
/// A zone's two stores, and their spare.
pub const TRIO: usize = ZONE_SHARDS + 1;
/// A trio in each of three zones. With a fourth spare, a stale write could reach the four stores that keep a record.
pub const LARGEST_GROUP: usize = 9;

/// Where one epoch's log lives.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct LogRef {
    pub epoch: Epoch,
    pub members: Vec<Member>,
    pub trios: Trios,
}

/// For each seat of a group, the number of its trio: the three members that shared a zone when the log began.
/// Zero is for none, as without zones, or in a zone that has too few members to hold more than its two shards.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Trios([u8; LARGEST_GROUP]);

impl LogRef {
    /// The log that `group` would begin now. Unless all have zones, each machine counts as one.
    pub fn new(epoch: Epoch, group: &[NodeId], map: &ClusterMap) -> LogRef {
        let members = Vec::from_iter(group.iter().filter_map(|node| Some(map.nodes.get(node)?.member())));
        let zones: Option<Vec<_>> = members.iter().map(|member| map.zone(member.node)).collect();
        let machines = || members.iter().map(|member| map.nodes[&member.node].machine.as_str()).collect();
        LogRef { epoch, trios: Trios::of(&zones.unwrap_or_else(machines)).unwrap_or_default(), members }
    }

    /// The owner in that epoch, which comes first in its group.
    pub fn writer(&self) -> Option<Member> {
        self.members.first().copied()
    }

    pub fn seats(&self, which: impl Fn(Member) -> bool) -> impl Iterator<Item = usize> {
        (0..self.members.len()).filter(move |&seat| which(self.members[seat]))
    }

    pub fn can_do_without(&self, which: impl Fn(Member) -> bool) -> bool {
        self.trios.can_do_without(self.seats(which))
    }
}

impl Trios {
    /// `None` unless six shards can lie two to a zone, and a zone's loss leaves enough stores to seal.
    fn of(zones: &[&str]) -> Option<Trios> {
        let (mut trios, mut room) = (Trios::default(), 0);
        for zone in std::collections::BTreeSet::from_iter(zones) {
            let seats = Vec::from_iter((0..zones.len()).filter(|&seat| zones[seat] == *zone));
            room += seats.len().min(ZONE_SHARDS);
            let number = match seats.len() {
                ..TRIO => 0,
                TRIO => trios.count() + 1,
                _ => return None,
            };
            for seat in seats {
                *trios.0.get_mut(seat)? = number;
            }
        }
        (room >= MIN_NODES).then_some(trios)
    }

    pub fn count(self) -> u8 {
        self.0.into_iter().fold(0, u8::max)
    }

    pub fn at(self, seat: usize) -> u8 {
        self.0.get(seat).copied().unwrap_or(0)
    }

    /// Whether a successor may go on without these seats: any two, or one trio.
    pub fn can_do_without(self, mut seats: impl Iterator<Item = usize>) -> bool {
        match std::array::from_fn(|_| seats.next().map(|seat| self.at(seat))) {
            [Some(first), Some(second), Some(third), fourth] => {
                fourth.is_none() && first != 0 && [second, third] == [first; 2]
            }
            _ => true,
        }
    }

    /// The first of `seats` that can take a shard each: two of each trio, and the rest from outside the trios.
    pub fn spread(self, seats: impl Iterator<Item = usize>) -> impl Iterator<Item = usize> {
        let mut room = [ZONE_SHARDS; LARGEST_GROUP / TRIO + 1];
        room[0] = MIN_NODES - ZONE_SHARDS * usize::from(self.count());
        seats.filter(move |&seat| {
            let room = &mut room[usize::from(self.at(seat))];
            std::mem::replace(room, room.saturating_sub(1)) > 0
        })
    }

    pub fn can_spread(self, seats: impl Iterator<Item = usize>) -> bool {
        self.spread(seats).count() == MIN_NODES
    }
}

/// Each member's trio is in the bits above its id, which were zero before version 4.
#[derive(Serialize, Deserialize)]
struct Stored(Epoch, Vec<(u16, BootId)>);

impl From<LogRef> for Stored {
    fn from(LogRef { epoch, members, trios }: LogRef) -> Stored {
        let stored =
            |(seat, Member { node, boot })| (node.0 | u16::from(trios.at(seat)) << NodeId::BITS, boot);
        Stored(epoch, members.into_iter().enumerate().map(stored).collect())
    }
}

impl From<Stored> for LogRef {
    fn from(Stored(epoch, stored): Stored) -> LogRef {
        let trio = |seat: usize| stored.get(seat).map_or(0, |(bits, _)| (bits >> NodeId::BITS) as u8 & 0b11);
        let member = |&(bits, boot): &(u16, _)| Member { node: NodeId(bits & NodeId::MAX.0), boot };
        LogRef {
            epoch,
            members: stored.iter().map(member).collect(),
            trios: Trios(std::array::from_fn(trio)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seats(set: u16) -> impl Iterator<Item = usize> {
        (0..LARGEST_GROUP).filter(move |seat| set >> seat & 1 == 1)
    }

    /// Every way to deal six to nine members out over up to five zones.
    fn groups() -> impl Iterator<Item = Vec<&'static str>> {
        let sizes = (0..100_000).map(|digits| [1, 10, 100, 1000, 10_000].map(|place| digits / place % 10));
        let deal = |sizes: [usize; 5]| {
            ["a", "b", "c", "d", "e"]
                .into_iter()
                .zip(sizes)
                .flat_map(|(zone, size)| vec![zone; size])
                .collect()
        };
        sizes.filter(|sizes| sizes.is_sorted() && (6..=9).contains(&sizes.iter().sum::<usize>())).map(deal)
    }

    #[test]
    fn a_seal_meets_every_confirmation_and_three_stores_of_every_save() {
        for zones in groups() {
            let (trios, sets) = (Trios::of(&zones).unwrap_or_default(), 0..1u16 << zones.len());
            for unsealed in sets.clone().filter(|set| trios.can_do_without(seats(*set))) {
                for asked in sets.clone().filter(|set| !trios.can_do_without(seats(*set))) {
                    let least = if asked.count_ones() >= 6 { 3 } else { 1 };
                    assert!((asked & !unsealed).count_ones() >= least, "{zones:?}: {asked:b}, {unsealed:b}");
                }
            }
        }
    }

    #[test]
    fn a_log_with_trios_does_without_any_zone_and_gives_it_two_shards_at_most() {
        let fit = Vec::from_iter(groups().filter_map(|zones| Some((Trios::of(&zones)?, zones))));
        assert!(fit.iter().any(|(trios, _)| trios.count() == 3));
        for (trios, zones) in fit {
            assert!(trios.can_spread(0..zones.len()), "{zones:?}");
            for zone in &zones {
                let is_in = |seat: &usize| zones[*seat] == *zone;
                assert!(trios.can_do_without((0..zones.len()).filter(is_in)), "{zones:?}");
                assert!(trios.spread(0..zones.len()).filter(is_in).count() <= ZONE_SHARDS, "{zones:?}");
            }
        }
    }
}
