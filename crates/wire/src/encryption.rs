//! Carries one client's bytes through rustls, with no buffer that outlasts a request.
//!
//! The usual stream keeps 4 KiB for each connection, which has left the caches by the time of the next request.

use std::sync::Arc;

use lg_types::{Error, Result};
use rustls::ServerConfig;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, EncryptError, InsufficientSizeError, UnbufferedStatus,
    WriteTraffic,
};

use crate::{Reader, broken};

/// The longest handshake message that rustls takes, with room for the records that carry it.
const MAX_PARTIAL_BYTES: usize = 80 << 10;

/// More than any cipher adds to one record.
const RECORD_OVERHEAD: usize = 64;

pub struct Encryption {
    session: UnbufferedServerConnection,
    /// The start of a record or handshake message.
    partial: Vec<u8>,
    /// Records that the socket has yet to take.
    pub(crate) unsent: Vec<u8>,
    /// The client has said that it will send no more.
    pub(crate) is_closed: bool,
    /// After one, rustls must not be used again.
    pub(crate) failure: Option<Error>,
}

/// What to do once all that has arrived is handled.
#[derive(Clone, Copy)]
pub(crate) enum Then<'a> {
    Wait,
    Send(&'a [u8]),
    Close,
}

impl Encryption {
    /// The handshake runs as bytes arrive.
    pub(crate) fn new(config: Arc<ServerConfig>) -> Result<Encryption> {
        let session = UnbufferedServerConnection::new(config).map_err(broken)?;
        Ok(Encryption { session, partial: Vec::new(), unsent: Vec::new(), is_closed: false, failure: None })
    }

    /// Decrypts `arrived` into `reader`, and adds any answer to `unsent`. An error is left in `failure`.
    pub(crate) fn advance(&mut self, arrived: &mut [u8], reader: &mut Reader, then: Then) {
        if self.failure.is_some() {
            return;
        }
        let mut joined = std::mem::take(&mut self.partial);
        let incoming = match joined.is_empty() {
            true => arrived,
            false => {
                joined.extend_from_slice(arrived);
                &mut joined[..]
            }
        };
        match self.process(incoming, reader, then) {
            Ok(used) if incoming.len() - used <= MAX_PARTIAL_BYTES => self.partial = incoming[used..].into(),
            Ok(_) => self.failure = Some(broken("a TLS handshake message is too long")),
            Err(error) => self.failure = Some(error),
        }
    }

    /// Returns how much of `incoming` is done with.
    fn process(&mut self, incoming: &mut [u8], reader: &mut Reader, then: Then) -> Result<usize> {
        let mut used = 0;
        loop {
            let UnbufferedStatus { discard, state } = self.session.process_tls_records(&mut incoming[used..]);
            used += discard;
            match (state, then) {
                (Ok(ConnectionState::ReadTraffic(mut traffic)), _) => {
                    while let Some(record) = traffic.next_record() {
                        let record = record.map_err(broken)?;
                        used += record.discard;
                        reader.feed(record.payload);
                    }
                }
                (Ok(ConnectionState::WriteTraffic(traffic)), _) => {
                    return encrypt(traffic, then, &mut self.unsent).map(|()| used);
                }
                (Ok(ConnectionState::EncodeTlsData(record)), _) => encode(record, &mut self.unsent)?,
                // Nothing can overtake what is in `unsent`, so it is as good as sent.
                (Ok(ConnectionState::TransmitTlsData(records)), _) => records.done(),
                (Ok(ConnectionState::PeerClosed), _) => self.is_closed = true,
                (Ok(_), Then::Wait) => return Ok(used),
                (Ok(_), _) => return Err(broken("TLS is not established")),
                (Err(cause), _) => {
                    // The alert that tells the client why.
                    while self.session.wants_write()
                        && let Ok(ConnectionState::EncodeTlsData(alert)) =
                            self.session.process_tls_records(&mut []).state
                    {
                        encode(alert, &mut self.unsent)?;
                    }
                    return Err(broken(cause));
                }
            }
        }
    }
}

fn encrypt(mut traffic: WriteTraffic<ServerConnectionData>, then: Then, out: &mut Vec<u8>) -> Result<()> {
    let guess = match then {
        Then::Wait => return Ok(()),
        Then::Send(bytes) => bytes.len() + RECORD_OVERHEAD * bytes.len().div_ceil(16 << 10),
        Then::Close => RECORD_OVERHEAD,
    };
    append(out, guess, |room| {
        let written = match then {
            Then::Send(bytes) => traffic.encrypt(bytes, room),
            _ => traffic.queue_close_notify(room),
        };
        match written {
            Err(EncryptError::InsufficientSize(needed)) => Ok(Err(needed)),
            written => written.map(Ok).map_err(broken),
        }
    })
}

