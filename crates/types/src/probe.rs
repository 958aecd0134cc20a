//! A throwaway: latencies by stage, printed each second, and the times of a query's phases.
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

pub const NAMES: [&str; 9] =
    ["append", "confirm", "save", "owner_save", "owner_read", "admit", "call_save", "call_read", "call_lease"];
/// Four buckets for each doubling of microseconds, and then their sum.
static COUNTS: [[AtomicU64; 113]; 9] = [const { [const { AtomicU64::new(0) }; 113] }; 9];

fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

pub fn note(which: usize, took: Duration) {
    static START: Once = Once::new();
    START.call_once(|| drop(std::thread::Builder::new().name("probe".into()).spawn(dump)));
    let micros = took.as_micros() as u64;
    COUNTS[which][(((micros.max(1) as f32).log2() * 4.0) as usize).min(111)].fetch_add(1, Relaxed);
    COUNTS[which][112].fetch_add(micros, Relaxed);
}

fn dump() {
    loop {
        std::thread::sleep(Duration::from_secs(1));
        let mut line = format!("PROBE {:.3}", now());
        for (name, counts) in NAMES.iter().zip(&COUNTS) {
            line += &format!(" {name}");
            for (at, count) in counts.iter().map(|count| count.swap(0, Relaxed)).enumerate().filter(|c| c.1 > 0) {
                line += &format!(",{at}:{count}");
            }
        }
        eprintln!("{line}");
    }
}

pub fn event(what: std::fmt::Arguments) {
    let line = format!("EVENT {:.4} {what}\n", now());
    eprint!("{line}");
}
