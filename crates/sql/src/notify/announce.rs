//! The sender's side. It has a stream to each node that listens, whose header holds the notifications.
//!
//! That node answers with one message. The sender then commits, and sends one if it has succeeded. Both then finish.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lg_catalog::Oid;
use lg_mux::{Lane, Open, Receiver, Sender};
use lg_types::{Result, SqlState, Timestamp};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Notification, is_gone};
use crate::activity::PEER_TIMEOUT;
use crate::session::Session;
use crate::store::Listeners;

/// For a node that does not answer, though it counts as up.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub struct Announcement {
    pub database: Oid,
    /// When the receiver joined the list.
    pub joined: Timestamp,
    pub notifications: Vec<Notification>,
}

impl Open for Announcement {
    const METHOD: u16 = 0x770;
}

/// Dropping it leaves those nodes in doubt.
#[derive(Default)]
pub struct Announced(Vec<Option<(Sender, Receiver)>>);

impl Announced {
    /// Afterwards each node on the list has them, or has been struck off, which it will notice.
    pub async fn tell_listeners(
        &mut self,
        session: &mut Session,
        notifications: Vec<Notification>,
    ) -> Result<()> {
        let (node, database) = (&session.node, session.database);
        let listed = Listeners(database).hold(&node.gateway, &mut session.txn).await?;
        let mut announcement = Announcement { database, joined: Timestamp(0), notifications };
        for (&peer, &joined) in &listed {
            announcement.joined = joined;
            self.0.push(Some(node.net.open(peer, Lane::Commit, &announcement)));
        }
        let telling = listed.into_iter().zip(&mut self.0).map(|((peer, joined), stream)| async move {
            let Some((_, receiver)) = stream else { return Ok(()) };
            let has_heard = tokio::select! {
                biased;
                answer = timeout(PATIENCE, receiver.recv()) => matches!(answer, Ok(Ok(Some(_)))),
                () = is_gone(node, peer) => false,
            };
            if has_heard {
                return Ok(());
            }
            *stream = None;
            Listeners(database).strike_off(&node.gateway, peer, joined).await
        });
        // Whatever became of a change to the list, this transaction has not committed.
        join_all(telling).await.into_iter().collect::<Result<()>>().map_err(|cause| match cause.state {
            SqlState::OUTCOME_UNKNOWN => lg_types::Error { state: SqlState::SERIALIZATION_FAILURE, ..cause },
            _ => cause,
        })
    }

    /// Waits briefly until listeners have them, so that the client's own come before its answer.
    pub async fn settle(self, commit: &Result<()>) {
        if self.0.is_empty() || commit.as_ref().is_err_and(|error| error.state == SqlState::OUTCOME_UNKNOWN) {
            return;
        }
        let telling = self.0.into_iter().flatten().map(|(mut sender, mut receiver)| async move {
            if commit.is_err() {
                sender.finish();
            } else if sender.send(Bytes::new()).await.is_ok() {
                sender.finish();
                let _ = receiver.recv().await;
            }
        });
        let _ = timeout(PEER_TIMEOUT, join_all(telling)).await;
    }
}
