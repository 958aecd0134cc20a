//! The messages that a client sends after logging in, as views into their frames.

use lg_types::{Result, error};

use crate::{Frame, violation};

pub enum Message<'a> {
    Query(&'a str),
    /// A type of 0 is left to the server.
    Parse {
        name: &'a str,
        text: &'a str,
        types: Vec<u32>,
    },
    Bind(Bind<'a>),
    Describe(Target<'a>),
    /// A `max_rows` of 0 has no limit.
    Execute {
        portal: &'a str,
        max_rows: u32,
    },
    Close(Target<'a>),
    Flush,
    Sync,
    CopyData,
    CopyDone,
    CopyFail(&'a str),
    Terminate,
}

pub enum Target<'a> {
    Statement(&'a str),
    Portal(&'a str),
}

pub struct Bind<'a> {
    pub portal: &'a str,
    pub statement: &'a str,
    pub parameter_formats: Formats,
    pub parameter_count: usize,
    parameters: &'a [u8],
    pub result_formats: Formats,
}

/// Which of a list of values are in binary rather than text.
#[derive(Clone, Debug, PartialEq)]
pub enum Formats {
    All { binary: bool },
    Each(Vec<bool>),
}

impl Formats {
    pub const TEXT: Formats = Formats::All { binary: false };

    pub fn is_binary(&self, position: usize) -> bool {
        match self {
            Formats::All { binary } => *binary,
            Formats::Each(each) => each.get(position) == Some(&true),
        }
    }

    pub fn check_count(&self, values: usize) -> Result<()> {
        match self {
            Formats::Each(each) if each.len() != values => {
                Err(violation(format_args!("bind message has {} formats for {values} values", each.len())))
            }
            _ => Ok(()),
        }
    }
}

impl<'a> Bind<'a> {
    /// `None` is NULL.
    pub fn parameters(&self) -> impl Iterator<Item = Option<&'a [u8]>> {
        let mut fields = Fields(self.parameters);
        (0..self.parameter_count).map_while(move |_| fields.value().ok())
    }
}

impl Frame {
    /// Whether the protocol has such a message. After any other, framing cannot be trusted.
    pub fn is_known(&self) -> bool {
        b"QPBDECHSdcfXF".contains(&self.tag)
    }

    pub fn parse(&self) -> Result<Message<'_>> {
        if self.is_refused {
            return Err(error!(OUT_OF_MEMORY, "out of memory: the node has no room for so long a message"));
        }
        Message::parse(self.tag, &self.body)
    }
}

impl<'a> Message<'a> {
    pub(crate) fn parse(tag: u8, body: &'a [u8]) -> Result<Message<'a>> {
        let mut fields = Fields(body);
        let message = match tag {
            b'Q' => Message::Query(fields.text()?),
            b'P' => Message::Parse {
                name: fields.text()?,
                text: fields.text()?,
                types: (0..fields.u16()?).map(|_| fields.u32()).collect::<Result<_>>()?,
            },
            b'B' => Message::Bind(fields.bind()?),
            b'D' => Message::Describe(fields.target()?),
            b'E' => {
                Message::Execute { portal: fields.text()?, max_rows: (fields.u32()? as i32).max(0) as u32 }
            }
            b'C' => Message::Close(fields.target()?),
            b'H' => Message::Flush,
            b'S' => Message::Sync,
            b'd' => return Ok(Message::CopyData),
            b'c' => Message::CopyDone,
            b'f' => Message::CopyFail(fields.text()?),
            b'X' => Message::Terminate,
            b'F' => return Err(lg_types::Error::unsupported("the function call message")),
            tag => return Err(violation(format_args!("invalid frontend message type {tag}"))),
        };
        if fields.0.is_empty() { Ok(message) } else { Err(violation("invalid message format")) }
    }
}

/// The unread part of a message.
pub(crate) struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    #[inline]
    fn take(&mut self, count: usize) -> Result<&'a [u8]> {
        self.0.split_off(..count).ok_or_else(|| violation("insufficient data left in message"))
    }

    #[inline]
    fn u16(&mut self) -> Result<u16> {
        self.take(2).map(|bytes| u16::from_be_bytes([bytes[0], bytes[1]]))
    }

    #[inline]
    pub fn u32(&mut self) -> Result<u32> {
        self.take(4).map(|bytes| u32::from_be_bytes([bytes[0], bytes[1], bytes[2], bytes[3]]))
    }

    pub fn text(&mut self) -> Result<&'a str> {
        // As the names of most portals are.
        if let [0, rest @ ..] = self.0 {
            self.0 = rest;
            return Ok("");
        }
        let end = memchr::memchr(0, self.0).ok_or_else(|| violation("invalid string in message"))?;
        str::from_utf8(&self.take(end + 1)?[..end])
            .map_err(|_| error!(INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\""))
    }

    #[inline]
    pub fn value(&mut self) -> Result<Option<&'a [u8]>> {
        match self.u32()? {
            u32::MAX => Ok(None),
            length => self.take(length as usize).map(Some),
        }
    }

    fn target(&mut self) -> Result<Target<'a>> {
        match self.take(1)? {
            b"S" => self.text().map(Target::Statement),
            b"P" => self.text().map(Target::Portal),
            _ => Err(violation("expected a statement or a portal")),
        }
    }

    fn format(&mut self) -> Result<bool> {
        match self.u16()? {
            code @ (0 | 1) => Ok(code == 1),
            code => Err(error!(INVALID_PARAMETER_VALUE, "unsupported format code: {code}")),
        }
    }

    #[inline]
    fn formats(&mut self) -> Result<Formats> {
        match self.u16()? {
            0 => Ok(Formats::TEXT),
            1 => Ok(Formats::All { binary: self.format()? }),
            count => (0..count).map(|_| self.format()).collect::<Result<_>>().map(Formats::Each),
        }
    }

    pub fn bind(&mut self) -> Result<Bind<'a>> {
        let (portal, statement, parameter_formats) = (self.text()?, self.text()?, self.formats()?);
        let parameter_count = usize::from(self.u16()?);
        parameter_formats.check_count(parameter_count)?;
        let start = self.0;
        for _ in 0..parameter_count {
            self.value()?;
        }
        let parameters = &start[..start.len() - self.0.len()];
        let result_formats = self.formats()?;
        Ok(Bind { portal, statement, parameter_formats, parameter_count, parameters, result_formats })
    }
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;
    use postgres_protocol::IsNull;
    use proptest::prelude::*;

    use super::*;

    fn bind_body(values: &[Option<Vec<u8>>]) -> BytesMut {
        let mut bytes = BytesMut::new();
        let write = |value: &Option<Vec<u8>>, out: &mut BytesMut| {
            out.extend(value.iter().flatten());
            Ok(if value.is_some() { IsNull::No } else { IsNull::Yes })
        };
        assert!(
            postgres_protocol::message::frontend::bind("p", "s", [1], values, write, [0, 1], &mut bytes)
                .is_ok()
        );
        bytes.split_off(5)
    }

    proptest! {
        #[test]
        fn a_real_clients_bind_is_read_back(values: Vec<Option<Vec<u8>>>) {
            let frame = Frame { tag: b'B', body: bind_body(&values).freeze(), is_refused: false };
            let Ok(Message::Bind(bind)) = frame.parse() else { panic!("not a bind") };
            prop_assert!(bind.parameters().eq(values.iter().map(Option::as_deref)));
            prop_assert_eq!(bind.result_formats, Formats::Each(vec![false, true]));
        }

        #[test]
        fn a_damaged_message_is_an_error_or_consistent(
            values: Vec<Option<Vec<u8>>>, at: prop::sample::Index, byte: u8, tag in prop::sample::select(&b"BBBQPDEC?"[..]),
        ) {
            let mut body = bind_body(&values);
            *at.get_mut(&mut body) = byte;
            if let Ok(Message::Bind(bind)) = (Frame { tag, body: body.freeze(), is_refused: false }).parse() {
                prop_assert_eq!(bind.parameters().count(), bind.parameter_count);
            }
        }
    }
}
