//! Saves a change to the catalog, and finds the changes that a copy lacks.
//!
//! Each commit also writes a *note*: the version that it went on from, and the numbers of the entries that it has
//! changed. A copy follows the notes from its own version, and reads only those entries. If one is missing, it reads all.

use std::collections::BTreeSet;

use lg_catalog::{Catalog, Entry, Oid};
use lg_txn::{Locking, Reading};
use lg_types::{Error, Key, KeyRange, Mode, Result, Span, error};
use lg_value::{Layout, Row, Value};

use crate::format::{FORMAT, encode, entry_key, entry_row};
use crate::rows::*;

/// Of all that lasts, and again of all that is temporary, since every node holds them.
const MAX_DEFINITION_BYTES: usize = 48 << 20;

/// A note is kept until the version is this far ahead of it. A statement raises that by one, and by one for each new object.
const NOTED_VERSIONS: u64 = 4096;

/// Each finds what the one before has missed. The first only learns what to read.
const MAX_READS: usize = 4;

/// Brings a copy up to date.
pub enum Update {
    Whole(Definitions),
    /// They include the version.
    Changes(Changes),
}

fn note_name(version: u64) -> String {
    format!("version {version:016x}")
}

fn note_key(version: u64) -> Key {
    key_of(Section::Header, &note_name(version))
}

fn notes(from: u64, below: u64) -> KeyRange {
    KeyRange { start: note_key(from), end: Some(note_key(below)) }
}

pub fn is_note(key: &Key) -> bool {
    notes(0, u64::MAX).contains(key)
}

fn note_row(old: u64, new: u64, oids: &[Oid]) -> Result<(Key, Row)> {
    let bytes = postcard::to_stdvec(&(old, oids)).map_err(Error::internal)?;
    Ok(row(Section::Header, &note_name(new), Value::Bytes(bytes), Value::Int(new as i64)))
}

/// The entries that have changed since `version`, if the notes among `rows` lead from there to their version.
fn changed_since(mut version: u64, rows: &Definitions) -> Result<Option<BTreeSet<Oid>>> {
    let mut changed = BTreeSet::new();
    for (_, note) in rows.iter().filter(|(key, _)| is_note(key)) {
        let [_, _, Value::Bytes(bytes), Value::Int(new)] = &note.decode()?[..] else { return Ok(None) };
        match postcard::from_bytes::<(u64, Vec<Oid>)>(bytes) {
            Ok((old, oids)) if old == version => changed.extend(oids),
            _ => return Ok(None),
        }
        version = *new as u64;
    }
    Ok((version == version_of(rows)?).then_some(changed))
}

/// All at one moment.
async fn read(txn: &mut lg_txn::Session, spans: Vec<Span>) -> Result<Definitions> {
    Ok(txn.scan(INTACT, spans, Reading::default()).await?.all().await?.into_iter().collect())
}

/// The header without its notes, and the definitions.
pub async fn read_whole(txn: &mut lg_txn::Session) -> Result<Definitions> {
    let header = KeyRange { start: Key::default(), end: Some(note_key(0)) };
    let entries = KeyRange { start: start_of(Section::Entries), end: Some(start_of(Section::Counters)) };
    read(txn, vec![Span::Range(header), Span::Range(entries)]).await
}

/// For a copy that has `version`, which is 0 if there is none.
pub async fn read_since(txn: &mut lg_txn::Session, version: u64) -> Result<Update> {
    let (version_key, mut wanted) = (header("version", 0).0, BTreeSet::new());
    for _ in (0..MAX_READS).filter(|_| version > 0) {
        let keys = || wanted.iter().map(|&oid| entry_key(oid)).chain([version_key.clone()]);
        let later = Span::Range(notes(version + 1, u64::MAX));
        let mut rows = read(txn, keys().map(Span::Key).chain([later]).collect()).await?;
        let Some(changed) = changed_since(version, &rows)? else { break };
        if changed == wanted {
            return Ok(Update::Changes(keys().map(|key| (key.clone(), rows.remove(&key))).collect()));
        }
        wanted = changed;
    }
    read_whole(txn).await.map(Update::Whole)
}

/// Zero in a new cluster. A lost catalog must not pass for that, or its first change would delete every table's rows.
pub async fn read_version(txn: &mut lg_txn::Session) -> Result<u64> {
    let (key, _) = header("version", 0);
    if let Some(row) = txn.get(TABLE, key.clone()).await? {
        return version_in(Some(&row));
    }
    if is_forfeited(txn, key.clone()).await? {
        return Err(error!(
            SYSTEM_ERROR,
            "the catalog was lost, and `leasegrid accept-loss` has yet to finish"
        ));
    }
    // It may have been written anew since the first read.
    version_in(txn.get(TABLE, key).await?.as_ref())
}

/// Whether the tablet of `key` has given up rows, and has not been written anew.
pub async fn is_forfeited(txn: &mut lg_txn::Session, key: Key) -> Result<bool> {
    match txn.get(lg_txn::Table::new(TABLE.id, Layout::FORFEITED), key).await {
        Err(error) if error.state == lg_types::SqlState::STALE_PLAN => Ok(false),
        read => read.map(|_| true),
    }
}

