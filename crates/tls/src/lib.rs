//! A TCP stream, with or without TLS, that keeps no buffer between requests.
//!
//! Among hundreds of connections, one's own buffer has left the caches by the time of its next request, while the
//! stack and the allocator's most recently freed block have not.

pub mod certificate;
mod keys;
mod session;

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use lg_threads::crowd::Socket;
use lg_threads::prefetch::Lines;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ServerConfig};
use tokio::net::TcpStream;

use crate::session::{Session, Then};

/// The first byte of a TLS handshake, and of no HTTP request or PostgreSQL startup packet.
pub const HANDSHAKE: u8 = 0x16;

/// As much as one TLS record holds.
const READ_BYTES: usize = 16 << 10;

/// How much is encrypted ahead of a peer that is not reading.
const ENCRYPT_BYTES: usize = 64 << 10;

/// A whole batch's messages stay in the core's own cache.
const QUEUE_BYTES: usize = 4 << 10;

pub struct Stream {
    socket: Socket,
    tls: Option<Box<Session>>,
}

impl Stream {
    pub fn plain(socket: TcpStream) -> Stream {
        Stream { socket: Socket::new(socket), tls: None }
    }

    /// The handshake runs as bytes are read.
    pub fn accept(socket: TcpStream, config: Arc<ServerConfig>) -> io::Result<Stream> {
        Ok(Stream { socket: Socket::new(socket), tls: Some(Session::server(config)?.into()) })
    }

    /// Returns after the handshake. The server must not speak first.
    pub async fn connect(
        socket: TcpStream,
        config: Arc<ClientConfig>,
        name: ServerName<'static>,
    ) -> io::Result<Stream> {
        let mut stream =
            Stream { socket: Socket::new(socket), tls: Some(Session::client(config, name)?.into()) };
        while stream.tls.as_ref().is_some_and(|tls| tls.is_handshaking()) {
            poll_fn(|context| stream.poll_read(context, |_| {})).await?;
        }
        Ok(stream)
    }

    pub fn peer_certificate(&self) -> Option<&CertificateDer<'static>> {
        self.tls.as_ref()?.peer_certificates()?.first()
    }

    /// What the two ends agreed on by ALPN.
    pub fn protocol(&self) -> Option<&[u8]> {
        self.tls.as_ref()?.protocol()
    }

    /// Reads once, and gives `take` whatever that yields, which may be nothing. The stream's end is an error.
    pub fn poll_read(&mut self, context: &mut Context, mut take: impl FnMut(&[u8])) -> Poll<io::Result<()>> {
        // A peer that is not reading may still have something to say, so this does not wait.
        let _ = self.poll_records(context)?;
        if self.tls.as_ref().is_some_and(|tls| tls.is_closed) {
            return Poll::Ready(Err(closed()));
        }
        self.socket.poll_read::<READ_BYTES, _>(context, |bytes| {
            match (bytes, &mut self.tls) {
                ([], _) => return Err(closed()),
                (bytes, None) => take(bytes),
                (bytes, Some(tls)) => tls.advance(bytes, &mut take, Then::Wait),
            }
            Ok(())
        })?
    }

    /// Leaves `bytes` for the caller's crowd to send, as [`Socket::queue`] does. With `false`, write them instead.
    pub fn queue(&mut self, bytes: &[u8]) -> bool {
        match &mut self.tls {
            _ if bytes.len() > QUEUE_BYTES => false,
            None => self.socket.queue(|out| out.extend_from_slice(bytes)),
            Some(tls) if !tls.unsent.is_empty() => false,
            Some(tls) => self.socket.queue(|out| tls.seal(bytes, out)),
        }
    }

    /// Sends or encrypts the first of `bytes`, and counts them. Flush before the next write, and after the last.
    pub fn poll_write(&mut self, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Some(tls) = &mut self.tls else { return self.socket.poll_write(context, bytes) };
        let bytes = &bytes[..bytes.len().min(ENCRYPT_BYTES)];
        tls.send(Then::Send(bytes));
        Poll::Ready(Ok(bytes.len()))
    }

    /// Sends all that is already queued or encrypted.
    pub fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.socket.poll_flush(context))?;
        self.poll_records(context)
    }

    fn poll_records(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let Some(tls) = &mut self.tls else { return Poll::Ready(Ok(())) };
        let mut sent = Poll::Ready(());
        while !tls.unsent.is_empty() && sent.is_ready() {
            sent = self.socket.poll_write(context, &tls.unsent)?.map(|count| {
                tls.unsent = tls.unsent[count..].into();
            });
        }
        match &tls.failure {
            Some(failure) => Poll::Ready(Err(invalid(failure.clone()))),
            None => sent.map(Ok),
        }
    }

    pub async fn write_all(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        poll_fn(|context| {
            loop {
                ready!(self.poll_flush(context))?;
                if bytes.is_empty() {
                    return Poll::Ready(Ok(()));
                }
                bytes = &bytes[ready!(self.poll_write(context, bytes))?..];
            }
        })
        .await
    }

    /// Ends the stream, which over TLS takes a message of its own.
    pub async fn close(&mut self) -> io::Result<()> {
        self.tls.iter_mut().for_each(|tls| tls.send(Then::Close));
        poll_fn(|context| self.poll_flush(context)).await?;
        self.socket.shut_down()
    }

    /// The state that it keeps elsewhere in memory.
    pub fn state(&self) -> [Lines; 4] {
        let of_tls = |tls: &Session| [Lines::of(tls), tls.keys.opening, tls.keys.sealing];
        let [tls, opening, sealing] = self.tls.as_deref().map(of_tls).unwrap_or_default();
        [self.socket.state(), tls, opening, sealing]
    }
}

fn closed() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "it was closed")
}

fn invalid(cause: rustls::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause)
}
