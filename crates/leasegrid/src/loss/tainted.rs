//! The tablets that lose nothing themselves, but no longer match those that do.
//!
//! They are closed to statements before any row goes. So no index shows a row that was given up, and a run after an
//! interruption finds every table that has yet to be reopened.

use std::collections::BTreeSet;
use std::time::Duration;

use lg_control::Plane;
use lg_types::cluster::{ClusterMap, Control, Loss, LossKind};
use lg_types::{KeyRange, TableId, Timestamp};
use tokio::time::{sleep, timeout};

use super::ASK_AGAIN;

/// One with an undecided change of its layout can be closed only after the loss. Its readers wait meanwhile.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Tainted(pub Vec<(TableId, KeyRange)>);

impl Tainted {
    /// What to ask of those that have none of these `losses`.
    pub fn still_open(&self, map: &ClusterMap, losses: &[Loss]) -> Vec<Loss> {
        let mut seen = BTreeSet::from_iter(losses.iter().map(|loss| loss.tablet));
        let tablets = self.0.iter().flat_map(|(table, keys)| map.tablets_in(*table, keys));
        let open = tablets.filter(|tablet| seen.insert(tablet.id));
        open.map(|tablet| Loss { kind: LossKind::Forfeited, ..Loss::of_log(tablet, Vec::new()) }).collect()
    }

    pub async fn close(&self, plane: &Plane, losses: &[Loss]) {
        let mut open = self.still_open(&plane.map(), losses);
        let closing = async {
            while !open.is_empty() {
                plane.forfeit(&open, Timestamp::MIN);
                sleep(ASK_AGAIN).await;
                if let Ok(losses) = plane.losses().await {
                    open = self.still_open(&plane.map(), &losses);
                }
            }
        };
        let _ = timeout(PATIENCE, closing).await;
    }
}
