//! What a store holds, and the rules for adding to it.
//!
//! Every change is also pushed to the journal's queue, and each piece of state remembers the frame
//! that holds it. To free an old file, the shelf pushes again what still depends on it.
//!
//! Seals need no journal. An epoch names this run of the store, so a restart seals every log.

use lg_threads::prefetch::Lines;
use lg_types::cluster::ClusterMap;
use lg_types::{BootId, Epoch, HashMap, HashSet, TabletId, Token, invariant};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::coding::SHARDS;
use crate::fence::Fences;
use crate::journal::{Frame, Queue};
use crate::open::OpenLogs;
use crate::protocol::{
    Append, LogId, Origin, Page, Refusal, Seal, Shard, Standing, Unable, Vet, pack, unpack,
};
use crate::tail::Tail;
use crate::{Fence, Floor};

/// Recovery shares its lane with commits, which wait behind one page at most.
const PAGE_BYTES: usize = 256 << 10;
/// Besides those that the map's logs name. These are for logs that are still on their way into it.
const BOOTS_KEPT: usize = 256;

#[derive(Serialize, Deserialize)]
enum Entry<'a> {
    /// The runs whose writes this journal holds in full.
    Boots(Vec<BootId>),
    /// Its floor is left out, and follows as `Fences`.
    #[serde(borrow)]
    Append(Append<'a>),
    Fences {
        tablet: TabletId,
        origin: Origin,
        floor: Floor,
        raised: Vec<Fence>,
    },
}

pub(crate) struct Shelf {
    pub queue: Queue,
    pub open: OpenLogs,
    boot: BootId,
    boots: Vec<BootId>,
    /// Runs that it no longer answers for. They still show whose disk this is.
    disowned: Vec<BootId>,
    /// Runs whose writes it has only as a copy.
    pub copied: Vec<BootId>,
    boots_frame: u64,
    has_pruned_boots: bool,
    tablets: HashMap<TabletId, Tablet>,
    bytes: usize,
}

/// Stays as long as the tablet is in the map, so fences outlive its logs.
struct Tablet {
    origin: Origin,
    fences: Fences,
    fences_frame: u64,
    logs: SmallVec<[Log; 1]>,
}

struct Log {
    epoch: Epoch,
    sealed: bool,
    saved: u64,
    trimmed: u64,
    /// The frame that holds `saved` and `trimmed`, or `u64::MAX`.
    frame: u64,
    tail: Tail,
}

impl Shelf {
    pub fn replay(boot: BootId, frames: &[Frame], damaged: bool, queue: Queue) -> Result<Shelf, Unable> {
        let mut shelf = Shelf {
            queue,
            open: OpenLogs::default(),
            boot,
            boots: Vec::new(),
            disowned: Vec::new(),
            copied: Vec::new(),
            boots_frame: 0,
            has_pruned_boots: false,
            tablets: HashMap::default(),
            bytes: 0,
        };
        for frame in frames {
            unpack(frame.entries()).try_for_each(|entry| shelf.replay_entry(entry?, frame.number))?;
        }
        for log in shelf.tablets.values_mut().flat_map(|tablet| &mut tablet.logs) {
            log.sealed = true;
            log.tail.tidy(log.trimmed);
            log.tail.shed(log.saved);
        }
        shelf.bytes = shelf.tablets.values().map(Tablet::bytes).sum();
        shelf.boots.insert(0, boot);
        if damaged {
            shelf.disowned = shelf.boots.split_off(1);
        }
        shelf.boots_frame = shelf.queue.push(&Entry::Boots(shelf.boots.clone()));
        Ok(shelf)
    }

    fn replay_entry(&mut self, entry: Entry, frame: u64) -> Result<(), Unable> {
        match entry {
            Entry::Boots(boots) => self.boots = boots,
            Entry::Append(append) => {
                let origin = decode(append.origin)?;
                let tablet = self.tablets.entry(append.log.tablet).or_insert_with(|| Tablet::new(origin));
                let contents = Contents::of(&append, |fence| tablet.fences.raise(fence))?;
                tablet.hold(&append, contents, frame);
            }
            Entry::Fences { tablet, origin, floor, raised } => {
                let tablet = self.tablets.entry(tablet).or_insert_with(|| Tablet::new(origin));
                tablet.fences.rest_on(floor);
                raised.into_iter().for_each(|fence| tablet.fences.raise(fence));
                tablet.fences_frame = frame;
            }
        }
        Ok(())
    }

