//! One published table: its changes of one transaction, in an order in which a subscriber's unique keys hold.

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_catalog::{Catalog, Operation, Publication, Shape, Table, has_one_spelling};
use lg_rows::{Position, RowChange};
use lg_types::{Result, Timestamp, error, shrunk};
use lg_value::{Remark, Value, key};
use lg_wire::pgoutput::{Change, Column, Transaction};

use super::stream::Sink;
use crate::feed::{Follower, Note, Place, shape_is_gone};
use crate::server::Node;

/// A table's changes in a larger transaction are read again for each kind, since a load can be of any size.
fn most_held_bytes() -> usize {
    shrunk(8 << 20, 1 << 10)
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Delete,
    Update,
    /// An update to a unique value that another row had in the same transaction.
    Taker,
    /// The transaction inserted and deleted the row.
    Transient,
    Insert,
    /// An insert at a key whose row the transaction has deleted.
    Refill,
}

/// What follows the deletions, given how many changes there are of each kind.
///
/// A plain update fills no value that another row has had, so it can come at any time. All others come once their values
/// are free. Takers may need each other's, even in a circle, so several are taken out first and put back last.
fn passes(counts: [usize; 6], may_reinsert: bool) -> impl Iterator<Item = (Kind, &'static [Change])> {
    let reinserts = may_reinsert && counts[Kind::Taker as usize] + counts[Kind::Transient as usize] > 1;
    let all: [(_, &[_]); 6] = [
        (Kind::Taker, if reinserts { &[Change::Delete] } else { &[] }),
        (Kind::Update, &[Change::Update]),
        (Kind::Transient, &[Change::Insert, Change::Delete]),
        (Kind::Taker, if reinserts { &[Change::Insert] } else { &[Change::Update] }),
        (Kind::Insert, &[Change::Insert]),
        (Kind::Refill, &[Change::Insert]),
    ];
    all.into_iter().filter(move |(kind, messages)| counts[*kind as usize] > 0 && !messages.is_empty())
}

fn operation_of(message: Change) -> Operation {
    match message {
        Change::Insert => Operation::Insert,
        Change::Update => Operation::Update,
        Change::Delete => Operation::Delete,
    }
}

pub struct Source {
    pub follower: Follower,
    /// The client's, each with the time from which it has the table.
    pub publications: Vec<(Arc<Publication>, Timestamp)>,
    /// What those send of the present transaction, and what its marker has said.
    operations: BTreeSet<Operation>,
    note: Note,
    /// The columns that the client was last told of, by position, unless they have changed since.
    told: Option<Vec<(usize, lg_catalog::Column)>>,
}

impl Source {
    /// `since` names the table's shape at `from`. Without it, that goes by the rough times at which shapes ended.
    pub fn open(
        node: &Node,
        (catalog, table): (&Catalog, &Table),
        joined: Timestamp,
        (from, since): (Timestamp, Option<u32>),
    ) -> Result<Source> {
        let feed = table.feed.as_ref().ok_or_else(shape_is_gone)?;
        let then =
            || feed.past.iter().find(|(_, ended)| *ended >= from).map_or(feed.since, |(own, _)| own.since);
        let since = since.unwrap_or_else(then);
        let storage = table.shapes(catalog).find(|own| own.since == since).ok_or_else(shape_is_gone)?.storage;
        let position = Position { at: from.max(joined), ..Position::default() };
        let place = Place { oid: table.oid, since, storage, moved_at: Timestamp::MIN, position };
        Ok(Source::of(Follower::resume(node, catalog, place)?))
    }

    fn of(follower: Follower) -> Source {
        let (publications, operations, note, told) = Default::default();
        Source { follower, publications, operations, note, told }
    }

    fn sends(&self, operations: &[Operation]) -> bool {
        operations.iter().all(|own| self.operations.contains(own))
    }

