//! A feed's beginning: its first moment, and the snapshot of that.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use lg_catalog::Oid;
use lg_rows::Position;
use lg_types::{Key, Result, SqlState, Timestamp, error};
use tokio::time::Instant;

use super::cursor::{Cursor, Place, SnapshotPlace, invalid_cursor};
use super::envelope::Lines;
use super::{Feed, PAGE_BYTES, followed};
use crate::server::Node;

/// How long a reader may stay away in the middle of a snapshot, and how long it may then ask for the last page again.
const SNAPSHOT_TERM: Duration = Duration::from_secs(330);
const LAST_PAGE_TERM: Duration = Duration::from_secs(60);
const HOLD_EVERY: Duration = Duration::from_secs(10);

/// Each follows a change of a table or of an owner during the one before.
const START_TRIES: usize = 8;

impl Feed {
    pub async fn start(node: &Arc<Node>, tables: &[Oid], with_snapshot: bool) -> Result<Feed> {
        for _ in 1..START_TRIES {
            match Feed::try_start(node, tables, with_snapshot).await {
                Err(error)
                    if matches!(
                        error.state,
                        SqlState::SNAPSHOT_TOO_OLD | SqlState::SERIALIZATION_FAILURE
                    ) => {}
                started => return started,
            }
        }
        Feed::try_start(node, tables, with_snapshot).await
    }

    async fn try_start(node: &Arc<Node>, tables: &[Oid], with_snapshot: bool) -> Result<Feed> {
        let catalog = node.store.refresh().await?;
        let places = |catalog, position: Position| {
            let place = |&oid| {
                let table = followed(catalog, oid)?;
                let Some(feed) = table.feed.as_ref().filter(|feed| !feed.is_implied) else {
                    let message = format!("table \"{}\" does not keep its changes", table.name);
                    return Err(error!(NOT_IN_PREREQUISITE_STATE, "{message}")
                        .with_detail("Its owner can run ALTER TABLE … SET (keep_changes = '6 hours')."));
                };
                let (moved_at, position) = (Timestamp::MIN, position.clone());
                Ok(Place { oid, since: feed.since, storage: table.id, moved_at, position })
            };
            tables.iter().map(place).collect::<Result<Vec<_>>>()
        };
        let first = places(&catalog, Position::default())?;
        let at = node.gateway.time_of(&Vec::from_iter(first.iter().map(|place| place.storage))).await?;

        // Once all that commits by then is decided, the catalog tells whether any of it changed these tables.
        let tables = places(&catalog, Position { at, key: Key::default() })?;
        Feed::resume(node, &catalog, Cursor { tables, snapshot: None })?.look_ahead(at).await?;
        let latest = node.store.refresh().await?;
        if places(&latest, Position::default())? != first {
            return Err(error!(SERIALIZATION_FAILURE, "a table was changed while the feed began"));
        }

        let snapshot = with_snapshot.then(|| SnapshotPlace { at, table: 0, key: Key::default() });
        let mut feed = Feed::resume(
            node,
            &catalog,
            Cursor { tables: places(&catalog, Position::after(at))?, snapshot },
        )?;
        feed.hold_snapshot(SNAPSHOT_TERM).await?;
        Ok(Feed { began_at: Some(at), ..feed })
    }

    async fn hold_snapshot(&mut self, term: Duration) -> Result<()> {
        let Some(SnapshotPlace { at, .. }) = self.snapshot else { return Ok(()) };
        // Owners would lift their clocks to it.
        if self.held.is_none() && at > self.node.gateway.time_of(&self.storage()).await? {
            return Err(invalid_cursor());
        }
        self.held = Some(Instant::now());
        try_join_all(self.storage().into_iter().map(|id| self.node.gateway.hold_snapshot(id, at, term)))
            .await
            .map(drop)
    }

    pub(super) async fn send_snapshot(&mut self, lines: &mut Lines) -> Result<()> {
        if self.held.is_none_or(|held| held.elapsed() > HOLD_EVERY) {
            self.hold_snapshot(SNAPSHOT_TERM).await?;
        }
        while let Some(SnapshotPlace { at, table, key }) =
            self.snapshot.as_mut().filter(|_| lines.text.len() < PAGE_BYTES)
        {
            let Some(envelope) = self.tables.get(*table).map(|own| &own.envelope) else {
                self.hold_snapshot(LAST_PAGE_TERM).await?;
                self.snapshot = None;
                break;
            };
            let (rows, mut next) = self.node.gateway.snapshot_page(envelope.shape.storage, *at, key).await?;
            for (key, row) in rows {
                // A column that was added with a default takes no room in stored rows, and any amount here.
                if lines.text.len() >= 2 * PAGE_BYTES {
                    next = Some(key);
                    break;
                }
                lines.snapshot_row(envelope, &row, *at)?;
            }
            *table += usize::from(next.is_none());
            *key = next.unwrap_or_default();
        }
        Ok(())
    }
}
