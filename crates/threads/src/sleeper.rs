//! A thread that only sleeps. It has no work and takes no lock, so it wakes late only if its process gets no core.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

const NAP: Duration = Duration::from_millis(25);

/// Dropping it ends the thread.
pub struct Sleeper {
    naps: Arc<AtomicU32>,
}

impl Sleeper {
    pub fn start() -> std::io::Result<Sleeper> {
        let naps = Arc::new(AtomicU32::new(0));
        let counted = Arc::downgrade(&naps);
        std::thread::Builder::new().name("sleeper".into()).spawn(move || {
            while let Some(naps) = counted.upgrade() {
                std::thread::sleep(NAP);
                naps.fetch_add(1, Relaxed);
            }
        })?;
        Ok(Sleeper { naps })
    }

    /// The time since its start, less all that it has overslept.
    pub fn time_kept(&self) -> Duration {
        NAP * self.naps.load(Relaxed)
    }
}
