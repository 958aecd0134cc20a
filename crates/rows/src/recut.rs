//! Cutting a tablet's rows apart and joining neighbours' together, with all their history and no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use lg_types::{KeyRange, Timestamp};
use tokio::time::Instant;

use crate::manifest::Run;
use crate::needed::Vacated;
use crate::rows::{Generation, State};
use crate::{History, Manifest, Rows, Stamps};

impl Rows {
    /// The rows of `range`, which share this tablet's memtables and segments, old versions too. Their log
    /// must start from the current manifest, and running jobs' edits do not apply to them.
    /// `self` stays usable in case the split fails.
    pub fn part(&mut self, range: KeyRange) -> Rows {
        if self.memtables.back().is_some_and(|active| active.writes > 0) {
            self.start_memtable();
        }
        let share = |whole: &Generation| {
            let [own, all] = [&range, &self.range].map(|range| whole.memtable.count(range) as u64);
            let scale = |amount: u64| (amount * own).div_ceil(all);
            (own > 0).then(|| Generation {
                writes: scale(whole.writes),
                bytes: scale(whole.bytes),
                ..whole.clone()
            })
        };
        let clip = |state: &State| State { manifest: state.manifest.clip(&range), ..*state };
        let mut part = Rows {
            storage: self.storage.clone(),
            layout: self.layout.clone(),
            memtables: self.memtables.iter().filter_map(share).collect(),
            states: self.states.iter().map(clip).collect(),
            kept: self.kept.clone(),
            vacated: self
                .vacated
                .iter()
                .filter(|old| old.segment.range().overlaps(&range))
                .cloned()
                .collect(),
            saved_revision: self.current().manifest.revision,
            flushing: Weak::new(),
            maintaining: Weak::new(),
            redundancy: self.redundancy.clone(),
            sheds: false,
            tally: Default::default(),
            account: None,
            rows_scanned: 0,
            opened_at: Instant::now(),
            heads: Default::default(),
            outline: None,
            range,
            ..*self
        };
        part.memtables.push_back(part.new_generation(self.active().number));
        part
    }

    /// Whether it may be joined to a neighbour. A segment that is shared since a split may not, as its
    /// other keys have since changed. If there is one, compaction is told to rewrite it.
    pub fn prepare_to_join(&mut self) -> bool {
        let is_own = |state: &State| state.manifest.is_within(&self.range);
        self.sheds = !is_own(self.current());
        self.states.iter().all(is_own)
    }

    /// Joins [`Rows::part`]s that follow one another, if there are several, each prepared to.
    pub fn join(mut parts: Vec<Rows>) -> Rows {
        if parts.len() == 1 {
            return parts.remove(0);
        }
        let (timeline, ends) = timeline(&parts);
        let (first, last) = (&parts[0], &parts[parts.len() - 1]);
        let range = KeyRange { start: first.range.start.clone(), end: last.range.end.clone() };
        let mut whole = Rows::open(first.storage.clone(), first.table, range, Manifest::default());
        let state = |(number, (states, &replaced_at)): (u64, (&Vec<&State>, _))| State {
            manifest: side_by_side(states, number + 1, first.storage.host.clock.now()),
            unflushed: number,
            replaced_at,
        };
        whole.states = (0..).zip(timeline.iter().zip(&ends)).map(state).collect();
        whole.states[timeline.len() - 1].manifest.stamps = joined_stamps(&parts).map(Arc::new);
        let is_readable = |states: &Vec<&State>| {
            states.iter().zip(&parts).all(|(state, part)| state.unflushed >= part.kept_from)
        };
        whole.kept_from = timeline.partition_point(|states| !is_readable(states)) as u64;
        whole.saved_revision = whole.current().manifest.revision;

        // A memtable takes the number of the last state in which it is unflushed.
        let mut memtables = Vec::new();
        for (nth, part) in parts.iter().enumerate() {
            for generation in part.memtables.iter().filter(|generation| generation.writes > 0) {
                let last = timeline.iter().rposition(|states| states[nth].unflushed <= generation.number);
                memtables.extend(last.map(|number| Generation {
                    number: number as u64,
                    memtable: generation.memtable.only(&part.range, &part.storage.host),
                    ..*generation
                }));
            }
            whole.vacated.extend(part.vacated.iter().map(|old| Vacated { revision: 0, ..old.clone() }));
            whole.redundancy.absorb(&part.redundancy);
            whole.inherited_at = whole.inherited_at.max(part.inherited_at);
            whole.overwritten_at = whole.overwritten_at.max(part.overwritten_at);
            whole.adopted_at = whole.adopted_at.max(part.adopted_at);
        }
        let mut known = BTreeSet::new();
        whole.vacated.retain(|old| {
            known.insert((old.segment.fingerprint(0), old.segment.stores, old.position, old.at))
        });
        memtables.sort_by_key(|generation| generation.number);
        memtables.push(whole.new_generation(timeline.len() as u64));
        (whole.memtables, whole.layout) = (memtables.into(), first.layout.clone());
        whole
    }
}

/// Each state of the whole, as its parts' states, and when it was replaced.
///
/// They change in the order of their writes' times, so that a snapshot finds in each part the state that it found before.
/// An earlier one might lack a load, which is in no memtable.
/// Changes of the same time are made together, or the states that a split gave to both parts would double with each merge.
fn timeline(parts: &[Rows]) -> (Vec<Vec<&State>>, Vec<Timestamp>) {
    let (mut states, mut end) = (Vec::from_iter(parts.iter().map(|part| &part.states[0])), Timestamp::MIN);
    let start = states.iter().map(|state| state.manifest.newest).max().unwrap_or_default();
    // By their time, and their turn among a part's changes of that time.
    let mut steps = BTreeMap::<_, Vec<_>>::new();
    for (nth, part) in parts.iter().enumerate() {
        let mut step = (start, 0);
        for state in part.states.iter().skip(1) {
            step = (step.0, step.1 + 1).max((state.manifest.newest, 0));
            steps.entry(step).or_default().push((nth, state));
        }
    }
    let (mut timeline, mut ends) = (vec![states.clone()], Vec::new());
    for changes in steps.into_values() {
        for (nth, next) in changes {
            end = end.max(std::mem::replace(&mut states[nth], next).replaced_at);
        }
        ends.push(end);
        timeline.push(states.clone());
    }
    ends.push(Timestamp::MAX);
    (timeline, ends)
}

fn joined_stamps(parts: &[Rows]) -> Option<Stamps> {
    let each = parts.iter().map(|part| part.current().manifest.stamps_in(&part.range));
    let has_any = parts.iter().any(|part| part.current().manifest.stamps.is_some());
    has_any.then(|| each.fold(Stamps::default(), |all, own| all.with(&own)))
}

/// Neighbours share no key, so each one's nth run can continue the last one's.
fn side_by_side(states: &[&State], revision: u64, now: Timestamp) -> Manifest {
    let mut runs = Vec::<Run>::new();
    for own in states.iter().map(|state| &state.manifest.runs) {
        runs.resize_with(runs.len().max(own.len()), Run::default);
        runs.iter_mut().zip(own.iter()).for_each(|(run, own)| run.0.extend_from_slice(&own.0));
    }
    let newest = states.iter().map(|state| state.manifest.newest).max().unwrap_or_default();
    let histories = Vec::from_iter(states.iter().map(|state| state.manifest.history.as_deref()));
    Manifest {
        revision,
        newest,
        runs: Arc::new(runs),
        history: History::join(&histories, now).map(Arc::new),
        stamps: None,
    }
}
