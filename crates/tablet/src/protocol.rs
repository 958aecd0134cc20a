//! What gateways ask of tablet owners.
//!
//! Every answer but [`Refusal::Moved`], [`Refusal::Unserved`] and [`Refusal::Unable`] has authority: after the request
//! arrived, the owner either saved an append or had its epoch confirmed. A gateway may send any request again.

use std::collections::BTreeMap;
use std::time::Duration;

pub use lg_lease::WaitsFor;
use lg_mux::{Lane, Room};
use lg_rows::{ChangePlan, ColumnBounds, Finding, LoadId, Loaded, Position, ScanPart, Stretch};
use lg_types::cluster::TabletInfo;
use lg_types::{
    Epoch, Error, Key, KeyRange, Mode, NodeId, RequestId, Span, SqlState, TableId, TabletId, Timestamp,
    Token, TxnId,
};
use lg_value::{Change, Layout, Row, Unread, Value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use crate::guests::full as owner_is_full;
pub use crate::participants::{Participants, Roster};

/// How long a transaction's leases and queued requests outlive the last word from its gateway.
pub const TRANSACTION_TERM: Duration = Duration::from_secs(3);

/// A page ends once its rows pass this size.
pub const PAGE_BYTES: usize = 256 << 10;

/// The most spans in one [`Read`], [`Lock`] or [`PlanScan`], which the owner handles without a break.
pub const MAX_SPANS: usize = 4096;

/// The most leases in one [`Acquire`]. They are granted in one step, at about a microsecond each.
pub const MAX_ACQUIRE: usize = 100_000;

/// Something that one tablet can be asked. Its keys and spans are sorted and lie inside that tablet.
pub trait Op: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: u16;
    /// It saves what a client brings, which may be of any size.
    const IS_WRITE: bool;
    /// The highest that it may take. Lists of segments grow with the data, and must not hold up commits or the map.
    const LANE: Lane;
    type Output: Serialize + DeserializeOwned + Send + 'static;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Request<O> {
    pub table: TableId,
    pub tablet: TabletId,
    /// An owner serves only its own epoch, and holds a request while it is still opening that epoch.
    pub epoch: Epoch,
    pub clock: Timestamp,
    /// The layout version that the sender planned with, if it matters. It fails with `STALE_PLAN` unless the tablet has that
    /// or an [`Offer`] of it, also when the layout changed while the request waited.
    pub layout: Option<u32>,
    /// How long ago its first copy was sent, whose place in line it takes. Gateways' clocks differ too much to say when.
    pub waited: Option<Duration>,
    /// The sender cannot reach the owner, and asks the receiver to pass this on to it, on that lane.
    pub forward: Option<(NodeId, Lane)>,
    pub op: O,
}

impl<O> Request<O> {
    /// Straight to the owner, whatever the table's layout.
    pub fn to(tablet: &TabletInfo, clock: Timestamp, op: O) -> Request<O> {
        let TabletInfo { table, id, epoch, .. } = *tablet;
        Request { table, tablet: id, epoch, clock, layout: None, waited: None, forward: None, op }
    }
}

impl<O: Op> lg_mux::Call for Request<O> {
    const METHOD: u16 = O::METHOD;
    /// Leases order writes, and a session sends none until its last is answered or [fenced](Use).
    const IS_INDEPENDENT: bool = O::IS_WRITE;
    type Reply = Response<O::Output>;

