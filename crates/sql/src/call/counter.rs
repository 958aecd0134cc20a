//! A sequence's counter: a row of the catalog's table with the next value to give out (journal/sequences.md).
//!
//! It is advanced apart from the caller's transaction, so callers never wait for each other's
//! commits. A restart moves the sequence to a new counter. It leases the old one's *gate* and then
//! *freezes* it, so that callers wait until they know which counter counts. A change of step or limits is a
//! restart from where the old counter stands.

use std::time::Duration;

use lg_catalog::{Catalog, Entry, Sequence};
use lg_txn::{Count, Locking, Wait};
use lg_types::{Error, Key, Mode, Result, Span, SqlState, Timestamp, TxnId, error};
use lg_value::{Row, Value};

use crate::session::Session;
use crate::store::{self, Section};

/// A crash or a restore skips the values by which a busy counter's row runs ahead. A sequence with fewer than these cannot spare them.
const RUNS_AHEAD_FROM: u64 = 1 << 18;

/// Where a sequence stands.
#[derive(Clone, Copy)]
pub struct Position {
    pub value: i64,
    /// Otherwise `value` comes next.
    pub is_given: bool,
}

impl Position {
    /// `None` past the range of a `bigint`.
    pub fn next(self, sequence: &Sequence) -> Option<i64> {
        self.value.checked_add(if self.is_given { sequence.increment } else { 0 })
    }
}

fn row(sequence: &Sequence, next: i64) -> (Key, Row) {
    store::numbered_row(Section::Counters, sequence.counter, next)
}

fn counting(sequence: &Sequence, step: i64) -> Count {
    let end = if sequence.increment > 0 { sequence.max } else { sequence.min };
    let is_short = end.abs_diff(sequence.first) / sequence.increment.unsigned_abs() < RUNS_AHEAD_FROM;
    let unit = if is_short && step != 0 { 0 } else { sequence.increment };
    let (txn, key) = (TxnId(Timestamp::MIN), row(sequence, 0).0);
    Count { txn, key, column: store::NUMBER, stopped_by: store::DEFINITION, step, unit }
}

fn setting_key(sequence: &Sequence) -> Key {
    store::setting_row(sequence.counter, 0, false).0
}

/// A counter that stands where it was set has not been drawn from since, or cannot go further.
fn position(sequence: &Sequence, counter: Option<i64>, setting: Option<&Row>) -> Result<Position> {
    let counter = counter.unwrap_or(sequence.first);
    if counter != store::number_in(setting)?.unwrap_or(sequence.first) {
        // It goes on counting for callers that find the sequence at its end.
        let past_the_end =
            (i128::from(counter) - i128::from(counter.clamp(sequence.min, sequence.max))).abs();
        let steps = (past_the_end.unsigned_abs().div_ceil(sequence.increment.unsigned_abs().into())).max(1);
        let value = i128::from(counter) - steps as i128 * i128::from(sequence.increment);
        // Only an inherited counter can lie less than a step from where its sequence begins.
        let value = i64::try_from(value).ok().filter(|value| (sequence.min..=sequence.max).contains(value));
        return Ok(Position { value: value.unwrap_or(counter), is_given: value.is_some() });
    }
    let flag = setting.map(|row| row.get(store::DEFINITION)).transpose()?.flatten();
    Ok(Position { value: counter, is_given: flag.is_some_and(|flag| !flag.is_null()) })
}

/// As [`position`], but never short of a value that was given. A counter without a setting is inherited from a catalog
/// of format 1 or 2, where the last step may have been any smaller one.
fn furthest_position(sequence: &Sequence, counter: Option<i64>, setting: Option<&Row>) -> Result<Position> {
    match counter.filter(|&counter| setting.is_none() && counter != sequence.first) {
        Some(counter) => {
            let value = counter.saturating_sub(sequence.increment.signum()).clamp(sequence.min, sequence.max);
            Ok(Position { value, is_given: true })
        }
        None => position(sequence, counter, setting),
    }
}

/// `apart` holds both of its rows.
fn write_position(apart: &mut lg_txn::Session, sequence: &Sequence, to: Position) -> Result<()> {
    let counter = row(sequence, to.next(sequence).unwrap_or(to.value));
    let rows = [counter, store::setting_row(sequence.counter, to.value, to.is_given)];
    rows.into_iter().try_for_each(|(key, row)| apart.write(store::TABLE.id, key, Some(row)))
}

