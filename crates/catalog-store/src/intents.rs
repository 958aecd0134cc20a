//! Which definitions and roles have been changed since the spare copies of the catalog were made.
//!
//! Those copies follow a commit, so a lost catalog can take its last changes with it. Six nodes therefore note the keys
//! of each change before it commits, and `accept-loss` names those that the latest copy may lack.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lg_catalog::Entry;
use lg_mux::{Call, Lane, Net};
use lg_shard::Disk;
use lg_shard::coding::SHARDS;
use lg_shard::disk::Chronicle;
use lg_types::cluster::Control;
use lg_types::release::formats;
use lg_types::{Key, Patience, Result, TableId, error};
use lg_value::{Value, key};
use serde::{Deserialize, Serialize};
use tokio::sync::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::time::{sleep, timeout};

use crate::format::entry_key;
use crate::older;
use crate::spare::{self, ask_live_nodes, failed};

/// Described in `docs/formats/catalog.md`.
const FILE: Chronicle = Chronicle::new("copies/changes", formats::CHANGES_COPY.fixed() as u32);
/// As long as a commit waits for stores that are away.
const GIVE_UP_AFTER: Duration = Duration::from_secs(20);
const ASK_AGAIN: Duration = Duration::from_millis(100);

/// What [`key_for`] makes, each with the latest version that was to change it.
type Versions = BTreeMap<Key, u64>;

/// The key of an entry's row, and then its kind and name, which nothing else could tell once that row is lost.
pub fn key_for(entry: &Entry) -> Key {
    let mut values = key::decode(&entry_key(entry.oid())).unwrap_or_default();
    values.extend([entry.kind(), entry.name()].map(Value::from));
    key::encode(&values)
}

/// The opposite: the key of the row, the kind and the name.
pub fn described_by(noted: &Key) -> Option<(Key, String, String)> {
    let values = key::decode(noted).ok()?;
    let (kind, name) = match &values[..] {
        [_, _, kind, name] => (kind.as_str()?, name),
        // Noted before the catalog was converted.
        [section, name] => (*older::KINDS.get(section.as_int()? as usize - 1)?, name),
        _ => return None,
    };
    Some((key::encode(&values[..2]), kind.into(), name.as_str()?.into()))
}

#[derive(Serialize, Deserialize)]
struct Note(Versions);

#[derive(Serialize, Deserialize)]
struct SendNotes;

impl Call for Note {
    const METHOD: u16 = 0x712;
    type Reply = Result<()>;
}

impl Call for SendNotes {
    const METHOD: u16 = 0x713;
    type Reply = Result<Sent>;
}

#[derive(Serialize, Deserialize)]
struct Sent {
    versions: Versions,
    has_gaps: bool,
    /// It has never kept notes, or they went with an earlier disk.
    is_blank: bool,
}

/// What may have been changed after some version of the catalog.
#[derive(Default)]
pub struct Missed {
    pub keys: BTreeSet<Key>,
    /// A node has lost some notes: it had no room for them and has since restarted, or cannot read them. Or all six
    /// that noted a change may be gone.
    pub has_gaps: bool,
}

struct Notes {
    file: Chronicle,
    versions: Versions,
    has_gaps: bool,
    is_blank: bool,
    /// The file lacks some of this.
    is_unsaved: bool,
}

pub struct Intents {
    control: Arc<dyn Control>,
    net: Net,
    disk: Arc<dyn Disk>,
    /// `None` until the file has been read.
    notes: Mutex<Option<Notes>>,
    patience: Patience<1000>,
}

impl Intents {
    pub fn start(control: Arc<dyn Control>, net: Net, disk: Arc<dyn Disk>) -> Arc<Intents> {
        let (notes, patience) = Default::default();
        let intents = Arc::new(Intents { control, net, disk, notes, patience });
        let this = intents.clone();
        intents.net.serve(move |_, Note(versions), responder| {
            let this = this.clone();
            tokio::spawn(async move { responder.reply(&this.note(versions).await.map_err(failed)) });
        });
        let this = intents.clone();
        intents.net.serve(move |_, SendNotes, responder| {
            let this = this.clone();
            tokio::spawn(async move {
                // It has forgotten the notes of all that its copy had, including what damage now hides.
                let is_copy_damaged = spare::FILE.is_damaged(&*this.disk).await.unwrap_or(true);
                let notes = this.own().await;
                let Notes { ref versions, is_blank, .. } = *notes;
                let has_gaps = notes.has_gaps || is_copy_damaged;
                responder.reply(&Ok(Sent { versions: versions.clone(), has_gaps, is_blank }));
            });
        });
        intents
    }

