//! What `leasegrid archive follow` calls: one round of changes at a time, of the catalog and of all that it names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lg_archive::{Backup, Cluster, CopyChanges, Follow, Job, Mark, Round, check_on_nodes};
use lg_catalog::{Entry, TEMPORARY_OIDS};
use lg_rows::{Position, RowChange, changes_are_gone};
use lg_txn::Wait;
use lg_types::cluster::{ArchiveNote, Command};
use lg_types::{Error, Key, KeyRange, Result, TableId, Timestamp, error};
use lg_value::{Row, Value, key};
use tokio::time::timeout;

use super::archive::{catalog_at, sections};
use crate::ddl::retention;
use crate::driver::Executor;
use crate::server::Node;
use crate::store::{self, Archiving, Section};

const CATALOG_PATIENCE: Wait = Wait::For(Duration::from_secs(15));
const NOTE_IN_MAP_EVERY: Duration = Duration::from_secs(24 * 3600);

impl Executor<'_> {
    pub(super) async fn follow(&mut self, request: &str) -> Result<Value> {
        let (cluster, request) = self.begin_copy(request).await?;
        let node = &self.session.node;
        node.store.initialize().await?;
        let round = match request {
            Follow::Start { archive, retention, last, reached } => {
                super::clock::raise_clock(self.session, reached.0 as i64).await?;
                start(node, archive, retention, last, reached).await?
            }
            Follow::Next { job, last } => match (last.until.at, next(node, cluster, job, last).await) {
                // Changes that a stop has taken away must not seem lost, or the command would start anew.
                (known, Err(_)) if Archiving::read(&node.gateway).await?.is_none() => {
                    return Err(if is_rebuilt_since(node, known).await? {
                        changes_are_gone()
                    } else {
                        stopped()
                    });
                }
                (_, round) => round?,
            },
            Follow::HasPassed { archive, reached } => {
                let state = Archiving::read(&node.gateway).await?.filter(|own| own.archive == archive);
                return Ok(state.is_some_and(|own| own.has_passed(reached)).to_string().into());
            }
            Follow::Check { job, files } => {
                let flaws = check_on_nodes(cluster, job, &files).await?;
                return serde_json::to_string(&flaws).map(Value::Text).map_err(Error::internal);
            }
            Follow::Stop(archive) => {
                if archive.is_none() {
                    super::missed_stops::remember(node).await?;
                }
                let turn_off = |state: Option<Archiving>| match state.zip(archive) {
                    Some((state, archive)) if state.archive != archive => Err(goes_elsewhere()),
                    _ => Ok(None),
                };
                Archiving::update(&node.gateway, turn_off).await?;
                let location = node.host.timeline().archive.as_ref().map(|note| note.location.clone());
                retention::apply(node, CATALOG_PATIENCE, |_| true).await?;
                note_in_map(node, None).await?;
                return serde_json::to_string(&location).map(Value::Text).map_err(Error::internal);
            }
        };
        serde_json::to_string(&round).map(Value::Text).map_err(Error::internal)
    }
}

async fn note_in_map(node: &Node, note: Option<ArchiveNote>) -> Result<()> {
    let noted = node.control.propose(Command::Archive(note)).await;
    noted.map(drop).map_err(|_| error!(SYSTEM_ERROR, "most voters cannot be reached from this node"))
}

fn stopped() -> Error {
    error!(NOT_IN_PREREQUISITE_STATE, "the cluster no longer keeps changes for this archive")
}

fn goes_elsewhere() -> Error {
    error!(
        OBJECT_IN_USE,
        "the cluster's changes go to another archive: run `leasegrid archive stop` for that one"
    )
}

/// `accept-loss` rebuilds a lost catalog from spare copies, which do not say that there is an archive. The map may not either.
async fn is_rebuilt_since(node: &Node, time: Timestamp) -> Result<bool> {
    let row = node.gateway.session("").get(store::INTACT, store::restore_row(0).0).await?;
    Ok(store::number_in(row.as_ref())? > Some(time.0 as i64))
}

async fn mark(node: &Node, at: Timestamp) -> Mark {
    let own = node.host.wall.now();
    let date = node.control.date().await.unwrap_or(own).as_micros() as i64;
    Mark { at, date, era: Some(node.control.map().eras.last().map_or(0, |era| era.after)) }
}

/// Has the round that passes `at` vouch for a backup of that time. Returns `false` if it is too late for that.
pub(super) async fn note_backup(node: &Node, backup: &Backup, at: Timestamp) -> Result<bool> {
    let mut is_in_time = true;
    if Archiving::read(&node.gateway).await?.is_some_and(|state| state.archive == backup.archive) {
        let note = |old: Archiving| {
            is_in_time = old.noted.last() < Some(&at);
            old.noting(at)
        };
        Archiving::update(&node.gateway, |state| Ok(state.map(note))).await?;
    }
    Ok(is_in_time)
}

