//! One reading of a node's meters. Prometheus scrapes it, and the console gathers every node's.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use lg_mux::{Call, Lane};
use lg_node::Node;
use lg_types::cluster::{Control, Holdings, NodeState};
use lg_types::release::{Release, Version};
use lg_types::{Latencies, Meters, Unchecked};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

use super::Site;

/// Few at a time, so that a console on a large cluster does not swamp its node with handshakes.
const ASKED_AT_ONCE: usize = 32;
const ASK_TIMEOUT: Duration = Duration::from_millis(500);
/// Longer than an election, and well within a scraper's usual 10 s.
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
const DISK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Serialize, Deserialize)]
pub struct Reading {
    pub node: u16,
    /// On the node's own clock, so that rates are right however late the reading arrives.
    seconds: f64,
    commits: u64,
    bytes_repaired: u64,
    renewal_buckets: Vec<u64>,
    renewal_seconds: f64,
    /// By lane.
    bytes_sent: [u64; 4],
    bytes_queued: [u64; 4],
    links: u64,
    log_bytes: u64,
    disk_trouble: Option<String>,
    /// These two are of the file system, and unknown if that does not answer.
    disk_free_bytes: Option<u64>,
    disk_total_bytes: Option<u64>,
    pub bytes_to_compact: u64,
}

#[derive(Serialize, Deserialize)]
struct TakeReading;

impl Call for TakeReading {
    const METHOD: u16 = 0x220;
    type Reply = Reading;
}

pub fn serve_readings(site: &Arc<Site>) {
    let own = site.clone();
    site.node.net.serve::<TakeReading>(move |_, TakeReading, responder| {
        let site = own.clone();
        tokio::spawn(async move { responder.reply(&Reading::take(&site, ASK_TIMEOUT / 2).await) });
    });
}

/// The readings of the nodes that answer.
pub async fn read_all(node: &Node) -> Vec<Reading> {
    // Without a leader, the map may call a node down that has returned.
    let members: Vec<_> =
        node.plane.map().nodes.values().filter(|n| n.state != NodeState::Removed).map(|n| n.id).collect();
    let ask = |id| tokio::time::timeout(ASK_TIMEOUT, node.net.call(id, Lane::Commit, &TakeReading));
    let answers = futures::stream::iter(members).map(ask).buffer_unordered(ASKED_AT_ONCE);
    answers.filter_map(|answer| std::future::ready(answer.ok().and_then(Result::ok))).collect().await
}

/// Its free and total bytes.
async fn disk_space(site: &Site, patience: Duration) -> Option<(u64, u64)> {
    // A file system that hangs must not collect threads.
    static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let ask = async {
        let (turn, dir) = (TURN.lock().await, site.dir.clone());
        site.node.host.blocking(move || (rustix::fs::statvfs(dir), turn)).await.0
    };
    let disk = tokio::time::timeout(patience, ask).await.ok()?.ok()?;
    Some((disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize))
}

impl Reading {
    async fn take(site @ Site { node, .. }: &Site, patience: Duration) -> Reading {
        let (disk_free_bytes, disk_total_bytes) = disk_space(site, patience).await.unzip();
        let renewals = Distribution::of([&node.host.meters.renewals]);
        let (meters, lanes) = (&node.host.meters, node.net.totals().await);
        Reading {
            node: node.host.node.0,
            seconds: node.host.wall.now().as_secs_f64(),
            commits: meters.commits.get(),
            bytes_repaired: meters.segment_bytes_repaired.get(),
            renewal_buckets: renewals.buckets,
            renewal_seconds: renewals.seconds,
            bytes_sent: lanes.map(|lane| lane.bytes_sent),
            bytes_queued: lanes.map(|lane| lane.bytes_queued),
            links: node.net.links().await.len() as u64,
            log_bytes: node.store.held_bytes() as u64,
            disk_trouble: node.store.trouble().or_else(|| node.plane.lack_of_room()),
            disk_free_bytes,
            disk_total_bytes,
            bytes_to_compact: meters.bytes_to_compact.get(),
        }
    }
}

#[derive(Debug)]
struct Distribution {
    buckets: Vec<u64>,
    seconds: f64,
}

impl Distribution {
    fn of<'a>(parts: impl IntoIterator<Item = &'a Latencies>) -> Distribution {
        let mut sum = Distribution { buckets: vec![0; Latencies::BOUNDS_MS.len() + 1], seconds: 0.0 };
        for part in parts {
            sum.buckets.iter_mut().zip(&part.buckets).for_each(|(sum, bucket)| *sum += bucket.get());
            sum.seconds += part.total_micros.get() as f64 / 1e6;
        }
        sum
    }
}

