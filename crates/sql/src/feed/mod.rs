//! A change feed (docs/feed.md): several tables' changes in the order of their commits, a page of JSON lines at a time.

mod copied;
mod cursor;
mod envelope;
mod follower;
mod note;
mod start;

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use lg_catalog::{Catalog, Oid};
use lg_types::{Result, TableId, Timestamp, error};
use tokio::time::{Instant, sleep_until};

pub use self::cursor::Place;
use self::cursor::{Cursor, SnapshotPlace};
use self::envelope::Lines;
pub use self::follower::{Follower, followed, shape_is_gone};
pub use self::note::{Note, Written};
use crate::server::Node;

/// A page ends with the first transaction that passes this size, or inside one at twice that.
const PAGE_BYTES: usize = 1 << 20;

/// Each round asks every tablet twice, so rounds are at least this far apart.
pub const ROUND: Duration = Duration::from_millis(100);

const MAX_TABLES: usize = 1000;

/// Its cursor has all that it needs. A session keeps it between calls only for what it has read ahead.
pub struct Feed {
    node: Arc<Node>,
    tables: Vec<Follower>,
    snapshot: Option<SnapshotPlace>,
    /// When owners were last told to keep that.
    held: Option<Instant>,
    /// Until it has sent the tables' definitions.
    began_at: Option<Timestamp>,
    /// The time that the latest round reads up to, and when the next may begin.
    until: Timestamp,
    next_round: Instant,
    /// That of its last page.
    pub cursor: String,
    /// Whether to show the rows that one transaction has inserted and deleted.
    pub shows_transient: bool,
}

impl Feed {
    pub fn resume(node: &Arc<Node>, catalog: &Catalog, Cursor { tables, snapshot }: Cursor) -> Result<Feed> {
        if tables.len() > MAX_TABLES {
            return Err(error!(LIMIT_EXCEEDED, "a feed may have at most {MAX_TABLES} tables"));
        } else if tables.iter().any(|place| followed(catalog, place.oid).is_ok_and(|own| !own.has_feeds())) {
            return Err(shape_is_gone());
        }
        let tables =
            tables.into_iter().map(|place| Follower::resume(node, catalog, place)).collect::<Result<_>>()?;
        let (held, began_at, until, cursor) = Default::default();
        Ok(Feed {
            node: node.clone(),
            tables,
            snapshot,
            held,
            began_at,
            until,
            next_round: Instant::now(),
            cursor,
            shows_transient: false,
        })
    }

    pub fn tables(&self) -> impl Iterator<Item = Oid> {
        self.tables.iter().map(|table| table.oid)
    }

    fn storage(&self) -> Vec<TableId> {
        self.tables.iter().map(|table| table.envelope.shape.storage).collect()
    }

    /// Waits for so long if it has no change to send. After a failure, resume from the cursor.
    pub async fn next_page(&mut self, wait: Duration) -> Result<String> {
        let (asked, mut lines) = (Instant::now(), Lines::new(&self.node.host));
        if let Some(at) = self.began_at.take() {
            self.tables.iter().for_each(|table| lines.definition(&table.envelope, at));
        }
        let (mut last_sent, mut is_caught_up, mut latest) = (Timestamp::MIN, false, None);
        if self.snapshot.is_some() {
            self.send_snapshot(&mut lines).await?;
        } else {
            self.send_changes(&mut lines, &mut last_sent).await?;
            while lines.text.is_empty() && !(is_caught_up && asked.elapsed() >= wait) {
                sleep_until(self.next_round).await;
                let storage = self.storage();
                (self.next_round, self.until) =
                    (Instant::now() + ROUND, self.node.gateway.time_of(&storage).await?);
                self.send_changes(&mut lines, &mut last_sent).await?;
                latest = (self.storage() == storage).then_some(self.until);
                is_caught_up = self.time() > self.until && latest.is_some();
            }
        }
        let is_whole = self.snapshot.is_none() && last_sent < self.time();
        let tables = self.tables.iter().map(Follower::place).collect();
        self.cursor = Cursor { tables, snapshot: self.snapshot.clone() }.to_string();
        lines.mark(is_whole.then(|| Timestamp(self.time().0 - 1)), is_caught_up, latest, &self.cursor);
        Ok(lines.text)
    }

    /// Nothing that it has yet to send is older.
    fn time(&self) -> Timestamp {
        self.tables.iter().map(Follower::time).min().unwrap_or(Timestamp::MAX)
    }

    async fn look_ahead(&mut self, until: Timestamp) -> Result<()> {
        try_join_all(self.tables.iter_mut().map(|table| table.look_ahead(&self.node, until))).await.map(drop)
    }

    /// Until the round is over, or the page is full.
    async fn send_changes(&mut self, lines: &mut Lines, last_sent: &mut Timestamp) -> Result<()> {
        self.look_ahead(self.until).await?;
        lines.set_time(&self.node.host);
        while let Some(next) = self.tables.iter_mut().min_by_key(|table| table.time())
            && next.time() <= self.until
            && lines.text.len() < PAGE_BYTES * if next.time() == *last_sent { 2 } else { 1 }
        {
            *last_sent = next.time();
            if let Some((old, note)) = next.pass_marker(&self.node).await? {
                if note.ends_feeds {
                    return Err(shape_is_gone());
                }
                lines.new_shape(&old.envelope, &next.envelope, *last_sent);
            } else if let Some(change) = next.pop(&self.node).await? {
                lines.change(&next.envelope, change, *last_sent, self.shows_transient)?;
            }
            next.look_ahead(&self.node, self.until).await?;
        }
        Ok(())
    }
}
