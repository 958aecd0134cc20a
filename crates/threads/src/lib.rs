//! A node's threads, their priorities and their cores.
//!
//! The [`busy`] threads serve requests, and never wait or compute for long. All longer work goes to [`pools`].

pub mod busy;
mod cores;
pub mod crowd;
pub mod pools;
pub mod prefetch;
mod seat;

pub use cores::{local_nodes, own_cores, times_run_and_queued};

/// A setting that an experiment changes while the node runs.
pub fn tweak(name: char, default: i64) -> i64 {
    use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
    static VALUES: [AtomicI64; 128] = [const { AtomicI64::new(-1) }; 128];
    static START: std::sync::Once = std::sync::Once::new();
    START.call_once(|| {
        for (name, value) in
            std::env::var("TWEAK").unwrap_or_default().split(',').filter_map(|pair| pair.split_once('='))
        {
            VALUES[usize::from(name.as_bytes()[0])].store(value.parse().unwrap(), Relaxed);
        }
        let Ok(path) = std::env::var("LEASEGRID_TWEAKS") else { return };
        std::thread::spawn(move || {
            loop {
                let (text, mut values) = (std::fs::read_to_string(&path).unwrap_or_default(), [-1; 128]);
                for (name, value) in text.trim().split(',').filter_map(|pair| pair.split_once('=')) {
                    values[usize::from(name.as_bytes()[0])] = value.parse().unwrap_or(-1);
                }
                VALUES.iter().zip(values).for_each(|(own, value)| own.store(value, Relaxed));
                std::thread::sleep(std::time::Duration::from_millis(25));
            }
        });
    });
    Some(VALUES[name as usize].load(Relaxed)).filter(|value| *value >= 0).unwrap_or(default)
}
