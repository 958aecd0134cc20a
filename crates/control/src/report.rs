//! An owner's account of its tablets. The leader is told only when something has changed enough to
//! matter, so an idle node sends it nothing, and then only of the tablets that have changed.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lg_mux::Net;
use lg_types::cluster::{Service, TabletReport};
use lg_types::release::Version;
use lg_types::{Host, TabletId};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::brief::{InspectBriefly, condense};
use crate::feed::Feed;
use crate::protocol::{Condition, Inspect, Inspected, IsDiskFull, IsDiskLate, Recency, ReportOf, Reports};
use crate::raft::Voter;
use crate::room::Room;
use crate::vitals::Vitals;

/// Owners report a few times a second.
const FRESH_WITHIN: Duration = Duration::from_millis(800);

/// How a report differs from an earlier one.
#[derive(Serialize, Deserialize)]
pub struct Revision {
    pub id: u64,
    /// With none, it lists all the owner's tablets.
    base: Option<u64>,
    changed: Reports,
    gone: Vec<TabletId>,
}

impl Revision {
    pub const SINCE: Version = 6;

    pub fn new(id: u64, report: &Reports, earlier: Option<&(u64, Arc<Reports>)>) -> Revision {
        let old = earlier.map(|(_, old)| &**old);
        let changed = report.iter().filter(|(tablet, new)| old.and_then(|old| old.get(tablet)) != Some(new));
        let gone = old.into_iter().flat_map(Reports::keys).filter(|tablet| !report.contains_key(tablet));
        Revision {
            id,
            base: earlier.map(|(base, _)| *base),
            changed: changed.map(|(tablet, new)| (*tablet, new.clone())).collect(),
            gone: gone.copied().collect(),
        }
    }

    /// The whole report, unless this changes another than the one that is `known`.
    pub fn apply(&self, known: Option<(u64, &Reports)>) -> Option<Reports> {
        let mut report = match self.base {
            Some(base) => known.filter(|(id, _)| *id == base)?.1.clone(),
            None => Reports::new(),
        };
        self.gone.iter().for_each(|tablet| _ = report.remove(tablet));
        report.extend(self.changed.clone());
        Some(report)
    }
}

pub struct Reporter {
    feed: Arc<Feed>,
    room: Arc<Room>,
    /// With the version that the map had when it was made.
    latest: watch::Sender<(u64, Arc<Reports>)>,
    /// The last one that differed from its predecessor here.
    notable: watch::Sender<Arc<Reports>>,
}

impl Reporter {
    pub fn new(feed: Arc<Feed>, room: Arc<Room>) -> Reporter {
        Reporter { feed, room, latest: watch::Sender::default(), notable: watch::Sender::default() }
    }

    pub fn serve(
        &self,
        host: Arc<Host>,
        net: &Net,
        voter: &Arc<Voter>,
        condition: impl Fn() -> Condition + Send + Sync + 'static,
    ) {
        let (room, saver) = (self.room.clone(), voter.clone());
        let condition = Arc::new(move || {
            let stores = condition();
            let is_disk_full = stores.is_disk_full || room.is_full() || saver.waits_for_room();
            Condition { is_disk_full, disk_trouble: stores.disk_trouble.or_else(|| room.trouble()), ..stores }
        });
        let (maps, latest, disk) = (self.feed.watch(), self.latest.subscribe(), condition.clone());
        net.serve(move |_, IsDiskFull, responder| responder.reply(&disk().is_disk_full));
        let disk = condition.clone();
        net.serve(move |_, IsDiskLate, responder| responder.reply(&disk().is_disk_late));
        let (voter, reports) = (voter.clone(), latest.clone());
        net.serve(move |_, ReportOf(tablet), responder| {
            let report = reports.borrow().1.get(&tablet).cloned();
            responder.reply(&report);
        });
        let inspect = move |Inspect { version, tablets }| {
            let (mut maps, mut latest) = (maps.clone(), latest.clone());
            let (host, voter, condition) = (host.clone(), voter.clone(), condition.clone());
            latest.mark_unchanged();
            let inspected = async move {
                maps.wait_for(|map| map.version >= version).await.ok()?;
                if tablets == Recency::SinceAsked {
                    latest.changed().await.ok()?;
                }
                let is_recent = |(seen, _): &(u64, _)| tablets == Recency::Any || *seen >= version;
                let tablets = latest.wait_for(is_recent).await.ok()?.1.clone();
                Some(Inspected {
                    boot: host.boot,
                    tablets,
                    clock: host.clock.now(),
                    is_behind: voter.is_behind(),
                    condition: condition(),
                    vitals: Vitals::of(&host),
                })
            };
            timeout(FRESH_WITHIN, inspected).map(|answer| answer.ok().flatten())
        };
        let in_full = inspect.clone();
        net.serve(move |_, question: Inspect, responder| {
            tokio::spawn(in_full(question).map(|answer| answer.map(|answer| responder.reply(&answer))));
        });
        net.serve(move |_, InspectBriefly { inspect: question, watched, expected }, responder| {
            let reply = move |answer: Inspected| {
                let (shared, sharers) = condense(&answer.tablets, &watched, expected);
                responder.reply(&(Inspected { tablets: Arc::new(shared), ..answer }, sharers));
            };
            tokio::spawn(inspect(question).map(|answer| answer.map(reply)));
        });
    }

    pub fn lack_of_room(&self) -> Option<String> {
        self.room.trouble()
    }

    pub fn set(&self, reports: Reports) {
        let reports = Arc::new(reports);
        self.notable.send_if_modified(|told| {
            let same = told.keys().eq(reports.keys()) && told.values().zip(reports.values()).all(alike);
            if !same {
                told.clone_from(&reports);
            }
            !same
        });
        self.latest.send_replace((self.feed.version(), reports));
    }

    pub fn watch_notable(&self) -> watch::Receiver<Arc<Reports>> {
        self.notable.subscribe()
    }
}

fn alike((a, b): (&TabletReport, &TabletReport)) -> bool {
    let near = |a: f64, b: f64, noise: f64| (a - b).abs() <= noise + a.max(b) / 10.0;
    a.stalled == b.stalled
        && (a.service == Service::Full) == (b.service == Service::Full)
        && a.fullness.is_some() == b.fullness.is_some()
        && (a.last_key == b.last_key || b.requests_per_second < 100.0)
        && near(a.requests_per_second.into(), b.requests_per_second.into(), 5.0)
        && near(a.bytes as f64, b.bytes as f64, 65536.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_revision_has_only_the_changes_and_fits_only_its_base() {
        let report = |sizes: &[(u64, u64)]| {
            let tablet = |&(id, bytes)| (TabletId(id), TabletReport { bytes, ..TabletReport::default() });
            Arc::new(Reports::from_iter(sizes.iter().map(tablet)))
        };
        let (old, new) = (report(&[(1, 10), (2, 20), (3, 30)]), report(&[(1, 10), (3, 31), (4, 40)]));
        let revision = Revision::new(8, &new, Some(&(7, old.clone())));
        assert_eq!(revision.changed, *report(&[(3, 31), (4, 40)]));
        assert_eq!(revision.apply(Some((7, &old))).as_ref(), Some(&*new));
        assert_eq!((revision.apply(Some((6, &old))), revision.apply(None)), (None, None));
        assert_eq!(Revision::new(8, &new, None).apply(Some((7, &old))).as_ref(), Some(&*new));
    }
}
