//! The rows of replication slots (docs/replication.md). A slot is only a position: it holds no changes back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lg_catalog::{ADMIN, Joined, Oid};
use lg_txn::{Gateway, Reading};
use lg_types::release::Version;
use lg_types::{KeyRange, Result, Span, Timestamp, error};
use serde::{Deserialize, Serialize};

use crate::archiving::{decode, read, update};
use crate::rows::{self, Section, TABLE};

/// It sorts after the commits, so no sweep takes it.
const PREFIX: &str = "with slot ";
const TAIL_PREFIX: &str = "with tail ";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slot {
    pub name: String,
    pub database: Oid,
    /// Tells it from an earlier slot of the same name.
    pub created: Timestamp,
    /// Its client has saved every transaction before this time.
    pub confirmed: Timestamp,
    pub shapes: Shapes,
    /// The pid of the session that streams from it, and when that last said so.
    pub reader: Option<(u32, Timestamp)>,
    /// Its last reader found that the next changes are gone.
    pub is_lost: bool,
}

/// How to read the changes that follow some time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Shapes {
    /// A version of the catalog that has every change before that time.
    pub version: u64,
    /// By table, the `since` of its shape at that time.
    pub tables: BTreeMap<Oid, u32>,
}

/// All that a slot has to send from about its position up to a later time, so that it needs no changes before that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    /// As its slot's.
    pub created: Timestamp,
    /// The publications that its client read, and whether in binary.
    pub options: (BTreeSet<String>, bool),
    pub from: Timestamp,
    pub until: Timestamp,
    /// As of `until`.
    pub shapes: Shapes,
    /// The only transaction in between, if there is any: the position after it, and its messages.
    pub held: Option<(Timestamp, Vec<u8>)>,
}

impl Tail {
    pub const SINCE: Version = 7;

    /// `None` deletes it.
    pub async fn save(gateway: &Arc<Gateway>, slot: &str, tail: Option<Tail>) -> Result<()> {
        update(gateway, &format!("{TAIL_PREFIX}{slot}"), |_| Ok(tail)).await
    }
}

impl Shapes {
    /// Names the shape in which a table's changes go on. `None` if it was published by then, but not read.
    pub fn since(&self, table: Oid, joined: Joined) -> Option<u32> {
        if joined.version > self.version { Some(joined.since) } else { self.tables.get(&table).copied() }
    }
}

impl Slot {
    pub async fn named(gateway: &Arc<Gateway>, name: &str) -> Result<Slot> {
        read(gateway, &format!("{PREFIX}{name}")).await?.ok_or_else(|| Slot::missing(name))
    }

    pub async fn all(gateway: &Arc<Gateway>) -> Result<Vec<Slot>> {
        let key = |name: &str| rows::key_of(Section::Commits, &format!("{PREFIX}{name}"));
        let names = Span::Range(KeyRange { start: key(""), end: Some(key("~")) });
        let rows = gateway.session(ADMIN).scan(TABLE, vec![names], Reading::default()).await?.all().await?;
        rows.iter().filter_map(|(_, row)| decode(Some(row)).transpose()).collect()
    }

    /// Only one that begins by its position, and ends after that.
    pub async fn tail(&self, gateway: &Arc<Gateway>) -> Result<Option<Tail>> {
        let tail: Option<Tail> = read(gateway, &format!("{TAIL_PREFIX}{}", self.name)).await?;
        let tail =
            tail.filter(|own| own.created == self.created && (own.from..own.until).contains(&self.confirmed));
        Ok(tail.map(|own| Tail { held: own.held.filter(|(end, _)| *end > self.confirmed), ..own }))
    }

    /// The slot as it will be once its client has confirmed its tail, and the transaction of that.
    pub async fn past_tail(self, gateway: &Arc<Gateway>) -> Result<(Slot, Option<(Timestamp, Vec<u8>)>)> {
        Ok(match self.tail(gateway).await? {
            Some(Tail { until, shapes, held, .. }) => (Slot { confirmed: until, shapes, ..self }, held),
            None => (self, None),
        })
    }

    /// Each [past its tail](Slot::past_tail).
    pub async fn all_past_tails(gateway: &Arc<Gateway>) -> Result<Vec<Slot>> {
        let mut all = Vec::new();
        for slot in Slot::all(gateway).await? {
            all.push(slot.past_tail(gateway).await?.0);
        }
        Ok(all)
    }

    /// The catalog must have been initialized.
    pub async fn update(
        gateway: &Arc<Gateway>,
        name: &str,
        change: impl FnOnce(Option<Slot>) -> Result<Option<Slot>>,
    ) -> Result<()> {
        update(gateway, &format!("{PREFIX}{name}"), change).await
    }

    pub fn missing(name: &str) -> lg_types::Error {
        error!(UNDEFINED_OBJECT, "replication slot \"{name}\" does not exist")
    }
}
