//! `LISTEN` and `NOTIFY` (journal/notifications.md).
//!
//! A transaction keeps both as [`Pending`]. Just before its commit it `announce`s its notifications to the nodes that
//! listen, and then tells them the outcome. On each, an `audience` passes them on, or else ends its listeners' sessions.

mod announce;
mod audience;

use std::sync::Arc;
use std::time::Duration;

use lg_catalog::MAX_NAME_BYTES;
use lg_types::{NodeId, Result, error};
use serde::{Deserialize, Serialize};

pub use self::announce::Announced;
pub use self::audience::{Audiences, Listener, serve};
use crate::server::Node;
use crate::session::Session;
use crate::store::Listeners;

/// As in PostgreSQL.
const MAX_PAYLOAD_BYTES: usize = 7999;
/// Of one transaction's notifications. A listener may be twice as far behind.
const MAX_BYTES: usize = 32 << 20;
/// For one session.
const MAX_CHANNELS: usize = 10_000;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Notification {
    pub channel: String,
    pub payload: String,
    /// The sender's.
    pub pid: u32,
}

impl Notification {
    fn bytes(&self) -> usize {
        size_of::<Notification>() + self.channel.len() + self.payload.len()
    }
}

/// What takes effect if the transaction commits. A mark keeps a copy, which costs the same however much it holds.
#[derive(Clone, Default)]
pub struct Pending(Option<Arc<Queued>>);

#[derive(Clone, Default)]
struct Queued {
    /// Each with its place in line, since a repeated one is sent once.
    notifications: imbl::OrdMap<Arc<Notification>, usize>,
    bytes: usize,
    /// `UNLISTEN *` came before `channels`.
    leaves_all: bool,
    /// Whether it is to listen to each.
    channels: imbl::OrdMap<String, bool>,
}

impl Pending {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    fn queued(&mut self) -> &mut Queued {
        Arc::make_mut(self.0.get_or_insert_default())
    }
}

/// A statement's name for a channel is cut, as in PostgreSQL.
pub fn channel_named(name: &str) -> &str {
    &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
}

/// Returns once `peer` counts as down. That may be a brief mistake, so never at once.
async fn is_gone(node: &Node, peer: NodeId) {
    tokio::time::sleep(Duration::from_secs(2)).await;
    let _ = node.control.watch().wait_for(|map| !map.state(peer).is_live()).await;
}

impl Session {
    pub fn notify(&mut self, channel: &str, payload: &str) -> Result<()> {
        self.node.check_finalized(Listeners::SINCE, "NOTIFY")?;
        if channel.is_empty() || channel.len() > MAX_NAME_BYTES {
            return Err(error!(
                INVALID_PARAMETER_VALUE,
                "a channel's name must have 1 to {MAX_NAME_BYTES} bytes"
            ));
        } else if payload.len() > MAX_PAYLOAD_BYTES {
            return Err(error!(
                INVALID_PARAMETER_VALUE,
                "payload string too long: the limit is {MAX_PAYLOAD_BYTES} bytes"
            ));
        }
        let new = Notification { channel: channel.into(), payload: payload.into(), pid: self.activity.pid };
        let Queued { notifications, bytes, .. } = self.transaction.pending.queued();
        if !notifications.contains_key(&new) {
            *bytes += new.bytes();
            notifications.insert(Arc::new(new), notifications.len());
        }
        if *bytes > MAX_BYTES {
            return Err(error!(
                LIMIT_EXCEEDED,
                "a transaction may send at most {} MiB of notifications",
                MAX_BYTES >> 20
            ));
        }
        Ok(())
    }

    pub fn listen(&mut self, channel: &str) -> Result<()> {
        self.node.check_finalized(Listeners::SINCE, "LISTEN")?;
        let channels = &mut self.transaction.pending.queued().channels;
        channels.insert(channel_named(channel).into(), true);
        if channels.len() + self.listener.as_ref().map_or(0, |own| own.count_channels()) > MAX_CHANNELS {
            return Err(error!(LIMIT_EXCEEDED, "a session may listen to at most {MAX_CHANNELS} channels"));
        }
        Ok(())
    }

    /// `None` is all.
    pub fn unlisten(&mut self, channel: Option<&str>) {
        // Pools send this to every connection that they take back.
        if self.listener.is_none() && self.transaction.pending.is_empty() {
            return;
        }
        let queued = self.transaction.pending.queued();
        match channel {
            Some(channel) => drop(queued.channels.insert(channel_named(channel).into(), false)),
            None => (queued.leaves_all, queued.channels) = (true, Default::default()),
        }
    }

    /// The first step of a commit. It waits for those that have announced, which by then wait for nobody.
    pub async fn join_listeners(&mut self) -> Result<()> {
        let Some(queued) = &self.transaction.pending.0 else { return Ok(()) };
        self.node.store.initialize().await?;
        if self.listener.is_none() && queued.channels.values().any(|&listens| listens) {
            self.listener = Some(Box::new(Listener::join(&self.node, self.database, &self.activity).await?));
        }
        Ok(())
    }

    /// The last step before a commit.
    pub async fn announce(&mut self, announced: &mut Announced) -> Result<()> {
        let Some(queued) = self.transaction.pending.0.as_ref().filter(|own| !own.notifications.is_empty())
        else {
            return Ok(());
        };
        let mut notifications = Vec::from_iter(&queued.notifications);
        notifications.sort_unstable_by_key(|(_, place)| **place);
        let notifications =
            Vec::from_iter(notifications.into_iter().map(|(own, _)| Notification::clone(own)));
        self.txn.take_owed(self.patience()).await?;
        announced.tell_listeners(self, notifications).await
    }

    /// The first step after it.
    pub async fn settle_notifications(&mut self, announced: Announced, commit: &Result<()>) {
        if let (Some(queued), Some(listener), Ok(())) =
            (&self.transaction.pending.0, &mut self.listener, commit)
        {
            listener.change(queued.leaves_all, &queued.channels);
        }
        self.listener.take_if(|own| own.count_channels() == 0);
        announced.settle(commit).await;
    }
}
