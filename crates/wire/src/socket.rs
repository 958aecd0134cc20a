//! A client's connection, with or without TLS.
//!
//! It keeps no buffer between requests. Among hundreds of sessions, a session's own has left the caches by the
//! time of its next request, while the allocator's most recently freed block has not.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use lg_types::{Error, Result};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use crate::encryption::{Encryption, Then};
use crate::{Frame, Reader, Writer, broken};

/// How far a client's pipeline is read ahead of the running statement.
const READ_AHEAD_BYTES: usize = 64 << 10;

/// The end of a stream cannot be seen behind unread bytes, but a client that has gone resets it when it is sent something.
/// This is a ParameterStatus, which may come at any time, and it tells nothing new.
const PROBE: &[u8] = b"S\0\0\0\x19integer_datetimes\0on\0";
/// Some drivers take only a notice during `COPY FROM`.
const COPY_PROBE: &[u8] = b"N\0\0\0\x2bSDEBUG\0VDEBUG\0C00000\0MCOPY is waiting\0\0";

/// How long a client that is not being read goes between probes.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// As much as one TLS record holds.
const READ_BYTES: usize = 16 << 10;

/// How much is encrypted ahead of a client that is not reading.
const ENCRYPT_BYTES: usize = 64 << 10;

/// Dropping any of its futures loses nothing.
pub struct Socket {
    stream: TcpStream,
    tls: Option<Box<Encryption>>,
    pub reader: Reader,
    pub is_copying_in: bool,
    /// Runs while the client is not being read.
    next_probe: Option<Pin<Box<Sleep>>>,
    unsent_probe: &'static [u8],
    /// What has been sent of a writer may end within a message.
    is_sending: bool,
}

impl Socket {
    pub(crate) fn new(stream: TcpStream, tls: Option<Box<Encryption>>) -> Socket {
        Socket {
            stream,
            tls,
            reader: Reader::default(),
            is_copying_in: false,
            next_probe: None,
            unsent_probe: &[],
            is_sending: false,
        }
    }

    /// Waits until the reader has a whole frame.
    pub fn poll_frame(&mut self, context: &mut Context) -> Poll<Result<()>> {
        while self.reader.next_length()?.is_none() {
            ready!(lg_threads::crowd::poll_step(context));
            ready!(self.poll_more(context))?;
        }
        Poll::Ready(Ok(()))
    }

    pub async fn next(&mut self) -> Result<Frame> {
        poll_fn(|context| self.poll_frame(context)).await?;
        Ok(self.reader.frame()?.expect("a whole frame has arrived"))
    }

    /// Ready when the client has gone. What it sent until then stays in the reader.
    pub fn poll_closed(&mut self, context: &mut Context) -> Poll<Error> {
        while self.reader.unread_bytes() < READ_AHEAD_BYTES {
            if let Err(error) = ready!(self.poll_more(context)) {
                return Poll::Ready(error);
            }
        }
        loop {
            if let Err(error) = ready!(self.poll_probe(context)) {
                return Poll::Ready(error);
            }
            ready!(
                self.next_probe.get_or_insert_with(|| Box::pin(sleep(PROBE_INTERVAL))).as_mut().poll(context)
            );
            self.next_probe = None;
            if !self.is_sending {
                self.unsent_probe = if self.is_copying_in { COPY_PROBE } else { PROBE };
            }
        }
    }

    /// The next `count` bytes, whatever they are.
    pub(crate) async fn take(&mut self, count: usize) -> Result<Vec<u8>> {
        while self.reader.unread_bytes() < count {
            poll_fn(|context| self.poll_more(context)).await?;
        }
        Ok(self.reader.take(count))
    }

