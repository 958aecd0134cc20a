//! One tablet in one epoch. It takes events and never waits; [`Tablet::event`] wraps each.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lg_lease::{Holder, LockTable, Term};
use lg_log::{Fence, Floor, Health, Log, Lsn, Progress};
use lg_rows::Rows;
use lg_types::{Host, Key, KeyRange, Mode, NodeId, Span, Timestamp, Token, TxnId, error, invariant};
use lg_value::Row;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::arrivals::LoggedRows;
use crate::guests::LeaseRoom;
use crate::inheritance::Unpacked;
use crate::job::{Need, Parked, Step};
use crate::key_history::KeyHistory;
use crate::ledger::{Batch, Ledger, Prepared};
use crate::load::Load;
use crate::ops::{Counter, Ride};
use crate::protocol::TRANSACTION_TERM;
use crate::recent_keys::RecentKeys;
use crate::record::{Entry, Terms, TxnLeases, term_key};
use crate::refills::Refills;
use crate::saving::{Effect, Saving};
use crate::snapshots::Snapshots;
use crate::time::{BUSY_TICK, IDLE_TICK, Uptime};

/// Rows handled before the core thread gets a turn at other work: about a millisecond's worth.
pub const SLICE: usize = 1024;

/// The same for long rows.
pub const SLICE_BYTES: usize = 1 << 20;

/// A job's step takes as long as this many rows.
const STEP_COST: usize = 8;

/// How far ahead of the clock a ceiling is saved. A takeover makes the clock leap by up to this much, and a
/// tablet left idle for longer pays one more fsync on its next grant.
const CEILING_LEAD: Duration = Duration::from_secs(1);

/// Where saves are slow the lead grows up to this, or the clock would pass each ceiling before it was saved.
const MAX_CEILING_LEAD: Duration = Duration::from_secs(60);

/// On a busy node that fsync would set the tail, and a record costs little. So there the ceiling is kept ahead for
/// this long after a tablet's last use.
const CEILING_UPKEEP: Duration = Duration::from_secs(10);

/// Leases younger than this need no exception from a floor, and most never get older.
const FLOOR_LAG: Duration = Duration::from_secs(1);

/// With more transaction leases than this, a checkpoint leaves the floor where it is.
const MAX_FLOOR_EXCEPTIONS: usize = 20_000;

/// A move, a split and each checkpoint copy a tablet's explicit leases in one step, so with more it splits.
pub const SPLIT_LEASES: usize = 50_000;

