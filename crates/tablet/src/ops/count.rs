//! Counters, for sequences. A busy one saves a number ahead of those given out, and then counts in memory.
//!
//! So it costs a confirmation instead of an fsync, and a successor can only skip numbers. What it has in memory
//! stands only while its row is the version that it wrote (journal/sequences.md).

use std::time::Duration;

use lg_lease::{Holder, Term};
use lg_types::{Key, Mode, Span, Timestamp, TxnId, error};
use lg_value::{Row, Value};
use tokio::time::Instant;

use super::permit::Writing;
use super::read::ready;
use super::{Want, no_layout};
use crate::job::{self, After, Job, Progress, Serve, Step};
use crate::ledger::{Batch, Outcome};
use crate::protocol::{Applied, Count, CountOnce, Once, Wait};
use crate::record::Entry;
use crate::tablet::Tablet;

/// A counter that is unused for this long saves the true number, so that a restart skips nothing.
const IDLE: Duration = Duration::from_millis(200);
/// After this many requests without a break, it goes ahead by as much as it has counted, up to the next limit.
const BUSY_FROM: u64 = 16;
const MOST_UNITS_AHEAD: u64 = 16_384;

/// What a counter has done since it was last idle.
#[derive(Clone, Copy, Default)]
struct Streak {
    requests: u64,
    units: u64,
}

impl Streak {
    fn with(self, count: &Count) -> Streak {
        let units = count.step.checked_div(count.unit).unwrap_or(0).unsigned_abs();
        Streak { requests: self.requests + 1, units: self.units.saturating_add(units) }
    }

    fn units_ahead(self) -> i64 {
        if self.requests < BUSY_FROM { 0 } else { self.units.min(MOST_UNITS_AHEAD) as i64 }
    }
}

#[derive(Clone)]
pub struct Counter {
    /// The last request that wrote its row.
    request: Count,
    written: Timestamp,
    values: Vec<Value>,
    now: i64,
    saved: i64,
    streak: Streak,
    used: Instant,
}

impl Count {
    /// Answers from memory, if that stays within what is saved.
    fn take_from(&self, counter: &mut Counter) -> Option<i64> {
        let next = counter.now.checked_add(self.step)?;
        let (least, most) = (counter.now.min(counter.saved), counter.now.max(counter.saved));
        (least..=most).contains(&next).then_some(())?;
        counter.now = next;
        Some(next)
    }

    fn write(&self, tablet: &mut Tablet, values: &[Value], at: Timestamp) -> Step<()> {
        let holder = Holder::Txn(self.txn);
        let fence = tablet.fence_of(holder, &self.key)?;
        tablet.permit(holder, std::slice::from_ref(&fence), Writing { adds: true, sets_layout: false })?;
        tablet.fence(fence);
        let rows = vec![(self.key.clone(), Some(Row::encode(values)))];
        tablet.write(holder, Entry::Write(Batch { at, rows, layout: None }));
        Ok(())
    }

    /// Writes its row, ahead of the sum if it is busy.
    fn save(
        &self,
        tablet: &mut Tablet,
        mut values: Vec<Value>,
        from: i64,
        streak: Streak,
        at: Timestamp,
    ) -> Step<i64> {
        let now =
            from.checked_add(self.step).ok_or_else(|| error!(NUMERIC_OUT_OF_RANGE, "bigint out of range"))?;
        let ahead = self.unit.checked_mul(streak.units_ahead());
        let saved = ahead.and_then(|ahead| now.checked_add(ahead)).unwrap_or(now);
        values[self.column] = Value::Int(saved);
        self.write(tablet, &values, at)?;
        tablet.locks.set_term(Holder::Txn(self.txn), Term::Pinned { at, prepared: false });
        let used = tablet.uptime.instant();
        let counter = Counter {
            request: self.clone(),
            written: at,
            values,
            now,
            saved,
            streak: streak.with(self),
            used,
        };
        tablet.counters.insert(self.key.clone(), counter);
        Ok(now)
    }
}

