//! What a node's sessions share, and the one timer that serves them all.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use lg_mux::Net;
use lg_tablet::protocol::Retire;
use lg_types::cluster::{Command, Control, ControlUnavailable};
use lg_types::{Host, KeyRange, Result, SqlState, TableId, Timestamp, error};
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::Table;
use crate::admission::Admission;
use crate::atlas::Atlas;
use crate::deadlock::Searches;
use crate::heard::Heard;
use crate::hedge::Usual;
use crate::holder::Holders;
use crate::once::Unsettled;
use crate::owners::Owners;
use crate::session::others_writes::AllWritten;
use crate::snapshot::Snapshots;

/// Most transactions end well inside one tick, and so never cost a renewal.
pub(crate) const TICK: Duration = Duration::from_millis(250);
const CREATE_TRIES: usize = 3;

pub struct Gateway {
    pub host: Arc<Host>,
    pub(crate) runtime: Handle,
    pub(crate) written: AllWritten,
    pub(crate) net: Net,
    pub(crate) control: Arc<dyn Control>,
    pub(crate) atlas: Arc<Atlas>,
    pub(crate) renewals: Usual,
    /// See [`Gateway::bear_no_queue`].
    pub(crate) bears_no_queue: AtomicBool,
    pub(crate) admission: Admission,
    pub(crate) holders: Holders,
    pub(crate) snapshots: Snapshots,
    pub(crate) owners: Owners,
    pub(crate) unsettled: Unsettled,
    pub(crate) heard: Heard,
    pub(crate) searches: Searches,
    /// Wakes the timer, which stops while there is nothing to renew.
    pub(crate) busy: Notify,
}

impl Gateway {
    pub fn start(host: Arc<Host>, net: Net, control: Arc<dyn Control>) -> Arc<Gateway> {
        let gateway = Arc::new(Gateway {
            host,
            runtime: Handle::current(),
            written: AllWritten::new(Default::default),
            net,
            atlas: Atlas::start(&*control),
            control,
            renewals: Usual::default(),
            bears_no_queue: AtomicBool::new(false),
            admission: Admission::default(),
            holders: Holders::default(),
            snapshots: Snapshots::default(),
            owners: Owners::default(),
            unsettled: Unsettled::default(),
            heard: Heard::default(),
            searches: Default::default(),
            busy: Notify::new(),
        });
        gateway.serve_waits();
        gateway.serve_decisions();
        gateway.serve_writes();
        gateway.serve_settled();
        gateway.serve_readers();
        tokio::spawn(gateway.clone().tick());
        gateway
    }

    async fn tick(self: Arc<Self>) {
        let own_entry = || self.control.map().nodes.get(&self.host.node).cloned();
        let mut known = own_entry();
        loop {
            if self.holders.is_empty() && self.snapshots.is_empty() {
                self.busy.notified().await;
                known = own_entry();
            }
            tokio::time::sleep(TICK).await;
            // A node that was taken for dead and is back already has an equal entry, but not the same.
            let earlier = std::mem::replace(&mut known, own_entry());
            if earlier.as_ref().map(Arc::as_ptr) != known.as_ref().map(Arc::as_ptr) {
                self.doubt_all_leases();
            }
            self.keep_holders_alive();
            self.pin_snapshots();
            self.holders.wake_overdue();
        }
    }

    /// Makes empty storage. It takes rows once a transaction has given it a layout.
    pub async fn create_table(&self) -> Result<TableId> {
        // A new leader ignores a request from an older map. Its answer brings this node's up to date.
        for _ in 0..CREATE_TRIES {
            let (table, seen) = (TableId(self.host.random()), self.control.map().version);
            self.propose(Command::CreateTable { table, seen }).await?;
            if self.control.map().tables.contains_key(&table) {
                return Ok(table);
            }
        }
        Err(error!(INSUFFICIENT_RESOURCES, "a table needs six nodes that are up"))
    }

    /// Destroys storage that no committed catalog row names.
    pub async fn drop_table(&self, table: TableId) -> Result<()> {
        self.drop_table_once_read(table, Timestamp::MAX).await
    }

    /// The same, but storage that keeps its changes stays until they expire.
    pub async fn retire_table(&self, table: TableId) -> Result<()> {
        self.drop_table_once_read(table, Timestamp::MIN).await
    }

    /// The same, unless it was first retired by the time up to which its changes have been `read`.
    pub async fn drop_table_once_read(&self, table: TableId, read: Timestamp) -> Result<()> {
        // A transaction that prepared here must be decided while its votes can still be asked for.
        match self.ask_each(Table::system(table), &KeyRange::default(), |_| Retire).await {
            Err(dropped) if dropped.state == SqlState::STALE_PLAN => Ok(()),
            Ok(ends) if ends.iter().any(|ended| *ended > Some(read)) => Ok(()),
            Ok(_) => self.propose(Command::DropTable { table }).await,
            Err(error) => Err(error),
        }
    }

    async fn propose(&self, command: Command) -> Result<()> {
        self.control.propose(command).await.map_err(|ControlUnavailable| {
            error!(SYSTEM_ERROR, "tables cannot be created or dropped until most voters are reachable")
        })
    }
}