/// A reading, and what this node's map says of the cluster.
#[derive(Debug)]
struct Scrape {
    reading: Reading,
    counters: Vec<(&'static str, &'static str, u64)>,
    histograms: [(&'static str, &'static str, Distribution); 3],
    errors: BTreeMap<String, u64>,
    /// Whether the leader has just confirmed the map. In an outage it stays as it was before.
    is_current: bool,
    is_set_aside: bool,
    states: Vec<NodeState>,
    tablets_owned: u64,
    tablets_opening: u64,
    shard_bytes: u64,
    disk_bytes: u64,
    holdings: Holdings,
    leads: bool,
    release: Release,
    active_version: Version,
    oldest_unchecked: Option<Unchecked>,
    archive_lag: Duration,
}

fn counters(meters: &Meters) -> Vec<(&'static str, &'static str, u64)> {
    let all = [
        ("commits", "Writing transactions saved through this node.", &meters.commits),
        ("owner_requests", "Requests that this node's sessions sent to owners.", &meters.owner_requests),
        ("leases_expired", "Leases that ran out at this node's tablets.", &meters.leases_expired),
        ("tablets_opened", "Takeovers, moves and changes of group onto this node.", &meters.tablets_opened),
        ("cold_lookups", "Lookups that went to segments.", &meters.cold_lookups),
        ("reads_rebuilt", "Reads rebuilt from four other shards.", &meters.reads_rebuilt),
        ("segment_written_bytes", "Flushed and compacted, with parity.", &meters.segment_bytes_written),
        ("segment_repaired_bytes", "Shards rebuilt on this node.", &meters.segment_bytes_repaired),
        ("segment_moved_bytes", "Shards that it has sent to other stores.", &meters.segment_bytes_moved),
        ("shards_damaged", "Files that this node's store found damaged.", &meters.shards_damaged),
        ("journals_damaged", "Times that a scrub found a journal damaged.", &meters.journals_damaged),
        ("journals_repaired", "Times that a damaged journal was written again.", &meters.journals_repaired),
    ];
    all.map(|(name, help, counter)| (name, help, counter.get())).into()
}

pub async fn scrape(site @ Site { node, usage, .. }: &Site) -> String {
    let is_current = matches!(tokio::time::timeout(LEADER_TIMEOUT, node.plane.refresh()).await, Ok(Ok(_)));
    let (map, me) = (node.plane.map(), node.host.node);
    let states = map.nodes.values().map(|node| node.state).collect();
    let count = move || {
        let owned = map.tablets().filter(|tablet| tablet.owner.node == me);
        owned.fold((0, 0), |(all, opening), tablet| (all + 1, opening + u64::from(!tablet.is_open())))
    };
    let (tablets_owned, tablets_opening) = node.host.blocking(count).await;
    let (reading, leads) =
        (Reading::take(site, DISK_TIMEOUT).await, is_current && node.plane.leader() == Some(me));
    let archive_lag = lg_sql::Archiving::lag(&node.gateway).await.unwrap_or_default();
    let (mut registry, mut text) = (Registry::with_prefix("leasegrid"), String::new());
    registry.register_collector(Box::new(Scrape {
        reading,
        counters: counters(&node.host.meters),
        histograms: [
            (
                "renewal_seconds",
                "Time to renew explicit leases.",
                Distribution::of([&node.host.meters.renewals]),
            ),
            ("statement_seconds", "Time of statements that succeeded.", Distribution::of(usage.latencies())),
            (
                "disk_write_seconds",
                "Time of durable writes to the journal.",
                Distribution::of([&node.host.meters.journal_writes]),
            ),
        ],
        // Prometheus sees no increase in a series' first sample.
        errors: ["53", "58", "XX"].map(|class| (class.into(), 0)).into_iter().chain(usage.errors()).collect(),
        is_current,
        is_set_aside: node.plane.map().state(me).is_set_aside(),
        states,
        tablets_owned,
        tablets_opening,
        shard_bytes: node.storage.stored_bytes(),
        disk_bytes: node.plane.map().placement.disks.get(&me).copied().unwrap_or(0),
        holdings: node.storage.holdings(),
        leads,
        release: node.host.release.clone(),
        active_version: node.host.active_version(),
        oldest_unchecked: node.host.meters.oldest_unchecked(me),
        archive_lag,
    }));
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
    text
}

