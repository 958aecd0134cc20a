//! Hands a large scan's parts to its sites as they come to them (journal/scans-by-tablets.md).
//!
//! The gateway plans each tablet once, and gives each part to one site. Sites that asked the owners themselves could
//! be answered from different lists of segments, and would then read some rows twice and others never.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use lg_mux::{Call, Lane};
use lg_rows::{ColumnBounds, Entry, ScanOptions, ScanPart};
use lg_types::{Error, KeyRange, Result, shrunk};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify, watch};
use tokio::time::{Instant, timeout_at};

use crate::site::{Site, SiteId, lost};
use crate::statement::Statement;

const PARTS_OF_DEAL: usize = 32;
/// No more tablets are planned while this many parts wait for each site, on average.
const WAITING_PARTS: usize = 128;
/// If a site has not asked for this long, others may take the parts that are in their way. It may never ask again.
const PATIENCE: Duration = Duration::from_secs(1);
/// Tablets are planned together until they give about so many parts, or a deal for each site. One round follows
/// another, so with fewer, most of a large cluster would wait.
const PARTS_OF_ROUND: usize = 256;
const MOST_TABLETS_OF_ROUND: usize = 64;

/// Asks the gateway for a site's next parts.
#[derive(Serialize, Deserialize)]
pub struct Pull {
    pub from: SiteId,
    slot: usize,
    /// How many deals it has had. Rows would go missing if one were lost unnoticed.
    received: u64,
    /// A join's keys may have narrowed both since the scan was located. They hold for every site.
    bounds: Vec<ColumnBounds>,
    range: KeyRange,
}

/// It is empty once the scan has nothing left for that site.
#[derive(Serialize, Deserialize)]
pub struct Deal {
    #[serde(with = "lg_rows::packed_parts")]
    parts: Vec<ScanPart>,
    /// For each part, the transaction's own writes.
    overlays: Vec<Vec<Entry>>,
}

impl Call for Pull {
    const METHOD: u16 = 0x611;
    type Reply = Result<Deal>;
}

impl Pull {
    /// `site` is the gateway's.
    pub async fn answer(self, site: &Site) -> Result<Deal> {
        site.scans[self.slot].dealer.as_ref().ok_or_else(out_of_turn)?.deal(site, self).await
    }
}

fn out_of_turn() -> Error {
    Error::internal("a worker asked for a scan's parts out of turn")
}

/// The gateway's side of one scan.
pub struct Dealer {
    table: usize,
    options: ScanOptions,
    scatters: bool,
    deck: Mutex<Deck>,
    dealt: Notify,
}

struct Deck {
    /// Each tablet's range, with its number of files.
    unplanned: VecDeque<(KeyRange, usize)>,
    tablets_of_round: usize,
    /// By site.
    hands: Vec<Hand>,
}

#[derive(Default)]
struct Hand {
    parts: VecDeque<ScanPart>,
    deals: u64,
    /// When it last asked, or else when another first waited for it.
    seen: Option<Instant>,
}

impl Deck {
    /// How many of the next tablets would fill all hands.
    fn tablets_that_fit(&self) -> usize {
        let waiting = self.hands.iter().map(|hand| hand.parts.len()).sum();
        let room = (shrunk(WAITING_PARTS, 1) * self.hands.len()).saturating_sub(waiting);
        let left =
            |room: &mut usize, (_, files): &(_, usize)| room.checked_sub(*files).map(|rest| *room = rest);
        self.unplanned.iter().scan(room, left).count()
    }
}

impl Dealer {
    pub fn new(
        table: usize,
        options: ScanOptions,
        scatters: bool,
        unplanned: VecDeque<(KeyRange, usize)>,
        sites: usize,
    ) -> Dealer {
        let hands = (0..sites).map(|_| Hand::default()).collect();
        let deck = Mutex::new(Deck { unplanned, tablets_of_round: 1, hands });
        Dealer { table, options, scatters, deck, dealt: Notify::new() }
    }

    async fn deal(&self, site: &Site, pull: Pull) -> Result<Deal> {
        let (own, statement) = (pull.from.index, site.statement()?);
        let mut deck = self.deck.lock().await;
        if deck.hands[own].deals != pull.received {
            return Err(out_of_turn());
        }
        let giver = loop {
            let counts = deck.hands.iter().map(|hand| hand.parts.len());
            if !deck.hands[own].parts.is_empty() || deck.unplanned.is_empty() {
                break own;
            } else if counts.sum::<usize>() < shrunk(WAITING_PARTS, 1) * deck.hands.len() {
                self.plan_more(&mut deck, site, &statement, &pull).await?;
                continue;
            }
            let fullest = (0..deck.hands.len()).max_by_key(|&nth| deck.hands[nth].parts.len()).unwrap_or(own);
            let given_up = *deck.hands[fullest].seen.get_or_insert_with(Instant::now) + PATIENCE;
            if given_up <= Instant::now() {
                break fullest;
            }
            let dealt = self.dealt.notified();
            drop(deck);
            let _ = timeout_at(given_up, dealt).await;
            deck = self.deck.lock().await;
        };
        let waiting = &mut deck.hands[giver].parts;
        let parts = Vec::from_iter(waiting.drain(..waiting.len().min(shrunk(PARTS_OF_DEAL, 1))));
        (deck.hands[own].deals, deck.hands[own].seen) = (pull.received + 1, Some(Instant::now()));
        self.dealt.notify_waiters();
        let overlays = parts.iter().map(|part| self.options.overlay_in(&part.range).to_vec()).collect();
        Ok(Deal { parts, overlays })
    }

