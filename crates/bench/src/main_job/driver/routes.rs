//! For `--route`: the node that owns each order's row.

use tokio::sync::watch;

use crate::main_job::Shared;
use crate::main_job::traffic::Order;
use crate::owners::Owners;

#[derive(Default)]
pub struct Routes {
    shipments: watch::Sender<Owners>,
    hubs: watch::Sender<Owners>,
}

impl Routes {
    /// If the node that it asks fails, the old routes stay until another answers.
    pub async fn follow(&self, job: &Shared) {
        loop {
            let _ = tokio::try_join!(
                Owners::follow("bench_shipments", &job.options.url, &self.shipments),
                Owners::follow("bench_hubs", &job.options.url, &self.hubs),
            );
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    }

    /// The node's position among the URLs.
    pub fn of(&self, order: Order, nodes: usize) -> usize {
        match order {
            Order::Update { id, .. } | Order::Transfer { first: id, .. } | Order::Track { id } => {
                self.shipments.borrow().of(id)
            }
            // Its key is not known yet, and one node's connections could not carry them all.
            Order::Insert { .. } => fastrand::usize(..nodes),
            Order::CountScan { hub } => self.hubs.borrow().of(hub),
        }
    }
}
