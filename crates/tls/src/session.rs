//! Carries one connection's bytes through rustls. Its usual stream would keep 4 KiB for each.

use std::io;
use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, EncryptError, InsufficientSizeError,
    UnbufferedConnectionCommon, UnbufferedStatus, WriteTraffic,
};
use rustls::{ClientConfig, CommonState, Error, ServerConfig};

use crate::invalid;
use crate::keys::Keys;

/// The longest handshake message that rustls takes, with room for the records that carry it.
const MAX_PARTIAL_BYTES: usize = 80 << 10;

/// More than any cipher adds to one record.
const RECORD_OVERHEAD: usize = 64;

type Result<T, E = Error> = std::result::Result<T, E>;

/// rustls has this method for either side, but no trait for it.
type Step<Side> =
    for<'c, 'i> fn(&'c mut UnbufferedConnectionCommon<Side>, &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Side>;

enum Side {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

pub(crate) struct Session {
    side: Side,
    pub keys: Keys,
    /// The start of a record or handshake message.
    partial: Vec<u8>,
    /// Records that the socket has yet to take.
    pub unsent: Vec<u8>,
    /// The peer has said that it will send no more.
    pub is_closed: bool,
    /// After one, rustls must not be used again.
    pub failure: Option<Error>,
}

/// What to do once all that has arrived is handled.
#[derive(Clone, Copy)]
pub(crate) enum Then<'a> {
    Wait,
    Send(&'a [u8]),
    Close,
}

impl Session {
    pub fn server(config: Arc<ServerConfig>) -> io::Result<Session> {
        UnbufferedServerConnection::new(config).map(Side::Server).map(Session::new).map_err(invalid)
    }

    /// Its first message is in `unsent`.
    pub fn client(config: Arc<ClientConfig>, name: ServerName<'static>) -> io::Result<Session> {
        let client = UnbufferedClientConnection::new(config, name).map_err(invalid)?;
        let mut session = Session::new(Side::Client(client));
        session.send(Then::Wait);
        Ok(session)
    }

    fn new(side: Side) -> Session {
        Session {
            side,
            keys: Keys::default(),
            partial: Vec::new(),
            unsent: Vec::new(),
            is_closed: false,
            failure: None,
        }
    }

    fn state(&self) -> &CommonState {
        match &self.side {
            Side::Client(client) => client,
            Side::Server(server) => server,
        }
    }

    pub fn is_handshaking(&self) -> bool {
        self.state().is_handshaking()
    }

    pub fn peer_certificates(&self) -> Option<&[CertificateDer<'static>]> {
        self.state().peer_certificates()
    }

    pub fn protocol(&self) -> Option<&[u8]> {
        self.state().alpn_protocol()
    }

    /// Every whole record was decrypted as it arrived, so nothing can be read meanwhile.
    pub fn send(&mut self, then: Then) {
        self.advance(&mut [], &mut |_| {}, then);
    }

    /// Encrypts `bytes` onto the end of `out`. Nothing may be `unsent`, since they would overtake it.
    pub fn seal(&mut self, bytes: &[u8], out: &mut Vec<u8>) {
        self.unsent = std::mem::take(out);
        self.send(Then::Send(bytes));
        *out = std::mem::take(&mut self.unsent);
    }

    /// Decrypts `arrived` for `take`, and adds any answer to `unsent`. An error is left in `failure`.
    pub fn advance(&mut self, arrived: &mut [u8], take: &mut dyn FnMut(&[u8]), then: Then) {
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
        let mut turn = Turn { take, then, unsent: &mut self.unsent, is_closed: &mut self.is_closed };
        let used = self.keys.follow(|| match &mut self.side {
            Side::Client(client) => turn.run(client, |side, bytes| side.process_tls_records(bytes), incoming),
            Side::Server(server) => turn.run(server, |side, bytes| side.process_tls_records(bytes), incoming),
        });
        match used {
            Ok(used) if incoming.len() - used <= MAX_PARTIAL_BYTES => self.partial = incoming[used..].into(),
            Ok(_) => self.failure = Some(Error::General("a TLS handshake message is too long".into())),
            Err(error) => self.failure = Some(error),
        }
    }
}

/// One call of [`Session::advance`].
struct Turn<'a> {
    take: &'a mut dyn FnMut(&[u8]),
    then: Then<'a>,
    unsent: &'a mut Vec<u8>,
    is_closed: &'a mut bool,
}

impl Turn<'_> {
    /// Returns how much of `incoming` is done with.
    fn run<S>(
        &mut self,
        side: &mut UnbufferedConnectionCommon<S>,
        step: Step<S>,
        incoming: &mut [u8],
    ) -> Result<usize> {
        let mut used = 0;
        loop {
            let UnbufferedStatus { discard, state } = step(side, &mut incoming[used..]);
            used += discard;
            match (state, self.then) {
                (Ok(ConnectionState::ReadTraffic(mut traffic)), _) => {
                    while let Some(record) = traffic.next_record().transpose()? {
                        used += record.discard;
                        (self.take)(record.payload);
                    }
                    // The usual request. Another step would only find that nothing is left.
                    if used == incoming.len() && matches!(self.then, Then::Wait) && !side.wants_write() {
                        return Ok(used);
                    }
                }
                (Ok(ConnectionState::WriteTraffic(traffic)), then) => {
                    return encrypt(traffic, then, self.unsent).map(|()| used);
                }
                (Ok(ConnectionState::EncodeTlsData(record)), _) => encode(record, self.unsent)?,
                // Nothing can overtake what is in `unsent`, so it is as good as sent.
                (Ok(ConnectionState::TransmitTlsData(records)), _) => records.done(),
                (Ok(ConnectionState::PeerClosed), _) => *self.is_closed = true,
                (Ok(_), Then::Wait) => return Ok(used),
                (Ok(_), _) => return Err(Error::HandshakeNotComplete),
                (Err(cause), _) => {
                    // The alert that tells the peer why.
                    while side.wants_write()
                        && let Ok(ConnectionState::EncodeTlsData(alert)) = step(side, &mut []).state
                    {
                        encode(alert, self.unsent)?;
                    }
                    return Err(cause);
                }
            }
        }
    }
}

