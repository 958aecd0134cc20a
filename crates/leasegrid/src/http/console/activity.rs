//! The console's lists. Each says what it leaves out.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use lg_client::{Answer, Row};
use serde::Serialize;
use tokio::time::timeout;

use super::jobs::LOADS;
use crate::http::Site;

/// Longer than the views wait for silent nodes.
pub const PATIENCE: Duration = Duration::from_secs(8);
const MAX_ROWS: usize = 20;
const MAX_NAMED: usize = 5;
const MAX_CHARS: usize = 500;

/// Each fetches one character too many, which tells that there are more.
const DISTRIBUTED: &str = "
    SELECT node, role, left(query, $1::int + 1), state, elapsed_ms / 1000, workers, NULL::int, NULL::text
    FROM leasegrid.queries leasegrid_console ORDER BY 5 DESC";
const SESSIONS: &str = "
    SELECT node, usename, left(query, $1::int + 1),
           CASE WHEN wait_event_type = 'Lock' THEN 'asking for a lease' ELSE 'running' END,
           greatest(0, extract(epoch FROM now() - query_start)), NULL::int, pid, datname
    FROM pg_stat_activity leasegrid_console WHERE state = 'active' ORDER BY 5 DESC";
/// After the table come a waiter and a holder, with the same columns.
const WAITS: &str = "
    SELECT table_name, key, end_key, role, pid, gateway, mode,
           holder_key, holder_end_key, holder_role, holder_pid, holder_gateway, holder_mode, holder_kind, remedy
    FROM leasegrid.waits leasegrid_console ORDER BY waited_ms DESC";
/// It knows the console's own by their alias.
const STATEMENTS: &str = "
    SELECT pg_get_userbyid(userid), calls, round(mean_exec_time::numeric, 2), round(max_exec_time::numeric, 2),
           round(total_exec_time::numeric / 1000, 2), query
    FROM pg_stat_statements leasegrid_console WHERE query !~ ' leasegrid_console' ORDER BY mean_exec_time DESC";
/// The console's own queries, some of which are always running when it looks.
const OWN: [&str; 5] = [DISTRIBUTED, SESSIONS, WAITS, STATEMENTS, LOADS];
const WAITER: usize = 1;
const HOLDER: usize = 7;

#[derive(Default, Serialize)]
pub struct Listing {
    pub rows: Vec<Vec<String>>,
    pub omissions: Vec<String>,
}

impl Listing {
    fn unknown(cause: anyhow::Error) -> Listing {
        Listing { rows: Vec::new(), omissions: vec![format!("Unknown: {cause:#}")] }
    }

    /// Views name the nodes that did not answer in their notices.
    fn despite(mut self, notices: Vec<String>) -> Listing {
        self.omissions
            .extend((!notices.is_empty()).then(|| format!("Incomplete: {}.", some_of(notices, "; "))));
        self
    }

    pub fn first_of(rows: impl ExactSizeIterator<Item = Vec<String>>) -> Listing {
        let omission =
            (rows.len() > MAX_ROWS).then(|| format!("{} more are not shown.", rows.len() - MAX_ROWS));
        Listing { rows: rows.take(MAX_ROWS).collect(), omissions: Vec::from_iter(omission) }
    }
}

pub async fn queries(site: &Site) -> Result<Listing> {
    let ask = async {
        let mut client = site.connect().await?;
        anyhow::Ok([
            client.query(DISTRIBUTED, &[&MAX_CHARS]).await?,
            client.query(SESSIONS, &[&MAX_CHARS]).await?,
        ])
    };
    let answers = timeout(PATIENCE, ask).await.context("no answer in time")??;
    let notices = distinct(answers.iter().flat_map(|answer| answer.notices.clone()));
    let [distributed, mut sessions] = answers.each_ref().map(|answer| {
        let is_own = |row: &&Row| OWN.map(str::trim).contains(&row.text(2).unwrap_or_default().trim());
        Vec::from_iter(answer.rows.iter().filter(|row| !is_own(row)))
    });
    // A distributed query is also the statement of a session, which has its pid. Equal ones pair up by age.
    let with_session = |query| {
        let is_its = |session: &&Row| (0..3).all(|column| session.text(column) == Row::text(query, column));
        (query, sessions.iter().position(is_its).map_or(query, |position| sessions.remove(position)))
    };
    let pairs = Vec::from_iter(distributed.into_iter().map(with_session));
    let mut timed = Vec::new();
    for (query, session) in pairs.into_iter().chain(sessions.into_iter().map(|session| (session, session))) {
        let text = |row: &Row, column| row.text(column).unwrap_or_default().to_owned();
        let ([node, role, sql, state, workers], seconds) =
            ([0, 1, 2, 3, 5].map(|column| text(query, column)), query.get::<f64>(4)?);
        let state = format!("{state}, {seconds:.1}\u{a0}s");
        timed.push((
            seconds,
            vec![node, text(session, 6), text(session, 7), role, state, workers, shorten(sql)],
        ));
    }
    timed.sort_by(|a, b| b.0.total_cmp(&a.0));
    Ok(Listing::first_of(timed.into_iter().map(|(_, row)| row)).despite(notices))
}

