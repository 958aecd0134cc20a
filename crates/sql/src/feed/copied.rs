//! The rows that a table's new storage got ahead of its commit. They have one earlier time, and so are in key order.

use lg_rows::{Position, RowChange};
use lg_txn::ChangeReader;
use lg_types::{Key, KeyRange, Result, TableId, Timestamp};

use crate::server::Node;

pub struct Copied {
    storage: TableId,
    committed: Timestamp,
    reader: ChangeReader,
    /// All keys before this have been sent.
    next: Key,
}

fn start() -> Position {
    Position::after(Timestamp::MIN)
}

impl Copied {
    /// `None` unless `position` is the storage's start, or a [`Copied::position`].
    pub fn resume(
        node: &Node,
        storage: TableId,
        committed: Timestamp,
        position: &Position,
    ) -> Option<Copied> {
        (position.at == start().at && position.at < committed).then(|| {
            let reader = node.gateway.changes(&node.engine.storage, storage, KeyRange::default(), start());
            Copied { storage, committed, reader, next: position.key.clone() }
        })
    }

    pub fn position(&self) -> Position {
        Position { key: self.next.clone(), ..start() }
    }

    /// The next row's key.
    pub async fn peek(&mut self, node: &Node) -> Result<Option<Key>> {
        while let Some(row) = self.reader.peek(Timestamp(self.committed.0 - 1)).await? {
            if row.position.key >= self.next {
                return Ok(Some(row.position.key.clone()));
            }
            let from = Position { at: row.position.at, key: self.next.clone() };
            self.reader = node.gateway.changes(&node.engine.storage, self.storage, KeyRange::default(), from);
        }
        Ok(None)
    }

    /// Takes the next key of these rows and of the commit's own `writes`, which replace them.
    pub async fn pop(&mut self, node: &Node, writes: &mut ChangeReader) -> Result<Option<RowChange>> {
        let copied = self.peek(node).await?;
        let written = writes.peek(self.committed).await?.map(|change| change.position.key.clone());
        let Some(least) = copied.iter().chain(&written).min() else { return Ok(None) };
        self.next = least.next();
        let [copied, written] = [(&copied, &mut self.reader), (&written, writes)]
            .map(|(key, reader)| key.as_ref().filter(|key| *key == least).and_then(|_| reader.pop()));
        Ok(written.or(copied))
    }
}
