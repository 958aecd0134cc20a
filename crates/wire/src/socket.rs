//! A client's connection: frames in, replies out, and a watch for its end.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use lg_threads::prefetch::Lines;
use lg_tls::Stream;
use lg_types::{Error, Result};
use tokio::time::{Sleep, sleep};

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

/// Dropping any of its futures loses nothing.
pub struct Socket {
    pub(crate) stream: Stream,
    pub reader: Reader,
    pub is_copying_in: bool,
    /// Runs while the client is not being read.
    next_probe: Option<Pin<Box<Sleep>>>,
    unsent_probe: &'static [u8],
    /// What has been sent of a writer may end within a message.
    is_sending: bool,
}

impl Socket {
    pub(crate) fn new(stream: Stream) -> Socket {
        Socket {
            stream,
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
        self.stream.poll_read(context, |bytes| self.reader.feed(bytes)).map_err(broken)
    }

    /// Sends all that must come before a writer's next bytes.
    fn poll_probe(&mut self, context: &mut Context) -> Poll<Result<()>> {
        loop {
            ready!(self.stream.poll_flush(context)).map_err(broken)?;
            if self.unsent_probe.is_empty() {
                return Poll::Ready(Ok(()));
            }
            let count = ready!(self.stream.poll_write(context, self.unsent_probe)).map_err(broken)?;
            self.unsent_probe = &self.unsent_probe[count..];
        }
    }

    /// Pending while the client is not reading.
    pub fn poll_send(&mut self, context: &mut Context, writer: &mut Writer) -> Poll<Result<()>> {
        loop {
            ready!(self.poll_probe(context))?;
            if writer.unsent().is_empty() {
                return Poll::Ready(Ok(()));
            }
            let count = ready!(self.stream.poll_write(context, writer.unsent())).map_err(broken)?;
            writer.advance(count);
            (self.is_sending, self.next_probe) = (!writer.unsent().is_empty(), None);
        }
    }

    /// For a caller that will now wait for the client's next request. With `false`, it must send the replies itself.
    pub fn queue(&mut self, writer: &mut Writer) -> bool {
        let is_queued = self.reader.unread_bytes() == 0
            && self.unsent_probe.is_empty()
            && self.stream.queue(writer.unsent());
        if is_queued {
            writer.advance(writer.unsent().len());
            self.is_sending = false;
        }
        is_queued
    }

    pub async fn send(&mut self, writer: &mut Writer) -> Result<()> {
        poll_fn(|context| self.poll_send(context, writer)).await
    }

    /// Sends what is left and ends the stream.
    pub async fn close(&mut self, writer: &mut Writer) -> Result<()> {
        self.send(writer).await?;
        self.stream.close().await.map_err(broken)
    }

    /// The state that it keeps elsewhere in memory.
    pub fn state(&self) -> [Lines; 4] {
        self.stream.state()
    }
}

#[cfg(test)]
mod tests {
    use lg_types::SqlState;
    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn frames_survive_any_cutting_and_a_watch_for_the_end() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut socket = Socket::new(Stream::plain(listener.accept().await.unwrap().0));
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
