//! What each session is doing, and how it is interrupted, from its own node or any other.
//!
//! A session's pid has its node in the high bits, so any node can pass a cancel on to the right one.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::task::AtomicWaker;
use lg_catalog::{Catalog, Database, Oid, Role};
use lg_mux::{Call, Lane};
use lg_types::{Error, NodeId, Result, SqlState, TableId, Timestamp, error};
use parking_lot::Mutex;
use ring::rand::SystemRandom;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::heavy::Venue;
use crate::server::Node;
use crate::session::{Session, micros_since_1970};

/// With the node's 12 bits, a pid stays a positive 32-bit number.
const SESSION_BITS: u32 = 19;

/// How much of a statement's text is shown.
pub const SHOWN_BYTES: usize = 1024;

/// How long another node may take to answer a question about its sessions.
pub const PEER_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Activity {
    pub pid: u32,
    pub secret: u32,
    pub role: Arc<str>,
    /// Tells its role from an earlier or later one of the same name.
    pub identity: Arc<str>,
    pub role_oid: Oid,
    /// As it was at the login.
    pub database: Arc<Database>,
    pub address: SocketAddr,
    pub connected: i64,
    doing: Mutex<Doing>,
    /// The snapshot that its open transaction has exported.
    pub exported: Mutex<Weak<Timestamp>>,
    pub awaited: Mutex<Weak<AwaitedTable>>,
    pub leases: Arc<lg_txn::LeaseUsers>,
    /// The nodes whose rows a view has left out, until its client is warned.
    pub unheard: Mutex<BTreeSet<NodeId>>,
    /// Among its role's connections, if those are limited.
    pub place: OnceLock<lg_query::Place>,
    venue: Venue,
    terminated: AtomicBool,
    ending: OnceLock<Ending>,
    waker: AtomicWaker,
}

/// Why a session is terminated, if no administrator asked for that.
#[derive(Clone, Copy)]
pub enum Ending {
    LostLock,
    MissedNotification,
    TransactionTimeout,
}

/// A table whose line a session leaves now and then, to let writers pass. Meanwhile no owner knows that it waits.
pub struct AwaitedTable {
    pub id: TableId,
    /// Also names the waiter, whose transaction changes with each turn.
    pub since: Timestamp,
}

/// Times are in microseconds since 1970.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Doing {
    pub application: String,
    pub statement: Arc<str>,
    pub statement_started: Option<i64>,
    pub statement_ended: Option<i64>,
    pub transaction_started: Option<i64>,
    pub active: bool,
    pub failed: bool,
    pub has_written: bool,
    /// From `pg_current_xact_id`.
    pub transaction_id: Option<i64>,
}

impl Doing {
    pub fn is_busy(&self) -> bool {
        self.active || self.transaction_started.is_some()
    }

    /// For a transaction that writes. Few have an id, so the others show the time at which they began.
    pub fn backend_xid(&self) -> Option<i64> {
        // A write that its row's owner computes leaves no trace here but its text.
        let is_verb = |word: &str| {
            ["insert", "update", "delete", "merge"].iter().any(|verb| word.eq_ignore_ascii_case(verb))
        };
        let words = || {
            self.statement
                .split(|own: char| !own.is_alphanumeric() && own != '_')
                .filter(|own| !own.is_empty())
        };
        let is_query = words().next().is_some_and(|first| first.eq_ignore_ascii_case("select"));
        let is_writing = self.active && !is_query && words().any(is_verb);
        let number = self.transaction_id.or(self.transaction_started).or(self.statement_started);
        number.filter(|_| self.has_written || is_writing)
    }
}

/// [`lg_tablet::protocol::role_name`] reads the name back.
fn identity(role: &Role) -> String {
    format!("{}\0{}", role.name, role.oid)
}

pub fn role_of(identity: &str) -> Oid {
    identity.split_once('\0').and_then(|(_, oid)| oid.parse().ok()).unwrap_or(0)
}

/// The roles whose sessions someone has a right to, by their numbers. `None` is all.
#[derive(Clone, Serialize, Deserialize)]
pub struct Roles(Option<Vec<Oid>>);

impl Roles {
    /// Those that `role` is a member of, itself included, if they pass the `test`.
    pub fn open_to(catalog: &Catalog, role: Oid, test: impl Fn(&Role) -> bool) -> Roles {
        let name = catalog.entry(role).map_or("", |own| own.name());
        let groups = catalog.roles().filter(|other| catalog.acts_as(name, &other.name) && test(other));
        Roles((!catalog.is_superuser(name)).then(|| groups.map(|other| other.oid).chain([role]).collect()))
    }

    pub fn has(&self, role: Oid) -> bool {
        self.0.as_ref().is_none_or(|all| all.contains(&role))
    }
}

pub fn shortened(text: &str) -> &str {
    &text[..text.floor_char_boundary(SHOWN_BYTES)]
}

/// What others may see of a statement. One that sets a password is cut short before it.
pub fn shown(text: &str) -> &str {
    let text = shortened(text);
    let defines = text.get(..2).is_some_and(|start| {
        !["se", "up", "in", "de", "be", "co", "wi", "me"].iter().any(|verb| start.eq_ignore_ascii_case(verb))
    });
    let secret = defines
        .then(|| text.as_bytes().windows(8).position(|word| word.eq_ignore_ascii_case(b"password")))
        .flatten();
    &text[..secret.unwrap_or(text.len())]
}

pub fn node_of(pid: u32) -> NodeId {
    NodeId((pid >> SESSION_BITS) as u16)
}

impl Activity {
    /// Unlike its pid, this is never used again.
    pub fn id(&self) -> (u32, i64) {
        (self.pid, self.connected)
    }

