//! The simulated time, and what the nodes say: logs, and the alarms that fail a seed by themselves.

use std::cell::{Cell, RefCell};
use std::fmt::{self, Write};
use std::time::Duration;

use lg_types::NodeId;
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;

use crate::check::Violation;

thread_local! {
    pub static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// The node whose code is running.
    pub static NODE: Cell<Option<NodeId>> = const { Cell::new(None) };
    pub static ALARMS: RefCell<Vec<Violation>> = const { RefCell::new(Vec::new()) };
}

pub fn install(log: Option<Targets>) {
    // The log's one error is a token that a store refused, which a correct owner never sends.
    let refused = OnEvent(|line| alarm("fencing", line))
        .with_filter(Targets::new().with_target("lg_log", Level::ERROR));
    let print = OnEvent(|line| println!("{line}")).with_filter(log.unwrap_or_default());
    tracing_subscriber::registry().with(refused).with(print).init();
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match NODE.get() {
        // A real node would abort. One that went on half dead could spin, and hide the cause.
        Some(_) => {
            println!("panic: {}", format!("{} {panic}", place()).replace('\n', " "));
            std::process::exit(1)
        }
        None => default_hook(panic),
    }));
}

pub fn alarm(checker: &'static str, what: String) {
    ALARMS.with_borrow_mut(|alarms| alarms.push(Violation { checker, what }));
}

fn place() -> String {
    let node = NODE.get().map_or("world ".to_owned(), |node| format!("node {node}"));
    format!("{:7.3} {node}", NOW.get().as_secs_f64())
}

struct OnEvent(fn(String));

impl<S: Subscriber> Layer<S> for OnEvent {
    fn on_event(&self, event: &Event, _: Context<S>) {
        let mut line = format!("{} {}:", place(), event.metadata().target());
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            let _ = match field.name() {
                "message" => write!(line, " {value:?}"),
                name => write!(line, " {name}={value:?}"),
            };
        });
        self.0(line);
    }
}
