//! The protocol with one peer, free of I/O: it takes commands and bytes, and yields bytes.
//!
//! A link exists from the first message until its connection breaks, when everything on it fails.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lg_types::{HashMap, HashSet, NodeId};
use slab::Slab;
use tokio::sync::mpsc;

use crate::budget::Class;
use crate::command::{Caller, Commands, Encoded, Handler, Session, StreamCommand, Waiter, decode, encode};
use crate::credit::{Pool, Window};
use crate::frame::{self, Header, Kind, Violation};
use crate::gauge::Gauge;
use crate::outbox::{LINES, Outbox};
use crate::pacing::{Budgets, Pacing};
use crate::stream::{Delivery, Ends, cost};
use crate::{Lane, LaneStats, LinkStats, MAX_MESSAGE_BYTES, NetError, Room};

/// How much one turn writes to one peer before the others, and new messages, get theirs.
pub(crate) const TURN_BYTES: usize = 128 << 10;
/// Seconds that a peer may leave pings unanswered. Its kernel's silence is noticed much sooner.
const SILENT_SECONDS: u32 = 10;
const IDLE_SECONDS: u32 = 60;

/// What a node's links share.
pub(crate) struct Shared {
    pub commands: Commands,
    pub handlers: HashMap<u16, Handler>,
    pub barred: HashSet<NodeId>,
    pub pool: Pool,
    /// For peers on other machines, then for those on this one, whose bytes never cross its link.
    pub budgets: [Budgets; 2],
    /// By lane, the bytes sent and received on links that have ended.
    pub past_bytes: [(u64, u64); 4],
    /// Microseconds since the transport started.
    pub now: u64,
    /// How long the bytes being read waited on this machine before the transport got to run.
    pub idle: u32,
    pub gauge: Arc<Gauge>,
}

impl Shared {
    pub fn new(commands: Commands) -> Shared {
        Shared {
            commands,
            handlers: HashMap::default(),
            barred: HashSet::default(),
            pool: Pool::default(),
            budgets: Default::default(),
            past_bytes: [(0, 0); 4],
            now: 0,
            idle: 0,
            gauge: Arc::default(),
        }
    }
}

pub(crate) struct Link {
    pub session: Arc<Session>,
    outbox: Outbox,
    calls: Slab<Waiter>,
    incoming: HashMap<u64, Incoming>,
    credits_due: Vec<Header>,
    bytes_received: [u64; 4],
    pub state: ConnectionState,
}

/// What starts afresh on each connection.
#[derive(Default)]
pub(crate) struct ConnectionState {
    pub pacing: Pacing,
    pub nearby: bool,
    /// The unfinished message of each lane's lines.
    partial: [[Partial; LINES]; 4],
    frames_sent: u64,
    frames_received: u64,
    silent_seconds: u32,
    idle_seconds: u32,
    pub closing: Closing,
}

/// Closing an idle connection must lose nothing. One side offers and then holds its messages. The
/// other closes if nothing of its own is under way, and any frame from it withdraws the offer.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Closing {
    #[default]
    No,
    Due,
    Offered,
    Agreed,
}

#[derive(Default)]
struct Partial {
    bytes: Vec<u8>,
    room: Option<Room>,
    /// There was no room, so its pieces are passed over.
    is_refused: bool,
}

struct Incoming {
    lane: Lane,
    deliveries: mpsc::UnboundedSender<Delivery>,
    partial: Partial,
    window: Window,
    ended: bool,
}

impl Link {
    pub fn new(peer: NodeId, id: u64, commands: Commands) -> Link {
        Link {
            session: Arc::new(Session { commands, peer, id, alive: AtomicBool::new(true) }),
            outbox: Outbox::default(),
            calls: Slab::new(),
            incoming: HashMap::default(),
            credits_due: Vec::new(),
            bytes_received: [0; 4],
            state: ConnectionState::default(),
        }
    }

    pub fn connected(&mut self, nearby: bool) {
        self.state = ConnectionState { nearby, ..ConnectionState::default() };
        // Measures the path before any bulk can queue on it.
        self.state.pacing.ping = true;
    }

    pub fn disconnected(&mut self, shared: &mut Shared) {
        let budgets = &mut shared.budgets[usize::from(self.state.nearby)];
        budgets.inbound.remove(self.session.peer);
        budgets.outbound.remove(self.session.peer);
        self.state = ConnectionState::default();
    }

    /// Fails every call and stream.
    pub fn fail(mut self, error: NetError, shared: &mut Shared) {
        self.session.alive.store(false, Relaxed);
        for (past, lane) in shared.past_bytes.iter_mut().zip(self.lanes()) {
            *past = (past.0 + lane.bytes_sent, past.1 + lane.bytes_received);
        }
        self.disconnected(shared);
        self.outbox.fail_streams(&error);
        for (_, stream) in self.incoming {
            let _ = stream.deliveries.send(Err(error.clone()));
            stream.window.close(&mut shared.pool);
        }
        self.calls.drain().for_each(|waiter| waiter.complete(Err(error.clone())));
    }