    fn make_room(bytes: usize) -> Option<Room> {
        crate::guests::make_room(if O::IS_WRITE { bytes } else { 0 })
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Response<T> {
    pub clock: Timestamp,
    pub result: Result<T, Refusal>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Refusal {
    /// Not served here, or no longer. This says nothing of the request's fate: send it to the successor.
    Moved,
    /// The same, but this copy did nothing.
    Unserved,
    /// Final. Unless the state is `OUTCOME_UNKNOWN`, no copy of this request was or will be saved.
    Failed(Error),
    /// This copy did nothing, but the owner cannot save that refusal, so another copy still could.
    Unable(Error),
}

macro_rules! ops {
    ($($method:literal $op:ty => $output:ty,)*) => {
        $(impl Op for $op {
            const METHOD: u16 = $method;
            const IS_WRITE: bool = matches!($method, Commit::METHOD | Prepare::METHOD | Apply::METHOD | Acquire::METHOD);
            const LANE: Lane = match $method {
                PlanScan::METHOD => Lane::Background,
                Survey::METHOD | SurveyAll::METHOD => Lane::Exchange,
                _ => Lane::Lease,
            };
            type Output = $output;
        })*
    };
}

ops! {
    0x400 Read => Page,
    0x401 Lock => Locked,
    0x402 Unlock => (),
    0x41f GiveBack => (),
    0x403 KeepAlive => (),
    0x404 Blockers => Vec<TxnId>,
    0x405 Commit => Timestamp,
    0x406 Prepare => Vote,
    0x407 Decide => (),
    0x408 Apply => Applied,
    0x409 Acquire => Vec<Token>,
    0x40a Renew => Vec<(Token, Span)>,
    0x40b Release => Vec<(Token, Span)>,
    0x443 ReleaseLocal => Released,
    0x40c Use => Used,
    0x44a Convert => bool,
    0x40d Revoke => (),
    0x40e Now => Timestamp,
    0x42f NodeNow => (),
    0x40f Pin => (),
    0x41b Keep => (),
    0x418 Unpin => (),
    0x410 PlanScan => Vec<ScanPart>,
    0x4d8 Survey => Stretch,
    0x4d9 SurveyAll => Vec<Option<Finding>>,
    0x411 ListLeases => Vec<LeaseInfo>,
    0x480 OutlineLeases => Outline,
    0x481 Measure => u64,
    0x412 Inquire => Option<Vote>,
    0x413 OpenPrepares => Vec<RequestId>,
    0x414 Retire => Option<Timestamp>,
    0x415 FindLeases => Vec<(Token, Span)>,
    0x416 FindNamed => Vec<Option<(Token, RequestId)>>,
    0x417 AreLive => Vec<(Token, Span)>,
    0x44e RenewAll => bool,
    0x4fc RenewSoon => Renewed,
    0x41e Vouch => (),
    0x440 Count => Option<i64>,
    0x44c CountOnce => Option<i64>,
    0x441 AcquireRow => (Vec<Token>, Option<Option<Row>>),
    0x442 LockNamed => Vec<Option<Token>>,
    0x430 WaitsAmong => Vec<WaitsFor>,
    0x431 Untangle => (),
    0x434 Reserve => (),
    0x432 Glance => Page,
    0x433 LockFirst => (Vec<bool>, Locked),
    0x4f5 Sift => Vec<bool>,
    0x4f6 LockUnchanged => Locked,
    0x41d FreshRead => Page,
    0x4f7 NarrowRead => Page,
    0x4c5 Peek => Page,
    0x41c Changed => ChangedKeys,
    0x435 AwaitTurn => (),
    0x4e0 Drain => bool,
    0x4e1 LockBriefly => Option<Locked>,
    0x4e6 Offer => (),
    0x4e7 TakeOffer => (),
    0x436 BarReaders => (),
    0x437 AreReadersBarred => Option<Bar>,
    0x438 NoteTableLock => (),
    0x43c IsTableLocked => bool,
    0x48a GiveUp => (),
    0x4b0 KeyWrites => Vec<KeyNews>,
    0x4b1 Claimants => Vec<Vec<Obstacle>>,
    0x4b8 AdmitSharers => (),
    0x439 Obstacles => Vec<Obstacle>,
    0x43a Watch => Watched,
    0x43b BarWatchers => Watchers,
    0x460 Expect => (),
    0x461 StopExpecting => (),
    0x462 LockGaps => Gaps,
    0x470 KeepChanges => (),
    0x471 PlanChanges => ChangePlan,
}

/// Requests for several tablets of one node, in one message to the first. Each tablet does its own part, and the answer
/// leaves once the last has. So none should wait for long.
#[derive(Debug, Serialize, Deserialize)]
pub struct Together<O>(pub Vec<(TabletId, Epoch, O)>);

/// Set in the method of a [`Together`], beside that of its requests.
pub const TOGETHER: u16 = 0x4000;
pub const TOGETHER_SINCE: lg_types::release::Version = 6;

/// An [`Op`] that owners also serve in a [`Together`].
pub trait Groups: Op {}

impl<O: Groups> Op for Together<O> {
    const METHOD: u16 = TOGETHER | O::METHOD;
    const IS_WRITE: bool = O::IS_WRITE;
    const LANE: Lane = O::LANE;
    type Output = Vec<Result<O::Output, Refusal>>;
}

/// A claim to hold a lease. A false one fails with `LEASE_LOST` if explicit, else `SERIALIZATION_FAILURE`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    /// What the lease covers, or any part of that.
    pub span: Span,
    /// For a transaction lease: the transaction has held `span` without a break since this grant.
    pub token: Token,
    /// For an explicit lease: the [`Acquire`] or [`Use`] that made the sender its user. Only the latest counts.
    pub user: Option<RequestId>,
}

/// Identifies a request that saves something. The owner remembers its outcome, failures too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Once {
    pub id: RequestId,
    /// This gateway will never again send an id below this. The owner may forget those outcomes, and
    /// from then on fails such ids with `OUTCOME_UNKNOWN`.
    pub settled_below: RequestId,
}

/// An owner asks a gateway what it may forget, when one old request keeps [`Once::settled_below`] from rising.
#[derive(Debug, Serialize, Deserialize)]
pub struct WhatIsSettled;

impl lg_mux::Call for WhatIsSettled {
    const METHOD: u16 = 0x502;
    type Reply = Settled;
}

/// The gateway will never again send an id below `below`, except these, which are sorted.
#[derive(Debug, Serialize, Deserialize)]
pub struct Settled {
    pub below: RequestId,
    pub except: Vec<RequestId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    Forever,
    /// Then fail with `LOCK_NOT_AVAILABLE`. Zero does not queue.
    For(Duration),
    /// Pass over the spans that are taken.
    Skip,
}

impl Wait {
    pub fn queues(self) -> bool {
        !matches!(self, Wait::Skip | Wait::For(Duration::ZERO))
    }
}

/// How much of a request's spans to return.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Window {
    pub max_rows: u32,
    /// From the highest key down.
    pub reverse: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub rows: Vec<(Key, Row)>,
    /// The page was cut short: ask again for the spans' keys in this range.
    pub rest: Option<KeyRange>,
    /// The last write or delete among the keys that this page covers, even if later than the snapshot.
    pub newest: Timestamp,
}

