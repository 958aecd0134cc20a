//! What waits to be written to one peer, and the order in which it leaves.
//!
//! Each lane has a queue of messages and any number of streams, which take turns.
//! Small messages leave at once, highest lane first. The rest is *paced*: it waits for the budgets.
//! So that they do not hold up the small ones meanwhile, large calls and replies wait *aside*.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use lg_types::HashMap;

use crate::budget::Class;
use crate::command::{Encoded, encode};
use crate::frame::{self, Header, Kind, MAX_PAYLOAD};
use crate::pacing::ByClass;
use crate::stream::GateKeeper;
use crate::switches::switches;
use crate::{Lane, LaneStats, NetError};

/// By lane, the largest message that is not paced. A lane may queue four times as much unpaced.
const UNPACED_BYTES: [usize; 4] = [usize::MAX / 4, 16 << 10, 4 << 10, 4 << 10];
/// A stream's turn lasts one message, since half of one is no use to its consumer; or this much of one.
const STREAM_TURN_BYTES: usize = 256 << 10;
/// The lowest lane has first claim on one in this many of the frames that are not writers'.
const BACKGROUND_TURN: usize = 4;

#[derive(Default)]
pub(crate) struct Outbox {
    lanes: [LaneQueue; 4],
    streams: HashMap<u64, Outgoing>,
    others_frames: usize,
}

#[derive(Default)]
struct LaneQueue {
    messages: VecDeque<Message>,
    /// How many messages have left whole.
    departed: u64,
    /// Large calls and replies, and what must follow those calls.
    aside: VecDeque<Message>,
    /// The methods of the calls in `aside`, in order.
    methods_aside: VecDeque<u16>,
    aside_goes_next: bool,
    /// Streams with data, in order of turn.
    turns: VecDeque<u64>,
    streams_go_next: bool,
    paced_bytes: usize,
    unpaced_bytes: usize,
    bytes_sent: u64,
    wait_micros: u64,
}

struct Message {
    kind: Kind,
    body: Body,
    /// How much of it has left.
    sent: usize,
    paced: bool,
    aside: bool,
    /// It must follow this many of the lane's messages that are not aside.
    after: u64,
    queued_at: u64,
}

/// Turning a call's body into `Bytes` would cost an allocation.
enum Body {
    Encoded(Encoded),
    Data(Bytes),
}

impl std::ops::Deref for Body {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Body::Encoded(bytes) => bytes,
            Body::Data(bytes) => bytes,
        }
    }
}

impl Message {
    fn unsent(&self) -> usize {
        self.body.len() - self.sent
    }
}

struct Outgoing {
    lane: Lane,
    gate: GateKeeper,
    messages: VecDeque<Message>,
    /// Its data must follow this many of the lane's messages, the last being its own.
    after: u64,
    bytes: usize,
    finished: bool,
}

impl Outbox {
    pub fn push(&mut self, lane: Lane, kind: Kind, body: Encoded, now: u64) {
        self.push_body(lane, kind, Body::Encoded(body), now);
    }

    fn push_body(&mut self, lane: Lane, kind: Kind, body: Body, now: u64) {
        let lane = effective(lane);
        let (queue, most) = (&mut self.lanes[lane as usize], UNPACED_BYTES[lane as usize]);
        let paced = !body.is_empty() && (body.len() > most || queue.unpaced_bytes > 4 * most);
        *if paced { &mut queue.paced_bytes } else { &mut queue.unpaced_bytes } += body.len();
        let is_large = body.len() > most;
        let aside = switches().lanes
            && match kind {
                Kind::Call { method, .. } => is_large || queue.methods_aside.contains(&method),
                // It may cancel any of them.
                Kind::Notify { .. } => is_large || !queue.methods_aside.is_empty(),
                Kind::Reply { .. } => is_large,
                _ => false,
            };
        let method = kind.method().filter(|_| aside);
        queue.methods_aside.extend(method);
        let after = method.map_or(0, |_| queue.pushed());
        queue.line(aside).push_back(Message { kind, body, sent: 0, paced, aside, after, queued_at: now });
    }

    /// Adds a stream, whose opening message is already queued or came from the peer.
    pub fn add_stream(&mut self, key: u64, lane: Lane, gate: GateKeeper) {
        let lane = effective(lane);
        let after = self.lanes[lane as usize].pushed();
        self.streams.insert(
            key,
            Outgoing { lane, gate, messages: VecDeque::new(), after, bytes: 0, finished: false },
        );
    }