pub struct Tablet {
    pub host: Arc<Host>,
    pub range: KeyRange,
    pub ledger: Ledger,
    pub locks: LockTable,
    lease_room: LeaseRoom,
    pub rows: Rows,
    pub saving: Saving,
    pub parked: Parked,
    pub uptime: Uptime,
    pub snapshots: Snapshots,
    pub load: Load,
    /// The hot key whose queued statements are being run as one.
    pub ride: Option<Ride>,
    pub counters: BTreeMap<Key, Counter>,
    /// The writer whose rows are only partly visible.
    pub applying: Option<Holder>,
    /// [`Saving::appended`] as of the last checkpoint whose rows are flushed.
    pub flushed_bytes: u64,
    /// A flush is due once the log has grown by this much.
    pub flush_after: u64,
    /// The last flush found too few disks with room, so rows that it took now would only fill the journals.
    pub cannot_flush: bool,
    /// During the flush before a move or split: the [`Saving::appended`] from which writers wait.
    pub write_limit: Option<u64>,
    pub node_is_busy: bool,
    /// Its turn to reopen in a fresh group has come.
    pub should_regroup: bool,
    /// The last owner has yet to say which leases it renewed after its handover. Until then no term runs.
    pub awaits_renewals: bool,
    /// Someone waits for a chore that would otherwise keep until a later tick.
    pub urgent: bool,
    /// Stores may refuse a new lease with a token below this.
    pub floor: Token,
    first_floor: Option<Token>,
    /// Transactions that hold the rest of a batch, each with a token under all that its parts will bring.
    pub batches: Vec<(TxnId, Token)>,
    /// See [`Locked::rekeyed`](crate::protocol::Locked::rekeyed), and [`KeyHistory`].
    pub rekeyed: Timestamp,
    /// The undecided or unsaved writers that may change a row's key.
    pub rekeying: Vec<Holder>,
    pub refills: Refills,
    /// The versions that tell of them leave memory, and a new log or a load has none.
    pub deletes: RecentKeys<512>,
    pub opened_at: Timestamp,
    /// See [`KeyWrites`](crate::protocol::KeyWrites).
    pub key_writes: RecentKeys,
    /// See [`Locked::table_unlocked`](crate::protocol::Locked::table_unlocked).
    pub table_unlocked: Timestamp,
    /// Until then, `table_unlocked` is only the time that it opened.
    pub has_seen_table_lock: bool,
    /// The transactions whose end is that of a table lock. It is not logged, so a new owner counts all that may be.
    pub table_lockers: Vec<Holder>,
    /// Those that have lined up here to lock the table, and when the last such one ended. A new owner does not guess
    /// them, or `SKIP LOCKED` would wait for whoever has all the rows.
    pub table_claimants: (Vec<Holder>, Timestamp),
    /// The change of definition that has sent a [`Drain`](crate::protocol::Drain), and when that ends at the latest.
    pub closed_by: Option<(Holder, Instant)>,
    /// The change of definition that this owner last granted. After a move, its end starts no new terms.
    pub redefiner: Option<Holder>,
    /// The transactions that have leased the gaps for a load.
    pub loaders: Vec<Holder>,
    pub logged_rows: LoggedRows,
    /// When each node was last told that it [may trust](crate::protocol::Watched::may_trust) a row, by `uptime`.
    pub watchers: BTreeMap<NodeId, Duration>,
    /// Since the last round of chores, by the holder's gateway and, if explicit, its role.
    expired: BTreeMap<(NodeId, Option<Arc<str>>), u32>,
    /// What is left of its [`SLICE`]. Only a tick or news from the log renews it, and those run in tasks of
    /// their own, so a rush of requests that arrive together cannot keep the thread.
    budget: usize,
    saved_ceiling: Timestamp,
    ceiling_lead: Duration,
    /// The ceiling whose saving is being timed, and since when.
    timed_ceiling: Option<(Timestamp, Instant)>,
    /// At first, the ceiling of the owner before.
    last_issued: Timestamp,
    issued_at: Option<Instant>,
    /// False until the map names this log, and again once a move or split has begun.
    serving: bool,
    last_tick: Instant,
    last_written: Instant,
}

impl Tablet {
    /// Appends the first checkpoint. The tablet serves nothing until [`Tablet::open`].
    pub fn new(host: Arc<Host>, log: Log, unpacked: Unpacked, flush_after: u64) -> Tablet {
        let Unpacked { from, locks, checkpoint, bases, ledger_bytes } = unpacked;
        host.clock.observe(from.ledger.ceiling);
        let whole = Span::Range(from.range.clone());
        let is_loader = |txn| {
            from.loaders.contains(&txn)
                || from.ledger.prepared.values().any(|open| open.txn == txn && !open.loads.is_empty())
        };
        let may_lock_table = |&(holder, _, _): &_| match holder {
            Holder::Txn(txn) if locks.keeps_rows(holder, &whole) => {
                // What a load holds in that mode is only its gaps.
                !is_loader(txn)
                    || locks.grants(holder).any(|own| own.mode != Mode::Exclusive && own.span.covers(&whole))
            }
            _ => false,
        };
        let table_lockers = locks.holders().filter(may_lock_table).map(|(holder, ..)| holder).collect();
        let prepared_loads = from.ledger.prepared.values().filter(|open| !open.loads.is_empty());
        let (table_unlocked, has_seen_table_lock) = from.table_unlocked;
        let opened_at = host.clock.now();
        let history = from.key_history.unwrap_or_else(|| KeyHistory::unknown(&from.ledger, opened_at));
        let mut tablet = Tablet {
            rekeyed: history.rekeyed,
            rekeying: history.rekeying.into_iter().map(Holder::Txn).collect(),
            refills: Refills::new(history.refills.into()),
            deletes: history.deletes.into(),
            opened_at,
            key_writes: history.key_writes.into(),
            table_unlocked: table_unlocked.min(host.clock.now()),
            has_seen_table_lock,
            table_claimants: (Vec::new(), Timestamp::MIN),
            table_lockers,
            closed_by: None,
            redefiner: None,
            loaders: prepared_loads.map(|open| open.txn).chain(from.loaders).map(Holder::Txn).collect(),
            logged_rows: LoggedRows::inherited(&from.rows),
            watchers: BTreeMap::new(),
            host: host.clone(),
            range: from.range,
            saved_ceiling: from.ledger.ceiling,
            ceiling_lead: CEILING_LEAD,
            timed_ceiling: None,
            last_issued: from.ledger.ceiling,
            ledger: from.ledger,
            locks,
            lease_room: LeaseRoom::default(),
            rows: from.rows,
            saving: Saving::new(host, log, checkpoint, bases),
            parked: Parked::default(),
            uptime: Uptime::start(),
            snapshots: from.snapshots,
            load: Load::new(from.requests_per_second),
            ride: None,
            counters: BTreeMap::new(),
            applying: None,
            flushed_bytes: ledger_bytes,
            flush_after,
            cannot_flush: false,
            write_limit: None,
            node_is_busy: false,
            should_regroup: false,
            awaits_renewals: false,
            urgent: false,
            budget: SLICE,
            expired: BTreeMap::new(),
            floor: Token::default(),
            first_floor: from.first_floor,
            batches: from.batches,
            issued_at: None,
            serving: false,
            last_tick: Instant::now(),
            last_written: Instant::now(),
        };
        tablet.log_table_locks();
        tablet.saving.append(None);
        // Set after the leap above, so that the clock is under it.
        tablet.raise_ceiling(tablet.host.clock.now());
        tablet
    }

