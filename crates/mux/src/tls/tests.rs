use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpListener;

use super::*;

fn credentials() -> Credentials {
    Credentials::from_pem(&Credentials::generate_pem()).unwrap()
}

async fn sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (near, listener.accept().await.unwrap().0)
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), data: &[u8]) -> io::Result<()> {
    stream.write_all(data).await?;
    stream.flush().await
}

#[tokio::test]
async fn data_passes_from_the_handshake_to_the_end_through_a_full_socket_and_small_reads() {
    let (credentials, (near, far)) = (credentials(), sockets().await);
    let data = Vec::from_iter((0..16 << 20).map(|n| (n % 251) as u8));
    let dial = async {
        // On this one thread, the first data reaches the other end together with the handshake's last record.
        let mut stream = credentials.clone().connect(near).await?;
        for part in [&data[..40], &data[40..]] {
            send(&mut stream, part).await?;
        }
        stream.shutdown().await
    };
    let accept = async {
        let (mut stream, mut read) = (credentials.clone().accept(far).await?, Vec::new());
        while (&mut stream).take(5000).read_to_end(&mut read).await? > 0 {}
        Ok(read)
    };
    assert!(tokio::try_join!(dial, accept).unwrap().1 == data);
}

#[tokio::test]
async fn a_forged_record_and_an_end_without_notice_are_errors() {
    let forged = [&[23, 3, 3, 0, 20][..], &[7; 20]].concat();
    for (bytes, expected) in [(&forged[..], io::ErrorKind::InvalidData), (&[], io::ErrorKind::UnexpectedEof)]
    {
        let (credentials, (near, far)) = (credentials(), sockets().await);
        let mut raw = near.into_std().unwrap();
        let near = TcpStream::from_std(raw.try_clone().unwrap()).unwrap();
        let (mut near, mut far) =
            tokio::try_join!(credentials.clone().connect(near), credentials.accept(far)).unwrap();
        send(&mut near, b"text").await.unwrap();
        io::Write::write_all(&mut raw, bytes).unwrap();
        drop((near, raw));
        let mut read = Vec::new();
        assert_eq!(far.read_to_end(&mut read).await.unwrap_err().kind(), expected);
        assert_eq!(read, b"text");
    }
}

#[tokio::test]
async fn a_dialler_without_this_clusters_certificate_is_refused_and_hears_why() {
    let (own, other, (near, far)) = (credentials(), credentials(), sockets().await);
    // It trusts the cluster, so only the node's own check can stop it.
    let mut client = ClientConfig::clone(&own.client);
    client.client_auth_cert_resolver = other.client.client_auth_cert_resolver.clone();
    let stranger = Credentials { client: client.into(), ..other };
    let (dialled, accepted) = tokio::join!(stranger.connect(near), own.accept(far));
    assert!(accepted.is_err());
    assert!(dialled.unwrap().read(&mut [0]).await.unwrap_err().to_string().contains("alert"));
}
