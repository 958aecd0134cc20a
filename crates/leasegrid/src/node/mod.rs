//! One node as a process: its sockets, threads and signals, around the services of the other crates.
//!
//! Nothing depends on a clean stop. SIGTERM only hands tablets over first, so that nobody has to wait
//! for a takeover; SIGINT stops at once.

mod addresses;
pub mod allocator;
mod config;
pub mod directory;
mod found;
mod log;
mod memory;
mod probes;
mod reload;
mod resident;

use std::net::{IpAddr, SocketAddr};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use arc_swap::ArcSwap;
use lg_control::Exit;
use lg_mux::{Names, Net};
use lg_shard::RealDisk;
use lg_threads::crowd::Homes;
use lg_types::Host;
use lg_types::cluster::Control;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use self::config::Config;
pub use self::config::{NodeArgs, host_name};
use crate::http;
use crate::secrets::Secrets;

/// The exit code of a node that the cluster will not take back. Restarting it is useless.
pub const REMOVED: u8 = 3;
/// The exit code of a node that found one of its ports in use.
pub const PORT_TAKEN: u8 = 4;
/// The exit code of a node whose directory holds another cluster's data.
pub const FOREIGN: u8 = 5;
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(20);
/// A start waits this long for the name server, if it has an older answer. One that is down costs 5 s.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(6);

pub fn run(args: NodeArgs) -> Result<ExitCode> {
    memory::avoid_huge_pages();
    allocator::keep_priorities_apart()?;
    let config = args.resolve()?;
    log::start()?;
    abort_on_panic();
    resident::watch(config.memory)?;
    if config.seat && config.threads.threads > 1 {
        lg_threads::seats::keep(config.id.0.into(), config.threads.local_nodes)?;
    }

    let host = Host::real(config.id);
    lg_value::follow_version_of(host.clone());
    let ended = lg_threads::busy::run(config.threads, |homes| serve(config, host, homes));
    log::flush();
    ended?
}

/// A node with one dead task would look healthy and serve nothing, so it is better gone. A panic on a
/// query thread fails only its query, or reaches here again through `Host::background`; one in a
/// client's connection ends only that. A broken invariant ends the process wherever it is found.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        let runs_queries = matches!(std::thread::current().name(), Some("prompt" | "background" | "reserve"));
        let is_caught = runs_queries || lg_sql::in_connection() || lg_types::invariant::is_contained();
        if lg_types::invariant::is_broken() || !is_caught {
            std::process::abort();
        }
    }));
}