    fn poll_more(&mut self, context: &mut Context) -> Poll<Result<()>> {
        self.next_probe = None;
        // A client that is not reading may still have something to say, so this does not wait.
        let _ = self.poll_records(context)?;
        if self.tls.as_ref().is_some_and(|tls| tls.is_closed) {
            return Poll::Ready(Err(closed()));
        }
        let mut room = [MaybeUninit::uninit(); READ_BYTES];
        let mut bytes = ReadBuf::uninit(&mut room);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut bytes)).map_err(broken)?;
        match (bytes.filled_mut(), &mut self.tls) {
            ([], _) => return Poll::Ready(Err(closed())),
            (bytes, None) => self.reader.feed(bytes),
            (bytes, Some(tls)) => tls.advance(bytes, &mut self.reader, Then::Wait),
        }
        Poll::Ready(Ok(()))
    }

    /// Sends all that is already encrypted.
    fn poll_records(&mut self, context: &mut Context) -> Poll<Result<()>> {
        let Some(tls) = &mut self.tls else { return Poll::Ready(Ok(())) };
        let mut sent = Poll::Ready(());
        while !tls.unsent.is_empty() && sent.is_ready() {
            sent = poll_write(&mut self.stream, context, &tls.unsent)?.map(|count| {
                tls.unsent = tls.unsent[count..].into();
            });
        }
        tls.failure.clone().map_or(sent.map(Ok), |failure| Poll::Ready(Err(failure)))
    }

    /// Sends all that must come before a writer's next bytes.
    fn poll_probe(&mut self, context: &mut Context) -> Poll<Result<()>> {
        loop {
            ready!(self.poll_records(context))?;
            if self.unsent_probe.is_empty() {
                return Poll::Ready(Ok(()));
            }
            let count = ready!(self.poll_some(context, self.unsent_probe))?;
            self.unsent_probe = &self.unsent_probe[count..];
        }
    }

    /// Sends or encrypts the first of `bytes`, and counts them.
    fn poll_some(&mut self, context: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        let Some(tls) = &mut self.tls else { return poll_write(&mut self.stream, context, bytes) };
        let bytes = &bytes[..bytes.len().min(ENCRYPT_BYTES)];
        tls.advance(&mut [], &mut self.reader, Then::Send(bytes));
        Poll::Ready(Ok(bytes.len()))
    }

    /// Pending while the client is not reading.
    pub fn poll_send(&mut self, context: &mut Context, writer: &mut Writer) -> Poll<Result<()>> {
        loop {
            ready!(self.poll_probe(context))?;
            if writer.unsent().is_empty() {
                return Poll::Ready(Ok(()));
            }
            let count = ready!(self.poll_some(context, writer.unsent()))?;
            writer.advance(count);
            (self.is_sending, self.next_probe) = (!writer.unsent().is_empty(), None);
        }
    }

    pub async fn send(&mut self, writer: &mut Writer) -> Result<()> {
        poll_fn(|context| self.poll_send(context, writer)).await
    }

    /// Sends what is left and ends the stream, which over TLS takes a message of its own.
    pub async fn close(&mut self, writer: &mut Writer) -> Result<()> {
        self.send(writer).await?;
        if let Some(tls) = &mut self.tls {
            tls.advance(&mut [], &mut self.reader, Then::Close);
            self.send(writer).await?;
        }
        self.stream.shutdown().await.map_err(broken)
    }

    /// The state that it keeps elsewhere in memory.
    pub fn tls(&self) -> Option<&impl Sized> {
        self.tls.as_deref()
    }
}

fn closed() -> Error {
    broken("it was closed")
}

fn poll_write(stream: &mut TcpStream, context: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
    Pin::new(stream).poll_write(context, bytes).map(|written| match written {
        Ok(0) => Err(broken(io::ErrorKind::WriteZero)),
        written => written.map_err(broken),
    })
}

#[cfg(test)]
mod tests {
    use lg_types::SqlState;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn frames_survive_any_cutting_and_a_watch_for_the_end() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut socket = Socket::new(listener.accept().await.unwrap().0, None);
        let bodies = [vec![], vec![1; 3], vec![2; 5000], vec![3; 900]];
        let mut bytes = Vec::new();
        bodies.iter().for_each(|body| crate::framed(&mut bytes, b'd', |out| out.extend(body)));
        let mut reader = Reader::default();
        let cut = bytes.chunks(7).flat_map(|piece| {
            reader.feed(piece);
            Vec::from_iter(std::iter::from_fn(|| reader.frame().unwrap()))
        });
        assert!(cut.map(|frame| frame.body).eq(&bodies));

        tokio::spawn(async move { client.write_all(&bytes).await });
        assert_eq!(poll_fn(|context| socket.poll_closed(context)).await.state, SqlState::CONNECTION_FAILURE);
        for body in bodies {
            assert_eq!(socket.next().await.unwrap().body, body);
        }
        assert!(socket.next().await.is_err());
    }
}
