//! Switches and meters in memory that all of a machine's nodes share with the generator and `scripts/slowest`.

use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

const BUCKETS: usize = 1 << 15;

#[derive(Clone, Copy)]
pub enum M {
    TurnRead, TurnWrite, Between, Period, Link, Socket, StoreAll, Sync, SyncBytes, Judge, AppendTrip, ConfirmTrip,
    Save, Coded, Late, OwnerRead, OwnerSave, Holder, Rows, Change, CallRead, CallSave, Retry, Admit, Line, Pass,
    Outbox, Sent, Paused, Flush, Extra, Extra2,
}

fn map(name: &str, words: usize) -> &'static [AtomicU32] {
    let path = format!("/dev/shm/lgprobe/{name}");
    let file = std::fs::File::options().read(true).write(true).create(true).truncate(false).open(path);
    let (flags, fd) = match &file {
        Ok(file) => {
            file.set_len(4 * words as u64).unwrap();
            (libc::MAP_SHARED, file.as_raw_fd())
        }
        Err(_) => (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1),
    };
    // SAFETY: the mapping has that size, and is never removed.
    unsafe {
        let at = libc::mmap(std::ptr::null_mut(), 4 * words, libc::PROT_READ | libc::PROT_WRITE, flags, fd, 0);
        std::slice::from_raw_parts(at.cast(), words)
    }
}

static KNOBS: LazyLock<&[AtomicU32]> = LazyLock::new(|| map("knobs", 1024));
static KEYS: LazyLock<&[AtomicU32]> = LazyLock::new(|| {
    let keys = map("keys", 8 << 18);
    keys.iter().step_by(1024).for_each(|word| _ = word.fetch_add(0, Relaxed));
    keys
});
static UPDATES: LazyLock<&[AtomicU32]> = LazyLock::new(|| map("updates", 16 << 23));
static METERS: LazyLock<&[AtomicU32]> =
    LazyLock::new(|| map(&format!("m{}", std::process::id()), 32 * BUCKETS * 4));

pub fn knob(index: usize) -> u32 {
    KNOBS[index].load(Relaxed)
}

pub fn knob_or(index: usize, usual: u64) -> u64 {
    match knob(index) { 0 => usual, set => set.into() }
}

/// Microseconds.
pub fn now() -> u32 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    ((time.tv_sec as u64 - u64::from(knob(1023))) * 1_000_000 + time.tv_nsec as u64 / 1000) as u32
}

pub fn note(meter: M, value: u32) {
    note_at(meter, value, now());
}

fn note_at(meter: M, value: u32, now: u32) {
    let cell = &METERS[(meter as usize * BUCKETS + now as usize / 10_000 % BUCKETS) * 4..];
    cell[0].store(cell[0].load(Relaxed) + 1, Relaxed);
    cell[1].store(cell[1].load(Relaxed).wrapping_add(value), Relaxed);
    cell[2].store(cell[2].load(Relaxed).max(value), Relaxed);
}

pub fn since(meter: M, began: u32) -> u32 {
    let now = now();
    note_at(meter, now.saturating_sub(began), now);
    now.saturating_sub(began)
}

pub fn id(key: &[u8]) -> u32 {
    key.iter().skip(1).fold(0, |id: u32, &byte| id << 8 | u32::from(byte))
}

/// Owner, call, at the owner, lock, rows, change.
pub fn of_key(id: u32) -> &'static [AtomicU32] {
    &KEYS[(id as usize % (1 << 18)) * 8..][..8]
}

pub fn charge(id: u32, field: usize, micros: u32) {
    let cell = of_key(id);
    if cell[7].load(Relaxed) == id {
        if field == 0 { cell[0].store(micros, Relaxed) } else { _ = cell[field].fetch_add(micros, Relaxed) }
    }
}

pub fn is_of_update(method: u16) -> bool {
    matches!(method, 0x400 | 0x401 | 0x405 | 0x408 | 0x409 | 0x441)
}

pub fn begin_update(id: u32) {
    of_key(id).iter().for_each(|word| word.store(0, Relaxed));
    of_key(id)[7].store(id, Relaxed);
}

pub fn end_update(id: u32, fields: [u32; 7]) {
    thread_local!(static NEXT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });
    if NEXT.get() % 1024 == 0 {
        NEXT.set(KNOBS[512].fetch_add(1024, Relaxed) as usize % (1 << 23));
    }
    let record = &UPDATES[NEXT.replace(NEXT.get() + 1) * 16..][..16];
    let values = [id].into_iter().chain(fields).chain(of_key(id).iter().map(|word| word.load(Relaxed)));
    record.iter().zip(values).for_each(|(word, value)| word.store(value, Relaxed));
}
