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
pub struct Announced(Vec<(Sender, Receiver)>);

impl Announced {
    /// Afterwards each node on the list has them, or has been struck off, which it will notice.
    pub async fn to_listeners(session: &mut Session, notifications: Vec<Notification>) -> Result<Announced> {
        if notifications.is_empty() {
            return Ok(Announced::default());
        }
        let (node, database) = (&session.node, session.database);
        let listed = Listeners(database).hold(&node.gateway, &mut session.txn).await?;
        let mut announcement = Announcement { database, joined: Timestamp(0), notifications };
        let telling = listed.into_iter().map(|(peer, joined)| {
            announcement.joined = joined;
            let (sender, mut receiver) = node.net.open(peer, Lane::Commit, &announcement);
            async move {
                let has_heard = tokio::select! {
                    biased;
                    answer = timeout(PATIENCE, receiver.recv()) => matches!(answer, Ok(Ok(Some(_)))),
                    () = is_gone(node, peer) => false,
                };
                match has_heard {
                    true => Ok(Some((sender, receiver))),
                    false => Listeners(database).strike_off(&node.gateway, peer, joined).await.map(|()| None),
                }
            }
        });
        let (mut announced, mut outcome) = (Announced::default(), Ok(()));
        for told in join_all(telling).await {
            outcome = told.map(|stream| announced.0.extend(stream)).and(outcome);
        }
        let Err(cause) = outcome else { return Ok(announced) };
        announced.0.into_iter().for_each(|(sender, _)| sender.finish());
        // Whatever became of that change to the list, this transaction has not committed.
        Err(match cause.state {
            SqlState::OUTCOME_UNKNOWN => lg_types::Error { state: SqlState::SERIALIZATION_FAILURE, ..cause },
            _ => cause,
        })
    }

    /// Waits briefly until listeners have them, so that the client's own come before its answer.
    pub async fn settle(self, commit: &Result<()>) {
        if self.0.is_empty() || commit.as_ref().is_err_and(|error| error.state == SqlState::OUTCOME_UNKNOWN) {
            return;
        }
        let telling = self.0.into_iter().map(|(mut sender, mut receiver)| async move {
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