    pub fn call(
        &mut self,
        lane: Lane,
        method: u16,
        body: Encoded,
        waiter: Option<Waiter>,
        is_independent: bool,
        now: u64,
    ) {
        let kind = match waiter {
            Some(waiter) => Kind::Call { method, id: self.calls.insert(waiter) as u64 },
            None => Kind::Notify { method },
        };
        match is_independent {
            true => self.outbox.push_independent(lane, kind, body, now),
            false => self.outbox.push(lane, kind, body, now),
        }
    }

    pub fn reply(&mut self, lane: Lane, id: u64, body: Result<Encoded, NetError>, now: u64) {
        match body {
            Ok(body) => self.outbox.push(lane, Kind::Reply { id }, body, now),
            Err(error) => self.outbox.push(lane, Kind::Failure { id }, encode(&error), now),
        }
    }

    pub fn open(&mut self, lane: Lane, method: u16, body: Encoded, ends: Ends, now: u64) {
        self.outbox.push(lane, Kind::Open { method, key: ends.key }, body, now);
        self.add_stream(lane, ends);
    }

    fn add_stream(&mut self, lane: Lane, Ends { key, gate, deliveries }: Ends) {
        self.outbox.add_stream(key, lane, gate);
        let stream = Incoming {
            lane,
            deliveries,
            partial: Partial::default(),
            window: Window::default(),
            ended: false,
        };
        self.incoming.insert(key, stream);
    }

    pub fn stream_command(&mut self, key: u64, command: StreamCommand, shared: &mut Shared) {
        match command {
            StreamCommand::Send(message) => self.outbox.push_data(key, message, shared.now),
            StreamCommand::End(end) => self.outbox.end_stream(key, end, shared.now),
            StreamCommand::Consumed(bytes) => {
                let stream = self.incoming.get_mut(&key).filter(|stream| !stream.ended);
                let credit = stream.and_then(|stream| stream.window.consumed(bytes, &mut shared.pool));
                self.credits_due.extend(credit.map(|bytes| Header::Credit { key, bytes }));
            }
            StreamCommand::Stop => {
                let Some(stream) = self.incoming.remove(&key) else { return };
                stream.window.close(&mut shared.pool);
                if !stream.ended {
                    self.outbox.push(stream.lane, Kind::Stop { key }, Encoded::new(), shared.now);
                }
            }
        }
    }

    /// The queued requests that no task here waits for, so that nothing stops more from piling up. The rest is
    /// bounded by those who wait for it at either end, or by credit, and they would only ask for it again.
    pub fn unawaited_bytes(&self) -> usize {
        let is_unawaited = |kind| match kind {
            Kind::Call { id, .. } => !self.calls.get(id as usize).is_some_and(Waiter::is_task),
            kind => matches!(kind, Kind::Notify { .. }),
        };
        self.outbox.messages().filter(|&(kind, _)| is_unawaited(kind)).map(|(_, bytes)| bytes).sum()
    }

    /// Nothing is queued, and nothing awaited on either side.
    pub fn is_idle(&self) -> bool {
        let responders = Arc::strong_count(&self.session) - 1;
        self.outbox.is_idle() && self.calls.is_empty() && self.incoming.is_empty() && responders == 0
    }

    /// Tells the budgets what this link wants and what has arrived.
    pub fn account(&mut self, shared: &mut Shared) {
        if self.state.closing == Closing::No {
            let budgets = &mut shared.budgets[usize::from(self.state.nearby)];
            self.outbox.is_thin = !self.state.nearby && budgets.outbound.limit.is_thin();
            self.state.pacing.account(self.session.peer, self.outbox.backlog(), budgets, shared.now);
        }
    }

