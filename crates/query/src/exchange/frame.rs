//! A message on an exchange's stream is one or more frames. Each is a body and then a trailer.

use bytes::{Buf, BufMut, Bytes};

/// The kind, the consumer, the rows and the body's length.
const TRAILER_BYTES: usize = 1 + 4 + 8 + 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Rows,
    /// The tables that the rows after it name, until the next such frame.
    Symbols,
    /// Its `rows` counts all that the stream has carried.
    End,
}

#[derive(Debug, PartialEq)]
pub struct Frame {
    pub kind: Kind,
    /// Among the exchange's consumers on the receiving node.
    pub consumer: usize,
    pub rows: u64,
    pub body: Bytes,
}

pub fn append(
    message: &mut Vec<u8>,
    kind: Kind,
    consumer: usize,
    rows: u64,
    body: impl FnOnce(&mut Vec<u8>),
) {
    let start = message.len();
    body(message);
    let length = message.len() - start;
    message.put_u8(kind as u8);
    message.put_u32_le(consumer as u32);
    message.put_u64_le(rows);
    message.put_u32_le(length as u32);
}

/// `None` if the message is damaged.
pub fn split(mut message: Bytes) -> Option<Vec<Frame>> {
    let mut frames = Vec::new();
    while !message.is_empty() {
        let mut trailer = message.split_off(message.len().checked_sub(TRAILER_BYTES)?);
        let kind = *[Kind::Rows, Kind::Symbols, Kind::End].get(usize::from(trailer.get_u8()))?;
        let (consumer, rows) = (trailer.get_u32_le() as usize, trailer.get_u64_le());
        let body = message.split_off(message.len().checked_sub(trailer.get_u32_le() as usize)?);
        frames.push(Frame { kind, consumer, rows, body });
    }
    frames.reverse();
    Some(frames)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_come_back_in_order_and_a_cut_message_is_refused() {
        let mut message = Vec::new();
        append(&mut message, Kind::Rows, 3, 10, |body| body.extend(b"first"));
        append(&mut message, Kind::End, 0, 12, |_| ());
        let first = Frame { kind: Kind::Rows, consumer: 3, rows: 10, body: "first".into() };
        let end = Frame { kind: Kind::End, consumer: 0, rows: 12, body: Bytes::new() };
        assert_eq!(split(message.clone().into()), Some(vec![first, end]));
        assert_eq!(split(message[1..].to_vec().into()), None);
    }
}
