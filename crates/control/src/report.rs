//! An owner's account of its tablets. The leader is told only when something has changed enough to
//! matter, so an idle node sends it nothing.

use std::sync::Arc;
use std::time::Duration;

use lg_mux::Net;
use lg_types::cluster::TabletReport;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::feed::Feed;
use crate::protocol::{Inspect, Inspected, Reports};

/// Owners report a few times a second.
const FRESH_WITHIN: Duration = Duration::from_millis(800);

pub struct Reporter {
    feed: Arc<Feed>,
    /// With the version that the map had when it was made.
    latest: watch::Sender<(u64, Arc<Reports>)>,
    /// The last one that differed from its predecessor here.
    notable: watch::Sender<Arc<Reports>>,
}

impl Reporter {
    pub fn new(feed: Arc<Feed>) -> Reporter {
        Reporter { feed, latest: watch::Sender::default(), notable: watch::Sender::default() }
    }

    pub fn serve(&self, net: &Net, disk_trouble: impl Fn() -> Option<String> + Send + 'static) {
        let latest = self.latest.subscribe();
        net.serve::<Inspect>(move |_, Inspect { version }, responder| {
            let (mut latest, disk_trouble) = (latest.clone(), disk_trouble());
            tokio::spawn(async move {
                let fresh = timeout(FRESH_WITHIN, latest.wait_for(|(seen, _)| *seen >= version)).await;
                if let Ok(Ok(report)) = fresh {
                    responder.reply(&Inspected { tablets: report.1.clone(), disk_trouble });
                }
            });
        });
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
        && a.fullness.is_some() == b.fullness.is_some()
        && (a.last_key == b.last_key || b.requests_per_second < 100.0)
        && near(a.requests_per_second.into(), b.requests_per_second.into(), 5.0)
        && near(a.bytes as f64, b.bytes as f64, 65536.0)
}