/// Reads without taking a lease. Waits only for undecided writes that it might have to see.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub spans: Vec<Span>,
    /// A snapshot, under which nothing may commit afterwards; or `None` for the latest saved rows.
    pub at: Option<Timestamp>,
    pub window: Window,
    /// Explicit leases that must be live.
    pub under: Vec<Hold>,
}

/// A [`Read`] at a snapshot that was taken without asking this owner. It also waits for later writes that may have
/// been acknowledged. So if the page's `newest` is not above the snapshot, that has missed nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FreshRead(pub Read);

/// A [`Read`] whose long rows have NULL for some columns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NarrowRead {
    pub read: Read,
    /// As a [`FreshRead`].
    pub is_fresh: bool,
    pub unread: Unread,
}

impl NarrowRead {
    pub const SINCE: lg_types::release::Version = 6;
}

/// A [`FreshRead`] whose answer has no authority if it has a row. That is for an entry of a unique index, which its row can prove.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peek(pub Read);

impl Peek {
    pub const SINCE: lg_types::release::Version = 6;
}

/// Lists keys in `range` that were written after the snapshot `since`: at least all that were by the snapshot `until`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Changed {
    pub range: KeyRange,
    pub since: Timestamp,
    pub until: Timestamp,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ChangedKeys {
    pub keys: Vec<Key>,
    /// The list was cut short: ask again from this key.
    pub next: Option<Key>,
}

/// Takes transaction leases, span by span, and returns the latest rows under them.
///
/// Those taken before a failure stay held until [`Unlock`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lock {
    pub txn: TxnId,
    pub spans: Vec<Span>,
    pub mode: Mode,
    pub wait: Wait,
    /// With [`Wait::Skip`], stop after taking this many spans; the rest count as skipped.
    pub max_spans: u32,
    pub window: Window,
    /// It is one of several to different tablets, and takes its place in line as of the time when the first began.
    pub began: Option<Timestamp>,
    /// It goes ahead of whoever waits for all of this tablet, since that may be waiting for its sender in another.
    /// A [`Mode::DefinitionShare`] always does, and with this also passes a [`Drain`].
    pub passes_table_locks: bool,
}

/// A [`Lock`] for a transaction that must fail if a row has been written since its snapshot. It may fail here, with
/// `SERIALIZATION_FAILURE`, when its turn comes for such a row. Its sender must still check the grant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockUnchanged {
    pub lock: Lock,
    pub snapshot: Timestamp,
}

impl LockUnchanged {
    pub const SINCE: lg_types::release::Version = 6;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Locked {
    pub token: Token,
    /// Positions in `spans`.
    pub skipped: Vec<u32>,
    /// If all were skipped, it has a `rest` only if a claim on the whole tablet was in the way. See [`IsTableLocked`].
    pub page: Page,
    /// No change of a row's key has become visible in this tablet since then, and no row that it brings has taken
    /// the place of one that was deleted since.
    pub rekeyed: Timestamp,
    /// When this owner last freed the leases of a transaction that [locked the table](Writes::locks_table). Only a
    /// handover logs it, so after a failure the new owner assumes the worst.
    pub table_unlocked: Timestamp,
    /// That time is more than such an assumption.
    pub has_seen_table_lock: bool,
}

/// Asks what has become of each key after the snapshot `since`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyWrites {
    pub keys: Vec<Key>,
    pub since: Timestamp,
}