    /// Enters the transaction of the time `at`. If that has a marker, says whether the client is to truncate the table,
    /// and sends what was written before that.
    pub async fn begin(
        &mut self,
        node: &Node,
        sink: &mut Sink,
        transaction: &mut Transaction,
        [at, until]: [Timestamp; 2],
    ) -> Result<Option<bool>> {
        let joined = self.publications.iter().filter(|(_, from)| *from <= at);
        self.operations = joined.flat_map(|(own, _)| &own.operations).copied().collect();
        if std::mem::take(&mut self.note).shape.is_some() {
            self.told = None;
        }
        let Some((old, note)) = self.follower.pass_marker(node).await? else { return Ok(None) };
        let has_moved = old.envelope.shape.storage != self.follower.envelope.shape.storage;
        // A copy is sent as a truncation and all rows, or not at all.
        let sends_copy = note.is_copy && self.sends(&[Operation::Truncate, Operation::Insert]);
        if note.earlier.is_some() && has_moved && !sends_copy {
            let (operations, note) = (
                self.operations.clone(),
                Note { joins: note.joins, shape: note.earlier.clone(), ..Note::default() },
            );
            let mut earlier = Source { operations, note, ..Source::of(old) };
            earlier.follower.look_ahead(node, at).await?;
            earlier.send(node, sink, transaction, [at, at]).await?;
        }
        if note.is_copy && !sends_copy {
            self.follower.skip_copied();
        }
        let is_truncated = has_moved && (sends_copy || !note.is_copy && self.sends(&[Operation::Truncate]));
        (self.note, self.told) = (note, None);
        self.follower.look_ahead(node, until).await.map(|()| Some(is_truncated))
    }

    fn shape(&self) -> &Shape {
        self.note.shape.as_ref().map_or(&self.follower.envelope.shape, |own| &own.shape)
    }

    /// Subscribers compute generated columns for themselves.
    fn columns(&self, node: &Node) -> Vec<(usize, lg_catalog::Column)> {
        let catalog = node.store.known().catalog.clone();
        let present = catalog.entry(self.follower.oid).and_then(|own| own.table());
        // The present columns stand in for what older shapes do not say.
        let is_sent = |(at, own): &(usize, lg_catalog::Column)| {
            let now = present.and_then(|table| table.columns.get(*at));
            !own.hidden
                && own.generated.is_none()
                && now.is_none_or(|now| !now.is_row_id() && now.generated.is_none())
        };
        self.shape().columns.iter().cloned().enumerate().filter(is_sent).collect()
    }

    fn has_identity(&self, node: &Node) -> bool {
        let has_key =
            |sent: &[(usize, _)]| self.shape().key.iter().all(|key| sent.iter().any(|(at, _)| at == key));
        self.told.as_deref().map_or_else(|| has_key(&self.columns(node)), has_key)
    }

    /// Tells the client of the table's columns, if it needs that.
    pub fn describe(&mut self, node: &Node, sink: &mut Sink, transaction: &mut Transaction) {
        self.describe_row(node, sink, transaction, &[], false);
    }

    fn describe_row(
        &mut self,
        node: &Node,
        sink: &mut Sink,
        transaction: &mut Transaction,
        row: &[Value],
        is_inserted: bool,
    ) {
        let varying = self.note.shape.as_ref().filter(|own| !own.dropped.is_empty());
        if self.told.is_some() && varying.is_none() {
            return;
        }
        let mut told = self.columns(node);
        told.retain(|(at, _)| varying.is_none_or(|own| own.has_column(*at, row, is_inserted)));
        if self.told.as_ref() == Some(&told) {
            return;
        }
        let (has_identity, oid, shape) = (self.has_identity(node), self.follower.oid, self.shape());
        let columns = told.iter().map(|(at, own)| Column {
            name: &own.name,
            is_key: has_identity && shape.key.contains(at),
            type_oid: own.ty.oid(),
            type_modifier: own.type_modifier(),
        });
        transaction.relation(&mut sink.bytes, oid, [&shape.schema, &shape.name], &Vec::from_iter(columns));
        self.told = Some(told);
    }

    /// `None` if there is nothing to send.
    fn kind_of(&self, change: &RowChange, has_identity: bool) -> Option<Kind> {
        let shape = self.shape();
        let may_update = has_identity && self.sends(&[Operation::Update]);
        Some(match (Remark::of(&change.row), change.row.is_some(), change.had_row != Some(false)) {
            (Some(Remark::Transient), _, false) => Kind::Transient,
            (Some(Remark::Transient), ..)
                if Remark::of(&Remark::behind(&change.row)) == Some(Remark::Refills) =>
            {
                match may_update && self.sends(&[Operation::Insert]) && !self.sends(&[Operation::Delete]) {
                    true => Kind::Taker,
                    false => Kind::Transient,
                }
            }
            // The client keeps the row, as it was last written. With other keys, every deletion has its row.
            (Some(Remark::Transient), _, true)
                if may_update
                    && !self.sends(&[Operation::Delete])
                    && has_one_spelling(&shape.columns, &shape.key) =>
            {
                Kind::Taker
            }
            (Some(Remark::Transient), _, true) | (_, false, true) => Kind::Delete,
            (_, false, false) => return None,
            (_, true, false) => Kind::Insert,
            (Some(Remark::Refills), ..) if !may_update || !self.sends(&[Operation::Insert]) => Kind::Refill,
            (Some(Remark::TakesValue | Remark::Refills), ..) => Kind::Taker,
            (None, ..) => Kind::Update,
        })
    }

