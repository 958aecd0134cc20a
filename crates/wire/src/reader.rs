//! Cuts what a client sends into frames.

use std::cell::Cell;

use bytes::{Buf, Bytes, BytesMut};
use lg_types::{Result, error};

use crate::message::Fields;
use crate::{Bind, Message, violation};

/// The longest statement, set of parameters or piece of COPY data.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// A message up to this long is read however short of memory the node is.
const SMALL_MESSAGE_BYTES: usize = 64 << 10;

const DESCRIBE_UNNAMED_PORTAL: &[u8] = b"D\0\0\0\x06P\0";
const EXECUTE_ALL: &[u8] = b"E\0\0\0\x09\0\0\0\0\0";
const EXECUTE_ALL_AND_SYNC: &[u8] = b"E\0\0\0\x09\0\0\0\0\0S\0\0\0\x04";

/// A buffer that has held more is not used again.
const SPARE_BYTES: usize = 1 << 10;

// The buffer that was emptied last, which is still in the cache.
thread_local!(static SPARE: Cell<BytesMut> = Cell::default());

pub struct Frame {
    pub tag: u8,
    pub body: Bytes,
    /// There was no memory for its body, which has been passed over.
    pub(crate) is_refused: bool,
}

/// The messages with which drivers run a prepared statement: Bind, perhaps Describe, Execute and Sync.
pub struct Execution<'a> {
    /// To the unnamed portal.
    pub bind: Bind<'a>,
    pub describe: bool,
    /// For [`Reader::skip`].
    pub length: usize,
}

/// One statement of a pipeline: perhaps Parse, then Bind, perhaps Describe, and Execute. All are unnamed, but for
/// the statement that is bound.
pub struct Step<'a> {
    /// The text, and the OIDs of its parameters.
    pub parse: Option<(&'a str, Vec<u32>)>,
    pub bind: Bind<'a>,
    pub describe: bool,
    /// For [`Reader::skip`].
    pub length: usize,
}

impl<'a> Step<'a> {
    fn read(bytes: &'a [u8]) -> Option<Step<'a>> {
        let mut rest = bytes;
        let mut message = |tag: u8| {
            let (_, length) = rest.first_chunk::<5>()?.split_first().filter(|(own, _)| **own == tag)?;
            let frame = rest.split_off(..1 + u32::from_be_bytes(length.try_into().ok()?) as usize)?;
            Message::parse(tag, frame.get(5..)?).ok()
        };
        let parse = match bytes.first()? {
            b'P' => match message(b'P')? {
                Message::Parse { name: "", text, types } => Some((text, types)),
                _ => return None,
            },
            _ => None,
        };
        let Message::Bind(bind @ Bind { portal: "", .. }) = message(b'B')? else { return None };
        let described = rest.strip_prefix(DESCRIBE_UNNAMED_PORTAL);
        let rest = described.unwrap_or(rest).strip_prefix(EXECUTE_ALL)?;
        Some(Step { parse, bind, describe: described.is_some(), length: bytes.len() - rest.len() })
    }
}

/// Its memory follows the bytes that have arrived, never the length that a message claims. An empty one has none.
pub struct Reader {
    buffer: BytesMut,
    pub(crate) max_bytes: usize,
    /// How much of a refused message is still to come. An empty one stands for it at the start of the buffer.
    refused: Option<u32>,
}

impl Default for Reader {
    fn default() -> Reader {
        Reader { buffer: BytesMut::new(), max_bytes: MAX_MESSAGE_BYTES, refused: None }
    }
}

impl Reader {
    pub fn feed(&mut self, mut bytes: &[u8]) {
        if self.buffer.len() > SMALL_MESSAGE_BYTES && self.next_length() == Ok(None) {
            self.refuse_unless_room();
        }
        if let Some(left) = &mut self.refused {
            let passed = bytes.len().min(*left as usize);
            (*left, bytes) = (*left - passed as u32, &bytes[passed..]);
        }
        if self.buffer.is_empty() {
            self.buffer = SPARE.take();
        }
        self.buffer.extend_from_slice(bytes);
    }

    /// The buffer holds the start of one message, and may have to double.
    #[cold]
    fn refuse_unless_room(&mut self) {
        let is_full = self.buffer.capacity() - self.buffer.len() < SMALL_MESSAGE_BYTES;
        if !lg_memory::has_room(if is_full { self.buffer.len() } else { 0 }) {
            let (tag, length) = (self.buffer.get_u8(), self.buffer.get_u32());
            self.refused = Some(length - 4 - self.buffer.len() as u32);
            self.buffer = [tag, 0, 0, 0, 4][..].into();
        }
    }

