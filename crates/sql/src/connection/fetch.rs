//! `FETCH` and `MOVE`.
//!
//! Under an Execute's row limit, a `FETCH` has a portal of its own, which is read a few rows at a time. Yet its cursor
//! must seem to move past all of them at once. So the cursor makes a [`Promise`], and the rows are brought into memory
//! only if it is used or closed before they have been read.

use std::sync::Arc;

use lg_types::{Error, Result, error};
use lg_value::Value;
use lg_wire::Formats;

use super::Connection;
use super::results::{Encoder, describe};
use crate::heading::Heading;
use crate::run::{ALL, Count, Held, Output, Values};
use crate::session::{Block, Portal, Promise, State};

impl Connection {
    /// Without `formats` it uses the cursor's own, and describes the rows first.
    pub(super) async fn fetch(
        &mut self,
        name: &str,
        count: Option<u64>,
        skip: bool,
        formats: Option<&Formats>,
    ) -> Result<Output> {
        let mut cursor = self.take_cursor(name).await?;
        let (State::Running(output), Some(columns)) = (&mut cursor.state, &cursor.columns) else {
            return Err(no_rows(name));
        };
        // `MOVE 0` counts the row that it is on.
        let repeats_row = count == Some(0) && cursor.is_on_row;
        if !skip && formats.is_none() {
            describe(&mut self.writer, Some(columns), &cursor.formats);
        }
        let encoder =
            Encoder { columns, formats: formats.unwrap_or(&cursor.formats), context: self.output_context() };
        let encode = |out: &mut Vec<u8>, row: &[Value]| {
            if !skip {
                encoder.row(out, row);
            }
        };
        let moved = self.send(output, columns, count, encode).await?;
        cursor.is_on_row = repeats_row || moved > 0 && Some(moved) == count;
        // Its client now knows that it has no more rows.
        output.basis.take_if(|_| Some(moved) != count);
        self.session.portals.put_back(name, cursor);
        Ok(Output::rows(
            if skip { "MOVE" } else { "FETCH" },
            Count::Affected(moved + u64::from(repeats_row)),
            Vec::new(),
        ))
    }

    /// The rows of a `FETCH` that has no promise.
    pub(super) async fn fetch_to_keep(
        &mut self,
        name: &str,
        count: Option<u64>,
    ) -> Result<(Output, Arc<Heading>)> {
        let mut cursor = self.take_cursor(name).await?;
        let (State::Running(output), Some(columns)) = (&mut cursor.state, cursor.columns.clone()) else {
            return Err(no_rows(name));
        };
        self.check_basis(output, 0).await?;
        // All that is left need not be read yet, since the cursor has no more use for it. Locks and calls cannot wait.
        let (more, basis) =
            (output.more.take_if(|stream| count.is_none() && !stream.has_effects()), output.basis.clone());
        let rows = self.read_rows(output, count.map_or(ALL, |count| count as usize)).await?;
        cursor.is_on_row = Some(rows.len() as u64) == count;
        self.session.portals.put_back(name, cursor);
        Ok((Output { more, basis, ..Output::rows("FETCH", Count::Returned, rows) }, columns))
    }

    /// Says whether the cursor has made it. One that locks or calls must do so now, and one that is younger than the
    /// portal could be rolled back without it.
    pub(super) async fn promise(&mut self, name: &str, promise: Promise) -> Result<bool> {
        let mut cursor = Box::pin(self.take_cursor(name)).await?;
        let can_wait = cursor.number < promise.to
            && matches!(&cursor.state, State::Running(Output { more: Some(stream), .. }) if !stream.has_effects());
        cursor.promise = can_wait.then_some(promise);
        self.session.portals.put_back(name, cursor);
        Ok(can_wait)
    }

