//! How long each storage keeps its changes: for its table's feeds, or for the cluster's archive if that is longer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lg_catalog::{Catalog, Entry, Table};
use lg_rows::{Cutoff, Position};
use lg_txn::Wait;
use lg_types::{KeyRange, Result, SqlState, TableId, Timestamp, error};

use super::{Draft, Editor};
use crate::server::Node;
use crate::store::Archiving;

const TOLD_AT_ONCE: usize = 32;
/// A feed or an archive can read new storage only once that has committed, which then sets the real time.
const UNTIL_COMMIT: Duration = Duration::from_secs(365 * 24 * 3600);

async fn for_archive(node: &Node) -> Result<Option<Duration>> {
    Ok(Archiving::read(&node.gateway).await?.map(|archiving| archiving.retention))
}

fn for_feeds(table: &Table, storage: TableId) -> Option<Duration> {
    table.feed.as_ref().filter(|_| storage == table.id).map(|feed| feed.retention)
}

/// Of a table, of each of its indexes, and of the storage that it had earlier.
fn retentions(
    catalog: &Catalog,
    entry: &Entry,
    archive: Option<Duration>,
) -> BTreeMap<TableId, Option<Duration>> {
    let archive = archive.filter(|_| !catalog.is_temporary(entry));
    let feed = entry.table().and_then(|table| table.feed.as_ref());
    let past = feed
        .into_iter()
        .flat_map(|feed| feed.past.iter().map(|(shape, _)| (shape.storage, Some(feed.retention))));
    let present = entry.storage().map(|id| (id, entry.table().and_then(|table| for_feeds(table, id))));
    past.chain(present).map(|(id, own)| (id, own.max(archive))).collect()
}

async fn tell(node: &Node, id: TableId, retention: Option<Duration>) -> Result<()> {
    match node.gateway.keep_changes(id, retention, false).await {
        // Earlier storage goes once its changes have expired.
        Err(dropped) if dropped.state == SqlState::STALE_PLAN => Ok(()),
        told => told,
    }
}

/// The rows of a copy have a time from before its commit, so it gets that much longer while readers may need them.
async fn tell_again(
    node: &Node,
    entry: Option<&Entry>,
    id: TableId,
    mut retention: Option<Duration>,
) -> Result<()> {
    if let Some((time, moved)) = retention.as_mut().zip(entry.and_then(|entry| time_of_move(entry, id)))
        && node.host.age(moved) <= *time
    {
        match first_change(node, id, moved).await {
            Ok(copied) => *time += node.host.timeline().between(copied.unwrap_or(moved), moved),
            Err(gone) if [SqlState::SNAPSHOT_TOO_OLD, SqlState::STALE_PLAN].contains(&gone.state) => {}
            Err(error) => return Err(error),
        }
    }
    tell(node, id, retention).await
}

/// Tells some storage what it is now. Call it for all once archiving has begun or ended.
pub async fn apply(node: &Node, wait: Wait, is_wanted: impl Fn(&TableId) -> bool) -> Result<()> {
    // Commits of the catalog choose under this lease too, so the latest choice is the right one.
    let mut txn = node.gateway.session(crate::ADMIN);
    let catalog = node.store.lock_version(&mut txn, wait).await.map_err(|cause| match cause.state {
        SqlState::LOCK_NOT_AVAILABLE => {
            error!(LOCK_NOT_AVAILABLE, "an open transaction holds the catalog: end it, and run this again")
        }
        _ => cause,
    })?;
    let archive = for_archive(node).await?;
    let mut all = vec![(None, TableId::CATALOG, archive)];
    for entry in catalog.entries() {
        all.extend(
            retentions(&catalog, entry, archive).into_iter().map(|(id, time)| (Some(entry), id, time)),
        );
    }
    let wanted = all.into_iter().filter(|(_, id, _)| is_wanted(id));
    let calls = Vec::from_iter(wanted.map(|(entry, id, retention)| tell_again(node, entry, id, retention)));
    stream::iter(calls).buffer_unordered(TOLD_AT_ONCE).try_collect::<()>().await?;
    txn.commit().await
}

impl Editor<'_> {
    /// Call before anything is written to new storage, and again if it is for the rows of `table`.
    pub(super) async fn keep_changes_from_start(&mut self, id: TableId, table: Option<&Table>) -> Result<()> {
        let node = &self.session.node;
        let archive = if self.is_private { None } else { for_archive(node).await? };
        if archive.or(table.and_then(|table| for_feeds(table, id))).is_none() {
            return Ok(());
        }
        self.session.transaction.first_feed_storage.get_or_insert(node.host.clock.now());
        node.gateway.keep_changes(id, Some(UNTIL_COMMIT), true).await
    }
}