    /// The map now names this log. Only now may the floor rise: until then, another attempt at recovery
    /// could find a lease live whose unsaved end this one kept.
    pub fn open(&mut self) {
        self.serving = true;
        self.rows.manifest_saved(self.rows.manifest().revision);
        self.saving.push(&Entry::Ceiling(self.ledger.ceiling));
        self.append_with_floor(self.first_floor);
    }

    /// Runs `event`, then all that follows from it, and appends what they logged, all to one record.
    pub fn event<T>(&mut self, event: impl FnOnce(&mut Tablet) -> T) -> T {
        self.uptime.advance(self.is_able(), !self.locks.is_empty());
        let result = event(self);
        while self.budget > 0 {
            // What is under way goes before new jobs, except for a write that takes many slices.
            let cost = if self.resume_next() || (self.applying.is_some() && self.start_next()) {
                STEP_COST
            } else if let Some(effect) = self.saving.next_due() {
                self.take_effect(effect)
            } else if self.start_next() {
                STEP_COST
            } else {
                break;
            };
            self.budget = self.budget.saturating_sub(cost);
        }
        let was_short = self.log_growth() < self.flush_after;
        self.saving.end_event(self.uptime.instant());
        self.lease_room.fit(self.locks.bytes() + self.ledger.lease_bytes());
        self.urgent |= was_short && self.log_growth() >= self.flush_after;
        result
    }

    pub fn observe(&mut self, progress: &Progress) {
        self.budget = SLICE;
        self.urgent |= *self.saving.health() != progress.health;
        self.saving.observe(progress);
        if self.parked.awaits_change() && self.has_room() {
            self.parked.wake_on_change();
        }
    }

    /// When [`Tablet::tick`] next has work. `None` means now.
    pub fn next_tick(&self) -> Option<Instant> {
        if self.urgent || self.parked.wants_turn() || self.saving.has_due() || self.locks.is_draining() {
            return None;
        }
        let sweep = self.locks.next_sweep().filter(|_| self.is_able());
        let sweep = sweep.map(|sweep| self.uptime.instant_of(sweep));
        let others = sweep.into_iter().chain(self.parked.next_deadline()).chain(self.saving.lingers_until);
        Some(others.fold(self.next_round(), Instant::min))
    }