impl Serve for Count {
    type Answer = Option<i64>;
    const ENDS_TXN: bool = true;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Option<i64>, After)> {
        let span = Span::Key(self.key.clone());
        tablet.check_inside(std::iter::once(&span))?;
        // A prepared `setval` may have been acknowledged.
        tablet.await_writes(&span, |_, prepared| prepared)?;
        let version = ready(tablet.rows.get(&self.key, None, progress.fetched.as_deref())?)?;
        let mut known =
            tablet.counters.get_mut(&self.key).filter(|counter| counter.written == version.newest);
        let gives_back = self.step == 0 && self.unit == 0;
        if let Some(counter) = known.as_mut().filter(|_| !gives_back)
            && let Some(number) = self.take_from(counter)
        {
            (counter.streak, counter.used) = (counter.streak.with(self), tablet.uptime.instant());
            tablet.end_unless_pinned(self.txn);
            return Ok((Some(number), After::Confirmed));
        }
        let known = known.map(|counter| (counter.now, counter.streak));
        let at = tablet.issue()?;
        tablet.enter(self.txn, progress, at)?;
        tablet.take(
            Want { txn: self.txn, mode: Mode::Exclusive, wait: Wait::Forever, fresh: at },
            &span,
            progress,
        )?;
        let layout = tablet.ledger.layout.as_ref().ok_or_else(no_layout)?;
        let values = version.row.map(|row| layout.decode(&row)).transpose()?.unwrap_or_default();
        let is_open = self.step == 0 || values.get(self.stopped_by).is_some_and(Value::is_null);
        let stored = values.get(self.column).and_then(Value::as_int).filter(|_| is_open);
        let Some((from, streak)) =
            known.or(stored.filter(|_| self.step != 0).map(|stored| (stored, Streak::default())))
        else {
            tablet.end_unless_pinned(self.txn);
            return Ok((stored, After::Confirmed));
        };
        tablet.await_room(Tablet::has_room, progress)?;
        Ok((Some(self.save(tablet, values, from, streak, at)?), After::Saved))
    }

    fn txn(&self) -> Option<TxnId> {
        Some(self.txn)
    }

    fn key(&self) -> Option<&Key> {
        Some(&self.key)
    }
}

impl Serve for CountOnce {
    type Answer = Option<i64>;
    const ENDS_TXN: bool = true;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Option<i64>, After)> {
        let (sum, after) = self.1.step(tablet, progress)?;
        // An answer from memory does not wait for this. An owner that dies before saving it skips numbers anyway.
        if let Some(sum) = sum {
            let applied = Applied { affected: true, returned: vec![Value::Int(sum)] };
            tablet.log(Entry::Outcome(self.0.id, Outcome::Applied(applied)));
        }
        Ok((sum, after))
    }

    fn once(&self) -> Option<Once> {
        Some(self.0)
    }

    fn recall(&self, outcome: Outcome) -> Option<Option<i64>> {
        let Outcome::Applied(applied) = outcome else { return None };
        applied.returned.first().map(Value::as_int)
    }

    fn txn(&self) -> Option<TxnId> {
        self.1.txn()
    }

    fn key(&self) -> Option<&Key> {
        self.1.key()
    }
}

impl Tablet {
    /// Call just before it stops, so that a planned change of owner skips nothing.
    pub fn save_true_counts(&mut self) {
        let ahead = self.counters.values().filter(|counter| counter.now != counter.saved);
        for Counter { request, mut values, now, .. } in Vec::from_iter(ahead.cloned()) {
            let (holder, span) = (Holder::Txn(request.txn), Span::Key(request.key.clone()));
            if self.locks.claim_on(holder, &span, Mode::Exclusive).is_none() {
                self.start(self.giving_back(request));
            } else if let Ok(at) = self.issue() {
                // Its last write is still being saved, and there is no time to wait for that.
                values[request.column] = Value::Int(now);
                if request.write(self, &values, at).is_ok() {
                    self.counters.remove(&request.key);
                }
            }
        }
    }

    fn giving_back(&self, last: Count) -> Box<dyn Job> {
        job::new(Count { txn: TxnId(self.host.clock.now()), step: 0, unit: 0, ..last }, None, drop)
    }

    /// Forgets the counters that are idle, once their rows have their true numbers.
    pub fn rest_counters(&mut self, now: Instant) {
        let mut ahead = Vec::new();
        self.counters.retain(|_, counter| {
            let is_idle = now - counter.used >= IDLE;
            // It is tried once, since the row may have been written by another.
            let gives_back = is_idle && counter.now != counter.saved && counter.request.unit != 0;
            if gives_back {
                counter.request.unit = 0;
                ahead.push(counter.request.clone());
            }
            !is_idle || gives_back
        });
        for request in ahead {
            self.submit(self.giving_back(request));
        }
    }
}
