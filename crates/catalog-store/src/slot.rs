//! The rows of replication slots (docs/replication.md). A slot is only a position: it holds no changes back.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::{ADMIN, Joined, Oid};
use lg_txn::{Gateway, Reading};
use lg_types::{KeyRange, Result, Span, Timestamp, error};
use serde::{Deserialize, Serialize};

use crate::archiving::{decode, read, update};
use crate::rows::{self, Section, TABLE};

/// It sorts after the commits, so no sweep takes it.
const PREFIX: &str = "with slot ";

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
