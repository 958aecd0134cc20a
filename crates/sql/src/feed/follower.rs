//! One table's changes, from each of its shapes to the next. `ddl/feed.rs` marks where those begin.

use lg_catalog::{Catalog, Oid, Table};
use lg_rows::{Position, RowChange, changes_are_gone};
use lg_txn::ChangeReader;
use lg_types::{Error, Key, KeyRange, Result, Timestamp, error};

use super::copied::Copied;
use super::cursor::Place;
use super::envelope::Envelope;
use super::note::Note;
use crate::server::Node;

pub struct Follower {
    pub oid: Oid,
    pub envelope: Envelope,
    /// As [`Place::moved_at`].
    moved_at: Timestamp,
    /// Until all of those rows are sent.
    copied: Option<Copied>,
    reader: ChangeReader,
}

pub fn followed(catalog: &Catalog, oid: Oid) -> Result<&Table> {
    let table = catalog.entry(oid).and_then(|entry| entry.table()).map(|table| &**table);
    // A cursor must not stand in for the right to connect to another database.
    table.filter(|table| catalog.lists(table.name.schema)).ok_or_else(|| {
        error!(UNDEFINED_TABLE, "a table of this feed has been dropped, or is in another database")
    })
}

pub fn shape_is_gone() -> Error {
    changes_are_gone().with_detail(
        "The table's keep_changes was reset, its definition of that time has expired, or it was restored or is in another cluster.",
    )
}

impl Follower {
    pub fn resume(node: &Node, catalog: &Catalog, place: Place) -> Result<Follower> {
        let Place { oid, since, storage, moved_at, position } = place;
        let table = followed(catalog, oid)?;
        let shape = table.shapes(catalog).find(|own| (own.since, own.storage) == (since, storage));
        let database = catalog.schema_numbered(table.name.schema).and_then(|own| catalog.entry(own.database));
        let envelope =
            Envelope::new(database.map_or("", |own| own.name()), oid, shape.ok_or_else(shape_is_gone)?);
        let copied = Copied::resume(node, storage, moved_at, &position);
        let position = match copied {
            // A new table's marker is in this very storage.
            Some(_) => Position { at: moved_at, key: position.key.max(Key::default().next()) },
            None => position,
        };
        let reader =
            node.gateway.changes(&node.engine.storage, storage, KeyRange::default(), position).with_remarks();
        Ok(Follower { oid, envelope, moved_at, copied, reader })
    }

    pub fn place(&self) -> Place {
        let position = self.copied.as_ref().map_or_else(|| self.reader.position().clone(), Copied::position);
        let shape = &self.envelope.shape;
        Place { oid: self.oid, since: shape.since, storage: shape.storage, moved_at: self.moved_at, position }
    }

    /// Nothing that it has yet to send is older.
    pub fn time(&self) -> Timestamp {
        if self.copied.is_some() { self.moved_at } else { self.reader.position().at.max(self.moved_at) }
    }

    /// Afterwards its time is past `until`, or that of its next change.
    pub async fn look_ahead(&mut self, node: &Node, until: Timestamp) -> Result<()> {
        if let Some(copied) = self.copied.as_mut().filter(|_| until >= self.moved_at)
            && copied.peek(node).await?.is_none()
        {
            self.copied = None;
        }
        self.reader.peek(until).await.map(drop)
    }

    /// If that is a marker, enters the next shape. Returns itself as it was, just after the marker.
    pub async fn pass_marker(&mut self, node: &Node) -> Result<Option<(Follower, Note)>> {
        let at = self.time();
        if self.copied.is_some()
            || self.reader.peek(at).await?.is_none_or(|next| !next.position.key.is_empty())
        {
            return Ok(None);
        }
        let note = Note::of(self.reader.pop().and_then(|marker| marker.row))?;
        Box::pin(self.enter_next_shape(node, at, note.is_filled_ahead)).await.map(|old| Some((old, note)))
    }

    /// Leaves out the rows with which its new storage began.
    pub fn skip_copied(&mut self) {
        self.copied = None;
    }

    /// Takes it, if it is no marker. Its row may have a [`lg_value::Remark`].
    pub async fn pop(&mut self, node: &Node) -> Result<Option<RowChange>> {
        let Some(copied) = &mut self.copied else { return Ok(self.reader.pop()) };
        let change = copied.pop(node, &mut self.reader).await?;
        Ok(change.map(|change| RowChange { had_row: Some(false), ..change }))
    }

    async fn enter_next_shape(&mut self, node: &Node, at: Timestamp, is_filled: bool) -> Result<Follower> {
        let (catalog, old) = (node.store.refresh().await?, &self.envelope.shape);
        let mut from_old =
            followed(&catalog, self.oid)?.shapes(&catalog).skip_while(|own| own.since != old.since);
        let new = from_old.nth(1).ok_or_else(shape_is_gone)?;
        let mut place = Place { since: new.since, storage: new.storage, ..self.place() };
        if new.storage != old.storage || is_filled {
            (place.moved_at, place.position) = (at, Position::after(Timestamp::MIN));
        }
        Ok(std::mem::replace(self, Follower::resume(node, &catalog, place)?))
    }
}
