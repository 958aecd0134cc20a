//! Everything but rows that outlives an owner: explicit leases, prepares, outcomes and the clock's ceiling.
//!
//! The owner applies an entry as it appends it, and a successor applies the same entries as it replays them.
//! So the ledger runs ahead of what is saved, and an answer drawn from it waits for the log's tail.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lg_lease::Grant;
use lg_rows::{LoadId, Loaded};
use lg_types::{
    Error, HashMap, Key, KeyRange, Mode, NodeId, RequestId, Span, TableId, Timestamp, Token, TxnId, error,
};
use lg_value::{Layout, Row};
use serde::{Deserialize, Serialize};

use crate::arrivals::Expected;
use crate::participants::{self, Participants};
use crate::protocol::{Applied, LOAD_TERM, Offer, Once, Settled};
use crate::record::Entry;

/// A gateway that has been silent for this long is taken to have given up on all its requests.
const SILENCE: Duration = Duration::from_secs(600);

/// A gateway is asked what it has settled once this many outcomes have piled up behind one this old.
const PILE: (usize, Duration) = (16, Duration::from_secs(1));

/// With this many in [`Ledger::committed`], it is time to forget some: each split, move and checkpoint copies them.
pub const MANY_COMMITTED: usize = 512;

/// Longer than any message of this release's owners, which may name a key or two.
const MAX_OLD_MESSAGE_BYTES: usize = 64 << 10;