    /// Returns whether it is time to look for chores.
    pub fn tick(&mut self) -> bool {
        let now = self.uptime.instant();
        self.budget = SLICE;
        self.parked.wake_due(now);
        if let Some((change, _)) = self.closed_by.filter(|&(_, until)| until <= now) {
            self.reopen(change);
        }
        self.locks.drain();
        self.wake_granted(false);
        for holder in self.locks.expired(self.uptime.now()) {
            self.expire(holder);
        }
        if now < self.next_round() {
            return std::mem::take(&mut self.urgent);
        }
        (self.last_tick, self.urgent) = (now, false);
        self.parked.wake_on_change();
        self.load.tick(now);
        if self.locks.is_empty() {
            self.locks.shrink();
            self.ledger.leases.shrink_to(SLICE);
        }
        if self.keeps_ceiling_ahead() {
            self.lead_ceiling(self.host.clock.now());
        }
        if self.serving {
            self.rest_counters(now);
            for load in self.ledger.silent_loads(self.uptime.now()) {
                self.log(Entry::StopExpecting(load));
            }
            let (ends, frozen) = self.snapshots.expire(now, self.host.clock.now(), &mut self.rows);
            for end in ends {
                self.log(end);
            }
            if frozen > 0 {
                self.saving.then(Effect::Release(frozen));
            }
        }
        for ((gateway, role), count) in std::mem::take(&mut self.expired) {
            let whose = role.map_or("transactions".into(), |role| {
                format!("leases of role {:?}", crate::protocol::role_name(&role))
            });
            tracing::info!("{count} {whose} from node {gateway} were not renewed in time");
        }
        self.ledger.forget_silent_gateways(self.uptime.now());
        true
    }

    /// A fresh token or timestamp.
    pub fn issue(&mut self) -> Step<Timestamp> {
        let now = self.host.clock.now();
        invariant!(now > self.last_issued, "{now} was issued after {}", self.last_issued);
        self.last_issued = now;
        self.issued_at = Some(self.uptime.instant());
        self.lead_ceiling(now);
        // A token above the saved ceiling could reach a store in a record that is then dropped, and that
        // fence would refuse the successor's tokens.
        if now <= self.saved_ceiling { Ok(now) } else { Err(Need::Change.into()) }
    }

    /// Waits until no successor's clock can begin at or below `time`, which this owner's has passed.
    pub fn await_ceiling(&mut self, time: Timestamp) -> Step<()> {
        if self.ledger.ceiling < time.plus(self.ceiling_lead / 2) {
            self.lead_ceiling(self.host.clock.now());
        }
        if time <= self.saved_ceiling { Ok(()) } else { Err(Need::Change.into()) }
    }

    /// Has the stores check and raise `fence` with the open record.
    pub fn fence(&mut self, fence: Fence) {
        self.check_under_ceiling(Timestamp(fence.token.0));
        self.saving.fences.push(fence);
    }

    /// Adds an entry to the open record, and returns the writes that it commits.
    pub fn log(&mut self, mut entry: Entry) -> Option<Batch> {
        match &entry {
            Entry::Write(batch) | Entry::Prepare(_, Prepared { batch, .. }) if !batch.rows.is_empty() => {
                self.check_under_ceiling(batch.at)
            }
            Entry::Grant(token, _) => self.check_under_ceiling(Timestamp(token.0)),
            _ => {}
        }
        self.saving.push_briefly(&mut entry);
        if let Entry::Segments { .. } = entry {
            // A shard's old store lets go of it once this record is saved.
            self.snapshots.entrust_to(&mut self.rows).iter().for_each(|moved| self.saving.push(moved));
        }
        let batch = self.ledger.apply(entry)?;
        if let Some(layout) = &batch.layout {
            self.rows.set_layout(layout.clone());
        }
        Some(batch)
    }

    /// Resolves once all that is logged so far is saved and has taken effect.
    pub fn settled(&mut self) -> oneshot::Receiver<()> {
        let (signal, settled) = oneshot::channel();
        self.saving.then(Effect::Signal(signal));
        settled
    }

    /// Bytes of log that a takeover would have to replay.
    pub fn log_growth(&self) -> u64 {
        self.saving.appended() - self.flushed_bytes
    }

    /// How much log may wait for a flush.
    pub fn log_limit(&self) -> u64 {
        (4 * self.flush_after).max(16 << 20)
    }

    /// Whether requests may add to the log, or must wait for stores or for a flush.
    pub fn has_room(&self) -> bool {
        self.is_within(self.log_limit())
    }

    /// On full disks only deletes and `DROP TABLE` are saved. They are the way out, so leases cannot use up their room.
    pub fn has_room_to_write(&self) -> bool {
        self.is_within(self.log_limit() * if self.cannot_flush { 2 } else { 1 })
    }

    fn is_within(&self, limit: u64) -> bool {
        self.write_limit.is_none_or(|limit| self.saving.appended() < limit)
            && self.log_growth() < limit
            && (self.saving.log().unsaved_bytes() as u64) < limit / 4
    }

