//! Lets a table gain columns while its writers go on (journal/columns-without-a-lock.md).
//!
//! A tablet that has an [`Offer`] serves plans with and without the new columns. An old plan would drop their values, so
//! it must never meet one: rows are saved without those columns for as long as they have only their defaults. The first
//! row that has more makes the tablet take the offer, and from then on it refuses old plans.

use std::sync::Arc;

use lg_types::{Result, Timestamp};
use lg_value::{Layout, Remark, Row, RowWriter};

use super::no_layout;
use crate::job::{After, Progress, Serve, Step};
use crate::ledger::Batch;
use crate::protocol::{Offer, TakeOffer};
use crate::record::Entry;
use crate::tablet::Tablet;

impl Tablet {
    /// Only a gateway that has seen the offer commit can name its version. But once an offer has failed, a change that
    /// locks the table may have that version too, and is then prepared or decided here.
    pub fn is_offered(&self, version: Option<u32>) -> bool {
        let is_named = |layout: &Layout| Some(layout.version) == version;
        self.ledger.offer.as_ref().is_some_and(|offer| is_named(&offer.layout))
            && !self.ledger.prepared.values().any(|open| open.batch.layout.as_deref().is_some_and(is_named))
    }

    /// The one that a request was planned with.
    pub(super) fn layout_for(&self, progress: &Progress) -> Result<&Layout> {
        match &self.ledger.offer {
            Some(offer) if progress.names_offer => Ok(&offer.layout),
            _ => self.ledger.layout.as_deref().ok_or_else(no_layout),
        }
    }

    /// Call before `rows` are logged. Either they lose the offered columns, or the layout gains them.
    pub(super) fn fit_to_layout<'a>(&mut self, rows: impl Iterator<Item = &'a mut Row>) -> Result<()> {
        let (Some(offer), Some(layout)) = (&self.ledger.offer, &self.ledger.layout) else { return Ok(()) };
        let width = layout.columns.len();
        let defaults = Row::encode(offer.layout.columns.iter().skip(width).map(|column| &column.missing));
        let none = Row::encode([]);
        for row in rows {
            let added = values_after(row, width)?;
            if added == defaults {
                row.0.truncate(row.0.len() - (defaults.0.len() - none.0.len()));
            } else if added != none {
                self.take_offer();
                break;
            }
        }
        Ok(())
    }

    pub(super) fn take_offer_if_named(&mut self, progress: &Progress) {
        if progress.names_offer {
            self.take_offer();
        }
    }

    /// A transaction may keep its leases from before. Its rows have no new values that it could drop.
    fn take_offer(&mut self) {
        if let Some(offer) = &self.ledger.offer {
            let layout = Some(Arc::new(offer.layout.clone()));
            self.log(Entry::Write(Batch { at: Timestamp::MIN, rows: Vec::new(), layout }));
        }
    }
}

/// What `row` has beyond its first `width` columns, as a row.
fn values_after(row: &Row, width: usize) -> Result<Row> {
    let mut rest = RowWriter::default();
    if let Some(row) = Remark::row(Some(row.clone())) {
        for (position, field) in row.fields()?.enumerate() {
            let field = field?;
            if position >= width {
                rest.push_field(field);
            }
        }
    }
    Ok(rest.into_row())
}

impl Serve for Offer {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<((), After)> {
        tablet.take_offer_if_named(progress);
        if tablet.ledger.offer.as_ref().is_none_or(|earlier| earlier.at < self.at) {
            tablet.log(Entry::Offer(Arc::new(self.clone())));
        }
        Ok(((), After::Settled))
    }
}

impl Serve for TakeOffer {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<((), After)> {
        tablet.take_offer_if_named(progress);
        Ok(((), After::Settled))
    }
}