    /// About how much is held, both in memory and in the journal.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn boots(&self) -> Vec<BootId> {
        [&self.boots[..], &self.disowned].concat()
    }

    pub fn tablets(&self) -> Vec<TabletId> {
        self.tablets.keys().copied().collect()
    }

    pub fn highest_token(&self, tablet: TabletId) -> Token {
        self.tablets.get(&tablet).map_or(Token::default(), |tablet| tablet.fences.highest_token())
    }

    fn is_open(&self, id: LogId) -> bool {
        let tablet = self.tablets.get(&id.tablet);
        tablet.and_then(|tablet| tablet.log(id.epoch)).is_some_and(|log| !log.sealed)
    }

    /// Asks for the memory that appends to these tablets will touch, a level at a time.
    pub fn prefetch(&self, ids: &[TabletId]) {
        let tablets = || ids.iter().filter_map(|id| self.tablets.get(id));
        tablets().for_each(|tablet| Lines::of(tablet).prefetch());
        for Tablet { fences, logs, .. } in tablets() {
            fences.prefetch();
            logs.iter().for_each(|log| log.tail.prefetch());
        }
    }

    /// The caller acknowledges once the queue's last frame is durable.
    pub fn append(&mut self, append: &Append, map: &ClusterMap) -> Result<Option<Refusal>, Unable> {
        let id = append.log;
        if append.trimmed > append.saved {
            return Err(Unable::Malformed);
        }
        // A log that is not here may be new, or may have been sealed and dropped. The map tells which.
        if !self.is_open(id)
            && self.admit(id, false, &decode(append.origin)?, map).is_none_or(|log| log.sealed)
        {
            return Ok(Some(Refusal::Sealed));
        }
        let tablet = self.tablets.get_mut(&id.tablet).expect("the log was admitted");
        self.bytes -= tablet.bytes();
        let outcome = tablet.append(append, &mut self.queue);
        self.bytes += tablet.bytes();
        outcome
    }

    pub fn seal(&mut self, seal: &Seal, map: &ClusterMap) -> Option<Page> {
        let (boot, standing) = match self.boots.iter().position(|&boot| boot == seal.boot) {
            Some(0) => (self.boot, Standing::Intact),
            Some(_) if self.copied.contains(&seal.boot) => (self.boot, Standing::Copied),
            Some(_) => (self.boot, Standing::Restarted),
            None => (self.boot, Standing::Lost),
        };
        let log = self.admit(seal.log, true, &seal.origin, map)?;
        let (shards, next) = log.tail.page(seal.page as usize, PAGE_BYTES);
        let next = next.map(|chunk| chunk as u32);
        Some(Page { boot, standing, saved: log.saved, trimmed: log.trimmed, shards: shards.into(), next })
    }

    /// The first of the records that this store would have refused. Later records and floors can outrank a sound one too.
    /// But an owner sends those only once that is saved, and says so in the same append.
    pub fn vet(&mut self, vet: &Vet) -> Option<u64> {
        // A damaged journal may have kept a fence, and lost the word that came with it.
        let tablet = self.tablets.get_mut(&vet.log.tablet).filter(|_| self.boots.contains(&vet.boot))?;
        let saved = tablet.log(vet.log.epoch).map_or(0, |log| log.saved);
        let mut is_stale = |fences| unpack(fences).flatten().any(|fence| !tablet.fences.allows(&fence));
        vet.records
            .iter()
            .find(|(record, fences)| *record > saved && is_stale(fences))
            .map(|(record, _)| *record)
    }

    /// Finds or adds a log, unless it is superseded.
    fn admit(&mut self, id: LogId, seals: bool, origin: &Origin, map: &ClusterMap) -> Option<&mut Log> {
        if origin.is_superseded(id, map) {
            return None;
        }
        let held = self.tablets.get(&id.tablet).map_or(0, Tablet::bytes);
        let tablet = self.tablets.entry(id.tablet).or_insert_with(|| Tablet::new(origin.clone()));
        // Their seals may never have reached this store, but a later epoch begins only once they are sealed.
        let is_overtaken = tablet.logs.iter().any(|log| log.epoch > id.epoch);
        tablet.log_or_new(id.epoch).sealed |= seals || is_overtaken;
        tablet.logs.iter_mut().for_each(|log| log.sealed |= log.epoch < id.epoch);
        self.open.set(id.tablet, tablet.logs.iter().find(|log| !log.sealed).map(|log| log.epoch));
        self.bytes += tablet.bytes() - held;
        Some(tablet.log_or_new(id.epoch))
    }

    /// Drops the logs and tablets that the map has left behind.
    pub fn sweep(&mut self, map: &ClusterMap) {
        self.tablets.retain(|&id, Tablet { origin, logs, .. }| {
            logs.retain(|log| {
                let is_superseded = origin.is_superseded(LogId { tablet: id, epoch: log.epoch }, map);
                if is_superseded && !log.sealed {
                    self.open.set(id, None);
                }
                !is_superseded
            });
            !logs.is_empty() || !origin.is_gone(id, map)
        });
        self.bytes = self.tablets.values().map(Tablet::bytes).sum();
        if map.version > 0 && self.boots.len() > BOOTS_KEPT && !self.has_pruned_boots {
            self.prune_boots(map);
        }
    }

    /// A log would take this store for wiped if it forgot the run that the log names.
    fn prune_boots(&mut self, map: &ClusterMap) {
        let members = map.tablets().flat_map(|tablet| &tablet.log).flat_map(|log| &log.members);
        let named: HashSet<BootId> = members.map(|member| member.boot).collect();
        let older = self.boots.split_off(BOOTS_KEPT);
        self.boots.extend(older.into_iter().filter(|boot| named.contains(boot)));
        self.boots_frame = self.queue.push(&Entry::Boots(self.boots.clone()));
        self.has_pruned_boots = true;
    }

    /// Pushes again about `budget` bytes that depend on frames up to `through`. Once none are left, it
    /// releases those frames.
    pub fn relocate(&mut self, through: u64, mut budget: usize) {
        let queue = &mut self.queue;
        if self.boots_frame <= through {
            self.boots_frame = queue.push(&Entry::Boots(self.boots.clone()));
        }
        for (&id, tablet) in &mut self.tablets {
            if tablet.fences_frame <= through {
                tablet.push_fences(id, queue);
                budget = budget.saturating_sub(tablet.fences.bytes());
            }
            for log in &mut tablet.logs {
                log.relocate(id, &tablet.origin, through, &mut budget, queue);
            }
            if budget == 0 {
                return;
            }
        }
        queue.release_through(through);
    }
}