    pub fn unwritten_for(&self) -> Duration {
        self.uptime.instant() - self.last_written
    }

    /// Appends a checkpoint. Returns the log's end before it, which can be trimmed after the next flush.
    pub fn checkpoint(&mut self) -> Lsn {
        let before = self.saving.append(None);
        let (ledger, manifest) = (Cow::Borrowed(&self.ledger), self.rows.manifest());
        self.saving.push(&Entry::Checkpoint { ledger, manifest, rows: Vec::new() });
        self.snapshots.entries().chain(self.ledger.load_entries()).for_each(|entry| self.saving.push(&entry));
        self.log_table_locks();
        self.logged_rows.before_checkpoint = self.logged_rows.applied;
        self.append_with_floor(None);
        before
    }

    /// Stops for good. Waiting requests are sent away in the order they came, and no lease expires.
    pub fn stop(&mut self) {
        self.serving = false;
        self.parked = Parked::default();
    }

    /// The last entry of a tablet that has stopped and settled.
    pub fn hand_over(&mut self) {
        self.keep_snapshots_for_move();
        for entry in self.snapshots.shorten_unheard(self.uptime.instant()) {
            self.log(entry);
        }
        let ceiling = self.host.clock.now();
        let undecided = self.ledger.prepared.values().map(|prepared| prepared.batch.at);
        let snapshots = self.snapshots.carry(&self.rows, undecided.fold(ceiling, Timestamp::min));
        self.log(Entry::Handover {
            ceiling,
            txns: self.txn_leases(),
            terms: self.terms(&self.ledger),
            snapshots,
        });
        self.log(Entry::Loaders(self.loading_txns()));
        self.log(Entry::Batches(self.batches.clone()));
        self.log_table_locks();
        self.log(Entry::KeyHistory(self.key_history(&self.range)));
    }

    pub fn loading_txns(&self) -> Vec<TxnId> {
        let txn = |holder: &Holder| if let Holder::Txn(txn) = holder { Some(*txn) } else { None };
        self.loaders.iter().filter_map(txn).collect()
    }

    /// A rush of waiters is just what makes a tablet split and move, so that must not renew what they wait for.
    pub fn terms(&self, ledger: &Ledger) -> Terms {
        invariant!(!self.awaits_renewals, "terms were passed on before they were known");
        let left = |&token| match self.locks.status(Holder::Lease(token))? {
            (_, Term::Until(end)) => Some((token, end.saturating_sub(self.uptime.now()))),
            _ => None,
        };
        let mut terms = Terms::from_iter(ledger.leases.keys().filter_map(left));
        let running = self.locks.holders().filter_map(|holder| match holder {
            (Holder::Txn(txn), _, Term::Until(end)) => Some((txn, end)),
            _ => None,
        });
        let all = running.chain(ledger.prepared.values().map(|open| (open.txn, open.resolve_at)));
        terms.extend(all.map(|(txn, end)| (term_key(txn), end.saturating_sub(self.uptime.now()))));
        terms
    }

    /// The leases of transactions that are neither saving nor prepared.
    pub fn txn_leases(&self) -> Vec<TxnLeases> {
        let running = |(holder, since, term)| match (holder, term) {
            (Holder::Txn(txn), Term::Until(_)) => {
                Some(TxnLeases { txn, since, grants: self.locks.grants(holder).collect() })
            }
            _ => None,
        };
        self.locks.holders().filter_map(running).filter(|txn| !txn.grants.is_empty()).collect()
    }

    /// Whether another tablet may yet ask how this one voted.
    pub fn is_participant(&self) -> bool {
        !self.ledger.prepared.is_empty() || !self.ledger.committed.is_empty()
    }

    pub fn txn_term(&self) -> Term {
        Term::Until(self.uptime.now() + TRANSACTION_TERM)
    }

    /// Frees a holder's keys. `by_save` says that a saved record is the cause.
    pub fn free(&mut self, holder: Holder, by_save: bool) {
        if self.rekeying.contains(&holder) {
            self.rekeying.retain(|other| *other != holder);
            self.rekeyed = self.host.clock.now();
        }
        self.refills.end(holder, || self.host.clock.now());
        if self.table_lockers.extract_if(.., |other| *other == holder).count() > 0 {
            self.note_table_unlocked();
        }
        if self.table_claimants.0.extract_if(.., |other| *other == holder).count() > 0 {
            self.table_claimants.1 = self.host.clock.now();
        }
        if self.loaders.extract_if(.., |other| *other == holder).count() > 0 {
            self.note_if_key_load(holder);
        }
        if self.redefiner.take_if(|change| *change == holder).is_some() {
            self.renew_held_up_leases();
        }
        self.reopen(holder);
        self.locks.end(holder);
        self.parked.wake_for(holder, by_save);
        self.wake_granted(by_save);
    }

