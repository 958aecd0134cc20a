//! Times each statement that succeeds, for the node's tallies and its log.

use super::Connection;
use crate::session::micros_since_1970;
use crate::statement::Statement;
use crate::usage::Totals;

/// Of the latest statement. Its start is on the calendar's clock for `pg_stat_activity`, so that serves here too.
#[derive(Default)]
pub struct Timing {
    pub started: i64,
    pub ended: i64,
    /// As its client was told.
    pub rows: u64,
}

impl Timing {
    /// Returns the microseconds that it took.
    pub fn stop(&mut self) -> u64 {
        self.ended = micros_since_1970();
        (self.ended - self.started).max(0) as u64
    }
}

impl Connection {
    pub(super) fn count_call(&mut self, statement: &Statement) {
        let cost = Totals::of_call(self.timing.stop(), self.timing.rows);
        self.count(statement, cost);
    }

    #[inline]
    pub(super) fn count(&self, statement: &Statement, cost: Totals) {
        self.session.node.usage.record(&statement.tally, cost);
        if self.session.settings.slow_micros.is_some_and(|slow| cost.time >= slow) {
            self.log_slow(statement, cost);
        }
    }

    #[cold]
    fn log_slow(&self, statement: &Statement, Totals { time, rows, .. }: Totals) {
        let (session, ms) = (&self.activity, time as f64 / 1e3);
        let (role, database, statement) = (&session.role, &session.database.name, &statement.shown);
        tracing::info!(ms, rows, pid = session.pid, ?role, ?database, ?statement, "slow statement");
    }
}
