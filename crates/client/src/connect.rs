//! From a URL to a connection that is logged in.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use lg_tls::{Stream, certificate};
use lg_types::SqlState;
use lg_types::release::Release;
use lg_types::{Error, Result, error, release};
use postgres_protocol::message::frontend;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{
    WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, NamedGroup, SignatureScheme};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio_postgres::config::{Config, Host, SslMode};

use crate::{Client, broken};

const KEEPALIVE: Duration = Duration::from_secs(5);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// A `postgresql://` URL. It prints as `host:port`, without its password.
#[derive(Clone)]
pub struct Url {
    pub host: String,
    pub port: u16,
    config: Arc<Config>,
}

impl FromStr for Url {
    type Err = Error;

    fn from_str(url: &str) -> Result<Url> {
        let invalid = |cause: &dyn fmt::Display| {
            error!(INVALID_PARAMETER_VALUE, "expected postgresql://USER:PASSWORD@HOST:PORT/DATABASE: {cause}")
        };
        let config = Config::from_str(url).map_err(|error| match url.contains("sslmode=verify-") {
            true => error!(
                FEATURE_NOT_SUPPORTED,
                "this command checks no certificate: give sslmode=require, and no sslrootcert"
            ),
            false => invalid(&error),
        })?;
        let ([Host::Tcp(host)], Some(_)) = (config.get_hosts(), config.get_user()) else {
            return Err(invalid(&"it needs a user and one host"));
        };
        let port = config.get_ports().first().copied().unwrap_or(5432);
        Ok(Url { host: host.clone(), port, config: Arc::new(config) })
    }
}

impl Url {
    /// The same login, but free of what its database's owner has set with `ALTER DATABASE`.
    pub fn for_whole_cluster(&self) -> Url {
        let mut url = self.clone();
        Arc::make_mut(&mut url.config).application_name(lg_types::CLUSTER_COMMAND);
        url
    }

    /// The same login at another `host:port`.
    pub fn at(&self, address: &str) -> Option<Url> {
        let (host, port) = address.rsplit_once(':')?;
        Some(Url { host: host.trim_matches(['[', ']']).into(), port: port.parse().ok()?, ..self.clone() })
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}

impl fmt::Debug for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl Client {
    /// To any server that speaks PostgreSQL's protocol.
    pub async fn connect(url: &Url) -> Result<Client> {
        Client::connect_within_time(url, false).await
    }

    /// To a server that proves that it knows the password, and whose active version this release speaks.
    pub async fn connect_to_cluster(url: &Url) -> Result<Client> {
        Client::connect_within_time(url, true).await
    }

    async fn connect_within_time(url: &Url, is_cluster: bool) -> Result<Client> {
        let connecting = async {
            let (socket, (input, output, prepared)) = (open(url).await?, Default::default());
            let certificate = socket.peer_certificate().cloned();
            let mut client = Client { socket, input, output, prepared, patience: None };
            client.log_in(&url.config, certificate.as_deref(), is_cluster).await?;
            if is_cluster {
                client.check_release().await?;
            }
            Ok(client)
        };
        let connected = tokio::time::timeout(CONNECT_TIMEOUT, connecting).await;
        let connected = connected.unwrap_or_else(|_| Err(broken("no answer")));
        connected.map_err(|error| Error {
            message: format!("cannot connect to {url}: {}", error.message),
            ..error
        })
    }

    async fn check_release(&mut self) -> Result<()> {
        let version: String = self.run("SELECT version()").await?.only_row()?.get(0)?;
        let theirs = version.split_once("(Leasegrid ").and_then(|(_, rest)| rest.strip_suffix(')'));
        let (theirs, own) =
            (theirs.ok_or_else(|| error!(FEATURE_NOT_SUPPORTED, "it is not Leasegrid"))?, Release::own());
        if theirs == own.name {
            return Ok(());
        }
        match self.run("SELECT max(active_version) FROM leasegrid.nodes").await {
            Ok(active) if own.speaks(active.only_row()?.get(0)?) => Ok(()),
            Err(error) if error.state != SqlState::UNDEFINED_COLUMN => Err(error),
            _ => Err(release::refusal(theirs, &own.name)),
        }
    }
}

/// All of the host's addresses at once, since any of them may drop packets.
async fn dial(url: &Url) -> Result<TcpStream> {
    let addresses = lookup_host((url.host.as_str(), url.port)).await.map_err(broken)?;
    let mut attempts = JoinSet::from_iter(addresses.map(TcpStream::connect));
    let mut failure = broken("the host has no address");
    while let Some(attempt) = attempts.join_next().await {
        match attempt.map_err(broken)? {
            Ok(socket) => return Ok(socket),
            Err(error) => failure = broken(error),
        }
    }
    Err(failure)
}

async fn open(url: &Url) -> Result<Stream> {
    let mut socket = dial(url).await?;
    socket.set_nodelay(true).map_err(broken)?;
    // A machine that loses power closes nothing, and an answer from it would be awaited for ever.
    let keepalive =
        socket2::TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE).with_retries(3);
    socket2::SockRef::from(&socket).set_tcp_keepalive(&keepalive).map_err(broken)?;
    let mode = url.config.get_ssl_mode();
    if mode == SslMode::Disable {
        return Ok(Stream::plain(socket));
    }
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    socket.write_all(&request).await.map_err(broken)?;
    match (socket.read_u8().await.map_err(broken)?, mode) {
        (b'S', _) => {}
        (_, SslMode::Prefer) => return Ok(Stream::plain(socket)),
        _ => return Err(broken("the server does not offer TLS")),
    }
    let name = ServerName::try_from(url.host.clone()).map_err(broken)?;
    Stream::connect(socket, tls_with_any_certificate()?, name).await.map_err(broken)
}

/// libpq's `sslmode=prefer` and `require`. The server must hold its certificate's key, but the caller has yet to
/// learn whose that is.
fn tls_with_any_certificate() -> Result<Arc<rustls::ClientConfig>> {
    let mut provider = certificate::provider();
    // A key is made for the first group, and P-384's would be over half of a login's work at both ends.
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
    let verifier = Arc::new(AnyCertificate(provider.signature_verification_algorithms));
    let builder =
        rustls::ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
    let tls =
        builder.map_err(broken)?.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth();
    Ok(Arc::new(tls))
}

#[derive(Debug)]
struct AnyCertificate(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let key = certificate::public_key(certificate).map_err(|_| CertificateError::BadEncoding)?;
        verify_tls13_signature_with_raw_key(message, &key, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