/// A catalog that is over a limit already may stay so, but not grow. Any role may make temporary objects, so those have
/// room of their own, of which each role leaves as much free as it takes.
pub fn check_size(old: &Catalog, new: &Catalog) -> Result<()> {
    if 2 * new.bytes() <= MAX_DEFINITION_BYTES {
        return Ok(());
    }
    let (before, after) = (old.temporary_bytes(), new.temporary_bytes());
    let temporary: usize = after.values().sum();
    let bytes = new.bytes() - temporary;
    if bytes > MAX_DEFINITION_BYTES && bytes > old.bytes() - before.values().sum::<usize>() {
        return Err(error!(
            LIMIT_EXCEEDED,
            "the definitions of tables, views and sequences would take {bytes} bytes, over the limit of {MAX_DEFINITION_BYTES}"
        ));
    }
    let free = MAX_DEFINITION_BYTES.saturating_sub(temporary);
    match after.iter().find(|&(role, bytes)| *bytes > free && Some(bytes) > before.get(role)) {
        Some((role, bytes)) => Err(error!(
            LIMIT_EXCEEDED,
            "the temporary objects of role \"{role}\" would take {bytes} bytes, and leave only {free} to others"
        )),
        None => Ok(()),
    }
}

/// Call with the lease of [`crate::Store::lock_version`]. Writes what differs between two catalogs.
pub async fn save(txn: &mut lg_txn::Session, old: &Catalog, new: &Catalog) -> Result<()> {
    let (key, row) = header("version", new.version as i64);
    let mut writes = vec![(key, Some(row))];
    if new.version != old.version {
        writes.extend(writes_for(txn, old, new).await?);
    }
    let spans = writes.iter().map(|(key, _)| Span::Key(key.clone())).collect();
    // `accept-loss` would take a key that is deleted in a forfeited tablet for one that it must bring back.
    txn.lock(INTACT, spans, Locking::without_rows(Mode::Exclusive)).await?;
    writes.into_iter().try_for_each(|(key, row)| txn.write(TABLE.id, key, row))
}

async fn writes_for(txn: &mut lg_txn::Session, old: &Catalog, new: &Catalog) -> Result<Changes> {
    let [from, below] = [old, new].map(|catalog| catalog.version.saturating_sub(NOTED_VERSIONS));
    let spans = [Span::Key(header("format", 0).0)]
        .into_iter()
        .chain((from < below).then(|| Span::Range(notes(from, below))));
    let locked =
        txn.lock(TABLE, spans.collect(), Locking::new(Mode::Exclusive, lg_txn::Wait::Forever)).await?;
    let locked = Definitions::from_iter(locked.rows);
    let mut writes =
        Changes::from_iter(locked.keys().filter(|key| is_note(key)).map(|key| (key.clone(), None)));
    if crate::format::format_of(&locked)? < FORMAT {
        writes.extend(converted(txn, new).await?);
    } else {
        let oids = Vec::from_iter(old.changes(new).map(|change| change.oid));
        for &oid in &oids {
            writes.push((entry_key(oid), new.entry(oid).map(entry_row).transpose()?.map(|(_, row)| row)));
        }
        let (key, note) = note_row(old.version, new.version, &oids)?;
        writes.push((key, Some(note)));
    }
    for change in old.edits(new) {
        let [before, after] =
            [change.old, change.new].map(|entry| Some(entry.and_then(Entry::sequence)?.counter));
        if let Some(unused) = before.filter(|_| before != after) {
            let rows = [numbered_row(Section::Counters, unused, 0), setting_row(unused, 0, false)];
            writes.extend(rows.map(|(key, _)| (key, None)));
        }
    }
    Ok(writes)
}

/// Replaces every row of an older format. There is no note of that, so every copy reads all again.
async fn converted(txn: &mut lg_txn::Session, new: &Catalog) -> Result<Changes> {
    let stored = txn.scan(TABLE, below(Section::Counters), Reading::default()).await?.all().await?;
    Ok(differences(&stored.into_iter().collect(), encode(new)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_count_only_if_they_lead_from_the_copy_to_the_latest_version() {
        let since = |version, steps: &[(u64, u64)], latest| {
            let notes = steps.iter().map(|&(old, new)| note_row(old, new, &[new as Oid]).unwrap());
            changed_since(version, &notes.chain([header("version", latest)]).collect()).unwrap()
        };
        assert_eq!(since(3, &[(3, 5), (5, 16)], 16), Some([5, 16].into()));
        assert_eq!(since(3, &[], 3), Some([].into()));
        assert_eq!(since(3, &[(5, 16)], 16), None, "the first is gone");
        assert_eq!(since(3, &[(3, 5), (6, 16)], 16), None, "a commit had none");
        assert_eq!(since(3, &[(3, 5)], 16), None, "the last had none");
        assert_eq!(since(20, &[], 16), None, "the copy is ahead");
    }
}
