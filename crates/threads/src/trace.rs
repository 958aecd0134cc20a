//! A throwaway: traces renewals to stderr, and follows switches in a file.
#![allow(clippy::all)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, Once};
use std::time::{Duration, Instant, SystemTime};

static LINES: Mutex<String> = Mutex::new(String::new());
pub static WAITED: AtomicU64 = AtomicU64::new(0);
pub static NODE: AtomicU64 = AtomicU64::new(0);
/// In percent of the queue.
pub static GAP: AtomicU64 = AtomicU64::new(0);
pub static RIDE: AtomicU64 = AtomicU64::new(0);
pub static NO_HEDGE: AtomicU64 = AtomicU64::new(0);
pub static QUEUE: AtomicU64 = AtomicU64::new(0);
pub static COPIES: AtomicU64 = AtomicU64::new(0);
pub static BULK: AtomicU64 = AtomicU64::new(0);
static ILL: AtomicU64 = AtomicU64::new(0);
static SLICE: AtomicU64 = AtomicU64::new(0);

/// Milliseconds, within a day.
pub fn now() -> f64 {
    (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() % 86_400_000_000) as f64 / 1e3
}

pub fn say(what: std::fmt::Arguments) {
    static START: Once = Once::new();
    START.call_once(|| drop(std::thread::Builder::new().name("trace".into()).spawn(follow)));
    let line = format!("W4 {what}\n");
    LINES.lock().unwrap().push_str(&line);
}

fn column(path: &str, row: &str, name: &str) -> u64 {
    let table = std::fs::read_to_string(path).unwrap_or_default();
    let mut rows = table.lines().filter(|own| own.starts_with(row)).map(str::split_whitespace);
    let mut count = || rows.next()?.zip(rows.next()?).find(|(own, _)| *own == name)?.1.parse().ok();
    count().unwrap_or(0)
}

fn follow() {
    let path = std::env::var("W4_SWITCHES").unwrap_or("/tmp/w4-switches".into());
    let (mut known, mut stall, mut rtos) = (String::new(), 0, (8, 200));
    for round in 0u64.. {
        let began = Instant::now();
        std::thread::sleep(Duration::from_millis(20));
        stall = stall.max(began.elapsed().as_millis() - 20);
        if round % 25 != 0 {
            continue;
        }
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        let get = |name: &str, or: u64| {
            text.split_whitespace().find_map(|word| word.strip_prefix(name)?.strip_prefix('=')?.parse().ok()).unwrap_or(or)
        };
        if text != known {
            say(format_args!("SW {:.0} {}", now(), text.trim()));
            GAP.store(get("gap", 0), Relaxed);
            RIDE.store(get("ride", 0), Relaxed);
            NO_HEDGE.store(get("nohedge", 0), Relaxed);
            SLICE.store(get("slice", 20), Relaxed);
            if ILL.swap(get("ill", 0), Relaxed) == 0 && get("ill", 0) > 0 {
                (0..std::thread::available_parallelism().unwrap().get().min(4)).for_each(|core| drop(std::thread::spawn(move || hog(core))));
            }
            known = text.clone();
        }
        let wanted = (get("rto", 8), get("clientrto", 200));
        if wanted != rtos || (wanted != (8, 200) && round % 200 == 0) {
            rtos = wanted;
            set_timers(rtos);
        }
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let cpu = Vec::from_iter(stat.split_whitespace().skip(1).take(8).map(|n| n.parse::<u64>().unwrap()));
        let snmp = |row, name| column("/proc/net/snmp", row, name);
        let ext = |name| column("/proc/net/netstat", "TcpExt:", name);
        say(format_args!(
            "M {:.0} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {}",
            now(), NODE.load(Relaxed), std::mem::take(&mut stall), cpu[3], cpu[7],
            snmp("Tcp:", "InSegs"), snmp("Tcp:", "OutSegs"), snmp("Tcp:", "RetransSegs"), ext("TCPTimeouts"), ext("TCPDSACKRecv"),
            ext("DelayedACKs"), snmp("Udp:", "RcvbufErrors"), QUEUE.load(Relaxed), COPIES.load(Relaxed), BULK.load(Relaxed),
            std::fs::read_to_string("/proc/net/dev").unwrap_or_default().lines().skip(2).map(|row| {
                let row = Vec::from_iter(row.split(':').nth(1).unwrap().split_whitespace().map(|n| n.parse::<u64>().unwrap()));
                row[3] + row[11]
            }).sum::<u64>()
        ));
        flush();
    }
}

pub fn flush() {
    let lines = std::mem::take(&mut *LINES.lock().unwrap());
    eprint!("{lines}");
}

/// Takes one core away, as a host would.
fn hog(core: usize) {
    // SAFETY: plain calls about this thread.
    unsafe {
        let mut set: libc::cpu_set_t = std::mem::zeroed();
        libc::CPU_SET(core, &mut set);
        libc::sched_setaffinity(0, size_of_val(&set), &set);
        libc::sched_setscheduler(0, libc::SCHED_FIFO, &libc::sched_param { sched_priority: 1 });
    }
    while let percent @ 1..90 = ILL.load(Relaxed) {
        let random = || std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0) % 2000;
        let (began, on) = (Instant::now(), Duration::from_micros(SLICE.load(Relaxed) * random()));
        while began.elapsed() < on {}
        std::thread::sleep(Duration::from_micros(SLICE.load(Relaxed) * random() * (100 - percent) / percent));
    }
}

fn set_timers((peers, clients): (u64, u64)) {
    for entry in std::fs::read_dir("/proc/self/fd").unwrap().flatten() {
        let fd: i32 = entry.file_name().to_str().unwrap().parse().unwrap();
        let (mut lowat, mut size) = (0i32, 4);
        // SAFETY: the pointers are to live integers.
        unsafe {
            if libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, (&raw mut lowat).cast(), &mut size) == 0 {
                let micros = 1000 * if lowat == 128 << 10 { peers } else { clients } as i32;
                libc::setsockopt(fd, libc::IPPROTO_TCP, 45, (&raw const micros).cast(), 4);
                libc::setsockopt(fd, libc::IPPROTO_TCP, 46, (&raw const micros).cast(), 4);
            }
        }
    }
}
