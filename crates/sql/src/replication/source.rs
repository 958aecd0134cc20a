//! One published table: its changes of one transaction, in an order in which a subscriber's unique keys hold.

use std::collections::BTreeSet;

use lg_catalog::{Catalog, Operation, Table};
use lg_rows::{Position, RowChange};
use lg_types::{Result, Timestamp, error, shrunk};
use lg_value::{Remark, Value, key};
use lg_wire::pgoutput::{Change, Column, Transaction};

use super::stream::Sink;
use crate::feed::{Follower, Place, shape_is_gone};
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
}

impl Kind {
    fn of(change: &RowChange) -> Option<Kind> {
        Some(match (Remark::of(&change.row), change.row.is_some(), change.had_row != Some(false)) {
            (Some(Remark::Transient), _, false) => Kind::Transient,
            (Some(Remark::Transient), _, true) | (_, false, true) => Kind::Delete,
            (_, false, false) => return None,
            (_, true, false) => Kind::Insert,
            (Some(Remark::TakesValue), ..) => Kind::Taker,
            (None, ..) => Kind::Update,
        })
    }
}

/// What follows the deletions, given how many changes there are of each kind.
///
/// A plain update fills no value that another row has had, so it can come at any time. All others come once their values
/// are free. Takers may need each other's, even in a circle, so several are taken out first and put back last.
fn passes(counts: [usize; 5], may_reinsert: bool) -> impl Iterator<Item = (Kind, &'static [Change])> {
    let reinserts = may_reinsert && counts[Kind::Taker as usize] + counts[Kind::Transient as usize] > 1;
    let all: [(_, &[_]); 5] = [
        (Kind::Taker, if reinserts { &[Change::Delete] } else { &[] }),
        (Kind::Update, &[Change::Update]),
        (Kind::Transient, &[Change::Insert, Change::Delete]),
        (Kind::Taker, if reinserts { &[Change::Insert] } else { &[Change::Update] }),
        (Kind::Insert, &[Change::Insert]),
    ];
    all.into_iter().filter(move |(kind, messages)| counts[*kind as usize] > 0 && !messages.is_empty())
}

