//! What wakes a node's task. A turn looks only at the inputs that have news.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Release};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use lg_threads::doorbell::Doorbell;
use lg_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Sleep, sleep};

use super::Node;
use super::handshake::{self, Event};
use crate::budget::Budget;
use crate::command::Command;

const TICK: Duration = Duration::from_secs(1);
const WRITE_OFF_CHECK: Duration = Duration::from_millis(10);
const NEXT_TIMER_TICK: Duration = Duration::from_micros(1);

pub(super) struct Inputs {
    commands: mpsc::UnboundedReceiver<Command>,
    events: mpsc::UnboundedReceiver<Event>,
    tick: Option<Pin<Box<Sleep>>>,
    write_off: Option<Pin<Box<Sleep>>>,
    pace: Option<Pin<Box<Sleep>>>,
    /// For the events, the timers and the listener, which most turns need not poll.
    rare: Waker,
    pub stopped: bool,
}

impl Inputs {
    pub fn new(
        commands: mpsc::UnboundedReceiver<Command>,
        events: mpsc::UnboundedReceiver<Event>,
        news: Arc<News>,
    ) -> Inputs {
        Inputs {
            commands,
            events,
            tick: None,
            write_off: None,
            pace: None,
            rare: news.into(),
            stopped: false,
        }
    }
}

pub(super) struct News {
    pub bell: Arc<Doorbell>,
    is_rare_input_due: AtomicBool,
    woken_sockets: Mutex<Vec<NodeId>>,
}

impl News {
    pub fn new(bell: Arc<Doorbell>) -> Arc<News> {
        Arc::new(News { bell, is_rare_input_due: true.into(), woken_sockets: Mutex::default() })
    }

    pub fn socket_waker(self: &Arc<Self>, peer: NodeId) -> Waker {
        Arc::new(SocketWaker(peer, self.clone())).into()
    }
}

impl Wake for News {
    fn wake(self: Arc<Self>) {
        self.is_rare_input_due.store(true, Release);
        self.bell.ring();
    }
}

struct SocketWaker(NodeId, Arc<News>);

impl Wake for SocketWaker {
    fn wake(self: Arc<Self>) {
        self.1.woken_sockets.lock().push(self.0);
        self.1.bell.ring();
    }
}

impl Node {
    pub(super) fn take_inputs(&mut self, inputs: &mut Inputs) {
        self.news.bell.answer();
        self.take_commands(inputs);
        self.ready.append(&mut self.news.woken_sockets.lock());
        if self.news.is_rare_input_due.swap(false, AcqRel) {
            self.take_rare_inputs(inputs);
        }
        self.arm_timers(inputs);
    }

    pub(super) fn take_commands(&mut self, inputs: &mut Inputs) {
        self.read_clock();
        // Senders ring the bell. `try_recv` would wait for one that has lost its core halfway.
        let cx = &mut Context::from_waker(Waker::noop());
        while !inputs.stopped
            && let Poll::Ready(Some(command)) = inputs.commands.poll_recv(cx)
        {
            inputs.stopped = matches!(command, Command::Shutdown);
            self.command(command);
        }
    }

    fn take_rare_inputs(&mut self, inputs: &mut Inputs) {
        let cx = &mut Context::from_waker(&inputs.rare);
        while let Poll::Ready(Some(event)) = inputs.events.poll_recv(cx) {
            self.event(event);
        }
        while let Poll::Ready(connecting) = self.wire.poll_accept(cx) {
            handshake::greet(connecting, self.events.clone());
        }
        if inputs.tick.take_if(|tick| tick.as_mut().poll(cx).is_ready()).is_some() {
            self.tick();
        }
        if inputs.write_off.take_if(|check| check.as_mut().poll(cx).is_ready()).is_some() {
            for budgets in &mut self.shared.budgets {
                budgets.inbound.write_off(self.shared.now);
                budgets.outbound.write_off(self.shared.now);
            }
            self.allot();
        }
        if inputs.pace.take_if(|pace| pace.as_mut().poll(cx).is_ready()).is_some() {
            self.allot();
        }
    }

    /// Timers run only while there is something for them to do.
    fn arm_timers(&mut self, inputs: &mut Inputs) {
        let budgets = || self.shared.budgets.iter().flat_map(|both| [&both.inbound, &both.outbound]);
        let timers = [
            (&mut inputs.tick, !self.peers.is_empty(), TICK),
            (&mut inputs.write_off, budgets().any(Budget::is_contended), WRITE_OFF_CHECK),
            (&mut inputs.pace, budgets().any(|budget| budget.is_early), NEXT_TIMER_TICK),
        ];
        let cx = &mut Context::from_waker(&inputs.rare);
        for (timer, needed, delay) in timers {
            if needed && timer.is_none() && timer.insert(Box::pin(sleep(delay))).as_mut().poll(cx).is_ready()
            {
                cx.waker().wake_by_ref();
            }
        }
    }
}
