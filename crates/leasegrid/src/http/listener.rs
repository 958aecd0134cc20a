//! Accepts HTTP and HTTPS on one port, and bounds what slow or idle clients can hold.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::{Extension, Router};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

/// Far more than scrapers, probes and consoles need. Further ones wait in the kernel's queue.
const MAX_CONNECTIONS: usize = 256;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection serves one request.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);

/// Whether nobody on the network could have read this request.
#[derive(Clone, Copy)]
pub struct Private(pub bool);

/// A connection's time limit, which an administrator's long request may lift.
#[derive(Clone, Default)]
pub struct Deadline(Arc<OnceLock<()>>);

impl Deadline {
    pub fn lift(&self) {
        self.0.get_or_init(|| ());
    }

    async fn passed(self) {
        sleep(CONNECTION_TIMEOUT).await;
        if self.0.get().is_some() {
            std::future::pending().await
        }
    }
}

/// Commands ask for the nodes' own certificate, since others may have the public one's key.
#[derive(Clone)]
pub struct Tls {
    pub public: Arc<ServerConfig>,
    pub cluster: Arc<ServerConfig>,
}

impl Tls {
    async fn accept(self, socket: TcpStream) -> std::io::Result<TlsStream<TcpStream>> {
        let start = LazyConfigAcceptor::new(Default::default(), socket).await?;
        let is_command = start.client_hello().server_name() == Some(lg_mux::NODE_NAME);
        start.into_stream(if is_command { self.cluster } else { self.public }).await
    }
}

pub async fn accept(listener: TcpListener, tls: impl Fn() -> Tls, routes: Router) {
    let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(place) = room.clone().acquire_owned().await {
        let Ok((socket, _)) = listener.accept().await else {
            // Out of file descriptors, most likely.
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let deadline = Deadline::default();
        let serving = serve(socket, tls(), routes.clone().layer(Extension(deadline.clone())));
        tokio::spawn(async move {
            tokio::select! {
                _ = serving => {}
                () = deadline.passed() => {}
            }
            drop(place);
        });
    }
}

async fn serve(socket: TcpStream, tls: Tls, routes: Router) -> anyhow::Result<()> {
    let mut first = [0];
    timeout(REQUEST_TIMEOUT, socket.peek(&mut first)).await??;
    if first == [lg_tls::HANDSHAKE] {
        return answer(timeout(REQUEST_TIMEOUT, tls.accept(socket)).await??, routes, true).await;
    }
    let peer = socket.peer_addr()?.ip().to_canonical();
    let same_machine = peer.is_loopback() || peer == socket.local_addr()?.ip().to_canonical();
    answer(socket, routes, same_machine).await
}

async fn answer(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    routes: Router,
    private: bool,
) -> anyhow::Result<()> {
    let service = TowerToHyperService::new(routes.layer(Extension(Private(private))));
    let mut http = hyper::server::conn::http1::Builder::new();
    http.keep_alive(false)
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .max_buf_size(16 << 10);
    Ok(http.serve_connection(TokioIo::new(socket), service).await?)
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// What a client gets from a handler that takes twice the time limit.
    async fn slow_answer(lifts: bool) -> String {
        let slow = move |Extension(deadline): Extension<Deadline>| async move {
            if lifts {
                deadline.lift();
            }
            tokio::time::pause();
            sleep(2 * CONNECTION_TIMEOUT).await;
            "done"
        };
        let config = ServerConfig::builder_with_provider(lg_tls::certificate::provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let none =
            Arc::new(config.with_cert_resolver(Arc::new(rustls::server::ResolvesServerCertUsingSni::new())));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        let tls = Tls { public: none.clone(), cluster: none };
        tokio::spawn(accept(listener, move || tls.clone(), Router::new().route("/", get(slow))));
        let mut answer = String::new();
        client.read_to_string(&mut answer).await.unwrap();
        answer
    }

    #[tokio::test]
    async fn a_slow_request_is_cut_off() {
        assert_eq!(slow_answer(false).await, "");
    }

    #[tokio::test]
    async fn a_request_that_lifts_its_deadline_is_answered() {
        assert!(slow_answer(true).await.ends_with("done"));
    }
}
