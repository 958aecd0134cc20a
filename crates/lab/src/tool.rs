//! Runs the system's network tools.

use std::io::{ErrorKind, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::thread::ThreadId;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::RwLock;

/// Each tool, with an argument that does nothing and the Debian package that has it.
const TOOLS: [(&str, &str, &str); 3] =
    [("ip", "-V", "iproute2"), ("tc", "-V", "iproute2"), ("nft", "-v", "nftables")];

/// Says what is missing before anything has been changed.
pub fn check() -> Result<()> {
    ensure!(rustix::process::geteuid().is_root(), "the lab makes network namespaces, so it must run as root");
    for (tool, argument, package) in TOOLS {
        match Command::new(tool).arg(argument).output() {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                bail!("the lab needs `{tool}`, which is not on the PATH; install the {package} package")
            }
            result => drop(result?),
        }
    }
    Ok(())
}

/// The only thread that may still start processes, once there has been an interrupt.
static CLEANER: RwLock<Option<ThreadId>> = RwLock::new(None);

/// Stops other threads from adding to the lab while this one takes it down.
pub fn interrupt() {
    *CLEANER.write() = Some(std::thread::current().id());
}

/// Held while changing the lab.
fn permit() -> Result<impl Sized> {
    let cleaner = CLEANER.read();
    ensure!(cleaner.is_none_or(|thread| thread == std::thread::current().id()), "interrupted");
    Ok(cleaner)
}

/// Feeds `input` to the command, and returns what it printed.
pub fn run(command: &mut Command, input: &str) -> Result<String> {
    let _permit = permit()?;
    let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = piped.spawn().with_context(|| format!("cannot start {:?}", piped.get_program()))?;
    // If it exits early, its own message says more than a broken pipe would.
    let _ = child.stdin.take().expect("it is piped").write_all(input.as_bytes());
    let output = child.wait_with_output()?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Starts a process that outlives this one and its terminal, until the lab goes down.
pub fn detach(command: &mut Command) -> Result<Child> {
    let _permit = permit()?;
    Ok(command.process_group(0).spawn()?)
}