impl KeyWrites {
    pub const SINCE: lg_types::release::Version = 5;
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct KeyNews {
    /// It was written under a lease that conflicts with [`Mode::KeyShare`]. `None` if the owner cannot tell.
    pub has_key_write: Option<bool>,
    /// Its row, if it has one, may have taken the place of a deleted one. It is never sure.
    pub may_be_replaced: bool,
}

/// Weakens a transaction's leases on these keys, so that its writes to them are no [`KeyWrites`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdmitSharers {
    pub txn: TxnId,
    pub keys: Vec<Key>,
}

/// Keeps a place in line for a [`Lock`] of this span that is still at an earlier tablet. [`Unlock`] gives it up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reserve {
    pub txn: TxnId,
    pub range: KeyRange,
    pub mode: Mode,
    pub began: Timestamp,
}

/// Waits as `lock` would, which must say when it began. But it keeps at most a place, like that of a [`Reserve`].
/// In [`Mode::DefinitionChange`] it waits only for the claims that it finds on arrival.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitTurn {
    pub lock: Lock,
    pub keeps_place: bool,
}

/// An [`AwaitTurn`] in [`Mode::DefinitionChange`], with a short wait. `false` if that was too short. It keeps its place either way.
/// Until the sender's next request, no further transaction begins to write under an explicit lease here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Drain {
    pub turn: AwaitTurn,
    /// When the time is up, the transactions that began after its lock did lose their leases here.
    pub ousts: bool,
}

/// The [`Lock`] that follows a [`Drain`], with a short wait. `None` if that was too short, and it has only its place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockBriefly(pub Lock);

/// The layout that the table will have if a change of the catalog commits. It only appends columns to the version that the
/// request names. From then on the tablet serves both versions, until it [takes](TakeOffer) this one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub layout: Layout,
    /// Changes that have failed may have offered the same version. The one that can still commit has the latest time.
    pub at: Timestamp,
}

impl Offer {
    pub const SINCE: lg_types::release::Version = 7;
}

/// Its request names an [`Offer`] that has committed. From then on the tablet refuses the version before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeOffer;

/// Asks a table's first tablet whether a lock on the table, held or awaited, has been in the way of `mode` after `since`.
/// A lease on all of its rows is no such lock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsTableLocked {
    pub txn: TxnId,
    pub mode: Mode,
    pub since: Timestamp,
}

impl IsTableLocked {
    pub const SINCE: lg_types::release::Version = 7;
}

/// Tells a table's first tablet that this transaction's lock is `ACCESS EXCLUSIVE`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BarReaders(pub TxnId);

/// Asks a table's first tablet whether a transaction that sent [`BarReaders`] still has its lock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AreReadersBarred;

/// That transaction, and the token of its lock.
#[derive(Debug, Serialize, Deserialize)]
pub struct Bar {
    pub txn: TxnId,
    pub token: Token,
}

/// Reads a row's latest version for a node that would like to trust its copy for a while.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    pub key: Key,
    pub node: NodeId,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Watched {
    pub row: Option<Row>,
    /// Whoever sends [`BarWatchers`] before changing the row will hear of this read.
    pub may_trust: bool,
}

/// Until `txn` ends, no [`Watch`] of `key` may be trusted. It fails unless `txn` has an exclusive lease on that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BarWatchers {
    pub txn: TxnId,
    pub key: Key,
}

/// How long ago, at least, nodes sent their last [`Watch`] that they could trust.
#[derive(Debug, Serialize, Deserialize)]
pub struct Watchers {
    pub known: BTreeMap<NodeId, Duration>,
    /// Any other node can only have asked an earlier owner.
    pub others: Duration,
}

impl Watchers {
    pub fn age(&self, node: NodeId) -> Duration {
        self.known.get(&node).copied().unwrap_or(self.others)
    }
}

/// A [`Vouch`] after which the transaction counts as one that [locked the table](Writes::locks_table), however it ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteTableLock(pub Vouch);

/// Reads the latest rows as candidates for [`LockFirst`]. It may show some whose deletion was acknowledged, and
/// leave out some whose deletion is only prepared.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Glance {
    pub spans: Vec<Span>,
    pub window: Window,
}

/// Leases the first `count` candidates that are free, and still have the values that they were chosen for.
/// The answer says for each that it came to whether it is held.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockFirst {
    pub txn: TxnId,
    pub mode: Mode,
    pub count: u32,
    pub columns: Vec<usize>,
    /// In the order of preference, each with its values in `columns`.
    pub candidates: Vec<(Key, Vec<Value>)>,
    /// See [`Lock::passes_table_locks`].
    pub passes_table_locks: bool,
}

