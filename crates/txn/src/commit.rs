//! Commits in one round of fsyncs: one record for one tablet, or a prepare at each of several.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{join_all, try_join_all};
use lg_tablet::protocol::{Commit, Decide, Groups, Prepare, Roster, Vote};
use lg_types::cluster::TabletInfo;
use lg_types::{Error, HashSet, Key, KeyRange, Result, Span, SqlState, TableId, Timestamp, error, seldom};
use smallvec::SmallVec;
use tokio::time::timeout;

use crate::footprint::Footprint;
use crate::holder::{Holder, await_owners};
use crate::leases::lost;
use crate::once::Identity;
use crate::route::{Leg, PATIENCE, Retry, Route, reaching, unknown};
use crate::session::Transaction;
use crate::{Gateway, Table};

/// A large commit is waited for as if it got this much through in each wait, which is 50 kbit/s.
const LEAST_BYTES_A_WAIT: usize = 256 << 10;

struct Committing<'a> {
    gateway: &'a Arc<Gateway>,
    identity: Identity,
    holder: Holder,
    is_under_term: bool,
    tables: SmallVec<[(TableId, &'a Footprint, Vec<Span>); 1]>,
}

type Errand = (TableId, SmallVec<[Span; 1]>);

/// Whether it has leased a whole table, and has next to nothing to send there.
fn is_sent_by_owner(footprint: &Footprint) -> bool {
    footprint.is_whole && footprint.loads.is_empty() && footprint.writes.keys().all(|key| key.is_empty())
}

impl Gateway {
    async fn each_of<'a, O: Groups>(
        &self,
        footprint: &Footprint,
        route: Route,
        spans: &'a [Span],
        make: impl Fn(&Leg<Span>) -> O,
    ) -> Result<Vec<(Leg<'a, Span>, O::Output)>> {
        match is_sent_by_owner(footprint) {
            true => seldom(|| self.each_by_owner(route, spans, make)).await,
            false => self.each(route, spans, make).await,
        }
    }
}

fn route(table: TableId, footprint: &Footprint) -> Route {
    // The transaction's own leases keep its rows as it has planned for them, so it needs no check. Explicit ones do not.
    // Only by the version can a tablet tell whether a load has columns that are just on offer.
    let is_checked =
        (footprint.relied_on_plan().is_some() || !footprint.loads.is_empty()) && footprint.layout.is_none();
    let planned = Table { id: table, version: footprint.bound_version().filter(|_| is_checked) };
    Route::saving(footprint.owed.as_ref().map_or(planned, |owed| owed.table))
}

impl Transaction {
    pub(crate) async fn commit(&mut self, gateway: &Arc<Gateway>, is_under_term: bool) -> Result<()> {
        self.holder(gateway);
        let holder = self.holder.take().expect("just made");
        let tables = self.tables.iter().map(|(&id, footprint)| (id, footprint, footprint.extent()));
        // A savepoint may have undone all that was owed in a table.
        let tables =
            tables.filter(|(_, footprint, extent)| !extent.is_empty() || footprint.has_writes()).collect();
        let committing =
            Committing { gateway, identity: Identity::new(gateway), holder, is_under_term, tables };
        if !self.tables.values().any(Footprint::has_writes) {
            return seldom(|| committing.confirm()).await.map_err(|error| self.for_client(error));
        }
        let (mut saving, mut waits) = (pin!(committing.save()), 1);
        let saved = loop {
            // A tablet with too few stores holds a commit for as long as they stay away.
            match timeout(2 * PATIENCE, &mut saving).await {
                Ok(saved) => break saved,
                Err(_) if self.may_be_on_its_way(gateway, waits) => waits += 1,
                Err(_) => break Err(unknown("its shard stores did not answer")),
            }
        };
        saved.map_err(|error| self.for_client(error)).inspect(|()| gateway.host.meters.commits.add(1))
    }

    /// Only a transaction that owes its leases can be planned again once its commit has failed.
    fn for_client(&self, error: Error) -> Error {
        match error.state == SqlState::STALE_PLAN && self.tables.values().all(|own| own.owed.is_none()) {
            true => error!(SERIALIZATION_FAILURE, "{}", error.message),
            false => error,
        }
    }

    /// Whether a slow link could explain this many waits, and the map shows no other cause.
    fn may_be_on_its_way(&self, gateway: &Gateway, waits: usize) -> bool {
        let (map, all) = (gateway.control.map(), KeyRange::default());
        let rows = self.tables.values().flat_map(|footprint| footprint.writes.iter());
        let bytes: usize = rows.map(|(key, row)| key.len() + row.as_ref().map_or(0, |row| row.0.len())).sum();
        let mut tablets = self.tables.keys().flat_map(|&table| map.tablets_in(table, &all));
        bytes > waits * LEAST_BYTES_A_WAIT
            && tablets
                .all(|tablet| tablet.group.iter().filter(|&&store| map.state(store).is_live()).count() >= 6)
    }
}

