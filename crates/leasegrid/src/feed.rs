//! The `feed` command, which prints what `leasegrid_feed` returns, and goes on through another node if one fails.

use std::fs::File;
use std::io::{BufReader, ErrorKind, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use lg_backup::Source;
use lg_client::{Client, Param, Url};
use lg_types::SqlState;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::backup::Target;
use crate::secrets::write_private;

/// It gives up once no node has answered for this long.
const PATIENCE: Duration = Duration::from_secs(300);
const BETWEEN_TRIES: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct FeedArgs {
    /// Tables that have the option keep_changes
    #[arg(required_unless_present_any = ["cursor", "cursor_file"])]
    tables: Vec<String>,
    #[command(flatten)]
    target: Target,
    /// Begin with all the tables' rows, unless there is a cursor to go on from
    #[arg(long)]
    snapshot: bool,
    /// Go on after the line that had this cursor
    #[arg(long)]
    cursor: Option<String>,
    /// Go on from the cursor in this file, if it exists, and save each one there once its lines are on disk, or read from the pipe
    #[arg(long, value_name = "FILE", conflicts_with = "cursor")]
    cursor_file: Option<PathBuf>,
    /// Stop once the feed has all that was committed before it began
    #[arg(long)]
    once: bool,
    /// Also show the rows that one transaction has inserted and deleted, as an outbox's are
    #[arg(long)]
    transient: bool,
}

/// A page's last line.
#[derive(Deserialize)]
struct Mark {
    cursor: String,
    caught_up: bool,
    resolved: Option<String>,
    latest: Option<String>,
}

pub async fn feed(mut args: FeedArgs) -> Result<()> {
    if let Some(path) = &args.cursor_file {
        args.cursor = match std::fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            text => Some(text.with_context(|| format!("cannot read {}", path.display()))?.trim().into()),
        };
    }
    // A file that it may only append to is no reason to stop.
    if let Err(error) = end_half_line() {
        eprintln!("cannot check that the output ends with a whole line: {error}");
    }
    let (url, mut source, mut last_page) = (args.target.url().await?, None, Instant::now());
    loop {
        let Err(error) = follow(&mut args, &url, &mut source, &mut last_page).await else { return Ok(()) };
        // A new feed that reaches no node more likely has a wrong address.
        let has_begun = source.is_some() || args.cursor.is_some();
        match error.downcast_ref::<lg_types::Error>() {
            Some(cause) if has_begun && may_pass(cause.state) && last_page.elapsed() < PATIENCE => {}
            Some(lg_types::Error { detail: Some(detail), .. }) => return Err(anyhow!("{error:#}\n{detail}")),
            _ => return Err(error),
        }
        eprintln!("{error:#}; trying again");
        source.iter_mut().for_each(|source| source.note_broken_connection(&error));
        tokio::time::sleep(BETWEEN_TRIES.max(last_page.elapsed() / 20)).await;
    }
}

/// A crash or a full disk can leave half a line in the output file, to which the repeated page would be glued. That half
/// is cut off. Any other text only gets its newline.
fn end_half_line() -> std::io::Result<()> {
    let mut output = File::from(std::io::stdout().as_fd().try_clone_to_owned()?);
    let (kind, end) = output.metadata().map(|own| (own.file_type(), own.len()))?;
    if !kind.is_file() || end == 0 {
        return Ok(());
    }
    // A shell opens it only for writing.
    let mut file = File::open("/proc/self/fd/1")?;
    let start = last_line_start(&file, end)?;
    if start == end {
        return Ok(());
    }
    file.seek(SeekFrom::Start(start))?;
    if serde_json::from_reader::<_, IgnoredAny>(BufReader::new(file)).is_err_and(|error| error.is_eof()) {
        output.set_len(start)?;
        output.seek(SeekFrom::End(0)).map(drop)
    } else {
        writeln!(output)
    }
}

