//! Leases the first free rows among many, for a worker that skips those that others hold.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;

use futures::future::{try_join, try_join_all};
use lg_tablet::protocol::{Lock, LockFirst, Locked, Page, Sift, Wait};
use lg_types::cluster::TabletInfo;
use lg_types::{Key, Mode, Result, Span, Timestamp, TxnId, normalize};
use lg_value::{Row, Value};

use crate::deadline::Deadline;
use crate::holder::Holder;
use crate::route::{Leg, Route};
use crate::{Gateway, Session, Table};

/// Rows as they were read, in the order of preference.
pub struct Candidates<'a> {
    pub table: Table,
    /// The columns that made them candidates.
    pub columns: &'a [usize],
    /// Each with its values in those.
    pub rows: &'a [(Key, Vec<Value>)],
    /// Those before them were taken, so it is worth asking about all of these at once.
    pub look_ahead: bool,
}

/// The requests of one [`Session::lock_first`]. They name candidates by their places in `rows`.
struct Round<'a> {
    gateway: &'a Gateway,
    route: Route,
    candidates: &'a Candidates<'a>,
    txn: TxnId,
    mode: Mode,
    count: usize,
    passes_table_locks: bool,
}

impl Round<'_> {
    fn key(&self, place: usize) -> &Key {
        &self.candidates.rows[place].0
    }

    fn by_tablet(&self, places: Range<usize>) -> impl Iterator<Item = Vec<usize>> + use<> {
        let mut each = BTreeMap::<_, Vec<_>>::new();
        for place in places {
            let tablet = self.gateway.atlas.tablet_at(self.route.table.id, self.key(place));
            each.entry(tablet.map(|tablet| tablet.id)).or_default().push(place);
        }
        each.into_values()
    }

    /// How many it tries. The first `count` are wanted if they are free, and one owner can tell when to stop.
    fn reach(&self) -> usize {
        let rows = self.candidates.rows;
        let first = self.gateway.atlas.tablet_at(self.route.table.id, self.key(0));
        let run =
            first.map_or(0, |tablet| rows.iter().take_while(|(key, _)| tablet.range.contains(key)).count());
        run.max(self.count).min(rows.len())
    }

    fn request(&self, places: &[usize], tablet: &TabletInfo, count: usize) -> LockFirst {
        let Round { txn, mode, passes_table_locks, candidates: Candidates { columns, rows, .. }, .. } = *self;
        let here = places.iter().map(|&place| &rows[place]).take_while(|(key, _)| tablet.range.contains(key));
        let candidates = here.cloned().collect();
        LockFirst {
            txn,
            mode,
            count: count as u32,
            columns: columns.to_vec(),
            candidates,
            passes_table_locks,
        }
    }

    /// One request, unless their tablet has split. Each grant comes with the candidates that it came to.
    async fn lease(
        &self,
        mut places: Vec<usize>,
        holder: &Holder,
    ) -> Result<Vec<(Vec<(usize, bool)>, Locked)>> {
        let (mut grants, mut left) = (Vec::new(), self.count);
        while let (Some(&first), 1..) = (places.first(), left) {
            let asked = self.gateway.ask(self.route, self.key(first), |tablet| {
                holder.visit(tablet);
                self.request(&places, tablet, left)
            });
            let (_, (taken, grant)) = asked.await?;
            left -= taken.iter().filter(|is_taken| **is_taken).count();
            grants.push((places.drain(..taken.len()).zip(taken).collect(), grant));
        }
        Ok(grants)
    }

    /// Some that are not worth trying.
    async fn sift(&self, places: Vec<usize>) -> Result<Vec<usize>> {
        let sift = |tablet: &std::sync::Arc<TabletInfo>| Sift(self.request(&places, tablet, 0));
        let (_, may_be_free) = self.gateway.ask(self.route, self.key(places[0]), sift).await?;
        Ok(places
            .iter()
            .zip(may_be_free)
            .filter_map(|(&place, is_free)| (!is_free).then_some(place))
            .collect())
    }
}

