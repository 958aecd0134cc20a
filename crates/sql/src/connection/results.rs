//! Runs a bound statement and sends what it returns, no faster than the client reads.

use std::sync::Arc;

use lg_types::{Error, Result, seldom};
use lg_value::{Context, Value, ValueRef};
use lg_wire::{Field, Formats, Writer};
use smallvec::SmallVec;

use super::{Client, Connection, Untold, executor, watch};
use crate::driver::{self, Step};
use crate::heading::Heading;
use crate::program::Point;
use crate::run::{ALL, Count, OnlyRow, Output};
use crate::session::{Block, State};
use crate::statement::{Bound, Kind, Planning, Purpose};
use crate::syntax::Command;
use crate::watch::Watch;

/// These only mark, undo or end a transaction. Any other tag may tell of rows or definitions.
const CONTROL_TAGS: [&str; 6] = ["BEGIN", "START TRANSACTION", "SAVEPOINT", "RELEASE", "ROLLBACK", "COMMIT"];

pub(super) fn describe(writer: &mut Writer, columns: Option<&Heading>, formats: &Formats) {
    let Some(columns) = columns else { return writer.no_data() };
    writer.row_description(columns.iter().enumerate().map(|(position, (name, ty))| Field {
        name,
        origin: columns.origins.get(position).copied().flatten().unwrap_or_default(),
        type_oid: ty.oid(),
        type_size: ty.size(),
        type_modifier: ty.modifier(),
        binary: formats.is_binary(position),
    }));
}

/// For a portal that has yet to run.
pub(super) fn describe_bound(
    writer: &mut Writer,
    columns: Option<&Heading>,
    formats: &Formats,
    untold: &mut Option<Untold>,
) {
    let start = writer.position();
    describe(writer, columns, formats);
    *untold = untold.take().and_then(|untold| untold.described(start, writer));
}

/// Writes rows as the client has asked for them.
pub(super) struct Encoder<'a> {
    pub columns: &'a Heading,
    pub formats: &'a Formats,
    pub context: Context,
}

impl Encoder<'_> {
    pub fn row(&self, out: &mut Vec<u8>, row: &[Value]) {
        let values = row.iter().map(|value| (!value.is_null()).then_some(value));
        lg_wire::data_row(out, values, |position, value, out| self.value(position, value, out));
    }

    fn value(&self, position: usize, value: &Value, out: &mut Vec<u8>) {
        match &self.columns[position] {
            (_, ty) if self.formats.is_binary(position) => value.write_binary(ty, out),
            (_, ty) => value.write_text(ty, &self.context, out),
        }
    }

    fn only_row(&self, out: &mut Vec<u8>, row: OnlyRow, point: Option<&Point>) -> Result<()> {
        let (row, layout, places) = match (row, point) {
            (OnlyRow::Stored(row), Some(Point::Read { lookup, places: Some(places), .. })) => {
                (row, &lookup.stored.layout, places)
            }
            (OnlyRow::Stored(_), _) => return Err(Error::internal("a stored row has no places")),
            (OnlyRow::Value(value), _) => {
                self.row(out, &[value]);
                return Ok(());
            }
        };
        let mut fields = SmallVec::<[_; 16]>::new();
        for field in row.fields()?.take(places.iter().max().map_or(0, |last| last + 1)) {
            fields.push(field?);
        }
        // A row may be older than its last columns.
        let present = places.iter().map(|&place| {
            let is_null = fields
                .get(place)
                .map_or_else(|| layout.columns[place].missing.is_null(), |own| own.is_null());
            (!is_null).then_some(place)
        });
        let (start, mut result) = (out.len(), Ok(()));
        lg_wire::data_row(out, present, |position, place, out| {
            match fields.get(place).map(|own| own.value()) {
                Some(Ok(ValueRef::Text(text))) => out.extend_from_slice(text.as_bytes()),
                Some(Ok(value)) => self.value(position, &value.into(), out),
                Some(Err(damage)) => result = Err(damage),
                None => self.value(position, &layout.columns[place].missing, out),
            }
        });
        result.inspect_err(|_| out.truncate(start))
    }
}