    pub fn end_unless_pinned(&mut self, txn: TxnId) {
        if let Some((_, Term::Until(_))) = self.locks.status(Holder::Txn(txn)) {
            self.free(Holder::Txn(txn), false);
        }
    }

    /// Has the transactions of these gateways expire, unless they are saving or prepared.
    pub fn end_terms(&mut self, of_gateway: impl Fn(NodeId) -> bool) {
        let running = self.locks.holders().filter_map(|holder| match holder {
            (holder @ Holder::Txn(txn), _, Term::Until(_)) if of_gateway(txn.0.issuer()) => Some(holder),
            _ => None,
        });
        for holder in Vec::from_iter(running) {
            self.locks.set_term(holder, Term::Until(self.uptime.now()));
        }
    }

    pub fn stop_waiting(&mut self, txn: TxnId) {
        self.reopen(Holder::Txn(txn));
        self.locks.stop_waiting(Holder::Txn(txn));
        self.parked.wake_for(Holder::Txn(txn), false);
        self.wake_granted(false);
    }

    pub fn start_term(&mut self, token: Token) {
        if let Some(lease) = self.ledger.leases.get(&token) {
            let deadline = self.uptime.now().saturating_add(lease.ttl);
            self.locks.set_term(Holder::Lease(token), Term::Until(deadline));
        }
    }

    /// Fences an explicit lease at once. Its keys move on when that is saved.
    pub fn end_lease(&mut self, token: Token) {
        self.log(Entry::End(token));
        self.locks.set_term(Holder::Lease(token), Term::Saving);
        self.saving.then(Effect::Free(Holder::Lease(token)));
    }

    pub fn expire(&mut self, holder: Holder) {
        match holder {
            _ if !self.serving => return,
            Holder::Lease(token) if self.is_held_up_by_change(token) => return self.start_term(token),
            Holder::Lease(token) => {
                let lease = &self.ledger.leases[&token];
                *self.expired.entry((lease.user.0.issuer(), Some(lease.role.clone()))).or_default() += 1;
                self.end_lease(token);
            }
            Holder::Txn(txn) => {
                *self.expired.entry((txn.0.issuer(), None)).or_default() += 1;
                let silent =
                    || error!(SERIALIZATION_FAILURE, "the transaction's leases were not renewed in time");
                self.parked.fail(txn, silent);
                self.free(holder, false);
            }
        }
        self.host.meters.leases_expired.add(1);
    }

    pub fn put(&mut self, at: Timestamp, rows: impl Iterator<Item = (Key, Option<Row>)>) {
        self.last_written = self.uptime.instant();
        for (key, row) in rows {
            self.note_if_key_write(&key, at);
            let deletes = row.is_none() || lg_value::Remark::of(&row) == Some(lg_value::Remark::Transient);
            if deletes {
                self.deletes.note(key.clone(), at);
            }
            self.logged_rows.add(deletes);
            self.rows.put(key, at, row);
        }
    }

    fn is_able(&self) -> bool {
        self.serving
            && !self.awaits_renewals
            && matches!(self.saving.health(), Health::Sound | Health::Crowded(_) | Health::Worn(_))
    }

    fn next_round(&self) -> Instant {
        if self.ledger.retired && self.is_participant() {
            return self.last_tick + BUSY_TICK / 25;
        }
        let busy = !self.locks.is_empty() || !self.load.is_idle() || self.keeps_ceiling_ahead();
        let usual = self.last_tick + if busy { BUSY_TICK } else { IDLE_TICK };
        self.load.early_end().map_or(usual, |early| early.min(usual))
    }

    fn check_under_ceiling(&self, issued: Timestamp) {
        invariant!(
            issued <= self.saved_ceiling,
            "{issued} is above the saved ceiling, {}",
            self.saved_ceiling
        );
    }