impl Session {
    /// Leases up to `count` candidates in one round, and returns for each that it came to whether it is now held.
    /// It passes over those that someone holds, or has changed since they were read and so has held meanwhile.
    /// It needs [`Session::is_ordinary`].
    pub async fn lock_first(
        &mut self,
        candidates: Candidates<'_>,
        mode: Mode,
        count: usize,
    ) -> Result<Vec<bool>> {
        loop {
            let began = self.gateway.host.clock.now();
            let (tried, is_shut_out) = self.try_first(&candidates, mode, count).await?;
            if !is_shut_out || !Box::pin(self.outwait_table_lock(candidates.table, mode, began)).await? {
                return Ok(tried);
            }
        }
    }

    /// Also returns whether it [may have met](Session::may_have_met_table_lock) a lock on the table.
    async fn try_first(
        &mut self,
        candidates: &Candidates<'_>,
        mode: Mode,
        count: usize,
    ) -> Result<(Vec<bool>, bool)> {
        let Candidates { table, rows, look_ahead, .. } = *candidates;
        let Some((first, _)) = rows.first() else { return Ok(Default::default()) };
        let _place = self.admit(table, Some(first)).await?;
        let table = self.as_saved(table)?;
        rows.iter().take(count).try_for_each(|(key, _)| self.txn.grow(key.len()))?;
        let passes_table_locks = self.passes_table_locks(table.id, Wait::Skip);
        let (gateway, asker, holder) = (&*self.gateway, self.asker(), self.txn.holder(&self.gateway));
        let (route, txn) = (Route::reading(table), holder.id);
        let round = Round { gateway, route, candidates, txn, mode, count, passes_table_locks };
        let reach = round.reach();
        let sifts = look_ahead && gateway.host.active_version() >= Sift::SINCE;
        let asked = try_join(
            try_join_all(round.by_tablet(0..reach).map(|places| round.lease(places, holder))),
            try_join_all(
                round
                    .by_tablet(reach..if sifts { rows.len() } else { reach })
                    .map(|places| round.sift(places)),
            ),
        );
        let (grants, sifted) = holder.wait(asker, Deadline::start(Wait::Skip), pin!(asked)).await??;
        let (mut tried, mut in_time) = (vec![None; rows.len()], Ok(()));
        for (places, grant) in grants.iter().flatten() {
            if places.iter().any(|(_, is_taken)| *is_taken) {
                in_time = in_time.and(self.note_grant(table, grant));
            }
            for &(place, is_taken) in places {
                tried[place] = Some(is_taken);
                if is_taken {
                    self.keep_grant(table, &rows[place].0, mode, grant);
                }
            }
        }
        if tried.iter().filter(|own| **own == Some(true)).count() < count {
            sifted.into_iter().flatten().for_each(|place| tried[place] = Some(false));
        }
        let is_shut_out =
            self.may_have_met_table_lock(table, grants.iter().flatten().map(|(_, grant)| grant));
        in_time.map(|()| (tried.into_iter().map_while(|own| own).collect(), is_shut_out))
    }

    fn keep_grant(&mut self, table: Table, key: &Key, mode: Mode, grant: &Locked) {
        let (footprint, Page { rows, rest, .. }) = (self.txn.footprint(table.id), &grant.page);
        footprint.granted(table, Span::Key(key.clone()), mode, grant.token);
        let found = rows.binary_search_by(|(own, _)| own.cmp(key)).ok().map(|at| rows[at].1.clone());
        let is_read = rest.as_ref().is_none_or(|rest| !rest.contains(key));
        footprint.keys.get_mut(key).expect("just granted").saved = is_read.then_some(found);
    }

    /// The latest rows of `keys`, in key order and without leases. `None` if one may have been given another key after `since`.
    pub async fn latest_unless_moved(
        &mut self,
        table: Table,
        keys: Vec<Key>,
        since: Timestamp,
    ) -> Result<Option<Vec<(Key, Row)>>> {
        let spans = normalize(keys.iter().cloned().map(Span::Key).collect());
        let rows = self.get_all(table, keys, None).await?;
        let (route, holder) = (Route::reading(self.as_saved(table)?), self.txn.holder(&self.gateway));
        // Even a grant of nothing tells when its tablet last had such a change.
        let nothing = |leg: &Leg<Span>| -> Lock {
            holder.visit_without_waiting(&leg.tablet);
            holder.lock(Vec::new(), Mode::Shared, Wait::Skip)
        };
        let grants = self.gateway.each(route, &spans, nothing).await?;
        Ok(grants.iter().all(|(_, grant)| grant.rekeyed <= since).then_some(rows))
    }
}
