//! The console's two lists. Each says what it leaves out.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use lg_client::Row;
use lg_tablet::protocol::{LeaseHolder, LeaseInfo, ListLeases};
use lg_types::cluster::Control;
use lg_types::{KeyRange, Span, SqlState, TableId};
use lg_value::key::display;
use serde::Serialize;
use tokio::time::{Instant, timeout, timeout_at};

use crate::http::Site;
use crate::loss::names::Names;

const PATIENCE: Duration = Duration::from_secs(5);
const MAX_ROWS: usize = 20;
const MAX_NAMED: usize = 5;
const MAX_CHARS: usize = 500;
/// One tablet's answer must fit in a message.
const MAX_LEASES: u32 = 200_000;
const TABLES_AT_ONCE: usize = 8;

/// Each fetches one character too many, which tells that there are more.
const DISTRIBUTED: &str = "
    SELECT node, role, state, elapsed_ms / 1000, workers, left(query, $2::int + 1)
    FROM leasegrid.queries WHERE query <> $1";
const SESSIONS: &str = "
    SELECT node, usename, CASE WHEN wait_event_type = 'Lock' THEN 'asking for a lease' ELSE 'running' END,
           greatest(0, extract(epoch FROM now() - query_start)), NULL::int, left(query, $2::int + 1)
    FROM pg_stat_activity WHERE state = 'active' AND query <> $1";

#[derive(Default, Serialize)]
pub struct Listing {
    rows: Vec<[String; 5]>,
    omissions: Vec<String>,
}

impl Listing {
    fn cut_short(&mut self, total: usize) {
        if total > MAX_ROWS {
            self.rows.truncate(MAX_ROWS);
            self.omissions.push(format!("{} more are not shown.", total - MAX_ROWS));
        }
    }
}

pub async fn queries(site: &Site) -> Result<Listing> {
    let ask = async {
        let mut client = site.connect().await?;
        // Without the console's own query, which is always running when it looks.
        let distributed = client.query(DISTRIBUTED, &[&DISTRIBUTED, &MAX_CHARS]).await?.rows;
        anyhow::Ok((distributed, client.query(SESSIONS, &[&SESSIONS, &MAX_CHARS]).await?.rows))
    };
    let (distributed, mut sessions) = timeout(PATIENCE, ask).await.context("no answer in time")??;
    // A distributed query is also the statement of a session.
    for query in &distributed {
        let is_its = |session: &Row| [0, 5].iter().all(|&column| session.text(column) == query.text(column));
        if let Some(position) = sessions.iter().position(is_its) {
            sessions.swap_remove(position);
        }
    }
    let mut timed = Vec::new();
    for row in distributed.iter().chain(&sessions) {
        let (text, seconds) = (|column| row.text(column).unwrap_or_default().to_owned(), row.get::<f64>(3)?);
        timed.push((
            seconds,
            [text(0), text(1), format!("{}, {seconds:.1} s", text(2)), text(4), shorten(text(5))],
        ));
    }
    timed.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut listing =
        Listing { rows: timed.into_iter().map(|(_, row)| row).collect(), omissions: Vec::new() };
    listing.cut_short(listing.rows.len());
    Ok(listing)
}