impl Connection {
    /// Sends up to `limit` rows, and returns the rest. With `last`, the request ends after this statement.
    pub(super) async fn run(
        &mut self,
        bound: &mut Bound<'_>,
        formats: &Formats,
        limit: Option<u64>,
        last: bool,
    ) -> Result<Output> {
        // Anything more in an acquire's own statement could take time, or write.
        let is_followed = !last
            && bound.statement.is_one_call()
            && (bound.simple.is_some() || self.socket.reader.steps().next().is_some());
        self.session.granted.advance(is_followed);
        if bound.statement.kind.needs_connection() {
            return seldom(|| self.run_with_client(bound, formats, limit, last)).await;
        } else if let Some(Command::Close(Some(name))) = bound.statement.command() {
            seldom(|| self.before_closing(name)).await?;
        }
        bound.arguments.wanted = limit.map(|rows| rows as usize);
        bound.arguments.is_sent_at_once = limit.is_none()
            && matches!(bound.statement.kind, Kind::Planned(Planning { purpose: Purpose::Send, .. }));
        bound.untold.take_if(|untold| !untold.holds(&self.writer));
        let parsed = bound.untold.as_ref().map(|_| bound.statement.clone());
        let mut output = match last && limit.is_none() && self.session.is_express(&bound.statement) {
            true => driver::express(self, bound).await?,
            false => seldom(|| driver::execute(self, bound, last)).await?,
        };
        if let Some((untold, parsed)) = bound.untold.take().zip(parsed)
            && !Arc::ptr_eq(&parsed, &bound.statement)
        {
            self.retell(untold, bound.statement.clone(), formats);
        }
        if last && limit.is_none() && self.may_answer_at_once(&output) {
            self.describe_if_simple(bound, formats);
            let sent = self.write_only_row(bound, &mut output, formats)?;
            self.write_tag(&mut output, sent);
        } else {
            seldom(|| self.answer(bound, &mut output, formats, limit, last)).await?;
        }
        self.count_call(&bound.statement);
        Ok(output)
    }

    /// Runs a statement that is about other statements, portals or the client's data.
    async fn run_with_client(
        &mut self,
        bound: &mut Bound<'_>,
        formats: &Formats,
        limit: Option<u64>,
        mut last: bool,
    ) -> Result<Output> {
        let (statement, describes) = (bound.statement.clone(), bound.simple.is_some());
        let mut output = match &statement.kind {
            Kind::Utility(Command::Empty) => {
                self.writer.empty_query();
                return Ok(Output::done(""));
            }
            Kind::Utility(Command::Fetch { name, count, skip: false })
                if limit.is_some_and(|limit| count.is_none_or(|count| count > limit)) =>
            {
                let (mut output, columns) = Box::pin(self.fetch_to_keep(name, *count)).await?;
                self.finish(&mut output, Some(&columns), formats, limit, last).await?;
                self.count_call(&statement);
                return Ok(output);
            }
            Kind::Utility(Command::Fetch { name, count, skip }) => {
                Box::pin(self.fetch(name, *count, *skip, (!describes).then_some(formats))).await?
            }
            Kind::Utility(Command::CopyFrom { table, columns, options }) => {
                // A Sync that comes before the data ends nothing.
                last &= describes;
                watch!(self).over(Box::pin(executor!(self).compare_held_cursors())).await?;
                Box::pin(self.copy_in(table, columns, options)).await?
            }
            Kind::Utility(Command::Execute { name, arguments, explain }) => {
                let mut named = watch!(self)
                    .over(Box::pin(executor!(self).bind_execute(name, arguments, *explain)))
                    .await?;
                (bound.statement, named.arguments.is_left_open) = (named.statement.clone(), limit.is_some());
                self.execute_apart(&mut named, last).await?
            }
            Kind::Planned(planning) if let Purpose::Declare { name, binary, hold } = &planning.purpose => {
                if !hold && self.session.is_outside_block() {
                    self.session.check_in_block("DECLARE CURSOR")?;
                }
                self.session.keep_catalog()?;
                (bound.arguments.wanted, bound.arguments.is_left_open) = ((!hold).then_some(0), *hold);
                let state = State::Running(self.execute_apart(bound, false).await?);
                self.session.portals.open(
                    name,
                    state,
                    Some(bound.own_columns()),
                    Formats::All { binary: *binary },
                    *hold,
                )?;
                Output::done("DECLARE CURSOR")
            }
            Kind::Planned(planning) if let Purpose::Copy(options) = &planning.purpose => {
                Box::pin(self.copy_out(bound, options, last)).await?
            }
            _ => return Err(Error::internal("this statement does not need the connection")),
        };
        self.answer(bound, &mut output, formats, limit, last).await?;
        self.count_call(&bound.statement);
        Ok(output)
    }

