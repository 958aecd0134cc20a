//! Turns `HOST:PORT` into IP addresses, and remembers them for when the name server is slow or silent.
//!
//! A lookup blocks a thread, and cannot be stopped. So each name has one at a time, on threads that no disk work
//! needs, and its answer is kept however late it comes.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// The last answer for each `HOST:PORT`.
pub type KnownNames = BTreeMap<String, Vec<SocketAddr>>;

#[derive(Default)]
pub struct Names {
    known: watch::Sender<KnownNames>,
    running: Mutex<BTreeMap<String, Lookup>>,
}

#[derive(Clone)]
struct Lookup {
    started: Instant,
    answer: Shared<BoxFuture<'static, Result<Vec<SocketAddr>, String>>>,
}

impl Names {
    pub fn new(mut known: KnownNames) -> Arc<Names> {
        known.retain(|_, addresses| !addresses.is_empty());
        Arc::new(Names { known: watch::Sender::new(known), running: Mutex::default() })
    }

    pub fn watch(&self) -> watch::Receiver<KnownNames> {
        self.known.subscribe()
    }

    /// Looks a name up ahead of need.
    pub fn refresh(self: &Arc<Self>, name: &str) {
        if name.parse::<SocketAddr>().is_err() {
            self.look_up(name);
        }
    }

    /// At least one address. The last answer serves if the lookup fails, or once it has run for `patience`.
    pub async fn resolve(self: &Arc<Self>, name: &str, patience: Duration) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let Lookup { started, answer } = self.look_up(name);
        let Some(last) = self.known.borrow().get(name).cloned() else {
            return answer.await.map_err(io::Error::other);
        };
        let fresh = timeout(patience.saturating_sub(started.elapsed()), answer).await;
        Ok(fresh.ok().and_then(Result::ok).unwrap_or(last))
    }

    fn look_up(self: &Arc<Self>, name: &str) -> Lookup {
        let start = || {
            let (names, name) = (self.clone(), name.to_owned());
            let task = lg_threads::pools::handshakes().spawn_blocking(move || {
                let answer = names.ask(&name).map_err(|error| format!("cannot look up {name}: {error}"));
                names.running.lock().remove(&name);
                answer
            });
            let answer = task.map(|answer| answer.unwrap_or_else(|error| Err(error.to_string())));
            Lookup { started: Instant::now(), answer: answer.boxed().shared() }
        };
        self.running.lock().entry(name.into()).or_insert_with(start).clone()
    }

    /// Blocks.
    fn ask(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        let found: Vec<_> = name.to_socket_addrs()?.collect();
        if found.is_empty() {
            return Err(io::Error::other("it has no IP address"));
        }
        self.known.send_if_modified(|known| {
            let before = known.insert(name.into(), found.clone()).unwrap_or_default();
            // Name servers shuffle their answers, which is no news.
            before.len() != found.len() || before.iter().any(|address| !found.contains(address))
        });
        Ok(found)
    }
}