impl Tablet {
    fn new(origin: Origin) -> Tablet {
        Tablet { origin, fences: Fences::default(), fences_frame: u64::MAX, logs: SmallVec::new() }
    }

    fn bytes(&self) -> usize {
        let overhead = 100 + self.origin.start.len();
        self.logs.iter().map(|log| overhead + log.tail.bytes()).sum::<usize>()
            + overhead
            + self.fences.bytes()
    }

    fn log(&self, epoch: Epoch) -> Option<&Log> {
        self.logs.iter().find(|log| log.epoch == epoch)
    }

    fn log_or_new(&mut self, epoch: Epoch) -> &mut Log {
        let index = self.logs.iter().position(|log| log.epoch == epoch).unwrap_or_else(|| {
            self.logs.push(Log {
                epoch,
                sealed: false,
                saved: 0,
                trimmed: 0,
                frame: u64::MAX,
                tail: Tail::default(),
            });
            self.logs.len() - 1
        });
        &mut self.logs[index]
    }

    fn append(&mut self, append: &Append, queue: &mut Queue) -> Result<Option<Refusal>, Unable> {
        if !append.floor.is_empty() {
            self.fences.lift(decode(append.floor)?);
        }
        let mut refusal = None;
        let mut contents = Contents::of(append, |fence| match refusal {
            None if self.fences.allows(&fence) => self.fences.raise(fence),
            None => refusal = Some(Refusal::Fenced(fence.token)),
            Some(_) => {}
        })?;
        // `saved` is kept even so, and goes before the floor: see [`Shelf::vet`].
        let mut taken = Append { floor: &[], ..*append };
        if refusal.is_some() {
            (taken.fences, taken.shards, contents) = (&[], &[], Contents::default());
        }
        let is_open = self.log(append.log.epoch).is_some_and(|log| !log.sealed);
        invariant!(is_open, "{:?} took an append after its seal", append.log);
        let log = self.hold(&taken, contents, queue.push(&Entry::Append(taken)));
        log.tail.shed(log.saved);
        if !append.floor.is_empty() {
            self.push_fences(append.log.tablet, queue);
        }
        Ok(refusal)
    }

