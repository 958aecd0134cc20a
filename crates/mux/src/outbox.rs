//! What waits to be written to one peer, and the order in which it leaves.
//!
//! Each lane has a queue of messages and any number of streams, which take turns.
//! Small messages leave at once, highest lane first. The rest is *paced*: it waits for the budgets.
//! So that they do not hold up the small ones meanwhile, large calls and replies wait *aside*, in
//! lines of their own that also take turns. A small message with nothing in line before it is *framed* at once.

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
/// The same on a thin link, for all but the first lane.
const THIN_UNPACED_BYTES: usize = 1 << 10;
/// With this much framed, a lane's messages get in line, so that a turn's write stays bounded.
const MAX_FRAMED_BYTES: usize = 64 << 10;
/// A stream's turn lasts one message, since half of one is no use to its consumer; or this much of one.
const STREAM_TURN_BYTES: usize = 256 << 10;
/// The lowest lane has first claim on one in this many of the frames that are not writers'.
const BACKGROUND_TURN: usize = 4;

/// A lane's first line has all that is not aside.
const MAIN: usize = 0;
/// Large requests that keep their order, and the requests that must follow them.
const IN_ORDER: usize = 1;
/// The other lines have large replies and independent calls, by size, so that none waits for a far larger one.
const LINE_BYTES: [usize; 3] = [128 << 10, 1 << 20, 8 << 20];
pub(crate) const LINES: usize = IN_ORDER + 2 + LINE_BYTES.len();

#[derive(Default)]
pub(crate) struct Outbox {
    lanes: [LaneQueue; 4],
    streams: HashMap<u64, Outgoing>,
    others_frames: usize,
    /// See [`crate::limit::Limit::is_thin`].
    pub is_thin: bool,
}

#[derive(Default)]
struct LaneQueue {
    framed: Framed,
    /// How many messages the lines hold. While there is none, a turn need not look at them.
    in_line: usize,
    lines: [Line; LINES],
    /// The methods of the requests in the line [`IN_ORDER`].
    methods_in_order: VecDeque<u16>,
    /// Which of the lines aside had the last turn.
    last_aside: usize,
    aside_goes_next: bool,
    /// Streams with data, in order of turn.
    turns: VecDeque<u64>,
    streams_go_next: bool,
    paced_bytes: usize,
    unpaced_bytes: usize,
    bytes_sent: u64,
    wait_micros: u64,
}

/// Whole frames, which leave before all else in their lane.
#[derive(Default)]
struct Framed {
    frames: Vec<u8>,
    count: u64,
    payload_bytes: usize,
    since: u64,
}

#[derive(Default)]
struct Line {
    messages: VecDeque<Message>,
    /// How many messages have left whole.
    departed: u64,
    /// How many must leave for all its requests to have left.
    last_request: u64,
}

impl Line {
    fn pushed(&self) -> u64 {
        self.departed + self.messages.len() as u64
    }
}

