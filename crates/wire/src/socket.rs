//! A client's connection, with or without TLS.
//!
//! It keeps no buffer between requests. Among hundreds of sessions, a session's own has left the caches by the
//! time of its next request, while the allocator's most recently freed block has not.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use lg_types::{Error, Result};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;

use crate::{Frame, Reader, Writer, broken};

/// How far a client's pipeline is read ahead of the running statement.
const READ_AHEAD_BYTES: usize = 64 << 10;

/// As much as one TLS record holds.
const READ_BYTES: usize = 16 << 10;

pub(crate) enum Stream {
    Plain(TcpStream),
    Tls(Box<TlsStream<TcpStream>>),
}

/// Dropping any of its futures loses nothing.
pub struct Socket {
    stream: Stream,
    pub reader: Reader,
}

impl Socket {
    pub(crate) fn new(stream: Stream) -> Socket {
        Socket { stream, reader: Reader::default() }
    }

    /// Waits until the reader has a whole frame.
    pub fn poll_frame(&mut self, context: &mut Context) -> Poll<Result<()>> {
        while self.reader.next_length()?.is_none() {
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
        Poll::Pending
    }

    fn poll_more(&mut self, context: &mut Context) -> Poll<Result<()>> {
        let count = match &mut self.stream {
            Stream::Plain(stream) => {
                let mut room = [MaybeUninit::uninit(); READ_BYTES];
                let mut bytes = ReadBuf::uninit(&mut room);
                ready!(Pin::new(stream).poll_read(context, &mut bytes)).map_err(broken)?;
                self.reader.feed(bytes.filled());
                bytes.filled().len()
            }
            Stream::Tls(stream) => {
                let bytes = ready!(Pin::new(&mut *stream).poll_fill_buf(context)).map_err(broken)?;
                self.reader.feed(bytes);
                let count = bytes.len();
                Pin::new(stream).consume(count);
                count
            }
        };
        Poll::Ready(if count == 0 { Err(broken("it was closed")) } else { Ok(()) })
    }

    fn sink(&mut self) -> Pin<&mut (dyn AsyncWrite + Unpin)> {
        Pin::new(match &mut self.stream {
            Stream::Plain(stream) => stream,
            Stream::Tls(stream) => &mut **stream,
        })
    }

    /// Pending while the client is not reading.
    pub fn poll_send(&mut self, context: &mut Context, writer: &mut Writer) -> Poll<Result<()>> {
        while !writer.unsent().is_empty() {
            match ready!(self.sink().poll_write(context, writer.unsent())).map_err(broken)? {
                0 => return Poll::Ready(Err(broken(io::ErrorKind::WriteZero))),
                count => writer.advance(count),
            }
        }
        self.sink().poll_flush(context).map_err(broken)
    }

    pub async fn send(&mut self, writer: &mut Writer) -> Result<()> {
        poll_fn(|context| self.poll_send(context, writer)).await
    }

    /// Sends what is left and ends the stream, which over TLS takes a message of its own.
    pub async fn close(&mut self, writer: &mut Writer) -> Result<()> {
        self.send(writer).await?;
        poll_fn(|context| self.sink().poll_shutdown(context)).await.map_err(broken)
    }

    /// The state that it keeps elsewhere in memory.
    pub fn tls(&self) -> Option<&impl Sized> {
        if let Stream::Tls(stream) = &self.stream { Some(&**stream) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use lg_types::SqlState;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn frames_survive_any_cutting_and_a_watch_for_the_end() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut socket = Socket::new(Stream::Plain(listener.accept().await.unwrap().0));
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
