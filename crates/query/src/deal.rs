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
use lg_types::{Error, KeyRange, NodeId, Result, shrunk};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};

use crate::plan::Op;
use crate::site::{Roster, Site, SiteId, lost};

const PARTS_OF_DEAL: usize = 32;
/// A deal of small parts has more, up to this. It must last its site for a round trip.
const BYTES_OF_DEAL: u64 = 8 << 20;
/// A site that helps another takes one in so many parts of a deal.
const PARTS_OF_HELP: usize = 4;
/// No more tablets are planned while this many parts wait for each site, on average.
const WAITING_PARTS: usize = 128;
/// If a site has not asked for this long, others may take the parts that are in their way. It may never ask again.
const PATIENCE: Duration = Duration::from_secs(1);
/// Tablets are planned together until they give about so many parts, or a deal for each site. One round follows
/// another, so with fewer, most of a large cluster would wait.
const PARTS_OF_ROUND: usize = 256;
const MOST_TABLETS_OF_ROUND: usize = 64;
/// Further scans, as of a long union, hold no parts until their turn.
const EARLY_SCANS: usize = 3;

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
    #[serde(with = "lg_rows::packed_parts::to_run")]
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
    pub async fn answer(self, site: &Arc<Site>) -> Result<Deal> {
        dealer(site, self.slot)?.deal(site, self).await
    }
}

fn dealer(site: &Site, slot: usize) -> Result<&Dealer> {
    site.scans[slot].dealer.as_ref().ok_or_else(out_of_turn)
}

fn out_of_turn() -> Error {
    Error::internal("a worker asked for a scan's parts out of turn")
}

/// The gateway's side of one scan.
pub struct Dealer {
    table: usize,
    options: ScanOptions,
    /// The query is sure to read all its parts, in any order.
    scatters: bool,
    deck: Mutex<Deck>,
    changed: Notify,
}

struct Deck {
    /// Each tablet's range, with its number of files.
    unplanned: VecDeque<(KeyRange, usize)>,
    /// How many tablets are being planned. One that fails stays counted, so that no site takes its scan for complete.
    planning: usize,
    /// Their files.
    promised: usize,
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

/// What a site that has asked gets.
enum Turn {
    From(usize),
    /// At most until then.
    Wait(Instant),
}

impl Deck {
    /// How many more parts may wait.
    fn room(&self) -> usize {
        let waiting = self.hands.iter().map(|hand| hand.parts.len()).sum::<usize>();
        (shrunk(WAITING_PARTS, 1) * self.hands.len()).saturating_sub(waiting)
    }

    fn take_tablets(&mut self, count: usize) -> Vec<(KeyRange, usize)> {
        let tablets = Vec::from_iter(self.unplanned.drain(..count.min(self.unplanned.len())));
        (self.planning, self.promised) = (self.planning + tablets.len(), self.promised + files(&tablets));
        tablets
    }

    fn turn(&mut self, own: usize, helps: bool) -> Turn {
        let (now, sizes) = (Instant::now(), Vec::from_iter(self.hands.iter().map(|hand| hand.parts.len())));
        if sizes[own] > 0 {
            return Turn::From(own);
        } else if self.planning > 0 {
            return Turn::Wait(now + PATIENCE);
        } else if let Some(laggard) = laggard(&sizes).filter(|_| helps) {
            return Turn::From(laggard);
        } else if self.unplanned.is_empty() {
            return Turn::From(own);
        }
        let fullest = (0..sizes.len()).max_by_key(|&nth| sizes[nth]).unwrap_or(own);
        let given_up = *self.hands[fullest].seen.get_or_insert(now) + PATIENCE;
        if given_up <= now { Turn::From(fullest) } else { Turn::Wait(given_up) }
    }
}

fn files(tablets: &[(KeyRange, usize)]) -> usize {
    tablets.iter().map(|(_, files)| files).sum()
}

/// Of hands with so many parts, one that is far behind most. Its files cost others four times as much to read.
fn laggard(sizes: &[usize]) -> Option<usize> {
    let fullest = (0..sizes.len()).max_by_key(|&nth| sizes[nth])?;
    let is_far_behind = sizes[fullest] > shrunk(2 * PARTS_OF_DEAL, 0);
    (is_far_behind && 2 * sizes.iter().filter(|&&size| size == 0).count() > sizes.len()).then_some(fullest)
}

/// How many of the next parts, of so many bytes each, make a deal.
fn deal_size(bytes: impl Iterator<Item = u64>) -> usize {
    let mut total = 0;
    let fits = |&(nth, bytes): &(usize, u64)| {
        total += bytes;
        nth < shrunk(PARTS_OF_DEAL, 1) || nth < shrunk(WAITING_PARTS, 1) && total <= BYTES_OF_DEAL
    };
    bytes.enumerate().take_while(fits).count()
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
        let deck = Mutex::new(Deck { unplanned, planning: 0, promised: 0, tablets_of_round: 1, hands });
        Dealer { table, options, scatters, deck, changed: Notify::new() }
    }