async fn start(
    node: &Node,
    archive: String,
    retention: Duration,
    mut last: Option<Round>,
    reached: Timestamp,
) -> Result<Round> {
    let mut was_shorter = false;
    let turn_on = |old: Option<Archiving>| {
        was_shorter = old.as_ref().is_some_and(|old| old.retention < retention);
        last.take_if(|_| !old.as_ref().is_some_and(|old| old.has_passed(reached)));
        let (archived, noted) = (node.host.clock.now(), Default::default());
        let state = old.unwrap_or(Archiving { archive: archive.clone(), retention, archived, noted });
        if state.archive != archive {
            return Err(goes_elsewhere());
        }
        Ok(Some(Archiving { retention, ..state }))
    };
    Archiving::update(&node.gateway, turn_on).await?;
    // Later storage keeps its changes already, and may need to for longer.
    let archived = last
        .as_ref()
        .map(|last| BTreeSet::from_iter(last.storage.values().flatten().chain([&TableId::CATALOG])));
    let is_wanted = |id: &TableId| was_shorter || archived.as_ref().is_none_or(|all| all.contains(id));
    retention::apply(node, CATALOG_PATIENCE, is_wanted).await?;
    if let Some(last) = last {
        return Ok(last);
    }
    let mut txn = node.gateway.session("");
    let now = mark(node, txn.transaction_snapshot().await?.at()).await;
    Archiving::update(&node.gateway, |state| Ok(state.map(|old| old.noting(now.at)))).await?;
    let (version, (noted, storage, files)) = (node.host.active_version(), Default::default());
    let mut round = Round { archive, version, began: now.at, after: now, until: now, noted, storage, files };
    for (key, row) in catalog_at(&mut txn).await? {
        note_entry(node, &mut round.storage, key, Some(row)).await?;
    }
    Ok(round)
}

/// Takes note of a write to the catalog. Returns the storage that it names.
async fn note_entry(
    node: &Node,
    storage: &mut BTreeMap<String, Vec<TableId>>,
    key: Key,
    row: Option<Row>,
) -> Result<Vec<TableId>> {
    let is_entry = sections(Section::Entries, Section::Counters).contains(&key);
    let Some(Value::Text(name)) = key::decode(&key)?.pop().filter(|_| is_entry) else {
        return Ok(Vec::new());
    };
    let alone = node.store.decode(row.map(|row| (key, row)).into_iter().collect()).await?;
    let own = Vec::from_iter(
        alone.entries().filter(|own| !TEMPORARY_OIDS.contains(&own.oid())).flat_map(Entry::storage),
    );
    if own.is_empty() {
        storage.remove(&name)
    } else {
        storage.insert(name, own.clone())
    };
    Ok(own)
}

async fn next(node: &Arc<Node>, cluster: Cluster, job: Job, last: Round) -> Result<Round> {
    let (gateway, stores, archive) = (&node.gateway, cluster.storage.clone(), last.archive.clone());
    let own = |state: Option<Archiving>| state.filter(|state| state.archive == archive).ok_or_else(stopped);
    let location = job.way.location.to_string();
    let copy = CopyChanges::new(cluster, job).await?;
    let Archiving { archive: id, retention, archived, noted } = own(Archiving::read(gateway).await?)?;
    let is_current = |old: &ArchiveNote| {
        (&old.id, &old.location) == (&id, &location) && archived.since(old.archived) < NOTE_IN_MAP_EVERY
    };
    if !node.host.timeline().archive.as_ref().is_some_and(is_current) {
        let noting = note_in_map(node, Some(ArchiveNote { id, location, retention, archived }));
        // Archiving must go on without a leader.
        let _next_time = timeout(Round::PERIOD / 3, noting).await;
    }
    if !noted.contains(&last.until.at) {
        let (known, end) = (last.until.at, copy.catch_up(last).await?);
        // If nobody has gone on, the cluster has gone back in time.
        return if end.until.at > known { Ok(end) } else { Err(changes_are_gone()) };
    }
    let (began, after, mut storage) = (last.began, last.until, last.storage.clone());
    let mut starts =
        BTreeMap::from_iter(storage.values().flatten().chain([&TableId::CATALOG]).map(|&id| (id, after.at)));
    let until = mark(node, gateway.time_of(&Vec::from_iter(starts.keys().copied())).await?).await;

    let entries = sections(Section::Entries, Section::Counters);
    let mut edits = gateway.changes(&stores, TableId::CATALOG, entries, Position::after(after.at));
    let mut named = BTreeSet::new();
    while edits.peek(until.at).await?.is_some()
        && let Some(RowChange { position, row, .. }) = edits.pop()
    {
        for id in note_entry(node, &mut storage, position.key, row).await? {
            // New storage is filled before the catalog names it.
            starts.entry(id).or_insert(Timestamp::MIN);
            named.insert(id);
        }
    }
    let range = |id| {
        if id == TableId::CATALOG { sections(Section::Header, Section::Commits) } else { KeyRange::default() }
    };
    let sources = Vec::from_iter(starts.into_iter().map(|(id, after)| (id, range(id), after)));
    let files = copy.copy(after.at, &sources, until.at).await?;

    let (version, noted) = (node.host.active_version(), Default::default());
    let mut round = Round { archive: archive.clone(), version, began, after, until, noted, storage, files };
    let intend = |state| match own(state)? {
        old if old.noted.contains(&after.at) => {
            round.noted = old.noted.clone();
            Ok(Some(old.noting(until.at)))
        }
        _ => Err(error!(SERIALIZATION_FAILURE, "another command has archived these changes")),
    };
    Archiving::update(gateway, intend).await?;
    let round = copy.publish(&last, round).await?;
    let confirm = |mut old: Archiving| Archiving {
        archived: old.archived.max(round.until.at),
        noted: old.noted.split_off(&round.until.at),
        ..old
    };
    Archiving::update(gateway, |state| Ok(Some(confirm(own(state)?)))).await?;
    // Another command's round may end earlier.
    if round.until.at >= until.at && !named.is_empty() {
        retention::after_archiving(node, named, retention);
    }
    Ok(round)
}
