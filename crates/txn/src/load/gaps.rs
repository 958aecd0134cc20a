//! Leases a load's keys, which are too many to name.
//!
//! It takes all of their range that nobody holds, and so waits only for those who hold one of its own keys. Other
//! writers of that range then wait for it, so all that can be done before is done before.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lg_rows::Phase;
use lg_tablet::protocol::{Gaps, GiveUp, LockGaps, Wait, table_was_locked};
use lg_types::{KeyRange, Mode, Result, Span, SqlState, TableId, error};

use super::{MAX_COMMITS, Staged};
use crate::footprint::normalize;
use crate::route::{Leg, Route};
use crate::{Gateway, Locking, Session, Table};

const RANGES_AT_ONCE: usize = 64;

impl Session {
    /// Nothing else repairs a load's segments, and any time may have passed since it was leased.
    pub(super) async fn mend_loads(&mut self) -> Result<()> {
        let all = self.txn.tables.values_mut().flat_map(|own| &mut own.loads);
        futures::future::try_join_all(Vec::from_iter(all.map(Staged::mend))).await.map(drop)
    }

    /// A transaction that has only loads goes on without the leases that it has lost or given up. But its anchors were to keep
    /// `LOCK TABLE` out, so it takes them again, and fails if one came between.
    async fn hold_anchors(&mut self, all: &[Staged]) -> Result<()> {
        if !self.txn.has_only_loads {
            return Ok(());
        }
        self.vouch(&[]).await?;
        for staged in all {
            let Some(anchor) = staged.rivalry.as_ref().map(|rivalry| &rivalry.anchor) else { continue };
            if self.holds_any_in(staged.table.id) {
                continue;
            }
            self.rely_since(None);
            self.lock(staged.table, vec![Span::Key(anchor.clone())], Locking::without_rows(Mode::Exclusive))
                .await?;
            let (route, holder) =
                (Route::reading(Table::system(staged.table.id)), self.txn.holder(&self.gateway));
            let (_, heard) = self
                .gateway
                .ask(route, anchor, |_| holder.lock(Vec::new(), Mode::Exclusive, Wait::Forever))
                .await?;
            let began = staged.notice.anchored_at.unwrap_or(staged.notice.given_at);
            if heard.has_seen_table_lock && heard.table_unlocked > began {
                self.txn.has_only_loads = false;
                return Err(error!(SERIALIZATION_FAILURE, "{}", table_was_locked().message));
            }
        }
        Ok(())
    }

    pub(super) async fn try_to_lease_loads(&mut self) -> Result<()> {
        let mut all = Vec::from_iter(self.txn.tables.values().flat_map(|own| &own.loads).cloned());
        let leased = self.lease_in_turn(&mut all).await;
        self.txn.tables.values_mut().for_each(|own| own.loads.clear());
        all.into_iter().for_each(|staged| self.txn.footprint(staged.table.id).loads.push(staged));
        self.txn.leased_loads_at = leased.is_ok().then_some(self.txn.leased_requests);
        leased.map_err(|error| match error.state {
            SqlState::STALE_PLAN => {
                error!(SERIALIZATION_FAILURE, "the table's definition changed during the load")
            }
            _ => error,
        })
    }

    /// Whoever it waits for behind a gate may need that gate to commit. It then steps back, and waits in front of it.
    async fn lease_in_turn(&mut self, all: &mut [Staged]) -> Result<()> {
        self.hold_anchors(all).await?;
        let gates =
            Vec::from_iter(all.iter().flat_map(|own| &own.rivalry).map(|own| Span::Key(own.gate.clone())));
        let can_step_back = !gates.is_empty() && self.gateway.host.active_version() >= GiveUp::SINCE;
        if can_step_back {
            for table in all.iter().map(|staged| staged.table.id).chain([TableId::CATALOG]) {
                self.txn.footprint(table).replaced.get_or_insert_default();
            }
        }
        let (began, mut tries) = (self.gateway.host.clock.now(), 1);
        loop {
            self.pass_gates(all, &gates).await?;
            let steps_back = can_step_back && tries < MAX_COMMITS;
            self.lose_deadlocks(steps_back || self.txn.has_only_loads);
            let leased = self.lease_behind_gates(all).await;
            self.lose_deadlocks(false);
            if !(steps_back && leased.as_ref().is_err_and(|error| error.state == SqlState::DEADLOCK)) {
                return leased;
            }
            self.give_up_in(|_| true, began).await?;
            tries += 1;
        }
    }

