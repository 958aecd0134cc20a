//! The services of one node, wired together: everything below SQL.
//!
//! The program gives them a real network and disk. A simulator gives them its own.

use std::sync::Arc;

use lg_control::{Condition, Exit, MayStore, Plane};
use lg_log::Logs;
use lg_mux::Net;
use lg_rows::Storage;
use lg_shard::{Disk, Store};
use lg_tablet::Tablets;
use lg_txn::Gateway;
use lg_types::cluster::{Control, NodePlan};
use lg_types::{Host, Result, error};

pub struct Config {
    pub control: lg_control::Config,
    pub store: lg_shard::Config,
    pub rows: lg_rows::Config,
    pub tablet: lg_tablet::Config,
}

pub struct Node {
    pub host: Arc<Host>,
    pub net: Net,
    pub plane: Arc<Plane>,
    pub store: Store,
    pub storage: Arc<Storage>,
    pub tablets: Tablets,
    pub gateway: Arc<Gateway>,
}

impl Node {
    /// Reads the disk and starts the services. The cluster learns of the node at [`Node::join`].
    pub async fn start(host: Arc<Host>, net: Net, disk: Arc<dyn Disk>, config: Config) -> Result<Node> {
        let unreadable = |cause| error!(IO_ERROR, "{cause}");
        let plane = Plane::start(host.clone(), net.clone(), disk.clone(), config.control)
            .await
            .map_err(unreadable)?;
        let control: Arc<dyn Control> = plane.clone();
        let store = Store::open(host.clone(), disk.clone(), control.watch(), config.store)
            .await
            .map_err(unreadable)?;
        let logs = Logs::start(host.clone(), net.clone(), control.watch());
        let storage =
            Storage::start(host.clone(), net.clone(), disk.clone(), control.clone(), config.rows).await?;
        plane.describe_disk(store.boots(), storage.stored_tables(), store.tablets());
        let (logs_disk, rows) = (store.clone(), Arc::downgrade(&storage));
        let (own, maps) = (host.clone(), control.watch());
        let holds_up_own_removal = move || {
            let is_leaving =
                maps.borrow().nodes.get(&own.node).is_some_and(|node| node.plan == NodePlan::Leave);
            (is_leaving && own.meters.guest_queries.get() > 0).then_some(own.node)
        };
        plane.report_condition(move || Condition {
            disk_trouble: disk
                .has_stopped()
                .then(|| Condition::STOPPED_DISK.into())
                .or_else(|| logs_disk.trouble()),
            is_disk_full: logs_disk.is_disk_full(),
            is_disk_late: logs_disk.is_disk_late(),
            has_stalled_reads: rows.upgrade().is_some_and(|rows| rows.has_stalled_reads()),
            writing_to: rows
                .upgrade()
                .iter()
                .flat_map(|rows| rows.writing_to())
                .chain(holds_up_own_removal())
                .collect(),
        });
        let (own, rows) = (host.clone(), Arc::downgrade(&storage));
        net.serve(move |_, MayStore { boot, ranges }, responder| {
            let rows = rows.upgrade().filter(|_| boot == own.boot);
            own.spawn_blocking(move || {
                responder.reply(
                    &rows.map(|rows| {
                        ranges.iter().map(|(table, range)| rows.may_store(*table, range)).collect()
                    }),
                )
            });
        });
        let tablets =
            Tablets::start(host.clone(), net.clone(), control.clone(), logs, storage.clone(), config.tablet);
        let gateway = Gateway::start(host.clone(), net.clone(), control);
        Ok(Node { host, net, plane, store, storage, tablets, gateway })
    }

    /// Returns once the map shows this run of the node, or with the reason that it never will.
    pub async fn join(&self) -> Result<(), Exit> {
        let serve =
            async { self.store.serve(&self.net).await.map_err(|cause| Exit::Failed(cause.to_string())) };
        self.plane.join(serve).await
    }

    /// Returns, with the reason, when the node cannot go on.
    pub async fn failed(&self) -> Exit {
        tokio::select! {
            biased;
            reason = self.plane.failed() => reason,
            reason = self.store.stopped() => Exit::Failed(reason),
        }
    }
}
