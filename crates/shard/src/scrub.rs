//! Rereads the journal. A running store answers from memory, so nothing else would notice damage until a
//! restart, when it is too late to repair.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use lg_types::Host;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::Disk;
use crate::ring::{DIR, Spares};
use crate::scan::scan;

/// The least time between two scrubs of a journal, the store's or control's.
pub const SCRUB_REST: Duration = Duration::from_secs(30);
/// After each file, which makes 20 MiB a second at most.
const PAUSE: Duration = Duration::from_millis(50);

pub(crate) struct Scrubber {
    pub host: Arc<Host>,
    pub disk: Arc<dyn Disk>,
    pub spares: watch::Sender<Spares>,
    pub salt: u64,
}

impl Scrubber {
    /// Five times as long as a scrub takes. It is not timed, since one pause or leap of the clock during a scrub
    /// would then put the next one off for years.
    pub async fn rest(&self) {
        let files = self.disk.list(DIR).await.unwrap_or_default().len() as u32;
        sleep(SCRUB_REST.max(5 * PAUSE * files)).await;
    }

    /// Whether the disk has every frame that is needed. `needed` gives the durable ones, whose ends only rise.
    pub async fn is_whole(&self, needed: impl Fn() -> RangeInclusive<u64>) -> bool {
        let (last, mut found) = (*needed().end(), BTreeSet::new());
        // What cannot be read counts as missing.
        for file in self.disk.list(DIR).await.unwrap_or_default() {
            let name = format!("{DIR}/{}", file.name);
            match self.disk.reread(&name).await {
                Ok(data) => {
                    let salt = self.salt;
                    let frames = self.host.blocking(move || scan(&data, salt)).await.unwrap_or_default();
                    found.extend(frames.iter().map(|(_, frame)| frame.number));
                }
                // A start could not tell a spare that it cannot read from a file that has the newest frames.
                Err(error) if self.spares.send_if_modified(|spares| spares.retire(&name)) => {
                    tracing::warn!("a spare journal file is given up: {error}");
                    let _ = self.disk.remove(&name).await;
                }
                Err(_) => {}
            }
            sleep(PAUSE).await;
        }
        // Those released meanwhile may rightly have been overwritten.
        (*needed().start()..=last).all(|frame| found.contains(&frame))
    }
}
