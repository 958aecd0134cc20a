//! Accepts clients, and logs them in.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use lg_catalog::{DATABASE, DATABASE_ALIAS, Database, Privilege};
use lg_catalog_store::{Spare, Store};
use lg_mux::Net;
use lg_query::Engine;
use lg_shard::Disk;
use lg_threads::crowd::Homes;
use lg_txn::Gateway;
use lg_types::cluster::Control;
use lg_types::{Error, Host, Result, error};
use lg_wire::{Greeting, Login, Severity};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::activity::{Sender, Sessions, Signal};
use crate::connection::Connection;
use crate::heavy::Venue;
use crate::last_run::LastRun;
use crate::run::Hints;
use crate::session::Session;
use crate::settings::Settings;
use crate::statement::Plans;
use crate::syntax::refuse;
use crate::{ADMIN, Access, Usage};

/// Sessions on one node. A superuser may use the spare ones beyond that.
const MAX_CONNECTIONS: usize = 20_000;
const SPARE_CONNECTIONS: usize = 100;

/// Of the process's file descriptors, clients leave this many, or a quarter, to files and other nodes.
const RESERVED_FILES: usize = 2048;

const LOGIN_TIMEOUT: Duration = Duration::from_secs(20);

/// Past this many logins under way the oldest is dropped, so silent strangers cannot keep clients out.
const MAX_LOGINS: usize = 10_000;

/// More TLS handshakes than this at once would hold up the sessions on their thread.
const LIGHT_LOGINS: usize = 8;

/// How long running transactions have to end when the node stops.
const STOP_GRACE: Duration = Duration::from_secs(3);

pub struct Config {
    pub host: Arc<Host>,
    pub net: Net,
    pub control: Arc<dyn Control>,
    pub gateway: Arc<Gateway>,
    pub engine: Arc<Engine>,
    pub disk: Arc<dyn Disk>,
    pub listener: TcpListener,
    pub homes: Homes,
    pub access: Access,
}

/// What a node's sessions share.
pub struct Node {
    pub host: Arc<Host>,
    pub net: Net,
    pub control: Arc<dyn Control>,
    pub gateway: Arc<Gateway>,
    pub engine: Arc<Engine>,
    pub store: Arc<Store<Plans>>,
    pub hints: Hints,
    pub bodies: crate::routine::Bodies,
    pub kept_catalogs: crate::session::KeptCatalogs,
    pub token_limit: Arc<crate::store::TokenLimit>,
    pub spare: Arc<Spare>,
    pub sessions: Sessions,
    pub audiences: crate::notify::Audiences,
    pub usage: Arc<Usage>,
    /// For sessions and logins together.
    max_sockets: usize,
    last_run: LastRun,
    access: ArcSwap<Access>,
    /// Held to replace `access`, and to add a session that rests on it.
    entry: Mutex<()>,
    /// By order of arrival. Dropping a sender ends that login.
    logins: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
}

impl Node {
    /// For what the nodes of a release before `version` would not understand.
    pub fn check_finalized(&self, version: lg_types::release::Version, what: &str) -> Result<()> {
        if self.host.finalized_version() < version {
            return Err(Error::unsupported(format_args!("{what}, during an upgrade,"))
                .with_detail("leasegrid finalize turns it on."));
        }
        Ok(())
    }
}

pub type Inventory = lg_catalog_store::Inventory<Plans>;

pub struct Server {
    node: Arc<Node>,
    accepting: JoinHandle<()>,
}

