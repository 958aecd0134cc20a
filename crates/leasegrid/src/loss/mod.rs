//! A loss of more than two disks: saying what it costs, and going on without it.
//!
//! This half runs on a node, and `command` in the operator's terminal. Each step that acts names the code of
//! the assessment that the operator saw, and is refused if things have changed since.

mod command;
pub mod names;
mod salvage;
mod tainted;

use std::collections::BTreeSet;
use std::time::Duration;

use lg_control::{AdminError, MIN_NODES};
use lg_types::cluster::{Command, Control, ControlUnavailable, Loss, LossKind};
use lg_types::{KeyRange, NodeId, TableId, Timestamp, list};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

pub use self::command::{AcceptLossArgs, accept_loss};
use self::names::Names;
use self::tainted::Tainted;
use crate::http::Site;

const ASK_AGAIN: Duration = Duration::from_millis(300);
/// `accept-loss` fails once no tablet has finished for this long, and can then be run again.
const PATIENCE: Duration = Duration::from_secs(300);
/// Longer than nodes wait before they drop the temporary tables of one that is away.
const SWEEP_PATIENCE: Duration = Duration::from_secs(25);
const CATALOG_PATIENCE: Duration = Duration::from_secs(30);
const OWNER_PATIENCE: Duration = Duration::from_secs(20);
const MAX_LINES_AT_RISK: usize = 20;

#[derive(Default, Serialize, Deserialize)]
pub struct Assessment {
    /// Control waits, because more than two of its voters have lost their copies of the map.
    pub lost_voters: Vec<NodeId>,
    /// The other nodes' copies of the map are too few to be sure that it names all that was written.
    pub is_map_doubtful: bool,
    /// Nodes that are away, and whose disks may have what is missing.
    pub awaited: Vec<NodeId>,
    /// One for each range of keys, in words.
    pub lines: Vec<String>,
    /// The keys of the commits that `lines` names by their tables. Each write that a client tries meanwhile adds one.
    pub undecided: Vec<String>,
    /// Tables and indexes that have a loss, or have had one and are not yet in use again.
    pub relations: BTreeSet<String>,
    /// It has lost rows, and no node that is up has a spare copy.
    pub is_catalog_lost: bool,
    /// Stands for all of this but `undecided`.
    pub code: String,
    /// Like `relations`, but no lasting table names it, so no `REINDEX` can end its loss.
    #[serde(skip)]
    unnamed: BTreeSet<TableId>,
    /// Those that have lost part of a temporary table, which goes only with its session.
    #[serde(skip)]
    sessions: BTreeSet<u32>,
    #[serde(skip)]
    losses: Vec<Loss>,
    #[serde(skip)]
    tainted: Tainted,
    /// Storage that was made after the map that control has gone on from.
    #[serde(skip)]
    missing: Vec<TableId>,
    /// The catalog is to be written anew.
    #[serde(skip)]
    needs_spare: bool,
    #[serde(skip)]
    names: Names,
}