pub async fn ask(site: &Site, sql: &str) -> Result<Answer> {
    let ask = async { site.connect().await?.run(sql).await };
    Ok(timeout(PATIENCE, ask).await.context("no answer in time")??)
}

/// The keys and ranges with the most waiters.
pub async fn contended(site: &Site) -> Listing {
    let Answer { rows, notices, .. } = match ask(site, WAITS).await {
        Ok(answer) => answer,
        Err(error) => return Listing::unknown(error),
    };
    site.node.host.blocking(move || contention(&rows)).await.despite(notices)
}

/// The slowest on average, but for the console's own.
pub async fn statements(site: &Site) -> Listing {
    let cells =
        |row: &Row| (0..6).map(|column| shorten(row.text(column).unwrap_or_default().into())).collect();
    ask(site, STATEMENTS)
        .await
        .map_or_else(Listing::unknown, |all| Listing::first_of(all.rows.iter().map(cells)))
}

fn contention(waits: &[Row]) -> Listing {
    let mut lines = BTreeMap::<_, Vec<&Row>>::new();
    waits.iter().for_each(|wait| lines.entry((wait.text(0), keys(wait, WAITER))).or_default().push(wait));
    let describe = |((table, wanted), waits): ((Option<&str>, String), Vec<&Row>)| {
        let holder = |wait: &&Row| match (who(wait, HOLDER), keys(wait, HOLDER)) {
            (who, keys) if wait.text(13) == Some("waiter") => format!("{who} is ahead in line for {keys}"),
            (who, keys) if keys != wanted => format!("{who} with {keys}"),
            (who, _) => who,
        };
        let waiters = distinct(waits.iter().map(|wait| who(wait, WAITER)));
        let remedies = distinct(waits.iter().filter_map(|wait| Some(wait.text(14)?.to_owned())));
        let (holders, count) = (some_of(distinct(waits.iter().map(holder)), ", "), waiters.len());
        let table = table.unwrap_or_default().into();
        (count, vec![table, wanted, holders, count.to_string(), some_of(waiters, ", "), script_of(remedies)])
    };
    let mut lines = Vec::from_iter(lines.into_iter().map(describe));
    lines.sort_by_key(|(waiters, _)| Reverse(*waiters));
    Listing::first_of(lines.into_iter().map(|(_, row)| row))
}

fn who(wait: &Row, party: usize) -> String {
    let [role, pid, node, mode] = [2, 3, 4, 5].map(|column| wait.text(party + column));
    let session = pid.map_or("no session".into(), |pid| format!("pid {pid}"));
    let (role, node, mode) =
        (role.unwrap_or("a transaction"), node.unwrap_or_default(), mode.unwrap_or_default());
    format!("{role} on node {node} ({session}, {mode})")
}

fn keys(wait: &Row, party: usize) -> String {
    let bound = |key: &str, open: &str| shorten(if key.is_empty() { open } else { key }.into());
    match (wait.text(party).unwrap_or_default(), wait.text(party + 1)) {
        (key, None) => shorten(key.into()),
        (start, Some(end)) => format!("{} to {}", bound(start, "the start"), bound(end, "the end")),
    }
}

fn distinct(all: impl Iterator<Item = String>) -> Vec<String> {
    let mut seen = BTreeSet::new();
    all.filter(|one| seen.insert(one.clone())).collect()
}

fn some_of(all: Vec<String>, between: &str) -> String {
    let named = all[..all.len().min(MAX_NAMED)].join(between);
    if all.len() > MAX_NAMED { format!("{named} and {} more", all.len() - MAX_NAMED) } else { named }
}

/// As [`some_of`], but valid SQL.
fn script_of(statements: Vec<String>) -> String {
    let (named, rest) = statements.split_at(statements.len().min(MAX_NAMED));
    let remark = (!rest.is_empty()).then(|| format!(" /* and {} more */", rest.len()));
    named.join("; ") + &remark.unwrap_or_default()
}

fn shorten(text: String) -> String {
    match text.char_indices().nth(MAX_CHARS) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text,
    }
}
