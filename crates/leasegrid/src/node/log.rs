//! Writes the node's log on a thread of its own, so that no renewal waits for a stalled disk or pipe.

use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::prelude::*;

use super::probes::Stages;

/// Further lines are left out.
const MAX_UNWRITTEN: usize = 4096;
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

static UNWRITTEN: AtomicUsize = AtomicUsize::new(0);
static LEFT_OUT: AtomicUsize = AtomicUsize::new(0);

struct Queue(SyncSender<Vec<u8>>);

impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        UNWRITTEN.fetch_add(1, SeqCst);
        if self.0.try_send(line.to_vec()).is_err() {
            UNWRITTEN.fetch_sub(1, SeqCst);
            LEFT_OUT.fetch_add(1, SeqCst);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn start() -> Result<()> {
    let filter = std::env::var("LEASEGRID_LOG").unwrap_or("info".into());
    let filter = EnvFilter::try_new(format!("openraft=off,{filter}")).context("bad LEASEGRID_LOG")?;
    let (queue, lines) = sync_channel::<Vec<u8>>(MAX_UNWRITTEN);
    std::thread::Builder::new().name("log".into()).spawn(move || {
        for line in lines {
            let _ = io::stderr().write_all(&line);
            if UNWRITTEN.fetch_sub(1, SeqCst) == 1
                && let count @ 1.. = LEFT_OUT.swap(0, SeqCst)
            {
                tracing::warn!("{count} lines were left out of this log, since standard error was too slow");
            }
        }
    })?;
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(move || Queue(queue.clone()));
    log.with_ansi(io::stderr().is_terminal())
        .log_internal_errors(false)
        .finish()
        .with(Stages::default())
        .init();
    Ok(())
}

/// Call before the process exits.
pub fn flush() {
    let began = Instant::now();
    while UNWRITTEN.load(SeqCst) > 0 && began.elapsed() < FLUSH_PATIENCE {
        std::thread::sleep(Duration::from_millis(1));
    }
}
