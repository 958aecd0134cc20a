//! Writes to a TCP socket with `send`.
//!
//! rustls writes its records with `writev`, which passes through the file layer and its checks first.
//! A turn nearly always has one record for a peer.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::AsyncWrite;
use tokio::net::tcp::OwnedWriteHalf;

pub(crate) struct RecordWriter(pub OwnedWriteHalf, pub Option<std::sync::Arc<Outgoing>>);

impl AsyncWrite for RecordWriter {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if lg_threads::busy::switch("LEASEGRID_TRY_WRITER", 0) == 1 {
            let RecordWriter(socket, outgoing) = &mut *self;
            outgoing.get_or_insert_with(|| Outgoing::of(socket.as_ref())).hand_over(bytes);
            return Poll::Ready(Ok(bytes.len()));
        }
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        records: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match records {
            [record] => self.poll_write(cx, record),
            [record, ..] if lg_threads::busy::switch("LEASEGRID_TRY_WRITER", 0) == 1 => {
                self.poll_write(cx, record)
            }
            _ => Pin::new(&mut self.0).poll_write_vectored(cx, records),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
/// A trial: records that a thread of its own sends. It has no back-pressure.
pub(crate) struct Outgoing(std::net::TcpStream, parking_lot::Mutex<Vec<u8>>);

impl Outgoing {
    fn of(socket: &tokio::net::TcpStream) -> std::sync::Arc<Outgoing> {
        let socket = std::os::fd::AsFd::as_fd(socket).try_clone_to_owned().unwrap();
        Outgoing(socket.into(), Default::default()).into()
    }

    fn hand_over(self: &std::sync::Arc<Self>, records: &[u8]) {
        use std::sync::{Arc, LazyLock, mpsc};
        static WRITER: LazyLock<mpsc::Sender<Arc<Outgoing>>> = LazyLock::new(|| {
            let (sender, queue) = mpsc::channel::<Arc<Outgoing>>();
            let write = move || {
                let mut records = Vec::new();
                for outgoing in queue {
                    records.clear();
                    std::mem::swap(&mut records, &mut outgoing.1.lock());
                    let mut rest = &records[..];
                    while !rest.is_empty() {
                        match io::Write::write(&mut &outgoing.0, rest) {
                            Ok(sent) => rest = &rest[sent..],
                            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                                std::thread::yield_now()
                            }
                            Err(_) => break,
                        }
                    }
                }
            };
            std::thread::Builder::new().name("writer".into()).spawn(write).unwrap();
            sender
        });
        let mut held = self.1.lock();
        let was_empty = held.is_empty();
        held.extend_from_slice(records);
        drop(held);
        if was_empty {
            WRITER.send(self.clone()).unwrap();
        }
    }
}