/// A key that never has a row.
fn gate(sequence: &Sequence) -> Vec<Span> {
    vec![Span::Key(row(sequence, 0).0.next())]
}

/// The counter's row, and that of its last setting.
async fn lease_rows(apart: &mut lg_txn::Session, sequence: &Sequence) -> Result<[Option<Row>; 2]> {
    let (keys, exclusive) =
        ([row(sequence, 0).0, setting_key(sequence)], Locking::new(Mode::Exclusive, Wait::Forever));
    let found =
        apart.lock(store::INTACT, keys.iter().cloned().map(Span::Key).collect(), exclusive).await?.rows;
    Ok(keys.map(|key| found.iter().find(|(own, _)| *own == key).map(|(_, row)| row.clone())))
}

/// At worst some values are skipped. The caller's own transaction has saved nothing.
fn nothing_saved(error: Error) -> Error {
    match error.state {
        SqlState::OUTCOME_UNKNOWN => error!(SERIALIZATION_FAILURE, "a sequence could not be advanced"),
        _ => error,
    }
}

fn new_apart(session: &Session) -> lg_txn::Session {
    let mut apart = session.node.gateway.session(&session.role);
    apart.number = session.txn.number;
    apart
}

pub(super) async fn read_position(session: &Session, sequence: &Sequence) -> Result<Position> {
    let counter = count(session, sequence, 0).await?;
    position(sequence, counter, new_apart(session).get(store::TABLE, setting_key(sequence)).await?.as_ref())
}

/// Whether it is in use and no restart has frozen it. If not, this waits for the restart.
pub(super) async fn confirm_counter(session: &mut Session, sequence: &Sequence) -> Result<bool> {
    let row = new_apart(session).get(store::TABLE, row(sequence, 0).0).await?;
    let frozen = row.map(|row| row.get(store::DEFINITION)).transpose()?;
    let is_open = frozen.is_some_and(|flag| flag.is_none_or(|flag| flag.is_null()));
    if !is_open {
        Box::pin(open_counter(session, sequence)).await?;
    }
    Ok(is_open)
}

/// Adds `step` to the counter, and returns the sum. After `None`, look the sequence up and try again.
pub(super) async fn advance_counter(
    session: &mut Session,
    sequence: &Sequence,
    step: i64,
) -> Result<Option<i64>> {
    let next = count(session, sequence, step).await?;
    if next.is_none() {
        Box::pin(open_counter(session, sequence)).await?;
    }
    // A lock's next holder may be reserving these very values with `setval`.
    session.txn.confirm_advisory_locks().await.map(|()| next)
}

/// Adds `step` to the counter, and returns the sum, which its row may be ahead of.
pub async fn count(session: &Session, sequence: &Sequence, step: i64) -> Result<Option<i64>> {
    session.node.gateway.count(store::TABLE, counting(sequence, step)).await
}

/// `None` is as above.
pub(super) async fn set_counter(
    session: &mut Session,
    sequence: &Sequence,
    to: Position,
) -> Result<Option<()>> {
    let Some((mut apart, _)) = hold_counter(session, sequence).await? else { return Ok(None) };
    // Under the counter's lease, so that whoever outlasts these locks can draw only after this write, or stops it.
    let created = session.transaction.draft.as_ref().map_or(&[][..], |draft| &draft.created);
    Box::pin(session.txn.announce_table_locks(created)).await?;
    write_position(&mut apart, sequence, to)?;
    session.txn.commit_beside(apart).await.map(Some)
}

/// Gives out a value after which the counter would pass the range of a `bigint`. `None` is as above.
pub(super) async fn take_at_edge(session: &mut Session, sequence: &Sequence) -> Result<Option<Option<i64>>> {
    save_true_count(session, sequence).await?;
    let Some((mut apart, now)) = hold_counter(session, sequence).await? else { return Ok(None) };
    let Some(value) = now.next(sequence).filter(|next| (sequence.min..=sequence.max).contains(next)) else {
        return Ok(Some(None));
    };
    write_position(&mut apart, sequence, Position { value, is_given: true })?;
    session.txn.commit_beside(apart).await.map_err(nothing_saved).map(|()| Some(Some(value)))
}

