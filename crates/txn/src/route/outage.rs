//! Ends a wait at a tablet that is out of service.
//!
//! Silence alone says nothing, since a wait for a lease may rightly take any time. So a request that has waited
//! long asks the owner now and then whether the tablet works at all.

use std::time::Duration;

use lg_types::cluster::{Service, TabletInfo};
use lg_types::{Error, error};
use tokio::time::{Instant, sleep_until};

use crate::Gateway;

const FIRST_CHECK: Duration = Duration::from_secs(10);
const CHECK_EVERY: Duration = Duration::from_secs(5);
/// How long every check must have found it out of service. With [`FIRST_CHECK`], this makes [`super::PATIENCE`].
const STOPPED_FOR: Duration = Duration::from_secs(10);
/// Slow links and disks are no fault, but a takeover that cannot end may look the same.
const DELAYED_FOR: Duration = Duration::from_secs(120);

/// One request's checks. They go on across owners, each of which may fail to open the tablet in turn.
#[derive(Default)]
pub(crate) struct Checks {
    next: Option<Instant>,
    out_since: Option<Instant>,
}

impl Gateway {
    /// Returns once the tablet has been out of service for too long, for a request that was first `sent` then.
    pub(super) async fn outage(&self, tablet: &TabletInfo, sent: Instant, checks: &mut Checks) -> Error {
        loop {
            sleep_until(*checks.next.get_or_insert(sent + FIRST_CHECK)).await;
            let (asked, report) = (Instant::now(), self.control.report_of(tablet).await);
            checks.next = Some(asked + CHECK_EVERY);
            let service = report.as_ref().map_or(Service::Stopped, |report| report.service);
            checks.out_since = checks.out_since.or(Some(asked)).filter(|_| service != Service::Running);
            let limit = if service == Service::Delayed { DELAYED_FOR } else { STOPPED_FOR };
            if checks.out_since.is_some_and(|since| since.elapsed() >= limit) {
                let why = report.map_or(Some("its owner does not answer".into()), |report| report.trouble);
                let why = why.unwrap_or_else(|| "it cannot finish moving or splitting".into());
                return match service {
                    Service::Full => error!(DISK_FULL, "the tablet of these rows has no room: {why}"),
                    _ => error!(SYSTEM_ERROR, "the tablet of these rows is out of service: {why}"),
                };
            }
        }
    }
}