    async fn answer(
        &mut self,
        bound: &Bound<'_>,
        output: &mut Output,
        formats: &Formats,
        limit: Option<u64>,
        last: bool,
    ) -> Result<()> {
        self.describe_if_simple(bound, formats);
        if output.only.is_none() {
            return self.finish(output, bound.statement.columns.as_deref(), formats, limit, last).await;
        }
        self.check_answer().await?;
        let sent = self.write_only_row(bound, output, formats)?;
        self.conclude(output, sent, false, last).await
    }

    /// Whether [`Connection::answer`] would have no rows to fetch or send in parts, and nothing to commit or check.
    fn may_answer_at_once(&mut self, output: &Output) -> bool {
        self.session.may_take(Step::Answer)
            && !output.may_have_rows()
            && output.basis.is_none()
            && !self.is_in_implicit()
            && match output.count {
                Count::None => CONTROL_TAGS.contains(&output.command),
                _ => !self.session.txn.must_vouch(),
            }
    }

    fn describe_if_simple(&mut self, bound: &Bound<'_>, formats: &Formats) {
        if bound.simple.is_some() && bound.statement.columns.is_some() {
            describe(&mut self.writer, bound.statement.columns.as_deref(), formats);
        }
    }

    /// Counts the rows that it has written.
    fn write_only_row(&mut self, bound: &Bound<'_>, output: &mut Output, formats: &Formats) -> Result<u64> {
        let Some((row, columns)) = output.only.take().zip(bound.statement.columns.as_deref()) else {
            return Ok(0);
        };
        let encoder = Encoder { columns, formats, context: self.output_context() };
        encoder.only_row(self.writer.buffer(), row, bound.statement.point()).map(|()| 1)
    }

    /// For the rarer callers, which would each make the common future larger.
    pub(super) async fn execute_apart(&mut self, bound: &mut Bound<'_>, last: bool) -> Result<Output> {
        Box::pin(driver::execute(self, bound, last)).await
    }

    /// Sends an output's rows, then its tag, unless `limit` comes first.
    pub(super) async fn finish(
        &mut self,
        output: &mut Output,
        columns: Option<&Heading>,
        formats: &Formats,
        limit: Option<u64>,
        last: bool,
    ) -> Result<()> {
        let sent = match columns {
            Some(columns) => self.send_rows(output, columns, formats, limit).await?,
            None => 0,
        };
        let has_more = Some(sent) == limit && output.may_have_rows();
        self.conclude(output, sent, has_more, last).await
    }

    pub(super) async fn send_rows(
        &mut self,
        output: &mut Output,
        columns: &Heading,
        formats: &Formats,
        limit: Option<u64>,
    ) -> Result<u64> {
        let encoder = Encoder { columns, formats, context: self.output_context() };
        self.send(output, columns, limit, |out, row| encoder.row(out, row)).await
    }

    /// What follows the `sent` rows.
    pub(super) async fn conclude(
        &mut self,
        output: &mut Output,
        sent: u64,
        has_more: bool,
        last: bool,
    ) -> Result<()> {
        if has_more {
            self.timing.rows = sent;
            self.session.txn.statement_succeeded();
            self.writer.portal_suspended();
            return Ok(());
        }
        if last || self.owes_commit() && Box::pin(self.sync_follows()).await? {
            self.end_implicit().await?;
        }
        if !matches!(output.count, Count::None) {
            self.check_answer().await?;
        } else if !CONTROL_TAGS.contains(&output.command) {
            watch!(self).over(self.session.check_verdict()).await?;
        }
        self.write_tag(output, sent);
        Ok(())
    }

