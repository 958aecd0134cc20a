//! The bytes on a connection: one greeting each way, then frames.
//!
//! A frame is a little-endian `u16` length, a postcard [`Header`], and a payload that fills the rest.

use lg_types::release::{Misfit, Versions};
use lg_types::{ClusterId, NodeId};
use serde::{Deserialize, Serialize};

use crate::Lane;

const MAGIC: [u8; 4] = *b"LGMX";
/// A higher lane waits for at most one frame: 1.3 ms at 100 Mbit/s.
pub(crate) const MAX_PAYLOAD: usize = 16 << 10;

/// The peer broke the protocol, so its connection is dropped.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum Violation {
    #[error("the peer is not a Leasegrid node")]
    Magic,
    #[error("{}", Misfit::OtherNeedsFullStop)]
    FirstRelease,
    #[error("the peer sent {0}")]
    Frame(&'static str),
}

/// The dialler sends one and waits for the other before it sends any frame.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Hello {
    pub from: NodeId,
    pub to: NodeId,
    pub boot: u64,
    /// `None` until its disk belongs to one.
    pub cluster: Option<ClusterId>,
    /// How many dials this run has begun, which tells a late greeting from a new one.
    pub dials: u64,
    /// In an answer: the pair has another connection, so this one closes.
    pub busy: bool,
    /// They cover the frames, and every message that nodes send inside them.
    pub versions: Versions,
}

impl Hello {
    /// Every release after 0.1.0 keeps this size and layout, so that any two nodes can tell whether they fit.
    pub const BYTES: usize = 40;

    pub fn encode(&self) -> [u8; Hello::BYTES] {
        let mut bytes = [0; Hello::BYTES];
        bytes[..4].copy_from_slice(&MAGIC);
        let Versions { oldest, newest, active } = self.versions;
        (bytes[4], bytes[5], bytes[39]) = (oldest, newest, active);
        let cluster = self.cluster.map(|cluster| cluster.0.to_le_bytes());
        let fields = (self.from, self.to, self.boot.to_le_bytes(), cluster, self.dials, self.busy);
        postcard::to_slice(&fields, &mut bytes[6..39]).expect("the fields take at most 33 bytes");
        bytes
    }

    pub fn decode(bytes: &[u8; Hello::BYTES]) -> Result<Hello, Violation> {
        if bytes[..4] != MAGIC {
            return Err(Violation::Magic);
        } else if matches!(bytes[4..6], [1 | 2, 0]) {
            return Err(Violation::FirstRelease);
        }
        let versions = Versions { oldest: bytes[4], newest: bytes[5], active: bytes[39] };
        let (from, to, boot, cluster, dials, busy) =
            postcard::from_bytes(&bytes[6..]).map_err(|_| Violation::Frame("a damaged greeting"))?;
        let cluster = Option::map(cluster, |bytes| ClusterId(u64::from_le_bytes(bytes)));
        Ok(Hello { from, to, boot: u64::from_le_bytes(boot), cluster, dials, busy, versions })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Header {
    /// Part of a message, of which `rest` more bytes follow in later frames.
    Piece {
        lane: Lane,
        kind: Kind,
        paced: bool,
        /// Which of the lane's lines it left by. Their pieces may alternate.
        line: u8,
        rest: u32,
    },
    Credit {
        key: u64,
        bytes: u32,
    },
    Report(Report),
    /// Offers to close an idle connection, if the peer has sent exactly this many frames.
    Goodbye {
        frames_received: u64,
    },
}

/// What a message is. A stream's `key` is the sender's name for it; the receiver's is `key ^ 1`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Call {
        method: u16,
        id: u64,
    },
    Notify {
        method: u16,
    },
    Reply {
        id: u64,
    },
    /// The payload is a `NetError`.
    Failure {
        id: u64,
    },
    Open {
        method: u16,
        key: u64,
    },
    Data {
        key: u64,
    },
    /// The payload is a `Result<(), NetError>`.
    End {
        key: u64,
    },
    Stop {
        key: u64,
    },
}

impl Kind {
    /// Of a call or notification.
    pub fn method(self) -> Option<u16> {
        if let Kind::Call { method, .. } | Kind::Notify { method } = self { Some(method) } else { None }
    }
}

/// Paced bytes of one class, counted from the start of the connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Counts {
    /// What it has sent, plus what it has queued.
    pub wanted: u64,
    /// What the other side may send.
    pub granted: u64,
    pub received: u64,
}

/// One side's account of paced bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    /// By [`crate::budget::Class`].
    pub counts: [Counts; 2],
    /// Its clock, in microseconds.
    pub stamp: u64,
    /// Its clock when the last report arrived, minus that report's stamp.
    pub lag: Option<i64>,
    /// How much of that lag it spent waiting for its thread to run.
    pub idle: u32,
    /// It asks for a report in return.
    pub ping: bool,
}

pub(crate) fn write(out: &mut Vec<u8>, header: &Header, payload: &[u8]) {
    let mut buffer = [0; 96];
    let header = postcard::to_slice(header, &mut buffer).expect("a header takes under 96 bytes");
    let length = u16::try_from(header.len() + payload.len()).expect("payloads are cut to fit");
    out.extend_from_slice(&length.to_le_bytes());
    out.extend_from_slice(header);
    out.extend_from_slice(payload);
}

/// Takes one frame off the front of `input`, if all of it is there.
pub(crate) fn read<'a>(input: &mut &'a [u8]) -> Result<Option<(Header, &'a [u8])>, Violation> {
    let whole = input
        .split_first_chunk()
        .and_then(|(length, rest)| rest.split_at_checked(u16::from_le_bytes(*length).into()));
    let Some((frame, rest)) = whole else { return Ok(None) };
    *input = rest;
    postcard::take_from_bytes(frame).map(Some).map_err(|_| Violation::Frame("an unknown frame"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_release_is_known_by_its_greeting() {
        for dials in [0_u64, 1, 77] {
            let mut bytes = [0; Hello::BYTES];
            postcard::to_slice(&(MAGIC, [2_u8, 0], NodeId(1), NodeId(7), u64::MAX, dials, true), &mut bytes)
                .unwrap();
            assert_eq!(Hello::decode(&bytes), Err(Violation::FirstRelease));
        }
    }
}
