//! Leases the keys that a write fills or frees, in a table and its indexes, in as few rounds as is safe.
//!
//! A caller that can start again may *owe* those leases instead. It then takes all that it owes together, or
//! leaves that to its commit, which fails with `CONTENDED` unless every one is free (journal/write-rounds.md).

use std::pin::pin;

use futures::future::try_join_all;
use lg_tablet::protocol::{Lock, Wait, Window, contended};
use lg_types::{Key, KeyRange, Mode, Result, Span, TableId, Timestamp};

use crate::at_once::{Grants, Wanted};
use crate::deadline::Deadline;
use crate::few::FewMap;
use crate::load::find_among;
use crate::route::{Leg, Route};
use crate::{Locking, Session, Table};

/// With more keys in a table, a round saves less than a try that fails would cost.
const FEW_KEYS: usize = 256;

/// Who else may want some keys. Two writers of the same row must meet at the same key first, or they deadlock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rivals {
    /// Their row is leased already, or has a key that was made for it.
    None,
    /// They are the keys of rows.
    ForRows,
    /// They are entries of a unique index.
    ForValues,
    /// Only those who want their row, which is still to be leased.
    BehindRows,
}

/// Keys of one table or index.
pub struct Claims {
    pub table: Table,
    pub rivals: Rivals,
    /// Each with whether it must have no row.
    pub keys: Vec<(Key, bool)>,
}

impl Claims {
    /// The keys that must have no row.
    pub fn vacant(&self) -> Vec<Key> {
        self.keys.iter().filter(|(_, vacant)| *vacant).map(|(key, _)| key.clone()).collect()
    }

    fn wanted(&self) -> Wanted {
        let max_rows = if self.keys.iter().any(|(_, vacant)| *vacant) { u32::MAX } else { 0 };
        let spans = self.keys.iter().map(|(key, _)| Span::Key(key.clone())).collect();
        Wanted { table: self.table, spans, window: Window { max_rows, reverse: false } }
    }
}

/// [`Claims`] that have been put off.
pub(crate) struct Owed {
    pub table: Table,
    rivals: Rivals,
    pub keys: FewMap<Key, bool>,
    /// See [`Session::rely_since`]. It is that of the first statement to owe any.
    pub relies_since: Option<Timestamp>,
}

/// The keys that should have had no row.
pub type Occupied = Vec<(TableId, Key)>;

impl Session {
    /// Takes exclusive leases, unless `owe` says to put off those that it can.
    pub async fn claim(
        &mut self,
        all: Vec<Claims>,
        wait: Wait,
        owe: impl Fn(&Claims) -> bool,
    ) -> Result<Occupied> {
        let (mut now, mut later, mut occupied) = (Vec::new(), Vec::new(), Vec::new());
        let first_table = all.first().map(|claims| claims.table.id);
        for mut claims in all {
            claims.keys.sort_unstable_by(|a, b| a.0.cmp(&b.0).then(b.1.cmp(&a.1)));
            claims.keys.dedup_by(|next, kept| next.0 == kept.0);
            claims.table = self.as_saved(claims.table)?;
            if self.leases.has_any_in(claims.table.id) {
                Box::pin(self.claim_under_leases(&mut claims, wait, &mut occupied)).await?;
            }
            self.leave_out_known(&mut claims, &mut occupied);
            if !self.staged(claims.table.id).is_empty() {
                Box::pin(self.look_among_loads(&mut claims, &mut occupied)).await?;
            }
            claims.keys.iter().try_for_each(|(key, _)| self.txn.grow(key.len()))?;
            if !claims.keys.is_empty() {
                if owe(&claims) { later.push(claims) } else { now.push(claims) }
            }
        }
        if let Some(first) = now.first() {
            let mut wait = wait;
            let _place = self.admit_within(first.table, Some(&first.keys[0].0), &mut wait).await?;
            let unique =
                Vec::from_iter(now.iter().filter(|own| own.rivals == Rivals::ForValues).map(|own| own.table));
            let began = self.gateway.host.clock.now();
            let mut found = self.take_in_rounds(now, wait, false).await?;
            if !found.is_empty() {
                let value =
                    |(id, key): &(_, Key)| Some((*unique.iter().find(|own| own.id == *id)?, key.clone()));
                let values = found.iter().filter_map(value).collect();
                let freed = Box::pin(self.await_freed_values(values, began, wait)).await?;
                found.retain(|own| !freed.contains(own));
            }
            occupied.extend(found);
        }
        // With a lease of any kind in the table it has met any `LOCK TABLE`, whatever the owners of its indexes assume.
        let owed_rows = later.first().map(|claims| claims.table.id).filter(|&id| Some(id) == first_table);
        let relies_since =
            self.frame.relies_since.filter(|_| owed_rows.is_some_and(|id| !self.keeps_lock_out(id)));
        for Claims { table, rivals, keys } in later {
            let new = || Box::new(Owed { table, rivals, keys: FewMap::default(), relies_since });
            let owed = self.txn.footprint(table.id).owed.get_or_insert_with(new);
            owed.rivals = owed.rivals.max(rivals);
            owed.keys.extend(keys);
        }
        Ok(occupied)
    }

