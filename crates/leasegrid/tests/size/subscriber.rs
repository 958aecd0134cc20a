//! A replication connection, which `lg_client` cannot make.

use bytes::BytesMut;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::Config;

/// In a piece of the stream, a message of `pgoutput` follows a tag, two positions and a time.
const HEADER_BYTES: usize = 25;

pub struct Subscriber(TcpStream);

impl Subscriber {
    /// Makes a slot with the publication's name, and begins to read it.
    pub async fn start(url: &str, publication: &str) -> Subscriber {
        let config: Config = url.parse().unwrap();
        let mut own = Subscriber(TcpStream::connect(("127.0.0.1", config.get_ports()[0])).await.unwrap());
        let settings = [("user", config.get_user().unwrap()), ("replication", "database")];
        own.ask(|out| frontend::startup_message(settings, out), b'R').await;
        let mut scram = ScramSha256::new(config.get_password().unwrap(), ChannelBinding::unsupported());
        let first =
            own.ask(|out| frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), out), b'R').await;
        scram.update(&first[size_of::<i32>()..]).unwrap();
        own.ask(|out| frontend::sasl_response(scram.message(), out), b'Z').await;

        let create = format!("CREATE_REPLICATION_SLOT {publication} LOGICAL pgoutput NOEXPORT_SNAPSHOT");
        own.ask(|out| frontend::query(&create, out), b'Z').await;
        let options = format!("proto_version '1', publication_names '{publication}'");
        let start = format!("START_REPLICATION SLOT {publication} LOGICAL 0/0 ({options})");
        own.ask(|out| frontend::query(&start, out), b'W').await;
        own
    }

    pub async fn await_commit(&mut self) {
        while self.next(b'd').await.get(HEADER_BYTES) != Some(&b'C') {}
    }

    async fn ask(&mut self, write: impl FnOnce(&mut BytesMut) -> std::io::Result<()>, tag: u8) -> Vec<u8> {
        let mut out = BytesMut::new();
        write(&mut out).unwrap();
        self.0.write_all(&out).await.unwrap();
        self.next(tag).await
    }

    /// The body of the next message that has this tag.
    async fn next(&mut self, wanted: u8) -> Vec<u8> {
        loop {
            let tag = self.0.read_u8().await.unwrap();
            let mut body = vec![0; self.0.read_u32().await.unwrap() as usize - size_of::<u32>()];
            self.0.read_exact(&mut body).await.unwrap();
            assert_ne!(tag, b'E', "{}", String::from_utf8_lossy(&body));
            if tag == wanted {
                return body;
            }
        }
    }
}
