//! Keeps long computations off a session's own thread, which also carries other sessions' renewals.
//!
//! A connection is one future. When it meets a large statement, page or COPY it calls [`Venue::heavy`], and
//! the whole future moves to a worker thread until that request is done. Its code is the same on both, and
//! may keep borrowing its own state, which handing closures to a pool would not allow.

use std::cell::Cell;
use std::future::poll_fn;
use std::ops::ControlFlow;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll};

use lg_threads::crowd::{self, Home};
use lg_threads::prefetch::Lines;
use lg_threads::{pools, quota};
use lg_types::Key;
use lg_value::Row;
use tokio::runtime::Handle;

/// Text or rows up to this size take well under 100 µs.
pub const LIGHT_TEXT_BYTES: usize = 1000;
pub const LIGHT_ROWS: usize = 128;
pub const LIGHT_BYTES: usize = 32 << 10;
/// A request that has computed for this long is bulk, which must not spend a container's quota of processor time.
const LONG_NANOS: u64 = 20_000_000;

thread_local!(static IN_CONNECTION: Cell<bool> = const { Cell::new(false) });

/// Whether this thread is running a client's connection, which a panic would end, and nothing else.
pub fn in_connection() -> bool {
    IN_CONNECTION.get()
}

/// Clears the mark on unwinding too.
struct Marked;

impl Drop for Marked {
    fn drop(&mut self) {
        IN_CONNECTION.set(false);
    }
}

/// Where one connection runs.
#[derive(Clone, Default)]
pub struct Venue(Arc<Flags>);

#[derive(Default)]
struct Flags {
    heavy: AtomicBool,
    /// It waits for no turn.
    goes_first: AtomicBool,
    has_renewed: AtomicBool,
    /// How long the request has computed on worker threads. It is counted only under a quota.
    heavy_nanos: AtomicU64,
    work: lg_memory::Work,
}

impl Venue {
    /// Pays for all that the connection allocates, and stops its long computations.
    pub fn work(&self) -> &lg_memory::Work {
        &self.0.work
    }

    /// The statement that it is running is a renewal.
    pub fn renews(&self) {
        self.0.has_renewed.store(true, Relaxed);
        self.0.goes_first.store(true, Relaxed);
    }

    pub fn starts_statement(&self) {
        self.0.goes_first.store(false, Relaxed);
    }

    /// If it has ever renewed, its next statement is read at once, in case that is a renewal too.
    pub fn awaits_statement(&self) {
        self.work().forget_results();
        self.0.goes_first.store(self.0.has_renewed.load(Relaxed), Relaxed);
    }

    pub fn is_heavy(&self) -> bool {
        self.0.heavy.load(Relaxed)
    }

    pub async fn heavy(&self) {
        self.switch(true).await;
    }

    pub async fn heavy_if(&self, large: bool) {
        if large {
            self.heavy().await;
        }
    }

    pub async fn heavy_if_rows(&self, rows: usize) {
        self.heavy_if(rows > LIGHT_ROWS).await;
    }

    pub async fn heavy_if_page(&self, rows: &[(Key, Row)]) {
        self.heavy_if(
            rows.len() > LIGHT_ROWS || rows.iter().map(|(_, row)| row.0.len()).sum::<usize>() > LIGHT_BYTES,
        )
        .await;
    }

    /// Lets other connections, and a cancel, have their turn during a long computation.
    pub async fn pause(&self) {
        if self.0.heavy.load(Relaxed) {
            tokio::task::yield_now().await;
            if self.0.heavy_nanos.load(Relaxed) > LONG_NANOS && !self.0.goes_first.load(Relaxed) {
                Box::pin(quota::rest_statement()).await;
            }
        }
    }

    /// The same on whichever thread it is.
    pub async fn give_way(&self) {
        if self.0.heavy.load(Relaxed) { self.pause().await } else { tokio::task::yield_now().await }
    }

    pub async fn light(&self) {
        self.switch(false).await;
    }

    async fn switch(&self, heavy: bool) {
        if self.0.heavy.load(Relaxed) != heavy {
            self.0.heavy.store(heavy, Relaxed);
            tokio::task::yield_now().await;
        }
    }

