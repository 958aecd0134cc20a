//! `leasegrid_clock`, by which a restore lifts the clock that tokens come from.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lg_mux::Lane;
use lg_types::cluster::Command;
use lg_types::{NodeId, Result, Timestamp, error};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::activity::PEER_TIMEOUT;
use crate::server::Node;
use crate::session::Session;

/// `accept-loss` allows for a leap of this much, and as much again, that no surviving node has heard of.
const COVERED_LEAP: Duration = Duration::from_secs(120);
/// So many others must know the time that a shorter leap starts from, or several could add up unheard.
const ENOUGH_OTHERS: usize = 6;
const PATIENCE: Duration = Duration::from_secs(20);
/// A leap must outlast a power cut. But a node whose disk is full or hangs does not hold it up.
const SAVE_PATIENCE: Duration = Duration::from_millis(1500);
const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct Leap(Timestamp);

impl lg_mux::Call for Leap {
    const METHOD: u16 = 0x703;
    type Reply = ();
}

pub(super) fn serve(node: &Arc<Node>) {
    let (host, control) = (node.host.clone(), Arc::downgrade(&node.control));
    node.net.serve(move |_, Leap(floor), responder| {
        let Some(control) = host.clock.hear(floor).ok().and_then(|()| control.upgrade()) else { return };
        tokio::spawn(async move {
            let saved = async {
                while !control.has_saved_time(floor) {
                    sleep(RETRY_AFTER).await;
                }
            };
            let _ = timeout(SAVE_PATIENCE, saved).await;
            responder.reply(&());
        });
    });
}

/// Without a floor, the reading is above every commit that was acknowledged, so a restore can go up to it.
pub(super) async fn read_clock(session: &Session, floor: i64) -> Result<i64> {
    if floor == 0 && session.catalog().is_superuser(&session.role) {
        let meet_owners = async || session.node.gateway.session("").transaction_snapshot().await.map(drop);
        meet_owners().await?;
        let reading = raise_clock(session, floor).await?;
        // Or they could go on committing below it.
        return meet_owners().await.map(|()| reading);
    }
    raise_clock(session, floor).await
}

/// Reads the clock, after lifting it to `floor`. `accept-loss` goes on from the clocks that survive, so
/// every live node is first told of a long leap.
pub(super) async fn raise_clock(session: &Session, floor: i64) -> Result<i64> {
    let (clock, floor) = (&session.node.host.clock, Timestamp(floor.max(0) as u64));
    if !session.catalog().is_superuser(&session.role) {
        return Err(error!(INSUFFICIENT_PRIVILEGE, "only a superuser may call leasegrid_clock()"));
    } else if floor.is_near_the_end() {
        return Err(error!(INVALID_PARAMETER_VALUE, "{floor} would leave too few tokens"));
    } else if floor > clock.now() && !session.is_restoring()? && super::backup::has_backup(session).await? {
        return Err(error!(
            NOT_IN_PREREQUISITE_STATE,
            "a restore of an earlier backup would not know of this leap"
        )
        .with_detail(
            "To leap all the same, set leasegrid.restoring, and give such a restore --highest-token.",
        ));
    }
    if floor > clock.pace().unwrap_or_default().plus(COVERED_LEAP) {
        note_leap(&session.node, floor).await?;
        spread(&session.node, floor, usize::MAX).await?;
    } else if floor > clock.now() {
        spread(&session.node, clock.now(), ENOUGH_OTHERS).await?;
    }
    // Without a leader, the others follow within seconds.
    let _ = session.node.control.leap(floor).await;
    clock.observe(floor);
    Ok(clock.now().0 as i64)
}

async fn note_leap(node: &Node, to: Timestamp) -> Result<()> {
    let noting = async {
        while node.control.propose(Command::Skip(node.host.clock.now()..to)).await.is_err() {
            sleep(RETRY_AFTER).await;
        }
    };
    timeout(PATIENCE, noting).await.map_err(|_| error!(SYSTEM_ERROR, "the clock's leap could not be saved"))
}

/// Returns once `enough` of the other live nodes have passed `time`, or all of them.
async fn spread(node: &Node, time: Timestamp, enough: usize) -> Result<()> {
    let map = node.control.map();
    let others = map.nodes.values().filter(|peer| peer.id != node.host.node && peer.state.is_live());
    let telling = FuturesUnordered::from_iter(others.map(|peer| tell(node, peer.id, time)));
    let unheard = |_| error!(SYSTEM_ERROR, "some nodes have not heard of the clock's leap");
    timeout(PATIENCE, telling.take(enough).collect()).await.map_err(unheard)
}

/// One that is down passes the others' clocks as it joins.
async fn tell(node: &Node, peer: NodeId, floor: Timestamp) {
    while node.control.map().state(peer).is_live()
        && !matches!(timeout(PEER_TIMEOUT, node.net.call(peer, Lane::Lease, &Leap(floor))).await, Ok(Ok(())))
    {
        sleep(RETRY_AFTER).await;
    }
}