    /// The statement has succeeded.
    fn write_tag(&mut self, output: &mut Output, sent: u64) {
        self.attempt.resets_session = false;
        self.session.txn.statement_succeeded();
        self.send_notices();
        let count = match output.count {
            Count::None => None,
            // A portal that is run again has written no more.
            Count::Affected(ref mut rows) => Some(std::mem::take(rows)),
            Count::Returned => Some(sent),
        };
        self.timing.rows = count.unwrap_or(sent);
        self.writer.command_complete(output.command, count);
    }

    /// Whether a Sync would make a commit that can fail.
    fn owes_commit(&self) -> bool {
        let session = &self.session;
        session.transaction.block == Block::None && !session.in_script && session.txn.holds_leases()
    }

    /// Some drivers take a statement's tag for success, so it must not precede a commit only because the Sync was still
    /// on its way. No client can expect the tag before it has sent another message.
    async fn sync_follows(&mut self) -> Result<bool> {
        self.wait_until(Client::Sends, false).await.map(|()| self.socket.reader.sync_is_next())
    }

    /// Passes up to `limit` rows through `encode`, and counts them.
    pub(super) async fn send(
        &mut self,
        output: &mut Output,
        columns: &Heading,
        limit: Option<u64>,
        mut encode: impl FnMut(&mut Vec<u8>, &[Value]),
    ) -> Result<u64> {
        self.check_basis(output, limit.map_or(ALL, |limit| limit as usize)).await?;
        let mut sent = 0;
        while Some(sent) != limit {
            let Some(row) = output.rows.pop_front() else {
                if output.more.is_none() {
                    break;
                }
                Box::pin(self.refill(output, limit.map_or(ALL, |limit| (limit - sent) as usize))).await?;
                continue;
            };
            lg_value::reserve_text(row.iter().zip(columns.iter().map(|(_, ty)| ty)))
                .map_err(|cause| self.deadline.cut_short(cause))?;
            encode(self.writer.buffer(), &row);
            sent += 1;
            if self.writer.is_full() {
                Box::pin(self.send_some()).await.map_err(|cause| self.deadline.cut_short(cause))?;
            }
        }
        Ok(sent)
    }

    pub(super) async fn check_basis(&mut self, output: &mut Output, wanted: usize) -> Result<()> {
        if output.basis.is_some() {
            watch!(self).over(Box::pin(executor!(self).check_basis(output))).await?;
        }
        self.check_next_rows(output, wanted).await
    }

    async fn check_next_rows(&mut self, output: &mut Output, wanted: usize) -> Result<()> {
        if output.basis.is_some() {
            watch!(self).over(Box::pin(executor!(self).check_next_rows(output, wanted))).await?;
        }
        self.check_answer().await
    }

    /// Every row, count and error about data passes here before it is written.
    pub(super) async fn check_answer(&mut self) -> Result<()> {
        watch!(self).over(self.session.check_answer()).await
    }

    pub(super) async fn refill(&mut self, output: &mut Output, wanted: usize) -> Result<()> {
        let Some(stream) = &mut output.more else { return Ok(()) };
        self.session.venue.pause().await;
        watch!(self).check()?;
        match watch!(self).over(executor!(self).next_rows(stream, wanted)).await? {
            Some(rows) => output.rows = rows.into(),
            None => output.more = None,
        }
        self.check_next_rows(output, wanted).await
    }

    async fn send_some(&mut self) -> Result<()> {
        self.session.venue.heavy().await;
        watch!(self).check()?;
        self.wait_until(Client::Reads, true).await
    }

    pub(super) fn output_context(&self) -> Context {
        self.attempt.ended_in.unwrap_or_else(|| self.session.present_context())
    }
}
