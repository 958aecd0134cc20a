//! The rows which say that the cluster's changes are being archived, or no longer are, and what that means for tokens.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lg_catalog::ADMIN;
use lg_txn::{Gateway, Locking};
use lg_types::cluster::ArchiveNote;
use lg_types::{Error, Key, Mode, Result, Span, Timestamp};
use lg_value::{Row, Value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::rows::{self, DEFINITION, Section, TABLE};

/// No token is further than this ahead of what is archived. So a restore can pass them all, without any date.
pub const TOKEN_LEAD: Duration = Duration::from_secs(30 * DAY.as_secs());
pub const DAY: Duration = Duration::from_secs(24 * 3600);

/// `status` tells of an archive that is further behind than this.
const USUAL_LAG: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(1);
/// Each round that fails to be published leaves one. Forgetting a time only makes it count as undone.
const MOST_NOTED: usize = 1024;

/// It sorts after the commits, so no sweep takes it.
const NAME: &str = "to archive";
const MISSED_STOPS: &str = "to mark";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Archiving {
    pub archive: String,
    /// How long every table, every index and the catalog keep their changes for it.
    pub retention: Duration,
    /// The archive has every commit up to this time.
    pub archived: Timestamp,
    /// From then on, the time of each backup and of each round's end, noted before it is published.
    /// A cluster that is put back on old disks lacks those that were undone, however far its clock gets.
    pub noted: BTreeSet<Timestamp>,
}

pub fn key() -> Key {
    rows::key_of(Section::Commits, NAME)
}

pub(crate) fn decode<T: DeserializeOwned>(row: Option<&Row>) -> Result<Option<T>> {
    match row.map(|row| row.get(DEFINITION)).transpose()?.flatten() {
        Some(Value::Bytes(bytes)) => postcard::from_bytes(&bytes).map(Some).map_err(Error::internal),
        _ => Ok(None),
    }
}

pub(crate) fn encode(section: Section, name: &str, value: &impl Serialize) -> Result<Row> {
    let bytes = postcard::to_allocvec(value).map_err(Error::internal)?;
    Ok(rows::row(section, name, Value::Bytes(bytes), Value::Null).1)
}

pub(crate) async fn read<T: DeserializeOwned>(gateway: &Arc<Gateway>, name: &str) -> Result<Option<T>> {
    decode(gateway.session(ADMIN).get(TABLE, rows::key_of(Section::Commits, name)).await?.as_ref())
}

pub(crate) async fn update<T: Serialize + DeserializeOwned>(
    gateway: &Arc<Gateway>,
    name: &str,
    change: impl FnOnce(Option<T>) -> Result<Option<T>>,
) -> Result<()> {
    update_in(gateway.session(ADMIN), name, change).await
}

/// Also commits `txn`.
pub(crate) async fn update_in<T: Serialize + DeserializeOwned>(
    mut txn: lg_txn::Session,
    name: &str,
    change: impl FnOnce(Option<T>) -> Result<Option<T>>,
) -> Result<()> {
    let key = rows::key_of(Section::Commits, name);
    let locking = Locking::new(Mode::Exclusive, lg_txn::Wait::Forever);
    let found = txn.lock(TABLE, vec![Span::Key(key.clone())], locking).await?.rows;
    let new = change(decode(found.first().map(|(_, row)| row))?)?;
    txn.write(TABLE.id, key, new.map(|new| encode(Section::Commits, name, &new)).transpose()?)?;
    txn.commit().await
}

/// An archive that was said to be gone, and has yet to be marked as stopped.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct MissedStop {
    pub archive: String,
    pub directory: String,
    pub at: Timestamp,
}

impl MissedStop {
    pub async fn all(gateway: &Arc<Gateway>) -> Result<Vec<MissedStop>> {
        Ok(read(gateway, MISSED_STOPS).await?.unwrap_or_default())
    }

    pub async fn save(self, gateway: &Arc<Gateway>) -> Result<()> {
        update(gateway, MISSED_STOPS, |all: Option<Vec<_>>| {
            Ok(Some([all.unwrap_or_default(), vec![self]].concat()))
        })
        .await
    }

    pub async fn forget(&self, gateway: &Arc<Gateway>) -> Result<()> {
        let without = |all: Vec<MissedStop>| Vec::from_iter(all.into_iter().filter(|own| own != self));
        update(gateway, MISSED_STOPS, |all| Ok(all.map(without).filter(|left| !left.is_empty()))).await
    }
}

impl From<ArchiveNote> for Archiving {
    fn from(ArchiveNote { id, retention, archived, .. }: ArchiveNote) -> Archiving {
        Archiving { archive: id, retention, archived, noted: BTreeSet::new() }
    }
}

impl Archiving {
    pub async fn read(gateway: &Arc<Gateway>) -> Result<Option<Archiving>> {
        read(gateway, NAME).await
    }

    /// The catalog must have been initialized.
    pub async fn update(
        gateway: &Arc<Gateway>,
        change: impl FnOnce(Option<Archiving>) -> Result<Option<Archiving>>,
    ) -> Result<()> {
        update(gateway, NAME, change).await
    }

    pub(crate) fn row(&self) -> Result<Row> {
        encode(Section::Commits, NAME, self)
    }

    pub fn noting(mut self, at: Timestamp) -> Archiving {
        // The next round goes on from the first.
        if let Some(&second) = self.noted.iter().nth(1).filter(|_| self.noted.len() >= MOST_NOTED) {
            self.noted.remove(&second);
        }
        self.noted.insert(at);
        self
    }

    /// Whether an archive that has `reached` this time ends in the cluster's own past.
    pub fn has_passed(&self, reached: Timestamp) -> bool {
        reached < self.archived || self.noted.contains(&reached)
    }

    /// `None` if there is no archive, or the catalog does not answer soon.
    pub async fn lag(gateway: &Arc<Gateway>) -> Option<Duration> {
        let archiving = timeout(PATIENCE, Archiving::read(gateway)).await.ok()?.ok()??;
        Some(gateway.host.clock.now().since(archiving.archived))
    }

    /// For `status`, if there is an archive and it lags.
    pub async fn note(gateway: &Arc<Gateway>) -> Option<String> {
        let lag = Archiving::lag(gateway).await.filter(|lag| *lag > USUAL_LAG)?;
        Some(format!("the archive lags {} s behind: is `leasegrid archive follow` running?", lag.as_secs()))
    }
}