/// Serves SQL on the current runtime.
pub fn start(config: Config) -> Server {
    let Config { host, net, control, gateway, engine, disk, listener, homes, access } = config;
    let store = Store::start(gateway.clone(), crate::resolve::upgrade);
    let (hints, bodies, sessions, logins, entry) = Default::default();
    let spare = Spare::start(gateway.clone(), control.clone(), net.clone(), disk);
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile)
        .current
        .map_or(usize::MAX, |limit| limit as usize);
    let max_sockets = files - RESERVED_FILES.min(files / 4);
    let node = Arc::new(Node {
        token_limit: crate::store::TokenLimit::start(gateway.clone()),
        host,
        net,
        control,
        gateway,
        engine,
        store,
        hints,
        bodies,
        kept_catalogs: Default::default(),
        spare,
        sessions,
        audiences: Default::default(),
        usage: Arc::default(),
        max_sockets,
        last_run: LastRun::just_ended(),
        access: ArcSwap::from_pointee(access),
        entry,
        logins,
    });
    let own = node.clone();
    node.net.serve(move |_, signal: Signal, responder| responder.reply(&own.sessions.signal(&signal)));
    node.serve_announcements();
    node.serve_snapshots();
    crate::system::serve(&node);
    crate::call::serve(&node);
    crate::notify::serve(&node);
    tokio::spawn(crate::ddl::sweep_temporary_schemas(Arc::downgrade(&node)));
    node.engine.storage.serve::<crate::run::Rework>();
    lg_archive::serve(&node.engine.storage, node.gateway.clone());
    Server { accepting: tokio::spawn(accept(node.clone(), listener, homes)), node }
}

impl Server {
    pub fn inventory(&self) -> Inventory {
        let Node { store, spare, control, .. } = &*self.node;
        Inventory { store: store.clone(), spare: spare.clone(), control: control.clone() }
    }

    pub fn usage(&self) -> Arc<Usage> {
        self.node.usage.clone()
    }

    /// Sessions go on, but for those that logged in with a password which this replaces.
    pub fn set_access(&self, access: Access) {
        let new = Arc::new(access);
        let _no_logins = self.node.entry.lock();
        if self.node.access.swap(new.clone()).admin_password != new.admin_password {
            let sessions = self.node.sessions.all().into_iter();
            sessions.filter(|own| &*own.role == ADMIN).for_each(|own| own.interrupt(true));
        }
    }

    pub fn connections(&self) -> usize {
        self.node.sessions.count()
    }

    /// Takes no more clients, and ends each session once it is outside a transaction, or soon anyway.
    pub async fn stop(self) {
        self.accepting.abort();
        let started = tokio::time::Instant::now();
        while let sessions = self.node.sessions.all()
            && !sessions.is_empty()
            && started.elapsed() < 2 * STOP_GRACE
        {
            for session in sessions {
                let busy = { session.doing().is_busy() };
                if !busy || started.elapsed() > STOP_GRACE {
                    session.interrupt(true);
                }
            }
            sleep(Duration::from_millis(10)).await;
        }
    }
}