    /// Plans the first tablets while the sites start, unless a join's keys may yet spare some. `site` is the gateway's.
    pub fn plan_early(site: &Arc<Site>) {
        let nodes = site.plan.nodes().into_iter();
        let scans = nodes.filter_map(|node| match &node.op {
            Op::Scan(scan) if scan.sieves.is_empty() => {
                Some((scan.slot, site.scans[scan.slot].dealer.as_ref()?))
            }
            _ => None,
        });
        for (slot, dealer) in scans.filter(|(_, dealer)| dealer.scatters).take(EARLY_SCANS) {
            let (bounds, range) = (dealer.options.bounds.clone(), KeyRange::default());
            dealer.plan_more(
                &mut dealer.deck.lock(),
                site,
                &Pull { from: site.id, slot, received: 0, bounds, range },
            );
        }
    }

    async fn deal(&self, site: &Arc<Site>, pull: Pull) -> Result<Deal> {
        let (own, helps) = (pull.from.index, self.scatters && helps_laggards(site));
        let parts = loop {
            let changed = self.changed.notified();
            let until = {
                let deck = &mut *self.deck.lock();
                if deck.hands[own].deals != pull.received {
                    return Err(out_of_turn());
                }
                self.plan_more(deck, site, &pull);
                match deck.turn(own, helps) {
                    Turn::Wait(until) => until,
                    Turn::From(giver) => {
                        let waiting = &mut deck.hands[giver].parts;
                        let size = deal_size(waiting.iter().map(|part| part.bytes));
                        // Another's are slow to read, so each helper takes few.
                        let size = if helps && giver != own { size.div_ceil(PARTS_OF_HELP) } else { size };
                        let parts = Vec::from_iter(waiting.drain(..size));
                        (deck.hands[own].deals, deck.hands[own].seen) =
                            (pull.received + 1, Some(Instant::now()));
                        self.plan_ahead(deck, site, &pull);
                        break parts;
                    }
                }
            };
            let _ = timeout_at(until, changed).await;
        };
        self.changed.notify_waiters();
        let overlays = parts.iter().map(|part| self.options.overlay_in(&part.range).to_vec()).collect();
        Ok(Deal { parts, overlays })
    }

    /// A scan that may stop early plans a round only when a site has run out, and so keeps its order.
    fn plan_more(&self, deck: &mut Deck, site: &Arc<Site>, pull: &Pull) {
        if self.scatters {
            return self.plan_ahead(deck, site, pull);
        }
        let has_run_out = deck.hands[pull.from.index].parts.is_empty();
        if has_run_out && deck.planning == 0 && deck.room() > 0 && !deck.unplanned.is_empty() {
            self.plan(deck.take_tablets(deck.tablets_of_round), site, pull);
        }
    }

    /// Any other keeps all hands full, and plans each tablet by itself, so that a slow owner holds up only its own.
    fn plan_ahead(&self, deck: &mut Deck, site: &Arc<Site>, pull: &Pull) {
        let room = if self.scatters { deck.room() } else { 0 };
        // A join's keys may leave far fewer parts than were promised.
        let is_due = |deck: &Deck| deck.promised < room || room > 0 && deck.planning < deck.tablets_of_round;
        while is_due(deck) && !deck.unplanned.is_empty() {
            self.plan(deck.take_tablets(1), site, pull);
        }
    }