fn last_line_start(file: &File, mut end: u64) -> std::io::Result<u64> {
    while end > 0 {
        let start = end.saturating_sub(64 << 10);
        let mut block = vec![0; (end - start) as usize];
        file.read_exact_at(&mut block, start)?;
        if let Some(newline) = block.iter().rposition(|&byte| byte == b'\n') {
            return Ok(start + newline as u64 + 1);
        }
        end = start;
    }
    Ok(0)
}

/// Failures of a connection, a node or a tablet's owner.
fn may_pass(state: SqlState) -> bool {
    ["08", "40", "53", "57P", "58"].iter().any(|class| state.as_str().starts_with(class))
}

async fn follow(
    args: &mut FeedArgs,
    url: &Url,
    source: &mut Option<Source>,
    last_page: &mut Instant,
) -> Result<()> {
    let source = match source {
        Some(source) => source,
        None => source.insert(Source::of_any_role(url).await?),
    };
    let (mut client, mut goal) = (source.connect().await?, None);
    loop {
        let page = source.while_it_answers(next_page(&mut client, args)).await?;
        let Mark { cursor, caught_up, resolved, latest } =
            serde_json::from_str(page.rsplit('\n').next().unwrap_or_default())?;
        writeln!(std::io::stdout(), "{page}").context("cannot print the feed")?;
        if let Some(path) = &args.cursor_file {
            await_delivery().await.context("cannot print the feed")?;
            write_private(path, &cursor)?;
        }
        // The tables may be renamed from now on.
        (args.tables, args.cursor, *last_page) = (Vec::new(), Some(cursor), Instant::now());
        source.note_progress();
        // Writers that fill a page in each round would keep it from ever catching up.
        let [resolved, latest] = [resolved, latest].map(|time| time?.parse::<u64>().ok());
        goal = goal.or(latest);
        if args.once && (caught_up || goal.is_some() && resolved >= goal) {
            return Ok(());
        }
    }
}

/// Returns once no crash can lose what was printed before its reader has it.
async fn await_delivery() -> std::io::Result<()> {
    let output = File::from(std::io::stdout().as_fd().try_clone_to_owned()?);
    let count_unread = match output.metadata()?.file_type() {
        kind if kind.is_file() => return output.sync_data(),
        kind if kind.is_fifo() => libc::FIONREAD,
        kind if kind.is_socket() => libc::TIOCOUTQ,
        _ => return Ok(()),
    };
    let mut was_closed = false;
    loop {
        let (mut unread, mut state) = (0, libc::pollfd { fd: output.as_raw_fd(), events: 0, revents: 0 });
        // SAFETY: The descriptor is open, either request writes one `int`, and there is one `pollfd`.
        if unsafe {
            libc::ioctl(state.fd, count_unread, &raw mut unread) < 0 || libc::poll(&raw mut state, 1, 0) < 0
        } {
            return Err(std::io::Error::last_os_error());
        }
        // A socket's reader discards what it has left unread, and leaves an error instead.
        let is_reset = count_unread == libc::TIOCOUTQ && state.revents & libc::POLLERR != 0;
        if is_reset || was_closed && unread > 0 {
            return Err(ErrorKind::BrokenPipe.into());
        } else if unread == 0 {
            return Ok(());
        }
        was_closed = state.revents != 0;
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

async fn next_page(client: &mut Client, args: &FeedArgs) -> Result<String> {
    // Nodes of 0.5.0 lack the last argument.
    let sql = match args.transient {
        true => "SELECT leasegrid_feed(nullif($1, ''), CASE WHEN $2 THEN $3 END, $4, $5, transient => true)",
        false => "SELECT leasegrid_feed(nullif($1, ''), CASE WHEN $2 THEN $3 END, $4, $5)",
    };
    let (tables, wait) = (args.tables.join(","), if args.once { "0" } else { "1 second" });
    let (has_cursor, cursor) = (args.cursor.is_some(), args.cursor.as_deref().unwrap_or_default());
    let params: [Param; 5] = [&tables, &has_cursor, &cursor, &args.snapshot, &wait];
    Ok(client.query(sql, &params).await?.only_row()?.get(0)?)
}