async fn accept(node: Arc<Node>, listener: TcpListener, homes: Homes) {
    let crowds = homes.clone();
    node.gateway.probe_through(move || {
        let crowds = crowds.clone();
        Box::pin(async move { crowds.wait_in_line().await })
    });
    for arrival in 0.. {
        let move_home = |(socket, address): (TcpStream, _)| {
            let home = homes.emptiest();
            let _home = home.runtime.enter();
            Ok((TcpStream::from_std(socket.into_std()?)?, address, home))
        };
        match listener.accept().await.and_then(move_home) {
            Ok((socket, address, home)) => {
                let (venue, at, pool) = (Venue::default(), home.clone(), node.host.statement_runtime());
                let (login, own) =
                    (receive(node.clone(), venue.clone(), socket, address, arrival), venue.clone());
                let serve = |connection: Box<Connection>| {
                    let state = connection.state();
                    own.start(&{ at }, pool, connection.serve(), &state);
                };
                venue.start(
                    home,
                    node.host.statement_runtime(),
                    async { login.await.map_or((), serve) },
                    &[],
                );
                // So that it is counted, and another dropped for it, before the next takes a descriptor.
                if arrival % 16 == 0 {
                    tokio::task::yield_now().await;
                }
            }
            Err(cause) => {
                tracing::warn!(%cause, "a SQL connection could not be accepted");
                node.logins.lock().pop_first();
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn receive(
    node: Arc<Node>,
    venue: Venue,
    socket: TcpStream,
    address: SocketAddr,
    arrival: u64,
) -> Option<Box<Connection>> {
    let (keep, dropped) = oneshot::channel();
    let crowded = {
        let mut logins = node.logins.lock();
        logins.insert(arrival, keep);
        if logins.len() > MAX_LOGINS.min(node.max_sockets.saturating_sub(node.sessions.count())) {
            logins.pop_first();
        }
        logins.len() > LIGHT_LOGINS
    };
    venue.heavy_if(crowded).await;
    let connection = tokio::select! {
        connection = Box::pin(timeout(LOGIN_TIMEOUT, log_in(&node, venue, socket, address))) => connection.ok().flatten(),
        _ = dropped => None,
    };
    node.logins.lock().remove(&arrival);
    connection
}

async fn log_in(
    node: &Arc<Node>,
    venue: Venue,
    socket: TcpStream,
    address: SocketAddr,
) -> Option<Box<Connection>> {
    socket.set_nodelay(true).ok()?;
    // A client whose machine has vanished would otherwise keep its session for ever.
    let keepalive = socket2::TcpKeepalive::new()
        .with_time(Duration::from_secs(60))
        .with_interval(Duration::from_secs(10));
    socket2::SockRef::from(&socket).set_tcp_keepalive(&keepalive).ok()?;
    let mut login = match lg_wire::greet(socket, &node.access.load_full().tls).await.ok()? {
        Greeting::Login(login) => login,
        Greeting::Cancel { pid, secret, mut socket } => {
            // The sender is told nothing, but waits for the socket to close before its next statement.
            let _ = Signal { pid, terminate: false, from: Sender::Client { secret } }.send(node).await;
            return socket.close(&mut Default::default()).await.ok().and(None);
        }
    };
    match admit(node, venue, &mut login, address).await {
        Ok(session) => Some(Box::new(Connection::new(login.socket, login.writer, session))),
        Err(error) => {
            tracing::debug!(%address, error = ?error.message, "a login failed");
            login.writer.report(Severity::Fatal, &error);
            login.socket.close(&mut login.writer).await.ok().and(None)
        }
    }
}

async fn admit(node: &Arc<Node>, venue: Venue, login: &mut Login, address: SocketAddr) -> Result<Session> {
    let parameters = login.parameters.clone()?;
    let named =
        |wanted: &str| parameters.iter().find(|(name, _)| name == wanted).map(|(_, value)| value.as_str());
    if !login.encrypted && !address.ip().to_canonical().is_loopback() {
        return Err(error!(
            INVALID_AUTHORIZATION,
            "clients on other machines must use TLS: connect with sslmode=require"
        ));
    }
    let name = named("user").ok_or_else(|| error!(INVALID_AUTHORIZATION, "no user name was given"))?;
    Box::pin(node.last_run.pass(node)).await;
    node.store.mark_in_use();
    let not_now = |error: Error| error!(CANNOT_CONNECT_NOW, "{}", error.message);
    if name != ADMIN {
        // No owner would refuse a password that was replaced while this node stood still.
        node.store.check().await.map_err(not_now)?;
    }
    let find_role = || node.store.known().catalog.role(name).cloned();
    let access = node.access.load_full();
    let verifier = match find_role().and_then(|role| role.verifier.clone()) {
        _ if name == ADMIN => access.admin_verifier(&node.host).await,
        Some(verifier) => verifier,
        None => lg_wire::decoy_verifier(&access.admin_password, name),
    };
    login.authenticate(name, &verifier).await?;
    if name != ADMIN {
        node.confirm_catalog().await.map_err(not_now)?;
    }
    // The password may have changed meanwhile, or the copy have been old.
    let role = find_role().filter(|role| name == ADMIN || role.verifier.as_ref() == Some(&verifier));
    let role = role.ok_or_else(|| lg_wire::wrong_password(name))?;
    if !role.login {
        return Err(error!(INVALID_AUTHORIZATION, "role \"{name}\" is not permitted to log in"));
    }
    let database =
        open_database(node, named("database").filter(|own| !own.is_empty()).unwrap_or(DATABASE), name)
            .await?;
    let is_replication = named("replication") == Some("database");
    if is_replication {
        crate::replication::check_may_replicate(&node.store.known().catalog, name)?;
    }
    let mut settings = Settings::default();
    if !role.superuser || named("application_name") != Some(lg_types::CLUSTER_COMMAND) {
        settings.set_all(&database.settings)?;
    }
    settings.set_all(&role.settings)?;
    let settings = startup_settings(settings, &parameters, role.superuser)?;
    refuse([(settings.role.is_some(), "starting a session with SET ROLE")])?;
    // Room stays for logins, if only to refuse them.
    let usual = MAX_CONNECTIONS.min(node.max_sockets.saturating_sub(2 * SPARE_CONNECTIONS));
    let limit = if role.superuser { usual + SPARE_CONNECTIONS } else { usual };
    let memory = lg_memory::usage();
    if memory.held > memory.budget && !role.superuser {
        return Err(error!(OUT_OF_MEMORY, "this node's clients have used up its memory: connect to another"));
    }
    let place = node.take_connection(&role).await?;
    let activity = {
        let _entry = node.entry.lock();
        if name == ADMIN && node.access.load().admin_password != access.admin_password {
            return Err(lg_wire::wrong_password(name));
        }
        node.sessions.add(node.host.node, &role, database, limit, address, venue.clone())?
    };
    match place {
        Some(place) => drop(activity.place.set(place)),
        // The limit may have come during the login.
        None => node.count_session(&activity),
    }
    let mut session = Session::new(node.clone(), venue, activity, settings);
    session.is_replication = is_replication;
    session.came_by_alias = named("database") == Some(DATABASE_ALIAS);
    Ok(session)
}

/// The administrator can enter the first one while the catalog cannot be read.
async fn open_database(node: &Node, name: &str, role: &str) -> Result<Arc<Database>> {
    if !node.store.known().catalog.database(name).is_ok_and(|own| own.name == DATABASE) {
        node.store.try_refresh().await.map_err(|error| error!(CANNOT_CONNECT_NOW, "{}", error.message))?;
    } else if !node.store.is_trusted() {
        let _ = timeout(crate::session::BRIEF_CHECK, node.store.refresh()).await;
    }
    let catalog = &node.store.known().catalog;
    let database = catalog.database(name)?;
    if !catalog.allows(role, &database.access, Privilege::Connect) {
        return Err(error!(INSUFFICIENT_PRIVILEGE, "permission denied for database \"{name}\"")
            .with_detail("User does not have CONNECT privilege."));
    }
    Ok(database.clone())
}

fn startup_settings(
    mut settings: Settings,
    parameters: &[(String, String)],
    is_superuser: bool,
) -> Result<Settings> {
    let mut set = |name: &str, value: &str| {
        crate::settings::check_right(name, || is_superuser).and_then(|()| settings.set(name, value))
    };
    for (name, value) in parameters {
        match name.as_str() {
            "user" | "database" => {}
            "replication" if crate::settings::boolean(name, value) == Ok(false) => {}
            "replication" if value == "database" => {}
            "replication" => return Err(Error::unsupported("a connection for physical replication")),
            // `-c name=value` or `--name=value`, where a backslash keeps a space.
            "options" => {
                for option in value.replace("\\ ", "\0").split_whitespace().filter(|word| *word != "-c") {
                    let setting = option
                        .strip_prefix("-c")
                        .or(option.strip_prefix("--"))
                        .unwrap_or(option)
                        .split_once('=');
                    let (name, value) = setting.ok_or_else(|| {
                        error!(SYNTAX_ERROR, "invalid option \"{option}\": expected -c name=value")
                    })?;
                    set(&name.replace('-', "_"), &value.replace('\0', " "))?;
                }
            }
            _ => set(name, value)?,
        }
    }
    Ok(settings)
}