    fn keeps_ceiling_ahead(&self) -> bool {
        let is_in_use = |issued: Instant| self.uptime.instant() < issued + CEILING_UPKEEP;
        self.node_is_busy && self.is_able() && self.issued_at.is_some_and(is_in_use)
    }

    fn lead_ceiling(&mut self, now: Timestamp) {
        if self.ledger.ceiling < now.plus(self.ceiling_lead / 2) {
            self.raise_ceiling(now);
        }
    }

    fn raise_ceiling(&mut self, now: Timestamp) {
        self.log(Entry::Ceiling(now.plus(self.ceiling_lead)));
        self.saving.then(Effect::Ceiling(self.ledger.ceiling));
        self.timed_ceiling.get_or_insert((self.ledger.ceiling, self.uptime.instant()));
    }

    /// One long stall says little of the next save, so the lead moves in steps.
    fn fit_ceiling_lead(&mut self, took: Duration) {
        let wanted = (3 * took).clamp(self.ceiling_lead / 2, 3 * self.ceiling_lead);
        self.ceiling_lead = wanted.clamp(CEILING_LEAD, MAX_CEILING_LEAD);
    }

    pub fn wake_granted(&mut self, by_save: bool) {
        for holder in self.locks.take_granted() {
            self.parked.wake_for(holder, by_save);
        }
    }

    /// Returns its cost, in rows.
    fn take_effect(&mut self, effect: Effect) -> usize {
        let cost = if let Effect::Write { rows, .. } = &effect { 1 + rows.len() } else { 1 };
        match effect {
            Effect::Write { holder, at, mut rows } => {
                self.put(at, rows.by_ref().take(SLICE));
                self.applying = (rows.len() > 0).then_some(holder);
                match self.applying {
                    Some(_) => self.saving.put_back(Effect::Write { holder, at, rows }),
                    None => self.free(holder, true),
                }
            }
            Effect::Versions(holder, versions) => {
                versions.into_iter().for_each(|(key, at, row)| self.put(at, [(key, row)].into_iter()));
                self.free(holder, true);
            }
            Effect::Free(holder) => self.free(holder, true),
            Effect::StartTerm(token) => self.start_term(token),
            Effect::Ceiling(ceiling) => {
                invariant!(
                    ceiling >= self.saved_ceiling,
                    "the ceiling fell from {} to {ceiling}",
                    self.saved_ceiling
                );
                self.saved_ceiling = ceiling;
                if let Some((_, since)) = self.timed_ceiling.take_if(|(timed, _)| *timed <= ceiling) {
                    self.fit_ceiling_lead(self.uptime.instant() - since);
                }
                self.parked.wake_on_change();
            }
            Effect::Manifest(revision) => self.rows.manifest_saved(revision),
            Effect::Release(count) => self.snapshots.release(count, &self.rows),
            Effect::Answer(mut answer) => answer.send(),
            Effect::Confirm(ticket, answer) => self.saving.answer_when_confirmed(ticket, answer),
            Effect::Signal(signal) => drop(signal.send(())),
        }
        cost
    }

    /// Keeps the floor where it is while `txn` lasts.
    pub fn expect_more_parts(&mut self, txn: TxnId) {
        self.batches.retain(|&(other, _)| other != txn && self.locks.held_by(Holder::Txn(other)) > 0);
        self.batches.push((txn, self.floor));
    }

    /// Lets stores forget all fences but those of young and live leases.
    fn append_with_floor(&mut self, at_most: Option<Token>) {
        let below = Token(self.host.clock.now().minus(FLOOR_LAG).min(self.saved_ceiling).0);
        self.batches.retain(|&(txn, _)| self.locks.held_by(Holder::Txn(txn)) > 0);
        let below = self.batches.iter().map(|&(_, token)| token).chain(at_most).fold(below, Token::min);
        let exclusive = self.locks.claims().filter(|claim| claim.mode.covers(Mode::Exclusive));
        let fences =
            exclusive.filter_map(|claim| Some(Fence { span: claim.span.clone(), token: claim.token? }));
        let few =
            self.locks.claim_count() <= self.ledger.leases.len().min(2 * SPLIT_LEASES) + MAX_FLOOR_EXCEPTIONS;
        let floor =
            few.then(|| Floor { below, except: fences.filter(|fence| fence.token < below).collect() });
        self.floor = below;
        self.saving.append(floor);
    }
}
