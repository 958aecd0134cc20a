//! What `leasegrid archive follow` calls: one round of changes at a time, of the catalog and of all that it names.

use std::collections::BTreeMap;
use std::time::Duration;

use lg_archive::{Backup, Cluster, CopyChanges, Follow, Job, Mark, Round};
use lg_catalog::{Entry, TEMPORARY_OIDS};
use lg_rows::{Position, RowChange, changes_are_gone};
use lg_types::{Error, Key, KeyRange, Result, TableId, Timestamp, error};
use lg_value::{Row, Value, key};

use super::archive::{catalog_at, sections};
use crate::ddl::retention;
use crate::driver::Executor;
use crate::server::Node;
use crate::store::{Archiving, Section};

impl Executor<'_> {
    pub(super) async fn follow(&mut self, request: &str) -> Result<Value> {
        let (cluster, request) = self.begin_copy(request).await?;
        let node = &self.session.node;
        node.store.initialize().await?;
        let round = match request {
            Follow::Start { archive, retention, last, reached } => {
                super::clock::raise_clock(self.session, reached.0 as i64).await?;
                Some(start(node, archive, retention, last, reached).await?)
            }
            Follow::Next { job, last } => match next(node, cluster, job, last).await {
                // Changes that a stop has taken away must not seem lost, or the command would start anew.
                Err(_) if Archiving::read(&node.gateway).await?.is_none() => return Err(stopped()),
                round => Some(round?),
            },
            Follow::Stop => {
                Archiving::update(&node.gateway, |_| Ok(None)).await?;
                retention::apply(node, |_| true).await.map(|()| None)?
            }
        };
        serde_json::to_string(&round).map(Value::Text).map_err(Error::internal)
    }
}

fn stopped() -> Error {
    error!(NOT_IN_PREREQUISITE_STATE, "the cluster no longer keeps changes for this archive")
}

fn mark(node: &Node, at: Timestamp) -> Mark {
    Mark { at, date: node.host.wall.now().as_micros() as i64 }
}

/// Lets the chain of changes go on past a backup, unless the cluster has gone back in time since its last round.
pub(super) async fn note_backup(node: &Node, backup: &Backup, at: Timestamp) -> Result<()> {
    let goes_on = |state: &Archiving| state.archive == backup.archive && state.pending >= backup.reached;
    if Archiving::read(&node.gateway).await?.as_ref().is_some_and(goes_on) {
        let raise = |old: Archiving| Archiving { pending: old.pending.max(at), ..old };
        Archiving::update(&node.gateway, |state| Ok(state.map(raise))).await?;
    }
    Ok(())
}

async fn start(
    node: &Node,
    archive: String,
    retention: Duration,
    mut last: Option<Round>,
    reached: Timestamp,
) -> Result<Round> {
    let turn_on = |old: Option<Archiving>| {
        last.take_if(|_| old.as_ref().is_none_or(|old| old.pending < reached));
        let [archived, pending] = [node.host.clock.now(); 2];
        let state = old.unwrap_or(Archiving { archive: archive.clone(), retention, archived, pending });
        if state.archive != archive {
            return Err(error!(
                OBJECT_IN_USE,
                "the cluster's changes go to another archive: first run `leasegrid archive stop`"
            ));
        }
        Ok(Some(Archiving { retention, ..state }))
    };
    Archiving::update(&node.gateway, turn_on).await?;
    retention::apply(node, |_| true).await?;
    if let Some(last) = last {
        return Ok(last);
    }
    let mut txn = node.gateway.session("");
    let now = mark(node, txn.transaction_snapshot().await?.at());
    let (version, (storage, files)) = (node.host.active_version(), Default::default());
    let mut round = Round { archive, version, began: now.at, after: now, until: now, storage, files };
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

async fn next(node: &Node, cluster: Cluster, job: Job, last: Round) -> Result<Round> {
    let (Round { archive, began, until: after, mut storage, .. }, gateway) = (last, &node.gateway);
    let check = |state: Option<Archiving>| match state.filter(|state| state.archive == archive) {
        None => Err(stopped()),
        // It has gone back in time.
        Some(state) if state.pending < after.at && began < after.at => Err(changes_are_gone()),
        Some(state) => Ok(state),
    };
    check(Archiving::read(gateway).await?)?;
    let mut starts =
        BTreeMap::from_iter(storage.values().flatten().chain([&TableId::CATALOG]).map(|&id| (id, after.at)));
    let until = mark(node, gateway.time_of(&Vec::from_iter(starts.keys().copied())).await?);

    let entries = sections(Section::Entries, Section::Counters);
    let mut edits = gateway.changes(&cluster.storage, TableId::CATALOG, entries, Position::after(after.at));
    while edits.peek(until.at).await?.is_some()
        && let Some(RowChange { position, row, .. }) = edits.pop()
    {
        for id in note_entry(node, &mut storage, position.key, row).await? {
            // New storage is filled before the catalog names it.
            starts.entry(id).or_insert(Timestamp::MIN);
        }
    }
    let range = |id| {
        if id == TableId::CATALOG { sections(Section::Header, Section::Commits) } else { KeyRange::default() }
    };
    let sources = Vec::from_iter(starts.into_iter().map(|(id, after)| (id, range(id), after)));
    let copy = CopyChanges::new(cluster, job).await?;
    let files = copy.copy(after.at, &sources, until.at).await?;

    let intend =
        |state| check(state).map(|old| Some(Archiving { pending: old.pending.max(until.at), ..old }));
    Archiving::update(gateway, intend).await?;
    let version = node.host.active_version();
    let round = copy
        .publish(Round { archive: archive.clone(), version, began, after, until, storage, files })
        .await?;
    let confirm =
        |state| check(state).map(|old| Some(Archiving { archived: old.archived.max(round.until.at), ..old }));
    Archiving::update(gateway, confirm).await.map(|()| round)
}
