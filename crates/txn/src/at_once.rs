//! Reads or leases keys of several tables in one round, where they would take one each (journal/rounds-of-orders.md).
//!
//! Waiting for leases in any other order than the client's could deadlock. So this takes only those that are free, and
//! gives back all that come after one which is not. The caller then waits for those in order.

use std::pin::pin;

use futures::future::{join_all, try_join_all};
use lg_tablet::protocol::{GiveBack, Lock, Locked as Grant, Wait, Window};
use lg_types::{Key, Mode, Result, Span, SqlState, TableId};
use lg_value::Row;

use crate::deadline::Deadline;
use crate::footprint::normalize;
use crate::holder::Holder;
use crate::route::{Leg, Route};
use crate::{Isolation, Locking, Reading, Session, Table};

/// A busy row may be written just after any guess at a snapshot.
const GUESSES: usize = 2;

/// Keys of one table, to be leased exclusively.
pub(crate) struct Wanted {
    pub table: Table,
    pub spans: Vec<Span>,
    /// Which of their rows the grants bring.
    pub window: Window,
}

/// One table's.
pub(crate) type Grants<'a> = Vec<(Leg<'a, Span>, Grant)>;

impl Session {
    /// Whether it has no snapshot, explicit lease or load, of which the requests here and [`Session::lock_first`] know nothing.
    pub fn is_ordinary(&self) -> bool {
        self.txn.isolation == Isolation::ReadCommitted
            && self.leases.count() == 0
            && self.leases.are_plain()
            && !self.txn.has_loaded
    }

    /// The rows of each table's keys at one snapshot, in key order. `None` if they had better be read one by one.
    pub async fn read_at_once(&mut self, all: &[(Table, Vec<Key>)]) -> Result<Option<Vec<Vec<(Key, Row)>>>> {
        let Some((first, keys)) = all.first() else { return Ok(None) };
        let _place = self.admit(*first, keys.first()).await?;
        for _ in 0..GUESSES {
            let reading = Reading { snapshot: Some(self.gateway.guess_snapshot()), ..Reading::default() };
            let read =
                |(table, keys): &(Table, Vec<Key>)| self.read_ahead(*table, keys.clone(), reading.clone());
            match try_join_all(all.iter().map(read)).await {
                Err(error) if error.state == SqlState::SNAPSHOT_TOO_OLD => {}
                Err(error) if error.state == SqlState::SYSTEM_ERROR => return Err(error),
                // Its own statement will meet it again.
                Err(_) => break,
                Ok(tables) => return Ok(tables.into_iter().collect()),
            }
        }
        Ok(None)
    }

    /// Leases the keys of the first few tables, as far as they are free, and keeps their rows for [`Session::lock_key`].
    pub async fn lease_at_once(&mut self, all: Vec<(Table, Vec<Key>)>, mut wait: Wait) -> Result<()> {
        let window = Window { max_rows: u32::MAX, reverse: false };
        let wanted = Vec::from_iter(all.into_iter().map_while(|(table, keys)| {
            let spans = normalize(keys.into_iter().map(Span::Key).collect());
            self.may_try_for(table.id).then_some(Wanted { table, spans, window })
        }));
        let Some(first) = wanted.first() else { return Ok(()) };
        let _place = self.admit_within(first.table, first.spans.first().map(Span::start), &mut wait).await?;
        for Wanted { table, spans, .. } in &wanted {
            spans.iter().try_for_each(|span| self.txn.grow(span.start().len()))?;
            self.gateway.hear_from(table.id, Vec::from_iter(spans.iter().map(Span::start))).await?;
        }
        let locking = Locking::new(Mode::Exclusive, wait);
        for (Wanted { table, .. }, grants) in wanted.iter().zip(self.take_while_free(&wanted, wait).await?) {
            self.record_all(*table, grants, locking, &mut Default::default())?;
        }
        Ok(())
    }

    /// An owner ends a transaction's leases all together, so it must have none in `table` that it means to keep.
    pub fn may_try_for(&self, table: TableId) -> bool {
        self.is_ordinary()
            && !self.holds_any_in(table)
            && !self.txn.tables.get(&table).is_some_and(|own| own.was_contended)
            && !self.txn.holder.as_ref().is_some_and(Holder::has_failed)
    }

    /// The grants of the tables before the first that has a key which is taken. Each needs [`Session::may_try_for`].
    pub(crate) async fn take_while_free<'a>(
        &mut self,
        all: &'a [Wanted],
        wait: Wait,
    ) -> Result<Vec<Grants<'a>>> {
        let (gateway, asker, holder) = (&self.gateway, self.asker(), self.txn.holder(&self.gateway));
        let ask = |Wanted { table, spans, window }: &'a Wanted| {
            gateway.each(Route::reading(*table), spans, move |leg| {
                holder.visit(&leg.tablet);
                Lock { window: *window, ..holder.lock(leg.spans(), Mode::Exclusive, Wait::Skip) }
            })
        };
        let take = async {
            let mut answers = join_all(all.iter().map(ask)).await.into_iter().zip(all).peekable();
            let is_whole = |grants: &Grants| grants.iter().all(|(_, grant)| grant.skipped.is_empty());
            let (mut kept, mut given_back) = (Vec::new(), Vec::new());
            while let Some((answer, _)) = answers.next_if(|(answer, _)| answer.as_ref().is_ok_and(is_whole)) {
                kept.push(answer?);
            }
            let give_back = GiveBack { txn: holder.id, granted_before: gateway.host.clock.now() };
            for (answer, Wanted { table, spans, .. }) in answers {
                match answer {
                    Ok(grants) if grants.iter().all(|(leg, own)| own.skipped.len() == leg.items.len()) => {}
                    Err(error) if error.state == SqlState::SYSTEM_ERROR => return Err(error),
                    _ => {
                        let route = Route::reading(Table::system(table.id));
                        given_back.push(gateway.each(route, spans, move |_| give_back))
                    }
                }
            }
            try_join_all(given_back).await.map(|_| kept)
        };
        let kept = holder.wait(asker, Deadline::start(wait), pin!(take)).await??;
        if let Some(Wanted { table, .. }) = all.get(kept.len()) {
            self.txn.footprint(table.id).was_contended = true;
        }
        Ok(kept)
    }
}