/// Says for each candidate whether that request might take it. It takes none, and does not wait.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sift(pub LockFirst);

impl Sift {
    pub const SINCE: lg_types::release::Version = 6;
}

/// Ends a transaction's unprepared leases, and fails its queued requests with `QUERY_CANCELED`.
/// The one answer that needs no authority: nothing rests on it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unlock {
    pub txn: TxnId,
    /// Only fail the queued requests, other than a commit.
    pub keep_leases: bool,
}

/// Ends the leases of a transaction that goes on, and may ask for them again. Needs no authority: a commit checks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GiveBack {
    pub txn: TxnId,
    /// So that a late copy harms no later lease.
    pub granted_before: Timestamp,
}

/// Ends some of a transaction's latest leases.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GiveUp {
    pub txn: TxnId,
    /// Their tokens. The end keeps a late copy from harming a later lease.
    pub granted: std::ops::Range<Token>,
    /// Only those on these single keys, which are sorted.
    pub keys: Option<Vec<Key>>,
}

impl GiveUp {
    pub const SINCE: lg_types::release::Version = 5;
}

/// Restarts the [`TRANSACTION_TERM`] of these transactions, and keeps participants from resolving their
/// prepares. Needs no authority: a commit checks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepAlive {
    pub txns: Vec<TxnId>,
}

/// Checks `holds` as a [`Commit`] would, but keeps them. Whoever writes their keys next does so at a time
/// above the request's clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vouch {
    pub txn: TxnId,
    pub holds: Vec<Hold>,
}

/// A [`Vouch`] for each of several tablets of one node. The answer says which succeeded: the others are to be asked alone.
#[derive(Debug, Serialize, Deserialize)]
pub struct VouchAll(pub Vec<Request<Vouch>>);

impl VouchAll {
    pub const SINCE: lg_types::release::Version = 6;
}

impl lg_mux::Call for VouchAll {
    const METHOD: u16 = 0x4c0;
    type Reply = Vec<bool>;
}

/// An owner tells a gateway that others have begun to wait for these transactions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Suspects {
    pub table: TableId,
    pub txns: Vec<TxnId>,
}

impl lg_mux::Call for Suspects {
    const METHOD: u16 = 0x501;
    type Reply = ();
}

/// The holders that any of `txns` waits for here, also by way of other waiters, and perhaps a few more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Blockers {
    pub txns: Vec<TxnId>,
}

/// The holders that any of `txns` waits for here, or stands in line for. Explicit leases are among them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Obstacles {
    pub txns: Vec<TxnId>,
    /// See [`WaitsFor::is_direct`].
    pub only_direct: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Obstacle {
    Txn(TxnId),
    /// With its present user.
    Lease(Token, RequestId),
}

/// For each key, the first few who hold it in a mode that conflicts with `mode`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claimants {
    pub keys: Vec<Key>,
    pub mode: Mode,
}

impl Claimants {
    pub const SINCE: lg_types::release::Version = 5;
}

/// Which of `txns`, which are sorted, waits for which here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitsAmong {
    pub txns: Vec<TxnId>,
}

/// Breaks a deadlock, if the transaction is still in the wait of that name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Untangle {
    /// Its request fails with `DEADLOCK`.
    Fail(TxnId, Token),
    /// It no longer waits for those ahead of it in line.
    Pass(TxnId, Token),
}

/// One tablet's share of a transaction.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Writes {
    /// Every lease that the transaction relied on here. An exclusive one covers each written key, but for `takes`.
    pub holds: Vec<Hold>,
    /// `None` deletes.
    pub rows: Vec<(Key, Option<Row>)>,
    /// They go beneath `rows`. Only a [`Prepare`] takes them, after [`LockGaps`]. Each comes with
    /// a time by which the tablet was [expecting](Expect) it.
    pub loads: Vec<(Loaded, Timestamp)>,
    /// A new layout, under a lease on the whole tablet that is exclusive or for a [`Mode::DefinitionChange`].
    /// A tablet takes no rows before its first.
    pub layout: Option<Layout>,
    /// The transaction changed the key of some row in this table.
    pub rekeys: bool,
    /// It freed these keys, and gave them other rows. The empty key, which no row has, stands for any.
    pub refills: Vec<Key>,
    /// The transaction ran `LOCK TABLE` on this table.
    pub locks_table: bool,
    /// Its client has an explicit lease, in any table, which it cannot renew until this is answered.
    pub is_under_term: bool,
    /// The positions in `rows` whose leases it has yet to take, each with whether the key must have no row.
    /// It waits only briefly, and only for writes that are being saved. Otherwise it fails as [`contended`].
    pub takes: Vec<(u32, bool)>,
    /// Those rows were computed from this time on. If a `LOCK TABLE` has ended since, it fails as [`table_was_locked`].
    pub relies_since: Option<Timestamp>,
}