impl Collector for Scrape {
    fn encode(&self, mut out: DescriptorEncoder) -> std::fmt::Result {
        use MetricType::{Counter, Gauge, Histogram};
        let reading = &self.reading;
        let mut metric = |kind: MetricType, name: &str, help: &str, label: &str, values: &[(&str, u64)]| {
            let mut family = out.encode_descriptor(name, help, None, kind)?;
            values.iter().try_for_each(|(which, value)| {
                let labels = [(label, *which)];
                let mut series = if label.is_empty() {
                    family.encode_family(&[("", ""); 0])?
                } else {
                    family.encode_family(&labels)?
                };
                match kind {
                    Counter => series.encode_counter::<NoLabelSet, _, u64>(value, None),
                    _ => series.encode_gauge(value),
                }
            })
        };
        for (name, help, value) in &self.counters {
            metric(Counter, name, help, "", &[("", *value)])?;
        }
        let (memory, unchecked) = (lg_memory::usage(), self.oldest_unchecked.as_ref());
        metric(
            Counter,
            "memory_refusals",
            "Times that work was refused memory.",
            "",
            &[("", memory.refusals)],
        )?;
        for (name, help, value) in [
            ("client_memory_bytes", "What clients make this node hold.", memory.held as u64),
            ("client_memory_budget_bytes", "The most that they may.", memory.budget as u64),
            ("links", "Open connections to other nodes.", reading.links),
            ("log_bytes", "Log shards that this node's store holds.", reading.log_bytes),
            ("shard_bytes", "Segment files on this node's disk.", self.shard_bytes),
            ("disk_bytes", "The size of that disk, by which it gets its share.", self.disk_bytes),
            (
                "compaction_backlog_bytes",
                "Segments that its tablets are due to rewrite.",
                reading.bytes_to_compact,
            ),
            ("missing_shard_bytes", "Shards that this node's tablets lack.", self.holdings.to_rebuild as u64),
            (
                "misplaced_shard_bytes",
                "Those that must move, however full the disks are.",
                self.holdings.to_move as u64,
            ),
            (
                "disk_trouble",
                "1 while the disk is too full for new rows, stalled or failed.",
                reading.disk_trouble.is_some().into(),
            ),
            (
                "oldest_unchecked_seconds",
                "Every segment file on this node has been checked or written within this time.",
                unchecked.map_or(0, |oldest| oldest.seconds),
            ),
            (
                "scrub_overdue",
                "1 while that time is past the scrub's period.",
                unchecked.is_some_and(Unchecked::is_overdue).into(),
            ),
            (
                "archive_lag_seconds",
                "How far a followed archive is known to be behind.",
                self.archive_lag.as_secs(),
            ),
            ("set_aside", "1 while this node is set aside as slow or stalled.", self.is_set_aside.into()),
            ("control_leader", "1 on the node that leads the control plane.", self.leads.into()),
            (
                "active_version",
                "The version of the formats that this node writes.",
                self.active_version.into(),
            ),
            ("newest_version", "The newest that its release speaks.", self.release.newest.into()),
        ] {
            metric(Gauge, name, help, "", &[("", value)])?;
        }
        metric(
            Gauge,
            "release",
            "1, for the release that this node runs.",
            "release",
            &[(&self.release.name, 1)],
        )?;
        if let Some((free, total)) = reading.disk_free_bytes.zip(reading.disk_total_bytes) {
            metric(Gauge, "disk_total_bytes", "The size of this node's file system.", "", &[("", total)])?;
            metric(Gauge, "disk_free_bytes", "What it may still use of that.", "", &[("", free)])?;
        }
        let errors = Vec::from_iter(self.errors.iter().map(|(class, count)| (class.as_str(), *count)));
        metric(Counter, "sql_errors", "Errors that ended a statement or a session.", "class", &errors)?;
        if self.is_current {
            metric(Gauge, "tablets", "Tablets that this node owns.", "", &[("", self.tablets_owned)])?;
            let help = "Those of them that do not serve yet.";
            metric(Gauge, "tablets_opening", help, "", &[("", self.tablets_opening)])?;
        }
        let by_lane = |values: [u64; 4]| Lane::ALL.map(|lane| (lane.name(), values[lane as usize]));
        metric(Counter, "sent_bytes", "Bytes sent to other nodes.", "lane", &by_lane(reading.bytes_sent))?;
        metric(Gauge, "queued_bytes", "Bytes waiting to be sent.", "lane", &by_lane(reading.bytes_queued))?;
        let states = [
            NodeState::Up,
            NodeState::Down,
            NodeState::Draining,
            NodeState::Stopping,
            NodeState::Slow,
            NodeState::Stalled,
            NodeState::Lost,
            NodeState::Removed,
        ];
        let count = |state| self.states.iter().filter(|s| **s == state).count() as u64;
        let counts: Vec<_> = match self.is_current {
            true => {
                states.iter().map(|state| (state.as_str(), count(*state))).chain([("unknown", 0)]).collect()
            }
            // A node that has no map yet knows only of itself.
            false => vec![("unknown", (self.states.len() as u64 - count(NodeState::Removed)).max(1))],
        };
        metric(Gauge, "nodes", "The cluster's nodes, as this node sees them.", "state", &counts)?;

        self.histograms.iter().try_for_each(|(name, help, Distribution { buckets, seconds })| {
            let bounds = Latencies::BOUNDS_MS.iter().map(|millis| millis / 1000.0).chain([f64::INFINITY]);
            let counts = Vec::from_iter(bounds.zip(buckets.iter().copied()));
            let mut family = out.encode_descriptor(name, help, None, Histogram)?;
            family.encode_histogram::<NoLabelSet>(*seconds, buckets.iter().sum(), &counts, None)
        })
    }
}