    /// Sends its changes of the time `at`, and looks ahead to `until`.
    pub async fn send(
        &mut self,
        node: &Node,
        sink: &mut Sink,
        transaction: &mut Transaction,
        [at, until]: [Timestamp; 2],
    ) -> Result<()> {
        let (first, mut counts, mut held, mut bytes) = (self.follower.place(), [0; 6], Vec::new(), 0);
        let has_identity = self.has_identity(node);
        while let Some(change) = next(&mut self.follower, node, [at, until]).await? {
            let Some(kind) = self.kind_of(&change, has_identity) else { continue };
            if kind == Kind::Delete
                || matches!(kind, Kind::Refill | Kind::Transient) && change.had_row != Some(false)
            {
                self.write(node, sink, transaction, &change, &[Change::Delete])?;
                sink.send_if_full().await?;
            }
            if kind != Kind::Delete {
                (counts[kind as usize], bytes) = (counts[kind as usize] + 1, bytes + change.bytes());
                held.extend((bytes <= most_held_bytes()).then_some((kind, change)));
            }
        }
        let may_reinsert = self.sends(&[Operation::Insert, Operation::Update, Operation::Delete]);
        for (wanted, messages) in passes(counts, may_reinsert) {
            if bytes <= most_held_bytes() {
                for (_, change) in held.iter().filter(|(kind, _)| *kind == wanted) {
                    self.write(node, sink, transaction, change, messages)?;
                    sink.send_if_full().await?;
                }
                continue;
            }
            let mut again = Follower::resume(node, &node.store.known().catalog.clone(), first.clone())?;
            again.look_ahead(node, at).await?;
            while let Some(change) = next(&mut again, node, [at, at]).await? {
                if self.kind_of(&change, has_identity) == Some(wanted) {
                    self.write(node, sink, transaction, &change, messages)?;
                    sink.send_if_full().await?;
                }
            }
        }
        Ok(())
    }

    fn write(
        &mut self,
        node: &Node,
        sink: &mut Sink,
        transaction: &mut Transaction,
        change: &RowChange,
        messages: &[Change],
    ) -> Result<()> {
        let needs_identity = |own: Operation| own != Operation::Insert && self.sends(&[own]);
        if sink.is_muted {
            return Ok(());
        } else if messages.iter().copied().map(operation_of).any(needs_identity) && !self.has_identity(node) {
            // Such a write came before the table joined.
            if self.note.joins {
                return Ok(());
            }
            return Err(error!(
                NOT_IN_PREREQUISITE_STATE,
                "table \"{}\" had no replica identity when a row of it was changed",
                self.shape().name
            )
            .with_detail("Drop the slot, and copy again."));
        }
        for &message in messages {
            let operation = operation_of(message);
            if !self.sends(&[operation]) {
                continue;
            }
            let (shape, mut values) = (self.shape(), Vec::new());
            match Remark::row(change.row.clone()) {
                Some(row) => values = row.decode()?,
                None => {
                    values.resize(shape.columns.len(), Value::Null);
                    for (&at, value) in shape.key.iter().zip(key::decode(&change.position.key)?) {
                        let ty = &shape.columns[at].ty;
                        values[at] = value.cast(ty, ty, lg_value::Coercion::Assignment, &sink.context)?;
                    }
                }
            }
            let is_inserted =
                change.had_row == Some(false) || Remark::of(&change.row) == Some(Remark::Refills);
            self.describe_row(node, sink, transaction, &values, is_inserted);
            let (shape, told) = (self.shape(), self.told.as_deref().unwrap_or_default());
            let values = told.iter().map(|(at, column)| {
                Some((values.get(*at).unwrap_or(&column.missing), &column.ty)).filter(|(value, _)| {
                    !value.is_null() && (operation != Operation::Delete || shape.key.contains(at))
                })
            });
            let (is_binary, context) = (sink.is_binary, &sink.context);
            let write = |(value, ty): (&Value, _), out: &mut _| match is_binary {
                true => value.write_binary(ty, out),
                false => value.write_text(ty, context, out),
            };
            transaction.change(&mut sink.bytes, (message, self.follower.oid), (values, is_binary), write);
        }
        Ok(())
    }
}

/// The follower's next change, if that has the time `at`.
async fn next(
    follower: &mut Follower,
    node: &Node,
    [at, until]: [Timestamp; 2],
) -> Result<Option<RowChange>> {
    while follower.time() == at {
        let change = follower.pop(node).await?;
        follower.look_ahead(node, until).await?;
        if change.is_some() {
            return Ok(change);
        }
    }
    Ok(None)
}