    /// Leaves `deck` as it was if it fails.
    async fn plan_more(
        &self,
        deck: &mut Deck,
        site: &Site,
        statement: &Statement,
        pull: &Pull,
    ) -> Result<()> {
        // Each round waits for its slowest owner, so a scan that is sure to read all takes as few as it can.
        let least = if self.scatters { deck.tablets_that_fit() } else { 0 };
        let count = deck.tablets_of_round.max(least).min(deck.unplanned.len());
        let ranges = Vec::from_iter(
            deck.unplanned.range(..count).filter_map(|(range, _)| range.intersect(&pull.range)),
        );
        let plans = ranges.iter().map(|range| statement.plan_scan(self.table, range, &pull.bounds));
        let mut parts = Vec::from_iter(try_join_all(Vec::from_iter(plans)).await?.into_iter().flatten());
        parts.retain(|part| part.may_have_rows(&self.options));
        if self.scatters {
            parts = lg_rows::scatter(&parts);
        }
        deck.unplanned.drain(..count);
        let wanted = PARTS_OF_ROUND.max(PARTS_OF_DEAL * site.roster.scan_sites().len());
        deck.tablets_of_round =
            (count * wanted / parts.len().max(1)).clamp(1, MOST_TABLETS_OF_ROUND.min(2 * count));
        for part in parts {
            let emptiest = || site.roster.scan_sites().min_by_key(|&nth| deck.hands[nth].parts.len());
            let chosen = site.roster.scan_site_on(part.node).or_else(emptiest).unwrap_or(0);
            deck.hands[chosen].parts.push_back(part);
        }
        lg_memory::check()
    }
}

/// One site's side of one scan: the parts that it has been dealt, and that no worker has taken.
#[derive(Default)]
pub struct Feed(watch::Sender<Fed>);

#[derive(Default)]
struct Fed {
    stage: Stage,
    parts: VecDeque<(ScanPart, Vec<Entry>)>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    /// No more parts will come. A feed that fails never gets here, so that no worker takes its scan for complete.
    #[default]
    Complete,
    Expected,
    Running,
}

impl Feed {
    /// Call it before the site starts.
    pub fn expect(&self) {
        self.0.send_modify(|fed| fed.stage = Stage::Expected);
    }

    pub fn is_expected(&self) -> bool {
        let fed = self.0.borrow();
        fed.stage != Stage::Complete || !fed.parts.is_empty()
    }

    /// The first worker to reach the scan starts a task, which keeps one deal ahead of them all.
    pub fn start(&self, site: &Arc<Site>, slot: usize, bounds: &[ColumnBounds], range: &KeyRange) {
        let is_first = self.0.send_if_modified(|fed| {
            let is_first = fed.stage == Stage::Expected;
            fed.stage = if is_first { Stage::Running } else { fed.stage };
            is_first
        });
        if is_first {
            let pull =
                Pull { from: site.id, slot, received: 0, bounds: bounds.to_vec(), range: range.clone() };
            site.spawn(Feed::run(site.clone(), pull));
        }
    }

    async fn run(site: Arc<Site>, mut pull: Pull) -> Result<()> {
        let (Feed(fed), gateway) = (&site.scans[pull.slot].feed, site.roster.nodes[0]);
        loop {
            let _ = fed.subscribe().wait_for(|fed| fed.parts.len() <= shrunk(PARTS_OF_DEAL, 1) / 2).await;
            let reply = site.engine.net.call(gateway, Lane::Exchange, &pull).await;
            let Deal { parts, overlays } = reply.map_err(|cause| lost(gateway, cause))??;
            if parts.is_empty() {
                fed.send_modify(|fed| fed.stage = Stage::Complete);
                return Ok(());
            }
            fed.send_modify(|fed| fed.parts.extend(parts.into_iter().zip(overlays)));
            pull.received += 1;
        }
    }

    pub fn take(&self) -> Option<(ScanPart, Vec<Entry>)> {
        let mut taken = None;
        self.0.send_if_modified(|fed| {
            taken = fed.parts.pop_front();
            taken.is_some()
        });
        taken
    }

    /// Waits for a part, unless no more will come.
    pub async fn has_more(&self) -> bool {
        let mut feed = self.0.subscribe();
        let ready = feed.wait_for(|fed| !fed.parts.is_empty() || fed.stage == Stage::Complete).await;
        ready.is_ok_and(|fed| !fed.parts.is_empty())
    }
}