async fn serve(config: Config, host: Arc<Host>, homes: Homes) -> Result<ExitCode> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let hang_ups = signal(SignalKind::hangup())?;
    let secrets = Secrets::load(&config.secrets)?.check_for(config.id)?;
    let _claim = directory::claim(&config, &secrets.text)?;
    let addresses = config.services.control.clone();
    let names = addresses::load(&config.dir);
    let (peer_listener, sql_listener, http_listener) = tokio::try_join!(
        listen("other nodes", &addresses.peer_addr, config.listen, &names),
        listen("SQL", &addresses.sql_addr, config.listen, &names),
        listen("HTTP", &addresses.http_addr, config.listen, &names),
    )?;
    secrets.check_usable_at(&addresses.peer_addr, &names).await?;

    tracing::info!("node {} starts: Leasegrid {}, boot {}", host.node, host.release.name, host.boot);
    let net = Net::listen_with(
        config.id,
        peer_listener,
        &secrets.credentials,
        names.clone(),
        config.quick_retransmits,
    );
    let disk = RealDisk::open(&config.dir)?;
    let node = Arc::new(lg_node::Node::start(host, net, disk.clone(), config.services).await?);
    let plane = &node.plane;
    let control: Arc<dyn Control> = plane.clone();
    let queries =
        lg_query::Config { memory_bytes: config.query_memory_bytes, spill_dir: config.dir.join("spill") };
    let (host, net) = (node.host.clone(), node.net.clone());
    let engine =
        lg_query::Engine::start(host.clone(), net.clone(), control.clone(), node.storage.clone(), queries);
    engine.serve_replans();
    let sql = lg_sql::start(lg_sql::Config {
        host,
        net,
        control,
        gateway: node.gateway.clone(),
        engine: engine.clone(),
        disk,
        listener: sql_listener,
        homes,
        access: lg_sql::Access::new(secrets.sql.clone(), secrets.text.password.clone()),
    });
    let (secrets, sql_addr) = (Arc::new(ArcSwap::from_pointee(secrets)), addresses.sql_addr.clone());
    let site = http::Site {
        node: node.clone(),
        secrets: secrets.clone(),
        sql_addr,
        inventory: sql.inventory(),
        usage: sql.usage(),
        dir: config.dir.clone(),
        logouts: http::Logouts::load(&config.dir, &node.host),
    };
    http::serve(http_listener, site);

    let run = async {
        if let Err(reason) = node.join().await {
            return reason;
        }
        tracing::info!("joined; SQL at {}, console at http://{}", addresses.sql_addr, addresses.http_addr);
        tokio::spawn(addresses::keep(node.clone(), names.clone(), config.dir.clone()));
        node.failed().await
    };
    let stop = async {
        tokio::select! {
            _ = terminate.recv() => {}
            never = reload::on_each(hang_ups, config.secrets, &addresses.peer_addr, &names, &node, &sql, &secrets) => match never {},
        }
        if plane.map().version > 0 {
            tracing::info!("asked to stop; handing tablets over");
            let _ = tokio::time::timeout(HAND_OVER_TIMEOUT, plane.hand_over()).await;
        }
        sql.stop().await;
        engine.stop().await;
    };
    tokio::select! {
        reason = run => {
            tracing::error!("stopping: {reason}");
            return Ok(match reason {
                Exit::Removed(_) => directory::note_removal(&config.dir).map(|()| REMOVED)?.into(),
                Exit::Foreign(_) => FOREIGN.into(),
                Exit::Failed(_) => ExitCode::FAILURE,
            });
        }
        () = stop => {}
        _ = interrupt.recv() => {}
    }
    tracing::info!("stopped");
    Ok(ExitCode::SUCCESS)
}

async fn listen(
    purpose: &str,
    name: &str,
    instead: Option<IpAddr>,
    names: &Arc<Names>,
) -> Result<TcpListener> {
    let listen = async {
        if let Some(ip) = instead {
            return bind(SocketAddr::new(ip, config::split_address(name)?.1));
        }
        let address = names.resolve(name, LOOKUP_PATIENCE).await?[0];
        match bind(address) {
            Ok(listener) => Ok(listener),
            // The machine may have moved since that answer.
            Err(_) => bind(names.resolve(name, Duration::MAX).await?[0]),
        }
    };
    listen.await.with_context(|| format!("cannot listen for {purpose} on {name}"))
}

fn bind(address: SocketAddr) -> Result<TcpListener> {
    let socket = socket2::Socket::new(socket2::Domain::for_address(address), socket2::Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    // A whole pool, or a whole cluster, may connect at once.
    socket.listen(4096)?;
    Ok(TcpListener::from_std(socket.into())?)
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    /// Runs itself again, to fail in a process of its own.
    #[test]
    fn a_broken_invariant_ends_the_process_where_another_panic_would_not() {
        if let Ok(failure) = std::env::var("LEASEGRID_TEST_FAILURE") {
            super::abort_on_panic();
            let query = std::thread::Builder::new().name("background".into()).spawn(move || {
                lg_types::invariant!(failure != "invariant", "for a test");
                panic!("in a query")
            });
            return assert!(query.unwrap().join().is_err());
        }
        let [invariant, other] = ["invariant", "other"].map(|failure| {
            let mut again = std::process::Command::new(std::env::current_exe().unwrap());
            again.arg("a_broken_invariant_ends").env("LEASEGRID_TEST_FAILURE", failure);
            again.current_dir(std::env::temp_dir()).output().unwrap().status
        });
        assert_eq!(
            (invariant.signal(), other.code()),
            (Some(rustix::process::Signal::ABORT.as_raw()), Some(0))
        );
    }
}
