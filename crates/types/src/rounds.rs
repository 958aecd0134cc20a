//! Work that asks every node, shared by all who wait for it together.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

/// A round waits for the one before it, but not for one that a slow node holds up.
const LONGEST_GATHERING: Duration = Duration::from_millis(2);

pub struct Rounds<T>(Arc<State<T>>);

struct State<T> {
    /// The outcome of the round that has yet to begin.
    next: Mutex<Option<watch::Receiver<Option<T>>>>,
    turn: tokio::sync::Mutex<()>,
}

impl<T> Default for Rounds<T> {
    fn default() -> Rounds<T> {
        Rounds(Arc::new(State { next: Mutex::default(), turn: Default::default() }))
    }
}

impl<T: Clone + Send + Sync + 'static> Rounds<T> {
    /// The outcome of a round that begins after this call. That is `round`, or another caller's. It runs as a task of its
    /// own, so no caller's end or state affects the others.
    pub async fn join(&self, round: impl Future<Output = T> + Send + 'static) -> T {
        let start = || {
            let (state, (sender, outcome)) = (self.0.clone(), watch::channel(None));
            tokio::spawn(async move {
                let _turn = timeout(LONGEST_GATHERING, state.turn.lock()).await;
                *state.next.lock() = None;
                tokio::select! {
                    biased;
                    () = sender.closed() => {}
                    outcome = round => drop(sender.send(Some(outcome))),
                }
            });
            outcome
        };
        let mut outcome = self.0.next.lock().get_or_insert_with(start).clone();
        let outcome = outcome.wait_for(Option::is_some).await.ok().and_then(|outcome| outcome.clone());
        match outcome {
            Some(outcome) => outcome,
            // The runtime is shutting down, and will drop this task too.
            None => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn those_who_arrive_during_a_round_share_the_next() {
        let rounds = Rounds::default();
        let arrive = async |nth: usize, after| {
            sleep(Duration::from_millis(after)).await;
            rounds.join(async move { (sleep(Duration::from_millis(50)).await, nth).1 }).await
        };
        assert_eq!(tokio::join!(arrive(0, 0), arrive(1, 10), arrive(2, 11), arrive(3, 20)), (0, 1, 1, 3));
    }
}
