//! Compresses messages while the link, and not the processor, is what holds a shuffle back.
//!
//! A stream that waits for the wire is not proof enough: on a fast link it waits for the transport's
//! thread, and compressing would only take processor time from the join. So a node also remembers the
//! highest rate at which it has lately been able to send.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use lg_types::{Error, Result};
use parking_lot::Mutex;
use zstd::bulk::{Compressor, Decompressor};

/// A link that carries this many bytes a second keeps up with a core that compresses.
const FAST: f64 = 300e6;
/// Long enough that filling the streams' own buffers does not pass for speed.
const WINDOW: Duration = Duration::from_millis(40);
const STAYS_FAST: Duration = Duration::from_secs(60);
const STAYS_BUSY: Duration = Duration::from_secs(1);

/// What one node has seen of its link.
#[derive(Default)]
pub struct Gauge(Mutex<Readings>);

#[derive(Default)]
struct Readings {
    /// When the current window began, the bytes sent in it, and whether a stream waited for the wire.
    window: Option<(Instant, usize, bool)>,
    fast_at: Option<Instant>,
    busy_at: Option<Instant>,
}

impl Gauge {
    pub fn record(&self, bytes: usize, waited: bool, now: Instant) {
        let readings = &mut *self.0.lock();
        let (began, sent, busy) = readings.window.get_or_insert((now, 0, false));
        (*sent, *busy) = (*sent + bytes, *busy || waited);
        let elapsed = now.saturating_duration_since(*began);
        if elapsed >= WINDOW {
            if *sent as f64 >= FAST * elapsed.as_secs_f64() {
                readings.fast_at = Some(now);
            } else if *busy {
                readings.busy_at = Some(now);
            }
            readings.window = None;
        }
    }

    pub fn should_compress(&self, now: Instant) -> bool {
        let readings = self.0.lock();
        let within =
            |at: Option<Instant>, time| at.is_some_and(|at| now.saturating_duration_since(at) < time);
        within(readings.busy_at, STAYS_BUSY) && !within(readings.fast_at, STAYS_FAST)
    }
}

thread_local! {
    /// These take longer to make than to use on one message.
    static COMPRESSOR: RefCell<std::io::Result<Compressor<'static>>> = RefCell::new(Compressor::new(1));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// `None` if it would save nothing.
pub fn compress(bytes: &[u8]) -> Option<Vec<u8>> {
    let packed = COMPRESSOR.with_borrow_mut(|compressor| compressor.as_mut().ok()?.compress(bytes).ok());
    packed.filter(|packed| packed.len() < bytes.len())
}

pub fn decompress(bytes: &[u8]) -> Result<Vec<u8>> {
    let size = zstd::zstd_safe::get_frame_content_size(bytes).ok().flatten().unwrap_or(0);
    let capacity = (size as usize).min(lg_mux::MAX_MESSAGE_BYTES);
    DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress(bytes, capacity))
        .map_err(Error::internal)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compresses_after(bytes_a_second: usize, waited: bool) -> bool {
        let (gauge, start) = (Gauge::default(), Instant::now());
        for millis in 0..200 {
            gauge.record(bytes_a_second / 1000, waited, start + Duration::from_millis(millis));
        }
        gauge.should_compress(start + Duration::from_millis(200))
    }

    #[test]
    fn only_a_link_that_is_both_slow_and_full_gets_compression() {
        assert!(compresses_after(120_000_000, true));
        assert!(!compresses_after(120_000_000, false));
        assert!(!compresses_after(900_000_000, true));
    }
}