    pub fn push_data(&mut self, key: u64, body: Bytes, now: u64) {
        let Some(stream) = self.streams.get_mut(&key) else { return };
        let (kind, lane, body) = (Kind::Data { key }, stream.lane, Body::Data(body));
        let queue = &mut self.lanes[lane as usize];
        stream.bytes += body.len();
        // A short stream need not wait a round trip for a grant. A detour's bytes were paced from end to end.
        if stream.bytes <= UNPACED_BYTES[Lane::Exchange as usize] || lane == Lane::Lease || !switches().lanes
        {
            stream.after = queue.pushed() + 1;
            stream.gate.0.sent(body.len());
            return self.push_body(lane, kind, body, now);
        }
        if stream.messages.is_empty() {
            queue.turns.push_back(key);
        }
        // An empty message is charged one byte, so that it asks for a turn like any other.
        queue.paced_bytes += body.len().max(1);
        stream.messages.push_back(Message {
            kind,
            body,
            sent: 0,
            paced: true,
            aside: false,
            after: 0,
            queued_at: now,
        });
    }

    /// Ends a stream: after its data if it finished, at once if it failed.
    pub fn end_stream(&mut self, key: u64, end: Result<(), NetError>, now: u64) {
        match self.streams.get_mut(&key) {
            Some(stream) if end.is_ok() && !stream.messages.is_empty() => stream.finished = true,
            Some(stream) => {
                let lane = stream.lane;
                self.remove_stream(key, NetError::Dropped);
                self.push(lane, Kind::End { key }, encode(&end), now);
            }
            None => {}
        }
    }

    /// Discards a stream's data, and fails its sender.
    pub fn remove_stream(&mut self, key: u64, error: NetError) {
        let Some(stream) = self.streams.remove(&key) else { return };
        stream.gate.0.close(error);
        if !stream.messages.is_empty() {
            let queue = &mut self.lanes[stream.lane as usize];
            queue.turns.retain(|other| *other != key);
            queue.paced_bytes -= stream.messages.iter().map(|message| message.unsent().max(1)).sum::<usize>();
        }
    }

    pub fn fail_streams(&self, error: &NetError) {
        self.streams.values().for_each(|stream| stream.gate.0.close(error.clone()));
    }

    pub fn add_credit(&self, key: u64, bytes: u32) {
        if let Some(stream) = self.streams.get(&key) {
            stream.gate.0.add_credit(bytes);
        }
    }

    /// The paced bytes that wait here.
    pub fn backlog(&self) -> ByClass {
        let [lease, commit, exchange, background] =
            self.lanes.each_ref().map(|queue| queue.paced_bytes as u64);
        [lease + commit, exchange + background]
    }

    pub fn queued_bytes(&self) -> usize {
        self.lanes.iter().map(|queue| queue.paced_bytes + queue.unpaced_bytes).sum()
    }

    pub fn is_idle(&self) -> bool {
        self.streams.is_empty()
            && self.lanes.iter().all(|queue| queue.messages.is_empty() && queue.aside.is_empty())
    }

    /// The lane of the first message that may leave at once, and whether it is aside.
    pub fn next_unpaced(&self) -> Option<(usize, bool)> {
        self.lanes.iter().enumerate().find_map(|(lane, queue)| {
            let mut fronts = queue.next_aside().into_iter().chain(queue.messages.front());
            fronts.find(|message| !message.paced).map(|message| (lane, message.aside))
        })
    }

    /// Writes the next frame, taking at most `allowance` paced bytes. Returns how many it took.
    pub fn write_frame(&mut self, out: &mut Vec<u8>, allowance: ByClass, now: u64) -> Option<(Class, u64)> {
        if let Some((lane, aside)) = self.next_unpaced() {
            self.lanes[lane].write_message(Lane::ALL[lane], aside, out, MAX_PAYLOAD, now);
            return Some((Class::Writers, 0));
        }
        let mut lanes = Lane::ALL;
        if self.others_frames.is_multiple_of(BACKGROUND_TURN) {
            lanes.swap(Lane::Exchange as usize, Lane::Background as usize);
        }
        let most = |lane| allowance[Class::of(lane) as usize].min(MAX_PAYLOAD as u64) as usize;
        let lane =
            lanes.into_iter().find(|&lane| most(lane) > 0 && self.lanes[lane as usize].paced_bytes > 0)?;
        self.others_frames += usize::from(Class::of(lane) == Class::Others);
        Some((Class::of(lane), self.write_paced(lane, out, most(lane), now) as u64))
    }