impl Committing<'_> {
    fn commit_at(&self, footprint: &Footprint, tablet: &TabletInfo) -> Commit {
        Commit {
            once: self.identity.once,
            txn: self.holder.id,
            writes: footprint.share(&tablet.range, self.is_under_term),
        }
    }

    /// Each lease is checked after the last was granted, so at that moment all were held together.
    async fn confirm(self) -> Result<()> {
        let checks = self.tables.iter().map(|(table, footprint, extent)| {
            let route = Route { saves: false, ..route(*table, footprint) };
            self.gateway.each_of(footprint, route, extent, |leg| self.commit_at(footprint, &leg.tablet))
        });
        let confirmed = try_join_all(checks).await.map(|legs| {
            legs.iter().flatten().for_each(|(leg, _)| self.holder.leave(&leg.tablet));
        });
        self.holder.end().await;
        confirmed
    }

    async fn save(self) -> Result<()> {
        let mut retry = Retry::new(route(self.tables[0].0, self.tables[0].1));
        match self.save_at_one(&mut retry).await {
            Ok(Some(tablets)) => seldom(|| self.save_at_several(&tablets, retry.may_have_run())).await,
            saved => {
                self.holder.end().await;
                saved.map(drop)
            }
        }
    }

    /// Returns its tablets instead, if there are several.
    async fn save_at_one(&self, retry: &mut Retry) -> Result<Option<Vec<Arc<TabletInfo>>>> {
        for (table, footprint, _) in &self.tables {
            // No request has yet made sure that this node's map has the table.
            if footprint.owed.is_some() && !self.gateway.atlas.has_table(*table) {
                let _ = seldom(|| self.gateway.control.refresh()).await;
            }
        }
        loop {
            // A lone tablet may split between attempts. Both halves then know what it had saved.
            let tablets = self.tablets().map_err(|error| retry.unless_saved(error))?;
            // A load shows as soon as it is logged, so it must be committed by then, as a prepare is.
            let has_loads = self.tables.iter().any(|(_, own, _)| !own.loads.is_empty());
            let ([tablet], false) = (&tablets[..], has_loads) else { return Ok(Some(tablets.into_vec())) };
            let commit = self.commit_at(self.footprint(tablet.table), tablet);
            if self.gateway.attempt(tablet, commit, retry).await?.is_some() {
                self.holder.leave(tablet);
                return Ok(None);
            }
            seldom(|| self.gateway.back_off(retry)).await?;
        }
    }

    fn footprint(&self, table: TableId) -> &Footprint {
        self.tables.iter().find(|(id, ..)| *id == table).expect("a table of this transaction").1
    }

    /// The least range that has all its keys in `tablet`. If that splits, the other parts are not involved.
    fn keys_in(&self, tablet: &TabletInfo) -> KeyRange {
        let (.., extent) =
            self.tables.iter().find(|(id, ..)| *id == tablet.table).expect("a table of this transaction");
        let spans = reaching(extent, &tablet.range);
        let whole = KeyRange { start: spans[0].start().clone(), end: spans[spans.len() - 1].to_range().end };
        whole.intersect(&tablet.range).expect("its spans reach into the tablet")
    }

    /// The tablets where the transaction holds a lease.
    fn tablets(&self) -> Result<SmallVec<[Arc<TabletInfo>; 1]>> {
        let mut tablets = SmallVec::new();
        for (table, footprint, extent) in &self.tables {
            if !covers_writes(extent, footprint) {
                return Err(Error::internal("a row was written without a lease"));
            }
            let mut rest = Some(KeyRange::default());
            while let Some(within) = rest
                && let Some(leg) = self.gateway.leg(route(*table, footprint), extent, &within)
            {
                rest = leg.rest(&within, false);
                tablets.push(leg.tablet);
            }
            // Checked last, since a table that goes midway would leave the list short.
            if !self.gateway.atlas.has_table(*table) {
                return Err(match footprint.explicit.keys().next() {
                    Some(&token) => lost(&[token]),
                    None => error!(STALE_PLAN, "the table was dropped"),
                });
            }
        }
        Ok(tablets)
    }

    /// The keys of each tablet that is asked alone, and of each table whose owners are asked once.
    fn errands(&self, roster: &Roster) -> Vec<Errand> {
        let go_together =
            |a: &(TableId, _), b: &(TableId, _)| a.0 == b.0 && is_sent_by_owner(self.footprint(a.0));
        let errand = |own: &[(TableId, KeyRange)]| {
            (own[0].0, own.iter().map(|(_, keys)| Span::Range(keys.clone())).collect())
        };
        roster.all().chunk_by(go_together).map(errand).collect()
    }

    async fn save_at_several(self, tablets: &[Arc<TabletInfo>], may_have_run: bool) -> Result<()> {
        let roster = Roster::new(tablets.iter().map(|tablet| (tablet.table, self.keys_in(tablet))).collect());
        // Tablets that have merged get a copy for each of the old ones, and any of those prepares all.
        let has_merged = AtomicBool::new(false);
        let listed: HashSet<_> = tablets.iter().map(|tablet| tablet.id).collect();
        let is_merged = |new: &TabletInfo| {
            let lies_in =
                |old: &&Arc<TabletInfo>| old.table == new.table && old.range.intersect(&new.range).is_some();
            !listed.contains(&new.id) && tablets.iter().filter(lies_in).count() > 1
        };
        let errands = self.errands(&roster);
        let prepares = errands.iter().map(|(table, spans)| async {
            let footprint = self.footprint(*table);
            let prepare = |leg: &Leg<Span>| {
                self.holder.visit(&leg.tablet);
                has_merged.fetch_or(is_merged(&leg.tablet), Relaxed);
                let Commit { once, txn, writes } = self.commit_at(footprint, &leg.tablet);
                Prepare { once, txn, writes, participants: roster.for_tablet(&leg.tablet) }
            };
            let route = Route { may_have_run, ..route(*table, footprint) };
            let votes = self.gateway.each_of(footprint, route, spans, prepare).await?;
            let times = votes.into_iter().map(|(_, Vote::Prepared(at) | Vote::Committed(at))| at);
            Ok(times.max().unwrap_or_default())
        });
        let outcome: Result<Timestamp> =
            try_join_all(prepares).await.map(|times| times.into_iter().max().unwrap_or_default());
        // A conflict is saved as the tablet's vote. Other errors may speak only for their own copy.
        let is_vote = |error: &Error| {
            [SqlState::CONTENDED, SqlState::TABLE_LOCKED, SqlState::SERIALIZATION_FAILURE]
                .contains(&error.state)
        };
        let outcome = match outcome {
            Err(error)
                if has_merged.load(Relaxed)
                    && !is_vote(&error)
                    && error.state != SqlState::OUTCOME_UNKNOWN =>
            {
                Err(unknown(&error.message))
            }
            outcome => outcome,
        };
        // With a vote unknown, only the participants can decide, and they will.
        if !outcome.as_ref().is_err_and(|error| error.state == SqlState::OUTCOME_UNKNOWN) {
            let commit = outcome.as_ref().ok().copied();
            self.gateway.host.clock.observe(commit.unwrap_or_default());
            self.holder.note_decided();
            let mut ending = self.holder.unlock_except(tablets);
            let decided = self.gateway.runtime.spawn(decide(
                self.gateway.clone(),
                self.identity,
                self.holder,
                errands,
                commit,
            ));
            // Whoever meets a prepare waits for its decision. But after an abort, some tablets have none.
            ending.extend(commit.is_none().then_some(decided));
            await_owners(ending).await;
        }
        outcome.map(drop)
    }
}