    /// Appends this turn's frames to `out`.
    pub fn transmit(&mut self, out: &mut Vec<u8>, now: u64) {
        let state = &mut self.state;
        if state.closing == Closing::Due && self.outbox.is_idle() {
            state.closing = Closing::Offered;
            frame::write(out, &Header::Goodbye { frames_received: state.frames_received }, &[]);
        }
        if matches!(state.closing, Closing::Offered | Closing::Agreed) {
            return;
        }
        state.closing = Closing::No;
        let rides = lg_types::trace::RIDE.load(Relaxed) > 0;
        if self.outbox.backlog() != [0; 2] || !rides && self.outbox.has_unpaced() {
            state.pacing.probe(now);
        }
        if self.outbox.has_unpaced() {
            state.pacing.stamp_this_write();
            if rides {
                state.pacing.stamp_if_due(now);
            }
        }
        let report = state.pacing.report(self.outbox.backlog(), now).map(Header::Report);
        for header in report.into_iter().chain(self.credits_due.drain(..)) {
            frame::write(out, &header, &[]);
            state.frames_sent += 1;
        }
        let before_messages = state.frames_sent;
        loop {
            // A paced message that has left may have held up small ones.
            state.frames_sent += self.outbox.write_unpaced(out, TURN_BYTES, now);
            let has_room = out.len() < TURN_BYTES;
            let paced = has_room.then(|| self.outbox.write_paced_frame(out, state.pacing.allowance(), now));
            let Some((class, bytes)) = paced.flatten() else { break };
            state.pacing.sent(class, bytes);
            lg_types::trace::BULK.fetch_add(bytes, Relaxed);
            state.frames_sent += 1;
        }
        if state.frames_sent > before_messages {
            state.idle_seconds = 0;
        }
    }

    /// Handles the whole frames at the front of `input`. It never waits for a consumer.
    pub fn receive(&mut self, input: &mut &[u8], shared: &mut Shared) -> Result<(), Violation> {
        self.state.silent_seconds = 0;
        while let Some((header, payload)) = frame::read(input)? {
            match header {
                Header::Piece { lane, kind, paced, line, rest } => {
                    self.state.idle_seconds = 0;
                    if paced {
                        lg_types::trace::BULK.fetch_add(payload.len() as u64, Relaxed);
                        self.state.pacing.received(Class::of(lane), payload.len().max(1) as u64, shared.now);
                    }
                    self.bytes_received[lane as usize] += payload.len() as u64;
                    self.receive_piece((lane, line), kind, payload, rest as usize, shared)?;
                }
                Header::Credit { key, bytes } => self.outbox.add_credit(key ^ 1, bytes),
                Header::Report(report) => {
                    self.state.pacing.hear(report, shared.idle, shared.now);
                    if report.lag.is_some() && !self.state.nearby {
                        shared.gauge.note(self.session.peer, &self.state.pacing.delays);
                    }
                }
                Header::Goodbye { frames_received } => {
                    self.receive_goodbye(frames_received);
                    continue;
                }
            }
            self.state.frames_received += 1;
            self.state.closing = Closing::No;
        }
        Ok(())
    }

    fn receive_goodbye(&mut self, frames_received: u64) {
        // If the counts differ, a frame is already on its way to withdraw the offer.
        if frames_received == self.state.frames_sent {
            if self.state.closing == Closing::Offered || self.is_idle() {
                self.state.closing = Closing::Agreed;
            } else {
                (self.state.closing, self.state.pacing.ping) = (Closing::No, true);
            }
        }
    }

    fn receive_piece(
        &mut self,
        (lane, line): (Lane, u8),
        kind: Kind,
        payload: &[u8],
        rest: usize,
        shared: &mut Shared,
    ) -> Result<(), Violation> {
        let partial = match kind {
            Kind::Data { key } => match self.incoming.get_mut(&(key ^ 1)) {
                Some(stream) => &mut stream.partial,
                None => return Ok(()),
            },
            _ => self.state.partial[lane as usize]
                .get_mut(usize::from(line))
                .ok_or(Violation::Frame("a piece of an unknown line"))?,
        };
        if partial.bytes.len() + payload.len() + rest > MAX_MESSAGE_BYTES {
            return Err(Violation::Frame("a message over the size limit"));
        }
        if partial.bytes.is_empty() && !partial.is_refused {
            if rest == 0 {
                return self.dispatch(lane, kind, Cow::Borrowed(payload), None, shared);
            } else if let Kind::Call { method, .. } = kind
                && let Some(Handler::Call { make_room, .. }) = shared.handlers.get(&method)
            {
                partial.room = make_room(payload.len() + rest);
                partial.is_refused = partial.room.is_none();
            }
        }
        if !partial.is_refused {
            partial.bytes.reserve_exact(payload.len() + rest);
            partial.bytes.extend_from_slice(payload);
        }
        if rest > 0 {
            return Ok(());
        }
        let Partial { bytes, room, is_refused } = std::mem::take(partial);
        match kind {
            _ if !is_refused => return self.dispatch(lane, kind, Cow::Owned(bytes), room, shared),
            Kind::Call { id, .. } => self.reply(lane, id, Err(NetError::NoRoom), shared.now),
            _ => return Err(Violation::Frame("a call that ends as another kind of message")),
        }
        Ok(())
    }

