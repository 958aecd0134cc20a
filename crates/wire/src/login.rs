//! From a new socket to an authenticated client. The caller bounds the time that this may take.

use std::sync::Arc;

use lg_tls::Stream;
use lg_tls::certificate::Binding;
use lg_types::{Error, Result, error};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::message::Fields;
use crate::{MAX_MESSAGE_BYTES, Socket, Writer, broken, scram, violation};

const VERSION_3_0: u32 = 3 << 16;
const CANCEL_REQUEST: u32 = 80877102;
const TLS_REQUEST: u32 = 80877103;
const GSS_REQUEST: u32 = 80877104;

/// All that a stranger can make the server hold.
const MAX_LOGIN_BYTES: usize = 10_000;

/// The certificate that clients are shown.
#[derive(Clone)]
pub struct Tls {
    config: Arc<rustls::ServerConfig>,
    /// Binds a login to that certificate, which defeats a man in the middle even if the client does not
    /// verify it.
    binding: Arc<Binding>,
}

impl Tls {
    /// `chain` is the PEM of the certificates that `config` shows.
    pub fn new(mut config: rustls::ServerConfig, chain: &str) -> Result<Tls> {
        fn unusable(cause: impl std::fmt::Display) -> Error {
            error!(INVALID_PARAMETER_VALUE, "{cause}")
        }
        config.alpn_protocols = vec![b"postgresql".to_vec()];
        let own = CertificateDer::from_pem_slice(chain.as_bytes()).map_err(unusable)?;
        Ok(Tls { config: config.into(), binding: Binding::of(&own).into() })
    }
}

pub enum Greeting {
    /// Keep `socket` until the cancel has been delivered.
    Cancel {
        pid: u32,
        secret: u32,
        socket: Socket,
    },
    Login(Login),
}

/// A client that has said who it claims to be.
pub struct Login {
    pub socket: Socket,
    pub writer: Writer,
    pub encrypted: bool,
    /// `user`, `database`, `options` and settings, or what is wrong with the client's first packet.
    pub parameters: Result<Vec<(String, String)>>,
    binding: Option<Arc<Binding>>,
}

/// Reads a client's first packets, and starts TLS if it asks.
pub async fn greet(mut socket: TcpStream, tls: &Tls) -> Result<Greeting> {
    let opening = negotiate(&mut socket).await?;
    let (encrypted, is_direct) =
        (!matches!(opening, Opening::Plain(_)), matches!(opening, Opening::DirectTls));
    let (packet, mut socket) = if let Opening::Plain(packet) = opening {
        (packet, Socket::new(Stream::plain(socket)))
    } else {
        let mut socket = Socket::new(Stream::accept(socket, tls.config.clone()).map_err(broken)?);
        (read_encrypted_packet(&mut socket, is_direct).await, socket)
    };
    if let Some(key) =
        packet.as_ref().ok().and_then(|packet| packet.strip_prefix(&CANCEL_REQUEST.to_be_bytes()))
    {
        let mut fields = Fields(key);
        return Ok(Greeting::Cancel { pid: fields.u32()?, secret: fields.u32()?, socket });
    }
    socket.reader.max_bytes = MAX_LOGIN_BYTES;
    let mut writer = Writer::default();
    let parameters = packet.and_then(|packet| parameters(&packet, &mut writer));
    let binding = encrypted.then(|| tls.binding.clone());
    Ok(Greeting::Login(Login { socket, writer, encrypted, parameters, binding }))
}

enum Opening {
    /// With the client's startup packet.
    Plain(Result<Vec<u8>>),
    RequestedTls,
    /// The client began with the handshake, as libpq does under `sslnegotiation=direct`.
    DirectTls,
}

async fn negotiate(socket: &mut TcpStream) -> Result<Opening> {
    let mut first = [0];
    socket.peek(&mut first).await.map_err(broken)?;
    if first == [lg_tls::HANDSHAKE] {
        return Ok(Opening::DirectTls);
    }
    let mut packet = read_packet(socket).await;
    let asks = |packet: &Result<Vec<u8>>, code: u32| {
        packet.as_ref().is_ok_and(|packet| *packet == code.to_be_bytes())
    };
    if asks(&packet, GSS_REQUEST) {
        socket.write_u8(b'N').await.map_err(broken)?;
        packet = read_packet(socket).await;
    }
    if !asks(&packet, TLS_REQUEST) {
        return Ok(Opening::Plain(packet));
    }
    socket.write_u8(b'S').await.map_err(broken)?;
    Ok(Opening::RequestedTls)
}

