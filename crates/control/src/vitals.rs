//! What `status` says of each node's clock, journals and scrub.

use std::collections::BTreeMap;
use std::time::Duration;

use lg_types::cluster::Health;
use lg_types::{Host, NodeId, Unchecked, YEAR};
use serde::{Deserialize, Serialize};

/// Longer than an answer to the leader may take.
const TOLERATED_SKEW: Duration = Duration::from_millis(1500);

#[derive(Clone, Serialize, Deserialize)]
pub struct Vitals {
    date: Duration,
    journals_damaged: u64,
    journals_repaired: u64,
    oldest_unchecked: Option<Unchecked>,
}

impl Vitals {
    pub fn of(host: &Host) -> Vitals {
        Vitals {
            date: host.wall.now(),
            journals_repaired: host.meters.journals_repaired.get(),
            journals_damaged: host.meters.journals_damaged.get(),
            oldest_unchecked: host.meters.oldest_unchecked(host.node),
        }
    }

    /// As they were this long before they arrived, so that those of all nodes compare.
    pub fn before(self, time: Duration) -> Vitals {
        Vitals { date: self.date.saturating_sub(time), ..self }
    }
}

pub fn assess(leader: &Host, vitals: &BTreeMap<NodeId, Vitals>, health: &mut Health) {
    let mut dates: Vec<_> = vitals.values().map(|vitals| vitals.date).collect();
    dates.sort_unstable();
    for (node, vitals) in vitals {
        let usual = dates[dates.len() / 2];
        if vitals.date.abs_diff(usual) > TOLERATED_SKEW {
            let side = if vitals.date > usual { "ahead of" } else { "behind" };
            let skew = in_words(vitals.date.abs_diff(usual));
            health.notes.push(format!("node {node} has a clock that is {skew} {side} the others'"));
        }
        if vitals.journals_damaged > vitals.journals_repaired {
            health.problems.push(format!("node {node} has a damaged journal, which it has yet to rewrite"));
        } else if vitals.journals_damaged > 0 {
            health
                .notes
                .push(format!("node {node} has repaired a damaged journal, so its disk may be failing"));
        }
        if let Some(oldest) = vitals.oldest_unchecked.as_ref().filter(|oldest| oldest.is_overdue()) {
            let [age, period] =
                [oldest.seconds, oldest.period_seconds].map(Duration::from_secs).map(in_words);
            health.problems.push(format!(
                "node {node}'s scrub is overdue: {} has gone unchecked for up to {age}, and the period is {period}",
                oldest.file
            ));
        }
    }
    let unchecked = vitals.values().filter_map(|vitals| vitals.oldest_unchecked.as_ref());
    health.oldest_unchecked = unchecked.max_by_key(|oldest| oldest.seconds).cloned();
    if leader.clock.now().is_near_the_end() {
        let remedy = "back up, and use `restore --restart-tokens` on a new cluster";
        health.notes.push(format!("tokens have run out, or will within ten years: {remedy}"));
    }
}

pub fn in_words(time: Duration) -> String {
    let units = [(YEAR.as_secs(), "years"), (24 * 3600, "days"), (3600, "hours"), (60, "minutes")];
    let seconds = time.as_secs_f64().round() as u64;
    let (unit, name) = units.into_iter().find(|(unit, _)| seconds >= 2 * unit).unwrap_or((1, "seconds"));
    format!("{} {name}", (seconds + unit / 2) / unit)
}
