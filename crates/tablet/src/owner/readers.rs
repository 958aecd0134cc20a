//! The snapshots that a node has heard of. Its tablets look them up, also those that it gets later.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::Lane;
use lg_types::{NodeId, Rounds, Timestamp};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::Node;
use super::slot::Slot;
use crate::ops::GATEWAY_PATIENCE;
use crate::protocol::SNAPSHOT_TERM;
use crate::readers::{Reader, Readers, WhoReads};
use crate::tablet::Tablet;

/// For a gateway that neither answers nor is declared down. Until then it holds up a move, but no request.
const PATIENCE: Duration = Duration::from_secs(1);
/// The same for a decision. Participants make that of an abandoned commit only once they have waited for its gateway.
const DECISION_PATIENCE: Duration = GATEWAY_PATIENCE.saturating_mul(2);
const DECISION_POLL: Duration = Duration::from_millis(2);
/// Before [`Readers::SINCE`], a gateway pins a snapshot at its next tick, within 250 ms. The rest is for the way here.
const PIN_DELAY: Duration = Duration::from_millis(350);

#[derive(Default)]
pub struct Register {
    heard: Mutex<Heard>,
    questions: Rounds<Arc<Vec<Reader>>>,
}

#[derive(Default)]
struct Heard {
    /// Counts the messages.
    latest: u64,
    /// Each with the last message that named it, and when that came.
    readers: BTreeMap<Timestamp, (Reader, u64, Instant)>,
}

impl Register {
    pub fn note(&self, readers: Vec<Reader>) {
        let (mut heard, now) = (self.heard.lock(), Instant::now());
        heard.latest += 1;
        let latest = heard.latest;
        heard.readers.retain(|_, (reader, _, came)| now - *came < reader.care.term());
        heard.readers.extend(readers.into_iter().map(|reader| (reader.at, (reader, latest, now))));
    }

    /// Passes on to a tablet what has come since message `seen`. Returns the latest.
    fn inform(&self, slot: &Arc<Slot>, seen: u64) -> u64 {
        let heard = self.heard.lock();
        slot.with(|tablet| {
            let news = heard.readers.values().filter(|(reader, message, came)| {
                *message > seen
                    && came.elapsed() < reader.care.term()
                    && reader.reads(slot.info.table, &slot.info.range)
            });
            news.for_each(|(reader, _, came)| tablet.care_for(reader.at, reader.care, *came));
            tablet.keep_passed_snapshots();
        });
        heard.latest
    }
}

/// Informs a tablet now, and at each of its ticks.
pub async fn follow(node: &Node, slot: &Arc<Slot>) -> Infallible {
    let mut seen = 0;
    slot.until(|| {
        seen = node.readers.inform(slot, seen);
        None
    })
    .await
}

/// Call before a move or merge, which loses the snapshots that a flush has passed unless these tablets know of them.
pub async fn hear_of_young(node: &Node, slots: &[Arc<Slot>], flushed_at: Instant) {
    let of_all = *node.last_snapshot.lock();
    let taken =
        slots.iter().filter_map(|slot| slot.with(|tablet| tablet.snapshots.last_taken)?).max().max(of_all);
    if node.host.active_version() < Readers::SINCE {
        if let Some(due) =
            taken.map(|taken| taken.min(flushed_at) + PIN_DELAY).filter(|due| *due > Instant::now())
        {
            sleep_until(due).await;
        }
        return;
    }
    // A snapshot may also have been taken at a tablet's last owner.
    let is_new = |slot: &Arc<Slot>| slot.with(|tablet| tablet.uptime.now() < SNAPSHOT_TERM) == Some(true);
    if taken.is_some_and(|taken| taken.elapsed() < SNAPSHOT_TERM) || slots.iter().any(is_new) {
        node.readers.note(node.ask_gateways().await.to_vec());
    }
    slots.iter().for_each(|slot| _ = node.readers.inform(slot, 0));
}

/// Keeps every snapshot that is in use. One with an undecided write beneath it could be neither frozen nor carried, so
/// this waits for those decisions.
pub async fn keep_for_move(slot: &Arc<Slot>) {
    slot.on(Tablet::keep_snapshots_for_move).await;
    let is_undecided = |tablet: &mut Tablet| {
        tablet.snapshots.endangered(&tablet.rows, false).count() > tablet.snapshots_to_freeze(false).count()
    };
    let until = Instant::now() + DECISION_PATIENCE;
    while slot.on(is_undecided).await && Instant::now() < until {
        sleep(DECISION_POLL).await;
    }
}

impl Node {
    async fn ask_gateways(&self) -> Arc<Vec<Reader>> {
        let (host, net, control) = (self.host.clone(), self.net.clone(), self.control.clone());
        let round = async move {
            let (map, question) = (control.map(), WhoReads { clock: host.clock.now() });
            let ask = async |gateway: NodeId| {
                let mut maps = control.watch();
                tokio::select! {
                    biased;
                    answer = net.call(gateway, Lane::Lease, &question) => answer.unwrap_or_default(),
                    _ = maps.wait_for(|map| !map.state(gateway).is_live()) => Vec::new(),
                    () = sleep(PATIENCE) => Vec::new(),
                }
            };
            let live = Vec::from_iter(map.nodes.keys().copied().filter(|&node| map.state(node).is_live()));
            Arc::new(join_all(live.into_iter().map(&ask)).await.concat())
        };
        self.readers.questions.join(round).await
    }
}