    fn dispatch(
        &mut self,
        lane: Lane,
        kind: Kind,
        body: Cow<[u8]>,
        room: Option<Room>,
        shared: &mut Shared,
    ) -> Result<(), Violation> {
        let peer = self.session.peer;
        let is_barred = shared.barred.contains(&peer);
        match kind {
            Kind::Call { method, id } => match shared.handlers.get_mut(&method) {
                Some(Handler::Call { is_open_to_barred, .. })
                    if is_barred && !is_open_to_barred(&body, peer) =>
                {
                    self.reply(lane, id, Err(NetError::Barred), shared.now)
                }
                Some(Handler::Call { handler, .. }) => {
                    handler(peer, body, Some(Caller { session: self.session.clone(), lane, id, _room: room }))
                }
                _ => self.reply(lane, id, Err(NetError::NotServed), shared.now),
            },
            Kind::Notify { .. } if is_barred => {}
            Kind::Notify { method } => {
                if let Some(Handler::Call { handler, .. }) = shared.handlers.get_mut(&method) {
                    handler(peer, body, None);
                }
            }
            Kind::Reply { id } => self.take_waiter(id)?.complete(Ok(body)),
            Kind::Failure { id } => {
                self.take_waiter(id)?.complete(Err(decode(&body).unwrap_or_else(|error| error)))
            }
            Kind::Open { key, .. } if key % 2 == 1 || self.incoming.contains_key(&(key ^ 1)) => {
                return Err(Violation::Frame("a stream key that is not its to use"));
            }
            Kind::Open { method, key } => {
                let (ends, sender, receiver) = Ends::new(&shared.commands, peer, key ^ 1);
                self.add_stream(lane, ends);
                match shared.handlers.get_mut(&method) {
                    _ if is_barred => self.outbox.end_stream(key ^ 1, Err(NetError::Barred), shared.now),
                    Some(Handler::Stream(handler)) => handler(peer, &body, sender, receiver),
                    _ => self.outbox.end_stream(key ^ 1, Err(NetError::NotServed), shared.now),
                }
            }
            Kind::Data { key } => self.deliver(key ^ 1, Ok(Some(body.into_owned().into()))),
            Kind::End { key } => {
                self.deliver(key ^ 1, decode::<Result<(), _>>(&body).flatten().map(|()| None))
            }
            Kind::Stop { key } => self.outbox.remove_stream(key ^ 1, NetError::Dropped),
        }
        Ok(())
    }

    fn take_waiter(&mut self, id: u64) -> Result<Waiter, Violation> {
        self.calls.try_remove(id as usize).ok_or(Violation::Frame("a reply to no call"))
    }

    fn deliver(&mut self, key: u64, delivery: Delivery) {
        let Some(stream) = self.incoming.get_mut(&key) else { return };
        match &delivery {
            Ok(Some(message)) => stream.window.arrived(cost(message.len())),
            _ => stream.ended = true,
        }
        let _ = stream.deliveries.send(delivery);
    }

    /// Call once a second. Counting calls, not time, keeps this node's own pause from blaming the peer.
    pub fn tick(&mut self) -> Tick {
        let waiting = !self.is_idle() || self.state.closing == Closing::Offered;
        let (commits, state) = (&self.lanes()[Lane::Commit as usize], &mut self.state);
        state.pacing.count_commits([commits.bytes_received, commits.bytes_sent]);
        if waiting {
            state.silent_seconds += 1;
            state.pacing.ping |= state.silent_seconds > 1;
            return match state.silent_seconds {
                0..=1 => Tick::Nothing,
                2..=SILENT_SECONDS => Tick::Transmit,
                _ => Tick::Dead,
            };
        }
        state.idle_seconds += 1;
        if state.idle_seconds == 2 {
            self.outbox.shrink();
            self.calls.shrink_to_fit();
            self.incoming.shrink_to_fit();
        } else if state.idle_seconds >= IDLE_SECONDS {
            (state.closing, state.idle_seconds) = (Closing::Due, 0);
            return Tick::Transmit;
        }
        Tick::Nothing
    }

    pub fn lanes(&self) -> [LaneStats; 4] {
        let mut lanes = self.outbox.stats();
        lanes.iter_mut().zip(self.bytes_received).for_each(|(lane, bytes)| lane.bytes_received = bytes);
        lanes
    }

    pub fn stats(&self, via: Option<NodeId>, shared: &Shared) -> LinkStats {
        let (budgets, delays) = (&shared.budgets[usize::from(self.state.nearby)], &self.state.pacing.delays);
        LinkStats {
            peer: self.session.peer,
            via,
            round_trip: Duration::from_micros(delays.round_trip()),
            network_delay: Duration::from_micros(delays.inbound),
            budget_in: budgets.inbound.limit.bytes(),
            budget_out: budgets.outbound.limit.bytes(),
            lanes: self.lanes(),
        }
    }
}

pub(crate) enum Tick {
    Nothing,
    Transmit,
    Dead,
}

#[cfg(any(test, feature = "fuzz"))]
pub mod feed;
#[cfg(test)]
mod tests;