/// Asks the owners, since `leasegrid.leases` has keys only as text, which cannot tell what a range covers.
pub async fn contended(site: &Site) -> Listing {
    let (deadline, tables) =
        (Instant::now() + PATIENCE, site.node.plane.map().tables.keys().copied().collect::<Vec<_>>());
    let ask = |table| async move { (table, timeout_at(deadline, leases(site, table)).await) };
    let mut answers = futures::stream::iter(tables).map(ask).buffer_unordered(TABLES_AT_ONCE);
    let (mut total, mut found, mut failed) = (0, Vec::new(), Vec::new());
    while let Some((table, answer)) = answers.next().await {
        match answer {
            Ok(Ok(leases)) => {
                let (count, worst) = site.node.host.blocking(move || contention(&leases)).await;
                total += count;
                found.extend(worst.into_iter().map(|contention| (table, contention)));
            }
            Ok(Err(dropped)) if dropped.state == SqlState::STALE_PLAN => {}
            Ok(Err(error)) => failed.push((table, error.message)),
            Err(_) => failed.push((table, "no answer in time".into())),
        }
    }
    if found.is_empty() && failed.is_empty() {
        return Listing::default();
    }
    let names = Names::read(site).await.unwrap_or_default();
    let name = |table| match names.of(table) {
        Some(name) => name.to_owned(),
        None if table == TableId::CATALOG => "(catalog)".into(),
        None => format!("(storage {table})"),
    };
    found.sort_by_key(|(table, contention)| (Reverse(contention.waiting), *table));
    let row = |(table, Contention { keys, holders, waiting, waiters })| {
        [name(table), keys, holders, usize::to_string(&waiting), waiters]
    };
    let mut listing = Listing { rows: found.into_iter().map(row).collect(), omissions: Vec::new() };
    listing.cut_short(total);
    if !failed.is_empty() {
        failed.sort();
        let tables = some_of(&failed, |(table, reason)| format!("{} ({reason})", name(*table)));
        listing.omissions.push(format!("Unknown for {tables}."));
    }
    listing
}

async fn leases(site: &Site, table: TableId) -> lg_types::Result<Vec<LeaseInfo>> {
    let list = |_: &KeyRange| ListLeases { limit: MAX_LEASES };
    let tablets =
        site.node.gateway.ask_each(lg_txn::Table::system(table), &KeyRange::default(), list).await?;
    Ok(tablets.into_iter().flatten().collect())
}

struct Contention {
    keys: String,
    holders: String,
    waiting: usize,
    waiters: String,
}

/// How many keys and ranges are waited for, and those with the most waiters.
fn contention(leases: &[LeaseInfo]) -> (usize, Vec<Contention>) {
    let mut queues = BTreeMap::<_, Vec<&LeaseInfo>>::new();
    for waiter in leases.iter().filter(|lease| lease.token.is_none()) {
        let KeyRange { start, end } = waiter.span.to_range();
        queues.entry((start, end)).or_default().push(waiter);
    }
    let mut queues: Vec<_> = queues.into_values().collect();
    queues.sort_by_key(|queue| Reverse(queue.len()));
    let describe = |queue: &Vec<&LeaseInfo>| {
        let span = &queue[0].span;
        let held = leases.iter().filter(|lease| lease.token.is_some() && lease.span.overlaps(span));
        let holder = |lease: &&LeaseInfo| match lease.span == *span {
            true => who(lease),
            false => format!("{} with {}", who(lease), keys(&lease.span)),
        };
        Contention {
            keys: keys(span),
            holders: some_of(&held.collect::<Vec<_>>(), holder),
            waiting: queue.len(),
            waiters: some_of(queue, |lease| who(lease)),
        }
    };
    (queues.len(), queues.iter().take(MAX_ROWS).map(describe).collect())
}

fn who(lease: &LeaseInfo) -> String {
    let (name, node) = match &lease.holder {
        LeaseHolder::Txn(txn) => ("transaction", txn.0.issuer()),
        LeaseHolder::Explicit { role, user, .. } => (role.as_str(), user.0.issuer()),
    };
    format!("{name} on node {} ({})", node.0, lease.mode.name())
}

fn keys(span: &Span) -> String {
    match span {
        Span::Key(key) => shorten(display(key)),
        Span::Range(KeyRange { start, end }) => {
            let start = if start.is_empty() { "the start".into() } else { shorten(display(start)) };
            format!("{start} to {}", end.as_ref().map_or("the end".into(), |end| shorten(display(end))))
        }
    }
}

fn some_of<T>(all: &[T], describe: impl Fn(&T) -> String) -> String {
    let named = all.iter().take(MAX_NAMED).map(describe).collect::<Vec<_>>().join(", ");
    if all.len() > MAX_NAMED { format!("{named} and {} more", all.len() - MAX_NAMED) } else { named }
}

fn shorten(text: String) -> String {
    match text.char_indices().nth(MAX_CHARS) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text,
    }
}
