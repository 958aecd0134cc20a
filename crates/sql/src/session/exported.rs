//! `pg_export_snapshot` and `SET TRANSACTION SNAPSHOT`, with which the connections of `pg_dump -j` see one moment.

use std::sync::Arc;

use lg_mux::{Call, Lane};
use lg_txn::Isolation;
use lg_types::{Error, Result, Timestamp, error};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Session;
use crate::activity::{PEER_TIMEOUT, node_of};
use crate::server::Node;

/// As a call, it asks whether that session's transaction is still open. So nobody can make up a time to read at.
#[derive(Serialize, Deserialize)]
struct Exported {
    pid: u32,
    at: Timestamp,
}

impl Call for Exported {
    const METHOD: u16 = 0x70a;
    type Reply = bool;
}

impl Exported {
    fn named(name: &str) -> Option<Exported> {
        let (pid, at) = name.split_once('-')?;
        Some(Exported {
            pid: u32::from_str_radix(pid, 16).ok()?,
            at: Timestamp(u64::from_str_radix(at, 16).ok()?),
        })
    }
}

impl Node {
    pub fn serve_snapshots(self: &Arc<Node>) {
        let node = self.clone();
        self.net.serve(move |_, Exported { pid, at }, responder| {
            responder.reply(
                &(node.sessions.get(pid).and_then(|own| own.exported.lock().upgrade()).as_deref()
                    == Some(&at)),
            )
        });
    }
}

impl Session {
    fn check_has_one_snapshot(&self) -> Result<()> {
        match self.transaction.isolation() {
            Isolation::RepeatableRead => Ok(()),
            _ => Err(Error::unsupported(
                "exporting or importing a snapshot at another level than REPEATABLE READ",
            )),
        }
    }

    pub async fn export_snapshot(&mut self) -> Result<String> {
        self.check_has_one_snapshot()?;
        let at = self.txn.portable_snapshot(None, &[]).await?;
        let at = self.transaction.exported.insert(Arc::new(at)).clone();
        Ok(self.offer_snapshot(&at))
    }

    /// Returns the name by which others can import it, for as long as `at` lives.
    pub fn offer_snapshot(&self, at: &Arc<Timestamp>) -> String {
        *self.activity.exported.lock() = Arc::downgrade(at);
        format!("{:08X}-{:016X}", self.activity.pid, at.0)
    }

    pub async fn import_snapshot(&mut self, name: &str) -> Result<()> {
        if !self.transaction.is_blank() {
            return Err(error!(
                ACTIVE_TRANSACTION,
                "SET TRANSACTION SNAPSHOT must be called before any query"
            ));
        }
        self.node.store.refresh().await?;
        self.begin_work();
        self.check_has_one_snapshot()?;
        let exported = Exported::named(name)
            .ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"{name}\""))?;
        let (holder, missing) =
            (node_of(exported.pid), error!(UNDEFINED_OBJECT, "snapshot \"{name}\" does not exist"));
        if !self.node.control.map().nodes.contains_key(&holder) {
            return Err(missing);
        }
        match timeout(5 * PEER_TIMEOUT, self.node.net.call(holder, Lane::Commit, &exported)).await {
            Ok(Ok(true)) => self.txn.portable_snapshot(Some(exported.at), &[]).await?,
            Ok(Ok(false)) => return Err(missing),
            _ => {
                return Err(error!(
                    SYSTEM_ERROR,
                    "node {holder}, which has exported that snapshot, did not answer"
                ));
            }
        };
        let catalog = self.node.store.updated(&mut self.txn, &Default::default()).await?;
        (self.transaction.pinned, self.transaction.has_catalog_of_snapshot) =
            (Some((catalog.clone(), catalog.version)), true);
        self.follow_rights()
    }
}