/// Tells the tables that it changes, which also mends any whose log `accept-loss` has given up.
pub(super) async fn before_commit(
    node: &Node,
    Draft { base, current, created, .. }: &Draft,
    first_feed_storage: Option<Timestamp>,
) -> Result<()> {
    let mut untold = BTreeSet::from_iter(created.iter().copied().filter(|_| first_feed_storage.is_some()));
    let version = |entry: Option<&Entry>| Some(entry?.table()?.version);
    let changed = base.edits(current).filter(|edit| version(edit.old) != version(edit.new));
    for (old, entry) in Vec::from_iter(changed.filter_map(|edit| Some((edit.old, edit.new?)))) {
        let archive = for_archive(node).await?.filter(|_| !current.is_temporary(entry));
        // The commit may yet fail, so no time is shortened before it.
        let before = old.map(|old| retentions(base, old, archive)).unwrap_or_default();
        for (id, retention) in retentions(current, entry, archive) {
            if archive.is_some() && created.contains(&id) {
                check_kept_from_start(node, id).await?;
            }
            let Some(retention) = retention else { continue };
            let mut retention = retention.max(before.get(&id).copied().flatten().unwrap_or_default());
            if let Some(archive) = archive {
                // The archive takes new storage from its first write on, and may not have done so yet.
                retention = retention.max(archive + age_of_start(node, id).await);
            }
            match first_feed_storage.filter(|_| untold.remove(&id)) {
                // Rows that were saved ahead have aged since.
                Some(made) => {
                    let feeds = entry.table().and_then(|table| for_feeds(table, id));
                    tell(node, id, feeds.map(|own| own + node.host.age(made)).max(Some(retention))).await?
                }
                None => tell_again(node, old, id, Some(retention)).await?,
            }
        }
    }
    for id in untold {
        tell(node, id, for_archive(node).await?.filter(|_| current.table_in(id).is_none())).await?;
    }
    Ok(())
}

/// When a table with a feed moved to that storage from another.
fn time_of_move(entry: &Entry, id: TableId) -> Option<Timestamp> {
    let table = entry.table()?;
    let past = &table.feed.as_ref()?.past;
    let earlier = past.iter().map(|(shape, _)| shape.storage).chain([table.id]).position(|own| own == id)?;
    past[..earlier].last().map(|(_, ended)| *ended)
}

/// Fails if the storage no longer has its changes from the start.
async fn first_change(node: &Node, id: TableId, until: Timestamp) -> Result<Option<Timestamp>> {
    let start = Position::after(Timestamp::MIN);
    let mut reader = node.gateway.changes(&node.engine.storage, id, KeyRange::default(), start.clone());
    Ok(reader.peek(until.max(start.at)).await?.map(|change| change.position.at))
}

/// That of the storage's very first change, if it still has that.
async fn age_of_start(node: &Node, id: TableId) -> Duration {
    let first = first_change(node, id, node.host.clock.now()).await;
    first.ok().flatten().map_or(Duration::ZERO, |at| node.host.age(at))
}

/// Call once the archive has passed the commits that named this storage. It takes back what [`before_commit`] has added.
pub fn after_archiving(node: &Arc<Node>, named: BTreeSet<TableId>, archive: Duration) {
    let node = node.clone();
    tokio::spawn(async move {
        let mut longer = BTreeSet::new();
        for id in named {
            longer.extend((age_of_start(&node, id).await > archive / 4).then_some(id));
        }
        if !longer.is_empty() {
            reset(&node, longer).await;
        }
    });
}

async fn reset(node: &Node, ids: BTreeSet<TableId>) {
    if let Err(error) = apply(node, Wait::Forever, |id| ids.contains(id)).await {
        tracing::warn!(%error, "a table may go on keeping its changes");
    }
}

async fn check_kept_from_start(node: &Node, id: TableId) -> Result<()> {
    match first_change(node, id, Timestamp::MIN).await {
        Err(gone) if gone.detail.as_deref() == Some(Cutoff::Start.detail()) => Err(error!(
            SERIALIZATION_FAILURE,
            "archiving began while this transaction was making a table or an index"
        )),
        // Whatever else has cost those changes must fail the archive, and no writer.
        _ => Ok(()),
    }
}

/// Frees what no feed needs any more, and destroys `unused` storage as soon as its readers allow.
pub(super) fn after_commit(node: &Arc<Node>, Draft { base, current, unused, .. }: &Draft) {
    let kept = |entry: Option<&Entry>| Some(entry?.table()?.feed.as_ref()?.retention);
    let shortened =
        base.edits(current).filter(|edit| kept(edit.new) < kept(edit.old)).flat_map(|edit| edit.new);
    let ids = BTreeSet::from_iter(shortened.flat_map(|entry| retentions(current, entry, None).into_keys()));
    if !ids.is_empty() {
        let node = node.clone();
        tokio::spawn(async move { reset(&node, ids).await });
    }
    let feeds = current.tables().take_while(|_| !unused.is_empty()).filter_map(|table| table.feed.as_ref());
    let past = BTreeSet::from_iter(feeds.flat_map(|feed| &feed.past).map(|(shape, _)| shape.storage));
    for &id in unused {
        let (gateway, is_past) = (node.gateway.clone(), past.contains(&id));
        super::drop_later(id, async move {
            let archived = Archiving::read(&gateway).await?.map_or(Timestamp::MAX, |own| own.archived);
            gateway.drop_table_once_read(id, if is_past { Timestamp::MIN } else { archived }).await
        });
    }
}