    fn hold(
        &mut self,
        append: &Append,
        Contents { last_record, has_fences }: Contents,
        frame: u64,
    ) -> &mut Log {
        if has_fences {
            self.fences_frame = self.fences_frame.min(frame);
        }
        let log = self.log_or_new(append.log.epoch);
        // An append that came late carries older figures, and must not stand in for the newer ones.
        if append.saved >= log.saved && append.trimmed >= log.trimmed {
            log.frame = frame;
        }
        log.saved = log.saved.max(append.saved);
        if append.trimmed > log.trimmed {
            log.trimmed = append.trimmed;
            log.tail.trim(log.trimmed);
        }
        if last_record > log.trimmed {
            log.tail.add(append.shards, last_record, frame);
        }
        log
    }

    fn push_fences(&mut self, tablet: TabletId, queue: &mut Queue) {
        let (floor, raised) = (self.fences.floor().clone(), self.fences.raised().collect());
        self.fences_frame = queue.push(&Entry::Fences { tablet, origin: self.origin.clone(), floor, raised });
    }
}

impl Log {
    fn relocate(
        &mut self,
        tablet: TabletId,
        origin: &Origin,
        through: u64,
        budget: &mut usize,
        queue: &mut Queue,
    ) {
        let (log, saved, trimmed) = (LogId { tablet, epoch: self.epoch }, self.saved, self.trimmed);
        let mut push = |shards: &[u8]| {
            let mut packed = Vec::new();
            pack(origin, &mut packed);
            queue.push(&Entry::Append(Append {
                log,
                origin: &packed,
                saved,
                trimmed,
                floor: &[],
                fences: &[],
                shards,
            }))
        };
        for chunk in self.tail.chunks_mut().filter(|chunk| chunk.frame <= through) {
            if *budget == 0 {
                return;
            }
            chunk.frame = push(&chunk.shards);
            self.frame = chunk.frame;
            *budget = budget.saturating_sub(chunk.shards.len());
        }
        if self.frame <= through {
            self.frame = push(&[]);
        }
    }
}

#[derive(Default)]
struct Contents {
    last_record: u64,
    has_fences: bool,
}

impl Contents {
    /// Shows `each` the append's fences, in order.
    fn of(append: &Append, mut each: impl FnMut(Fence)) -> Result<Contents, Unable> {
        let (mut last_record, mut has_fences) = (0, false);
        let mut show = |fences: &[u8]| {
            has_fences |= !fences.is_empty();
            unpack(fences).try_for_each(|fence| fence.map(&mut each))
        };
        show(append.fences)?;
        for shard in unpack::<Shard>(append.shards) {
            let shard = shard?;
            let parts = shard.split().filter(|_| usize::from(shard.position) < SHARDS);
            show(parts.ok_or(Unable::Malformed)?.1)?;
            last_record = shard.record.max(last_record);
        }
        Ok(Contents { last_record, has_fences })
    }
}

fn decode<'a, T: Deserialize<'a>>(packed: &'a [u8]) -> Result<T, Unable> {
    postcard::from_bytes(packed).or(Err(Unable::Malformed))
}