    fn write_paced(&mut self, lane: Lane, out: &mut Vec<u8>, most: usize, now: u64) -> usize {
        let queue = &mut self.lanes[lane as usize];
        queue.aside_goes_next ^= true;
        let is_alone = queue.messages.is_empty() && queue.turns.is_empty();
        if queue.next_aside().is_some() && (queue.aside_goes_next || is_alone) {
            return queue.write_message(lane, true, out, most, now);
        }
        queue.streams_go_next ^= true;
        let key = queue.turns.front().copied().filter(|_| queue.streams_go_next || queue.messages.is_empty());
        let stream =
            key.and_then(|key| self.streams.get_mut(&key)).filter(|stream| stream.after <= queue.departed);
        let Some((key, stream)) = key.zip(stream) else {
            return queue.write_message(lane, false, out, most, now);
        };

        let message = stream.messages.front_mut().expect("a stream in line has data");
        let taken = queue.write_piece(lane, message, out, most, now);
        if message.unsent() == 0 {
            stream.gate.0.sent(message.sent);
            stream.messages.pop_front();
        } else if message.sent % STREAM_TURN_BYTES >= taken {
            return taken;
        }
        queue.turns.pop_front();
        if !stream.messages.is_empty() {
            queue.turns.push_back(key);
        } else if stream.finished {
            self.end_stream(key, Ok(()), now);
        }
        taken
    }

    /// Returns the memory of past bursts.
    pub fn shrink(&mut self) {
        self.streams.shrink_to_fit();
        self.lanes.iter_mut().for_each(|queue| queue.messages.shrink_to_fit());
    }

    pub fn stats(&self) -> [LaneStats; 4] {
        let mut stats = self.lanes.each_ref().map(|queue| LaneStats {
            bytes_sent: queue.bytes_sent,
            bytes_queued: (queue.paced_bytes + queue.unpaced_bytes) as u64,
            queue_delay: Duration::from_micros(queue.wait_micros),
            ..LaneStats::default()
        });
        for stream in self.streams.values() {
            stats[stream.lane as usize].streams += 1;
            stats[stream.lane as usize].credit += stream.gate.0.credit.load(Relaxed).max(0) as u64;
        }
        stats
    }
}

impl LaneQueue {
    fn pushed(&self) -> u64 {
        self.departed + self.messages.len() as u64
    }

    fn next_aside(&self) -> Option<&Message> {
        self.aside.front().filter(|message| message.after <= self.departed)
    }

    fn line(&mut self, aside: bool) -> &mut VecDeque<Message> {
        if aside { &mut self.aside } else { &mut self.messages }
    }

    fn write_message(&mut self, lane: Lane, aside: bool, out: &mut Vec<u8>, most: usize, now: u64) -> usize {
        let mut message = self.line(aside).pop_front().expect("the lane has a message");
        let taken = self.write_piece(lane, &mut message, out, most, now);
        if message.unsent() == 0 {
            self.departed += u64::from(!aside);
            self.methods_aside.pop_front_if(|_| aside && message.kind.method().is_some());
        } else {
            self.line(aside).push_front(message);
        }
        taken
    }

    /// Returns the paced bytes that the piece counts for.
    fn write_piece(
        &mut self,
        lane: Lane,
        message: &mut Message,
        out: &mut Vec<u8>,
        most: usize,
        now: u64,
    ) -> usize {
        let Message { kind, paced, aside, .. } = *message;
        let size = message.unsent().min(most);
        let rest = (message.unsent() - size) as u32;
        frame::write(
            out,
            &Header::Piece { lane, kind, paced, aside, rest },
            &message.body[message.sent..][..size],
        );
        message.sent += size;
        self.bytes_sent += size as u64;
        if rest == 0 {
            self.wait_micros = (7 * self.wait_micros + (now - message.queued_at)) / 8;
        }
        if !paced {
            self.unpaced_bytes -= size;
            return 0;
        }
        self.paced_bytes -= size.max(1);
        size.max(1)
    }
}

fn effective(lane: Lane) -> Lane {
    if switches().lanes { lane } else { Lane::Exchange }
}