    /// Sends more rows of a portal that has begun: its own, or those that it was promised.
    pub(super) async fn resume(&mut self, portal: &mut Portal, limit: Option<u64>, last: bool) -> Result<()> {
        self.redeem(portal).await?;
        let (State::Running(output), Some(columns)) = (&mut portal.state, &portal.columns) else {
            return Err(Error::internal("a portal without rows was resumed"));
        };
        let owes = |cursor: &Portal| cursor.promise.is_some_and(|promise| promise.to == portal.number);
        let Some((name, mut cursor)) = self.session.portals.take_if(owes) else {
            return self.finish(output, Some(columns), &portal.formats, limit, last).await;
        };
        let (State::Running(source), Some(promise)) = (&mut cursor.state, &mut cursor.promise) else {
            return Err(no_rows(&name));
        };
        let wanted = promise.rows.min(limit.unwrap_or(u64::MAX));
        let sent = self.send_rows(source, columns, &portal.formats, Some(wanted)).await?;
        promise.rows -= sent;
        cursor.is_on_row = sent == wanted;
        let has_more = promise.rows > 0 && source.may_have_rows();
        cursor.promise.take_if(|_| !has_more);
        self.session.portals.put_back(&name, cursor);
        self.conclude(output, sent, has_more, last).await
    }

    /// If that portal has promised rows to one that is still open, hands them over.
    pub(super) async fn before_closing(&mut self, name: &str) -> Result<()> {
        let portals = &mut self.session.portals;
        let promise = portals.get(name).ok().and_then(|cursor| cursor.promise);
        let Some((own, heir)) = promise.and_then(|promise| portals.take_if(|heir| heir.number == promise.to))
        else {
            return Ok(());
        };
        // A failed transaction reads nothing, so that portal is closed too.
        if self.session.transaction.block != Block::Failed {
            self.session.portals.put_back(&own, heir);
            let cursor = self.take_cursor(name).await?;
            self.session.portals.put_back(name, cursor);
        }
        Ok(())
    }

    /// It has begun, and its next row is promised to nobody.
    async fn take_cursor(&mut self, name: &str) -> Result<Portal> {
        self.session.transaction.check_not_failed()?;
        let mut cursor = self.session.portals.take(name)?;
        if let State::Bound(bound) = &mut cursor.state {
            bound.arguments.wanted = Some(0);
            cursor.state = State::Running(self.execute_apart(bound, false).await?);
        }
        self.redeem(&mut cursor).await.map(|()| cursor)
    }

    /// Moves a cursor past the rows that it has promised. Their portal gets them, if it is still open.
    async fn redeem(&mut self, cursor: &mut Portal) -> Result<()> {
        let (Some(promise), State::Running(source), Some(columns)) =
            (cursor.promise.take(), &mut cursor.state, &cursor.columns)
        else {
            return Ok(());
        };
        let Some((name, mut heir)) = self.session.portals.take_if(|heir| heir.number == promise.to) else {
            cursor.is_on_row =
                self.send(source, columns, Some(promise.rows), |_, _| {}).await? == promise.rows;
            return Ok(());
        };
        let rows = self.read_rows(source, promise.rows as usize).await?;
        cursor.is_on_row = rows.len() as u64 == promise.rows;
        heir.state = State::Running(Output {
            basis: source.basis.clone(),
            ..Output::rows("FETCH", Count::Returned, rows)
        });
        self.session.portals.put_back(&name, heir);
        Ok(())
    }

    async fn read_rows(&mut self, output: &mut Output, count: usize) -> Result<Vec<Values>> {
        self.check_basis(output, count).await?;
        let (mut rows, mut held) = (Vec::new(), Held::default());
        while rows.len() < count && output.may_have_rows() {
            match output.rows.pop_front() {
                Some(row) => held.add_values(&row).map(|()| rows.push(row))?,
                None => self.refill(output, count - rows.len()).await?,
            }
        }
        Ok(rows)
    }
}

fn no_rows(portal: &str) -> Error {
    error!(NOT_IN_PREREQUISITE_STATE, "portal \"{portal}\" has no rows to fetch")
}
