//! What was sent and what was acknowledged, to hold every answer against.
//!
//! An update writes back the version that it read, plus one. So two holders at once, a stale read or a
//! lost write each show as one version acknowledged twice, or as a version that falls.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use foldhash::HashMap;
use lg_client::Client;
use lg_types::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::data::HUBS;

const STRIPES: usize = 256;
const MAX_SHOWN: usize = 20;

pub struct Ledger {
    shipments: Vec<Mutex<HashMap<u64, History>>>,
    /// The sum of all versions.
    pub versions: Bounds,
    /// The number of shipments.
    pub count: Bounds,
    hubs: Vec<Bounds>,
    inserts: Mutex<Inserts>,
    /// Every shipment up to this id exists.
    newest: AtomicU64,
    wrong: Mutex<(u64, Vec<String>)>,
    /// On an assistant: what the lead has yet to hear, and the inserts that wait for it to name their ids.
    untold: Option<Mutex<(News, Vec<oneshot::Sender<u64>>)>>,
}

/// What an assistant has seen since its last turn.
#[derive(Default, Serialize, Deserialize)]
pub struct News {
    acknowledged: Vec<(u64, u64)>,
    inserted: Vec<u64>,
    ids_wanted: usize,
    /// How far each of [`Ledger::raised`] has risen: acknowledged, and possible.
    rises: Vec<(u64, u64)>,
    wrong: (u64, Vec<String>),
}

/// One shipment's acknowledged versions. Acknowledgements may be recorded out of order.
#[derive(Clone, Copy, Default)]
struct History {
    highest: u64,
    /// Bit n: version `highest - n` was acknowledged.
    recent: u64,
}

struct Inserts {
    next: u64,
    unfinished: BTreeSet<u64>,
}

/// A count that clients raise. The database's must lie between what was acknowledged and what may be saved.
/// Every thread writes it, so it has its cache line to itself.
#[repr(align(64))]
pub struct Bounds {
    acknowledged: AtomicU64,
    possible: AtomicU64,
}

impl Bounds {
    fn new(start: u64) -> Bounds {
        Bounds { acknowledged: start.into(), possible: start.into() }
    }

    pub fn low(&self) -> u64 {
        self.acknowledged.load(SeqCst)
    }

    pub fn high(&self) -> u64 {
        self.possible.load(SeqCst)
    }

    /// Sends the statement that saves `amount` more. An error that says nothing was saved is held to that.
    pub async fn raise<T>(&self, amount: u64, saving: impl Future<Output = Result<T>>) -> Result<T> {
        self.possible.fetch_add(amount, SeqCst);
        let result = saving.await;
        match &result {
            Ok(_) => _ = self.acknowledged.fetch_add(amount, SeqCst),
            Err(error) if super::orders::saved_nothing(error) => _ = self.possible.fetch_sub(amount, SeqCst),
            Err(_) => {}
        }
        result
    }
}

impl Ledger {
    /// Starts from what the tables hold now.
    pub async fn open(client: &mut Client, data: super::Tidewater) -> Result<Ledger> {
        let totals = "SELECT count(*), max(id), sum(version) FROM bench_shipments";
        let totals = client.run(&format!("{totals}{}", data.without_history())).await?;
        let totals = totals.only_row()?;
        let (count, newest): (u64, u64) = (totals.get(0)?, totals.get(1)?);
        if count != newest {
            return Err(lg_types::error!(
                DATA_CORRUPTED,
                "there are {count} shipments with ids up to {newest}; a run that was interrupted leaves such gaps, \
                 and its tables cannot be reused"
            ));
        }
        Ok(Ledger::new(count, newest, totals.get(2)?, hub_counts(client).await?))
    }

    /// Its counts are only what it has yet to tell the lead.
    pub fn for_assistant(newest: u64) -> Ledger {
        Ledger { untold: Some(Mutex::default()), ..Ledger::new(0, newest, 0, vec![0; HUBS as usize]) }
    }

    fn new(count: u64, newest: u64, versions: u64, hubs: Vec<u64>) -> Ledger {
        Ledger {
            shipments: (0..STRIPES).map(|_| Mutex::default()).collect(),
            versions: Bounds::new(versions),
            count: Bounds::new(count),
            hubs: hubs.into_iter().map(Bounds::new).collect(),
            inserts: Mutex::new(Inserts { next: newest + 1, unfinished: BTreeSet::new() }),
            newest: newest.into(),
            wrong: Mutex::default(),
            untold: None,
        }
    }

    fn raised(&self) -> impl Iterator<Item = &Bounds> {
        [&self.versions].into_iter().chain(&self.hubs)
    }

    pub fn take_news(&self) -> (News, Vec<oneshot::Sender<u64>>) {
        let untold = self.untold.as_ref().map(|untold| std::mem::take(&mut *untold.lock()));
        let (news, waiting) = untold.unwrap_or_default();
        // A refused write lowers `possible`, so these sums may wrap.
        let rise = |bounds: &Bounds| (bounds.acknowledged.swap(0, SeqCst), bounds.possible.swap(0, SeqCst));
        let (rises, wrong) = (self.raised().map(rise).collect(), std::mem::take(&mut *self.wrong.lock()));
        (News { ids_wanted: waiting.len(), rises, wrong, ..news }, waiting)
    }

