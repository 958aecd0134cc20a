//! Keeps an overloaded cluster finishing what it has begun.
//!
//! Past the peak, more requests only lengthen queues, and most of those are ones that a renewal cannot pass: in
//! sockets and switches. So new work takes a place, or waits in line for one, and the number of places follows the
//! delay that probes measure. A session that holds a lease needs none, since it is what others wait for.
//!
//! A gateway has one line for all its work, which answers for its own threads and link, and for a cluster that
//! is full everywhere. Behind it is one for each owner, so that a slow owner holds up only its own requests.

mod line;
mod places;
mod refusals;
#[cfg(test)]
mod tests;
mod window;

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use futures::future::BoxFuture;
use lg_tablet::protocol::{Blockers, Wait};
use lg_types::{Key, NodeId, Result, Span, TableId, seldom};
use tokio::time::timeout_at;

use crate::deadline::{Deadline, Overdue};
use crate::{Gateway, Session, Table};
use line::{Common, Line, Probe, Size};

/// Until delay is measured, all gateways together may have about this many requests at one owner.
const AT_AN_OWNER: usize = 1024;
/// Owners beyond this many share lines.
const OWNERS: usize = 1024;

pub(crate) struct Admission {
    all: OnceLock<Arc<Line>>,
    owners: Box<[OnceLock<Arc<Line>>]>,
    common: Arc<Common>,
    turn: OnceLock<Box<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>>,
}

/// Hold it while the request is under way.
pub(crate) struct Place {
    of_all: line::Place,
    at_owner: Option<line::Place>,
}

impl Drop for Place {
    fn drop(&mut self) {
        self.at_owner.iter().for_each(|at_owner| self.of_all.blame(at_owner));
    }
}

/// What admission needs to know of a request. None of it is asked for on the usual path.
trait Request {
    fn nodes(&self) -> usize;
    fn owner(&self) -> NodeId;
    fn probe(&self) -> Probe;
}

impl Default for Admission {
    fn default() -> Admission {
        let (all, common, turn) = Default::default();
        Admission { all, owners: (0..OWNERS).map(|_| OnceLock::new()).collect(), common, turn }
    }
}

impl Admission {
    async fn admit(&self, request: impl Request) -> Result<Place> {
        let share = || (AT_AN_OWNER / request.nodes().max(8)).max(4) as u16;
        let line = |usual, is_for_all| Line::new(Size { usual, is_for_all }, self.common.clone());
        let (all, mut since) = (self.all.get_or_init(|| line(4 * share(), true)), None);
        let mut place = Place { of_all: all.enter(&mut since, || request.probe()).await?, at_owner: None };
        // Otherwise no owner is slow, and none need be looked up.
        if all.has_stragglers() {
            let own =
                self.owners[usize::from(request.owner().0) % OWNERS].get_or_init(|| line(share(), false));
            place.at_owner = Some(own.enter(&mut since, || request.probe()).await?);
            self.common.admitted.fetch_add(1, Relaxed);
        }
        tracing::trace!(target: "probe::stage", stage = "admission", micros = since.map(|since| since.elapsed().as_micros()));
        Ok(place)
    }
}

impl Session {
    /// A request for several owners counts for its `first` key's.
    pub(crate) async fn admit(&self, table: Table, first: Option<&Key>) -> Result<Option<Place>> {
        self.admit_as_new(table, first.filter(|_| !self.holds_leases())).await
    }

    pub(crate) async fn admit_as_new(&self, table: Table, first: Option<&Key>) -> Result<Option<Place>> {
        let is_new = table.version.is_some() && self.leases.count() == 0;
        let Some(key) = first.filter(|_| is_new) else { return Ok(None) };
        self.gateway.admission.admit(ForKey { gateway: &self.gateway, table: table.id, key }).await.map(Some)
    }

    /// For a request that may `wait` only so long, since a line stands still while its owner is away.
    /// It is left with the rest of that time.
    pub(crate) async fn admit_within(
        &self,
        table: Table,
        first: Option<&Key>,
        wait: &mut Wait,
    ) -> Result<Option<Place>> {
        let mut place = pin!(async {
            self.gateway.hear_from(table.id, first).await?;
            self.admit(table, first).await
        });
        if let Poll::Ready(place) = futures::poll!(&mut place) {
            return place;
        }
        let deadline = Deadline::start(*wait);
        let place = match deadline.overdue_at() {
            Some(limit) => seldom(|| timeout_at(limit, place)).await.map_err(|_| Overdue)?,
            None => place.await,
        };
        *wait = deadline.left();
        place
    }
}

impl Gateway {
    /// Has probes wait as a session does for its thread, so that a crowd there counts as delay too.
    pub fn probe_through(&self, turn: impl Fn() -> BoxFuture<'static, ()> + Send + Sync + 'static) {
        let _ = self.admission.turn.set(Box::new(turn));
    }
}

struct ForKey<'a> {
    gateway: &'a Arc<Gateway>,
    table: TableId,
    key: &'a Key,
}

impl Request for ForKey<'_> {
    fn nodes(&self) -> usize {
        self.gateway.control.map().nodes.len()
    }

    fn owner(&self) -> NodeId {
        let tablet = self.gateway.atlas.tablet_at(self.table, self.key);
        tablet.map_or(self.gateway.host.node, |tablet| tablet.owner.node)
    }

    /// Asks the key's tablet who holds up nobody.
    fn probe(&self) -> Probe {
        let (gateway, table, key) = (Arc::downgrade(self.gateway), self.table, self.key.clone());
        let send = move || -> BoxFuture<'static, ()> {
            let (gateway, range) = (gateway.upgrade(), Span::Key(key.clone()).to_range());
            Box::pin(async move {
                let Some(gateway) = gateway else { return };
                let _ =
                    gateway.ask_each(Table::system(table), &range, |_| Blockers { txns: Vec::new() }).await;
                if let Some(turn) = gateway.admission.turn.get() {
                    // A statement waits to be read, and again with its answer.
                    turn().await;
                    turn().await;
                }
            })
        };
        Probe { owner: self.owner(), send: Box::new(send) }
    }
}
