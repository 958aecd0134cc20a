//! Reads a TCP socket with one system call a burst, and notes when the kernel got the bytes.
//!
//! rustls asks for 4 KiB at a time. This reader serves it from a larger buffer, which an idle
//! connection does not hold.

use std::cell::Cell;
use std::io;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use tokio::io::{AsyncRead, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;

use crate::link::TURN_BYTES;

thread_local! {
    /// A burst is nearly always used up before the next is read, so one buffer serves all sockets.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(crate) struct BurstReader {
    socket: OwnedReadHalf,
    buffer: Vec<u8>,
    taken: usize,
    /// See [`crate::wire::Socket::waited`].
    waited: Arc<AtomicU64>,
}

impl BurstReader {
    pub fn new(socket: OwnedReadHalf, waited: Arc<AtomicU64>) -> BurstReader {
        BurstReader { socket, buffer: Vec::new(), taken: 0, waited }
    }

    fn poll_fill(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let (socket, mut filled) = (self.socket.as_ref(), false);
        while !filled {
            ready!(socket.poll_read_ready(cx))?;
            let mut buffer = SPARE.take();
            let result = socket.try_io(Interest::READABLE, || {
                self.waited.store(receive(socket, &mut buffer)?.as_micros() as u64, Relaxed);
                filled = true;
                // A short read has emptied the socket. Saying so saves the read that would find out.
                let is_short = (1..TURN_BYTES).contains(&buffer.len());
                if is_short { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            match result {
                _ if filled => (self.buffer, self.taken) = (buffer, 0),
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Poll::Ready(Err(error)),
                _ => SPARE.set(buffer),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for BurstReader {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.buffer.is_empty() {
            ready!(this.poll_fill(cx))?;
        }
        let size = out.remaining().min(this.buffer.len() - this.taken);
        out.put_slice(&this.buffer[this.taken..][..size]);
        this.taken += size;
        if this.taken == this.buffer.len() {
            this.buffer.clear();
            SPARE.set(std::mem::take(&mut this.buffer));
        }
        Poll::Ready(Ok(()))
    }
}

/// Fills an empty `buffer`. Returns how long ago its last packet arrived, or zero if the kernel does not say.
fn receive(socket: &TcpStream, buffer: &mut Vec<u8>) -> io::Result<Duration> {
    #[repr(C)]
    struct Stamp(libc::cmsghdr, libc::timeval);

    buffer.reserve_exact(TURN_BYTES);
    let mut space = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: TURN_BYTES };
    // SAFETY: all zeroes are a valid message and stamp. The message points to live memory of the stated
    // sizes, and the kernel has initialised as many bytes of the buffer as it returns.
    let Stamp(header, time) = unsafe {
        let (mut message, mut stamp): (libc::msghdr, Stamp) = std::mem::zeroed();
        (message.msg_iov, message.msg_iovlen) = (&raw mut space, 1);
        (message.msg_control, message.msg_controllen) = ((&raw mut stamp).cast(), size_of::<Stamp>() as _);
        let size = libc::recvmsg(socket.as_raw_fd(), &raw mut message, 0);
        buffer.set_len(size.try_into().map_err(|_| io::Error::last_os_error())?);
        stamp
    };
    if header.cmsg_type != libc::SCM_TIMESTAMP {
        return Ok(Duration::ZERO);
    }
    let arrived = SystemTime::UNIX_EPOCH + Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
    // The stamp is a date, so a longer wait is more likely a step of the clock.
    Ok(arrived.elapsed().ok().filter(|waited| waited.as_secs() < 2).unwrap_or_default())
}
