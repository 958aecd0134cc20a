//! The `scrub` command, and the node that asks all stores for it.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::StreamExt;
use lg_mux::Lane;
use lg_node::Node;
use lg_rows::{ScrubNow, ScrubProgress};
use lg_types::cluster::{Control, NodeState};
use lg_types::{list, say};
use serde::{Deserialize, Serialize};

use crate::admin::{CALL_TIMEOUT, Contact};
use crate::local::ClusterDir;

const ASKED_AT_ONCE: usize = 256;
const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_millis(250);
const SAY_EVERY: Duration = Duration::from_secs(5);
/// A node that finishes no file in this time has a disk that hangs, though control may not have noticed.
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Progress(ScrubProgress),
    Silent,
    Away,
}

/// Runs on a node.
pub async fn ask_all(node: &Node, id: u64) -> BTreeMap<u16, Answer> {
    let ask = |(store, state): (_, NodeState)| async move {
        if !state.can_save() {
            return (store, Answer::Away);
        }
        let answer =
            tokio::time::timeout(ASK_TIMEOUT, node.net.call(store, Lane::Commit, &ScrubNow(id))).await;
        (store, answer.ok().and_then(Result::ok).map_or(Answer::Silent, Answer::Progress))
    };
    let mut members: Vec<_> = node.plane.map().nodes.values().map(|node| (node.id, node.state)).collect();
    members.retain(|(_, state)| *state != NodeState::Removed);
    let answers = futures::stream::iter(members).map(ask).buffer_unordered(ASKED_AT_ONCE);
    let answers: BTreeMap<_, _> = answers.map(|(store, answer)| (store.0, answer)).collect().await;
    if answers
        .values()
        .any(|answer| matches!(answer, Answer::Progress(own) if own.is_done && own.damaged > 0))
    {
        // `status` goes by owners' last reports, which may be from before they heard of it.
        node.plane.await_new_reports().await;
    }
    answers
}

pub fn scrub(at: &ClusterDir) -> Result<ExitCode> {
    let path = format!("/api/scrubs/{}", fastrand::u64(..));
    let (mut stores, mut said) = (BTreeMap::<u16, ScrubProgress>::new(), None::<Instant>);
    let total = |stores: &BTreeMap<_, _>, of: fn(&ScrubProgress) -> u64| stores.values().map(of).sum::<u64>();
    let mut progressed = BTreeMap::new();
    let away = loop {
        let answers = Contact::find(&at.dir, None)?.insist("POST", &path, CALL_TIMEOUT)?;
        let (mut busy, mut away) = (0, BTreeSet::new());
        for (node, answer) in serde_json::from_str::<BTreeMap<u16, Answer>>(&answers)? {
            let since = progressed.entry(node).or_insert_with(Instant::now);
            if let Answer::Progress(now) = &answer
                && stores.get(&node).is_none_or(|known| now.is_done || known.bytes_read != now.bytes_read)
            {
                *since = Instant::now();
            }
            match answer {
                _ if stores.get(&node).is_some_and(|known| known.is_done) => {}
                _ if since.elapsed() > GIVE_UP_AFTER => _ = away.insert(node),
                Answer::Progress(progress) => {
                    busy += usize::from(!progress.is_done);
                    stores.insert(node, progress);
                }
                Answer::Silent => busy += 1,
                Answer::Away => _ = away.insert(node),
            }
        }
        if busy == 0 {
            break away;
        } else if said.is_none_or(|said| said.elapsed() >= SAY_EVERY) {
            let [read, left] = [total(&stores, |own| own.bytes_read), total(&stores, |own| own.bytes_left)];
            say(format!("Read {} of {}. Nodes still at work: {busy}.", mib(read), mib(read + left)))?;
            said = Some(Instant::now());
        }
        sleep(ASK_EVERY);
    };
    say(format!(
        "Read {}. Damaged files: {}.",
        mib(total(&stores, |own| own.bytes_read)),
        total(&stores, |own| own.damaged)
    ))?;
    stores.retain(|_, progress| progress.damaged > 0);
    if !stores.is_empty() {
        say(format!("Nodes with damage: {}. `status` is healthy once it is rebuilt.", list(stores.keys())))?;
    }
    if !away.is_empty() {
        say(format!("Nodes that are away or stalled, and were not checked: {}.", list(&away)))?;
    }
    Ok(if stores.is_empty() && away.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn mib(bytes: u64) -> String {
    format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20))
}