pub async fn assess(site: &Site) -> Result<Assessment, AdminError> {
    let (plane, mut found) = (&site.node.plane, Assessment::default());
    found.lost_voters = plane.lost_voters().await;
    if found.lost_voters.is_empty() {
        found.losses = plane.losses().await?;
        let has_lost_rows = |loss: &&Loss| loss.kind == LossKind::Forfeited || !loss.ranges.is_empty();
        let undecided = timeout(OWNER_PATIENCE, site.node.tablets.rolled_back_with(&found.losses)).await;
        let undecided = undecided.map_err(|_| refused("some tablets do not answer; see `status`"))?;
        let map = plane.map();
        let has_lost_catalog =
            found.losses.iter().filter(has_lost_rows).any(|loss| loss.table == TableId::CATALOG);
        // Reads of the catalog wait for such a commit, which only `forfeit` can end.
        let names = if has_lost_catalog || undecided.iter().any(|(table, _)| *table == TableId::CATALOG) {
            let spare = site.inventory.spare().await.map_err(refused)?;
            found.needs_spare = has_lost_catalog && spare.is_some();
            found.is_catalog_lost = has_lost_catalog && spare.is_none();
            Names::from_storage(spare.unwrap_or_default())
        } else {
            Names::read(site).await.map_err(refused)?
        };
        found.awaited = BTreeSet::from_iter(found.losses.iter().flat_map(|loss| loss.awaited(&map)))
            .into_iter()
            .collect();
        found.lines = names.describe(&found.losses);
        found.lines.extend(names.describe_undecided(&undecided));
        found.undecided = names.describe_keys(&undecided);
        // Such a transaction may be applied to an index and not to its table.
        found.relations.extend(undecided.iter().filter_map(|(table, _)| Some(names.of(*table)?.into())));
        let changed = found.losses.iter().filter(has_lost_rows).map(|loss| loss.table);
        let indexes = names.indexes_of(changed.collect()).map(|index| (index, KeyRange::default()));
        let is_lasting = |table| names.of(table).is_some() && names.session_of(table).is_none();
        found.tainted = Tainted(indexes.chain(undecided).filter(|(table, _)| is_lasting(*table)).collect());
        if found.needs_spare {
            found.lines.extend(names.describe_spare(&map));
        }
        let changed = found.losses.iter().filter(has_lost_rows).map(|loss| loss.table);
        for table in changed.filter(|table| *table != TableId::CATALOG) {
            found.sessions.extend(names.session_of(table));
            match names.of(table).filter(|_| names.session_of(table).is_none()) {
                Some(name) => found.relations.insert(name.into()),
                None => found.unnamed.insert(table),
            };
        }
        found.lines.extend(
            found
                .sessions
                .iter()
                .map(|pid| format!("session {pid}: all its temporary tables, so it is ended")),
        );
        found.names = names;
        // Other losses may keep the catalog from being read. The assessment that follows theirs asks again.
        if found.losses.is_empty() {
            found.add_missing(site).await?;
        }
    } else {
        found.is_map_doubtful = !plane.has_sure_copy().await?;
    }
    let shown = format!("{:?}", (&found.lost_voters, found.is_map_doubtful, &found.awaited, &found.lines));
    found.code = hex::encode(&ring::digest::digest(&ring::digest::SHA256, shown.as_bytes()).as_ref()[..4]);
    Ok(found)
}

fn refused(error: impl std::fmt::Display) -> AdminError {
    AdminError::Refused(format!("{error:#}"))
}

impl Assessment {
    async fn add_missing(&mut self, site: &Site) -> Result<(), AdminError> {
        let missing = timeout(CATALOG_PATIENCE, site.inventory.missing()).await;
        let unread = || AdminError::Refused("the catalog cannot be read; see `status`".into());
        for storage in missing.ok().and_then(Result::ok).ok_or_else(unread)? {
            self.lines.push(names::describe_missing(&storage));
            self.relations.insert(storage.name);
            self.missing.push(storage.id);
        }
        Ok(())
    }
}

async fn assess_as_agreed(site: &Site, code: &str) -> Result<Assessment, AdminError> {
    let found = assess(site).await?;
    let changed = || AdminError::Refused("things have changed; run `accept-loss` again to see how".into());
    (found.code == code).then_some(found).ok_or_else(changed)
}

/// Stops waiting for disks. That destroys nothing, and may be enough to make a log readable.
pub async fn write_off(site: &Site, code: &str) -> Result<(), AdminError> {
    let (plane, found) = (&site.node.plane, assess_as_agreed(site, code).await?);
    if !found.lost_voters.is_empty() {
        plane.resume_without_lost_voters().await;
        return Ok(());
    }
    let up = plane.map().nodes.values().filter(|node| node.state.is_up_or_slow()).count();
    if up < MIN_NODES {
        return Err(AdminError::Refused(format!(
            "only {up} nodes are up, and a tablet needs {MIN_NODES} to reopen; add nodes first"
        )));
    }
    plane.write_off(found.awaited).await
}

