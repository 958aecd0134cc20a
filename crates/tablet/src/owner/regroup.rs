//! Paces the tablets that reopen on the same owner, only to get a fresh group (journal/a-lost-zone.md).
//!
//! A zone that leaves or returns outdates every log in the cluster. Each reopening pauses its tablet, and if all begin
//! together, each lasts until nearly all are done. So they take turns, and serve on until theirs has come.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use lg_log::Health;
use lg_types::cluster::ClusterMap;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::{Node, Slot};
use crate::tablet::Tablet;

/// So many may have a turn at once, or more if the node's tablets would otherwise need over [`MOST_ROUNDS`].
const AT_ONCE: usize = 4;
const MOST_ROUNDS: usize = 32;
/// A turn lasts until its tablet has opened again, within these bounds. So requests keep most of the node's time,
/// and a tablet that is stuck holds up no other.
const TURN: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(1)];
/// The turns share these evenly.
const PERMITS: usize = 1 << 16;

/// A log that is worn from its start is not reopened more often than this.
const WORN_GRACE: Duration = Duration::from_secs(2);

pub struct Turns(Arc<Semaphore>);

impl Default for Turns {
    fn default() -> Turns {
        Turns(Arc::new(Semaphore::new(PERMITS)))
    }
}

/// Sets [`Tablet::should_regroup`] once the tablet needs that, and its turn has come.
pub async fn take_turn(node: &Node, slot: &Arc<Slot>) -> Infallible {
    // Control asks for a fresh group when it can offer a better one. Wear covers what it cannot see.
    let is_asked = || node.current(&slot.info).is_some_and(|info| info.move_to == Some(node.host.node));
    let is_worn = |tablet: &mut Tablet| {
        matches!(tablet.saving.health(), Health::Worn(_)) && tablet.uptime.now() > WORN_GRACE
    };
    slot.until(|| (is_asked() || slot.with(is_worn)?).then_some(())).await;

    let at_once = AT_ONCE.max(node.slots.lock().len() / MOST_ROUNDS);
    let turn = node.regroups.0.clone().acquire_many_owned((PERMITS / at_once) as u32).await;
    slot.on(|tablet| (tablet.should_regroup, tablet.urgent) = (true, true)).await;
    let (mut maps, info) = (node.control.watch(), slot.info.clone());
    tokio::spawn(async move {
        let has_reopened = |map: &Arc<ClusterMap>| {
            let now = map.tablet_at(info.table, &info.range.start);
            now.is_none_or(|now| now.is_open() && (now.id, now.epoch) != (info.id, info.epoch))
        };
        sleep(TURN[0]).await;
        let _ = timeout(TURN[1] - TURN[0], maps.wait_for(has_reopened)).await;
        drop(turn);
    });
    std::future::pending().await
}