struct Message {
    kind: Kind,
    body: Body,
    /// How much of it has left.
    sent: usize,
    paced: bool,
    /// For a request aside, how many messages of each line it must follow.
    after: Option<Box<[u64; LINES]>>,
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
        self.push_body(lane, kind, Body::Encoded(body), false, now);
    }

    /// See [`crate::Call::IS_INDEPENDENT`].
    pub fn push_independent(&mut self, lane: Lane, kind: Kind, body: Encoded, now: u64) {
        self.push_body(lane, kind, Body::Encoded(body), true, now);
    }

    fn push_body(&mut self, lane: Lane, kind: Kind, body: Body, is_independent: bool, now: u64) {
        let lane = effective(lane);
        let (queue, most) = (&mut self.lanes[lane as usize], UNPACED_BYTES[lane as usize]);
        let free = if self.is_thin && lane != Lane::Lease { THIN_UNPACED_BYTES } else { most };
        let paced = !body.is_empty() && (body.len() > free || queue.unpaced_bytes > 4 * most);
        *if paced { &mut queue.paced_bytes } else { &mut queue.unpaced_bytes } += body.len();
        let fits = body.len() <= MAX_PAYLOAD && queue.framed.frames.len() < MAX_FRAMED_BYTES;
        // A stream counts its data among the messages in line.
        let is_data = matches!(kind, Kind::Data { .. });
        if !paced && fits && queue.in_line == 0 && !is_data && switches().lanes {
            return queue.framed.push(lane, kind, &body, now);
        }
        let is_large = body.len() > most;
        let by_size = || IN_ORDER + 1 + LINE_BYTES.partition_point(|&most| most < body.len());
        let line = match kind {
            _ if !switches().lanes => MAIN,
            Kind::Call { .. } if is_independent => {
                if is_large {
                    by_size()
                } else {
                    MAIN
                }
            }
            Kind::Call { method, .. } if is_large || queue.methods_in_order.contains(&method) => IN_ORDER,
            // It may cancel any of them.
            Kind::Notify { .. } if is_large || queue.has_requests_aside() => IN_ORDER,
            Kind::Reply { .. } if is_large => by_size(),
            _ => MAIN,
        };
        let mut after = None;
        if let Some(method) = kind.method().filter(|_| line != MAIN) {
            let is_notification = matches!(kind, Kind::Notify { .. });
            let mut counts =
                queue.lines.each_ref().map(|line| if is_notification { line.last_request } else { 0 });
            counts[MAIN] = queue.lines[MAIN].pushed();
            after = Some(Box::new(counts));
            queue.lines[line].last_request = queue.lines[line].pushed() + 1;
            queue.methods_in_order.extend((line == IN_ORDER).then_some(method));
        }
        queue.in_line += 1;
        queue.lines[line].messages.push_back(Message { kind, body, sent: 0, paced, after, queued_at: now });
    }

    /// Adds a stream, whose opening message is already queued or came from the peer.
    pub fn add_stream(&mut self, key: u64, lane: Lane, gate: GateKeeper) {
        let lane = effective(lane);
        let after = self.lanes[lane as usize].lines[MAIN].pushed();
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
            stream.after = queue.lines[MAIN].pushed() + 1;
            stream.gate.0.sent(body.len());
            return self.push_body(lane, kind, body, false, now);
        }
        if stream.messages.is_empty() {
            queue.turns.push_back(key);
        }
        // An empty message is charged one byte, so that it asks for a turn like any other.
        queue.paced_bytes += body.len().max(1);
        stream.messages.push_back(Message { kind, body, sent: 0, paced: true, after: None, queued_at: now });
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

    /// The kind and unsent bytes of each message that is in line.
    pub fn messages(&self) -> impl Iterator<Item = (Kind, usize)> {
        let lines = self.lanes.iter().flat_map(|queue| &queue.lines);
        lines.flat_map(|line| &line.messages).map(|message| (message.kind, message.unsent()))
    }

    pub fn is_idle(&self) -> bool {
        self.streams.is_empty()
            && self.lanes.iter().all(|queue| queue.in_line == 0 && queue.framed.count == 0)
    }

    /// Whether any message may leave at once.
    pub fn has_unpaced(&self) -> bool {
        self.lanes.iter().any(|queue| queue.framed.count > 0 || queue.next_unpaced().is_some())
    }

    /// Writes the messages that may leave at once, until `out` holds `most` bytes. Returns how many frames it wrote.
    pub fn write_unpaced(&mut self, out: &mut Vec<u8>, most: usize, now: u64) -> u64 {
        let mut frames = 0;
        for (lane, queue) in Lane::ALL.into_iter().zip(&mut self.lanes) {
            if queue.framed.count > 0 && out.len() < most {
                frames += queue.write_framed(out, now);
            }
            while out.len() < most
                && let Some(line) = queue.next_unpaced()
            {
                queue.write_message(lane, line, out, MAX_PAYLOAD, now);
                frames += 1;
            }
        }
        frames
    }

    /// Writes a frame of at most `allowance` paced bytes, once none is left that may leave at once.
    /// Returns how many it took.
    pub fn write_paced_frame(
        &mut self,
        out: &mut Vec<u8>,
        allowance: ByClass,
        now: u64,
    ) -> Option<(Class, u64)> {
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
        let has_no_messages = queue.lines[MAIN].messages.is_empty();
        let is_alone = has_no_messages && queue.turns.is_empty();
        if let Some(line) = queue.next_aside().filter(|_| queue.aside_goes_next || is_alone) {
            queue.last_aside = line;
            return queue.write_message(lane, line, out, most, now);
        }
        queue.streams_go_next ^= true;
        let key = queue.turns.front().copied().filter(|_| queue.streams_go_next || has_no_messages);
        let stream = key
            .and_then(|key| self.streams.get_mut(&key))
            .filter(|stream| stream.after <= queue.lines[MAIN].departed);
        let Some((key, stream)) = key.zip(stream) else {
            return queue.write_message(lane, MAIN, out, most, now);
        };

        let message = stream.messages.front_mut().expect("a stream in line has data");
        let taken = queue.write_piece((lane, MAIN), message, out, most, now);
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
        for queue in &mut self.lanes {
            queue.framed.frames.shrink_to_fit();
            queue.lines.iter_mut().for_each(|line| line.messages.shrink_to_fit());
        }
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

impl Framed {
    fn push(&mut self, lane: Lane, kind: Kind, body: &[u8], now: u64) {
        if self.count == 0 {
            self.since = now;
        }
        frame::write(
            &mut self.frames,
            &Header::Piece { lane, kind, paced: false, line: MAIN as u8, rest: 0 },
            body,
        );
        self.count += 1;
        self.payload_bytes += body.len();
    }
}

impl LaneQueue {
    /// The line whose first message may leave at once.
    fn next_unpaced(&self) -> Option<usize> {
        // The lines by size hold only paced messages.
        let is_due = |&line: &usize| self.next_in(line).is_some_and(|message| !message.paced);
        if self.in_line == 0 { None } else { [IN_ORDER, MAIN].into_iter().find(is_due) }
    }

    /// Returns how many frames it wrote.
    fn write_framed(&mut self, out: &mut Vec<u8>, now: u64) -> u64 {
        out.append(&mut self.framed.frames);
        let bytes = std::mem::take(&mut self.framed.payload_bytes);
        self.unpaced_bytes -= bytes;
        self.bytes_sent += bytes as u64;
        self.note_wait(now - self.framed.since);
        std::mem::take(&mut self.framed.count)
    }

    fn note_wait(&mut self, micros: u64) {
        self.wait_micros = (7 * self.wait_micros + micros) / 8;
    }

    fn has_requests_aside(&self) -> bool {
        self.lines.iter().any(|line| line.last_request > line.departed)
    }

    /// The first message of a line, unless it must wait for one in another.
    fn next_in(&self, line: usize) -> Option<&Message> {
        let have_left =
            |after: &[u64; LINES]| after.iter().zip(&self.lines).all(|(&n, line)| n <= line.departed);
        self.lines[line].messages.front().filter(|message| message.after.as_deref().is_none_or(have_left))
    }

    /// The line aside whose turn it is.
    fn next_aside(&self) -> Option<usize> {
        (self.last_aside + 1..LINES)
            .chain(IN_ORDER..=self.last_aside)
            .find(|&line| self.next_in(line).is_some())
    }

    fn write_message(&mut self, lane: Lane, line: usize, out: &mut Vec<u8>, most: usize, now: u64) -> usize {
        let mut message = self.lines[line].messages.pop_front().expect("the line has a message");
        let taken = self.write_piece((lane, line), &mut message, out, most, now);
        if message.unsent() == 0 {
            self.lines[line].departed += 1;
            self.in_line -= 1;
            self.methods_in_order.pop_front_if(|_| line == IN_ORDER);
        } else {
            self.lines[line].messages.push_front(message);
        }
        taken
    }

    /// Returns the paced bytes that the piece counts for.
    fn write_piece(
        &mut self,
        (lane, line): (Lane, usize),
        message: &mut Message,
        out: &mut Vec<u8>,
        most: usize,
        now: u64,
    ) -> usize {
        let Message { kind, paced, .. } = *message;
        let size = message.unsent().min(most);
        let rest = (message.unsent() - size) as u32;
        frame::write(
            out,
            &Header::Piece { lane, kind, paced, line: line as u8, rest },
            &message.body[message.sent..][..size],
        );
        message.sent += size;
        self.bytes_sent += size as u64;
        if rest == 0 {
            self.note_wait(now - message.queued_at);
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