    pub fn unread_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// The next frame's length, with its header, if all of it has arrived.
    pub(crate) fn next_length(&self) -> Result<Option<usize>> {
        let Some(&[_, ref length @ ..]) = self.buffer.first_chunk::<5>() else { return Ok(None) };
        let length = (u32::from_be_bytes(*length) as usize).checked_sub(4);
        let length = length.ok_or_else(|| violation("invalid message length"))?;
        if length > self.max_bytes {
            return Err(error!(
                LIMIT_EXCEEDED,
                "a message of {length} bytes is over the limit of {}", self.max_bytes
            ));
        }
        Ok(Some(5 + length)
            .filter(|&whole| whole <= self.buffer.len() && self.refused.is_none_or(|left| left == 0)))
    }

    /// The next frame, if all of it has arrived.
    pub fn frame(&mut self) -> Result<Option<Frame>> {
        let Some(length) = self.next_length()? else { return Ok(None) };
        let tag = self.buffer[0];
        self.buffer.advance(5);
        let body = self.buffer.split_to(length - 5).freeze();
        self.skip(0);
        Ok(Some(Frame { tag, body, is_refused: self.refused.take().is_some() }))
    }

    /// Looks at the next message, if all of it has arrived and it is well formed.
    pub fn peek(&self) -> Option<Message<'_>> {
        let frame = &self.buffer[..self.next_length().ok()??];
        Message::parse(frame[0], &frame[5..]).ok()
    }

    /// Looks at the next frames, if they have all arrived and are well formed.
    pub fn execution(&self) -> Option<Execution<'_>> {
        let (frame, rest) = self.buffer.split_at(self.next_length().ok()??);
        let described = rest.strip_prefix(DESCRIBE_UNNAMED_PORTAL);
        let rest =
            described.unwrap_or(rest).strip_prefix(EXECUTE_ALL_AND_SYNC).filter(|_| frame[0] == b'B')?;
        let mut fields = Fields(&frame[5..]);
        let bind = fields.bind().ok().filter(|bind| bind.portal.is_empty() && fields.0.is_empty())?;
        Some(Execution { bind, describe: described.is_some(), length: self.buffer.len() - rest.len() })
    }

    /// Looks at the steps that come next and have arrived whole.
    pub fn steps(&self) -> impl Iterator<Item = Step<'_>> {
        let mut rest = &self.buffer[..];
        std::iter::from_fn(move || Step::read(rest).inspect(|step| rest = &rest[step.length..]))
    }

    pub(crate) fn take(&mut self, length: usize) -> Vec<u8> {
        let bytes = self.buffer[..length].into();
        self.skip(length);
        bytes
    }

    pub fn skip(&mut self, length: usize) {
        self.buffer.advance(length);
        if self.buffer.is_empty() {
            let mut buffer = std::mem::take(&mut self.buffer);
            // A frame that still shares the block would keep it from being reclaimed.
            if buffer.try_reclaim(buffer.capacity() + 1) && buffer.capacity() <= SPARE_BYTES {
                SPARE.set(buffer);
            }
        }
    }

    /// Whether a Sync has arrived as the very next message.
    pub fn sync_is_next(&self) -> bool {
        self.sync_is_after(0)
    }

    pub fn sync_is_after(&self, length: usize) -> bool {
        self.buffer.get(length..).is_some_and(|rest| rest.starts_with(b"S\0\0\0\x04"))
    }
}

#[cfg(test)]
mod tests {
    use lg_types::SqlState;
    use postgres_protocol::IsNull;
    use postgres_protocol::message::frontend;

    use super::*;

    fn fed(bytes: &[u8]) -> Reader {
        let mut reader = Reader::default();
        reader.feed(bytes);
        reader
    }

    #[test]
    fn impossible_lengths_are_refused_from_the_header() {
        for (header, state) in
            [(b"Q\x7f\0\0\0", SqlState::LIMIT_EXCEEDED), (b"Q\0\0\0\x03", SqlState::PROTOCOL_VIOLATION)]
        {
            assert_eq!(fed(header).frame().err().unwrap().state, state);
        }
    }

    #[test]
    fn only_a_whole_run_of_the_unnamed_portal_is_an_execution() {
        let request = |portal, describe, max_rows| {
            let mut bytes = BytesMut::new();
            let null = |(), _: &mut _| Ok(IsNull::Yes);
            assert!(frontend::bind(portal, "s", [], [()], null, [], &mut bytes).is_ok());
            if describe {
                frontend::describe(b'P', portal, &mut bytes).unwrap();
            }
            frontend::execute(portal, max_rows, &mut bytes).unwrap();
            frontend::sync(&mut bytes);
            bytes
        };
        for describe in [false, true] {
            let whole = request("", describe, 0);
            let reader = fed(&whole.repeat(2));
            let found = reader.execution().unwrap();
            assert_eq!((found.bind.statement, found.describe, found.length), ("s", describe, whole.len()));
            assert!((0..whole.len()).all(|cut| fed(&whole[..cut]).execution().is_none()));
        }
        assert!(fed(&request("named", false, 0)).execution().is_none());
        assert!(fed(&request("", false, 5)).execution().is_none());
    }
}
