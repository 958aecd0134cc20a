//! A real cluster on free ports, in a temporary directory. Dropping it stops the nodes and deletes both.

// Each test module uses its own few of these.
#![allow(dead_code)]

use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_leasegrid");
/// Only a hang takes this long, also on a small and busy machine.
const PATIENCE: Duration = Duration::from_secs(120);

/// Nodes are named by their ids, from 1.
pub struct Cluster {
    dir: TempDir,
    urls: Vec<String>,
    _turn: Turn,
}

impl Cluster {
    /// Eight nodes.
    pub fn start() -> Cluster {
        Cluster::start_with(8, &[])
    }

    /// `flags` go to `leasegrid up`; those after a `--` go on to each node.
    pub fn start_with(nodes: u16, flags: &[&str]) -> Cluster {
        Cluster::start_in(TempDir::new().unwrap(), nodes, flags)
    }

    /// From an archive of the nodes' directories.
    pub fn start_from(archive: &str, nodes: u16) -> Cluster {
        let dir = TempDir::new().unwrap();
        assert!(Command::new("tar").args(["-xmzf", archive]).current_dir(&dir).status().unwrap().success());
        Cluster::start_in(dir, nodes, &[])
    }

    pub fn start_in(dir: TempDir, nodes: u16, flags: &[&str]) -> Cluster {
        let mut cluster = Cluster { _turn: Turn::take(), dir, urls: Vec::new() };
        let (port, nodes) = (free_ports().to_string(), nodes.to_string());
        cluster.up_with(&[&["--nodes", &nodes, "--port", &port], flags].concat());
        cluster
    }

    /// Starts the nodes that are down, and waits until the cluster takes writes.
    pub fn up(&self) {
        self.succeed("up", &["--detach"]);
    }

    pub fn up_with(&mut self, flags: &[&str]) {
        self.succeed("up", &[&["--detach"], flags].concat());
        self.urls = self.succeed("urls", &[]).lines().map(String::from).collect();
    }

    /// Runs `leasegrid COMMAND --dir DIR ARGS`. Linux shares the cores by session first, so with one of their own,
    /// the nodes that it starts cannot be starved by other tests.
    pub fn run(&self, command: &str, args: &[&str]) -> Output {
        let mut program = Command::new("setsid");
        program.args(["--wait", PROGRAM, command, "--dir"]).arg(self.dir()).args(args).output().unwrap()
    }