    pub fn owes_leases(&self) -> bool {
        self.txn.tables.values().any(|footprint| footprint.owed.is_some())
    }

    /// Takes the leases that are owed. Fails with `CONTENDED` if a key has a row that should not.
    pub async fn take_owed(&mut self, wait: Wait) -> Result<()> {
        let since =
            self.txn.tables.values().filter_map(|footprint| footprint.owed.as_ref()?.relies_since).min();
        let outer = std::mem::replace(&mut self.frame.relies_since, since);
        let owed = self.txn.tables.values().filter_map(|footprint| footprint.owed.as_deref());
        let claims = |owed: &Owed| Claims {
            table: owed.table,
            rivals: owed.rivals,
            keys: owed.keys.iter().map(|(key, &vacant)| (key.clone(), vacant)).collect(),
        };
        let all = owed.map(claims).collect();
        // Separate statements would have met at their first key, so these must too.
        let occupied = self.take_in_rounds(all, wait, true).await;
        self.rely_since(outer);
        if !occupied?.is_empty() {
            return Err(contended());
        }
        // Only now, so that no write is ever without a lease that is held or owed.
        self.txn.tables.values_mut().for_each(|footprint| footprint.owed = None);
        Ok(())
    }

    /// Leaves only the keys that no explicit lease covers.
    async fn claim_under_leases(
        &mut self,
        claims: &mut Claims,
        wait: Wait,
        occupied: &mut Occupied,
    ) -> Result<()> {
        let table = claims.table;
        let spans =
            |keys: &[(Key, bool)]| keys.iter().map(|(key, _)| Span::Key(key.clone())).collect::<Vec<_>>();
        self.leases.check_not_lost(table.id, &spans(&claims.keys))?;
        let is_leased = |key: &Key| self.leases.in_use_on(table.id, &Span::Key(key.clone())).next().is_some();
        let leased = Vec::from_iter(claims.keys.extract_if(.., |(key, _)| is_leased(key)));
        if !leased.is_empty() {
            let locking = Locking { to_fill: true, ..Locking::new(Mode::Exclusive, wait) };
            let rows = self.lock(table, spans(&leased), locking).await?.rows;
            occupied.extend(
                rows.into_iter()
                    .filter(|(key, _)| must_be_vacant(&leased, key))
                    .map(|(key, _)| (table.id, key)),
            );
        }
        Ok(())
    }

    /// Leaves only the keys that an owner must be asked about.
    fn leave_out_known(&self, claims: &mut Claims, occupied: &mut Occupied) {
        let Some(own) = self.txn.tables.get(&claims.table.id) else { return };
        claims.keys.retain(|(key, vacant)| {
            if !own.writes.contains_key(key) && !own.holds(&Span::Key(key.clone()), Mode::Exclusive) {
                return true;
            }
            let known = own.known(key);
            if *vacant && known.is_some_and(Option::is_some) {
                occupied.push((claims.table.id, key.clone()));
            }
            *vacant && known.is_none()
        });
    }