/// Writes travel with their leases, so one that has none would be left out unnoticed.
fn covers_writes(extent: &[Span], footprint: &Footprint) -> bool {
    let from = |key: &Key| reaching(extent, &KeyRange { start: key.clone(), end: None });
    footprint.writes.keys().all(|key| from(key).first().is_some_and(|span| span.contains(key)))
        && (footprint.layout.is_none() && footprint.loads.is_empty() || !extent.is_empty())
}

/// Tells the participants. They would find out without it, only later.
async fn decide(
    gateway: Arc<Gateway>,
    identity: Identity,
    holder: Holder,
    errands: Vec<Errand>,
    commit: Option<Timestamp>,
) {
    let decision = Decide { id: identity.once.id, txn: holder.id, commit };
    let tell = |(table, spans): Errand| {
        let (gateway, holder, decision) = (&gateway, &holder, &decision);
        async move {
            let (route, decision) = (Route::saving(Table::system(table)), |_: &Leg<Span>| decision.clone());
            let told = match spans.len() {
                1 => gateway.each(route, &spans, decision).await,
                _ => seldom(|| gateway.each_by_owner(route, &spans, decision)).await,
            };
            told.into_iter().flatten().for_each(|(leg, ())| holder.leave(&leg.tablet));
        }
    };
    let _ = timeout(PATIENCE, join_all(errands.into_iter().map(tell))).await;
}