/// Reads no further than the packet, so plain text sent before TLS starts cannot pass as encrypted.
async fn read_packet(socket: &mut TcpStream) -> Result<Vec<u8>> {
    let mut packet = vec![0; body_length(socket.read_u32().await.map_err(broken)?)?];
    socket.read_exact(&mut packet).await.map_err(broken)?;
    Ok(packet)
}

async fn read_encrypted_packet(socket: &mut Socket, is_direct: bool) -> Result<Vec<u8>> {
    let length = body_length(Fields(&socket.take(4).await?).u32()?)?;
    // Nothing else shows that such a client meant to speak this protocol.
    if is_direct && socket.stream.protocol().is_none() {
        return Err(violation("a direct TLS connection must name the protocol \"postgresql\" by ALPN"));
    }
    socket.take(length).await
}

fn body_length(whole: u32) -> Result<usize> {
    match whole as usize {
        length @ 8..=MAX_LOGIN_BYTES => Ok(length - 4),
        _ => Err(violation("invalid length of startup packet: this port speaks the PostgreSQL protocol")),
    }
}

fn parameters(packet: &[u8], writer: &mut Writer) -> Result<Vec<(String, String)>> {
    let mut fields = Fields(packet);
    let version = fields.u32()?;
    if version >> 16 != 3 {
        return Err(Error::unsupported(format_args!(
            "protocol version {}.{}",
            version >> 16,
            version as u16
        )));
    }
    let (mut parameters, mut extensions) = (Vec::new(), Vec::new());
    loop {
        match (fields.text()?.to_owned(), fields.0.is_empty()) {
            (name, true) if name.is_empty() => break,
            (name, _) if name.starts_with("_pq_.") => extensions.push(fields.text().map(|_| name)?),
            (name, _) => parameters.push((name, fields.text()?.to_owned())),
        }
    }
    if version != VERSION_3_0 || !extensions.is_empty() {
        writer.negotiate_version(VERSION_3_0, &extensions);
    }
    Ok(parameters)
}

impl Login {
    /// Has the client prove that it knows the password behind `verifier`.
    pub async fn authenticate(&mut self, role: &str, verifier: &str) -> Result<()> {
        let secret =
            scram::secret(verifier).ok_or_else(|| Error::internal("a stored password is damaged"))?;
        let binding = self.binding.clone();
        // libpq would take up the offer, and fail for want of a hash.
        let offer = if binding.as_ref().is_some_and(|binding| binding.is_standard) {
            "SCRAM-SHA-256-PLUS\0SCRAM-SHA-256\0\0"
        } else {
            "SCRAM-SHA-256\0\0"
        };
        let reply = self.exchange(10, offer).await?;
        let mut fields = Fields(&reply);
        let (mechanism, first) = (fields.text()?, fields.value()?.unwrap_or_default());
        if mechanism != if first.starts_with(b"p=") { "SCRAM-SHA-256-PLUS" } else { "SCRAM-SHA-256" } {
            return Err(violation("the client chose an invalid SASL mechanism"));
        }
        let challenge = secret.challenge(first, binding.as_deref(), &scram::nonce()?)?;
        let answer = self.exchange(11, &challenge.text).await?;
        let signature = challenge.sign_if_met(&answer).ok_or_else(|| scram::wrong_password(role))?;
        self.writer.authentication(12, signature.as_bytes());
        self.writer.authentication(0, b"");
        self.socket.reader.max_bytes = MAX_MESSAGE_BYTES;
        Ok(())
    }

    async fn exchange(&mut self, step: u32, data: &str) -> Result<bytes::Bytes> {
        self.writer.authentication(step, data.as_bytes());
        self.socket.send(&mut self.writer).await?;
        let frame = self.socket.next().await?;
        if frame.tag == b'p' { Ok(frame.body) } else { Err(violation("expected a SASL response")) }
    }
}