    /// Like [`Cluster::run`], but it must succeed. Returns what it printed.
    pub fn succeed(&self, command: &str, args: &[&str]) -> String {
        let output = self.run(command, args);
        assert!(output.status.success(), "{command} failed: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn node_dir(&self, node: u16) -> PathBuf {
        self.dir().join(format!("node-{node}"))
    }

    pub fn urls(&self) -> &[String] {
        &self.urls
    }

    pub fn url(&self, node: u16) -> &str {
        &self.urls[usize::from(node - 1)]
    }

    /// The connection is driven by a task on the caller's runtime. The methods that wait here block
    /// their thread, so a test with clients running meanwhile needs a multi-threaded runtime.
    pub async fn connect(&self, node: u16) -> tokio_postgres::Client {
        let (client, connection) =
            tokio_postgres::connect(self.url(node), tokio_postgres::NoTls).await.unwrap();
        tokio::spawn(connection);
        client
    }

    /// What `status --json` prints.
    pub fn status(&self) -> Value {
        serde_json::from_slice(&self.run("status", &["--json"]).stdout).unwrap()
    }

    pub fn wait_for(&self, what: &str, reached: impl Fn(&Value) -> bool) -> Value {
        let started = Instant::now();
        loop {
            let status = self.status();
            if reached(&status) {
                return status;
            }
            assert!(started.elapsed() < PATIENCE, "still waiting for {what}: {status:#}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    pub fn wait_until_healthy(&self) -> Value {
        self.wait_for("health", |status| status["healthy"] == true)
    }

    pub fn log(&self, node: u16) -> String {
        std::fs::read_to_string(self.dir().join(format!("run/node-{node}.log"))).unwrap_or_default()
    }

    /// SIGKILL. Returns once the process has ended.
    pub fn kill(&self, node: u16) {
        self.end(node, Signal::KILL);
    }

    /// SIGTERM. Returns once the node has handed its tablets over and ended.
    pub fn terminate(&self, node: u16) {
        self.end(node, Signal::TERM);
    }

    /// Kills every node at once.
    pub fn kill_all(&self) {
        self.succeed("down", &[]);
    }

    pub fn pause(&self, node: u16) {
        self.signal(node, Signal::STOP);
    }

    pub fn resume(&self, node: u16) {
        self.signal(node, Signal::CONT);
    }

    /// Deletes the data of a node that is down.
    pub fn wipe(&self, node: u16) {
        assert!(!self.is_running(node));
        std::fs::remove_dir_all(self.node_dir(node)).unwrap();
    }

    /// Copies the data of a node that is down or paused, for [`Cluster::put_back`].
    pub fn copy_disk(&self, node: u16) -> PathBuf {
        let copy = self.dir().join(format!("copy-{}", fastrand::u32(..)));
        assert!(Command::new("cp").arg("-a").arg(self.node_dir(node)).arg(&copy).status().unwrap().success());
        copy
    }

    /// Gives a node that is down an old disk.
    pub fn put_back(&self, node: u16, copy: PathBuf) {
        self.wipe(node);
        std::fs::rename(copy, self.node_dir(node)).unwrap();
    }

    pub fn is_running(&self, node: u16) -> bool {
        std::fs::File::open(self.pid_file(node)).is_ok_and(|file| file.try_lock_shared().is_err())
    }

    pub fn wait_until_ended(&self, node: u16) {
        let started = Instant::now();
        while self.is_running(node) {
            assert!(started.elapsed() < PATIENCE, "node {node} does not end");
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    fn end(&self, node: u16, signal: Signal) {
        self.signal(node, signal);
        self.wait_until_ended(node);
    }

    fn signal(&self, node: u16, signal: Signal) {
        assert!(self.is_running(node), "node {node} is not running");
        let pid = std::fs::read_to_string(self.pid_file(node)).unwrap().trim().parse().unwrap();
        kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
    }

    fn pid_file(&self, node: u16) -> PathBuf {
        self.dir().join(format!("run/node-{node}.pid"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.run("down", &[]);
        let logs: Vec<_> =
            (1..).take_while(|node| self.pid_file(*node).exists()).map(|node| self.log(node)).collect();
        if std::thread::panicking() {
            for (log, node) in logs.iter().zip(1..) {
                let lines: Vec<_> = log.lines().collect();
                eprintln!("--- node {node}\n{}", lines[lines.len().saturating_sub(15)..].join("\n"));
            }
        } else if let Some(at) = logs.iter().find_map(|log| Some(&log[log.find("panicked at")?..])) {
            panic!("a node {}", at.lines().take(3).collect::<Vec<_>>().join("\n"));
        }
    }
}

/// The first of a run of free ports, below those that the system gives to outgoing connections.
pub fn free_ports() -> u16 {
    const RUN: u16 = 20;
    static TAKEN: AtomicU16 = AtomicU16::new(0);
    let next = || {
        15_000
            + (std::process::id() as u16).wrapping_mul(37).wrapping_add(TAKEN.fetch_add(1, Relaxed)) % 250
                * RUN
    };
    // A listener would outlive this check in any child that another test is just starting.
    let is_free =
        |first: &u16| (*first..first + RUN).all(|port| TcpStream::connect(("127.0.0.1", port)).is_err());
    std::iter::repeat_with(next).take(250).find(is_free).expect("some ports are free")
}

/// The right to run a cluster. There is one for every four cores, so that tests do not starve each other.
struct Turn;

static RUNNING: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

thread_local! {
    /// A test that has a turn may start more clusters without waiting.
    static HELD: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

impl Turn {
    fn take() -> Turn {
        let limit = std::thread::available_parallelism().unwrap().get().div_ceil(4);
        let first = HELD.replace(HELD.get() + 1) == 0;
        *RUNNING.1.wait_while(RUNNING.0.lock().unwrap(), |running| first && *running >= limit).unwrap() += 1;
        Turn
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        HELD.set(HELD.get().saturating_sub(1));
        *RUNNING.0.lock().unwrap() -= 1;
        RUNNING.1.notify_one();
    }
}
