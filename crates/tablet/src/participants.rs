//! Which tablets a prepared transaction involves, and which of them each must ask about it.
//!
//! If they are two, each lists both and asks both. That costs the square of their number, so more have a *hub*
//! instead. It alone lists all and counts the votes. The others list their own keys, and follow the hub.

use lg_types::cluster::TabletInfo;
use lg_types::{Key, KeyRange, TableId};

/// A transaction over more tablets has a hub.
const FEW: usize = 2;

/// An empty range names the hub: whichever tablet has its start.
pub type Participants = Vec<(TableId, KeyRange)>;

/// What a gateway tells each tablet of the others.
pub struct Roster {
    /// In key order.
    all: Participants,
}

impl Roster {
    /// The ranges must not overlap.
    pub fn new(mut all: Participants) -> Roster {
        all.sort_by(|a, b| order(a).cmp(&order(b)));
        Roster { all }
    }

    pub fn all(&self) -> &Participants {
        &self.all
    }

    pub fn for_tablet(&self, tablet: &TabletInfo) -> Participants {
        if self.all.len() <= FEW {
            return self.all.clone();
        }
        let (table, key) = order(&self.all[0]);
        let mut listed = if table == tablet.table && tablet.range.contains(key) {
            union(self.all.clone())
        } else {
            // Several, if tablets have merged since the list was made.
            let is_before = |(table, keys): &(TableId, KeyRange)| {
                (*table, keys.ends_after(&tablet.range.start)) < (tablet.table, true)
            };
            let rest = self.all[self.all.partition_point(is_before)..].iter();
            rest.take_while(|own| lies_in(own, tablet.table, &tablet.range)).cloned().collect()
        };
        listed.push((table, KeyRange { start: key.clone(), end: Some(key.clone()) }));
        listed
    }
}

fn order((table, keys): &(TableId, KeyRange)) -> (TableId, &Key) {
    (*table, &keys.start)
}

pub(crate) fn lies_in((own, keys): &(TableId, KeyRange), table: TableId, range: &KeyRange) -> bool {
    *own == table && keys.overlaps(range)
}

/// The same keys and hub, in as few ranges as can be.
pub(crate) fn union(all: Participants) -> Participants {
    let (mut hub, mut all): (Participants, Participants) =
        all.into_iter().partition(|(_, keys)| keys.is_empty());
    all.sort_by_key(|(table, _)| *table);
    let joined = all.chunk_by(|a, b| a.0 == b.0).flat_map(|same| {
        let ranges = KeyRange::union(same.iter().map(|(_, keys)| keys.clone()).collect());
        ranges.into_iter().map(|keys| (same[0].0, keys))
    });
    joined.chain(hub.pop()).collect()
}

/// Those whom one tablet asks how a transaction ended. They are also the only ones that may ask it.
#[derive(Clone)]
pub(crate) struct Peers {
    pub keys: Participants,
    /// Otherwise it is only the hub, whose own vote decides nothing.
    pub are_all: bool,
}

impl Peers {
    pub fn of(tablet: &TabletInfo, listed: &Participants) -> Peers {
        match listed.iter().find(|(_, keys)| keys.is_empty()) {
            Some((table, KeyRange { start, .. }))
                if *table != tablet.table || !tablet.range.contains(start) =>
            {
                let hub = KeyRange { start: start.clone(), end: Some(start.next()) };
                Peers { keys: vec![(*table, hub)], are_all: false }
            }
            _ => Peers { keys: listed.clone(), are_all: true },
        }
    }
}
