//! An encrypted TCP socket that takes one system call for a burst, either way. An idle one holds no buffer.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use bytes::{Buf, Bytes};
use lg_tls::{Session, Then};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::link::TURN_BYTES;
use crate::wire::Stream;

// Records are nearly always done with at once, so a thread's sockets share these.
thread_local! {
    static ARRIVED: RefCell<Vec<u8>> = RefCell::new(vec![0; TURN_BYTES]);
    static SEALED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct TlsStream {
    socket: TcpStream,
    /// Data that came with the handshake, or that a read had no room for.
    unread: Bytes,
    /// Records that the socket would not take. They precede the session's own.
    unsent: Bytes,
    waited: Duration,
    session: Session,
}

impl TlsStream {
    pub(super) async fn after_handshake(socket: TcpStream, session: Session) -> io::Result<TlsStream> {
        let (unread, unsent, waited) = Default::default();
        let mut stream = TlsStream { socket, unread, unsent, waited, session };
        loop {
            // After a failure, this sends the alert that tells the peer why.
            let flushed = stream.flush().await;
            stream.check().and(flushed)?;
            if !stream.session.is_handshaking() {
                return Ok(stream);
            }
            poll_fn(|cx| stream.poll_burst(cx, &mut ReadBuf::new(&mut []))).await?;
        }
    }

    fn check(&self) -> io::Result<()> {
        let failure = self.session.failure.clone();
        failure.map_or(Ok(()), |failure| Err(io::Error::new(io::ErrorKind::InvalidData, failure)))
    }

    /// Reads the socket once, and decrypts into `out` and then `unread`, which must be empty.
    fn poll_burst(&mut self, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        ARRIVED.with_borrow_mut(|arrived| {
            let size = ready!(self.poll_receive(cx, arrived))?;
            if size == 0 {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            let mut unread = Vec::new();
            let take = &mut |data: &[u8]| {
                let (fitting, rest) = data.split_at(data.len().min(out.remaining()));
                out.put_slice(fitting);
                unread.extend_from_slice(rest);
            };
            self.session.advance(&mut arrived[..size], take, Then::Wait);
            if !unread.is_empty() {
                self.unread = unread.into();
            }
            Poll::Ready(Ok(()))
        })
    }

    fn poll_receive(&mut self, cx: &mut Context<'_>, room: &mut [u8]) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.socket.poll_read_ready(cx))?;
            let mut size = None;
            let result = self.socket.try_io(Interest::READABLE, || {
                let received;
                (received, self.waited) = receive(&self.socket, room)?;
                size = Some(received);
                // A short read has emptied the socket. Saying so saves the read that would find out.
                if (1..room.len()).contains(&received) {
                    Err(io::ErrorKind::WouldBlock.into())
                } else {
                    Ok(())
                }
            });
            match (size, result) {
                (Some(size), _) => return Poll::Ready(Ok(size)),
                (None, Err(error)) if error.kind() != io::ErrorKind::WouldBlock => {
                    return Poll::Ready(Err(error));
                }
                (None, _) => {}
            }
        }
    }
}

impl Stream for TlsStream {
    fn waited(&self) -> Duration {
        self.waited
    }
}

impl AsyncRead for TlsStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = out.filled().len();
        if !self.unread.is_empty() {
            let size = self.unread.len().min(out.remaining());
            out.put_slice(&self.unread.split_to(size));
        }
        while out.filled().len() == before && self.unread.is_empty() && !self.session.is_closed {
            self.check()?;
            ready!(self.poll_burst(cx, out))?;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TlsStream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(cx))?;
        SEALED.with_borrow_mut(|sealed| {
            sealed.clear();
            std::mem::swap(sealed, &mut self.session.unsent);
            self.session.send(Then::Send(data));
            std::mem::swap(sealed, &mut self.session.unsent);
            self.check()?;
            match Pin::new(&mut self.socket).poll_write(cx, sealed)? {
                Poll::Ready(sent) if sent == sealed.len() => {}
                Poll::Ready(sent) => self.unsent = Bytes::copy_from_slice(&sealed[sent..]),
                Poll::Pending => self.unsent = Bytes::copy_from_slice(sealed),
            }
            Poll::Ready(Ok(data.len()))
        })
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let TlsStream { socket, unsent, session, .. } = self.get_mut();
        while !(unsent.is_empty() && session.unsent.is_empty()) {
            if unsent.is_empty() {
                *unsent = std::mem::take(&mut session.unsent).into();
            }
            match ready!(Pin::new(&mut *socket).poll_write(cx, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent if sent == unsent.len() => *unsent = Bytes::new(),
                sent => unsent.advance(sent),
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        // rustls sends its notice once, however often it is asked.
        self.session.send(Then::Close);
        ready!(self.as_mut().poll_flush(cx))?;
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

/// Returns how many bytes it read, and how long ago their last packet arrived, or zero if the kernel does not say.
fn receive(socket: &TcpStream, room: &mut [u8]) -> io::Result<(usize, Duration)> {
    #[repr(C)]
    struct Stamp(libc::cmsghdr, libc::timeval);

    let mut space = libc::iovec { iov_base: room.as_mut_ptr().cast(), iov_len: room.len() };
    // SAFETY: all zeroes are a valid message and stamp. The message points to live memory of the stated sizes.
    let (size, Stamp(header, time)) = unsafe {
        let (mut message, mut stamp): (libc::msghdr, Stamp) = std::mem::zeroed();
        (message.msg_iov, message.msg_iovlen) = (&raw mut space, 1);
        (message.msg_control, message.msg_controllen) = ((&raw mut stamp).cast(), size_of::<Stamp>() as _);
        (libc::recvmsg(socket.as_raw_fd(), &raw mut message, 0), stamp)
    };
    let size = size.try_into().map_err(|_| io::Error::last_os_error())?;
    if header.cmsg_type != libc::SCM_TIMESTAMP {
        return Ok((size, Duration::ZERO));
    }
    let arrived = SystemTime::UNIX_EPOCH + Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
    // The stamp is a date, so a longer wait is more likely a step of the clock.
    Ok((size, arrived.elapsed().ok().filter(|waited| waited.as_secs() < 2).unwrap_or_default()))
}