    async fn pass_gates(&mut self, all: &mut [Staged], gates: &[Span]) -> Result<()> {
        let gateway = self.gateway.clone();
        for staged in &mut *all {
            staged.notice.load.enter(Phase::Committing);
            self.load_under_leases(staged).await?;
            self.lock_gaps(staged, false, Some(staged.loaded.replaces)).await?;
            staged.check(&gateway).await?;
        }
        if !gates.is_empty() {
            let locking = Locking::without_rows(Mode::Exclusive);
            self.lock(Table::system(TableId::CATALOG), gates.to_vec(), locking).await?;
        }
        Ok(())
    }

    async fn lease_behind_gates(&mut self, all: &mut [Staged]) -> Result<()> {
        let gateway = self.gateway.clone();
        for staged in &mut *all {
            staged.check_and_mend(&gateway).await?;
        }
        for staged in &*all {
            // Whoever it waited for may have deleted a row, which the tablet must flush.
            while self.lock_gaps(staged, true, Some(staged.loaded.replaces)).await? {}
        }
        // Those waits have no bound, and nothing else repairs a load's segments.
        futures::future::try_join_all(all.iter_mut().map(|staged| staged.check_and_mend(&gateway)))
            .await
            .map(drop)
    }

    /// From now on, or no longer, a request for many keys of `table` leases the gaps between them too. It then takes
    /// little memory, but keeps out the writers of those.
    pub fn escalate(&mut self, table: TableId, escalates: bool) {
        self.txn.footprint(table).escalates = escalates;
    }

    /// Returns what others hold of `range`.
    pub(crate) async fn ask_for_gaps(
        &mut self,
        table: Table,
        range: KeyRange,
        takes: bool,
        for_load: Option<bool>,
    ) -> Result<Vec<Span>> {
        let spans = [Span::Range(range)];
        let holder = self.txn.holder(&self.gateway);
        holder.with(|holding| holding.session = self.number);
        let ask = |leg: &Leg<Span>| {
            holder.visit(&leg.tablet);
            LockGaps { txn: holder.id, range: leg.spans()[0].to_range(), takes, for_load, found: None }
        };
        let mut others = Vec::new();
        for (_, Gaps { token, free, taken, rekeyed }) in
            self.gateway.each(Route::reading(table), &spans, ask).await?
        {
            let own = self.txn.footprint(table.id);
            free.into_iter().for_each(|gap| own.granted(table, Span::Range(gap), Mode::Exclusive, token));
            others.extend(taken);
            self.txn.rekeyed = self.txn.rekeyed.max(rekeyed);
        }
        Ok(others)
    }

    /// Also leases what others hold of the load's own keys, and returns whether there was any.
    pub(super) async fn lock_gaps(
        &mut self,
        staged: &Staged,
        takes: bool,
        for_load: Option<bool>,
    ) -> Result<bool> {
        let (table, loaded) = (self.as_saved(staged.table)?, &staged.loaded);
        let mut others = self.ask_for_gaps(table, loaded.range(), takes, for_load).await?;
        let own = self.txn.footprint(table.id);
        others.retain(|span| !own.explicit.values().any(|hold| hold.span.covers(span)));
        let wanted = staged.reached_by(normalize(others)).await?;
        if wanted.is_empty() {
            return Ok(false);
        }
        // It would not ask for those again, and so would neither wait in line nor be seen in a deadlock.
        if wanted.iter().any(|span| self.txn.footprint(table.id).holds(span, Mode::Exclusive)) {
            return Err(error!(
                SERIALIZATION_FAILURE,
                "the load lost a lease, which another transaction has now"
            ));
        }
        self.lock(table, wanted, Locking::without_rows(Mode::Exclusive)).await.map(|_| true)
    }
}

impl Staged {
    async fn check_and_mend(&mut self, gateway: &Arc<Gateway>) -> Result<()> {
        self.check(gateway).await?;
        self.mend().await
    }

    async fn mend(&mut self) -> Result<()> {
        self.loaded = self.notice.load.make_whole(&self.loaded).await?.into();
        Ok(())
    }

    /// Those of some sorted spans in which it has a key.
    pub(super) async fn reached_by(&self, spans: Vec<Span>) -> Result<Vec<Span>> {
        let (keys, ranges): (Vec<_>, Vec<_>) =
            spans.into_iter().partition(|span| matches!(span, Span::Key(_)));
        let keys = Vec::from_iter(keys.iter().map(Span::start).cloned());
        let has_key = |range: Span| async move { Ok(self.has_key_in(&range).await?.then_some(range)) };
        let asks = Vec::from_iter(ranges.into_iter().map(has_key));
        let ranges: Result<Vec<_>> = stream::iter(asks).buffered(RANGES_AT_ONCE).try_collect().await;
        let keys = self.find(&keys).await?.into_iter().map(|(key, _)| Span::Key(key));
        Ok(ranges?.into_iter().flatten().chain(keys).collect())
    }
}
