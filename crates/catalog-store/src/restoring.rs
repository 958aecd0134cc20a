//! The rows which say how far a restore from an archive has come, so that another try can go on from there.
//!
//! While a row names some storage, no sweep takes that, and only whoever deletes the row may destroy it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lg_catalog::ADMIN;
use lg_txn::{Gateway, Locking, Reading, Session, Wait};
use lg_types::release::Version;
use lg_types::{Error, Key, KeyRange, Mode, Result, Span, TableId, Timestamp, error};
use lg_value::Row;
use serde::{Deserialize, Serialize};

use crate::archiving::{decode, encode};
use crate::rows::{self, Section, TABLE};

/// After a restore's last step.
const KEPT_FOR: Duration = Duration::from_secs(3600);

/// One storage of one restore.
#[derive(Clone, Serialize, Deserialize)]
pub struct Filled {
    pub storage: TableId,
    /// How many of the backup's it has.
    pub segments: usize,
    /// The archive's storage.
    from: TableId,
    writer: Writer,
    touched: Timestamp,
}

/// One try of a restore.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Writer {
    /// The same for all restores that would collide.
    name: u64,
    /// The times of its backup and its end.
    moment: [Timestamp; 2],
    random: u64,
}

pub struct Restoring {
    gateway: Arc<Gateway>,
    writer: Writer,
    /// By the archive's storage.
    pub found: BTreeMap<TableId, Filled>,
}

fn key(prefix: &str) -> Key {
    rows::key_of(Section::Guards, &format!("restore {prefix}"))
}

/// The rows of one name, or of all.
fn rows_of(name: Option<u64>) -> Vec<Span> {
    let prefix = name.map_or(String::new(), |name| format!("{name:016x}"));
    vec![Span::Range(KeyRange { start: key(&prefix), end: Some(key(&format!("{prefix}~"))) })]
}

async fn lock(txn: &mut Session, spans: Vec<Span>) -> Result<Vec<Filled>> {
    Filled::all_in(&txn.lock(TABLE, spans, Locking::new(Mode::Exclusive, Wait::Forever)).await?.rows)
}

fn name_of(writer: &Writer, from: TableId) -> String {
    format!("{:016x} {from}", writer.name)
}

impl Filled {
    pub fn all_in(rows: &[(Key, Row)]) -> Result<Vec<Filled>> {
        rows.iter().filter_map(|(_, row)| decode(Some(row)).transpose()).collect()
    }

    fn delete(&self, txn: &mut Session) -> Result<()> {
        txn.write(TABLE.id, key(&name_of(&self.writer, self.from)), None)
    }
}

impl Restoring {
    pub const SINCE: Version = 6;

    /// Takes over what earlier tries have left, and stops any that still runs. What was for another moment is destroyed.
    pub async fn begin(gateway: &Arc<Gateway>, name: u64, moment: [Timestamp; 2]) -> Result<Restoring> {
        let writer = Writer { name, moment, random: gateway.host.random() };
        let (mut own, mut txn) =
            (Restoring { gateway: gateway.clone(), writer, found: BTreeMap::new() }, gateway.session(ADMIN));
        let (usable, others): (Vec<_>, _) = lock(&mut txn, rows_of(Some(name)))
            .await?
            .into_iter()
            .partition(|old| old.writer.moment == moment);
        for old in usable {
            own.write(&mut txn, old.from, old.storage, old.segments)?;
            own.found.insert(old.from, old);
        }
        discard(gateway, txn, &others).await.map(|()| own)
    }

    fn write(&self, txn: &mut Session, from: TableId, storage: TableId, segments: usize) -> Result<()> {
        let (writer, touched, name) =
            (self.writer.clone(), self.gateway.host.clock.now(), name_of(&self.writer, from));
        let filled = Filled { storage, segments, from, writer, touched };
        txn.write(TABLE.id, key(&name), Some(encode(Section::Guards, &format!("restore {name}"), &filled)?))
    }

    /// For empty storage. `txn` has the lease of its guard, and so commits only if no sweep has seen it.
    pub async fn add(&self, mut txn: Session, from: TableId, storage: TableId) -> Result<()> {
        lock(&mut txn, vec![Span::Key(key(&name_of(&self.writer, from)))]).await?;
        self.write(&mut txn, from, storage, 0)?;
        txn.commit().await
    }

    /// Call in each transaction that adds rows. It fails if another try has taken over, whose rows may be newer.
    pub async fn note(&self, txn: &mut Session, from: TableId, segments: usize) -> Result<()> {
        match &lock(txn, vec![Span::Key(key(&name_of(&self.writer, from)))]).await?[..] {
            [old] if old.writer == self.writer => self.write(txn, from, old.storage, segments),
            _ => Err(taken_over()),
        }
    }

    /// From its success on, these `storages` are the caller's own. Guards must keep them by then.
    pub async fn end(&self, storages: &[TableId]) -> Result<()> {
        let mut txn = self.gateway.session(ADMIN);
        let own = self.lock_own(&mut txn).await?;
        let named = std::collections::BTreeSet::from_iter(own.iter().map(|own| own.storage));
        if !storages.iter().all(|storage| named.contains(storage)) {
            return Err(taken_over());
        }
        own.iter().try_for_each(|own| own.delete(&mut txn))?;
        txn.commit().await
    }

    pub async fn give_up(&self) -> Result<()> {
        let mut txn = self.gateway.session(ADMIN);
        let own = self.lock_own(&mut txn).await?;
        discard(&self.gateway, txn, &own).await
    }

    async fn lock_own(&self, txn: &mut Session) -> Result<Vec<Filled>> {
        let all = lock(txn, rows_of(Some(self.writer.name))).await?;
        Ok(all.into_iter().filter(|own| own.writer == self.writer).collect())
    }

    /// Frees the room of the restores that nobody has gone on with.
    pub async fn discard_idle(gateway: &Arc<Gateway>) -> Result<()> {
        let is_idle = |all: &[Filled]| all.iter().all(|own| gateway.host.age(own.touched) > KEPT_FOR);
        let rows = gateway.session(ADMIN).scan(TABLE, rows_of(None), Reading::default()).await?.all().await?;
        for seen in Filled::all_in(&rows)?.chunk_by(|last, next| last.writer.name == next.writer.name) {
            if is_idle(seen) {
                let mut txn = gateway.session(ADMIN);
                let all = lock(&mut txn, rows_of(Some(seen[0].writer.name))).await?;
                discard(gateway, txn, if is_idle(&all) { &all } else { &[] }).await?;
            }
        }
        Ok(())
    }
}

/// Commits `txn` without these rows, and destroys their storage. What that misses is swept up later.
async fn discard(gateway: &Gateway, mut txn: Session, all: &[Filled]) -> Result<()> {
    all.iter().try_for_each(|own| own.delete(&mut txn))?;
    txn.commit().await?;
    for own in all {
        let _swept_later = gateway.drop_table(own.storage).await;
    }
    Ok(())
}

fn taken_over() -> Error {
    error!(SERIALIZATION_FAILURE, "another restore has taken over this one's work")
}