    /// Runs `work` at `home`, or in `pool` while it asks for that. Its `state` is prefetched with it.
    pub fn start(
        self,
        home: &Home,
        pool: Handle,
        work: impl Future<Output = ()> + Send + 'static,
        state: &[Lines],
    ) {
        let work = Box::pin(work);
        let own = [Lines::of(&*work), Lines::of(&*self.0), Lines::of(self.work().shared_state())];
        home.spawn(self.drive(pool, work), [&own, state].concat());
    }

    /// Runs `work` to its end, on whichever thread it asks for. `None` if it panicked on another.
    async fn drive<T: Send + 'static>(self, pool: Handle, mut work: Work<T>) -> Option<T> {
        loop {
            if let Poll::Ready(done) =
                poll_fn(|context| Poll::Ready(self.poll_marked(&mut work, context))).await
            {
                return Some(done);
            } else if self.0.heavy.load(Relaxed) {
                crowd::release_held();
                let away = self.clone().while_heavy(work, Handle::current());
                match pool.spawn(away).await.ok()? {
                    ControlFlow::Break(done) => return Some(done),
                    ControlFlow::Continue(unfinished) => work = unfinished,
                }
            } else {
                if self.0.goes_first.load(Relaxed) {
                    crowd::resume_first();
                }
                futures::pending!();
            }
        }
    }

    /// Tasks and timers that `work` starts while away still belong to its `home` runtime.
    async fn while_heavy<T>(self, mut work: Work<T>, home: Handle) -> ControlFlow<T, Work<T>> {
        self.0.heavy_nanos.store(0, Relaxed);
        let finished = poll_fn(|context| {
            let (_home, began) = (home.enter(), quota::applies().then(pools::thread_time));
            let polled = self.poll_marked(&mut work, context);
            if let Some(began) = began {
                self.0.heavy_nanos.fetch_add((pools::thread_time() - began).as_nanos() as u64, Relaxed);
            }
            match polled {
                Poll::Pending if !self.0.heavy.load(Relaxed) => Poll::Ready(None),
                polled => polled.map(Some),
            }
        });
        finished.await.map_or(ControlFlow::Continue(work), ControlFlow::Break)
    }

    fn poll_marked<T>(&self, work: &mut Work<T>, context: &mut Context<'_>) -> Poll<T> {
        let _marked = Marked;
        IN_CONNECTION.set(true);
        self.work().run(|| work.as_mut().poll(context))
    }
}

type Work<T> = Pin<Box<dyn Future<Output = T> + Send>>;

#[cfg(test)]
mod tests {
    use std::thread::current;

    use futures::FutureExt;
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    #[tokio::test]
    async fn heavy_work_leaves_the_thread_but_its_tasks_do_not() {
        let (venue, home) = (Venue::default(), current().id());
        let (report, threads) = tokio::sync::oneshot::channel();
        let work = async move |venue: Venue| {
            venue.heavy().await;
            let (away, spawned) = (current().id(), tokio::spawn(async { current().id() }).await.unwrap());
            venue.light().await;
            report.send([away, spawned, current().id()].map(|thread| thread == home)).unwrap();
        };
        venue.clone().start(
            &Home::start(Handle::current(), 0).unwrap(),
            pools::statements().clone(),
            work(venue),
            &[],
        );
        assert_eq!(threads.await.unwrap(), [false, true, true]);
    }

    #[tokio::test]
    async fn a_renewal_passes_a_crowd_of_other_connections() {
        let (home, (ran, mut order)) =
            (Home::start(Handle::current(), 0).unwrap(), mpsc::unbounded_channel());
        let wakers = Vec::from_iter((0..=2000).map(|nth| {
            let (venue, ran, (waker, woken)) = (Venue::default(), ran.clone(), oneshot::channel::<()>());
            if nth == 2000 {
                venue.renews();
                venue.starts_statement();
                venue.awaits_statement();
            }
            venue.start(&home, Handle::current(), woken.map(move |_| ran.send(nth).unwrap()), &[]);
            waker
        }));
        home.wait_in_line().await;
        drop(wakers);
        let mut first = Vec::new();
        while first.len() < 200 {
            first.push(order.recv().await.unwrap());
        }
        assert!(first.contains(&2000));
    }
}