pub fn table_was_locked() -> Error {
    Error::new(SqlState::TABLE_LOCKED, "could not serialize access due to a concurrent LOCK TABLE")
}

pub fn concurrent_update() -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
}

pub fn contended() -> Error {
    Error::new(SqlState::CONTENDED, "could not serialize access due to a concurrent write of the same key")
}

/// Commits a transaction that involves only this tablet, and ends its transaction leases, on failure too.
/// With nothing to write it only confirms the holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub once: Once,
    pub txn: TxnId,
    pub writes: Writes,
}

/// Logs this tablet's share. The transaction is committed exactly when every tablet that overlaps
/// its [`Roster`] has saved one, and its timestamp is their highest.
///
/// A refusal is saved before it is answered as [`Refusal::Failed`]. If no [`Decide`] follows soon,
/// the participants ask each other. A tablet may get a `Prepare` for an id that it already committed
/// (as a [`Commit`], before a split): it answers [`Vote::Committed`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub once: Once,
    pub txn: TxnId,
    pub writes: Writes,
    pub participants: Participants,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    Prepared(Timestamp),
    Committed(Timestamp),
}

/// Applies or drops a prepared share and frees its leases, at once; answers when that is saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decide {
    pub id: RequestId,
    pub txn: TxnId,
    /// The commit's timestamp, or `None` to abort.
    pub commit: Option<Timestamp>,
}

/// A whole one-row statement: lease the key, compute, save, release. It waits as transaction `once.id`.
/// Queued ones on the same key share a record, a token and an fsync.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Apply {
    pub once: Once,
    pub key: Key,
    /// Act under this explicit lease instead of taking one.
    pub under: Option<Hold>,
    pub wait: Wait,
    pub change: Change,
    /// As [`Writes::relies_since`].
    pub relies_since: Option<Timestamp>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Applied {
    /// The statement wrote or deleted the row.
    pub affected: bool,
    pub returned: Vec<Value>,
}

/// Adds `step` to a row's bigint, and answers with the sum. `None` if it has no row, or is stopped. A request that
/// is sent again, and a change of owner, may add more. Other reads of the row may find it ahead of the sum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Count {
    /// It waits as this transaction, which is new for each copy.
    pub txn: TxnId,
    pub key: Key,
    pub column: usize,
    /// Unless this column is NULL, only a `step` of 0 is answered.
    pub stopped_by: usize,
    pub step: i64,
    /// It goes ahead only by multiples of this. If this and `step` are 0, it saves the true sum.
    pub unit: i64,
}

/// A [`Count`] of which only one copy adds. Since version 5.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountOnce(pub Once, pub Count);

/// Takes explicit leases, all or none, and answers with their tokens once they are saved.
/// `once.id` becomes their user.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acquire {
    pub once: Once,
    /// Waits as this transaction. What it already holds turns explicit. Its other leases here end, unless all
    /// spans bring their tokens, and so may be one part of a batch.
    pub txn: TxnId,
    /// Spans come whole, and the owner leases its part of each.
    /// A range over several tablets brings its token, chosen once `txn` held all of them. If `txn` no
    /// longer holds the span since a lower token, the request fails with `SERIALIZATION_FAILURE`.
    /// If such a range brings none, it fails with `CONTENDED`.
    pub spans: Vec<(Span, Option<Token>)>,
    pub mode: Mode,
    pub ttl: Duration,
    pub wait: Wait,
    pub role: String,
    /// The client's name for this acquire. A live lease with the same name, role and span is renewed
    /// and returned, with the longer of the two terms. It keeps its user, since this try may be one that its
    /// client gave up on long ago.
    pub name: Option<String>,
    /// See [`Lock::passes_table_locks`].
    pub passes_table_locks: bool,
}

/// An [`Acquire`] of one key, which also answers with its row or its absence, if that is at hand.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcquireRow(pub Acquire);

/// For each span, the live lease that an [`Acquire`] with this name would return, and its user. It renews none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindNamed {
    pub spans: Vec<Span>,
    pub mode: Mode,
    pub role: String,
    pub name: String,
}

/// A [`Lock`] that leaves out each span that has a lease of this name, or gets one while it waits.
/// It answers with their tokens.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockNamed {
    pub txn: TxnId,
    pub named: FindNamed,
    pub wait: Wait,
    pub began: Option<Timestamp>,
    /// A token that the sender has seen. If one up to this is not in the answer, it will never be granted here.
    pub seen: Option<Token>,
    /// See [`Lock::passes_table_locks`].
    pub passes_table_locks: bool,
    /// The owner's answer so far.
    #[serde(skip)]
    pub found: Vec<Option<Token>>,
}

