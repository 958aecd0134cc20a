//! What nodes of version 5 need beside this release. Delete it once `OLDEST` is 6.
//!
//! Version 5 commits a change of the catalog only after six nodes have noted its keys, and its `accept-loss` keeps the
//! rights of every entry that no note names. So until `finalize` this release sends such notes. It keeps none, and says
//! that it has lost them, which makes that `accept-loss` strip all rights too.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lg_catalog::{Catalog, Entry};
use lg_mux::{Call, Lane, Net};
use lg_shard::Disk;
use lg_shard::coding::SHARDS;
use lg_shard::disk::Chronicle;
use lg_types::cluster::Control;
use lg_types::release::{Version, formats};
use lg_types::{Key, Patience, Result, TableId, error};
use lg_value::{Value, key};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

use crate::format::entry_key;
use crate::spare::failed;

const UNNEEDED_SINCE: Version = 6;
const FILE: Chronicle = Chronicle::new("copies/changes", formats::CHANGES_COPY.fixed() as u32);
/// As long as a commit waits for stores that are away.
const GIVE_UP_AFTER: Duration = Duration::from_secs(20);
const ASK_AGAIN: Duration = Duration::from_millis(100);

/// Keys of entries, each with the version of the catalog that is to change it.
#[derive(Default, Serialize, Deserialize)]
struct Note(BTreeMap<Key, u64>);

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
    notes: Note,
    has_gaps: bool,
    is_blank: bool,
}

pub fn serve(net: &Net, disk: Arc<dyn Disk>) {
    let marked = Arc::new(OnceCell::new());
    net.serve(move |_, _: Note, responder| {
        let (marked, disk) = (marked.clone(), disk.clone());
        tokio::spawn(async move {
            responder.reply(&marked.get_or_try_init(|| mark_gaps(&*disk)).await.copied().map_err(failed))
        });
    });
    net.serve(|_, SendNotes, responder| {
        responder.reply(&Ok(Sent { notes: Note::default(), has_gaps: true, is_blank: false }))
    });
}

/// The node may go back to version 5, which would trust its old file.
async fn mark_gaps(disk: &dyn Disk) -> io::Result<()> {
    let mut file = FILE;
    match file.replace(disk, &postcard::to_stdvec(&Note::default()).map_err(io::Error::other)?).await {
        // Dropping a table is what makes room.
        Err(error) if error.kind() != ErrorKind::StorageFull => Err(error),
        _ => file.mark_stale(disk).await,
    }
}

/// Call before `new` is committed. It asks the stores of the catalog's first tablet, which that commit needs too.
pub async fn declare_to_v5(control: &dyn Control, net: &Net, old: &Catalog, new: &Catalog) -> Result<()> {
    if control.map().active >= UNNEEDED_SINCE {
        return Ok(());
    }
    let changed = old.edits(new).flat_map(|edit| [edit.old, edit.new]).flatten();
    let note = Note(changed.map(|entry| (key_for(entry), new.version)).collect());
    let (mut noted, patience) = (BTreeSet::new(), Patience::<1000>::default());
    let rounds = async {
        loop {
            let map = control.map();
            let first = map.tablet_at(TableId::CATALOG, &Key::default()).into_iter();
            let stores = first.flat_map(|first| first.log_stores().chain(first.group.iter().copied()));
            let ask = async |node| (node, net.call(node, Lane::Commit, &note).await);
            let unheard = &BTreeSet::from_iter(stores) - &noted;
            let mut answers = FuturesUnordered::from_iter(unheard.into_iter().map(ask));
            let count = async {
                while noted.len() < SHARDS
                    && let Some((node, answer)) = answers.next().await
                {
                    noted.extend(matches!(answer, Ok(Ok(()))).then_some(node));
                }
            };
            patience.wait(count).await;
            if noted.len() >= SHARDS {
                return;
            }
            sleep(ASK_AGAIN).await;
        }
    };
    let rounds = timeout(GIVE_UP_AFTER, rounds).await;
    rounds.map_err(|_| error!(SYSTEM_ERROR, "fewer than {SHARDS} of the catalog's stores take writes"))
}

/// The key of an entry's row, and then its kind and name.
fn key_for(entry: &Entry) -> Key {
    let mut values = key::decode(&entry_key(entry.oid())).unwrap_or_default();
    values.extend([entry.kind(), entry.name()].map(Value::from));
    key::encode(&values)
}
