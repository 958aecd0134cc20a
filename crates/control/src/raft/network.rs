//! Raft's messages, over the nodes' one connection, and the floor's checks on the way in.

use std::sync::Arc;

use std::time::Duration;

use bytes::Bytes;
use lg_mux::{Call, Lane, Net};
use lg_types::NodeId;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{AnyError, BasicNode, RaftNetworkFactory, RaftNetworkV2};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::account::Account;
use super::election::PreVote;
use super::journal::{Journal, SnapshotMeta};
use super::recovery::{LostVoters, Poll, WhyWait};
use super::{LogId, Raft, STALLED_DISK, Types, Vote, Voter};
use crate::feed::Feed;
use crate::packed::Packed;
use crate::protocol::{Reign, calls};

/// A leader that has heard nothing for this long falls silent, as it may be able to send but not to receive.
const DEAF: Duration = Duration::from_millis(200);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Append(AppendEntriesRequest<Types>);

#[derive(Serialize, Deserialize)]
struct PackedAppend(Packed<AppendEntriesRequest<Types>>);

/// An [`AppendResult`] that can be sent.
#[derive(Serialize, Deserialize)]
enum Appended {
    Matched(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

#[derive(Serialize, Deserialize)]
struct Ballot(VoteRequest<Types>);

#[derive(Serialize, Deserialize)]
struct Install(Vote, SnapshotMeta, Bytes);

#[derive(Serialize, Deserialize)]
struct Transfer(TransferLeaderRequest<Types>);

calls! {
    0x210 Append => Appended,
    0x211 Ballot => VoteResponse<Types>,
    0x212 Install => SnapshotResponse<Types>,
    0x213 Transfer => TransferLeaderResponse<Types>,
    0x214 Poll => Account,
    0x215 PreVote => bool,
    0x216 LostVoters => Vec<NodeId>,
    0x217 WhyWait => Option<String>,
    0x279 PackedAppend => Appended,
}

pub fn serve(voter: &Arc<Voter>) {
    handle(voter, |voter, raft, Append(request)| append(voter, raft, request));
    handle(
        voter,
        |voter, raft, PackedAppend(packed)| async move { append(voter, raft, packed.unpack()?).await },
    );
    handle(voter, |voter, raft, Ballot(mut request)| async move {
        voter.is_complete(request.last_log_id).then_some(())?;
        // As if the leader had handed over, which is how openraft lets a ballot override its lease.
        request.leadership_transfer_from = Some(raft.metrics().borrow_watched().vote);
        if voter.journal.read(|saved| Some(request.vote) > saved.vote && request.last_log_id >= saved.last())
        {
            voter.back_candidate();
        }
        raft.vote(request).await.ok()
    });
    handle(voter, |_, raft, Install(vote, meta, snapshot)| async move {
        raft.install_full_snapshot(vote, SnapshotOf::<Types, Bytes> { meta, snapshot }).await.ok()
    });
    handle(voter, |voter, raft, Transfer(request)| async move {
        voter.may_campaign().then_some(())?;
        raft.handle_transfer_leader(request).await.ok()
    });
    voter.serve_twins();
    voter.serve_roll_calls();
    let this = voter.clone();
    voter.net.serve::<PreVote>(move |_, request, responder| responder.reply(&this.would_vote(request)));
    let this = voter.clone();
    voter.net.serve::<Poll>(move |from, poll, responder| responder.reply(&this.answer_poll(from, poll)));
    let this = voter.clone();
    voter.net.serve::<LostVoters>(move |_, request, responder| responder.reply(&this.lost_voters(request)));
    let this = voter.clone();
    voter.net.serve::<WhyWait>(move |_, WhyWait, responder| responder.reply(&this.why_wait()));
}

async fn append(voter: Arc<Voter>, raft: Raft, request: AppendEntriesRequest<Types>) -> Option<Appended> {
    let leader = request.vote.leader_id;
    // Noted on arrival, as the answer may wait for the disk.
    if Some(request.vote) >= voter.journal.read(|saved| saved.vote) {
        voter.hear_leader();
        *voter.last_beat.lock() = Some((leader.node_id, tokio::time::Instant::now()));
    }
    let result = raft.append_entries(request).await.ok()?;
    let appended = match result {
        Ok(matched) => Appended::Matched(matched),
        Err(AppendError::Conflict { log_id, hint }) => {
            Appended::Conflict(log_id, hint.map(|hint| hint.log_ids))
        }
        Err(AppendError::HigherVote(vote)) => return Some(Appended::HigherVote(vote)),
    };
    voter.feed.learn(Reign { term: leader.term, leader: leader.node_id });
    Some(appended)
}

/// A node that has no floor, or whose handler declines, seems unreachable.
fn handle<C: Call, F>(voter: &Arc<Voter>, handler: fn(Arc<Voter>, Raft, C) -> F)
where
    F: Future<Output = Option<C::Reply>> + Send + 'static,
{
    let this = voter.clone();
    voter.net.serve::<C>(move |_, request, responder| {
        // With a hung disk, requests would only pile up.
        if this.journal.stall() > CALL_TIMEOUT {
            return;
        }
        let voter = this.clone();
        tokio::spawn(async move {
            let raft = voter.raft().await?.clone();
            responder.reply(&handler(voter, raft, request).await?);
            Some(())
        });
    });
}

#[derive(Clone)]
pub struct Network {
    pub net: Net,
    pub journal: Journal,
    pub feed: Arc<Feed>,
}

pub struct Peer {
    network: Network,
    node: NodeId,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Peer;

    async fn new_client(&mut self, node: NodeId, _: &BasicNode) -> Peer {
        Peer { network: self.clone(), node }
    }
}

impl Peer {
    async fn call<C: Call>(
        &self,
        lane: Lane,
        request: C,
        limit: Duration,
    ) -> Result<C::Reply, Unreachable<Types>> {
        let unreachable = |cause: &dyn std::fmt::Display| Unreachable::new(&AnyError::error(cause));
        if self.network.journal.stall() > STALLED_DISK {
            return Err(unreachable(&"this node's disk has stalled"));
        }
        let reply = timeout(limit, self.network.net.call(self.node, lane, &request));
        let reply = reply.await.map_err(|late| unreachable(&late))?.map_err(|error| unreachable(&error))?;
        self.network.feed.hear_voter();
        Ok(reply)
    }
}

type Sent<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Sent<AppendResult<Types>> {
        if self.network.feed.silence() > DEAF + self.network.feed.allowance() {
            return Err(Unreachable::new(&AnyError::error("this node hears nobody")).into());
        }
        let appended = if self.network.feed.should_pack(&request) {
            let packed = Packed::new(&request);
            self.call(packed.lane(), PackedAppend(packed), CALL_TIMEOUT).await?
        } else {
            let lane = if request.entries.is_empty() { Lane::Lease } else { Lane::Commit };
            self.call(lane, Append(request), CALL_TIMEOUT).await?
        };
        Ok(match appended {
            Appended::Matched(matched) => Ok(matched),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    async fn vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        Ok(self.call(Lane::Lease, Ballot(request), CALL_TIMEOUT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Bytes>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            reply = self.call(Lane::Commit, Install(vote, snapshot.meta, snapshot.snapshot), SNAPSHOT_TIMEOUT) => Ok(reply?),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Sent<TransferLeaderResponse<Types>> {
        Ok(self.call(Lane::Lease, Transfer(request), CALL_TIMEOUT).await?)
    }
}