/// A lease's role is a name, and after a NUL perhaps a number that tells it from its namesakes.
pub fn role_name(role: &str) -> &str {
    role.split_once('\0').map_or(role, |(name, _)| name)
}

/// An explicit lease, named by its token and by any key that it covers in this tablet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaseRef {
    pub key: Key,
    pub token: Token,
}

/// Starts a new term for each live lease, and lists those with their whole spans. The rest have ended, durably.
/// Another role's lease fails the request with `INSUFFICIENT_PRIVILEGE`, as in [`Release`] and [`Use`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renew {
    pub leases: Vec<LeaseRef>,
    pub role: String,
}

/// Answers as a [`Renew`] would, but starts no term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AreLive(pub Renew);

/// A [`Renew`] that says only whether all were live. Terms run while a long answer travels.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewAll(pub Renew);

impl RenewAll {
    pub const SINCE: lg_types::release::Version = 5;
}

/// A [`Renew`] whose owner may leave its confirmation to the sender, if all are live.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewSoon {
    pub renew: Renew,
    /// It does so if its own confirmations queue for this long. `None` if the sender does not know the epoch's log.
    pub bearable: Option<Duration>,
}

impl RenewSoon {
    pub const SINCE: lg_types::release::Version = 6;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Renewed {
    pub live: Vec<(Token, Span)>,
    /// Otherwise it means nothing until [`crate::confirm_for_owner`] has succeeded.
    pub is_confirmed: bool,
}

/// Ends leases, durably, and lists those that were live with their whole spans.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    pub once: Once,
    pub leases: Vec<LeaseRef>,
    pub role: String,
    /// It is sent again long after its client was answered, at this time. So it spares a lease that has a later user.
    pub due_since: Option<Timestamp>,
}

/// A [`Release`] of those leases only that lie wholly in this tablet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseLocal(pub Release);

#[derive(Debug, Serialize, Deserialize)]
pub struct Released {
    pub ended: Vec<(Token, Span)>,
    /// Ranges that reach into other tablets. They are still live here.
    pub spread: Vec<(Token, Span)>,
}

/// Makes `once.id` the lease's user, once the earlier user's admitted commits are decided and visible here.
/// It fails with `CONTENDED` if the present user's id is later.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Use {
    pub once: Once,
    pub lease: LeaseRef,
    pub role: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Used {
    /// The lease's whole span as it was acquired, which may reach into other tablets.
    pub span: Span,
    pub mode: Mode,
    /// The user before this one. Only the request's first copy is told.
    pub replaced: Option<RequestId>,
}

/// Gives an explicit lease on one key another mode, and a new user. It does not queue: the answer is `false`, and
/// nothing changes, if another holder is in the way or the lease has a later user.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Convert {
    pub token: Token,
    pub mode: Mode,
    pub user: RequestId,
}

/// The live explicit leases that overlap `span`, with their whole spans.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindLeases {
    pub span: Span,
}

/// Ends these leases, durably, whoever holds them. It names no keys, so a late copy cannot end a later lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revoke {
    pub tokens: Vec<Token>,
}

/// A timestamp at or above every write here that was acknowledged before this request was sent.
/// Writes that were already prepared are resolved first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Now;

/// Brings the owner's clock, as any answer does, for a snapshot of all its tablets. It waits for no prepare.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeNow;

/// Keeps a snapshot readable for another [`SNAPSHOT_TERM`]. Needs no authority: a read checks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pin {
    pub at: Timestamp,
}

/// A [`Pin`] for a long reader, which also outlasts the owner and its memtables.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keep {
    pub at: Timestamp,
    pub term: Duration,
}

/// The readers of these snapshots have gone, so no successor needs them. At most [`MAX_SPANS`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unpin {
    pub times: Vec<Timestamp>,
}

/// How long an owner keeps a replaced version, or a pinned snapshot, without being asked to.
pub const SNAPSHOT_TERM: Duration = Duration::from_secs(5);

/// Plans a scan of sorted, disjoint ranges. Like a [`Read`], it lifts the owner's clock to the snapshot and
/// waits for undecided writes beneath it. It also counts as a [`Pin`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlanScan {
    pub ranges: Vec<KeyRange>,
    pub at: Timestamp,
}

/// The same for one range, less the files that have no row inside `bounds`. Past `most_files`, it gives only their totals.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub range: KeyRange,
    pub at: Timestamp,
    pub bounds: Vec<ColumnBounds>,
    pub most_files: usize,
    /// The map that named this epoch has a [ceiling](lg_types::cluster::ClusterMap::scan_ceiling) at or above `at`.
    pub is_covered: bool,
}