fn encrypt<S>(mut traffic: WriteTraffic<S>, then: Then, out: &mut Vec<u8>) -> Result<()> {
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
            written => written.map(Ok).map_err(|error| Error::General(error.to_string())),
        }
    })
}

fn encode<S>(mut record: EncodeTlsData<S>, out: &mut Vec<u8>) -> Result<()> {
    append(out, 0, |room| match record.encode(room) {
        Err(EncodeError::InsufficientSize(needed)) => Ok(Err(needed)),
        written => written.map(Ok).map_err(|error| Error::General(error.to_string())),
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

    use rustls::pki_types::PrivatePkcs8KeyDer;
    use rustls::{ClientConnection, RootCertStore, SupportedProtocolVersion, version};

    use super::*;

    struct Pair {
        client: ClientConnection,
        server: Session,
        received: Vec<u8>,
    }

    impl Pair {
        fn new(version: &'static SupportedProtocolVersion, protocol: &[u8]) -> Pair {
            let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
            #[expect(deprecated, reason = "ring has no post-quantum algorithms")]
            let provider = Arc::new(rustls::crypto::ring::default_provider());
            let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
            let server =
                ServerConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions();
            let mut server = server
                .unwrap()
                .with_no_client_auth()
                .with_single_cert(vec![made.cert.der().clone()], key.into())
                .unwrap();
            server.alpn_protocols = vec![b"postgresql".into()];
            let mut roots = RootCertStore::empty();
            roots.add(made.cert.der().clone()).unwrap();
            let mut config = ClientConfig::builder_with_provider(provider)
                .with_protocol_versions(&[version])
                .unwrap()
                .with_root_certificates(roots)
                .with_no_client_auth();
            config.alpn_protocols = vec![protocol.into()];
            let client = ClientConnection::new(config.into(), "localhost".try_into().unwrap()).unwrap();
            Pair { client, server: Session::server(server.into()).unwrap(), received: Vec::new() }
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
                    self.server.advance(piece, &mut |bytes| self.received.extend(bytes), Then::Wait);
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
                assert_eq!(std::mem::take(&mut pair.received), text);
                pair.server.send(Then::Send(&text));
                assert_eq!(pair.settle(cut).unwrap(), text);
                if *version == version::TLS13 {
                    pair.client.refresh_traffic_keys().unwrap();
                }
            }
            assert!(!pair.server.is_closed);
            pair.client.send_close_notify();
            pair.settle(cut).unwrap();
            pair.server.send(Then::Close);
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
            pair.server.advance(record, &mut |bytes| pair.received.extend(bytes), Then::Wait);
            assert!(pair.server.failure.is_some() && pair.received.is_empty());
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
