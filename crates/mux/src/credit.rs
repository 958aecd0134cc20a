//! The receiving side of credits: how large each stream's window may be.
//!
//! A window starts small and doubles as its consumer keeps up, so only busy streams take much of the
//! node's pool. When the pool is short, large windows shrink to an even share.

use crate::stream::MIN_WINDOW;

/// What a node's streams may hold between them, beyond each one's minimum.
const POOL_BYTES: usize = 64 << 20;
/// Fills 1 Gbit/s over a 30 ms round trip.
const MAX_WINDOW: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct Pool {
    lent: usize,
    borrowers: usize,
}

#[derive(Default)]
pub(crate) struct Window {
    /// Its size above the minimum.
    borrowed: usize,
    /// Consumed, but not yet returned to the sender.
    owed: usize,
    /// Arrived, but not yet consumed.
    buffered: usize,
    /// It counts among the pool's borrowers, even while the pool has nothing to lend.
    busy: bool,
}

impl Window {
    pub fn arrived(&mut self, bytes: usize) {
        self.buffered += bytes;
    }

    /// Returns the credit to send, once there is enough to be worth a frame.
    pub fn consumed(&mut self, bytes: usize, pool: &mut Pool) -> Option<u32> {
        self.owed += bytes;
        self.buffered = self.buffered.saturating_sub(bytes);
        let size = MIN_WINDOW + self.borrowed;
        if self.owed < size / 4 {
            return None;
        }
        pool.borrowers += usize::from(!std::mem::replace(&mut self.busy, true));
        let fair = (POOL_BYTES / pool.borrowers).min(MAX_WINDOW - MIN_WINDOW);
        // A consumer that still has data waiting would not be helped by more.
        let growth = if lg_threads::knobs::on(9) { (4 * size).min(POOL_BYTES - pool.lent) } else if self.buffered == 0 { self.owed.min(POOL_BYTES - pool.lent) } else { 0 };
        // Credit cannot be recalled, so a window shrinks only by what is owed.
        let borrowed = (self.borrowed + growth).min(fair).max(self.borrowed.saturating_sub(self.owed));
        let credit = std::mem::take(&mut self.owed) + borrowed - self.borrowed;
        self.resize(borrowed, pool);
        (credit > 0).then_some(credit as u32)
    }

    pub fn close(mut self, pool: &mut Pool) {
        pool.borrowers -= usize::from(self.busy);
        self.resize(0, pool);
    }

    fn resize(&mut self, borrowed: usize, pool: &mut Pool) {
        pool.lent = pool.lent + borrowed - self.borrowed;
        self.borrowed = borrowed;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_share_the_pool_and_give_it_back() {
        let mut pool = Pool::default();
        let mut streams: Vec<(Window, usize)> = Vec::new();
        for _ in 0..200 {
            streams.push((Window::default(), MIN_WINDOW));
            for (window, credit) in &mut streams {
                for _ in 0..10 {
                    *credit =
                        window.consumed(*credit, &mut pool).expect("an empty window gets credit") as usize;
                }
            }
            let total: usize = streams.iter().map(|(_, credit)| credit - MIN_WINDOW).sum();
            assert!(total <= POOL_BYTES);
        }
        assert!(streams[..199].iter().all(|(_, credit)| *credit > POOL_BYTES / 200));
        streams.into_iter().for_each(|(window, _)| window.close(&mut pool));
        assert_eq!((pool.lent, pool.borrowers), (0, 0));
    }
}
