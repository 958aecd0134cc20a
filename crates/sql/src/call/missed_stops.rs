//! Marks an archive that answers again after `stop --archive-is-gone`, so that a restore does not trust its bound.
//!
//! Only a directory can be reached, since nodes keep no keys to S3. The same chore frees the room of abandoned restores.

use std::sync::Weak;
use std::time::Duration;

use lg_archive::{Location, note_missed_stop};
use lg_types::{Key, Result, TableId};
use tokio::time::sleep;

use crate::server::Node;
use crate::store::{MissedStop, Restoring};

const LOOK_EVERY: Duration = Duration::from_secs(5);

/// Call before archiving is turned off.
pub(super) async fn remember(node: &Node) -> Result<()> {
    let note = node.host.timeline().archive.clone().filter(|note| note.location.starts_with('/'));
    match note {
        Some(note) => {
            let at = node.host.clock.now();
            MissedStop { archive: note.id, directory: note.location, at }.save(&node.gateway).await
        }
        None => Ok(()),
    }
}

pub(super) async fn keep_looking(node: Weak<Node>) {
    loop {
        sleep(LOOK_EVERY).await;
        let Some(node) = node.upgrade() else { return };
        let catalogs_owner =
            node.control.map().tablet_at(TableId::CATALOG, &Key::default()).map(|own| own.owner.node);
        if catalogs_owner != Some(node.host.node) {
            continue;
        }
        let _next_time = Restoring::discard_idle(&node.gateway).await;
        for missed in MissedStop::all(&node.gateway).await.unwrap_or_default() {
            if let Err(error) = mark(&node, &missed).await {
                tracing::debug!(%error, "a stopped archive is still out of reach");
            }
        }
    }
}

async fn mark(node: &Node, missed: &MissedStop) -> Result<()> {
    let MissedStop { archive, directory, at } = missed;
    if note_missed_stop(&Location::Directory(directory.into()), archive, *at).await? {
        missed.forget(&node.gateway).await?;
        tracing::info!("the archive {directory} has answered, and is now marked as stopped");
    }
    Ok(())
}