/// An entry of [`Ledger::leases`], and the fence and shards that each of eight stores keeps of it. Every node is a store
/// for as many tablets as it has stores, so its owner's budget can stand for theirs.
pub const LEASE_BYTES: usize = 256 + 8 * 128;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// No token was issued here, and no snapshot read, above this.
    pub ceiling: Timestamp,
    pub layout: Option<Arc<Layout>>,
    pub leases: HashMap<Token, Lease>,
    pub prepared: BTreeMap<RequestId, Prepared>,
    /// Prepares that committed here, which another participant may yet ask about.
    pub committed: BTreeMap<RequestId, (Timestamp, Participants)>,
    /// Its table is about to be dropped, after which others would take a vote here for a refusal.
    pub retired: bool,
    gateways: BTreeMap<NodeId, Gateway>,
    /// A checkpoint has this and the next in [`Ledger::load_entries`].
    #[serde(skip)]
    pub expected: BTreeMap<LoadId, Expected>,
    #[serde(skip)]
    pub offer: Option<Arc<Offer>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Lease {
    /// As it was acquired. It may reach into other tablets.
    pub span: Span,
    pub mode: Mode,
    pub ttl: Duration,
    pub role: Arc<str>,
    pub name: Option<Arc<str>>,
    pub user: RequestId,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Prepared {
    pub txn: TxnId,
    pub batch: Batch,
    /// Its leases, apart from plain exclusive ones on single rows that it writes.
    pub grants: Vec<Grant>,
    pub participants: Participants,
    /// They are logged in an entry of their own.
    #[serde(skip)]
    pub loads: Vec<Loaded>,
    /// When to stop waiting for the gateway, in [`crate::time::Uptime`].
    #[serde(skip)]
    pub resolve_at: Duration,
    /// Its gateway is to be asked whether it has decided.
    #[serde(skip)]
    pub is_in_doubt: bool,
    /// When that was last asked, if it had not. Also in uptime.
    #[serde(skip)]
    pub undecided_at: Duration,
    /// When this owner prepared it.
    #[serde(skip)]
    pub since: Option<tokio::time::Instant>,
}

/// One transaction's writes to one tablet.
#[derive(Clone, Serialize, Deserialize)]
pub struct Batch {
    pub at: Timestamp,
    pub rows: Vec<(Key, Option<Row>)>,
    pub layout: Option<Arc<Layout>>,
}

/// What came of a request that saves something. Lists are keyed, so that they still answer after a split.
#[derive(Clone, Serialize, Deserialize)]
pub enum Outcome {
    Failed(Box<Error>),
    Prepared(Timestamp),
    Committed(Timestamp),
    Applied(Applied),
    Leases(Vec<(Token, Span)>),
    Used(Box<Span>, Mode),
    /// None yet. Its gateway has settled later requests, but may still send this one.
    Awaited,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Gateway {
    /// Lower ids are settled, unless they are in `outcomes`.
    settled_below: RequestId,
    outcomes: BTreeMap<RequestId, Outcome>,
    /// How many were left after it was last asked, at most.
    #[serde(skip)]
    kept: usize,
    #[serde(skip)]
    heard: Duration,
}

impl Outcome {
    fn forgotten() -> Outcome {
        Outcome::Failed(Box::new(error!(
            OUTCOME_UNKNOWN,
            "the request is too old for its outcome to be known"
        )))
    }

    pub fn aborted() -> Outcome {
        let error =
            error!(SERIALIZATION_FAILURE, "the transaction was aborted before all its parts were saved");
        Outcome::Failed(Box::new(error))
    }
}

impl Gateway {
    fn settle(&mut self, below: RequestId) {
        self.settled_below = self.settled_below.max(below);
        while let Some(oldest) = self.outcomes.first_entry().filter(|old| *old.key() < below) {
            oldest.remove();
        }
    }

    fn has_settled(&self, id: RequestId) -> bool {
        id < self.settled_below && !self.outcomes.contains_key(&id)
    }
}

impl Ledger {
    /// Returns the writes that `entry` commits, if any.
    pub fn apply(&mut self, entry: Entry) -> Option<Batch> {
        match entry {
            Entry::Checkpoint { ledger, .. } => *self = ledger.into_owned(),
            Entry::Segments { .. } | Entry::History(_) | Entry::Rows(_) => {}
            Entry::Keep(..) | Entry::Forget(_) | Entry::Loaders(_) | Entry::Batches(_) => {}
            Entry::TableUnlocked(..) | Entry::Stamps(_) | Entry::KeyHistory(_) => {}
            Entry::Edit(..) | Entry::KeepEdit(..) | Entry::Participants(_) => {}
            Entry::Ceiling(ceiling) | Entry::Handover { ceiling, .. } => self.ceiling = ceiling,
            Entry::Outcome(id, outcome) => self.remember(id, outcome),
            Entry::Write(batch) => return Some(self.commit(batch)),
            Entry::Prepare(id, prepared) => drop(self.prepared.insert(id, prepared)),
            Entry::Decide(id, commit) => {
                let Prepared { batch, participants, .. } = self.prepared.remove(&id)?;
                let Some(at) = commit else {
                    self.remember(id, Outcome::aborted());
                    return None;
                };
                self.committed.insert(id, (at, participants));
                return Some(self.commit(Batch { at, ..batch }));
            }
            Entry::Grant(token, lease) => drop(self.leases.insert(token, lease)),
            Entry::Use(token, user) => self.leases.get_mut(&token)?.user = user,
            Entry::Retire => self.retired = true,
            Entry::Offer(offer) => self.offer = Some(offer),
            Entry::Expect(load, since) => {
                self.expected.insert(load, Expected { since, heard: Duration::ZERO, witness: None });
            }
            Entry::StopExpecting(load) => drop(self.expected.remove(&load)),
            Entry::Loads(id, loads) => self.prepared.get_mut(&id)?.loads = loads,
            Entry::End(token) => drop(self.leases.remove(&token)),
        }
        None
    }

    /// What follows each checkpoint.
    pub fn load_entries(&self) -> impl Iterator<Item = Entry<'static>> {
        let prepared = self.prepared.iter().filter(|(_, open)| !open.loads.is_empty());
        let expected = self.expected.iter().map(|(&id, load)| Entry::Expect(id, load.since));
        let loads = prepared.map(|(&id, open)| Entry::Loads(id, open.loads.clone()));
        expected.chain(loads).chain(self.offer.clone().map(Entry::Offer))
    }

    pub fn prepared_loads(&self) -> impl Iterator<Item = &Loaded> {
        self.prepared.values().flat_map(|open| &open.loads)
    }

    pub fn silent_loads(&self, now: Duration) -> Vec<LoadId> {
        self.expected.iter().filter(|(_, load)| load.heard + LOAD_TERM < now).map(|(&id, _)| id).collect()
    }

    pub fn outcome(&self, id: RequestId) -> Option<Outcome> {
        let prepared = || Some(Outcome::Prepared(self.prepared.get(&id)?.batch.at));
        let committed = || Some(Outcome::Committed(self.committed.get(&id)?.0));
        let other = || self.gateways.get(&id.0.issuer())?.outcomes.get(&id).cloned();
        prepared().or_else(committed).or_else(other).filter(|outcome| !matches!(outcome, Outcome::Awaited))
    }

    /// What to answer a request that has been here before.
    pub fn recall(&mut self, once: Once, now: Duration) -> Option<Outcome> {
        let gateway = self.gateways.entry(once.id.0.issuer()).or_default();
        gateway.heard = now;
        gateway.settle(once.settled_below);
        let settled = gateway.has_settled(once.id);
        self.outcome(once.id).or_else(|| settled.then(Outcome::forgotten))
    }

    pub fn hear(&mut self, gateway: NodeId, now: Duration) {
        self.gateways.entry(gateway).or_default().heard = now;
    }

    /// Every participant has saved the decision, so only the gateway can still ask.
    pub fn all_decided(&mut self, id: RequestId) {
        if let Some((at, _)) = self.committed.remove(&id) {
            self.remember(id, Outcome::Committed(at));
        }
    }

    /// The gateways whose outcomes pile up. An answer may list every request that is open there, so the pile
    /// must double before it is worth another.
    pub fn lagging_gateways(&mut self, now: Timestamp) -> Vec<NodeId> {
        let (least, age) = PILE;
        let lags = |(node, gateway): (&NodeId, &mut Gateway)| {
            gateway.kept = gateway.kept.min(gateway.outcomes.len());
            let is_old = gateway.outcomes.first_key_value()?.0.0.plus(age) < now;
            (is_old && gateway.outcomes.len() > least + 2 * gateway.kept).then_some(*node)
        };
        self.gateways.iter_mut().filter_map(lags).collect()
    }

    pub fn forget(&mut self, gateway: NodeId, Settled { below, except }: Settled) {
        let gateway = self.gateways.entry(gateway).or_default();
        gateway.outcomes.retain(|id, _| *id >= below || except.binary_search(id).is_ok());
        for id in except.into_iter().filter(|id| *id >= gateway.settled_below) {
            gateway.outcomes.entry(id).or_insert(Outcome::Awaited);
        }
        gateway.settled_below = gateway.settled_below.max(below);
        gateway.kept = gateway.outcomes.range(..below).count();
    }

    pub fn forget_silent_gateways(&mut self, now: Duration) {
        for gateway in self.gateways.values_mut().filter(|gateway| gateway.heard + SILENCE < now) {
            if let Some((&RequestId(last), _)) = gateway.outcomes.last_key_value() {
                gateway.settle(RequestId(Timestamp(last.0 + 1)));
            }
        }
    }

    /// Earlier releases kept answers of any size, which every checkpoint would copy. None of their gateways can
    /// reach this owner to ask again.
    pub fn forget_large_outcomes(&mut self) {
        let is_small = |outcome: &Outcome| match outcome {
            Outcome::Applied(applied) => lg_value::Outcome::is_small(&applied.returned),
            Outcome::Failed(error) => error.message.len() <= MAX_OLD_MESSAGE_BYTES,
            _ => true,
        };
        let outcomes = self.gateways.values_mut().flat_map(|gateway| gateway.outcomes.values_mut());
        outcomes.filter(|outcome| !is_small(outcome)).for_each(|outcome| *outcome = Outcome::forgotten());
    }

    /// The ledger of one part of a split. All parts remember every outcome, but for transactions that left them out.
    pub fn part(&self, table: TableId, range: &KeyRange) -> Ledger {
        let leases = self.leases.iter().filter(|(_, lease)| lease.span.clip(range).is_some());
        let mut part = Ledger {
            leases: leases.map(|(token, lease)| (*token, lease.clone())).collect(),
            layout: self.layout.clone(),
            prepared: self.prepared.clone(),
            committed: self.committed.clone(),
            gateways: self.gateways.clone(),
            expected: self.expected.clone(),
            offer: self.offer.clone(),
            ..*self
        };
        part.gateways.values_mut().for_each(|gateway| gateway.heard = Duration::ZERO);
        part.expected.values_mut().for_each(|load| load.heard = Duration::ZERO);
        let takes_part = |all: &Participants| all.iter().any(|one| participants::lies_in(one, table, range));
        part.committed.retain(|_, (_, participants)| takes_part(participants));
        part.prepared.retain(|_, prepared| {
            prepared.batch.rows.retain(|(key, _)| range.contains(key));
            prepared.loads = prepared.loads.iter().filter_map(|loaded| loaded.within(range)).collect();
            prepared.grants = clip(&prepared.grants, range);
            takes_part(&prepared.participants)
        });
        part
    }

    /// The memory that its leases take, roughly. Their keys are the lock table's too, and counted there.
    pub fn lease_bytes(&self) -> usize {
        self.leases.len() * LEASE_BYTES
    }

    /// Whether an explicit lease covers keys outside `range`.
    pub fn reaches_past(&self, range: &KeyRange) -> bool {
        self.leases.values().any(|lease| matches!(&lease.span, Span::Range(keys) if !range.covers(keys)))
    }

    /// Adds a neighbour's. Neither has a prepare, or a lease that reaches into the other.
    pub fn absorb(&mut self, other: Ledger) {
        self.ceiling = self.ceiling.max(other.ceiling);
        self.offer = self.offer.take().into_iter().chain(other.offer).max_by_key(|offer| offer.at);
        self.leases.extend(other.leases);
        for (id, (at, mut listed)) in other.committed {
            // Where there is a hub, their lists differ.
            listed.extend(self.committed.remove(&id).into_iter().flat_map(|(_, own)| own));
            self.committed.insert(id, (at, participants::union(listed)));
        }
        for (node, mut theirs) in other.gateways {
            let gateway = self.gateways.entry(node).or_default();
            gateway.outcomes.retain(|id, _| !theirs.has_settled(*id));
            theirs.outcomes.retain(|id, _| !gateway.has_settled(*id));
            for (id, outcome) in theirs.outcomes {
                match (gateway.outcomes.get_mut(&id), outcome) {
                    // One request may have gone to both. If either refused it, so did the whole.
                    (Some(Outcome::Failed(_)), _) | (Some(_), Outcome::Awaited) => {}
                    (Some(Outcome::Leases(own)), Outcome::Leases(mut leases)) => {
                        leases.retain(|lease| !own.contains(lease));
                        own.append(&mut leases);
                    }
                    (_, outcome) => drop(gateway.outcomes.insert(id, outcome)),
                }
            }
            gateway.settled_below = gateway.settled_below.max(theirs.settled_below);
        }
    }

    fn remember(&mut self, id: RequestId, outcome: Outcome) {
        let gateway = self.gateways.entry(id.0.issuer()).or_default();
        if !gateway.has_settled(id) {
            gateway.outcomes.insert(id, outcome);
        }
    }

    fn commit(&mut self, batch: Batch) -> Batch {
        // A prepared transaction may commit at another participant's time.
        self.ceiling = self.ceiling.max(batch.at);
        if let Some(layout) = &batch.layout {
            (self.layout, self.offer) = (Some(layout.clone()), None);
        }
        batch
    }
}

/// The parts of `grants` that lie in `range`.
pub fn clip(grants: &[Grant], range: &KeyRange) -> Vec<Grant> {
    grants.iter().filter_map(|grant| Some(Grant { span: grant.span.clip(range)?, ..*grant })).collect()
}

#[cfg(test)]
mod tests {
    use lg_types::SqlState;

    use super::*;

    #[test]
    fn a_hub_that_merges_still_knows_whom_to_wait_for() {
        let (table, id) = (TableId(1), RequestId(Timestamp(1)));
        let keys = |start: u8, end: u8| {
            (table, KeyRange { start: Key::from(&[start][..]), end: Some(Key::from(&[end][..])) })
        };
        let [mut hub, neighbour] = [keys(0, 9), keys(1, 2)].map(|listed| Ledger {
            committed: [(id, (Timestamp(2), vec![listed, keys(0, 0)]))].into(),
            ..Ledger::default()
        });
        hub.absorb(neighbour);
        assert_eq!(hub.committed[&id].1, [keys(0, 9), keys(0, 0)]);
    }

    #[test]
    fn a_large_answer_from_an_old_log_becomes_an_unknown_outcome() {
        let mut ledger = Ledger::default();
        let ids = [(1, 10), (2, 1 << 20)].map(|(id, length)| {
            let applied = Applied { affected: true, returned: vec!["a".repeat(length).into()] };
            ledger.apply(Entry::Outcome(RequestId(Timestamp(id)), Outcome::Applied(applied)));
            RequestId(Timestamp(id))
        });
        ledger.forget_large_outcomes();
        assert!(matches!(ledger.outcome(ids[0]), Some(Outcome::Applied(_))));
        let Some(Outcome::Failed(error)) = ledger.outcome(ids[1]) else { panic!("it was kept") };
        assert_eq!(error.state, SqlState::OUTCOME_UNKNOWN);
    }
}
