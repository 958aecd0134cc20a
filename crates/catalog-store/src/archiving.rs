//! The row which says that the cluster's changes are being archived, and what that means for tokens.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lg_catalog::ADMIN;
use lg_txn::{Gateway, Locking};
use lg_types::cluster::ArchiveNote;
use lg_types::{Error, Key, Mode, Result, Span, Timestamp};
use lg_value::{Row, Value};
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

fn decode(row: Option<&Row>) -> Result<Option<Archiving>> {
    match row.map(|row| row.get(DEFINITION)).transpose()?.flatten() {
        Some(Value::Bytes(bytes)) => postcard::from_bytes(&bytes).map(Some).map_err(Error::internal),
        _ => Ok(None),
    }
}

impl From<ArchiveNote> for Archiving {
    fn from(ArchiveNote { id, retention, archived, .. }: ArchiveNote) -> Archiving {
        Archiving { archive: id, retention, archived, noted: BTreeSet::new() }
    }
}

impl Archiving {
    pub async fn read(gateway: &Arc<Gateway>) -> Result<Option<Archiving>> {
        decode(gateway.session(ADMIN).get(TABLE, key()).await?.as_ref())
    }

    /// The catalog must have been initialized.
    pub async fn update(
        gateway: &Arc<Gateway>,
        change: impl FnOnce(Option<Archiving>) -> Result<Option<Archiving>>,
    ) -> Result<()> {
        let mut txn = gateway.session(ADMIN);
        let locking = Locking::new(Mode::Exclusive, lg_txn::Wait::Forever);
        let found = txn.lock(TABLE, vec![Span::Key(key())], locking).await?.rows;
        let new = change(decode(found.first().map(|(_, row)| row))?)?;
        txn.write(TABLE.id, key(), new.as_ref().map(Archiving::row).transpose()?)?;
        txn.commit().await
    }

    pub(crate) fn row(&self) -> Result<Row> {
        let bytes = postcard::to_allocvec(self).map_err(Error::internal)?;
        Ok(rows::row(Section::Commits, NAME, Value::Bytes(bytes), Value::Null).1)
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
