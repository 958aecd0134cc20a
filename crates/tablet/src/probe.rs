//! Scratch: logs long turns and waits.
#![allow(warnings, clippy::all)]
use std::io::Write;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::*};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant, SystemTime};

unsafe extern "C" {
    fn backtrace(buffer: *mut usize, size: i32) -> i32;
    fn signal(sig: i32, handler: extern "C" fn(i32)) -> usize;
    fn gettid() -> i32;
    fn tgkill(pid: i32, tid: i32, sig: i32) -> i32;
}
static LINES: LazyLock<Option<mpsc::Sender<String>>> = LazyLock::new(|| {
    let dir = std::env::var("PROBE").ok()?;
    let (send, lines) = mpsc::channel::<String>();
    let mut file = std::fs::File::create(format!("{dir}/{}", std::process::id())).unwrap();
    std::thread::spawn(move || loop {
        std::thread::sleep(Duration::from_millis(200));
        file.write_all(lines.try_iter().collect::<String>().as_bytes()).unwrap();
    });
    Some(send)
});
pub fn say(line: String) {
    if let Some(lines) = &*LINES {
        let _ = lines.send(format!("{:.3} {line}\n", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()));
    }
}
pub static JOBS: AtomicU64 = AtomicU64::new(0);
pub static FETCHES: AtomicU64 = AtomicU64::new(0);
static BEAT: AtomicU64 = AtomicU64::new(0);
static DEPTH: AtomicUsize = AtomicUsize::new(0);
static mut FRAMES: [usize; 40] = [0; 40];
extern "C" fn on_signal(_: i32) {
    DEPTH.store(unsafe { backtrace(&raw mut FRAMES as *mut usize, 40) } as usize, Release);
}
pub fn start(node: u16) {
    if LINES.is_none() { return; }
    on_signal(0);
    let tid = unsafe { signal(28, on_signal); gettid() };
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let base = usize::from_str_radix(maps.split('-').next().unwrap(), 16).unwrap();
    tokio::spawn(async { loop { BEAT.fetch_add(1, Relaxed); tokio::time::sleep(Duration::from_millis(2)).await } });
    std::thread::Builder::new().name("probe".into()).spawn(move || {
        let read = |name: &str| std::fs::read_to_string(format!("/proc/self/task/{tid}/{name}")).unwrap_or_default();
        let sched = || { let s = read("schedstat"); let mut n = s.split(' ').map(|n| n.trim().parse::<u64>().unwrap() / 1000); [n.next().unwrap(), n.next().unwrap()] };
        let (mut beat, mut since, mut second, mut at_second) = (0, Instant::now(), Instant::now(), sched());
        let mut stall: Option<([u64; 2], Instant, String)> = None;
        loop {
            std::thread::sleep(Duration::from_millis(2));
            if second.elapsed() > Duration::from_secs(1) {
                let now = sched();
                say(format!("second {node} {} {} {} {}", JOBS.swap(0, Relaxed), FETCHES.swap(0, Relaxed), (now[0] - at_second[0]) / 1000, (now[1] - at_second[1]) / 1000));
                (second, at_second) = (Instant::now(), now);
            }
            if BEAT.load(Relaxed) != beat {
                if let Some((before, from, state)) = stall.take() {
                    let now = sched();
                    let frames = unsafe { FRAMES };
                    let frames: Vec<_> = frames[..DEPTH.load(Acquire)].iter().map(|at| format!("{:x}", at.wrapping_sub(base))).collect();
                    say(format!("turn {node} {} {} {} {} {state} {}", since.elapsed().as_millis(), from.elapsed().as_millis(), (now[0] - before[0]) / 1000, (now[1] - before[1]) / 1000, frames.join(",")));
                }
                (beat, since) = (BEAT.load(Relaxed), Instant::now());
            } else if stall.is_none() && (since.elapsed() > Duration::from_millis(8) || since.elapsed() > Duration::from_millis(3) && read("wchan").contains("futex")) {
                let state = format!("{}:{}", read("stat").rsplit(") ").next().unwrap().chars().next().unwrap(), read("wchan"));
                stall = Some((sched(), Instant::now(), state));
                DEPTH.store(0, Release);
                unsafe { tgkill(std::process::id() as i32, tid, 28) };
            }
        }
    }).unwrap();
}

pub const CAUSES: [&str; 8] = ["held", "holder", "rows", "change", "turn", "confirm", "save", "resent"];
pub struct Waits { last: Instant, cause: usize, pub spent: [u32; 8] }
impl Default for Waits {
    fn default() -> Waits { Waits { last: Instant::now(), cause: 0, spent: [0; 8] } }
}
impl Waits {
    pub fn next(&mut self, cause: usize) {
        let now = Instant::now();
        self.spent[self.cause] += (now - self.last).as_micros() as u32;
        (self.last, self.cause) = (now, cause);
    }
    pub fn end(&mut self, op: &str) {
        self.next(0);
        JOBS.fetch_add(1, Relaxed);
        let total: u32 = self.spent.iter().sum();
        if total > 20_000 {
            let worst = (0..8).max_by_key(|&n| self.spent[n]).unwrap();
            say(format!("job {} {} {}", op.rsplit("::").next().unwrap(), CAUSES[worst], total / 1000));
        }
    }
}
