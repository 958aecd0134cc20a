//! A time limit that grows until answers fit in it.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

const MOST_DOUBLINGS: u32 = 5;
/// A limit that no answer has needed for this long starts again.
const REMEMBERED: Duration = Duration::from_secs(60);

/// For a question that is asked again if it goes unanswered. With a fixed limit, a peer that is merely far away or
/// slow would never be heard. It starts at `MILLIS`.
#[derive(Default)]
pub struct Patience<const MILLIS: u64>(Mutex<Option<(Duration, Instant)>>);

impl<const MILLIS: u64> Patience<MILLIS> {
    const FIRST: Duration = Duration::from_millis(MILLIS);

    /// `None` if `answer` is late, and then the next may take twice as long.
    pub async fn wait<T>(&self, answer: impl Future<Output = T>) -> Option<T> {
        let (limit, began) = (self.limit(), Instant::now());
        let answer = timeout(limit, answer).await.ok();
        if answer.is_none() || began.elapsed() > Self::FIRST {
            let needed =
                if answer.is_some() { limit } else { (2 * limit).min(Self::FIRST * (1 << MOST_DOUBLINGS)) };
            let limit = needed.max(self.limit());
            *self.0.lock() = Some((limit, Instant::now()));
        }
        answer
    }

    fn limit(&self) -> Duration {
        self.0
            .lock()
            .filter(|(_, needed)| needed.elapsed() < REMEMBERED)
            .map_or(Self::FIRST, |(limit, _)| limit)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_grows_to_fit_slow_answers_and_forgets_them() {
        let patience = Patience::<100>::default();
        let hears = async |millis| patience.wait(sleep(Duration::from_millis(millis))).await.is_some();
        assert_eq!(
            [hears(300).await, hears(1).await, hears(300).await, hears(300).await],
            [false, true, false, true]
        );
        sleep(REMEMBERED).await;
        assert!(!hears(150).await);
    }
}