    /// Returns the ids for the assistant's next inserts.
    pub fn hear(&self, news: News) -> Vec<u64> {
        for (bounds, (acknowledged, possible)) in self.raised().zip(news.rises) {
            bounds.possible.fetch_add(possible, SeqCst);
            bounds.acknowledged.fetch_add(acknowledged, SeqCst);
        }
        news.acknowledged.into_iter().for_each(|(id, version)| self.acknowledged(id, version));
        news.inserted.into_iter().for_each(|id| self.finish_insert(id));
        let (count, shown) = &mut *self.wrong.lock();
        *count += news.wrong.0;
        shown.extend(news.wrong.1.into_iter().take(MAX_SHOWN - shown.len()));
        (0..news.ids_wanted).map(|_| self.next_id()).collect()
    }

    pub fn check(&self, holds: bool, otherwise: impl FnOnce() -> String) {
        if !holds {
            let (count, shown) = &mut *self.wrong.lock();
            *count += 1;
            if shown.len() < MAX_SHOWN {
                shown.push(otherwise());
            }
        }
    }

    /// Checks a count that was read after `low` was taken from `bounds`, and before `high`.
    pub fn check_between(&self, what: &str, found: u64, low: u64, high: u64) {
        self.check((low..=high).contains(&found), || {
            format!("{what} is {found}, but must be from {low} to {high}")
        });
    }

    /// How many there were, and the first few.
    pub fn wrong_answers(&self) -> (u64, Vec<String>) {
        self.wrong.lock().clone()
    }

    fn stripe(&self, id: u64) -> &Mutex<HashMap<u64, History>> {
        &self.shipments[id as usize % STRIPES]
    }

    /// No read that starts now may show a lower version.
    pub fn version_of(&self, id: u64) -> u64 {
        self.stripe(id).lock().get(&id).map_or(0, |history| history.highest)
    }

    pub fn acknowledged(&self, id: u64, version: u64) {
        let mut stripe = self.stripe(id).lock();
        let History { highest, recent } = stripe.entry(id).or_default();
        if version > *highest {
            *recent = recent.unbounded_shl((version - *highest).min(64) as u32);
            *highest = version;
        }
        // One that is older than the window is still caught by the sum of versions.
        let bit = 1u64.unbounded_shl((*highest - version).min(64) as u32);
        self.check(*recent & bit == 0, || format!("lost update: shipment {id} got version {version} twice"));
        *recent |= bit;
        self.untold.iter().for_each(|untold| untold.lock().0.acknowledged.push((id, version)));
    }

    pub fn hub(&self, id: u64) -> &Bounds {
        &self.hubs[id as usize - 1]
    }

    pub fn newest(&self) -> u64 {
        self.newest.load(SeqCst)
    }

    pub fn set_newest(&self, newest: u64) {
        self.newest.store(newest, SeqCst);
    }

    /// `None` if the lead has gone.
    pub async fn start_insert(&self) -> Option<u64> {
        let Some(untold) = &self.untold else { return Some(self.next_id()) };
        let (waiting, id) = oneshot::channel();
        untold.lock().1.push(waiting);
        id.await.ok()
    }

    fn next_id(&self) -> u64 {
        let mut inserts = self.inserts.lock();
        let id = inserts.next;
        inserts.next += 1;
        inserts.unfinished.insert(id);
        self.count.possible.fetch_add(1, SeqCst);
        id
    }

    pub fn finish_insert(&self, id: u64) {
        if let Some(untold) = &self.untold {
            return untold.lock().0.inserted.push(id);
        }
        let mut inserts = self.inserts.lock();
        inserts.unfinished.remove(&id);
        self.count.acknowledged.fetch_add(1, SeqCst);
        self.set_newest(inserts.unfinished.first().unwrap_or(&inserts.next) - 1);
    }

    /// With the traffic stopped: every acknowledged version and count must be there.
    pub async fn audit(&self, client: &mut Client) -> Result<()> {
        for (id, found) in (1..).zip(hub_counts(client).await?) {
            let bounds = self.hub(id);
            self.check_between(&format!("hub {id}'s counter"), found, bounds.low(), bounds.high());
        }
        let mut saved = HashMap::<u64, u64>::default();
        for row in client.run("SELECT id, version FROM bench_shipments WHERE version > 0").await?.rows {
            let id = row.get(0)?;
            self.check(saved.insert(id, row.get(1)?).is_none(), || format!("duplicate row: shipment {id}"));
        }
        for stripe in &self.shipments {
            for (id, History { highest, .. }) in stripe.lock().iter() {
                let found = saved.get(id).copied().unwrap_or(0);
                self.check(found >= *highest, || {
                    format!("lost update: shipment {id} has version {found}, but {highest} was acknowledged")
                });
            }
        }
        Ok(())
    }
}

async fn hub_counts(client: &mut Client) -> Result<Vec<u64>> {
    let hubs = client.run("SELECT scans FROM bench_hubs ORDER BY id").await?;
    if hubs.rows.len() as u64 != HUBS {
        return Err(lg_types::error!(DATA_CORRUPTED, "there are {} hubs, not {HUBS}", hubs.rows.len()));
    }
    hubs.rows.iter().map(|row| row.get(0)).collect()
}