impl Survey {
    pub const SINCE: lg_types::release::Version = 6;

    pub(crate) fn within(&self, range: &KeyRange) -> Option<Survey> {
        Some(Survey { range: self.range.intersect(range)?, bounds: self.bounds.clone(), ..*self })
    }
}

/// A [`Survey`] of several tablets of one node, each for its part of the range. It is sent to the first.
/// Those that the answer leaves out are to be asked alone.
#[derive(Debug, Serialize, Deserialize)]
pub struct SurveyAll {
    pub tablets: Vec<(TabletId, Epoch)>,
    pub survey: Survey,
}

/// Has the tablet keep its changes for so long, or not at all, and answers once that is saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepChanges {
    pub retention: Option<Duration>,
    /// The latest choice stands.
    pub chosen: Timestamp,
    /// The storage has never had a row.
    pub is_new: bool,
}

/// Plans a page of changes. It treats `until` as a [`Read`] treats its snapshot, so nothing commits by then afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlanChanges {
    pub range: KeyRange,
    pub from: Position,
    pub until: Timestamp,
    pub bytes: u32,
}

/// The leases and waiters here. More than `limit` fail with `LIMIT_EXCEEDED`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLeases {
    pub limit: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaseInfo {
    /// The part that lies in this tablet.
    pub span: Span,
    pub mode: Mode,
    /// `None` for a waiter.
    pub token: Option<Token>,
    pub holder: LeaseHolder,
    /// `None` while it cannot expire, as its writes are being saved or are prepared.
    pub expires_in: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LeaseHolder {
    Txn(TxnId),
    Explicit { role: String, name: Option<String>, ttl: Duration, user: RequestId },
}

impl LeaseHolder {
    /// The name by which a gateway, its issuer, knows the holder.
    pub fn id(&self) -> Timestamp {
        match self {
            LeaseHolder::Txn(txn) => txn.0,
            LeaseHolder::Explicit { user, .. } => user.0,
        }
    }
}

/// Who holds anything here, and who blocks whom. Needs no authority: it is only shown.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutlineLeases {
    /// Also those explicit leases that are in nobody's way.
    pub lists_explicit: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Outline {
    pub range: KeyRange,
    /// One lease of each holder, and all that cover `range`.
    pub held: Vec<LeaseInfo>,
    /// See [`BarReaders`].
    pub bars_readers: Option<TxnId>,
    pub lines: Vec<Line>,
}

/// Those who want one span in one mode.
#[derive(Debug, Serialize, Deserialize)]
pub struct Line {
    pub span: Span,
    pub mode: Mode,
    /// One conflicting lease of each, and at most [`Line::MAX_HOLDERS`].
    pub holders: Vec<LeaseInfo>,
    pub waiters: Vec<Waiter>,
}

impl Line {
    pub const MAX_HOLDERS: usize = 64;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Waiter {
    pub txn: TxnId,
    /// At this owner.
    pub waited: Duration,
    /// The waiter just ahead of it, or else a holder.
    pub follows: LeaseInfo,
}

/// The bytes of this tablet's rows, without parity. Needs no authority: it is only shown.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measure;

/// One participant asks another how it voted. `None` is a refusal, saved first if it had not voted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inquire {
    pub id: RequestId,
}

/// The prepares whose decision is not saved here. Until it is, the other participants keep the outcome.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenPrepares;

/// How long a tablet expects a load after the last word of it.
pub const LOAD_TERM: Duration = Duration::from_secs(60);

/// Has stores keep a load's segments for another [`LOAD_TERM`], though no tablet names them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Expect(pub LoadId);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StopExpecting(pub LoadId);

/// Lists what others hold of a range, and leases all the rest, ahead of any waiters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockGaps {
    pub txn: TxnId,
    pub range: KeyRange,
    /// Without this it leases nothing, and its list leaves out other loads.
    pub takes: bool,
    /// Has the tablet get ready to adopt a load, and says whether that [replaces](Loaded::replaces) rows.
    pub for_load: Option<bool>,
    /// The owner's answer, and how many rows it must first trim from its log.
    #[serde(skip)]
    pub found: Option<(Gaps, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gaps {
    pub token: Token,
    /// What it has leased, exclusively.
    pub free: Vec<KeyRange>,
    pub taken: Vec<Span>,
    /// As in [`Locked`].
    pub rekeyed: Timestamp,
}

/// Refuses every later [`Prepare`], for good, and answers once no transaction's fate rests on this tablet.
/// Ask every tablet of a table before dropping it, since a participant that is gone counts as having refused.
/// A table that keeps its changes need not be dropped: it lets go of its rows, and drops itself once those have expired.
/// Its tablets answer with the time at which they first retired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retire;
