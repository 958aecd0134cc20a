//! On full disks, writers go before the readers of changes, whichever table they write.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;

use super::Node;
use crate::tablet::Tablet;

/// Long enough for stores to have deleted what the last look gave up.
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// Less would help no writer, and still cost a reader its place.
const WORTH_FREEING: u64 = 256 << 10;

/// An idle or retired tablet never flushes, and so would not find out by itself. Those that keep most go first.
pub async fn free_full_disks(node: &Node) -> Infallible {
    loop {
        sleep(LOOK_EVERY).await;
        let mut keepers = node.all_slots();
        keepers.retain(|slot| slot.with(|tablet| tablet.rows.has_stored_changes()) == Some(true));
        let Some(first) = keepers.first() else { continue };
        if !node.storage.is_full(&first.info.group).await {
            continue;
        }
        let bytes = |tablet: &mut Tablet| tablet.rows.bytes_of_changes();
        let most = keepers.iter().filter_map(|slot| slot.with(bytes)).max().unwrap_or(0);
        for slot in keepers.iter().filter(|slot| slot.is_serving()) {
            if slot.with(bytes) >= Some(WORTH_FREEING.max(most / 2)) {
                tracing::warn!("tablet {} gives up its changes, since the disks are full", slot.info.id);
                slot.with(give_up_changes);
            }
        }
    }
}

pub fn give_up_changes(tablet: &mut Tablet) {
    if tablet.rows.forget_stored_changes() {
        tablet.log_manifest();
    }
}