/// Returns once every tablet has given up what the assessment showed, with what is left for the operator to do.
pub async fn forfeit(site: &Site, code: &str) -> Result<Vec<String>, AdminError> {
    let (plane, found) = (&site.node.plane, assess_as_agreed(site, code).await?);
    if found.is_catalog_lost {
        return Err(AdminError::Refused(
            "the catalog is lost, and without it no table can be read; no row was given up. \
             Bring back one of the disks, or restore a backup into a new cluster"
                .into(),
        ));
    }
    let mut tasks = Vec::new();
    if !found.undecided.is_empty() {
        tasks.push(salvage::rows(site, &found.losses, &found.names).await.map_err(refused)?);
    }
    found.tainted.close(plane, &found.losses).await;
    let (mut left, mut progressed) = (found.losses, Instant::now());
    left.retain(|loss| loss.kind != LossKind::Forfeited);
    let mut above = left.iter().all(|loss| loss.kind != LossKind::Log).then_some(Timestamp::MIN);
    while !left.is_empty() {
        if progressed.elapsed() > PATIENCE {
            return Err(AdminError::Refused(format!(
                "{} tablets have not reopened; see `status`",
                left.len()
            )));
        }
        let (before, now) = (left.len(), async {
            if above.is_none() {
                above = Some(plane.pass_lost_tokens().await?);
            }
            plane.forfeit(&left, above.unwrap_or_default());
            sleep(ASK_AGAIN).await;
            plane.losses().await
        });
        if let Ok(now) = now.await {
            left.retain(|loss| now.contains(loss));
            left.extend(found.tainted.still_open(&plane.map(), &now));
        }
        if left.len() < before {
            progressed = Instant::now();
        }
    }
    if found.needs_spare {
        let save =
            |catalog: &_, entries: &[&_]| salvage::rights(site, lg_reflect::rights_script(catalog, entries));
        tasks.extend(site.inventory.restore_catalog(save).await.map_err(refused)?);
    }
    // It has no layout, so statements fail until the command has rebuilt the table's indexes.
    for table in found.missing {
        let create = Command::CreateTable { table, seen: plane.map().version };
        plane.propose(create).await.map_err(|ControlUnavailable| AdminError::Unavailable)?;
    }
    if !found.unnamed.is_empty() {
        let failed = |error| AdminError::Refused(format!("storage that no table uses is left: {error:#}"));
        sweep(site, &found.sessions, &found.unnamed).await.map_err(failed)?;
    }
    Ok(tasks)
}

async fn sweep(site: &Site, sessions: &BTreeSet<u32>, unnamed: &BTreeSet<TableId>) -> anyhow::Result<()> {
    for pid in sessions {
        // Its node may be among the lost.
        if let Err(error) = site.connect().await?.run(&format!("SELECT pg_terminate_backend({pid})")).await {
            tracing::warn!(%error, "session {pid} could not be ended");
        }
    }
    site.inventory.drop_unnamed(unnamed).await?;
    let mut maps = site.node.plane.watch();
    let gone = maps.wait_for(|map| !unnamed.iter().any(|table| map.tables.contains_key(table)));
    // What is still there shows in the command's last assessment.
    let _ = timeout(SWEEP_PATIENCE, gone).await;
    Ok(())
}

/// Why a node cannot be removed.
pub async fn at_risk(site: &Site, losses: &[Loss]) -> String {
    let (names, map) = (Names::read(site).await.unwrap_or_default(), site.node.plane.map());
    let mut lines = names.describe(losses);
    let more = lines.split_off(lines.len().min(MAX_LINES_AT_RISK)).len();
    lines.extend((more > 0).then(|| format!("and {more} more")));
    format!(
        "the node may hold the only way to read these:\n  - {}\n\
         Start one of nodes {}. If their disks are gone for good, use `leasegrid accept-loss`.",
        lines.join("\n  - "),
        list(BTreeSet::from_iter(losses.iter().flat_map(|loss| loss.awaited(&map))))
    )
}