    /// Where the transaction's own loads have a row or a deletion, it does not matter what the owner has.
    async fn look_among_loads(&self, claims: &mut Claims, occupied: &mut Occupied) -> Result<()> {
        let (found, _) = find_among(self.staged(claims.table.id), claims.vacant()).await?;
        for (key, row) in found {
            let position = claims.keys.partition_point(|(own, _)| *own < key);
            claims.keys[position].1 = false;
            occupied.extend(row.map(|_| (claims.table.id, key)));
        }
        Ok(())
    }

    /// No round waits in two tables in which there may be rivals. But most keys are free, so the first may try for all.
    async fn take_in_rounds(&mut self, mut all: Vec<Claims>, wait: Wait, in_order: bool) -> Result<Occupied> {
        let (mut occupied, mut in_time) = (Vec::new(), Ok(()));
        while !all.is_empty() {
            all.sort_unstable_by_key(|claims| (claims.rivals, claims.table.id));
            let contested = all.iter().find(|claims| claims.rivals != Rivals::None);
            let contested = contested.map(|claims| (claims.rivals, claims.table.id));
            let may_wait = |claims: &Claims| match claims.rivals {
                Rivals::None => true,
                Rivals::BehindRows => !matches!(contested, Some((Rivals::ForRows, _))),
                rivals => contested == Some((rivals, claims.table.id)),
            };
            let tries_all = !all.iter().all(may_wait)
                && all
                    .iter()
                    .all(|claims| claims.keys.len() <= FEW_KEYS && self.may_try_for(claims.table.id));
            let mut round = Vec::from_iter(all.extract_if(.., |claims| tries_all || may_wait(claims)));
            let wanted = Vec::from_iter(round.iter().map(Claims::wanted));
            let grants = match tries_all {
                true => Box::pin(self.take_while_free(&wanted, wait)).await?,
                false => self.take_round(&round, &wanted, wait, in_order).await?,
            };
            all.extend(round.drain(grants.len()..));
            for (Claims { table, keys, .. }, grants) in round.into_iter().zip(grants) {
                for (leg, grant) in grants {
                    in_time = in_time.and(self.note_grant(table, &grant));
                    let footprint = self.txn.footprint(table.id);
                    for span in leg.items {
                        if !footprint.holds(span, Mode::Exclusive) {
                            footprint.granted(table, span.clone(), Mode::Exclusive, grant.token);
                        }
                    }
                    let found = grant.page.rows.into_iter().map(|(key, _)| key);
                    occupied
                        .extend(found.filter(|key| must_be_vacant(&keys, key)).map(|key| (table.id, key)));
                    if let Some(unread) = grant.page.rest.and_then(|rest| rest.intersect(&leg.covers)) {
                        let keys = keys.iter().filter(|(key, _)| unread.contains(key)).cloned().collect();
                        all.push(Claims { table, rivals: Rivals::None, keys });
                    }
                }
            }
            in_time.clone()?;
        }
        Ok(occupied)
    }

    async fn take_round<'a>(
        &mut self,
        round: &[Claims],
        wanted: &'a [Wanted],
        wait: Wait,
        in_order: bool,
    ) -> Result<Vec<Grants<'a>>> {
        let (asker, (this, holder)) = (self.asker(), self.with_holder());
        let (gateway, deadline) = (&this.gateway, Deadline::start(wait));
        let asks = round.iter().zip(wanted).map(|(claims, Wanted { table, spans, window })| async move {
            let lock = |leg: &Leg<Span>| {
                holder.visit(&leg.tablet);
                Lock {
                    window: *window,
                    passes_table_locks: holder.was_awaited_in(table.id),
                    ..holder.lock(leg.spans(), Mode::Exclusive, deadline.left())
                }
            };
            let route = Route::reading(*table);
            match claims.rivals {
                Rivals::ForRows | Rivals::ForValues if in_order => {
                    gateway.in_order(route, spans, KeyRange::default(), &lock).await
                }
                _ => gateway.each(route, spans, lock).await,
            }
        });
        let asks = pin!(try_join_all(asks));
        holder.wait(asker, deadline, pin!(this.unless_doomed(asks))).await?
    }
}

fn must_be_vacant(sorted: &[(Key, bool)], key: &Key) -> bool {
    sorted.binary_search_by(|(own, _)| own.cmp(key)).is_ok_and(|position| sorted[position].1)
}
