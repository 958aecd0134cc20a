//! Cuts what a client sends into frames.

use bytes::{Buf, Bytes, BytesMut};
use lg_types::{Error, Result, error};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::{broken, violation};

/// The longest statement, set of parameters or piece of COPY data.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// What an idle connection keeps. The messages of a point statement fit.
const IDLE_BYTES: usize = 1 << 10;

/// How far a client's pipeline is read ahead of the running statement.
const READ_AHEAD_BYTES: usize = 64 << 10;

pub struct Frame {
    pub tag: u8,
    pub body: Bytes,
}

pub struct Reader {
    socket: Box<dyn AsyncRead + Send + Sync + Unpin>,
    buffer: BytesMut,
    /// The buffer has grown, and should be given back once it is empty.
    grown: bool,
    pub(crate) max_bytes: usize,
}

impl Reader {
    pub fn new(socket: impl AsyncRead + Send + Sync + Unpin + 'static) -> Reader {
        Reader {
            socket: Box::new(socket),
            buffer: BytesMut::new(),
            grown: false,
            max_bytes: MAX_MESSAGE_BYTES,
        }
    }

    /// The next frame, if all of it has arrived.
    pub fn buffered(&mut self) -> Result<Option<Frame>> {
        let Some(&[tag, ref length @ ..]) = self.buffer.first_chunk::<5>() else { return Ok(None) };
        let length = (u32::from_be_bytes(*length) as usize).checked_sub(4);
        let length = length.ok_or_else(|| violation("invalid message length"))?;
        if length > self.max_bytes {
            return Err(error!(
                LIMIT_EXCEEDED,
                "a message of {length} bytes is over the limit of {}", self.max_bytes
            ));
        }
        if self.buffer.len() < 5 + length {
            return Ok(None);
        }
        self.buffer.advance(5);
        Ok(Some(Frame { tag, body: self.buffer.split_to(length).freeze() }))
    }

    /// Dropping this future loses nothing.
    pub async fn next(&mut self) -> Result<Frame> {
        loop {
            match self.buffered()? {
                Some(frame) => return Ok(frame),
                None => self.fill().await?,
            }
        }
    }

    /// Returns when the client has gone, keeping what it sent for [`Reader::next`].
    pub async fn closed(&mut self) -> Error {
        while self.buffer.len() < READ_AHEAD_BYTES {
            if let Err(error) = self.fill().await {
                return error;
            }
        }
        std::future::pending().await
    }

    /// Memory follows the bytes that have arrived, never the length that a message claims.
    async fn fill(&mut self) -> Result<()> {
        if self.grown && self.buffer.is_empty() {
            (self.buffer, self.grown) = (BytesMut::new(), false);
        }
        if self.buffer.capacity() - self.buffer.len() < IDLE_BYTES / 4 {
            self.grown |= self.buffer.len() > IDLE_BYTES / 2;
            self.buffer.reserve(if self.grown { READ_AHEAD_BYTES } else { IDLE_BYTES - self.buffer.len() });
        }
        match self.socket.read_buf(&mut self.buffer).await.map_err(broken)? {
            0 => Err(broken("it was closed")),
            _ => Ok(()),
        }
    }

    /// Whether a Sync has arrived as the very next message.
    pub fn sync_is_next(&self) -> bool {
        self.buffer.first() == Some(&b'S')
    }
}

#[cfg(test)]
mod tests {
    use lg_types::SqlState;
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn frames_survive_any_cutting_and_a_watch_for_the_end() {
        let (mut client, server) = tokio::io::duplex(7);
        let bodies = [vec![], vec![1; 3], vec![2; 5000], vec![3; 900]];
        let mut bytes = Vec::new();
        bodies.iter().for_each(|body| crate::framed(&mut bytes, b'd', |out| out.extend(body)));
        tokio::spawn(async move { client.write_all(&bytes).await });
        let mut reader = Reader::new(server);
        assert_eq!(reader.closed().await.state, SqlState::CONNECTION_FAILURE);
        for body in bodies {
            assert_eq!(reader.next().await.unwrap().body, body);
        }
        assert!(reader.next().await.is_err());
    }

    #[tokio::test]
    async fn impossible_lengths_are_refused_from_the_header() {
        for (header, state) in
            [(b"Q\x7f\0\0\0", SqlState::LIMIT_EXCEEDED), (b"Q\0\0\0\x03", SqlState::PROTOCOL_VIOLATION)]
        {
            assert_eq!(Reader::new(&header[..]).next().await.err().unwrap().state, state);
        }
    }
}
