//! Moves bytes between one socket and the node's scratch buffers. An idle one holds no buffer.

use std::io;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};

use lg_types::NodeId;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::tls::Proof;
use crate::wire::{Packets, Socket};

pub(crate) struct Connection {
    socket: Socket,
    /// Marks this connection, and no other, as ready.
    waker: Waker,
    /// The start of a frame whose end has not arrived.
    unread: Vec<u8>,
    /// What the socket would not take.
    unwritten: Vec<u8>,
}

impl Connection {
    pub fn new(socket: Socket, waker: Waker, greeting: &[u8]) -> Connection {
        Connection { socket, waker, unread: Vec::new(), unwritten: greeting.to_vec() }
    }

    pub fn is_nearby(&self) -> bool {
        self.socket.nearby
    }

    pub fn packets(&self) -> Packets {
        self.socket.packets
    }

    pub fn proof(&self) -> Option<&Proof> {
        self.socket.proof.as_ref()
    }

    pub fn via(&self) -> Option<NodeId> {
        self.socket.via
    }

    /// How many microseconds the bytes read last had been on this machine.
    pub fn waited(&self) -> u64 {
        self.socket.waited.load(Relaxed)
    }

    /// Fills `scratch` with earlier leftovers and what has arrived, and returns the filled part.
    /// If the socket may hold more, the connection is marked ready again.
    pub fn read<'a>(&mut self, scratch: &'a mut [u8]) -> Poll<io::Result<&'a [u8]>> {
        let mut buffer = ReadBuf::new(scratch);
        buffer.put_slice(&self.unread);
        loop {
            let before = buffer.filled().len();
            let poll = Pin::new(&mut self.socket.stream)
                .poll_read(&mut Context::from_waker(&self.waker), &mut buffer);
            let ended = match poll {
                Poll::Pending if before == self.unread.len() => return Poll::Pending,
                Poll::Pending => break,
                Poll::Ready(Err(error)) => Some(error),
                Poll::Ready(Ok(())) => {
                    (buffer.filled().len() == before).then(|| io::ErrorKind::UnexpectedEof.into())
                }
            };
            match ended {
                Some(error) if before == self.unread.len() => return Poll::Ready(Err(error)),
                None if buffer.remaining() > 0 => continue,
                // What came before an error is handled first. The next read meets the end again.
                _ => self.waker.wake_by_ref(),
            }
            break;
        }
        let filled = buffer.filled().len();
        Poll::Ready(Ok(&scratch[..filled]))
    }

    /// Keeps what could not be handled yet for the next read.
    pub fn keep(&mut self, unread: &[u8]) {
        self.unread = unread.to_vec();
    }

    /// Ready once everything written earlier is with the kernel.
    pub fn flush(&mut self) -> Poll<io::Result<()>> {
        if !self.unwritten.is_empty() {
            let unwritten = std::mem::take(&mut self.unwritten);
            return self.write(&unwritten);
        }
        Pin::new(&mut self.socket.stream).poll_flush(&mut Context::from_waker(&self.waker))
    }

    /// Takes all of `bytes`, keeping what the socket will not. Call it only after a ready flush.
    pub fn write(&mut self, mut bytes: &[u8]) -> Poll<io::Result<()>> {
        let cx = &mut Context::from_waker(&self.waker);
        while !bytes.is_empty() {
            match Pin::new(&mut self.socket.stream).poll_write(cx, bytes)? {
                Poll::Ready(0) => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                Poll::Ready(written) => bytes = &bytes[written..],
                Poll::Pending => {
                    self.unwritten = bytes.to_vec();
                    return Poll::Pending;
                }
            }
        }
        Poll::Ready(ready!(Pin::new(&mut self.socket.stream).poll_flush(cx)))
    }
}