    fn plan(&self, tablets: Vec<(KeyRange, usize)>, site: &Arc<Site>, pull: &Pull) {
        let ranges = Vec::from_iter(tablets.iter().filter_map(|(range, _)| range.intersect(&pull.range)));
        let (site, slot, table, bounds) = (site.clone(), pull.slot, self.table, pull.bounds.clone());
        site.clone().spawn(async move {
            let (statement, dealer) = (site.statement()?, dealer(&site, slot)?);
            let plans = ranges.iter().map(|range| statement.plan_scan(table, range, &bounds));
            let parts = try_join_all(Vec::from_iter(plans)).await?.into_iter().flatten().collect();
            dealer.add(&site.roster, &tablets, parts);
            lg_memory::check()
        });
    }

    /// `parts` are all that `tablets` have.
    fn add(&self, roster: &Roster, tablets: &[(KeyRange, usize)], mut parts: Vec<ScanPart>) {
        parts.retain(|part| part.may_have_rows(&self.options));
        if self.scatters {
            parts = lg_rows::scatter(&parts);
        }
        let wanted = PARTS_OF_ROUND.max(PARTS_OF_DEAL * roster.scan_sites().len());
        let (deck, count) = (&mut *self.deck.lock(), tablets.len());
        let most = MOST_TABLETS_OF_ROUND.min(deck.tablets_of_round + count);
        deck.tablets_of_round = (count * wanted / parts.len().max(1)).clamp(1, most);
        for part in parts {
            let emptiest = || roster.scan_sites().min_by_key(|&nth| deck.hands[nth].parts.len());
            let chosen = roster.scan_site_on(part.node).or_else(emptiest).unwrap_or(0);
            deck.hands[chosen].parts.push_back(part);
        }
        (deck.planning, deck.promised) = (deck.planning - count, deck.promised - files(tablets));
        self.changed.notify_waiters();
    }
}

/// Whether idle sites take the parts of one that is far behind, and rebuild its files from four other stores.
fn helps_laggards(site: &Site) -> bool {
    shrunk(site.engine.is_large(), true)
}

/// One site's side of one scan: the parts that it has been dealt, and that no worker has taken.
#[derive(Default)]
pub struct Feed(watch::Sender<Fed>);

#[derive(Default)]
struct Fed {
    stage: Stage,
    parts: VecDeque<(ScanPart, Vec<Entry>)>,
    /// The nodes whose parts it has taken over.
    shunned: Vec<Arc<[NodeId]>>,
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
        let mut last_deal = 0;
        loop {
            let _ = fed.subscribe().wait_for(|fed| fed.parts.len() <= last_deal / 2).await;
            let reply = site.engine.net.call(gateway, Lane::Exchange, &pull).await;
            let Deal { parts, overlays } = reply.map_err(|cause| lost(gateway, cause))??;
            if parts.is_empty() {
                fed.send_modify(|fed| fed.stage = Stage::Complete);
                return Ok(());
            }
            let holder = parts[0].node;
            let is_help = site.roster.scan_site_on(holder).is_some_and(|other| other != site.id.index)
                && !parts[0].is_whole()
                && helps_laggards(&site);
            last_deal = if is_help { parts.len() } else { parts.len().max(shrunk(PARTS_OF_DEAL, 1)) };
            fed.send_modify(|fed| {
                if is_help && fed.shunned.iter().all(|nodes| nodes[0] != holder) {
                    fed.shunned.push(Arc::from([holder]));
                    fed.shunned.last().inspect(|nodes| site.engine.storage.shun(nodes));
                }
                fed.parts.extend(parts.into_iter().zip(overlays));
            });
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_parts_make_longer_deals() {
        let size = |count, bytes| deal_size(std::iter::repeat_n(bytes, count));
        assert_eq!([size(0, 1), size(5, 8 << 20), size(999, 8 << 20)], [0, 5, 32]);
        assert_eq!([size(999, 128 << 10), size(999, 1)], [64, 128]);
    }

    #[test]
    fn only_a_hand_that_is_far_behind_most_gets_help() {
        assert_eq!(laggard(&[0, 0, 200, 0, 90, 0]), Some(2));
        assert_eq!(laggard(&[0, 0, 60, 0, 0, 0]), None);
        assert_eq!(laggard(&[0, 10, 200, 0, 90, 0]), None);
    }
}