    /// Call before the commit of `version`. It asks the stores of the catalog's first tablet, which that commit needs too.
    pub async fn declare(&self, version: u64, keys: Vec<Key>) -> Result<()> {
        let (note, mut noted) = (Note(keys.into_iter().map(|key| (key, version)).collect()), BTreeSet::new());
        let rounds = async {
            loop {
                let map = self.control.map();
                let first = map.tablet_at(TableId::CATALOG, &Key::default()).into_iter();
                let stores = first.flat_map(|first| first.log_stores().chain(first.group.iter().copied()));
                let ask = async |node| (node, self.net.call(node, Lane::Commit, &note).await);
                let unheard = &BTreeSet::from_iter(stores) - &noted;
                let mut answers = FuturesUnordered::from_iter(unheard.into_iter().map(ask));
                let count = async {
                    while noted.len() < SHARDS
                        && let Some((node, answer)) = answers.next().await
                    {
                        noted.extend(matches!(answer, Ok(Ok(()))).then_some(node));
                    }
                };
                self.patience.wait(count).await;
                if noted.len() >= SHARDS {
                    return;
                }
                sleep(ASK_AGAIN).await;
            }
        };
        let rounds = timeout(GIVE_UP_AFTER, rounds).await;
        rounds.map_err(|_| error!(SYSTEM_ERROR, "fewer than {SHARDS} of the catalog's stores take writes"))
    }

    /// What the live nodes have noted of versions after `version`.
    pub async fn since(&self, version: u64) -> Result<Missed> {
        let mut missed = Missed::default();
        // Its log stays where it was when it was lost, unlike its group.
        let map = self.control.map();
        let first = map.tablet_at(TableId::CATALOG, &Key::default()).into_iter();
        let mut unknowing = BTreeSet::from_iter(first.flat_map(|first| first.log_stores()));
        for (node, sent) in ask_live_nodes(&*self.control, &self.net, &SendNotes).await? {
            let Sent { versions, has_gaps, is_blank } = sent;
            missed
                .keys
                .extend(versions.into_iter().filter(|(_, noted)| *noted > version).map(|(key, _)| key));
            missed.has_gaps |= has_gaps;
            if !is_blank {
                unknowing.remove(&node);
            }
        }
        missed.has_gaps |= unknowing.len() >= SHARDS;
        Ok(missed)
    }

    /// Call once this node's spare copy has the catalog's latest version.
    pub async fn forget_up_to(&self, version: u64) -> io::Result<()> {
        let mut notes = self.own().await;
        notes.versions.retain(|_, noted| *noted > version);
        notes.has_gaps = false;
        if notes.is_unsaved { self.save(&mut notes, None).await } else { Ok(()) }
    }

    async fn note(&self, versions: Versions) -> io::Result<()> {
        let mut notes = self.own().await;
        let change = postcard::to_stdvec(&versions).map_err(io::Error::other)?;
        merge(&mut notes.versions, versions);
        self.save(&mut notes, Some(change)).await
    }

    /// A full disk is no error, since dropping a table is what makes room.
    async fn save(&self, notes: &mut Notes, change: Option<Vec<u8>>) -> io::Result<()> {
        let disk = &*self.disk;
        (notes.is_unsaved, notes.is_blank) = (true, false);
        let saved = match change.filter(|_| notes.file.takes_changes()) {
            Some(change) => notes.file.append(disk, &[change.into()]).await,
            None => {
                let whole = postcard::to_stdvec(&notes.versions).map_err(io::Error::other)?;
                notes.file.replace(disk, &whole).await
            }
        };
        let is_full = saved.as_ref().is_err_and(|error| error.kind() == ErrorKind::StorageFull);
        if is_full || notes.has_gaps {
            notes.file.mark_stale(disk).await?;
        } else {
            notes.is_unsaved = saved.is_err();
        }
        if is_full { Ok(()) } else { saved }
    }

    async fn own(&self) -> MappedMutexGuard<'_, Notes> {
        let mut notes = self.notes.lock().await;
        let known = match notes.take() {
            Some(known) => known,
            None => {
                // A file that cannot be read must not keep the catalog from changing.
                let (versions, has_gaps) = self.read().await.unwrap_or((None, true));
                let (is_blank, versions) = (versions.is_none(), versions.unwrap_or_default());
                // Written even if it is empty, since only a file that exists can be marked without room.
                Notes { file: FILE, versions, has_gaps, is_blank, is_unsaved: true }
            }
        };
        MutexGuard::map(notes, |notes| notes.insert(known))
    }

    async fn read(&self) -> io::Result<(Option<Versions>, bool)> {
        let mut versions = None;
        for frame in FILE.read(&*self.disk).await? {
            merge(versions.get_or_insert_default(), postcard::from_bytes(&frame).map_err(io::Error::other)?);
        }
        Ok((versions, FILE.is_stale(&*self.disk).await? || FILE.is_damaged(&*self.disk).await?))
    }
}

fn merge(versions: &mut Versions, later: Versions) {
    for (key, version) in later {
        let known = versions.entry(key).or_default();
        *known = version.max(*known);
    }
}
