//! Wakes tasks of low priority on behalf of the threads that serve.
//!
//! Waking a task takes its runtime's locks, which a thread of that runtime may hold while it waits 100 ms for a core.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, OnceLock, mpsc};
use std::task::{Context, Wake, Waker};

static RELAY: OnceLock<mpsc::Sender<Waker>> = OnceLock::new();

thread_local! {
    static IS_LOWERED: Cell<bool> = const { Cell::new(false) };
}

/// For a thread that is about to lower its priority, which the relay's would otherwise inherit.
pub(crate) fn prepare_to_lower() {
    RELAY.get_or_init(|| {
        let (relay, wakers) = mpsc::channel();
        let wake_all = || wakers.into_iter().for_each(Waker::wake);
        std::thread::Builder::new().name("relay".into()).spawn(wake_all).expect("the thread starts");
        relay
    });
    IS_LOWERED.set(true);
}

struct Relayed(Waker);

impl Wake for Relayed {
    fn wake(self: Arc<Self>) {
        match RELAY.get().filter(|_| !IS_LOWERED.get()) {
            Some(relay) => drop(relay.send(self.0.clone())),
            None => self.0.wake_by_ref(),
        }
    }
}

/// For all of a task that serving threads will wake. It changes nothing unless its own threads have low priority.
pub async fn relayed<T>(task: impl Future<Output = T>) -> T {
    if !IS_LOWERED.get() {
        return task.await;
    }
    // A task keeps its waker for life.
    let own = poll_fn(|context| context.waker().clone().into()).await;
    let (mut task, waker) = (pin!(task), Waker::from(Arc::new(Relayed(own))));
    poll_fn(|_| {
        crate::courtesy::takes_step();
        task.as_mut().poll(&mut Context::from_waker(&waker))
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tells which thread woke it.
    struct Witness(mpsc::Sender<Option<String>>);

    impl Wake for Witness {
        fn wake(self: Arc<Self>) {
            self.0.send(std::thread::current().name().map(String::from)).unwrap();
        }
    }

    #[test]
    fn only_a_thread_of_normal_priority_leaves_the_waking_to_the_relay() {
        let (witness, wakers) = mpsc::channel();
        let waker = crate::pools::upkeep().spawn(async {
            let (mut seen, own) = (None, Waker::from(Arc::new(Witness(witness))));
            let task = poll_fn(|context| {
                context.waker().wake_by_ref();
                seen = Some(context.waker().clone());
                ().into()
            });
            assert!(pin!(relayed(task)).poll(&mut Context::from_waker(&own)).is_ready());
            seen.unwrap()
        });
        futures::executor::block_on(waker).unwrap().wake();
        assert_eq!(wakers.iter().flatten().collect::<Vec<_>>(), ["upkeep", "relay"]);
    }
}
