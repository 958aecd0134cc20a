//! Rolling upgrades: which releases may join, and when the active version may rise.
//!
//! The leader records a node's release in the delta that admits it, and raises the version in a delta too. So whichever
//! comes second sees the first, and no member ever runs a release that cannot speak the active version.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lg_types::cluster::{ClusterMap, NodeInfo, NodeState};
use lg_types::list;
use lg_types::release::{Misfit, Release, Version};
use tokio::sync::broadcast::error::RecvError;
use tokio::time::sleep;

use crate::protocol::Request;
use crate::{AdminError, Exit, Plane};

/// A node that is down is dialled many times a second.
const LOOK_AGAIN: Duration = Duration::from_millis(250);

impl Plane {
    /// Turns on the newest version that the nodes speak, for good. Returns it.
    pub async fn finalize(&self) -> Result<Version, AdminError> {
        self.administer(Request::Finalize).await?;
        // It is a node's own copy of the map that turns an older program away.
        self.await_copies(usize::MAX).await.map(|()| self.host.active_version())
    }

    /// No leader can tell a node anything while the transport refuses it, so this heeds the transport.
    pub(crate) async fn watch_misfits(self: Arc<Self>) {
        let mut changes = self.net.events();
        while changes.recv().await != Err(RecvError::Closed) {
            sleep(LOOK_AGAIN).await;
            changes = changes.resubscribe();
            let misfits = self.net.misfits().await;
            if let Some(own) = misfits.values().find(|misfit| matches!(misfit, Misfit::OwnIsOutdated { .. }))
            {
                self.fatal.send_replace(Some(Exit::Failed(own.to_string())));
            }
            let first = misfits.first_key_value();
            *self.misfit.lock() = first.map(|(node, misfit)| format!("node {node} is refused: {misfit}"));
        }
    }
}

pub fn may_join(release: &Release, active: Version) -> Result<(), Misfit> {
    release.admit(active)?;
    if release.speaks(active) { Ok(()) } else { Err(Misfit::TooFarApart { oldest: release.oldest }) }
}

/// The nodes that the cluster counts on, with their releases.
fn members(map: &ClusterMap) -> impl Iterator<Item = (&NodeInfo, Option<&Release>)> {
    let members = map.nodes.values().filter(|node| !node.state.is_written_off());
    members.map(|node| (&**node, map.releases.get(&node.id)))
}

/// The newest version that any member speaks, if all do.
pub fn final_version(map: &ClusterMap) -> Result<Version, String> {
    let newest = |release: Option<&Release>| release.map_or(map.active, |release| release.newest);
    let version = members(map).map(|(_, release)| newest(release)).fold(map.active, Version::max);
    let behind = members(map).filter(|(_, release)| newest(*release) < version).map(|(node, _)| node.id);
    // One that is away may be going back to the older release.
    let away = members(map).filter(|(node, _)| matches!(node.state, NodeState::Down | NodeState::Stopping));
    match (list(behind), list(away.map(|(node, _)| node.id))) {
        _ if version == map.active => Ok(version),
        (behind, _) if !behind.is_empty() => Err(format!(
            "nodes {behind} do not speak version {version}: restart them on the newer release, or remove them"
        )),
        (_, away) if !away.is_empty() => Err(format!("nodes {away} are not up: start them, or remove them")),
        _ => Ok(version),
    }
}

/// What `status` says of an upgrade that is under way.
pub fn note(map: &ClusterMap) -> Option<String> {
    let mut counts = BTreeMap::<_, usize>::new();
    let releases = || members(map).filter_map(|(_, release)| release);
    releases().for_each(|release| *counts.entry(&release.name).or_default() += 1);
    if counts.len() > 1 {
        let counts = counts.iter().map(|(name, count)| format!("{count} on {name}"));
        return Some(format!("the nodes run different releases: {}", list(counts)));
    }
    let release = releases().find(|release| release.newest > map.finalized())?;
    Some(format!(
        "every node runs {}; `finalize` turns on its version {}, after which there is no going back",
        release.name, release.newest
    ))
}
