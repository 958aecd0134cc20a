//! A TCP socket whose short messages its crowd sends, all together at the end of a pass.
//!
//! A send passes through so much of the kernel that whatever runs next finds the core's nearest caches empty. And it
//! needs none of its member's state, so it is the cheapest work to leave to another thread.

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use parking_lot::Mutex;
use rustix::net::{RecvFlags, SendFlags, Shutdown, recv, send, shutdown};
use tokio::io::Interest;
use tokio::net::TcpStream;

use super::wishes;
use crate::prefetch::{self, Lines};

thread_local!(pub(super) static OUTBOX: RefCell<Outbox> = RefCell::default());

pub struct Socket {
    shared: Arc<Shared>,
    /// It has yet to see that all of its last queued message was sent.
    has_queued: bool,
}

struct Shared {
    tcp: TcpStream,
    queued: Mutex<Queued>,
}

/// What has become of a socket's last queued message.
struct Queued {
    is_in_outbox: bool,
    /// More is waiting to be written after it.
    is_awaited: bool,
    /// What the kernel would not take. The member sends that itself, and so meets any error.
    rest: Vec<u8>,
    waker: Waker,
}

/// One pass's messages.
#[derive(Default)]
pub(super) struct Outbox {
    bytes: Vec<u8>,
    messages: Vec<(Arc<Shared>, Range<usize>)>,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.messages.len()
    }

    pub fn send(&mut self) {
        self.messages.iter().for_each(|(socket, _)| Lines::of(&**socket).prefetch());
        for (socket, place) in self.messages.drain(..) {
            let bytes = &self.bytes[place];
            let sent = send(&socket.tcp, bytes, SendFlags::NOSIGNAL).unwrap_or(0);
            let mut queued = socket.queued.lock();
            (queued.is_in_outbox, queued.rest) = (false, bytes[sent..].into());
            if std::mem::take(&mut queued.is_awaited) || sent < bytes.len() {
                queued.waker.wake_by_ref();
            }
        }
        self.bytes.clear();
    }
}

impl Socket {
    pub fn new(tcp: TcpStream) -> Socket {
        let (is_in_outbox, is_awaited, rest) = Default::default();
        let queued = Mutex::new(Queued { is_in_outbox, is_awaited, rest, waker: Waker::noop().clone() });
        Socket { shared: Arc::new(Shared { tcp, queued }), has_queued: false }
    }

    /// Has the crowd send what `append` adds. Read or flush next, since a peer that is slow may not take all of it.
    /// Returns `false` and does nothing outside a crowd, or while an earlier message may be unsent.
    pub fn queue(&mut self, append: impl FnOnce(&mut Vec<u8>)) -> bool {
        if self.has_queued || !wishes::is_member() {
            return false;
        }
        OUTBOX.with_borrow_mut(|Outbox { bytes, messages }| {
            let start = bytes.len();
            prefetch::step();
            append(bytes);
            prefetch::step();
            messages.push((self.shared.clone(), start..bytes.len()));
        });
        (self.has_queued, self.shared.queued.lock().is_in_outbox) = (true, true);
        true
    }

    /// Waits until all that was queued has been sent.
    pub fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_queued(context, true)
    }

    /// Unless it `is_awaited`, a message that the crowd sends whole wakes nobody.
    fn poll_queued(&mut self, context: &mut Context, is_awaited: bool) -> Poll<io::Result<()>> {
        if self.has_queued {
            let mut queued = self.shared.queued.lock();
            if queued.is_in_outbox {
                queued.is_awaited |= is_awaited;
                queued.waker.clone_from(context.waker());
                return Poll::Pending;
            }
            while !queued.rest.is_empty() {
                let sent = ready!(self.shared.poll_send(context, &queued.rest))?;
                queued.rest.drain(..sent);
            }
            self.has_queued = false;
        }
        Poll::Ready(Ok(()))
    }

    /// Sends the first of `bytes` now, and counts them.
    pub fn poll_write(&mut self, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.poll_flush(context))?;
        self.shared.poll_send(context, bytes)
    }

    /// Reads up to `MOST` bytes onto the stack, for `take`. None at all mean the end of the stream.
    pub fn poll_read<const MOST: usize, T>(
        &mut self,
        context: &mut Context,
        mut take: impl FnMut(&mut [u8]) -> T,
    ) -> Poll<io::Result<T>> {
        // A peer that is not reading may still have something to say, so this does not wait.
        let _ = self.poll_queued(context, false)?;
        let (tcp, mut taken) = (&self.shared.tcp, None);
        loop {
            ready!(tcp.poll_read_ready(context))?;
            prefetch::step();
            let read = tcp.try_io(Interest::READABLE, || {
                let mut room = [MaybeUninit::uninit(); MOST];
                let ((bytes, unused), _) = recv(tcp, &mut room, RecvFlags::empty())?;
                prefetch::step();
                taken = Some(take(bytes));
                // A short read has emptied the socket, and saying so saves the call that would find that out.
                if unused.is_empty() { Ok(()) } else { Err(ErrorKind::WouldBlock.into()) }
            });
            match (taken.take(), read) {
                (Some(taken), _) => return Poll::Ready(Ok(taken)),
                (None, Err(error)) if error.kind() != ErrorKind::WouldBlock => {
                    return Poll::Ready(Err(error));
                }
                _ => {}
            }
        }
    }

    /// Ends what it sends. Flush first.
    pub fn shut_down(&self) -> io::Result<()> {
        Ok(shutdown(&self.shared.tcp, Shutdown::Write)?)
    }

    /// The state that it keeps elsewhere in memory.
    pub fn state(&self) -> Lines {
        Lines::of(&*self.shared)
    }
}

impl Shared {
    fn poll_send(&self, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.tcp.poll_write_ready(context))?;
            match self.tcp.try_write(bytes) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Ok(0) => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                sent => return Poll::Ready(sent),
            }
        }
    }
}