    pub fn doing(&self) -> parking_lot::MutexGuard<'_, Doing> {
        self.doing.lock()
    }

    pub fn statement(&self) -> Arc<str> {
        self.doing().statement.clone()
    }

    /// Returns the time.
    pub fn start(&self, statement: Arc<str>) -> i64 {
        let (mut doing, now) = (self.doing(), micros_since_1970());
        (doing.statement, doing.statement_started, doing.active) = (statement, Some(now), true);
        now
    }

    pub fn interrupt(&self, terminate: bool) {
        self.terminated.fetch_or(terminate, SeqCst);
        self.venue.work().cancel();
        self.waker.wake();
    }

    pub fn end(&self, why: Ending) {
        self.ending.get_or_init(|| why);
        self.interrupt(true);
    }

    pub fn interruption(&self, running: bool) -> Option<Error> {
        if self.terminated.load(SeqCst) {
            return Some(match self.ending.get() {
                Some(Ending::LostLock) => lg_txn::lost_advisory_lock(),
                Some(Ending::MissedNotification) => {
                    error!(CONNECTION_FAILURE, "terminating connection because it may have missed a notification")
                        .with_detail("A node has failed, or the client is too far behind. Connect, LISTEN, and look for work again.")
                }
                Some(Ending::TransactionTimeout) => {
                    Error::new(SqlState::TRANSACTION_TIMEOUT, "terminating connection due to transaction timeout")
                }
                None => error!(ADMIN_SHUTDOWN, "terminating connection due to administrator command"),
            });
        }
        (running && self.venue.work().is_cancelled()).then(lg_memory::cancelled)
    }

    /// Only a `running` statement can be cancelled.
    pub fn poll_interrupted(&self, context: &mut Context, running: bool) -> Poll<Error> {
        self.waker.register(context.waker());
        self.interruption(running).map_or(Poll::Pending, Poll::Ready)
    }
}

/// Whether the connection ends with this error.
pub fn is_fatal(error: &Error) -> bool {
    error.state.is_fatal()
}

/// One node's sessions.
#[derive(Default)]
pub struct Sessions(Mutex<(BTreeMap<u32, Arc<Activity>>, u32)>);

impl Sessions {
    pub fn add(
        &self,
        node: NodeId,
        role: &Role,
        database: Arc<Database>,
        limit: usize,
        address: SocketAddr,
        venue: Venue,
    ) -> Result<Arc<Activity>> {
        let secret = ring::rand::generate(&SystemRandom::new())
            .map_err(|_| Error::internal("the system gave no randomness"))?;
        let (all, last) = &mut *self.0.lock();
        if all.len() >= limit {
            return Err(error!(TOO_MANY_CONNECTIONS, "this node already has {} connections", all.len()));
        }
        let pid = loop {
            *last = (*last + 1) % (1 << SESSION_BITS);
            let pid = u32::from(node.0) << SESSION_BITS | *last;
            if !all.contains_key(&pid) {
                break pid;
            }
        };
        let (doing, terminated, ending, waker) = Default::default();
        let (secret, connected) = (u32::from_be_bytes(secret.expose()), micros_since_1970());
        let activity = Arc::new(Activity {
            pid,
            secret,
            role: role.name.as_str().into(),
            identity: identity(role).into(),
            role_oid: role.oid,
            database,
            address,
            connected,
            doing,
            exported: Default::default(),
            awaited: Default::default(),
            unheard: Default::default(),
            leases: Arc::default(),
            venue,
            terminated,
            ending,
            place: OnceLock::new(),
            waker,
        });
        all.insert(pid, activity.clone());
        Ok(activity)
    }

    pub fn remove(&self, pid: u32) {
        self.0.lock().0.remove(&pid);
    }

    pub fn get(&self, pid: u32) -> Option<Arc<Activity>> {
        self.0.lock().0.get(&pid).cloned()
    }

    pub fn count(&self) -> usize {
        self.0.lock().0.len()
    }

    pub fn all(&self) -> Vec<Arc<Activity>> {
        self.0.lock().0.values().cloned().collect()
    }

    /// Whether there is such a session.
    pub fn signal(&self, signal: &Signal) -> Result<bool> {
        let Some(target) = self.get(signal.pid) else { return Ok(false) };
        match &signal.from {
            Sender::Client { secret } if *secret == target.secret => {}
            Sender::Role(roles) if roles.has(target.role_oid) => {}
            _ => {
                return Err(error!(
                    INSUFFICIENT_PRIVILEGE,
                    "permission denied to signal another role's session"
                ));
            }
        }
        target.interrupt(signal.terminate);
        Ok(true)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Signal {
    pub pid: u32,
    pub terminate: bool,
    pub from: Sender,
}

#[derive(Serialize, Deserialize)]
pub enum Sender {
    Client { secret: u32 },
    Role(Roles),
}

impl Call for Signal {
    const METHOD: u16 = 0x700;
    type Reply = Result<bool>;
}

impl Signal {
    pub async fn send(&self, node: &Node) -> Result<bool> {
        let target = node_of(self.pid);
        if !node.control.map().nodes.contains_key(&target) {
            return Ok(false);
        }
        match timeout(PEER_TIMEOUT, node.net.call(target, Lane::Commit, self)).await {
            Ok(Ok(answer)) => answer,
            _ => Err(error!(SYSTEM_ERROR, "node {target}, which has that session, did not answer")),
        }
    }
}

pub async fn signal_backend(session: &mut Session, pid: i64, terminate: bool) -> Result<bool> {
    let Ok(pid) = u32::try_from(pid) else { return Ok(false) };
    let from = Sender::Role(Roles::open_to(&session.catalog(), session.role_oid, |role| !role.superuser));
    Signal { pid, terminate, from }.send(&session.node).await
}