pub struct Source {
    pub follower: Follower,
    pub operations: BTreeSet<Operation>,
    /// The positions of the columns that the client was last told of, unless its shape has changed since.
    told: Option<Vec<usize>>,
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
        Ok(Source {
            follower: Follower::resume(node, catalog, place)?,
            operations: BTreeSet::new(),
            told: None,
        })
    }

    /// If the table's shape changes at its present time, says whether its rows are gone too.
    pub async fn pass_marker(&mut self, node: &Node, until: Timestamp) -> Result<Option<bool>> {
        let Some(old) = self.follower.pass_marker(node).await? else { return Ok(None) };
        self.told = None;
        self.follower.look_ahead(node, until).await?;
        Ok(Some(old.shape.storage != self.follower.envelope.shape.storage))
    }

    /// Tells the client of the table's columns, if it needs that.
    pub fn describe(&mut self, node: &Node, sink: &mut Sink, transaction: &mut Transaction) {
        let (oid, shape) = (self.follower.oid, &self.follower.envelope.shape);
        self.told.get_or_insert_with(|| {
            let catalog = node.store.known().catalog.clone();
            let columns = catalog.entry(oid).and_then(|own| own.table()).map_or(&[][..], |own| &own.columns);
            let is_sent = |at: &usize| {
                !shape.columns[*at].hidden
                    && columns.get(*at).is_none_or(|own| !own.is_row_id() && own.generated.is_none())
            };
            let told = Vec::from_iter((0..shape.columns.len()).filter(is_sent));
            let has_identity = shape.key.iter().all(|at| told.contains(at));
            let describe = |at: &usize| {
                let own = &shape.columns[*at];
                let is_key = has_identity && shape.key.contains(at);
                Column { name: &own.name, is_key, type_oid: own.ty.oid(), type_modifier: own.type_modifier() }
            };
            transaction.relation(
                &mut sink.bytes,
                oid,
                [&shape.schema, &shape.name],
                &Vec::from_iter(told.iter().map(describe)),
            );
            told
        });
    }

    /// Sends its changes of the time `at`, and looks ahead to `until`.
    pub async fn send(
        &mut self,
        node: &Node,
        sink: &mut Sink,
        transaction: &mut Transaction,
        [at, until]: [Timestamp; 2],
    ) -> Result<()> {
        let (first, mut counts, mut held, mut bytes) = (self.follower.place(), [0; 5], Vec::new(), 0);
        while let Some((kind, change)) = next(&mut self.follower, node, [at, until]).await? {
            if kind == Kind::Delete {
                self.write(node, sink, transaction, &change, &[Change::Delete])?;
                sink.send_if_full().await?;
            } else {
                (counts[kind as usize], bytes) = (counts[kind as usize] + 1, bytes + change.bytes());
                held.extend((bytes <= most_held_bytes()).then_some((kind, change)));
            }
        }
        let may_reinsert =
            [Operation::Delete, Operation::Insert].iter().all(|own| self.operations.contains(own));
        for (wanted, messages) in passes(counts, may_reinsert) {
            if bytes <= most_held_bytes() {
                for (_, change) in held.iter().filter(|(kind, _)| *kind == wanted) {
                    self.write(node, sink, transaction, change, messages)?;
                }
                continue;
            }
            let mut again = Follower::resume(node, &node.store.known().catalog.clone(), first.clone())?;
            again.look_ahead(node, at).await?;
            while let Some((kind, change)) = next(&mut again, node, [at, at]).await? {
                if kind == wanted {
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
        for &message in messages {
            let operation = match message {
                Change::Insert => Operation::Insert,
                Change::Update => Operation::Update,
                Change::Delete => Operation::Delete,
            };
            if !self.operations.contains(&operation) || sink.is_muted {
                continue;
            }
            self.describe(node, sink, transaction);
            let (shape, told) = (&self.follower.envelope.shape, self.told.as_deref().unwrap_or_default());
            if operation != Operation::Insert && !shape.key.iter().all(|at| told.contains(at)) {
                return Err(error!(
                    NOT_IN_PREREQUISITE_STATE,
                    "table \"{}\" had no replica identity when a row of it was changed", shape.name
                )
                .with_detail("Publish only its inserts, or take it out of the publication."));
            }
            let mut values = Vec::new();
            match Remark::row(change.row.clone()).filter(|_| operation != Operation::Delete) {
                Some(row) => values = row.decode()?,
                None => {
                    values.resize(shape.columns.len(), Value::Null);
                    for (&at, value) in shape.key.iter().zip(key::decode(&change.position.key)?) {
                        let ty = &shape.columns[at].ty;
                        values[at] = value.cast(ty, ty, lg_value::Coercion::Assignment, &sink.context)?;
                    }
                }
            }
            let value = |&at: &usize| {
                let column = &shape.columns[at];
                Some((values.get(at).unwrap_or(&column.missing), &column.ty))
                    .filter(|(value, _)| !value.is_null())
            };
            let (is_binary, context) = (sink.is_binary, &sink.context);
            let write = |(value, ty): (&Value, _), out: &mut _| match is_binary {
                true => value.write_binary(ty, out),
                false => value.write_text(ty, context, out),
            };
            transaction.change(
                &mut sink.bytes,
                (message, self.follower.oid),
                (told.iter().map(value), is_binary),
                write,
            );
        }
        Ok(())
    }
}

/// The follower's next change, if that has the time `at`.
async fn next(
    follower: &mut Follower,
    node: &Node,
    [at, until]: [Timestamp; 2],
) -> Result<Option<(Kind, RowChange)>> {
    while follower.time() == at {
        let change = follower.pop(node).await?;
        follower.look_ahead(node, until).await?;
        if let Some(found) = change.and_then(|change| Some((Kind::of(&change)?, change))) {
            return Ok(Some(found));
        }
    }
    Ok(None)
}