/// Waits for any restart. Then makes or thaws the counter's row, if the sequence still counts with it.
async fn open_counter(session: &mut Session, sequence: &Sequence) -> Result<()> {
    match hold_counter(session, sequence).await? {
        Some((mut apart, _)) => apart.commit().await.map_err(nothing_saved),
        None => Ok(()),
    }
}

/// As [`Session::open_counter`], in a transaction of its own that is left to commit.
async fn hold_counter(
    session: &mut Session,
    sequence: &Sequence,
) -> Result<Option<(lg_txn::Session, Position)>> {
    let (mut apart, patience) = (new_apart(session), session.patience());
    let shared = |wait| Locking { wait, ..Locking::without_rows(Mode::Shared) };
    match apart.lock(store::TABLE, gate(sequence), shared(Wait::For(Duration::ZERO))).await {
        Err(taken) if taken.state == SqlState::LOCK_NOT_AVAILABLE => {
            // The restart may come to wait for this transaction, which must then be seen to wait too.
            let waiter = if session.txn.holds_leases() { &mut session.txn } else { &mut apart };
            waiter.lock(store::TABLE, gate(sequence), shared(patience)).await?
        }
        passed => passed?,
    };
    let [counter, setting] = lease_rows(&mut apart, sequence).await?;
    // The commit that retires a counter needs this lease, so from here on the answer stands.
    session.node.store.refresh().await?;
    session.follow_rights()?;
    if session.catalog().sequences().all(|now| now.counter != sequence.counter) {
        return Ok(None);
    }
    let counter = store::number_in(counter.as_ref())?;
    match counter.map(|counter| row(sequence, counter)) {
        Some((key, thawed)) => apart.write(store::TABLE.id, key, Some(thawed))?,
        None => write_position(&mut apart, sequence, Position { value: sequence.first, is_given: false })?,
    }
    Ok(Some((apart, position(sequence, counter, setting.as_ref())?)))
}

/// Any other write would leave its row ahead, and skip values.
pub(super) async fn save_true_count(session: &Session, sequence: &Sequence) -> Result<()> {
    session.node.gateway.count(store::TABLE, Count { unit: 0, ..counting(sequence, 0) }).await.map(drop)
}

/// Makes callers wait until this transaction ends, and returns where the counter has stopped.
pub async fn freeze_counter(session: &mut Session, sequence: &Sequence) -> Result<Position> {
    let locking = Locking { wait: session.patience(), ..Locking::without_rows(Mode::Exclusive) };
    session.txn.lock(store::TABLE, gate(sequence), locking).await?;
    save_true_count(session, sequence).await?;
    let mut apart = new_apart(session);
    let [counter, setting] = lease_rows(&mut apart, sequence).await?;
    if let Some(mut values) = counter.as_ref().map(Row::decode).transpose()? {
        values[store::DEFINITION] = Value::Bytes(Vec::new());
        apart.write(store::TABLE.id, row(sequence, 0).0, Some(Row::encode(&values)))?;
    }
    apart.commit().await.map_err(nothing_saved)?;
    furthest_position(sequence, store::number_in(counter.as_ref())?, setting.as_ref())
}

/// For a counter that only this transaction knows of.
pub async fn start_counter(session: &mut Session, sequence: &Sequence, at: Position) -> Result<()> {
    let mut apart = new_apart(session);
    lease_rows(&mut apart, sequence).await?;
    write_position(&mut apart, sequence, at)?;
    apart.commit().await.map_err(nothing_saved)
}

/// Freezes the old counters of the sequences that this transaction has restarted since its catalog was `before`.
pub async fn freeze_restarted(session: &mut Session, before: &Catalog) -> Result<()> {
    let now = session.catalog();
    let restarted = before.edits(&now).filter_map(|edit| {
        edit.old?
            .sequence()
            .filter(|old| edit.new.and_then(Entry::sequence).is_some_and(|new| new.counter != old.counter))
    });
    for old in Vec::from_iter(restarted) {
        freeze_counter(session, old).await?;
    }
    Ok(())
}