fn encode(mut record: EncodeTlsData<ServerConnectionData>, out: &mut Vec<u8>) -> Result<()> {
    append(out, 0, |room| match record.encode(room) {
        Err(EncodeError::InsufficientSize(needed)) => Ok(Err(needed)),
        written => written.map(Ok).map_err(broken),
    })
}

/// Offers `write` some `room` at the end of `out`, and more if it asks.
fn append(
    out: &mut Vec<u8>,
    mut room: usize,
    mut write: impl FnMut(&mut [u8]) -> Result<Result<usize, InsufficientSizeError>>,
) -> Result<()> {
    let start = out.len();
    loop {
        out.resize(start + room, 0);
        match write(&mut out[start..]).inspect_err(|_| out.truncate(start))? {
            Ok(written) => {
                out.truncate(start + written);
                return Ok(());
            }
            Err(InsufficientSizeError { required_size }) => room = required_size,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use rustls::{ClientConfig, ClientConnection, RootCertStore, SupportedProtocolVersion, version};

    use super::*;
    use crate::Tls;

    struct Pair {
        client: ClientConnection,
        server: Encryption,
        reader: Reader,
    }

    impl Pair {
        fn new(version: &'static SupportedProtocolVersion, protocol: &[u8]) -> Pair {
            let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
            let tls = Tls::from_pem(&made.cert.pem(), &made.signing_key.serialize_pem()).unwrap();
            let mut roots = RootCertStore::empty();
            roots.add(made.cert.der().clone()).unwrap();
            let mut config = ClientConfig::builder_with_provider(tls.config.crypto_provider().clone())
                .with_protocol_versions(&[version])
                .unwrap()
                .with_root_certificates(roots)
                .with_no_client_auth();
            config.alpn_protocols = vec![protocol.into()];
            let client = ClientConnection::new(config.into(), "localhost".try_into().unwrap()).unwrap();
            Pair { client, server: Encryption::new(tls.config).unwrap(), reader: Reader::default() }
        }

        fn sent_by_client(&mut self) -> Vec<u8> {
            let mut bytes = Vec::new();
            while self.client.write_tls(&mut bytes).unwrap() > 0 {}
            bytes
        }

        /// Passes records both ways, the client's in pieces of `cut` bytes. Returns what the client read.
        fn settle(&mut self, cut: usize) -> Result<Vec<u8>, rustls::Error> {
            let mut read = Vec::new();
            while self.client.wants_write() || !self.server.unsent.is_empty() {
                for piece in self.sent_by_client().chunks_mut(cut) {
                    self.server.advance(piece, &mut self.reader, Then::Wait);
                }
                let mut answer = &std::mem::take(&mut self.server.unsent)[..];
                while !answer.is_empty() {
                    self.client.read_tls(&mut answer).unwrap();
                    self.client.process_new_packets()?;
                    let _ = self.client.reader().read_to_end(&mut read);
                }
            }
            Ok(read)
        }
    }

    #[test]
    fn bytes_pass_both_ways_through_any_cutting_new_keys_and_a_close() {
        let text = Vec::from_iter((0..40_000).map(|n| (n % 251) as u8));
        for (version, cut) in
            [&version::TLS12, &version::TLS13].into_iter().flat_map(|v| [(v, 7), (v, 20_000)])
        {
            let mut pair = Pair::new(version, b"postgresql");
            for _ in 0..3 {
                pair.client.writer().write_all(&text).unwrap();
                pair.settle(cut).unwrap();
                assert_eq!(pair.reader.take(pair.reader.unread_bytes()), text);
                pair.server.advance(&mut [], &mut pair.reader, Then::Send(&text));
                assert_eq!(pair.settle(cut).unwrap(), text);
                if *version == version::TLS13 {
                    pair.client.refresh_traffic_keys().unwrap();
                }
            }
            assert!(!pair.server.is_closed);
            pair.client.send_close_notify();
            pair.settle(cut).unwrap();
            pair.server.advance(&mut [], &mut pair.reader, Then::Close);
            pair.settle(cut).unwrap();
            assert!(pair.server.is_closed && pair.server.failure.is_none() && pair.server.partial.is_empty());
            assert!(pair.client.process_new_packets().unwrap().peer_has_closed());
        }
    }

    #[test]
    fn nothing_is_read_after_a_damaged_record() {
        let mut pair = Pair::new(&version::TLS13, b"postgresql");
        pair.settle(usize::MAX).unwrap();
        pair.client.writer().write_all(b"text").unwrap();
        let mut whole = pair.sent_by_client();
        let mut damaged = whole.clone();
        damaged[6] ^= 1;
        for record in [&mut damaged, &mut whole] {
            pair.server.advance(record, &mut pair.reader, Then::Wait);
            assert!(pair.server.failure.is_some() && pair.reader.unread_bytes() == 0);
        }
    }

    #[test]
    fn a_client_that_is_refused_hears_why() {
        let refusal = Pair::new(&version::TLS13, b"h2").settle(usize::MAX);
        assert_eq!(
            refusal,
            Err(rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol))
        );
    }
}
