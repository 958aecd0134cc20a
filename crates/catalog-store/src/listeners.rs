//! Which nodes have sessions that listen in a database (journal/notifications.md).

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::{ADMIN, Oid};
use lg_txn::{Gateway, Locking};
use lg_types::release::Version;
use lg_types::{Mode, NodeId, Result, Span, Timestamp};

use crate::archiving::{read, update_in};
use crate::rows::{self, Section, TABLE};

/// One database's list.
#[derive(Clone, Copy)]
pub struct Listeners(pub Oid);

/// Each node comes with the time at which it joined. It has been told of every notification since.
pub type Nodes = BTreeMap<NodeId, Timestamp>;

impl Listeners {
    pub const SINCE: Version = 6;

    /// It sorts after the commits, so no sweep takes it.
    fn name(self) -> String {
        format!("listeners {:08x}", self.0)
    }

    /// It has a key of its own, so that a node can be struck off by one who holds it.
    async fn lease_gate(self, txn: &mut lg_txn::Session, mode: Mode) -> Result<()> {
        let gate = Span::Key(rows::key_of(Section::Gates, &self.name()));
        txn.lock(TABLE, vec![gate], Locking::without_rows(mode)).await.map(drop)
    }

    pub async fn read(self, gateway: &Arc<Gateway>) -> Result<Nodes> {
        Ok(read(gateway, &self.name()).await?.unwrap_or_default())
    }

    /// No node joins from here on until `txn` has ended.
    pub async fn hold(self, gateway: &Arc<Gateway>, txn: &mut lg_txn::Session) -> Result<Nodes> {
        self.lease_gate(txn, Mode::Shared).await?;
        self.read(gateway).await
    }

    pub async fn join(self, gateway: &Arc<Gateway>, node: NodeId, time: Timestamp) -> Result<()> {
        let mut txn = gateway.session(ADMIN);
        self.lease_gate(&mut txn, Mode::Exclusive).await?;
        self.change(txn, |nodes| _ = nodes.insert(node, time)).await
    }

    /// Unless it has joined again since.
    pub async fn strike_off(self, gateway: &Arc<Gateway>, node: NodeId, time: Timestamp) -> Result<()> {
        self.change(gateway.session(ADMIN), |nodes| {
            nodes.retain(|own, joined| (*own, *joined) != (node, time))
        })
        .await
    }

    async fn change(self, txn: lg_txn::Session, change: impl FnOnce(&mut Nodes)) -> Result<()> {
        let changed = |nodes: Option<Nodes>| {
            let mut nodes = nodes.unwrap_or_default();
            change(&mut nodes);
            Ok(Some(nodes).filter(|own| !own.is_empty()))
        };
        update_in(txn, &self.name(), changed).await
    }
}
