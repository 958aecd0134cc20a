//! One node keeps the cluster's [`Line`]s of large shuffles, which are of the streams that are open to it.
//!
//! When the keeper changes, each shuffle tells the next how long it has run or waited.

use std::sync::Arc;
use std::time::Duration;

use lg_catalog::Oid;
use lg_mux::{Lane, Open, Receiver, Sender};
use lg_types::NodeId;
use lg_types::cluster::ClusterMap;
use lg_types::release::Version;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::line::{Line, OF_A_ROLE, PATIENCE};
use super::{ASK_AGAIN, Counted, Place, Places, keeper_of};
use crate::site::{decode, encode};

/// A line also moves as time passes.
const LOOK_AGAIN: Duration = Duration::from_millis(250);

/// The keeper answers `false` once it has heard, and `true` when a waiter's turn has come.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TakeTurn {
    role: Oid,
    /// Short ones wait only for each other.
    is_short: bool,
    is_running: bool,
    /// How long it has run, or else waited.
    age: Duration,
}

impl Open for TakeTurn {
    const METHOD: u16 = 0x62a;
}

impl TakeTurn {
    const SINCE: Version = 7;
}

/// The long shuffles' and the short ones', and the last number given.
pub type Lines = ([Line; 2], u64);

fn keeper(map: &ClusterMap) -> Option<NodeId> {
    keeper_of(map, 0)
}

impl Places {
    /// Waits until a large shuffle may start. Dropping the future leaves the line.
    pub async fn take_turn(self: &Arc<Self>, role: Oid, is_short: bool, active: Version) -> Option<Place> {
        if active < TakeTurn::SINCE {
            return self.take(Counted::Shuffles { role, are_short: is_short }, OF_A_ROLE as u32).await;
        }
        let take = TakeTurn { role, is_short, is_running: false, age: Duration::ZERO };
        let (place, given) = self.spawn(|tell| self.clone().hold_turn(take, tell));
        given.await.ok().map(|()| place)
    }

    async fn hold_turn(self: Arc<Self>, take: TakeTurn, tell: oneshot::Sender<()>) {
        let (mut maps, mut tell, mut since) = (self.control.watch(), Some(tell), Instant::now());
        loop {
            let node = keeper(&self.control.map()).unwrap_or(self.net.id());
            let ask_again_and_again = async {
                let mut last_heard = Instant::now();
                loop {
                    let take = TakeTurn { is_running: tell.is_none(), age: since.elapsed(), ..take };
                    let (_stream, mut answers) = self.net.open(node, Lane::Commit, &take);
                    let mut start = || tell.take().map(|tell| (since, _) = (Instant::now(), tell.send(())));
                    if let Ok(Ok(Some(_))) = timeout(PATIENCE, answers.recv()).await {
                        while let Ok(Some(answer)) = answers.recv().await {
                            if decode(&answer) == Ok(true) {
                                start();
                            }
                        }
                        last_heard = Instant::now();
                    } else if last_heard.elapsed() >= PATIENCE {
                        // The line only spares the cluster, and a keeper that was down would have been replaced by now.
                        start();
                    }
                    sleep(ASK_AGAIN).await;
                }
            };
            let is_moved =
                async { maps.wait_for(|map| keeper(map).is_some_and(|now| now != node)).await.is_ok() };
            tokio::select! {
                () = ask_again_and_again => {}
                true = is_moved => {}
            }
        }
    }

    pub(super) async fn keep_turn(
        self: Arc<Self>,
        from: NodeId,
        take: TakeTurn,
        mut answer: Sender,
        mut stream: Receiver,
    ) {
        let (now, mut turn) = (Instant::now(), None);
        let since = now.checked_sub(take.age).unwrap_or(now);
        let id = self.change_line(take, |line, id| match take.is_running {
            true => line.add_running(id, take.role, since),
            false => turn = Some(line.add_waiter(id, take.role, since)),
        });
        let serve = async {
            // The asker's map may be ahead of this node's.
            drop(self.control.watch().wait_for(|map| keeper(map) == Some(self.net.id())).await);
            answer.send(encode(&false)).await?;
            if let Some(mut turn) = turn {
                while timeout(LOOK_AGAIN, &mut turn).await.is_err() {
                    self.change_line(take, |_, _| {});
                }
                answer.send(encode(&true)).await?;
            }
            std::future::pending::<Result<(), lg_mux::NetError>>().await
        };
        // The map shows a paused node as down long before its connection breaks.
        let is_down = async { drop(self.control.watch().wait_for(|map| !map.state(from).is_live()).await) };
        tokio::select! {
            biased;
            () = is_down => {}
            _ = serve => {}
            _ = stream.recv() => {}
        }
        self.change_line(take, |line, _| line.remove(id));
        answer.finish();
    }

    /// `change` gets a new number, which is also returned.
    fn change_line(&self, take: TakeTurn, change: impl FnOnce(&mut Line, u64)) -> u64 {
        let ((lines, id), now) = (&mut *self.lines.lock(), Instant::now());
        let line = &mut lines[usize::from(take.is_short)];
        *id += 1;
        change(line, *id);
        // Otherwise it may not know all that run.
        if keeper(&self.control.map()) == Some(self.net.id()) && self.settled_at() <= now {
            line.advance(now);
        }
        *id
    }
}

#[cfg(test)]
mod tests;
